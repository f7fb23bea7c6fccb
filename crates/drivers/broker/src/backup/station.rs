//! What the backup's tasks and routes share within one broker.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use lane::Input;
use lane::beat::{Cuts, Step};
use ledger::{Key, Revision, WallTime};
use transport::Clock;
use transport::status::Metrics;

use super::mandate::Far;
use crate::clock_check::ClockCheck;
use crate::handle::LaneHandle;

#[derive(Default)]
pub struct Station {
    /// Empty until the broker has joined.
    pub lanes: OnceLock<Vec<LaneHandle>>,
    /// Likewise.
    pub clock_check: OnceLock<Arc<ClockCheck>>,
    /// Present if the cluster has a far rack.
    pub far: Option<Far>,
    pub examination_wanted: tokio::sync::Notify,
    state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    /// Those of the last beat, until its keeper fetches them.
    pub cuts: Option<(u64, Cuts)>,
    /// The revision at which a hand-over began, and when the last acks from before it will have been written.
    pub seal: Option<(Revision, Instant)>,
    /// The time of the newest restore point, as the keeper last told it, or else etcd, and when that was first heard.
    pub backed_up: Option<(WallTime, Instant)>,
    /// The same for the newest far point.
    far_point: Option<(WallTime, Instant)>,
    /// When the bucket last answered a look for another site's marker.
    pub bucket_seen_at: Option<Instant>,
    /// The number of the examination of the bucket that is under way, and that of the last with its outcome.
    pub examining: Option<u64>,
    pub examined: Option<(u64, Result<backup::Findings, String>)>,
}

impl Station {
    pub fn new(config: &crate::Config) -> Self {
        Self { far: Far::of(config), ..Self::default() }
    }

    pub fn lanes(&self) -> &[LaneHandle] {
        self.lanes.get().map_or(&[], Vec::as_slice)
    }

    pub fn note_far_point(&self, time: WallTime) {
        self.state().far_point = Some((time, Instant::now()));
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    /// Has every lane take a step. `None` if one has too many unanswered.
    pub async fn step(&self, step: Step) -> Option<Cuts> {
        let answers: Vec<_> = self.lanes.get()?.iter().map(|lane| lane.beat(step)).collect();
        let mut cuts = Cuts::default();
        for answer in answers {
            cuts.add(answer.await.ok()?);
        }
        Some(cuts)
    }

    /// `None` if the broker has not joined yet.
    pub fn tell_enclosed(&self, counts: BTreeMap<Key, u64>) -> Option<()> {
        let counts = Arc::new(counts);
        self.lanes.get()?.iter().for_each(|lane| lane.send(vec![Input::Enclosed(counts.clone())]));
        Some(())
    }

    pub fn note_backed_up(&self, time: WallTime) {
        let backed_up = &mut self.state().backed_up;
        if backed_up.is_none_or(|(known, _)| known != time) {
            *backed_up = Some((time, Instant::now()));
        }
    }

    pub fn export(&self, metrics: &mut Metrics) {
        // A point is no younger than the news of it, whatever its keeper's clock said.
        let age = |(time, heard): (WallTime, Instant)| {
            Duration::from_millis(Clock::start().now().wall.0.saturating_sub(time.0)).max(heard.elapsed())
        };
        let state = self.state();
        let help = "How much would be lost with the whole site; 0 without a bucket";
        metrics.gauge(
            "broker_restore_point_age_seconds",
            help,
            state.backed_up.map_or(0, |it| age(it).as_secs()),
        );
        let newest = [state.far_point, state.backed_up].into_iter().flatten().map(age).min();
        metrics.table(
            "ledgerline_broker_far_point_age_seconds",
            "No more than this would be lost with all racks but the far one; 0 without a `far_rack`",
            [(Arc::default(), newest.filter(|_| self.far.is_some()).map_or(0.0, |age| age.as_secs_f64()))],
        );
    }
}
