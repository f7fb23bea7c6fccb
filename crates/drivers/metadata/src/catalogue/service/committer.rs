//! Gathering a namespace's changes into groups.
//!
//! Each change moves the namespace's usage, so those of one broker would only conflict with each other. They
//! queue instead, and whatever has gathered while one group was being written goes in the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use records::quota::Amounts;
use smol_str::SmolStr;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Limits;
use super::by_namespace::{ByNamespace, lock};
use super::resources::Resources;
use super::stripes::Stripes;
use super::wanted::Wanted;
use crate::Error;
use crate::catalogue::Failure;
use crate::catalogue::usage::{Account, Change, Committed, Group};

/// How much of its pace a namespace may use at once for deletions.
const DELETION_BURST: Duration = Duration::from_secs(60);
/// A namespace gets that pace once for every so many topics of its quota.
const TOPICS_PER_PACE: f64 = 500_000.0;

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
                    stripes.observe(account.revisions());
                    let round = Round { service: &service, namespace: &namespace, account };
                    let taken = round.write(&mut waiting, &stripes, &mut pace).await;
                    let pause = stripes.adapt(&taken, began.elapsed());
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
    /// Writes the first changes that wait. Returns the stripes that were taken, whose changes have been put back.
    async fn write(&self, waiting: &mut Waiting, stripes: &Stripes, pace: &mut DeletionPace) -> Vec<usize> {
        let mut groups = vec![next_group(waiting)];
        while groups.len() < stripes.chosen().len() && !waiting.is_empty() {
            groups.push(next_group(waiting));
            // Near the quota, only one group at a time can tell which changes still fit.
            if !self.account.has_room_for(self.namespace, groups.iter().map(|(group, _)| group)) {
                put_back(groups.pop().expect("it was just added"), waiting);
                break;
            }
        }
        let (client, is_crowded) = (&self.service.client, self.service.is_crowded.load(Ordering::Relaxed));
        let commits = groups.iter().zip(stripes.chosen()).map(|((group, _), &stripe)| {
            self.account.commit(client, self.namespace, group, is_crowded, stripe)
        });
        let (outcomes, mut taken) = (join_all(commits).await, Vec::new());
        for (((group, authors), outcome), &stripe) in
            groups.into_iter().zip(outcomes).zip(stripes.chosen()).rev()
        {
            let verdicts = match outcome {
                Ok(Committed::StripeTaken) => {
                    taken.push(stripe);
                    put_back((group, authors), waiting);
                    continue;
                }
                Ok(Committed::Verdicts(verdicts)) => verdicts.into_iter().map(|it| Ok(it?)).collect(),
                Err(failure) => vec![Err(failure); authors.len()],
            };
            group.into_changes().iter().for_each(|change| pace.count(change, self.account.quota()));
            authors.into_iter().zip(verdicts).for_each(|(author, verdict)| author.tell(verdict));
        }
        taken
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
