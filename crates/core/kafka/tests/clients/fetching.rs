use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{ListOffsetsRequest, MetadataRequest};
use message::{Body, Metadata};
use pulsar_wire::{Frame, Producer, SendMessage};

use super::*;

fn offset_at(rig: &mut Rig, caller: &mut Caller, time: i64) -> i64 {
    caller.ask(rig, &kafka::list_offsets(TOPIC, time)).topics[0].partitions[0].offset
}

fn send_with_pulsar(rig: &mut Rig, metadata: Metadata, payload: &[u8]) {
    let client = rig.connect(21);
    rig.send(client, Producer { topic: TOPIC.into(), ..Producer::default() });
    rig.settle(None);
    rig.send(
        client,
        Frame { command: SendMessage::default().into(), body: Some(Body::compose(&metadata, payload)) },
    );
    rig.settle(None);
}

#[test]
fn a_fetch_begins_inside_a_batch_and_takes_whole_entries() {
    let (mut rig, mut caller) = begin();
    for numbers in [0..3, 3..5] {
        caller.ask(&mut rig, &batch(7, numbers));
    }
    let mut offsets = |from, bytes_max| {
        let records = fetched(&mut rig, &mut caller, &kafka::fetch(TOPIC, from, bytes_max));
        records.map(|records| Vec::from_iter(records.into_iter().map(|(offset, _)| offset)))
    };
    assert_eq!(offsets(1, 1), Ok(vec![1, 2]));
    assert_eq!(offsets(3, 1), Ok(vec![3, 4]));
    assert_eq!(offsets(5, 1), Ok(vec![]));
    assert_eq!(offsets(0, 1), Ok(vec![0, 1, 2]));
    assert_eq!(offsets(6, 1), Err(Code::OffsetOutOfRange.code()));
}

#[test]
fn offsets_are_found_by_the_times_of_single_records() {
    let (mut rig, mut caller) = begin();
    for numbers in [0..3, 3..5] {
        caller.ask(&mut rig, &batch(7, numbers));
    }
    let found = [-2, -1, 0, 1_001, 1_004, 1_005].map(|time| offset_at(&mut rig, &mut caller, time));
    assert_eq!(found, [0, 5, 0, 1, 4, -1]);
}

#[test]
fn an_owner_that_can_confirm_nothing_neither_names_an_end_nor_calls_an_offset_out_of_range() {
    let (mut rig, mut caller) = begin();
    caller.ask(&mut rig, &batch(7, 0..1));
    let mut other = Caller::new(&mut rig);
    rig.port.loses_entries = true;
    assert_ne!(
        fetched(&mut rig, &mut caller, &kafka::fetch(TOPIC, 9, 1)),
        Err(Code::OffsetOutOfRange.code())
    );
    other.tell(&mut rig, &kafka::list_offsets(TOPIC, -1));
    assert_eq!(other.hear::<ListOffsetsRequest>(&mut rig).topics[0].partitions[0].offset, -1);
}

#[test]
fn a_consumer_is_led_over_a_gap_at_the_end() {
    let (mut rig, mut caller) = begin();
    send_with_pulsar(&mut rig, Metadata::default(), b"from before the count");
    let end = offset_at(&mut rig, &mut caller, -1);
    let answer =
        caller.ask(&mut rig, &kafka::fetch(TOPIC, 0, 1 << 20)).responses.remove(0).partitions.remove(0);
    let (records, next) = kafka::records_in(answer.records.unwrap());
    assert_eq!((records.len(), next, answer.high_watermark), (1, Some(end), end));
    assert!(end > 1);
}

#[test]
fn a_message_that_cannot_be_unpacked_stops_nobody() {
    let (mut rig, mut caller) = begin();
    offset_at(&mut rig, &mut caller, -1);
    send_with_pulsar(
        &mut rig,
        Metadata { compression: message::LZ4, uncompressed_size: 1 << 20, ..Metadata::default() },
        b"junk",
    );
    caller.ask(&mut rig, &batch(7, 0..1));
    let records = [0, 1].map(|offset| fetched(&mut rig, &mut caller, &kafka::fetch(TOPIC, offset, 1)));
    assert_eq!(records, [Ok(vec![(0, "junk".into())]), Ok(vec![(1, "0".into())])]);
}

#[test]
fn a_client_of_pulsars_cannot_have_a_batch_taken_for_a_resend() {
    let (mut rig, mut caller) = begin();
    offset_at(&mut rig, &mut caller, -1);
    let sent = ::kafka::batches::Incoming::convert(
        &kafka::batch(7, 0, [Bytes::from("forged")]),
        &mut (1 << 20),
        1 << 20,
    );
    let sent = sent.unwrap();
    let series = sent.series("");
    let forged = sent.into_entry("", 0, series, Default::default());
    send_with_pulsar(&mut rig, forged.metadata().unwrap(), forged.payload().unwrap());
    assert_eq!(receipt(caller.ask(&mut rig, &batch(7, 0..1))), (0, 1));
}

#[test]
fn a_topic_is_unknown_only_if_the_catalogue_says_so() {
    let (mut rig, mut caller) = begin();
    let request = kafka::metadata("missing").with_allow_auto_topic_creation(false);
    assert_eq!(caller.ask(&mut rig, &request).topics[0].error_code, Code::UnknownTopicOrPartition.code());
    rig.port.is_catalogue_slow = true;
    caller.tell(&mut rig, &kafka::metadata(TOPIC).with_allow_auto_topic_creation(false));
    assert_eq!(
        caller.hear::<MetadataRequest>(&mut rig).topics[0].error_code,
        Code::LeaderNotAvailable.code()
    );
}
