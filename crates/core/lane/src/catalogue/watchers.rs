//! Topic watchers: a pattern consumer's standing request to be told of topics as they come and go.
//!
//! A watcher is only a pattern and a revision. The lane asks the catalogue what has changed since, passes the
//! answer on, and asks again. So nothing piles up for a client that does not read, and an answer that is lost
//! or dropped is simply asked for again.

use std::collections::BTreeMap;
use std::sync::Arc;

use budget::{Budget, Charge};
use ledger::meta::MetaId;
use ledger::owner::Env;
use ledger::{Revision, Time};
use records::catalogue::{Answer, Question, Refusal, Selection, TopicChanges};
use rustc_hash::FxHashMap;
use topics::ClientId;

use crate::port::{Protocol, Response};

/// A connection, and the id that its client gave the watcher.
type WatcherId = (ClientId, u64);

#[derive(Debug)]
struct Watcher {
    selection: Selection,
    phase: Phase,
    asked: Option<MetaId>,
    place: Arc<Charge>,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// Its client waits for the first list.
    Opening { request_id: u64 },
    /// Its client has been told of every change up to this revision.
    Open(Revision),
}

/// A question that the catalogue has not answered. It keeps its watcher's place taken, even if that is closed,
/// so that opening and closing watchers cannot pile questions up.
#[derive(Debug)]
struct Poll {
    watcher: WatcherId,
    asked_at: Time,
    _place: Arc<Charge>,
}

#[derive(Debug)]
pub struct Watchers {
    places: Budget,
    by_id: BTreeMap<WatcherId, Watcher>,
    polls: FxHashMap<MetaId, Poll>,
    /// The questions that the next flush sends.
    pub unsent: Vec<(MetaId, Question)>,
}

impl Watchers {
    pub fn new(most: usize) -> Self {
        Self {
            places: Budget::new(most),
            by_id: BTreeMap::new(),
            polls: FxHashMap::default(),
            unsent: Vec::new(),
        }
    }

    /// Starts a watcher, in place of any that the client has under the same id.
    pub fn open(
        &mut self,
        id: WatcherId,
        request_id: u64,
        selection: Selection,
        env: &mut Env,
        out: &mut impl Protocol,
    ) {
        self.close(id);
        let Some(place) = self.places.account(selection.namespace.as_str()).try_charge(1) else {
            let refusal = Refusal::OverLimit(format!(
                "the namespace {} has its share of the {} topic watchers that a broker's thread can serve",
                selection.namespace,
                self.places.limit()
            ));
            out.respond(id.0, Response::Refused(request_id, &refusal));
            return;
        };
        let phase = Phase::Opening { request_id };
        self.by_id.insert(id, Watcher { selection, phase, asked: None, place: Arc::new(place) });
        self.poll(id, env, out);
    }

    pub fn close(&mut self, id: WatcherId) {
        self.by_id.remove(&id);
    }

    pub fn client_closed(&mut self, client: ClientId) {
        while let Some((&id, _)) = self.by_id.range((client, 0)..=(client, u64::MAX)).next() {
            self.by_id.remove(&id);
        }
    }

    /// Asks again for the watchers whose last question failed, or whose client was not reading.
    pub fn tick(&mut self, env: &mut Env, out: &mut impl Protocol) {
        let idle = self.by_id.iter().filter(|(_, watcher)| watcher.asked.is_none());
        for id in idle.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.poll(id, env, out);
        }
    }

    /// Takes the reply to a poll. `None` means that the metadata store did not answer.
    pub fn on_answer(
        &mut self,
        asked: MetaId,
        answer: Option<Answer>,
        env: &mut Env,
        out: &mut impl Protocol,
    ) {
        let Some(Poll { watcher: id, asked_at, .. }) = self.polls.remove(&asked) else { return };
        let Some(watcher) = self.by_id.get_mut(&id).filter(|watcher| watcher.asked == Some(asked)) else {
            return;
        };
        watcher.asked = None;
        let (client, _) = id;
        match answer {
            None => {}
            Some(Answer::Changes(_)) if out.is_congested(client) => {}
            Some(Answer::Changes(changes)) => {
                let has_advanced = watcher.tell(id, changes, out);
                // A store that cannot hold an answer back would otherwise be asked without pause.
                if has_advanced || env.now.time - asked_at >= env.timeouts.heartbeat() {
                    self.poll(id, env, out);
                }
            }
            Some(Answer::Refused(refusal)) => {
                // The protocol cannot end a watcher that is open. Its client still polls, and meets the same limit.
                tracing::debug!(namespace = %watcher.selection.namespace, %refusal, "a topic watcher has ended");
                if let Phase::Opening { request_id } = watcher.phase {
                    out.respond(client, Response::Refused(request_id, &refusal));
                }
                self.by_id.remove(&id);
            }
            Some(
                other @ (Answer::Partitions(_)
                | Answer::Recognised(_)
                | Answer::Admitted { .. }
                | Answer::Topics(_)
                | Answer::Schema(..)),
            ) => unreachable!("{other:?} does not answer a watcher"),
        }
    }

    fn poll(&mut self, id: WatcherId, env: &mut Env, out: &mut impl Protocol) {
        let (client, _) = id;
        let Some(watcher) = self.by_id.get_mut(&id).filter(|_| !out.is_congested(client)) else { return };
        let after = match watcher.phase {
            Phase::Opening { .. } => None,
            Phase::Open(revision) => Some(revision),
        };
        let question = Question::Changes { selection: watcher.selection.clone(), after };
        let asked = MetaId(env.fresh_id());
        self.unsent.push((asked, question));
        watcher.asked = Some(asked);
        self.polls
            .insert(asked, Poll { watcher: id, asked_at: env.now.time, _place: Arc::clone(&watcher.place) });
    }
}

impl Watcher {
    /// Returns whether the watcher has moved on.
    fn tell(
        &mut self,
        (client, watcher_id): WatcherId,
        changes: TopicChanges,
        out: &mut impl Protocol,
    ) -> bool {
        let TopicChanges { added, removed, revision } = changes;
        match std::mem::replace(&mut self.phase, Phase::Open(revision)) {
            Phase::Opening { request_id } => {
                out.respond(client, Response::WatchBegan { request_id, watcher_id, topics: added });
                true
            }
            Phase::Open(before) => {
                if !(added.is_empty() && removed.is_empty()) {
                    out.respond(client, Response::WatchChanged { watcher_id, added, removed });
                }
                revision > before
            }
        }
    }
}
