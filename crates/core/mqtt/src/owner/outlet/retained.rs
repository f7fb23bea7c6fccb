//! Keeping a device from ending on an older state than the retained one.

use lane::Lane;
use topics::devices::{Offer, Source};
use topics::stored::GuestRecord;
use topics::{DeviceStore, Guest};

use super::{Broken, Outlet};
use crate::names::is_shared;

impl Outlet {
    /// Whether its queue may have a message from before this offset. A retained one must not overtake that, or the device
    /// would end on the older state.
    pub(super) fn is_any_queued_before(&self, offset: u64, guest: &Guest, store: &DeviceStore) -> bool {
        let Some(tap) = self.taps.iter().find(|tap| tap.source == Source::Own) else { return false };
        let starts =
            guest.filters.iter().filter(|(filter, _)| !is_shared(&filter.text)).map(|&(_, from)| from);
        starts
            .min()
            .is_some_and(|start| store.has_unacked(&tap.subscription, start.max(tap.drawn_end)..offset))
    }

    /// Whether a retained message that is on offer has overtaken a commit. It must be taken before it can be owed again.
    pub(super) fn is_retained_ahead(&self, guest: &Guest, store: &DeviceStore) -> bool {
        let offered = self.offered.keys().filter(|place| place.source == Source::Retained);
        !guest.owed.is_empty()
            && offered.max().is_some_and(|last| self.is_any_queued_before(last.offset, guest, store))
    }

    /// A retained message waits for no open transaction. So it comes again, behind an older one of its name that commits.
    pub(super) fn owe_overtaker(
        &self,
        Offer { place, name, .. }: &Offer,
        lane: &mut Lane,
    ) -> Result<(), Broken> {
        let own = self.taps.iter().find(|tap| tap.source == Source::Own && place.source == Source::Own);
        let Some(tap) = own.filter(|tap| tap.has_transaction(place.offset)) else { return Ok(()) };
        let store = &mut self.store(lane)?;
        let retained = store.retained().beginning_with(name).next().filter(|(first, _)| *first == name);
        if let Some((_, offset)) = retained
            && offset > place.offset
            && !store.is_unacked(&tap.subscription, offset, 0)
        {
            store.change_guest(self.guest, GuestRecord::Owed(vec![offset]));
        }
        Ok(())
    }
}
