//! What a member says of itself over HTTP: to operators, and to the other members.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use transport::status::axum::routing::get;
use transport::status::{Metrics, Router, Status};

use crate::absence::{self, Absence, Names};
use crate::admission::Disk;
use crate::release::Release;
use crate::{Config, origin, wal};

pub const REPORT_PATH: &str = "/member";
/// While the term that is vouched for lasts, only readiness needs a read that goes to a quorum. Each wakes every member.
pub const PROVE_QUORUM_EVERY: Duration = Duration::from_secs(3);
/// Twice the time between two proofs.
const PROOF_LASTS: Duration = PROVE_QUORUM_EVERY.saturating_mul(2);

/// The answer to `GET /member`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub client_url: String,
    pub peer_url: String,
    /// The etcd process, from the moment it is admitted.
    pub pid: Option<u32>,
    pub(super) disk: Disk,
    /// The cluster whose metadata its directory holds, once it has served it.
    pub(super) cluster: Option<String>,
    pub(super) is_unbroken: bool,
    pub(super) leader: bool,
    /// It is ready, and nothing of its own stalls it.
    pub(super) is_serving: bool,
    /// The release of etcd that its data is of. That rises once every member runs a later one.
    pub release: Option<Release>,
    /// It was started with `--upgrade`, and has nothing left to do.
    pub is_upgraded: bool,
    /// The members that it knows to have no write that the others lack.
    #[serde(default)]
    pub outlived: Names,
    /// The cluster that its directory held before a rebuild or a restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) former_cluster: Option<String>,
    /// The highest level that its build knows. Release 0.1.0 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) level: Option<u32>,
}

pub struct State {
    pub config: Config,
    pub absence: Mutex<Absence>,
    facts: Mutex<Facts>,
    others: Mutex<BTreeMap<String, String>>,
}

#[derive(Clone, Default)]
pub struct Facts {
    pub pid: Option<u32>,
    /// etcd has refused to run on this disk.
    pub unusable: bool,
    /// Its etcd joined a store that had kept running, or a roll call has begun since it started.
    pub is_unbroken: bool,
    pub waiting_for: Option<String>,
    /// When a read last went through a quorum.
    pub proven_at: Option<Instant>,
    pub leader: bool,
    pub is_defragmenting: bool,
    /// A certificate has been revoked, and this run of etcd may still have its connections.
    pub has_uncut_connections: bool,
    pub is_upgraded: bool,
    /// The newest release that the other members' data was of, when this one was admitted.
    pub others_release: Option<Release>,
    /// The lowest level that any of the other members' builds knew then.
    pub others_level: Option<u32>,
    pub database_bytes: u64,
    pub used_bytes: u64,
    pub revision: u64,
}

impl Facts {
    /// A member that was paused may have been removed meanwhile, so its last proof counts only for a while.
    fn readiness(&self, now: Instant) -> Result<(), String> {
        let is_proven = self.proven_at.is_some_and(|at| now.saturating_duration_since(at) < PROOF_LASTS);
        let obstacle = self.waiting_for.as_deref().or((!is_proven).then_some("a quorum"));
        obstacle.map_or(Ok(()), |what| Err(format!("waiting for {what}")))
    }
}

impl State {
    pub fn new(config: Config, others: BTreeMap<String, String>) -> Arc<Self> {
        let facts = Facts { waiting_for: Some("its start".into()), ..Facts::default() };
        Arc::new(Self {
            config,
            absence: Mutex::default(),
            facts: Mutex::new(facts),
            others: Mutex::new(others),
        })
    }

    /// The other members' names, with the URLs at which they are [called now](crate::moves).
    pub fn others(&self) -> BTreeMap<String, String> {
        self.others.lock().expect("a panic ends the process").clone()
    }

    pub fn call_at(&self, name: &str, url: String) {
        self.others.lock().expect("a panic ends the process").insert(name.into(), url);
    }

    pub fn facts(&self) -> MutexGuard<'_, Facts> {
        self.facts.lock().expect("a panic ends the process")
    }

    fn absence(&self) -> Absence {
        self.absence.lock().expect("a panic ends the process").clone()
    }

    pub async fn report(self: Arc<Self>) -> Report {
        let dir = self.config.etcd_dir();
        let end = tokio::task::spawn_blocking(move || wal::log_end(&dir)).await;
        let release = Release::of_data(&self.config.etcd_dir());
        let (cluster, former_cluster) = (origin::cluster(&self.config), origin::former_cluster(&self.config));
        let (config, facts) = (&self.config, self.facts());
        Report {
            name: config.name.clone(),
            client_url: config.advertised(config.listen),
            peer_url: config.peer_url(),
            pid: facts.pid,
            is_unbroken: facts.pid.is_some() && facts.is_unbroken,
            leader: facts.leader,
            is_serving: facts.waiting_for.is_none() && !facts.is_defragmenting,
            release,
            is_upgraded: facts.is_upgraded,
            outlived: self.absence().outlived(Instant::now()),
            cluster,
            former_cluster,
            level: Some(ledger::Level::NEWEST.number()),
            disk: match end {
                Ok(Ok(end)) if !facts.unusable => Disk::ending_at(end),
                _ => Disk::Unusable,
            },
        }
    }

    pub fn router(self: Arc<Self>) -> Router {
        let state = self.clone();
        let silent = async move || {
            let pid = state.facts().pid;
            transport::json::encode(&pid.map(|_| state.absence().silent))
        };
        transport::status::router(self.clone())
            .route(absence::PATH, get(silent))
            .route(REPORT_PATH, get(move || async { transport::json::encode(&self.report().await) }))
    }
}

impl Status for State {
    fn ready(&self) -> Result<(), String> {
        self.facts().readiness(Instant::now())
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let facts = self.facts();
        metrics.gauge("meta_admitted", "Whether etcd has been let start", facts.pid.is_some().into());
        metrics.gauge(
            "meta_ready",
            "Whether it serves linearizable reads",
            facts.readiness(Instant::now()).is_ok().into(),
        );
        let help = "Whether it must be restarted to close the connections of a revoked certificate";
        metrics.gauge("meta_needs_restart", help, facts.has_uncut_connections.into());
        metrics.gauge("meta_leader", "Whether it leads", facts.leader.into());
        metrics.gauge("meta_database_bytes", "The size of etcd's database", facts.database_bytes);
        metrics.gauge("meta_database_used_bytes", "How much of that is in use", facts.used_bytes);
        metrics.gauge("meta_revision", "The store's revision", facts.revision);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_wakes_from_a_pause_is_not_ready_until_it_has_reached_a_quorum() {
        let paused = Instant::now();
        let facts = Facts { proven_at: Some(paused), ..Facts::default() };
        assert!(facts.readiness(paused).is_ok() && facts.readiness(paused + PROOF_LASTS).is_err());
    }
}
