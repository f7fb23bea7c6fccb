//! Ending the deletions whose authors have fallen silent, so that none keeps a topic's clients waiting for good.
//!
//! One that is not decided is called off. One that is decided is finished: a broker has no credentials with which to ask
//! another, so each deletes the partitions that it owns and notes them in the catalogue. Doing either too early is safe.

use std::collections::BTreeMap;
use std::time::Duration;

use ::topics::admin::Outcome;
use ledger::{Revision, Versioned};
use metadata::catalogue::{Service, deletions};
use records::intents::Deletion;
use records::{TopicName, TopicPath, namespace_of};
use tokio::time::{Instant, sleep, timeout};

use crate::api::Broker;
use crate::deletion::{SIGN_OF_LIFE, deletion_verb, forget};
use crate::failure::Failure;
use crate::owner::{QUESTION_PATIENCE, ask_lane, for_each, members_of};

/// For how long the record of a deletion may stay as it is.
const SILENCE_MAX: Duration = SIGN_OF_LIFE.saturating_mul(4);

pub async fn attend(broker: &dyn Broker) {
    // When each was first seen. One that is not decided counts as new whenever it is rewritten.
    let mut seen = BTreeMap::<(u64, Revision), Instant>::new();
    loop {
        sleep(SIGN_OF_LIFE).await;
        let Some(catalogue) = broker.catalogue() else { continue };
        let Ok(all) = deletions::all(&catalogue.share("")).await else { continue };
        let (before, now) = (std::mem::take(&mut seen), Instant::now());
        let mut abandoned = Vec::new();
        for (path, Versioned { revision, value: deletion }) in all {
            let key = (deletion.id.0, if deletion.is_decided { Revision::ABSENT } else { revision });
            let since = *seen.entry(key).or_insert(*before.get(&key).unwrap_or(&now));
            if now - since >= SILENCE_MAX {
                abandoned.push((path, deletion));
            }
        }
        let catalogue = &catalogue;
        // What fails is tried again in the next round, and keeps no other from being tried in this one.
        let _ = for_each(abandoned, |(path, deletion)| async move {
            Ok(end(broker, catalogue, path, deletion).await)
        })
        .await;
    }
}

async fn end(
    broker: &dyn Broker,
    catalogue: &Service,
    path: TopicPath,
    deletion: Deletion,
) -> Result<(), Failure> {
    let (store, id) = (catalogue.share(namespace_of(&path)), deletion.id);
    if !deletion.is_decided {
        tracing::warn!(topic = %path, "calling off a deletion whose broker has fallen silent");
        return Ok(deletions::call_off(&store, &path, id).await?);
    }
    let members = members_of(&TopicName::from_path(&path).map_err(Failure::refused)?, deletion.partitions)?;
    let left: Vec<u32> =
        (0..members.len() as u32).filter(|index| deletion.done.binary_search(index).is_err()).collect();
    let members = &members;
    let done = for_each(left, |index| async move {
        let outcome =
            timeout(QUESTION_PATIENCE, ask_lane(broker, &members[index as usize], deletion_verb(id))).await;
        Ok(matches!(outcome, Ok(Outcome::Done | Outcome::Changed)).then_some(index))
    });
    let done: Vec<u32> = done.await?.into_iter().flatten().collect();
    let note = |deletion: &mut Deletion| {
        deletion.done.extend(&done);
        deletion.done.sort_unstable();
        deletion.done.dedup();
    };
    let noted =
        if done.is_empty() { Some(deletion) } else { deletions::update(&store, &path, id, note).await? };
    if noted.is_some_and(|noted| noted.done.len() == members.len()) {
        forget(broker, &store, &[(path, id)], QUESTION_PATIENCE).await?;
    }
    Ok(())
}
