//! One shard's records, from the newest contents that any node has.

use std::collections::{BTreeMap, BTreeSet};

use formats::Unreadable;
use probe::Bug;

use super::seating::mark_substitutes;
use super::{Doubt, Holdings, reseat_closed, reseat_open};
use crate::contents::{self, Contents};
use crate::{
    ClosedGeneration, Epoch, GenerationId, Holder, Key, NodeName, Owner, Replication, SeatSet, ShardId,
    ShardRecord, Tenure,
};

/// More claims than can have followed the newest contents.
const EPOCHS_SKIPPED: u64 = 1 << 16;

/// What the nodes have of one shard. Fill in [what is wanted](Self::wanted) until that is nothing, and then
/// [decide](Self::decide).
#[derive(Clone, Debug, Default)]
pub struct ShardSurvey {
    /// Some node that has heard of the shard.
    pub known_to: NodeName,
    /// The disks that have anything of each generation.
    pub holders: BTreeMap<Key, Vec<Holder>>,
    /// What each of them has, for the generations that have been asked about.
    pub holdings: BTreeMap<Key, Holdings>,
}

/// What the new store is to hold of a shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RebuiltShard {
    /// Its owner is nobody, so a broker soon takes it over.
    pub record: ShardRecord,
    /// Oldest first.
    pub closed: Vec<ClosedGeneration>,
    /// The last generation of each tenure that has ended, as far as any node still has one.
    pub lineage: BTreeMap<Tenure, GenerationId>,
    /// Generations on some disk that are not known to be part of this history. Nobody will read or delete them.
    pub left_aside: Vec<Key>,
    /// Unless there are none, these records may lack something that was confirmed.
    pub doubts: Vec<Doubt>,
}

impl ShardSurvey {
    /// The generations to ask their holders about next. One that is where its record says is never asked about, so the
    /// cost of a rebuild does not follow the shard's age.
    pub fn wanted(&self, shard: ShardId, replication: Replication) -> Result<Vec<Key>, Unreadable> {
        let mut wanted = Vec::new();
        match self.newest()? {
            Some((_, contents)) => {
                let moved = contents.closed.iter().filter(|closed| {
                    closed.is_on_disks()
                        && (closed.archived.is_some() || !self.is_in_place(shard, closed, replication))
                });
                wanted.extend(
                    moved.map(|closed| closed.key(shard)).filter(|key| self.holders.contains_key(key)),
                );
            }
            None => wanted.extend(self.holders.keys().rev().take(2 * self.holdings.len() + 2)),
        }
        wanted.retain(|key| !self.holdings.contains_key(key));
        Ok(wanted)
    }

    /// The shard's records. Every number below `first_free` that they do not account for is given up. `gone` are the
    /// nodes that could not be surveyed. Unless the cluster has `always_described` its generations, some have no contents
    /// and yet were served.
    pub fn decide(
        &self,
        shard: ShardId,
        replication: Replication,
        first_free: GenerationId,
        gone: &BTreeSet<NodeName>,
        always_described: bool,
    ) -> Result<RebuiltShard, Unreadable> {
        // No broker has this incarnation. As for a fork, a storage node's name stands in where no owner is known.
        let nobody = Owner { name: self.known_to.clone(), incarnation: Default::default() };
        let mut rebuilt = RebuiltShard {
            record: ShardRecord {
                given_up_below: first_free,
                predecessor: None,
                epoch: Epoch(EPOCHS_SKIPPED),
                ..ShardRecord::unused(nobody)
            },
            closed: Vec::new(),
            lineage: BTreeMap::new(),
            left_aside: self.holders.keys().copied().collect(),
            doubts: Vec::new(),
        };
        let newest = self.newest()?;
        let is_later =
            |key: &Key| newest.as_ref().is_none_or(|(newest, _)| key.generation > newest.generation);
        for (&key, held) in self.holdings.iter().filter(|(key, _)| is_later(key)) {
            let damaged = held.iter().filter(|(_, holding)| holding.admits_loss).count();
            if damaged > 0 && damaged + gone.len() >= replication.ack_quorum() {
                rebuilt.doubts.push(Doubt::LostContents(key));
            }
        }
        let Some((key, contents)) = newest else {
            if !always_described && !self.holders.is_empty() {
                rebuilt.doubts.push(Doubt::Undescribed(shard));
            }
            return Ok(rebuilt);
        };
        rebuilt.trace_lineage(key, &contents);
        rebuilt.record.epoch.0 += contents.record.epoch.0;
        rebuilt.record.owner.name = contents.record.owner.name;
        rebuilt.record.open = contents.record.open;
        if let Some(open) = &mut rebuilt.record.open {
            let (held, listed) = (&self.holdings[&key], open.seats.clone());
            if !reseat_open(open, held, replication) {
                rebuilt.doubts.push(Doubt::Scattered(key));
            }
            mark_substitutes(open, &listed, gone, held, replication);
            // If a holder is damaged already, a substitute may seem to have everything.
            let damaged = held.iter().filter(|(_, holding)| holding.admits_loss).count();
            if open.seats != listed
                && !gone.is_empty()
                && damaged > 0
                && damaged + gone.len() >= replication.ack_quorum()
            {
                rebuilt.doubts.push(Doubt::MayBeShort(key));
            }
        }
        for mut closed in contents.closed {
            let key = closed.key(shard);
            let held = self.holdings.get(&key).unwrap_or(const { &Vec::new() });
            if closed.archived.is_some() {
                // Its nodes may have been let off since, and have begun to delete it. Otherwise only its next owner may let
                // them off, once it has read the bucket's copy back.
                if closed.is_on_disks() && !reseat_closed(&mut closed, held, replication) {
                    closed.leave_disks();
                }
            } else if !self.is_in_place(shard, &closed, replication)
                && !reseat_closed(&mut closed, held, replication)
            {
                rebuilt.doubts.push(Doubt::Missing(key));
            }
            rebuilt.closed.push(closed);
        }
        Ok(rebuilt)
    }

    /// The newest contents on any node, with every trim made that is noted after them, and every repair called off. One
    /// copy is enough, since the others may be on the nodes that are gone.
    fn newest(&self) -> Result<Option<(Key, Contents)>, Unreadable> {
        let mut found = Vec::new();
        for (&key, held) in &self.holdings {
            let entry = |id| {
                let mut copies = held.iter().filter_map(|(_, holding)| holding.contents.get(&id));
                copies.nth(probe::planted(Bug::ContentsOnTwoNodes).into())
            };
            if let Some((whole, parts)) = contents::join(entry) {
                found.push((key, contents::decode::<Contents>(&whole)?, parts));
            }
        }
        let newest = found.into_iter().max_by_key(|(key, contents, _)| (contents.roll_call, key.generation));
        let Some((key, mut contents, parts)) = newest else { return Ok(None) };
        for (_, entry) in self.holdings[&key].iter().flat_map(|(_, holding)| holding.contents.range(parts..))
        {
            if !probe::planted(Bug::RebuildForgetsTrims) {
                contents.trims.merge(&contents::decode(entry)?);
            }
        }
        contents.closed.retain_mut(|closed| {
            closed.ledgers.remove(&contents.trims.ledgers_in(closed));
            closed.extra_holders.clear();
            closed.repairs.clear();
            closed.released.clear();
            closed.vouched = SeatSet::EMPTY;
            !closed.ledgers.is_empty()
        });
        Ok(Some((key, contents)))
    }

    /// Whether the generation's seats, and no other nodes, have some of it. Seats of a striped one may have traded shares.
    fn is_in_place(&self, shard: ShardId, closed: &ClosedGeneration, replication: Replication) -> bool {
        let is_seated = |holder: &Holder| closed.seats.iter().flatten().any(|seated| seated == holder);
        closed.seats.len() == replication.write_quorum()
            && self.holders.get(&closed.key(shard)).is_some_and(|holders| holders.iter().all(is_seated))
    }
}

impl RebuiltShard {
    /// Takes into the lineage each generation on a disk that this history is known to have opened, so that the nodes
    /// delete those that have been trimmed.
    fn trace_lineage(&mut self, open: Key, contents: &Contents) {
        let listed = contents.closed.iter().map(|closed| closed.key(open.shard)).chain([open]);
        let own_numbers = contents.first_free_number.max(contents.record.given_up_below)..open.generation;
        for key in
            self.left_aside.iter().copied().filter(|key| own_numbers.contains(&key.generation)).chain(listed)
        {
            let last = self.lineage.entry(key.tenure).or_default();
            *last = key.generation.max(*last);
        }
        self.left_aside.retain(|key| self.lineage.get(&key.tenure).is_none_or(|&last| key.generation > last));
        self.lineage.remove(&open.tenure);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::{Testimony, decide};
    use crate::protocol::{Fence, Fenced};
    use crate::rebuild::Holding;
    use crate::{DiskId, Incarnation, LedgerId, OpenGeneration, Seat};

    /// The seats were a, b and c. Repair had begun to move those of c, which is gone, to d.
    fn rebuilt(is_a_damaged: bool, entries_on_d: u64) -> RebuiltShard {
        let seat = |node: &str| Seat { node: node.into(), disk: DiskId(1), incarnation: Incarnation(1) };
        let Key { shard, generation: id, tenure } = Key::default();
        let seats = ["a", "b", "c"].map(|node| Some(seat(node))).into();
        let mut record = ShardRecord::unused(Owner { name: "broker".into(), incarnation: Incarnation(1) });
        record.open = Some(OpenGeneration { id, tenure, seats, format: Default::default() });
        let contents = Contents {
            roll_call: Default::default(),
            first_free_number: id,
            record,
            closed: Vec::new(),
            trims: Default::default(),
        };
        let holding = |node| {
            let ends = [(LedgerId::CONTENTS, 3), (LedgerId(1), if node == "d" { entries_on_d } else { 5 })];
            let entries = ends.map(|(ledger, end)| (ledger, Vec::from_iter(Some(0..end)))).into();
            let parts = contents::split(contents::encode(&contents), 3);
            let contents = (0..).zip(parts.into_iter().map(|part| part.bytes)).collect();
            (seat(node).holder(), Holding { entries, contents, admits_loss: is_a_damaged && node == "a" })
        };
        let holdings = [(Key::default(), ["a", "b", "d"].map(holding).into())].into();
        let survey = ShardSurvey { holdings, ..ShardSurvey::default() };
        survey.decide(shard, Replication::default(), GenerationId(9), &["c".into()].into(), true).unwrap()
    }

    #[test]
    fn a_substitute_does_not_hide_that_one_seat_is_gone_and_another_damaged() {
        assert_eq!(rebuilt(false, 5).doubts, []);
        assert_eq!(rebuilt(true, 5).doubts, [Doubt::MayBeShort(Key::default())]);
    }

    #[test]
    fn a_substitute_does_not_hide_a_disk_that_goes_bad_after_the_rebuild() {
        let is_decided = |entries_on_d, is_a_damaged| {
            let seats = rebuilt(false, entries_on_d).record.open.unwrap().seats;
            let said = seats.iter().flatten().map(|seat| {
                let (shard, epoch, generation, tenure, confirmed_ends, entries, watermark) =
                    Default::default();
                let fence = Fence { shard, epoch, generation, tenure };
                let damaged = is_a_damaged && seat.node == "a";
                let reply = Fenced { fence, confirmed_ends, entries, damaged, watermark };
                Testimony::new(seat, &Seat { incarnation: Incarnation(2), ..seat.clone() }, reply)
            });
            decide(Replication::default(), &Vec::from_iter(said)).is_some()
        };
        assert!(is_decided(2, false) && is_decided(5, true));
        assert!(!is_decided(2, true));
    }
}
