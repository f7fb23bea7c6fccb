//! The story of a run. A first run keeps only a fingerprint; a failed seed runs again with words.
//!
//! The fingerprint guards refactorings, so it covers all that a node says or stores: a changed message ID or saved record
//! must change it even if every packet keeps its time.

use std::fmt::{Arguments, Write};
use std::hash::{Hash, Hasher};

use ledger::Time;
use ledger::protocol;
use rustc_hash::FxHasher;

use crate::network::{Packet, Socket};

/// What tells two runs apart. Of two runs that differ, the half that is equal says where not to look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint {
    /// A hash of when each packet arrived where.
    pub timing: u64,
    /// A hash of every command, message, stored entry and letter between lanes.
    pub contents: u64,
}

pub struct Trace {
    timing: FxHasher,
    contents: FxHasher,
    encoded: Vec<u8>,
    text: Option<String>,
}

impl Trace {
    pub fn new(in_words: bool) -> Self {
        Self {
            timing: FxHasher::default(),
            contents: FxHasher::default(),
            encoded: Vec::new(),
            text: in_words.then(String::new),
        }
    }

    pub fn is_in_words(&self) -> bool {
        self.text.is_some()
    }

    /// Adds a packet that has arrived to the fingerprint.
    pub fn stir(&mut self, now: Time, socket: Socket, packet: &Packet) {
        (now.0, socket).hash(&mut self.timing);
        let encoded = &mut self.encoded;
        encoded.clear();
        match packet {
            Packet::Frame(frame) => pulsar_wire::encode(&frame.command, frame.body.as_ref(), encoded),
            Packet::Mqtt(bytes) | Packet::Kafka(bytes) => encoded.extend_from_slice(bytes),
            // Appends carry every entry that is stored, and those of the state ledger hold the saved records.
            Packet::Request(request) => protocol::encode(request, encoded),
            Packet::Reply(reply) => protocol::encode(reply, encoded),
            Packet::Mail(mail) => mail.encode(encoded),
            // A watch's news has no encoding of ours, and the names in its debug form may change in a refactoring.
            Packet::Open | Packet::Watch | Packet::Changes(_) | Packet::News(_) | Packet::Closed => {}
        }
        encoded.hash(&mut self.contents);
    }

    pub fn note(&mut self, now: Time, line: Arguments<'_>) {
        if let Some(text) = &mut self.text {
            writeln!(text, "{:>3}.{:06} {line}", now.0 / 1_000_000, now.0 % 1_000_000)
                .expect("writing to memory cannot fail");
        }
    }

    pub fn finish(self) -> (Fingerprint, String) {
        let fingerprint = Fingerprint { timing: self.timing.finish(), contents: self.contents.finish() };
        (fingerprint, self.text.unwrap_or_default())
    }
}

/// A debug rendering without its empty fields.
pub fn abridge(full: &str) -> String {
    let mut short = full.to_owned();
    for empty in [": None", ": []", ": false", ": \"\""] {
        while let Some(end) = short.find(empty) {
            let start = short[..end].rfind([',', '{']).unwrap_or(0);
            let opens = short[start..].starts_with('{');
            let trailing = usize::from(opens && short[end + empty.len()..].starts_with(','));
            short.replace_range(start + usize::from(opens)..end + empty.len() + trailing, "");
        }
    }
    short
}

/// Adds a line to the trace of an [`Env`](crate::env::Env).
macro_rules! note {
    ($env:expr, $($line:tt)*) => {
        if $env.trace.is_in_words() {
            $env.trace.note($env.agenda.now(), format_args!($($line)*))
        }
    };
}
pub(crate) use note;

#[cfg(test)]
mod tests {
    use pulsar_wire::{MessageId, SendReceipt};

    use super::*;

    #[test]
    fn a_receipt_with_another_message_id_changes_the_fingerprint() {
        let [right, wrong] = [7, 8].map(|entry| {
            let message_id = MessageId { entry, ..MessageId::NONE };
            let receipt = SendReceipt { message_id, ..Default::default() };
            let mut trace = Trace::new(false);
            trace.stir(Time(1), Socket(0), &Packet::Frame(receipt.into()));
            trace.finish().0
        });
        assert_eq!(right.timing, wrong.timing);
        assert_ne!(right, wrong);
    }
}
