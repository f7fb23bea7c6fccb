//! Messages that a client passes over, and counts towards its next grant of permits.
//!
//! - Client: Go. Shown in 0.21.
//! - Later releases: kept, as `empty_queue.rs` in the crate `topics` is.
//! - Timers: none.
//! - Bug: `journal/bugs/go-discards-after-a-seek.md`, `journal/bugs/old-go-panicked-at-a-second-reconnection.md`.

use message::{Body, Chunk, Metadata};
use pulsar_wire::{Command, Message, MessageId};
use topics::ClientId;

use crate::port::Clients;

/// A batch of so many empty messages takes 6 KB, which is less than clients allow for any frame's metadata.
const PADDING_BATCH_MAX: u32 = 1000;

/// Sends batches of empty messages that are all marked as acked. They have no id, so no ack of one can do harm.
#[inline(never)]
pub fn pad(client: ClientId, consumer_id: u64, messages: u32, out: &mut impl Clients) {
    let mut empty = Vec::new();
    message::append_to_batch(&[], &mut empty);
    for sent in (0..messages).step_by(PADDING_BATCH_MAX as usize) {
        let size = (messages - sent).min(PADDING_BATCH_MAX);
        let metadata = Metadata { batch_size: Some(size), ..Metadata::default() };
        let body = Body::compose(&metadata, &empty.repeat(size as usize));
        let message =
            Message { consumer_id, message_id: MessageId::NONE, ack_set: vec![0], ..Default::default() };
        out.send(client, &Command::Message(message), Some(&body));
    }
}

/// Sends chunks from the middle of a message that does not exist. Before 0.19, Go's client queues an empty list for a
/// batch that it passes over, and panics if it finds that in its queue at a seek or a reconnection.
#[inline(never)]
pub fn pad_late(client: ClientId, consumer_id: u64, messages: u32, out: &mut impl Clients) {
    if messages == 0 {
        return;
    }
    let chunk = Chunk { uuid: b"ledgerline-padding", index: 1, count: 3 };
    let body = Body::compose(&Metadata { chunk: Some(chunk), ..Metadata::default() }, &[0]);
    let message = Message { consumer_id, message_id: MessageId::NONE, ..Default::default() }.into();
    (0..messages).for_each(|_| out.send(client, &message, Some(&body)));
}
