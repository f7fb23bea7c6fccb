//! Keeping this node's [copy of the catalogue](ledger::catalogue_copy) up to date.
//!
//! A copy begins with a snapshot, and then takes each write. After any trouble, and once it has more than doubled, a new one
//! is begun. During a roll call the copy stays as it is, and the store may [get it back](metadata::reinstate).

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledger::catalogue_copy::{Addition, Catalogue, Saved, Version, Write, is_keeper};
use ledger::{Holder, Revision, RollCallId};
use metadata::copy::{self, Snapshot};
use metadata::latecomer::{self, Returned};
use metadata::reinstate::{self, Held};
use metadata::{Client, inheritance, key, roll_call};
use storage_engine::catalogue_file::{self, Writer};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Directory, Error, Server};

const RETRY: Duration = Duration::from_millis(100);
const RETRY_WHEN_FULL: Duration = Duration::from_secs(1);
/// After this long the reconciler reads the roll again, since another roll call may have begun.
const SIGNING_PATIENCE: Duration = Duration::from_millis(500);
/// How often a node looks whether it is among those that keep a copy.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Every busy node raises its disk's mark each second. Nobody waits for those, so they share a sync.
const MARKS_DELAY: Duration = Duration::from_secs(10);
/// A smaller file is not worth a new snapshot.
const REWRITE_BYTES_MIN: u64 = 4 << 20;
/// If the disk is this many of the store's answers behind, the copy is begun afresh.
const QUEUE_MAX: usize = 1 << 16;

/// What the node's other threads see of the keeper.
#[derive(Default)]
pub struct Keeping {
    /// It has saved a copy since its start, or is not to wait for one. Until then the node has not caught up, since its
    /// disk may have had one of the two copies.
    is_done: AtomicBool,
    /// The last roll call during which the store's catalogue was found to be no older than the copy.
    compared: watch::Sender<RollCallId>,
}

impl Keeping {
    pub fn is_done(&self) -> bool {
        self.is_done.load(Relaxed)
    }

    /// Whether the node may sign this roll call, which is under way. It waits a moment for that.
    pub async fn may_sign(&self, call: RollCallId) -> bool {
        timeout(SIGNING_PATIENCE, self.compared.subscribe().wait_for(|compared| *compared == call))
            .await
            .is_ok()
    }
}

struct Keeper {
    directory: Arc<Directory>,
    etcd: Client,
    me: Holder,
    shared: Arc<Keeping>,
    roll_call_news: Arc<Notify>,
    /// The last roll call after which the store was offered what it had lost by a skip.
    handed_in: Cell<RollCallId>,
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
    #[error("another roll call has begun")]
    RollCall,
}

/// Starts the keeper on a thread of its own, which blocks on the disk.
pub fn start(server: &Server, etcd: &Client, shared: Arc<Keeping>) -> Result<(), Error> {
    let roll_call_news = Arc::new(Notify::new());
    let news = Arc::clone(&roll_call_news);
    etcd.watch_roll_call(move || news.notify_one());
    let keeper = Keeper {
        directory: server.directory.clone(),
        etcd: etcd.clone(),
        me: server.seat().holder(),
        shared,
        roll_call_news,
        handed_in: Cell::default(),
    };
    server.spawn("catalogue", move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(keeper.run())
    })
}

impl Keeper {
    async fn run(&self) -> Result<(), Error> {
        loop {
            let Err(cause) = self.do_what_is_due().await else { continue };
            tracing::debug!(%cause, "the copy of the catalogue begins afresh");
            match cause {
                Break::Disk(fatal) => return Err(fatal.into()),
                // The main thread hears of it too, and ends the process.
                Break::Store(metadata::Error::Fatal(_)) => return Ok(()),
                Break::Store(_) | Break::RollCall => sleep(RETRY).await,
                Break::Full => sleep(RETRY_WHEN_FULL).await,
                Break::Outgrown => {}
            }
        }
    }

    /// Returns when something else may be due.
    async fn do_what_is_due(&self) -> Result<(), Break> {
        let roll = roll_call::read(&self.etcd).await?;
        if roll.call.is_over {
            self.hand_in_late(roll.call.id).await?;
        }
        if !roll.call.is_over {
            self.compare(roll.call.id).await?;
        } else if is_keeper(&roll, &self.me.node) {
            return tokio::select! {
                Err(cause) = self.keep_one_copy(roll.call.id) => Err(cause),
                () = self.until_relieved() => Ok(()),
            };
        } else {
            self.shared.is_done.store(true, Relaxed);
        }
        _ = timeout(LOOK_EVERY, self.roll_call_news.notified()).await;
        Ok(())
    }

    async fn until_relieved(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            if roll_call::read(&self.etcd).await.is_ok_and(|roll| !is_keeper(&roll, &self.me.node)) {
                return;
            }
        }
    }

    /// Gives the store this node's copy if that is newer than its own catalogue, and then lets the node sign.
    async fn compare(&self, call: RollCallId) -> Result<(), Break> {
        let (summary, records) = catalogue_file::read(&*self.directory)?;
        if let Some(Version { roll_call, .. }) = summary.version {
            let is_contradicted = self.store_lacks(&records).await?;
            let held = Held { node: &self.me.node, roll_call, records: &records, is_contradicted };
            if reinstate::meet(&self.etcd.despite_curfew(), call, held, rand::random()).await? {
                tracing::warn!(
                    "etcd had gone back to an earlier state, and now has this node's copy of the catalogue"
                );
            }
        }
        self.shared.compared.send_replace(call);
        Ok(())
    }

    /// Gives the store what it has lost because a roll call ended without this node.
    async fn hand_in_late(&self, call: RollCallId) -> Result<(), Break> {
        if self.handed_in.get() != call && latecomer::is_expected(&self.etcd).await? {
            let (summary, records) = catalogue_file::read(&*self.directory)?;
            let copied_under = summary.version.unwrap_or_default().roll_call;
            let Returned { restored, overruled } =
                latecomer::hand_in(&self.etcd, copied_under, &records).await?;
            for key in restored {
                tracing::warn!(key, "etcd had lost a change that this skipped node knew, and has it again");
            }
            for key in overruled {
                tracing::error!(
                    key,
                    "this skipped node knew another value, but etcd's is in use and stays; check it"
                );
            }
        }
        self.handed_in.set(call);
        Ok(())
    }

    /// Whether the store's history is known not to have the copy's last change.
    async fn store_lacks(&self, records: &Catalogue) -> Result<bool, metadata::Error> {
        let Some((key, write)) = reinstate::last_change(records) else { return Ok(false) };
        Ok(self.etcd.revision().await? < write.revision || self.etcd.contradicts(key.clone(), write).await?)
    }

    /// A store that is resumed from a snapshot of its memory goes back without a roll call. It must have one before it
    /// may overwrite the copy.
    async fn check_store(&self, call: RollCallId) -> Result<(), Break> {
        let (summary, records) = catalogue_file::read(&*self.directory)?;
        let copied_under = summary.version.unwrap_or_default().roll_call;
        if copied_under > call || (copied_under == call && self.store_lacks(&records).await?) {
            tracing::error!("etcd has lost writes that this node has a copy of, so a roll call begins");
            roll_call::demand(&self.etcd, copied_under, rand::random()).await?;
            return Err(Break::RollCall);
        }
        Ok(())
    }

    /// The store's present version, if this is still its roll call.
    async fn version_under(&self, call: RollCallId) -> Result<Version, Break> {
        Some(roll_call::version(&self.etcd).await?).filter(|now| now.roll_call == call).ok_or(Break::RollCall)
    }

    async fn keep_one_copy(&self, call: RollCallId) -> Result<Infallible, Break> {
        let start = self.version_under(call).await?;
        self.check_store(call).await?;
        let writer = self.write_snapshot().await?;
        let whole_at = self.version_under(call).await?.revision;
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
        for shard in inheritance::shards(&self.etcd).await? {
            fits(
                writer
                    .add(&*self.directory, &Addition::Page(inheritance::records(&self.etcd, shard).await?))?,
            )?;
        }
        Ok(writer)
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
            let (due, mut seen) = (Instant::now() + MARKS_DELAY, 0);
            while gathered[seen..]
                .iter()
                .flat_map(|(writes, _)| writes)
                .all(|(key, _)| key.starts_with(key::MARKS))
                && *saved.borrow() != Revision::ABSENT
                && Instant::now() < due
            {
                seen = gathered.len();
                _ = timeout_at(due, queue.recv_many(&mut gathered, QUEUE_MAX)).await;
            }
            let &(_, version) = gathered.last().expect("the watch ends only with this");
            let writes = gathered.into_iter().flat_map(|(writes, _)| writes).collect();
            fits(writer.add(&*self.directory, &Addition::Writes(writes, version))?)?;
            if version.revision >= whole_at {
                fits(writer.save(&*self.directory)?)?;
                saved.send_replace(version.revision);
                self.shared.is_done.store(true, Relaxed);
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
