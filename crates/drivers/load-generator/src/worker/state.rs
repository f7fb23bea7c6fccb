//! What a worker keeps for each of its producers and consumers.

use std::collections::VecDeque;

use pulsar_client::Pool;
use pulsar_client::clock::Nanos;
use serde_json::json;
use smallvec::SmallVec;

use crate::args::Workload;
use crate::check::{Id, Settled};

pub struct Producer {
    pub topic: usize,
    /// Among the topic's producers.
    pub number: u32,
    pub name: String,
    pub next_sequence: u64,
    /// The batch that is still gathering.
    pub open: Option<Pending>,
    pub pending: VecDeque<Pending>,
    /// Every lower sequence number has been written to a socket.
    pub written: u64,
    pub attached_at: Nanos,
}

/// Enough to make the entry again.
pub struct Pending {
    pub sequence: u64,
    pub dues: SmallVec<[Nanos; 2]>,
    pub message_bytes: u32,
    /// The topic's highest known id before it was sent.
    pub floor: Option<Id>,
}

/// Where a feed has a topic's messages.
#[derive(Clone, Copy)]
pub struct Place {
    /// Among the worker's topics.
    pub partition: usize,
    /// The number that the topic's first producer has there.
    pub first_producer: u32,
}

/// All the consumers of one subscription, over this thread's topics.
pub struct Group {
    pub pool: Pool,
    pub reading: bool,
    /// Whether the consumers that may hang do so now.
    pub hanging: bool,
    pub ack_requests: u64,
}

#[derive(Default)]
pub struct Consumer {
    pub topic: usize,
    pub subscription: usize,
    pub settled: Settled,
    pub may_hang: bool,
    /// Permits that it has yet to grant.
    pub owed: u32,
    pub unsent_acks: Vec<Id>,
    pub unanswered_acks: VecDeque<SentAck>,
}

pub struct SentAck {
    pub request_id: u64,
    pub at: Nanos,
    pub ids: Vec<Id>,
}

/// Each topic's messages have one of these keys.
pub const KEYS: &[u8] = b"abcdefghijklmnop";

/// A batch is routed whole, and a feed by the source, so with either a producer keeps to one key. A device has one too.
pub fn key_period(workload: &Workload) -> u64 {
    if workload.batch_ms > 0 || workload.feed || workload.has_devices() { 1 } else { KEYS.len() as u64 }
}

/// What producers and consumers bring, if the workload has a schema. It is as large as a vehicle's might be.
pub fn schema(workload: &Workload) -> Option<pulsar_wire::Schema> {
    const AVRO: i32 = 4;
    let fields =
        Vec::from_iter((0..12).map(|index| json!({"name": format!("field{index}"), "type": "string"})));
    let data = json!({"type": "record", "name": "Position", "fields": fields}).to_string().into();
    workload.schema.then(|| pulsar_wire::Schema {
        name: "position".into(),
        data,
        kind: AVRO,
        properties: Vec::new(),
    })
}
