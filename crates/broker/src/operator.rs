//! How the admin API, on the control thread, reaches the lanes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use ledger::ShardId;
use metadata::Client;
use net::status::Status;
use shard::admin::{Outcome, Request, RequestId};
use tokio::sync::oneshot;

use crate::handle::LaneHandle;

pub struct Desk {
    status: Arc<dyn Status>,
    /// Empty until etcd has answered.
    started: OnceLock<(Client, Vec<LaneHandle>)>,
    requests: AtomicU64,
}

impl Desk {
    pub fn new(status: Arc<dyn Status>) -> Self {
        Self { status, started: OnceLock::new(), requests: AtomicU64::new(0) }
    }

    pub fn open(&self, client: Client, lanes: Vec<LaneHandle>) {
        self.started.get_or_init(|| (client, lanes));
    }
}

impl admin::Broker for Desk {
    fn metadata(&self) -> Option<Client> {
        self.started.get().map(|(client, _)| client.clone())
    }

    fn ask(&self, request: Request) -> oneshot::Receiver<Outcome> {
        let (sender, outcome) = oneshot::channel();
        if let Some((client, lanes)) = self.started.get() {
            let lane =
                ShardId::of_topic(request.topic.as_str(), client.settings().shards).lane(lanes.len() as u16);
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
}
