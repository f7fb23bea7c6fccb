//! Frames against bytes from Pulsar's own encoder, against themselves, and against hostile input.

use message::*;
use pulsar_wire::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// Captured from Pulsar 4.2.4's Java library.
mod captured {
    pub const SEND: &str =
        "000000250000000808063204080110070e016618d5f50000000d0a0170100718e80732016b48026869";
    pub const DUPLICATE_RECEIPT: &str =
        "000000260000002208073a1e080110071a1608ffffffffffffffffff0110ffffffffffffffffff012009";
    pub const FLOW: &str = "0000000d00000009080b5a05080210e807";
    pub const CLOSE_WITH_HINT: &str =
        "000000230000001f080f7a1b080110ffffffffffffffffff011a0c70756c7361723a2f2f623a31";
    pub const NEW_TRANSACTION: &str = "0000000f0000000b08329203060805100a1800";
}

fn hex(text: &str) -> Vec<u8> {
    (0..text.len()).step_by(2).map(|at| u8::from_str_radix(&text[at..at + 2], 16).unwrap()).collect()
}

fn bytes_of(frame: &Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(&frame.command, frame.body.as_ref(), &mut bytes);
    bytes
}

fn frame_of(bytes: &[u8]) -> Frame {
    let (frame, length) = decode(bytes, DEFAULT_MAX_FRAME).unwrap().unwrap();
    assert_eq!(length, bytes.len());
    frame
}

fn send() -> Frame {
    let metadata = Metadata {
        producer_name: "p",
        sequence_id: 7,
        publish_time: 1000,
        partition_key: Some(b"k"),
        uncompressed_size: 2,
        ..Metadata::default()
    };
    let command = SendMessage { producer_id: 1, sequence_id: 7, ..Default::default() }.into();
    Frame { command, body: Some(Body::compose(&metadata, b"hi")) }
}

fn samples() -> Vec<Frame> {
    let (topic, request_id) = (|| "persistent://a/b/c".to_owned(), 9);
    let message = Message { message_id: MessageId::new(3, 4), ack_set: vec![-1, 5], ..Default::default() };
    let partial = AckId { ack_set: vec![6], batch_size: Some(3), ..AckId::new(3, 4) };
    let key_shared =
        Some(KeySharedMeta { hash_ranges: vec![HashRange { start: 0, end: 9 }], ..Default::default() });
    let schema = Some(Schema { kind: 2, data: "{}".into(), ..Default::default() });
    vec![
        send(),
        Frame { command: message.into(), body: send().body },
        Command::Ping.into(),
        Command::Pong.into(),
        Command::error(request_id, ServerError::ProducerFenced, "why").into(),
        Connect { protocol_version: PROTOCOL_VERSION, auth_data: Some("t".into()), ..Default::default() }
            .into(),
        Lookup {
            topic: topic(),
            request_id,
            authoritative: true,
            listener_name: "inside".into(),
            ..Default::default()
        }
        .into(),
        Producer { topic: topic(), access_mode: AccessMode::Exclusive.into(), schema, ..Default::default() }
            .into(),
        ProducerSuccess { request_id, ready: false, ..Default::default() }.into(),
        Subscribe {
            topic: topic(),
            key_shared,
            start_message_id: Some(MessageId::LATEST),
            ..Default::default()
        }
        .into(),
        Ack { ids: vec![AckId::new(1, 2), partial], request_id: Some(request_id), ..Default::default() }
            .into(),
        Seek { publish_time: Some(5), ..Default::default() }.into(),
        Command::Unsupported { kind: 58, request_id: Some(request_id) }.into(),
        Command::Unsupported { kind: 999, request_id: None }.into(),
    ]
}

#[test]
fn what_pulsar_writes_is_read_and_written_back_the_same() {
    let receipt =
        SendReceipt { producer_id: 1, sequence_id: 7, message_id: MessageId::NONE, highest_sequence_id: 9 };
    let assigned_broker_url = Some("pulsar://b:1".to_owned());
    let close =
        CloseProducer { producer_id: 1, request_id: NO_REQUEST, assigned_broker_url, ..Default::default() };
    for (text, frame) in [
        (captured::DUPLICATE_RECEIPT, Frame::from(receipt)),
        (captured::FLOW, Flow { consumer_id: 2, permits: 1000 }.into()),
        (captured::CLOSE_WITH_HINT, close.into()),
    ] {
        assert_eq!((frame_of(&hex(text)), bytes_of(&frame)), (frame, hex(text)));
    }
    let theirs = frame_of(&hex(captured::SEND));
    assert_eq!((&theirs.command, bytes_of(&theirs)), (&send().command, hex(captured::SEND)));
    assert_eq!(theirs.body.unwrap().metadata(), send().body.unwrap().metadata());
}

#[test]
fn frames_survive_a_round_trip_and_no_prefix_is_taken_for_one() {
    for frame in samples() {
        let bytes = bytes_of(&frame);
        assert_eq!(frame_of(&bytes), frame);
        assert!((0..bytes.len()).all(|length| decode(&bytes[..length], DEFAULT_MAX_FRAME) == Ok(None)));
    }
}

#[test]
fn a_damaged_send_is_reported_and_the_next_frame_is_read() {
    let mut bytes = bytes_of(&send());
    *bytes.last_mut().unwrap() ^= 1;
    encode(&Command::Ping, None, &mut bytes);
    let (frame, length) = decode(&bytes, DEFAULT_MAX_FRAME).unwrap().unwrap();
    assert!(matches!(
        frame,
        Frame { command: Command::DamagedSend(SendMessage { sequence_id: 7, .. }), body: None }
    ));
    assert_eq!(frame_of(&bytes[length..]).command, Command::Ping);
}

#[test]
fn a_damaged_delivery_is_an_error() {
    let mut bytes = bytes_of(&Frame { command: Message::default().into(), body: send().body });
    *bytes.last_mut().unwrap() ^= 1;
    assert_eq!(decode(&bytes, DEFAULT_MAX_FRAME), Err(DecodeError::DamagedDelivery));
}

#[test]
fn a_send_without_a_checksum_is_given_one() {
    let mut bytes = hex(captured::SEND);
    bytes.drain(16..22);
    bytes[3] -= 6;
    assert_eq!(frame_of(&bytes), frame_of(&hex(captured::SEND)));
}

#[test]
fn an_oversized_frame_is_refused_from_its_size_alone() {
    assert_eq!(decode(&101u32.to_be_bytes(), 100), Err(DecodeError::TooLarge { size: 101, limit: 100 }));
    assert_eq!(decode(&100u32.to_be_bytes(), 100), Ok(None));
    assert!(matches!(decode(b"GET / HTTP/1.1", DEFAULT_MAX_FRAME), Err(DecodeError::TooLarge { .. })));
}

#[test]
fn malformed_frames_are_errors() {
    for (what, bytes) in [
        ("empty", hex("00000000")),
        ("command beyond its frame", hex("00000004000000ff")),
        ("no type", hex("0000000400000000")),
        ("no fields", hex("0000000600000002080b")),
        ("fields of another type", hex("0000000800000004080b5200")),
        ("send without a body", bytes_of(&SendMessage::default().into())),
        ("unknown subscription type", bytes_of(&Subscribe { sub_type: 9, ..Default::default() }.into())),
        ("unknown access mode", bytes_of(&Producer { access_mode: 9, ..Default::default() }.into())),
        ("unknown ack type", bytes_of(&Ack { ack_type: 9, ..Default::default() }.into())),
    ] {
        assert!(decode(&bytes, DEFAULT_MAX_FRAME).is_err(), "{what}");
    }
}

#[test]
fn a_new_transaction_is_read_and_the_end_of_one_on_a_partition_is_refused_with_its_own_response_type() {
    let command = frame_of(&hex(captured::NEW_TRANSACTION)).command;
    assert_eq!(command, NewTransaction { request_id: 5, timeout_millis: 10, coordinator: 0 }.into());
    let Command::TransactionResponse(step, refusal) = refuse_unsupported(58, 5) else { panic!() };
    assert_eq!((step as u32, refusal.request_id, refusal.error()), (59, 5, ServerError::NotAllowed));
    assert!(matches!(refuse_unsupported(64, 5), Command::Error(error) if error.request_id == 5));
}

#[test]
fn mutated_frames_never_panic() {
    let (mut rng, samples) = (SmallRng::seed_from_u64(1), Vec::from_iter(samples().iter().map(bytes_of)));
    for _ in 0..200_000 {
        let mut bytes = samples[rng.random_range(0..samples.len())].clone();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = rng.random();
        }
        if let Ok(Some((_, length))) = decode(&bytes, DEFAULT_MAX_FRAME) {
            assert!(length <= bytes.len());
        }
        let tail = &bytes[rng.random_range(0..bytes.len())..];
        _ = Metadata::of_body(tail);
        BatchEntries::new(tail).for_each(drop);
    }
}

#[test]
fn a_messages_path_allocates_only_its_body() {
    let (send, mut out) = (hex(captured::SEND), Vec::with_capacity(1000));
    let (receipt, flow) = (hex(captured::DUPLICATE_RECEIPT), hex(captured::FLOW));
    let mut body_bytes = 0;
    let allocated = allocation_counter::measure(|| {
        let body = frame_of(&send).body.unwrap();
        body_bytes = body.bytes.len() as u64;
        assert_eq!(body.metadata().unwrap().producer_name, "p");
        encode(&Message::default().into(), Some(&body), &mut out);
        encode(&frame_of(&receipt).command, None, &mut out);
        encode(&frame_of(&flow).command, None, &mut out);
    });
    assert_eq!((allocated.count_total, allocated.bytes_total), (1, body_bytes));
    assert!(size_of::<Command>() <= 96);
}

/// The figures are those of the Java client's `TopicList.calculateHash`.
#[test]
fn a_list_of_topics_has_the_hash_that_clients_give_it() {
    assert_eq!(pulsar_wire::topics_hash(&[]), "00000000");
    assert_eq!(
        pulsar_wire::topics_hash(&["persistent://a/b/c".into(), "persistent://a/b/d".into()]),
        "95fd3214"
    );
}

#[test]
fn a_head_and_its_body_make_the_whole_frame() {
    for frame in samples() {
        let Some(body) = &frame.body else { continue };
        let mut bytes = vec![7];
        pulsar_wire::encode_head(&frame.command, body, &mut bytes);
        assert_eq!([&bytes[1..], &body.bytes].concat(), bytes_of(&frame));
    }
}
