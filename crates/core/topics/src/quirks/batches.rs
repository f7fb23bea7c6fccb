//! Clients disagree on how the messages of a batch are acked, and paid for with permits.
//!
//! - Client: pulsar-rs acks by index, and Go and C++ count acked messages. Shown in pulsar-rs 6.9 and Go 0.21.
//! - Later releases: kept. A wrong count of permits changes only how much is sent ahead, and an index is heeded only if it is named.
//! - Timers: none.
//! - Bug: `journal/bugs/pulsar-rs-acked-a-whole-batch.md`, `journal/bugs/go-granted-permits-for-acked-messages.md`.

use crate::api::{Ack, BatchIndex, ClientQuirks};

/// How many permits the client gives back for an entry of so many `messages`, of which some are `unacked`.
#[inline]
pub fn permits_for(client_quirks: &ClientQuirks, messages: u32, unacked: u32) -> u32 {
    if client_quirks.counts_acked_messages { messages } else { unacked }
}

/// The size that a delivery must name, if the client is to repeat it in its acks.
#[inline]
pub fn size_to_name(client_quirks: &ClientQuirks, messages: u32) -> Option<u32> {
    (messages > 1 && client_quirks.acks_by_index).then_some(messages)
}

/// The message that an ack names, unless it means the whole entry, as most clients do even if they name an index.
#[inline]
pub fn index_meant(client_quirks: &ClientQuirks, ack: &Ack) -> Option<BatchIndex> {
    ack.index.filter(|index| client_quirks.acks_by_index && index.acked(ack.is_cumulative) != (0..index.size))
}
