//! Sending a chunked message as one message.
//!
//! The message has its place at its last chunk. Only that entry is lent, parked, delayed, refused or owed. An earlier
//! chunk counts as acked once it has been passed, and goes out when the last one does: all in a row, to one consumer,
//! whatever its permits. So no client is left waiting with a part, which it would ack after a minute, and no start, seek
//! or cumulative ack can fall inside a message. One whose last chunk never comes is never shown, and holds nothing up.
//!
//! Nothing here is durable. Chunks whose places are not known are searched for, backwards from the last one, and
//! `topic/uploads.rs` keeps the retention from taking them.

use std::collections::VecDeque;
use std::ops::Range;

use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::{DropReason, Events, Loss, MessageId};
use crate::deduplication::Piece;
use crate::entries::{CachedEntry, Offset};
use crate::subscription::chunks::{
    PLACES_MAX, Pace, Parcel, REACH_MAX, Stage, TRAIL_ENTRIES, TRAILS_MAX, Trail, piece_of,
};
use crate::subscription::consumer::Consumer;
use crate::subscription::consumers::Consumers;
use crate::subscription::progress::{Cause, Span};
use crate::subscription::round::Round;

/// Why work on a parcel has stopped.
enum Halt {
    /// It has been sent, or is no longer wanted.
    Done,
    /// One of its chunks is not in the topic, so no consumer could put it together.
    Broken,
    Read(Range<Offset>),
    /// It waits for its consumer's connection, or for more steps.
    Later,
}

/// One that no earlier delivery of the message at `last` has had.
pub(super) fn new_uuid(last: Offset, round: &Round<impl Log, impl Events>) -> String {
    format!("{last}-{}-{}", round.cx.now.wall.0, round.cx.shared.stats.delivered_messages)
}

/// For a message that begins again. The client may still have the first chunks, and only Java's is known to forget them cleanly.
pub(super) fn renew_uuid(
    uuid: &mut Option<String>,
    last: Offset,
    consumer: &Consumer,
    round: &Round<impl Log, impl Events>,
) {
    if uuid.is_some() || !consumer.quirks.chunk_handling().needs_high_ids {
        *uuid = Some(new_uuid(last, round));
    }
}

impl Dispatcher {
    /// Acks an entry instead of sending it, if it is a chunk that others follow.
    #[inline]
    pub(super) fn pass_chunk(
        &mut self,
        parts: &mut Parts,
        offset: Offset,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let Some(piece) = piece_of(entry).filter(|piece| !piece.is_last()) else { return false };
        let remembered = self.chunks.as_ref().map_or(0, |chunks| chunks.trails.len());
        let has_room = remembered < TRAILS_MAX && self.may_lend(remembered * TRAIL_ENTRIES);
        let trails = &mut self.chunks.get_or_insert_default().trails;
        if piece.index == 0 {
            trails.retain(|trail| !trail.next.is_of(&piece));
            if !has_room {
                trails.pop_front();
            }
            trails.push_back(Trail { next: piece, places: VecDeque::new() });
        }
        if let Some(trail) = trails.iter_mut().rfind(|trail| trail.next == piece) {
            trail.next.index += 1;
            if trail.places.len() < PLACES_MAX {
                trail.places.push_back(offset);
            }
        }
        self.settle(parts, Span::Entry(offset), Cause::NeedsNoAck);
        round.passed_chunk = Some(offset.min(round.passed_chunk.unwrap_or(offset)));
        round.is_unsaved = true;
        true
    }

    /// Begins to send the message whose last chunk is at `last`.
    pub(super) fn send_chunks(
        &mut self,
        parts: &mut Parts,
        taker: usize,
        last: Offset,
        piece: Piece,
        round: &mut Round<impl Log, impl Events>,
    ) {
        let trails = &mut self.chunks.get_or_insert_default().trails;
        let is_own = |trail: &Trail| trail.next == piece && trail.places.iter().all(|&place| place < last);
        let trail = trails.iter().position(is_own).and_then(|index| trails.remove(index));
        let stage = Stage::Sending { next: last, is_scattered: false };
        let uuid =
            parts.consumers[taker].quirks.chunk_handling().needs_new_uuid.then(|| new_uuid(last, round));
        let mut parcel = Parcel {
            last,
            piece,
            places: trail.map(|it| it.places).unwrap_or_default(),
            stage,
            uuid,
            needs: None,
            pace: Pace::default(),
        };
        if parcel.places.is_empty() {
            probe::reached("dispatch: a message's chunks are searched for");
            parcel.search_before(last, piece.index.into());
        } else {
            parcel.begin_sending();
        }
        self.update_charges(parts.cursor);
        parts.consumers[taker].parcel = Some(Box::new(parcel));
        self.carry_on(parts, taker, round);
    }

    /// Goes on with every parcel, as far as its entries are at hand.
    #[inline]
    pub(super) fn send_parcels(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        if self.chunks.is_some() {
            (0..parts.consumers.len()).for_each(|taker| self.carry_on(parts, taker, round));
        }
    }

    /// Asks for a read for the oldest parcel that needs one. That drops what the last read brought, so every parcel
    /// must have had its turn.
    #[inline]
    pub(super) fn read_for_parcels(&mut self, parts: &Parts, round: &mut Round<impl Log, impl Events>) {
        let Some(chunks) = &mut self.chunks else { return };
        let parcels = || parts.consumers.iter().filter_map(|consumer| consumer.parcel.as_ref());
        let needs = parcels().filter_map(|parcel| Some((parcel.last, parcel.needs.clone()?)));
        match needs.min_by_key(|(last, _)| *last) {
            Some((_, offsets)) => {
                if round.cx.shared.are_reads_tight() {
                    // What has been read ahead waits for this parcel, and must not keep the budget from it.
                    self.fetcher.get_or_insert_default().window.clear(&mut round.cx.shared.stats.read_bytes);
                }
                chunks.fetcher.request(parts.id, offsets, round);
            }
            None if parcels().next().is_none() => chunks.fetcher.cancel(round.reads, round.cx),
            None => {}
        }
    }

    /// The oldest entry that is worth keeping in memory, if the oldest that has not been passed is `unsent`.
    #[inline]
    pub fn oldest_wanted(&self, consumers: &Consumers, unsent: Offset) -> Offset {
        let Some(chunks) = &self.chunks else { return unsent };
        let parcels = consumers.iter().filter_map(|consumer| match consumer.parcel.as_ref()?.stage {
            Stage::Searching { next, .. } | Stage::Sending { next, .. } => Some(next),
        });
        let passed = chunks.trails.iter().filter_map(|trail| trail.places.front().copied());
        parcels.chain(passed).filter(|offset| offset + REACH_MAX > unsent).fold(unsent, Offset::min)
    }

    /// Whether the consumer that is served has yet to be sent all of the message at `offset`.
    pub fn is_unsent(&self, consumers: &Consumers, offset: Offset) -> bool {
        let mut parcels = consumers.iter().filter_map(|consumer| consumer.parcel.as_ref());
        !consumers.are_shared() && (offset >= self.next || parcels.any(|parcel| parcel.last == offset))
    }

    /// Whether the entry has been sent as a chunk that others follow. That is forgotten some time after its message is acked.
    pub fn is_early_chunk(&self, offset: Offset) -> bool {
        self.chunks.as_ref().is_some_and(|chunks| chunks.has_sent(offset))
    }

    /// Goes on with a consumer's parcel.
    fn carry_on(&mut self, parts: &mut Parts, taker: usize, round: &mut Round<impl Log, impl Events>) {
        let Some(mut parcel) = parts.consumers[taker].parcel.take() else { return };
        parcel.needs = None;
        let last = parcel.last;
        let is_taken_back =
            parts.consumers.are_shared() && !self.sharing.is_lent_to(last, parts.consumers[taker].handle);
        let halt = if is_taken_back || parts.cursor.is_acked(last) {
            Halt::Done
        } else if !(round.has_page(last) && round.has_page(last.saturating_sub(1))) {
            Halt::Later
        } else {
            loop {
                if let Err(halt) = self.step(parts, taker, &mut parcel, round) {
                    break halt;
                }
            }
        };
        match halt {
            Halt::Read(offsets) => {
                parcel.needs = Some(offsets);
                parts.consumers[taker].parcel = Some(parcel);
            }
            Halt::Later => parts.consumers[taker].parcel = Some(parcel),
            Halt::Done => self.sharing.may_unpark = true,
            Halt::Broken => {
                probe::reached("dispatch: a message lacks a chunk");
                if round.cx.shared.budgets.log_rate.allows(round.cx.now.time) {
                    let id = round.chain.id(last);
                    tracing::warn!(topic = %round.name, %id, "passing over a chunked message whose earlier chunks are not all in the topic");
                }
                let lost = Cause::Dropped(DropReason::Retention, Loss::of_single(1));
                self.settle(
                    parts,
                    Span::Entry(last),
                    if round.is_persistent { lost } else { Cause::NeedsNoAck },
                );
                round.is_unsaved = true;
                self.sharing.may_unpark = true;
            }
        }
    }

    /// Looks at one entry for a parcel.
    fn step(
        &mut self,
        parts: &mut Parts,
        taker: usize,
        parcel: &mut Parcel,
        round: &mut Round<impl Log, impl Events>,
    ) -> Result<(), Halt> {
        let (start, now) = (round.chunks_held_from().max(round.chunks_from), round.cx.now.time);
        if parcel.restart_if_stale(now) {
            renew_uuid(&mut parcel.uuid, parcel.last, &parts.consumers[taker], round);
        }
        match &mut parcel.stage {
            _ if round.must_pause(parcel.pace.has_begun()) => Err(Halt::Later),
            Stage::Searching { stretch, .. } if stretch.end <= start => Err(Halt::Broken),
            Stage::Searching { stretch, next, found } if *next == stretch.end => {
                let (stretch, found) = (stretch.clone(), std::mem::take(found));
                if parcel.take_found(stretch, found) { Ok(()) } else { Err(Halt::Broken) }
            }
            Stage::Searching { stretch, next, found } => {
                *next = start.max(*next);
                let entry = self.entry_at_hand(parts, *next..stretch.end, round)?;
                found.extend(piece_of(&entry).filter(|it| it.is_of(&parcel.piece)).map(|it| (*next, it)));
                *next += 1;
                Ok(())
            }
            Stage::Sending { next, .. } if !(start..=parcel.last).contains(next) => Err(Halt::Broken),
            Stage::Sending { next, is_scattered } => {
                if parts.is_congested(taker, round) {
                    return Err(Halt::Later);
                }
                let offset = *next;
                let is_alone = *is_scattered && (parcel.piece.index as usize) < PLACES_MAX;
                let mut entry = self.entry_at_hand(
                    parts,
                    offset..if is_alone { offset } else { parcel.last } + 1,
                    round,
                )?;
                let wanted = parcel.piece;
                if piece_of(&entry).is_some_and(|piece| piece.is_of(&wanted) && piece.index == wanted.index) {
                    if !parts.make_room(taker, parcel.last, &entry, round) {
                        return Err(Halt::Later);
                    }
                    let id = self.id_of_chunk(parts, taker, offset, parcel.last, *is_scattered, round);
                    if let Some(uuid) = &parcel.uuid {
                        entry.body = entry.body.with_uuid(uuid.as_bytes());
                    }
                    self.emit(parts, taker, parcel.last, id, &entry, round);
                    parcel.pace.note_chunk(now);
                    if wanted.is_last() {
                        if !round.is_persistent {
                            self.settle(parts, Span::Entry(parcel.last), Cause::NeedsNoAck);
                        }
                        return Err(Halt::Done);
                    }
                    parcel.piece.index += 1;
                    if parts.durable {
                        self.chunks.get_or_insert_default().note_sent(offset, parcel.last, parts.cursor);
                        self.update_charges(parts.cursor);
                    }
                }
                let known = parcel.places.pop_front();
                *next = if parcel.piece.is_last() {
                    parcel.last.max(offset + 1)
                } else {
                    known.unwrap_or(offset + 1)
                };
                Ok(())
            }
        }
    }

    /// A chunk has its own id, unless its client might then throw it away: it may have acked cumulatively a message that
    /// lies between the chunks. It then gets a stand-in, which is above all of those. A reader gets the last chunk's
    /// own id, since applications compare it with the topic's last id when they start from it.
    fn id_of_chunk(
        &self,
        parts: &Parts,
        taker: usize,
        offset: Offset,
        last: Offset,
        is_scattered: bool,
        round: &Round<impl Log, impl Events>,
    ) -> MessageId {
        let needs_high_ids = parts.consumers[taker].quirks.chunk_handling().needs_high_ids;
        if offset == last || !is_scattered || parts.consumers.are_shared() || !needs_high_ids {
            round.chain.id(offset)
        } else if parts.durable {
            round.chain.stand_in(last)
        } else {
            round.chain.id(last)
        }
    }

    /// The first of these entries, if no read is needed.
    fn entry_at_hand(
        &self,
        parts: &Parts,
        offsets: Range<Offset>,
        round: &mut Round<impl Log, impl Events>,
    ) -> Result<CachedEntry, Halt> {
        let entry = self.log_fetchers().find_map(|fetcher| fetcher.get(offsets.start, round.tail));
        let entry = entry.ok_or(Halt::Read(offsets))?.into_owned();
        round.steps += parts.steps_for(&entry);
        Ok(entry)
    }
}
