//! When an owner rolls, trims and asks to be woken. Too soon wastes the metadata store's time, and too late a
//! client's.

use ledger::log::Log;
use ledger::meta::{MetaId, MetaReply};
use ledger::owner::Loss;
use ledger::{GenerationId, Revision, StorageState, Time};

use crate::broker::Phase;
use crate::cluster::{CONTENTS, Cluster, META, SWAPS, TOPIC};

fn with_closed_generations(count: u64) -> Cluster {
    let mut cluster = Cluster::serving();
    for _ in 0..count {
        cluster.append("old", "x");
        cluster.roll("old");
    }
    assert_eq!(cluster.closed().len() as u64, count);
    cluster
}

/// Hands a broker the reply to a swap that it never asked for.
fn answer_a_stray_swap(cluster: &mut Cluster, name: &'static str) {
    let broker = cluster.broker(name);
    broker.unanswered.push(MetaId(u64::MAX));
    broker.on_meta(MetaId(u64::MAX), MetaReply::Swapped(Revision(1_000)));
    cluster.run();
}

#[test]
fn a_generation_is_closed_for_its_age_only_if_it_holds_something() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").env.tuning.roll_age_seconds = 10;
    cluster.roll("old");
    cluster.append("old", "x");
    cluster.wait(7_000);
    assert_eq!(cluster.open_generation(), 2);
    cluster.wait(3_500);
    assert_eq!(cluster.open_generation(), 3);
    cluster.wait(12_000);
    assert_eq!(cluster.open_generation(), 3);
}

#[test]
fn a_generation_is_closed_promptly_for_its_size() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").env.tuning.roll_bytes = 2;
    cluster.append("old", "x");
    cluster.wait(100);
    assert_eq!(cluster.open_generation(), 1);
    cluster.append("old", "y");
    assert_eq!(cluster.open_generation(), 2);
}

/// Otherwise the whole queue would be written again for each little that a slow disk confirms.
#[test]
fn a_roll_for_size_waits_while_it_would_write_much_again() {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    ["a", "b", "c"].iter().for_each(|node| cluster.hold(node, &["old"]));
    (0..10).for_each(|_| cluster.append("old", "y"));
    cluster.wait(1_500);
    cluster.broker("old").env.tuning.roll_bytes = 1;
    cluster.wait(500);
    assert_eq!(cluster.stats("a").entries_appended, CONTENTS + 11);

    ["a", "b", "c"].iter().for_each(|node| cluster.release(node, &["old"]));
    cluster.wait(500);
    assert_eq!(cluster.open_generation(), 2, "it was only put off");
}

#[test]
fn an_owner_that_cannot_confirm_rolls_at_once_and_one_that_can_takes_its_time() {
    for (dead, generation_soon) in [(&["a"][..], 1), (&["a", "b"], 2)] {
        let mut cluster = Cluster::serving();
        cluster.start("d");
        cluster.start("e");
        dead.iter().for_each(|node| cluster.kill(node));
        cluster.wait(100);
        assert_eq!(cluster.open_generation(), generation_soon);
        cluster.wait(1_000);
        assert_eq!(cluster.open_generation(), 2);
    }
}

#[test]
fn a_roll_that_finds_a_rivals_claim_gives_up_without_writing() {
    let mut cluster = Cluster::serving();
    cluster.hold("old", &["a", "b", "c"]);
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.claim("new");
    cluster.roll("old");
    assert!(matches!(cluster.loss("old"), Some(Loss::Superseded(Some(_)))));
}

#[test]
fn a_roll_whose_probe_has_no_answer_is_tried_again_later() {
    let mut cluster = Cluster::serving();
    cluster.hold("old", &[META]);
    cluster.roll("old");
    cluster.time_out("old");
    cluster.release("old", &[META]);
    assert_eq!(cluster.open_generation(), 1);
    cluster.wait(1_250);
    assert_eq!(cluster.open_generation(), 2);
}

#[test]
fn the_reply_to_another_request_completes_no_roll_claim_or_close() {
    let mut cluster = Cluster::serving();
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.roll("old");
    answer_a_stray_swap(&mut cluster, "old");
    assert_eq!(cluster.log("old").open_generation(), GenerationId(1));

    let claimed_epoch = |cluster: &mut Cluster| match &cluster.broker("new").phase {
        Phase::TakingOver(takeover) => takeover.claimed_epoch().map(|epoch| epoch.0),
        Phase::Serving(_) | Phase::Lost(_) => panic!("the takeover has ended"),
    };
    cluster.hold_only(SWAPS, "new", &[META]);
    cluster.hold("new", &["a", "b", "c"]);
    cluster.claim("new");
    answer_a_stray_swap(&mut cluster, "new");
    assert_eq!(claimed_epoch(&mut cluster), None);

    cluster.release("new", &[META]);
    cluster.hold_only(SWAPS, "new", &[META]);
    cluster.release("new", &["a", "b", "c"]);
    answer_a_stray_swap(&mut cluster, "new");
    assert_eq!(claimed_epoch(&mut cluster), Some(2));
}

/// A deadline that has passed would keep the lane's thread spinning.
#[test]
fn whoever_only_waits_does_not_ask_to_be_woken_at_once() {
    let mut cluster = Cluster::serving();
    cluster.wait(100);
    assert_eq!(cluster.log("old").deadline(), Time::NEVER);

    cluster.hold("new", &["a", "b", "c"]);
    cluster.claim("new");
    let broker = cluster.broker("new");
    let Phase::TakingOver(takeover) = &broker.phase else { panic!("no seat has answered") };
    assert!(broker.env.now.time < takeover.deadline() && takeover.deadline() < Time::NEVER);
}

#[test]
fn a_trim_keeps_the_generation_that_it_names() {
    let mut cluster = with_closed_generations(2);
    cluster.log("old").trim(TOPIC, GenerationId(2));
    cluster.wait(1_250);
    assert_eq!(Vec::from_iter(cluster.closed().iter().map(|closed| closed.id)), [GenerationId(2)]);
}

#[test]
fn trims_go_out_once_a_second_and_a_few_at_a_time() {
    let mut cluster = with_closed_generations(40);
    // Forty rolls take a whole number of seconds, so this is just past the moment for trims.
    cluster.wait(250);
    cluster.log("old").trim(TOPIC, GenerationId(41));
    cluster.hold("old", &[META]);
    cluster.wait(500);
    assert_eq!(cluster.broker("old").unanswered.len(), 0);
    cluster.wait(3_000);
    assert_eq!(cluster.broker("old").unanswered.len(), 32);
    cluster.release("old", &[META]);
    cluster.wait(1_000);
    assert_eq!(cluster.closed(), []);
}

#[test]
fn a_trim_is_not_asked_for_again_while_it_is_on_its_way() {
    let mut cluster = with_closed_generations(1);
    cluster.log("old").trim(TOPIC, GenerationId(2));
    cluster.hold("old", &[META]);
    cluster.wait(3_000);
    assert_eq!(cluster.broker("old").unanswered.len(), 1);
}

#[test]
fn an_owner_does_not_roll_to_seats_that_are_no_better() {
    let mut cluster = Cluster::serving();
    cluster.start("d");
    cluster.set_state("d", StorageState::Draining);
    cluster.set_state("c", StorageState::Draining);
    cluster.wait(3_000);
    assert_eq!(cluster.open_generation(), 1);
}

#[test]
fn a_generation_in_which_nothing_was_confirmed_leaves_no_record() {
    let mut cluster = Cluster::new(3, &["a", "b", "c"]);
    cluster.hold("old", &["a", "b", "c"]);
    cluster.claim("old");
    cluster.append("old", "x");
    cluster.roll("old");
    assert!(cluster.open_generation() > 1);
    assert_eq!(cluster.closed(), []);
}

#[test]
fn a_takeover_gives_up_when_it_finds_that_a_rival_has_gone_on() {
    let mut cluster = Cluster::serving();
    cluster.hold("slow", &["a", "b", "c"]);
    cluster.claim("slow");
    cluster.claim("new");
    cluster.append("new", "x");
    cluster.release("slow", &["a", "b", "c"]);
    cluster.wait(100);
    assert!(matches!(cluster.loss("slow"), Some(Loss::Superseded(Some(_)))));
}

#[test]
fn a_claim_names_the_broker_that_made_it() {
    let mut cluster = Cluster::serving();
    cluster.claim("new");
    assert_eq!(cluster.record().unwrap().value.owner.name, "new");
}

#[test]
fn a_shard_rolls_once_after_nodes_have_joined_and_not_after_a_spare_has_restarted() {
    let mut cluster = Cluster::serving();
    for node in ["d", "e", "f"] {
        cluster.start(node);
        cluster.tell("old");
        cluster.wait(3_000);
    }
    assert_eq!(cluster.open_generation(), 1, "more may be coming");
    cluster.wait(30_000);
    assert_eq!(cluster.open_generation(), 2);
    let mut seats = cluster.seats();
    seats.sort();
    assert_eq!(seats, ["d", "e", "f"]);

    cluster.kill("a");
    cluster.start("a");
    cluster.wait(30_000);
    assert_eq!(cluster.open_generation(), 2);
}
