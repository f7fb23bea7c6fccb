//! Gathering a namespace's changes into groups.
//!
//! Each change moves the namespace's usage, so those of one broker would only conflict with each other. They
//! queue instead, and whatever has gathered while one group was being written goes in the next.
//!
//! Brokers still conflict when they charge the same stripe. So a committer keeps the stripes that have served it, and writes
//! to more at once while that goes well. After a conflict it picks others, and waits the longer the more it has had.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use records::quota::Amounts;
use records::usage::STRIPES;
use smol_str::SmolStr;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Limits;
use super::by_namespace::{ByNamespace, lock};
use super::resources::Resources;
use super::wanted::Wanted;
use crate::Error;
use crate::catalogue::Failure;
use crate::catalogue::usage::{Account, Change, Committed, Group};

/// How much of its pace a namespace may use at once for deletions.
const DELETION_BURST: Duration = Duration::from_secs(60);
/// A namespace gets that pace once for every so many topics of its quota.
const TOPICS_PER_PACE: f64 = 500_000.0;
/// The most groups that are written side by side.
const WIDTH_MAX: usize = 6;
/// After conflicts in a row a committer waits for up to so many times as long as its last attempt took...
const BACKOFF_MAX: u32 = 16;
/// ...but never for longer than this.
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// Who waits for a change.
struct Author {
    verdict: oneshot::Sender<Result<bool, Failure>>,
    wanted: Wanted,
}

impl Author {
    /// An author that has given up needs no answer.
    fn tell(self, verdict: Result<bool, Failure>) {
        let _ = self.verdict.send(verdict);
    }
}

type Waiting = VecDeque<(Change, Author)>;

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
        wanted: Wanted,
    ) -> Result<bool, Failure> {
        let (sender, verdict) = oneshot::channel();
        let author = Author { verdict: sender, wanted };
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
        let (mut waiting, mut stripes) = (Waiting::new(), Stripes::new());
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
            let began = Instant::now();
            let account = Account::read(&service.client, &namespace).await;
            waiting.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            match account {
                Ok(account) => {
                    let round = Round { service: &service, namespace: &namespace, account };
                    let has_conflict = round.write(&mut waiting, &stripes, &mut pace).await;
                    let pause = stripes.adapt(has_conflict, began.elapsed());
                    if !pause.is_zero() {
                        sleep(pause).await;
                    }
                }
                Err(error) => {
                    waiting.drain(..).for_each(|(_, author)| author.tell(Err(error.clone().into())))
                }
            }
        }
    }
}

/// The writes that rest on one reading of a namespace's usage.
struct Round<'a> {
    service: &'a Resources,
    namespace: &'a str,
    account: Account,
}

impl Round<'_> {
    /// Writes the first changes that wait. Returns whether some have been put back, because their stripe was taken.
    async fn write(&self, waiting: &mut Waiting, stripes: &Stripes, pace: &mut DeletionPace) -> bool {
        let mut groups = vec![next_group(waiting)];
        while groups.len() < stripes.width && !waiting.is_empty() {
            groups.push(next_group(waiting));
            // Near the quota, only one group at a time can tell which changes still fit.
            if !self.account.has_room_for(self.namespace, groups.iter().map(|(group, _)| group)) {
                put_back(groups.pop().expect("it was just added"), waiting);
                break;
            }
        }
        let (client, is_crowded) = (&self.service.client, self.service.is_crowded.load(Ordering::Relaxed));
        let commits = groups.iter().zip(stripes.first..).map(|((group, _), stripe)| {
            self.account.commit(client, self.namespace, group, is_crowded, stripe % STRIPES)
        });
        let (outcomes, mut has_conflict) = (join_all(commits).await, false);
        for ((group, authors), outcome) in groups.into_iter().zip(outcomes).rev() {
            let verdicts = match outcome {
                Ok(Committed::StripeTaken) => {
                    has_conflict = true;
                    put_back((group, authors), waiting);
                    continue;
                }
                Ok(Committed::Verdicts(verdicts)) => verdicts.into_iter().map(|it| Ok(it?)).collect(),
                Err(failure) => vec![Err(failure); authors.len()],
            };
            group.into_changes().iter().for_each(|change| pace.count(change, self.account.quota()));
            authors.into_iter().zip(verdicts).for_each(|(author, verdict)| author.tell(verdict));
        }
        has_conflict
    }
}

/// Takes as many of the first changes as fit into a group, and drops those that are no longer wanted.
fn next_group(waiting: &mut Waiting) -> (Group, Vec<Author>) {
    let (mut group, mut authors) = (Group::default(), Vec::new());
    while let Some((change, author)) = waiting.pop_front_if(|(change, _)| group.has_room_for(change)) {
        if let Err(error) = author.wanted.check() {
            author.tell(Err(error.into()));
        } else if !author.verdict.is_closed() {
            group.push(change);
            authors.push(author);
        }
    }
    (group, authors)
}

fn put_back((group, authors): (Group, Vec<Author>), waiting: &mut Waiting) {
    group.into_changes().into_iter().zip(authors).rev().for_each(|pair| waiting.push_front(pair));
}

/// The stripes that a committer charges.
struct Stripes {
    first: usize,
    width: usize,
    /// It doubles with each conflict, and halves with each success.
    backoff: u32,
}

impl Stripes {
    fn new() -> Self {
        Self { first: rand::random_range(0..STRIPES), width: 1, backoff: 0 }
    }

    /// Takes note of a round that `took` so long, and returns the pause before the next.
    fn adapt(&mut self, has_conflict: bool, took: Duration) -> Duration {
        if !has_conflict {
            (self.width, self.backoff) = (WIDTH_MAX.min(self.width + 1), self.backoff / 2);
            return Duration::ZERO;
        }
        let pause = PAUSE_MAX.min(took * self.backoff).mul_f64(rand::random());
        let backoff = if self.width > 1 { 0 } else { (2 * self.backoff).clamp(1, BACKOFF_MAX) };
        *self = Self { width: self.width.div_ceil(2), backoff, ..Self::new() };
        pause
    }
}

/// Spreads a namespace's deletions over time.
struct DeletionPace {
    limits: Limits,
    /// When all that has been deleted would have been, at the allowed rate.
    paid_at: Instant,
}

impl DeletionPace {
    /// A namespace that may hold more in the store may also leave more behind there.
    fn count(&mut self, change: &Change, quota: Amounts) {
        if !change.charge().grows() {
            // The keys that it deletes, and the schemas that it refunds.
            let bytes = change.written_bytes() as i64 - change.charge().schema_bytes;
            let scale = (quota.topics as f64 / TOPICS_PER_PACE).max(1.0);
            let seconds = bytes as f64 / f64::from(self.limits.deleted_bytes_per_second.get()) / scale;
            self.paid_at = self.paid_at.max(Instant::now()) + Duration::from_secs_f64(seconds);
        }
    }

    async fn wait(&self) {
        if self.paid_at.duration_since(Instant::now()) > DELETION_BURST {
            sleep_until(self.paid_at - DELETION_BURST).await;
        }
    }
}
