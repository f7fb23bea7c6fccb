//! What one producer name has sent. What is stored of it must be a gap-free prefix of that, each send once.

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
    stored: Vec<Serial>,
    /// The entries that end a message, each with its highest sequence id.
    ends: Vec<(Ordinal, u64)>,
    /// A broker may call the sequence ids below this used.
    pub used_below: u64,
}

impl Sender {
    /// The send after the last one stored.
    pub fn next(&self) -> Serial {
        self.stored.last().map_or(0, |serial| serial + 1)
    }

    pub fn has_stored(&self, serial: Serial) -> bool {
        self.stored.binary_search(&serial).is_ok()
    }

    pub fn highest_before(&self, end: Ordinal) -> Option<u64> {
        self.ends.iter().filter(|(ordinal, _)| *ordinal < end).map(|&(_, highest)| highest).max()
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
            "{} is stored, but send {next} is missing",
            entry()
        );

        let highest = metadata.sequence_id.max(metadata.highest_sequence_id);
        let is_whole = metadata.chunk.is_none_or(|chunk| chunk.is_last());
        self.used_below = self.used_below.max(highest + 1);
        self.stored.push(serial);
        self.ends.extend(is_whole.then_some((ordinal, highest)));
    }
}
