//! Asking the seats whether the limits are current, while etcd cannot be asked.
//!
//! Otherwise a subscription would wait for etcd at its first expired message. A change of the limits succeeds only once
//! fewer than an ack quorum of each open generation's seats have yet to take it up. So if an ack quorum of them know of no
//! change, none has succeeded, and they hold their news back for as long as the lane relies on their word.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ledger::meta::{LimitsVersion, MetaReply};
use ledger::{NodeName, Owner, ShardId};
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
    /// The seats of this broker's shards.
    seats: BTreeMap<ShardId, Vec<NodeName>>,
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
                Change::Shard(shard, record) => {
                    seen.seats.remove(shard);
                    if let Some(open) = record.value.open.as_ref().filter(|_| record.value.owner == self.me) {
                        seen.seats
                            .insert(*shard, open.seats.iter().flatten().map(|it| it.node.clone()).collect());
                    }
                }
                _ => {}
            }
        }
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
                return reply(MetaReply::Limits(version));
            }
            sleep_until(due).await;
            reply(MetaReply::Unknown);
        });
    }

    async fn confirmed(&self) -> Option<LimitsVersion> {
        let (version, sets, mut answers) = {
            let seen = self.seen();
            let sets: BTreeSet<_> = seen.seats.values().cloned().collect();
            let seated = seen.addresses.iter().filter(|(name, _)| sets.iter().any(|set| set.contains(name)));
            let mut answers = JoinSet::new();
            for (name, address) in seated {
                let (name, url) =
                    (name.clone(), format!("http://{address}/limits/{}", seen.version.changed.0));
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
                return Some(version);
            }
        }
        None
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("a panic ends the process")
    }
}
