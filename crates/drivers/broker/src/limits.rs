//! Asking the seats whether the limits are current, while etcd cannot be asked.
//!
//! Otherwise a subscription would wait for etcd at its first expired message. A change of the limits succeeds only once
//! fewer than an ack quorum of each open generation's seats have yet to take it up. So if an ack quorum of them know of no
//! change, none has succeeded, and they hold their news back for as long as the lane relies on their word.
//!
//! That holds only while the generation is open. So the seats of one generation are also asked whether they still have
//! it. One is enough, since a change waits for every shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ledger::meta::{LimitsVersion, MetaReply, Swap};
use ledger::{GenerationId, NodeName, OpenGeneration, Owner, Revision, ShardId, ShardRecord};
use records::Change;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// A third of the lease. It is also the least time between two questions that fail.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Seats {
    me: Owner,
    ack_quorum: usize,
    thread: Handle,
    seen: Mutex<Seen>,
}

/// What the watch last said.
#[derive(Default)]
struct Seen {
    is_following: bool,
    version: LimitsVersion,
    /// Each node's HTTP address.
    addresses: BTreeMap<NodeName, String>,
    /// The revision of each shard's record, and the seats that this broker may be using for it.
    seats: BTreeMap<ShardId, (Revision, Vec<Vec<NodeName>>)>,
    /// The generation that each shard's record last showed as open under this broker.
    open: BTreeMap<ShardId, OpenGeneration>,
    /// The generation that was open when this broker last claimed a shard. It fences that one itself.
    claimed: BTreeMap<ShardId, GenerationId>,
}

impl Seen {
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

impl Seats {
    /// The questions are asked on the calling thread.
    pub fn new(me: Owner, ack_quorum: usize) -> Self {
        Self { me, ack_quorum, thread: Handle::current(), seen: Mutex::default() }
    }

    pub fn observe(&self, changes: &[Change]) {
        let mut seen = self.seen();
        for change in changes {
            match change {
                Change::Following(following) => seen.is_following = *following,
                Change::RollCall(call) => seen.version.roll_call = call.id,
                Change::LimitsChanged(revision) => seen.version.changed = *revision,
                Change::Storage(name, Some(node)) => {
                    let host = node.address.rsplit_once(':').map_or(&*node.address, |(host, _)| host);
                    seen.addresses.insert(name.clone(), format!("{host}:{}", node.http_port));
                }
                Change::Shard(shard, record)
                    if seen.seats.get(shard).is_none_or(|it| it.0 < record.revision) =>
                {
                    seen.seats.insert(*shard, (record.revision, Vec::from_iter(self.own_in(&record.value))));
                    seen.set_open(*shard, self.own_open(&record.value));
                }
                _ => {}
            }
        }
    }

    /// Call it before a swap is sent. The watch may break before it shows the new seats, whose word counts from then on.
    pub fn foresee(&self, swap: &Swap) {
        let mut seen = self.seen();
        let replaced = swap.replaces.as_deref();
        if let Some(open) =
            replaced.filter(|it| it.epoch != swap.record.epoch).and_then(|it| it.open.as_ref())
        {
            seen.claimed.insert(swap.shard, open.id);
        }
        if seen.seats.get(&swap.shard).is_none_or(|(revision, _)| *revision <= swap.expected) {
            seen.set_open(swap.shard, replaced.and_then(|it| self.own_open(it)));
            let records = replaced.into_iter().chain([&swap.record]);
            seen.seats.insert(swap.shard, (swap.expected, records.flat_map(|it| self.own_in(it)).collect()));
        }
    }

    /// Call it when a lane has lost a shard. The watch may never show that, and no change waits for the old seats.
    pub fn forget(&self, shard: ShardId) {
        let mut seen = self.seen();
        seen.seats.entry(shard).and_modify(|(_, sets)| sets.clear());
        seen.open.remove(&shard);
    }

    fn own_open<'a>(&self, record: &'a ShardRecord) -> Option<&'a OpenGeneration> {
        record.open.as_ref().filter(|_| record.owner == self.me)
    }

    fn own_in(&self, record: &ShardRecord) -> Option<Vec<NodeName>> {
        Some(self.own_open(record)?.seats.iter().flatten().map(|it| it.node.clone()).collect())
    }

    pub fn replace_etcd(&self) -> bool {
        !self.seen().is_following
    }

    /// Answers as etcd would, if enough seats of every shard say that the limits are current.
    pub fn ask(self: &Arc<Self>, reply: impl FnOnce(MetaReply) + Send + 'static) {
        let seats = Arc::clone(self);
        self.thread.spawn(async move {
            let due = Instant::now() + PATIENCE;
            if let Some(version) = seats.confirmed().await {
                return reply(MetaReply::LimitsBySeats(version));
            }
            sleep_until(due).await;
            reply(MetaReply::Unknown);
        });
    }

    async fn confirmed(&self) -> Option<LimitsVersion> {
        let (version, sets, mut answers) = {
            let seen = self.seen();
            let (sets, (shard, open)) = (seen.sets(), seen.proof()?);
            let seated = seen.addresses.iter().filter(|(name, _)| sets.iter().any(|set| set.contains(name)));
            let mut answers = JoinSet::new();
            for (name, address) in seated {
                let LimitsVersion { roll_call, changed } = seen.version;
                let (name, mut url) =
                    (name.clone(), format!("http://{address}/limits/{}?{}", changed.0, roll_call.0));
                if let Some(seat) = open.seats.iter().flatten().find(|seat| seat.node == name) {
                    url += &format!("&{}&{}&{}", shard.0, open.id.0, seat.incarnation.0);
                }
                answers.spawn(async move { transport::call::get(&url, PATIENCE).await.ok().map(|_| name) });
            }
            (seen.version, sets, answers)
        };
        let mut agreed = BTreeSet::new();
        while let Some(answer) = answers.join_next().await {
            agreed.extend(answer.ok().flatten());
            if sets
                .iter()
                .all(|set| set.iter().filter(|&node| agreed.contains(node)).count() >= self.ack_quorum)
            {
                // Each of those shards may have been lost meanwhile.
                return (!self.seen().sets().is_disjoint(&sets)).then_some(version);
            }
        }
        None
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use ledger::{DiskId, Incarnation, Seat, Versioned};

    use super::*;

    #[tokio::test]
    async fn the_seats_of_a_roll_are_asked_although_the_watch_has_not_shown_it() {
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
            }
        };
        let seats = Seats::new(me.clone(), 2);
        let watch = |revision, nodes| {
            seats.observe(&[Change::Shard(
                ShardId(0),
                Versioned { revision: Revision(revision), value: record(nodes) },
            )]);
            seats.seen().sets().iter().map(|set| set.join(" ")).collect::<Vec<_>>()
        };
        assert_eq!(watch(1, "a b c"), ["a b c"]);
        let roll = Swap {
            shard: ShardId(0),
            expected: Revision(1),
            replaces: Some(record("a b c").into()),
            record: record("c d e"),
            closed: None,
            nodes: Vec::new(),
            roll_call: Default::default(),
        };
        seats.foresee(&roll);
        assert_eq!(watch(1, "a b c"), ["a b c", "c d e"]);
        assert_eq!(watch(2, "c d e"), ["c d e"]);
        seats.forget(ShardId(0));
        assert!(watch(2, "c d e").is_empty(), "a shard that is lost has no seats");
        assert!(seats.seen().proof().is_none());
        assert_eq!(watch(3, "a b c"), ["a b c"]);
        assert!(seats.seen().proof().is_some());
        let claim = ShardRecord { epoch: ledger::Epoch(2), ..record("a b c") };
        seats.foresee(&Swap { expected: Revision(3), record: claim, ..roll });
        assert!(seats.seen().proof().is_none(), "a claimer fences that generation itself");
    }
}
