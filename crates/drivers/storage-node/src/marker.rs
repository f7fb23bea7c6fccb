//! Keeping the disk's [mark](storage_engine::mark) and the metadata store's in step.

use std::sync::Arc;
use std::time::Duration;

use ledger::DiskId;
use storage_engine::mark;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::hub::Hub;
use crate::reconcile::Reconciling;
use crate::{Directory, Error, Server};

/// A copy of the disk goes unrecognised only if the node died, or lost etcd, within this time of the copy's first
/// missing entry.
const RAISE_EVERY: Duration = Duration::from_secs(1);
/// A node that has been quiet may raise its mark this many times without waiting for that. Otherwise a copy of any
/// age would pass for current, if the node died in the second after it next took an entry.
const BURST: u32 = 8;
const LOOK_EVERY: Duration = Duration::from_millis(20);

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

    /// Raises the mark whenever the node has taken entries, once it lacks none. When told to `stop`, it does so once more.
    pub async fn run(mut self, reconciling: &Reconciling, stop: &Notify) -> Result<(), Error> {
        if self.is_old {
            tokio::select! {
                () = reconciling.await_reconciled() => self.raise().await?,
                () = stop.notified() => return Ok(()),
            }
        }
        let (mut marked_at, mut pace) = (0, Pace(Instant::now()));
        loop {
            let is_last = tokio::time::timeout(pace.wait(Instant::now()), stop.notified()).await.is_ok();
            let syncs = self.hub.call(|core, _| core.node.journal_syncs());
            if std::mem::replace(&mut marked_at, syncs) != syncs && !probe::is_mark_still() {
                pace.count(Instant::now());
                self.raise().await?;
            }
            if is_last {
                return Ok(());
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

/// When the raises so far would have ended, had they been evenly spaced.
struct Pace(Instant);

impl Pace {
    fn count(&mut self, now: Instant) {
        self.0 = self.0.max(now) + RAISE_EVERY;
    }

    /// The time until the next look.
    fn wait(&self, now: Instant) -> Duration {
        self.0.duration_since(now + (BURST - 1) * RAISE_EVERY).max(LOOK_EVERY)
    }
}

fn metadata_failed(directory: &Directory, source: metadata::Fatal) -> Error {
    Error::Metadata { path: directory.path().into(), source }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_node_raises_its_mark_at_once_and_a_busy_one_every_second() {
        let mut now = Instant::now();
        let mut pace = Pace(now);
        for _ in 0..2 {
            let raise = |_| {
                let wait = pace.wait(now);
                now += wait;
                pace.count(now);
                wait
            };
            let waits = Vec::from_iter((0..20).map(raise));
            assert_eq!((&waits[..8], &waits[9..]), (&[LOOK_EVERY; 8][..], &[RAISE_EVERY; 11][..]));
            now += BURST * RAISE_EVERY;
        }
    }
}
