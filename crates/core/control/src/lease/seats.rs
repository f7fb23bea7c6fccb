//! Asking the seats whether the limits are current, while etcd cannot be asked.
//!
//! Otherwise a subscription would wait for etcd at its first expired message. A change of the limits succeeds only once
//! fewer than an ack quorum of each open generation's seats have yet to take it up. So if an ack quorum of them know of no
//! change, none has succeeded, and they hold their news back for as long as the lane relies on their word.
//!
//! That holds only while the generation is open. So the seats of one generation are also asked whether they still have
//! it. One is enough, since a change waits for every shard.
//!
//! A broker without a shard still tells clients how many partitions a topic has. A change of that succeeds only once an ack
//! quorum of nodes have taken it up, so such a broker needs the word of all nodes but fewer than that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::meta::{LimitsVersion, MetaRequest, Swap};
use ledger::{GenerationId, NodeName, OpenGeneration, Owner, Revision, ShardId, ShardRecord, StorageState};
use probe::Bug;
use records::Change;

use super::question::{Premise, Question, Seating};

/// The seats that one broker may be using, by its watch and its own swaps.
#[derive(Debug)]
pub struct Seats {
    me: Owner,
    ack_quorum: usize,
    is_following: bool,
    version: LimitsVersion,
    /// Each node's HTTP address.
    addresses: BTreeMap<NodeName, String>,
    /// The nodes that have joined, or begun to, and whether each has been declared lost.
    joined: BTreeMap<NodeName, bool>,
    /// The revision of each shard's record, and the seats that this broker may be using for it.
    seats: BTreeMap<ShardId, (Revision, Vec<Vec<NodeName>>)>,
    /// The generation that each shard's record last showed as open under this broker.
    open: BTreeMap<ShardId, OpenGeneration>,
    /// The generation that was open when this broker last claimed a shard. It fences that one itself.
    claimed: BTreeMap<ShardId, GenerationId>,
}

/// One round of questions.
#[derive(Debug)]
pub struct Poll {
    /// Each node to ask, with the `host:port` of its HTTP server.
    pub questions: Vec<(NodeName, String, Question)>,
    version: LimitsVersion,
    sets: BTreeSet<Vec<NodeName>>,
    agreed: BTreeSet<NodeName>,
    /// Those that speak in place of seats, if the broker has none.
    stand_ins: Vec<NodeName>,
}

/// How a [`Poll`] stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tally {
    /// Too few seats of some shard have given their word, or the broker has lost all the shards that they speak for.
    Open,
    /// The lane is answered as the store would have, with [`LimitsBySeats`](ledger::meta::MetaReply::LimitsBySeats).
    Confirmed(LimitsVersion),
}

impl Seats {
    /// A poll that is still open after this long has failed, and none is said to have any sooner. It is a third of the lease.
    pub const PATIENCE: Duration = Duration::from_secs(1);

    /// A broker without shards.
    pub fn new(me: Owner, ack_quorum: usize) -> Self {
        let (version, addresses, joined, seats, open, claimed) = Default::default();
        Self { me, ack_quorum, is_following: false, version, addresses, joined, seats, open, claimed }
    }

    /// Call it before each of a lane's requests is sent to the store. Returns whether a [`Poll`] must answer it instead.
    pub fn intercept(&mut self, request: &MetaRequest) -> bool {
        if let MetaRequest::Swap(swap) = request {
            self.foresee(swap);
        }
        matches!(request, MetaRequest::CheckLimits(to_judge) if to_judge.is_empty() && !self.is_following)
    }

    /// `None` if no seat can speak for the store.
    pub fn poll(&self) -> Option<Poll> {
        let sets = self.sets();
        let proof = if sets.is_empty() { None } else { Some(self.proof()?) };
        let kept = self.joined.iter().filter(|(_, is_lost)| proof.is_none() && !**is_lost);
        let stand_ins: Vec<_> = kept.map(|(name, _)| name.clone()).collect();
        let premise_for = |name: &NodeName| {
            let Some((shard, open)) = proof else { return Some(Premise::Joined(self.joined.len())) };
            let seat = open.seats.iter().flatten().find(|seat| seat.node == *name)?;
            Some(Premise::Seat(Seating { shard, generation: open.id, incarnation: seat.incarnation }))
        };
        let mut questions = Vec::new();
        for (name, address) in &self.addresses {
            if stand_ins.contains(name) || sets.iter().any(|set| set.contains(name)) {
                let question = Question { version: self.version, premise: premise_for(name) };
                questions.push((name.clone(), address.clone(), question));
            }
        }
        Some(Poll { questions, version: self.version, sets, agreed: BTreeSet::new(), stand_ins })
    }

    /// Counts a node that has given its word.
    pub fn on_word(&self, poll: &mut Poll, node: NodeName) -> Tally {
        poll.agreed.insert(node);
        let quorum = if probe::planted(Bug::OneSeatSpeaksForEtcd) { 1 } else { self.ack_quorum };
        let has_quorum =
            |set: &Vec<_>| set.iter().filter(|&node| poll.agreed.contains(node)).count() >= quorum;
        // A first shard may have been gained meanwhile, or each of those shards lost.
        let is_enough = if poll.sets.is_empty() {
            let silent = poll.stand_ins.iter().filter(|&node| !poll.agreed.contains(node));
            silent.count() < self.ack_quorum && self.sets().is_empty()
        } else {
            poll.sets.iter().all(has_quorum) && !self.sets().is_disjoint(&poll.sets)
        };
        if is_enough { Tally::Confirmed(poll.version) } else { Tally::Open }
    }

    /// Takes what the watch on the metadata store has seen.
    pub fn observe(&mut self, change: &Change) {
        match change {
            Change::Following(following) => self.is_following = *following,
            Change::RollCall(call) => self.version.roll_call = call.id,
            Change::LimitsChanged(revision) => self.version.changed = *revision,
            Change::Storage(name, Some(node)) => {
                self.addresses.insert(name.clone(), node.http_address());
                if node.standing.joined_with.is_some() {
                    self.joined.insert(name.clone(), node.state == StorageState::Lost);
                }
            }
            Change::Shard(shard, record) if self.seats.get(shard).is_none_or(|it| it.0 < record.revision) => {
                self.seats.insert(*shard, (record.revision, Vec::from_iter(self.own_in(&record.value))));
                self.set_open(*shard, self.own_open(&record.value));
            }
            _ => {}
        }
    }

    /// The watch may break before it shows a swap's new seats, whose word counts from then on.
    fn foresee(&mut self, swap: &Swap) {
        let replaced = swap.replaces.as_deref();
        if let Some(open) =
            replaced.filter(|it| it.epoch != swap.record.epoch).and_then(|it| it.open.as_ref())
        {
            self.claimed.insert(swap.shard, open.id);
        }
        if self.seats.get(&swap.shard).is_none_or(|(revision, _)| *revision <= swap.expected) {
            self.set_open(swap.shard, replaced.and_then(|it| self.own_open(it)));
            let records = replaced.into_iter().chain([&swap.record]);
            self.seats.insert(swap.shard, (swap.expected, records.flat_map(|it| self.own_in(it)).collect()));
        }
    }

    /// Call it when a lane has lost a shard. The watch may never show that, and no change waits for the old seats.
    pub fn forget(&mut self, shard: ShardId) {
        self.seats.entry(shard).and_modify(|(_, sets)| sets.clear());
        self.open.remove(&shard);
    }

    fn own_open<'a>(&self, record: &'a ShardRecord) -> Option<&'a OpenGeneration> {
        record.open.as_ref().filter(|_| record.owner == self.me)
    }

    fn own_in(&self, record: &ShardRecord) -> Option<Vec<NodeName>> {
        Some(self.own_open(record)?.seats.iter().flatten().map(|it| it.node.clone()).collect())
    }

    fn sets(&self) -> BTreeSet<Vec<NodeName>> {
        self.seats.values().flat_map(|(_, sets)| sets).cloned().collect()
    }

    fn set_open(&mut self, shard: ShardId, open: Option<&OpenGeneration>) {
        match open {
            Some(open) => self.open.insert(shard, open.clone()),
            None => self.open.remove(&shard),
        };
    }

    /// A generation that nobody has fenced, unless the broker has been deposed.
    fn proof(&self) -> Option<(ShardId, &OpenGeneration)> {
        let mut open = self.open.iter().map(|(&shard, open)| (shard, open));
        open.find(|(shard, open)| self.claimed.get(shard) != Some(&open.id))
    }
}

#[cfg(test)]
mod tests {
    use ledger::{DiskId, Incarnation, Seat, Standing, StorageRecord, Versioned};

    use super::*;

    #[test]
    fn a_broker_without_a_shard_has_the_word_of_all_storage_nodes_but_one() {
        let mut seats = Seats::new(Owner { name: "me".into(), incarnation: Incarnation(1) }, 2);
        for name in ["a", "b", "c", "d", "lost"] {
            let record = StorageRecord {
                address: "host:1".into(),
                http_port: 2,
                disk: DiskId(1),
                incarnation: Incarnation(1),
                rack: None,
                state: if name == "lost" { StorageState::Lost } else { StorageState::Active },
                standing: Standing { joined_with: Some(DiskId(1)), ..Standing::default() },
                pledge: Default::default(),
            };
            seats.observe(&Change::Storage(name.into(), Some(record)));
        }
        let mut poll = seats.poll().expect("it has nodes to ask");
        let premises: Vec<_> = poll.questions.iter().map(|(.., question)| question.premise).collect();
        assert_eq!(premises, [Some(Premise::Joined(5)); 4]);
        let tallies = ["a", "b", "c"].map(|node| seats.on_word(&mut poll, node.into()));
        assert_eq!(tallies, [Tally::Open, Tally::Open, Tally::Confirmed(LimitsVersion::default())]);
    }

    #[test]
    fn the_seats_of_a_roll_are_asked_although_the_watch_has_not_shown_it() {
        let me = Owner { name: "me".into(), incarnation: Incarnation(1) };
        let record = |nodes: &str| {
            let seat =
                |node: &str| Some(Seat { node: node.into(), disk: DiskId(1), incarnation: Incarnation(1) });
            let seats = nodes.split(' ').map(seat).collect();
            ShardRecord {
                epoch: Default::default(),
                owner: me.clone(),
                open: Some(OpenGeneration { seats, ..Default::default() }),
                written_by: Default::default(),
                fork: None,
                given_up_below: Default::default(),
                predecessor: None,
            }
        };
        let seats = &mut Seats::new(me.clone(), 2);
        let watch = |seats: &mut Seats, revision, nodes| {
            seats.observe(&Change::Shard(
                ShardId(0),
                Versioned { revision: Revision(revision), value: record(nodes) },
            ));
            seats.sets().iter().map(|set| set.join(" ")).collect::<Vec<_>>()
        };
        assert_eq!(watch(seats, 1, "a b c"), ["a b c"]);
        let roll = Swap {
            volume: None,
            shard: ShardId(0),
            expected: Revision(1),
            replaces: Some(record("a b c").into()),
            record: record("c d e"),
            closed: None,
            nodes: Vec::new(),
            roll_call: Default::default(),
            level: ledger::Level::NEWEST,
        };
        seats.foresee(&roll);
        assert_eq!(watch(seats, 1, "a b c"), ["a b c", "c d e"]);
        assert_eq!(watch(seats, 2, "c d e"), ["c d e"]);
        seats.forget(ShardId(0));
        assert!(watch(seats, 2, "c d e").is_empty(), "a shard that is lost has no seats");
        assert!(seats.proof().is_none());
        assert_eq!(watch(seats, 3, "a b c"), ["a b c"]);
        assert!(seats.proof().is_some());
        let claim = ShardRecord { epoch: ledger::Epoch(2), ..record("a b c") };
        seats.foresee(&Swap { expected: Revision(3), record: claim, ..roll });
        assert!(seats.proof().is_none(), "a claimer fences that generation itself");
    }
}
