//! The sends that follow a repeated attach, each of which its client may write twice.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: `HOUSEKEEPINGS_LIKELY`.
//! - Bug: `journal/bugs/attach-overtook-its-own-sends.md`, `journal/bugs/a-twin-was-taken-for-a-stragglers-copy.md`.
//!
//! Go's client writes its requests and its sends from two queues, so an attach can overtake sends. If it attaches a
//! producer that is attached already, those *stragglers* arrive after the request. Once it is answered, the client writes
//! every send without a receipt again. Nothing marks where the stragglers end and their copies begin.

use std::collections::BTreeSet;

use crate::deduplication::fingerprint::Fingerprint;

/// Twice the sends that Go's client queues for a connection. All copies come before this many different sends have.
const WATCHED_SENDS: usize = 512;

/// Between the first and the second housekeeping, the client has had seconds to write what it had queued.
const HOUSEKEEPINGS_LIKELY: u8 = 2;

/// Why a send must not be stored.
#[derive(Clone, Copy, Debug)]
pub enum Objection {
    /// It has the bytes of an earlier send.
    Copy,
    /// It, or the one that was just dropped, has the bytes of the send before that, and may well be a twin.
    Twin,
    /// Only a new connection can tell it from the copies.
    Unclear,
}

/// The latest sends of one attachment.
#[derive(Debug, Default)]
pub struct Stragglers {
    latest: Vec<Fingerprint>,
    /// The chunks whose receipts were held when the attach was answered. They are written again too.
    held: BTreeSet<Fingerprint>,
    /// How many different sends have come since the attach was last repeated.
    count: usize,
    /// The highest sequence ID of the sends that were dropped since the last that was not.
    dropped: Option<u64>,
    /// Whether only one was, and that one had the bytes of the send before it.
    has_dropped_twin: bool,
    /// How many more housekeepings may find stragglers on their way. After that a match is more likely a twin.
    likely_for: u8,
}

impl Stragglers {
    /// The attach has been repeated. Copies that an earlier repetition caused may still come too. It seldom leaves
    /// stragglers if it `is_provoked`, by a broker that has asked an idle producer to.
    pub fn watch_anew(&mut self, is_provoked: bool) {
        (self.count, self.likely_for) = (0, if is_provoked { 0 } else { HOUSEKEEPINGS_LIKELY });
    }

    /// A chunk that may have come before the attach has no receipt yet.
    pub fn watch_held(&mut self, chunk: Fingerprint) {
        self.held.insert(chunk);
    }

    /// Call it at each housekeeping.
    pub fn age(&mut self) {
        self.likely_for = self.likely_for.saturating_sub(1);
    }

    /// Looks at a send, and remembers it unless there is an objection.
    ///
    /// A match may also be a *twin*: a new message with the same bytes. It is dropped all the same, because to close the
    /// connection interrupts other producers' attaches, whose copies would close the next one. The client misses a twin's
    /// receipt when one with a higher ID comes, and reconnects. It would misread any other, so that must not be sent.
    /// But where a copy is unlikely, or the connection is lost anyway, a send that `may_be_twin` is saved.
    pub fn watch(
        &mut self,
        fingerprint: Fingerprint,
        sequence_id: u64,
        may_be_twin: bool,
    ) -> Option<Objection> {
        let is_twin = may_be_twin && self.latest.last() == Some(&fingerprint);
        if is_twin && (self.has_dropped_twin || (self.likely_for == 0 && self.dropped.is_none())) {
            return Some(Objection::Twin);
        }
        if self.latest.contains(&fingerprint) || self.held.contains(&fingerprint) {
            self.has_dropped_twin = is_twin && self.dropped.is_none();
            self.dropped = self.dropped.max(Some(sequence_id));
            return Some(Objection::Copy);
        }
        // The list needs a bound, since a client can keep the watch from ever ending.
        if self.dropped >= Some(sequence_id) || self.latest.len() == 2 * WATCHED_SENDS {
            return Some(if self.has_dropped_twin { Objection::Twin } else { Objection::Unclear });
        }
        // The client writes all its copies before anything new.
        if self.dropped.take().is_some() {
            (self.likely_for, self.has_dropped_twin) = (0, false);
        }
        self.latest.push(fingerprint);
        self.count += 1;
        None
    }

    /// Whether the latest send was dropped, so that its client may still be waiting for a receipt.
    pub fn has_dropped(&self) -> bool {
        self.dropped.is_some()
    }

    /// Whether no more copies can come.
    pub fn are_over(&self) -> bool {
        self.count >= WATCHED_SENDS
    }

    /// What it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + (self.latest.capacity() + 2 * self.held.len()) * size_of::<Fingerprint>()
    }
}
