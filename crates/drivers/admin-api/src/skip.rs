//! Skipping a number of messages, which is the one change that does harm if it is repeated.
//!
//! A repeat looks like a second skip. But a library repeats only what it has had no answer to, so a skip that follows
//! one whose answer may be lost is refused, once. Its caller can then look at the backlog.
//!
//! The network can also lose an answer that has left, and the broker cannot know that. Only Java's admin library then
//! repeats the request by itself, so it may skip the same number of a subscription's entries only once in a while.

use std::time::Duration;

use metadata::catalogue::{Share, skips};
use records::TopicName;
use tokio::time::{Instant, sleep};

use crate::api::{Api, Broker, Done};
use crate::failure::Failure;
use crate::owner::RETRY;

/// By then the answer has been written to its socket.
const ANSWER_LEAVES: Duration = Duration::from_millis(50);
/// How long a skip waits for the one before it to be answered.
const TURN_MAX: Duration = Duration::from_secs(3);
/// No library repeats a request this late.
const NOTE_AGE_MAX: Duration = Duration::from_secs(600);

/// Runs `skip`, which passes so many `entries`, unless this may be a repeat.
pub async fn once(
    api: &Api,
    topic: &TopicName,
    subscription: &str,
    entries: u64,
    skip: impl Future<Output = Done>,
) -> Done {
    if !api.is_java {
        return unless_unanswered(api, topic, subscription, skip).await;
    }
    // This note stays until `forget_old_notes` removes it.
    let Ok(note) = skips::note(&api.store, &topic.path(), &format!("{subscription}/{entries}")).await? else {
        return Err(Failure::conflict(format!(
            "Java's admin library has recently asked to skip {entries} entries of {subscription}, and it repeats a \
             request whose answer is lost; nothing more was skipped, so check the backlog, and to skip as many again \
             use `ledgerline subscriptions skip`, reset the subscription to a message id, or wait twenty minutes"
        )));
    };
    let outcome = unless_unanswered(api, topic, subscription, skip).await;
    if outcome.as_ref().is_err_and(|failure| failure.status.is_client_error()) {
        // Nothing was skipped. A note that stays all the same costs only refusals.
        let _ = skips::remove(&api.to_the_end().store, note).await;
    }
    outcome
}

/// Runs `skip`, unless the answer to the subscription's last skip may not have left its broker.
async fn unless_unanswered(
    api: &Api,
    topic: &TopicName,
    subscription: &str,
    skip: impl Future<Output = Done>,
) -> Done {
    let (path, wait) = (topic.path(), api.wait());
    let mut earlier = None;
    let note = loop {
        let found = match skips::note(&api.store, &path, subscription).await? {
            Ok(note) => break note,
            Err(found) => found,
        };
        earlier.take_if(|(note, _)| *note != found);
        if earlier.get_or_insert((found.clone(), Instant::now())).1.elapsed() >= TURN_MAX {
            settle(api, found);
            return Err(Failure::conflict(format!(
                "an earlier skip of {subscription} may have been made without an answer, and this one may be its \
                 repeat; nothing more was skipped, so check the backlog and ask again if need be"
            )));
        }
        wait.for_others(topic).await?;
    };
    let outcome = skip.await;
    settle(api, note);
    outcome
}

/// Removes the note once the answer has left, unless the caller has gone without it.
fn settle(api: &Api, note: skips::Note) {
    let api = api.to_the_end();
    if api.caller.has_left() {
        return;
    }
    tokio::spawn(async move {
        sleep(ANSWER_LEAVES).await;
        // After a pause the answer may have come too late. A note that stays costs only one refusal.
        if !api.caller.has_met_pause(api.broker.pauses()) {
            let _ = skips::remove(&api.store, note).await;
        }
    });
}

/// Removes the notes that nobody has come back for.
pub async fn forget_old_notes(broker: &dyn Broker) {
    let mut seen = Vec::new();
    loop {
        sleep(NOTE_AGE_MAX).await;
        let Some(store): Option<Share> = broker.catalogue().map(|catalogue| catalogue.share("")) else {
            continue;
        };
        for note in std::mem::take(&mut seen) {
            let _ = skips::remove(&store, note).await;
            sleep(RETRY).await;
        }
        seen = skips::all(&store).await.unwrap_or_default();
    }
}
