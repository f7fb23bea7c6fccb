//! Translating transactions into etcd's requests, and its responses into outcomes.

use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, PutOptions, TxnOp, TxnOpResponse, TxnResponse};
use ledger::Revision;

use super::endpoints::{Endpoints, Size};
use crate::kv::{Item, Lease, Op, Outcome, Store, Txn};
use crate::{Error, key};

/// The store without the guard on the cluster's ID. It is used to read that ID in the first place.
impl Store for Endpoints {
    async fn transact(&self, plain: Txn) -> Result<Outcome, Error> {
        let response = self.send(Size::Small, txn(&plain)).await?;
        Ok(outcome(response.succeeded(), response.op_responses(), &response))
    }
}

impl Endpoints {
    /// Whether a write is committed, which takes a quorum. The write means nothing.
    pub async fn can_write(&self) -> bool {
        self.transact(Txn::of([Op::put(key::BARRIER.into(), &())])).await.is_ok()
    }

    /// Whether a linearizable read is answered, which takes a member that has caught up.
    pub async fn can_read(&self) -> bool {
        self.revision().await.is_some()
    }

    /// The revision at which such a read is answered.
    pub async fn revision(&self) -> Option<Revision> {
        Some(self.transact(Txn::of([Op::Get(key::CLUSTER.into())])).await.ok()?.revision)
    }

    /// A checksum of all that a member held at a revision, or with zero holds now. Two can be compared if they are of
    /// the same revision, and were compacted up to the same one.
    pub async fn checksum(&self, revision: i64) -> Result<etcd_client::HashKvResponse, Error> {
        self.call_of(Size::Bulky, |mut member| async move { member.hash_kv(revision).await }).await
    }

    /// Rewrites a member's database without its unused pages. That member answers little meanwhile.
    pub async fn defragment(&self) -> Result<(), Error> {
        self.call_of(Size::Bulky, |mut member| async move { member.defragment().await }).await.map(drop)
    }

    /// etcd runs without a quota, but an alarm that was raised under one is stored, and refuses every write.
    pub async fn lift_space_alarms(&self) -> Result<(), Error> {
        use etcd_client::{AlarmAction, AlarmOptions, AlarmType};
        self.call(|mut member| async move {
            for raised in member.alarm(AlarmAction::Get, AlarmType::Nospace, None).await?.alarms() {
                let mut options = AlarmOptions::new();
                options.with_member(raised.member_id());
                member.alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(options)).await?;
            }
            Ok(())
        })
        .await
    }

    pub(super) async fn send(&self, size: Size, txn: etcd_client::Txn) -> Result<TxnResponse, Error> {
        self.call_of(size, |member| async move {
            member.kv_client().max_decoding_message_size(usize::MAX).txn(txn).await
        })
        .await
    }
}

pub fn txn(txn: &Txn) -> etcd_client::Txn {
    let guard = |(key, revision): &(String, Revision)| {
        Compare::mod_revision(key.as_str(), CompareOp::Equal, revision.0 as i64)
    };
    let content =
        |(key, value): &(String, Vec<u8>)| Compare::value(key.as_str(), CompareOp::Equal, value.as_slice());
    etcd_client::Txn::new()
        .when(txn.guards.iter().map(guard).chain(txn.contents.iter().map(content)).collect::<Vec<_>>())
        .and_then(txn.then.iter().map(op).collect::<Vec<_>>())
        .or_else(txn.otherwise.iter().map(op).collect::<Vec<_>>())
}

pub fn op(op: &Op) -> TxnOp {
    match op {
        Op::Get(key) => TxnOp::get(key.as_str(), Some(read_options())),
        Op::List(prefix) => TxnOp::get(prefix.as_str(), Some(read_options().with_prefix())),
        Op::Page { prefix, from, limit } => {
            TxnOp::get(from.max(prefix).as_str(), Some(page_options(prefix, *limit)))
        }
        Op::Put { key, value, lease } => TxnOp::put(
            key.as_str(),
            value.as_slice(),
            lease.map(|lease| PutOptions::new().with_lease(lease.0)),
        ),
        Op::Delete(key) => TxnOp::delete(key.as_str(), None),
    }
}

pub fn page_options(prefix: &str, limit: usize) -> GetOptions {
    read_options().with_range(end_of(prefix)).with_limit(limit as i64)
}

/// A key after all those under a prefix, and before any other. Keys are UTF-8, which has no byte 255.
pub fn end_of(prefix: &str) -> Vec<u8> {
    [prefix.as_bytes(), &[u8::MAX]].concat()
}

/// etcd's default is a linearizable read: the member first has a quorum confirm that it is up to date.
fn read_options() -> GetOptions {
    if probe::planted(probe::Bug::StaleReads) {
        GetOptions::new().with_serializable()
    } else {
        GetOptions::new()
    }
}

pub fn revision(response: &TxnResponse) -> Revision {
    Revision(response.header().map_or(0, |header| header.revision() as u64))
}

pub fn outcome(
    guards_held: bool,
    responses: impl IntoIterator<Item = TxnOpResponse>,
    whole: &TxnResponse,
) -> Outcome {
    let items = |response| match response {
        TxnOpResponse::Get(mut found) => found.take_kvs().into_iter().map(item).collect(),
        _ => Vec::new(),
    };
    let term = whole.header().map_or(0, |header| header.raft_term());
    Outcome {
        revision: revision(whole),
        term,
        member: whole.header().map_or(0, |header| header.member_id()),
        guards_held,
        reads: responses.into_iter().map(items).collect(),
    }
}

pub fn item(found: KeyValue) -> Item {
    let revision = Revision(found.mod_revision() as u64);
    let lease = (found.lease() != 0).then(|| Lease(found.lease()));
    let (key, value) = found.into_key_value();
    Item { key: String::from_utf8_lossy(&key).into_owned(), value, revision, lease }
}
