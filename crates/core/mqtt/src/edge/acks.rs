//! A message that the device has acked never comes again on that connection, as MQTT 5 demands.
//!
//! An ack is lost with a run that ends, or with an owner that has yet to save it, and the next run then offers the message
//! again. So the edge remembers each ack at level 1 until its topic says that it is saved. It must not remember it for
//! longer, since an operator may rewind the subscription.

use std::time::Duration;

use ledger::Time;
use topics::SmallMap;
use topics::devices::{Place, Source};

/// A link sends its device nothing while it remembers the acks of so many entries.
const UNSAVED_MAX: usize = 4096;
/// The topic says unasked what it has saved. That may be lost, so it is asked about acks of this age, and this often.
const ASK_AFTER: Duration = Duration::from_secs(1);

/// One guest's acks that are not known to be saved.
#[derive(Default)]
pub struct UnsavedAcks {
    /// For each entry, the highest index that is acked, and since when there is one. An entry's messages are sent in order,
    /// so each below that index is acked too, unless it is in flight.
    entries: SmallMap<(Source, u64), (u32, Time)>,
    asks_at: Time,
}

impl UnsavedAcks {
    pub fn note(&mut self, place: Place, now: Time) {
        if self.entries.is_empty() {
            self.asks_at = now + ASK_AFTER;
        }
        match self.entries.get_mut(&(place.source, place.offset)) {
            Some((highest, _)) => *highest = place.index.max(*highest),
            None => _ = self.entries.insert((place.source, place.offset), (place.index, now)),
        }
    }

    /// Whether the device has acked this message, which is not in flight.
    pub fn covers(&self, place: Place) -> bool {
        self.entries.get(&(place.source, place.offset)).is_some_and(|&(highest, _)| place.index <= highest)
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= UNSAVED_MAX
    }

    pub fn on_saved(&mut self, entries: &[(Source, u64)]) {
        for entry in entries {
            self.entries.remove(entry);
        }
    }

    /// The messages from this source are to come again, as retained ones do for each `SUBSCRIBE`.
    pub fn forget(&mut self, source: Source) {
        let own =
            self.entries.iter_from(&(source, 0)).map(|(&entry, _)| entry).take_while(|own| own.0 == source);
        self.on_saved(&own.collect::<Vec<_>>());
    }

    pub fn is_question_due(&self, now: Time) -> bool {
        !self.entries.is_empty() && self.asks_at <= now
    }

    /// The entries about which the topic is to be asked now, if there are any.
    pub fn next_question(&mut self, now: Time) -> Option<Vec<(Source, u64)>> {
        if !self.is_question_due(now) {
            return None;
        }
        self.asks_at = now + ASK_AFTER;
        let overdue = self.entries.iter().filter(|(_, (_, since))| now - *since >= ASK_AFTER);
        Some(overdue.map(|(&entry, _)| entry).collect::<Vec<_>>()).filter(|entries| !entries.is_empty())
    }
}
