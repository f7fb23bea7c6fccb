//! The rebuild holds at every small shape, and each shortcut is caught.
//! `--nocapture` shows the state counts and the traces.

use model::rebuilds::{Shape, check};
use probe::Bug;

#[test]
fn the_rebuild_holds_at_every_small_shape() {
    for &shape in Shape::SMALL {
        match check(shape, None) {
            Ok(states) => println!("{}: holds in {states} states", shape.name),
            Err(trace) => panic!("{} fails: {trace:#?}", shape.name),
        }
    }
}

fn is_caught(bug: Bug, violation: &str) {
    let Err(trace) = check(Shape::SMALL[0], Some(bug)) else { panic!("{bug} was not caught") };
    println!("{bug} is caught: {}", trace.join("; "));
    assert!(trace.last().unwrap().contains(violation));
}

#[test]
fn catches_a_rebuild_that_asks_only_the_seats() {
    is_caught(Bug::AskOnlySeats, "the log differs");
}

#[test]
fn catches_a_rebuild_that_believes_the_listed_holders() {
    is_caught(Bug::BelieveListedHolders, "no holder");
}

#[test]
fn catches_a_rebuild_that_wants_two_copies_of_the_contents() {
    is_caught(Bug::ContentsOnTwoNodes, "the log differs");
}
