//! How far repair has come. Running nodes say what they lack; what an absent one held, only etcd knows.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledger::{Key, NodeName, StorageState};
use metadata::{Client, seats};
use tokio::time::timeout;

use crate::forecast::Forecast;
use crate::node::{Node, Role};
use crate::watched::Records;

const RECOUNT_EVERY: Duration = Duration::from_secs(3);
const ETCD_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Repair {
    /// The nodes that are silent, draining or lost.
    pub leavers: BTreeMap<NodeName, Leaver>,
    /// The generations that running nodes are fetching, and the most there have been since there were none.
    pub fetching: u64,
    pub fetching_peak: u64,
    pub forecast: Forecast,
}

#[derive(Default)]
pub struct Leaver {
    /// The closed generations that still name it. `None` until they have been counted.
    pub generations: Option<Vec<Key>>,
    pub peak: usize,
    pub forecast: Forecast,
    pub is_unreachable: bool,
    /// Until then, its generations become fewer only by being trimmed, which says nothing of when repair will end.
    pub has_begun: bool,
    asked_at: Option<Instant>,
}

impl Repair {
    /// Asks etcd about one node at most, since a rack's worth of lists would delay the takeovers' reads.
    pub async fn follow(
        &mut self,
        store: &Client,
        records: &Records,
        (fetching, is_copying): (u64, bool),
        nodes: &BTreeMap<(Role, NodeName), Node>,
    ) {
        self.fetching = fetching;
        self.forecast.note(Instant::now(), fetching);
        self.fetching_peak = if fetching == 0 { 0 } else { fetching.max(self.fetching_peak) };

        let mut earlier = std::mem::take(&mut self.leavers);
        for (name, record) in &records.storage {
            let is_unreachable = record.state == StorageState::Lost
                || nodes.get(&(Role::Storage, name.clone())).is_none_or(|node| node.is_silent);
            if is_unreachable || record.state != StorageState::Active {
                let mut leaver = Leaver { is_unreachable, ..earlier.remove(name).unwrap_or_default() };
                leaver.has_begun |= is_copying || record.state != StorageState::Active;
                self.leavers.insert(name.clone(), leaver);
            }
        }
        let due = self.leavers.iter_mut().min_by_key(|(_, leaver)| leaver.asked_at);
        if let Some((name, leaver)) = due
            && leaver.asked_at.is_none_or(|at| at.elapsed() >= RECOUNT_EVERY)
        {
            leaver.asked_at = Some(Instant::now());
            if let Ok(Ok(generations)) = timeout(ETCD_PATIENCE, seats::generations_of(store, name)).await {
                if !leaver.has_begun {
                    (leaver.forecast, leaver.peak) = Default::default();
                }
                leaver.forecast.note(Instant::now(), generations.len() as u64);
                leaver.peak = leaver.peak.max(generations.len());
                // A seat in an open generation is about to be one in a closed generation.
                let open = records.shards.values().filter_map(|shard| shard.open.as_ref());
                let is_seated =
                    open.flat_map(|open| open.seats.iter().flatten()).any(|seat| seat.node == *name);
                leaver.generations = Some(generations).filter(|closed| !(closed.is_empty() && is_seated));
            }
        }
    }
}
