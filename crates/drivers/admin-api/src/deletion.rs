//! Deleting a topic, or a subscription, from all its partitions or from none.
//!
//! 1. The catalogue records the deletion, and admits no attach from then on.
//! 2. Each owner checks that its partition is unused, and *holds* it: its attaches now go to the catalogue.
//! 3. The catalogue records that the deletion is decided. Until then it can be called off, and nothing has changed.
//! 4. Each owner deletes its partition, if this deletion holds it. A later topic of that name is not held.
//! 5. The catalogue forgets the topic and the deletion together, once no broker can tell its number of partitions from memory.
//!
//! Whoever repeats a decided deletion does the last two steps too. If nobody does, [the brokers](crate::unfinished) do.

use std::time::Duration;

use ::topics::admin::{Condition, Outcome, Verb};
use axum::http::StatusCode;
use ledger::Revision;
use metadata::catalogue::deletions::{self, Start};
use metadata::catalogue::{Share, topics};
use records::intents::{Deletion, IntentId};
use records::{TopicName, TopicPath, namespace_of};
use smol_str::SmolStr;
use tokio::time::sleep;

use crate::api::{Api, Broker, DONE, Done};
use crate::failure::Failure;
use crate::owner::{for_each, members_of};
use crate::retention;

/// How often the author of a deletion shows that it is still at work.
pub const SIGN_OF_LIFE: Duration = Duration::from_secs(1);

pub async fn delete_plain(api: &Api, topic: &TopicName, force: bool) -> Done {
    let asked = api.asked_at().await?;
    let is_listed = match api.members(topic).await {
        Ok(members) if members[0] != *topic => {
            return Err(Failure::conflict(format!("{topic} is partitioned; delete it as such")));
        }
        Ok(_) => true,
        // Its owner may have it all the same, as after a restore of the metadata.
        Err(missing) if missing.status == StatusCode::NOT_FOUND => {
            if api.ask(topic, Verb::Inspect { barrier: true }).await? == Outcome::UnusedTopic {
                return Err(missing);
            }
            false
        }
        Err(failure) => return Err(failure),
    };
    if !force {
        api.ask(topic, Verb::CheckUnused(None)).await?;
        api.check_caller().await?;
    }
    if let Some(whole) = topic.parent()
        && api.members(&whole).await.is_ok_and(|partitions| partitions.contains(topic))
    {
        // A partition stays listed, and is only emptied. So its owner can do all of it in one step.
        let verb = if force { Verb::Delete } else { Verb::If(Condition::Unused, Verb::Delete.into()) };
        return api.change(topic, &verb).await.and(DONE);
    }
    delete(api, topic, force, asked, is_listed).await?.then_some(()).ok_or_else(|| newer(topic)).and(DONE)
}

pub async fn delete_partitioned(api: &Api, topic: &TopicName, force: bool) -> Done {
    let asked = api.asked_at().await?;
    let partitions = api.members(topic).await?;
    if partitions[0] == *topic {
        return Err(Failure::conflict(format!("{topic} is not partitioned; delete it as a plain topic")));
    }
    // The owners check again, but a deletion that is refused here has kept no client waiting.
    if !force {
        api.ask_all(&partitions, &Verb::CheckUnused(None)).await?;
        api.check_caller().await?;
    }
    delete(api, topic, force, asked, true).await?.then_some(()).ok_or_else(|| newer(topic)).and(DONE)
}

/// Deletes the topic that had this name at the revision `asked`. Returns false if it has been made anew or has grown.
async fn delete(
    api: &Api,
    topic: &TopicName,
    force: bool,
    asked: Revision,
    is_listed: bool,
) -> Result<bool, Failure> {
    let api = &api.to_the_end();
    let emptied = empty(api, topic, force, asked, is_listed).await?;
    if let Emptied::By(id) = emptied {
        forget(&*api.broker, &api.store, &[(topic.path().into(), id)], api.broker.patience()).await?;
    }
    Ok(!matches!(emptied, Emptied::Newer))
}

/// What came of all steps but the last.
pub enum Emptied {
    By(IntentId),
    /// It is forgotten already.
    Gone,
    /// It has been made anew or has grown, and stays.
    Newer,
}

/// Deletes the partitions of the topic that had this name at the revision `asked`. The caller must then [`forget`] it.
pub async fn empty(
    api: &Api,
    topic: &TopicName,
    force: bool,
    asked: Revision,
    is_listed: bool,
) -> Result<Emptied, Failure> {
    let (api, path, wait) = (&api.to_the_end(), &*topic.path(), api.wait());
    let deletion = loop {
        match deletions::begin(&api.store, path, asked, is_listed).await? {
            Start::Gone => return Ok(Emptied::Gone),
            Start::Newer => return Ok(Emptied::Newer),
            Start::Preceded(other) if other.is_decided => break other,
            Start::Preceded(_) => wait.for_others(topic).await?,
            Start::Begun(deletion) => {
                let decide = async {
                    hold(api, topic, &deletion, force, None).await?;
                    let decided = deletions::update(&api.store, path, deletion.id, |it| it.is_decided = true);
                    decided.await?.ok_or_else(called_off)
                };
                match at_work(api, path, deletion.id, decide).await {
                    Ok(decided) => break decided,
                    Err(failure) => return end(api, topic, &deletion).await.and(Err(failure)),
                }
            }
        }
    };
    let members = members_of(topic, deletion.partitions)?;
    api.ask_all(&members, &deletion_verb(deletion.id)).await?;
    Ok(Emptied::By(deletion.id))
}

/// The last step, after which the names are free. The topics are of one namespace, and share one wait for the brokers.
pub async fn forget(
    me: &dyn Broker,
    store: &Share,
    emptied: &[(TopicPath, IntentId)],
    patience: Duration,
) -> Result<(), Failure> {
    let announce =
        |(path, id): (TopicPath, _)| async move { Ok(deletions::announce(store, &path, id).await?) };
    if for_each(emptied.to_vec(), announce).await?.contains(&true) {
        retention::await_heard(me, store, namespace_of(&emptied[0].0), patience).await?;
    }
    let remove =
        |(path, id): (TopicPath, _)| async move { Ok(topics::remove(store, &path, Some(id)).await?) };
    for_each(emptied.to_vec(), remove).await.map(drop)
}

pub fn deletion_verb(id: IntentId) -> Verb {
    Verb::If(Condition::HeldFor(id), Verb::Delete.into())
}

/// Deletes a subscription from a topic and all its partitions. Without `force`, no partition loses it unless all can.
pub async fn unsubscribe(
    api: &Api,
    topic: &TopicName,
    name: SmolStr,
    force: bool,
) -> Result<Vec<Outcome>, Failure> {
    let (api, path, wait) = (&api.to_the_end(), &*topic.path(), api.wait());
    let members = api.members(topic).await?;
    if !force {
        api.ask_all(&members, &Verb::CheckUnused(Some(name.clone()))).await?;
    }
    if members[0] == *topic {
        return api.change(topic, &Verb::Unsubscribe { name, force }).await;
    }
    let deletion = loop {
        match deletions::begin(&api.store, path, api.asked_at().await?, true).await? {
            Start::Begun(deletion) => break deletion,
            Start::Gone => return Ok(Vec::new()),
            Start::Preceded(_) | Start::Newer => wait.for_others(topic).await?,
        }
    };
    let outcomes = at_work(api, path, deletion.id, async {
        api.check_caller().await?;
        if !force {
            hold(api, topic, &deletion, force, Some(name.clone())).await?;
        }
        let (members, verb) = (members_of(topic, deletion.partitions)?, Verb::Unsubscribe { name, force });
        api.change_if(&members, &verb, || stands(api, path, deletion.id)).await
    })
    .await;
    end(api, topic, &deletion).await.and(outcomes)
}

async fn hold(
    api: &Api,
    topic: &TopicName,
    deletion: &Deletion,
    force: bool,
    subscription: Option<SmolStr>,
) -> Result<(), Failure> {
    let (members, path) = (members_of(topic, deletion.partitions)?, &*topic.path());
    let verb = Verb::Hold { deletion: deletion.id, force, subscription };
    api.change_if(&members, &verb, || stands(api, path, deletion.id)).await.map(drop)
}

async fn stands(api: &Api, path: &str, id: IntentId) -> Result<bool, Failure> {
    deletions::find(&api.store, path, id).await?.map(|_| true).ok_or_else(called_off)
}

/// Runs `work`, and keeps the other brokers from taking the deletion for abandoned meanwhile.
async fn at_work<T>(api: &Api, path: &str, id: IntentId, work: impl Future<Output = T>) -> T {
    let show_life = async {
        loop {
            sleep(SIGN_OF_LIFE).await;
            // If this keeps failing the deletion is called off, which `work` finds out.
            let _ = deletions::update(&api.store, path, id, |_| {}).await;
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = show_life => never,
    }
}

/// Lets attaches in again, unless the deletion has been decided after all.
async fn end(api: &Api, topic: &TopicName, deletion: &Deletion) -> Result<(), Failure> {
    let path = &*topic.path();
    deletions::call_off(&api.store, path, deletion.id).await?;
    if deletions::find(&api.store, path, deletion.id).await?.is_none() {
        // A hold that stays costs only one question to the catalogue, at the next attach.
        let release = Verb::If(Condition::HeldFor(deletion.id), Verb::Release.into());
        let members = members_of(topic, deletion.partitions)?;
        let _ = tokio::time::timeout(crate::owner::QUESTION_PATIENCE, api.ask_all(&members, &release)).await;
    }
    Ok(())
}

fn called_off() -> Failure {
    Failure::unavailable("this broker was too slow, and the others have called the deletion off; try again")
}

fn newer(topic: &TopicName) -> Failure {
    Failure::conflict(format!("{topic} has been made anew or has grown since its deletion was asked for"))
}
