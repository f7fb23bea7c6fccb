//! The broker as the control thread sees it: the lanes' reports, and its own place in the metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lane::LaneStats;
use ledger::{ClusterSettings, Incarnation, NodeName};
use records::Change;
use transport::status::axum::http::StatusCode;
use transport::status::axum::routing::get;
use transport::status::{Metrics, Router, Status};

use crate::handle::{LaneHandle, Report};
use crate::vantage::{self, Vantage};

pub struct Overview {
    name: NodeName,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Empty until etcd has answered.
    lanes: Vec<LaneHandle>,
    incarnation: Option<Incarnation>,
    ack_quorum: usize,
    following: bool,
    registered: bool,
    leaving: bool,
    is_doubted: bool,
    /// The other brokers that could take this one's shards, each with the origin of its HTTP port.
    heirs: BTreeMap<NodeName, String>,
    /// The other brokers that stand aside, or are stopping.
    leavers: BTreeSet<NodeName>,
}

impl Overview {
    pub fn new(name: NodeName) -> Self {
        Self { name, state: Mutex::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    pub fn started(&self, incarnation: Incarnation, settings: ClusterSettings, lanes: Vec<LaneHandle>) {
        let mut state = self.state();
        state.lanes = lanes;
        state.incarnation = Some(incarnation);
        state.ack_quorum = settings.replication.ack_quorum();
    }

    pub fn observe(&self, changes: &[Change]) {
        let mut state = self.state();
        for change in changes {
            match change {
                Change::Following(following) => state.following = *following,
                Change::Broker(name, record) if *name == self.name => {
                    state.registered = record.as_ref().map(|record| record.incarnation) == state.incarnation;
                }
                Change::Broker(name, Some(record)) if !record.leaving => {
                    state.heirs.insert(name.clone(), format!("http://{}:{}", record.host, record.http_port));
                    state.leavers.remove(name);
                }
                Change::Broker(name, Some(_)) => {
                    state.heirs.remove(name);
                    state.leavers.insert(name.clone());
                }
                Change::Broker(name, None) => {
                    state.heirs.remove(name);
                    state.leavers.remove(name);
                }
                _ => {}
            }
        }
    }

    pub fn set_leaving(&self) {
        self.state().leaving = true;
    }

    pub fn has_heir(&self) -> bool {
        let state = self.state();
        state.following && !state.heirs.is_empty()
    }

    /// Where to ask the heirs whether they are ready, if some lane is linked to too few storage nodes for a write.
    pub fn heirs_if_cut_off(&self) -> Vec<String> {
        let state = self.state();
        let is_cut_off =
            state.lanes.iter().any(|lane| lane.report().lane.storage_nodes_up < state.ack_quorum);
        state.heirs.values().filter(|_| is_cut_off).map(|origin| format!("{origin}/ready")).collect()
    }

    pub fn heirs(&self) -> Vec<(NodeName, String)> {
        self.state().heirs.clone().into_iter().collect()
    }

    /// Whether half of the brokers take shards without this one. Of several that have stood aside at once, the first by name
    /// may stay so.
    pub fn can_be_spared(&self, is_aside: bool) -> bool {
        let state = self.state();
        state.leavers.iter().filter(|name| !is_aside || **name < self.name).count() < state.heirs.len()
    }

    pub fn ping_clients(&self) {
        self.state().lanes.iter().for_each(|lane| lane.send(vec![lane::Input::Doubted]));
    }

    /// The storage nodes that are out of reach, and without which some read cannot go on.
    pub fn awaited_nodes(&self) -> BTreeSet<NodeName> {
        self.reports().into_iter().flat_map(|report| report.lane.storage_nodes_awaited).collect()
    }

    pub fn set_doubted(&self, is_doubted: bool) {
        self.state().is_doubted = is_doubted;
    }

    /// `None` while this broker is not ready.
    pub fn vantage(&self) -> Option<Vantage> {
        self.ready().ok()?;
        let reports = self.reports();
        let lanes = || reports.iter().map(|report| &report.lane);
        let unread = reports.iter().any(|it| it.sockets.throttled_clients > 0).then_some(Duration::ZERO);
        Some(Vantage {
            name: self.name.clone(),
            client_heard: lanes().filter_map(|lane| lane.client_heard).chain(unread).min(),
            referred_to: lanes().flat_map(|lane| &lane.referred_to).cloned().collect(),
            is_doubted: self.state().is_doubted,
            storage_nodes_down: lanes().flat_map(|lane| &lane.storage_nodes_down).cloned().collect(),
        })
    }

    /// The routes at which the broker says how it is.
    pub fn router(self: &Arc<Self>) -> Router {
        let overview = Arc::clone(self);
        let answer = async move || {
            let json = |vantage| serde_json::to_string(&vantage).expect("it has only plain fields");
            overview.vantage().map(json).ok_or(StatusCode::SERVICE_UNAVAILABLE)
        };
        transport::status::router(self.clone()).route(vantage::PATH, get(answer))
    }

    pub fn has_hung_lane(&self) -> bool {
        self.state().lanes.iter().any(LaneHandle::is_hung)
    }

    pub fn owned_shards(&self) -> usize {
        self.reports().iter().map(|report| report.lane.owned_shards).sum()
    }

    pub fn has_unreported_queues(&self) -> bool {
        self.reports().iter().any(|report| report.lane.unreported_queues > 0)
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
    /// A broker is unready only for faults of its own. A shard that waits for storage nodes or for an operator
    /// would wait on any broker, and making its owner unready would take healthy brokers out of service.
    fn ready(&self) -> Result<(), String> {
        let state = self.state();
        let linked = state.lanes.iter().map(|lane| lane.report().lane.storage_nodes_up).min().unwrap_or(0);
        let obstacle = if state.leaving {
            "stopping".into()
        } else if let Some(reason) = state.lanes.iter().find_map(|lane| lane.report().lane.unreadable) {
            format!("this build could not read a shard. When it tried, {reason}")
        } else if !state.following {
            "waiting for etcd".into()
        } else if state.lanes.iter().any(LaneHandle::is_hung) {
            "a lane hangs".into()
        } else if !state.registered {
            "not registered in etcd".into()
        } else if linked < state.ack_quorum {
            let refusal = state.lanes.iter().find_map(|lane| lane.report().lane.refusal);
            let cause = refusal.map(|refusal| format!(": {refusal}")).unwrap_or_default();
            format!("linked to {linked} storage nodes, and a write needs {}{cause}", state.ack_quorum)
        } else {
            return Ok(());
        };
        Err(obstacle)
    }

    fn metrics(&self, metrics: &mut Metrics) {
        metrics.gauge("broker_ready", "Whether /ready answers 200", self.ready().is_ok().into());
        crate::metrics::export(&self.reports(), metrics);
    }

    fn metrics_by_name(&self, metrics: &mut Metrics) {
        crate::backlog_metrics::export(&web_console::Lanes::stats(self), metrics);
    }
}

#[cfg(test)]
mod tests {
    use ledger::BrokerRecord;

    use super::*;

    #[test]
    fn a_broker_can_be_spared_only_while_half_of_all_take_shards() {
        let overview = Overview::new("b".into());
        let hear = |name: &str, leaving: Option<bool>| {
            let (incarnation, host, build) = (Incarnation(1), "".into(), "".into());
            let record = |leaving| BrokerRecord {
                incarnation,
                host,
                port: 1,
                lanes: 1,
                http_port: 2,
                leaving,
                build,
                rack: None,
            };
            overview.observe(&[Change::Broker(name.into(), leaving.map(record))]);
            [false, true].map(|is_aside| overview.can_be_spared(is_aside))
        };
        assert_eq!(hear("a", Some(false)), [true, true]);
        assert_eq!(hear("c", Some(true)), [false, true], "c returns, if both have stood aside at once");
        assert_eq!(hear("a", Some(true)), [false, false]);
        assert_eq!(hear("c", Some(false)), [false, false]);
        assert_eq!(hear("a", None), [true, true]);
    }
}
