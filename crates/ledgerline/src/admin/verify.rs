//! `ledgerline cluster verify`: has every holder read its closed generations from its disk, and counts the
//! copies that pass their checksums. An open generation has no end yet, so it is counted once it has closed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{HumanCount, ProgressBar};
use ledger::reconcile::gaps;
use ledger::{ClosedGeneration, EntryId, Key, LedgerId, NodeName, Replication, ShardId, StorageRecord};
use metadata::{Client, cluster, seats};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::{Access, fetch};

const SHARDS_AT_ONCE: usize = 16;
/// A scrub yields to the journal, and a generation may be a gigabyte.
const SCRUB_PATIENCE: Duration = Duration::from_secs(600);
const EXAMPLES_MAX: usize = 10;

type Held = BTreeMap<LedgerId, Vec<Range<EntryId>>>;
/// How many entries have each number of copies.
type Counts = BTreeMap<usize, u64>;

pub fn run(access: &Access) -> Result<()> {
    access.run(async |etcd| {
        let (mut nodes, present) =
            (cluster::storage_nodes(&etcd).await?, cluster::present_nodes(&etcd).await?);
        nodes.retain(|name, _| present.contains(name));
        let (nodes, turns) = (Arc::new(nodes), Arc::new(Semaphore::new(SHARDS_AT_ONCE)));
        let mut shards = JoinSet::new();
        for shard in (0..etcd.settings().shards).map(ShardId) {
            let (etcd, nodes, turns) = (etcd.clone(), nodes.clone(), turns.clone());
            shards.spawn(async move {
                let _turn = turns.acquire().await?;
                verify_shard(&etcd, &nodes, shard).await
            });
        }
        let (bar, mut generations) = (ProgressBar::new(shards.len() as u64), BTreeMap::new());
        while let Some(shard) = shards.join_next().await {
            generations.extend(shard??);
            bar.inc(1);
        }
        bar.finish_and_clear();
        report(&generations, etcd.settings().replication.write_quorum())
    })
}

fn report(generations: &BTreeMap<Key, Counts>, wanted: usize) -> Result<()> {
    let mut total = Counts::new();
    for (&copies, entries) in generations.values().flatten() {
        *total.entry(copies).or_default() += entries;
    }
    println!("{} closed generations; open ones are counted once they close.", generations.len());
    for (copies, &entries) in total.iter().rev() {
        println!("{:>15} entries have {copies} intact copies", HumanCount(entries).to_string());
    }
    let mut short: Vec<_> =
        generations.iter().filter_map(|(key, counts)| Some((*counts.keys().next()?, key))).collect();
    short.retain(|&(fewest, _)| fewest < wanted);
    short.sort();
    for (fewest, key) in short.iter().take(EXAMPLES_MAX) {
        println!("{key} has entries with only {fewest}");
    }
    ensure!(
        short.is_empty(),
        "{} generations have entries with fewer than {wanted} copies; repair restores those that have any",
        short.len()
    );
    Ok(())
}

async fn verify_shard(
    etcd: &Client,
    nodes: &BTreeMap<NodeName, StorageRecord>,
    shard: ShardId,
) -> Result<Vec<(Key, Counts)>> {
    let mut generations = Vec::new();
    for closed in seats::closed_generations(etcd, shard).await? {
        let (key, mut current) = (Key { shard, generation: closed.id }, Some(closed));
        // A trim or a repair meanwhile would look like a loss, so the record must have stood still.
        while let Some(closed) = current {
            let held = scrub(&closed, key, nodes).await;
            current = seats::standing(etcd, key).await?.closed.map(|record| record.value);
            if current.take_if(|current| *current == closed).is_some() {
                generations.push((key, count(&closed, etcd.settings().replication, &held)));
            }
        }
    }
    Ok(generations)
}

/// A node that does not answer, or has another disk now, holds nothing.
async fn scrub(
    closed: &ClosedGeneration,
    key: Key,
    nodes: &BTreeMap<NodeName, StorageRecord>,
) -> BTreeMap<NodeName, Held> {
    let mut scrubs = JoinSet::new();
    for holder in closed.holders() {
        if let Some(node) = nodes.get(&holder.node).filter(|node| !node.has_lost(holder.disk)).cloned() {
            let (name, path) = (holder.node.clone(), format!("/holdings/{}/{}", key.shard, key.generation));
            scrubs.spawn(async move {
                let page = fetch(&node, &path, SCRUB_PATIENCE).await.ok()?;
                Some((name, serde_json::from_slice(&page).ok()?))
            });
        }
    }
    scrubs.join_all().await.into_iter().flatten().collect()
}

/// Counts only the copies that a reader would find: on a seat of the write set, or on an extra holder.
fn count(closed: &ClosedGeneration, replication: Replication, held: &BTreeMap<NodeName, Held>) -> Counts {
    let mut steps = BTreeMap::<(LedgerId, EntryId), isize>::new();
    let mut add = |ledger, entries: Range<EntryId>, copies| {
        *steps.entry((ledger, entries.start)).or_default() += copies;
        *steps.entry((ledger, entries.end)).or_default() -= copies;
    };
    closed.ledgers.iter().for_each(|(&ledger, extent)| add(ledger, 0..extent.entries, 0));
    let extras: BTreeSet<_> = closed.extra_holders.iter().map(|holder| &holder.node).collect();
    for (node, held) in held {
        let is_its = |&seat: &usize| {
            extras.contains(node) || closed.seats[seat].as_ref().is_some_and(|holder| holder.node == *node)
        };
        let share = (0..closed.seats.len()).filter(is_its).collect();
        gaps(closed, replication, share, &Held::new()).for_each(|due| add(due.ledger, due.entries, 1));
        gaps(closed, replication, share, held).for_each(|missing| add(missing.ledger, missing.entries, -1));
    }
    let (mut counts, mut copies) = (Counts::new(), 0);
    for ((&(ledger, from), step), &(next_ledger, to)) in steps.iter().zip(steps.keys().skip(1)) {
        copies += step;
        if ledger == next_ledger {
            *counts.entry(copies as usize).or_default() += to - from;
        }
    }
    counts
}
