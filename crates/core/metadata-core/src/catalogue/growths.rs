//! The record of a [growth](Growth) that is under way.
//!
//! New partitions get their subscriptions before they are listed. The record tells a deletion that they exist, and tells
//! whoever repeats an interrupted growth where to go on. Brokers hear of it too, since one that loses the store from then on
//! cannot know how many partitions the topic has.

use ledger::{Revision, Versioned};
use records::catalogue::Refusal;
use records::intents::{Deletion, Growth, IntentId};

use super::Failure;
use crate::kv::{Op, Store, Txn, revision_of};
use crate::{key, limits};

/// Records that the topic which had this name at the revision `asked` is to have `partitions`. `None` if its own record
/// has been rewritten since.
pub async fn begin(
    store: &impl Store,
    topic: &str,
    partitions: u32,
    asked: Revision,
    id: IntentId,
) -> Result<Option<Growth>, Failure> {
    loop {
        let keys = [key::topic(topic), key::growth(topic), key::deletion(topic)];
        let read = store.transact(Txn::of(keys.map(Op::Get))).await?;
        let Some(record) = read.record::<u32>(0)?.filter(|record| record.revision <= asked) else {
            return Ok(None);
        };
        if read.record::<Deletion>(2)?.is_some() {
            return Err(being_deleted(topic));
        }
        let before = read.record::<Growth>(1)?;
        let fresh = Growth { id, from: record.value, to: partitions };
        let growth =
            before.as_ref().map_or(fresh, |it| Growth { to: it.value.to.max(partitions), ..it.value });
        let mut writes = vec![Op::put(key::growth(topic), &growth)];
        if growth.to > record.value {
            writes.extend([Op::put(key::growing(topic), &growth.to), limits::announcement(store).await?]);
        }
        let txn = Txn::of(writes)
            .guarded(key::topic(topic), record.revision)
            .guarded(key::growth(topic), revision_of(&before))
            .guarded(key::deletion(topic), Revision::ABSENT);
        if store.transact(txn).await?.guards_held {
            return Ok(Some(growth));
        }
    }
}

/// The topic's growth, if it has one that is not finished.
pub async fn find(store: &impl Store, topic: &str) -> Result<Option<Versioned<Growth>>, Failure> {
    Ok(store.get(key::growth(topic)).await?)
}

/// Records that the first `partitions` are listed, and have every subscription.
pub async fn finish(store: &impl Store, topic: &str, id: IntentId, partitions: u32) -> Result<(), Failure> {
    while let Some(Versioned { revision, value }) = find(store, topic).await?.filter(|it| it.value.id == id) {
        let txn = if partitions >= value.to {
            Txn::of([key::growth(topic), key::growing(topic)].map(Op::Delete))
        } else {
            Txn::of([Op::put(key::growth(topic), &Growth { from: value.from.max(partitions), ..value })])
        };
        if store.transact(txn.guarded(key::growth(topic), revision)).await?.guards_held {
            break;
        }
    }
    Ok(())
}

pub(super) fn being_deleted(topic: &str) -> Failure {
    Refusal::NotNow(format!("{topic}, or a subscription of it, is being deleted; try again")).into()
}
