//! What the judging of a send comes to.

use message::{Body, Metadata};
use probe::Bug;

use super::fingerprint::{Fingerprint, HashKey};
use super::naming::Naming;
use super::numbers::Sequence;
use crate::entries::Offset;

/// What is to become of a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is new, and is to be stored.
    New(Stamp),
    /// It is a resend of the entry at this offset.
    Resend(Offset),
    /// It is a copy of a send of this very attachment, whose receipt answers both.
    Copy,
    /// It may be such a copy, or a new twin. Its producer must be sent away, and will resend only a twin.
    Twin,
    /// Its receipt could be taken for that of a send that was dropped as a copy. Its connection must be closed.
    HangUp,
    /// Its sequence number has been used, and the topic's policy calls that a duplicate.
    UsedNumber,
    /// It carries the name of another subject's producer, to which a takeover would credit its number.
    Impersonation,
    /// Its producer has too many unread receipts, and is paused from this send on. It must be pinged.
    Pause,
    /// It may be a copy or a twin, and its producer is paused to find out. It must be pinged, unless it may resume at once.
    Unclear,
    /// Its producer is paused, and will resend it.
    Ignored,
}

/// What has to be remembered of a send once it is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub(super) fingerprint: Fingerprint,
    /// A forwarded message has its origin's number, which says nothing about the producer that forwards it.
    pub(super) sequence: Option<Sequence>,
}

impl Stamp {
    /// `naming` is that of the sender, if the message is its own.
    pub(super) fn of(metadata: &Metadata, body: &Body, key: HashKey, naming: Option<Naming>) -> Self {
        let fingerprint = match naming {
            _ if probe::planted(Bug::FingerprintOnlyTheNumber) => Fingerprint(metadata.sequence_id),
            Some(Naming::Chosen) if metadata.token.is_some() => key.fingerprint(&body.around_publish_time()),
            Some(Naming::Restamping) => key.fingerprint(&body.around_publish_time()),
            Some(Naming::Chosen | Naming::Generated) | None => key.fingerprint(&[&body.bytes]),
        };
        Self { fingerprint, sequence: naming.map(|_| Sequence::of(metadata)) }
    }
}
