use ledger::{LedgerId, Payload};
use message::{Chunk, Metadata};
use pulsar_wire::{Command, GetLastMessageId, Producer, Seek, ServerError, SubType, Subscribe};
use records::{BacklogPolicy, Retention, TopicName};
use topics::ClientId;
use topics::admin::{Outcome, Request, RequestId, SubscriptionReport, Verb};

use super::loss::salvage;
use super::rig::*;

const FEED: &str = "van-*-partition-0";
/// As [`fleet`] makes them.
const POINTERS: LedgerId = LedgerId(1);
const VAN_A: LedgerId = LedgerId(2);

fn begin(rig: &mut Rig, topic: &str, verb: Verb) {
    let request = Request { topic: TopicName::parse(topic).unwrap(), verb };
    rig.with(|topics, cx| topics.administer(RequestId(1), request, cx));
}

fn run(rig: &mut Rig, topic: &str, verb: Verb) -> Outcome {
    begin(rig, topic, verb);
    rig.settle();
    rig.shared.outcomes.pop().unwrap().1
}

fn on(topic: &str) -> Producer {
    Producer { topic: topic.into(), ..producer("gps") }
}

fn attach_vans(rig: &mut Rig) {
    for (client, topic) in [(A, "van-a"), (B, "van-b")] {
        rig.heard(client);
        rig.produce(client, on(topic));
    }
}

/// A feed with a subscription, and producers on two of its topics.
fn fleet() -> Rig {
    let mut rig = Rig::tuned(|tuning| tuning.chunk_pause_seconds = 1);
    assert_eq!(run(&mut rig, FEED, Verb::BeginFeed), Outcome::Done);
    assert_eq!(unacked(&mut rig), [0; 0]);
    attach_vans(&mut rig);
    rig
}

pub fn with_the_usual_topic_in_a_feed() -> Rig {
    let mut rig = Rig::new();
    // The topic must come first, to have the ledger that the rig looks at.
    assert_eq!(rig.unacked(), [0; 0]);
    assert_eq!(run(&mut rig, &format!("{TOPIC}*-partition-0"), Verb::BeginFeed), Outcome::Done);
    rig
}

/// The first van sends the even numbers.
fn drive(rig: &mut Rig, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        rig.ask(if number % 2 == 0 { A } else { B }, send("gps", number));
    }
}

fn billing(kind: SubType) -> Subscribe {
    Subscribe { topic: FEED.into(), ..subscribe(kind) }
}

/// What a new consumer gets, each message as `read` sees it.
fn shown<T>(rig: &mut Rig, read: impl Fn(u64, Metadata) -> T) -> Vec<T> {
    rig.consume(C, billing(SubType::Failover), 1_000);
    let bodies: Vec<_> = rig.frames(C).into_iter().filter_map(|frame| frame.body).collect();
    rig.disconnect(C);
    bodies.iter().map(|body| read(number_in(body), body.metadata().unwrap())).collect()
}

fn unacked(rig: &mut Rig) -> Vec<u64> {
    shown(rig, |number, _| number)
}

fn figures(rig: &mut Rig) -> SubscriptionReport {
    rig.topics.inspect(&TopicName::parse(FEED).unwrap(), &rig.shared).unwrap().subscriptions.remove(0)
}

fn limit(rig: &mut Rig, scope: &str, retention: Retention) {
    rig.shared.policies.set_retention(format!("public/default/{scope}").into(), Some(retention));
}

fn let_retention_work(rig: &mut Rig) {
    for _ in 0..4 {
        rig.roll();
        rig.wait(5_000);
    }
}

fn skip_all(rig: &mut Rig) {
    assert_eq!(run(rig, FEED, Verb::Skip { name: "billing".into(), entries: u64::MAX }), Outcome::Done);
}

fn rewind(rig: &mut Rig) {
    let verb = Verb::SeekId { name: "billing".into(), id: topics::MessageId::EARLIEST, unacked: Vec::new() };
    assert_eq!(run(rig, FEED, verb), Outcome::Done);
}

#[test]
fn a_feed_has_the_later_messages_of_its_present_and_future_topics_and_names_them() {
    let mut rig = Rig::new();
    rig.produce(A, on("van-a"));
    drive(&mut rig, [0]);
    begin(&mut rig, FEED, Verb::BeginFeed);
    rig.tell(A, send("gps", 2));
    rig.settle();
    attach_vans(&mut rig);
    drive(&mut rig, 3..6);
    rig.fill(3);
    let expected = [(3, "van-b/gps"), (4, "van-a/gps"), (5, "van-b/gps")]
        .map(|(number, name)| (number, name.to_owned()));
    for _ in 0..2 {
        assert_eq!(shown(&mut rig, |number, metadata| (number, metadata.producer_name.to_owned())), expected);
        rig.crash();
    }
    assert_eq!(error_in(&rig.ask(A, on(FEED))), Some(ServerError::NotAllowed));
    assert!(matches!(run(&mut rig, "va*-partition-0", Verb::BeginFeed), Outcome::Refused(_)));
}

#[test]
fn a_feed_that_keeps_up_takes_the_flat_path_and_reads_nothing() {
    let mut rig = fleet();
    rig.consume(C, billing(SubType::Failover), 1_000);
    let reads = rig.log.reads_started;
    drive(&mut rig, 0..10);
    for (_, message) in rig.messages(C) {
        rig.ask(C, ack(&[message.message_id]));
    }
    let stats = rig.shared.stats();
    assert_eq!((stats.flat_deliveries, stats.flat_acks, rig.log.reads_started), (10, 10, reads));
}

#[test]
fn a_backlog_takes_two_reads_however_many_topics_it_has() {
    let mut rig = fleet();
    for number in 0..50 {
        rig.produce(ClientId(100 + number), on(&format!("van-{number}")));
        rig.ask(ClientId(100 + number), send("gps", number));
    }
    let reads = rig.log.reads_started;
    assert_eq!(unacked(&mut rig), Vec::from_iter(0..50));
    assert_eq!(rig.log.reads_started, reads + 2);
    rig.crash();
    rig.log.read_entries_max = Some(3);
    assert_eq!(unacked(&mut rig), Vec::from_iter(0..50));
}

#[test]
fn a_takeover_needs_no_more_reads_for_many_recent_messages_than_for_one() {
    static LONG_KEY: [u8; 300] = [b'k'; 300];
    let reads_with = |count: u64| {
        let mut rig = fleet();
        for number in 0..count {
            let metadata = Metadata { partition_key: Some(&LONG_KEY), ..metadata("gps", number) };
            rig.tell(A, send_with(&metadata, number));
        }
        let before = rig.log.reads_started;
        rig.take_over(|_| true);
        let reads = rig.log.reads_started - before;
        assert_eq!(unacked(&mut rig), Vec::from_iter(0..count));
        reads
    };
    assert_eq!(reads_with(50), reads_with(1));
}

#[test]
fn a_message_is_in_the_feed_once_whatever_a_recovery_keeps_of_it_and_its_pointer() {
    for kept in [&[][..], &[POINTERS], &[VAN_A], &[POINTERS, VAN_A]] {
        let mut rig = fleet();
        drive(&mut rig, [1]);
        rig.tell(A, send("gps", 2));
        rig.take_over(|ledger| kept.contains(&ledger));
        rig.consume(C, billing(SubType::Failover), 1_000);
        let last = rig.messages(C).pop().unwrap().1.message_id;
        let [Command::GetLastMessageIdResponse(answer)] = &rig.ask(C, GetLastMessageId::default())[..] else {
            panic!()
        };
        assert_eq!(answer.last_message_id.entry, last.entry, "{kept:?}");
        attach_vans(&mut rig);
        drive(&mut rig, [2, 4]);
        rig.crash();
        assert_eq!(figures(&mut rig).backlog_messages, 3, "{kept:?}");
        assert_eq!(unacked(&mut rig), [1, 2, 4], "{kept:?}");
        assert_eq!(figures(&mut rig).dropped, Default::default());
    }
}

#[test]
fn a_pointer_whose_entry_was_lost_does_not_lead_to_the_resend() {
    for (bug, expected) in [(None, &[0][..]), (Some(probe::Bug::DanglingPointerStands), &[0, 0])] {
        probe::plant(bug);
        let mut rig = fleet();
        rig.tell(A, send("gps", 0));
        rig.take_over(|ledger| ledger == POINTERS);
        attach_vans(&mut rig);
        drive(&mut rig, [0]);
        assert_eq!(unacked(&mut rig), expected);
    }
}

#[test]
fn a_takeover_leaves_no_gap_in_a_feed_that_has_only_just_begun() {
    let mut rig = Rig::new();
    attach_vans(&mut rig);
    begin(&mut rig, FEED, Verb::BeginFeed);
    rig.tick(0);
    rig.confirm_one();
    rig.tell(A, send("gps", 0));
    rig.take_over(|ledger| ledger != LedgerId::STATE);
    assert_eq!(unacked(&mut rig), [0]);
}

#[test]
fn a_checkpoint_that_is_ahead_of_its_pointers_says_so() {
    for (bug, expected) in [(None, &[0][..]), (Some(probe::Bug::CheckpointAheadOfPointers), &[])] {
        probe::plant(bug);
        let mut rig = fleet();
        rig.tell(A, send("gps", 0));
        let published = rig.shared.stats().published_messages;
        rig.confirm_one();
        assert_eq!(rig.shared.stats().published_messages, published + 1);
        rig.tick(1_000);
        rig.take_over(|ledger| ledger != POINTERS);
        assert_eq!(unacked(&mut rig), expected);
    }
}

#[test]
fn a_deleted_topics_messages_stay_under_its_name_until_the_feed_has_acked_them() {
    let mut rig = fleet();
    drive(&mut rig, 0..4);
    assert_eq!(run(&mut rig, "van-a", Verb::Delete), Outcome::Done);
    rig.crash_to(|tuning| tuning.snapshot_gap_bytes = 0);
    attach_vans(&mut rig);
    drive(&mut rig, [4]);
    let_retention_work(&mut rig);
    rig.crash();
    let sources = shown(&mut rig, |_, metadata| metadata.producer_name[4..5].to_owned());
    assert_eq!(sources.concat(), "ababa");

    skip_all(&mut rig);
    let_retention_work(&mut rig);
    assert_eq!(rig.log.entries(VAN_A).count(), 0);
    let_retention_work(&mut rig);
    rig.fill(3);
    rewind(&mut rig);
    assert_eq!(unacked(&mut rig), [1, 3, 4]);
}

#[test]
fn a_feeds_last_id_is_not_that_of_a_message_which_has_gone_with_its_topic() {
    let mut rig = fleet();
    drive(&mut rig, [1]);
    for numbers in [0..400, 400..800] {
        drive(&mut rig, numbers.step_by(2));
        rig.roll();
    }
    skip_all(&mut rig);
    run(&mut rig, "van-a", Verb::Delete);
    let_retention_work(&mut rig);
    rig.crash();
    let Outcome::Report(report) = run(&mut rig, FEED, Verb::Inspect { barrier: true }) else { panic!() };
    rewind(&mut rig);
    rig.consume(C, billing(SubType::Failover), 1_000);
    let [(1, only)] = &rig.messages(C)[..] else { panic!() };
    let (last, _) = report.last.unwrap();
    assert_eq!((last.ledger, last.entry), (only.message_id.ledger, only.message_id.entry));
}

#[test]
fn a_feeds_last_id_names_the_end_of_the_batch_that_is_left() {
    for later in [1, 255, 256, 257] {
        let mut rig = fleet();
        rig.ask(B, send_with(&Metadata { batch_size: Some(100), ..metadata("gps", 1) }, 1));
        drive(&mut rig, (0..later).map(|number| 2 * number));
        skip_all(&mut rig);
        run(&mut rig, "van-a", Verb::Delete);
        let_retention_work(&mut rig);
        rig.consume(C, billing(SubType::Failover), 1_000);
        rig.heard(C);
        let [Command::GetLastMessageIdResponse(answer)] = &rig.ask(C, GetLastMessageId::default())[..] else {
            panic!()
        };
        assert_eq!(answer.last_message_id.batch_index, Some(99), "{later}");
    }
}

#[test]
fn a_partitioned_topic_that_had_a_feeds_name_before_there_were_feeds_stays_a_topic() {
    let (mut rig, name) = (Rig::new(), TopicName::parse(FEED).unwrap());
    let mut sharding = records::Sharding::new(1024);
    assert_eq!(sharding.shard_of(&name).0, 0);
    sharding.set_partitions(&"public/default/van-*".into(), Some(3));
    assert_eq!(sharding.shard_of(&name), ledger::ShardId::by_hash(name.as_str(), 1024));
    rig.shared.sharding = sharding;
    rig.produce(A, on(FEED));
    rig.produce(B, on("van-b"));
    drive(&mut rig, 0..4);
    rig.crash();
    assert_eq!(unacked(&mut rig), [0, 2]);
}

#[test]
fn a_source_keeps_what_the_feed_has_not_acked_and_no_more_once_the_feed_is_deleted() {
    let mut rig = fleet();
    limit(&mut rig, "van-a", Retention { age_seconds: Some(0), ..Retention::default() });
    drive(&mut rig, [0, 2]);
    let_retention_work(&mut rig);
    assert_eq!(unacked(&mut rig), [0, 2]);
    skip_all(&mut rig);
    drive(&mut rig, [4]);
    let_retention_work(&mut rig);
    assert_eq!((rig.log.entries(VAN_A).count(), unacked(&mut rig)), (1, vec![4]));

    rig.tell(A, send("gps", 6));
    assert_eq!(run(&mut rig, FEED, Verb::Delete), Outcome::Done);
    drive(&mut rig, [8]);
    rig.crash();
    let_retention_work(&mut rig);
    assert_eq!([VAN_A, POINTERS].map(|ledger| rig.log.entries(ledger).count()), [0, 0]);
    assert_eq!(run(&mut rig, FEED, Verb::BeginFeed), Outcome::Done);
    attach_vans(&mut rig);
    drive(&mut rig, [9]);
    assert_eq!(unacked(&mut rig), [9]);
}

#[test]
fn a_gather_of_entries_that_are_trimmed_meanwhile_is_not_waited_for() {
    let mut rig = fleet();
    drive(&mut rig, 0..2);
    skip_all(&mut rig);
    rig.roll();
    begin(&mut rig, FEED, Verb::PeekFrom { place: topics::MessageId::EARLIEST, steps: 0 });
    assert!(rig.answer_one());
    limit(&mut rig, "van-a", Retention { age_seconds: Some(0), ..Retention::default() });
    rig.tick(5_000);
    assert_eq!(rig.shared.outcomes.pop().unwrap().1, Outcome::NoEntry);
    assert!(!rig.answer_one());
}

#[test]
fn two_topics_chunks_with_one_uuid_are_sent_as_two_messages() {
    let mut rig = fleet();
    for index in 0..3 {
        for (client, first) in [(A, 10), (B, 20)] {
            let chunk = Some(Chunk { uuid: b"gps-0", index, count: 3 });
            rig.ask(client, send_with(&Metadata { chunk, ..metadata("gps", 0) }, first + u64::from(index)));
        }
    }
    for _ in 0..2 {
        assert_eq!(unacked(&mut rig), [10, 11, 12, 20, 21, 22]);
        assert_eq!(figures(&mut rig).backlog_messages, 2);
        rig.crash();
    }
}

#[test]
fn a_resend_after_a_long_outage_gets_its_receipt_and_reaches_the_feed() {
    for (delay, crashes) in [(0, false), (0, true), (9_000, false), (9_000, true)] {
        let mut rig = fleet();
        let minute = Retention { ttl_seconds: Some(60), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(minute));
        rig.tell(A, send("gps", 0));
        rig.now.wall.0 += 3_600_000;
        rig.take_over(|_| true);
        attach_vans(&mut rig);
        drive(&mut rig, [1]);
        rig.wait(delay);
        rig.wait(100);
        if crashes {
            rig.crash();
            attach_vans(&mut rig);
        }
        let has_receipt = matches!(rig.ask(A, send("gps", 0))[0], Command::SendReceipt(_));
        if crashes {
            rig.crash();
        }
        rig.wait(9_000);
        assert_eq!((has_receipt, unacked(&mut rig)), (true, vec![0, 1]), "{delay} ms, {crashes}");
    }
}

/// With a retention for all, or for the sources alone. The first chunk's ledger also has a whole chunked message.
#[test]
fn retention_leaves_no_gap_in_a_feed_where_a_message_crosses_a_roll() {
    for is_feeds_longer in [false, true] {
        let mut rig = fleet();
        let piece =
            |uuid, index| Metadata { chunk: Some(Chunk { uuid, index, count: 2 }), ..metadata("gps", 0) };
        rig.ask(A, send_with(&piece(b"gps-0", 0), 10));
        rig.ask(A, send_with(&piece(b"old-0", 0), 20));
        rig.ask(A, send_with(&piece(b"old-0", 1), 21));
        rig.roll();
        rig.wait(120_000);
        drive(&mut rig, [1]);
        rig.ask(A, send_with(&piece(b"gps-0", 1), 11));
        drive(&mut rig, [2, 3]);
        skip_all(&mut rig);
        let by_age = Retention { age_seconds: Some(100), ..Retention::default() };
        if is_feeds_longer {
            limit(&mut rig, "van-a", by_age);
        } else {
            rig.shared.policies.set_retention("public/default".into(), Some(by_age));
        }
        let_retention_work(&mut rig);
        rewind(&mut rig);
        assert_eq!(unacked(&mut rig), [1, 10, 11, 2, 3], "there is a gap");
        rig.take_over(|_| true);
        assert_eq!(unacked(&mut rig), [1, 10, 11, 2, 3], "there is a gap");
        skip_all(&mut rig);
        rig.roll();
        rig.wait(120_000);
        let_retention_work(&mut rig);
        let has_chunk = |payload: &Payload| payload.bytes.windows(5).any(|bytes| bytes == b"gps-0");
        assert!(!rig.log.ledgers.values().flatten().any(has_chunk), "the first chunk stays for good");
    }
}

#[test]
fn a_source_keeps_a_crossing_message_for_its_feed_although_none_of_its_own_lies_between_the_chunks() {
    let mut rig = fleet();
    let piece =
        |index| Metadata { chunk: Some(Chunk { uuid: b"gps-0", index, count: 2 }), ..metadata("gps", 0) };
    rig.ask(A, send_with(&piece(0), 10));
    rig.roll();
    rig.wait(120_000);
    drive(&mut rig, [1]);
    rig.ask(A, send_with(&piece(1), 11));
    drive(&mut rig, [2, 3]);
    skip_all(&mut rig);
    let by_age = Retention { age_seconds: Some(100), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(by_age));
    let_retention_work(&mut rig);
    rewind(&mut rig);
    assert_eq!(unacked(&mut rig), [1, 10, 11, 2, 3], "there is a gap");
}

#[test]
fn a_feed_awaits_a_last_chunk_for_as_long_as_its_source_does() {
    let delivered = || {
        let mut rig = fleet();
        let piece =
            |index| Metadata { chunk: Some(Chunk { uuid: b"gps-0", index, count: 2 }), ..metadata("gps", 0) };
        let at_once = Retention { age_seconds: Some(0), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(at_once));
        limit(&mut rig, "van-a", Retention { age_seconds: Some(3_600), ..at_once });
        rig.ask(A, send_with(&piece(0), 10));
        drive(&mut rig, [1]);
        skip_all(&mut rig);
        let_retention_work(&mut rig);
        rig.ask(A, send_with(&piece(1), 11));
        unacked(&mut rig)
    };
    assert_eq!(delivered(), [10, 11]);
    probe::plant(Some(probe::Bug::FeedGivesUpChunksFirst));
    assert_eq!(delivered(), [0; 0]);
}

#[test]
fn a_feed_loses_no_chunked_message_although_its_sources_await_more_than_it_can_follow() {
    let mut rig = fleet();
    let send_piece = |rig: &mut Rig, client, sequence: u64, index| {
        let uuid = format!("gps-{sequence}");
        let chunk = Some(Chunk { uuid: uuid.as_bytes(), index, count: 2 });
        rig.ask(
            client,
            send_with(&Metadata { chunk, ..metadata("gps", sequence) }, sequence + u64::from(index)),
        );
    };
    let at_once = Retention { age_seconds: Some(0), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(at_once));
    for van in ["van-a", "van-b"] {
        limit(&mut rig, van, Retention { age_seconds: Some(3_600), ..at_once });
    }
    send_piece(&mut rig, A, 5_000, 0);
    rig.roll();
    for sequence in 0..1_024 {
        send_piece(&mut rig, B, sequence, 0);
    }
    skip_all(&mut rig);
    let_retention_work(&mut rig);
    rig.crash();
    attach_vans(&mut rig);
    let_retention_work(&mut rig);
    send_piece(&mut rig, A, 5_000, 1);
    send_piece(&mut rig, B, 1_023, 1);
    let_retention_work(&mut rig);
    assert_eq!(unacked(&mut rig), [5_000, 5_001, 1_023, 1_024]);

    // Nothing stays for good.
    limit(&mut rig, "van-b", at_once);
    drive(&mut rig, [6_000]);
    skip_all(&mut rig);
    for _ in 0..3 {
        let_retention_work(&mut rig);
    }
    rewind(&mut rig);
    assert_eq!(unacked(&mut rig), [0; 0]);
}

#[test]
fn an_older_topics_schema_versions_are_translated() {
    let versions = || {
        let mut rig = fleet();
        assert_eq!(run(&mut rig, "van-a", Verb::TranslateSchemas(vec![1, 0])), Outcome::Done);
        assert_eq!(run(&mut rig, "van-b", Verb::TranslateSchemas(Vec::new())), Outcome::Done);
        for (number, (client, version)) in (0..).zip([(A, 0_u64), (A, 1), (A, 2), (A, 4), (B, 2)]) {
            let schema_version = &version.to_be_bytes();
            rig.ask(client, send_with(&Metadata { schema_version, ..metadata("gps", number) }, number));
        }
        rig.crash();
        shown(&mut rig, |_, metadata| metadata.schema_version[7])
    };
    assert_eq!(versions(), [1, 0, 0, 2, 2]);
    probe::plant(Some(probe::Bug::FeedKeepsSchemaVersion));
    assert_ne!(versions(), [1, 0, 0, 2, 2]);
}

#[test]
fn a_source_takes_no_message_with_a_version_until_it_knows_its_feeds_numbers() {
    let mut rig = fleet();
    let heard = rig.ask(A, send_with(&Metadata { schema_version: &[0; 8], ..metadata("gps", 0) }, 0));
    assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
    assert_eq!(unacked(&mut rig), [0; 0]);
}

#[test]
fn a_takeover_recovers_no_message_without_its_feeds_numbers() {
    let versions = || {
        let mut rig = fleet();
        begin(&mut rig, "van-a", Verb::TranslateSchemas(vec![1, 0]));
        rig.tell(A, send_with(&Metadata { schema_version: &[0; 8], ..metadata("gps", 0) }, 0));
        rig.take_over(|ledger| ledger != LedgerId::STATE);
        shown(&mut rig, |_, metadata| metadata.schema_version[7])
    };
    assert_eq!(versions(), [0; 0]);
    probe::plant(Some(probe::Bug::FeedUsesUnsavedNumbers));
    assert_eq!(versions(), [0], "the feed's number for it is 1");
}

#[test]
fn a_source_asks_for_the_numbers_of_a_feed_that_is_declared_again() {
    let mut rig = fleet();
    assert_eq!(run(&mut rig, "van-a", Verb::TranslateSchemas(Vec::new())), Outcome::Done);
    assert_eq!(run(&mut rig, FEED, Verb::Delete), Outcome::Done);
    assert_eq!(run(&mut rig, FEED, Verb::BeginFeed), Outcome::Done);
    let heard = rig.ask(A, send_with(&Metadata { schema_version: &[0; 8], ..metadata("gps", 0) }, 0));
    assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
}

#[test]
fn a_seek_by_time_in_a_feed_goes_by_the_brokers_clock() {
    let mut rig = fleet();
    let mut times = Vec::new();
    for number in 0..6 {
        rig.wait(1_000);
        times.push(rig.now.wall.0);
        let publish_time = if number == 0 { u64::MAX / 2 } else { 0 };
        rig.ask(
            if number % 2 == 0 { A } else { B },
            send_with(&Metadata { publish_time, ..metadata("gps", number) }, number),
        );
    }
    skip_all(&mut rig);
    run(&mut rig, "van-b", Verb::Delete);
    let_retention_work(&mut rig);
    rig.crash();
    rig.consume(C, billing(SubType::Failover), 0);
    rig.ask(C, Seek { publish_time: Some(times[4]), ..Seek::default() });
    rig.wait(5_000);
    rig.disconnect(C);
    assert_eq!(unacked(&mut rig), [4]);
}

#[test]
fn a_feeds_backlog_limit_goes_by_its_messages_and_not_by_its_pointers() {
    for backlog_policy in [BacklogPolicy::Skip, BacklogPolicy::Fail] {
        let mut rig = fleet();
        drive(&mut rig, 0..10);
        let backlog_bytes = Some(figures(&mut rig).backlog_bytes * 3 / 10);
        let retention = Retention { backlog_bytes, backlog_policy, ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        rig.wait(5_000);
        if backlog_policy == BacklogPolicy::Skip {
            assert_eq!(unacked(&mut rig), [7, 8, 9]);
        } else {
            assert!(matches!(rig.heard(A).last(), Some(Command::CloseProducer(_))));
            assert!(error_in(&rig.ask(A, on("van-a"))).is_some());
            skip_all(&mut rig);
            attach_vans(&mut rig);
        }
    }
}

#[test]
fn a_feeds_backlog_limit_does_not_take_small_messages_for_their_large_neighbours() {
    let mut rig = fleet();
    let padding = [0; 2_000];
    for number in 0..10 {
        let partition_key = (number < 5).then_some(&padding[..]);
        rig.ask(A, send_with(&Metadata { partition_key, ..metadata("gps", number) }, number));
    }
    (0..3).for_each(|_| rig.wait(5_000));
    let retention = super::backlogs::limited(5_000, BacklogPolicy::Skip);
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.wait(5_000);
    assert!(unacked(&mut rig).ends_with(&[2, 3, 4, 5, 6, 7, 8, 9]));
}

#[test]
fn a_chunked_message_that_overstates_its_size_evicts_nothing_from_a_feed() {
    let mut rig = fleet();
    drive(&mut rig, [0]);
    for index in 0..2 {
        let chunk = Some(Chunk { uuid: b"gps-1", index, count: 2 });
        rig.ask(A, send_with(&Metadata { chunk, chunked_bytes: 1 << 20, ..metadata("gps", 1) }, 1));
    }
    let retention = super::backlogs::limited(5_000, BacklogPolicy::Skip);
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.wait(5_000);
    assert_eq!(unacked(&mut rig), [0]);
}

#[test]
fn after_an_accepted_loss_of_state_a_feed_has_every_message_that_is_left() {
    let mut rig = fleet();
    limit(&mut rig, "van-a", Retention { age_seconds: Some(0), ..Retention::default() });
    drive(&mut rig, [0, 2]);
    skip_all(&mut rig);
    let_retention_work(&mut rig);
    drive(&mut rig, 3..7);
    rig.wait(1_000);
    let state = rig.log.ledgers.iter_mut().rfind(|((_, ledger), _)| *ledger == LedgerId::STATE).unwrap().1;
    state.push(Payload::lost());
    salvage(&mut rig);
    assert_eq!(unacked(&mut rig), [4, 6, 3, 5]);
}

#[test]
fn a_feed_delivers_no_pointer_when_all_is_lost_that_follows_its_name_in_the_state() {
    let mut rig = Rig::tuned(|tuning| tuning.state_entry_bytes = 1);
    attach_vans(&mut rig);
    assert_eq!(run(&mut rig, FEED, Verb::BeginFeed), Outcome::Done);
    drive(&mut rig, 0..2);
    let state = rig.log.ledgers.iter_mut().rfind(|((_, ledger), _)| *ledger == LedgerId::STATE).unwrap().1;
    let bytes = Vec::from_iter(state.iter().map(|entry| *entry.bytes.last().unwrap()));
    let name = b"*-partition-0";
    let name_end = bytes.windows(name.len()).position(|window| window == name).unwrap() + name.len();
    state[name_end..].fill(Payload::lost());
    salvage(&mut rig);
    assert_eq!(unacked(&mut rig), [0, 1]);
}

/// Both messages reach the broker late, as after an outage.
#[test]
#[should_panic(expected = "it lands early")]
fn known_issue_a_seek_by_time_in_a_feed_passes_what_was_published_earlier() {
    let mut rig = fleet();
    let began = rig.now.wall.0;
    rig.wait(5_000);
    for number in 0..2 {
        let publish_time = began + 1_000 * number;
        rig.ask(A, send_with(&Metadata { publish_time, ..metadata("gps", number) }, number));
    }
    skip_all(&mut rig);
    rig.consume(C, billing(SubType::Failover), 0);
    rig.ask(C, Seek { publish_time: Some(began + 1_000), ..Seek::default() });
    rig.wait(5_000);
    rig.disconnect(C);
    let numbers = unacked(&mut rig);
    assert_eq!(numbers.last(), Some(&1));
    assert_eq!(numbers, [1], "it lands early");
}

#[test]
fn a_feed_that_may_be_newer_than_the_catalogue_outlives_a_later_accepted_loss() {
    for is_catalogue_behind in [false, true] {
        let mut rig = fleet();
        drive(&mut rig, 0..2);
        rig.shared.sharding = records::Sharding::new(1);
        rig.shared.sharding.set_partitions(&"public/default/v*".into(), Some(1));
        if is_catalogue_behind {
            rig.shared.first_free_number = rig.shared.first_free_number.after_loss();
        }
        for _ in 0..2 {
            rig.wait(1_000);
            rig.roll();
            rig.log.skip_ahead();
            rig.crash();
        }
        assert_eq!(rig.topics.has(&TopicName::parse(FEED).unwrap()), is_catalogue_behind);
    }
}

#[test]
fn a_skip_of_the_numbering_makes_a_listed_feed_again_unless_that_is_being_deleted() {
    for growing in [None, Some(records::intents::ANY_PARTITIONS)] {
        let (mut rig, listed) = (fleet(), "public/default/gone-*".into());
        drive(&mut rig, 0..2);
        rig.shared.sharding = records::Sharding::new(1);
        rig.shared.sharding.set_partitions(&listed, Some(1));
        rig.shared.sharding.set_growing(&listed, growing);
        rig.wait(1_000);
        rig.roll();
        rig.log.skip_ahead();
        rig.crash();
        assert_eq!(rig.topics.has(&TopicName::parse("gone-*-partition-0").unwrap()), growing.is_none());
    }
}

#[test]
fn a_message_is_in_its_feed_once_it_has_its_receipt() {
    let mut rig = fleet();
    rig.wait(5_000);
    rig.heard(A);
    rig.tell(A, send("gps", 0));
    assert!(rig.confirm_one());
    assert_eq!(rig.receipts(A), []);
    assert!(rig.confirm_one());
    assert_eq!(rig.receipts(A).len(), 1);
}

#[test]
fn a_seek_to_a_messages_own_time_finds_it_in_a_feed_although_its_producers_clock_is_a_little_fast() {
    for takes_over in [false, true] {
        let mut rig = fleet();
        let mut times = Vec::new();
        for number in 0..3 {
            rig.wait(100);
            times.push(rig.now.wall.0 + 3_000);
            let metadata = Metadata { publish_time: rig.now.wall.0 + 3_000, ..metadata("gps", number) };
            rig.ask(A, send_with(&metadata, number));
        }
        if takes_over {
            rig.crash();
        }
        skip_all(&mut rig);
        rig.consume(C, billing(SubType::Failover), 0);
        rig.ask(C, Seek { publish_time: Some(times[1]), ..Seek::default() });
        rig.wait(5_000);
        rig.disconnect(C);
        assert_eq!(unacked(&mut rig), [1, 2]);
    }
}
