//! What one producer name has sent. What is stored of it must be a gap-free prefix of that, each message once.

use std::collections::BTreeSet;

use bytes::Bytes;
use ledger::Payload;
use pulsar_wire::Metadata;

use super::ensure;
use super::label::Serial;
use super::topic::Ordinal;

#[derive(Default)]
pub struct Sender {
    /// Each body, after its checksum.
    pub sent: BTreeSet<(u32, Bytes)>,
    /// The client has given up on the sends below this, so they may be missing.
    pub abandoned_below: Serial,
    /// The entries that end a message, each with its highest sequence id.
    stored: Vec<(Ordinal, Serial, u64)>,
    /// The latest entry's message, and the index of the chunk that would follow it.
    next_chunk: Option<(Serial, u32)>,
    /// A broker may call the sequence ids below this used.
    pub used_below: u64,
}

impl Sender {
    /// The message after the last one stored.
    pub fn next(&self) -> Serial {
        self.stored.last().map_or(0, |(_, serial, _)| serial + 1)
    }

    pub fn has_stored(&self, serial: Serial) -> bool {
        self.stored.binary_search_by_key(&serial, |&(_, serial, _)| serial).is_ok()
    }

    pub fn highest_before(&self, end: Ordinal) -> Option<u64> {
        self.stored.iter().filter(|(ordinal, ..)| *ordinal < end).map(|&(.., highest)| highest).max()
    }

    /// `entry` names it in a violation.
    pub fn store(
        &mut self,
        ordinal: Ordinal,
        serial: Serial,
        metadata: &Metadata,
        payload: &Payload,
        entry: impl Fn() -> String,
    ) {
        let next = self.next();
        ensure!(
            self.sent.contains(&(payload.crc, payload.bytes.clone())),
            RightAnswer,
            "{} was never sent",
            entry()
        );
        ensure!(serial >= next, StoredOnce, "{} is stored again", entry());
        ensure!(
            serial <= next.max(self.abandoned_below),
            Order,
            "{} is stored, but message {next} is missing",
            entry()
        );

        // A resend may store the chunks of an unfinished message again, but it may skip none.
        let index = metadata.chunk.map_or(0, |chunk| chunk.index);
        let before = self.next_chunk.replace((serial, index + 1));
        let expected = before.filter(|&(other, _)| other == serial).map_or(0, |(_, index)| index);
        ensure!(index <= expected, Order, "{} is chunk {index}, but {expected} is missing", entry());
        if index < expected {
            probe::reached("client: a chunk of an unfinished message is stored again");
        }

        let highest = metadata.sequence_id.max(metadata.highest_sequence_id);
        let is_whole = metadata.chunk.is_none_or(|chunk| chunk.is_last());
        self.used_below = self.used_below.max(highest + u64::from(is_whole));
        self.stored.extend(is_whole.then_some((ordinal, serial, highest)));
    }
}
