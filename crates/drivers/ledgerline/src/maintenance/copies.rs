//! Having every node read its generations from its disk, and counting the intact copies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use indicatif::ProgressBar;
use ledger::reconcile::{Gap, gaps};
use ledger::{
    ClosedGeneration, EntryId, Extent, Key, LedgerId, NodeName, OpenGeneration, Ranges, Replication, Seat,
    SeatSet, ShardId, StorageRecord, Versioned, WallTime,
};
use metadata::{Client, cluster, seats};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::{Liveness, check_liveness, fetch};

const SHARDS_AT_ONCE: usize = 16;
/// A scrub yields to the journal, and a generation may be a gigabyte.
const SCRUB_PATIENCE: Duration = Duration::from_secs(600);

/// Storage nodes' records, by name.
pub type Nodes = BTreeMap<NodeName, StorageRecord>;
/// A generation's intact entries, by each node that was asked and that answered.
pub type Held = BTreeMap<NodeName, Ranges>;

/// A generation, and what was found of it while its record stood still.
pub struct Scrubbed {
    pub key: Key,
    pub record: Versioned<ClosedGeneration>,
    pub held: Held,
}

pub async fn scrub_all(etcd: &Client, mut visit: impl FnMut(Scrubbed)) -> Result<()> {
    let examine = |etcd, nodes, shard| scrub_shard(etcd, nodes, shard, |_| true);
    for_each_shard(etcd, running(etcd).await?, examine, |closed| closed.into_iter().for_each(&mut visit))
        .await
}

/// The nodes that answer now. A scrub may take minutes, so a frozen node must be found out before it is asked.
pub async fn running(etcd: &Client) -> Result<Nodes> {
    let present = cluster::present_nodes(etcd).await?;
    let mut knocks = JoinSet::new();
    for (name, node) in cluster::storage_nodes(etcd).await? {
        if present.contains(&name) {
            knocks.spawn(async move {
                (check_liveness(&node).await == Liveness::Answers).then_some((name, node))
            });
        }
    }
    Ok(knocks.join_all().await.into_iter().flatten().collect())
}

/// Examines several shards at a time, under a progress bar.
pub async fn for_each_shard<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    etcd: &Client,
    nodes: Nodes,
    examine: impl Fn(Client, Arc<Nodes>, ShardId) -> F,
    mut visit: impl FnMut(T),
) -> Result<()> {
    let (nodes, turns) = (Arc::new(nodes), Arc::new(Semaphore::new(SHARDS_AT_ONCE)));
    let mut shards = JoinSet::new();
    for shard in (0..etcd.settings().shards).map(ShardId) {
        let turns = turns.clone();
        let examination = examine(etcd.clone(), nodes.clone(), shard);
        shards.spawn(async move {
            let _turn = turns.acquire().await?;
            examination.await
        });
    }
    let (bar, mut waiting) = (ProgressBar::new(shards.len() as u64), crate::waiting::Waiting::begin());
    while let Some(shard) = shards.join_next().await {
        visit(shard??);
        bar.inc(1);
        if bar.is_hidden() {
            waiting.report(|| format!("{} shards are left to read", shards.len()));
        }
    }
    bar.finish_and_clear();
    Ok(())
}

/// Those of its closed generations that are `wanted`, and rest on the disks alone.
pub async fn scrub_shard(
    etcd: Client,
    nodes: Arc<Nodes>,
    shard: ShardId,
    wanted: impl Fn(&ClosedGeneration) -> bool,
) -> Result<Vec<Scrubbed>> {
    let mut generations = Vec::new();
    for closed in seats::history(&etcd, shard).await?.into_iter().filter(wanted) {
        let key = closed.key(shard);
        let mut current = seats::status(&etcd, key).await?.closed;
        // A trim or a repair meanwhile would look like a loss.
        while let Some(record) = current.filter(|record| record.value.archived.is_none()) {
            let held = scrub(key, record.value.named().map(|named| &named.node).collect(), &nodes).await;
            current = seats::status(&etcd, key).await?.closed;
            if current.take_if(|current| *current == record).is_some() {
                generations.push(Scrubbed { key, record, held });
            }
        }
    }
    Ok(generations)
}

pub async fn scrub(key: Key, names: Vec<&NodeName>, nodes: &Nodes) -> Held {
    let mut scrubs = JoinSet::new();
    for (name, node) in nodes.iter().filter(|(name, _)| names.contains(name)) {
        let (name, node) = (name.clone(), node.clone());
        scrubs.spawn(async move {
            let path = format!("/holdings/{key}");
            let page = fetch(&node, &path, SCRUB_PATIENCE).await.ok()?;
            let held = transport::json::decode(page);
            // That node then counts as silent: none of its copies is counted, and none is given up.
            let held = held.inspect_err(|error| eprintln!("Cannot read the answer from {name}: {error}."));
            Some((name, held.ok()?))
        });
    }
    scrubs.join_all().await.into_iter().flatten().collect()
}

/// The seats of an open generation whose entries could not all be seen: their nodes did not answer, no longer have the
/// disk that took them, or admit that they may have lost some, as they would to a recovery.
pub async fn unseen_seats(shard: ShardId, open: &OpenGeneration, held: &Held, nodes: &Nodes) -> SeatSet {
    let path = format!("/admits-loss/{}", open.key(shard));
    let is_seen = async |seat: &Seat| {
        let Some(node) = nodes.get(&seat.node).filter(|_| held.contains_key(&seat.node)) else {
            return false;
        };
        let page = fetch(node, &path, SCRUB_PATIENCE).await.ok();
        !node.has_lost(seat.disk) && page.and_then(|page| transport::json::decode(page).ok()) == Some(false)
    };
    let mut unseen = SeatSet::EMPTY;
    for (at, seat) in open.seats.iter().enumerate() {
        if let Some(seat) = seat
            && !is_seen(seat).await
        {
            unseen.insert(at);
        }
    }
    unseen
}

/// The write sets in which enough seats are `unseen` to have confirmed an entry that no other seat has.
pub fn blind_spots(open: &OpenGeneration, replication: Replication, unseen: SeatSet) -> Vec<SeatSet> {
    let write_sets = replication.for_seats(open.seats.len()).write_sets();
    write_sets.map(|set| set.and(unseen)).filter(|set| set.len() >= replication.ack_quorum()).collect()
}

/// The record that an open generation would get if it closed at the last entries that any seat has.
pub fn as_if_closed(open: &OpenGeneration, held: &Held) -> Option<ClosedGeneration> {
    let mut ends = BTreeMap::<_, Extent>::new();
    for (&ledger, ranges) in held.values().flatten() {
        let end = &mut ends.entry(ledger).or_default().entries;
        *end = ranges.last().map_or(*end, |last| last.end.max(*end));
    }
    open.close(ends, Vec::new(), WallTime(0))
}

/// Cuts all that has not been given up into stretches, each with its number of copies. A node's copy counts
/// only if the entry belongs to one of the seats given with it.
pub fn count<'a>(
    closed: &ClosedGeneration,
    replication: Replication,
    holdings: impl Iterator<Item = (SeatSet, &'a Ranges)>,
) -> Vec<(Gap, usize)> {
    let mut steps = BTreeMap::<(LedgerId, EntryId), isize>::new();
    let mut add = |share, held: &Ranges, step| {
        for Gap { ledger, entries: Range { start, end } } in gaps(closed, replication, share, held) {
            *steps.entry((ledger, start)).or_default() += step;
            *steps.entry((ledger, end)).or_default() -= step;
        }
    };
    // The level is one more than the copies, and zero where there is no entry to count.
    add((0..closed.seats.len()).collect(), &Ranges::new(), 1);
    for (share, held) in holdings {
        add(share, &Ranges::new(), 1);
        add(share, held, -1);
    }
    let (mut stretches, mut level) = (Vec::new(), 0);
    for ((&(ledger, start), step), &(_, end)) in steps.iter().zip(steps.keys().skip(1)) {
        level += step;
        if level > 0 {
            stretches.push((Gap { ledger, entries: start..end }, level as usize - 1));
        }
    }
    stretches
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_holdings() {
        let mut golden = golden::Golden::new(formats::NODE_API, "holdings");
        golden.heading("A storage node's intact entries of one generation");
        golden.json::<ledger::Ranges>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.check();
    }
}
