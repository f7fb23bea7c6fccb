//! The one loop that makes a node hold what the records assign to it, and nothing else.
//!
//! It compares each closed generation that names the node with the node's own index, pulls what is missing from the
//! other holders, and drops what is not its own. That covers hole filling, catch-up, scrubbing, re-replication,
//! draining, [merging](ledger::volume) and deletion. The rules are in [`ledger::reconcile`].
//!
//! Each generation has at most one question to the metadata store and one piece of disk work under way. So a drop can
//! never overtake the survey on the strength of which a node reports that it holds a seat.

mod catch_up;
mod context;
mod generation;
mod interface;
mod pace;
mod pages;
mod pull;
mod questions;
mod roll_call;
mod scans;
mod scrub;
mod stealing;
mod sweep;
mod tuning;
mod work;

use std::time::Duration;

use ledger::reconcile::{Answer, GenerationStatus, News, Roster};
use ledger::{Replication, RollCallId, Seat, StorageState, Time};
use rand::SeedableRng;

use self::context::Context;
pub use self::interface::{Input, Output, Progress};
pub use self::tuning::{PULL_TIMEOUT, Tuning};
use crate::{Maintenance, MaintenanceResult};

/// One node's repair, as a state machine. It hands each input to the part that waits for it.
#[derive(Debug)]
pub struct Reconciler {
    cx: Context,
    roster_changed: bool,
    questions: questions::Questions,
    scheduler: work::Scheduler,
    stealing: stealing::Stealing,
    sweeper: sweep::Sweeper,
    attendance: roll_call::Attendance,
    scrubber: scrub::Scrubber,
    catch_up: catch_up::CatchUp,
    deadline: Time,
}

impl Reconciler {
    /// It knows of no generation yet. The first [`Self::flush`] lists the disk and asks the metadata store.
    pub fn new(me: Seat, replication: Replication, tuning: Tuning) -> Self {
        let cx = Context {
            now: Time::default(),
            rng: SeedableRng::seed_from_u64(me.incarnation.0),
            me,
            replication,
            tuning,
            roster: Roster::new(Duration::from_secs(tuning.repair_after_seconds)),
            read_times: Default::default(),
            generations: Default::default(),
            listed_ledgers: 0,
            unread: Default::default(),
            to_ask: Default::default(),
            to_work: Default::default(),
            may_have_repairs: false,
            counts: Progress::default(),
            outputs: Vec::new(),
        };
        Self {
            cx,
            roster_changed: false,
            questions: Default::default(),
            scheduler: Default::default(),
            stealing: Default::default(),
            sweeper: Default::default(),
            attendance: roll_call::Attendance::new(),
            scrubber: Default::default(),
            catch_up: Default::default(),
            deadline: Time::default(),
        }
    }

    /// Takes one input. Call [`Self::flush`] after any number of them.
    pub fn handle(&mut self, now: Time, input: Input) {
        self.cx.now = now;
        match input {
            Input::News(news) => self.on_news(news),
            Input::Answer(answer) => self.on_answer(answer),
            Input::Maintenance(Some(key), result) => {
                self.scheduler.on_result(key, result, &mut self.scrubber, &mut self.sweeper, &mut self.cx);
            }
            Input::Maintenance(None, result) => self.on_node_result(result),
            Input::Read(results) => self.scheduler.on_read(results, &mut self.cx),
            Input::Scanned(answer) => self.scheduler.on_scanned(answer, &mut self.cx),
            Input::Unreachable(node) => self.scheduler.on_unreachable(&node),
        }
    }

    /// Starts whatever can start, and returns what the driver must do. Call it again by [`Self::deadline`].
    pub fn flush(&mut self, now: Time) -> impl Iterator<Item = Output> + use<> {
        let cx = &mut self.cx;
        cx.now = now;
        self.roster_changed |= cx.roster.tick(now);
        if std::mem::take(&mut self.roster_changed) {
            // Any plan or priority may be out of date, and a source that was missed may be back.
            self.scheduler.queues = Default::default();
            cx.may_have_repairs = true;
            for (&key, state) in &mut cx.generations {
                state.retry_at = Time::default();
                state.is_next_pull = false;
                cx.to_ask.insert(key);
                cx.to_work.insert(key);
            }
        }
        let deadlines = [
            cx.roster.deadline(),
            self.attendance.poll(cx),
            self.sweeper.poll(cx),
            self.catch_up.poll(cx),
            self.scrubber.poll(cx),
            self.stealing.poll(cx),
            self.scheduler.advance_pulls(cx),
            // Records are read faster than the disk deals with them, above all at a start.
            if cx.record_bytes() > cx.tuning.record_bytes && self.scheduler.has_waiting_tasks() {
                now + cx.tuning.retry()
            } else {
                self.questions.poll(cx)
            },
            self.scheduler.poll(cx),
        ];
        self.deadline = deadlines.into_iter().min().unwrap_or(Time::NEVER);
        std::mem::take(&mut cx.outputs).into_iter()
    }

    /// When [`Self::flush`] must next be called, if no input comes first.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// The storage nodes as the watch last showed them. The driver finds their addresses here.
    pub fn roster(&self) -> &Roster {
        &self.cx.roster
    }

    /// It walks all the generations, so a driver should not call it for every input.
    pub fn progress(&self) -> Progress {
        let named =
            || self.cx.generations.values().filter(|state| state.closed().is_some_and(|it| !it.is_draft()));
        let behind = || named().filter(|state| state.is_behind(&self.cx.me.holder()));
        let own = self.cx.roster.record(&self.cx.me.node);
        let racks = self.cx.roster.racks();
        Progress {
            caught_up: self.cx.counts.caught_up && self.attendance.signed > Some(RollCallId::NONE),
            is_empty: self.attendance.signed == Some(RollCallId::NONE),
            is_joining: own.is_none_or(|own| !own.standing.is_member && own.state != StorageState::Lost),
            generations: named().count() as u64,
            record_bytes: self.cx.record_bytes(),
            behind: behind().count() as u64,
            stuck: behind().filter(|state| state.failures > 0).count() as u64,
            badly_spread: named().filter(|state| state.is_badly_spread).count() as u64,
            short: named().filter(|state| state.closed().is_some_and(|it| it.seats.contains(&None))).count()
                as u64,
            racks: racks.count() as u64,
            lacks_rack: own.is_some_and(|own| !racks.admits(self.cx.replication, own.rack.as_ref(), [])),
            is_active: own.is_some_and(|own| own.state == StorageState::Active),
            ack_quorum: self.cx.replication.ack_quorum() as u64,
            rack_limit: racks.limit(self.cx.replication).map(|limit| limit as u64),
            foreign: self.cx.generations.values().filter(|state| state.is_foreign).count() as u64,
            ..self.cx.counts
        }
    }

    fn on_news(&mut self, news: News) {
        let cx = &mut self.cx;
        self.roster_changed |= matches!(news, News::Node(..) | News::Presence(..) | News::Following(_));
        self.attendance.on_news(&news, cx);
        match news {
            News::Generation(key, revision) => {
                cx.refresh(key, revision);
                cx.state(key).is_watched = revision.is_some();
            }
            News::RollCall(_) => {}
            News::Level(level) => {
                cx.counts.level.raise_to(level);
                cx.outputs.push(Output::Maintenance(Maintenance::RaiseLevel(level)));
            }
            News::Node(name, record) => cx.roster.set_record(cx.now, name, record),
            News::Presence(name, presence) => cx.roster.set_presence(cx.now, name, presence),
            News::Following(is_following) => {
                self.questions.is_following = is_following;
                for state in cx.generations.values_mut() {
                    // A record that was read while no watch ran may have been deleted without any news.
                    state.is_stale |= is_following && !state.is_watched;
                    // The store may be being restored from a backup, which would make its revisions meaningless.
                    state.named_at = state.named_at.filter(|_| is_following);
                }
            }
        }
    }

    fn on_answer(&mut self, answer: Answer) {
        let cx = &mut self.cx;
        match answer {
            Answer::Census(census) => self.catch_up.on_census(Some(census), cx),
            Answer::Unknown(None) => self.catch_up.on_census(None, cx),
            Answer::Roll(roll) => self.attendance.on_roll(roll, cx),
            Answer::Signed => self.attendance.on_signed(&mut self.sweeper, cx),
            Answer::RollUnknown => self.attendance.on_unknown(cx),
            Answer::Read(key, status @ GenerationStatus { roll_call: Some(roll_call), .. }) => {
                questions::apply(key, status, roll_call, &mut self.attendance, &mut self.sweeper, cx);
                self.questions.finish(key, true, cx);
            }
            Answer::Tried(key) => self.questions.finish(key, false, cx),
            Answer::Read(key, GenerationStatus { roll_call: None, .. }) | Answer::Unknown(Some(key)) => {
                self.questions.paused_until = cx.now + cx.tuning.retry();
                self.questions.finish(key, false, cx);
            }
        }
    }

    /// Takes the result of a task that was about the whole node, and not about one generation.
    fn on_node_result(&mut self, result: MaintenanceResult) {
        match result {
            MaintenanceResult::Listed(on_disk) => self.sweeper.on_listed(on_disk, &mut self.cx),
            MaintenanceResult::Damaged(damaged) => {
                for key in damaged {
                    self.cx.update(key, |state| state.invalidate_survey());
                }
            }
            MaintenanceResult::Noted { notes, watermarks, is_saved } => {
                self.attendance.on_noted(notes, watermarks, is_saved, &mut self.cx)
            }
            // The journal's gaps are forgotten. Until now they would have counted again at the next start.
            MaintenanceResult::Done => {
                tracing::info!("caught up: every generation from before this start is closed and reconciled");
                self.cx.counts.caught_up = true;
            }
            MaintenanceResult::Raised => {}
            MaintenanceResult::Inventory(_) | MaintenanceResult::Full => unreachable!("its task has a key"),
        }
    }
}
