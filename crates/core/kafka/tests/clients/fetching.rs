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

/// A batch of Pulsar's whose values are these.
fn pulsars_batch<'a>(values: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut payload = Vec::new();
    for value in values {
        message::Part { value: Some(value), ..Default::default() }.append_to(&[], &mut payload);
    }
    payload
}

/// Fetches as a client does that goes on just after its last record. Returns each answer's offsets and lengths of values.
fn read_all(rig: &mut Rig, caller: &mut Caller, end: i64) -> Vec<Vec<(i64, usize)>> {
    let (mut next, mut answers) = (0, Vec::new());
    for _ in 0..100 {
        let records = fetched(rig, caller, &kafka::fetch(TOPIC, next, 1)).unwrap();
        let Some(&(last, _)) = records.last() else { continue };
        answers.push(records.iter().map(|(offset, value)| (*offset, value.len())).collect());
        next = last + 1;
        if next == end {
            break;
        }
    }
    answers
}

#[test]
fn a_batch_that_cannot_be_opened_is_one_record_and_stops_nobody() {
    let (mut rig, mut caller) = begin();
    offset_at(&mut rig, &mut caller, -1);
    let packed = Metadata { compression: message::LZ4, uncompressed_size: 1 << 20, ..Metadata::default() };
    for _ in 0..2 {
        send_with_pulsar(&mut rig, Metadata { batch_size: Some(200), ..packed }, &[b'x'; 20_000]);
    }
    caller.ask(&mut rig, &batch(7, 0..1));
    assert_eq!(read_all(&mut rig, &mut caller, 401), [[(0, 20_000)], [(200, 20_000)], [(400, 1)]]);
}

#[test]
fn a_batch_that_is_too_large_for_one_step_comes_whole_in_several_answers() {
    let (mut rig, mut caller) = begin();
    offset_at(&mut rig, &mut caller, -1);
    let value = vec![b'x'; 6 << 20];
    let payload = pulsars_batch([&value[..]; 3]);
    let metadata = Metadata {
        batch_size: Some(3),
        compression: message::LZ4,
        uncompressed_size: payload.len() as u32,
        ..Metadata::default()
    };
    send_with_pulsar(&mut rig, metadata, &lz4_flex::block::compress(&payload));
    assert_eq!(read_all(&mut rig, &mut caller, 3), [0, 1, 2].map(|offset| [(offset, value.len())]));
}

#[test]
fn an_answer_ends_inside_an_entry_and_the_next_goes_on_there() {
    let (mut rig, mut caller) = begin();
    offset_at(&mut rig, &mut caller, -1);
    let payload = pulsars_batch([&[b'x'; 1000][..]; 3000]);
    send_with_pulsar(&mut rig, Metadata { batch_size: Some(3000), ..Metadata::default() }, &payload);
    let answers = read_all(&mut rig, &mut caller, 3000);
    assert_eq!(answers.len(), 3);
    assert_eq!(answers.concat(), Vec::from_iter((0..3000).map(|offset| (offset, 1000))));
}

#[test]
fn a_partition_is_never_answered_without_an_error_and_without_its_end() {
    let (mut rig, mut caller) = begin();
    caller.ask(&mut rig, &batch(7, 0..2));
    caller.ask(&mut rig, &kafka::metadata("others"));
    caller.ask(&mut rig, &kafka::produce("others", kafka::batch(-1, 0, [Bytes::from("other")])));
    let mut both = kafka::fetch(TOPIC, 0, 1 << 20);
    both.topics.extend(kafka::fetch("others", 0, 1 << 20).topics);
    for (is_storage_silent, second) in [(false, (0, 1)), (true, (Code::NotLeaderOrFollower.code(), -1))] {
        // The first reader has its records at hand when the second is opened.
        let mut caller = Caller::new(&mut rig);
        caller.ask(&mut rig, &kafka::fetch(TOPIC, 0, 1 << 20).with_max_wait_ms(0).with_min_bytes(0));
        both.topics[0].partitions[0].fetch_offset = offset_at(&mut rig, &mut caller, -1);
        caller.ask(&mut rig, &batch(-1, 0..1));
        rig.port.loses_entries = is_storage_silent;
        let answer = caller.ask(&mut rig, &both);
        let [first, other] = [0, 1].map(|topic| &answer.responses[topic].partitions[0]);
        assert_eq!(first.high_watermark, both.topics[0].partitions[0].fetch_offset + 1);
        assert_eq!((other.error_code, other.high_watermark), second);
    }
}

#[test]
fn a_gap_gets_a_batch_of_its_own_only_if_no_record_comes_before_it() {
    use bytes::Buf;
    use kafka_protocol::protocol::Decodable;

    let (mut rig, mut caller) = begin();
    send_with_pulsar(&mut rig, Metadata::default(), b"from before the count");
    let end = offset_at(&mut rig, &mut caller, -1);
    let answer = caller.ask(&mut rig, &kafka::fetch(TOPIC, 0, 1 << 20)).responses.remove(0);
    let batches = answer.partitions[0].records.clone().unwrap();
    assert_eq!((&batches[8..]).get_u32() as usize + 12, batches.len());
    // This is how kafka-go asks. It must find the partition's end where it is, and so leave the batch unread.
    assert!(caller.offer(&mut rig, &kafka::frame_in(10, 99, &kafka::fetch(TOPIC, 1, 1 << 20)).unwrap()));
    (0..10).for_each(|_| rig.tick(None));
    let mut frame = caller.next_frame(&mut rig).unwrap().slice(8..);
    let own = kafka_protocol::messages::FetchResponse::decode(&mut frame, 10).unwrap().responses.remove(0);
    let own = &own.partitions[0];
    assert_eq!((own.high_watermark, kafka::records_in(own.records.clone().unwrap()).1), (1, Some(end)));
}

#[test]
fn a_deletion_up_to_the_end_is_not_held_up_by_its_own_reader() {
    let (mut rig, mut producer) = begin();
    producer.ask(&mut rig, &batch(7, 0..2));
    let mut admin = Caller::new(&mut rig);
    admin.tell(&mut rig, &kafka::delete_records(TOPIC, -1));
    producer.tell(&mut rig, &batch(7, 2..3));
    let answer = admin.hear::<kafka_protocol::messages::DeleteRecordsRequest>(&mut rig);
    let own = &answer.topics[0].partitions[0];
    assert_eq!((own.error_code, own.low_watermark), (0, 3));
}

#[test]
fn what_has_expired_since_it_was_read_ahead_is_not_sent() {
    let (mut rig, mut caller) = begin();
    rig.meta.set_retention(
        "public/default",
        Some(records::Retention { ttl_seconds: Some(3), ..Default::default() }),
    );
    caller.ask(&mut rig, &batch(7, 0..1));
    assert_eq!(fetched(&mut rig, &mut caller, &kafka::fetch(TOPIC, 0, 1 << 20)).unwrap().len(), 1);
    caller.ask(&mut rig, &batch(7, 1..2));
    let until = rig.now.time + std::time::Duration::from_secs(20);
    while rig.now.time < until {
        rig.tick(None);
    }
    caller.ask(&mut rig, &batch(7, 2..3));
    assert_eq!(fetched(&mut rig, &mut caller, &kafka::fetch(TOPIC, 1, 1 << 20)), Ok(vec![(2, "2".into())]));
}

#[test]
fn a_record_is_found_by_its_time_however_far_ahead_that_is() {
    let (mut rig, mut caller) = begin();
    let now = rig.now.wall.0 as i64;
    let day = |days: i64| now + days * 86_400_000;
    for days in [0, 40, 0, 5, 400, 0] {
        let mut batch = kafka::batch(-1, 0, [Bytes::from("plan")]).to_vec();
        batch[27..35].copy_from_slice(&day(days).to_be_bytes());
        let checksum = crc32c::crc32c(&batch[21..]);
        batch[17..21].copy_from_slice(&checksum.to_be_bytes());
        caller.ask(&mut rig, &kafka::produce(TOPIC, batch.into()));
        (0..3).for_each(|_| rig.tick(None));
    }
    for _ in 0..3 {
        assert_eq!([0, 1, 41, 401].map(|days| offset_at(&mut rig, &mut caller, day(days))), [0, 1, 4, -1]);
        caller = take_over(&mut rig);
    }
}

#[test]
fn the_first_offset_is_never_told_above_that_of_a_group() {
    let (mut rig, mut caller) = begin();
    caller.ask(&mut rig, &batch(-1, 0..3));
    caller.ask(&mut rig, &kafka::commit("billing", ("", -1), TOPIC, 3));
    (0..4).for_each(|_| rig.tick(None));
    rig.start_cold(true);
    let mut caller = Caller::new(&mut rig);
    let (_, next) = receipt(caller.ask(&mut rig, &batch(-1, 0..1)));
    let deleted = caller.ask(&mut rig, &kafka::delete_records(TOPIC, 3)).topics.remove(0);
    assert!(next > 3 && deleted.partitions[0].low_watermark == next, "{next}, {deleted:?}");
    assert_eq!(offset_at(&mut rig, &mut caller, -2), 3);
    assert_eq!(fetched(&mut rig, &mut caller, &kafka::fetch(TOPIC, 3, 1)), Ok(vec![(next, "0".into())]));
}
