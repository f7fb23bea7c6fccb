//! Namespaces, and what can be done to all the topics of one.

use ::topics::admin::Verb;
use axum::Json;
use axum::response::Response;
use metadata::catalogue::listing::TopicPages;
use metadata::catalogue::{self, namespaces};
use pulsar_wire::TopicsMode;
use records::TopicName;
use records::catalogue::Refusal;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{Body, Query};
use crate::listing::{self, Listed};
use crate::owner::for_each;
use crate::path::{NAMESPACE, Names};
use crate::route::{Routes, get, post, put};
use crate::topics::Force;
use crate::{policies, topics};

/// Topics with more partitions than this are deleted one at a time.
const WIDE_PARTITIONS: u32 = 256;

pub fn routes() -> Routes {
    let at = |rest: &str| format!("{NAMESPACE}{rest}");
    Routes::new()
        .route("/admin/v2/namespaces/{tenant}", get(list))
        .route(NAMESPACE, get(policies::describe).put(create).delete(remove))
        .route(&at("/topics"), get(list_topics))
        .route(&at("/unload"), put(unload))
        .route(&at("/clearBacklog"), post(clear_backlogs))
        .route(&at("/clearBacklog/{subscription}"), post(clear_backlog))
        .route(&at("/unsubscribe/{subscription}"), post(unsubscribe))
}

async fn list(api: Api, names: Names) -> Answer {
    namespaces::tenant(&api.store, names.tenant()).await?;
    Ok(Json(json!(namespaces::list(&api.store, names.tenant()).await?)))
}

async fn create(api: Api, names: Names, Body(policies): Body<Value>) -> Done {
    namespaces::tenant(&api.store, names.tenant()).await?;
    policies::create_namespace(&api, &names, policies).await
}

async fn remove(api: Api, names: Names, Query(Force { force }): Query<Force>) -> Done {
    if force {
        return remove_with_topics(&api, names.namespace()).await;
    }
    namespaces::remove(&api.store, names.namespace()).await?;
    DONE
}

pub async fn remove_with_topics(api: &Api, namespace: &str) -> Done {
    // Refuse before any topic goes, and not after all have.
    namespaces::check_removable(namespace)?;
    namespaces::policies(&api.store, namespace).await?;
    let mut pages = TopicPages::of(namespace);
    while let Some(page) = pages.next(&api.store).await? {
        let delete = |(path, partitions): (records::TopicPath, u32)| async move {
            let topic = TopicName::from_path(&path).map_err(Failure::refused)?;
            match partitions {
                0 => topics::delete_plain(api, &topic, true).await,
                _ => topics::delete_partitioned(api, &topic, true).await,
            }
        };
        // The names of a wide topic's partitions are all in memory while it is deleted.
        let (wide, narrow): (Vec<_>, Vec<_>) =
            page.into_iter().partition(|&(_, partitions)| partitions > WIDE_PARTITIONS);
        for_each(narrow, delete).await?;
        for topic in wide {
            delete(topic).await?;
        }
    }
    match namespaces::remove(&api.store, namespace).await {
        // One that only its topics implied has gone with them.
        Err(catalogue::Failure::Refused(Refusal::NotFound(_))) => DONE,
        outcome => outcome.map_err(Failure::from).and(DONE),
    }
}

#[derive(Deserialize)]
struct Listing {
    mode: Option<Mode>,
}

#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum Mode {
    Persistent,
    NonPersistent,
    All,
}

async fn list_topics(
    api: Api,
    names: Names,
    Query(Listing { mode }): Query<Listing>,
) -> Result<Response, Failure> {
    let mode = match mode {
        Some(Mode::Persistent) | None => TopicsMode::Persistent,
        Some(Mode::NonPersistent) => TopicsMode::NonPersistent,
        Some(Mode::All) => TopicsMode::All,
    };
    listing::respond(&api, names.namespace(), mode, Listed::Members).await
}

async fn unload(api: Api, names: Names) -> Done {
    apply_to_all(&api, &names, &Verb::Unload).await
}

async fn clear_backlog(api: Api, names: Names) -> Done {
    let verb = Verb::Skip { name: names.get("subscription")?, entries: u64::MAX };
    apply_to_all(&api, &names, &verb).await
}

async fn clear_backlogs(api: Api, names: Names) -> Done {
    let api = &api;
    let skip_all = |name| Verb::Skip { name, entries: u64::MAX };
    listing::in_batches(api, names.namespace(), |topics| async move {
        api.ask_every_subscription(&topics, skip_all).await
    })
    .await
}

async fn unsubscribe(api: Api, names: Names) -> Done {
    let verb = Verb::Unsubscribe { name: names.get("subscription")?, force: false };
    apply_to_all(&api, &names, &verb).await
}

/// Passes over the topics that lack the verb's subscription, so that a request can be repeated.
async fn apply_to_all(api: &Api, names: &Names, verb: &Verb) -> Done {
    let apply = |topics: Vec<TopicName>| async move { api.ask_all(&topics, verb).await.and(DONE) };
    listing::in_batches(api, names.namespace(), apply).await
}
