//! Telling an edge which acks are saved. It remembers them until then, so that its device is sent no message twice.

use lane::Lane;
use ledger::Level;
use topics::devices::{Place, Source, TopicNews};

use super::{Broken, Outlet};

/// Acks wait for a commit that is due anyway. But an edge remembers only so many, and this is a quarter of that.
const UNHURRIED_MAX: usize = 1024;

impl Outlet {
    /// Reports those of these entries that will never be offered again, once that is saved.
    pub fn report_saved(&mut self, mut entries: Vec<(Source, u64)>, lane: &mut Lane) -> Result<(), Broken> {
        if entries.is_empty() || lane.level() < Level::TWO {
            return Ok(());
        }
        let mut store = self.store(lane)?;
        let guest = store.guest(self.guest).ok_or(Broken)?;
        entries.dedup();
        entries.retain(|&(source, offset)| {
            // The report must not overtake an offer.
            let mut later = self.offered.iter_from(&Place { source, offset, index: 0 });
            let is_offered =
                later.next().is_some_and(|(own, _)| (own.source, own.offset) == (source, offset));
            let is_unacked = match source {
                Source::Retained => guest.owed.contains(&offset),
                // Only the cursor shows that an ack has counted.
                _ => self.taps.iter().any(|tap| {
                    tap.source == source && store.has_unacked(&tap.subscription, offset..offset + 1)
                }),
            };
            !(is_offered || is_unacked)
        });
        if entries.is_empty() {
            return Ok(());
        }
        self.unhurried += entries.len();
        let letter = self.asker.answer(&self.topic, TopicNews::AcksSaved { guest: self.guest, entries });
        if self.unhurried < UNHURRIED_MAX {
            store.post_after_next_commit(letter);
        } else {
            self.unhurried = 0;
            store.post_when_durable(letter);
        }
        Ok(())
    }
}
