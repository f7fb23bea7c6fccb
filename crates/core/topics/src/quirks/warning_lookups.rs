//! The lookups that warn of a [second attach](super::second_attach).
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: `LOOKUP_PATIENCE`.
//! - Bug: `journal/bugs/go-subscribed-twice.md`.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use ledger::Time;
use records::TopicName;
use rustc_hash::FxBuildHasher;

use super::client::Client;
use crate::api::PingNumber;

/// A connection's lookups are remembered for so many topics.
const LOOKED_UP_MAX: usize = 1024;
/// The attach may come on another connection, or never. So a lookup is given up after this time and a round trip.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(1);

/// The lookups of one topic that have led a client to this lane, and that no attach has followed yet.
#[derive(Debug)]
struct Lookups {
    count: u32,
    due: Time,
    ping: Option<PingNumber>,
}

/// One connection's lookups, by the hash of their topic.
#[derive(Debug, Default)]
pub struct WarningLookups(BTreeMap<u64, Lookups>);

impl WarningLookups {
    /// The client is being told to attach to this topic here.
    pub fn on_lookup(&mut self, topic: &TopicName, now: Time, client: &Client) {
        if !client.client_quirks.attaches_twice {
            return;
        }
        if self.0.len() == LOOKED_UP_MAX {
            self.0.pop_first();
        }
        let fresh = || Lookups { count: 0, due: now + LOOKUP_PATIENCE, ping: None };
        let lookups = self.0.entry(key_of(topic)).or_insert_with(fresh);
        if lookups.due <= now {
            *lookups = fresh();
        }
        lookups.count = lookups.count.saturating_add(1);
    }

    pub fn on_attach(&mut self, topic: &TopicName) {
        if let Some(lookups) = self.0.get_mut(&key_of(topic)) {
            lookups.count -= 1;
            if lookups.count == 0 {
                self.0.remove(&key_of(topic));
            }
        }
    }

    /// Whether an attach to this topic may be on its way. One that is overdue arrives before the answer to a `ping`, if
    /// it is only the network that holds it up. The connection has `answered` so many.
    pub fn awaits_attach(
        &mut self,
        topic: &TopicName,
        now: Time,
        answered: PingNumber,
        ping: impl FnOnce() -> PingNumber,
    ) -> bool {
        if self.0.is_empty() {
            return false;
        }
        let Some(lookups) = self.0.get_mut(&key_of(topic)) else { return false };
        match lookups.ping {
            Some(ping) if ping <= answered => {
                self.0.remove(&key_of(topic));
                return false;
            }
            None if lookups.due <= now => lookups.ping = Some(ping()),
            Some(_) | None => {}
        }
        true
    }
}

fn key_of(topic: &TopicName) -> u64 {
    FxBuildHasher.hash_one(topic.as_str())
}
