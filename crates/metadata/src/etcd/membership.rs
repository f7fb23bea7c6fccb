//! A broker's record, kept alive on a lease, and its requests.
//!
//! The record says only whom to offer shards to. No promise rests on the lease, and failover does not wait
//! for it. Nobody expires while etcd has no quorum, because a new leader starts every lease afresh.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use ledger::meta::{MetaReply, MetaRequest};
use ledger::{BrokerRecord, NodeName};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;

use super::Client;
use super::client::persist;
use crate::kv::{Lease, Op, Store, Txn, revision_of};
use crate::{Error, Fatal, broker, key};

const LEASE_SECONDS: i64 = 10;
const RENEW_EVERY: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);
/// Further requests are answered [`MetaReply::Unknown`] at once.
const REQUESTS_MAX: usize = 65_536;

#[derive(Clone)]
pub struct Membership {
    member: Arc<Member>,
    runtime: Handle,
    requests: Arc<Semaphore>,
    keeper: AbortHandle,
}

struct Member {
    client: Client,
    name: NodeName,
    record: BrokerRecord,
    lease: AtomicI64,
    leaving: AtomicBool,
    changed: Notify,
}

impl Client {
    /// Registers a broker, and keeps it registered whenever it is `healthy`.
    pub async fn join(
        &self,
        name: NodeName,
        record: BrokerRecord,
        healthy: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<Membership, Fatal> {
        let (lease, leaving, changed) = Default::default();
        let member = Arc::new(Member { client: self.clone(), name, record, lease, leaving, changed });
        persist("registering this broker", || async {
            member.renew().await?;
            self.transact(Txn::of([member.put()])).await
        })
        .await?;
        let keeper = tokio::spawn(member.clone().keep(healthy)).abort_handle();
        Ok(Membership {
            member,
            runtime: Handle::current(),
            requests: Arc::new(Semaphore::new(REQUESTS_MAX)),
            keeper,
        })
    }
}

impl Membership {
    /// Calls `reply` exactly once. Any thread may ask; requests may overtake each other.
    pub fn request(&self, request: MetaRequest, reply: impl FnOnce(MetaReply) + Send + 'static) {
        let Ok(permit) = self.requests.clone().try_acquire_owned() else { return reply(MetaReply::Unknown) };
        let member = self.member.clone();
        self.runtime.spawn(async move {
            let answer = broker::answer(&member.client, &member.name, Some(member.lease()), request).await;
            drop(permit);
            reply(answer.inspect_err(|error| member.client.report(error)).unwrap_or(MetaReply::Unknown));
        });
    }

    /// Asks the other brokers to take this one's shards.
    pub fn set_leaving(&self) {
        self.member.leaving.store(true, Ordering::Relaxed);
        self.member.changed.notify_one();
    }

    /// Removes the record now, if etcd answers; otherwise it expires.
    pub async fn exit(&self) {
        self.keeper.abort();
        let lease = self.member.lease().0;
        let endpoints = &self.member.client.shared.endpoints;
        let _ = endpoints.call(|mut etcd| async move { etcd.lease_revoke(lease).await }).await;
    }
}

impl Member {
    fn lease(&self) -> Lease {
        Lease(self.lease.load(Ordering::Relaxed))
    }

    fn record(&self) -> BrokerRecord {
        BrokerRecord { leaving: self.leaving.load(Ordering::Relaxed), ..self.record.clone() }
    }

    fn put(&self) -> Op {
        Op::put_leased(key::broker(&self.name), &self.record(), Some(self.lease()))
    }

    async fn keep(self: Arc<Self>, healthy: impl Fn() -> bool) {
        let mut pause = RENEW_EVERY;
        loop {
            let _ = tokio::time::timeout(pause, self.changed.notified()).await;
            // A broker that is leaving must be heard, however ill it is.
            let kept = (healthy() || self.record().leaving)
                && self.refresh().await.inspect_err(|error| self.client.report(error)).is_ok();
            pause = if kept { RENEW_EVERY } else { RETRY };
        }
    }

    async fn refresh(&self) -> Result<(), Error> {
        self.renew().await?;
        let key = key::broker(&self.name);
        let found = self.client.get::<BrokerRecord>(key.clone()).await?;
        match &found {
            Some(found) if found.value == self.record() => return Ok(()),
            Some(found) if found.value.incarnation != self.record.incarnation => {
                tracing::warn!("another broker is running under the name {}; give each its own", self.name);
                return Ok(());
            }
            Some(_) => {}
            None => tracing::warn!("this broker's lease had expired; registering again"),
        }
        self.client.transact(Txn::of([self.put()]).guarded(key, revision_of(&found))).await.map(drop)
    }

    /// Extends the lease, or takes a new one if it is gone.
    async fn renew(&self) -> Result<(), Error> {
        let lease = self.lease().0;
        let renew = |mut etcd: etcd_client::Client| async move {
            match etcd.lease_keep_alive(lease).await {
                Ok(_) => Ok(lease),
                Err(etcd_client::Error::LeaseKeepAliveError(reason)) if reason == "lease not found" => {
                    Ok(etcd.lease_grant(LEASE_SECONDS, None).await?.id())
                }
                Err(error) => Err(error),
            }
        };
        self.lease.store(self.client.shared.endpoints.call(renew).await?, Ordering::Relaxed);
        Ok(())
    }
}
