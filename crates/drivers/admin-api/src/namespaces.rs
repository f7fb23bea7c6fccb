//! Namespaces, and what can be done to all the topics of one.

use ::topics::admin::Verb;
use axum::Json;
use axum::response::Response;
use control::changes::{Author, clearance, deletion};
use ledger::{Level, Revision};
use metadata::catalogue::listing::TopicPages;
use metadata::catalogue::{namespaces, quota};
use pulsar_wire::TopicsMode;
use records::TopicName;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{Body, Query};
use crate::listing::{self, Listed};
use crate::owner::for_each;
use crate::path::{NAMESPACE, Names};
use crate::policies::{self, grants::revoking};
use crate::route::{Routes, get, post, put};
use crate::topics::Force;

/// Topics with more partitions than this are deleted one at a time.
const WIDE_PARTITIONS: u32 = 256;
/// So many topics share the wait at the end of their deletions, which takes seconds while a node is away.
const FORGOTTEN_AT_ONCE: usize = 256;
/// With fewer topics, it is cheaper to delete each by itself than to ask every shard.
const CLEARED_MIN: i64 = 512;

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
    let (namespace, asked) = (names.namespace(), api.asked_at().await?);
    let found = namespaces::policies(&api.store, namespace).await;
    let was_recorded = if force {
        revoking(&api, remove_with_topics(&api, namespace, asked)).await??
    } else {
        revoking(&api, namespaces::remove(&api.store, namespace, asked)).await??
    };
    if !was_recorded {
        found?;
    }
    DONE
}

/// Deletes what the namespace had at the revision `asked`. Returns whether it had any record of its own.
pub async fn remove_with_topics(api: &Api, namespace: &str, asked: Revision) -> Result<bool, Failure> {
    // Refuse before any topic goes, and not after all have.
    namespaces::check_removable(namespace)?;
    let (api, mut pages) = (&api.to_the_end(), TopicPages::of(namespace));
    if quota::report(&api.store, namespace).await?.used.topics >= CLEARED_MIN
        && metadata::in_force::level(&api.store).await? >= Level::TWO
    {
        clearance::clear(Author(api), namespace, api.store.settings().shards).await?;
    }
    while let Some(page) = pages.next(&api.store).await? {
        // A topic that is newer stays, and so then does the namespace.
        let empty = |(path, _): (records::TopicPath, u32)| async move {
            let topic = TopicName::from_path(&path).map_err(Failure::refused)?;
            Ok(match deletion::empty(Author(api), &topic, true, asked, true).await? {
                deletion::Emptied::By(id) => Some((path, id)),
                deletion::Emptied::Gone | deletion::Emptied::Newer => None,
            })
        };
        for batch in page.chunks(FORGOTTEN_AT_ONCE) {
            // The names of a wide topic's partitions are all in memory while it is deleted.
            let (wide, narrow): (Vec<_>, Vec<_>) =
                batch.iter().cloned().partition(|&(_, partitions)| partitions > WIDE_PARTITIONS);
            let mut emptied = for_each(narrow, empty).await?;
            for topic in wide {
                emptied.push(empty(topic).await?);
            }
            let emptied: Vec<_> = emptied.into_iter().flatten().collect();
            deletion::forget(Author(api), &emptied).await?;
        }
    }
    Ok(namespaces::remove(&api.store, namespace, asked).await?)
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
    listing::respond(&api, names.namespace(), mode, Listed::ForPatterns).await
}

async fn unload(api: Api, names: Names) -> Done {
    apply_to_all(&api, &names, &Verb::Unload).await
}

async fn clear_backlog(api: Api, names: Names) -> Done {
    let verb = Verb::Skip { name: names.get("subscription")?, entries: u64::MAX };
    apply_to_all(&api, &names, &verb).await
}

async fn clear_backlogs(api: Api, names: Names) -> Done {
    apply_to_all(&api, &names, &Verb::ExpireAll { before: None }).await
}

async fn unsubscribe(api: Api, names: Names) -> Done {
    let (check, asker) = (&Verb::CheckUnused(Some(names.get("subscription")?)), &api);
    let check = |topics: Vec<TopicName>| async move { asker.ask_all(&topics, check).await.and(DONE) };
    listing::in_batches(&api, names.namespace(), check).await?;
    let verb = Verb::Unsubscribe { name: names.get("subscription")?, force: false };
    apply_to_all(&api, &names, &verb).await
}

/// Passes over the topics that lack the verb's subscription, so that a request can be repeated.
async fn apply_to_all(api: &Api, names: &Names, verb: &Verb) -> Done {
    let apply = |topics: Vec<TopicName>| async move { api.change_all(&topics, verb).await.and(DONE) };
    listing::in_batches(api, names.namespace(), apply).await
}
