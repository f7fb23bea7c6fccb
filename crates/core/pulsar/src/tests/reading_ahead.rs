//! A subscription that drains a backlog quickly has several reads in flight, and a slow one has one.

use pulsar_wire::{Command, Flow, MessageId, SubType};
use topics::Totals;

use super::rig::*;

const ENTRIES: u64 = 20_000;

/// A backlog that takes some hundreds of reads, and a consumer without permits.
fn behind() -> (Rig, Vec<MessageId>) {
    let mut rig = Rig::tuned(|tuning| tuning.read_bytes = 4 << 10);
    let ids = rig.fill(ENTRIES);
    rig.crash();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.wait(10_000);
    rig.wait(10_000);
    (rig, ids)
}

fn take(rig: &mut Rig) -> Vec<MessageId> {
    let mut totals = Totals::default();
    rig.topics.check_invariants(&rig.shared, &mut totals);
    totals.assert_kept_by(&rig.shared);
    let id = |command| if let Command::Message(it) = command { Some(it.message_id) } else { None };
    rig.heard(A).into_iter().filter_map(id).collect()
}

/// Answers all the reads that are in flight, and none that those answers lead to.
fn round_trip(rig: &mut Rig) {
    while rig.confirm_one() {}
    let events: Vec<_> = std::iter::from_fn(|| rig.log.answer_one()).collect();
    rig.tick(1);
    events.into_iter().rev().for_each(|event| _ = rig.report(Some(event)));
}

/// Returns how many round trips to storage it took for each read.
fn drain(rig: &mut Rig, ids: &[MessageId]) -> f64 {
    let (reads_before, mut round_trips, mut delivered) = (rig.log.reads_started, 0, Vec::new());
    rig.tell(A, Flow { consumer_id: 0, permits: ENTRIES as u32 });
    while delivered.len() < ids.len() {
        assert!(round_trips < ENTRIES, "it stands still after {}", delivered.len());
        round_trip(rig);
        round_trips += 1;
        delivered.extend(take(rig));
    }
    assert_eq!(delivered, ids);
    assert!(rig.log.reads.is_empty() && rig.shared.stats().read_bytes == 0, "something was read in vain");
    round_trips as f64 / (rig.log.reads_started - reads_before) as f64
}

#[test]
fn a_quick_consumer_has_many_reads_in_flight_whatever_order_they_are_answered_in() {
    let (mut rig, ids) = behind();
    let round_trips = drain(&mut rig, &ids);
    assert!(round_trips < 0.2, "{round_trips} for each read");
}

#[test]
fn the_gaps_that_short_answers_leave_are_filled() {
    let (mut rig, ids) = behind();
    rig.log.read_entries_max = Some(37);
    drain(&mut rig, &ids);
    assert!(rig.log.reads_started < ENTRIES / 37 * 3 / 2, "{}", rig.log.reads_started);
}

#[test]
fn a_slow_consumer_has_nothing_read_ahead() {
    let (mut rig, _) = behind();
    for _ in 0..100 {
        rig.tell(A, Flow { consumer_id: 0, permits: 20 });
        while rig.confirm_one() {}
        assert!(rig.log.reads.len() <= 1);
        rig.wait(200);
        assert_eq!(take(&mut rig).len(), 20);
    }
    assert!(rig.shared.stats().read_bytes < 20 << 10, "{}", rig.shared.stats().read_bytes);
}

#[test]
fn what_was_read_ahead_is_given_back_when_its_consumer_stops_or_leaves() {
    for leaves in [false, true] {
        let (mut rig, _) = behind();
        rig.tell(A, Flow { consumer_id: 0, permits: 5000 });
        (0..20).for_each(|_| round_trip(&mut rig));
        assert_eq!(take(&mut rig).len(), 5000);
        assert!(rig.shared.stats().read_bytes > 50 << 10, "{}", rig.shared.stats().read_bytes);
        if leaves {
            rig.disconnect(A);
        }
        (0..3).for_each(|_| rig.wait(1000));
        assert!(rig.shared.stats().read_bytes < 20 << 10, "{}", rig.shared.stats().read_bytes);
        assert!(take(&mut rig).is_empty() && rig.log.reads.is_empty());
    }
}
