//! What a writer sends to each seat, and what it makes of the seat's answers and silences.
//!
//! These scripts stand between the log and its seats: they take the frames that it queues, and answer by hand.

use std::time::Duration;

use ledger::log::{Log, Ticket};
use ledger::owner::{Health, Notice};
use ledger::protocol::{Append, Appended, Frame, FrameId, Refusal, Reply};
use ledger::{Extent, GenerationId, Key, LedgerId, Payload, Tenure};

use crate::cluster::{Cluster, Name, TOPIC};

const SEATS: [Name; 3] = ["a", "b", "c"];

fn append(cluster: &mut Cluster, text: &'static str) {
    cluster.log("old").append(TOPIC, Payload::new(text));
}

/// Takes what the log has for each of its three seats.
fn flush(cluster: &mut Cluster) -> [Vec<Frame>; 3] {
    let broker = cluster.broker("old");
    broker.flush();
    SEATS.map(|seat| std::mem::take(&mut broker.env.nodes.get_mut(seat).unwrap().outgoing.frames))
}

fn appends_in(frames: &[Frame]) -> impl Iterator<Item = Append> {
    frames.iter().flat_map(|frame| frame.appends.to_vec().unwrap())
}

fn key_in(frame: &Frame) -> Key {
    let mut listing = ledger::protocol::Listing::default();
    frame.appends.list(&mut listing).unwrap();
    listing.iter().next().unwrap().key
}

fn answer(cluster: &mut Cluster, seat: Name, frame: &Frame, outcome: Result<(), Refusal>) {
    let refused = Vec::from_iter(outcome.err().map(|refusal| (key_in(frame), refusal)));
    let broker = cluster.broker("old");
    let seat = broker.env.nodes.get(seat).unwrap().occupant().unwrap().clone();
    broker.on_storage(&seat, Reply::Appended(Appended { frame: frame.id, refused }));
}

/// Has a and b confirm one more entry. Returns the frame that c has yet to answer.
fn confirm_without_c(cluster: &mut Cluster, text: &'static str) -> Frame {
    append(cluster, text);
    let [a, b, mut c] = flush(cluster);
    answer(cluster, "a", &a[0], Ok(()));
    answer(cluster, "b", &b[0], Ok(()));
    c.remove(0)
}

fn tick_after(cluster: &mut Cluster, millis: u64) {
    let broker = cluster.broker("old");
    broker.env.now.time = broker.env.now.time + Duration::from_millis(millis);
    broker.tick();
}

fn entry_ids(frames: &[Frame]) -> Vec<Vec<u64>> {
    let with_entries = appends_in(frames).filter(|append| !append.entries.is_empty());
    with_entries.map(|append| append.entries.iter().map(|entry| entry.id).collect()).collect()
}

fn confirmed_ends(frames: &[Frame]) -> Vec<(LedgerId, Extent)> {
    appends_in(frames).flat_map(|append| append.confirmed_ends).collect()
}

fn health(cluster: &mut Cluster, node: Name) -> Health {
    let env = &cluster.broker("old").env;
    env.nodes.get(node).unwrap().health(env.now.time)
}

#[test]
fn each_new_end_is_announced_once_and_an_idle_shard_then_sends_nothing() {
    let mut cluster = Cluster::serving();
    // The end of the contents is announced first.
    cluster.wait(1_000);
    let announced_later = |cluster: &mut Cluster| {
        tick_after(cluster, 0);
        tick_after(cluster, 400);
        confirmed_ends(&flush(cluster)[0])
    };
    confirm_without_c(&mut cluster, "x");
    assert_eq!(announced_later(&mut cluster), [(TOPIC, Extent { entries: 1, bytes: 1 })]);
    confirm_without_c(&mut cluster, "y");
    confirm_without_c(&mut cluster, "z");
    assert_eq!(confirmed_ends(&flush(&mut cluster)[0]), []);
    assert_eq!(announced_later(&mut cluster), [(TOPIC, Extent { entries: 3, bytes: 3 })]);
    tick_after(&mut cluster, 0);
    assert_eq!(flush(&mut cluster)[0], []);
    assert!(cluster.log("old").is_quiet());
}

#[test]
fn an_end_that_has_waited_a_while_leaves_with_the_next_entry() {
    let mut cluster = Cluster::serving();
    // The end of the contents is announced first.
    cluster.wait(1_000);
    confirm_without_c(&mut cluster, "x");
    tick_after(&mut cluster, 0);
    tick_after(&mut cluster, 200);
    assert_eq!(flush(&mut cluster)[0], []);
    let frames = [confirm_without_c(&mut cluster, "y")];
    assert_eq!((appends_in(&frames).count(), confirmed_ends(&frames).len()), (1, 1));
}

#[test]
fn marks_do_not_wait_for_a_heartbeat_once_enough_is_confirmed() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").env.tuning.announce_bytes = 4;
    let mut announced_after = |text| {
        confirm_without_c(&mut cluster, text);
        confirmed_ends(&flush(&mut cluster)[0]).len()
    };
    assert_eq!(["xx", "xx", "xx", "xx"].map(&mut announced_after), [0, 1, 0, 1]);
}

#[test]
fn an_append_ends_with_the_entry_that_fills_it() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").env.tuning.append_bytes = 5;
    for _ in 0..7 {
        append(&mut cluster, "xx");
    }
    assert_eq!(entry_ids(&flush(&mut cluster)[0]), [vec![0, 1, 2], vec![3, 4, 5], vec![6]]);
}

#[test]
fn what_is_unconfirmed_goes_again_on_a_new_connection_and_only_there() {
    let mut cluster = Cluster::serving();
    append(&mut cluster, "x");
    flush(&mut cluster);
    cluster.connect("old", "a");
    assert_eq!(flush(&mut cluster).map(|appends| entry_ids(&appends).len()), [1, 0, 0]);
}

#[test]
fn a_seat_that_may_have_missed_a_confirmed_entry_causes_a_roll_and_no_other_does() {
    let mut cluster = Cluster::serving();
    append(&mut cluster, "x");
    flush(&mut cluster);
    SEATS.into_iter().for_each(|seat| cluster.connect("old", seat));
    cluster.wait(1_500);
    assert_eq!((cluster.confirmed("old").len(), cluster.open_generation()), (1, 1));

    confirm_without_c(&mut cluster, "y");
    cluster.connect("old", "c");
    cluster.wait(500);
    assert_eq!(cluster.open_generation(), 2);
}

#[test]
fn what_a_seat_has_refused_is_not_offered_again_before_the_next_heartbeat() {
    let mut cluster = Cluster::serving();
    append(&mut cluster, "x");
    let [a, ..] = flush(&mut cluster);
    answer(&mut cluster, "a", &a[0], Err(Refusal::Full));
    append(&mut cluster, "y");
    assert_eq!(entry_ids(&flush(&mut cluster)[0]), [[1]]);
    tick_after(&mut cluster, 0);
    assert_eq!(entry_ids(&flush(&mut cluster)[0]), [[0]]);
}

#[test]
fn a_seat_is_slow_once_its_oldest_unanswered_append_has_waited_for_half_a_second() {
    let mut cluster = Cluster::serving();
    let first = confirm_without_c(&mut cluster, "x");
    tick_after(&mut cluster, 10);
    confirm_without_c(&mut cluster, "y");
    answer(&mut cluster, "c", &first, Ok(()));
    (0..4).for_each(|_| tick_after(&mut cluster, 100));
    assert_eq!(health(&mut cluster, "c"), Health::Good);
    tick_after(&mut cluster, 100);
    assert_eq!(health(&mut cluster, "c"), Health::Poor);
}

#[test]
fn a_log_says_how_much_it_holds_and_for_how_long_it_has_confirmed_nothing() {
    let mut cluster = Cluster::serving();
    let stalled_millis = |cluster: &mut Cluster| {
        let now = cluster.broker("old").env.now.time;
        cluster.log("old").stalled_for(now).as_millis()
    };
    cluster.append("old", "x");
    tick_after(&mut cluster, 100);
    tick_after(&mut cluster, 100);
    assert_eq!(stalled_millis(&mut cluster), 0);

    cluster.log("old").append(TOPIC, Payload::new(vec![0; 1000]));
    let [a, b, _] = flush(&mut cluster);
    tick_after(&mut cluster, 0);
    tick_after(&mut cluster, 300);
    assert_eq!((stalled_millis(&mut cluster), cluster.log("old").unconfirmed_bytes()), (300, 1000));

    append(&mut cluster, "later");
    answer(&mut cluster, "a", &a[0], Ok(()));
    answer(&mut cluster, "b", &b[0], Ok(()));
    assert_eq!(stalled_millis(&mut cluster), 0);
}

#[test]
fn an_answer_about_another_generation_or_another_tenure_neither_confirms_nor_deposes() {
    let mut cluster = Cluster::serving();
    append(&mut cluster, "x");
    let [mut a, b, _] = flush(&mut cluster);
    answer(&mut cluster, "b", &b[0], Ok(()));
    let ours = a.remove(0);
    answer(&mut cluster, "a", &Frame { id: FrameId(ours.id.0 + 1), ..ours.clone() }, Ok(()));
    let key = key_in(&ours);
    for other in [Key { generation: GenerationId(0), ..key }, Key { tenure: Tenure(0), ..key }] {
        for notice in [Notice::Stored(Ticket(0)..Ticket(9)), Notice::Refused("a".into(), Refusal::Fenced)] {
            cluster.log("old").on_notice(other, notice, &mut Vec::new()).unwrap();
        }
    }
    assert_ne!(cluster.log("old").unconfirmed_bytes(), 0);
}

fn send_megabyte(cluster: &mut Cluster) -> [Vec<Frame>; 3] {
    cluster.log("old").append(TOPIC, Payload::new(vec![1; 1 << 20]));
    flush(cluster)
}

#[test]
fn a_lane_is_held_back_once_its_quorum_is_late() {
    let rooms = |bug| {
        probe::plant(bug);
        let mut cluster = Cluster::serving();
        let has_room = |cluster: &mut Cluster| cluster.broker("old").env.room_on_links() > 0;
        let frames = send_megabyte(&mut cluster);
        let at_first = has_room(&mut cluster);
        tick_after(&mut cluster, 300);
        let when_late = has_room(&mut cluster);
        SEATS
            .into_iter()
            .zip(&frames)
            .for_each(|(seat, frames)| answer(&mut cluster, seat, &frames[0], Ok(())));
        [at_first, when_late, has_room(&mut cluster)]
    };
    assert_eq!([Some(probe::Bug::NoWindow), None].map(rooms), [[true; 3], [true, false, true]]);
}

#[test]
fn a_stream_without_a_quorum_that_answers_holds_its_lane_back_only_for_a_while() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").unanswering.extend(SEATS);
    send_megabyte(&mut cluster);
    tick_after(&mut cluster, 3_000);
    assert_eq!(cluster.broker("old").env.room_on_links(), 0);
    tick_after(&mut cluster, 3_000);
    assert_eq!(cluster.broker("old").env.room_on_links(), u64::MAX);
}

#[test]
fn a_seat_that_lags_holds_nobody_back_and_in_the_end_gets_only_what_needs_it() {
    let mut cluster = Cluster::serving();
    let mut was_sent = Vec::new();
    for _ in 0..5 {
        let [a, b, c] = send_megabyte(&mut cluster);
        answer(&mut cluster, "a", &a[0], Ok(()));
        answer(&mut cluster, "b", &b[0], Ok(()));
        was_sent.push(!c.is_empty());
        tick_after(&mut cluster, 500);
        assert!(cluster.broker("old").env.room_on_links() > 0);
    }
    assert_eq!(was_sent, [true, true, true, false, false]);

    let [a, _, c] = send_megabyte(&mut cluster);
    answer(&mut cluster, "a", &a[0], Ok(()));
    tick_after(&mut cluster, 0);
    assert_eq!((entry_ids(&c), entry_ids(&flush(&mut cluster)[2])), (vec![], vec![vec![5]]));
}

/// Each frame takes longer than a ping may, and one seat is a frame behind the others.
#[test]
fn a_seat_is_not_left_out_because_large_frames_keep_its_pings_waiting() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").unanswering.extend(SEATS);
    send_megabyte(&mut cluster);
    tick_after(&mut cluster, 0);
    let [a, b, _] = send_megabyte(&mut cluster);
    tick_after(&mut cluster, 300);
    send_megabyte(&mut cluster);
    send_megabyte(&mut cluster);
    tick_after(&mut cluster, 1_000);
    answer(&mut cluster, "a", &a[0], Ok(()));
    answer(&mut cluster, "b", &b[0], Ok(()));
    assert_eq!(send_megabyte(&mut cluster).map(|frames| frames.len()), [1, 1, 1]);
}
