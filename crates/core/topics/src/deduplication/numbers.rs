//! A producer's sequence numbers: what a new producer is told of them, and Pulsar's rule.

use message::{Body, Metadata};
use probe::Bug;

use super::Rule;

/// Numbers from here on count for nothing. Clients keep theirs in a signed integer, and Java's can send no batch
/// once that has overflowed. So a producer is never told a number that leaves it less than 2^48 to count through.
pub const NUMBERS_END: u64 = (1 << 63) - (1 << 48);

/// What an entry's metadata says of its place among its producer's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// One more than its highest number.
    end: u64,
    part: Part,
    /// See [`is_numbered`].
    is_numbered: bool,
}

/// The chunks of a message share one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Whole,
    Chunk,
    LastChunk,
}

/// Whether Pulsar's rule judges and counts a send. One in a transaction may be aborted, and then come again under its number.
/// That holds under either rule, since the policy may be turned on later.
#[inline]
pub(super) fn is_numbered(metadata: &Metadata) -> bool {
    metadata.transaction.is_none() || probe::planted(Bug::NumberTransactionalSends)
}

impl Sequence {
    /// It is read from the metadata and not from the command, so that a replay comes to the same result.
    pub fn of(metadata: &Metadata) -> Self {
        // Java writes -1 for "not a batch".
        let declared = metadata.highest_sequence_id.cast_signed().max(0).cast_unsigned();
        let part = match metadata.chunk {
            None => Part::Whole,
            Some(chunk) if chunk.is_last() => Part::LastChunk,
            Some(_) => Part::Chunk,
        };
        Self {
            end: declared.max(metadata.sequence_id).saturating_add(1),
            part,
            is_numbered: is_numbered(metadata),
        }
    }

    /// The same with the numbers inside a batch, as far as they follow one another. One that is left out may be in
    /// another key's batch, which an application must not skip if it resumes.
    pub fn with_batched(self, metadata: &Metadata, body: &Body) -> Self {
        let numbers = (metadata.message_count() > 1).then(|| body.batched_sequence_ids(metadata));
        let follow = |end: u64, number| end.saturating_add((number == end).into());
        Self { end: numbers.into_iter().flatten().fold(self.end, follow), ..self }
    }
}

/// One more than the highest numbers that a name has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Numbers {
    /// Among the messages that are complete, and in no transaction.
    pub complete_end: u64,
    /// Among all messages, including those that lack their last chunk.
    pub begun_end: u64,
}

impl Numbers {
    /// Counts an entry among those that outlast an attachment. Of a transaction's only chunks are, for the reason in
    /// [`Self::last`], since a name is kept for as long as `begun_end` is ahead.
    pub fn keep(&mut self, sequence: Sequence) {
        if sequence.is_numbered || sequence.part != Part::Whole {
            self.advance(sequence);
        }
    }

    /// Counts an entry.
    pub fn advance(&mut self, sequence: Sequence) {
        if sequence.end > NUMBERS_END {
            return;
        }
        self.begun_end = self.begun_end.max(sequence.end);
        if sequence.part != Part::Chunk && sequence.is_numbered {
            self.complete_end = self.complete_end.max(sequence.end);
        }
    }

    /// Pulsar's rule. A batch with any new number is new. A chunk is never judged by it: other messages may
    /// pass between the chunks of one, and the rest of that would then be dropped.
    pub fn covers(self, sequence: Sequence) -> bool {
        sequence.part == Part::Whole && self.has_completed(sequence)
    }

    /// Whether an entry with this number or a higher one has been counted. A chunk's may be its own message's.
    pub fn has_reached(self, sequence: Sequence) -> bool {
        sequence.end <= self.begun_end
    }

    /// Whether a message with this number or a higher one is complete.
    pub fn has_completed(self, sequence: Sequence) -> bool {
        sequence.end <= self.complete_end_for(sequence)
    }

    /// Whether the entry ends with the highest number so far.
    pub fn ends_with(self, sequence: Sequence) -> bool {
        sequence.end == self.complete_end_for(sequence)
    }

    /// A transaction's send may be the copy or the twin of another transaction's, which only `begun_end` has counted.
    #[inline]
    fn complete_end_for(self, sequence: Sequence) -> u64 {
        if sequence.is_numbered {
            return self.complete_end;
        }
        self.complete_end.max(self.begun_end.saturating_sub((sequence.part != Part::Whole).into()))
    }

    /// What a new producer counts on from, or -1. Under Pulsar's rule an application resumes from here, so an
    /// unfinished message must not count. Otherwise it does: consumers confuse two chunked messages of one number.
    pub fn last(self, rule: Rule) -> i64 {
        let end = match rule {
            Rule::Bytes => self.begun_end,
            Rule::BytesOrNumber => self.complete_end,
        };
        end.cast_signed().wrapping_sub(1)
    }
}
