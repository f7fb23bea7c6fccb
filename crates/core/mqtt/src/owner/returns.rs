//! A packet ID proves nothing by itself. A shard's state can go back to an earlier one while its devices go on, and so they may
//! have used again the IDs that it holds, and may hold others that it would give out.
//!
//! A held ID therefore comes with the digest of its message, and only an equal message is a resend. And whenever a guest's
//! [`History`] has changed, its device must release all IDs that are not in use, before it is sent a new message.

use ledger::Level;
use topics::devices::{History, Proof};
use topics::stored::GuestRecord;
use topics::{DeviceStore, Held};

/// A guest's device is heard. Notes whether it may have gone on in another history, unless the guest `is_new`. Returns whether
/// it has saved the present history just now.
pub fn compare_history(number: u64, is_new: bool, store: &mut DeviceStore) -> bool {
    let (history, Some(guest)) = (store.history(), store.guest(number)) else { return false };
    if guest.history == Some(history) || (guest.history.is_none() && store.level() < Level::TWO) {
        return false;
    }
    // A cold start has most likely lost nothing, but a skip most likely has. A new message may then equal the held one.
    let has_skipped = guest.history.or(guest.searched).is_some_and(|earlier| earlier.skips != history.skips);
    // Only the search shows whether an ID's message is gone. The earlier history stays, so this is judged again after it.
    if has_skipped && guest.awaits_digests() {
        note_lost_ids(number, store);
        return false;
    }
    let doubt = |(&id, held): (&u16, &Held)| match held.proof {
        Some(proof) => GuestRecord::HeldWithProof(id, held.since, Proof { needs_mark: true, ..proof }),
        // Nothing could tell a new message from a resend, and a double is better than a loss.
        None => GuestRecord::Released(id),
    };
    let doubts: Vec<_> = guest.held.iter().filter(|_| has_skipped).map(doubt).collect();
    for record in doubts.into_iter().chain([GuestRecord::History(history)]) {
        store.change_guest(number, record);
    }
    if !is_new {
        probe::reached("devices: a guest returns to another history");
        note_lost_ids(number, store);
    }
    true
}

/// The guest's session is in doubt at its `home`. This topic may have been given a forgotten one's packet IDs.
pub fn compare_home(number: u64, home: History, store: &mut DeviceStore) {
    if store.guest(number).is_some_and(|guest| guest.home_history != Some(home)) {
        store.change_guest(number, GuestRecord::HomeHistory(home));
        note_lost_ids(number, store);
    }
}

/// The device may hold IDs of deliveries that the guest knows nothing of.
pub fn note_lost_ids(number: u64, store: &mut DeviceStore) {
    store.change_guest(number, GuestRecord::Restored(store.last_restore(), true));
}
