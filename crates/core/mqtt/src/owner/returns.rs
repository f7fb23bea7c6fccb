//! What a topic remembers of a guest can be outdated by a long outage or a restore. It must then confirm nothing by that.

use topics::DeviceStore;
use topics::devices::{Objection, TopicNews};
use topics::stored::{GuestRecord, RecoveredEntry};

/// A returning device may resend what it has not released. If that has expired unseen, the resend must be stored anew.
pub fn forget_expired_ids(number: u64, store: &mut DeviceStore) {
    let Some(guest) = store.guest(number).filter(|guest| !guest.recovered.is_empty()) else { return };
    let (held, epoch) = (guest.held.clone(), guest.epoch);
    let is_held = |entry: &RecoveredEntry| {
        entry.epoch == epoch && held.get(&entry.packet_id) == Some(&(entry.sequence + 1))
    };
    for entry in store.revive(number, is_held) {
        store.change_guest(number, GuestRecord::Released(entry.packet_id));
    }
}

/// What a connection that has outlived a takeover is told first, if more than `settled` of its messages are stored.
pub fn answer_after_takeover(number: u64, settled: u64, store: &mut DeviceStore) -> Option<TopicNews> {
    let (epoch, stored) = store.guest(number).map(|guest| (guest.epoch, guest.stored))?;
    if store.revive(number, |entry| entry.epoch == epoch && entry.sequence >= settled).is_empty() {
        return (stored > settled).then_some(TopicNews::Stored(stored));
    }
    let reason = "a message has outlived its time to live during an outage; send it again";
    Some(TopicNews::Refused(Objection::Unfit(reason.into())))
}

/// A device has gone on since a restore point. It may have released the IDs that its guest holds, and hold others.
pub fn forget_restored_ids(number: u64, store: &mut DeviceStore) {
    let restore = store.last_restore();
    let Some(guest) = store.guest(number).filter(|guest| guest.restore < restore) else { return };
    let has_lost_ids = guest.filters.iter().any(|(filter, _)| filter.level == 2);
    for id in guest.held.keys().copied().collect::<Vec<_>>() {
        store.change_guest(number, GuestRecord::Released(id));
    }
    store.change_guest(number, GuestRecord::Restored(restore, has_lost_ids));
}
