//! The protocol holds at every small shape, and each wrong protocol is caught.
//! `--nocapture` shows the state counts and the traces.

use model::{Flaw, Shape, Violation, check};
use probe::Bug;

fn shape(name: &str) -> Shape {
    Shape::named(name).expect("a test names a known shape")
}

fn holds(name: &str) {
    match check(shape(name), None) {
        Ok(states) => println!("{name}: holds in {states} states"),
        Err(counterexample) => panic!("{name} fails {counterexample}"),
    }
}

fn is_caught(flaw: Flaw, name: &str, expected: Violation) {
    let Err(counterexample) = check(shape(name), Some(flaw)) else { panic!("{flaw:?} was not caught") };
    println!("{flaw:?} is caught at {name}, {counterexample}");
    assert_eq!(counterexample.violation, expected);
}

macro_rules! holds {
    ($($test:ident: $shape:literal,)*) => {
        $(#[test] fn $test() { holds($shape) })*

        #[test]
        fn every_small_shape_has_a_test() {
            assert_eq!(Shape::SMALL.iter().map(|shape| shape.name).collect::<Vec<_>>(), [$($shape),*]);
        }
    };
}

macro_rules! caught {
    ($($test:ident: $flaw:expr, $shape:literal, $violation:ident;)*) => {
        $(#[test] fn $test() { is_caught($flaw, $shape, Violation::$violation) })*
    };
}

holds! {
    holds_with_three_seats: "three-seats",
    holds_with_two_ledgers: "two-ledgers",
    holds_with_an_empty_seat: "empty-seat",
    holds_with_fewer_seats_than_the_cluster_wants: "three-of-five-seats",
    holds_with_more_seats_than_copies: "four-seats-one-entry",
    holds_with_four_copies: "four-copies",
    holds_with_seats_that_share_no_write_set: "six-seats-no-entry",
}

caught! {
    catches_an_ack_before_fsync: Flaw::Planted(Bug::AckBeforeFsync), "three-seats", NoSurvivingCopy;
    catches_a_refusal_that_counts: Flaw::Planted(Bug::RefusalsCount), "three-seats", NoSurvivingCopy;
    catches_a_repeated_frame_that_lacks_an_entry: Flaw::Planted(Bug::RepeatLeavesOut), "three-seats", NoSurvivingCopy;
    catches_a_decision_on_one_fence_reply: Flaw::Planted(Bug::OneFenceReplySuffices), "three-seats", StaleBarrier;
    catches_a_timeout_taken_for_a_denial: Flaw::Planted(Bug::TimeoutIsAbsent), "three-seats", StaleBarrier;
    catches_a_doubtful_denial_taken_for_sure: Flaw::Planted(Bug::DoubtfulIsSure), "three-seats", ConfirmedBeyondEnd;
    catches_damage_read_as_absence: Flaw::Planted(Bug::DamageIsAbsence), "three-seats", ConfirmedBeyondEnd;
    catches_a_restart_that_does_not_fence: Flaw::Planted(Bug::RestartDoesNotFence), "empty-seat", StaleBarrier;
    catches_a_close_without_copies: Flaw::Planted(Bug::NoCopy), "three-seats", NoSurvivingCopy;
    catches_confirming_during_a_roll: Flaw::Planted(Bug::ConfirmDuringRoll), "three-seats", ConfirmedBeyondEnd;
    catches_an_abandoned_roll: Flaw::Planted(Bug::AbandonRoll), "three-seats", StaleBarrier;
    catches_a_barrier_that_asks_nobody: Flaw::Planted(Bug::NoBarrier), "three-seats", StaleBarrier;
    catches_a_barrier_during_a_roll: Flaw::BarrierDuringRoll, "three-seats", StaleBarrier;
    catches_a_barrier_across_write_sets: Flaw::Planted(Bug::BarrierAnyTwo), "six-seats-no-entry", StaleBarrier;
    catches_a_mark_that_runs_ahead: Flaw::MarkRunsAhead, "three-seats", NoSurvivingCopy;
    catches_a_close_that_ignores_a_rival: Flaw::CloseIgnoresClaim, "empty-seat", EndChanged;
    catches_an_unrecorded_substitute: Flaw::SubstituteUnrecorded, "three-seats", NoSurvivingCopy;
    recovery_waits_for_a_silent_seat_when_another_has_restarted: Flaw::NoOperator, "three-seats", Undecidable;
}
