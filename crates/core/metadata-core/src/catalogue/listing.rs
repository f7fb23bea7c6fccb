//! Listing a namespace's topics, a page at a time, and telling a watcher how the list has changed.
//!
//! Pages are read at different moments. So a listing has every topic that existed throughout, and may or
//! may not have one that came or went meanwhile.

use std::sync::Arc;

use ledger::Revision;
use records::TopicPath;
use records::catalogue::{Answer, Refusal, Selection, TopicChanges, TopicList};
use records::listing::{Filter, Names, Recent, TopicEvent};
use records::pattern::Pattern;

use super::{CatalogueStore, Failure};
use crate::key;
pub use crate::pages::Pages;

/// How much of the names one step tries a pattern on.
const STEP_BYTES: usize = 4 << 10;
/// News for a watcher with more bytes of names than this waits in a queue, as a whole list does.
const SHORT_NEWS_BYTES: usize = 16 << 10;

/// A namespace's topics, each with its number of partitions. Zero is not partitioned.
pub struct TopicPages(Pages);

impl TopicPages {
    /// Reads nothing yet.
    pub fn of(namespace: &str) -> Self {
        Self(Pages::under(key::topic(&format!("{namespace}/"))))
    }

    /// Those of every namespace.
    pub fn all() -> Self {
        Self(Pages::under(key::TOPICS.into()))
    }

    /// The next page, which may be empty, or `None` after the last.
    pub async fn next(
        &mut self,
        store: &impl CatalogueStore,
    ) -> Result<Option<Vec<(TopicPath, u32)>>, Failure> {
        let Some(items) = self.0.next(store).await? else { return Ok(None) };
        let topics = items.iter().map(|item| Ok((item.key[key::TOPICS.len()..].into(), item.decode()?)));
        topics.collect::<Result<_, Failure>>().map(Some)
    }
}

/// The topics that a pattern consumer asks for. If the pattern cannot be applied here, the client gets them all.
pub(super) async fn select(store: &impl CatalogueStore, selection: &Selection) -> Result<TopicList, Failure> {
    let pattern = compile(store, selection).await.unwrap_or_default();
    let is_filtered = pattern.is_some();
    let names = list(Filter { selection: selection.clone(), pattern }, store).await?;
    Ok(TopicList { names, is_filtered })
}

/// What a watcher must be told. If what it has missed is not known, it is told again of every topic.
pub(super) async fn changes(
    store: &impl CatalogueStore,
    selection: &Selection,
    after: Option<Revision>,
) -> Result<TopicChanges, Failure> {
    let filter = Filter { selection: selection.clone(), pattern: compile(store, selection).await? };
    match store.recent(selection, after).await? {
        Recent::Unknown { now } => {
            Ok(TopicChanges { added: list(filter, store).await?, removed: Vec::new(), revision: now })
        }
        Recent::Events { events, now } => {
            // A few events can stand for megabytes of partitions, and every watcher would gather them at once.
            let bytes = events.iter().map(|event| event.path.len() * event.partitions.max(1) as usize);
            let _permit = if bytes.sum::<usize>() > SHORT_NEWS_BYTES {
                Some(store.begin_listing().await)
            } else {
                None
            };
            let mut names = Names::default();
            apply(&Arc::new(filter), store, events, &mut names).await?;
            let (added, removed) = names.into_added_and_removed();
            Ok(TopicChanges { added, removed, revision: now })
        }
    }
}

/// Whether an answer has so many names that it keeps its room until it is taken.
pub fn is_long(answer: &Answer) -> bool {
    let bytes = |names: &[String]| names.iter().map(String::len).sum::<usize>();
    match answer {
        Answer::Topics(list) => bytes(&list.names) > SHORT_NEWS_BYTES,
        Answer::Changes(news) => bytes(&news.added) + bytes(&news.removed) > SHORT_NEWS_BYTES,
        _ => false,
    }
}

async fn compile(store: &impl CatalogueStore, selection: &Selection) -> Result<Option<Pattern>, Refusal> {
    let Some(text) = selection.pattern.clone() else { return Ok(None) };
    store.compute(move || Pattern::compile(&text)).await.map(Some)
}

async fn list(filter: Filter, store: &impl CatalogueStore) -> Result<Vec<String>, Failure> {
    let _permit = store.begin_listing().await;
    let mut pages = TopicPages(Pages::under(key::topic(&filter.path_prefix())));
    let filter = Arc::new(filter);
    let mut names = Names::default();
    while let Some(page) = pages.next(store).await? {
        let events = page.into_iter().map(|(path, partitions)| TopicEvent { path, partitions, exists: true });
        apply(&filter, store, events.collect(), &mut names).await?;
    }
    Ok(names.into_added_and_removed().0)
}

/// Adds the selected events to `names`, in steps of a bounded size.
async fn apply(
    filter: &Arc<Filter>,
    store: &impl CatalogueStore,
    events: Vec<TopicEvent>,
    names: &mut Names,
) -> Result<(), Failure> {
    let mut events = events.into_iter().peekable();
    while events.peek().is_some() {
        let mut step = Vec::new();
        let mut bytes = 0;
        while let Some(event) = events.next_if(|_| bytes < STEP_BYTES) {
            bytes += event.path.len();
            step.push(event);
        }
        let filter = Arc::clone(filter);
        let gathered = std::mem::take(names);
        *names = store.compute(move || filter.apply(step, gathered)).await?;
    }
    Ok(())
}
