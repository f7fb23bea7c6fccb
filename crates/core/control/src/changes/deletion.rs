//! Deleting a topic, or a subscription, from all its partitions or from none.
//!
//! 1. The catalogue records the deletion, and admits no attach from then on.
//! 2. Each owner checks that its partition is unused, and *holds* it: its attaches now go to the catalogue.
//! 3. The catalogue records that the deletion is decided. Until then it can be called off, and nothing has changed.
//! 4. Each owner deletes its partition, if this deletion holds it. A later topic of that name is not held.
//! 5. The catalogue forgets the topic and the deletion together, once no broker can tell its number of partitions from memory.
//!
//! Whoever repeats a decided deletion does the last two steps too. If nobody does, [the brokers](super::unfinished) do.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use ledger::Revision;
use records::intents::{Call, Deletion, IntentId, Start};
use records::{TopicName, TopicPath, namespace_of};
use smol_str::SmolStr;
use topics::admin::{Condition, Outcome, Verb};

use super::at_once::for_each;
use super::author::{Author, QUESTION_PATIENCE, members_of};
use super::failure::{Failure, Kind};

/// How often the author of a deletion shows that it is still at work.
pub(super) const SIGN_OF_LIFE: Duration = Duration::from_secs(1);

/// Deletes a topic that has no partitions, or empties one partition. Without `force`, it must have no clients.
pub async fn delete_plain(author: Author<'_>, topic: &TopicName, force: bool) -> Result<(), Failure> {
    let asked = author.asked_at().await?;
    let is_listed = match author.members(topic).await {
        Ok(members) if members[0] != *topic => {
            return Err(Kind::Conflict.because(format!("{topic} is partitioned; delete it as such")));
        }
        Ok(_) => true,
        // Its owner may have it all the same, as after a restore of the metadata.
        Err(missing) if missing.kind == Kind::Missing => {
            if author.0.ask(topic, Verb::Inspect { barrier: true }).await? == Outcome::UnusedTopic {
                return Err(missing);
            }
            false
        }
        Err(failure) => return Err(failure),
    };
    if !force {
        author.0.ask(topic, Verb::CheckUnused(None)).await?;
        author.0.check_caller().await?;
    }
    if let Some(whole) = topic.parent()
        && author.members(&whole).await.is_ok_and(|partitions| partitions.contains(topic))
    {
        if author.is_feed(&whole).await? {
            return Err(Kind::Refused.because(format!("the feed {whole} can only be deleted as a whole")));
        }
        // A partition stays listed, and is only emptied. So its owner can do all of it in one step.
        let verb = if force { Verb::Delete } else { Verb::If(Condition::Unused, Verb::Delete.into()) };
        let has_no_subscription = || async {
            let report = author.inspect(topic, true).await?;
            // It would still be listed for the whole topic, and miss this partition's later messages.
            let Some(kept) = report.subscriptions.iter().find(|each| each.durable) else { return Ok(true) };
            Err(Kind::Refused.because(format!(
                "the partition {topic} has the subscription {}; skip its backlog, delete it first, or delete {whole}",
                kept.name
            )))
        };
        return author.change_if(std::slice::from_ref(topic), &verb, has_no_subscription).await.map(drop);
    }
    delete(author, topic, force, asked, is_listed).await?.then_some(()).ok_or_else(|| newer(topic))
}

/// Deletes a topic with all its partitions. Without `force`, none may have clients.
pub async fn delete_partitioned(author: Author<'_>, topic: &TopicName, force: bool) -> Result<(), Failure> {
    let asked = author.asked_at().await?;
    let partitions = author.members(topic).await?;
    if partitions[0] == *topic {
        return Err(Kind::Conflict.because(format!("{topic} is not partitioned; delete it as a plain topic")));
    }
    // The owners check again, but a deletion that is refused here has kept no client waiting.
    if !force {
        author.ask_all(&partitions, &Verb::CheckUnused(None)).await?;
        author.0.check_caller().await?;
    }
    delete(author, topic, force, asked, true).await?.then_some(()).ok_or_else(|| newer(topic))
}

/// Deletes the topic that had this name at the revision `asked`. Returns false if it has been made anew or has grown.
async fn delete(
    author: Author<'_>,
    topic: &TopicName,
    force: bool,
    asked: Revision,
    is_listed: bool,
) -> Result<bool, Failure> {
    let emptied = empty(author, topic, force, asked, is_listed).await?;
    if let Emptied::By(id) = emptied {
        forget(author, &[(topic.path().into(), id)]).await?;
    }
    Ok(!matches!(emptied, Emptied::Newer))
}

/// What came of all steps but the last.
pub enum Emptied {
    /// By this deletion.
    By(IntentId),
    /// It is forgotten already.
    Gone,
    /// It has been made anew or has grown, and stays.
    Newer,
}

/// Deletes the partitions of the topic that had this name at the revision `asked`. The caller must then [`forget`] it.
pub async fn empty(
    author: Author<'_>,
    topic: &TopicName,
    force: bool,
    asked: Revision,
    is_listed: bool,
) -> Result<Emptied, Failure> {
    let (path, wait) = (&*topic.path(), author.wait());
    let deletion = loop {
        match author.call(path, Call::BeginDeletion(author.0.fresh_id(), asked, is_listed)).await? {
            Start::Gone => return Ok(Emptied::Gone),
            Start::Newer => return Ok(Emptied::Newer),
            Start::Preceded(other) if other.is_decided => break other,
            Start::Preceded(_) => wait.for_others(topic).await?,
            Start::Begun(deletion) => {
                let decide = async {
                    hold(author, topic, &deletion, force, None).await?;
                    let decided = author.call::<Option<Deletion>>(path, Call::Decide(deletion.id));
                    decided.await?.ok_or_else(called_off)
                };
                match at_work(author, path, deletion.id, decide).await {
                    Ok(decided) => break decided,
                    Err(failure) => return end(author, topic, &deletion).await.and(Err(failure)),
                }
            }
        }
    };
    let members = members_of(topic, deletion.partitions)?;
    author.ask_all(&members, &deletion_verb(deletion.id)).await?;
    Ok(Emptied::By(deletion.id))
}

/// The last step, after which the names are free. The topics are of one namespace, and share one wait for the brokers.
pub async fn forget(author: Author<'_>, emptied: &[(TopicPath, IntentId)]) -> Result<(), Failure> {
    let announce =
        |(path, id): (TopicPath, _)| async move { author.call(&path, Call::AnnounceDeletion(id)).await };
    if for_each(emptied.to_vec(), announce).await?.contains(&true) {
        author.0.await_heard(namespace_of(&emptied[0].0)).await?;
    }
    let remove = |(path, id): (TopicPath, _)| async move { author.call::<()>(&path, Call::Forget(id)).await };
    for_each(emptied.to_vec(), remove).await.map(drop)
}

pub(super) fn deletion_verb(id: IntentId) -> Verb {
    Verb::If(Condition::HeldFor(id), Verb::Delete.into())
}

/// Deletes a subscription from a topic and all its partitions. Without `force`, no partition loses it unless all can.
pub async fn unsubscribe(
    author: Author<'_>,
    topic: &TopicName,
    name: SmolStr,
    force: bool,
) -> Result<Vec<Outcome>, Failure> {
    let (path, wait) = (&*topic.path(), author.wait());
    let members = author.members(topic).await?;
    if !force {
        author.ask_all(&members, &Verb::CheckUnused(Some(name.clone()))).await?;
    }
    if members[0] == *topic {
        return author.change(topic, &Verb::Unsubscribe { name, force }).await;
    }
    let deletion = loop {
        let asked = author.asked_at().await?;
        match author.call(path, Call::BeginDeletion(author.0.fresh_id(), asked, true)).await? {
            Start::Begun(deletion) => break deletion,
            Start::Gone => return Ok(Vec::new()),
            Start::Preceded(_) | Start::Newer => wait.for_others(topic).await?,
        }
    };
    let outcomes = at_work(author, path, deletion.id, async {
        author.0.check_caller().await?;
        if !force {
            hold(author, topic, &deletion, force, Some(name.clone())).await?;
        }
        let (members, verb) = (members_of(topic, deletion.partitions)?, Verb::Unsubscribe { name, force });
        author.change_if(&members, &verb, || stands(author, path, deletion.id)).await
    })
    .await;
    end(author, topic, &deletion).await.and(outcomes)
}

async fn hold(
    author: Author<'_>,
    topic: &TopicName,
    deletion: &Deletion,
    force: bool,
    subscription: Option<SmolStr>,
) -> Result<(), Failure> {
    let (members, path) = (members_of(topic, deletion.partitions)?, &*topic.path());
    let verb = Verb::Hold { deletion: deletion.id, force, subscription };
    author.change_if(&members, &verb, || stands(author, path, deletion.id)).await.map(drop)
}

pub(super) async fn stands(author: Author<'_>, path: &str, id: IntentId) -> Result<bool, Failure> {
    author.call::<Option<Deletion>>(path, Call::FindDeletion(id)).await?.map(|_| true).ok_or_else(called_off)
}

/// Runs `work`, and keeps the other brokers from taking the deletion for abandoned meanwhile.
pub(super) async fn at_work<T>(
    author: Author<'_>,
    path: &str,
    id: IntentId,
    work: impl Future<Output = T>,
) -> T {
    let show_life = async {
        loop {
            author.0.sleep(SIGN_OF_LIFE).await;
            // If this keeps failing the deletion is called off, which `work` finds out.
            let _ = author.0.catalogue(path, Call::ShowLife(id)).await;
        }
    };
    match select(pin!(work), pin!(show_life)).await {
        Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
    }
}

/// Lets attaches in again, unless the deletion has been decided after all.
async fn end(author: Author<'_>, topic: &TopicName, deletion: &Deletion) -> Result<(), Failure> {
    let path = &*topic.path();
    author.call::<()>(path, Call::CallOff(deletion.id)).await?;
    if author.call::<Option<Deletion>>(path, Call::FindDeletion(deletion.id)).await?.is_none() {
        // A hold that stays costs only one question to the catalogue, at the next attach.
        let release = Verb::If(Condition::HeldFor(deletion.id), Verb::Release.into());
        let members = members_of(topic, deletion.partitions)?;
        select(pin!(author.ask_all(&members, &release)), author.0.sleep(QUESTION_PATIENCE)).await;
    }
    Ok(())
}

pub(super) fn called_off() -> Failure {
    Kind::Unavailable
        .because("this broker was too slow, and the others have called the deletion off; try again")
}

fn newer(topic: &TopicName) -> Failure {
    Kind::Conflict
        .because(format!("{topic} has been made anew or has grown since its deletion was asked for"))
}
