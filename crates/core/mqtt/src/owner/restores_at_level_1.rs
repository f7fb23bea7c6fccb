//! Level 1 can save neither a digest nor a history. So a guest that has not been heard at level 2 knows only of restores.

use topics::DeviceStore;
use topics::stored::GuestRecord;

/// A device has gone on since a restore point, and may have released the IDs that its guest holds. Call this before the
/// guest is given to the next connection.
pub fn forget_restored_ids(number: u64, store: &mut DeviceStore) {
    let restore = store.last_restore();
    let Some(guest) = store
        .guest(number)
        .filter(|guest| guest.history.is_none())
        .filter(|guest| guest.restore.unwrap_or(0) < restore)
    else {
        return;
    };
    // An earlier build noted no restore. But if its last connection came afterwards, what that has sent is in no doubt.
    let has_returned = guest.restore.is_none() && !store.predates_restore(guest.epoch);
    let outdated = guest.held.iter().filter(|(_, held)| !has_returned || held.since == 0);
    for id in outdated.map(|(&id, _)| id).collect::<Vec<_>>() {
        store.change_guest(number, GuestRecord::Released(id));
    }
}

/// Notes that a guest has joined since the last restore, and whether that may have cut off deliveries to its device. Their
/// filter, and the guest itself, may have been cut off too.
pub fn note_restore(number: u64, store: &mut DeviceStore) {
    let restore = store.last_restore();
    let Some(guest) = store
        .guest(number)
        .filter(|guest| guest.history.is_none())
        .filter(|guest| guest.restore < Some(restore))
    else {
        return;
    };
    let is_resumed = guest.birth < guest.epoch;
    let has_lost_ids = guest.restore.is_some() || (is_resumed && store.predates_restore(guest.birth));
    store.change_guest(number, GuestRecord::Restored(restore, has_lost_ids));
}
