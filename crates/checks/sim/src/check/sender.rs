//! What one run of a producer has sent. What is stored of it must be a gap-free prefix of that, each send once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledger::Payload;
use message::Metadata;

use super::label::Serial;
use super::topic::{Ordinal, Stored};
use super::{Shape, Step, ensure};

#[derive(Default)]
pub struct Sender {
    /// The producer of which it is a run.
    pub producer_id: u64,
    /// Its schema, if it has one.
    pub shape: Option<Shape>,
    /// Each body, after its checksum.
    pub sent: BTreeSet<(u32, Bytes)>,
    /// The client has given up on the sends below this, so they may be missing.
    pub abandoned_below: Serial,
    /// How often the application has published each message again, as a new one with the same bytes.
    pub repeats: BTreeMap<Serial, u32>,
    /// The promise makes an exception for its resends.
    pub may_be_doubled: bool,
    /// Its producer has resent something too long after the original, and this run has stored nothing new since. The
    /// promise then lets all its resends be stored again.
    pub is_resending_late: bool,
    /// Whether its producer has made twins.
    pub has_twins: bool,
    /// Its latest send to be stored, if that followed a twin of its producer's directly.
    pub behind_twin: Option<Serial>,
    /// How often each is stored, and when it was first written.
    stored: BTreeMap<Serial, (u32, u64)>,
}

impl Sender {
    /// When this send was first written, if it is stored.
    pub fn first_millis(&self, serial: Serial) -> Option<u64> {
        self.stored.get(&serial).map(|&(_, millis)| millis)
    }

    /// Whether this send is stored as twins.
    pub fn is_twin(&self, serial: Serial) -> bool {
        self.has_twins && self.is_stored_again(serial)
    }

    pub fn is_stored_again(&self, serial: Serial) -> bool {
        self.stored.get(&serial).is_some_and(|&(times, _)| times > 1)
    }

    /// It was written at the true time `millis`. If it `may_be_twin`, no broker could tell its resend from a new message.
    /// `entry` names it in a violation.
    pub fn store(
        &mut self,
        serial: Serial,
        payload: &Payload,
        millis: u64,
        may_be_twin: bool,
        entry: impl Fn() -> String,
    ) {
        let next = self.stored.last_key_value().map_or(0, |(serial, _)| serial + 1);
        let sent = super::indices::as_sent(message::Body { crc: payload.crc, bytes: payload.bytes.clone() });
        ensure!(self.sent.contains(&(sent.crc, sent.bytes)), RightAnswer, "{} was never sent", entry());
        let (times, _) = self.stored.entry(serial).or_insert((0, millis));
        let is_new = serial + 1 >= next && *times <= self.repeats.get(&serial).copied().unwrap_or(0);
        self.is_resending_late &= *times > 0;
        if !is_new && self.is_resending_late {
            probe::reached("client: a resend comes too late, and is stored again");
        }
        ensure!(
            is_new || self.is_resending_late || may_be_twin || self.may_be_doubled,
            StoredOnce,
            "{} is stored again",
            entry()
        );
        ensure!(
            serial <= next.max(self.abandoned_below),
            Order,
            "{} is stored, but send {next} is missing",
            entry()
        );
        *times += 1;
    }
}

/// The sequence ids that are stored under one producer name.
#[derive(Default)]
pub struct Numbers {
    /// The entries that end a message, each with its highest sequence id.
    ends: Vec<(Ordinal, u64)>,
    /// A broker may call the sequence ids below this used.
    pub used_below: u64,
    /// A true time at which the name was in use.
    pub used_millis: u64,
    /// When brokers were last seen to have forgotten the name, and rightly.
    pub forgotten_at: Step,
}

impl Numbers {
    /// The highest that brokers must know of, in this beginning of the topic's log.
    pub fn highest_in(&self, log: &[Stored]) -> Option<u64> {
        let counts = |ordinal| log.get(ordinal).is_some_and(|it: &Stored| it.written_at > self.forgotten_at);
        self.ends.iter().filter(|(ordinal, _)| counts(*ordinal)).map(|&(_, highest)| highest).max()
    }

    pub fn store(&mut self, ordinal: Ordinal, metadata: &Metadata, millis: u64) {
        self.used_millis = self.used_millis.max(millis);
        let highest = metadata.sequence_id.max(metadata.highest_sequence_id);
        // A producer that counted on from such a number could overflow.
        if highest >= (1 << 63) - (1 << 48) {
            return;
        }
        let is_whole = metadata.chunk.is_none_or(|chunk| chunk.is_last());
        self.used_below = self.used_below.max(highest + 1);
        self.ends.extend(is_whole.then_some((ordinal, highest)));
    }
}
