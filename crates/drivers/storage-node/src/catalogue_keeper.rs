//! Keeping this node's [copy of the catalogue](ledger::catalogue_copy) up to date.
//!
//! A copy begins with a snapshot, and then takes each write. Every change of the catalogue waits for that, so a file that has
//! doubled is compacted between saves, and the store is read again only once it cannot say what came next. That holds
//! across a restart of this node too.
//! During a roll call the copy stays as it is, and the store may [get it back](metadata::reinstate).

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledger::catalogue_copy::{Addition, Catalogue, Saved, Version, Write, is_keeper};
use ledger::reconcile::News;
use ledger::roll_call::Roll;
use ledger::{Holder, Revision, RollCallId};
use metadata::copy::{self, Snapshot};
use metadata::latecomer::{self, Returned};
use metadata::reinstate::{self, Held};
use metadata::{Client, inheritance, key, roll_call};
use storage_engine::catalogue_file::{self, Compaction, Step, Writer};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::{Directory, Error, Server};

const RETRY: Duration = Duration::from_millis(100);
const RETRY_WHEN_FULL: Duration = Duration::from_secs(1);
/// After this long the reconciler reads the roll again, since another roll call may have begun.
const SIGNING_PATIENCE: Duration = Duration::from_millis(500);
/// How often a node looks whether a roll call is over, if its watch does not say.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// The news of other nodes gathers for so long, before a node looks whether it is among those that keep a copy.
const NEWS_PAUSE: Duration = Duration::from_millis(50);
/// Every busy node raises its disk's mark each second. Nobody waits for those, so they share a sync.
const MARKS_DELAY: Duration = Duration::from_secs(10);
/// Each save is a write to the store, of which every broker hears. So a keeper rests after one, for this long times the root
/// of the number of its writes. That costs a lone change nothing, and lets a crowd share few saves.
const REST: Duration = Duration::from_millis(2);
const REST_MAX: Duration = Duration::from_millis(50);
/// A smaller file is not worth a compaction.
const COMPACTION_BYTES_MIN: u64 = 4 << 20;

/// What the node's other threads see of the keeper.
#[derive(Default)]
pub struct Keeping {
    /// It has saved a copy since its start, or is not to wait for one. Until then the node has not caught up, since its
    /// disk may have had one of the two copies.
    is_done: AtomicBool,
    /// The last roll call during which the store's catalogue was found to be no older than the copy.
    compared: watch::Sender<RollCallId>,
    /// The nodes as the watch has shown them. If each node read them all every so often, that would grow with their square.
    watched: Mutex<Roll>,
    news_of_nodes: Notify,
}

impl Keeping {
    pub fn is_done(&self) -> bool {
        self.is_done.load(Relaxed)
    }

    /// Takes what the watch on the store has seen.
    pub fn observe(&self, news: &News) {
        let mut roll = self.watched.lock().expect("a panic ends the process");
        match news {
            News::Node(name, record) => _ = roll.nodes.insert(name.clone(), record.clone()),
            News::Presence(name, Some(_)) => _ = roll.present.insert(name.clone()),
            News::Presence(name, None) => _ = roll.present.remove(name),
            News::Generation(..) | News::RollCall(_) | News::Level(_) | News::Following(_) => return,
        }
        self.news_of_nodes.notify_one();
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
    /// No copy has been begun since the start. What ends one might end it again if it were taken up, so later ones are new.
    may_resume: Cell<bool>,
}

/// A key, and a write of it.
type Written = (String, Write);

/// What the store has delivered and the file lacks. It holds each key once, so the catalogue's size bounds it.
struct Unsaved {
    writes: Catalogue,
    /// The version that they lead to.
    version: Version,
    /// Whether somebody may be waiting for one of them.
    is_awaited: bool,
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
    #[error("its file is damaged")]
    Damaged,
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
        may_resume: Cell::new(true),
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
                Break::Damaged => tracing::warn!("the copy of the catalogue is damaged, and is made anew"),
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
        } else if self.must_keep(&roll) {
            return tokio::select! {
                Err(cause) = self.keep_one_copy(roll.call.id) => Err(cause),
                () = self.until_relieved() => Ok(()),
            };
        } else {
            self.shared.is_done.fetch_or(!is_keeper(&roll, &self.me.node), Relaxed);
            tokio::select! {
                () = self.until_watch_says(true) => {}
                () = self.roll_call_news.notified() => {}
            }
            return Ok(());
        }
        _ = timeout(LOOK_EVERY, self.roll_call_news.notified()).await;
        Ok(())
    }

    /// Only a member's copy counts. If the others kept one too, each node of a new cluster would hear every other's writes.
    fn must_keep(&self, roll: &Roll) -> bool {
        is_keeper(roll, &self.me.node)
            && roll.nodes.get(&self.me.node).is_some_and(|own| own.standing.is_member)
    }

    async fn until_relieved(&self) {
        loop {
            self.until_watch_says(false).await;
            let roll = until_answered(async || roll_call::read(&self.etcd).await).await;
            if roll.is_ok_and(|roll| !self.must_keep(&roll)) {
                return;
            }
        }
    }

    /// Returns once the watch shows this node to be a keeper, or to be none. That may be stale, so the store is asked next.
    async fn until_watch_says(&self, keeps: bool) {
        loop {
            self.shared.news_of_nodes.notified().await;
            sleep(NEWS_PAUSE).await;
            let mut roll = self.shared.watched.lock().expect("a panic ends the process");
            roll.ack_quorum = self.etcd.settings().replication.ack_quorum();
            // A node that was to be a keeper once it was a member may be passed over by later ones, and then awaits no copy.
            let is_passed_over = keeps && !self.shared.is_done() && !is_keeper(&roll, &self.me.node);
            if self.must_keep(&roll) == keeps || is_passed_over {
                return;
            }
        }
    }

    /// Gives the store this node's copy if that is newer than its own catalogue, and then lets the node sign.
    async fn compare(&self, call: RollCallId) -> Result<(), Break> {
        let (summary, records) = catalogue_file::read(&*self.directory)?;
        if let Some(Version { roll_call, .. }) = summary.version {
            let is_contradicted = self.store_lacks(reinstate::last_change(&records)).await?;
            let held = Held { node: &self.me.node, roll_call, records: &records, is_contradicted };
            if reinstate::meet(&self.etcd.despite_freeze(), call, held, rand::random()).await? {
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
    async fn store_lacks(&self, last_change: Option<(&String, &Write)>) -> Result<bool, metadata::Error> {
        let Some((key, write)) = last_change else { return Ok(false) };
        Ok(self.etcd.has_had(key.clone(), write).await? == Some(false))
    }

    /// A store that is resumed from a snapshot of its memory goes back without a roll call. It must have one before it
    /// may overwrite the copy. Returns the copy, if the store can still tell all that came after some revision in it.
    async fn check_store(&self, call: RollCallId) -> Result<Option<(Writer, Revision)>, Break> {
        let (mut last_change, mut last_write) = (None, None);
        let found = catalogue_file::scan(&*self.directory, |writes| {
            let puts = || writes.iter().filter(|(_, write)| write.value.is_some());
            keep_latest(&mut last_change, puts().filter(|(key, _)| copy::is_kept(key)));
            keep_latest(&mut last_write, puts().filter(|(key, _)| copy::is_copied(key)));
        })?;
        let Version { roll_call: copied_under, revision: reached } =
            found.summary.version.unwrap_or_default();
        let last_change = last_change.as_ref().map(|(key, write)| (key, write));
        if copied_under > call || (copied_under == call && self.store_lacks(last_change).await?) {
            tracing::error!("etcd has lost writes that this node has a copy of, so a roll call begins");
            roll_call::demand(&self.etcd, copied_under, rand::random()).await?;
            return Err(Break::RollCall);
        }
        // The store may have gone back to before the copy's version, so only a write that both have is a place to go on from.
        if let Some((key, write)) = last_write.filter(|_| copied_under == call && self.may_resume.get())
            && write.revision <= reached
            && self.etcd.has_had(key, &write).await? == Some(true)
        {
            return Ok(Writer::resume(&*self.directory, found)?.zip(Some(write.revision)));
        }
        Ok(None)
    }

    /// The store's present version, if this is still its roll call.
    async fn version_under(&self, call: RollCallId) -> Result<Version, Break> {
        Some(roll_call::version(&self.etcd).await?).filter(|now| now.roll_call == call).ok_or(Break::RollCall)
    }

    async fn keep_one_copy(&self, call: RollCallId) -> Result<Infallible, Break> {
        let present = self.version_under(call).await?;
        let (resumed, from) = self.check_store(call).await?.unzip();
        self.may_resume.set(false);
        let start = Version { revision: from.unwrap_or(present.revision), ..present };
        let unsaved =
            watch::Sender::new(Unsaved { writes: Catalogue::new(), version: start, is_awaited: false });
        let deliver = |writes: Vec<(String, Write)>, version| {
            unsaved.send_modify(|unsaved| {
                unsaved.is_awaited |= writes.iter().any(|(key, _)| !key.starts_with(key::MARKS));
                unsaved.writes.extend(writes);
                unsaved.version = version;
            });
            Ok(())
        };
        let (saved, unreported) = watch::channel(Revision::ABSENT);
        // The watch runs beside the snapshot, which may take longer than the store remembers its history.
        tokio::select! {
            Err(error) = self.etcd.follow_copied(start, deliver) => Err(error.into()),
            ended = self.write_copy(call, resumed, &unsaved, &saved) => ended,
            never = self.report(unreported) => match never {},
        }
    }

    async fn write_copy(
        &self,
        call: RollCallId,
        resumed: Option<Writer>,
        unsaved: &watch::Sender<Unsaved>,
        saved: &watch::Sender<Revision>,
    ) -> Result<Infallible, Break> {
        let mut writer = match resumed {
            Some(writer) => writer,
            None => self.write_snapshot().await?,
        };
        let whole_at = until_answered(async || roll_call::version(&self.etcd).await).await?;
        if whole_at.roll_call != call {
            return Err(Break::RollCall);
        }
        let mut news = unsaved.subscribe();
        drop(news.wait_for(|unsaved| unsaved.version >= whole_at).await);
        self.save(&mut writer, unsaved, saved)?;
        self.shared.is_done.store(true, Relaxed);
        loop {
            let length_max = COMPACTION_BYTES_MIN.max(2 * writer.first_length());
            while writer.length() < length_max {
                drop(news.wait_for(|unsaved| !unsaved.writes.is_empty()).await);
                drop(timeout(MARKS_DELAY, news.wait_for(|unsaved| unsaved.is_awaited)).await);
                let writes = unsaved.borrow().writes.len();
                self.save(&mut writer, unsaved, saved)?;
                sleep(REST_MAX.min(REST * writes.isqrt() as u32)).await;
            }
            self.compact(&mut writer, unsaved, saved).await?;
        }
    }

    /// A page that fails is asked for again. If the store has been restored meanwhile, the watch ends the copy.
    async fn write_snapshot(&self) -> Result<Writer, Break> {
        let mut writer = Writer::begin(&*self.directory)?;
        let mut snapshot = Snapshot::default();
        while let Some(page) = until_answered(async || snapshot.next(&self.etcd).await).await? {
            fits(writer.add(&*self.directory, &Addition::Page(page))?)?;
        }
        for shard in until_answered(async || inheritance::shards(&self.etcd).await).await? {
            let page = until_answered(async || inheritance::records(&self.etcd, shard).await).await?;
            fits(writer.add(&*self.directory, &Addition::Page(page))?)?;
        }
        Ok(writer)
    }

    /// All that has gathered during one sync shares the next.
    fn save(
        &self,
        writer: &mut Writer,
        unsaved: &watch::Sender<Unsaved>,
        saved: &watch::Sender<Revision>,
    ) -> Result<(), Break> {
        let (version, mut writes) = (unsaved.borrow().version, Vec::new());
        unsaved.send_modify(|unsaved| {
            writes.extend(std::mem::take(&mut unsaved.writes));
            unsaved.is_awaited = false;
        });
        fits(writer.add(&*self.directory, &Addition::Writes(writes, version))?)?;
        fits(writer.save(&*self.directory)?)?;
        saved.send_replace(version.revision);
        Ok(())
    }

    async fn compact(
        &self,
        writer: &mut Writer,
        unsaved: &watch::Sender<Unsaved>,
        saved: &watch::Sender<Revision>,
    ) -> Result<(), Break> {
        // The records of restored shards are kept until the store says that none is needed any more.
        let inherited = timeout(RETRY, inheritance::shards(&self.etcd)).await;
        let needs_none = matches!(inherited, Ok(Ok(shards)) if shards.is_empty());
        let keeps = if needs_none { copy::is_copied } else { |_: &str| true };
        let mut compaction = Compaction::begin(&*self.directory, writer, keeps)?;
        loop {
            compaction = match compaction.step(&*self.directory, writer)? {
                Step::More(rest) => rest,
                Step::Done => return Ok(()),
                Step::Full => return Err(Break::Full),
                Step::Damaged => return Err(Break::Damaged),
            };
            tokio::task::yield_now().await;
            if unsaved.borrow().is_awaited {
                self.save(writer, unsaved, saved)?;
                tokio::task::yield_now().await;
            }
        }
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

fn keep_latest<'a>(latest: &mut Option<Written>, writes: impl Iterator<Item = &'a Written>) {
    let newest = writes.max_by_key(|(_, write)| write.revision);
    if newest.map(|(_, write)| write.revision) > latest.as_ref().map(|(_, write)| write.revision) {
        *latest = newest.cloned();
    }
}

fn fits(has_fitted: bool) -> Result<(), Break> {
    has_fitted.then_some(()).ok_or(Break::Full)
}

/// Repeats a read for as long as the store does not answer it.
async fn until_answered<T>(
    mut read: impl AsyncFnMut() -> Result<T, metadata::Error>,
) -> Result<T, metadata::Error> {
    loop {
        match read().await {
            Err(metadata::Error::Unknown(_)) => sleep(RETRY).await,
            answer => return answer,
        }
    }
}
