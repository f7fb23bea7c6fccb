//! A broker's handle: its requests, and the record that tells other brokers that it can take shards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledger::meta::{MetaReply, MetaRequest};
use ledger::{BrokerRecord, NodeName};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::{Client, Listing};
use crate::kv::Lease;
use crate::{Fatal, broker, key};

/// Further requests are answered [`MetaReply::Unknown`] at once.
const REQUESTS_MAX: usize = 65_536;

#[derive(Clone)]
pub struct Membership {
    client: Client,
    name: NodeName,
    listing: Listing,
    leaving: Arc<AtomicBool>,
    stands_aside: Arc<AtomicBool>,
    runtime: Handle,
    requests: Arc<Semaphore>,
}

impl Client {
    /// Registers a broker, and keeps it registered whenever it is `healthy`.
    pub async fn join(
        &self,
        name: NodeName,
        record: BrokerRecord,
        healthy: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<Membership, Fatal> {
        let leaving = Arc::new(AtomicBool::new(false));
        let (first, is_leaving) = (record.clone(), leaving.clone());
        let stands_aside = Arc::new(AtomicBool::new(false));
        let is_aside = stands_aside.clone();
        let current = move || {
            // A broker that is leaving renews its record even when it is unhealthy, so that the others learn of it.
            let leaving = is_leaving.load(Ordering::Relaxed);
            let is_aside = is_aside.load(Ordering::Relaxed);
            (leaving || healthy()).then(|| BrokerRecord { leaving: leaving || is_aside, ..record.clone() })
        };
        let listing = Listing::start(self, key::broker(&name), first, current).await?;
        let requests = Arc::new(Semaphore::new(REQUESTS_MAX));
        Ok(Membership {
            client: self.clone(),
            name,
            listing,
            leaving,
            stands_aside,
            runtime: Handle::current(),
            requests,
        })
    }
}

impl Membership {
    /// Calls `reply` exactly once. Any thread may ask; requests may overtake each other.
    pub fn request(&self, request: MetaRequest, reply: impl FnOnce(MetaReply) + Send + 'static) {
        let Ok(permit) = self.requests.clone().try_acquire_owned() else { return reply(MetaReply::Unknown) };
        let (client, name, lease) = (self.client.clone(), self.name.clone(), self.listing.lease());
        self.runtime.spawn(async move {
            let answer = broker::answer(&client, &name, Some(lease), request).await;
            drop(permit);
            reply(answer.inspect_err(|error| client.report(error)).unwrap_or(MetaReply::Unknown));
        });
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    /// The lease that holds the broker's record now.
    pub(crate) fn lease(&self) -> Lease {
        self.listing.lease()
    }

    /// Asks the other brokers to take this one's shards.
    pub fn set_leaving(&self) {
        self.leaving.store(true, Ordering::Relaxed);
        self.listing.update_now();
    }

    /// Has the others take this broker's shards, and give it none, until it is called with false.
    pub fn stand_aside(&self, is_aside: bool) {
        self.stands_aside.store(is_aside, Ordering::Relaxed);
        self.listing.update_now();
    }

    /// Removes the record now, if etcd answers; otherwise it expires.
    pub async fn exit(&self) {
        self.listing.exit().await;
    }
}
