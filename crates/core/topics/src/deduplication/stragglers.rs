//! The sends that follow a repeated attach, each of which its client may write twice.
//!
//! Go's client writes its requests and its sends from two queues, so an attach can overtake sends. If it attaches a
//! producer that is attached already, those *stragglers* arrive after the request. Once it is answered, the client writes
//! every send without a receipt again. Nothing marks where the stragglers end and their copies begin.

use super::fingerprint::Fingerprint;

/// Twice the sends that Go's client queues for a connection. All copies come before this many different sends have.
const WATCHED_SENDS: usize = 512;

/// Why a send must not be stored.
#[derive(Clone, Copy, Debug)]
pub enum Objection {
    /// It has the bytes of an earlier send.
    Copy,
    /// It has the bytes of the send before it, and is more likely a twin than a copy.
    Twin,
    /// Only a new connection can tell it from the copies.
    Unclear,
}

/// The latest sends of one attachment.
#[derive(Debug, Default)]
pub struct Stragglers {
    latest: Vec<Fingerprint>,
    /// How many different sends have come since the attach was last repeated.
    count: usize,
    /// The highest sequence ID of the sends that were dropped since the last that was not.
    dropped: Option<u64>,
    /// Whether the attach was repeated only because the broker asked an idle producer to. That seldom leaves stragglers.
    is_provoked: bool,
}

impl Stragglers {
    /// The attach has been repeated. Copies that an earlier repetition caused may still come too.
    pub fn watch_anew(&mut self, is_provoked: bool) {
        (self.count, self.is_provoked) = (0, is_provoked);
    }

    /// Looks at a send, and remembers it unless there is an objection.
    ///
    /// A match may also be a *twin*: a new message with the same bytes. It is dropped all the same, because to close the
    /// connection interrupts other producers' attaches, whose copies would close the next one. The client misses a twin's
    /// receipt when one with a higher ID comes, and reconnects. It would misread any other, so that must not be sent.
    pub fn watch(&mut self, fingerprint: Fingerprint, sequence_id: u64) -> Option<Objection> {
        if self.is_provoked && self.dropped.is_none() && self.latest.last() == Some(&fingerprint) {
            return Some(Objection::Twin);
        }
        if self.latest.contains(&fingerprint) {
            self.dropped = self.dropped.max(Some(sequence_id));
            return Some(Objection::Copy);
        }
        // The list needs a bound, since a client can keep the watch from ever ending.
        if self.dropped >= Some(sequence_id) || self.latest.len() == 2 * WATCHED_SENDS {
            return Some(Objection::Unclear);
        }
        self.dropped = None;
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
        size_of::<Self>() + self.latest.capacity() * size_of::<Fingerprint>()
    }
}
