//! The lookups of clients that came through a door.
//!
//! Most clients would follow a redirect without the door, so these get the best guess, and come back if it is wrong. Where
//! another client would [have to ask the owner](super::after_a_crash), the lane asks for them.

use std::collections::BTreeMap;

use ledger::{Incarnation, Time};
use records::TopicName;
use topics::admin::{Outcome, Request, RequestId, Verb};
use topics::stored::Host;
use topics::{ClientId, SORTING_MAX};

/// Below these are the ids of bookmarks, and above them those of relayed requests.
const IDS: std::ops::Range<u64> = 1 << 62..1 << 63;
/// The most questions that are under way. A further lookup waits for its turn, or until no owner would hold it any more.
const UNDER_WAY_MAX: usize = 1024;

/// A topic, a client's host, and since when the shard has had its present owner.
type Case = (TopicName, Host, Time);

#[derive(Debug, Default)]
pub struct Doors {
    /// The broker whose door each such client has called.
    clients: BTreeMap<ClientId, Incarnation>,
    under_way: BTreeMap<RequestId, Case>,
    /// For each case that has been asked about, whether its owner has let the lookup go.
    is_free: BTreeMap<Case, bool>,
    asked: u64,
    /// The questions that the driver has yet to take.
    pub unsent: Vec<(RequestId, Request)>,
}

impl Doors {
    pub fn add(&mut self, client: ClientId, door: Incarnation) {
        self.clients.insert(client, door);
    }

    pub fn remove(&mut self, client: ClientId) {
        self.clients.remove(&client);
    }

    pub fn has(&self, client: ClientId) -> bool {
        self.clients.contains_key(&client)
    }

    pub fn clients_of(&self, door: Incarnation) -> impl Iterator<Item = ClientId> {
        self.clients.iter().filter(move |(_, theirs)| **theirs == door).map(|(&client, _)| client)
    }

    /// Whether the owner has said that this lookup need not wait. If it has not been asked, it is now.
    pub fn is_let_go(&mut self, topic: &TopicName, host: Host, owned_since: Time) -> bool {
        let case = (topic.clone(), host, owned_since);
        if let Some(&is_free) = self.is_free.get(&case) {
            return is_free;
        }
        if self.under_way.len() < UNDER_WAY_MAX {
            let id = RequestId(IDS.start + self.asked);
            self.asked += 1;
            self.is_free.insert(case.clone(), false);
            self.under_way.insert(id, case);
            self.unsent.push((id, Request { topic: topic.clone(), verb: Verb::HoldsLookup(host) }));
        }
        false
    }

    pub fn has_asked(id: RequestId) -> bool {
        IDS.contains(&id.0)
    }

    pub fn on_answer(&mut self, id: RequestId, outcome: &Outcome) {
        if let Some(case) = self.under_way.remove(&id).filter(|_| *outcome == Outcome::Done) {
            self.is_free.insert(case, true);
        }
    }

    /// Forgets the answers about owners that are no longer new.
    pub fn forget_old_answers(&mut self, now: Time) {
        self.is_free.retain(|&(.., owned_since), _| now < owned_since + SORTING_MAX);
    }
}
