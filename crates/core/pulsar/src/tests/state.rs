use ledger::{LedgerId, Payload, Time};
use pulsar_wire::{Producer, SubType};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::rig::*;

#[test]
fn half_a_commit_counts_for_nothing() {
    for snapshot_gap_bytes in [0, usize::MAX] {
        let mut rig = Rig::tuned(|tuning| {
            (tuning.state_entry_bytes, tuning.snapshot_gap_bytes) = (4, snapshot_gap_bytes)
        });
        let ids = rig.fill(4);
        for round in 0..8 {
            rig.consume(A, subscribe(SubType::Shared), 0);
            rig.tell(A, ack(&[ids[1], ids[3]]));
            let mut parts = 0..round.min(rig.log.unconfirmed.len() - 1);
            rig.take_over(|_| parts.next().is_some());
            assert_eq!(rig.unacked(), [0, 1, 2, 3]);
        }
    }
}

#[test]
fn a_takeover_takes_three_rounds_of_reads_and_reads_only_topics_with_a_tail() {
    let mut rig = Rig::new();
    for index in 0..2_000 {
        rig.produce(A, Producer { topic: format!("topic-{index}"), ..producer("p") });
        rig.ask(A, send("p", 0));
    }
    rig.claim(|_| true);
    let mut rounds = Vec::new();
    while !rig.topics.is_ready() {
        rounds.push(rig.log.reads.len());
        (0..rig.log.reads.len()).for_each(|_| assert!(rig.answer_one()));
        while rig.load_some() {}
    }
    assert!(matches!(rounds[..], [1, _, 1]), "{rounds:?}");
}

#[test]
fn the_state_ledger_does_not_pile_up_over_takeovers() {
    let mut rig = Rig::new();
    for index in 0..100 {
        rig.produce(A, producer(&index.to_string()));
        rig.crash();
    }
    assert!(rig.log.closed.len() <= 10, "{}", rig.log.closed.len());
}

#[test]
fn idle_topics_write_nothing_and_wake_only_for_housekeeping() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Shared), 100);
    rig.fill(50);
    (0..3).for_each(|_| rig.wait(5_000));
    assert_eq!(rig.topics.deadline(), Time(rig.now.time.0 + 5_000_000));
    rig.tick(5_000);
    assert!(rig.log.unconfirmed.is_empty());
}

#[test]
fn a_state_ledger_of_another_version_or_with_a_ledger_missing_keeps_the_shard_closed() {
    let newer: fn(&mut Rig) = |rig| {
        rig.log.ledgers.values_mut().next().unwrap().push(Payload::new(vec![2, 0, 0]));
    };
    let truncated: fn(&mut Rig) = |rig| rig.log.ledgers.retain(|(_, ledger), _| *ledger == LedgerId::STATE);
    let stateless: fn(&mut Rig) = |rig| rig.log.ledgers.retain(|(_, ledger), _| *ledger != LedgerId::STATE);
    for damage in [newer, truncated, stateless] {
        let mut rig = Rig::new();
        rig.fill(2);
        rig.wait(100);
        damage(&mut rig);
        rig.claim(|_| true);
        rig.settle();
        assert!(!rig.topics.is_ready() && rig.topics.alerts().next().is_some());
    }
}

#[test]
fn no_mangled_state_ledger_causes_a_panic() {
    for seed in 0..2_000 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut rig = Rig::new();
        let ids = rig.fill(6);
        rig.consume(A, subscribe(SubType::Shared), 0);
        rig.ask(A, ack(&[ids[0], ids[2], ids[4]]));
        let entries = rig.log.ledgers.values_mut().next().unwrap();
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..entries.len());
            let mut bytes = entries[index].bytes.to_vec();
            let at = random.random_range(0..bytes.len());
            bytes[at] = if random.random() { random.random() } else { random.random_range(0..10) };
            entries[index] = Payload::new(bytes);
        }
        rig.claim(|_| true);
        rig.settle();
        if rig.topics.is_ready() {
            rig.heard(C);
            rig.unacked();
        }
    }
}
