//! Readers that seek all the time. The usual seeds reach a return after a seek too seldom to guard it.

use probe::Bug;
use sim::{Kind, Promise, Run};

fn seeking(kind: Kind, seed: u64) -> Run {
    Run { seekers: Some(kind), ..Run::new(seed) }
}

fn keeps_every_promise(kind: Kind) {
    for seed in 0..60 {
        assert_eq!(seeking(kind, seed).execute().violation, None, "seed {seed}");
    }
}

#[test]
fn javas_readers_get_every_message_from_where_they_have_sought_to() {
    keeps_every_promise(Kind::Java);
}

#[test]
fn gos_readers_get_every_message_from_where_they_have_sought_to() {
    keeps_every_promise(Kind::Go);
}

/// About two in five of these seeds catch it, against one in 600 of the usual ones.
#[test]
fn a_broker_that_passes_over_a_sought_message_is_caught() {
    let is_caught = |&seed: &u64| {
        let run = Run { bug: Some(Bug::SoughtIsTaken), faults: Some(&[]), ..seeking(Kind::Java, seed) };
        run.execute().violation.is_some_and(|violation| violation.promise == Promise::Order)
    };
    let caught = (0..100).filter(is_caught).count();
    assert!(caught >= 15, "only {caught} of 100 seeds catch it");
}

#[test]
fn the_newer_gos_seekers_keep_every_promise() {
    keeps_every_promise(Kind::NewerGo);
}

#[test]
fn the_seekers_of_cpp_keep_every_promise() {
    keeps_every_promise(Kind::Cpp);
}
