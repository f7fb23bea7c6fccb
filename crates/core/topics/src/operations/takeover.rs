//! Getting ready after a takeover: load the state ledger, then replay each topic's entries beyond its
//! checkpoint, for their fingerprints and sequence numbers. Nothing is accepted before both are done.
//!
//! A topic's *checkpoint* is the first entry that the state ledger does not account for yet.

use std::collections::VecDeque;

use ledger::log::Log;
use ledger::meta::Cause;
use ledger::protocol::Class;
use ledger::{LedgerId, Time, WallTime};

use super::transactions::{sends, settle};
use super::{devices, feed};
use crate::api::Events;
use crate::backlog::Size;
use crate::entries::{Fetched, Offset, body_of, is_vacancy, metadata_of};
use crate::log::{Read, Reader};
use crate::participant::Membership;
use crate::places::PLACE_BYTES;
use crate::settings::{RETURN_AFTER_TAKEOVER, TIMER_RESOLUTION};
use crate::shard::Shard;
use crate::shared::Context;
use crate::state::{Loader, LostTopicNamer, StateError, Writer};
use crate::topic::{Life, Table};

/// Decompressing this many bytes takes about as long as a step of loading.
const DECOMPRESSED_BYTES_PER_STEP: usize = 64;

/// How far a new owner has come.
#[derive(Debug)]
pub enum Phase {
    /// It is reading the state ledger.
    Loading(Box<Loader>),
    /// It is reading the entries beyond each topic's checkpoint.
    Replaying(Tails),
    Ready,
    /// Part of its state is lost.
    Failed(String),
    /// Its state is intact, but this build cannot read it.
    Unreadable(String),
}

/// The entries that have been read and not yet replayed. A topic has one read's at most.
#[derive(Debug, Default)]
pub struct Tails {
    waiting: VecDeque<(LedgerId, Fetched)>,
    /// When to go on with them, once a turn has had no steps left.
    resume_at: Option<Time>,
}

impl Tails {
    /// Does a turn's replaying. Only compressed batches count, since all else costs no more than its read did.
    fn replay_some(&mut self, shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
        if self.resume_at.is_some_and(|time| cx.now.time < time) {
            return;
        }
        self.resume_at = None;
        while let Some((ledger, fetched)) = self.waiting.front_mut() {
            while let Some((offset, payload)) = fetched.peek() {
                let (appended, body) = (payload.time, body_of(payload.clone()));
                let metadata = metadata_of(&body);
                if metadata.compression != 0
                    && metadata.message_count() > 1
                    && !cx.shared.try_spend(
                        metadata.uncompressed_size as usize / DECOMPRESSED_BYTES_PER_STEP,
                        cx.now.time,
                    )
                {
                    self.resume_at = Some(cx.now.time + TIMER_RESOLUTION);
                    return;
                }
                if is_vacancy(&body) {
                    feed::recovery::make_void(shard, *ledger, offset, cx.now);
                }
                let topic = &mut shard.table[*ledger];
                let batch_size_before = topic.entries.last_batch_size;
                let publish_time = fetched.publish_time(payload.time, WallTime(metadata.publish_time)).0;
                topic.entries.replay(offset, appended, &message::Metadata { publish_time, ..metadata });
                let size = Size::by_metadata(&metadata, body.bytes.len());
                topic.sizes.push(if is_vacancy(&body) { Size { messages: 0, ..size } } else { size });
                topic.producers.names.replay(offset, &metadata, &body);
                if metadata.chunk.is_some() {
                    topic.note_chunk(offset, &body, cx.shared.level);
                }
                if let Some(member) = Membership::of(&metadata)
                    .filter(|_| !probe::planted(probe::Bug::ReplayIgnoresTransactions))
                {
                    sends::withhold(shard, member.id, (*ledger, offset), batch_size_before, cx);
                }
                super::latest::note_keys(shard, (*ledger, offset), &body, cx);
                if metadata.has_device_stamp {
                    devices::note_entry(shard, (*ledger, offset), &body, true, cx);
                }
                fetched.next();
            }
            shard.writer.touch(*ledger, cx.now);
            replay_from(shard, *ledger, fetched.offsets().end, cx);
            self.waiting.pop_front();
        }
    }
}

impl Phase {
    /// Begins to load a shard whose whole past is in [`Log::closed`].
    pub fn start(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) -> Self {
        let mut phase = Self::Loading(Box::new(Loader::start(&mut shard.reads, cx)));
        phase.advance(shard, cx);
        phase
    }

    /// Takes entries of the state ledger.
    pub fn on_state_read(
        &mut self,
        shard: &mut Shard,
        read: &Read,
        fetched: Fetched,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        let Phase::Loading(loader) = self else { return };
        match loader.on_read(read, fetched, &mut shard.reads, cx) {
            Ok(()) => self.advance(shard, cx),
            Err(error) => self.fail(shard, &error, cx.log),
        }
    }

    /// Takes a topic's entries that lie beyond its checkpoint.
    pub fn on_tail_read(
        &mut self,
        shard: &mut Shard,
        ledger: LedgerId,
        fetched: Fetched,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        probe::reached("takeover: a tail is replayed");
        let Phase::Replaying(tails) = self else {
            unreachable!("a shard replays until all its tails have come")
        };
        tails.waiting.push_back((ledger, fetched));
        self.advance(shard, cx);
    }

    /// Does a turn's loading or replaying, and moves to the next phase if this one is over.
    pub fn advance(&mut self, shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
        if let Phase::Replaying(tails) = self {
            tails.replay_some(shard, cx);
        }
        while shard.reads.is_empty() {
            match self {
                Phase::Loading(loader) => match loader.advance(cx) {
                    Ok(Some((table, writer))) => self.start_replay(shard, table, writer, cx),
                    Ok(None) => return,
                    Err(error) => self.fail(shard, &error, cx.log),
                },
                Phase::Replaying(tails) if !tails.waiting.is_empty() => return,
                Phase::Replaying(_) if !feed::recovery::advance(shard, cx) => return,
                Phase::Replaying(_) => {
                    *self = Phase::Ready;
                    open_names(shard, cx);
                    devices::note_history(shard, cx);
                    settle::take_over(shard, cx);
                    super::listed_feeds::restore(shard, cx);
                }
                Phase::Ready | Phase::Failed(_) | Phase::Unreadable(_) => return,
            }
        }
    }

    /// When [`Self::advance`] must next be called.
    pub fn deadline(&self) -> Time {
        match self {
            Phase::Loading(loader) => loader.deadline(),
            Phase::Replaying(tails) => tails.resume_at.unwrap_or(Time::NEVER),
            Phase::Ready | Phase::Failed(_) | Phase::Unreadable(_) => Time::NEVER,
        }
    }

    fn start_replay(
        &mut self,
        shard: &mut Shard,
        table: Table,
        writer: Writer,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        cx.shared.stats.topics += table.live();
        shard.table = table;
        shard.writer = writer;
        shard.page_waiters.has_volumes = cx.log.closed().iter().any(|it| it.volume.is_some());
        *self = Phase::Replaying(Tails::default());
        super::indices::take_over(shard, cx);
        super::compaction::take_over(shard, cx);
        for ledger in shard.table.ledgers() {
            let topic = &mut shard.table[ledger];
            topic.entries.chain.set_tag(topic.ordinal, shard.id, cx.shared.shards);
            if matches!(topic.life, Life::Live | Life::Shelf) {
                topic.charge = Some(shard.topic_budget.take(&topic.name, &mut cx.shared.budgets));
            }
            if topic.life == Life::Shelf {
                continue;
            }
            topic.sizes.fit_to(&topic.entries.chain, topic.entries.checkpoint);
            for subscription in topic.subscriptions.iter_mut() {
                subscription.charge_to(topic.name.namespace(), &mut cx.shared.budgets);
            }
            topic.places.charge_with(|| cx.shared.budgets.charge_place(topic.name.namespace(), PLACE_BYTES));
            let was_behind = topic.source.as_mut().is_some_and(|source| source.resume(&topic.entries));
            if topic.entries.restore_lost_times() || was_behind {
                shard.writer.touch(topic.ledger, cx.now);
            }
            replay_from(shard, ledger, shard.table[ledger].entries.checkpoint, cx);
        }
    }

    fn fail(&mut self, shard: &mut Shard, error: &StateError, log: &mut impl Log) {
        let alert =
            format!("shard {} stays closed, because its state ledger cannot be loaded: {error}", shard.id);
        match error {
            StateError::Unreadable(_) => {
                log.report_impasse(Cause::Unreadable(alert.clone()));
                *self = Phase::Unreadable(alert);
            }
            StateError::Lost | StateError::NoSnapshot | StateError::Mismatch(_) => {
                log.report_impasse(Cause::Loss(format!(
                    "part of the state ledger ({error}). Subscriptions whose acks are in doubt go back to the oldest \
                     message, a resent message may be stored twice, compacted topics in doubt lose their tables, \
                     aborted messages may reappear, subscriptions whose names are lost vanish, and \
                     topics whose names are lost reappear as public/default/lost-{}-*",
                    shard.id
                )));
                *self = Phase::Failed(alert + "; see `ledgerline cluster accept-loss`");
            }
        }
        tracing::error!("{}", self.failure().expect("it has just failed"));
    }

    /// Loads what is left, now that an operator has accepted the loss of the rest.
    pub fn salvage(&mut self, shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
        let namer = LostTopicNamer { shard: shard.id, shards: cx.shared.shards };
        *self = Phase::Loading(Box::new(Loader::start_salvage(namer, &mut shard.reads, cx)));
        self.advance(shard, cx);
    }

    /// An operator has given up entries. A shard that is not ready yet looks for those once it is.
    pub fn on_entries_given_up(&self, shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
        if matches!(self, Self::Ready) {
            forget_lost_entries(shard, cx);
        }
    }

    /// Why the shard stays closed, if it does.
    pub fn failure(&self) -> Option<&str> {
        match self {
            Self::Failed(alert) | Self::Unreadable(alert) => Some(alert),
            Self::Loading(_) | Self::Replaying(_) | Self::Ready => None,
        }
    }
}

fn replay_from(shard: &mut Shard, ledger: LedgerId, offset: Offset, cx: &mut Context<impl Log, impl Events>) {
    let chain = &shard.table[ledger].entries.chain;
    if offset < chain.stored_end() {
        let mut span = chain.span(ledger, offset..chain.stored_end(), cx.shared.tuning.read_bytes);
        if shard.table[ledger].feed.is_some() {
            // The limit is on the entries that the pointers name. By the pointers' own size, a read would bring only one.
            span.bytes_max = cx.shared.tuning.read_bytes;
        }
        shard.reads.start(Reader::Replay(ledger), offset, span, Class::Tail, cx.log);
    }
}

/// After a takeover, charges the names and the uploads that were loaded to their namespaces.
fn open_names(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    forget_lost_entries(shard, cx);
    for topic in shard.table.iter_mut().filter(|topic| topic.life == Life::Live) {
        let hosts = topic.subscriptions.iter().filter_map(|each| each.host_that_may_skip(&topic.entries));
        shard.lookup_holds.on_takeover(topic.ledger, hosts);
        topic.all_expected_clients().for_each(|each| each.await_saved(cx.now.time + RETURN_AFTER_TAKEOVER));
        topic.producers.names.open(&cx.shared.budgets.fixed.account(topic.name.namespace()));
        topic.settle_uploads(&mut cx.shared.budgets);
        devices::take_over(topic, &mut cx.shared.budgets);
        if probe::planted(probe::Bug::ForgetDeduplication) {
            topic.producers.names.forget_entries();
        }
    }
}

/// The resend of an entry that an operator has given up is the only copy left, and must not be taken for a duplicate.
/// Nor may a last chunk be acknowledged whose earlier ones are gone.
fn forget_lost_entries(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    shard.writer.replace_lost(cx.log, cx.now.time);
    for generation in cx.log.closed() {
        for &ledger in generation.lost.keys() {
            let Some(topic) = shard.table.get_mut(ledger) else { continue };
            let Some(lost) = topic.entries.chain.lost_in(generation, ledger) else { continue };
            topic.producers.names.forget_lost(&lost);
            if let Some((uploads, last)) = topic.producers.uploads.as_mut().zip(lost.last()) {
                uploads.forget_lost(last.end);
            }
            shard.writer.touch(ledger, cx.now);
        }
    }
}
