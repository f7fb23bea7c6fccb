//! The hooks by which a subscription reaches the workarounds that outlive its consumers' attachments.

use std::time::Duration;

use ledger::Time;
use smol_str::SmolStr;

use super::consumer::ConsumerQuirks;
use super::kept_start::AbsentStart;
use super::packed_start::PackedStart;
use super::sibling_seeks::OTHER_SEEKS;
use super::skip_at_a_crash::SkipWatch;
use super::stale_acks::{Bystanders, GATHERED_ACKS, StaleAcks};
use crate::api::{Handle, MessageId};
use crate::entries::Offset;
use crate::stored::{Host, QuirkRecord, SkipRisk, SubscriptionId};

/// One subscription's workarounds.
#[derive(Debug)]
pub struct SubscriptionQuirks {
    /// Nothing is sent before this time.
    quiet_until: Time,
    /// When it last sent an entry.
    sent_at: Time,
    stale_acks: StaleAcks,
    bystanders: Option<Box<Bystanders>>,
    /// Whether it may have sought just before it was loaded or made anew, which would have cut the quiet after that short.
    may_lack_its_quiet: bool,
    /// Whether it has sent nothing since a seek that may call for that quiet. A snapshot must then keep the seek.
    is_silent_since_seek: bool,
    /// Whether a consumer may have been cut off or sent away, here or by an earlier owner, since all last left in order.
    has_lost_consumer: bool,
    /// The name and the epoch of the last consumer that was evicted because its epoch was in doubt.
    last_doubted: Option<Box<(SmolStr, u64)>>,
    absent_start: AbsentStart,
    skip_watch: SkipWatch,
    /// Whether a client that sums the acks of a batch may have acked in a transaction.
    may_mix_acks: bool,
    /// Whether the state ledger has yet to hear of a change of that.
    is_mixing_unsaved: bool,
    pub packed_start: PackedStart,
}

/// What a subscription is like when a consumer joins it.
#[derive(Clone, Copy, Debug)]
pub struct Joining<'a> {
    pub name: &'a SmolStr,
    pub epoch: Option<u64>,
    pub is_durable: bool,
    /// Whether no other consumer is attached or expected back.
    pub is_alone: bool,
    /// Where the topic ends.
    pub end: Offset,
    /// Its first unacked entry.
    pub floor: Offset,
}

/// Its life.
impl SubscriptionQuirks {
    /// For one that is loaded, and so may have had consumers.
    pub fn new() -> Self {
        Self {
            quiet_until: Time::default(),
            sent_at: Time::default(),
            stale_acks: StaleAcks::default(),
            bystanders: None,
            may_lack_its_quiet: false,
            is_silent_since_seek: false,
            has_lost_consumer: true,
            last_doubted: None,
            absent_start: AbsentStart::default(),
            skip_watch: SkipWatch::default(),
            may_mix_acks: false,
            is_mixing_unsaved: false,
            packed_start: PackedStart::default(),
        }
    }

    pub fn on_creation(&mut self) {
        self.has_lost_consumer = false;
    }

    /// It has been made for a reader, which `may_have_sought` just before, and whose acks may be stale from an entry on.
    pub fn on_reader_s_return(&mut self, may_have_sought: bool, stale_from: Option<Offset>) {
        self.may_lack_its_quiet = may_have_sought;
        self.stale_acks = stale_from.map_or_else(StaleAcks::default, |offset| StaleAcks::from(offset, 0));
    }

    pub fn on_join(&mut self, consumer: &mut ConsumerQuirks, joining: Joining, now: Time) {
        let Joining { name, epoch, is_durable, is_alone, end, floor } = joining;
        if consumer.start().is_some() || is_alone {
            self.absent_start.set(consumer.start());
        }
        let was_asked =
            |epoch| self.last_doubted.as_deref().is_some_and(|last| (&last.0, last.1) == (name, epoch));
        if is_durable && self.has_lost_consumer && epoch.is_some_and(|epoch| !was_asked(epoch)) {
            consumer.doubt_epoch(end);
        }
        if is_durable && self.stale_acks.first() != Offset::MAX {
            consumer.watch_for_late_seek();
        }
        if consumer.keeps_gathered_acks()
            && let Some(bystanders) = &mut self.bystanders
            && self.stale_acks.are_possible(floor, end)
            && bystanders.on_join(now)
        {
            self.keep_quiet(GATHERED_ACKS, now);
        }
        if self.may_lack_its_quiet && consumer.seeks_with_siblings() {
            self.await_other_seeks(now);
        }
    }

    /// Another consumer of a durable subscription is served. It has a `host` if its client sorts, and it is served alone.
    pub fn on_served(&mut self, host: Option<Host>) {
        self.skip_watch.on_served(host);
    }

    /// A consumer has been detached, for whatever reason.
    pub fn on_detach(&mut self) {
        self.has_lost_consumer = true;
    }

    /// That was its own close. The subscription `had_lost_another` before, and still has others if it `has_consumers`.
    pub fn on_close(&mut self, had_lost_another: bool, has_consumers: bool) {
        self.has_lost_consumer = had_lost_another && has_consumers;
        if !has_consumers {
            self.skip_watch.on_last_close();
        }
    }

    /// Whether a consumer that attaches now may be reconnecting.
    pub fn has_lost_consumer(&self) -> bool {
        self.has_lost_consumer
    }

    /// A consumer is being evicted so that it names its epoch. It is asked only once for each.
    pub fn on_epoch_asked(&mut self, name: SmolStr, epoch: u64) {
        self.last_doubted = Some(Box::new((name, epoch)));
    }
}

/// Deliveries and acks.
impl SubscriptionQuirks {
    /// It has no branch, since every delivery comes here.
    #[inline]
    pub fn on_send(&mut self, offset: Offset, now: Time) {
        self.stale_acks.on_send(offset);
        self.is_silent_since_seek = false;
        self.sent_at = now;
    }

    #[inline]
    pub fn on_ack(&mut self, is_cumulative: bool) {
        self.skip_watch.on_ack(is_cumulative);
    }

    /// Whether a client that sums the acks of a batch may have acked in a transaction.
    #[inline]
    pub fn may_mix_acks(&self) -> bool {
        self.may_mix_acks
    }

    /// Notes that such a client acks in transactions, or an operator's word that none does any longer.
    pub fn set_mixing(&mut self, may_mix_acks: bool) {
        self.is_mixing_unsaved |= std::mem::replace(&mut self.may_mix_acks, may_mix_acks) != may_mix_acks;
    }

    /// The first entry for which an ack without a receipt was made before a seek, and must be ignored.
    #[inline]
    pub fn stale_acks_from(&self) -> Offset {
        self.stale_acks.first()
    }

    /// Whether its last seek may have been made behind the back of a consumer, which may still have messages from before it.
    pub fn has_bystanders(&self) -> bool {
        self.bystanders.is_some()
    }

    /// Notes a consumer's plain ack. Returns whether that may be from before a seek, even if it asks for a receipt.
    #[inline]
    pub fn may_be_old_ack(&mut self, consumer: Handle, now: Time) -> bool {
        let Some(bystanders) = self.bystanders.as_mut().filter(|others| others.may_send_old_acks(now)) else {
            return false;
        };
        bystanders.on_ack(consumer);
        true
    }

    /// Whether its consumer of Java's has acked, and never cumulatively.
    pub fn acks_individually(&self) -> bool {
        self.skip_watch.acks_individually()
    }

    pub fn sent_at(&self) -> Time {
        self.sent_at
    }

    #[inline]
    pub fn quiet_until(&self) -> Time {
        self.bystanders.as_ref().map_or(self.quiet_until, |others| others.quiet_until().max(self.quiet_until))
    }

    /// Sends nothing for at least this long.
    pub fn keep_quiet(&mut self, wait: Duration, now: Time) {
        self.quiet_until = self.quiet_until.max(now + wait);
    }
}

/// Seeks.
impl SubscriptionQuirks {
    /// Its cursor has been moved to `offset`, in a topic that ends at `end`. Unless its only consumer asked, it has
    /// bystanders, of which so many are `laden` with unacked messages.
    pub fn on_seek(&mut self, offset: Offset, end: Offset, laden: Option<usize>) {
        self.bystanders = laden.map(|laden| Bystanders::new(laden).into());
        self.stale_acks = StaleAcks::from(offset, end);
        // An application that replays need not ack, and must not be taken for deaf.
        self.has_lost_consumer = false;
    }

    /// Sends nothing for as long as its consumer's client may drop it.
    pub fn await_other_seeks(&mut self, now: Time) {
        self.keep_quiet(OTHER_SEEKS, now);
        self.may_lack_its_quiet = false;
        self.is_silent_since_seek = true;
    }

    /// A durable consumer has sought to an id that its client keeps as its start.
    pub fn on_start_kept(&mut self, start: MessageId) {
        self.absent_start.set(Some(start));
    }

    /// That start, for when the consumer is on its way back.
    pub fn absent_start(&self) -> Option<MessageId> {
        self.absent_start.get()
    }
}

/// What the next owner must know.
impl SubscriptionQuirks {
    /// Whether the state ledger should hear of a change before any delivery.
    pub fn is_unsaved(&self) -> bool {
        self.skip_watch.is_unsaved() || self.absent_start.is_unsaved() || self.is_mixing_unsaved
    }

    /// What a commit must say.
    pub fn take_changes(&mut self, id: SubscriptionId) -> impl Iterator<Item = QuirkRecord> + use<> {
        let mixing = QuirkRecord::MixesAcks(id, self.may_mix_acks());
        let mixing = std::mem::take(&mut self.is_mixing_unsaved).then_some(mixing);
        self.absent_start.take_change(id).into_iter().chain(self.skip_watch.take_change(id)).chain(mixing)
    }

    /// What a snapshot must say.
    pub fn save(&self, id: SubscriptionId) -> impl Iterator<Item = QuirkRecord> + use<> {
        let mixing = self.may_mix_acks().then_some(QuirkRecord::MixesAcks(id, true));
        self.absent_start.save(id).into_iter().chain(self.skip_watch.save(id)).chain(mixing)
    }

    /// Whether a snapshot must also repeat its last seek. The cursor is at `floor`, and the topic ends at `end`.
    pub fn must_save_seek(&mut self, floor: Offset, end: Offset) -> bool {
        self.stale_acks.are_possible(floor, end) || self.is_silent_since_seek
    }

    /// Takes a seek from the state ledger, which does not say what has been sent since.
    pub fn load_seek(&mut self) {
        self.stale_acks = StaleAcks::from(0, Offset::MAX);
        self.bystanders = Some(Box::default());
        self.may_lack_its_quiet = true;
        self.is_silent_since_seek = true;
    }

    pub fn load_start(&mut self, start: Option<(i64, i64)>) {
        self.absent_start.load(start);
    }

    pub fn load_mixing(&mut self, may_mix_acks: bool) {
        self.may_mix_acks = may_mix_acks;
    }

    pub fn load_skip_risk(&mut self, risk: SkipRisk) {
        self.skip_watch.load(risk);
    }

    /// The host of the consumer that could lose a message after a crash, if it has two that are unacked.
    pub fn host_at_risk(&self) -> Option<Host> {
        self.skip_watch.host_at_risk()
    }
}
