//! Deleting all the plain topics of a namespace at once, which is called a *clearance*.
//!
//! It takes the five steps of [a deletion](super::deletion), with the shards in the place of the partitions. So it needs one
//! record and a few requests to each shard, however many topics there are. It is always by force, and needs level 2.
//! Partitions, and topics that are named like one, are left to deletions of their own.

use ledger::ShardId;
use records::intents::{Call, Deletion, IntentId, Start, clearance_of};
use records::{TopicName, namespace_of};
use topics::admin::{Outcome, Verb};

use super::author::{Author, RETRY};
use super::deletion::{at_work, called_off, stands};
use super::failure::{Failure, Kind};

/// Deletes the plain topics that the namespace has while the caller still waits.
pub async fn clear(author: Author<'_>, namespace: &str, shards: u32) -> Result<(), Failure> {
    let (path, wait) = (&clearance_of(namespace), author.wait());
    let addresses = &addresses(namespace, shards)?;
    let id = loop {
        match author.call(path, Call::BeginClearance(author.0.fresh_id(), shards)).await? {
            Start::Begun(deletion) => break deletion.id,
            Start::Preceded(_) | Start::Gone | Start::Newer => wait.for_others(&namespace).await?,
        }
    };
    let decide = async {
        // Nothing has been made since the record, so nothing that goes can be from after the caller has given up.
        author.0.check_caller().await?;
        while author.call(path, Call::IsClearancePreceded).await? {
            wait.for_others(&namespace).await?;
        }
        hold(author, path, id, addresses).await?;
        author.call::<Option<Deletion>>(path, Call::Decide(id)).await?.ok_or_else(called_off)
    };
    if let Err(failure) = at_work(author, path, id, decide).await {
        // A hold that stays costs only one question to the catalogue, at the next attach.
        return author.call::<()>(path, Call::CallOff(id)).await.and(Err(failure));
    }
    at_work(author, path, id, empty(author, id, addresses.clone())).await?;
    forget(author, path, id).await
}

/// For each shard, a name of the namespace that leads to it. No topic need have that name.
pub(super) fn addresses(namespace: &str, shards: u32) -> Result<Vec<TopicName>, Failure> {
    let (mut found, mut missing) = (vec![None; shards as usize], shards);
    for number in 0_u64.. {
        if missing == 0 {
            break;
        }
        let name = TopicName::from_path(&format!("{namespace}/{number}"));
        let name = name.map_err(|error| Kind::Refused.because(error))?;
        let place = &mut found[ShardId::of_topic(name.as_str(), shards).0 as usize];
        missing -= u32::from(place.replace(name).is_none());
    }
    Ok(found.into_iter().flatten().collect())
}

/// An owner holds only what it had at its mark, and only so many in one step.
async fn hold(author: Author<'_>, path: &str, id: IntentId, addresses: &[TopicName]) -> Result<(), Failure> {
    assert_eq!(namespace_of(path), addresses[0].namespace());
    let mut left = addresses.to_vec();
    while !left.is_empty() {
        let marks = author.ask_all(&left, &Verb::Mark).await?;
        stands(author, path, id).await?;
        let verb_for = |outcome| match outcome {
            Outcome::Mark(mark) => Verb::HoldAll { deletion: id, mark },
            _ => Verb::Mark,
        };
        let requests = left.iter().cloned().zip(marks.into_iter().map(verb_for)).collect();
        keep_unfinished(author, &mut left, author.0.ask_each(requests).await?).await;
    }
    Ok(())
}

/// Has the shards at these addresses delete what they hold for a clearance that is decided.
pub(super) async fn empty(author: Author<'_>, id: IntentId, mut left: Vec<TopicName>) -> Result<(), Failure> {
    while !left.is_empty() {
        let outcomes = author.ask_all(&left, &Verb::DeleteHeld(id)).await?;
        if outcomes.iter().any(|outcome| !matches!(outcome, Outcome::Done | Outcome::Changed)) {
            return Err(Kind::Unavailable.because("a shard is at another broker"));
        }
        keep_unfinished(author, &mut left, outcomes).await;
    }
    Ok(())
}

/// The last step, after which the names are free.
pub(super) async fn forget(author: Author<'_>, path: &str, id: IntentId) -> Result<(), Failure> {
    at_work(author, path, id, author.call(path, Call::ForgetCleared(id))).await
}

async fn keep_unfinished(author: Author<'_>, left: &mut Vec<TopicName>, outcomes: Vec<Outcome>) {
    let mut outcomes = outcomes.into_iter();
    left.retain(|_| outcomes.next() != Some(Outcome::Done));
    if !left.is_empty() {
        author.0.sleep(RETRY).await;
    }
}
