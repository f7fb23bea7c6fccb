//! Waiting until a change of the limits holds everywhere.
//!
//! A broker may act by the old limits for a lease after etcd or its seats last said that they were current. So a change is
//! reported as done only once both kinds of lease are over, or known not to be held.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{BrokerRecord, ClusterSettings, GenerationId, Incarnation, ShardRecord};
pub use metadata_core::limits::*;
use records::{LIMITS_LEASE, LIMITS_LEASE_AT_MOST};

use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// What to tell the caller if [`await_saved`] takes too long.
pub const NOT_SAVED: &str = "the limits are changed, but too few storage nodes have noted that, so the old ones \
                             could still act; repeat this once they run";

/// Returns once so many storage nodes have saved the limits' present version that no restore can undo it unnoticed, and
/// that the others cannot tell any owner that an older one is current.
pub async fn await_saved(store: &impl Store, settings: ClusterSettings) {
    let quorum = settings.replication.ack_quorum();
    await_notes(store, None, quorum, quorum, Voters::Seats).await;
}

/// What to tell the caller if [`await_in_force`] takes too long.
pub const NOT_IN_FORCE: &str = "a change of these policies has not reached enough storage nodes, so the old limits could \
                                still act; ask again once they run";

/// Returns once no broker can act by limits that are older than what a namespace or a topic has now. Call it between
/// reading those and telling anyone, since the request that wrote them may have failed, or may still be waiting.
///
/// The changes up to the revision `aged` are known to be older than any lease. `nearby` is as for [`await_brokers`].
pub async fn await_in_force(
    store: &impl Store,
    scope: &str,
    settings: ClusterSettings,
    aged: u64,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) -> Result<(), Error> {
    let read =
        store.transact(Txn::of([key::retention(scope), key::LIMITS_CHANGED.into()].map(Op::Get))).await?;
    if let Some((record, changed)) = read.reads[0].first().zip(read.reads[1].first()) {
        // An upgrade writes the record alone.
        let wanted = record.revision.min(changed.revision).0;
        let brokers = async {
            if wanted > aged {
                let namespace = Vec::from_iter(scope.split('/').take(2)).join("/");
                await_brokers(store, &namespace, Some(wanted), nearby).await;
            }
        };
        tokio::join!(
            await_notes(store, Some(wanted), 0, settings.replication.ack_quorum(), Voters::Seats),
            brokers
        );
    }
    Ok(())
}

/// What to tell the caller if [`await_heard`] takes too long.
pub const NOT_HEARD: &str = "too few storage nodes have heard of the change, so a broker could go on telling the old number \
                             of partitions; repeat this once they run";

/// Returns once every lane has either heard of the latest change, or knows that it may have missed one.
pub async fn await_heard(
    store: &impl Store,
    namespace: &str,
    settings: ClusterSettings,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) {
    let seats = async {
        let quorum = settings.replication.ack_quorum();
        let wanted = await_notes(store, None, quorum, quorum, Voters::Seats).await;
        // A deposed broker relies on its old seats until a heartbeat has met their fence, and for a lease after that.
        let former_seats = await_notes(store, wanted, 0, quorum, Voters::All);
        let _ = tokio::time::timeout(LIMITS_LEASE_AT_MOST + Duration::from_secs(1), former_seats).await;
    };
    tokio::join!(seats, await_brokers(store, namespace, None, nearby));
}

/// Returns once no broker drops a message, on etcd's word, by limits from before the `wanted` revision or else the latest.
/// Each has either heard of the change, or has gone without a renewal for too long. `nearby` says how far a broker has
/// heard, if it need not be asked.
pub async fn await_brokers(
    store: &impl Store,
    namespace: &str,
    wanted: Option<u64>,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) {
    let all_have_heard = async {
        let Ok(changed) = changed(store).await else { return std::future::pending().await };
        await_all(store, &page_of(namespace), wanted.unwrap_or(changed.0), nearby).await;
    };
    let _ = tokio::time::timeout(LIMITS_LEASE_AT_MOST, all_have_heard).await;
}

/// Returns once every broker that is registered now shows the `wanted` revision on this `page`. That may be never.
pub async fn await_all(
    store: &impl Store,
    page: &str,
    wanted: u64,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) {
    let Ok(brokers) = store.list(key::BROKERS.into()).await else { return std::future::pending().await };
    for broker in brokers {
        let Ok(broker) = broker.decode() else { return std::future::pending().await };
        let mut pause = Duration::from_millis(1);
        while heard_by(&broker, page, &nearby).await < Some(wanted) {
            tokio::time::sleep(pause).await;
            pause *= 2;
        }
    }
}

/// What to tell the caller if [`await_owners`] takes too long.
pub const NOT_AT_OWNERS: &str = "the policy is set, but a broker that may not have heard of it still owns topics, and could \
                                 store repeats; repeat this once that broker runs again, or its takeover is complete";

/// Returns once the owner of every shard has heard of the latest change.
///
/// A lease will do for a rule that ends, since an owner without one drops nothing. But such an owner goes on storing, so a
/// rule that begins holds only once it has heard, or once a successor has opened a generation of its own.
pub async fn await_owners(
    store: &impl Store,
    namespace: &str,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) {
    await_owners_on(store, &page_of(namespace), None, nearby).await;
}

/// The same for whatever brokers show on this `page`. Without a `wanted` revision, it is that of the limits.
pub async fn await_owners_on(
    store: &impl Store,
    page: &str,
    wanted: Option<u64>,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) {
    let mut wait = OwnerWait { wanted, ..OwnerWait::default() };
    let mut pause = Duration::from_millis(2);
    while !wait.is_over(store, page, &nearby).await.unwrap_or(false) {
        tokio::time::sleep(pause).await;
        pause = (pause * 3 / 2).min(Duration::from_millis(200));
    }
}

#[derive(Default)]
struct OwnerWait {
    wanted: Option<u64>,
    informed: BTreeSet<Incarnation>,
    /// By a shard's key, an owner that has not heard, and the generation in which it may be writing.
    uninformed: BTreeMap<String, (Incarnation, GenerationId)>,
}

impl OwnerWait {
    async fn is_over(
        &mut self,
        store: &impl Store,
        page: &str,
        nearby: impl Fn(&BrokerRecord) -> Option<u64>,
    ) -> Result<bool, Error> {
        if self.wanted.is_none() {
            self.wanted = Some(changed(store).await?.0);
        }
        for broker in crate::cluster::brokers(store).await?.values() {
            if !self.informed.contains(&broker.incarnation)
                && heard_by(broker, page, &nearby).await >= self.wanted
            {
                self.informed.insert(broker.incarnation);
            }
        }
        for item in store.list(key::SHARDS.into()).await? {
            let ShardRecord { owner, open: Some(open), fork, predecessor, .. } = item.decode()? else {
                continue;
            };
            // Level 1 notes no predecessor, so there only an earlier look can show one.
            let seen = self.uninformed.remove(&*item.key).filter(|&(_, id)| id == open.id);
            let writers = [seen.map(|(former, _)| former), predecessor, Some(owner.incarnation)];
            let uninformed = writers.into_iter().flatten().find(|writer| !self.informed.contains(writer));
            if let Some(writer) = uninformed.filter(|_| fork.is_none()) {
                self.uninformed.insert(item.key.to_string(), (writer, open.id));
            }
        }
        Ok(self.uninformed.is_empty())
    }
}

/// Where a broker shows the latest change of the limits that it has heard of.
fn page_of(namespace: &str) -> String {
    format!("/admin/v2/namespaces/{namespace}/limitsHeard")
}

/// The latest change that a broker has heard of, unless it does not answer.
async fn heard_by(
    broker: &BrokerRecord,
    page: &str,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) -> Option<u64> {
    let BrokerRecord { host, http_port, .. } = broker;
    let url = format!("http://{host}:{http_port}{page}");
    match nearby(broker) {
        Some(heard) => Some(heard),
        None => str::from_utf8(&transport::call::get(&url, LIMITS_LEASE).await.ok()?).ok()?.parse().ok(),
    }
}

/// Returns the version that it has waited for.
async fn await_notes(
    store: &impl Store,
    mut wanted: Option<u64>,
    copies: usize,
    quorum: usize,
    voters: Voters,
) -> Option<u64> {
    let mut pause = Duration::from_millis(2);
    while !are_noted(store, &mut wanted, copies, quorum, voters).await.unwrap_or(false) {
        tokio::time::sleep(pause).await;
        pause = (pause * 3 / 2).min(Duration::from_millis(200));
    }
    wanted
}

#[cfg(test)]
mod tests {
    use ledger::{ClusterId, OpenGeneration, Owner, Replication, ShardId};

    use super::*;
    use crate::MemoryStore;
    use crate::catalogue::settings;

    fn cluster() -> ClusterSettings {
        ClusterSettings { id: ClusterId(1), shards: 4, replication: Replication::default() }
    }

    async fn with_broker(name: &str, incarnation: Incarnation) -> MemoryStore {
        let store = MemoryStore::new(cluster());
        let broker = BrokerRecord { incarnation, host: name.into(), lanes: 1, ..BrokerRecord::default() };
        store.transact(Txn::of([Op::put(key::broker(name), &broker)])).await.unwrap();
        store
    }

    #[tokio::test(start_paused = true)]
    async fn a_rule_does_not_begin_between_a_claim_and_its_fences() {
        let successor = Owner { name: "successor".into(), incarnation: Incarnation(2) };
        let store = with_broker(&successor.name, successor.incarnation).await;
        settings::change_retention(&store, "harbor/east", |it| it.deduplication = Some(true)).await.unwrap();
        let is_over_with = async |predecessor| {
            let open = Some(OpenGeneration::default());
            let record = ShardRecord { open, predecessor, ..ShardRecord::unused(successor.clone()) };
            store.transact(Txn::of([Op::put(key::shard(ShardId(0)), &record)])).await.unwrap();
            let wait = await_owners(&store, "harbor/east", |_| Some(u64::MAX));
            tokio::time::timeout(Duration::from_secs(60), wait).await.is_ok()
        };
        assert!(!is_over_with(Some(Incarnation(1))).await, "the old owner may store repeats");
        assert!(is_over_with(Some(successor.incarnation)).await && is_over_with(None).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lift_is_not_read_back_while_a_broker_that_has_not_heard_of_it_may_hold_a_lease() {
        let store = with_broker("cut-off", Incarnation(1)).await;
        for ttl in [Some(1), None] {
            settings::change_retention(&store, "harbor/east", |it| it.ttl_seconds = ttl).await.unwrap();
        }
        let lift = changed(&store).await.unwrap().0;
        let waits = async |aged, heard| {
            let began = tokio::time::Instant::now();
            await_in_force(&store, "harbor/east", cluster(), aged, |_| Some(heard)).await.unwrap();
            began.elapsed() >= records::LIMITS_LEASE
        };
        assert!(waits(lift - 1, lift - 1).await, "it reads as lifted");
        assert!(!waits(0, lift).await && !waits(lift, 0).await);
    }
}
