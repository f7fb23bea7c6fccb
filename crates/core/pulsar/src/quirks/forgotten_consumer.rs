//! The lookups and the subscribes of Go's client, whose consumers race with the thread that reads their connection.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/go-forgot-its-new-attach.md`, `journal/bugs/go-never-got-past-a-dead-door.md`.
//!
//! That thread tells a consumer of a `CloseConsumer`, and only then forgets it. A consumer that has subscribed on the
//! same connection by then is forgotten too, and ignores all that it is sent. But once it has waited for any later answer
//! on that connection, the thread is done. So a lookup is sent on to the owner, where it usually comes on the consumer's
//! own connection. That also warns the owner of a second subscribe. If it does not, the subscribe is refused once.
//!
//! A lookup that has come through a door is not sent on. The client takes the next address of its URL for each step, so
//! with three doors, of which one is down, every attempt of three steps would meet that one.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use records::TopicName;
use rustc_hash::FxBuildHasher;

/// So many consumers, topics and requests are remembered.
const REMEMBERED_MAX: usize = 1024;

/// What is known of one connection.
#[derive(Debug, Default, PartialEq)]
pub struct ClosedConsumers {
    /// How often a consumer has been closed by the broker.
    closes: u64,
    /// The consumers that have not subscribed since, each with the number of its close.
    closed: BTreeMap<u64, u64>,
    /// By the hash of a topic's name, how many closes went before the answer to its latest lookup.
    looked_up: BTreeMap<u64, u64>,
    /// The unanswered lookups that no broker has sent here.
    first_lookups: BTreeSet<u64>,
}

impl ClosedConsumers {
    pub fn on_lookup(&mut self, request_id: u64, topic: &TopicName, is_redirected: bool) {
        if !is_redirected && self.first_lookups.len() < REMEMBERED_MAX {
            self.first_lookups.insert(request_id);
        }
        if self.closed.is_empty() {
            self.looked_up.clear();
        } else {
            remember(&mut self.looked_up, FxBuildHasher.hash_one(topic.as_str()), self.closes);
        }
    }

    /// Returns whether the client is to ask again at the address that it is given.
    pub fn on_lookup_answer(&mut self, request_id: u64) -> bool {
        self.first_lookups.remove(&request_id)
    }

    pub fn on_eviction(&mut self, consumer_id: u64) {
        self.closes += 1;
        remember(&mut self.closed, consumer_id, self.closes);
    }

    /// A consumer does not reconnect while it waits for an answer, as to its seek.
    pub fn on_answer(&mut self, consumer_id: u64) {
        self.closed.remove(&consumer_id);
    }

    /// Returns whether the client may have forgotten this consumer, so that the subscribe must be refused.
    pub fn on_subscribe(&mut self, consumer_id: u64, topic: &TopicName) -> bool {
        let looked_up = self.looked_up.get(&FxBuildHasher.hash_one(topic.as_str()));
        self.closed.remove(&consumer_id).is_some_and(|close| looked_up.is_none_or(|&it| it < close))
    }
}

fn remember(map: &mut BTreeMap<u64, u64>, key: u64, value: u64) {
    map.insert(key, value);
    if map.len() > REMEMBERED_MAX {
        map.pop_first();
    }
}
