//! A chunked message is one message, and has its place at its last chunk.
//!
//! A last chunk may be stored only behind all the others, and delivered only right behind all the others. Everything
//! else that is checked of a message is checked of its last chunk. Simulated producers give each message an uncompressed size
//! of its own, which brokers ignore and by which the checker knows it.

use bytes::Bytes;
use message::{Body, Metadata};
use pulsar_wire::{Message, MessageId};

use super::answers::Line;
use super::ids::{entry_of, is_stand_in, position_of};
use super::topic::{Ordinal, Topic};
use super::{Checker, Label, Step, ensure, violated};

/// The chunks that an attachment has been sent of a message whose last one has yet to come.
#[derive(Default)]
pub struct Assembly {
    chunks: Vec<(MessageId, Bytes)>,
    /// When the permit had arrived that let the first go.
    pub permitted_at: Step,
}

pub fn is_early_chunk(metadata: &Metadata) -> bool {
    metadata.chunk.is_some_and(|chunk| !chunk.is_last())
}

/// Whether `other` is the first chunk of another message with the uuid, the number of chunks and the size of this chunk's.
fn begins_lookalike(other: &Metadata, chunk: &Metadata) -> bool {
    other.uncompressed_size != chunk.uncompressed_size
        && other.chunked_bytes == chunk.chunked_bytes
        && other.chunk.zip(chunk.chunk).is_some_and(|(other, own)| {
            other.index == 0 && (other.uuid, other.count) == (own.uuid, own.count)
        })
}

fn parsed(bytes: &Bytes) -> Metadata<'_> {
    Metadata::of_body(bytes).expect("it was composed here")
}

impl Topic {
    /// The chunks of its message that precede this one, if it came next in the log.
    pub fn chunks_before(&self, metadata: &Metadata) -> Option<Vec<Ordinal>> {
        let mut wanted = metadata.chunk.map_or(0, |chunk| chunk.index);
        let mut found = Vec::new();
        for (ordinal, stored) in self.log.iter().enumerate().rev() {
            if wanted == 0 {
                break;
            }
            let other = parsed(&stored.payload.bytes);
            let Some(chunk) = other.chunk.filter(|_| other.uncompressed_size == metadata.uncompressed_size)
            else {
                continue;
            };
            if chunk.is_last() || (chunk.index == 0 && wanted > 1) {
                return None;
            }
            if chunk.index + 1 == wanted {
                wanted = chunk.index;
                found.insert(0, ordinal);
            }
        }
        (wanted == 0).then_some(found)
    }
}

impl Checker {
    /// A producer hears that this chunk is refused, because an earlier one is missing or its message overstates its size.
    pub fn on_chunk_refused(&self, index: usize, body: &Body) {
        let (topic, metadata) = (&self.topics[index], parsed(&body.bytes));
        let own: Vec<_> = topic
            .log
            .iter()
            .filter(|it| parsed(&it.payload.bytes).uncompressed_size == metadata.uncompressed_size)
            .collect();
        let index_of = |bytes| parsed(bytes).chunk.map_or(0, |chunk| chunk.index);
        let is_stored = |index| own.iter().any(|stored| index_of(&stored.payload.bytes) == index);
        let is_late = own.first().is_some_and(|first| {
            let since = first.written_millis;
            topic.patience.runs_out(since, self.wall_millis)
                || (self
                    .chunk_pause
                    .as_ref()
                    .is_some_and(|pause| topic.patience.has_lasted(*pause, since, self.wall_millis)))
        });
        // Nothing tells such a message's chunks from its own, so the later message has taken its place.
        let is_displaced = own.first().is_some_and(|first| {
            let later = topic.log.iter().filter(|it| it.position > first.position);
            later.map(|it| parsed(&it.payload.bytes)).any(|other| begins_lookalike(&other, &metadata))
        });
        let bytes = own.iter().map(|stored| stored.payload.bytes.len()).sum::<usize>() + body.bytes.len();
        ensure!(
            topic.is_forgotten
                || (!is_early_chunk(&metadata) && bytes < metadata.chunked_bytes as usize)
                || self.has_strayed(topic.shard)
                || is_late
                || is_displaced
                || !(0..index_of(&body.bytes)).all(is_stored),
            RightAnswer,
            "{}: {metadata:?} is refused, although the chunks before it are stored",
            topic.name
        );
    }

    /// Only the first chunk of a message needs a permit, but each costs one.
    pub(super) fn on_early_chunk(&mut self, line: Line, message: &Message, body: &Body) {
        let Some(attachment) = self.attachments.get_mut(&(line.socket, message.consumer_id)) else {
            violated!(RightAnswer, "{message:?} is for no consumer")
        };
        let (index, topic) = (attachment.topic, &self.topics[attachment.topic]);
        ensure!(
            Label::of(&body.bytes).is_some_and(|label| label.topic == index),
            RightAnswer,
            "{} delivers another's chunk",
            topic.name
        );
        let place = parsed(&body.bytes).chunk.map_or(0, |chunk| chunk.index) as usize;
        if place == 0 {
            attachment.assembly = Assembly { chunks: Vec::new(), permitted_at: attachment.spend(topic, 1) };
        } else {
            attachment.pay(1);
        }
        let Assembly { chunks, permitted_at } = &mut attachment.assembly;
        ensure!(chunks.len() == place, Order, "{}: {message:?} is a chunk that is out of turn", topic.name);
        chunks.push((message.message_id, body.bytes.clone()));
        let permitted_at = *permitted_at;
        if !topic.is_forgotten && !self.has_strayed(topic.shard) {
            self.check_fresh(line, index, permitted_at, "a permit");
        }
    }
}

impl Assembly {
    /// The entry at `ordinal` is delivered with this `id`, right behind these chunks.
    pub fn check(&self, topic: &Topic, ordinal: Ordinal, id: MessageId) {
        let last = &topic.log[ordinal];
        if parsed(&last.payload.bytes).chunk.is_none() {
            return;
        }
        let is_own = |(&chunk, (given, bytes)): (&Ordinal, &(MessageId, Bytes))| {
            let position = entry_of(given.ledger, given.entry);
            let is_there = |at| topic.find(at).is_some_and(|it| topic.log[it].payload.bytes == bytes);
            let (given_id, own_id) = ((given.ledger, given.entry), (id.ledger, id.entry));
            let leads_to =
                topic.log.partition_point(|it| Some(it.position) < position_of(given.ledger, given.entry));
            let stands_in =
                given_id == own_id || (is_stand_in(*given) && given_id < own_id && leads_to == ordinal);
            topic.log[chunk].payload.bytes == bytes && (stands_in || position.is_some_and(is_there))
        };
        ensure!(
            !last.chunks.is_empty()
                && last.chunks.len() == self.chunks.len()
                && last.chunks.iter().zip(&self.chunks).all(is_own),
            NeverLost,
            "{}: {:?} is delivered without its earlier chunks",
            topic.name,
            last.position
        );
    }
}
