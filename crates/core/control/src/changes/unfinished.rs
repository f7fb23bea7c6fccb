//! Ending the deletions whose authors have fallen silent, so that none keeps a topic's clients waiting for good.
//!
//! One that is not decided is called off. One that is decided is finished: each broker
//! deletes the partitions that it owns and notes them in the catalogue. Doing either too early is safe.
//! A [clearance] is ended in the same way, with shards for partitions.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use futures_util::FutureExt;
use ledger::{Revision, Time, Versioned};
use probe::Bug;
use records::intents::{Call, Deletion, is_clearance};
use records::{TopicName, TopicPath, namespace_of};
use topics::admin::Outcome;

use super::at_once::for_each;
use super::author::{Author, members_of};
use super::clearance;
use super::deletion::{SIGN_OF_LIFE, deletion_verb, forget};
use super::failure::{Failure, Kind};

/// For how long the record of a deletion may stay as it is.
const SILENCE_MAX: Duration = SIGN_OF_LIFE.saturating_mul(4);

/// One broker's watch over the deletions.
#[derive(Debug, Default)]
pub struct Janitor {
    /// When each was first seen. One that is not decided counts as new whenever it is rewritten, and so does any clearance,
    /// since its author may need minutes.
    seen: BTreeMap<(u64, Revision), Time>,
}

impl Janitor {
    /// The pause between two looks.
    pub const LOOK_EVERY: Duration = SIGN_OF_LIFE;

    /// Looks at the deletions once. The `author` asks only its own broker's lanes, and does not wait for a takeover.
    pub async fn look(&mut self, author: Author<'_>) {
        let Ok(all) = author.call::<Vec<_>>("", Call::AllDeletions).await else { return };
        let (before, now) = (mem::take(&mut self.seen), author.0.time());
        let mut abandoned = Vec::new();
        for (path, Versioned { revision, value: deletion }) in all {
            let shows_life = !deletion.is_decided || is_clearance(&path);
            let key = (deletion.id.0, if shows_life { revision } else { Revision::ABSENT });
            let since = *self.seen.entry(key).or_insert(*before.get(&key).unwrap_or(&now));
            if now - since >= SILENCE_MAX {
                abandoned.push((path, deletion));
            }
        }
        // What fails is tried again at the next look, and keeps no other from being tried at this one.
        _ = for_each(abandoned, |(path, deletion)| end(author, path, deletion).map(Ok::<_, Failure>)).await;
    }
}

async fn end(author: Author<'_>, path: TopicPath, deletion: Deletion) -> Result<(), Failure> {
    let id = deletion.id;
    if !deletion.is_decided {
        tracing::warn!(topic = %path, "calling off a deletion whose broker has fallen silent");
        probe::reached("change: a silent author's deletion is called off");
        return author.call(&path, Call::CallOff(id)).await;
    }
    let is_clearance = is_clearance(&path);
    let members = &if is_clearance {
        clearance::addresses(namespace_of(&path), deletion.partitions)?
    } else {
        let topic = TopicName::from_path(&path).map_err(|error| Kind::Refused.because(error))?;
        members_of(&topic, deletion.partitions)?
    };
    let left: Vec<u32> =
        (0..members.len() as u32).filter(|index| deletion.done.binary_search(index).is_err()).collect();
    let done = for_each(left, |index| async move {
        let member = &members[index as usize];
        let is_done = if is_clearance {
            clearance::empty(author, id, vec![member.clone()]).await.is_ok()
        } else {
            matches!(author.0.ask(member, deletion_verb(id)).await, Ok(Outcome::Done | Outcome::Changed))
        };
        Ok::<_, Failure>(is_done.then_some(index))
    });
    let done: Vec<u32> = done.await?.into_iter().flatten().collect();
    let noted = if done.is_empty() {
        Some(deletion)
    } else {
        author.call(&path, Call::NoteDeleted(id, done)).await?
    };
    if noted.is_some_and(|noted| noted.done.len() == members.len() || probe::planted(Bug::ForgetHalfDeleted))
    {
        probe::reached("change: a silent author's deletion is finished");
        if is_clearance {
            probe::reached("change: a silent author's clearance is finished");
            return clearance::forget(author, &path, id).await;
        }
        forget(author, &[(path, id)]).await?;
    }
    Ok(())
}
