//! No client can tell that old generations have been merged.

use ledger::log::{Log, LogEvent};
use pulsar_wire::{AckId, Command, Connect, Flow, GetLastMessageId, MessageId, Seek, SubType, Subscribe};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use records::{Retention, TopicName};
use topics::admin::{Outcome, Request, RequestId, Verb};

use super::rig::*;

const CLIENT_VERSIONS: [&str; 4] = ["", "Pulsar-Java-v4.0.7", "Pulsar-Go-v0.21.0", "Pulsar-CPP-v3.7.1"];

/// One whose every commit is a snapshot, so that the state ledger leaves old generations at once.
fn rig() -> Rig {
    Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0)
}

/// How many of the oldest generations could be merged.
fn mergeable(rig: &Rig) -> usize {
    rig.log.closed.iter().take_while(|it| !it.ledgers.contains(ledger::LedgerId::STATE)).count()
}

fn begin_merge(rig: &mut Rig, sources: std::ops::Range<usize>) {
    rig.log.begin_merge(sources, rig.now.wall);
    rig.report(Some(LogEvent::MergeBegun));
}

fn finish_merge(rig: &mut Rig) -> bool {
    let event = rig.log.finish_merge();
    rig.report(event)
}

/// Eight generations of two messages each, a second apart, of which the first six can be merged.
fn fill_generations(rig: &mut Rig) -> Vec<MessageId> {
    let generation = |_| {
        let ids = rig.fill(2);
        rig.wait(1_000);
        rig.roll();
        ids
    };
    let ids = (0..8).flat_map(generation).collect();
    assert!(mergeable(rig) >= 6);
    ids
}

/// A new owner, which has no page, of a topic whose first twelve messages are in a volume.
fn with_a_volume() -> (Rig, Vec<MessageId>) {
    let mut rig = rig();
    let ids = fill_generations(&mut rig);
    begin_merge(&mut rig, 0..6);
    assert!(finish_merge(&mut rig));
    rig.crash();
    (rig, ids)
}

#[test]
fn an_ack_waits_for_its_page_and_later_requests_wait_behind_it() {
    let (mut rig, ids) = with_a_volume();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.tell(A, ack(&ids[..3]));
    rig.tell(A, Flow { consumer_id: 0, permits: 2 });
    while rig.confirm_one() {}
    assert_eq!(rig.heard(A), []);
    rig.settle();
    assert_eq!(rig.received(A), [3, 4]);
}

#[test]
fn the_resend_of_a_merged_message_gets_its_first_id() {
    let mut rig = rig();
    rig.produce(A, producer("truck"));
    rig.tell(A, send("truck", 0));
    rig.settle();
    let first = rig.receipts(A);
    fill_generations(&mut rig);
    begin_merge(&mut rig, 0..6);
    assert!(finish_merge(&mut rig));
    rig.crash();
    rig.produce(A, producer("truck"));
    rig.tell(A, send("truck", 0));
    rig.settle();
    assert_eq!(rig.receipts(A), first);
}

#[test]
fn a_resend_whose_page_is_overdue_gets_no_receipt_without_an_id() {
    let mut rig = rig();
    rig.produce(A, producer("truck"));
    rig.tell(A, send("truck", 0));
    rig.settle();
    let first = rig.receipts(A);
    fill_generations(&mut rig);
    begin_merge(&mut rig, 0..6);
    assert!(finish_merge(&mut rig));
    rig.crash();
    rig.holds_until = rig.now.time;
    for frame in [producer("truck").into(), send("truck", 0)] {
        rig.heard(A);
        rig.tell(A, frame);
        while rig.confirm_one() {}
    }
    assert!(matches!(rig.heard(A)[..], [Command::CloseProducer(_)]), "it is not sent away");
    rig.produce(A, producer("truck"));
    rig.tell(A, send("truck", 0));
    rig.settle();
    assert_eq!(rig.receipts(A), first);
}

#[test]
fn a_fleet_that_returns_to_merged_topics_takes_few_round_trips() {
    const TRUCKS: u64 = 320;
    let truck = |producer_id| pulsar_wire::Producer {
        topic: format!("{TOPIC}-{producer_id}"),
        producer_id,
        ..producer("truck")
    };
    let each_sends = |rig: &mut Rig, sequence_id| {
        for producer_id in 0..TRUCKS {
            let command = pulsar_wire::SendMessage { producer_id, sequence_id, ..Default::default() }.into();
            rig.ask(A, pulsar_wire::Frame { command, ..send("truck", sequence_id) });
        }
        rig.roll();
    };
    let mut rig = rig();
    (0..TRUCKS).for_each(|producer_id| drop(rig.produce(A, truck(producer_id))));
    (0..3).for_each(|sequence_id| each_sends(&mut rig, sequence_id));
    // The state ledger leaves the first generations only once its commits have outgrown its snapshot.
    for number in 0..10_000 {
        if mergeable(&rig) >= 2 {
            break;
        }
        rig.produce(B, producer(&format!("{number:0100}")));
        rig.ask(B, send(&format!("{number:0100}"), 0));
        if number % 20 == 0 {
            rig.wait(1_000);
            rig.roll();
        }
    }
    assert!(mergeable(&rig) >= 2);
    begin_merge(&mut rig, 0..2);
    assert!(finish_merge(&mut rig));
    rig.crash();
    (0..TRUCKS).for_each(|producer_id| rig.tell(A, truck(producer_id)));
    let mut round_trips = 0;
    while !rig.log.reads.is_empty() {
        (0..rig.log.reads.len()).for_each(|_| assert!(rig.answer_one()));
        round_trips += 1;
    }
    rig.settle();
    let attached = rig.heard(A).into_iter().filter(|it| matches!(it, Command::ProducerSuccess(_)));
    assert_eq!((attached.count() as u64, round_trips), (TRUCKS, 10));
}

/// A successor cannot tell who forwarded an entry, so its fingerprint is under no producer's name.
#[test]
fn the_resend_of_a_forwarded_and_merged_message_gets_its_first_id_among_many_names() {
    let mut rig = rig();
    for number in 0..20 {
        let name = format!("program-{number}");
        rig.produce(B, producer(&name));
        rig.ask(B, send(&name, 0));
    }
    let forward = |rig: &mut Rig| {
        rig.produce(A, producer("forwarder"));
        rig.tell(A, send("origin", 0));
        rig.settle();
        rig.receipts(A)
    };
    let first = forward(&mut rig);
    rig.crash();
    fill_generations(&mut rig);
    begin_merge(&mut rig, 0..6);
    assert!(finish_merge(&mut rig));
    rig.crash();
    assert_eq!(forward(&mut rig), first);
}

#[test]
fn a_consumer_at_the_end_reads_no_page_and_one_that_has_left_keeps_none() {
    let (mut rig, ids) = with_a_volume();
    let reads_to_start_at = |rig: &mut Rig, start| {
        let before = rig.log.reads_started;
        rig.consume(A, reader(start), 0);
        rig.ask(A, pulsar_wire::CloseConsumer::default());
        rig.log.reads_started - before
    };
    assert_eq!(reads_to_start_at(&mut rig, ids[15]), 0);
    assert_eq!(reads_to_start_at(&mut rig, ids[5]), 1);
    assert_eq!(reads_to_start_at(&mut rig, ids[5]), 0);
    // Its producer must be forgotten too, which could resend those messages.
    (0..5).for_each(|_| rig.wait(4 * 3_600_000));
    assert_eq!(reads_to_start_at(&mut rig, ids[5]), 1);
}

#[test]
fn retention_moves_into_a_merge_but_trims_all_of_it_or_none() {
    let mut rig = rig();
    let ids = fill_generations(&mut rig);
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    begin_merge(&mut rig, 0..6);
    let at_once = Retention { age_seconds: Some(0), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(at_once));
    rig.ask(A, ack(&ids[..5]));
    rig.wait(6_000);
    assert!(finish_merge(&mut rig));
    rig.crash();
    rig.consume(A, reader(MessageId::EARLIEST), 1);
    assert_eq!(
        rig.messages(A).iter().map(|(number, it)| (*number, it.message_id)).collect::<Vec<_>>(),
        [(5, ids[5])]
    );
    rig.ask(A, pulsar_wire::CloseConsumer::default());
    rig.consume(B, subscribe(SubType::Exclusive), 0);
    rig.ask(B, ack(&ids[5..12]));
    (0..3).for_each(|_| rig.wait(60_000));
    assert_eq!(rig.stored(), [12, 13, 14, 15]);
}

#[test]
fn a_merge_is_called_off_if_a_trim_of_its_sources_is_on_its_way() {
    let mut rig = rig();
    let ids = fill_generations(&mut rig);
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.ask(A, ack(&ids[..4]));
    let at_once = Retention { age_seconds: Some(0), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(at_once));
    rig.tick(6_000);
    begin_merge(&mut rig, 0..6);
    assert_eq!(rig.log.merging(), None);
}

/// An id of a message, or one near it, or what Java's helper makes of such.
fn some_id(ids: &[MessageId], random: &mut SmallRng) -> MessageId {
    let id = ids.choose(random).copied().unwrap_or(MessageId::EARLIEST);
    match random.random_range(0..10) {
        0 => MessageId::new(id.ledger, id.entry + random.random_range(-5..=9)),
        1 => MessageId::new(id.ledger + random.random_range(-2..=9), id.entry),
        2 if id.ledger > 0 => MessageId::new(id.ledger % (1 << 36), id.entry),
        3 => MessageId::EARLIEST,
        _ => id,
    }
}

fn some_verb(id: MessageId, time: u64, random: &mut SmallRng) -> Verb {
    let (id, name) = (topics::MessageId { ledger: id.ledger, entry: id.entry }, "billing".into());
    match random.random_range(0..7) {
        0 => Verb::Inspect { barrier: true },
        1 => Verb::PeekId(id),
        2 => Verb::PeekFrom { place: id, steps: random.random_range(-20..20) },
        3 => Verb::PeekUnacked { name, nth: random.random_range(0..20) },
        4 => Verb::SeekId { name, id, unacked: Vec::new() },
        5 => Verb::SeekTime { name, time: ledger::WallTime(time) },
        _ => Verb::Skip { name, entries: random.random_range(0..20) },
    }
}

/// All that clients and an operator hear in a random run, and how many merges it had.
fn transcript(seed: u64, merges: bool) -> (Vec<String>, usize) {
    let (mut random, mut rig) = (SmallRng::seed_from_u64(seed), rig());
    if random.random_bool(0.3) {
        rig.log.skip_ahead();
    }
    for client in [A, B, C] {
        let client_version = (*CLIENT_VERSIONS.choose(&mut random).unwrap()).into();
        rig.greet(client, &Connect { client_version, protocol_version: 21, ..Connect::default() });
    }
    let (mut ids, mut heard, mut merged) = (Vec::new(), Vec::new(), 0);
    for step in 0..400 {
        let (client, id) = (*[A, B, C].choose(&mut random).unwrap(), some_id(&ids, &mut random));
        let time = random.random_range(1_000_000..=rig.now.wall.0);
        let cuts = [random.random::<f64>(), random.random()];
        match random.random_range(0..22) {
            0..4 => {
                ids.extend(rig.fill(random.random_range(0..4)));
                rig.wait(300);
                rig.roll();
            }
            4 | 5 if merges && rig.log.merging().is_none() && mergeable(&rig) > 1 => {
                let start = (cuts[0] * cuts[0] * (mergeable(&rig) - 1) as f64) as usize;
                let end = start + 2 + (cuts[1] * (mergeable(&rig) - start - 1) as f64) as usize;
                begin_merge(&mut rig, start..end);
            }
            4 | 5 => (0..2).for_each(|_| rig.roll()),
            6 => rig.crash(),
            7 | 8 => rig.wait(5_000),
            9 | 10 => rig.tell(
                client,
                Subscribe { subscription: format!("reader-{}", client.0), request_id: step, ..reader(id) },
            ),
            11 => rig.tell(client, Subscribe { request_id: step, ..subscribe(SubType::Failover) }),
            12 | 13 => rig.tell(client, Flow { consumer_id: 0, permits: random.random_range(1..20) }),
            14 => rig.tell(client, ack(&[id, some_id(&ids, &mut random)])),
            15 => rig.tell(client, cumulative(id)),
            16 => rig.tell(client, redeliver(&[id])),
            17 => rig
                .tell(client, Seek { message_id: Some(AckId::new(id.ledger, id.entry)), ..Seek::default() }),
            18 => rig.tell(client, Seek { publish_time: Some(time), ..Seek::default() }),
            19 => rig.tell(client, GetLastMessageId::default()),
            _ => {
                let request = Request {
                    topic: TopicName::parse(TOPIC).unwrap(),
                    verb: some_verb(id, time, &mut random),
                };
                rig.with(|topics, cx| topics.administer(RequestId(0), request, cx));
            }
        }
        // So it overtakes whatever that step has begun.
        merged += usize::from(cuts[1] < 0.3 && finish_merge(&mut rig));
        (0..40).for_each(|_| rig.wait(5));
        for client in [A, B, C] {
            // A delivery and an answer may change places, since one waits for a read and the other for a write.
            let mut frames = rig.frames(client);
            frames.sort_by_key(|frame| frame.body.is_some());
            for frame in frames {
                if frame.command == Command::Ping {
                    rig.pong(client);
                }
                heard.push(format!("step {step}: {client:?} hears {frame:?}"));
            }
        }
        for (_, mut outcome) in rig.shared.outcomes.drain(..) {
            if let Outcome::Report(report) = &mut outcome {
                report.ledgers.clear();
            }
            heard.push(format!("step {step}: {outcome:?}"));
        }
        (0..40).for_each(|_| rig.wait(5));
    }
    (heard, merged)
}

#[test]
fn clients_and_operators_hear_the_same_with_merges_as_without() {
    for seed in 0..200 {
        let ((with, merges), (without, _)) = (transcript(seed, true), transcript(seed, false));
        assert!(merges > 5, "seed {seed} had {merges} merges");
        for (with, without) in with.iter().zip(&without) {
            assert_eq!(with, without, "seed {seed}");
        }
        assert_eq!(with.len(), without.len(), "seed {seed}");
    }
}

#[test]
fn a_snapshot_that_fills_generations_calls_for_no_other() {
    let mut rig = Rig::tuned(|tuning| tuning.state_entry_bytes = 8);
    for _ in 0..2 {
        rig.fill(1);
        rig.wait(1_000);
        rig.roll();
    }
    rig.log.is_merge_held_up = true;
    let before = rig.shared.stats().snapshots;
    for _ in 0..60 {
        rig.tick(1_000);
        while rig.confirm_one() {
            rig.roll();
        }
    }
    assert_eq!(rig.shared.stats().snapshots, before + 1);
}
