//! Creating, moving and deleting subscriptions. On a partitioned topic, each is done to every partition.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use ledger::WallTime;
use ledger::catalogue::Admission;
use metadata::catalogue::topics;
use serde::Deserialize;
use serde_json::json;
use shard::admin::{Id, Outcome, Verb};

use crate::api::{Answer, Api, Body, DONE, Done, Routes};
use crate::failure::Failure;
use crate::path::{Names, TOPIC};
use crate::topics::Force;

pub fn routes() -> Routes {
    let at = |rest: &str| format!("{TOPIC}/subscription/{{subscription}}{rest}");
    Routes::new()
        .route(&format!("{TOPIC}/subscriptions"), get(list))
        .route(&at(""), put(create).delete(delete))
        .route(&at("/skip_all"), post(skip_all))
        .route(&at("/skip/{count}"), post(skip))
        .route(&at("/expireMessages/{seconds}"), post(expire))
        .route(&format!("{TOPIC}/all_subscription/expireMessages/{{seconds}}"), post(expire_all))
        .route(&at("/resetcursor"), post(seek_id))
        .route(&at("/resetcursor/{time}"), post(seek_time))
}

async fn list(api: Api, names: Names) -> Answer {
    let reports = api.inspect_all(&api.members(&names.topic).await?, true).await?;
    let subscriptions = reports.into_iter().flat_map(|report| report.subscriptions);
    Ok(Json(json!(subscriptions.map(|each| each.name).collect::<BTreeSet<_>>())))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Position {
    ledger_id: i64,
    entry_id: i64,
    #[serde(default, alias = "isExcluded")]
    excluded: bool,
}

impl Position {
    /// A place within a batch stands for the batch's start.
    fn id(&self) -> Id {
        Id { ledger: self.ledger_id, entry: self.entry_id.saturating_add(self.excluded.into()) }
    }
}

/// Creates the topic too, if a consumer could.
async fn create(api: Api, names: Names, Body(start): Body<Option<Position>>) -> Done {
    let topic = &*names.topic.path();
    if topics::partitions(&api.store, topic, true).await? == 0 {
        topics::admit(&api.store, &Admission { topic: topic.into(), may_create: true, schema: None }).await?;
    }
    let start = start.map_or(Id::LATEST, |position| position.id());
    check_single(&api, &names, start).await?;
    apply(&api, &names, Verb::Subscribe { name: names.get("subscription")?, start }).await
}

async fn delete(api: Api, names: Names, Query(Force { force }): Query<Force>) -> Done {
    apply(&api, &names, Verb::Unsubscribe { name: names.get("subscription")?, force }).await
}

async fn skip_all(api: Api, names: Names) -> Done {
    apply(&api, &names, Verb::Skip { name: names.get("subscription")?, entries: u64::MAX }).await
}

async fn skip(api: Api, names: Names) -> Done {
    if api.members(&names.topic).await?.len() > 1 {
        let reason = "partitions have no common order to count in; name one";
        return Err(Failure::new(StatusCode::METHOD_NOT_ALLOWED, reason));
    }
    apply(&api, &names, Verb::Skip { name: names.get("subscription")?, entries: names.get("count")? }).await
}

async fn expire(api: Api, names: Names) -> Done {
    apply(&api, &names, Verb::Expire { name: names.get("subscription")?, before: expiry(&names)? }).await
}

async fn expire_all(api: Api, names: Names) -> Done {
    let before = expiry(&names)?;
    api.ask_every_subscription(&api.members(&names.topic).await?, |name| Verb::Expire { name, before }).await
}

fn expiry(names: &Names) -> Result<WallTime, Failure> {
    let age = names.get::<u64>("seconds")?.saturating_mul(1000);
    Ok(WallTime(net::Clock::start().now().wall.0.saturating_sub(age)))
}

async fn seek_id(api: Api, names: Names, Body(position): Body<Position>) -> Done {
    check_single(&api, &names, position.id()).await?;
    apply(&api, &names, Verb::SeekId { name: names.get("subscription")?, id: position.id() }).await
}

async fn seek_time(api: Api, names: Names) -> Done {
    apply(
        &api,
        &names,
        Verb::SeekTime { name: names.get("subscription")?, time: WallTime(names.get("time")?) },
    )
    .await
}

/// Only the earliest and the latest id mean the same in every partition.
async fn check_single(api: &Api, names: &Names, id: Id) -> Result<(), Failure> {
    let is_an_end = [Id::EARLIEST.ledger, Id::LATEST.ledger].contains(&id.ledger);
    let is_single = is_an_end || api.members(&names.topic).await?.len() == 1;
    is_single
        .then_some(())
        .ok_or_else(|| Failure::refused("a message id belongs to one partition; name that one"))
}

/// Succeeds if the verb applied to any partition, so that a request that failed half-way can be repeated.
async fn apply(api: &Api, names: &Names, verb: Verb) -> Done {
    let outcomes = api.ask_all(&api.members(&names.topic).await?, &verb).await?;
    let name: String = names.get("subscription")?;
    if outcomes.contains(&Outcome::Done) {
        DONE
    } else if outcomes.contains(&Outcome::SubscriptionExists) {
        Err(Failure::conflict(format!("the subscription {name} already exists")))
    } else {
        Err(Failure::missing(format!("{} has no subscription {name}", names.topic)))
    }
}
