//! The checks on merges. A volume must hold just what its sources held, and replace them only once every seat has it.
//!
//! Clients' checks know nothing of volumes, so any change of an ID or of an order fails those.

use std::collections::BTreeMap;

use ledger::meta::Swap;
use ledger::volume::{Part, page};
use ledger::{ClosedGeneration, EntryId, GenerationId, Key, LedgerId, Payload, ShardId};

use super::{Checker, ensure};

/// Every volume that was ever drafted, in any history.
#[derive(Default)]
pub(super) struct Volumes(BTreeMap<Key, BTreeMap<LedgerId, Merged>>);

/// What one ledger of a volume must hold.
#[derive(Default)]
struct Merged {
    entries: Vec<Option<Payload>>,
    parts: Vec<Part>,
}

impl Volumes {
    /// `None` unless `key` is a volume's.
    pub fn written(&self, key: Key, ledger: LedgerId, entry: EntryId) -> Option<Option<&Payload>> {
        Some(self.0.get(&key)?.get(&ledger).and_then(|merged| merged.entries.get(entry as usize)?.as_ref()))
    }
}

impl Checker {
    /// Whether the record is one that the shard is read from: neither a draft, nor replaced by a volume.
    pub fn counts(&self, key: Key) -> bool {
        !self.replaced.contains(&key) && !self.closed.get(&key).is_some_and(ClosedGeneration::is_draft)
    }

    /// A record that does not count, and is not the last draft of its shard's present owner either.
    pub fn first_leftover(&self) -> Option<Key> {
        let may_be_under_way = |key: Key| {
            let last = self
                .volumes
                .0
                .keys()
                .rfind(|it| it.shard == key.shard && it.tenure == self.open_generation(key.shard).tenure);
            last == Some(&key) && self.closed[&key].is_draft()
        };
        self.closed.keys().copied().find(|&key| !self.counts(key) && !may_be_under_way(key))
    }

    /// The last generation of the record in force that stands for this one. A volume's ledger is trimmed only as a whole.
    pub(super) fn trimmed_along_with(&self, shard: ShardId, generation: GenerationId) -> GenerationId {
        let mut records = self.closed.iter().filter(|(key, _)| key.shard == shard && self.counts(**key));
        records.find(|(_, it)| it.stands_for().contains(&generation)).map_or(generation, |(_, it)| it.last())
    }

    /// A swap has written a draft or a volume.
    pub(super) fn on_volume(&mut self, swap: &Swap, record: &ClosedGeneration) {
        let (key, covered) = (record.key(swap.shard), record.stands_for());
        let is_covered = |(other, it): &(&Key, &ClosedGeneration)| {
            other.shard == key.shard && self.counts(**other) && covered.contains(&it.last())
        };
        let sources: Vec<_> = self.closed.iter().filter(is_covered).collect();
        // An owner that has outlived a restore knows of trims and vouches that the store does not.
        if !self.predates_restore(swap.record.owner.incarnation) {
            let mut sums = BTreeMap::<_, u64>::new();
            for (ledger, extent) in sources.iter().flat_map(|(_, source)| source.ledgers.iter()) {
                *sums.entry(ledger).or_default() += extent.entries;
            }
            let mut own: BTreeMap<_, _> =
                record.ledgers.iter().map(|(ledger, it)| (ledger, it.entries)).collect();
            sums.remove(&LedgerId::INDEX);
            own.remove(&LedgerId::INDEX);
            ensure!(own == sums, NeverLost, "{key} has {own:?}, and stands for {sums:?}");
            let vouched = self.closed.get(&key).map_or(0, |draft| draft.vouched.len());
            ensure!(
                record.is_draft() || vouched == record.seats.len(),
                Durable,
                "{key} replaces its sources on the word of {vouched} seats"
            );
        }
        if record.is_draft() {
            self.note_draft(key, record);
        } else {
            let sources: Vec<_> = sources.into_iter().map(|(&source, _)| source).collect();
            self.replaced.extend(sources);
        }
        self.check_archived(key, record);
        self.histories.note_record(key, record);
        self.closed.insert(key, record.clone());
    }

    fn note_draft(&mut self, key: Key, draft: &ClosedGeneration) {
        let mut ledgers = BTreeMap::<LedgerId, Merged>::new();
        for source in draft.sources() {
            let from = Key { generation: source.id, tenure: source.tenure, ..key };
            for (ledger, extent) in source.ledgers.iter().filter(|(ledger, _)| *ledger != LedgerId::INDEX) {
                let merged = ledgers.entry(ledger).or_default();
                merged
                    .entries
                    .extend((0..extent.entries).map(|entry| self.written(from, ledger, entry).cloned()));
                match self.volumes.0.get(&from) {
                    Some(volume) => {
                        probe::reached("merge: a volume is merged again");
                        merged.parts.extend(&volume[&ledger].parts);
                    }
                    None => merged.parts.push(Part { generation: source.id, entries: extent.entries }),
                }
            }
        }
        let page_of =
            |number| Some(page::encode(ledgers.get(&LedgerId(number as u32)).map_or(&[], |it| &it.parts)));
        let entries = (0..draft.ledgers.get(LedgerId::INDEX).unwrap().entries).map(page_of).collect();
        ledgers.insert(LedgerId::INDEX, Merged { entries, parts: Vec::new() });
        self.volumes.0.insert(key, ledgers);
    }
}
