//! The metadata store as its callers know it: slow, sometimes out of reach, and apt to apply a request
//! long after its caller was told that nobody knows what became of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::catalogue_copy::Catalogue;
use ledger::meta::{MetaId, MetaReply, MetaRequest, Swap};
use ledger::reconcile;
use ledger::roll_call::Roll;
use ledger::{
    ClosedGeneration, ClusterSettings, Incarnation, Key, NodeName, Revision, Seat, ShardId, ShardRecord,
    StorageRecord, Time,
};
use metadata_core::{MemoryStore, at_once, broker, if_known, roll_call, seats};
use records::catalogue;

use crate::check::ensure;
use crate::dice::Dice;
use crate::env::{Env, Event, Moment};
use crate::host::{Address, Host};
use crate::interruptions::{Interruptions, Progress, Request};
use crate::mirrors::Mirrors;
use crate::network::{Packet, Socket};
use crate::trace::{abridge, note};

pub const METADATA: Address = Address { host: Host::Metadata, port: 0 };

#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub address: Address,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug)]
pub enum Inquiry {
    Broker(MetaId, Box<MetaRequest>),
    Catalogue(MetaId, Box<catalogue::Question>),
    Storage(reconcile::Question),
}

#[derive(Debug)]
pub enum Finding {
    Broker(MetaId, MetaReply),
    Catalogue(MetaId, Option<catalogue::Answer>),
    Storage(reconcile::Answer),
}

pub struct Question {
    caller: Caller,
    inquiry: Inquiry,
    /// What is left of it, once some of its transactions have run.
    rest: Option<Request<Finding>>,
    /// False once the caller has been told "unknown".
    is_awaited: bool,
    was_sent_before_restore: bool,
    was_held_up_before_restore: bool,
    /// How often the store had been rebuilt when it was sent.
    rebuilds: usize,
}

impl Inquiry {
    fn begin(&self, author: Host) -> Request<Finding> {
        let (inquiry, unanswered) = (self.clone(), self.unanswered());
        Request::new(async move |store| {
            let found = match inquiry {
                Self::Broker(id, request) => broker::answer(&store, &author.name(), None, *request)
                    .await
                    .map(|it| Finding::Broker(id, it)),
                Self::Catalogue(id, asked) => {
                    let answer = metadata_core::catalogue::answer(&store, *asked).await;
                    answer.map(|it| Finding::Catalogue(id, Some(it)))
                }
                Self::Storage(question) => seats::answer(&store, &question).await.map(Finding::Storage),
            };
            if_known(std::future::ready(found)).unwrap_or(unanswered)
        })
    }

    fn unanswered(&self) -> Finding {
        match self {
            Self::Broker(id, _) => Finding::Broker(*id, MetaReply::Unknown),
            Self::Catalogue(id, _) => Finding::Catalogue(*id, None),
            Self::Storage(question) => Finding::Storage(question.unanswered()),
        }
    }
}

impl Question {
    /// The storage node that signs a roll call with it.
    pub fn signer(&self) -> Option<usize> {
        matches!(self.inquiry, Inquiry::Storage(reconcile::Question::Sign(..)))
            .then(|| self.caller.address.host.number())
    }

    pub fn is_probe(&self) -> bool {
        matches!(&self.inquiry, Inquiry::Broker(_, request) if matches!(**request, MetaRequest::ReadShard(_)))
    }

    /// Tells its caller that the store has not answered.
    pub fn turn_away(self, env: &mut Env) {
        let answer = Answer { caller: self.caller, finding: self.inquiry.unanswered() };
        if self.is_awaited {
            env.agenda.after(Duration::from_millis(100), Event::Answer(Box::new(answer)));
        }
    }

    /// None of the store's processes or connections outlives a restore, and nor does what they hold. Only a caller that
    /// is still running can connect to the restored store.
    fn is_ended_by_restore(&self, env: &Env) -> bool {
        let has_caller = env.checker.predates_restore(self.caller.incarnation);
        env.checker.has_restored()
            && (self.was_held_up_before_restore || (self.was_sent_before_restore && !has_caller))
    }
}

pub struct Answer {
    pub caller: Caller,
    pub finding: Finding,
}

/// A change that repair has made to a closed generation's record.
pub struct Rewritten {
    pub key: Key,
    pub before: ClosedGeneration,
    pub after: ClosedGeneration,
}

pub struct Metadata {
    pub store: MemoryStore,
    dice: Dice,
    write_quorum: usize,
    /// The chance that a caller hears "unknown" from a store that is up.
    pub flakiness: f64,
    /// Whether it answers no owner that asks for its shard's record, as one does before a roll.
    pub turns_probes_away: bool,
    pub interruptions: Interruptions,
    /// Copies of the store, each with the one broker that uses it.
    pub copies: BTreeMap<Incarnation, MemoryStore>,
    /// The broker that is running on a copy now.
    pub rehearsing: Option<(Host, Incarnation)>,
    /// It has had a cold start, and no roll call has begun yet.
    pub is_cold: bool,
    /// Since when cold starts have kept it from taking swaps.
    pub restarted_at: Option<Time>,
    /// The brokers' mirrors of the schemas, if clients bring any.
    pub mirrors: Option<Mirrors>,
    /// How often it has restarted, perhaps with other contents.
    pub stores_replaced: u64,
    /// How far each watch has been told.
    watches: BTreeMap<Socket, Revision>,
}

pub fn catalogue_of(store: &MemoryStore) -> Catalogue {
    at_once(metadata_core::copy::read_whole(store))
}

/// Whether nobody may read or change the catalogue, because it may be an old one.
pub fn is_under_freeze(store: &MemoryStore) -> bool {
    if_known(roll_call::read(store)).is_none_or(|roll| !roll.call.is_over)
}

pub fn is_in_touch(env: &Env, host: Host) -> bool {
    env.network.reaches(host, Host::Metadata) && env.network.reaches(Host::Metadata, host)
}

pub fn ask(env: &mut Env, caller: Caller, inquiry: Inquiry) {
    let latency = env.network.latency();
    let question = Question {
        caller,
        inquiry,
        rest: None,
        is_awaited: true,
        was_sent_before_restore: !env.checker.has_restored(),
        was_held_up_before_restore: false,
        rebuilds: env.checker.rebuilds(),
    };
    env.agenda.after(latency, Event::Question(Box::new(question)));
}

/// Keeps a watch's list of the keys that it has told of. A broken watch starts again from a snapshot,
/// and must then itself report the keys that are missing, which this returns.
pub fn follow<K: Ord>(
    known: &mut BTreeSet<K>,
    seen: impl Iterator<Item = (K, bool)>,
    is_snapshot: bool,
) -> BTreeSet<K> {
    let mut gone = if is_snapshot { std::mem::take(known) } else { BTreeSet::new() };
    for (key, exists) in seen {
        gone.remove(&key);
        _ = if exists { known.insert(key) } else { known.remove(&key) };
    }
    gone
}

impl Metadata {
    pub fn new(settings: ClusterSettings, level: ledger::Level, dice: Dice, flakiness: f64) -> Self {
        Self {
            store: MemoryStore::at_level(settings, level),
            dice,
            write_quorum: settings.replication.write_quorum(),
            flakiness,
            turns_probes_away: false,
            interruptions: Interruptions::none(),
            copies: BTreeMap::new(),
            rehearsing: None,
            is_cold: false,
            restarted_at: None,
            mirrors: None,
            stores_replaced: 0,
            watches: BTreeMap::new(),
        }
    }

    pub fn on_question(&mut self, env: &mut Env, mut question: Box<Question>) -> Option<Rewritten> {
        let (caller, host) = (question.caller, question.caller.address.host);
        if question.rebuilds < env.checker.rebuilds() || env.checker.predates_rebuild(caller.incarnation) {
            return None;
        }
        let is_rewrite = matches!(question.inquiry, Inquiry::Storage(reconcile::Question::Rewrite { .. }));
        if is_rewrite && question.is_ended_by_restore(env) {
            return None;
        }
        if question.is_awaited && (!is_in_touch(env, host) || self.dice.chance(self.flakiness)) {
            let finding = question.inquiry.unanswered();
            env.agenda
                .after(self.dice.millis(1..=2_000), Event::Answer(Box::new(Answer { caller, finding })));
            question.is_awaited = false;
            match self.dice.index(3) {
                0 if env.network.reaches(host, Host::Metadata) => {
                    probe::reached("fault: metadata reply lost")
                }
                1 => {
                    probe::reached("fault: metadata request applies late");
                    question.was_held_up_before_restore = !env.checker.has_restored();
                    env.agenda.after(self.dice.millis(1..=8_000), Event::Question(question));
                    return None;
                }
                _ => {
                    probe::reached("fault: metadata request lost");
                    return None;
                }
            }
        }
        let revision = self.store.revision();
        let store = self.copies.get(&caller.incarnation).unwrap_or(&self.store);
        let mut request = question.rest.take().unwrap_or_else(|| question.inquiry.begin(host));
        let finding = match request.advance(store, self.mirrors.is_some(), host, &mut self.interruptions) {
            Progress::Ended(finding) => finding,
            Progress::Abandoned => question.inquiry.unanswered(),
            Progress::Paused(delay) => {
                question.rest = Some(request);
                env.agenda.after(delay, Event::Question(question));
                // A swap, a trim and a repair each write only in their last transaction.
                self.notify(env);
                return None;
            }
        };
        note!(
            env,
            "metadata runs for {host}: {}",
            abridge(&format!("{:?} -> {finding:?}", question.inquiry))
        );
        match (&mut self.mirrors, &question.inquiry) {
            _ if !question.is_awaited => {}
            (Some(mirrors), Inquiry::Catalogue(_, asked)) if asked.admits_a_schema() => {
                mirrors.hold(Answer { caller, finding }, store, env.now());
            }
            _ => {
                let latency = env.network.latency();
                env.agenda.after(latency, Event::Answer(Box::new(Answer { caller, finding })));
            }
        }
        (self.store.revision() > revision).then(|| self.on_written(env, host, question.inquiry))?
    }

    fn on_written(&mut self, env: &mut Env, author: Host, inquiry: Inquiry) -> Option<Rewritten> {
        self.notify(env);
        match inquiry {
            Inquiry::Broker(_, request) => match *request {
                MetaRequest::Swap(swap) => self.on_swapped(env, author, &swap),
                MetaRequest::Trim(trim) => env.checker.on_trim(&trim),
                MetaRequest::Archive(mark) => env.checker.on_archived(mark),
                _ => {}
            },
            Inquiry::Storage(reconcile::Question::Rewrite { shard, before, after, .. }) => {
                let key = after.key(shard);
                env.checker.on_rewrite(key, &after);
                env.pass(Moment::Reconciling, author);
                return Some(Rewritten { key, before: before.value, after: *after });
            }
            Inquiry::Catalogue(..) | Inquiry::Storage(_) => {}
        }
        None
    }

    fn on_swapped(&mut self, env: &mut Env, author: Host, swap: &Swap) {
        // A second rebuild may have brought back a generation that the first gave up, so the record says what was open.
        let was_open = swap.replaces.as_ref().and_then(|record| Some(record.open.as_ref()?.key(swap.shard)));
        env.checker.on_swap(swap);
        let open = env.checker.open_generation(swap.shard);
        let is_lost = |seat: &Seat| self.storage(&seat.node).is_some_and(|node| node.has_lost(seat.disk));
        let mut seats = swap.record.open.iter().flat_map(|open| open.seats.iter().flatten());
        ensure!(
            Some(open) == was_open || !seats.any(is_lost),
            Durable,
            "{open} opens with a seat on a lost disk"
        );
        if let Some(closed) = &swap.closed {
            if closed.seats.contains(&None) {
                probe::reached("generation: closed with an empty seat");
            }
            if closed.seats.len() > self.write_quorum {
                probe::reached("generation: closed with more seats than a write set has");
            }
        }
        env.pass(Moment::SwapApplied, author);
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket) {
        while let Some(packet) = env.receive(socket) {
            match packet {
                Packet::Watch => {
                    let watcher = env.network.address(socket.peer()).host;
                    if let Some((_, broker)) = self.rehearsing.filter(|(host, _)| *host == watcher) {
                        env.send(socket, Packet::Changes(self.copies[&broker].snapshot()));
                        continue;
                    }
                    let snapshot = match watcher {
                        Host::Broker(_) => Packet::Changes(self.store.snapshot()),
                        node => Packet::News(self.store.first_news(&node.name())),
                    };
                    self.watches.insert(socket, self.store.revision());
                    env.send(socket, snapshot);
                }
                Packet::Closed => drop(self.watches.remove(&socket)),
                _ => {}
            }
        }
    }

    /// The store restarts with other contents, which breaks every watch.
    pub fn replace_store(&mut self, env: &mut Env, store: MemoryStore) {
        // Storage nodes bring the level back to a restored store, with a copy that the simulated ones do not keep.
        if at_once(metadata_core::in_force::level(&self.store)) == ledger::Level::NEWEST {
            at_once(metadata_core::level::raise(&store));
        }
        self.store = store;
        self.stores_replaced += 1;
        for socket in std::mem::take(&mut self.watches).into_keys() {
            env.close(socket);
        }
    }

    /// Call it after every write.
    pub fn notify(&mut self, env: &mut Env) {
        self.measure_restart(env.now());
        let revision = self.store.revision();
        let mut feeds = BTreeMap::new();
        for (&socket, told) in self.watches.iter_mut().filter(|(_, told)| **told < revision) {
            let after = std::mem::replace(told, revision);
            let packet = match env.network.address(socket.peer()).host {
                Host::Broker(_) => {
                    let changes = feeds.entry(after).or_insert_with(|| self.store.changes_after(after));
                    (!changes.is_empty()).then(|| Packet::Changes(changes.clone()))
                }
                node => {
                    let news = self.store.news_after(&node.name(), after);
                    (!news.is_empty()).then_some(Packet::News(news))
                }
            };
            packet.into_iter().for_each(|packet| env.send(socket, packet));
        }
    }

    /// Counts how long each cold start has kept shards from being opened.
    fn measure_restart(&mut self, now: Time) {
        if self.restarted_at.is_some() && self.roll().is_some_and(|roll| roll.call.is_over) {
            probe::reached(match self.restarted_at.take().map_or(0, |at| (now - at).as_millis()) {
                0..100 => "restart: swaps are taken again within 0.1 s",
                100..1_000 => "restart: swaps are taken again within 1 s",
                1_000..5_000 => "restart: swaps are taken again within 5 s",
                5_000.. => "restart: swaps wait for 5 s or more",
            });
        }
    }

    /// `None` until the store's term is vouched for.
    pub fn roll(&self) -> Option<Roll> {
        if_known(roll_call::read(&self.store))
    }

    pub fn shard(&self, shard: ShardId) -> Option<ShardRecord> {
        Some(self.store.shard(shard)?.value)
    }

    pub fn storage(&self, node: &NodeName) -> Option<StorageRecord> {
        let request = MetaRequest::ReadStorage(node.clone());
        let MetaReply::Storage(record) = self.store.request("operator", request) else { return None };
        record
    }

    /// How long until a caller that could not get through tries again.
    pub fn retry_after(&mut self) -> Duration {
        self.dice.millis(50..=500)
    }
}
