//! The checks on a rebuilt metadata store. Every other check then goes on as if the store had never been lost.
//!
//! The exception is a shard whose newest generations had shown nothing, and are given up. Its end is decided again, and
//! may take in entries that were never confirmed, so it counts as [strayed](super::histories).

use std::collections::{BTreeMap, BTreeSet};

use ledger::meta::Trim;
use ledger::rebuild::RebuiltShard;
use ledger::{Extent, Incarnation, Key, LedgerId, ShardId};

use super::{Checker, ensure};

#[derive(Default)]
pub(super) struct Rebuilds {
    count: usize,
    old_brokers: BTreeSet<Incarnation>,
    /// Generations that a rebuilt lineage leaves out. A node that has one keeps it.
    pub left_aside: BTreeSet<Key>,
    /// What a rebuild has trimmed by a note that may not have been confirmed, under the open generation that had it. If
    /// that note's disk goes too, a second rebuild before any takeover lists the ledger again, and the next owner trims it.
    trimmed_early: BTreeMap<(Key, Key, LedgerId), Extent>,
}

impl Checker {
    pub fn rebuilds(&self) -> usize {
        self.rebuilds.count
    }

    /// Whether the process has known a store that is lost. Its client would refuse the rebuilt one.
    pub fn predates_rebuild(&self, process: Incarnation) -> bool {
        self.rebuilds.old_brokers.contains(&process)
    }

    pub fn on_rebuild(
        &mut self,
        shards: &BTreeMap<ShardId, RebuiltShard>,
        old_brokers: impl Iterator<Item = Incarnation>,
    ) {
        self.rebuilds.count += 1;
        self.rebuilds.old_brokers.extend(old_brokers);
        for shard in Vec::from_iter(self.ledgers.reigns().keys().copied()) {
            let rebuilt = shards.get(&shard);
            let open = rebuilt.and_then(|rebuilt| Some(rebuilt.record.open.as_ref()?.key(shard)));
            let closed = rebuilt.iter().flat_map(|rebuilt| &rebuilt.closed);
            let closed: BTreeMap<_, _> = closed.map(|closed| (closed.key(shard), closed.clone())).collect();
            let is_whole = open == Some(self.open_generation(shard));
            if is_whole {
                probe::reached("rebuild: a shard has all its generations");
                self.check_rebuilt_ends(shard, &closed);
            }
            if let Some(open) = open {
                self.judge_early_trims(open, &closed);
            }
            if !is_whole {
                probe::reached("rebuild: a shard's newest generation is given up");
                self.stray(shard);
            }
            for key in self.ledgers.cut_back(shard, open) {
                let last = rebuilt.and_then(|rebuilt| rebuilt.lineage.get(&key.tenure));
                if open.is_none_or(|open| open.tenure != key.tenure)
                    && last.is_none_or(|&last| last < key.generation)
                {
                    self.rebuilds.left_aside.insert(key);
                } else {
                    self.rebuilds.left_aside.remove(&key);
                }
            }
            let missed = self.missed_generation(shard);
            ensure!(
                missed.is_none(),
                NeverLost,
                "the rebuild gives up {missed:?}, of which clients were told"
            );
            self.closed.retain(|key, _| key.shard != shard);
            self.replaced.retain(|key| !closed.contains_key(key));
            self.closed.extend(closed);
        }
    }

    /// Whatever the rebuild leaves out before `open` is judged as a trim. Its note may be on one disk alone, so a second
    /// rebuild from the same contents may lack it.
    fn judge_early_trims(&mut self, open: Key, rebuilt: &BTreeMap<Key, ledger::ClosedGeneration>) {
        let is_earlier = |(key, _): &(Key, _)| key.shard == open.shard && key.generation < open.generation;
        for (key, mut closed) in self.closed.clone().into_iter().filter(is_earlier) {
            // A rebuild that undoes a merge lists the volume's entries under its parts.
            let stands_for = closed.stands_for();
            let in_parts = |ledger: LedgerId| -> u64 {
                let is_part = |part: &&ledger::ClosedGeneration| {
                    stands_for.contains(part.stands_for().start()) && stands_for.contains(&part.last())
                };
                let parts = rebuilt.values().filter(is_part);
                parts.filter_map(|part| part.ledgers.get(ledger)).map(|extent| extent.entries).sum()
            };
            closed.ledgers.retain(|ledger, extent| {
                rebuilt.get(&key).is_none_or(|it| !it.ledgers.contains(ledger))
                    && in_parts(ledger) != extent.entries
            });
            for (ledger, extent) in closed.ledgers.iter() {
                self.rebuilds.trimmed_early.insert((open, key, ledger), extent);
            }
            let (ledgers, epoch) = (closed.ledgers.ids().collect(), Default::default());
            self.on_trim(&Trim {
                shard: open.shard,
                epoch,
                open,
                generation: key.generation,
                ledgers,
                has_bucket: true,
            });
        }
    }

    /// The records are the lost ones, less any trims that were about to be made.
    fn check_rebuilt_ends(&mut self, shard: ShardId, rebuilt: &BTreeMap<Key, ledger::ClosedGeneration>) {
        let open = self.open_generation(shard);
        for (key, closed) in rebuilt {
            let has_left = self.closed.get(key).is_some_and(|before| !before.is_on_disks());
            ensure!(
                !has_left || closed.archived.is_some(),
                NeverLost,
                "the rebuild forgets that {key} is in the bucket"
            );
            for (ledger, extent) in closed.ledgers.iter() {
                let before = self.closed.get(key).and_then(|closed| closed.ledgers.get(ledger));
                let before = before.or(self.rebuilds.trimmed_early.get(&(open, *key, ledger)).copied());
                ensure!(
                    before == Some(extent),
                    RightAnswer,
                    "ledger {ledger} of {key} was {before:?}, and is rebuilt as {extent:?}"
                );
            }
        }
    }
}
