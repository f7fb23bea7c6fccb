//! What a hostile client sends: commands that decode, about the same few topics and ids, in any order.

use message::{Body, Chunk, Metadata};
use pulsar_wire::{
    Ack, AckId, CloseConsumer, CloseProducer, Command, ConsumerStats, Flow, Frame, GetLastMessageId,
    HashRange, KeySharedMeta, Lookup, MessageId, PartitionedMetadata, Producer, Redeliver, Seek, SendMessage,
    Subscribe, Unsubscribe,
};
use rig::Choices;

const NAMES: [&str; 4] = ["p", "q", "p", ""];

pub fn frame(choices: &mut Choices) -> Frame {
    let (id, request_id) = (choices.below(2) as u64, choices.number(4));
    let consumer_id = id;
    match choices.below(40) {
        0..3 => producer(choices, id, request_id).into(),
        3..7 => subscribe(choices, id, request_id).into(),
        7..19 => send(choices, id),
        19..23 => Flow { consumer_id, permits: choices.number(20) as u32 }.into(),
        23..29 => Ack {
            properties: None,
            consumer_id,
            ack_type: choices.one_in(4).into(),
            ids: choices.list(3, ack_id),
            request_id: choices.maybe(2, |_| request_id),
            validation_error: choices.maybe(32, |choices| choices.number(4) as i32),
            txn_id_low: choices.maybe(32, Choices::edge),
            txn_id_high: 0,
        }
        .into(),
        29..31 => {
            let consumer_epoch = choices.maybe(2, |choices| choices.number(4));
            Redeliver { consumer_id, ids: choices.list(2, message_id), consumer_epoch }.into()
        }
        31..33 => {
            let publish_time = choices.maybe(2, |choices| choices.number(100));
            Seek { consumer_id, request_id, message_id: choices.maybe(2, ack_id), publish_time }.into()
        }
        33 => GetLastMessageId { consumer_id, request_id }.into(),
        34 => ConsumerStats { consumer_id, request_id }.into(),
        35 => Unsubscribe { consumer_id, request_id, force: choices.one_in(2) }.into(),
        36 => CloseConsumer { consumer_id, request_id, ..Default::default() }.into(),
        37 => CloseProducer { producer_id: id, request_id, ..Default::default() }.into(),
        _ => match choices.below(5) {
            0 => Lookup { topic: topic(choices), request_id, ..Lookup::default() }.into(),
            1 => PartitionedMetadata { topic: topic(choices), request_id, ..Default::default() }.into(),
            2 => Command::Unsupported { kind: choices.below(70) as u32, request_id: Some(request_id) }.into(),
            _ => Command::Pong.into(),
        },
    }
}

fn topic(choices: &mut Choices) -> String {
    let mut name = choices.pick(&["t", "t", "t", "persistent://public/default/u"]).as_bytes().to_vec();
    if choices.one_in(16) {
        choices.mangle(&mut name);
    }
    String::from_utf8_lossy(&name).into()
}

fn producer(choices: &mut Choices, producer_id: u64, request_id: u64) -> Producer {
    Producer {
        topic: topic(choices),
        producer_id,
        request_id,
        producer_name: Some(NAMES[producer_id as usize].into()).filter(|_| !choices.one_in(8)),
        epoch: choices.number(4),
        user_provided_name: choices.maybe(2, |choices| choices.one_in(2)),
        access_mode: choices.maybe(3, |choices| choices.below(4) as i32).unwrap_or(0),
        topic_epoch: choices.maybe(4, |choices| choices.number(3)),
        initial_subscription: choices.maybe(8, |choices| choices.pick(&NAMES).into()),
        ..Default::default()
    }
}

fn subscribe(choices: &mut Choices, consumer_id: u64, request_id: u64) -> Subscribe {
    let range = |choices: &mut Choices| HashRange {
        start: choices.number(30_000) as i32,
        end: choices.number(65_536) as i32,
    };
    Subscribe {
        topic: topic(choices),
        subscription: choices.pick(&NAMES).into(),
        sub_type: choices.below(4) as i32,
        consumer_id,
        request_id,
        consumer_name: choices.pick(&NAMES).into(),
        priority_level: choices.number(2) as i32,
        durable: choices.maybe(4, |_| false),
        start_message_id: choices.maybe(4, message_id),
        initial_position: choices.number(2) as i32,
        start_rollback_seconds: choices.maybe(8, |choices| choices.number(10)).unwrap_or(0),
        key_shared: choices.maybe(2, |choices| KeySharedMeta {
            mode: choices.number(2) as i32,
            hash_ranges: choices.list(2, range),
            allow_out_of_order: choices.one_in(2),
        }),
        consumer_epoch: choices.maybe(2, |choices| choices.number(4)),
        ..Default::default()
    }
}

/// The command and the metadata mostly agree, since a broker refuses the rest at the door.
fn send(choices: &mut Choices, producer_id: u64) -> Frame {
    let key = [choices.below(4) as u8];
    let sequence_id = choices.number(200);
    let metadata = Metadata {
        producer_name: if choices.one_in(32) { choices.pick(&NAMES) } else { NAMES[producer_id as usize] },
        sequence_id,
        highest_sequence_id: choices
            .maybe(4, |choices| sequence_id.wrapping_add(choices.number(4)))
            .unwrap_or(0),
        publish_time: choices.number(100),
        batch_size: choices.maybe(3, |choices| choices.number(100) as u32),
        partition_key: choices.maybe(2, |_| &key[..]),
        partition_key_is_base64: choices.one_in(8),
        deliver_at: choices.maybe(8, |choices| choices.number(5000) as i64),
        chunk: choices.maybe(8, |choices| Chunk {
            uuid: b"u",
            index: choices.number(3) as u32,
            count: choices.number(4) as u32,
        }),
        ..Default::default()
    };
    let command = SendMessage {
        producer_id,
        sequence_id: choices.maybe(32, Choices::edge).unwrap_or(sequence_id),
        highest_sequence_id: choices.maybe(32, Choices::edge).unwrap_or(metadata.highest_sequence_id),
        num_messages: choices
            .maybe(32, Choices::edge)
            .or(metadata.batch_size.map(u64::from))
            .map(|n| n as i32),
        is_chunk: metadata.chunk.is_some(),
        ..Default::default()
    };
    let mut payload = vec![0; choices.below(200)];
    if let Some(size) = metadata.batch_size.filter(|_| !choices.one_in(32)) {
        let first = std::mem::take(&mut payload);
        message::append_to_batch(&first, &mut payload);
        (1..size.min(100)).for_each(|_| message::append_to_batch(&[], &mut payload));
    }
    let mut body = Body::compose(&metadata, &payload).bytes.to_vec();
    if choices.one_in(32) {
        choices.mangle(&mut body);
    }
    Frame { command: command.into(), body: Some(Body::new(body.into())) }
}

fn message_id(choices: &mut Choices) -> MessageId {
    let batch_index = choices.maybe(4, |choices| choices.number(4) as i32);
    let tag = choices.pick(&[1, 1, 2, 3, 0]) << 36;
    MessageId { batch_index, ..MessageId::new(tag | choices.number(4) as i64, choices.number(8) as i64) }
}

fn ack_id(choices: &mut Choices) -> AckId {
    let MessageId { ledger, entry, batch_index, .. } = message_id(choices);
    let ack_set = choices.maybe(3, |choices| choices.list(3, |choices| choices.number(8) as i64));
    let batch_size = choices.maybe(4, |choices| choices.number(100) as i32);
    AckId { ledger, entry, batch_index, ack_set: ack_set.unwrap_or_default(), batch_size }
}
