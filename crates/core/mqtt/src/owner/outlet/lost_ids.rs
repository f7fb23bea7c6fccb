//! After a change of history or a deletion, a device may hold packet IDs that its topic has forgotten. It would take a new message under
//! one of those for a repeat. So nothing is offered until it has answered the release of all that are not in use.
//!
//! Only that answer ends the doubt. A client that hangs up at a release looks like a link that breaks, and is asked again.

use lane::Lane;
use topics::devices::Parcel;
use topics::stored::GuestRecord;

use super::{Broken, Outlet};
use crate::stream::NUMBERS;

impl Outlet {
    /// Begins the releases, if the guest may be given a number that its device holds.
    pub(super) fn release_lost_ids(&mut self, lane: &mut Lane) -> Result<(), Broken> {
        let store = self.store(lane)?;
        let guest = store.guest(self.guest).ok_or(Broken)?;
        let is_due = guest.has_lost_ids && guest.filters.iter().any(|(filter, _)| filter.level == 2);
        if !is_due || self.awaited_release.is_some() {
            return Ok(());
        }
        let Some(last) = (0..NUMBERS).rfind(|number| !guest.handing.contains_key(number)) else {
            // Each is released when its own delivery ends.
            return self.note_no_lost_ids(lane);
        };
        self.saves.push(Parcel::ReleaseAllBut(guest.handing.keys().copied().chain([last]).collect()));
        self.saves.push(Parcel::Release(last));
        self.awaited_release = Some(last);
        Ok(())
    }

    pub(super) fn note_no_lost_ids(&mut self, lane: &mut Lane) -> Result<(), Broken> {
        let store = &mut self.store(lane)?;
        store.change_guest(self.guest, GuestRecord::Restored(store.last_restore(), false));
        self.awaited_release = None;
        Ok(())
    }
}
