//! The lookups of clients that came through a door or a gateway.
//!
//! Most clients would follow a redirect without the door, so these get the best guess, and come back if it is wrong. Where
//! another client would [have to ask the owner](super::after_a_crash), the lane asks for them. It does so for every lookup of a
//! client that sorts, because a door's broker may have crashed although the topic has kept its owner.
//!
//! A gateway's clients can follow redirects. But a gateway can crash as a door can, so the owner is asked for them too.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Incarnation, Time};
use records::TopicName;
use topics::admin::{Outcome, Request, RequestId, Verb};
use topics::stored::Host;
use topics::{ClientId, SORTING_MAX};

/// Below these are the ids of bookmarks, and above them those of relayed requests.
const IDS: std::ops::Range<u64> = 1 << 62..1 << 63;
/// The most questions that are under way. A further lookup waits for its turn, or until no owner would hold it any more.
const UNDER_WAY_MAX: usize = 1024;
/// The pause before an owner that holds a lookup is asked again.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A client that a shut door has turned away waits at most this long for its schemas. The broker may lack them.
const SCHEMA_WAIT: Duration = Duration::from_millis(500);

/// A client, its request, and since when the topic's shard has had its present owner.
type Case = (ClientId, u64, Time);

/// What stands between a client and its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// The door of this broker.
    Door(Incarnation),
    /// The gateway at this IP address.
    Gateway([u8; 16]),
}

#[derive(Debug, Default)]
pub struct Doors {
    clients: BTreeMap<ClientId, Passage>,
    /// This broker's own door, while that is shut.
    pub shut: Option<Passage>,
    /// The clients that it has turned away, each with when its connection is closed at the latest.
    turned_away: BTreeMap<ClientId, Time>,
    under_way: BTreeMap<RequestId, Case>,
    /// How each case stands, and when no owner would hold it any more.
    cases: BTreeMap<Case, (Standing, Time)>,
    asked: u64,
    /// The questions that the driver has yet to take.
    pub unsent: Vec<(RequestId, Request)>,
}

#[derive(Clone, Copy, Debug)]
enum Standing {
    AskAt(Time),
    Asked,
    LetGo,
}

impl Doors {
    pub fn add(&mut self, client: ClientId, passage: Passage) {
        self.clients.insert(client, passage);
    }

    /// Returns whether the client had come through a door or a gateway.
    pub fn remove(&mut self, client: ClientId) -> bool {
        self.clients.remove(&client).is_some()
    }

    pub fn has(&self, client: ClientId) -> bool {
        self.clients.contains_key(&client)
    }

    /// Whether the client must name each lane to a door, since it can call none.
    pub fn is_through_door(&self, client: ClientId) -> bool {
        matches!(self.clients.get(&client), Some(Passage::Door(_)))
    }

    pub fn clients_of(&self, passage: Passage) -> impl Iterator<Item = ClientId> {
        self.clients.iter().filter(move |(_, theirs)| **theirs == passage).map(|(&client, _)| client)
    }

    /// Whether the client has come through the door that is shut. It is then [dismissed](Self::dismiss).
    #[inline]
    pub fn turns_away(&mut self, client: ClientId, now: Time) -> bool {
        let is_shut_out = self.shut.is_some() && self.clients.get(&client) == self.shut.as_ref();
        if is_shut_out {
            self.turned_away.entry(client).or_insert(now + SCHEMA_WAIT);
        }
        is_shut_out
    }

    /// The clients that have been turned away, and whose connections are to be closed now.
    pub fn dismiss(
        &mut self,
        awaits_schema: impl Fn(ClientId) -> bool,
        now: Time,
    ) -> impl Iterator<Item = ClientId> {
        let is_due = move |&client: &ClientId, until: &mut Time| *until <= now || !awaits_schema(client);
        self.turned_away.extract_if(.., is_due).map(|(client, _)| client)
    }

    /// Whether this lookup need wait no longer, by the owner's word or by the time. The owner is asked if that is due.
    pub fn is_let_go(&mut self, case: Case, topic: &TopicName, host: Host, now: Time) -> bool {
        let (standing, until) = self.cases.entry(case).or_insert((Standing::AskAt(now), now + SORTING_MAX));
        if matches!(standing, Standing::LetGo) || *until <= now {
            self.cases.remove(&case);
            return true;
        }
        if matches!(*standing, Standing::AskAt(due) if due <= now) && self.under_way.len() < UNDER_WAY_MAX {
            *standing = Standing::Asked;
            let id = RequestId(IDS.start + self.asked);
            self.asked += 1;
            self.under_way.insert(id, case);
            self.unsent.push((id, Request { topic: topic.clone(), verb: Verb::HoldsLookup(host) }));
        }
        false
    }

    pub fn has_asked(id: RequestId) -> bool {
        IDS.contains(&id.0)
    }

    pub fn on_answer(&mut self, id: RequestId, outcome: &Outcome, now: Time) {
        if let Some((standing, _)) = self.under_way.remove(&id).and_then(|case| self.cases.get_mut(&case)) {
            *standing =
                if *outcome == Outcome::Done { Standing::LetGo } else { Standing::AskAt(now + ASK_EVERY) };
        }
    }

    /// Call it once the waiting lookups have been tried again. Whatever is overdue then has ended in another way.
    pub fn forget_old_cases(&mut self, now: Time) {
        self.cases.retain(|_, (_, until)| now < *until);
    }
}
