//! A shard's ledgers as its owner works on them: the writer, its rolls, the reads and the trims.

use std::collections::BTreeMap;
use std::time::Duration;

use probe::Bug;

use super::archiver::{Archiver, Unarchived};
use super::consent::ConsentRequest;
use super::far::FarCopies;
use super::merge::Merger;
use super::moved_seats::MovedSeats;
use super::reader::{Generations, Reader};
use super::roll::{Rolled, Roller};
use super::trim::Trimmer;
use super::writer::Writer;
use super::{Env, Loss, Notice, RollTurn, ScrubStanding};
use crate::archive::{ArchiveReply, Order};
use crate::contents::{self, Contents};
use crate::cut::{Cut, Enclosure};
use crate::log::{Log, LogEvent, Ticket};
use crate::meta::{Cause, Impasse, MetaId, MetaReply, MetaRequest};
use crate::protocol::{Class, MoreEntries, ReadId, ReadResult, Refusal, Span};
use crate::roll_call::{Era, RollCall};
use crate::{
    ClosedGeneration, GenerationId, Key, LedgerId, NodeName, OpenGeneration, Payload, RollCallId, ShardId,
    ShardRecord, Time, Versioned, WallTime, volume,
};

/// The [`Log`] of a shard that this broker has taken over. It lasts until a method returns a [`Loss`].
#[derive(Debug)]
pub struct ShardLog {
    shard: ShardId,
    writer: Writer,
    roller: Roller,
    reader: Reader,
    trimmer: Trimmer,
    merger: Merger,
    /// Present if the broker has a bucket.
    archiver: Option<Box<Archiver>>,
    /// Whether that has an upload, which a flush must move on.
    is_uploading: bool,
    /// No cut names this generation or a later one. An earlier owner's may name any that it had.
    uncut_from: GenerationId,
    /// See [`Log::roll_call`].
    roll_call: RollCallId,
    /// The store's record of the roll call, as it was at the takeover.
    taken_under: RollCall,
    /// See [`Log::follows_loss`].
    pub(super) follows_loss: bool,
    /// Why the topics have stopped, if they have, and the request for an operator's consent.
    impasse: Option<(Cause, ConsentRequest)>,
    /// Once that consent has come: the generation that must be reached before the topics go on.
    resumes_at: Option<GenerationId>,
    closed: Vec<ClosedGeneration>,
    /// A read of the closed generations, to learn where repair has moved their seats.
    refresh: Option<MetaId>,
    moved_seats: MovedSeats,
    far: FarCopies,
    /// The oldest unconfirmed ticket at the last tick, and since when it has been.
    waiting: Option<(Ticket, Time)>,
}

impl ShardLog {
    pub(super) fn new(
        shard: ShardId,
        record: Versioned<ShardRecord>,
        closed: Vec<ClosedGeneration>,
        roll_call: RollCallId,
        env: &mut Env,
    ) -> Self {
        let open = record.value.open.clone().expect("a takeover opens a generation");
        let (closed, leftovers) = volume::sort_out(closed);
        let archiver = env
            .tuning
            .archive
            .map(|tuning| Archiver::new(tuning, open.key(shard), record.value.epoch, &closed, env).into());
        let mut log = Self {
            shard,
            uncut_from: open.id,
            far: FarCopies::new(open.id),
            writer: Writer::new(shard, record.value.epoch, open, roll_call, env),
            reader: Reader::new(shard, record.value.epoch),
            roller: Roller::new(shard, record, env),
            trimmer: Trimmer::default(),
            merger: Merger::new(env),
            archiver,
            is_uploading: false,
            roll_call,
            taken_under: env.roll_call.clone(),
            follows_loss: false,
            impasse: None,
            resumes_at: None,
            closed,
            refresh: None,
            moved_seats: MovedSeats::new(),
            waiting: None,
        };
        log.trimmer.leftovers = leftovers;

        log.writer.describe(log.contents(roll_call, env), env);
        log
    }

    /// The first entry of the generation that the record names.
    fn contents(&self, roll_call: RollCallId, env: &Env) -> Payload {
        contents::encode(&Contents {
            roll_call,
            first_free_number: env.roll_call.first_free_number,
            record: self.record().value.clone(),
            closed: self.closed.clone(),
            trims: self.trimmer.noted(),
        })
    }

    /// The shard's record, as this owner last wrote it.
    pub fn record(&self) -> &Versioned<ShardRecord> {
        self.roller.record()
    }

    /// The generation that is being written.
    pub fn open(&self) -> &OpenGeneration {
        self.writer.generation()
    }

    /// All that is confirmed now, for a restore point. What a cut names stays on the disks until it is uploaded, however soon it
    /// is dead. So there is none while the disks are full and the uploads are stuck, or acks would use up the reserves.
    pub fn cut(&mut self, env: &Env) -> Option<Cut> {
        if self.has_no_room_for_cuts(env) {
            probe::reached("backup: full disks and a stuck upload put off a cut");
            return None;
        }
        self.uncut_from = self.open().id.next();
        let (contents, trims) = self.writer.contents();
        let mut ends = self.writer.confirmed_ends();
        ends.remove(&LedgerId::CONTENTS);
        Some(Cut {
            key: self.writer.key(),
            epoch: self.record().value.epoch,
            ends,
            contents: contents.clone(),
            trims: trims.to_vec(),
            archived_below: self.archived_below(),
        })
    }

    /// What a restore point needs beside [that cut](Self::cut) to have all of the open generation, if that is quiet.
    pub fn enclosure(&self) -> Option<Enclosure> {
        self.archiver.as_ref()?.enclosure(self.writer.key())
    }

    /// Takes a keeper's word of how many entries of each generation it has been given in enclosures.
    pub fn on_enclosed(&mut self, counts: &BTreeMap<Key, u64>, env: &mut Env) {
        if let Some(archiver) = &mut self.archiver {
            archiver.on_enclosed(counts.get(&self.writer.key()).copied().unwrap_or(0), env);
        }
    }

    fn has_no_room_for_cuts(&self, env: &Env) -> bool {
        self.archiver.as_ref().is_some_and(|archiver| archiver.is_stuck(env.now.wall)) && env.is_out_of_room()
    }

    /// How old the open generation counts as, unless it is still empty. After a long history it ages more slowly.
    pub fn age(&self, env: &Env) -> Option<Duration> {
        (self.writer.confirmed().entries > 0)
            .then(|| (env.now.time - self.roller.opened_at()) / self.writer.stretch(env))
    }

    /// The [weight](super::unconfirmed_weight) of the entries that await an ack quorum. The lane bounds the sum
    /// over its shards.
    pub fn unconfirmed_bytes(&self) -> usize {
        self.writer.pending_bytes()
    }

    /// For how long nothing has been confirmed although something waits, to within a tick.
    pub fn stalled_for(&self, now: Time) -> Duration {
        let still_waiting = self.waiting.filter(|&(ticket, _)| self.writer.oldest_pending() == Some(ticket));
        still_waiting.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// Why some read has waited this long for holders that are out of reach.
    pub fn read_alert(&self, now: Time, patience: Duration) -> Option<String> {
        self.reader.alert(now, patience)
    }

    /// Every generation under this number is in the bucket, unless it had been trimmed before there was one.
    pub fn archived_below(&self) -> GenerationId {
        let is_unread =
            |record| self.archiver.as_ref().is_some_and(|archiver| archiver.awaits_read_back(record));
        let oldest = self.closed.iter().find(|&record| record.awaits_upload() || is_unread(record));
        oldest.map_or(self.open().id, |record| *record.stands_for().start())
    }

    /// The first generation that may be neither in the bucket nor in the far rack, once that [has answered](Env::has_far_rack_answered).
    pub fn first_not_far(&self, env: &Env) -> GenerationId {
        self.far.first_lacking(&self.closed, self.open(), env)
    }

    /// Takes [`Notice::Missed`] for the far rack's sake, to which closed generations matter too.
    pub fn note_missed(&mut self, key: Key, node: &str, env: &Env) {
        self.far.on_missed(key.generation, node, env);
    }

    /// During a hand-over, a generation on the disks counts as [archived](Self::archived_below) only once it has been read
    /// back. A flush must follow its beginning.
    pub fn set_handing_over(&mut self, is_handing_over: bool) {
        if let Some(archiver) = &mut self.archiver {
            archiver.set_handing_over(is_handing_over);
        }
    }

    /// What awaits its upload, as of the last second. `None` without a bucket.
    pub fn unarchived(&self) -> Option<&Unarchived> {
        Some(&self.archiver.as_ref()?.unarchived)
    }

    /// How the [scrub](crate::scrub) stands. `None` without a bucket.
    pub fn scrub_standing(&self, now: WallTime) -> Option<ScrubStanding> {
        Some(self.archiver.as_ref()?.scrubber.standing(now))
    }

    /// Why the upload that is under way does not get on.
    pub fn upload_obstacle(&self, now: Time, patience: Duration) -> Option<String> {
        self.archiver.as_ref()?.obstacle(now, patience)
    }

    /// The holders that are out of reach, and without which some read cannot go on.
    pub fn awaited_holders(&self) -> impl Iterator<Item = &NodeName> {
        self.reader.awaited_holders()
    }

    /// Whether some seat of the open generation is empty, or may lack entries. Repair mends both once that is closed.
    pub fn has_holes(&self) -> bool {
        self.writer.has_holes()
    }

    /// Whether the swap that closes the open generation is under way. Nothing is sent or confirmed meanwhile.
    pub fn is_rolling(&self) -> bool {
        self.roller.is_swapping()
    }

    /// Whether a roll has been asked for, and has not yet been made.
    pub fn awaits_roll(&self) -> bool {
        self.roller.is_requested()
    }

    /// Panics if the log's state contradicts itself. It walks all that is unconfirmed, so it is for tests.
    pub fn check_invariants(&self) {
        self.writer.check_invariants();
        assert!(self.closed.is_sorted_by(|first, second| first.last() < *second.stands_for().start()));
        assert!(self.closed.last().is_none_or(|last| last.id < self.open().id));
    }

    /// Asks for the memory that the log's own fields point to, and that an append, a flush or a confirmation will need.
    #[inline]
    pub fn prefetch_queues(&self) {
        self.writer.prefetch_queues();
    }

    /// Asks for what an append to `ledger` needs besides. With `None` it is what the next confirmation needs, and the
    /// queues should have been fetched first.
    #[inline]
    pub fn prefetch_ledger(&self, ledger: Option<LedgerId>) {
        self.writer.prefetch_ledger(ledger);
    }

    /// Queues everything that is due. Call it after any other method.
    pub fn flush(&mut self, env: &mut Env, events: &mut Vec<LogEvent>) {
        self.roller.flush(&self.writer, env);
        if !self.is_rolling() {
            self.writer.flush(env);
        } else if self.roller.is_overdue(env) {
            // It can confirm nothing meanwhile, and if that lasts, a successor may do better.
            self.writer.let_go(env);
        }
        let generations = Generations { open: self.writer.generation(), closed: &self.closed };
        self.reader.flush(generations, env, events);
        if let (true, Some(archiver)) = (self.is_uploading, &mut self.archiver) {
            archiver.flush(generations, env);
        }
        if let Some((cause, consent)) = &mut self.impasse {
            let epoch = self.roller.record().value.epoch;
            let generation = self.writer.generation().id;
            if consent.is_granted(self.shard, Impasse { epoch, generation, cause: cause.clone() }, env) {
                self.impasse = None;
                self.resumes_at = Some(generation.after_loss());
            }
        }
        if self.resumes_at.take_if(|first| *first <= self.writer.generation().id).is_some() {
            events.push(LogEvent::LossAccepted);
        } else if self.resumes_at.is_some() {
            self.roller.request_after_loss();
        }
        if probe::planted(Bug::NoBarrier) {
            self.confirm(events);
        }
    }

    /// Takes the turn that [`Env::next_roll`] has for this shard. A flush must follow.
    pub fn take_turn(&mut self, turn: RollTurn) {
        self.roller.take_turn(turn);
    }

    /// When [`ShardLog::flush`] must next be called, if nothing else happens first.
    pub fn deadline(&self) -> Time {
        let upload =
            self.archiver.as_ref().filter(|_| self.is_uploading).map_or(Time::NEVER, |it| it.deadline());
        self.roller.deadline().min(self.reader.deadline()).min(upload)
    }

    /// Whether it waits for nothing that only a tick would bring.
    pub fn is_quiet(&self) -> bool {
        let is_settled = self.impasse.is_none() && self.reader.deadline() == Time::NEVER;
        self.writer.is_quiet()
            && self.roller.is_quiet()
            && self.trimmer.is_quiet()
            && self.merging().is_none()
            && self.archiver.as_ref().is_none_or(|archiver| archiver.is_quiet())
            && !self.far.has_hole_in(self.open().id)
            && is_settled
    }

    /// Call it at the first [heartbeat](crate::Timeouts::heartbeat) after any other method, at every one while it is
    /// not [quiet](Self::is_quiet), and every few seconds in any case. Returns whether a flush must follow.
    pub fn tick(&mut self, env: &mut Env) -> bool {
        let now = env.now.time;
        if self.stalled_for(now).is_zero() {
            self.waiting = self.writer.oldest_pending().map(|ticket| (ticket, now));
        }
        self.trimmer.leftovers.extend(self.merger.tick(self.shard, &self.closed, env));
        if self.impasse.is_none()
            && self.trimmer.leftovers.is_empty()
            && self.merger.wants_roll(&self.closed, env)
        {
            self.roller.request();
        }
        let mut wants_fresh_holders = false;
        if let Some(archiver) = &mut self.archiver {
            let mends_hole = archiver.unarchived.generations < 2
                && self.far.wants_roll(self.writer.key().generation, now - self.roller.opened_at(), env);
            if (archiver.tick(&mut self.writer, &self.closed, env) || mends_hole) && self.impasse.is_none() {
                self.roller.request();
            }
            let records = self.closed.iter().chain(&self.trimmer.leftovers).chain(self.merger.draft());
            archiver.sweep(self.writer.key(), records, env);
            self.is_uploading = archiver.is_uploading();
            wants_fresh_holders = archiver.reader.take_wants_fresh_holders();
        }
        self.roller.consider(&self.writer, env);
        let has_noted = self.trimmer.note(&mut self.writer, &self.closed, now);
        self.trimmer.tick(
            &self.writer,
            self.roller.record().value.epoch,
            &self.closed,
            self.merger.draft(),
            self.has_no_room_for_cuts(env).then_some(self.uncut_from),
            env,
        );
        wants_fresh_holders |= self.moved_seats.are_suspected(self.shard, &self.closed, env);
        if self.refresh.is_none() && (self.reader.take_wants_fresh_holders() || wants_fresh_holders) {
            self.refresh = Some(env.ask_meta(Some(self.shard), MetaRequest::ReadClosed(self.shard)));
        }
        self.writer.tick(env) || has_noted || self.impasse.is_some() || self.is_rolling()
    }

    /// Call it after [`Nodes::take_changed`](super::Nodes::take_changed), so that the shard can leave a sick node
    /// at once.
    pub fn on_health_changed(&mut self, env: &Env) {
        self.roller.consider(&self.writer, env);
        self.reader.on_health_changed(env);
        if let Some(archiver) = &mut self.archiver {
            archiver.reader.on_health_changed(env);
        }
    }

    /// Takes what the streams have learnt of a generation, and confirms what it can. Fails if a seat has been fenced.
    #[inline]
    pub fn on_notice(&mut self, key: Key, notice: Notice, events: &mut Vec<LogEvent>) -> Result<(), Loss> {
        // News of an earlier generation says nothing of this one, not even "fenced": it may
        // answer an append from before this broker's own takeover.
        let counts_anyway = probe::planted(Bug::OldAcksCount) && matches!(notice, Notice::Stored(_));
        if key != self.writer.key() && !counts_anyway {
            return Ok(());
        }
        match notice {
            Notice::Stored(tickets) => {
                self.writer.on_stored(tickets);
                self.confirm(events);
            }
            Notice::Missed(node, _) => self.writer.on_missed(&node),
            Notice::Refused(_, Refusal::Fenced) => return Err(Loss::Fenced),
            Notice::Refused(node, Refusal::OtherRollCall) => self.writer.on_barred(&node),
            Notice::Refused(_, Refusal::WrongIncarnation | Refusal::Full | Refusal::Damaged) => {}
        }
        Ok(())
    }

    /// Call it when the shard is lost. Otherwise its seats would go on taking this lane for its owner.
    pub fn leave(&mut self, env: &mut Env) {
        self.writer.leave(env);
    }

    fn confirm(&mut self, events: &mut Vec<LogEvent>) {
        if !self.is_rolling() || probe::planted(Bug::ConfirmDuringRoll) {
            let earlier = events.len();
            self.writer.confirm(events);
            if let Some(archiver) = &mut self.archiver {
                archiver.on_confirmed(&events[earlier..]);
            }
        }
    }

    /// Takes a node's answer to a read. If the node lacked the entries, the next flush asks another.
    pub fn on_read(&mut self, node: &NodeName, result: ReadResult, events: &mut Vec<LogEvent>) {
        match &mut self.archiver {
            Some(archiver) if Reader::is_for_upload(result.id) => archiver.on_read(node, result),
            _ => self.reader.on_result(node, result, events),
        }
    }

    /// Takes the reply to one of this shard's requests to the bucket.
    pub fn on_archive(&mut self, id: MetaId, reply: ArchiveReply, env: &mut Env, events: &mut Vec<LogEvent>) {
        self.trimmer.leftovers.extend(self.merger.on_archive(id, &reply, env));
        if self.reader.awaits_bucket(id) {
            self.reader.on_bucket(id, reply, env.now.time, events);
        } else if let Some(archiver) = &mut self.archiver {
            archiver.on_reply(id, reply, &self.writer, &self.closed, env);
            self.is_uploading = archiver.is_uploading();
        }
    }

    /// Takes the metadata store's reply to one of this shard's requests. Fails if another broker has claimed the
    /// shard.
    pub fn on_meta(
        &mut self,
        id: MetaId,
        reply: MetaReply,
        env: &mut Env,
        events: &mut Vec<LogEvent>,
    ) -> Result<(), Loss> {
        if self.roller.awaits(id) {
            let merge = |env: &mut Env| self.merger.next_step(&self.closed, |it| self.trimmer.is_at(it), env);
            match self.roller.on_reply(reply, &self.writer, merge, env)? {
                Rolled::Done { closed, volume, roll_call } => {
                    let open = self.record().value.open.clone().expect("a roll opens a generation");
                    if let Some(closed) = closed {
                        assert!(closed.id < open.id, "a closed generation takes no more entries");
                        self.closed.push(closed);
                        events.push(LogEvent::Rolled);
                    }
                    self.on_merge_written(volume, env, events);

                    self.writer.roll_to(open, roll_call, self.contents(roll_call, env), env);
                    if let Some(archiver) = &mut self.archiver {
                        archiver.on_opened(&self.closed, env);
                    }
                }
                Rolled::Reread(fresh) => {
                    // Its answer could be the older one.
                    self.refresh = None;
                    self.adopt_holders(fresh, events);
                }

                // Acks may have come during a swap that a notice has thwarted.
                Rolled::NotYet => self.confirm(events),
            }
            if !self.is_rolling() {
                self.on_merge_written(None, env, events);
            }
        } else if self.refresh.take_if(|awaited| *awaited == id).is_some() {
            if let MetaReply::Closed(fresh) = reply {
                self.adopt_holders(fresh, events);
                self.reader.on_fresh_holders();
                if let Some(archiver) = &mut self.archiver {
                    archiver.reader.on_fresh_holders();
                }
            }
        } else {
            if let Some((_, consent)) = &mut self.impasse {
                consent.on_reply(id, &reply);
            }
            self.trimmer.leftovers.extend(self.merger.on_reply(id, &reply));
            let records = self.closed.len() + self.trimmer.leftovers.len();
            self.trimmer.on_reply(id, &reply, &mut self.closed);
            if let Some(archiver) = &mut self.archiver {
                archiver.on_meta(id, &reply, &self.writer, &mut self.closed, env);
                self.is_uploading = archiver.is_uploading();
                if self.closed.len() + self.trimmer.leftovers.len() < records {
                    archiver.want_sweep(env);
                }
            }
        }
        Ok(())
    }

    /// A roll is over, and has written this draft or volume, or none.
    fn on_merge_written(
        &mut self,
        written: Option<Box<ClosedGeneration>>,
        env: &Env,
        events: &mut Vec<LogEvent>,
    ) {
        let completed = self.merger.on_rolled(written.as_deref(), env.now.time);
        match (written, completed) {
            (Some(volume), Some(draft)) => {
                probe::reached("merge: a volume is put in force");
                events.push(LogEvent::Merged(volume.id));
                self.reader.follow_merge(&draft);
                self.closed.push(*volume);
                let (history, sources) = volume::sort_out(std::mem::take(&mut self.closed));
                self.closed = history;
                self.trimmer.leftovers.extend(sources);
            }
            (Some(_), None) => events.push(LogEvent::MergeBegun),
            (None, _) => {}
        }
    }

    /// Takes the shard's record as the watch shows it, which may be an operator's notice.
    pub fn on_record(&mut self, record: &Versioned<ShardRecord>) {
        if self.impasse.is_none() {
            self.roller.take_notice(record);
        }
    }

    fn adopt_holders(&mut self, fresh: Vec<ClosedGeneration>, events: &mut Vec<LogEvent>) {
        let mut has_lost_more = false;
        for generation in fresh {
            if let Some(index) = volume::place_in(&self.closed, generation.id) {
                has_lost_more |= self.closed[index].refresh(generation);
            }
        }
        if has_lost_more {
            // Its volume would bring back what has been given up, or never be whole.
            self.call_off_merge();
            events.push(LogEvent::EntriesGivenUp);
        }
    }
}

impl Log for ShardLog {
    fn append(&mut self, ledger: LedgerId, payload: Payload) -> Ticket {
        self.writer.append(ledger, payload)
    }

    fn barrier(&mut self) -> Ticket {
        self.writer.barrier()
    }

    fn read(&mut self, span: Span, class: Class) -> ReadId {
        self.reader.start(span, None, class)
    }

    fn gather(&mut self, span: Span, more: MoreEntries, class: Class) -> ReadId {
        self.reader.start(span, Some(more), class)
    }

    fn cancel_read(&mut self, read: ReadId) {
        self.reader.cancel(read);
    }

    fn open_generation(&self) -> GenerationId {
        self.open().id
    }

    fn closed(&self) -> &[ClosedGeneration] {
        &self.closed
    }

    fn merging(&self) -> Option<&ClosedGeneration> {
        self.merger.draft()
    }

    fn call_off_merge(&mut self) {
        self.trimmer.leftovers.extend(self.merger.call_off());
    }

    fn is_merge_held_up(&self) -> bool {
        self.archiver.is_none() && self.merger.policy.is_held_up(&self.closed)
    }

    fn epoch(&self) -> crate::Epoch {
        self.record().value.epoch
    }

    fn roll_call(&self) -> RollCallId {
        self.roll_call
    }

    fn era(&self) -> Era {
        self.taken_under.era_of(self.open_generation())
    }

    fn follows_loss(&self) -> bool {
        self.follows_loss
    }

    fn is_archive_held_up(&self) -> bool {
        self.archiver.as_ref().is_some_and(|archiver| archiver.is_held_up)
    }

    fn expect_reads(&mut self, order: Order) {
        if let Some(archiver) = &mut self.archiver {
            archiver.order = order;
        }
    }

    fn trim(&mut self, ledger: LedgerId, keep_from: GenerationId) {
        self.trimmer.request(ledger, keep_from);
    }

    fn request_roll(&mut self) {
        self.roller.request();
    }

    fn report_impasse(&mut self, cause: Cause) {
        // A roll would void the operator's consent. The one that follows the consent answers any notice too.
        self.roller.withdraw_request();
        self.impasse = Some((cause, ConsentRequest::default()));
    }
}
