use ledger::LedgerId;
use ledger::log::Log;
use pulsar_wire::{Command, Producer, SubType};
use records::{Retention, TopicName};

use super::operator::{report, run};
use super::rig::*;
use topics::admin::{Outcome, Request, RequestId, Verb};

const OTHER: &str = "persistent://public/elsewhere/other";

fn create_other(rig: &mut Rig) {
    rig.produce(B, Producer { topic: OTHER.into(), ..producer("p") });
}

/// Returns once the topic's ledger id is free.
fn delete_and_wait(rig: &mut Rig, topic: &str) {
    let request = Request { topic: TopicName::parse(topic).unwrap(), verb: Verb::Delete };
    rig.with(|topics, cx| topics.administer(RequestId(1), request, cx));
    rig.settle();
    rig.roll();
    (0..3).for_each(|_| rig.wait(5_000));
    assert_eq!(rig.shared.outcomes.pop(), Some((RequestId(1), Outcome::Done)));
    [B, FILLER].into_iter().for_each(|client| drop(rig.heard(client)));
}

#[test]
fn a_deleted_topic_starts_afresh_and_its_ledger_is_reused_once_it_is_empty() {
    for takeover in [false, true] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        rig.consume(B, subscribe(SubType::Shared), 0);
        rig.tell(A, send("p", 0));
        assert_eq!(run(&mut rig, Verb::Delete), Outcome::Done);
        assert!(matches!(rig.heard(B)[..], [Command::CloseConsumer(_)]));
        rig.heard(A);
        if takeover {
            rig.crash();
        }
        assert_eq!(report(&mut rig), None);
        assert_eq!(rig.produce(A, producer("p")).last_sequence_id, -1);
        assert_eq!(rig.unacked(), [0; 0]);

        rig.wait(5_000);
        if rig.log.wants_roll {
            rig.roll();
        }
        (0..2).for_each(|_| rig.wait(5_000));
        assert_eq!(rig.stored(), [0; 0]);
        rig.produce(B, Producer { topic: "another".into(), ..producer("p") });
        rig.ask(B, send("p", 7));
        rig.crash();
        assert_eq!((rig.stored(), rig.log.entries(LedgerId(3)).count()), (vec![7], 0));
        assert_eq!((rig.unacked(), rig.shared.stats().topics), (vec![], 2));
    }
}

#[test]
fn topics_that_come_and_go_take_few_ledger_ids_and_few_rolls() {
    for (takeover_every, ledgers_max) in [(usize::MAX, 200), (7, 300)] {
        let (mut rig, mut rolls) = (Rig::new(), 0);
        for round in 1..=50 {
            for _ in 0..20 {
                rig.consume(A, subscribe(SubType::Shared), 0);
                assert_eq!(run(&mut rig, Verb::Delete), Outcome::Done);
                rig.heard(A);
            }
            rig.wait(5_000);
            if rig.log.wants_roll {
                rolls += 1;
                rig.roll();
            }
            if round % takeover_every == 0 {
                rig.crash();
            }
        }
        rig.fill(1);
        let highest = rig.log.ledgers.keys().map(|(_, ledger)| ledger.0).max().unwrap();
        assert!(highest <= ledgers_max && rolls <= 8, "ledger {highest}, after {rolls} rolls");
    }
}

#[test]
fn a_deleted_topics_ledger_is_not_reused_while_the_metadata_lists_its_entries() {
    for (untrimmed, next) in [(None, LEDGER), (Some(LEDGER), LedgerId(2))] {
        let mut rig = Rig::new();
        rig.fill(1);
        rig.log.untrimmed = untrimmed;
        delete_and_wait(&mut rig, TOPIC);
        create_other(&mut rig);
        rig.ask(B, send("p", 0));
        assert!(rig.log.ledgers.contains_key(&(rig.log.open_generation(), next)), "{untrimmed:?}");
    }
}

#[test]
fn topics_that_are_made_just_after_each_takeover_reuse_ledger_ids() {
    let mut rig = Rig::new();
    for _ in 0..30 {
        rig.crash();
        for _ in 0..20 {
            rig.consume(A, subscribe(SubType::Shared), 0);
            run(&mut rig, Verb::Delete);
            rig.heard(A);
        }
        for _ in 0..6 {
            rig.wait(5_000);
            if rig.log.wants_roll {
                rig.roll();
            }
        }
    }
    rig.fill(1);
    let highest = rig.log.ledgers.keys().map(|(_, ledger)| ledger.0).max().unwrap();
    assert!(highest <= 300, "the table grows with each takeover, to {highest} places");
}

#[test]
fn a_topic_that_is_made_anew_has_higher_ids_and_takes_no_old_acks() {
    for has_lower_ledger_free in [false, true] {
        let mut rig = Rig::new();
        let other = TopicName::parse("other").unwrap();
        if has_lower_ledger_free {
            rig.produce(B, Producer { topic: other.to_string(), ..producer("p") });
        }
        let old = rig.fill(2);
        let request = Request { topic: other, verb: Verb::Delete };
        rig.with(|topics, cx| topics.administer(RequestId(1), request, cx));
        (0..3).for_each(|_| rig.wait(5_000));
        rig.shared.outcomes.clear();
        assert_eq!(run(&mut rig, Verb::Delete), Outcome::Done);
        rig.heard(FILLER);

        let new = rig.fill(2);
        assert!(new[0].ledger > old[1].ledger, "{old:?}, and then {new:?}");
        rig.consume(A, subscribe(SubType::Shared), 0);
        rig.ask(A, ack(&old));
        assert_eq!(report(&mut rig).unwrap().subscriptions[0].backlog, 2);
    }
}

#[test]
fn ids_rise_even_when_nobody_remembers_the_old_topic() {
    for gap_bytes in [0, 8 << 10] {
        let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = gap_bytes);
        create_other(&mut rig);
        let mut last = rig.fill(1)[0];
        for _ in 0..3 {
            delete_and_wait(&mut rig, TOPIC);
            delete_and_wait(&mut rig, OTHER);
            rig.crash();
            create_other(&mut rig);
            let first = rig.fill(1)[0];
            assert!(first.ledger > last.ledger, "{last:?}, and then {first:?}");
            rig.crash();
            rig.consume(A, subscribe(SubType::Shared), 1);
            assert_eq!(rig.messages(A)[0].1.message_id, first);
            last = first;
        }
    }
}

#[test]
fn a_reader_of_the_old_topic_skips_nothing_of_the_new_one() {
    let mut rig = Rig::new();
    let old = rig.fill(3);
    run(&mut rig, Verb::Delete);
    rig.heard(FILLER);
    rig.fill(3);
    rig.consume(A, reader(old[2]), 10);
    assert_eq!(rig.received(A), [3, 4, 5]);
}

#[test]
fn a_new_topic_does_not_inherit_a_time_to_live_with_its_ledger_id() {
    let mut rig = Rig::new();
    let retention = Retention { ttl_seconds: Some(1), ..Retention::default() };
    rig.shared.policies.set_retention("public/elsewhere".into(), Some(retention));
    create_other(&mut rig);
    rig.wait(5_000);
    delete_and_wait(&mut rig, OTHER);
    rig.fill(1);
    rig.wait(2_000);
    assert_eq!(rig.unacked(), [0]);
}

#[test]
fn a_seek_to_a_deleted_namesakes_id_skips_nothing() {
    let mut rig = Rig::new();
    let old = rig.fill(3)[2];
    run(&mut rig, Verb::Delete);
    rig.heard(FILLER);
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.produce(B, producer("p"));
    (0..3).for_each(|number| drop(rig.ask(B, send("p", number))));
    rig.ask(
        A,
        pulsar_wire::Seek {
            message_id: Some(pulsar_wire::AckId::new(old.ledger, old.entry)),
            ..Default::default()
        },
    );
    assert_eq!(report(&mut rig).unwrap().subscriptions[0].backlog, 3);
}
