//! Where the chunks of a subscription's chunked messages are. None of it is durable (see `send_chunks.rs`).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ledger::Time;

use super::costs::PENDING_ENTRY_BYTES;
use super::fetch::Fetcher;
use crate::cursor::Cursor;
use crate::deduplication::Piece;
use crate::entries::{CachedEntry, Offset, metadata_of};

/// So many passed messages are remembered. The chunks of any other must be searched for.
pub const TRAILS_MAX: usize = 256;
/// So many of a message's first chunks have their places remembered. The rest are found by reading on.
pub const PLACES_MAX: usize = 32;
/// A remembered message is charged like this many lent entries.
pub const TRAIL_ENTRIES: usize =
    (size_of::<Trail>() + PLACES_MAX * size_of::<Offset>()) / PENDING_ENTRY_BYTES + 1;
/// So many early chunks of unacked messages are remembered. The oldest are acked first, so later ones must wait their turn.
const SENT_MAX: usize = 1 << 14;
/// A search goes back in steps that double up to this many entries. Passed chunks stay cached for as many.
pub const REACH_MAX: u64 = 1024;
/// Clients drop a message's first chunks after a minute. One that has been under way for nearly as long begins again,
const PART_LIFETIME: Duration = Duration::from_secs(45);
/// if it has just been held up for this long. Over a link that is merely slow, it would come no sooner the next time.
const STALL: Duration = Duration::from_secs(10);
/// It does so only this often, since it must get through in the end.
const RESTARTS_MAX: u8 = 3;

/// What a subscription has once it has met a chunk, for as long as it has consumers.
#[derive(Debug, Default)]
pub struct Chunks {
    pub fetcher: Fetcher,
    /// The oldest is first.
    pub trails: VecDeque<Trail>,
    /// The early chunks that have been sent, each with its message's last. An ack in a transaction names them too.
    sent: BTreeMap<Offset, Offset>,
    /// How many more are noted before those of acked messages are forgotten.
    until_pruning: usize,
}

/// The chunks of one message that have been passed.
#[derive(Debug)]
pub struct Trail {
    /// The chunk that must come next.
    pub next: Piece,
    pub places: VecDeque<Offset>,
}

/// A chunked message on its way to a consumer, which gets nothing else meanwhile.
#[derive(Debug)]
pub struct Parcel {
    pub last: Offset,
    /// While searching, the earliest chunk that has been found. Then the next one to send.
    pub piece: Piece,
    /// Where the chunks from that one on are, as far as that is known.
    pub places: VecDeque<Offset>,
    pub stage: Stage,
    /// The uuid of this one delivery, for a client that would confuse it with an earlier one that was cut short.
    pub uuid: Option<String>,
    /// The entries that it waits to have read.
    pub needs: Option<Range<Offset>>,
    pub pace: Pace,
}

/// How fast one message's chunks have gone out, from the log or from a table.
#[derive(Debug, Default)]
pub struct Pace {
    /// When its first chunk was sent, and its latest.
    sent: Option<(Time, Time)>,
    restarts: u8,
}

impl Pace {
    pub fn note_chunk(&mut self, now: Time) {
        self.sent.get_or_insert((now, now)).1 = now;
    }

    pub fn has_begun(&self) -> bool {
        self.sent.is_some()
    }

    /// Whether the message must begin again, since the client may have dropped what it has been sent.
    pub fn restart_if_stale(&mut self, now: Time) -> bool {
        let is_stale = |(first, latest)| now - first >= PART_LIFETIME && now - latest >= STALL;
        if self.restarts == RESTARTS_MAX || !self.sent.is_some_and(is_stale) {
            return false;
        }
        self.restarts += 1;
        self.sent = None;
        true
    }
}

#[derive(Debug)]
pub enum Stage {
    /// Reads go forwards, so each `stretch` is read up to its end, and what was `found` in it is then taken backwards.
    Searching { stretch: Range<Offset>, next: Offset, found: Vec<(Offset, Piece)> },
    /// The entry at `next` is the one to look at. `is_scattered` says that other entries lie between the chunks.
    Sending { next: Offset, is_scattered: bool },
}

impl Chunks {
    /// What it is charged.
    pub fn bytes(&self) -> usize {
        (self.trails.len() * TRAIL_ENTRIES + self.sent.len()) * PENDING_ENTRY_BYTES
    }

    pub fn note_sent(&mut self, early: Offset, last: Offset, cursor: &Cursor) {
        if self.until_pruning == 0 {
            self.sent.retain(|_, last| !cursor.is_acked(*last));
            self.until_pruning = self.sent.len() / 4 + 1;
        }
        self.until_pruning -= 1;
        self.sent.insert(early, last);
        if self.sent.len() > SENT_MAX {
            self.sent.pop_last();
        }
    }

    pub fn has_sent(&self, early: Offset) -> bool {
        self.sent.contains_key(&early)
    }
}

impl Parcel {
    pub fn begin_sending(&mut self) {
        let first = self.places.pop_front().expect("the first chunk has been found");
        self.piece.index = 0;
        let is_scattered = self.last - first >= u64::from(self.piece.count);
        self.stage = Stage::Sending { next: first, is_scattered };
    }

    /// Begins again, if the client may have dropped what it has been sent. Returns whether it does.
    pub fn restart_if_stale(&mut self, now: Time) -> bool {
        if !self.pace.restart_if_stale(now) {
            return false;
        }
        self.places.clear();
        self.piece.index = self.piece.count - 1;
        self.search_before(self.last, self.piece.index.into());
        true
    }

    pub fn search_before(&mut self, end: Offset, reach: u64) {
        let start = end.saturating_sub(reach.min(REACH_MAX));
        self.stage = Stage::Searching { stretch: start..end, next: start, found: Vec::new() };
    }

    /// Takes those of its chunks that a stretch holds, and goes on. False if they show that one is missing.
    pub fn take_found(&mut self, stretch: Range<Offset>, found: Vec<(Offset, Piece)>) -> bool {
        for (offset, piece) in found.into_iter().rev() {
            let is_in_turn = piece.index + 1 == self.piece.index;
            if piece.is_last() || (piece.index == 0 && !is_in_turn) {
                return false;
            }
            // Any other may be a chunk that was stored twice.
            if is_in_turn {
                self.piece = piece;
                self.places.truncate(PLACES_MAX - 1);
                self.places.push_front(offset);
            }
            if self.piece.index == 0 {
                self.begin_sending();
                return true;
            }
        }
        self.search_before(stretch.start, 2 * (stretch.end - stretch.start));
        true
    }
}

#[inline]
pub fn piece_of(entry: &CachedEntry) -> Option<Piece> {
    if entry.summary.is_chunk { Piece::of(&metadata_of(&entry.body)) } else { None }
}
