//! The first deliveries to a reader, which some clients mishandle.
//!
//! - Client: Go, Java and C++. Shown in Go 0.21 and Java 4.2.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: `ACK_PATIENCE`.
//! - Bug: `journal/bugs/go-reader-drops-an-entry.md`, `journal/bugs/reader-with-a-queue-of-one.md`, `journal/bugs/go-reader-repeated-its-last-message.md`.
//!
//! Go's client holds one entry apart from its queue. When it reconnects it drops both, and asks to go on at the queue's
//! first entry. Asked again, it names the last message that its application took, which is right if there is one. So
//! until an ack shows that there is, the reader gets one entry at a time, and its queue stays empty. It never acks a batch
//! of which a part is hidden, as most of a table's are. There its permits must show it, which takes [padding](super::empty_queue).
//!
//! The Java and C++ clients discard the entry at which a reader starts, unless it is inclusive, and keep its permit. If
//! that was the only one, they wait for ever. A permit that is given back at once could overfill a reader that has no
//! queue. But such a reader grants one only while its application waits, and so acks whatever it has not discarded.
//! That ack may be late, so nothing follows the entry that the permit brings until an ack has shown what became of it.

use std::time::Duration;

use ledger::Time;

use super::turn::Turn;
use crate::api::ClientQuirks;
use crate::cursor::{ACK_SET_WORDS_MAX, Cursor};
use crate::entries::{CachedEntry, Offset};

/// Clients send their acks ten times a second.
const ACK_PATIENCE: Duration = Duration::from_secs(1);

/// What a reader's first deliveries wait for.
#[derive(Clone, Copy, Debug)]
pub enum FirstDeliveries {
    /// It would discard them. So it gets none, and is soon told to attach again.
    AskAgain,
    /// Each entry from `wanted` on must be acked before the next is sent. The ack of one from `proof` on ends that.
    OneAtATime { wanted: Offset, proof: Offset, sent: Option<Offset> },
    /// Its queue is kept empty until it has handed over an entry from `proof` on.
    Padded { proof: Offset, is_sent: bool },
    /// The client may discard the entry at `start`, and is taken to have done so if nothing has come of it `until` then.
    MayDiscard { start: Offset, until: Option<Time> },
    /// It has been given the permit of `start` back, and may drop the entry that this has `sent` it.
    Refunded { start: Offset, sent: Option<Offset> },
}

impl FirstDeliveries {
    /// The entry that the reader has named may be acked because it was discarded, which proves nothing.
    pub fn one_at_a_time(wanted: Offset, is_named: bool) -> Self {
        Self::OneAtATime { wanted, proof: wanted + u64::from(is_named), sent: None }
    }

    pub fn at(start: Offset) -> Self {
        Self::MayDiscard { start, until: None }
    }

    /// Call it before each entry, of which the first that has not been offered is `next`.
    pub fn review(
        &mut self,
        cursor: &Cursor,
        next: Offset,
        has_permits: bool,
        turn: &mut impl Turn,
    ) -> Progress {
        let is_taken = |offset| cursor.is_acked(offset) || cursor.ack_set(offset).is_some();
        match *self {
            // After a rewind, the entry must be sent again before it can be acked.
            Self::OneAtATime { sent: Some(sent), .. } | Self::Refunded { sent: Some(sent), .. }
                if !is_taken(sent) =>
            {
                if next > sent {
                    Progress::AwaitsAck
                } else {
                    Progress::Open
                }
            }
            Self::OneAtATime { proof, sent: Some(sent), .. } if sent >= proof => Progress::Over,
            Self::Refunded { sent: Some(_), .. } => Progress::Over,
            Self::MayDiscard { start, until: Some(_) } if cursor.is_acked(start) || has_permits => {
                Progress::Over
            }
            Self::MayDiscard { start, until: Some(until) } if until <= turn.now() => {
                *self = Self::Refunded { start, sent: None };
                Progress::Refund
            }
            Self::MayDiscard { until: Some(until), .. } => {
                turn.wake_after(until - turn.now());
                Progress::Open
            }
            _ => Progress::Open,
        }
    }

    /// An entry is being sent. Returns whether that ends them.
    pub fn is_ended_by_send(
        &mut self,
        offset: Offset,
        entry: &CachedEntry,
        cursor: &Cursor,
        now: Time,
    ) -> bool {
        // A chunk is not acked before its message is whole, and neither is a batch of which a part is left out.
        let is_whole = !entry.is_early_chunk() && cursor.ack_set(offset).is_none();
        match self {
            // A client without a queue takes no batch.
            Self::Refunded { .. } if entry.summary.batch_size.is_some() => return true,
            Self::OneAtATime { wanted, sent, .. } if offset >= *wanted && is_whole => *sent = Some(offset),
            Self::MayDiscard { start, until } if offset == *start && entry.summary.messages() == 1 => {
                *until = Some(now + ACK_PATIENCE)
            }
            Self::Refunded { start, sent } if offset > *start && is_whole => *sent = Some(offset),
            Self::Padded { proof, is_sent } => *is_sent |= offset >= *proof && !entry.is_early_chunk(),
            Self::AskAgain | Self::OneAtATime { .. } | Self::MayDiscard { .. } | Self::Refunded { .. } => {}
        }
        false
    }

    /// Whether the reader has acked the entry whose permit it was given back, and not the one that it had not asked for.
    pub fn is_overfilled(&self, cursor: &Cursor) -> bool {
        matches!(*self, Self::Refunded { start, sent } if cursor.is_acked(start) && sent.is_none_or(|sent| !cursor.is_acked(sent)))
    }
}

/// What a reader's first deliveries call for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Open,
    /// It must ack an entry before it gets another.
    AwaitsAck,
    /// It is to be given one permit back.
    Refund,
    /// They need no more watching.
    Over,
}

/// The entry at which a reader starts, if its application is known to have taken that. Its client would hand its last
/// message over again if that is chunked, or if the reader is inclusive. So the broker acks it instead of sending it.
#[derive(Clone, Copy, Debug)]
pub struct TakenStart {
    pub offset: Offset,
    /// In a batch, the last message that it has taken.
    pub index: Option<u32>,
}

/// How much of that entry it has had.
#[derive(Clone, Copy, Debug)]
pub enum Taken {
    All,
    Messages { count: u32, of: u32 },
    Nothing,
}

impl TakenStart {
    pub fn part_of(self, entry: &CachedEntry, client_quirks: &ClientQuirks) -> Taken {
        match (entry.summary.batch_size, self.index) {
            (None, _) => Taken::All,
            // Go's client names no index. Others name none if they have had nothing of the batch.
            (Some(1), None) if client_quirks.misplaces_readers => Taken::All,
            (Some(size), Some(index)) if index < size && size.div_ceil(64) as usize <= ACK_SET_WORDS_MAX => {
                Taken::Messages { count: index + 1, of: size }
            }
            (Some(_), _) => Taken::Nothing,
        }
    }
}
