//! A *cut*: a shard as a roll would leave it at some moment. One for each shard makes a restore point.
//!
//! Tickets are confirmed in order, so a cut is a state from which any takeover could have had to go on. It names
//! entries, and holds none: it can be restored only once they are [archived](crate::archive), or if its restore point
//! [encloses](Enclosure) those of the open generation.

use std::collections::BTreeMap;

use bytes::Bytes;
use formats::Unreadable;
use probe::Bug;
use serde::{Deserialize, Serialize};

use crate::archive::Archived;
use crate::contents::{self, Contents};
use crate::{
    ClosedGeneration, ClusterId, Entry, Epoch, Extent, GenerationId, Key, LedgerId, ShardId, ShardRecord,
    WallTime,
};

/// All that a shard had confirmed at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The generation that was open.
    pub key: Key,
    /// Its owner's.
    pub epoch: Epoch,
    /// Its confirmed ends, but for that of its contents.
    pub ends: BTreeMap<LedgerId, Extent>,
    /// The first entry of its [contents]. It is left empty where the reader has it already.
    pub contents: Bytes,
    /// The later ones.
    pub trims: Vec<Bytes>,
    /// Every generation with a lower number was in the bucket.
    pub archived_below: GenerationId,
}

/// The newest entries of a quiet shard's open generation, but for its contents. They go into the restore point itself, so
/// that the shard need not close and upload a few messages in each period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enclosure {
    /// The generation.
    pub key: Key,
    /// How many were confirmed before these, and are left out because some keeper has said that it has them.
    pub skipped: u64,
    /// In the order of their confirmation.
    pub entries: Vec<Entry>,
}

impl Cut {
    /// The cut can be restored once every generation with a lower number is in the bucket.
    pub fn needs_below(&self) -> GenerationId {
        let is_empty = self.ends.is_empty() || probe::planted(Bug::PointBeforeUpload);
        if is_empty { self.key.generation } else { self.key.generation.next() }
    }

    /// How many entries of the open generation it names.
    pub fn entries(&self) -> u64 {
        self.ends.values().map(|extent| extent.entries).sum()
    }

    /// The shard's closed generations in a restored cluster, oldest first. `home` is the cluster that was cut.
    /// With them come the numbers of those that had not left the disks, and so may never have been read back.
    pub fn records(
        &self,
        home: ClusterId,
        at: WallTime,
    ) -> Result<(Vec<ClosedGeneration>, Vec<GenerationId>), Unreadable> {
        let mut contents: Contents = contents::decode(&self.contents)?;
        for trims in self.trims.iter().filter(|_| !probe::planted(Bug::RestoreForgetsTrims)) {
            contents.trims.merge(&contents::decode(trims)?);
        }
        let mut records = contents.closed;
        records.retain_mut(|record| {
            record.ledgers.remove(&contents.trims.ledgers_in(record));
            record.ledgers.remove(&[LedgerId::CONTENTS]);
            !record.ledgers.is_empty()
        });
        records.extend(contents.record.open.and_then(|open| open.close(self.ends.clone(), Vec::new(), at)));
        let recent = records.iter().filter(|record| record.is_on_disks()).map(|record| record.id).collect();
        for record in &mut records {
            record.archived.get_or_insert(Archived::whole(home));
            record.leave_disks();
            record.released.clear();
        }
        Ok((records, recent))
    }
}

/// One cut for each shard, unless some shard has changed hands during the beat. The `records` were read after every cut
/// was taken, so an owner that they name cannot have been deposed without knowing it.
pub fn of_every_shard(cuts: Vec<Cut>, records: &BTreeMap<ShardId, ShardRecord>) -> Result<Vec<Cut>, ShardId> {
    let is_current = |cut: &Cut| {
        records.get(&cut.key.shard).is_some_and(|record| {
            let is_owners = record.open.as_ref().is_some_and(|open| open.tenure == cut.key.tenure);
            (record.epoch == cut.epoch && is_owners) || probe::planted(Bug::CutByDeposedOwner)
        })
    };
    let cuts: BTreeMap<_, _> = cuts.into_iter().filter(is_current).map(|cut| (cut.key.shard, cut)).collect();
    match records.keys().find(|shard| !cuts.contains_key(shard)) {
        Some(&uncut) => Err(uncut),
        None => Ok(cuts.into_values().collect()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::contents::Trims;
    use crate::{OpenGeneration, Owner};

    #[test]
    fn a_deleted_topics_entries_do_not_pass_to_the_next_with_its_ledger() {
        let [first, second] =
            [1, 2].map(|id| OpenGeneration { id: GenerationId(id), ..OpenGeneration::default() });
        let ends = BTreeMap::from([(LedgerId(1), Extent { entries: 3, bytes: 30 })]);
        let owner = Owner { name: "broker".into(), incarnation: Default::default() };
        let contents = Contents {
            roll_call: Default::default(),
            first_free_number: Default::default(),
            record: ShardRecord { open: Some(second.clone()), ..ShardRecord::unused(owner) },
            closed: first.close(ends.clone(), Vec::new(), WallTime(1)).into_iter().collect(),
            trims: Trims::default(),
        };
        let mut deletion = Trims::default();
        deletion.add(LedgerId(1), second.id);
        let cut = Cut {
            key: second.key(ShardId(0)),
            epoch: Epoch(1),
            ends,
            contents: contents::encode(&contents).bytes,
            trims: vec![contents::encode(&deletion).bytes],
            archived_below: second.id,
        };
        let restored = || {
            Vec::from_iter(cut.records(ClusterId(1), WallTime(2)).unwrap().0.iter().map(|record| record.id))
        };
        assert_eq!(restored(), [second.id]);
        probe::plant(Some(Bug::RestoreForgetsTrims));
        assert_eq!(restored(), [first.id, second.id]);
    }
}
