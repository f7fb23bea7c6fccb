//! The check on the scrub: when a round ends, each pack that the shard needs has been fetched since the round began.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use ledger::scrub::{Progress, Step};
use ledger::{ShardId, Time, WallTime};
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
