//! The metadata store as its callers know it: slow, sometimes out of reach, and apt to apply a request
//! long after its caller was told that nobody knows what became of it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::meta::{Change, MetaId, MetaReply, MetaRequest};
use ledger::{ClusterSettings, Incarnation, Revision, ShardId, ShardRecord};
use metadata::MemoryStore;

use crate::dice::Dice;
use crate::env::{Env, Event, Moment};
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};
use crate::trace::{abridge, note};

/// The lane that made a request.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub lane: Address,
    pub incarnation: Incarnation,
    pub id: MetaId,
}

pub struct Question {
    caller: Caller,
    request: MetaRequest,
    /// False once the caller has been told "unknown".
    is_awaited: bool,
}

pub struct Answer {
    pub caller: Caller,
    pub reply: MetaReply,
}

pub struct Metadata {
    pub store: MemoryStore,
    dice: Dice,
    /// The chance that a caller hears "unknown" from a store that is up.
    pub flakiness: f64,
    /// How far each watch has been told.
    watches: BTreeMap<Socket, Revision>,
}

impl Question {
    pub fn new(caller: Caller, request: MetaRequest) -> Box<Self> {
        Box::new(Self { caller, request, is_awaited: true })
    }
}

pub fn is_in_touch(env: &Env, host: Host) -> bool {
    env.network.reaches(host, Host::Metadata) && env.network.reaches(Host::Metadata, host)
}

impl Metadata {
    pub fn new(settings: ClusterSettings, dice: Dice, flakiness: f64) -> Self {
        Self { store: MemoryStore::new(settings), dice, flakiness, watches: BTreeMap::new() }
    }

    pub fn on_question(&mut self, env: &mut Env, mut question: Box<Question>) {
        let (caller, host) = (question.caller, question.caller.lane.host);
        let is_heard = env.network.reaches(host, Host::Metadata);
        if question.is_awaited && (!is_in_touch(env, host) || self.dice.chance(self.flakiness)) {
            let answer = Box::new(Answer { caller, reply: MetaReply::Unknown });
            env.agenda.after(self.dice.millis(1..=2_000), Event::Answer(answer));
            question.is_awaited = false;
            match self.dice.index(3) {
                0 if is_heard => probe::reached("fault: metadata reply lost"),
                1 => {
                    probe::reached("fault: metadata request applies late");
                    return env.agenda.after(self.dice.millis(1..=8_000), Event::Question(question));
                }
                _ => return probe::reached("fault: metadata request lost"),
            }
        }
        let reply = self.apply(env, caller, question.request);
        if question.is_awaited {
            let latency = env.network.latency();
            env.agenda.after(latency, Event::Answer(Box::new(Answer { caller, reply })));
        }
    }

    fn apply(&mut self, env: &mut Env, caller: Caller, request: MetaRequest) -> MetaReply {
        let host = caller.lane.host;
        let reply = self.store.request(&host.name(), request.clone());
        if env.trace.is_in_words() {
            note!(
                env,
                "metadata runs {:?} of {host}: {}",
                caller.id,
                abridge(&format!("{request:?} -> {reply:?}"))
            );
        }
        match (&request, &reply) {
            (MetaRequest::Swap(swap), MetaReply::Swapped(_)) => {
                env.checker.on_swap(swap);
                env.pass(Moment::SwapApplied, host);
            }
            (MetaRequest::Trim(trim), MetaReply::Done) => env.checker.on_trim(trim),
            _ => {}
        }
        self.notify(env);
        reply
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket) {
        while let Some(packet) = env.receive(socket) {
            match packet {
                Packet::Watch(after) => {
                    let changes = self.missed_since(after);
                    self.watches.insert(socket, self.store.revision());
                    env.send(socket, Packet::Changes(self.store.revision(), changes));
                }
                Packet::Closed => drop(self.watches.remove(&socket)),
                _ => {}
            }
        }
    }

    /// A watch resumes where it was or, if that has been compacted away, from the records as they stand.
    fn missed_since(&mut self, revision: Revision) -> Vec<Change> {
        let mut changes = self.store.changes_after(revision);
        if self.dice.chance(0.5) {
            changes.push(Change::Following(true));
            return changes;
        }
        probe::reached("fault: watch compacted");
        let snapshot = self.store.snapshot();
        let is_there =
            |name| snapshot.iter().any(|now| matches!(now, Change::Broker(other, _) if other == name));
        let gone =
            changes.iter().filter(|change| matches!(change, Change::Broker(name, None) if !is_there(name)));
        gone.cloned().chain(snapshot.clone()).collect()
    }

    /// Call it after every write.
    pub fn notify(&mut self, env: &mut Env) {
        let revision = self.store.revision();
        let mut feeds = BTreeMap::new();
        for (&socket, told) in self.watches.iter_mut().filter(|(_, told)| **told < revision) {
            let changes = feeds.entry(*told).or_insert_with(|| self.store.changes_after(*told));
            if !changes.is_empty() {
                env.send(socket, Packet::Changes(revision, changes.clone()));
            }
            *told = revision;
        }
    }

    pub fn shard(&self, shard: ShardId) -> Option<ShardRecord> {
        let MetaReply::Shard(record) = self.store.request("operator", MetaRequest::ReadShard(shard)) else {
            return None;
        };
        Some(record?.value)
    }

    /// How long until a caller that could not get through tries again.
    pub fn retry_after(&mut self) -> Duration {
        self.dice.millis(50..=500)
    }
}
