//! Keeping this node's [copy of the catalogue](ledger::catalogue_copy) up to date.
//!
//! A copy begins with a snapshot, and then takes each write. After any trouble, and once it has more than doubled, a new one
//! is begun. A restored store never overwrites what it has lost: that copy is first set aside, for a rebuild.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledger::catalogue_copy::{Addition, Saved, Version, Write, is_keeper};
use ledger::{Holder, Revision};
use metadata::catalogue::restores::{self, Restore};
use metadata::copy::{self, Snapshot};
use metadata::{Client, roll_call};
use storage_engine::catalogue_file::{self, AS_RESTORED, CURRENT, SET_ASIDE, Writer};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::{Directory, Error, Server};

const RETRY: Duration = Duration::from_millis(100);
const RETRY_WHEN_FULL: Duration = Duration::from_secs(1);
/// How often a node looks whether it is among those that keep a copy.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// A smaller file is not worth a new snapshot.
const REWRITE_BYTES_MIN: u64 = 4 << 20;
/// If the disk is this many of the store's answers behind, the copy is begun afresh.
const QUEUE_MAX: usize = 1 << 16;
const MERGED_PAGE_RECORDS: usize = 256;

struct Keeper {
    directory: Arc<Directory>,
    etcd: Client,
    me: Holder,
    /// Until it is set the node has not caught up, since its disk may have had one of the two copies.
    is_done: Arc<AtomicBool>,
}

/// Why a copy has ended.
#[derive(Debug, thiserror::Error)]
enum Break {
    #[error(transparent)]
    Disk(#[from] storage_engine::Fatal),
    #[error(transparent)]
    Store(#[from] metadata::Error),
    #[error("the disk is full")]
    Full,
    #[error("it has doubled in size")]
    Outgrown,
}

/// Starts the keeper on a thread of its own, which blocks on the disk.
pub fn start(server: &Server, etcd: &Client, is_done: Arc<AtomicBool>) -> Result<(), Error> {
    let keeper = Keeper {
        directory: server.directory.clone(),
        etcd: etcd.clone(),
        me: server.seat().holder(),
        is_done,
    };
    server.spawn("catalogue", move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(keeper.run())
    })
}

impl Keeper {
    async fn run(&self) -> Result<(), Error> {
        loop {
            self.until_keeper_is(true).await;
            let Err(cause) = tokio::select! {
                ended = self.keep_one_copy() => ended,
                () = self.until_keeper_is(false) => continue,
            };
            tracing::debug!(%cause, "the copy of the catalogue begins afresh");
            match cause {
                Break::Disk(fatal) => return Err(fatal.into()),
                // The main thread hears of it too, and ends the process.
                Break::Store(metadata::Error::Fatal(_)) => return Ok(()),
                Break::Store(_) => sleep(RETRY).await,
                Break::Full => sleep(RETRY_WHEN_FULL).await,
                Break::Outgrown => {}
            }
        }
    }

    async fn until_keeper_is(&self, wanted: bool) {
        loop {
            match roll_call::read(&self.etcd).await {
                Ok(roll) if is_keeper(&roll, &self.me.node) == wanted => return,
                Err(_) if wanted => sleep(RETRY).await,
                Ok(_) | Err(_) => {
                    self.is_done.fetch_or(wanted, Relaxed);
                    sleep(LOOK_EVERY).await;
                }
            }
        }
    }

    async fn keep_one_copy(&self) -> Result<Infallible, Break> {
        let revision = self.etcd.revision().await?;
        let start = Version { roll_call: self.check_store().await?, revision };
        let writer = self.write_snapshot().await?;
        let whole_at = self.etcd.revision().await?;
        let (sender, queue) = mpsc::channel(QUEUE_MAX);
        let mut is_whole = false;
        let mut deliver = move |writes: Vec<_>, version: Version| {
            let was_whole = std::mem::replace(&mut is_whole, version.revision >= whole_at);
            if was_whole && writes.is_empty() {
                return Ok(());
            }
            sender
                .try_send((writes, version))
                .map_err(|_| metadata::Error::Unknown("the disk is too slow".into()))
        };
        deliver(Vec::new(), start)?;
        let (saved, unreported) = watch::channel(Revision::ABSENT);
        tokio::select! {
            Err(error) = self.etcd.follow_copied(start, deliver) => Err(error.into()),
            ended = self.save(writer, queue, whole_at, &saved) => ended,
            never = self.report(unreported) => match never {},
        }
    }

    async fn write_snapshot(&self) -> Result<Writer, Break> {
        let mut writer = Writer::begin(&*self.directory)?;
        let mut snapshot = Snapshot::default();
        while let Some(page) = snapshot.next(&self.etcd).await? {
            fits(writer.add(&*self.directory, &Addition::Page(page))?)?;
        }
        Ok(writer)
    }

    /// Sets the last copy aside if the store has lost some of it. Returns the store's roll call.
    async fn check_store(&self) -> Result<ledger::RollCallId, Break> {
        let disk = &*self.directory;
        let (summary, last_write) = catalogue_file::last_write(disk)?;
        let comparison = copy::compare(&self.etcd, summary.version).await?;
        // A restored store may have been written past the copy's revision before its roll call began.
        let is_restored = match last_write.filter(|_| !comparison.is_rebuilt && !comparison.is_restored) {
            Some((key, write)) => self.etcd.contradicts(key, &write).await?,
            None => comparison.is_restored,
        };
        if is_restored {
            tracing::error!(
                "etcd has lost writes that this node has a copy of; see `ledgerline cluster rebuild-metadata`"
            );
            self.take_in_earlier_restore()?;
            let (before, at) = (catalogue_file::read(disk, CURRENT)?, comparison.started_at);
            self.copy_as_restored(comparison.roll_call).await?;
            let restored = catalogue_file::read(disk, AS_RESTORED)?;
            if restores::reinstate(&self.etcd, Restore { before: &before, restored: &restored, at }).await? {
                self.copy_as_restored(comparison.roll_call).await?;
            }
            fits(catalogue_file::set_aside(disk, at)?)?;
        }
        Ok(comparison.roll_call)
    }

    async fn copy_as_restored(&self, roll_call: ledger::RollCallId) -> Result<(), Break> {
        let mut writer = self.write_snapshot().await?;
        let version = Version { roll_call, revision: self.etcd.revision().await? };
        fits(writer.add(&*self.directory, &Addition::Writes(Vec::new(), version))?)?;
        fits(writer.save_as(&*self.directory, AS_RESTORED)?)
    }

    /// Gives the current copy what an earlier restore had lost, as a rebuild would. So only one is ever set aside.
    fn take_in_earlier_restore(&self) -> Result<(), Break> {
        let disk = &*self.directory;
        let (earlier, current) =
            (catalogue_file::summary(disk, SET_ASIDE)?, catalogue_file::read(disk, CURRENT)?);
        if let Some((at, version)) = earlier.restored_at.zip(catalogue_file::summary(disk, CURRENT)?.version)
            && !copy::is_superseded(earlier, &current)?
        {
            let (before, restored) =
                (catalogue_file::read(disk, SET_ASIDE)?, catalogue_file::read(disk, AS_RESTORED)?);
            let (merged, _) =
                restores::merge(Restore { before: &before, restored: &restored, at }, &current)?;
            let mut writer = Writer::begin(disk)?;
            for page in Vec::from_iter(merged).chunks(MERGED_PAGE_RECORDS) {
                fits(writer.add(disk, &Addition::Page(page.into()))?)?;
            }
            fits(writer.add(disk, &Addition::Writes(Vec::new(), version))? && writer.save(disk)?)?;
        }
        Ok(catalogue_file::discard_set_aside(disk)?)
    }

    /// All that has gathered during one sync shares the next.
    async fn save(
        &self,
        mut writer: Writer,
        mut queue: mpsc::Receiver<(Vec<(String, Write)>, Version)>,
        whole_at: Revision,
        saved: &watch::Sender<Revision>,
    ) -> Result<Infallible, Break> {
        let doubled = REWRITE_BYTES_MIN.max(2 * writer.length());
        // A node saves nothing while it takes a snapshot, so the nodes must not all take theirs together.
        let length_max = rand::random_range(doubled..2 * doubled);
        while writer.length() < length_max {
            let mut gathered = Vec::new();
            queue.recv_many(&mut gathered, QUEUE_MAX).await;
            let &(_, version) = gathered.last().expect("the watch ends only with this");
            let writes = gathered.into_iter().flat_map(|(writes, _)| writes).collect();
            fits(writer.add(&*self.directory, &Addition::Writes(writes, version))?)?;
            if version.revision >= whole_at {
                fits(writer.save(&*self.directory)?)?;
                saved.send_replace(version.revision);
                self.is_done.store(true, Relaxed);
            }
        }
        Err(Break::Outgrown)
    }

    async fn report(&self, mut saved: watch::Receiver<Revision>) -> Infallible {
        loop {
            saved.changed().await.expect("the sender outlives this");
            let revision = *saved.borrow_and_update();
            if copy::note_saved(&self.etcd, &self.me.node, Saved { disk: self.me.disk, revision })
                .await
                .is_err()
            {
                saved.mark_changed();
                sleep(RETRY).await;
            }
        }
    }
}

fn fits(has_fitted: bool) -> Result<(), Break> {
    has_fitted.then_some(()).ok_or(Break::Full)
}
