//! `ledgerline cluster verify`: counts the copies of every entry that pass their checksums on a disk, and the
//! racks that they are in. An open generation is counted as far as it had got when its turn came.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use ledger::reconcile::Gap;
use ledger::{ClosedGeneration, Holder, Key, LedgerId, Replication, ShardId, StorageState};
use metadata::{Client, cluster, impasse, seats};

use super::copies::{self, Held, Nodes, Scrubbed};
use super::spread::{Layout, Seated};
use super::{Access, listed};

const EXAMPLES_MAX: usize = 10;
/// An entry that is still on its way to some of its seats gets this long to arrive.
const ARRIVAL: Duration = Duration::from_secs(1);

/// How many entries have each number of copies.
type Counts = BTreeMap<usize, u64>;

/// What was found in one shard.
#[derive(Default)]
struct Findings {
    open: Option<(Key, Counts)>,
    closed: Vec<(Key, Counts)>,
    /// The open generation, if so many of its seats are out of sight that it may have entries that nobody showed.
    unverified: Option<Key>,
    /// How many entries an operator has given up.
    given_up: u64,
    seated: Vec<Seated>,
    /// The most copies that any of its generations' contents have.
    contents_copies: usize,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// The brokers' `bucket`, from which every archived byte is then read too
    #[arg(long, value_name = "URL")]
    bucket: Option<bucket::Address>,
}

pub fn run(Args { access, bucket }: &Args) -> Result<()> {
    access.run(async |etcd| {
        super::ensure_founded(&etcd).await?;
        let unreadable = metadata::impasse::unreadable(&etcd).await?;
        unreadable.iter().take(EXAMPLES_MAX).for_each(|reason| println!("{reason}."));
        ensure!(
            unreadable.is_empty(),
            "{} shards are in a format that their owners cannot read",
            unreadable.len()
        );
        refuse_forks(&etcd).await?;

        let mut nodes = copies::running(&etcd).await?;
        let all = cluster::storage_nodes(&etcd).await?;
        let mut silent = all.clone();
        silent.retain(|name, node| node.state != StorageState::Lost && !nodes.contains_key(name));
        // The cluster no longer counts on a forgotten disk, even if it runs.
        nodes.retain(|_, node| node.state != StorageState::Lost);

        let mut shards = Vec::new();
        copies::for_each_shard(&etcd, nodes, count_shard, |shard| shards.push(shard)).await?;
        let open: Vec<_> = shards.iter().filter_map(|shard| shard.open.clone()).collect();
        let closed: Vec<_> = shards.iter().flat_map(|shard| shard.closed.clone()).collect();
        println!("{} closed generations, and {} open ones with entries.", closed.len(), open.len());
        let in_bucket = super::archived::verify(&etcd, bucket.as_ref()).await;
        if !silent.is_empty() {
            println!("No answer from {}, whose copies are not counted.", listed(silent.keys()));
        }
        let given_up: u64 = shards.iter().map(|shard| shard.given_up).sum();
        if given_up > 0 {
            println!("{given_up} entries were given up with `cluster accept-loss`, and are not counted.");
        }
        let replication = etcd.settings().replication;
        let is_undescribed = |shard: &&Findings| !shard.seated.is_empty() && shard.contents_copies < replication.ack_quorum();
super::rebuildable::report(&etcd, shards.iter().filter(is_undescribed).count()).await?;
let layout = Layout::new(&all, replication);
        let spread = layout.verify(&shards.iter_mut().flat_map(|it| it.seated.drain(..)).collect::<Vec<_>>());
        let closed = closed.into_iter().map(|(key, counts)| (key, (counts, replication.write_quorum())));
        let open = open.into_iter().map(|(key, counts)| (key, (counts, layout.copies_while_open())));
        report(&closed.chain(open).collect(), replication.write_quorum())?;

        let unverified: Vec<_> = shards.iter().filter_map(|shard| shard.unverified).collect();
        ensure!(
            unverified.is_empty(),
            "{} open generations could not be checked, because too many of their seats are down, or have lost \
             or damaged disks: {}",
            unverified.len(),
            listed(unverified.iter().take(EXAMPLES_MAX))
        );
        let stopped = impasse::pending(&etcd).await?;
        ensure!(
            stopped.is_empty(),
            "{} shards have stopped, and wait for an operator; `cluster accept-loss` says why",
            stopped.len()
        );
        in_bucket.and(spread)
    })
}

/// Every entry that the records name may be intact although the records have forgotten others.
async fn refuse_forks(etcd: &Client) -> Result<()> {
    let forks = metadata::lineage::forks(etcd).await?;
    for fork in forks.iter().take(EXAMPLES_MAX) {
        println!("{} knows of {}, which etcd has no record of", fork.reported_by, fork.newest);
    }
    ensure!(
        forks.is_empty(),
        "the metadata has gone backwards, and {} shards are stopped; see the runbook MetadataWentBackwards",
        forks.len()
    );
    Ok(())
}

/// The open generation goes first, so that one which closes meanwhile is counted among the closed.
async fn count_shard(etcd: Client, nodes: Arc<Nodes>, shard: ShardId) -> Result<Findings> {
    let replication = etcd.settings().replication;
    let mut findings = count_open(&etcd, &nodes, shard).await?;
    for Scrubbed { key, record, held } in copies::scrub_shard(etcd, nodes, shard, |_| true).await? {
        findings.open.take_if(|(open, _)| *open == key);
        findings.unverified.take_if(|open| *open == key);
        findings.seated.retain(|seated| seated.key != key);
        let nodes = record.value.seats.iter().map(|seat| Some(seat.as_ref()?.node.clone())).collect();
        findings.seated.push(Seated { key, is_open: false, nodes });
        findings.contents_copies = findings.contents_copies.max(contents_copies(&held, &held));
        findings.closed.push((key, count(&record.value, &held, replication)));
        findings.given_up +=
            record.value.lost.values().flatten().map(|lost| lost.end - lost.start).sum::<u64>();
    }
    Ok(findings)
}

async fn count_open(etcd: &Client, nodes: &Nodes, shard: ShardId) -> Result<Findings> {
    let mut findings = Findings::default();
    let Some(open) = seats::open_generation(etcd, shard).await? else { return Ok(findings) };
    let (key, replication) = (open.key(shard), etcd.settings().replication);
    let seats = open.seats.iter().map(|seat| Some(seat.as_ref()?.node.clone()));
    findings.seated.push(Seated { key, is_open: true, nodes: seats.collect() });
    let names = || open.seats.iter().flatten().map(|seat| &seat.node).collect();
    let held = copies::scrub(key, names(), nodes).await;
    findings.contents_copies = contents_copies(&held, &held);
    if (1..replication.ack_quorum()).contains(&findings.contents_copies) {
        tokio::time::sleep(ARRIVAL).await;
        findings.contents_copies = contents_copies(&held, &copies::scrub(key, names(), nodes).await);
    }
    let unseen = copies::unseen_seats(shard, &open, &held, nodes).await;
    findings.unverified = (!copies::blind_spots(&open, replication, unseen).is_empty()).then_some(key);
    if let Some(so_far) = copies::as_if_closed(&open, &held) {
        let mut counts = count(&so_far, &held, replication);
        if counts.keys().any(|&copies| copies < replication.write_quorum()) {
            tokio::time::sleep(ARRIVAL).await;
            counts = count(&so_far, &copies::scrub(key, names(), nodes).await, replication);
        }
        findings.open = Some((key, counts));
    }
    let is_still_open = seats::open_generation(etcd, shard).await? == Some(open);
    Ok(if is_still_open {
        findings
    } else {
        Findings { contents_copies: findings.contents_copies, ..Findings::default() }
    })
}

/// The fewest copies that are `held` of any entry of the contents that was `seen`. Contents in parts count only whole.
fn contents_copies(seen: &Held, held: &Held) -> usize {
    let ranges = |held: &Held| -> Vec<_> {
        held.values().filter_map(|held| held.get(&LedgerId::CONTENTS)).flatten().cloned().collect()
    };
    let (end, held) = (ranges(seen).iter().map(|range| range.end).max().unwrap_or(0), ranges(held));
    (0..end).map(|entry| held.iter().filter(|range| range.contains(&entry)).count()).min().unwrap_or(0)
}

/// Counts only the copies that a reader would find: on a seat of the write set, or on an extra holder.
fn count(closed: &ClosedGeneration, held: &Held, replication: Replication) -> Counts {
    let holdings = held.iter().map(|(node, held)| {
        let is_node = |holder: &Holder| holder.node == *node;
        let is_its = |&seat: &usize| closed.seats[seat].iter().chain(&closed.extra_holders).any(is_node);
        ((0..closed.seats.len()).filter(is_its).collect(), held)
    });
    let mut counts = Counts::new();
    for (Gap { entries, .. }, copies) in copies::count(closed, replication, holdings) {
        *counts.entry(copies).or_default() += entries.end - entries.start;
    }
    counts
}

/// Each generation comes with the number of copies that is due for now.
fn report(generations: &BTreeMap<Key, (Counts, usize)>, wanted: usize) -> Result<()> {
    let mut total = Counts::new();
    for (&copies, entries) in generations.values().flat_map(|(counts, _)| counts) {
        *total.entry(copies).or_default() += entries;
    }
    for (copies, &entries) in total.iter().rev() {
        println!("{:>15} entries have {copies} intact copies", HumanCount(entries).to_string());
    }
    let fewest = |(key, (counts, due)): (&Key, &(Counts, usize))| {
        Some((*counts.keys().next().filter(|&fewest| fewest < due)?, *key))
    };
    let mut short: Vec<_> = generations.iter().filter_map(fewest).collect();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contents_in_parts_have_as_many_copies_as_their_rarest_part() {
        let holding = |(node, end): (&str, u64)| {
            (node.into(), [(LedgerId::CONTENTS, Vec::from_iter(Some(0..end)))].into())
        };
        let held = Held::from([("a", 3), ("b", 1), ("c", 1)].map(holding));
        assert_eq!(contents_copies(&held, &held), 1);
    }
}
