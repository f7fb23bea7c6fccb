//! Scheduling the work on the disk: surveys, scrubs, pulls, reclaiming and drops.
//!
//! Pulls have a limit of their own, so that a long repair never holds up the short tasks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ledger::protocol::{ReadId, ReadResult, Scanned};
use ledger::reconcile::gaps;
use ledger::{Key, NodeName, Time};

use super::context::Context;
use super::generation::{Surveyed, Work};
use super::pace::{Pace, ROUND_BYTES_MIN};
use super::pull::{Pull, Step};
use super::scrub::Scrubber;
use super::sweep::Sweeper;
use super::tuning::{PULL_TIMEOUT, PULLS_MAX, time_for};
use crate::{Maintenance, MaintenanceResult};

const TASKS_MAX: usize = 4;
/// Merges are never urgent. They take no room from other pulls, and get the rate of repair divided by this.
const MERGE_RATE_DIVISOR: u64 = 8;
/// A repair target that reaches no source in so many tries leaves the repair to another node.
const RESIGN_AFTER: u32 = 4;

/// The generations that wait for the disk. What one needs is worked out again when it leaves its queue.
#[derive(Debug, Default)]
pub(super) struct Queues {
    tasks: BTreeSet<Key>,
    /// Those with the most copies missing come first.
    pulls: BTreeSet<(Reverse<usize>, Key)>,
    /// Pulls that back off until the given time.
    resting: BTreeSet<(Time, Key)>,
}

/// The work that waits for the disk, and the work that is under way.
#[derive(Debug, Default)]
pub(super) struct Scheduler {
    pub queues: Queues,
    /// How many tasks are running, those of pulls aside.
    tasks: usize,
    pulls: BTreeMap<Key, Pull>,
    pace: Pace,
    /// When the pull of a draft may next ask.
    merge_at: Time,
    reads_sent: u64,
}

impl Scheduler {
    /// Starts as much work as the limits allow. Returns when the next backoff ends.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        while let Some(&(_, key)) = self.queues.resting.first().filter(|&&(until, _)| until <= cx.now) {
            self.queues.resting.pop_first();
            cx.to_work.insert(key);
        }
        while let Some(key) = cx.to_work.pop_first() {
            let Some(work) = next_work(key, cx) else { continue };
            let retry_at = cx.state(key).retry_at;
            match work {
                Work::Pull if cx.now < retry_at => self.queues.resting.insert((retry_at, key)),
                Work::Pull => self.queues.pulls.insert((Reverse(copies_missing(key, cx)), key)),
                Work::Survey | Work::Scrub | Work::Reclaim | Work::Drop => self.queues.tasks.insert(key),
            };
        }
        while self.tasks < TASKS_MAX
            && let Some(key) = self.queues.tasks.pop_first()
        {
            if let Some(work) = next_work(key, cx).filter(|&work| work != Work::Pull) {
                self.tasks += 1;
                begin(key, work, cx);
            }
        }
        while self.pulls.values().filter(|pull| !pull.is_merge()).count() < 2 * PULLS_MAX
            && let Some(&(_, key)) = self.queues.pulls.first()
        {
            if next_work(key, cx) == Some(Work::Pull) {
                // The less urgent ones will wait for it, so they must not take its room.
                let missing = copies_missing(key, cx);
                if self.pulls.keys().filter(|&&other| copies_missing(other, cx) >= missing).count()
                    >= PULLS_MAX
                {
                    break;
                }
                let state = cx.state(key);
                if state.is_abridged {
                    probe::reached("reconcile: a pull waits for its record");
                    state.is_next_pull = true;
                    if state.is_asking || std::mem::replace(&mut state.is_stale, true) {
                        break;
                    }
                    cx.to_ask.insert(key);
                    return cx.now;
                }
                self.pulls.insert(key, Pull::new(key));
                begin(key, Work::Pull, cx);
            }
            self.queues.pulls.pop_first();
        }
        self.queues.resting.first().map_or(Time::NEVER, |&(until, _)| until)
    }

    /// Whether any work but pulls, which may never end, waits for the disk.
    pub fn has_waiting_tasks(&self) -> bool {
        !self.queues.tasks.is_empty()
    }

    pub fn on_result(
        &mut self,
        key: Key,
        result: MaintenanceResult,
        scrubber: &mut Scrubber,
        sweeper: &mut Sweeper,
        cx: &mut Context,
    ) {
        let state = cx.generations.get_mut(&key).expect("a generation is remembered while it has work");
        match (state.work.expect("a task belongs to some work"), result) {
            (Work::Pull, result) => {
                self.on_pull_result(key, result, cx);
                return;
            }
            (work @ (Work::Survey | Work::Scrub), MaintenanceResult::Inventory(held)) => {
                if work == Work::Scrub && std::mem::take(&mut state.is_scrub_due) {
                    let pause = time_for(held.file_bytes, cx.tuning.scrub_bytes_per_second);
                    scrubber.rests_until = Some(cx.now + pause);
                }
                if !state.is_abridged {
                    state.surveyed = state.closed().filter(|_| !state.is_survey_stale).map(|closed| {
                        let share = closed.share_of(&cx.me.holder());
                        let is_complete = gaps(closed, cx.replication, share, &held.ledgers).next().is_none();
                        Surveyed { share, is_complete }
                    });
                } else if held.admits_loss {
                    // Otherwise the last survey stands. Only the whole record can say what is missing.
                    state.invalidate_survey();
                    state.is_stale = true;
                }
            }
            (Work::Drop, _) => cx.counts.dropped += 1,
            (Work::Reclaim, MaintenanceResult::Full) => _ = sweeper.unreclaimed.insert(key),
            (Work::Survey | Work::Scrub | Work::Reclaim, _) => {}
        }
        self.tasks -= 1;
        state.work = None;
        cx.revisit(key);
    }

    fn on_pull_result(&mut self, key: Key, result: MaintenanceResult, cx: &mut Context) {
        let pull = self.pulls.get_mut(&key).expect("the work is a pull");
        if let (MaintenanceResult::Inventory(held), Some(closed)) = (&result, cx.generations[&key].closed()) {
            let share = closed.share_of(&cx.me.holder());
            pull.start(closed, gaps(closed, cx.replication, share, &held.ledgers), cx.counts.level);
        } else if result == MaintenanceResult::Full {
            probe::reached("reconcile: no room for a pull");
            self.end_pull(key, cx);
            cx.state(key).resigns = true;
            // It cannot resign a seat of its own, and each try fetches entries only to throw them away.
            cx.state(key).retry_at = cx.now + cx.tuning.pull_backoff(RESIGN_AFTER);
        } else {
            pull.on_stored();
        }
    }

    pub fn on_read(&mut self, results: Vec<ReadResult>, cx: &mut Context) {
        for result in results {
            if let Some(pull) = self.pulls.values_mut().find(|pull| pull.awaits(result.id)) {
                pull.on_read(result, cx);
            }
        }
    }

    pub fn on_scanned(&mut self, answer: Scanned, cx: &mut Context) {
        if let Some(pull) = self.pulls.get_mut(&answer.key) {
            pull.on_scanned(answer, &mut self.pace, cx);
        }
    }

    pub fn on_unreachable(&mut self, node: &NodeName) {
        for pull in self.pulls.values_mut() {
            pull.give_up_on(node);
        }
    }

    /// Takes each pull as far as it can go, the most urgent first. Returns when to call again.
    pub fn advance_pulls(&mut self, cx: &mut Context) -> Time {
        let mut keys: Vec<_> =
            self.pulls.keys().map(|&key| (Reverse(copies_missing(key, cx)), key)).collect();
        keys.sort();
        // While a pull waits for this disk, a less urgent one would take its share of the disk and of the rate limit.
        // One that waits for a source holds up no other, since that source may be slow for good.
        let (mut most_missing_on_disk, mut deadline) = (0, Time::NEVER);
        for &(Reverse(missing), key) in &keys {
            let is_most_urgent = keys[0].0 == Reverse(missing);
            let ask_at =
                if missing >= most_missing_on_disk { self.pace.next_at(is_most_urgent) } else { Time::NEVER };
            deadline = deadline.min(self.advance_pull(key, ask_at, cx));
            if self.pulls.get(&key).is_some_and(|pull| pull.awaits_disk) {
                most_missing_on_disk = most_missing_on_disk.max(missing);
            }
        }
        deadline
    }

    fn advance_pull(&mut self, key: Key, ask_at: Time, cx: &mut Context) -> Time {
        let pull = self.pulls.get_mut(&key).expect("a listed pull");
        loop {
            let has_share = |closed: &&ledger::ClosedGeneration| !closed.share_of(&cx.me.holder()).is_empty();
            match pull.step(
                cx.now,
                cx.generations[&key].closed().filter(has_share),
                &mut self.pace,
                cx.tuning.pull_bytes,
            ) {
                Step::Wait(until) => return until,
                Step::Store(entries) => {
                    cx.counts.pulled_bytes += ledger::payload_bytes(&entries);
                    cx.start(storing(key, entries, cx));
                }
                Step::Ask(_) if cx.now < ask_at => return ask_at,
                Step::Ask(closed) if closed.is_draft() && cx.now < self.merge_at => return self.merge_at,
                Step::Ask(closed) => {
                    // IDs count on from a random number, so an answer meant for an earlier run matches no read.
                    let next_id = || {
                        self.reads_sent += 1;
                        ReadId(cx.me.incarnation.0.wrapping_add(self.reads_sent))
                    };
                    let round_bytes = if closed.is_draft() { ROUND_BYTES_MIN } else { self.pace.round_bytes };
                    let (questions, bytes) =
                        pull.ask(closed, round_bytes.min(cx.tuning.pull_bytes / 2), cx, next_id);
                    if closed.is_draft() {
                        self.merge_at =
                            cx.now + time_for(bytes, cx.tuning.repair_bytes_per_second / MERGE_RATE_DIVISOR);
                    } else {
                        self.pace.on_asked(bytes, cx.now, cx.tuning.repair_bytes_per_second);
                    }

                    cx.outputs.extend(questions);
                }
                Step::Done => break,
            }
        }
        self.end_pull(key, cx);
        Time::NEVER
    }

    /// Whether the pull got everything is for the next survey to say.
    fn end_pull(&mut self, key: Key, cx: &mut Context) {
        let pull = self.pulls.remove(&key).expect("the work is a pull");
        for source in &pull.unresponsive {
            cx.read_times.entry(source.clone()).or_default().note(PULL_TIMEOUT, cx.now);
        }
        let state = cx.generations.get_mut(&key).expect("a generation is remembered while it has work");
        state.work = None;
        state.surveyed = None;
        state.failures = if pull.missed.is_some() { state.failures + 1 } else { 0 };
        state.retry_at = cx.now + cx.tuning.pull_backoff(state.failures);
        state.resigns = state.failures >= RESIGN_AFTER && (!pull.was_answered || pull.is_merge());
        if let Some((ledger, entry)) = pull.missed.filter(|_| state.failures == RESIGN_AFTER) {
            tracing::warn!("no reachable node has entry {entry} of ledger {ledger} in {key}; still trying");
        }
        // The record may have been deleted meanwhile. Reading it again lets the generation be dropped.
        state.is_stale |= state.record.is_none();
        cx.revisit(key);
    }
}

fn next_work(key: Key, cx: &Context) -> Option<Work> {
    cx.generations.get(&key).filter(|state| state.work.is_none())?.next_work(&cx.me.holder())
}

/// How many of the generation's seats cannot be read on another node, which is how urgent a pull is. A draft's is the least so.
fn copies_missing(key: Key, cx: &Context) -> usize {
    let seats =
        cx.generations[&key].closed().filter(|it| !it.is_draft()).map_or(&[][..], |closed| &closed.seats);
    let others = seats.iter().flatten().filter(|holder| holder.node != cx.me.node);
    seats.len() - others.filter(|holder| cx.roster.is_readable(holder)).count()
}

/// The task says how much of the disk these entries may take.
fn storing(key: Key, entries: Vec<ledger::Entry>, cx: &Context) -> Maintenance {
    if takes_spare_room(key, cx) {
        Maintenance::Adopt(key, entries)
    } else {
        Maintenance::Refill(key, entries)
    }
}

fn takes_spare_room(key: Key, cx: &Context) -> bool {
    cx.generations[&key].closed().is_some_and(|closed| {
        let mut mine = closed.repairs.iter().filter(|repair| repair.target.node == cx.me.node);
        closed.is_draft() || mine.any(|repair| closed.takes_spare_room(repair))
    })
}

fn begin(key: Key, work: Work, cx: &mut Context) {
    let state = cx.state(key);
    state.work = Some(work);
    state.is_survey_stale = false;
    state.is_new_target = false;
    state.is_next_pull = false;
    let task = match work {
        Work::Survey | Work::Pull => Maintenance::Survey(key),
        Work::Scrub => Maintenance::Scrub(key),
        Work::Reclaim => {
            let keep: Vec<_> = state.closed().expect("it has a record").ledgers.ids().collect();
            state.ledgers_kept = Some(keep.len());
            Maintenance::Reclaim(key, keep)
        }
        Work::Drop => {
            // All that was known about the data is about to be false, whatever a later read of the record says.
            let successor = state.droppable_for.take().expect("it may be dropped");
            state.surveyed = None;
            state.ledgers_kept = None;
            state.is_on_disk = false;
            Maintenance::Drop { key, successor }
        }
    };
    cx.start(task);
}
