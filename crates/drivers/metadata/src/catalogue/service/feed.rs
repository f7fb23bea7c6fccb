//! Following the topics of the namespaces in which some client watches.
//!
//! A namespace has one watch on the store, however many watchers it has, and only while it has any. The feed
//! keeps the latest changes and not the list. A watcher that asks for older ones is told to list again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledger::Revision;
use records::TopicPath;
use records::catalogue::{Refusal, Selection};
use records::listing::{Recent, TopicEvent};
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::by_namespace::{ByNamespace, lock};
use super::census::{Published, Questions};
use super::resources::Resources;
use crate::catalogue::Failure;
use crate::catalogue::listing::Pages;
use crate::feed::Event;
use crate::{Client, Error, key};

/// The most namespaces in which clients may watch topics. A watcher of one more is refused, and its client polls.
const NAMESPACES_MAX: usize = 512;
/// How long a watcher's question waits for a change.
const POLL: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(250);
/// A watcher is counted for one or two of these after its last question has ended.
const CENSUS_PERIOD: Duration = Duration::from_secs(2);
/// What an event takes in memory beyond its name.
const EVENT_OVERHEAD: usize = 64;

#[derive(Clone, Default)]
pub struct Feeds(Arc<ByNamespace<Arc<Feed>>>);

struct Feed {
    /// `None` until the store has been reached.
    history: watch::Sender<Option<History>>,
    was_asked: AtomicBool,
    questions: Questions,
}

/// Every change after `since`, up to `now`.
struct History {
    since: Revision,
    now: Revision,
    events: VecDeque<(Revision, TopicEvent)>,
    bytes: usize,
}

impl Feeds {
    /// What has happened in a namespace after a revision. If nothing has, it waits for a while.
    pub async fn recent(
        &self,
        service: &Arc<Resources>,
        selection: &Selection,
        after: Option<Revision>,
    ) -> Result<Recent, Failure> {
        let feed = self.feed_of(service, &selection.namespace)?;
        let _waiting = feed.questions.enter(selection.pattern.clone().unwrap_or_default());
        let mut history = feed.history.subscribe();
        let has_news =
            |history: &Option<History>| history.as_ref().is_some_and(|history| Some(history.now) > after);
        drop(timeout(POLL, history.wait_for(has_news)).await);
        match (&*history.borrow(), after) {
            (Some(history), Some(after)) if after >= history.since => {
                let first = history.events.partition_point(|&(revision, _)| revision <= after);
                let events = history.events.range(first..).map(|(_, event)| event.clone()).collect();
                Ok(Recent::Events { events, now: history.now.max(after) })
            }
            (Some(history), _) => Ok(Recent::Unknown { now: history.now }),
            (None, _) => Err(Error::Unknown("the watch on the namespace has not begun".into()).into()),
        }
    }

    fn feed_of(&self, service: &Arc<Resources>, namespace: &str) -> Result<Arc<Feed>, Refusal> {
        let mut feeds = lock(&self.0);
        if feeds.len() >= NAMESPACES_MAX && !feeds.contains_key(namespace) {
            let reason =
                format!("this broker already watches {NAMESPACES_MAX} namespaces, and can watch no more");
            return Err(Refusal::OverLimit(reason));
        }
        let feed = feeds.entry(namespace.into()).or_insert_with_key(|namespace: &SmolStr| {
            let feed = Arc::new(Feed {
                history: watch::Sender::new(None),
                was_asked: AtomicBool::new(false),
                questions: Questions::default(),
            });
            service.runtime.spawn(self.clone().run(
                Arc::clone(service),
                namespace.clone(),
                Arc::clone(&feed),
            ));
            feed
        });
        feed.was_asked.store(true, Ordering::Relaxed);
        Ok(Arc::clone(feed))
    }

    async fn run(self, service: Arc<Resources>, namespace: SmolStr, feed: Arc<Feed>) {
        let follow_for_ever = async {
            loop {
                if let Err(Failure::Store(error)) = follow(&service, &namespace, &feed).await {
                    tracing::debug!(%namespace, %error, "the watch on topics starts afresh");
                    service.client.report(&error);
                }
                sleep(RETRY).await;
            }
        };
        tokio::select! {
            () = follow_for_ever => {}
            () = self.count_while_wanted(&service, &namespace, &feed) => {}
        }
    }

    /// Keeps the census of the feed's watchers in the store. It ends the feed once nobody has asked for a while.
    async fn count_while_wanted(&self, service: &Resources, namespace: &str, feed: &Feed) {
        let mut published = Published::default();
        let mut asked_at = Instant::now();
        loop {
            let period_end = Instant::now() + CENSUS_PERIOD;
            loop {
                if let Err(error) = published.update(service, namespace, &feed.questions).await {
                    service.client.report(&error);
                }
                // However fast watchers come, they cost the store only a few writes a second.
                sleep(RETRY).await;
                if Instant::now() >= period_end
                    || timeout_at(period_end, feed.questions.grown.notified()).await.is_err()
                {
                    break;
                }
            }
            feed.questions.end_period();
            let mut feeds = lock(&self.0);
            if feed.was_asked.swap(false, Ordering::Relaxed) {
                asked_at = Instant::now();
            } else if asked_at.elapsed() > 2 * POLL && published == Published::Nothing {
                feeds.remove(namespace);
                return;
            }
        }
    }
}

/// Starts a new history, and adds to it until the store can no longer say what happened next.
async fn follow(service: &Resources, namespace: &str, feed: &Feed) -> Result<(), Failure> {
    let scope = format!("{namespace}/");
    let mut counts = PartitionCounts::default();
    // The counts are read after this point, and the changes that follow it correct whatever was misread.
    let tail = service.client.tail().await?;
    let start = tail.position();
    counts.read(&service.client, &scope).await?;
    let empty = History { since: start, now: start, events: VecDeque::new(), bytes: 0 };
    feed.history.send_replace(Some(empty));
    let bytes_max = service.limits.watch_history_bytes;
    let deliver = |revision, events: Vec<Event>| {
        let events = events.iter().map(|event| counts.apply(event)).collect::<Result<Vec<_>, _>>()?;
        feed.history.send_modify(|history| {
            history.as_mut().expect("set above").extend(revision, events, bytes_max);
        });
        Ok(())
    };
    let prefix = key::topic(&scope);
    let Err(error) = tail.follow(&*prefix..=&*prefix, deliver).await;
    Err(error.into())
}

impl History {
    fn extend(&mut self, revision: Revision, events: Vec<TopicEvent>, bytes_max: usize) {
        let size = |event: &TopicEvent| EVENT_OVERHEAD + event.path.len();
        self.now = revision;
        self.bytes += events.iter().map(size).sum::<usize>();
        self.events.extend(events.into_iter().map(|event| (revision, event)));
        while self.bytes > bytes_max {
            let (dropped_at, event) = self.events.pop_front().expect("the bytes are those of the events");
            self.bytes -= size(&event);
            self.since = dropped_at;
        }
    }
}

/// The namespace's partitioned topics. A deletion does not say what was there, and watchers need each partition.
#[derive(Default)]
struct PartitionCounts(BTreeMap<TopicPath, u32>);

impl PartitionCounts {
    async fn read(&mut self, store: &Client, scope: &str) -> Result<(), Failure> {
        let mut pages = Pages::under(key::partitioned(scope));
        while let Some(page) = pages.next(store).await? {
            for item in page {
                self.0.insert(item.key[key::PARTITIONED.len()..].into(), item.decode()?);
            }
        }
        Ok(())
    }

    /// A topic that has grown is announced whole, which clients take as well as its new partitions alone.
    fn apply(&mut self, event: &Event) -> Result<TopicEvent, Error> {
        let path = TopicPath::from(&event.key()[key::TOPICS.len()..]);
        let before = self.0.remove(&path).unwrap_or(0);
        match event {
            Event::Put(item) => {
                let partitions = item.decode()?;
                if partitions > 0 {
                    self.0.insert(path.clone(), partitions);
                }
                Ok(TopicEvent { path, partitions, exists: true })
            }
            Event::Deleted(_) => Ok(TopicEvent { path, partitions: before, exists: false }),
        }
    }
}
