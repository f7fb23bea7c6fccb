//! What all namespaces share: the etcd client, and the gates at which they wait.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use records::catalogue::Question;
use smol_str::SmolStr;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;

use super::Limits;
use super::gate::{Gate, Pass};
use super::subjects::Subjects;
use crate::{Client, Membership};

/// How much work may be under way in all, which also bounds what a broker asks of etcd at once.
const WORK_MAX: usize = 2048;
/// The same for the bodies that are on their way.
const UPLOADS_MAX: usize = 8 * WORK_MAX;
/// What a body takes beside its bytes.
const UPLOAD_BYTES: usize = 16 << 10;
/// The threads that parse schemas and match patterns.
const WORKERS: usize = 4;
/// How often etcd is asked how much it holds.
const STORE_CHECK: Duration = Duration::from_secs(2);

/// The kinds of control work. Each kind of each namespace is a holder of its own, so that a namespace's slow work
/// does not hold up its attaches, and work can wait for another kind without waiting for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Work {
    /// A client's question about one topic: its partitions, its schema, or whether it may attach.
    Question,
    /// The same, if it may create the topic and involves no schema. A fleet brings these by the million.
    Creation,
    /// A list of topics for a client.
    Listing,
    /// A client's lookup over HTTP.
    Lookup,
    /// An administrator's request.
    Request,
    /// The same by a caller that does not administer the namespace, and must not keep out one that does.
    Reading,
    /// An administrator's request that another broker has passed on.
    Forwarded,
    /// Messages that come over HTTP.
    Publish,
    /// The same, in a body that is known to be small.
    SmallPublish,
}

impl Work {
    /// The kind of a question that is for no list.
    pub(super) fn of(question: &Question) -> Self {
        match question {
            Question::Admit(asked)
                if asked.is_new && !asked.requires_schema && !question.admits_a_schema() =>
            {
                Self::Creation
            }
            _ => Self::Question,
        }
    }

    /// What it is charged at first.
    fn bytes(self) -> usize {
        match self {
            // The largest schema.
            Self::Question | Self::Lookup | Self::SmallPublish => 256 << 10,
            // Its future and a few small records, with room to spare so that one namespace leaves most places to others.
            Self::Creation => 64 << 10,
            // A frame of names, and a page of the store.
            Self::Listing => 8 << 20,
            // The largest body, or a page of the store, and what is made of it.
            Self::Request | Self::Reading | Self::Forwarded | Self::Publish => 4 << 20,
        }
    }
}

pub struct Resources {
    pub client: Client,
    pub runtime: Handle,
    pub limits: Limits,
    work: Gate<(SmolStr, Work)>,
    /// Requests' bodies, until the requests have their turns.
    uploads: Gate<(SmolStr, Work)>,
    subjects: Subjects<(SmolStr, Work, SmolStr)>,
    /// It has no bytes to share, so each namespace has one worker at a time.
    workers: Gate<SmolStr>,
    /// Under whose name and lease the watchers are counted. It is empty until the broker has joined.
    pub broker: OnceLock<Membership>,
    /// Whether etcd held more than [`Limits::store_bytes`] when it was last asked.
    pub is_crowded: AtomicBool,
}

impl Resources {
    pub fn new(client: Client, limits: Limits) -> Self {
        Self {
            client,
            runtime: Handle::current(),
            limits,
            work: Gate::new(limits.work_bytes, WORK_MAX),
            uploads: Gate::new(limits.work_bytes, UPLOADS_MAX),
            subjects: Subjects::default(),
            workers: Gate::new(0, WORKERS),
            broker: OnceLock::new(),
            is_crowded: AtomicBool::new(false),
        }
    }

    pub async fn enter(&self, namespace: &SmolStr, work: Work) -> Pass {
        self.work.enter((namespace.clone(), work), work.bytes()).await
    }

    pub async fn enter_as(&self, subject: &str, namespace: &SmolStr, work: Work) -> OwnedSemaphorePermit {
        // A namespace gets three quarters of the budget, and one subject three quarters of that.
        let turns = self.limits.work_bytes / 16 * 9 / work.bytes();
        self.subjects.enter((namespace.clone(), work, subject.into()), turns.max(1)).await
    }

    pub async fn begin_upload(&self, namespace: &SmolStr, work: Work, bytes: usize) -> Pass {
        self.uploads.enter((namespace.clone(), work), UPLOAD_BYTES + bytes).await
    }

    pub async fn compute<T: Send + 'static>(
        &self,
        namespace: &SmolStr,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pass = self.workers.enter(namespace.clone(), 1).await;
        // The worker holds the pass, because it carries on if its caller gives up.
        let work = move || {
            let _pass = pass;
            work()
        };
        match self.runtime.spawn_blocking(work).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The process is stopping.
            Err(_) => std::future::pending().await,
        }
    }

    /// Quotas bound each namespace, but a token with rights everywhere can use any number of them.
    pub async fn measure_store(self: Arc<Self>) {
        loop {
            if let Ok(bytes) = self.client.bytes_in_use().await {
                self.is_crowded.store(bytes > self.limits.store_bytes, Ordering::Relaxed);
            }
            tokio::time::sleep(STORE_CHECK).await;
        }
    }
}
