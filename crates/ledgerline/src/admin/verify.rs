//! `ledgerline cluster verify`: counts the copies of every entry that pass their checksums on a disk.
//! An open generation has no end yet, so it is counted once it has closed.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use ledger::reconcile::Gap;
use ledger::{Holder, Key, Replication};

use super::Access;
use super::copies::{self, Scrubbed};

const EXAMPLES_MAX: usize = 10;

/// How many entries have each number of copies.
type Counts = BTreeMap<usize, u64>;

pub fn run(access: &Access) -> Result<()> {
    access.run(async |etcd| {
        let (replication, mut generations) = (etcd.settings().replication, BTreeMap::new());
        copies::scrub_all(&etcd, |found| drop(generations.insert(found.key, count(&found, replication))))
            .await?;
        report(&generations, replication.write_quorum())
    })
}

/// Counts only the copies that a reader would find: on a seat of the write set, or on an extra holder.
fn count(Scrubbed { record, held, .. }: &Scrubbed, replication: Replication) -> Counts {
    let closed = &record.value;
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
