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
mod mirroring;
mod resources;
mod saving_lag;
mod stripes;
mod subjects;
mod wanted;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledger::{ClusterSettings, Revision};
use records::catalogue::{Answer, Question, Selection};
use records::listing::Recent;
use records::{Schema, SchemaVersion};
use smol_str::SmolStr;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use self::committer::Committers;
use self::feed::Feeds;
pub use self::gate::Pass;
pub use self::limits::Limits;
use self::mirroring::Mirroring;
use self::resources::Resources;
pub use self::resources::Work;
use self::saving_lag::SavingLag;
use self::wanted::Wanted;
use super::listing::is_long;
use super::mirror::Mirror;
use super::usage::Change;
use super::{CatalogueStore, Failure};
use crate::kv::{Item, Op, Outcome, Store, Txn};
use crate::{Client, Copies, Error, Membership, copy, key};

/// How long an answer to a lane waits for the storage nodes' copies and for the mirror. The lane then takes it as unanswered.
const SAVING_PATIENCE: Duration = Duration::from_secs(5);

/// How long a creation waits for its turn. The lane then asks again if a client still wants it. In a longer queue, every turn
/// could go to a client that has already been told to come back later.
const CREATION_PATIENCE: Duration = Duration::from_secs(5);

/// A handle on a broker's catalogue, which any thread may use.
#[derive(Clone)]
pub struct Service {
    resources: Arc<Resources>,
    committers: Committers,
    feeds: Feeds,
    copies: Copies,
    mirroring: Mirroring,
    saving_lag: SavingLag,
}

/// The catalogue's store as one namespace may use it.
#[derive(Clone)]
pub struct Share {
    service: Service,
    namespace: SmolStr,
    /// Where the pass for a list is kept, if it must outlast the gathering.
    kept: Option<Arc<OnceLock<Arc<Pass>>>>,
    /// The newest write to the catalogue that it has made or read.
    rests_on: Arc<AtomicU64>,
    /// The same of the records that the mirror keeps.
    schemas_rest_on: Arc<AtomicU64>,
    wanted: Wanted,
}

/// The room that an answer takes up. Drop it once the answer has been dealt with, or long lists could pile up on their way.
#[derive(Default)]
pub struct Room {
    _pass: Option<Arc<Pass>>,
}

impl Service {
    /// Serves on the present runtime, which should have no other work, as `client` should have no other user.
    pub fn new(client: Client, limits: Limits) -> Self {
        let (copies, mirroring) = (Copies::follow(&client), Mirroring::start(&client));
        let resources = Arc::new(Resources::new(client, limits));
        tokio::spawn(Arc::clone(&resources).measure_store());
        let (committers, feeds) = Default::default();
        Self { resources, committers, feeds, copies, mirroring, saving_lag: SavingLag::new() }
    }

    /// Says which broker this is, so that the owners of new topics can learn of its watchers.
    pub fn joined(&self, broker: Membership) {
        self.resources.broker.get_or_init(|| broker);
    }

    /// The store for work on behalf of a namespace. Work for the whole cluster may use any name that is none.
    pub fn share(&self, namespace: &str) -> Share {
        Share {
            service: self.clone(),
            namespace: namespace.into(),
            kept: None,
            rests_on: Arc::default(),
            schemas_rest_on: Arc::default(),
            wanted: Wanted::default(),
        }
    }

    /// Calls `reply` exactly once, with `None` if the store did not answer.
    /// The caller must bound how many questions it leaves unanswered.
    pub fn ask(&self, question: Question, reply: impl FnOnce(Option<Answer>, Room) + Send + 'static) {
        let kept = Arc::new(OnceLock::new());
        let share = Share { kept: Some(Arc::clone(&kept)), ..self.share(question.namespace()) };
        self.resources.runtime.spawn(async move {
            let Service { mirroring, copies, .. } = &share.service;
            if let Some(answer) = mirroring.read(|mirror| mirror.answer(&question, copies.ever_saved())) {
                return reply(Some(answer), Room::default());
            }
            if let Question::MirroredSchema { .. } = question {
                // The namespace's other questions may all be waiting for the store.
                let _pass = share.enter(Work::Lookup).await;
                return reply(Box::pin(mirroring::ask_peer(&question)).await, Room::default());
            }
            let admits_a_schema = question.admits_a_schema();
            // A watcher waits for news first, so a list takes its pass only when it is gathered.
            let is_list = matches!(question, Question::Topics(_) | Question::Changes { .. });
            let pass = match Work::of(&question) {
                _ if is_list => None,
                Work::Creation => match timeout(CREATION_PATIENCE, share.enter(Work::Creation)).await {
                    Ok(pass) => Some(pass),
                    Err(_) => return reply(None, Room::default()),
                },
                work => Some(share.enter(work).await),
            };
            // The future takes kilobytes, so it is not made for a question that still waits.
            let answer = Box::pin(super::answer(&share, question)).await;
            let mut answer = answer.inspect_err(|error| share.service.client().report(error)).ok();
            drop(pass);
            let is_safe = async {
                share.saved().await;
                if admits_a_schema {
                    mirroring.cover(Revision(share.schemas_rest_on.load(Ordering::Relaxed))).await;
                }
            };
            if !is_list && timeout(SAVING_PATIENCE, is_safe).await.is_err() {
                answer = None;
            }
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

    /// Waits until a subject may ask the namespace for more of this work. That takes none of the namespace's room.
    pub async fn enter_as(&self, subject: &str, work: Work) -> OwnedSemaphorePermit {
        self.service.resources.enter_as(subject, &self.namespace, work).await
    }

    /// Waits until the namespace has room for a body of so many bytes, for this work. That takes no turn for the work itself.
    pub async fn begin_upload(&self, work: Work, bytes: usize) -> Pass {
        self.service.resources.begin_upload(&self.namespace, work, bytes).await
    }

    /// The same store, which begins no write once the work `is_abandoned`. A read may have waited for any time.
    pub fn until(&self, is_abandoned: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { wanted: Wanted::until(is_abandoned), ..self.clone() }
    }

    /// Returns once all that it has read or written of the catalogue would outlive etcd. Call it before answering.
    pub async fn saved(&self) {
        self.service.copies.cover(Revision(self.rests_on.load(Ordering::Relaxed))).await;
    }

    /// The same, for what an owner is to store. It also waits for a new cluster's first storage nodes.
    pub async fn saved_by_a_quorum(&self) {
        self.service.copies.cover_by_a_quorum(Revision(self.rests_on.load(Ordering::Relaxed))).await;
    }

    /// A schema from this broker's mirror, for another broker that lacks it.
    pub fn mirrored_schema(
        &self,
        topic: &str,
        version: Option<SchemaVersion>,
    ) -> Option<(SchemaVersion, Schema)> {
        self.service.mirroring.read(|mirror| mirror.schema(topic, version, self.service.copies.ever_saved()))
    }

    /// Notes the records that it has read, and that it may have made the client's latest writes.
    fn rest_on<'a>(&self, read: impl Iterator<Item = &'a Item>, has_written: bool) {
        let client = self.service.client();
        for item in read.filter(|item| copy::is_kept(&item.key)) {
            self.rests_on.fetch_max(item.revision.0, Ordering::Relaxed);
            if Mirror::keeps(&item.key) {
                self.schemas_rest_on.fetch_max(item.revision.0, Ordering::Relaxed);
            }
        }
        if has_written {
            self.rests_on.fetch_max(client.catalogue_written().0, Ordering::Relaxed);
            self.schemas_rest_on.fetch_max(client.schemas_written().0, Ordering::Relaxed);
        }
    }
}

impl Store for Share {
    async fn transact(&self, mut txn: Txn) -> Result<Outcome, Error> {
        let (client, writes) = (self.service.client(), txn.writes());
        if writes {
            self.wanted.check()?;
        }
        // That a record is missing rests on its deletion, which is no later than the last of all.
        let reads = txn.ops().any(|op| op.is_read() && copy::is_kept(op.key()));
        if reads {
            txn.then.insert(0, Op::Get(key::CATALOGUE_TOUCHED.into()));
            txn.otherwise.insert(0, Op::Get(key::CATALOGUE_TOUCHED.into()));
        }
        let mut outcome = client.transact(txn).await?;
        self.rest_on(outcome.reads.iter().flatten(), writes);
        if reads {
            outcome.reads.remove(0);
        }
        Ok(outcome)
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
        let Service { saving_lag, copies, committers, resources, .. } = &self.service;
        if change.charge().grows() {
            let written = || self.service.client().catalogue_written();
            saving_lag.wait(written, |revision| copies.cover(revision)).await?;
        }
        let verdict = committers.commit(resources, namespace, change, self.wanted.clone()).await;
        self.rest_on(std::iter::empty(), true);
        verdict
    }

    async fn recent(&self, selection: &Selection, after: Option<Revision>) -> Result<Recent, Failure> {
        self.service.feeds.recent(&self.service.resources, selection, after).await
    }
}
