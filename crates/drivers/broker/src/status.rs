//! The broker as the control thread sees it: the lanes' reports, and its own place in the metadata.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use control::aside::{Aside, Own};
use lane::LaneStats;
use ledger::{ClusterSettings, Level, NodeName, Owner};
use records::Change;
use transport::status::axum::http::StatusCode;
use transport::status::axum::routing::get;
use transport::status::{Metrics, Router, Status};

use crate::Config;
use crate::backup::Station;
use crate::handle::{LaneHandle, REPORT_INTERVAL, Report};

pub const VANTAGE_PATH: &str = "/vantage";

pub struct Overview {
    /// A lane that stands still for this long loses its shards. A load balancer should then send its clients elsewhere.
    silence: Duration,
    is_pinned: bool,
    state: Mutex<State>,
    pub backup: Arc<Station>,
    pub way_home: Arc<crate::home::Way>,
}

#[derive(Default)]
struct State {
    /// Empty until etcd has answered.
    lanes: Vec<LaneHandle>,
    /// `None` until then.
    aside: Option<Aside>,
    /// What keeps it from starting, if that is more than etcd's answer.
    waiting_for: Option<String>,
    leaving: bool,
    /// The cluster's, once it has heard of that.
    level: Option<Level>,
    /// The `host:port` of each broker's HTTP server.
    brokers: BTreeMap<NodeName, String>,
}

impl Overview {
    pub fn new(config: &Config) -> Self {
        let (tuning, _) = config.lane();
        Self {
            silence: tuning.timeouts.silence(),
            is_pinned: !tuning.balance,
            state: Mutex::default(),
            backup: Station::new(config).into(),
            way_home: crate::home::Way::new(config).into(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    pub fn started(&self, me: Owner, settings: ClusterSettings, lanes: Vec<LaneHandle>) {
        let mut state = self.state();
        state.lanes = lanes;
        state.aside = Some(Aside::new(me, settings.replication.ack_quorum()));
    }

    pub fn waiting_for(&self, what: &str) {
        self.state().waiting_for = Some(what.into());
    }

    pub fn observe(&self, changes: &[Change]) {
        self.way_home.observe(changes);
        self.backup.far.iter().for_each(|far| far.observe(changes));
        let mut state = self.state();
        if let Some(aside) = &mut state.aside {
            changes.iter().for_each(|change| aside.observe(change));
        }
        for change in changes {
            match change {
                Change::Broker(name, Some(it)) => {
                    state.brokers.insert(name.clone(), format!("{}:{}", it.host, it.http_port));
                }
                Change::Broker(name, None) => drop(state.brokers.remove(name)),
                Change::Level(level) => state.level = Some(*level),
                _ => {}
            }
        }
    }

    pub fn level(&self) -> Level {
        self.state().level.unwrap_or(Level::ONE)
    }

    /// The `host:port` of the HTTP server of each broker that it has last heard of.
    pub fn brokers(&self) -> Vec<String> {
        self.state().brokers.values().cloned().collect()
    }

    pub fn set_leaving(&self) {
        self.state().leaving = true;
    }

    pub fn has_heir(&self) -> bool {
        self.state().aside.as_ref().is_some_and(Aside::has_heir)
    }

    /// Shows the rules for standing aside how the process stands. `None` until the broker has started.
    pub fn with_aside<T>(&self, judge: impl FnOnce(&mut Aside, &Own) -> T) -> Option<T> {
        let (reports, has_hung_lane) = (self.reports(), self.has_hung_lane());
        let mut state = self.state();
        let own = Own {
            is_pinned: self.is_pinned,
            is_unwell: state.leaving || has_hung_lane,
            is_throttling: reports.iter().any(|report| report.sockets.throttled_clients > 0),
            cpu_times: reports.iter().map(|report| report.cpu_time).collect(),
            lanes: reports.into_iter().map(|report| report.lane).collect(),
        };
        Some(judge(state.aside.as_mut()?, &own))
    }

    pub fn ping_clients(&self) {
        self.state().lanes.iter().for_each(|lane| lane.send(vec![lane::Input::Doubted]));
    }

    /// The routes at which the broker says how it is.
    pub fn router(self: &Arc<Self>) -> Router {
        let overview = Arc::clone(self);
        let answer = async move || {
            let json = |vantage| serde_json::to_string(&vantage).expect("it has only plain fields");
            overview
                .with_aside(|aside, own| aside.vantage(own))
                .flatten()
                .map(json)
                .ok_or(StatusCode::SERVICE_UNAVAILABLE)
        };
        transport::status::router(self.clone()).route(VANTAGE_PATH, get(answer)).merge(self.way_home.router())
    }

    pub fn unbind_still_lanes(&self) {
        self.state().lanes.iter().for_each(LaneHandle::unbind_if_still);
    }

    pub fn has_hung_lane(&self) -> bool {
        self.state().lanes.iter().any(LaneHandle::is_hung)
    }

    /// The index of the lane that has been silent for longest.
    pub fn stillest_lane(&self) -> Option<usize> {
        self.state().lanes.iter().enumerate().max_by_key(|(_, lane)| lane.still_for()).map(|(index, _)| index)
    }

    pub fn is_isolated(&self) -> bool {
        self.with_aside(|aside, own| aside.is_isolated(&own.lanes)).unwrap_or(false)
    }

    pub fn owned_shards(&self) -> usize {
        self.reports().iter().map(|report| report.lane.owned_shards).sum()
    }

    pub fn has_unreported_queues(&self) -> bool {
        self.reports().iter().any(|report| report.lane.unreported_queues > 0)
    }

    /// What keeps the process from serving, or else what `judge` finds in the way of its lanes.
    fn check(&self, judge: fn(&Aside, &[LaneStats]) -> Option<String>) -> Result<(), String> {
        if self.state().leaving {
            return Err("stopping".into());
        }
        if self.state().lanes.iter().any(|lane| lane.still_for() > self.silence + REPORT_INTERVAL) {
            return Err("a lane hangs".into());
        }
        if self.state().aside.as_ref().is_some_and(Aside::is_lagging) {
            return Err("much slower than the other brokers".into());
        }
        if self.way_home.is_cut() {
            return Err("its region is cut off from home, which other brokers still reach".into());
        }
        let obstacle = self.with_aside(|aside, own| judge(aside, &own.lanes));
        let unstarted = || format!("waiting for {}", self.state().waiting_for.as_deref().unwrap_or("etcd"));
        obstacle.ok_or_else(unstarted)?.map_or(Ok(()), Err)
    }

    fn reports(&self) -> Vec<Report> {
        self.state().lanes.iter().map(LaneHandle::report).collect()
    }
}

impl web_console::Lanes for Overview {
    fn stats(&self) -> Vec<LaneStats> {
        self.reports().into_iter().map(|report| report.lane).collect()
    }
}

impl Status for Overview {
    fn ready(&self) -> Result<(), String> {
        self.check(Aside::obstacle)
    }

    fn serving(&self) -> Result<(), String> {
        self.check(Aside::obstacle_besides_etcd)
    }

    fn metrics(&self, metrics: &mut Metrics) {
        metrics.gauge("broker_ready", "Whether /ready answers 200", self.ready().is_ok().into());
        let reports = self.reports();
        metrics.level(reports.iter().map(|report| report.lane.level).min().unwrap_or_default());
        crate::metrics::export(&reports, metrics);
        self.backup.export(metrics);
    }

    fn metrics_by_name(&self, metrics: &mut Metrics) {
        crate::backlog_metrics::export(&web_console::Lanes::stats(self), metrics);
    }
}
