//! Creating, moving and deleting subscriptions. On a partitioned topic, each is done to every partition.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ::topics::admin::{Condition, Outcome, ResetStep, TopicReport, Verb};
use ::topics::{MessageId, NAME_BYTES_MAX};
use axum::Json;
use axum::http::StatusCode;
use control::changes::{Author, deletion};
use ledger::WallTime;
use metadata::catalogue::topics;
use records::TopicName;
use records::catalogue::Admission;
use serde::Deserialize;
use serde_json::json;

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{Body, Query};
use crate::path::{Names, TOPIC};
use crate::route::{Routes, get, post, put};
use crate::topics::Force;

/// The bits for so many messages fit into the body of a forwarded request.
const BATCH_MESSAGES_MAX: u32 = 1 << 17;

pub fn routes() -> Routes {
    let at = |rest: &str| format!("{TOPIC}/subscription/{{subscription}}{rest}");
    Routes::new()
        .route(&format!("{TOPIC}/subscriptions"), get(list))
        .route(&at(""), put(create).delete(delete))
        .route(&at("/properties"), get(properties).put(set_properties))
        .route(&at("/skip_all"), post(skip_all))
        .route(&at("/skip/{count}"), post(skip))
        .route(&at("/expireMessages"), post(expire_through))
        .route(&at("/expireMessages/{seconds}"), post(expire))
        .route(&format!("{TOPIC}/all_subscription/expireMessages/{{seconds}}"), post(expire_all))
        .route(&at("/resetcursor"), post(seek_id))
        .route(&at("/resetcursor/{time}"), post(seek_time))
}

async fn list(api: Api, names: Names) -> Answer {
    let shorten = |report: &mut TopicReport| {
        let mut subscriptions = std::mem::take(report).subscriptions;
        subscriptions.iter_mut().for_each(|subscription| subscription.consumers = Vec::new());
        report.subscriptions = subscriptions;
    };
    let reports = api.inspect_all(&api.members(&names.topic).await?, true, shorten).await?;
    let subscriptions = reports.into_iter().flat_map(|report| report.subscriptions);
    Ok(Json(json!(subscriptions.map(|each| each.name).collect::<BTreeSet<_>>())))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Position {
    ledger_id: i64,
    entry_id: i64,
    /// Older releases of Go's library have the other name.
    #[serde(alias = "partitionedIndex")]
    partition_index: Option<i32>,
    batch_index: Option<i32>,
    /// Start after the message, and not at it.
    #[serde(default, alias = "isExcluded")]
    excluded: bool,
    /// Only a subscription that is being created takes them here.
    properties: Option<Properties>,
}

type Properties = BTreeMap<String, String>;

/// Where a subscription is to go on.
struct Start {
    id: MessageId,
    /// If that is within a batch: one bit for each of its messages, set for those that are wanted.
    unacked: Vec<i64>,
}

impl Position {
    async fn resolve(&self, api: &Api, names: &Names) -> Result<Start, Failure> {
        let id = MessageId { ledger: self.ledger_id, entry: self.entry_id };
        // Only the earliest and the latest id mean the same in every partition.
        if [MessageId::EARLIEST.ledger, MessageId::LATEST.ledger].contains(&id.ledger) {
            return Ok(Start { id, unacked: Vec::new() });
        }
        let members = api.members(&names.topic).await?;
        let [topic] = &members[..] else {
            return Err(Failure::refused("a message id belongs to one partition; name that one"));
        };
        let partition = self.partition_index.and_then(|index| u32::try_from(index).ok());
        if partition.zip(topic.partition_index()).is_some_and(|(given, own)| given != own) {
            return Err(Failure::refused(format!("the id's `partitionIndex` is not that of {topic}")));
        }
        let batch_index = self.batch_index.and_then(|index| u32::try_from(index).ok());
        let passed = batch_index.unwrap_or(0) + u32::from(self.excluded);
        if passed == 0 {
            return Ok(Start { id, unacked: Vec::new() });
        }
        let size = if batch_index.is_some() { messages_in(api, topic, id).await? } else { Some(1) };
        Ok(match size {
            // To repeat the batch's first messages is better than to skip its last.
            None => Start { id, unacked: Vec::new() },
            Some(size) if passed < size => Start { id, unacked: bits(passed..size) },
            Some(_) => {
                Start { id: MessageId { entry: id.entry.saturating_add(1), ..id }, unacked: Vec::new() }
            }
        })
    }
}

/// `None` if a peek does not show the entry. It may be gone, behind an open transaction, or only in a compacted table.
async fn messages_in(api: &Api, topic: &TopicName, id: MessageId) -> Result<Option<u32>, Failure> {
    let Outcome::Entry(_, bytes) = api.ask(topic, Verb::PeekId(id)).await? else { return Ok(None) };
    let size = message::Body::new(bytes).metadata().map_err(Failure::refused)?.message_count();
    if size > BATCH_MESSAGES_MAX {
        return Err(Failure::refused(format!(
            "the batch at {id} is too large to start within; omit `batchIndex`"
        )));
    }
    Ok(Some(size))
}

/// As the protocol writes a set of a batch's messages.
fn bits(set: Range<u32>) -> Vec<i64> {
    let mut words = vec![0; set.end.div_ceil(i64::BITS) as usize];
    for bit in set {
        words[(bit / i64::BITS) as usize] |= 1 << (bit % i64::BITS);
    }
    words
}

/// Creates the topic too, if a consumer could.
async fn create(api: Api, names: Names, Body(mut position): Body<Option<Position>>) -> Done {
    let properties = position.as_mut().and_then(|position| position.properties.take()).unwrap_or_default();
    ::topics::Properties::of(&properties).map_err(Failure::refused)?;
    if names.get::<String>("subscription")?.len() > NAME_BYTES_MAX {
        return Err(Failure::refused(format!("a subscription's name has {NAME_BYTES_MAX} bytes at most")));
    }
    // All that can refuse the request comes before the topic is created. In a new topic, every id means its start.
    let Start { id, unacked } = match position {
        Some(position) => match position.resolve(&api, &names).await {
            Err(Failure { status: StatusCode::NOT_FOUND, .. }) => {
                Start { id: MessageId::EARLIEST, unacked: Vec::new() }
            }
            start => start?,
        },
        None => Start { id: MessageId::LATEST, unacked: Vec::new() },
    };
    let topic = &*names.topic.path();
    if api.after_deletion(&names.topic, || topics::partitions(&api.store, topic, true)).await? == 0 {
        let admission = Admission::plain(topic.into());
        api.after_deletion(&names.topic, || topics::admit(&api.store, &admission)).await?;
    }
    apply(&api, &names, Verb::Subscribe { name: names.get("subscription")?, start: id, properties }).await?;
    if unacked.is_empty() {
        return DONE;
    }
    apply(&api, &names, Verb::SeekId { name: names.get("subscription")?, id, unacked }).await
}

/// Those of the first partition that has the subscription.
async fn properties(api: Api, names: Names) -> Answer {
    let name: String = names.get("subscription")?;
    for topic in api.members(&names.topic).await? {
        let report = api.inspect(&topic, true).await?;

        if let Some(subscription) = report.subscriptions.iter().find(|each| each.name == name) {
            return Ok(Json(json!(subscription.properties)));
        }
    }
    Err(Failure::missing(format!("{} has no subscription {name}", names.topic)))
}

async fn set_properties(api: Api, names: Names, Body(properties): Body<Option<Properties>>) -> Done {
    let properties = properties.unwrap_or_default();
    ::topics::Properties::of(&properties).map_err(Failure::refused)?;
    apply(&api, &names, Verb::SetProperties { name: names.get("subscription")?, properties }).await
}

async fn delete(api: Api, names: Names, Query(Force { force }): Query<Force>) -> Done {
    let name = names.get("subscription")?;
    conclude(&names, &deletion::unsubscribe(Author(&api.to_the_end()), &names.topic, name, force).await?)
}

async fn skip_all(api: Api, names: Names) -> Done {
    apply(&api, &names, Verb::Skip { name: names.get("subscription")?, entries: u64::MAX }).await
}

async fn skip(api: Api, names: Names) -> Done {
    if api.members(&names.topic).await?.len() > 1 {
        let reason = "partitions have no common order to count in; name one";
        return Err(Failure::new(StatusCode::METHOD_NOT_ALLOWED, reason));
    }
    let name: String = names.get("subscription")?;
    // Only a subscription that exists is noted, so that callers cannot fill the metadata store with notes.
    let topic = &api.members(&names.topic).await?[0];
    if !api.inspect(topic, true).await?.subscriptions.iter().any(|each| each.name == name) {
        return conclude(&names, &[]);
    }
    let entries = names.get("count")?;
    let verb = Verb::Skip { name: name.as_str().into(), entries };
    crate::skip::once(&api, topic, &name, entries, apply(&api, &names, verb)).await
}

async fn expire(api: Api, names: Names) -> Done {
    apply(&api, &names, Verb::Expire { name: names.get("subscription")?, before: expiry(&names)? }).await
}

/// Pulsar expires one more message than was named if `excluded` is set. Here nothing after the named one is ever dropped, and
/// a batch stays whole unless that is its last message.
async fn expire_through(api: Api, names: Names, Body(position): Body<Position>) -> Done {
    api.require_finalized().await?;
    let Start { id: place, .. } = Position { excluded: true, ..position }.resolve(&api, &names).await?;
    apply(&api, &names, Verb::SkipBefore { name: names.get("subscription")?, place }).await
}

async fn expire_all(api: Api, names: Names) -> Done {
    let verb = Verb::ExpireAll { before: Some(expiry(&names)?) };
    api.change_all(&api.members(&names.topic).await?, &verb).await.and(DONE)
}

fn expiry(names: &Names) -> Result<WallTime, Failure> {
    let age = names.get::<u64>("seconds")?.saturating_mul(1000);
    Ok(WallTime(crate::time::now()?.0.saturating_sub(age)))
}

/// Pulsar's tools reset a subscription whoever consumes it, so only `force=false` prevents that.
#[derive(Deserialize)]
struct Resetting {
    force: Option<bool>,
}

async fn seek_id(
    api: Api,
    names: Names,
    Query(how): Query<Resetting>,
    Body(position): Body<Position>,
) -> Done {
    if let Some(properties) = position.properties.as_ref().filter(|properties| !properties.is_empty()) {
        return Err(Failure::not_honoured("field", "properties", &json!(properties)));
    }
    let Start { id, unacked } = position.resolve(&api, &names).await?;
    reset(&api, &names, Verb::SeekId { name: names.get("subscription")?, id, unacked }, how).await
}

async fn seek_time(api: Api, names: Names, Query(how): Query<Resetting>) -> Done {
    reset(
        &api,
        &names,
        Verb::SeekTime { name: names.get("subscription")?, time: WallTime(names.get("time")?) },
        how,
    )
    .await
}

/// Moves no partition unless all would let it.
async fn reset(api: &Api, names: &Names, seek: Verb, Resetting { force }: Resetting) -> Done {
    let members = api.members(&names.topic).await?;
    let spares_consumers = force == Some(false);
    if spares_consumers {
        api.ask_all(&members, &Verb::CheckUnused(Some(names.get("subscription")?))).await?;
    }
    // The owner looks again as it moves the cursor, since a consumer may have come meanwhile.
    let guarded = |verb: Verb| if spares_consumers { Verb::If(Condition::Unused, verb.into()) } else { verb };
    if members.len() == 1 {
        return apply(api, names, guarded(seek)).await;
    }
    api.ask_all(&members, &Verb::Reset(ResetStep::Check, seek.clone().into())).await?;
    let outcomes = api.change(&names.topic, &guarded(Verb::Reset(ResetStep::Move, seek.into()))).await;
    let half_done = |failure: Failure| {
        Failure::new(failure.status, format!("{}; other partitions may have moved", failure.reason()))
    };
    conclude(names, &outcomes.map_err(half_done)?)
}

async fn apply(api: &Api, names: &Names, verb: Verb) -> Done {
    conclude(names, &api.change(&names.topic, &verb).await?)
}

/// Succeeds if the verb applied to any partition, so that a request that failed half-way can be repeated.
fn conclude(names: &Names, outcomes: &[Outcome]) -> Done {
    let name: String = names.get("subscription")?;
    if outcomes.contains(&Outcome::Done) {
        DONE
    } else if outcomes.contains(&Outcome::SubscriptionExists) {
        Err(Failure::conflict(format!("the subscription {name} already exists")))
    } else {
        Err(Failure::missing(format!("{} has no subscription {name}", names.topic)))
    }
}
