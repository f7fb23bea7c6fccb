//! The check on the scrub: when a round ends, each pack that the shard needs has been fetched since the round began.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use ledger::archive::Name;
use ledger::scrub::{Progress, Step};
use ledger::volume::page;
use ledger::{ClosedGeneration, ShardId, Time, WallTime};
use pack::{Archive, MemoryBucket, names};

use crate::check::ensure;

#[derive(Default)]
pub struct Scrubs {
    /// When each object was last fetched whole.
    read_at: BTreeMap<String, Time>,
    /// The true time of each step, by its owner's clock.
    steps: BTreeMap<(ShardId, WallTime), Time>,
}

impl Scrubs {
    pub fn note_read(&mut self, object: &str, now: Time) {
        self.read_at.insert(object.into(), now);
    }

    pub fn note_step(&mut self, step: &Step, now: Time) {
        self.steps.entry((step.shard, step.now)).or_insert(now);
    }

    pub fn check(&self, step: &Step, progress: &Progress, objects: &MemoryBucket) {
        let Some(round) = progress.state.rounds.last().filter(|round| round.ended_at == step.now) else {
            return;
        };
        let (began, archive) =
            (self.steps[&(step.shard, round.began_at)], Archive::new(objects.clone(), Default::default()));
        let head = |name| archive.head(name).now_or_never().expect("memory answers").ok();
        for record in step.records.iter().filter(|record| record.lost.is_empty()) {
            probe::reached("scrub: a round ends");
            // A deposed owner's records may have expired.
            let Some(own) = record.archive_name(step.shard).and_then(head) else { continue };
            let originals = Vec::from_iter(own.originals.iter().copied().filter_map(head));
            for head in originals.iter().chain(Some(&own).filter(|own| !own.name.is_index)) {
                let record = &ledgers_in(head.name, record, own.name, &archive);
                for object in head.packs_for(record).into_iter().map(|pack| names::pack(head.name, pack)) {
                    let read_at = self.read_at.get(&object);
                    ensure!(
                        read_at >= Some(&began),
                        Durable,
                        "a scrub that began at {began:?} vouches for {object}, which was last read at {read_at:?}"
                    );
                }
            }
        }
    }
}

/// The record with only the ledgers that are read from this `original`. A volume may list a ledger for the sake of its later
/// generations, although that was trimmed from the earlier ones before they were merged.
fn ledgers_in(
    original: Name,
    record: &ClosedGeneration,
    name: Name,
    archive: &Archive<MemoryBucket>,
) -> ClosedGeneration {
    let mut record = record.clone();
    record.ledgers.retain(|&ledger, _| {
        if !name.is_index || !ledger.is_topic() {
            return true;
        }
        let span = page::span(name.key.generation, ledger);
        // A deposed owner's index may have expired in part.
        let Ok(found) = archive.read(name, &span).now_or_never().expect("memory answers") else {
            return true;
        };
        let parts = page::decode(&found[0].bytes).expect("this build has written it");
        // Those of a volume that was merged on the disks have lower numbers than its own.
        let is_merged = original.key.generation != original.last;
        parts
            .iter()
            .any(|part| part.generation == original.last || (is_merged && part.generation < original.last))
    });
    record
}
