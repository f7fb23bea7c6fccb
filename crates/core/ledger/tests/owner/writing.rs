//! Appends, barriers, rolls and trims.

use ledger::log::{Log, LogEvent};
use ledger::owner::Loss;
use ledger::{GenerationId, LedgerId, Payload};

use crate::cluster::{CONTENTS, Cluster, META, SWAP_REPLIES, SWAPS, TOPIC, TOPIC_TRIMS};

#[test]
fn failure_08_a_new_seat_gets_nothing_before_the_record_names_it() {
    let mut cluster = Cluster::serving();
    cluster.start("d");
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.kill("c");
    cluster.wait(1000);
    cluster.append("old", "x");
    cluster.wait(1000);
    assert_eq!(cluster.stats("d").entries_appended, 0);
    assert!(cluster.confirmed("old").is_empty());

    cluster.release("old", &[META]);
    assert_eq!(cluster.stats("d").entries_appended, CONTENTS + 1);
    assert_eq!(cluster.confirmed("old"), ["2:0 x"]);
}

#[test]
fn failure_09_acknowledgements_from_before_a_roll_count_for_nothing_after_it() {
    let mut cluster = Cluster::serving();
    cluster.hold("b", &["old"]);
    cluster.hold("c", &["old"]);
    cluster.append("old", "x");
    cluster.hold("old", &["a", "b", "c"]);
    cluster.roll("old");
    assert!(cluster.open_generation() > 1);

    // One acknowledgement came before the roll, and two come after it.
    cluster.release("b", &["old"]);
    cluster.release("c", &["old"]);
    cluster.release("old", &["b"]);
    assert!(cluster.confirmed("old").is_empty());

    cluster.release("old", &["c"]);
    assert_eq!(cluster.confirmed("old"), [format!("{}:0 x", cluster.open_generation())]);
}

#[test]
fn failure_10_a_seat_that_missed_entries_gets_a_closed_record_to_repair_from() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").env.nodes.disconnected("c");
    cluster.append("old", "x");
    cluster.connect("old", "c");
    assert_eq!(cluster.stats("c").entries_appended, CONTENTS);

    cluster.wait(1500);
    let closed = &cluster.closed()[0];
    assert_eq!(closed.ledgers.get(TOPIC).unwrap().entries, 1);
    assert!(closed.seats.iter().flatten().any(|holder| holder.node == "c"));
}

#[test]
fn failure_11_a_slow_seat_pins_no_memory_and_is_replaced() {
    let mut cluster = Cluster::serving();
    cluster.start("d");
    cluster.hold("old", &["c"]);
    cluster.append("old", "x");
    assert_eq!(cluster.log("old").unconfirmed_bytes(), 0);

    cluster.wait(1500);
    assert!(cluster.seats().contains(&"d".into()) && !cluster.seats().contains(&"c".into()));
}

#[test]
fn failure_20_a_roll_whose_reply_was_lost_is_recognised() {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    cluster.hold_only(SWAP_REPLIES, META, &["old"]);
    cluster.roll("old");
    cluster.time_out("old");
    cluster.wait(50);

    cluster.append("old", "y");
    assert_eq!(cluster.confirmed("old"), ["1:0 x", "2:0 y"]);
    assert_eq!(cluster.history("old"), ["x"]);
}

#[test]
fn failure_21_nothing_is_written_again_until_the_close_has_committed() {
    let mut cluster = Cluster::serving();
    ["a", "b", "c"].into_iter().for_each(|seat| cluster.hold(seat, &["old"]));
    cluster.append("old", "x");
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.roll("old");
    cluster.time_out("old");
    ["a", "b", "c"].into_iter().for_each(|seat| cluster.release(seat, &["old"]));
    cluster.wait(1000);
    assert!(cluster.confirmed("old").is_empty(), "the roll could still apply, and cut the entry off");
    assert_eq!(cluster.stats("a").entries_appended, CONTENTS + 1);

    // The roll loses to a claim, whose recovery revives the original. There is no second copy.
    cluster.claim("new");
    cluster.release("old", &[META]);
    assert!(matches!(cluster.loss("old"), Some(Loss::Superseded(_))));
    cluster.roll("new");
    assert_eq!(cluster.history("new"), ["x"]);
}

#[test]
fn failure_22_only_the_owner_unlists_a_ledger() {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    cluster.roll("old");
    cluster.hold("old", &[META]);
    cluster.log("old").trim(TOPIC, GenerationId(2));
    cluster.wait(2_000);
    assert_eq!(cluster.held(TOPIC_TRIMS), [META]);
    cluster.hold("old", &["a", "b", "c"]);
    cluster.claim("new");

    cluster.release("old", &[META]);
    assert_eq!(cluster.closed_with_messages().len(), 1);

    cluster.log("new").trim(TOPIC, GenerationId(2));
    cluster.wait(2_000);
    assert!(cluster.closed().is_empty() && cluster.log("new").closed().is_empty());
}

#[test]
fn failure_23_many_reasons_to_roll_make_one_roll() {
    let mut cluster = Cluster::serving();
    cluster.start("d");
    cluster.append("old", "x");
    cluster.hold_only(SWAPS, "old", &[META]);
    cluster.broker("old").env.tuning.roll_bytes = 1;
    cluster.kill("c");
    cluster.roll("old");
    cluster.time_out("old");
    cluster.roll("old");

    cluster.release("old", &[META]);
    cluster.wait(2000);
    assert_eq!(cluster.open_generation(), 2);
    assert_eq!(cluster.history("old"), ["x"]);
}

#[test]
fn without_the_metadata_store_the_seats_that_work_carry_on() {
    let mut cluster = Cluster::serving();
    cluster.start("d");
    cluster.hold("old", &[META]);
    cluster.kill("c");
    cluster.wait(2000);
    cluster.time_out("old");
    cluster.append("old", "x");
    assert_eq!(cluster.confirmed("old"), ["1:0 x"]);
}

#[test]
fn a_deposed_owner_passes_no_barrier() {
    let mut cluster = Cluster::serving();
    cluster.hold("new", &["a"]);
    cluster.claim("new");
    cluster.log("old").barrier();
    cluster.run();
    assert_eq!(cluster.loss("old"), Some(&Loss::Fenced));
    assert!(cluster.broker("old").events.is_empty());
}

#[test]
fn a_barrier_shares_only_a_ticket_that_has_not_been_sent() {
    let mut cluster = Cluster::serving();
    cluster.hold("old", &["a", "b", "c"]);
    let append = cluster.log("old").append(TOPIC, Payload::new("x"));
    assert_eq!(cluster.log("old").barrier(), append);

    cluster.run();
    let barrier = cluster.log("old").barrier();
    assert!(barrier > append);
    cluster.release("old", &["a", "b"]);
    assert_eq!(cluster.broker("old").events.last(), Some(&LogEvent::Passed(barrier)));
}

#[test]
fn tickets_are_confirmed_in_one_order_across_ledgers() {
    let mut cluster = Cluster::new(4, &["a", "b", "c", "d"]);
    cluster.claim("old");
    let seats = cluster.seats();
    let name = |seat: usize| ["a", "b", "c", "d"].into_iter().find(|name| *name == seats[seat]).unwrap();
    cluster.hold("old", &[name(0), name(1)]);

    // Ledger 0 is written to seats 0, 1 and 2; ledger 1 to seats 1, 2 and 3.
    cluster.log("old").append(LedgerId(0), Payload::new("first"));
    cluster.append("old", "second");
    assert!(cluster.confirmed("old").is_empty());
    cluster.release("old", &[name(0)]);
    assert_eq!(cluster.confirmed("old"), ["1:0 first", "1:0 second"]);
}

#[test]
fn a_seat_whose_node_has_restarted_is_sent_nothing_more_although_it_has_the_same_disk() {
    let mut cluster = Cluster::serving();
    cluster.hold("old", &["b", META]);
    cluster.start("a");
    cluster.append("old", "x");
    assert_eq!((cluster.stats("a").entries_appended, cluster.confirmed("old").len()), (0, 0));
}

#[test]
fn a_slow_seat_is_sent_nothing_twice() {
    let mut cluster = Cluster::serving();
    cluster.hold("old", &[META]);
    cluster.hold("a", &["old"]);
    cluster.hold("b", &["old"]);
    cluster.append("old", "x");
    cluster.wait(9_000);
    assert_eq!(cluster.stats("a").entries_appended, CONTENTS + 1);
}

#[test]
fn nothing_is_unlisted_before_the_seats_have_a_note_of_that() {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    cluster.roll("old");
    cluster.hold("old", &["a", "b"]);
    cluster.log("old").trim(TOPIC, GenerationId(2));
    cluster.wait(3_000);
    assert_eq!(cluster.closed_with_messages().len(), 1);
    cluster.release("old", &["a", "b"]);
    cluster.wait(3_000);
    assert_eq!(cluster.closed_with_messages(), []);
}

#[test]
fn a_long_history_gains_generations_ever_more_slowly() {
    for (roll_bytes, roll_age_seconds) in [(1, 3600), (1 << 30, 1)] {
        let mut cluster = Cluster::serving();
        let tuning = &mut cluster.broker("old").env.tuning;
        *tuning =
            ledger::owner::LogTuning { roll_bytes, roll_age_seconds, long_history_bytes: 200, ..*tuning };
        cluster.roll("old");
        for _ in 0..150 {
            cluster.append("old", "x");
            cluster.wait(1_000);
        }
        assert!((5..40).contains(&cluster.closed().len()), "{} generations", cluster.closed().len());
        assert_eq!(cluster.confirmed("old").len(), 150);
    }
}

#[test]
fn long_contents_are_written_in_parts() {
    let mut cluster = Cluster::serving();
    cluster.broker("old").env.tuning.long_history_bytes = 40;
    (0..20).for_each(|_| cluster.append("old", "x"));
    cluster.roll("old");
    cluster.append("old", "y");
    let cut = cluster.cut("old").unwrap();
    assert_eq!(cut.records(Default::default(), Default::default()).unwrap().0.len(), 2);
    cluster.claim("new");
    let written = cluster.closed().pop().unwrap().ledgers.get(ledger::LedgerId::CONTENTS).unwrap();
    assert!(written.entries > 2 && written.bytes <= 45 * written.entries, "{written:?}");
    assert_eq!(cluster.history("new").len(), 21);
}
