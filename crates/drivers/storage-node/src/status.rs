//! `/ready`, `/metrics`, `/caught-up`, `/limits` for brokers without etcd, and `/holdings` and `/admits-loss` for `cluster verify`.

use std::sync::{Arc, Mutex, OnceLock};

use control::lease::{Premise, Question, Seating};
use ledger::meta::LimitsVersion;
use ledger::{GenerationId, Incarnation, Key, Revision, RollCallId, ShardId};
use storage_engine::reconciler::Progress;
use storage_engine::{Inventory, Maintenance, MaintenanceResult};
use transport::status::axum::extract::{Path, State};
use transport::status::axum::http::{StatusCode, Uri};
use transport::status::axum::response::IntoResponse;
use transport::status::axum::routing::{get, post};
use transport::status::{Metrics, Router, Status};

use crate::awaiting::{Desk, SURVEY_PATH};
use crate::hub::Hub;
use crate::limits_keeper::SharedWord;
use crate::reconcile::Reconciling;
use crate::{Config, Directory, Server};

pub struct NodeStatus {
    pub word: SharedWord,
    pub desk: Desk,
    pub sponsor: crate::sponsor::Office,
    name: String,
    rack: Option<String>,
    waiting_for: Mutex<&'static str>,
    serving: OnceLock<(Arc<Hub>, Arc<Directory>, Arc<Reconciling>)>,
}

impl NodeStatus {
    pub fn new(config: &Config) -> Self {
        Self {
            word: SharedWord::default(),
            desk: Desk::default(),
            sponsor: crate::sponsor::Office::new(),
            name: config.name.to_string(),
            rack: config.rack.clone(),
            waiting_for: Mutex::new("etcd"),
            serving: OnceLock::new(),
        }
    }

    pub fn waiting_for(&self, what: &'static str) {
        *self.waiting_for.lock().expect("a panic ends the process") = what;
    }

    pub fn serving(&self, server: &Server, reconciling: Arc<Reconciling>) {
        self.serving.get_or_init(|| (server.hub.clone(), server.directory.clone(), reconciling));
    }

    pub fn is_serving(&self) -> bool {
        self.serving.get().is_some()
    }

    pub fn router(self: &Arc<Self>) -> Router {
        let desk = self.desk.clone();
        let own = Router::new()
            .route(SURVEY_PATH, post(move |uri, question| desk.answer(uri, question)))
            .route(control::mandate::PATH, post(petition))
            .route("/caught-up", get(caught_up))
            .route("/limits/{changed}", get(limits))
            .route("/holdings/{key}", get(holdings))
            .route("/admits-loss/{key}", get(admits_loss));
        transport::status::router(self.clone()).merge(own.with_state(self.clone()))
    }

    /// Lets the alerts count the ack quorums that are left, whether or not any broker runs.
    fn export_quorum(&self, progress: &Progress, is_full: bool, metrics: &mut Metrics) {
        let takes_writes = self.ready().is_ok() && progress.is_active && !progress.lacks_rack && !is_full;
        let (domain, seats) = match (&self.rack, progress.rack_limit) {
            (Some(rack), Some(limit)) => (rack, limit),
            _ => (&self.name, 1),
        };
        metrics.gauge(
            "storage_ack_quorum",
            "Nodes that must sync an entry before its receipt",
            progress.ack_quorum,
        );
        metrics.table(
            "ledgerline_storage_quorum_seats",
            "Seats of an ack quorum that this node's failure domain may fill, or 0 if this node takes no writes",
            [(Arc::new(vec![("domain", domain.clone())]), if takes_writes { seats as f64 } else { 0.0 })],
        );
    }
}

async fn petition(State(status): State<Arc<NodeStatus>>, body: String) -> impl IntoResponse {
    status.sponsor.hear(body, &status.name, status.is_serving())
}

/// Rolling maintenance waits for this before it takes the next node down.
async fn caught_up(State(status): State<Arc<NodeStatus>>) -> impl IntoResponse {
    let reconciling = status.serving.get().map(|(.., reconciling)| reconciling);
    let progress = reconciling.map(|reconciling| reconciling.progress()).unwrap_or_default();
    if let Err(obstacle) = status.ready() {
        return (StatusCode::SERVICE_UNAVAILABLE, format!("not caught up: {obstacle}\n"));
    }
    if reconciling.is_some_and(|reconciling| reconciling.is_caught_up()) {
        return (StatusCode::OK, "caught up\n".to_owned());
    }
    let reason = "or some still name an earlier disk or incarnation of this node, or have an empty seat for it, or it has yet to copy the catalogue";
    let text = format!("not caught up: {} generations are behind, {reason}\n", progress.behind);
    (StatusCode::SERVICE_UNAVAILABLE, text)
}

/// Says whether the node knows of no change of the limits after this revision. The query is the asker's roll call, and
/// perhaps a [`Premise`]: a number of nodes, or the shard, generation and incarnation of a seat.
async fn limits(State(status): State<Arc<NodeStatus>>, Path(changed): Path<u64>, uri: Uri) -> StatusCode {
    let numbers: Vec<u64> =
        uri.query().unwrap_or_default().split('&').map_while(|it| it.parse().ok()).collect();
    let (roll_call, premise) = match numbers[..] {
        [roll_call] => (roll_call, None),
        [roll_call, nodes] => (roll_call, Some(Premise::Joined(nodes as usize))),
        [roll_call, shard, generation, incarnation] if shard <= u32::MAX.into() => {
            let (generation, incarnation) = (GenerationId(generation), Incarnation(incarnation));
            (
                roll_call,
                Some(Premise::Seat(Seating { shard: ShardId(shard as u32), generation, incarnation })),
            )
        }
        _ => return StatusCode::BAD_REQUEST,
    };
    let version = LimitsVersion { roll_call: RollCallId(roll_call), changed: Revision(changed) };
    let holds = |premise: Premise| {
        let serving = status.serving.get();
        serving.is_some_and(|(hub, ..)| hub.call(|core, _| premise.holds_for(core.node.replica())))
    };
    if status.word.give(&Question { version, premise }, holds) {
        StatusCode::NO_CONTENT
    } else {
        StatusCode::CONFLICT
    }
}

/// Reads a whole generation from the disk, and lists each ledger's intact entries.
async fn holdings(
    State(status): State<Arc<NodeStatus>>,
    Path(key): Path<String>,
) -> Result<impl IntoResponse, StatusCode> {
    Ok(transport::json::encode::<ledger::Ranges>(
        &inventory(&status, &key, Maintenance::Scrub).await?.ledgers,
    ))
}

/// Says whether the node may have taken entries of a generation that its holdings no longer show.
async fn admits_loss(
    State(status): State<Arc<NodeStatus>>,
    Path(key): Path<String>,
) -> Result<impl IntoResponse, StatusCode> {
    Ok(transport::json::encode::<bool>(&inventory(&status, &key, Maintenance::Survey).await?.admits_loss))
}

async fn inventory(
    status: &NodeStatus,
    key: &str,
    task: fn(Key) -> Maintenance,
) -> Result<Inventory, StatusCode> {
    let (.., reconciling) = status.serving.get().ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let key = Key::parse(key).ok_or(StatusCode::NOT_FOUND)?;
    let MaintenanceResult::Inventory(inventory) = reconciling.task(task(key)).await else {
        unreachable!("a survey or a scrub is answered with an inventory");
    };
    Ok(inventory)
}

impl Status for NodeStatus {
    /// A full node is ready all the same: it serves reads and recoveries, and says so in its metrics.
    fn ready(&self) -> Result<(), String> {
        let waiting_for =
            || format!("waiting for {}", self.waiting_for.lock().expect("a panic ends the process"));
        let (.., reconciling) = self.serving.get().ok_or_else(waiting_for)?;
        if !reconciling.is_healthy() {
            return Err("the disk has stopped answering, so other nodes will copy what this one holds".into());
        }
        if reconciling.progress().is_joining {
            return Err("waiting for the other storage nodes to note this new one; if too few of them are \
                        running, see `ledgerline cluster skip-absent`"
                .into());
        }
        Ok(())
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let Some((hub, directory, reconciling)) = self.serving.get() else { return };
        reconciling.metrics(metrics);
        let stats = hub.call(|core, _| core.node.stats());
        metrics.level(reconciling.progress().level);
        self.export_quorum(&reconciling.progress(), stats.full, metrics);
        let mut counter = |name, help, value| metrics.counter(&format!("storage_{name}"), help, value);
        counter("entries_appended", "Entries taken from owners", stats.entries_appended);
        counter("appended_bytes", "Payload bytes taken from owners", stats.bytes_appended);
        counter("appends_refused", "Appends refused, for any reason", stats.appends_refused);
        counter("entries_copied", "Entries taken from recoveries", stats.entries_copied);
        counter("fences", "Fences received", stats.fences);
        counter("memory_reads", "Reads answered from the buffers", stats.reads_from_memory);
        counter("disk_reads", "Reads that went to the sorted files", stats.reads_from_disk);
        counter("disk_read_bytes", "Bytes of runs read from the sorted files", stats.bytes_read_from_disk);
        counter("journal_syncs", "Batches written to the journal", stats.journal_syncs);
        counter("journal_written_bytes", "Journal bytes written, with padding", stats.journal_bytes_written);
        counter("chunks_written", "Sorted files written", stats.chunks_written);
        counter(
            "segments_kept",
            "Files of the journal that were kept, so that their large entries were written once",
            stats.segments_kept,
        );
        counter("journal_gaps", "Damaged stretches found in the journal at the start", stats.journal_gaps);
        counter("damaged_runs", "Runs in which an entry failed its checksum", stats.damaged_runs);
        let mut gauge = |name, help, value| metrics.gauge(&format!("storage_{name}"), help, value);
        gauge("generations", "Generations that have entries in the sorted files", stats.generations);
        gauge("stored_bytes", "Size of the journal and the sorted files", stats.stored_bytes);
        gauge("dead_bytes", "Deleted entries that share files with live ones", stats.dead_bytes);
        gauge("buffered_bytes", "Entries in memory that await a flush", stats.buffered_bytes);
        gauge("journal_backlog_bytes", "Records that await the journal", stats.journal_backlog_bytes);
        gauge("free_bytes", "Room left on the disk or under the capacity", stats.free_bytes);
        gauge(
            "usable_bytes",
            "Room left before the node is full, which is less by its reserve",
            stats.usable_bytes,
        );
        gauge("ready", "Whether /ready answers 200", self.ready().is_ok().into());
        gauge("full", "1 while at most the reserve is free", stats.full.into());
        let histogram = directory.latency.histogram.clone();
        metrics.add("storage_journal_sync_seconds", "Time to write and sync one batch", histogram);
    }
}
