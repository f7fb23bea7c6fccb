//! Keeping a device from ending on an older state than the retained one.

use topics::devices::{Place, Source};
use topics::{DeviceStore, Guest};

use super::Outlet;
use crate::entries::body_of;
use crate::names::is_shared;

impl Outlet {
    /// The guest's filters have changed. A retained message that it is owed again later is no repeat.
    pub fn note_owed(&mut self, guest: &Guest) {
        self.owed_before.retain(|offset| guest.owed.contains(offset));
    }

    /// A `SUBSCRIBE` has asked for the retained messages at these offsets. One that is on offer comes again after its ack.
    pub fn owe_again(&mut self, offsets: &[u64]) {
        for &offset in offsets {
            if let Some(offered) = self.offered.get_mut(&Place { source: Source::Retained, offset, index: 0 })
            {
                offered.is_owed_again = true;
            }
        }
    }

    /// Whether its queue may have a message from before this offset. A retained one must not overtake that, or the device
    /// would end on the older state. It waits for an open transaction only if that may have a message of its name.
    pub(super) fn is_any_queued_before(&self, offset: u64, guest: &Guest, store: &DeviceStore) -> bool {
        let Some(tap) = self.taps.iter().find(|tap| tap.source == Source::Own) else { return false };
        let starts = guest
            .filters
            .iter()
            .filter(|(filter, _)| !is_shared(&filter.text))
            .map(|(filter, from)| guest.undecided_at(filter).first().map_or(*from, |range| range.start));
        let Some(start) = starts.min() else { return false };
        let queued = start.max(tap.drawn_end)..offset;
        let body = store.retained().at(offset).cloned().map(body_of);
        let key = body.as_ref().and_then(|body| body.metadata().ok()?.partition_key);
        // Many keys lead to the topic's own name.
        let key = key.filter(|&key| self.namer.name_of(Some(key)) != self.namer.name_of(None));
        store.has_unacked(&tap.subscription, queued.clone()) || store.may_have_undecided(key, queued)
    }
}
