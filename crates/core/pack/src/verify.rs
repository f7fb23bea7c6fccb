//! Reading all that the bucket has of a generation, for an operator.

use std::collections::BTreeMap;

use ledger::archive::Name;
use ledger::{ClosedGeneration, LedgerId, Ranges};

use crate::archive::Archive;
use crate::block::Unpacked;
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::names;

/// What is left of a generation, some of whose objects are missing or damaged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// It names one of those.
    pub example: Error,
    /// The entries that can still be read.
    pub intact: Ranges,
}

impl<B: Bucket> Archive<B> {
    /// Reads every object of the record, and of what it stands for. It fails only if that proves nothing.
    pub async fn verify(&self, name: Name, record: &ClosedGeneration) -> Result<Option<Damage>> {
        let (mut unread, mut damaged) = (vec![name], BTreeMap::new());
        while let Some(next) = unread.pop() {
            damaged.extend(self.verify_own(next, &mut unread).await?.map(|damage| (next, damage)));
        }
        let Some(example) = damaged.values().next().map(|damage| damage.example.clone()) else {
            return Ok(None);
        };
        let mut intact = Ranges::new();
        for (&ledger, extent) in &record.ledgers {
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
        let is_lacking = record.lacking(&intact).next().is_some();
        Ok(is_lacking.then_some(Damage { example, intact }))
    }

    async fn verify_own(&self, name: Name, originals: &mut Vec<Name>) -> Result<Option<Damage>> {
        let (mut example, mut intact) = (None, Ranges::new());
        let head = match unless_damaged(self.head(name).await)? {
            Ok(head) => head,
            Err(example) => return Ok(Some(Damage { example, intact })),
        };
        for pack in &head.packs {
            let object = names::pack(name, pack);
            let Some(bytes) = self.bucket.get(&object).await? else {
                example = Some(Error::Missing(object));
                continue;
            };
            for block in &pack.blocks {
                let packed = bytes.get(block.place.start as usize..block.place.end as usize);
                if packed.and_then(|packed| Unpacked::new(block, packed)).is_none() {
                    example = Some(Error::Damaged(object.clone()));
                    continue;
                }
                for (ledger, entries) in &block.entries {
                    intact.entry(*ledger).or_default().push(entries.clone());
                }
            }
        }
        originals.extend(head.originals);
        Ok(example.map(|example| Damage { example, intact }))
    }
}

/// Passes on any failure but that of an object which is missing or damaged.
fn unless_damaged<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Ok(_) | Err(Error::Missing(_) | Error::Damaged(_)) => Ok(outcome),
        Err(other) => Err(other),
    }
}
