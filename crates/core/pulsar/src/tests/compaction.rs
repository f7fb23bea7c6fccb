//! A compacted topic: what its table holds, who reads which, and what becomes of its shelf.

use std::collections::BTreeMap;

use ledger::LedgerId;
use ledger::log::LogEvent;
use message::{Batched, Body, Chunk, Metadata, append_keyed_to_batch};
use pulsar_wire::{
    CloseConsumer, Command, Connect, Flow, Frame, GetLastMessageId, MessageId, Seek, SendMessage,
    ServerError, SubType, Subscribe,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use records::{Caps, Retention};
use topics::ClientId;
use topics::admin::{Outcome, Verb};
use topics::transactions::Ending;

use super::operator::run;
use super::rig::*;
use super::transactions::ack_in;

const SHELF: LedgerId = LedgerId(2);
const SECOND_SHELF: LedgerId = LedgerId(3);
pub(super) const AT_ONCE: Retention = Retention { age_seconds: Some(0), ..Retention::ALL_LIFTED };
const NOTHING: [&str; 0] = [];

pub(super) fn publish(rig: &mut Rig, metadata: Metadata, payload: &[u8]) -> MessageId {
    rig.tick(1);
    rig.produce(FILLER, producer("depot"));
    let sequence_id = rig.now.wall.0;
    let metadata = Metadata { producer_name: "depot", sequence_id, publish_time: rig.now.wall.0, ..metadata };
    let command = SendMessage { sequence_id, ..SendMessage::default() }.into();
    rig.tell(FILLER, Frame { command, body: Some(Body::compose(&metadata, payload)) });
    rig.settle();
    rig.receipts(FILLER)[0]
}

/// Each word is an entry: a message such as `a1`, whose first letter is its key, or a batch such as `a1,b2`.
pub(super) fn write(rig: &mut Rig, entries: &str) -> Vec<MessageId> {
    let send = |entry: &str| {
        let messages: Vec<_> = entry.split(',').map(|message| message.as_bytes().split_at(1)).collect();
        if let [(key, value)] = messages[..] {
            return publish(rig, Metadata { partition_key: Some(key), ..Metadata::default() }, value);
        }
        let mut batch = Vec::new();
        messages.iter().for_each(|(key, value)| append_keyed_to_batch(key, value, &mut batch));
        publish(rig, Metadata { batch_size: Some(messages.len() as u32), ..Metadata::default() }, &batch)
    };
    entries.split(' ').map(send).collect()
}

/// What a client has been sent and would hand over, each with its id.
pub(super) fn deliveries(rig: &mut Rig, client: ClientId) -> Vec<(String, MessageId)> {
    let text =
        |key: Option<&[u8]>, value: &[u8]| String::from_utf8([key.unwrap_or(b"?"), value].concat()).unwrap();
    let mut all = Vec::new();
    for Frame { command, body } in rig.frames(client) {
        let (Command::Message(message), Some(body)) = (command, body) else { continue };
        let (metadata, payload, id) = (body.metadata().unwrap(), body.payload().unwrap(), message.message_id);
        let Some(size) = metadata.batch_size else {
            all.push((text(metadata.partition_key, payload), id));
            continue;
        };
        for (index, each) in (0..).zip(Batched::all_of(payload, size as usize).unwrap()) {
            if message.ack_set.first().is_none_or(|unacked| unacked >> index & 1 == 1) {
                all.push((text(each.key, each.value), MessageId { batch_index: Some(index), ..id }));
            }
        }
    }
    all
}

pub(super) fn seen(rig: &mut Rig, client: ClientId) -> Vec<String> {
    deliveries(rig, client).into_iter().map(|(text, _)| text).collect()
}

pub(super) fn compacted(request: Subscribe) -> Subscribe {
    Subscribe { read_compacted: true, ..request }
}

pub(super) fn read(rig: &mut Rig, request: Subscribe) -> Vec<String> {
    rig.consume(C, request, 1_000);
    let all = seen(rig, C);
    rig.ask(C, CloseConsumer::default());
    all
}

pub(super) fn view(rig: &mut Rig) -> Vec<String> {
    read(rig, Subscribe { subscription: "view".into(), ..compacted(reader(MessageId::EARLIEST)) })
}

/// How many are stored on all the topic's shelves.
fn blocks(rig: &Rig) -> usize {
    (SHELF.0..SHELF.0 + 20).map(|shelf| rig.log.entries(LedgerId(shelf)).count()).sum()
}

fn finish_passes(rig: &mut Rig) {
    for _ in 0..1_000 {
        if rig.inspect().compaction.is_some_and(|report| !report.is_running) {
            return rig.wait(100);
        }
        rig.wait(1);
    }
    panic!("the compaction does not end");
}

pub(super) fn compact(rig: &mut Rig) {
    assert_eq!(run(rig, Verb::Compact), Outcome::Done);
    finish_passes(rig);
}

pub(super) fn retain(rig: &mut Rig, retention: Retention) {
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.roll();
    (0..3).for_each(|_| rig.wait(5_000));
    rig.name_bytes();
}

pub(super) fn last_id(rig: &mut Rig, client: ClientId) -> MessageId {
    match &rig.ask(client, GetLastMessageId::default())[..] {
        [Command::GetLastMessageIdResponse(answer)] => answer.last_message_id,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_parked_truck_keeps_its_position_and_its_id() {
    let mut rig = Rig::new();
    let ids = write(&mut rig, "p1 a1,b1,c1,d1 a2 d");
    compact(&mut rig);
    assert_eq!(read(&mut rig, reader(MessageId::EARLIEST)).len(), 7, "others notice nothing");
    retain(&mut rig, Retention { ttl_seconds: Some(1), ..AT_ONCE });
    rig.wait(365 * 24 * 3_600_000);
    rig.crash();
    assert_eq!((rig.log.entries(LEDGER).count(), read(&mut rig, reader(MessageId::EARLIEST)).len()), (0, 0));

    rig.consume(A, compacted(subscribe(SubType::Exclusive)), 0);
    rig.wait(10_000);
    rig.flow(A, 100);
    let in_batch = |index| MessageId { batch_index: Some(index), ..ids[1] };
    let expected = [("p1", ids[0]), ("b1", in_batch(1)), ("c1", in_batch(2)), ("a2", ids[2])];
    assert_eq!(deliveries(&mut rig, A), expected.map(|(text, id)| (text.to_owned(), id)));
    assert_eq!(last_id(&mut rig, A), ids[2]);
    assert!(is_receipt(&rig.ask(A, ack(&[ids[0], ids[2]]))));
    rig.crash();
    assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), ["b1", "c1"]);
}

#[test]
fn a_key_in_base64_is_not_its_namesake_and_only_a_null_of_kafkas_deletes() {
    let mut rig = Rig::new();
    rig.shared.level = ledger::Level::TWO;
    rig.produce(FILLER, producer("depot"));
    let quirks = topics::ClientQuirks { goes_by_index: true, ..Default::default() };
    rig.shared.connections.on_connected(A, "", quirks);
    rig.produce(A, producer("kafka"));
    let mut batch = Vec::new();
    let messages =
        [("/wAB", true, Some("1")), ("/wAB", false, Some("2")), ("e", false, Some("")), ("n", false, None)];
    for (key, is_key_base64, value) in messages {
        let (key, value) = (Some(key.as_bytes()), value.map(str::as_bytes));
        message::Part { key, is_key_base64, value, ..Default::default() }.append_to(&[], &mut batch);
    }
    let series = message::Series::default().to_bytes();
    let metadata = Metadata {
        producer_name: "kafka",
        batch_size: Some(4),
        series_bytes: Some(&series),
        ..Metadata::default()
    };
    rig.tell(
        A,
        Frame { command: SendMessage::default().into(), body: Some(Body::compose(&metadata, &batch)) },
    );
    rig.settle();
    compact(&mut rig);
    assert_eq!(view(&mut rig), ["/wAB1", "/wAB2", "e"]);
}

#[test]
fn a_table_whose_keys_are_all_deleted_has_no_last_message() {
    let mut rig = Rig::new();
    write(&mut rig, "a1,b1 a,b");
    publish(&mut rig, Metadata::default(), b"without a key");
    compact(&mut rig);
    rig.consume(A, compacted(reader(MessageId::EARLIEST)), 100);
    assert_eq!((seen(&mut rig, A).len(), last_id(&mut rig, A).entry), (0, -1));
    let ids = write(&mut rig, "c1");
    assert_eq!((seen(&mut rig, A), last_id(&mut rig, A)), (vec!["c1".to_owned()], ids[0]));
}

#[test]
fn a_paused_reader_keeps_its_table_and_meets_every_deletion() {
    let mut rig = Rig::new();
    let ids = write(&mut rig, "a0 a1 b1 c1");
    compact(&mut rig);
    rig.consume(A, compacted(reader(MessageId::EARLIEST)), 1);
    assert_eq!(seen(&mut rig, A), ["a1"]);
    rig.roll();
    let later = write(&mut rig, "a b2");
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    rig.crash();
    rig.wait(5_000);
    assert_eq!(view(&mut rig), ["c1", "b2"]);
    rig.consume(A, compacted(reader(ids[1])), 100);
    assert_eq!(seen(&mut rig, A), ["a1", "b1", "c1", "a", "b2"]);

    assert_eq!(blocks(&rig), 2);
    rig.ask(A, ack(&later));
    retain(&mut rig, AT_ONCE);
    assert_eq!([rig.log.entries(LEDGER).count(), blocks(&rig)], [0, 1]);
}

#[test]
fn a_reader_that_a_limit_overtakes_misses_no_value() {
    let mut rig = Rig::new();
    write(&mut rig, "a1 b1 c1");
    rig.consume(A, compacted(reader(MessageId::EARLIEST)), 1);
    write(&mut rig, "b2 d1");
    compact(&mut rig);
    retain(&mut rig, Retention { ttl_seconds: Some(1), ..AT_ONCE });
    assert_eq!(rig.log.entries(LEDGER).count(), 0);
    rig.flow(A, 100);
    assert_eq!(seen(&mut rig, A), ["a1", "c1", "b2", "d1"]);
}

#[test]
fn a_subscription_takes_a_newer_table_only_if_it_has_been_told_nothing() {
    for (asks, permits, expected) in
        [(false, 0, &["a2"][..]), (true, 0, &["a1", "a2"]), (false, 1, &["a1", "a2"])]
    {
        let mut rig = Rig::new();
        write(&mut rig, "a1");
        rig.consume(A, compacted(subscribe(SubType::Exclusive)), permits);
        asks.then(|| last_id(&mut rig, A));
        rig.ask(A, CloseConsumer::default());
        write(&mut rig, "a2");
        compact(&mut rig);
        rig.crash();
        assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), expected);
    }
}

#[test]
fn a_start_or_a_seek_may_lie_in_the_table() {
    let mut rig = Rig::tuned(|tuning| tuning.read_bytes = 150);
    let (mut ids, mut times) = (Vec::new(), Vec::new());
    for entry in ["a1", "b1", "c1", "d1", "b2", "e1"] {
        ids.extend(write(&mut rig, entry));
        times.push(rig.now.wall.0);
        rig.roll();
    }
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    write(&mut rig, "f1");
    let all = ["a1", "c1", "d1", "b2", "e1", "f1"];
    for (written, first) in [0, 1, 1, 2, 3, 4].into_iter().enumerate() {
        assert_eq!(read(&mut rig, compacted(reader(ids[written]))), all[first..]);
        let to_id = pulsar_wire::AckId::new(ids[written].ledger, ids[written].entry);
        let to_time = Seek { publish_time: Some(times[written]), ..Seek::default() };
        for seek in [Seek { message_id: Some(to_id), ..Seek::default() }, to_time] {
            rig.consume(A, compacted(subscribe(SubType::Exclusive)), 0);
            rig.ask(A, seek);
            rig.crash();
            assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), all[first..]);
        }
    }
}

#[test]
fn a_threshold_begins_a_pass_and_holds_retention_until_then() {
    let mut rig = Rig::new();
    write(&mut rig, "a1 a2");
    let policy = Retention { caps: Caps { compaction_threshold: Some(100), ..Caps::UNSET }, ..AT_ONCE };
    retain(&mut rig, policy);
    assert_eq!((rig.inspect().compaction, rig.log.entries(LEDGER).count()), (None, 2));
    write(&mut rig, "b1 b2 b3");
    retain(&mut rig, policy);
    assert_eq!(rig.log.entries(LEDGER).count(), 0);
    assert_eq!(view(&mut rig), ["a2", "b3"]);
}

#[test]
fn more_keys_than_a_pass_has_room_for_take_several_and_outlive_their_owner() {
    let mut rig = Rig::tuned(|tuning| (tuning.compaction_keys_max, tuning.load_steps_per_turn) = (2, 16));
    write(&mut rig, "a1 b1 c1 d1 a2 e1 b f1");
    assert_eq!(run(&mut rig, Verb::Compact), Outcome::Done);
    (0..12).for_each(|_| rig.wait(1));
    assert!(rig.inspect().compaction.unwrap().is_running);
    rig.crash();
    finish_passes(&mut rig);
    assert!(rig.shared.stats().compactions >= 4);
    assert_eq!(view(&mut rig), ["c1", "d1", "a2", "e1", "f1"]);
}

#[test]
fn a_takeover_reads_nothing_of_a_table() {
    let mut rig = Rig::new();
    write(&mut rig, "a1 b1");
    compact(&mut rig);
    rig.claim(|_| false);
    while !rig.topics.is_ready() {
        assert!(rig.log.reads.values().all(|(span, _)| span.ledger != SHELF));
        assert!(rig.answer_one() || rig.load_some());
    }
}

#[test]
fn a_chunked_message_is_kept_whole_although_a_horizon_falls_inside_it() {
    let mut rig = Rig::new();
    let chunk = |rig: &mut Rig, index: u32| {
        let chunk = Some(Chunk { uuid: b"photo", index, count: 3 });
        publish(
            rig,
            Metadata { chunk, partition_key: Some(b"p"), ..Metadata::default() },
            index.to_string().as_bytes(),
        )
    };
    write(&mut rig, "pold");
    for index in 0..3 {
        chunk(&mut rig, index);
        write(&mut rig, &format!("a{index}"));
        compact(&mut rig);
        retain(&mut rig, AT_ONCE);
    }
    assert_eq!(
        (view(&mut rig), rig.log.entries(LEDGER).count()),
        (["p0", "p1", "p2", "a2"].map(String::from).into(), 0)
    );
    write(&mut rig, "p");
    compact(&mut rig);
    assert_eq!(view(&mut rig), ["a2"]);
}

#[test]
fn the_first_table_has_a_message_whose_first_chunk_lies_before_the_topics_start() {
    let mut rig = Rig::new();
    let chunk = |rig: &mut Rig, index: u32| {
        let chunk = Some(Chunk { uuid: b"photo", index, count: 2 });
        publish(rig, Metadata { chunk, partition_key: Some(b"p"), ..Metadata::default() }, b"x");
    };
    chunk(&mut rig, 0);
    rig.roll();
    rig.wait(120_000);
    write(&mut rig, "a1");
    chunk(&mut rig, 1);
    write(&mut rig, "b1");
    let by_age = Retention { age_seconds: Some(100), ..Retention::ALL_LIFTED };
    rig.shared.policies.set_retention("public/default".into(), Some(by_age));
    rig.wait(6_000);
    compact(&mut rig);
    assert_eq!(view(&mut rig), ["a1", "px", "px", "b1"]);
}

#[test]
fn a_client_that_cannot_hide_placeholders_gets_the_log_or_a_refusal() {
    let mut rig = Rig::new();
    write(&mut rig, "a1,b1 a2");
    compact(&mut rig);
    rig.greet(
        C,
        &Connect { client_version: "pulsar-rs-v6.9.1".into(), protocol_version: 12, ..Connect::default() },
    );
    assert_eq!(view(&mut rig), ["a1", "b1", "a2"]);
    rig.wait(200_000);
    retain(&mut rig, AT_ONCE);
    assert_eq!(error_in(&rig.ask(C, compacted(reader(MessageId::EARLIEST)))), Some(ServerError::NotAllowed));
}

#[test]
fn a_consumer_that_has_not_asked_for_compaction_gets_no_table() {
    let mut rig = Rig::new();
    let rows = write(&mut rig, "a1 b1");
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    write(&mut rig, "c1");
    rig.consume(A, compacted(subscribe(SubType::Failover)), 1);
    assert_eq!(seen(&mut rig, A), ["a1"]);
    assert_eq!(error_in(&rig.ask(B, subscribe(SubType::Failover))), Some(ServerError::ConsumerBusy));
    rig.disconnect(A);
    assert_eq!(error_in(&rig.ask(B, subscribe(SubType::Failover))), Some(ServerError::NotAllowed));
    rig.consume(A, compacted(subscribe(SubType::Failover)), 10);
    assert_eq!(seen(&mut rig, A), ["a1", "b1", "c1"]);
    rig.ask(A, ack(&rows));
    rig.disconnect(A);
    assert_eq!(read(&mut rig, subscribe(SubType::Failover)), ["c1"]);
    rig.crash();
}

#[test]
fn a_merge_keeps_the_table_and_a_pass_reads_merged_entries() {
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
    let mut ids = write(&mut rig, "a1 b1");
    compact(&mut rig);
    for entry in ["c1", "a2", "d1", "e1", "f1"] {
        rig.roll();
        ids.extend(write(&mut rig, entry));
        rig.wait(1_000);
    }
    rig.log.begin_merge(0..4, rig.now.wall);
    rig.report(Some(LogEvent::MergeBegun));
    let merged = rig.log.finish_merge();
    assert!(rig.report(merged));
    rig.crash();
    assert_eq!(view(&mut rig), ["a1", "b1", "c1", "a2", "d1", "e1", "f1"]);
    rig.crash();
    compact(&mut rig);
    rig.crash();
    rig.consume(A, compacted(subscribe(SubType::Exclusive)), 100);
    assert!(deliveries(&mut rig, A).into_iter().map(|(_, id)| id).eq(ids[1..].iter().copied()));
    assert_eq!(last_id(&mut rig, A), ids[6]);
    assert!(is_receipt(&rig.ask(A, ack(&ids[1..]))));
    assert_eq!(rig.inspect().subscriptions[0].backlog, 0);
}

#[test]
fn a_deleted_topic_takes_its_table_with_it() {
    let mut rig = Rig::tuned(|tuning| tuning.load_steps_per_turn = 16);
    for _ in 0..3 {
        write(&mut rig, "a1 b1");
        compact(&mut rig);
        write(&mut rig, "c1 d1 e1");
        run(&mut rig, Verb::Compact);
        assert!(rig.inspect().compaction.unwrap().is_running);
        assert_eq!(run(&mut rig, Verb::Delete), Outcome::Done);
        (0..4).for_each(|_| retain(&mut rig, Retention::default()));
        assert!((1..8).all(|ledger| rig.log.entries(LedgerId(ledger)).count() == 0));
        rig.crash();
        assert_eq!(view(&mut rig), NOTHING);
    }
}

/// With either planted bug the successor refuses to open the shard, which the simulator would count only as a stall.
#[test]
fn an_owner_may_die_at_any_step_of_a_pass() {
    let die_after = |steps: usize, survivor: LedgerId| {
        let mut rig = Rig::new();
        write(&mut rig, "a1 b1 c1");
        compact(&mut rig);
        rig.roll();
        write(&mut rig, "a2 b");
        let request =
            topics::admin::Request { topic: records::TopicName::parse(TOPIC).unwrap(), verb: Verb::Compact };
        rig.with(|topics, cx| topics.administer(topics::admin::RequestId(0), request, cx));
        for _ in 0..steps {
            _ = rig.confirm_one() || rig.answer_one();
            rig.tick(5_000);
        }
        rig.take_over(|ledger| ledger == survivor);
        rig.shared.outcomes.clear();
        compact(&mut rig);
        assert_eq!(view(&mut rig), ["c1", "a2"]);
    };
    let die_anywhere = || {
        (0..20).for_each(|steps| {
            [LedgerId::STATE, SHELF, SECOND_SHELF].into_iter().for_each(|ledger| die_after(steps, ledger))
        })
    };
    die_anywhere();
    for bug in [probe::Bug::TableBeforeBlocks, probe::Bug::EarlyTableTrim] {
        probe::plant(Some(bug));
        assert!(std::panic::catch_unwind(die_anywhere).is_err(), "{bug} escaped");
    }
    probe::plant(None);
}

#[test]
fn a_row_that_is_never_acked_holds_up_no_retention_and_goes_once_its_replacement_is_acked() {
    let mut rig = Rig::new();
    write(&mut rig, "a1,b1,c1 a2");
    compact(&mut rig);
    rig.consume(A, compacted(subscribe(SubType::Exclusive)), 100);
    let mut acked = vec![deliveries(&mut rig, A)[2].1];
    rig.roll();
    acked.extend(write(&mut rig, "b"));
    rig.ask(A, ack(&acked));
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    assert_eq!([rig.log.entries(LEDGER).count(), blocks(&rig)], [0, 1]);
    rig.crash();
    assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), ["c1"]);
}

#[test]
fn a_reader_whose_last_message_retention_has_taken_goes_on_in_the_log() {
    let mut rig = Rig::new();
    rig.consume(A, compacted(reader(MessageId::EARLIEST)), 2);
    let ids = write(&mut rig, "a1 b1 a c1");
    assert_eq!(seen(&mut rig, A), ["a1", "b1"]);
    rig.ask(A, ack(&ids[..2]));
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    rig.disconnect(A);
    rig.consume(A, compacted(reader(ids[1])), 100);
    assert_eq!(seen(&mut rig, A), ["a", "c1"]);
}

/// Its table view takes a stack frame for each message that is queued, and the process dies of a few thousand.
#[test]
fn the_client_for_cpp_pays_for_placeholders_since_it_grants_permits_for_them() {
    let mut rig = Rig::new();
    write(&mut rig, "a1,a2,a3 b1,b2,b3");
    compact(&mut rig);
    rig.greet(
        A,
        &Connect { client_version: "Pulsar-CPP-v3.7.1".into(), protocol_version: 20, ..Connect::default() },
    );
    rig.consume(A, compacted(reader(MessageId::EARLIEST)), 3);
    assert_eq!(seen(&mut rig, A), ["a3"]);
}

/// A cursor that reads compacted may lie before its chain's start, which nothing else expects.
#[test]
fn no_mix_of_requests_breaks_an_invariant_or_the_table() {
    for seed in 0..600 {
        let dice = &mut SmallRng::seed_from_u64(seed);
        let mut rig = Rig::tuned(|tuning| {
            tuning.snapshot_gap_bytes = 0;
            tuning.read_bytes = *[100, 100_000].choose(dice).unwrap();
            tuning.compaction_keys_max = *[3, 100].choose(dice).unwrap();
        });
        for client in [A, B] {
            let versions =
                ["", "Pulsar-Java-v4.0.7", "Pulsar Go v0.21.0", "Pulsar-CPP-v3.7.1", "pulsar-rs-v6.9.1"];
            let client_version = versions.choose(dice).unwrap().to_string();
            rig.greet(client, &Connect { client_version, protocol_version: 21, ..Connect::default() });
        }
        let caps = Caps { compaction_threshold: Some(dice.random_range(1..200)), ..Caps::UNSET };
        let policy = Retention {
            age_seconds: *[Some(0), Some(60)].choose(dice).unwrap(),
            ttl_seconds: dice.random_bool(0.5).then_some(3),
            caps,
            backlog_bytes: (seed >= 300).then_some(1),
            backlog_policy: records::BacklogPolicy::Skip,
            ..AT_ONCE
        };
        rig.shared.policies.set_retention("public/default".into(), Some(policy));
        let (mut ids, mut history) = (vec![MessageId::EARLIEST, MessageId::LATEST], Vec::new());
        for step in 0..150 {
            if seed >= 300 && step % 50 == 20 {
                let (start, properties) = (topics::MessageId::EARLIEST, BTreeMap::new());
                tell_owner(&mut rig, Verb::Unsubscribe { name: "billing".into(), force: true });
                tell_owner(&mut rig, Verb::Subscribe { name: "billing".into(), start, properties });
            }
            if dice.random_bool(0.25) {
                let count = dice.random_range(1..4);
                let report = |_| {
                    format!(
                        "{}{}",
                        dice.random_range('a'..'h'),
                        step.to_string().repeat(dice.random_range(0..3))
                    )
                };
                let reports: Vec<String> = (0..count).map(report).collect();
                rig.settle();
                rig.heard(FILLER);
                ids.extend(write(&mut rig, &reports.join(",")));
                history.extend(reports);
            } else {
                do_anything(&mut rig, &ids, dice);
            }
            rig.name_bytes();
        }
        rig.crash();
        assert_eq!(fold(view(&mut rig)), fold(history), "seed {seed}");
    }
}

fn fold(reports: Vec<String>) -> BTreeMap<u8, String> {
    let mut table: BTreeMap<_, _> =
        reports.into_iter().map(|report| (report.as_bytes()[0], report)).collect();
    table.retain(|_, report| report.len() > 1);
    table
}

fn tell_owner(rig: &mut Rig, verb: Verb) {
    let request = topics::admin::Request { topic: records::TopicName::parse(TOPIC).unwrap(), verb };
    rig.with(|topics, cx| topics.administer(topics::admin::RequestId(0), request, cx));
}

fn do_anything(rig: &mut Rig, ids: &[MessageId], dice: &mut SmallRng) {
    let (client, id) = (*[A, B].choose(dice).unwrap(), *ids.choose(dice).unwrap());
    let time = rig.now.wall.0 - dice.random_range(0..100_000);
    match dice.random_range(0..17) {
        0..3 => {
            let others = Subscribe {
                durable: Some(false),
                subscription: "others".into(),
                ..subscribe(SubType::Failover)
            };
            let kinds = [
                reader(id),
                reader(MessageId::EARLIEST),
                subscribe(SubType::Failover),
                subscribe(SubType::Shared),
                others,
            ];
            let request = kinds.choose(dice).unwrap().clone();
            let read_compacted = request.sub_type() != SubType::Shared && dice.random_bool(0.85);
            rig.tell(client, Subscribe { read_compacted, ..request });
            rig.settle();
            rig.tell(client, Flow { consumer_id: 0, permits: dice.random_range(1..4) });
        }
        3..5 => rig.tell(client, Flow { consumer_id: 0, permits: dice.random_range(1..9) }),
        5 => rig.tell(client, ack(&[id])),
        6 => rig.tell(client, cumulative(id)),
        7 => rig.tell(client, redeliver(&[id][..dice.random_range(0..2)])),
        8 => rig.tell(
            client,
            Seek { message_id: Some(pulsar_wire::AckId::new(id.ledger, id.entry)), ..Seek::default() },
        ),
        9 => rig.tell(client, Seek { publish_time: Some(time), ..Seek::default() }),
        10 => rig.tell(client, GetLastMessageId::default()),
        11 => rig.disconnect(client),
        12 => {
            let (name, id) = (|| "billing".into(), topics::MessageId { ledger: id.ledger, entry: id.entry });
            let verbs = [
                Verb::Inspect { barrier: true },
                Verb::SeekId { name: name(), id, unacked: Vec::new() },
                Verb::SeekTime { name: name(), time: ledger::WallTime(time) },
                Verb::Skip { name: name(), entries: 1 },
                Verb::PeekUnacked { name: name(), nth: 1 },
                Verb::Unload,
            ];
            tell_owner(rig, verbs.choose(dice).unwrap().clone());
        }
        13 if dice.random_bool(0.5) => rig.crash(),
        13 => {
            rig.settle();
            let mergeable =
                rig.log.closed.iter().take_while(|closed| !closed.ledgers.contains(LedgerId::STATE)).count();
            if mergeable > 1 {
                rig.log.begin_merge(0..mergeable, rig.now.wall);
                rig.report(Some(LogEvent::MergeBegun));
                let merged = rig.log.finish_merge();
                rig.report(merged);
            }
        }
        14 => rig.roll(),
        _ => rig.tick(5_000),
    }
    if dice.random_bool(0.7) {
        rig.settle();
    }
}

/// A consumer of Go's that has been sent a table of these entries, whose log has gone.
fn go_reads_a_table_of(entries: &str) -> (Rig, Vec<MessageId>) {
    let mut rig = Rig::new();
    let ids = write(&mut rig, entries);
    compact(&mut rig);
    retain(&mut rig, AT_ONCE);
    rig.greet(A, &super::mixed_acks::go());
    rig.consume(A, compacted(subscribe(SubType::Exclusive)), 100);
    rig.heard(A);
    (rig, ids)
}

#[test]
fn go_can_ack_a_tables_message_in_a_transaction() {
    let (mut rig, ids) = go_reads_a_table_of("a1 b1");
    let id = rig.begin();
    assert!(is_receipt(&rig.ask_all(A, ack_in(id, ack(&ids[..1])))));
    rig.end(id, Ending::Commit).unwrap();
    rig.disconnect(A);
    assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), ["b1"]);
}

#[test]
fn gos_plain_ack_covers_no_aborted_message_of_a_tables_batch() {
    let (mut rig, ids) = go_reads_a_table_of("a1,b1");
    let (id, mut first) = (rig.begin(), ack(&ids));
    first.ids[0].ack_set = vec![0b10];
    rig.ask_all(A, ack_in(id, first));
    rig.end(id, Ending::Abort).unwrap();
    rig.heard(A);
    assert_eq!(error_in(&rig.ask(A, ack(&ids))), Some(ServerError::NotAllowed));
    rig.disconnect(A);
    assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), ["a1", "b1"]);
}

#[test]
fn acks_of_a_table_of_format_2_count_after_its_ledgers_have_gone() {
    for (is_cumulative, left) in [(false, &["a1", "b1", "d1"][..]), (true, &["d1"])] {
        let mut rig = Rig::new();
        write(&mut rig, "a1 b1 c1 d1");
        rig.upgrade();
        compact(&mut rig);
        retain(&mut rig, AT_ONCE);
        rig.crash();
        rig.consume(A, compacted(subscribe(SubType::Exclusive)), 100);
        let third = deliveries(&mut rig, A)[2].1;
        assert!(is_receipt(&rig.ask(A, if is_cumulative { cumulative(third) } else { ack(&[third]) })));
        rig.disconnect(A);
        assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive))), left);
    }
}

/// How many blocks are stored, once all that may go has gone.
fn stored_blocks(rig: &mut Rig) -> usize {
    retain(rig, AT_ONCE);
    retain(rig, AT_ONCE);
    blocks(rig)
}

#[test]
fn a_stuck_view_keeps_no_table_but_its_own() {
    let mut rig = Rig::new();
    write(&mut rig, "a0 b0 c0");
    compact(&mut rig);
    rig.consume(A, compacted(subscribe(SubType::Exclusive)), 1);
    assert_eq!(seen(&mut rig, A), ["a0"]);
    for round in 1..10 {
        write(&mut rig, &format!("b{round}"));
        compact(&mut rig);
        rig.roll();
    }
    rig.crash();
    assert_eq!(stored_blocks(&mut rig), 2);
    assert_eq!(read(&mut rig, compacted(subscribe(SubType::Exclusive)))[..4], ["a0", "b0", "c0", "b1"]);
}

/// The topic has a table of one block, and so many blocks of the next are written.
fn in_a_second_pass(written: usize) -> Rig {
    let mut rig = Rig::tuned(|tuning| (tuning.read_bytes, tuning.load_steps_per_turn) = (2, 1));
    write(&mut rig, "a1");
    compact(&mut rig);
    let rows = Vec::from_iter(('b'..='k').map(|key| format!("{key}{}", "1".repeat(1000))));
    write(&mut rig, &rows.join(" "));
    assert_eq!(run(&mut rig, Verb::Compact), Outcome::Done);
    (0..1_000).find(|_| {
        rig.wait(1);
        blocks(&rig) > written
    });
    assert!(rig.inspect().compaction.unwrap().is_running);
    rig
}

#[test]
fn a_pass_that_a_takeover_cuts_short_leaves_nothing_behind_the_old_table() {
    let mut rig = in_a_second_pass(2);
    rig.shared.disk_room.follow(true, 0, 1, 1);
    rig.crash();
    assert_eq!(stored_blocks(&mut rig), 1);
    rig.shared.disk_room.follow(false, u64::MAX, 1, 1);
    finish_passes(&mut rig);
    assert_eq!(view(&mut rig).len(), 11);
}

#[test]
fn a_pass_that_others_have_left_no_room_gives_its_blocks_back_and_needs_no_more_room_than_before() {
    let mut rig = in_a_second_pass(6);
    rig.shared.disk_room.follow(true, 0, 1, 1);
    assert_eq!(stored_blocks(&mut rig), 1);
    rig.shared.disk_room.follow(false, 18_000, 1, 1);
    (0..100).for_each(|_| rig.wait(1_000));
    finish_passes(&mut rig);
    assert_eq!(view(&mut rig).len(), 11);
}
