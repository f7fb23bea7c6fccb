//! A handle on one cluster's metadata in etcd.
//!
//! A lone request leaves at once. Those that follow closely on it gather for a moment, so that a takeover
//! of hundreds of shards, whose replies trickle in, costs a few transactions and not one for each reply.
//! A write is sent once, because only its author knows what a second try would mean.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ledger::meta::LimitsVersion;
use ledger::{ClusterId, ClusterSettings, DiskId, Revision, RollCallId, StorageRecord};
use metadata_core::catalogue::mirror::Mirror;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use super::batch::{Batch, ListBytes};
use super::endpoints::{Endpoints, Size};
use crate::freeze::CatalogueFreeze;
use crate::kv::{Item, Op, Outcome, Store, Txn};
use crate::{Embedded, Error, Fatal, cluster, key, roll_call};

/// The length of each queue: for reads, for long lists and for writes. When one is full, its callers wait.
const QUEUE_MAX: usize = 4096;
/// Between regions a batch spends its time on the way, and not in etcd, so eight times as many may be under way.
const BATCHES_IN_FLIGHT: usize = 2;
const FAR_BATCHES_PER_BATCH: u32 = 8;
const BATCH_SPACING: Duration = Duration::from_millis(5);
const RETRY: Duration = Duration::from_millis(50);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// Requests wait for so much of a roll call, which is enough for an ordinary one. After that they fail at once.
const FREEZE_PATIENCE: Duration = Duration::from_secs(3);

type Answer = oneshot::Sender<Result<Outcome, Error>>;

#[derive(Clone)]
pub struct Client {
    pub(super) shared: Arc<Shared>,
    // The queues are separate, so that no read waits for an fsync, and nothing else waits for a long list.
    reads: mpsc::Sender<(Txn, Answer)>,
    lists: mpsc::Sender<(Txn, Answer)>,
    writes: mpsc::Sender<(Txn, Answer)>,
}

pub(super) enum Backend {
    Etcd(Endpoints),
    Embedded(Embedded),
}

pub(super) struct Shared {
    pub backend: Backend,
    settings: ClusterSettings,
    /// The highest revision of [`key::CLOCK`] that this client has seen. A store that is below it has gone backwards.
    seen: AtomicU64,
    fatal: watch::Sender<Option<Fatal>>,
    transactions: AtomicU64,
    has_written: AtomicBool,
    /// The revision of its latest write to the catalogue.
    catalogue_written: AtomicU64,
    /// The same of the records that a [`Mirror`] keeps.
    schemas_written: AtomicU64,
    freeze: CatalogueFreeze,
    /// Since when the catalogue has been found closed.
    freeze_since: Mutex<Option<Instant>>,
    pub spans_regions: AtomicBool,
}

impl Client {
    /// Waits until etcd answers. A node that has data gives the cluster that it `belongs_to`, and is
    /// refused by any other store; one that has none waits for a cluster to be created.
    pub async fn connect(urls: &[String], belongs_to: Option<ClusterId>) -> Result<Self, Fatal> {
        Self::connect_through(Endpoints::new(urls).await?, belongs_to).await
    }

    /// The same, with endpoints that the caller has made.
    pub async fn connect_through(endpoints: Endpoints, belongs_to: Option<ClusterId>) -> Result<Self, Fatal> {
        let settings = read_settings(&endpoints, belongs_to).await?;
        Ok(Self::start(Backend::Etcd(endpoints), settings))
    }

    pub(crate) async fn embedded(store: Embedded, belongs_to: Option<ClusterId>) -> Result<Self, Fatal> {
        let settings = read_settings(&store, belongs_to).await?;
        Ok(Self::start(Backend::Embedded(store), settings))
    }

    /// Waits until etcd answers, and creates a cluster there unless it has one.
    pub async fn create(urls: &[String], settings: ClusterSettings) -> Result<Self, Fatal> {
        Self::create_at(urls, settings, ledger::Level::NEWEST).await
    }

    /// The same, but a new cluster begins at this level.
    pub async fn create_at(
        urls: &[String],
        settings: ClusterSettings,
        level: ledger::Level,
    ) -> Result<Self, Fatal> {
        let endpoints = Endpoints::new(urls).await?;
        let settings =
            persist("creating the cluster", || cluster::create_at(&endpoints, settings, level)).await?;
        Ok(Self::start(Backend::Etcd(endpoints), settings))
    }

    pub(super) fn start(backend: Backend, settings: ClusterSettings) -> Self {
        let fatal = watch::Sender::new(None);
        let shared = Arc::new(Shared {
            backend,
            settings,
            seen: 0.into(),
            fatal,
            transactions: 0.into(),
            has_written: AtomicBool::new(false),
            catalogue_written: 0.into(),
            schemas_written: 0.into(),
            freeze: CatalogueFreeze::default(),
            freeze_since: Mutex::default(),
            spans_regions: false.into(),
        });
        let [reads, lists, writes] = [Size::Small, Size::Bulky, Size::Small].map(|size| {
            let (sender, queue) = mpsc::channel(QUEUE_MAX);
            tokio::spawn(send_batches(shared.clone(), size, queue));
            sender
        });
        Self { shared, reads, lists, writes }
    }

    /// Whether it has sent any write, whatever became of that.
    pub fn has_written(&self) -> bool {
        self.shared.has_written.load(Ordering::Relaxed)
    }

    /// The revision that the [copies](super::Copies) must cover for all of its writes to the catalogue to be saved.
    pub fn catalogue_written(&self) -> Revision {
        Revision(self.shared.catalogue_written.load(Ordering::Relaxed))
    }

    /// The revision that a [`Mirror`] must reach to have all of its writes.
    pub(crate) fn schemas_written(&self) -> Revision {
        Revision(self.shared.schemas_written.load(Ordering::Relaxed))
    }

    /// The store's present revision.
    pub async fn revision(&self) -> Result<Revision, Error> {
        Ok(self.transact(Txn::default()).await?.revision)
    }

    pub fn settings(&self) -> ClusterSettings {
        self.shared.settings
    }

    /// How many transactions this client has sent to etcd.
    pub fn transactions(&self) -> u64 {
        self.shared.transactions.load(Ordering::Relaxed)
    }

    /// Whether the store is a file of this process, which is then the cluster's only one.
    pub fn is_embedded(&self) -> bool {
        !matches!(self.shared.backend, Backend::Etcd(_))
    }

    /// The names of etcd's members. One that has never started has none yet, and is given by its ID.
    pub async fn member_names(&self) -> Result<Vec<String>, Error> {
        Ok(self.members().await?.into_iter().map(|(name, _)| name).collect())
    }

    /// The same, each with its client URL, which is empty until it has started.
    pub async fn members(&self) -> Result<Vec<(String, String)>, Error> {
        let Backend::Etcd(endpoints) = &self.shared.backend else { return Ok(Vec::new()) };
        let list = endpoints.call(|mut member| async move { member.member_list().await }).await?;
        let name = |member: &etcd_client::Member| match member.name() {
            "" => format!("{:x}", member.id()),
            name => name.to_owned(),
        };
        let url = |member: &etcd_client::Member| member.client_urls().first().cloned().unwrap_or_default();
        Ok(list.members().iter().map(|member| (name(member), url(member))).collect())
    }

    /// How much of its database etcd has in use, history included. An embedded store says zero.
    pub(crate) async fn bytes_in_use(&self) -> Result<u64, Error> {
        let Backend::Etcd(endpoints) = &self.shared.backend else { return Ok(0) };
        let status = endpoints.call(|mut member| async move { member.status().await }).await?;
        Ok(status.raft_used_db_size() as u64)
    }

    /// Waits until the metadata proves untrustworthy. From then on every request fails. If it has gone
    /// backwards, a roll call has begun by the time that this returns.
    pub async fn fatal(&self) -> Fatal {
        let mut fatal = self.shared.fatal.subscribe();
        let found = fatal.wait_for(Option::is_some).await.expect("the sender lives in `self`").clone();
        let found = found.expect("waited for");
        // This process may be the only one that can tell, and it is about to forget what it has seen.
        if let (Fatal::Backwards { .. }, Backend::Etcd(endpoints)) = (&found, &self.shared.backend) {
            let demand = persist("beginning a roll call", || {
                roll_call::demand(endpoints, RollCallId::NONE, rand::random())
            });
            _ = demand.await;
        }
        found
    }

    /// Keeps trying until it has [noted](crate::place::note) where a disk's files lie.
    pub async fn note_place(&self, disk: ledger::DiskId, place: u64) -> Result<(), Fatal> {
        persist("registering this disk", || crate::place::note(self, disk, place)).await
    }

    /// Keeps trying until it has [registered](cluster::register_storage) the node.
    pub async fn register_storage(&self, name: &str, record: StorageRecord) -> Result<StorageRecord, Fatal> {
        persist("registering this node", || cluster::register_storage(self, name, record.clone())).await
    }

    /// Keeps trying until it has read a disk's [mark](cluster::mark).
    pub async fn mark(&self, disk: DiskId) -> Result<u64, Fatal> {
        persist("reading this disk's mark", || cluster::mark(self, disk)).await
    }

    /// Keeps trying until it has [set](cluster::set_mark) a disk's mark.
    pub async fn set_mark(&self, disk: DiskId, mark: u64) -> Result<(), Fatal> {
        persist("saving this disk's mark", || cluster::set_mark(self, disk, mark)).await
    }

    /// Keeps trying until the store has judged the limits that a node has `seen`, and returns their present version.
    pub async fn check_limits(&self, seen: &[LimitsVersion]) -> Result<LimitsVersion, Fatal> {
        persist("checking the limits", || crate::limits::check(self, seen)).await
    }

    /// Keeps trying until it has noted that a node has saved this version of the limits.
    pub async fn note_limits_saved(&self, node: &str, version: LimitsVersion) -> Result<(), Fatal> {
        let note = || crate::limits::note_saved(self, node, version);
        persist("noting that the limits are saved", note).await
    }

    /// The store without the [`CatalogueFreeze`], for those who see a roll call through.
    pub fn despite_freeze(&self) -> impl Store {
        Queues(self)
    }

    /// Passes a fatal error on to [`Self::fatal`].
    pub(crate) fn report(&self, error: &Error) {
        self.shared.report(error);
    }
}

impl Store for Client {
    async fn transact(&self, mut txn: Txn) -> Result<Outcome, Error> {
        if !self.is_copied() || !CatalogueFreeze::covers(&txn) {
            return Queues(self).transact(txn).await;
        }
        let changes_catalogue = crate::copy::make_noticeable(&mut txn);
        // A deletion of what is absent makes no event, for which a mirror would then wait in vain.
        let puts_schemas = txn.then.iter().any(|op| matches!(op, Op::Put { key, .. } if Mirror::keeps(key)));
        let outcome = self.shared.freeze.transact(&Queues(self), txn, || self.shared.await_freeze()).await?;
        *self.shared.freeze_since.lock().expect("a panic ends the process") = None;
        if changes_catalogue && outcome.guards_held {
            self.shared.catalogue_written.fetch_max(outcome.revision.0, Ordering::Relaxed);
        }
        if puts_schemas && outcome.guards_held {
            self.shared.schemas_written.fetch_max(outcome.revision.0, Ordering::Relaxed);
        }
        Ok(outcome)
    }
}

pub(super) struct Queues<'a>(pub &'a Client);

impl Store for Queues<'_> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        let Self(client) = self;
        let stopped = || Error::Unknown("this process is stopping".into());
        let is_long = |op: &Op| match op {
            Op::List(prefix) => key::grows_with_the_cluster(prefix),
            Op::Page { .. } => true,
            Op::Get(_) | Op::Put { .. } | Op::Delete(_) => false,
        };
        let queue = match (txn.writes(), txn.ops().any(is_long)) {
            (true, _) => {
                client.shared.has_written.store(true, Ordering::Relaxed);
                &client.writes
            }
            (false, true) => &client.lists,
            (false, false) => &client.reads,
        };
        let (answer, answered) = oneshot::channel();
        queue.send((txn, answer)).await.map_err(|_| stopped())?;
        answered.await.map_err(|_| stopped())?
    }
}

pub(super) async fn read_settings(
    store: &impl Store,
    belongs_to: Option<ClusterId>,
) -> Result<ClusterSettings, Fatal> {
    let settings = persist("reading the cluster's settings", || async {
        match (store.get::<ClusterSettings>(key::CLUSTER.into()).await?, belongs_to) {
            (Some(found), Some(ours)) if found.value.id != ours => {
                Err(Fatal::Foreign { ours, theirs: found.value.id }.into())
            }
            (Some(found), _) => crate::in_force::check(store).await.map(|()| found.value),
            (None, Some(ours)) => Err(Fatal::Empty { ours }.into()),
            (None, None) => Err(Error::Unknown("it holds no cluster; `ledgerline meta` creates one".into())),
        }
    });
    settings.await
}

async fn send_batches(shared: Arc<Shared>, size: Size, mut queue: mpsc::Receiver<(Txn, Answer)>) {
    let in_flight = Arc::new(Semaphore::new(BATCHES_IN_FLIGHT * FAR_BATCHES_PER_BATCH as usize));
    let list_bytes = Arc::new(ListBytes::default());
    let mut next = queue.recv().await;
    while next.is_some() {
        let weight = if shared.spans_regions.load(Ordering::Relaxed) { 1 } else { FAR_BATCHES_PER_BATCH };
        let permit = in_flight.clone().acquire_many_owned(weight).await;
        let (mut batch, mut answers) = (list_bytes.batch(), Vec::new());
        while let Some((txn, answer)) = next.take_if(|(txn, _)| batch.has_room_for(txn)) {
            batch.push(txn);
            answers.push(answer);
            next = queue.try_recv().ok();
        }
        // Pages gain nothing by company, and each is asked for only when the last has come.
        let has_page = batch.txns().iter().flat_map(Txn::ops).any(|op| matches!(op, Op::Page { .. }));
        let (shared, list_bytes) = (shared.clone(), list_bytes.clone());
        tokio::spawn(async move {
            let outcomes = match shared.send(size, &batch).await.inspect(|it| list_bytes.note(&batch, it)) {
                Ok(outcomes) => outcomes.into_iter().map(Ok).collect(),
                Err(error) => {
                    shared.report(&error);
                    vec![Err(error); answers.len()]
                }
            };
            for (answer, outcome) in answers.into_iter().zip(outcomes) {
                let _ = answer.send(outcome);
            }
            drop(permit);
        });
        if next.is_none() {
            if !has_page {
                tokio::time::sleep(BATCH_SPACING).await;
            }
            next = queue.recv().await;
        }
    }
}

impl Shared {
    /// Waits a moment, unless the freeze has lasted too long. Returns whether it has waited.
    async fn await_freeze(&self) -> bool {
        let since =
            *self.freeze_since.lock().expect("a panic ends the process").get_or_insert_with(Instant::now);
        let is_patient = since.elapsed() < FREEZE_PATIENCE;
        if is_patient {
            tokio::time::sleep(RETRY).await;
        }
        is_patient
    }

    async fn send(&self, size: Size, batch: &Batch) -> Result<Vec<Outcome>, Error> {
        let endpoints = match &self.backend {
            Backend::Etcd(endpoints) => endpoints,
            Backend::Embedded(store) => return Ok(store.commit(batch.txns())?),
        };
        let mut tries = if batch.writes() { 1 } else { endpoints.len() };
        loop {
            if let Some(fatal) = self.fatal.borrow().clone() {
                return Err(fatal.into());
            }
            let seen = Revision(self.seen.load(Ordering::Relaxed));
            self.transactions.fetch_add(1, Ordering::Relaxed);
            tries -= 1;
            let attempt = endpoints.attempt();
            let answer = match endpoints.send(size, batch.request(&self.settings, seen)).await {
                Ok(response) => batch.outcomes(&response, &self.settings, seen),
                Err(error) if tries == 0 => return Err(error),
                Err(_) => continue,
            };
            let is_damaged = match &answer {
                Ok((clock, outcomes)) => {
                    self.seen.fetch_max(clock.0, Ordering::Relaxed);
                    outcomes.iter().flat_map(|outcome| &outcome.reads).flatten().any(Item::is_damaged)
                }
                Err(error) => matches!(error, Error::Unknown(_)),
            };
            // Each member answers from its own copy of the records.
            if is_damaged && endpoints.len() > 1 {
                endpoints.give_up(attempt);
            }
            if !is_damaged || tries == 0 {
                return answer.map(|(_, outcomes)| outcomes);
            }
        }
    }

    fn report(&self, error: &Error) {
        if let Error::Fatal(fatal) = error {
            self.fatal.send_modify(|first| *first = first.take().or(Some(fatal.clone())));
        }
    }
}

/// Repeats a request that is safe to repeat until it is answered.
pub(super) async fn persist<T, F>(doing: &str, request: impl Fn() -> F) -> Result<T, Fatal>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut complain_at = Instant::now() + Duration::from_secs(2);
    loop {
        match request().await {
            Ok(answer) => return Ok(answer),
            Err(Error::Fatal(fatal)) => return Err(fatal),
            Err(Error::Unknown(reason)) if Instant::now() >= complain_at => {
                tracing::warn!(reason, "waiting for etcd: {doing}");
                complain_at = Instant::now() + COMPLAIN_EVERY;
            }
            Err(Error::Unknown(_)) => {}
        }
        tokio::time::sleep(RETRY).await;
    }
}
