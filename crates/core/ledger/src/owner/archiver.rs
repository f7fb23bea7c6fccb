//! An owner's part in the [archive](crate::archive): when it rolls for the bucket's sake, what it uploads next, and which
//! generations leave the disks.
//!
//! The state ledger, and every generation after it, stay on the disks. So a takeover does not wait for the bucket.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use formats::Level;
use probe::Bug;
use rand::RngExt;

use super::encloser::Encloser;
use super::patrol::Patrol;
use super::reader::{Generations, Reader};
use super::scrubber::Scrubber;
use super::upload::{self, Upload};
use super::writer::Writer;
use super::{ArchiveTuning, Env};
use crate::archive::{ArchiveReply, ArchiveRequest, Archived, Order, Sweep};
use crate::cut::Enclosure;
use crate::log::LogEvent;
use crate::meta::{Archiving, MetaId, MetaReply, MetaRequest};
use crate::protocol::{ReadResult, Room};
use crate::{
    ClosedGeneration, Epoch, Extent, GenerationId, Holder, Key, LedgerId, NodeName, StorageState, Time,
    WallTime, volume,
};

/// The records are looked over this often, and whenever one has been added or marked.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A shard with expired objects is swept this many times while they are kept.
const SWEEPS_PER_KEEP: u32 = 8;

/// What a shard has closed, and the bucket does not have yet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unarchived {
    /// How many generations that is.
    pub generations: usize,
    /// When the oldest of them was closed.
    pub since: Option<WallTime>,
}

#[derive(Debug)]
pub(super) struct Archiver {
    tuning: ArchiveTuning,
    epoch: Epoch,
    /// The first generation that this owner has opened.
    first: Key,
    /// The uploads' own, so that the topics hear nothing of their reads.
    pub reader: Reader,
    read_events: Vec<LogEvent>,
    upload: Option<Upload>,
    pub order: Order,
    pub unarchived: Unarchived,
    mark: Option<(MetaId, Archiving)>,
    /// Whether it has an upload, or waits for room for one.
    is_busy: bool,
    /// The generations on the disks that the open one's contents show as archived.
    listed: Vec<GenerationId>,
    /// During a hand-over, which gives up all the disks: the generations on them that have been read back since it began.
    read_back: Option<BTreeSet<GenerationId>>,
    /// Whether the upload is a last look for the sake of a hand-over or the patrol, after which the generation keeps its seats.
    stays_on_disks: bool,
    patrol: Patrol,
    pub scrubber: Scrubber,
    review_at: Time,
    roll_at: Time,
    /// Present while the restore points can enclose the open generation.
    encloser: Option<Encloser>,
    /// Whether a generation can leave the disks only after another roll.
    awaits_contents: bool,
    /// What the open generation had at the last tick.
    counted: Extent,
    /// Since when an archived generation has lacked one of its seats.
    short_since: Option<Time>,
    /// Whether only the state ledger keeps some generation on the disks, or is itself only in the bucket.
    pub is_held_up: bool,
    sweep: Option<MetaId>,
    sweep_at: Time,
}

impl Env {
    fn has_lost(&self, holder: &Holder) -> bool {
        self.nodes.get(&holder.node).is_some_and(|node| node.record.has_lost(holder.disk))
    }

    fn lacks_room(&self, holder: &Holder) -> bool {
        self.nodes.get(&holder.node).is_some_and(|node| node.status().room < Room::Ample)
    }

    /// Whether the holder runs, on that disk, and is to stay.
    pub(super) fn keeps(&self, holder: &Holder) -> bool {
        self.nodes.get(&holder.node).is_some_and(|node| {
            node.record.state == StorageState::Active
                && node.occupant().is_some_and(|run| run.disk == holder.disk)
        })
    }
}

impl Archiver {
    pub fn new(
        tuning: ArchiveTuning,
        first: Key,
        epoch: Epoch,
        closed: &[ClosedGeneration],
        env: &mut Env,
    ) -> Self {
        // Shards that were opened together should not all roll together.
        let roll_at = env.now.time + tuning.period.mul_f64(env.rng.random());
        let mut archiver = Self {
            tuning,
            epoch,
            first,
            reader: Reader::for_uploads(first.shard, epoch),
            read_events: Vec::new(),
            upload: None,
            order: Order::default(),
            unarchived: Unarchived::default(),
            mark: None,
            is_busy: false,
            listed: Vec::new(),
            read_back: None,
            stays_on_disks: false,
            patrol: Patrol::new(roll_at),
            scrubber: Scrubber::new(roll_at),
            review_at: Time::default(),
            roll_at,
            encloser: None,
            awaits_contents: false,
            counted: Extent::default(),
            short_since: None,
            is_held_up: false,
            sweep: None,
            sweep_at: Time::NEVER,
        };
        archiver.on_opened(closed, env);
        archiver.want_sweep(env);
        archiver
    }

    /// A generation has been opened, whose contents have these records.
    pub fn on_opened(&mut self, closed: &[ClosedGeneration], env: &Env) {
        let may_enclose = env.level >= Level::TWO && self.tuning.enclosed_bytes > 0;
        self.encloser = may_enclose.then(|| Encloser::new(self.tuning.enclosed_bytes));
        let listed = closed.iter().filter(|record| record.archived.is_some() && record.is_on_disks());
        self.listed = listed.map(|record| record.id).collect();
        self.listed.sort_unstable();
        self.counted = Extent::default();
        self.review_at = Time::default();
    }

    /// Takes the events of entries that have just been confirmed.
    #[inline]
    pub fn on_confirmed(&mut self, events: &[LogEvent]) {
        self.encloser.take_if(|encloser| encloser.add(events).is_none());
    }

    /// A keeper has so many of the open generation's entries.
    pub fn on_enclosed(&mut self, count: u64, env: &mut Env) {
        if self.encloser.take_if(|encloser| encloser.on_stored(count).is_none()).is_some() {
            probe::reached("backup: a new series lacks a quiet generation's first entries");
            // Its points wait for this roll, and the last keeper's may be some time ago.
            let soon = env.now.time + self.tuning.period.mul_f64(env.rng.random_range(0.0..0.5));
            self.roll_at = self.roll_at.min(soon);
        }
    }

    /// A hand-over uploads everything, since the disks are about to be given up.
    pub fn enclosure(&self, open: Key) -> Option<Enclosure> {
        Some(self.encloser.as_ref().filter(|_| self.read_back.is_none())?.enclosure(open))
    }

    /// Call it when a record has gone.
    pub fn want_sweep(&mut self, env: &mut Env) {
        let wait = (self.tuning.keep / SWEEPS_PER_KEEP).max(self.tuning.period);
        self.sweep_at = self.sweep_at.min(env.now.time + wait.mul_f64(env.rng.random_range(0.5..1.0)));
    }

    pub fn set_handing_over(&mut self, is_handing_over: bool) {
        if !is_handing_over {
            self.read_back = None;
        } else if self.read_back.is_none() {
            self.read_back = Some(BTreeSet::new());
            self.review_at = Time::default();
        }
    }

    pub fn awaits_read_back(&self, record: &ClosedGeneration) -> bool {
        let is_unread = self.read_back.as_ref().is_some_and(|done| !done.contains(&record.id));
        is_unread && record.archived.is_some() && record.is_on_disks()
    }

    pub fn is_quiet(&self) -> bool {
        !self.is_busy && self.review_at != Time::default()
    }

    pub fn is_uploading(&self) -> bool {
        self.upload.is_some()
    }

    pub fn deadline(&self) -> Time {
        self.upload.as_ref().map_or(Time::NEVER, |upload| upload.deadline().min(self.reader.deadline()))
    }

    /// Why the upload that is under way has last failed.
    pub fn obstacle(&self, now: Time, patience: Duration) -> Option<String> {
        self.upload.as_ref()?.obstacle.clone().or_else(|| self.reader.alert(now, patience))
    }

    /// Whether a generation awaits its upload, and that has failed or is a whole period late.
    pub fn is_stuck(&self, now: WallTime) -> bool {
        let has_failed = self.upload.as_ref().is_some_and(|upload| upload.obstacle.is_some());
        let is_late =
            |since: WallTime| Duration::from_millis(now.0.saturating_sub(since.0)) >= self.tuning.period;
        self.unarchived.since.is_some_and(|since| has_failed || is_late(since))
    }

    /// Returns whether the shard should roll.
    pub fn tick(&mut self, writer: &mut Writer, closed: &[ClosedGeneration], env: &mut Env) -> bool {
        let (now, confirmed) = (env.now.time, writer.confirmed());
        let earlier = mem::replace(&mut self.counted, confirmed);
        env.uploads.note_written(upload::weight(confirmed) - upload::weight(earlier), now);
        self.patrol.tick(self.first.shard, closed, &self.tuning, env);
        let leaving = self.upload.as_ref().filter(|upload| upload.is_last_look && !self.stays_on_disks);
        self.scrubber.tick(writer, closed, leaving.map(|it| it.name.key.generation), &self.tuning, env);
        let mut wants_roll = false;
        if self.review_at <= now {
            self.review_at = now + REVIEW_INTERVAL;
            // A generation that has entries rolls soon in any case.
            self.awaits_contents = self.review(writer, closed, env);
            wants_roll = self.awaits_contents && confirmed.entries == 0;
        }
        // While uploads are behind, more generations would only take room in the metadata store.
        if self.roll_at <= now && self.unarchived.generations < 2 {
            let periods = (now - self.roll_at).div_duration_f64(self.tuning.period) as u32 + 1;
            self.roll_at = self.roll_at + self.tuning.period * periods;
            wants_roll |= confirmed.entries > 0 && (self.encloser.is_none() || self.awaits_contents);
        }
        wants_roll
    }

    /// Ends the upload that is over, and begins the next. Returns whether a generation waits for new contents.
    fn review(&mut self, writer: &Writer, closed: &[ClosedGeneration], env: &mut Env) -> bool {
        let waiting = || closed.iter().filter(|record| record.awaits_upload());
        self.unarchived = Unarchived {
            generations: waiting().count(),
            since: waiting().next().map(|oldest| oldest.closed_at),
        };
        let (listed, unlisted): (Vec<_>, Vec<_>) =
            self.unwanted_on_disks(closed, env).into_iter().partition(|record| {
                self.listed.binary_search(&record.id).is_ok() || probe::planted(Bug::LeaveDisksUnlisted)
            });
        if let Some(upload) = self.upload.take_if(|upload| self.stays_on_disks && upload.is_whole())
            && let Some(done) = &mut self.read_back
        {
            done.insert(upload.name.key.generation);
        }
        let is_over = |upload: &mut Upload| {
            let record = volume::place_in(closed, upload.name.key.generation).map(|index| &closed[index]);
            !record.is_some_and(|record| {
                if upload.is_last_look { record.is_on_disks() } else { record.awaits_upload() }
            })
        };
        let leaving = listed.first().copied().filter(|_| writer.is_described());
        let ordinary = leaving.or(waiting().next());
        // A read-back that fails must not keep newer generations out of the bucket.
        let gives_way = self.stays_on_disks && ordinary.is_some();
        let ended = self.upload.take_if(|upload| is_over(upload) || (gives_way && upload.obstacle.is_some()));
        if let Some(read) = ended.and_then(|upload| upload.read()) {
            self.reader.cancel(read);
        }
        let is_in_doubt = |record: &&ClosedGeneration| {
            self.awaits_read_back(record) || (self.patrol.in_doubt == Some(record.id) && record.is_on_disks())
        };
        let (open, next) = (writer.key(), ordinary.or_else(|| closed.iter().find(is_in_doubt)));
        match (&self.upload, next) {
            (Some(upload), _) if upload.is_whole() && self.mark.is_none() => {
                let mark = Archiving {
                    epoch: self.epoch,
                    open,
                    generation: upload.name.key.generation,
                    archived: Archived::whole(upload.name.home),
                    leaves_disks: upload.is_last_look,
                };
                self.mark = Some((env.ask_meta(Some(open.shard), MetaRequest::Archive(mark)), mark));
            }
            (None, Some(record)) if env.uploads.has_room() => {
                let weight = record.ledgers.iter().map(|(_, extent)| upload::weight(extent)).sum();
                let permit = env.uploads.permit(weight, self.tuning.pack_bytes);
                let is_new = record.archived.is_none() && record.id >= self.first.generation;
                self.stays_on_disks = ordinary.is_none();
                self.patrol.in_doubt.take_if(|id| *id == record.id);
                self.upload = Some(Upload::start(
                    Archived::whole(env.cluster).name(open.shard, record),
                    record,
                    is_new,
                    permit,
                ));
            }
            _ => {}
        }
        self.is_busy = next.is_some() || self.upload.is_some();
        !unlisted.is_empty() && self.unarchived.generations == 0
    }

    /// The archived generations that are old, would need repair, or take room on a full disk.
    fn unwanted_on_disks<'a>(
        &mut self,
        closed: &'a [ClosedGeneration],
        env: &Env,
    ) -> Vec<&'a ClosedGeneration> {
        let state = closed.iter().position(|record| record.ledgers.contains(LedgerId::STATE));
        let recent = closed.len().saturating_sub(self.tuning.generations_on_disk);
        let is_overdue = self.short_since.is_some_and(|since| env.now.time - since >= self.tuning.absence);
        let (mut has_short, mut unwanted) = (false, Vec::new());
        self.is_held_up = state.is_some_and(|first| !closed[first].is_on_disks());
        for (index, record) in closed.iter().enumerate() {
            if record.archived.is_none() || !record.is_on_disks() {
                continue;
            }
            let is_short = record.seats.contains(&None) || !record.holders().all(|holder| env.keeps(holder));
            has_short |= is_short;
            // A shard that takes no entry does not roll, so its newest would never grow old.
            let is_in_the_way = record.holders().any(|holder| env.lacks_room(holder));
            if index >= recent && !(is_short && is_overdue) && !is_in_the_way {
                continue;
            }
            if state.is_none_or(|first| index < first) {
                unwanted.push(record);
            } else {
                // The generation of the snapshot itself has neither, or each snapshot would call for the next.
                self.is_held_up |= record.ledgers.ids().any(|ledger| ledger.is_topic())
                    || record.holders().any(|holder| env.has_lost(holder));
            }
        }
        // A snapshot is no use while its trim must wait.
        self.is_held_up &= self.unarchived.generations == 0;
        self.short_since = has_short.then(|| self.short_since.unwrap_or(env.now.time));
        unwanted
    }

    /// Asks for a sweep, if one is due. `records` are all that the shard has, with its draft and its leftovers.
    pub fn sweep<'a>(
        &mut self,
        open: Key,
        records: impl Iterator<Item = &'a ClosedGeneration>,
        env: &mut Env,
    ) {
        if env.now.time < self.sweep_at || self.sweep.is_some() {
            return;
        }
        let mut sweep = Sweep {
            home: env.cluster,
            shard: open.shard,
            open: open.generation,
            records: Vec::new(),
            merged: Vec::new(),
            now: env.now.wall,
            keep: self.tuning.keep,
        };
        for record in records {
            sweep.records.push(record.id);
            sweep
                .merged
                .extend(record.archived.filter(|archived| archived.is_index).map(|_| record.stands_for()));
        }
        sweep.records.sort_unstable();
        self.sweep_at = Time::NEVER;
        self.sweep = Some(env.ask_archive(open.shard, ArchiveRequest::Sweep(sweep)));
    }

    pub fn flush(&mut self, generations: Generations, env: &mut Env) {
        let Some(upload) = &mut self.upload else { return };
        let Some(record) = generations.find_closed(upload.name.key.generation) else { return };
        loop {
            for event in self.read_events.drain(..) {
                match event {
                    LogEvent::Gathered { id, entries } if upload.read() == Some(id) => {
                        upload.on_gathered(entries, env)
                    }
                    LogEvent::Unreadable { reason, .. } => upload.obstacle = Some(reason),
                    _ => {}
                }
            }
            // Release 0.1.0 could read any layout, but would need far more memory for the heads.
            let order = if env.level >= Level::TWO { self.order } else { Order::Ledgers };
            upload.flush(record, self.tuning.pack_bytes, order, &mut self.reader, env);
            self.reader.flush(generations, env, &mut self.read_events);
            if self.read_events.is_empty() {
                return;
            }
        }
    }

    pub fn on_read(&mut self, node: &NodeName, result: ReadResult) {
        self.reader.on_result(node, result, &mut self.read_events);
    }

    pub fn on_reply(
        &mut self,
        id: MetaId,
        reply: ArchiveReply,
        writer: &Writer,
        closed: &[ClosedGeneration],
        env: &mut Env,
    ) {
        self.patrol.on_reply(id, &reply);
        self.scrubber.on_reply(id, &reply, &self.tuning, env);
        if self.sweep.take_if(|awaited| *awaited == id).is_some() {
            if reply != (ArchiveReply::Swept { has_more: false }) {
                self.want_sweep(env);
            }
        } else if let Some(upload) = &mut self.upload
            && let Some(index) = volume::place_in(closed, upload.name.key.generation)
        {
            upload.on_reply(id, reply, &closed[index], env.now.time);
            if upload.is_whole() {
                self.review(writer, closed, env);
            }
        }
    }

    /// A mark whose outcome is unknown is made again at the next review.
    pub fn on_meta(
        &mut self,
        id: MetaId,
        reply: &MetaReply,
        writer: &Writer,
        closed: &mut [ClosedGeneration],
        env: &mut Env,
    ) {
        let Some((_, mark)) = self.mark.take_if(|(awaited, _)| *awaited == id) else { return };
        if let (MetaReply::Done, Some(index)) = (reply, volume::place_in(closed, mark.generation)) {
            mark.apply(&mut closed[index]);
            self.review_at = Time::default();
            self.review(writer, closed, env);
        }
    }
}
