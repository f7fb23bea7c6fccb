//! The roll call holds at every small shape, and each shortcut is caught.
//! `--nocapture` shows the state counts and the traces.

use model::histories::{Shape, check};
use probe::Bug;

#[test]
fn the_roll_call_holds_at_every_small_shape() {
    for &shape in Shape::SMALL {
        match check(shape, None) {
            Ok(states) => println!("{}: holds in {states} states", shape.name),
            Err(trace) => panic!("{} fails: {trace:#?}", shape.name),
        }
    }
}

fn is_caught(bug: Bug, name: &str) {
    let shape = Shape::named(name).expect("a test names a known shape");
    let Err(trace) = check(shape, Some(bug)) else { panic!("{bug} was not caught") };
    println!("{bug} is caught at {name}: {}", trace.join("; "));
    assert_eq!(trace.last().unwrap(), "and now two histories are confirmed");
}

macro_rules! caught {
    ($($test:ident: $bug:expr, $shape:literal;)*) => {
        $(#[test] fn $test() { is_caught($bug, $shape) })*
    };
}

caught! {
    catches_a_majority_that_signs: Bug::MajoritySigns, "five-nodes";
    catches_a_join_without_witnesses: Bug::JoinsAreNotWitnessed, "newcomer";
    catches_a_signature_that_does_not_fence: Bug::SigningDoesNotFence, "five-nodes";
    catches_a_node_that_signs_an_earlier_roll_call: Bug::SignEarlierRollCall, "two-stores";
    catches_an_emptied_disk_that_signs: Bug::EmptiedDiskSigns, "emptied-disk";
}
