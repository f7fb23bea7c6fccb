//! Keeping the disk's [mark](storage_engine::mark) and the metadata store's in step.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledger::DiskId;
use storage_engine::mark;

use crate::hub::Hub;
use crate::reconcile::Reconciling;
use crate::{Directory, Error, Server};

/// A copy of the disk goes unrecognised only if the node stopped, or lost etcd, within this time of the copy's first
/// missing entry.
const RAISE_EVERY: Duration = Duration::from_secs(1);

pub struct Marker {
    hub: Arc<Hub>,
    directory: Arc<Directory>,
    etcd: metadata::Client,
    disk: DiskId,
    mark: u64,
    is_old: bool,
}

impl Marker {
    /// Finds out whether the disk is old, and otherwise makes every earlier copy of it so. The node must not have
    /// answered anybody yet.
    pub async fn check(server: &Server, etcd: &metadata::Client) -> Result<Self, Error> {
        let (hub, directory, disk) = (server.hub.clone(), server.directory.clone(), server.seat().disk);
        let found = mark::read(&*directory, disk);
        let known = etcd.mark(disk).await.map_err(|source| metadata_failed(&directory, source))?;
        let mut marker =
            Self { hub, directory, etcd: etcd.clone(), disk, mark: found.max(known), is_old: found < known };
        if marker.is_old {
            tracing::warn!(
                found,
                known,
                "this disk is an old copy; what it lacks will be fetched from other nodes"
            );
            marker.hub.call(|core, _| core.node.admit_loss());
        } else {
            marker.raise().await?;
        }
        Ok(marker)
    }

    /// Whether the disk is empty, or has so far been used by a build that kept no mark. Ask before [`Self::run`].
    pub fn is_first_run(&self) -> bool {
        self.mark <= 1
    }

    /// Raises the mark whenever the node has taken entries, once it lacks none.
    pub async fn run(mut self, reconciling: &Reconciling) -> Result<Infallible, Error> {
        if self.is_old {
            reconciling.await_reconciled().await;
            self.raise().await?;
        }
        let mut marked_at = 0;
        loop {
            tokio::time::sleep(RAISE_EVERY).await;
            let syncs = self.hub.call(|core, _| core.node.stats().journal_syncs);
            if std::mem::replace(&mut marked_at, syncs) != syncs {
                self.raise().await?;
            }
        }
    }

    async fn raise(&mut self) -> Result<(), Error> {
        self.mark += 1;
        let (directory, disk, mark) = (self.directory.clone(), self.disk, self.mark);
        let writing = tokio::task::spawn_blocking(move || mark::write(&*directory, disk, mark));
        if writing.await.expect("a panic ends the process")? {
            self.etcd
                .set_mark(disk, mark)
                .await
                .map_err(|source| metadata_failed(&self.directory, source))?;
        }
        Ok(())
    }
}

fn metadata_failed(directory: &Directory, source: metadata::Fatal) -> Error {
    Error::Metadata { path: directory.path().into(), source }
}
