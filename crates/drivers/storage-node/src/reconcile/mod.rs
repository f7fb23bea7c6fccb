//! The thread that drives a [`Reconciler`]: its questions go to etcd, its tasks to this node's disk, and
//! its reads to other nodes. The reconciler bounds how many of each are out, and so the one queue here.

mod link;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ledger::protocol::Request;
use ledger::reconcile::{Answer, News, Question};
use ledger::{Incarnation, NodeName, Presence};
use metadata::seats;
use storage_engine::reconciler::{Input, Output, PULL_TIMEOUT, Progress, Reconciler, Tuning};
use storage_engine::{Maintenance, MaintenanceResult};
use tokio::sync::mpsc;
use transport::Clock;
use transport::status::Metrics;

use self::link::Link;
use crate::catalogue_keeper::Keeping;
use crate::hub::Hub;
use crate::{Config, Error, MaintenanceHandle, Server};

/// How long a question to the metadata store waits for others with which to share a transaction.
const LINGER: Duration = Duration::from_millis(50);
/// How long the news of closed generations is held back. A takeover closes many, and none is urgent, so reconciling
/// them waits and takes no time from etcd or from this node while topics are stalled.
const NEWS_DELAY: Duration = Duration::from_millis(400);
/// A disk has hung if it finishes no task for this long, beyond the time between two sweeps. A sweep is a task, so an
/// idle node has some too.
const HUNG_AFTER: Duration = Duration::from_secs(120);

/// What the node's other threads see of the reconciler: its progress, and whether the disk still answers.
pub struct Reconciling {
    hub: Arc<Hub>,
    tasks: MaintenanceHandle,
    incarnation: Incarnation,
    tuning: Tuning,
    report: Mutex<Report>,
    /// Since it was reconciled, the node has found no empty seat that it could fill.
    has_filled_vacancies: AtomicBool,
    /// `None` if the store is one that nobody copies.
    pub keeping: Option<Arc<Keeping>>,
}

struct Report {
    progress: Progress,
    last_task: Instant,
}

struct Driver {
    reconciler: Reconciler,
    shared: Arc<Reconciling>,
    name: NodeName,
    etcd: metadata::Client,
    adviser: Arc<metadata::Adviser>,
    /// When the questions that are gathering will leave.
    next_questions: Instant,
    links: BTreeMap<NodeName, Link>,
    inputs: mpsc::UnboundedSender<Input>,
}

pub fn start(server: &Server, etcd: &metadata::Client, config: &Config) -> Result<Arc<Reconciling>, Error> {
    let seat = server.seat();
    let shared = Arc::new(Reconciling {
        hub: server.hub.clone(),
        tasks: server.tasks(),
        incarnation: seat.incarnation,
        tuning: config.reconciler(),
        has_filled_vacancies: false.into(),
        keeping: etcd.is_copied().then(Arc::default),
        report: Mutex::new(Report {
            progress: Progress { is_joining: true, ..Progress::default() },
            last_task: Instant::now(),
        }),
    });
    let (inputs, inbox) = mpsc::unbounded_channel();
    let (watcher, news) = mpsc::unbounded_channel();
    let keeping = shared.keeping.clone();
    etcd.watch_seats(seat.node.clone(), move |news| {
        for news in news {
            keeping.iter().for_each(|keeping| keeping.observe(&news));
            drop(watcher.send(news));
        }
    });
    let driver = Driver {
        name: seat.node.clone(),
        adviser: metadata::Adviser::new(etcd.clone(), seat.node.clone()).into(),
        reconciler: Reconciler::new(seat, etcd.settings().replication, config.reconciler()),
        shared: shared.clone(),
        etcd: etcd.clone(),
        next_questions: Instant::now(),
        links: BTreeMap::new(),
        inputs,
    };
    server.spawn("reconcile", move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.spawn(gather(news, NEWS_DELAY, driver.inputs.clone()));
        runtime.spawn(await_vacancies(driver.shared.clone(), driver.etcd.clone(), driver.name.clone()));
        let Err(error) = runtime.block_on(driver.run(inbox));
        runtime.shutdown_background();
        Err(error)
    })?;
    Ok(shared)
}

/// Waits until the generations that were opened without this node have their copies. It comes after the reconciler's
/// own catching up, so that a seat which cannot be filled holds up no scrub.
async fn await_vacancies(shared: Arc<Reconciling>, etcd: metadata::Client, name: NodeName) {
    shared.await_reconciled().await;
    let (retry, replication) = (shared.tuning.retry(), etcd.settings().replication);
    let mut pause = retry;
    while seats::has_vacancy_for(&etcd, &name, replication).await.unwrap_or(true) {
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(16 * retry);
    }
    shared.has_filled_vacancies.store(true, Relaxed);
}

/// Passes news on to the reconciler. News of a generation waits for `delay`, and takes along all that has come
/// meanwhile.
async fn gather(
    mut news: mpsc::UnboundedReceiver<News>,
    delay: Duration,
    inputs: mpsc::UnboundedSender<Input>,
) {
    while let Some(first) = news.recv().await {
        if matches!(first, News::Generation(..)) {
            tokio::time::sleep(delay).await;
        }
        for news in std::iter::once(first).chain(std::iter::from_fn(|| news.try_recv().ok())) {
            let _ = inputs.send(Input::News(news));
        }
    }
}

impl Driver {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Input>) -> Result<Infallible, Error> {
        let clock = Clock::start();
        let mut inputs = Vec::new();
        let mut report_at = clock.time();
        loop {
            let now = clock.time();
            for input in inputs.drain(..) {
                self.reconciler.handle(now, input);
            }
            self.check_own_record()?;
            for output in self.reconciler.flush(now) {
                self.carry_out(output);
            }
            let mut wake = self.reconciler.deadline();
            if report_at <= now {
                self.shared.report().progress = self.reconciler.progress();
                report_at = now + self.shared.tuning.retry();
            } else {
                wake = wake.min(report_at);
            }
            let _ = tokio::time::timeout(wake - now, inbox.recv_many(&mut inputs, usize::MAX)).await;
        }
    }

    /// Fails if another process has registered under this node's name, since no broker would call this one again.
    /// The watch began after this node had registered, so the record cannot be an older one.
    fn check_own_record(&self) -> Result<(), Error> {
        match self.reconciler.roster().record(&self.name) {
            Some(record) if record.incarnation != self.shared.incarnation => {
                Err(Error::Displaced { name: self.name.clone(), address: record.address.to_string() })
            }
            Some(_) | None => Ok(()),
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Ask(question) => {
                let (adviser, keeping) = (self.adviser.clone(), self.shared.keeping.clone());
                let now = Instant::now();
                if self.next_questions < now {
                    self.next_questions = now + LINGER;
                }
                let due = match question {
                    // Every takeover may be waiting for these.
                    Question::ReadRoll { .. } | Question::Sign(..) => now,
                    // This reads every shard's record, and after a power cut all nodes ask it at once.
                    Question::Census { among: None, .. } => {
                        let jitter = Duration::from_millis(self.etcd.settings().shards.into());
                        self.next_questions + jitter.mul_f64(rand::random())
                    }
                    Question::Census { .. } | Question::Read(_) | Question::Rewrite { .. } => {
                        self.next_questions
                    }
                };
                self.feed_back(async move {
                    tokio::time::sleep_until(due.into()).await;
                    let unanswered = question.unanswered();
                    let answer = adviser.answer(question).await;
                    // The reconciler signs any roll that it is given.
                    if let (Answer::Roll(roll), Some(keeping)) = (&answer, keeping)
                        && !roll.call.is_over
                        && !keeping.may_sign(roll.call.id).await
                    {
                        return Input::Answer(unanswered);
                    }
                    Input::Answer(answer)
                });
            }
            Output::Maintenance(task) => {
                let shared = self.shared.clone();
                self.feed_back(async move { Input::Maintenance(task.key(), shared.task(task).await) });
            }
            Output::Read(source, reads) => self.read(source, Request::Read(reads)),
            Output::Scan(source, scan) => self.read(source, Request::Scan(scan)),
        }
    }

    fn feed_back(&self, input: impl Future<Output = Input> + Send + 'static) {
        let inputs = self.inputs.clone();
        tokio::spawn(async move { drop(inputs.send(input.await)) });
    }

    fn read(&mut self, source: NodeName, request: Request) {
        self.links.retain(|_, link| link.is_open());
        let link = self.links.entry(source.clone()).or_insert_with(|| {
            let record = self.reconciler.roster().record(&source);
            let address = record.map(|record| record.address.to_string()).unwrap_or_default();
            // By then no pull is waiting for the link.
            let silence_max = 2 * PULL_TIMEOUT;
            Link::open(self.etcd.settings().id, source, address, silence_max, self.inputs.clone())
        });
        link.send(request);
    }
}

impl Reconciling {
    pub async fn task(&self, task: Maintenance) -> MaintenanceResult {
        let result = self.tasks.run(task).await;
        self.report().last_task = Instant::now();
        result
    }

    pub fn progress(&self) -> Progress {
        self.report().progress
    }

    /// Waits until the node holds its share of every generation from before this start that names it.
    pub async fn await_reconciled(&self) {
        while !self.progress().caught_up {
            tokio::time::sleep(self.tuning.retry() / 4).await;
        }
    }

    /// Whether no generation lacks a copy because this node was away, so that another may be taken down.
    pub fn is_caught_up(&self) -> bool {
        self.progress().caught_up
            && self.has_filled_vacancies.load(Relaxed)
            && self.keeping.as_deref().is_none_or(Keeping::is_done)
    }

    /// False if the disk has hung. The node then lets its lease end, so that others plan and repair in its place.
    pub fn is_healthy(&self) -> bool {
        // Some tasks never touch the disk, so they alone would not show it.
        !self.hub.call(|core, now| core.node.is_hung(now))
            && self.report().last_task.elapsed()
                < HUNG_AFTER + Duration::from_secs(self.tuning.sweep_every_seconds)
    }

    pub fn presence(&self) -> Presence {
        self.hub.call(|core, _| core.node.presence())
    }

    pub fn metrics(&self, metrics: &mut Metrics) {
        let progress = self.progress();
        let mut gauge = |name, help, value| metrics.gauge(&format!("storage_{name}"), help, value);
        gauge(
            "caught_up",
            "1 once every generation from before this start is reconciled",
            self.is_caught_up().into(),
        );
        gauge("closed_generations", "Closed generations that name this node", progress.generations);
        gauge("record_bytes", "The memory that their lists of ledgers take", progress.record_bytes);
        gauge("generations_behind", "Closed generations of which it may lack entries", progress.behind);
        gauge("generations_stuck", "Generations with entries that no holder could supply", progress.stuck);
        gauge(
            "generations_badly_spread",
            "Closed generations that are in fewer racks than they could be; one holder counts each",
            progress.badly_spread,
        );
        gauge(
            "generations_short",
            "Closed generations that name this node and have an empty seat",
            progress.short,
        );
        gauge("racks", "Racks that the active storage nodes name", progress.racks);
        gauge(
            "lacks_rack",
            "1 if this node gets no seats because it names no rack",
            progress.lacks_rack.into(),
        );
        gauge(
            "generations_foreign",
            "Generations on disk that etcd has no record of opening",
            progress.foreign,
        );
        let mut counter = |name, help, value| metrics.counter(&format!("storage_{name}"), help, value);
        counter("pulled_bytes", "Payload bytes pulled from other nodes", progress.pulled_bytes);
        counter(
            "cross_rack_pulled_bytes",
            "Those of them from other racks",
            progress.pulled_cross_rack_bytes,
        );
        counter("generations_dropped", "Generations deleted because no record names it", progress.dropped);
        counter("scrub_passes", "Finished passes over all its closed generations", progress.scrub_passes);
    }

    fn report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().expect("a panic ends the process")
    }
}
