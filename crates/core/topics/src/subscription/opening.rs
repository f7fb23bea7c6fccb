//! The first deliveries to a reader, which some clients mishandle.
//!
//! Go's client holds one entry apart from its queue. When it reconnects it drops both, and asks to go on at the queue's
//! first entry. Asked again, it names the last message that its application took, which is right if there is one. So
//! until an ack shows that there is, the reader gets one entry at a time, and its queue stays empty.
//!
//! The Java and C++ clients discard the entry at which a reader starts, unless it is inclusive, and keep its permit. If
//! that was the only one, they wait for ever. A permit that is given back at once could overfill a reader that has no
//! queue. But such a reader grants one only while its application waits, and so acks whatever it has not discarded.
//! That ack may be late, so nothing follows the entry that the permit brings until an ack has shown what became of it.

use std::time::Duration;

use ledger::Time;
use ledger::log::Log;

use super::chunks::piece_of;
use super::round::Round;
use super::{ACK_SET_WORDS_MAX, Subscription};
use crate::api::{Events, Handle};
use crate::entries::{CachedEntry, Offset};

/// Clients send their acks ten times a second.
const ACK_PATIENCE: Duration = Duration::from_secs(1);

/// What a reader's first deliveries wait for.
#[derive(Clone, Copy, Debug)]
pub enum Opening {
    /// It would discard them. So it gets none, and is soon told to attach again.
    AskAgain,
    /// Each entry from `wanted` on must be acked before the next is sent. The ack of one from `proof` on ends that.
    OneAtATime { wanted: Offset, proof: Offset, sent: Option<Offset> },
    /// The client may discard the entry at `start`, and is taken to have done so if nothing has come of it `until` then.
    MayDiscard { start: Offset, until: Option<Time> },
    /// It has been given the permit of `start` back, and may drop the entry that this has `sent` it.
    Refunded { start: Offset, sent: Option<Offset> },
}

impl Opening {
    /// The entry that the reader has named may be acked because it was discarded, which proves nothing.
    pub fn one_at_a_time(wanted: Offset, is_named: bool) -> Self {
        Self::OneAtATime { wanted, proof: wanted + u64::from(is_named), sent: None }
    }

    pub fn at(start: Offset) -> Self {
        Self::MayDiscard { start, until: None }
    }
}

impl Subscription {
    /// Whether the consumer that is served must ack an entry before it gets another.
    #[inline]
    pub(super) fn awaits_opening(&mut self, round: &mut Round<impl Log, impl Events>) -> bool {
        if self.durable || self.is_shared() {
            return false;
        }
        let Some(consumer) = self.consumers.get_mut(self.current) else { return false };
        let is_taken = |offset| self.cursor.is_acked(offset) || self.cursor.ack_set(offset).is_some();
        match consumer.opening {
            // After a rewind, the entry must be sent again before it can be acked.
            Some(
                Opening::OneAtATime { sent: Some(sent), .. } | Opening::Refunded { sent: Some(sent), .. },
            ) if !is_taken(sent) => {
                return self.next > sent;
            }
            Some(Opening::OneAtATime { proof, sent: Some(sent), .. }) if sent >= proof => {
                consumer.opening = None
            }
            Some(Opening::Refunded { sent: Some(_), .. }) => consumer.opening = None,
            Some(Opening::MayDiscard { start, until: Some(until) }) => {
                if self.cursor.is_acked(start) || consumer.permits.total() > 0 {
                    consumer.opening = None;
                } else if until <= round.cx.now.time {
                    consumer.opening = Some(Opening::Refunded { start, sent: None });
                    consumer.permits.grant(1, round.pending);
                } else {
                    round.wake_after(until - round.cx.now.time);
                }
            }
            Some(_) | None => {}
        }
        false
    }

    /// Acks what a reader has had of an entry, and returns whether that is all. Its client would hand
    /// its last message over again if that is chunked, or if the reader is inclusive.
    #[inline]
    pub(super) fn pass_taken(&mut self, taker: usize, offset: Offset, entry: &CachedEntry) -> bool {
        let (taken, habits) = (self.consumers[taker].taken, &self.consumers[taker].habits);
        let Some((_, index)) = taken.filter(|&(start, _)| start == offset) else {
            return false;
        };
        match (entry.summary.batch_size, index) {
            (None, _) => self.ack(offset, &[]),
            // Go's client names no index. Others name none if they have had nothing of the batch.
            (Some(1), None) if habits.misplaces_readers => self.ack(offset, &[]),
            (Some(size), Some(index)) if index < size && size.div_ceil(64) as usize <= ACK_SET_WORDS_MAX => {
                self.ack_messages(offset, 0..index + 1, size)
            }
            (Some(_), _) => {}
        }
        self.cursor.is_acked(offset)
    }

    /// Call it when an entry is sent to the consumer that is served.
    #[inline]
    pub(super) fn note_opening(&mut self, taker: usize, offset: Offset, entry: &CachedEntry, now: Time) {
        // A client without a queue takes no batch.
        let is_batch = entry.summary.batch_size.is_some();
        self.consumers[taker].opening.take_if(|it| is_batch && matches!(it, Opening::Refunded { .. }));
        let Some(opening) = &mut self.consumers[taker].opening else { return };
        // A chunk is not acked before its message is whole, and neither is a batch of which a part is left out.
        let is_whole =
            piece_of(entry).is_none_or(|piece| piece.is_last()) && self.cursor.ack_set(offset).is_none();
        match opening {
            Opening::OneAtATime { wanted, sent, .. } if offset >= *wanted && is_whole => *sent = Some(offset),
            Opening::MayDiscard { start, until } if offset == *start && entry.summary.messages() == 1 => {
                *until = Some(now + ACK_PATIENCE)
            }
            Opening::Refunded { start, sent } if offset > *start && is_whole => *sent = Some(offset),
            Opening::AskAgain
            | Opening::OneAtATime { .. }
            | Opening::MayDiscard { .. }
            | Opening::Refunded { .. } => {}
        }
    }

    /// Whether a reader has acked the entry whose permit it was given back, and not the one that it had not asked for.
    pub fn is_overfilled(&self, handle: Handle) -> bool {
        self.consumers.iter().any(|consumer| match consumer.opening {
            Some(Opening::Refunded { start, sent }) if consumer.handle == handle => {
                self.cursor.is_acked(start) && sent.is_none_or(|sent| !self.cursor.is_acked(sent))
            }
            _ => false,
        })
    }
}
