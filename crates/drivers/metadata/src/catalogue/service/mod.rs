//! A broker's catalogue at work: it answers all namespaces at once, and lets none of them crowd out another.
//!
//! It runs on a thread and an etcd client of its own, so claims, rolls and leases never queue behind it.
//! Parsing and matching run on further threads. Every question, and every request to the admin API, waits at
//! the [gate] before it begins.

mod by_namespace;
mod census;
mod committer;
mod feed;
mod gate;
mod limits;
mod resources;

use std::sync::{Arc, OnceLock};

use ledger::{ClusterSettings, Revision};
use records::catalogue::{Answer, Question, Selection};
use records::listing::Recent;
use smol_str::SmolStr;

use self::committer::Committers;
use self::feed::Feeds;
pub use self::gate::Pass;
pub use self::limits::Limits;
use self::resources::Resources;
pub use self::resources::Work;
use super::listing::is_long;
use super::usage::Change;
use super::{CatalogueStore, Failure};
use crate::kv::{Outcome, Store, Txn};
use crate::{Client, Error, Membership};

/// A handle on a broker's catalogue, which any thread may use.
#[derive(Clone)]
pub struct Service {
    resources: Arc<Resources>,
    committers: Committers,
    feeds: Feeds,
}

/// The catalogue's store as one namespace may use it.
#[derive(Clone)]
pub struct Share {
    service: Service,
    namespace: SmolStr,
    /// Where the pass for a list is kept, if it must outlast the gathering.
    kept: Option<Arc<OnceLock<Arc<Pass>>>>,
    /// Asked before each write.
    is_abandoned: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

/// The room that an answer takes up. Drop it once the answer has been dealt with, or long lists could pile up on their way.
#[derive(Default)]
pub struct Room {
    _pass: Option<Arc<Pass>>,
}

impl Service {
    /// Serves on the present runtime, which should have no other work, as `client` should have no other user.
    pub fn new(client: Client, limits: Limits) -> Self {
        let resources = Arc::new(Resources::new(client, limits));
        tokio::spawn(Arc::clone(&resources).measure_store());
        Self { resources, committers: Committers::default(), feeds: Feeds::default() }
    }

    /// Says which broker this is, so that the owners of new topics can learn of its watchers.
    pub fn joined(&self, broker: Membership) {
        self.resources.broker.get_or_init(|| broker);
    }

    /// The store for work on behalf of a namespace. Work for the whole cluster may use any name that is none.
    pub fn share(&self, namespace: &str) -> Share {
        Share { service: self.clone(), namespace: namespace.into(), kept: None, is_abandoned: None }
    }

    /// Calls `reply` exactly once, with `None` if the store did not answer.
    /// The caller must bound how many questions it leaves unanswered.
    pub fn ask(&self, question: Question, reply: impl FnOnce(Option<Answer>, Room) + Send + 'static) {
        let kept = Arc::new(OnceLock::new());
        let share = Share { kept: Some(Arc::clone(&kept)), ..self.share(question.namespace()) };
        self.resources.runtime.spawn(async move {
            // A watcher waits for news first, so a list takes its pass only when it is gathered.
            let is_list = matches!(question, Question::Topics(_) | Question::Changes { .. });
            let _pass = if is_list { None } else { Some(share.enter(Work::Question).await) };
            // The future takes kilobytes, so it is not made for a question that still waits.
            let answer = Box::pin(super::answer(&share, question)).await;
            let answer = answer.inspect_err(|error| share.service.client().report(error)).ok();
            let room = Room { _pass: kept.get().filter(|_| answer.as_ref().is_some_and(is_long)).cloned() };
            reply(answer, room);
        });
    }

    /// Its etcd client, whose fatal errors must stop the broker.
    pub fn client(&self) -> &Client {
        &self.resources.client
    }
}

impl Share {
    /// The cluster's settings.
    pub fn settings(&self) -> ClusterSettings {
        self.service.client().settings()
    }

    /// Waits until the namespace has room for more of this work.
    pub async fn enter(&self, work: Work) -> Pass {
        self.service.resources.enter(&self.namespace, work).await
    }

    /// The same store, which begins no write once the work `is_abandoned`. A read may have waited for any time.
    pub fn until(&self, is_abandoned: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_abandoned: Some(Arc::new(is_abandoned)), ..self.clone() }
    }

    fn check_wanted(&self) -> Result<(), Error> {
        if self.is_abandoned.as_ref().is_some_and(|is_abandoned| is_abandoned()) {
            return Err(Error::Unknown("not in time, so the request may be out of date; try again".into()));
        }
        Ok(())
    }
}

impl Store for Share {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        if txn.writes() {
            self.check_wanted()?;
        }
        self.service.client().transact(txn).await
    }
}

impl CatalogueStore for Share {
    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.service.resources.compute(&self.namespace, work).await
    }

    async fn begin_listing(&self) -> impl Send {
        let pass = Arc::new(self.enter(Work::Listing).await);
        if let Some(kept) = &self.kept {
            // A question gathers one list at most.
            kept.get_or_init(|| Arc::clone(&pass));
        }
        pass
    }

    async fn commit(&self, namespace: &str, change: Change) -> Result<bool, Failure> {
        self.check_wanted()?;
        self.service.committers.commit(&self.service.resources, namespace, change).await
    }

    async fn recent(&self, selection: &Selection, after: Option<Revision>) -> Result<Recent, Failure> {
        self.service.feeds.recent(&self.service.resources, selection, after).await
    }
}
