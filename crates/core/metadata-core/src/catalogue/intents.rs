//! Carrying out what the author of a deletion or a growth asks of the catalogue.

use records::intents::{Call, Deletion, Reply};
use records::namespace_of;

use super::{CatalogueStore, Failure, clearances, deletions, feed_record, feeds, growths, topics};

/// Makes one call about `topic`.
pub async fn carry_out(store: &impl CatalogueStore, topic: &str, call: Call) -> Result<Reply, Failure> {
    Ok(match call {
        Call::Now => Reply::Revision(deletions::now(store).await?),
        Call::Partitions => Reply::Count(topics::partitions(store, topic, false).await?),
        Call::CheckGrowth(to) => Reply::Done(topics::check_growth(store, topic, to).await?),
        Call::BeginGrowth(to, asked, id) => Reply::Growth(growths::begin(store, topic, to, asked, id).await?),
        Call::FindGrowth => Reply::Growth(growths::find(store, topic).await?.map(|found| found.value)),
        Call::CountBefore(index) => {
            let counts = topics::earlier_partitions(store, topic).await?;
            Reply::Count(counts.into_iter().rfind(|&count| count <= index).unwrap_or(0))
        }
        Call::ListPartitions(to, id) => Reply::Done(topics::grow(store, topic, to, Some(id)).await?),
        Call::FinishGrowth(to, id) => Reply::Done(growths::finish(store, topic, id, to).await?),
        Call::BeginDeletion(id, asked, was_listed) => {
            Reply::Start(deletions::begin(store, topic, asked, was_listed, id).await?)
        }
        Call::IsBeingDeleted => Reply::Whether(deletions::is_under_way(store, topic).await?),
        Call::FindDeletion(id) => {
            Reply::Deletion(deletions::find(store, topic, id).await?.map(|found| found.value))
        }
        Call::ShowLife(id) => Reply::Deletion(deletions::update(store, topic, id, |_| {}).await?),
        Call::Decide(id) => Reply::Deletion(deletions::decide(store, topic, id).await?),
        Call::NoteDeleted(id, partitions) => {
            let note = |deletion: &mut Deletion| {
                deletion.done.extend(&partitions);
                deletion.done.sort_unstable();
                deletion.done.dedup();
            };
            Reply::Deletion(deletions::update(store, topic, id, note).await?)
        }
        Call::CallOff(id) => Reply::Done(deletions::call_off(store, topic, id).await?),
        Call::AnnounceDeletion(id) => Reply::Whether(deletions::announce(store, topic, id).await?),
        Call::Forget(id) => Reply::Done(topics::remove(store, topic, Some(id)).await?),
        Call::IsFeed => Reply::Whether(feed_record::is_declared(store, topic).await?),
        Call::ReserveFeed => Reply::Reservation(feeds::reserve(store, topic).await?),
        Call::AdoptSchemas(from) => Reply::OlderTopics(feeds::adopt_schemas(store, topic, &from).await?),
        Call::ListFeed(shards, reserved) => {
            Reply::Whether(feeds::list(store, topic, shards, reserved).await?)
        }
        Call::BeginClearance(id, shards) => {
            Reply::Start(clearances::begin(store, namespace_of(topic), shards, id).await?)
        }
        Call::IsClearancePreceded => {
            Reply::Whether(clearances::is_preceded(store, namespace_of(topic)).await?)
        }
        Call::ForgetCleared(id) => Reply::Done(clearances::forget(store, namespace_of(topic), id).await?),
        Call::AllDeletions => Reply::Deletions(deletions::all(store).await?),
    })
}
