//! A merge loses nothing, and each shortcut is caught. `--nocapture` shows the state count and the traces.

use model::merges::check;
use probe::Bug;

#[test]
fn a_merge_keeps_every_copy() {
    match check(1, None) {
        Ok(states) => println!("holds in {states} states"),
        Err(trace) => panic!("{trace:#?}"),
    }
}

fn is_caught(bug: Bug, violation: &str) {
    let Err(trace) = check(1, Some(bug)) else { panic!("{bug} was not caught") };
    println!("{bug} is caught: {}", trace.join("; "));
    assert!(trace.last().unwrap().contains(violation));
}

#[test]
fn catches_a_vouch_that_outlives_a_restart() {
    is_caught(Bug::VouchOutlivesRestart, "a sound disk lacks");
}

#[test]
fn catches_sources_that_go_before_the_contents_are_confirmed() {
    is_caught(Bug::DropSourcesAtOnce, "a sound disk lacks");
}

#[test]
fn catches_a_volume_that_goes_before_its_sources() {
    is_caught(Bug::TrimVolumeFirst, "a deleted message is back");
}

#[test]
fn catches_a_volume_that_some_seat_lacks() {
    for bug in [Bug::MergeOnOneVouch, Bug::VouchUnread, Bug::DraftIsHistory] {
        is_caught(bug, "a sound disk lacks");
    }
}
