//! A record that says "this process is running", kept alive on a lease.
//!
//! No promise rests on a lease, and failover does not wait for one. Nobody expires while etcd has no
//! quorum, because a new leader starts every lease afresh.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use ledger::Presence;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use super::client::{Backend, persist};
use super::{Client, Endpoints};
use crate::kv::{Lease, Op, Store, Txn};
use crate::{Error, Fatal, Record, editions, key};

const LEASE_SECONDS: i64 = ledger::LEASE.as_secs() as i64;
const RENEW_EVERY: Duration = Duration::from_secs(3);
/// A record that has not changed, on a lease that has not ended, is as it was written unless another process
/// has the same name. So it is read back only at every so many renewals.
const READ_BACK_EVERY: u32 = 10;
const RETRY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Listing {
    keeper: Arc<Keeper>,
    task: AbortHandle,
}

struct Keeper {
    client: Client,
    key: String,
    lease: AtomicI64,
    changed: Notify,
}

/// The record was last found as `put` would write it, lease and all.
struct Trust {
    put: [Op; 2],
    /// How many more renewals may pass before the record is read back.
    renewals: Range<u32>,
}

impl Client {
    /// Lists a storage node as running, for as long as `presence` returns a record.
    pub async fn announce(
        &self,
        name: &str,
        first: Presence,
        presence: impl Fn() -> Option<Presence> + Send + 'static,
    ) -> Result<Listing, Fatal> {
        Listing::start(self, key::presence(name), first, presence).await
    }
}

impl Listing {
    /// Writes `first`, in place of any earlier process's record. After that the lease is renewed, and the
    /// record brought up to date, only while `current` returns one.
    pub(super) async fn start<R: Record + Send + Sync + 'static>(
        client: &Client,
        key: String,
        first: R,
        current: impl Fn() -> Option<R> + Send + 'static,
    ) -> Result<Self, Fatal> {
        let keeper = Arc::new(Keeper {
            client: client.clone(),
            key,
            lease: Default::default(),
            changed: Default::default(),
        });
        let list = || async {
            keeper.renew().await?;
            client.transact(Txn::of(keeper.put(&first))).await
        };
        persist("registering this node", list).await?;
        Ok(Self { task: tokio::spawn(keeper.clone().keep(current)).abort_handle(), keeper })
    }

    pub(super) fn lease(&self) -> Lease {
        self.keeper.lease()
    }

    pub(super) fn update_now(&self) {
        self.keeper.changed.notify_one();
    }

    /// Removes the record now, if etcd answers; otherwise it expires.
    pub async fn exit(&self) {
        self.task.abort();
        let Backend::Etcd(endpoints) = &self.keeper.client.shared.backend else { return };
        let lease = self.lease().0;
        let _ = endpoints.call(|mut etcd| async move { etcd.lease_revoke(lease).await }).await;
    }
}

impl Keeper {
    fn lease(&self) -> Lease {
        Lease(self.lease.load(Ordering::Relaxed))
    }

    fn put(&self, record: &impl Record) -> [Op; 2] {
        let lease = self.lease();
        [Op::put_leased(self.key.clone(), record, Some(lease)), editions::declare(&self.key, lease)]
    }

    async fn keep<R: Record>(self: Arc<Self>, current: impl Fn() -> Option<R>) {
        let (mut pause, mut trust) = (RENEW_EVERY, None);
        loop {
            let _ = tokio::time::timeout(pause, self.changed.notified()).await;
            pause = RETRY;
            let Some(record) = current() else { continue };
            match self.refresh(&record, &mut trust).await {
                Ok(()) => pause = RENEW_EVERY,
                Err(error) => self.client.report(&error),
            }
        }
    }

    async fn refresh(&self, record: &impl Record, trust: &mut Option<Trust>) -> Result<(), Error> {
        self.renew().await?;
        let put = self.put(record);
        if trust.as_mut().is_some_and(|trust| trust.put == put && trust.renewals.next().is_some()) {
            return Ok(());
        }
        *trust = None;
        let found = self.client.transact(Txn::of([Op::Get(self.key.clone())])).await?.reads.concat().pop();
        match &found {
            Some(found) if found.lease != Some(self.lease()) => {
                tracing::warn!("another process has registered as {}; give each its own name", self.key);
                return Ok(());
            }
            Some(found) if found.value == crate::encoding::encode(&self.key, record) => {
                *trust = Some(Trust { put, renewals: 1..READ_BACK_EVERY });
                return Ok(());
            }
            Some(_) => {}
            None => tracing::warn!("the lease of {} had expired; registering again", self.key),
        }
        let revision = found.map(|found| found.revision).unwrap_or_default();
        self.client.transact(Txn::of(put).guarded(self.key.clone(), revision)).await.map(drop)
    }

    async fn renew(&self) -> Result<(), Error> {
        // In an embedded store a lease lasts as long as the process.
        let Backend::Etcd(endpoints) = &self.client.shared.backend else { return Ok(()) };
        self.lease.store(endpoints.renew(self.lease()).await?.0, Ordering::Relaxed);
        Ok(())
    }
}

impl Endpoints {
    /// Lists a member as running, so that `cluster finalize` knows its build. Unlike a node, a member outlives a restore
    /// and a rebuild, so it lists itself in whatever store it finds.
    pub async fn list_member(&self, name: &str) -> Infallible {
        let (key, mut lease) = (key::member(name), Lease(0));
        loop {
            let refresh = async {
                lease = self.renew(lease).await?;
                let found = self.transact(Txn::of([Op::Get(key.clone())])).await?.reads.concat().pop();
                if found.is_none_or(|found| found.lease != Some(lease)) {
                    let listing = Op::put_leased(key.clone(), &(), Some(lease));
                    self.transact(Txn::of([listing, editions::declare(&key, lease)])).await?;
                }
                Ok::<_, Error>(())
            };
            // Whatever keeps this from working, the member's readiness says it.
            _ = refresh.await;
            tokio::time::sleep(RENEW_EVERY).await;
        }
    }

    /// Extends a lease, or takes a new one if it is gone.
    async fn renew(&self, Lease(lease): Lease) -> Result<Lease, Error> {
        let renew = |mut etcd: etcd_client::Client| async move {
            match etcd.lease_keep_alive(lease).await {
                Ok(_) => Ok(lease),
                Err(etcd_client::Error::LeaseKeepAliveError(reason)) if reason == "lease not found" => {
                    Ok(etcd.lease_grant(LEASE_SECONDS, None).await?.id())
                }
                Err(error) => Err(error),
            }
        };
        self.call(renew).await.map(Lease)
    }
}
