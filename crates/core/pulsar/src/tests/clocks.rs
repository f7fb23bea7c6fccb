//! Producers whose clocks are wrong.

use ledger::WallTime;
use pulsar_wire::{AckId, Command, Connect, MessageId, Producer, Seek, SubType, Subscribe};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use records::Retention;
use topics::DropReason;
use topics::admin::{Outcome, Verb};

use super::operator::run;
use super::rig::*;

const HOUR: u64 = 3_600_000;

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.now.wall = WallTime(1_800_000_000_000);
    rig
}

/// Publishes one message from a producer whose clock shows `time`.
fn publish_at(rig: &mut Rig, time: u64) {
    rig.fill_with(1, |_, metadata| metadata.publish_time = time);
}

#[test]
fn a_time_to_live_runs_from_when_the_message_was_stored_under_any_owner() {
    for takeovers in [false, true] {
        let mut rig = rig();
        let retention = Retention { ttl_seconds: Some(60), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        let now = rig.now.wall.0;
        [now - 2 * HOUR, now + 2 * HOUR].into_iter().for_each(|time| publish_at(&mut rig, time));
        rig.wait(30_000);
        [0, u64::MAX].into_iter().for_each(|time| publish_at(&mut rig, time));
        rig.wait(100);
        for (millis, unacked) in
            [(29_900, vec![0, 1, 2, 3]), (1, vec![2, 3]), (29_999, vec![2, 3]), (1, vec![])]
        {
            rig.wait(millis);
            if takeovers {
                rig.crash();
            }
            assert_eq!(rig.unacked(), unacked);
        }
    }
}

#[test]
fn an_owner_whose_clock_was_wrong_for_a_while_leaves_the_others_times_to_live_right() {
    for is_slow in [true, false] {
        let mut rig = rig();
        let retention = Retention { ttl_seconds: Some(60), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        let publish = |rig: &mut Rig| {
            publish_at(rig, 0);
            rig.wait(100);
        };
        let true_time = rig.now.wall;
        if is_slow {
            publish(&mut rig);
            rig.now.wall.0 -= HOUR;
            rig.crash();
        } else {
            rig.now.wall.0 += HOUR;
            publish(&mut rig);
        }
        rig.now.wall = true_time;
        rig.crash();
        rig.wait(59_000);
        assert_eq!(rig.unacked(), [0]);
        rig.wait(2_000);
        assert_eq!(rig.unacked(), [0; 0]);
    }
}

fn limit(rig: &mut Rig, seconds: u64) {
    let retention = Retention { ttl_seconds: Some(seconds), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
}

/// The unacked messages stay for exactly so much longer.
#[track_caller]
fn assert_live_for(rig: &mut Rig, millis: u64, unacked: &[u64]) {
    rig.wait(millis);
    assert_eq!(rig.unacked(), unacked);
    rig.wait(1);
    assert_eq!(rig.unacked(), [0; 0]);
}

/// Under a limit of a minute, message 0 is acknowledged and 1 is on the disks when the owner dies.
fn after_an_outage(millis: u64) -> Rig {
    let mut rig = rig();
    limit(&mut rig, 60);
    assert_eq!(rig.unacked(), [0; 0]);
    rig.produce(B, producer("p"));
    (0..2).for_each(|number| rig.tell(B, send("p", number)));
    rig.confirm_one();
    assert_eq!(rig.receipts(B).len(), 1, "a receipt waits for no commit");
    rig.now.wall.0 += millis;
    rig.take_over(|_| true);
    rig
}

fn resend(rig: &mut Rig) {
    rig.produce(B, producer("p"));
    rig.tell(B, send("p", 1));
    while rig.receipts(B).is_empty() {
        assert!(rig.confirm_one());
    }
}

#[test]
fn an_entry_whose_time_was_not_saved_counts_as_stored_at_the_first_takeover() {
    for takeovers in 0..3 {
        let mut rig = after_an_outage(20_000);
        for _ in 0..takeovers {
            rig.wait(100);
            rig.crash();
        }
        assert_live_for(&mut rig, 60_000 - 100 * takeovers, &[0, 1]);
    }
}

#[test]
fn an_entry_that_is_first_acknowledged_after_a_long_outage_counts_as_stored_at_the_takeover() {
    for (outage, crashes) in [(20_000, false), (20_000, true), (HOUR, false), (HOUR, true)] {
        let mut rig = after_an_outage(outage);
        rig.wait(20_000);
        if crashes {
            rig.crash();
        }
        resend(&mut rig);
        if crashes {
            rig.crash();
        }
        assert_eq!(rig.stored(), [0, 1]);
        rig.wait(40_000);
        assert!(rig.unacked().contains(&1));
        rig.wait(1);
        assert_eq!(rig.unacked(), [0; 0]);
    }
}

/// The message with this id has outlived its time to live in an outage, and is acked.
fn with_an_outlived_entry() -> (Rig, MessageId) {
    let mut rig = rig();
    limit(&mut rig, 60);
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    let id = rig.fill(1)[0];
    rig.ask(A, ack(&[id]));
    let last = rig.fill(1)[0];
    rig.wait(100);
    rig.now.wall.0 += HOUR;
    rig.crash();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.ask(A, ack(&[last]));
    (rig, last)
}

#[test]
fn a_clients_seek_to_entries_that_have_outlived_the_limit_brings_only_later_ones() {
    let (mut rig, last) = with_an_outlived_entry();
    let seek = Seek { message_id: Some(AckId::new(last.ledger, last.entry)), ..Seek::default() };
    assert!(matches!(rig.ask(A, seek)[..], [Command::CloseConsumer(_), Command::Success(_)]));
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    assert_eq!(rig.received(A), [0; 0]);
    rig.produce(C, producer("other"));
    rig.ask(C, send("other", 7));
    rig.wait(8_000);
    assert_eq!(rig.received(A), [7]);
    assert_eq!(rig.inspect().subscriptions[0].dropped[DropReason::Expired], 2);
}

#[test]
fn an_operators_rewind_to_entries_that_have_outlived_the_limit_is_refused() {
    let (mut rig, last) = with_an_outlived_entry();
    let id = topics::MessageId { ledger: last.ledger, entry: last.entry };
    let rewind = run(&mut rig, Verb::SeekId { name: "billing".into(), id, unacked: Vec::new() });
    assert!(matches!(&rewind, Outcome::Refused(reason) if reason.contains("time to live")), "{rewind:?}");
}

#[test]
fn a_resend_makes_nothing_younger() {
    let mut rig = after_an_outage(HOUR);
    rig.wait(7_000);
    resend(&mut rig);
    assert_live_for(&mut rig, 53_000, &[0, 1]);
}

#[test]
fn a_recovered_message_is_delivered_in_its_turn_and_every_clients_late_resend_gets_its_receipt() {
    for version in ["Pulsar-Java-v4.0.7", "Pulsar-CPP-v3.7.1", "Pulsar-Go-v0.21.0", "3.1.2"] {
        for crashes in [false, true] {
            let mut rig = after_an_outage(HOUR);
            rig.consume(A, subscribe(SubType::Exclusive), 10);
            rig.produce(C, producer("other"));
            rig.ask(C, send("other", 7));
            assert_eq!(rig.received(A), [0, 1, 7]);
            rig.wait(8_000);
            if crashes {
                rig.crash();
            }
            let connect =
                Connect { client_version: version.into(), protocol_version: 21, ..Connect::default() };
            rig.greet(B, &connect);
            rig.produce(B, Producer { epoch: 1, ..producer("p") });
            let heard = rig.ask(B, send("p", 1));
            assert!(matches!(heard[0], Command::SendReceipt(_)), "{version}: {heard:?}");
            assert_eq!(rig.stored(), [0, 1, 7]);
        }
    }
}

#[test]
fn the_late_resend_of_a_recovered_message_that_was_acked_gets_its_receipt() {
    let mut rig = after_an_outage(20_000);
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    let last = rig.messages(A)[1].1.message_id;
    rig.ask(A, cumulative(last));
    rig.fill(1);
    (0..10).for_each(|_| rig.wait(10_000));
    resend(&mut rig);
}

#[test]
fn a_receipt_that_slow_disks_have_held_up_leaves_the_whole_time_to_live() {
    let mut rig = rig();
    limit(&mut rig, 60);
    rig.produce(B, producer("p"));
    rig.tell(B, send("p", 0));
    rig.tick(30_000);
    rig.confirm_one();
    assert_eq!(rig.receipts(B).len(), 1, "it waits for no commit");
    rig.take_over(|_| true);
    assert_live_for(&mut rig, 60_000, &[0]);
}

#[test]
fn an_entry_of_format_2_whose_time_died_with_its_owner_counts_as_stored_at_the_takeover() {
    let mut rig = rig();
    limit(&mut rig, 60);
    publish_at(&mut rig, 0);
    rig.now.wall.0 += 2_000;
    rig.upgrade();
    assert_live_for(&mut rig, 60_000, &[0]);
}

#[test]
fn an_entry_whose_owner_outlives_it_by_a_tenth_of_a_second_is_not_made_younger_by_a_takeover() {
    let mut rig = rig();
    let retention = Retention { ttl_seconds: Some(6), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    publish_at(&mut rig, 0);
    rig.wait(100);
    rig.now.wall.0 += 47_000;
    rig.crash();
    assert_eq!(rig.unacked(), [0; 0]);
}

#[test]
fn a_time_to_live_that_is_first_set_after_the_owner_died_counts_from_the_receipt() {
    let mut rig = rig();
    publish_at(&mut rig, 0);
    rig.wait(100);
    rig.now.wall.0 += 47_000;
    let retention = Retention { ttl_seconds: Some(6), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.crash();
    assert!(rig.unacked().is_empty(), "it outlives the limit");
}

#[test]
fn the_age_of_a_backlog_needs_no_read() {
    let mut rig = rig();
    rig.consume(A, subscribe(SubType::Shared), 0);
    let first = rig.fill(1);
    rig.wait(5_000);
    let stored = rig.now.wall;
    publish_at(&mut rig, 0);
    rig.ask(A, ack(&first));
    rig.crash();
    let reads = rig.log.reads_started;
    assert_eq!(rig.inspect().subscriptions[0].oldest_stored_at, Some(stored));
    assert_eq!(rig.log.reads_started, reads);
}

#[test]
fn a_reader_rolls_back_by_the_time_of_storing() {
    let mut rig = rig();
    let now = rig.now.wall.0;
    publish_at(&mut rig, now + HOUR);
    rig.wait(60_000);
    publish_at(&mut rig, now - HOUR);
    rig.wait(10_000);
    rig.consume(A, Subscribe { start_rollback_seconds: 30, ..reader(MessageId::LATEST) }, 10);
    assert_eq!(rig.received(A), [1]);
}

/// The first message that a reader gets after a seek.
fn seek(rig: &mut Rig, time: u64) -> Option<u64> {
    rig.consume(A, reader(MessageId::LATEST), 0);
    rig.ask(A, Seek { publish_time: Some(time), ..Seek::default() });
    rig.consume(A, reader(MessageId::LATEST), 1);
    rig.disconnect(A);
    rig.received(A).first().copied()
}

#[test]
fn a_seek_by_time_finds_the_first_message_of_that_time_however_the_clocks_disagree() {
    let (mut rig, mut rng) = (rig(), SmallRng::seed_from_u64(1));
    let mut times = Vec::new();
    for _ in 0..600 {
        times.push(rig.now.wall.0 - [0, 0, 30, 2 * HOUR][rng.random_range(0..4)]);
        publish_at(&mut rig, times[times.len() - 1]);
        rig.wait(rng.random_range(0..200));
    }
    rig.crash();
    for &time in times.iter().step_by(7) {
        let first = times.iter().position(|&published| published > time);
        assert_eq!(seek(&mut rig, time + 1), first.map(|first| first as u64));
    }
}

#[test]
fn one_absurd_publish_time_does_not_spoil_later_seeks() {
    let mut rig = rig();
    publish_at(&mut rig, u64::MAX);
    rig.wait(60_000);
    rig.fill(1);
    let now = rig.now.wall.0;
    assert_eq!(seek(&mut rig, now), Some(1));
}

#[test]
fn a_fast_clock_whose_messages_are_gone_does_not_draw_a_seek_back() {
    let mut rig = rig();
    rig.shared.policies.set_retention(
        "public/default".into(),
        Some(Retention { age_seconds: Some(10), ..Retention::default() }),
    );
    let ahead = rig.now.wall.0 + HOUR;
    publish_at(&mut rig, ahead);
    rig.roll();
    rig.wait(10_000);
    for _ in 0..3 {
        rig.wait(1_000);
        rig.fill(1);
    }
    assert_eq!(rig.stored(), [1, 2, 3]);
    let now = rig.now.wall.0;
    assert_eq!(seek(&mut rig, now), Some(3));
}

#[test]
fn an_owner_whose_confirmation_took_longer_than_the_time_to_live_delivers_only_after_a_barrier() {
    for (millis, paused_millis, is_delivered_at_once) in
        [(900, 0, true), (1_500, 0, false), (500, 1_000, false)]
    {
        let mut rig = rig();
        let retention = Retention { ttl_seconds: Some(1), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        rig.produce(B, producer("p"));
        rig.wait(10_000);
        rig.tell(B, send("p", 0));
        rig.tick(millis);
        // A lane's own time stands still while its process is paused.
        rig.now.wall.0 += paused_millis;
        rig.confirm_one();
        // A successor may have had the shard for all that time.
        let at_once = rig.received(A);
        assert_eq!(!at_once.is_empty(), is_delivered_at_once);
        rig.settle();
        assert_eq!([at_once, rig.received(A)].concat(), [0]);
    }
}

#[test]
fn what_an_owner_stores_while_its_clock_may_be_late_does_not_expire_when_the_clock_leaps() {
    let mut rig = rig();
    let retention = Retention { ttl_seconds: Some(60), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    (rig.now.wall.0, rig.now.doubt.later) = (rig.now.wall.0 - HOUR, HOUR);
    publish_at(&mut rig, 0);
    (rig.now.wall.0, rig.now.doubt.later) = (rig.now.wall.0 + HOUR, 0);
    rig.wait(59_000);
    assert_eq!(rig.unacked(), [0]);
    rig.wait(2_000);
    assert_eq!(rig.unacked(), [0; 0]);
}

#[test]
fn an_owner_whose_clock_may_be_ahead_ends_no_delay_early() {
    let mut rig = rig();
    rig.consume(A, subscribe(SubType::Shared), 10);
    let due = rig.now.wall.0 as i64 + 5_000;
    (rig.now.wall.0, rig.now.doubt.earlier) = (rig.now.wall.0 + 9_000, 9_000);
    rig.fill_with(1, |_, metadata| metadata.deliver_at = Some(due));
    rig.wait(5_000);
    assert_eq!(rig.received(A), [0; 0]);
    rig.wait(1);
    assert_eq!(rig.received(A), [0]);
}
