//! One step of a shard's [scrub](ledger::scrub). Its state is the object `CLUSTER/scrubs/SHARD`.

use std::time::Duration;

use ledger::archive::Name;
use ledger::scrub::{Progress, Round, State, Step};
use ledger::{ClosedGeneration, ClusterId, GenerationId, Ranges, ShardId, WallTime};
use probe::Bug;

use crate::archive::Archive;
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::object;
use crate::verify::unless_damaged;

/// A step ends once it has read this much, where a generation counts for no less than a part of that.
const STEP_BYTES: u64 = 64 << 20;
const STEP_GENERATIONS: u64 = if probe::ENABLED { 2 } else { 64 };
/// A round is planned to take this part of its time, so that it can make up for an outage.
const PLANNED_SHARE: f64 = 0.9;
/// A new owner repeats at most this part of a round.
const SAVES_PER_ROUND: u32 = 720;
/// A restore point may be from before the last round's end.
const ROUNDS_KEPT: usize = 2;

/// How far the scrub has got of the shard whose open generation this is. One that cannot be read vouches for nothing.
pub async fn state(
    bucket: &impl Bucket,
    home: ClusterId,
    shard: ShardId,
    open: GenerationId,
) -> Result<State> {
    let found = unless_damaged(object::read::<State>(bucket, &name(home, shard)).await)?.ok().flatten();
    // A restore or a rebuild may have brought back records that those rounds did not have.
    let fresh = State { skips: open.skips(), ..State::default() };
    Ok(found.filter(|state| state.skips == fresh.skips).unwrap_or(fresh))
}

fn name(home: ClusterId, shard: ShardId) -> String {
    format!("{home}/scrubs/{shard}")
}

impl<B: Bucket> Archive<B> {
    pub(crate) async fn scrub(&self, step: &Step) -> Result<Progress> {
        let (mut state, mut saved_at) = match &step.earlier {
            Some(earlier) if earlier.state.skips == step.open.skips() => {
                (earlier.state.clone(), earlier.saved_at)
            }
            _ => (state(&self.bucket, step.home, step.shard, step.open).await?, step.now),
        };
        // What a clock that was fast has dated would seem fresh for too long.
        state.rounds.retain(|round| round.ended_at <= step.now);
        state.under_way.take_if(|(began_at, _)| step.now < *began_at);
        let (before, mut finding) = (state.clone(), None);
        if due_at(&state, step) <= step.now || state.damaged.is_some() {
            let (began_at, mut last) = state.under_way.unwrap_or((step.owned_at(), GenerationId(0)));
            let damage = self.read_on(step, &mut last).await?;
            (state.damaged, finding) = damage.map(|(at, error)| (at, error.to_string())).unzip();
            state.under_way = Some((began_at, last));
            if state.damaged.is_none() && step.records.last().is_none_or(|newest| newest.last() <= last) {
                state.under_way = None;
                state.rounds.push(Round { began_at, ended_at: step.now });
                state.rounds.drain(..state.rounds.len().saturating_sub(ROUNDS_KEPT));
            }
        }
        let is_news = (&state.rounds, state.damaged) != (&before.rounds, before.damaged)
            || state.under_way.is_some() != before.under_way.is_some();
        // A deposed owner may have written over a finding.
        let may_differ = state != before || state.damaged.is_some();
        if is_news || (may_differ && after(saved_at, step.round / SAVES_PER_ROUND) <= step.now) {
            let name = name(step.home, step.shard);
            self.bucket.put(&name, object::encode(&name, &state)).await?;
            saved_at = step.now;
        }
        Ok(Progress { due_at: due_at(&state, step), state, saved_at, finding })
    }

    /// Reads a step's worth of the generations after the `last`, and moves that on. Returns the first that is damaged.
    async fn read_on(&self, step: &Step, last: &mut GenerationId) -> Result<Option<(GenerationId, Error)>> {
        let mut bytes = 0;
        for record in step.records.iter().filter({
            let from = *last;
            move |record| record.last() > from
        }) {
            let name = record.archive_name(step.shard).expect("only what is archived is scrubbed");
            let is_begun = *record.stands_for().start() <= *last;
            let mut parts = if is_begun && name.is_index { Vec::new() } else { vec![name] };
            if name.is_index && !(is_begun && probe::planted(Bug::ScrubSkipsWhatWasMerged)) {
                match unless_damaged(self.cached_head(name).await)? {
                    Ok(head) => parts.extend(head.originals.iter().filter(|original| original.last > *last)),
                    // The head may be back at the next request, but nothing that it leads to would have been read.
                    Err(error) if record.lacking(&Ranges::new()).next().is_some() => {
                        return Ok(Some((record.id, error)));
                    }
                    Err(_) => parts.clear(),
                }
            }
            for part in parts {
                if bytes >= STEP_BYTES {
                    return Ok(None);
                }
                match self.check_part(name, record, part).await {
                    Err(error) if error.is_damage() => return Ok(Some((part.key.generation, error))),
                    outcome => outcome?,
                }
                if !part.is_index {
                    *last = part.last;
                    bytes += (record.bytes() / record.originals()).max(STEP_BYTES / STEP_GENERATIONS);
                }
            }
            *last = record.last();
        }
        Ok(None)
    }

    /// Fails if the generation at which a scrub has stopped is among these records, and is still damaged.
    pub async fn check_again(
        &self,
        shard: ShardId,
        records: &[ClosedGeneration],
        damaged: GenerationId,
    ) -> Result<()> {
        for (record, name) in records.iter().filter_map(|record| Some((record, record.archive_name(shard)?)))
        {
            let mut parts = vec![name];
            // A volume that was merged on the disks has a later number than those that it stands for.
            if name.is_index && *record.stands_for().start() <= damaged && damaged < record.id {
                parts.extend(self.head(name).await?.originals);
            }
            if let Some(&part) = parts.iter().find(|part: &&Name| part.key.generation == damaged) {
                self.check_part(name, record, part).await?;
            }
        }
        Ok(())
    }
}

/// When the next step should be taken.
fn due_at(state: &State, step: &Step) -> WallTime {
    let Some((began_at, last)) = state.under_way else {
        return state.rounds.last().map_or(step.now, |round| after(round.began_at, step.round));
    };
    let (mut done, mut all) = (0.0, 0.0);
    for record in &step.records {
        // A volume's generations are taken to be evenly spaced.
        let (first, end) = (record.stands_for().start().0, record.last().0 + 1);
        let share = ((last.0 + 1).clamp(first, end) - first) as f64 / (end - first) as f64;
        done += share * record.originals() as f64;
        all += record.originals() as f64;
    }
    after(began_at, step.round.mul_f64(PLANNED_SHARE * done / f64::max(all, 1.0)))
}

fn after(time: WallTime, wait: Duration) -> WallTime {
    WallTime(time.0.saturating_add(wait.as_millis() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_scrub() {
        let mut golden = golden::Golden::new(formats::BACKUP, "scrub");
        golden.heading("How far a shard's scrub has got");
        golden.binary::<State>(
            |fields| object::encode("name", fields).into(),
            |bytes| object::decode("name", bytes).unwrap(),
        );
        golden.check();
    }
}
