//! Gathering a namespace's changes into groups.
//!
//! Each change moves the namespace's usage, so those of one broker would only conflict with each other. They
//! queue instead, and whatever has gathered while one group was being written goes in the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use records::usage::STRIPES;
use smol_str::SmolStr;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Limits;
use super::by_namespace::{ByNamespace, lock};
use super::resources::Resources;
use crate::Error;
use crate::catalogue::Failure;
use crate::catalogue::usage::{self, Change};

/// How much of its pace a namespace may use at once for deletions.
const DELETION_BURST: Duration = Duration::from_secs(60);

type Author = oneshot::Sender<Result<bool, Failure>>;

/// The queue of each namespace that has a committer running. Every author waits for its verdict, and the
/// authors are bounded by the gate.
#[derive(Clone, Default)]
pub struct Committers(Arc<ByNamespace<mpsc::UnboundedSender<(Change, Author)>>>);

impl Committers {
    pub async fn commit(
        &self,
        service: &Arc<Resources>,
        namespace: &str,
        change: Change,
    ) -> Result<bool, Failure> {
        let (author, verdict) = oneshot::channel();
        let start = |namespace: &SmolStr| {
            let (sender, queue) = mpsc::unbounded_channel();
            service.runtime.spawn(self.clone().run(Arc::clone(service), namespace.clone(), queue));
            sender
        };
        // Sent under the lock, so that the committer cannot end in between.
        let _ = lock(&self.0).entry(namespace.into()).or_insert_with_key(start).send((change, author));
        verdict.await.unwrap_or_else(|_| Err(Error::Unknown("this process is stopping".into()).into()))
    }

    async fn run(
        self,
        service: Arc<Resources>,
        namespace: SmolStr,
        mut queue: mpsc::UnboundedReceiver<(Change, Author)>,
    ) {
        let mut pace = DeletionPace { limits: service.limits, paid_at: Instant::now() };
        let mut waiting = VecDeque::new();
        loop {
            if waiting.is_empty() {
                // It stays until its deletions are paid for, or its successor would forget them.
                let next = timeout_at(pace.paid_at, queue.recv()).await;
                let mut committers = lock(&self.0);
                waiting.extend(next.ok().flatten());
                if waiting.is_empty() && queue.is_empty() {
                    committers.remove(&namespace);
                    return;
                }
            }
            pace.wait().await;
            waiting.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            waiting.retain(|(_, author)| !author.is_closed());
            let mut group = Vec::new();
            let mut authors = Vec::new();
            while waiting.front().is_some_and(|(change, _)| change.fits_with(&group)) {
                let (change, author) = waiting.pop_front().expect("just looked at");
                pace.count(&change);
                group.push(change);
                authors.push(author);
            }
            let is_crowded = service.is_crowded.load(Ordering::Relaxed);
            let stripe = rand::random_range(0..STRIPES);
            let verdicts = usage::commit(&service.client, &namespace, &group, is_crowded, stripe).await;
            for (index, author) in authors.into_iter().enumerate() {
                let verdict = match &verdicts {
                    Ok(verdicts) => verdicts[index].clone().map_err(Failure::from),
                    Err(failure) => Err(failure.clone()),
                };
                // An author that has given up needs no answer.
                let _ = author.send(verdict);
            }
        }
    }
}

/// Spreads a namespace's deletions over time.
struct DeletionPace {
    limits: Limits,
    /// When all that has been deleted would have been, at the allowed rate.
    paid_at: Instant,
}

impl DeletionPace {
    fn count(&mut self, change: &Change) {
        if !change.charge().grows() {
            // The keys that it names, and the schemas that it refunds.
            let bytes = change.bytes() as i64 - change.charge().schema_bytes;
            let seconds = bytes as f64 / f64::from(self.limits.deleted_bytes_per_second.get());
            self.paid_at = self.paid_at.max(Instant::now()) + Duration::from_secs_f64(seconds);
        }
    }

    async fn wait(&self) {
        if self.paid_at.duration_since(Instant::now()) > DELETION_BURST {
            sleep_until(self.paid_at - DELETION_BURST).await;
        }
    }
}
