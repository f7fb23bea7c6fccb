//! How the admin API, on its own thread, reaches the lanes.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use ledger::BrokerRecord;
use metadata::catalogue::Service;
use records::Change;
use tokio::sync::oneshot;
use topics::admin::{Outcome, Request, RequestId};
use transport::status::Status;

use crate::Config;
use crate::gateways::Gateways;
use crate::handle::LaneHandle;

pub struct Desk {
    status: Arc<dyn Status>,
    pub gateways: Arc<Gateways>,
    /// Empty until etcd has answered.
    started: OnceLock<(Service, Vec<LaneHandle>)>,
    requests: AtomicU64,
    config: Config,
    pauses: admin_api::Pauses,
    /// The namespaces of which the lanes have been told that they require encryption.
    encrypted: Mutex<BTreeSet<String>>,
    sharding: Mutex<Option<records::Sharding>>,
    /// The revision of the newest change of limits that they have been told of, and since when.
    limits_heard: Mutex<(u64, Instant)>,
}

impl Desk {
    pub fn new(status: Arc<dyn Status>, config: &Config) -> Self {
        Self {
            status,
            gateways: Arc::default(),
            started: OnceLock::new(),
            requests: AtomicU64::new(0),
            config: config.clone(),
            pauses: admin_api::Pauses::default(),
            encrypted: Mutex::default(),
            sharding: Mutex::default(),
            limits_heard: Mutex::new((0, Instant::now())),
        }
    }

    /// Takes what the watch has seen, once the lanes have been sent it.
    pub fn observe(&self, changes: &[Change]) {
        let mut encrypted = self.encrypted.lock().expect("a panic ends the process");
        for change in changes {
            if let Change::LimitsChanged(revision) = change {
                *self.limits_heard.lock().expect("a panic ends the process") = (revision.0, Instant::now());
            }
            if let Change::Partitions(topic, partitions) = change
                && let Some(sharding) = &mut *self.sharding.lock().expect("a panic ends the process")
            {
                sharding.set_partitions(topic, *partitions);
            }
            let Change::Policies(namespace, policies) = change else { continue };
            if policies.is_some_and(|policies| policies.encryption_required) {
                encrypted.insert(namespace.to_string());
            } else {
                encrypted.remove(namespace.as_str());
            }
        }
    }

    pub fn open(&self, catalogue: Service, lanes: Vec<LaneHandle>) {
        let shards = catalogue.client().settings().shards;
        *self.sharding.lock().expect("a panic ends the process") = Some(records::Sharding::new(shards));
        self.started.get_or_init(|| (catalogue, lanes));
    }
}

impl admin_api::Broker for Desk {
    fn catalogue(&self) -> Option<Service> {
        self.started.get().map(|(catalogue, _)| catalogue.clone())
    }

    fn ask(&self, request: Request) -> oneshot::Receiver<Outcome> {
        let (sender, outcome) = oneshot::channel();
        if let Some((_, lanes)) = self.started.get()
            && let Some(sharding) = &*self.sharding.lock().expect("a panic ends the process")
        {
            let lane = sharding.shard_of(&request.topic).lane(lanes.len() as u16);
            lanes[usize::from(lane)].ask(
                RequestId(self.requests.fetch_add(1, Ordering::Relaxed)),
                request,
                sender,
            );
        }
        outcome
    }

    fn health(&self) -> Result<(), String> {
        self.status.ready()
    }

    fn is_me(&self, record: &BrokerRecord) -> bool {
        record.host == self.config.advertise.host.as_str() && record.port == self.config.advertised_port()
    }

    fn own_lane(&self, advertised: &str) -> Option<SocketAddr> {
        let port = advertised.strip_prefix(self.config.advertise.host.as_str())?.strip_prefix(':')?;
        let lane = port.parse::<u16>().ok()?.checked_sub(self.config.advertised_port())?;
        let host = match self.config.listen.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            host => host,
        };
        (usize::from(lane) < self.started.get()?.1.len())
            .then(|| SocketAddr::new(host, self.config.listen.port() + lane))
    }

    fn address_for(&self, caller: IpAddr, lane: &str) -> Option<String> {
        self.gateways.known().address_for(caller, lane)
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(self.config.wait_seconds)
    }

    fn requires_encryption(&self, namespace: &str) -> bool {
        self.encrypted.lock().expect("a panic ends the process").contains(namespace)
    }

    fn limits_heard(&self) -> u64 {
        self.limits_heard.lock().expect("a panic ends the process").0
    }

    fn limits_aged(&self) -> u64 {
        let (revision, since) = *self.limits_heard.lock().expect("a panic ends the process");
        if since.elapsed() > records::LIMITS_LEASE_AT_MOST { revision } else { 0 }
    }

    fn unacked_entries_max(&self) -> u32 {
        self.config.unacked_entries_max
    }

    fn pauses(&self) -> &admin_api::Pauses {
        &self.pauses
    }
}
