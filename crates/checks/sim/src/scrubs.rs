//! The check on the scrub: when a round ends, each pack that the shard needs has been fetched since the round began.
//! That goes for what its owner knew of, and also for what the metadata store has, which a deposed owner does not know.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use ledger::archive::Name;
use ledger::scrub::{Progress, Round, Step};
use ledger::volume::page;
use ledger::{ClosedGeneration, ShardId, Time, WallTime};
use pack::{Archive, MemoryBucket, names};

use crate::check::{Checker, ensure};
use crate::clock::Clock;

#[derive(Default)]
pub struct Scrubs {
    /// When each object was last fetched whole.
    read_at: BTreeMap<String, Time>,
    /// The true times of each step, by the date that it would give a round.
    steps: BTreeMap<(ShardId, WallTime), Beginning>,
    /// The rounds that have just ended, each with its last step.
    ended: Vec<(Step, Round)>,
}

#[derive(Clone, Copy)]
struct Beginning {
    asked_at: Time,
    /// The earliest that its date can mean.
    dated: Time,
}

impl Scrubs {
    pub fn note_read(&mut self, object: &str, now: Time) {
        self.read_at.insert(object.into(), now);
    }

    pub fn note_step(&mut self, step: &Step, now: Time) {
        let dated = Time(now.0.saturating_sub(Clock::most_true_micros(step.owned_ago)));
        let first =
            self.steps.entry((step.shard, step.owned_at())).or_insert(Beginning { asked_at: now, dated });
        first.dated = first.dated.min(dated);
    }

    pub fn note_progress(&mut self, step: Step, progress: &Progress) {
        let round = progress.state.rounds.last().filter(|round| round.ended_at == step.now);
        self.ended.extend(round.map(|&round| (step, round)));
    }

    pub fn check(&mut self, checker: &Checker) {
        for (step, round) in std::mem::take(&mut self.ended) {
            let Beginning { asked_at, dated } = self.steps[&(step.shard, round.began_at)];
            self.check_records(step.shard, step.records.iter(), asked_at, &checker.bucket);
            // A round says nothing of the history that follows a restore or a rebuild.
            if checker.open_generation(step.shard).generation.skips() == step.open.skips() {
                let stored = checker.closed().iter().filter(|&(&key, record)| {
                    key.shard == step.shard && checker.counts(key) && !record.is_on_disks()
                });
                self.check_records(step.shard, stored.map(|(_, record)| record), dated, &checker.bucket);
            }
        }
    }

    fn check_records<'a>(
        &self,
        shard: ShardId,
        records: impl Iterator<Item = &'a ClosedGeneration>,
        began: Time,
        objects: &MemoryBucket,
    ) {
        let archive = Archive::new(objects.clone(), Default::default());
        let head = |name| archive.head(name).now_or_never().expect("memory answers").ok();
        for record in records.filter(|record| record.lost.is_empty()) {
            probe::reached("scrub: a round ends");
            // A deposed owner's records may have expired.
            let Some(own) = record.archive_name(shard).and_then(head) else { continue };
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
    record.ledgers.retain(|ledger, _| {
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
