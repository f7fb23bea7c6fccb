//! The checks on the bucket. They read its objects, and compare each entry with what was written.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use ledger::meta::Archiving;
use ledger::protocol::Span;
use ledger::{ClosedGeneration, Entry, Key, LedgerId, ShardId};
use pack::Archive;

use super::{Checker, ensure};

impl Checker {
    /// A record has been marked in the metadata store.
    pub fn on_archived(&mut self, mark: Archiving) {
        let key = self.ledgers.key(mark.open.shard, mark.generation);
        mark.apply(self.closed.get_mut(&key).expect("a mark that writes has a record"));
        if mark.leaves_disks {
            probe::reached("archive: a generation leaves the disks");
        }
        self.check_archived(key, &self.closed[&key]);
    }

    /// Every record that is marked as archived must be whole in the bucket.
    pub fn check_bucket(&self) {
        for (&key, record) in &self.closed {
            self.check_archived(key, record);
        }
    }

    /// So must every record of a restore point.
    pub fn check_restorable(&self, shards: &BTreeMap<ShardId, Vec<ClosedGeneration>>) {
        for (&shard, records) in shards {
            records.iter().for_each(|record| self.check_archived(record.key(shard), record));
        }
    }

    /// Of a record that is not archived, the point itself must have every entry.
    pub fn check_enclosed(
        &self,
        shards: &BTreeMap<ShardId, Vec<ClosedGeneration>>,
        enclosed: &BTreeMap<Key, Vec<Entry>>,
    ) {
        let records =
            shards.iter().flat_map(|(&shard, all)| all.iter().map(move |record| (record.key(shard), record)));
        for (key, record) in records.filter(|(_, record)| record.archived.is_none()) {
            let entries = enclosed.get(&key).into_iter().flatten();
            let found = BTreeMap::from_iter(entries.map(|entry| ((entry.ledger, entry.id), &entry.payload)));
            for (ledger, extent) in record.ledgers.iter() {
                for entry in 0..extent.entries {
                    let found = found.get(&(ledger, entry)).copied();
                    ensure!(
                        found.is_some() && found == self.written(key, ledger, entry),
                        Durable,
                        "a restore point encloses {key}, but for entry {entry} of ledger {ledger} it has {found:?}"
                    );
                }
            }
        }
    }

    /// The cluster begins with the records of a restore point. It has seen none of their tenures.
    pub fn inherit(&mut self, shards: &BTreeMap<ShardId, Vec<ClosedGeneration>>) {
        for (&shard, records) in shards {
            self.closed
                .extend(records.iter().map(|record| (self.ledgers.key(shard, record.id), record.clone())));
        }
    }

    pub(super) fn check_archived(&self, key: Key, record: &ClosedGeneration) {
        let Some(name) = record.archive_name(key.shard) else { return };
        let archive = Archive::new(self.bucket.clone(), Default::default());
        for (ledger, extent) in record.ledgers.iter().filter(|(ledger, _)| *ledger != LedgerId::CONTENTS) {
            let lost = record.lost.get(&ledger).map_or(&[][..], Vec::as_slice);
            for entry in (0..extent.entries).filter(|entry| !lost.iter().any(|lost| lost.contains(entry))) {
                let span =
                    Span { generation: key.generation, ledger, entries: entry..entry + 1, bytes_max: 1 };
                let found = archive.read(name, &span).now_or_never().expect("memory answers");
                ensure!(
                    found.as_ref().is_ok_and(|found| found.first() == self.written(key, ledger, entry)),
                    Durable,
                    "{key} counts as archived, but for entry {entry} of ledger {ledger} the bucket has {found:?}"
                );
            }
        }
    }
}
