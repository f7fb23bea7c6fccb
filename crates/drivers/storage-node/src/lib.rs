//! The storage node's driver: sockets, threads and real files around a [`storage_engine::Node`].
//!
//! | threads | work |
//! |---|---|
//! | `write` (two, taking turns) | the sockets of appends and recovery, and the journal |
//! | `tail`, `backlog` | the sockets of the two classes of reads |
//! | `flush`, `tidy`, `upkeep`, `read`, `catch-up`, `maintenance` | one [`storage_engine::Queue`] of disk jobs each |
//! | `reconcile` | comparing what is held with the records, and pulling from other nodes |
//! | `catalogue` | this node's copy of etcd's catalogue |
//! | main | etcd, HTTP and signals |
//!
//! They meet at the node's lock, which is never held across a system call.

mod awaiting;
mod catalogue_keeper;
mod config;
mod directory;
mod error;
mod hub;
mod latency;
mod limits_keeper;
mod maintenance;
mod marker;
mod page_cache;
mod place;
mod port;
mod reads;
mod reconcile;
mod relay;
mod server;
mod sponsor;
mod status;
mod syncs;
#[cfg(test)]
mod tests;

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use ledger::{Standing, StorageRecord, StorageState};
use storage_engine::identity::Identity;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

pub use crate::awaiting::{REPLAYING, SURVEY_PATH, would_convert};
pub use crate::config::Config;
pub use crate::directory::Directory;
pub use crate::error::Error;
use crate::limits_keeper::LimitsKeeper;
pub use crate::maintenance::MaintenanceHandle;
use crate::marker::Marker;
pub use crate::page_cache::drop_cached_pages;
pub use crate::server::Server;
use crate::status::NodeStatus;

/// How long a node that is told to stop waits for etcd to take its disk's last mark.
const LAST_MARK_PATIENCE: Duration = Duration::from_secs(2);

/// Runs a storage node until a signal ends it. It saves nothing first but its mark, since it must survive a crash anyway.
pub fn run(config: Config) -> Result<(), Error> {
    let directory = Arc::new(Directory::lock(&config.data_dir)?);
    let listener = bind(config.listen)?;
    let http = bind(config.http)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let status = Arc::new(NodeStatus::new(&config));
        let hosts = transport::browser::Hosts::new(
            config.allowed_hosts.iter().map(String::as_str).chain([config.advertise.as_str()]),
        );
        let http_port = http.local_addr()?.port();
        let stop = Notify::new();
        let stopping = async {
            tokio::select! {
                _ = terminate.recv() => stop.notify_one(),
                _ = interrupt.recv() => stop.notify_one(),
            }
            if status.is_serving() {
                tokio::time::sleep(LAST_MARK_PATIENCE).await;
                tracing::info!("stopping without a last mark of the disk's age");
            }
        };
        tokio::select! {
            outcome = serve(&config, directory, listener, http_port, &status, &stop) => outcome,
            outcome = transport::status::serve(http, status.router(), hosts) => Ok(outcome?),
            () = stopping => Ok(()),
        }
    });
    runtime.shutdown_background();
    outcome
}

async fn serve(
    config: &Config,
    directory: Arc<Directory>,
    listener: TcpListener,
    http_port: u16,
    status: &NodeStatus,
    stop: &Notify,
) -> Result<(), Error> {
    let refused = |source| Error::Refused { path: config.data_dir.clone(), source };
    let metadata_failed = |source| Error::Metadata { path: config.data_dir.clone(), source };
    let belongs_to = Identity::read(&*directory).map_err(refused)?.map(|identity| identity.cluster);
    belongs_to.into_iter().for_each(|cluster| status.sponsor.belongs_to(cluster));
    if config.await_rebuild {
        status.waiting_for("`ledgerline cluster rebuild-metadata`");
        status.desk.await_rebuild(config, directory.clone(), belongs_to).await?;
    }
    let etcd = config.etcd.connect_storage(&config.name, belongs_to).await.map_err(metadata_failed)?;

    status.sponsor.belongs_to(etcd.settings().id);
    let setup = config.setup(etcd.settings().id);
    status.waiting_for("the journal's replay");
    let opening = tokio::task::spawn_blocking(move || Server::open(directory, setup));
    let mut server = opening.await.expect("a panic ends the process")?;

    // A recovery judges this node's answers by its record, so the record comes first.
    status.waiting_for("etcd to register this node");
    let marker = Marker::check(&server, &etcd).await?;
    let limits = LimitsKeeper::check(server.directory.clone(), &etcd).await?;
    let seat = server.seat();
    let record = StorageRecord {
        address: format!("{}:{}", config.advertise, listener.local_addr()?.port()).into(),
        http_port,
        disk: seat.disk,
        incarnation: seat.incarnation,
        rack: ledger::racks::named(config.rack.as_deref()),
        state: StorageState::Active,
        pledge: Default::default(),
        standing: Standing::default(),
    };
    etcd.note_place(seat.disk, place::of(&config.data_dir)?).await.map_err(metadata_failed)?;
    let record = etcd.register_storage(&config.name, record).await.map_err(metadata_failed)?;
    server.start(listener)?;

    let reconciling = reconcile::start(&server, &etcd, config)?;
    if let Some(keeping) = &reconciling.keeping {
        catalogue_keeper::start(&server, &etcd, keeping.clone())?;
    }
    let first = reconciling.presence();
    let current = reconciling.clone();
    let current = move || current.is_healthy().then(|| current.presence());
    etcd.announce(&config.name, first, current).await.map_err(metadata_failed)?;
    status.serving(&server, reconciling.clone());
    tracing::info!(name = %seat.node, disk = %seat.disk, incarnation = %seat.incarnation, state = ?record.state, "serving");

    let keeping = async {
        tokio::select! {
            outcome = marker.run(&reconciling, stop) => outcome,
            Err(error) = limits.run(&config.name, &status.word) => Err(error),
        }
    };
    tokio::select! {
        error = server.failed() => Err(error),
        fatal = etcd.fatal() => Err(metadata_failed(fatal)),
        // If etcd has gone backwards, the process must not end before `fatal` has begun a roll call.
        outcome = keeping => match outcome {
            Err(Error::Metadata { source: metadata::Fatal::Backwards { .. }, .. }) => Err(metadata_failed(etcd.fatal().await)),
            outcome => outcome,
        },
    }
}

fn bind(address: SocketAddr) -> Result<TcpListener, Error> {
    transport::bind(address).map_err(|source| Error::Listen { address, source })
}
