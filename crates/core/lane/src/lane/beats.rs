//! A lane's part in a [beat](crate::beat).

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use ledger::log::Log;
use ledger::{Epoch, Key, ShardId, WallTime};

use super::Lane;
use crate::beat::{Cuts, Hold, Step};
use crate::port::Protocol;

/// The first tick after this long gives up a beat whose keeper has died, or waits for a slow broker.
const HOLD_MAX: Duration = Duration::from_millis(250);

impl Lane {
    /// The answers to [`Input::Beat`](crate::Input::Beat), in order.
    pub fn beat_answers(&mut self) -> impl Iterator<Item = Cuts> {
        self.beats.answers.drain(..)
    }

    pub(super) fn on_beat(&mut self, step: Step, out: &mut impl Protocol) {
        let mut answer = Cuts::default();
        match step {
            Step::Prepare => {}
            Step::Hold(beat) => {
                self.end_hold(out);
                let mut served = Vec::new();
                // A shard that cannot load its state has a log all the same, and must not hold up the others' backup.
                for owned in self.shards.table.iter_mut() {
                    if let Some(open) = owned.open_mut() {
                        if !probe::planted(probe::Bug::BeatHoldsNothing) {
                            open.topics.hold_commits();
                        }
                        served.push((owned.id, owned.epoch()));
                    }
                }
                let until = self.cluster.env.now.time + HOLD_MAX;
                self.beats.hold = Some(Hold { beat, until, served, letters: Vec::new() });
            }
            Step::Cut(beat) => {
                if let Some(hold) = self.beats.hold.as_mut().filter(|hold| hold.beat == beat) {
                    let served = mem::take(&mut hold.served);
                    answer = self.cut(served);
                    self.beats.last_cut = Some((beat, self.cluster.env.sent_mark()));
                    self.end_hold(out);
                }
            }
            Step::Far(beat) => {
                let env = &self.cluster.env;
                let last_cut =
                    self.beats.last_cut.filter(|&(last, _)| last == beat && env.far_rack.is_some());
                if last_cut.is_some_and(|(_, mark)| env.has_far_rack_answered(mark)) {
                    let logs =
                        self.shards.table.iter_mut().filter_map(|it| Some((it.id, &it.open_mut()?.log)));
                    answer.first_not_far.extend(logs.map(|(shard, log)| (shard, log.first_not_far(env))));
                }
            }
        }
        self.beats.answers.push(answer);
    }

    pub(super) fn on_enclosed(&mut self, counts: &BTreeMap<Key, u64>) {
        for open in self.shards.table.iter_mut().filter_map(|owned| owned.open_mut()) {
            open.log.on_enclosed(counts, &mut self.cluster.env);
        }
    }

    pub(super) fn seal(&mut self, is_sealed: bool) {
        self.beats.is_sealed = is_sealed;
        for open in self.shards.table.iter_mut().filter_map(|owned| owned.open_mut()).filter(|_| !is_sealed) {
            open.log.set_handing_over(false);
        }
        self.shards.shared.hang_up.extend(self.shards.routes.open_clients().filter(|_| is_sealed));
    }

    pub(super) fn on_mandate(&mut self, until: WallTime) {
        self.cluster.has_news |= self.cluster.lacks_mandate();
        self.cluster.mandate = Some(until);
    }

    #[inline]
    pub(super) fn obey_mandate(&mut self) {
        if self.cluster.lacks_mandate() {
            self.shards.shared.hang_up.extend(self.shards.routes.open_clients());
        }
    }

    fn cut(&mut self, served: Vec<(ShardId, Option<Epoch>)>) -> Cuts {
        let mut cuts = Cuts::default();
        for (shard, epoch) in served {
            let owned = self.shards.table.get_mut(shard).filter(|owned| owned.epoch() == epoch);
            let Some(open) = owned.and_then(|owned| owned.open_mut()) else { continue };
            open.log.set_handing_over(self.beats.is_sealed);
            let Some(cut) = open.log.cut(&self.cluster.env) else { continue };
            cuts.enclosures.extend(open.log.enclosure().filter(|_| !cut.ends.is_empty()));
            cuts.transactions_below = cuts.transactions_below.max(open.topics.transactions_below());
            if self.beats.is_sealed && !cut.ends.is_empty() {
                open.log.request_roll();
            }
            if self.beats.is_sealed {
                self.shards.table.touch(shard);
            }
            cuts.shards.push(cut);
        }
        cuts
    }

    pub(super) fn end_overdue_hold(&mut self, out: &mut impl Protocol) {
        if self.beats.hold.as_ref().is_some_and(|hold| hold.until <= self.cluster.env.now.time) {
            probe::reached("backup: a lane gives up a beat");
            self.end_hold(out);
        }
    }

    fn end_hold(&mut self, out: &mut impl Protocol) {
        let waiting: Vec<_> = self
            .shards
            .table
            .iter_mut()
            .filter_map(|owned| owned.open_mut()?.topics.resume_commits().then_some(owned.id))
            .collect();
        for shard in waiting {
            self.shards.table.touch(shard);
        }
        for letter in self.beats.hold.take().map(|hold| hold.letters).unwrap_or_default() {
            self.open_letter(letter, out);
        }
    }
}
