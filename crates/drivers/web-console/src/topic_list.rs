//! The list of topics: those of the catalogue whose names are most like what was typed.

use std::time::Duration;

use admin_api::{Api, Failure};
use axum::Json;
use axum::extract::Query;
use metadata::catalogue::listing::TopicPages;
use records::{TopicName, TopicPath};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::likeness::Search;

const PAGE_TOPICS: usize = 100;
/// Later pages are reached by a narrower search.
const PAGES_MAX: usize = 100;
/// After this the answer comes with what has been found, and says so.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
pub struct Asked {
    #[serde(default)]
    like: String,
    #[serde(default)]
    page: usize,
}

/// Shorter names come first, which puts numbers in their order.
type Rank = (u32, usize, TopicPath, u32);

pub async fn serve(api: Api, Query(Asked { like, page }): Query<Asked>) -> Result<Json<Value>, Failure> {
    let (search, until) = (Search::new(&like), Instant::now() + PATIENCE);
    let page = page.min(PAGES_MAX - 1);
    let (mut best, mut searched, mut matches) = (Vec::<Rank>::new(), 0, 0);
    let mut pages = namespace_in(&like).map_or_else(TopicPages::all, |namespace| TopicPages::of(&namespace));
    let mut is_whole = true;
    while let Some(topics) = pages.next(&api.store).await? {
        searched += topics.len();
        for (path, partitions) in topics {
            let Some(distance) = search.distance(&path) else { continue };
            matches += 1;
            best.push((distance, path.len(), path, partitions));
        }
        best.sort();
        best.truncate((page + 1) * PAGE_TOPICS);
        if Instant::now() > until {
            is_whole = false;
            break;
        }
    }
    let is_exact = |rank: &Rank| rank.0 == 0;
    let row = |(_, _, path, partitions): &Rank| {
        Some(json!({ "topic": TopicName::from_path(path).ok()?, "partitions": partitions }))
    };
    Ok(Json(json!({
        "topics": best.iter().skip(page * PAGE_TOPICS).filter_map(row).collect::<Value>(),
        "exact": best.iter().take_while(|rank| is_exact(rank)).count(),
        "matches": matches,
        "searched": searched,
        "isWhole": is_whole,
        "page": page,
        "hasMore": page + 1 < PAGES_MAX && (page + 1) * PAGE_TOPICS < matches,
    })))
}

/// The namespace with which the text begins, if it spells one out up to the second slash.
fn namespace_in(typed: &str) -> Option<String> {
    let (namespace, _) = typed.trim().rsplit_once('/')?;
    Some(TopicName::parse(&format!("{namespace}/_")).ok()?.namespace().into())
}
