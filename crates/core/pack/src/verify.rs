//! Finding out whether the bucket has all of a generation, before anybody relies on that.

use std::collections::BTreeMap;

use ledger::archive::{Block, Name};
use ledger::{ClosedGeneration, LedgerId, Ranges};

use crate::archive::Archive;
use crate::block::{Shape, Unpacked};
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::head::Head;
use crate::names;

/// How closely packs are looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// Each must be there in its full size.
    Sizes,
    /// Besides, the blocks of the state ledger are read, without which the shard could not be served.
    State,
    /// Every byte is read, and held against its checksum.
    Bytes,
}

/// What is left of a generation, some of whose objects are missing or damaged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// It names one of those.
    pub example: Error,
    /// The entries that can still be read.
    pub intact: Ranges,
}

impl<B: Bucket> Archive<B> {
    /// Fails with the first object that the record needs, and that is missing or damaged.
    pub async fn check(&self, name: Name, record: &ClosedGeneration, depth: Depth) -> Result<()> {
        match unless_damaged(self.check_objects(name, record, depth).await)? {
            Ok(()) => Ok(()),
            // What is damaged may all have been trimmed, or given up.
            Err(_) => self.verify(name, record).await?.map_or(Ok(()), |damage| Err(damage.example)),
        }
    }

    /// The same with every byte of one `part`, which is the record's own generation or one that its index leads to.
    pub(crate) async fn check_part(&self, name: Name, record: &ClosedGeneration, part: Name) -> Result<()> {
        let check = async {
            let head = self.head(part).await?;
            if part == name {
                check_entries(&head, record)?;
            }
            self.check_packs(&head, record, Depth::Bytes).await
        };
        match unless_damaged(check.await)? {
            Ok(()) => Ok(()),
            Err(_) => self.verify_parts(name, record, Some(part)).await?.map_or(Ok(()), |it| Err(it.example)),
        }
    }

    async fn check_objects(&self, name: Name, record: &ClosedGeneration, depth: Depth) -> Result<()> {
        let head = self.head(name).await?;
        check_entries(&head, record)?;
        self.check_packs(&head, record, depth).await?;
        for &original in &head.originals {
            self.check_packs(&self.head(original).await?, record, depth).await?;
        }
        Ok(())
    }

    /// It holds one pack at a time.
    pub(crate) async fn check_packs(
        &self,
        head: &Head,
        record: &ClosedGeneration,
        depth: Depth,
    ) -> Result<()> {
        let has_state = |block: &Block| {
            record.ledgers.contains(LedgerId::STATE)
                && block.entries.iter().any(|run| run.0 == LedgerId::STATE)
        };
        for pack in head.packs_for(record) {
            let (object, size) =
                (names::pack(head.name, pack), pack.blocks.last().map_or(0, |last| last.place.end));
            let is_intact = if depth == Depth::Bytes {
                let bytes = self.bucket.get(&object).await?;
                bytes.map(|bytes| pack.blocks.iter().all(|block| is_intact(block, &bytes)))
            } else if depth == Depth::State
                && let Some(last) = pack.blocks.iter().rposition(has_state)
            {
                // That ledger has the lowest number, so its blocks come first.
                let bytes = self.bucket.get_range(&object, 0..pack.blocks[last].place.end).await?;
                let is_intact =
                    bytes.map(|bytes| pack.blocks[..=last].iter().all(|block| is_intact(block, &bytes)));
                is_intact
                    .zip(self.bucket.size(&object).await?)
                    .map(|(is_intact, found)| is_intact && found == size)
            } else {
                self.bucket.size(&object).await?.map(|found| found == size)
            };
            match is_intact {
                Some(true) => {}
                Some(false) => return Err(Error::Damaged(object)),
                None => return Err(Error::Missing(object)),
            }
        }
        Ok(())
    }

    /// Reads every object of the record, and of what it stands for. It fails only if that proves nothing.
    pub async fn verify(&self, name: Name, record: &ClosedGeneration) -> Result<Option<Damage>> {
        self.verify_parts(name, record, None).await
    }

    /// It reads `only` this one, if that is given, and takes the others to be intact.
    async fn verify_parts(
        &self,
        name: Name,
        record: &ClosedGeneration,
        only: Option<Name>,
    ) -> Result<Option<Damage>> {
        let (mut unread, mut damaged) = (vec![only.unwrap_or(name)], BTreeMap::new());
        while let Some(next) = unread.pop().filter(|&next| only.is_none_or(|only| only == next)) {
            let damage = self.verify_own(next, (next == name).then_some(record), &mut unread).await?;
            damaged.extend(damage.map(|damage| (next, damage)));
        }
        let Some(example) = damaged.values().next().map(|damage| damage.example.clone()) else {
            return Ok(None);
        };
        let mut intact = Ranges::new();
        for (ledger, extent) in record.ledgers.iter() {
            let ranges = intact.entry(ledger).or_default();
            for (original, place) in unless_damaged(self.originals(name, ledger).await)?.unwrap_or_default() {
                let end = place.end.min(extent.entries);
                match damaged.get(&original).filter(|_| ledger != LedgerId::CONTENTS) {
                    None => ranges.push(place.start..end),
                    Some(damage) => ranges.extend(
                        damage
                            .intact
                            .get(&ledger)
                            .into_iter()
                            .flatten()
                            .map(|own| place.start + own.start..end.min(place.start + own.end)),
                    ),
                }
            }
            ranges.retain(|range| !range.is_empty());
            ranges.sort_by_key(|range| range.start);
        }
        let is_lacking = record.lacking(&intact).any(|gap| gap.ledger != LedgerId::CONTENTS);
        Ok(is_lacking.then_some(Damage { example, intact }))
    }

    async fn verify_own(
        &self,
        name: Name,
        record: Option<&ClosedGeneration>,
        originals: &mut Vec<Name>,
    ) -> Result<Option<Damage>> {
        let mut intact = Ranges::new();
        let head = match unless_damaged(self.head(name).await)? {
            Ok(head) => head,
            Err(example) => return Ok(Some(Damage { example, intact })),
        };
        let mut example = record.and_then(|record| check_entries(&head, record).err());
        let mut are_intact = Vec::new();
        for pack in &head.packs {
            let object = names::pack(name, pack);
            let bytes = self.bucket.get(&object).await?;
            for block in &pack.blocks {
                let is_intact = bytes.as_ref().is_some_and(|bytes| is_intact(block, bytes));
                are_intact.push(is_intact);
                if !is_intact {
                    let object = object.clone();
                    example =
                        Some(if bytes.is_some() { Error::Damaged(object) } else { Error::Missing(object) });
                }
            }
        }
        for run in head.runs().into_iter().filter(|run| are_intact[run.block as usize]) {
            intact.entry(run.ledger).or_default().push(run.entries());
        }
        originals.extend(head.originals);
        Ok(example.map(|example| Damage { example, intact }))
    }
}

/// A head that has taken a damaged one's place lacks the ledgers that had been trimmed, which a restore may bring back.
fn check_entries(head: &Head, record: &ClosedGeneration) -> Result<()> {
    match head.first_gap(record).filter(|_| !head.name.is_index) {
        Some(gap) => Err(Error::Lacks(names::head(head.name), gap.ledger, gap.entries.start)),
        None => Ok(()),
    }
}

fn is_intact(block: &Block, pack: &[u8]) -> bool {
    let packed = pack.get(block.place.start as usize..block.place.end as usize);
    packed.and_then(|packed| Unpacked::new(&Shape::of(block), packed)).is_some()
}

/// Passes on any failure but that of an object which is missing or damaged.
pub(crate) fn unless_damaged<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Ok(_) | Err(Error::Missing(_) | Error::Damaged(_)) => Ok(outcome),
        Err(other) => Err(other),
    }
}
