//! Whom a read asks, and how the owner learns that repair has changed who that should be.

use ledger::log::{Log, LogEvent};
use ledger::meta::Cause;
use ledger::protocol::{Class, ReadResult, Request, Span};
use ledger::reconcile::Question;
use ledger::{ClosedGeneration, GenerationId, LedgerId, Payload, ShardId, StorageState, volume};
use metadata_core::{at_once, seats};
use storage_engine::MemoryDisk;

use crate::cluster::{Cluster, META, Message, Name, READS, SWAPS, TOPIC};

const NODES: [Name; 3] = ["a", "b", "c"];

fn with_three_entries_closed() -> Cluster {
    let mut cluster = Cluster::serving();
    ["x", "y", "z"].into_iter().for_each(|text| cluster.append("old", text));
    cluster.roll("old");
    cluster
}

fn span(entries: std::ops::Range<u64>) -> Span {
    Span { generation: GenerationId(1), ledger: TOPIC, entries, bytes_max: 1000 }
}

/// Starts a read, and returns the holder that it goes to.
fn first_asked(cluster: &mut Cluster) -> Name {
    cluster.log("old").read(span(0..1), Class::Tail);
    let broker = cluster.broker("old");
    broker.flush();
    let is_asked = |node: &Name| !broker.env.nodes.get(node).unwrap().outgoing.tail_reads.is_empty();
    NODES.into_iter().find(is_asked).unwrap()
}

/// Changes the closed generation's record behind the owner's back, as repair does.
fn rewrite(cluster: &mut Cluster, change: impl FnOnce(&mut ClosedGeneration)) {
    let key = cluster.closed()[0].key(ShardId(0));
    let before = at_once(seats::status(&cluster.meta, key)).closed.unwrap();
    let mut after = before.value.clone();
    change(&mut after);
    let roll_call = cluster.roll_call().call.id;
    cluster.meta.answer(&Question::Rewrite {
        shard: key.shard,
        before: before.into(),
        after: after.into(),
        roll_call,
    });
}

#[test]
fn a_volume_stays_in_the_history_although_a_late_read_shows_its_draft() {
    let sources = with_three_entries_closed().closed();
    let seats = sources[0].seats.iter().flatten().cloned().collect();
    let draft = ClosedGeneration { id: GenerationId(9), ..volume::draft(&sources, 0..1, seats) };
    let mut in_force = draft.clone();
    in_force.volume.as_mut().unwrap().sources.clear();
    let mut refreshed = in_force.clone();
    refreshed.refresh(draft);
    assert_eq!(volume::sort_out(vec![refreshed]), (vec![in_force], vec![]));
}

#[test]
fn a_read_avoids_a_slow_holder_until_that_is_forgiven() {
    let mut cluster = with_three_entries_closed();
    let favourite = first_asked(&mut cluster);
    cluster.run();
    let env = &mut cluster.broker("old").env;
    env.nodes.mark_slow(favourite, env.now.time);
    assert_ne!(first_asked(&mut cluster), favourite);
    cluster.wait(10_000);
    assert_eq!(first_asked(&mut cluster), favourite);
}

#[test]
fn a_read_turns_to_another_holder_as_soon_as_its_own_has_died() {
    let mut cluster = with_three_entries_closed();
    let asked = first_asked(&mut cluster);
    assert!(cluster.broker("old").env.nodes.get(asked).unwrap().has_reads_out());
    cluster.kill(asked);
    assert_eq!(cluster.take_read("old"), ["x"]);
    assert!(!cluster.broker("old").env.nodes.iter().any(|(_, node)| node.has_reads_out()));
}

#[test]
fn reads_that_overlap_each_get_their_own_entries_and_a_cancelled_one_gets_none() {
    let mut cluster = with_three_entries_closed();
    let log = cluster.log("old");
    log.read(span(0..1), Class::Tail);
    let cancelled = log.read(span(1..2), Class::Tail);
    log.read(span(2..3), Class::Tail);
    log.cancel_read(cancelled);
    cluster.run();
    assert_eq!(cluster.take_read("old"), ["x", "z"]);
}

#[test]
fn a_read_that_no_holder_answers_makes_the_owner_look_for_new_holders() {
    let mut cluster = with_three_entries_closed();
    rewrite(&mut cluster, |closed| {
        closed.seats[0].as_mut().unwrap().node = "d".into();
        closed.ledgers.insert(TOPIC, ledger::Extent { entries: 1, ..closed.ledgers.get(TOPIC).unwrap() });
    });
    let first_holder = |cluster: &mut Cluster| cluster.log("old").closed()[0].seats[0].clone().unwrap().node;
    cluster.wait(1_000);
    assert_ne!(first_holder(&mut cluster), "d", "nothing has called for a look at the record");

    NODES.into_iter().for_each(|node| cluster.kill(node));
    cluster.read("old", 1, 0);
    cluster.wait(500);
    assert_eq!(first_holder(&mut cluster), "d");
    let entries = cluster.log("old").closed()[0].ledgers.get(TOPIC).unwrap().entries;
    assert_eq!(entries, 3, "the owner knows best which ledgers there are");
}

#[test]
fn a_read_skips_exactly_the_entries_that_an_operator_has_given_up() {
    let mut cluster = with_three_entries_closed();
    rewrite(&mut cluster, |closed| closed.lost.entry(TOPIC).or_default().push(0..2));
    cluster.claim("new");
    let id = cluster.log("new").read(span(1..3), Class::Tail);
    cluster.run();
    assert_eq!(cluster.broker("new").events, [LogEvent::Read { id, payloads: vec![Payload::lost()] }]);
}

#[test]
fn a_takeover_that_waited_for_an_operator_knows_what_else_was_given_up_meanwhile() {
    let mut cluster = with_three_entries_closed();
    cluster.hold("old", &[META]);
    for node in ["a", "b"] {
        cluster.restart_on(node, Default::default());
    }
    cluster.claim("new");
    cluster.wait(3_000);
    rewrite(&mut cluster, |closed| closed.lost.entry(TOPIC).or_default().push(0..2));
    crate::consent::accept(&mut cluster);
    assert!(cluster.log("new").closed()[0].lost.contains_key(&TOPIC));
}

/// Gives up the first two entries, as the operator's command does.
fn give_up(cluster: &mut Cluster) {
    let key = cluster.closed()[0].key(ShardId(0));
    let before = at_once(seats::status(&cluster.meta, key)).closed.unwrap();
    let lost = [(TOPIC, Vec::from_iter(Some(0..2)))].into();
    assert!(at_once(seats::give_up(&cluster.meta, key.shard, &before, lost)).is_some());
}

fn show_record(cluster: &mut Cluster) {
    let record = cluster.record().unwrap();
    cluster.log("old").on_record(&record);
}

fn knows_of_the_loss(cluster: &mut Cluster, broker: Name) -> bool {
    cluster.log(broker).closed()[0].lost.contains_key(&TOPIC)
}

#[test]
fn a_serving_owner_hears_of_entries_that_are_given_up_and_then_rolls() {
    let mut cluster = with_three_entries_closed();
    give_up(&mut cluster);
    show_record(&mut cluster);
    cluster.run();
    assert!(cluster.broker("old").events.contains(&LogEvent::EntriesGivenUp));
    cluster.wait(2_000);
    assert_eq!(cluster.open_generation(), 3);
    assert!(knows_of_the_loss(&mut cluster, "old"));
}

#[test]
fn an_owner_whose_watch_is_silent_cannot_roll_without_hearing_of_them() {
    for is_swapping in [false, true] {
        let mut cluster = with_three_entries_closed();
        if is_swapping {
            cluster.hold_only(SWAPS, "old", &[META]);
            cluster.roll("old");
            cluster.append("old", "late");
        }
        give_up(&mut cluster);
        cluster.release("old", &[META]);
        cluster.roll("old");
        cluster.wait(2_000);
        assert!(cluster.open_generation() > 2 && knows_of_the_loss(&mut cluster, "old"));
        assert_eq!(cluster.confirmed("old").len(), 3 + usize::from(is_swapping));
    }
}

#[test]
fn a_takeover_that_has_read_the_closed_generations_hears_of_them_under_the_same_claim() {
    let mut cluster = with_three_entries_closed();
    cluster.hold("new", &NODES);
    cluster.claim("new");
    let epoch = cluster.record().unwrap().value.epoch;
    give_up(&mut cluster);
    cluster.release("new", &NODES);
    cluster.wait(500);
    assert!(knows_of_the_loss(&mut cluster, "new"));
    assert_eq!(cluster.record().unwrap().value.epoch, epoch);
}

#[test]
fn entries_that_are_given_up_do_not_void_the_consent_to_another_loss() {
    let mut cluster = with_three_entries_closed();
    cluster.log("old").report_impasse(Cause::Loss("its cursors".into()));
    cluster.wait(1_000);
    give_up(&mut cluster);
    show_record(&mut cluster);
    cluster.wait(3_000);
    assert_eq!(cluster.open_generation(), 2);
    crate::consent::accept(&mut cluster);
    cluster.wait(3_000);
    assert!(cluster.broker("old").events.contains(&LogEvent::LossAccepted));
    assert!(knows_of_the_loss(&mut cluster, "old"));
}

#[test]
fn an_entry_is_called_unreadable_once_each_holder_has_either_denied_it_or_been_declared_lost() {
    let mut cluster = Cluster::serving();
    let old_disks = ["a", "b"].map(|node| (node, cluster.disk(node).clone()));
    cluster.append("old", "x");
    cluster.roll("old");
    old_disks.into_iter().for_each(|(node, disk)| cluster.restart_on(node, disk));
    cluster.kill("c");
    cluster.set_state("c", StorageState::Lost);
    cluster.read("old", 1, 0);
    cluster.wait(500);
    assert!(cluster.broker("old").events.iter().any(|event| matches!(event, LogEvent::Unreadable { .. })));
}

#[test]
fn an_owner_learns_where_a_drained_seat_has_gone_although_no_read_fails() {
    let mut cluster = with_three_entries_closed();
    cluster.set_state("a", StorageState::Draining);
    cluster.wait(5_000);
    rewrite(&mut cluster, |record| record.seats[0].as_mut().unwrap().node = "d".into());
    cluster.wait(10_000);
    assert_eq!(cluster.log("old").closed()[0].seats[0].as_ref().unwrap().node, "d");
}

#[test]
fn a_holder_that_sends_more_than_was_asked_for_is_cut_short() {
    let mut cluster = with_three_entries_closed();
    let id = cluster.log("old").read(span(1..2), Class::Tail);
    let result = ReadResult { id, shard: ShardId(0), payloads: vec![Payload::new("y"), Payload::new("z")] };
    let mut events = Vec::new();
    cluster.log("old").on_read(&"a".into(), result, &mut events);
    assert_eq!(events, [LogEvent::Read { id, payloads: vec![Payload::new("y")] }]);
}

/// Every holder has left a read unanswered for a while. Returns the one that is asked first, and the others.
fn with_every_holder_behind() -> (Cluster, Name, Vec<Name>) {
    let mut cluster = with_three_entries_closed();
    let favourite = first_asked(&mut cluster);
    cluster.run();
    cluster.take_read("old");
    NODES.into_iter().for_each(|node| cluster.hold_only(READS, "old", &[node]));
    let read = cluster.log("old").read(span(1..2), Class::Tail);
    cluster.wait(400);
    cluster.log("old").cancel_read(read);
    (cluster, favourite, NODES.into_iter().filter(|&node| node != favourite).collect())
}

#[test]
fn a_read_is_hedged_to_a_holder_that_is_behind_only_after_three_seconds() {
    for (millis, expected) in [(2_990, vec![]), (3_000, vec!["x"])] {
        let (mut cluster, _, others) = with_every_holder_behind();
        cluster.read("old", 1, 0);
        cluster.wait(millis);
        cluster.release("old", &others);
        assert_eq!(cluster.take_read("old"), expected, "after {millis} ms");
    }
}

#[test]
fn a_read_stays_in_a_long_queue_only_while_that_moves_and_holds_it() {
    for case in ["all are busy", "it is silent", "it has lost the read"] {
        let mut cluster = with_three_entries_closed();
        let favourite = first_asked(&mut cluster);
        let others: Vec<_> = NODES.into_iter().filter(|&node| node != favourite).collect();
        cluster.run();
        cluster.hold_only(READS, "old", &NODES);
        (0..200).for_each(|_| cluster.read("old", 1, 0));
        cluster.wait(400);
        cluster.read("old", 1, 1);
        for tenth in 0..31 {
            let serving = if case == "it is silent" { &others[..] } else { &NODES };
            serving.iter().for_each(|node| cluster.serve_one_read("old", node));
            if tenth == 25 && case == "it has lost the read" {
                cluster.connect("old", favourite);
            }
            cluster.wait(100);
        }
        cluster.release("old", &others);
        let was_hedged = cluster.take_read("old").contains(&"y".into());
        assert_eq!(was_hedged, case != "all are busy", "{case}");
    }
}

/// Adds to each holder's queue a read that nobody waits for.
fn lengthen_queues(cluster: &mut Cluster) {
    let reads =
        [1, 2, 3].map(|id| cluster.log("old").read(Span { ledger: LedgerId(id), ..span(0..1) }, Class::Tail));
    cluster.run();
    reads.into_iter().for_each(|read| cluster.log("old").cancel_read(read));
}

#[test]
fn a_read_leaves_a_queue_that_moves_after_twice_the_delay_of_the_other_holders() {
    for (tenths, expected) in [(36, vec![]), (44, vec!["y"])] {
        let mut cluster = with_three_entries_closed();
        let favourite = first_asked(&mut cluster);
        let others: Vec<_> = NODES.into_iter().filter(|&node| node != favourite).collect();
        cluster.run();
        cluster.take_read("old");
        cluster.hold_only(READS, "old", &NODES);
        for _ in 0..100 {
            let read = cluster.log("old").read(span(0..1), Class::Tail);
            cluster.run();
            cluster.log("old").cancel_read(read);
        }
        cluster.read("old", 1, 1);
        for tenth in 0..tenths {
            lengthen_queues(&mut cluster);
            // The others answer each read after two seconds.
            let serving = if tenth < 20 { &[favourite][..] } else { &NODES };
            serving.iter().for_each(|node| cluster.serve_one_read("old", node));
            cluster.wait(100);
        }
        cluster.release("old", &others);
        assert_eq!(cluster.take_read("old"), expected, "after {tenths} tenths of a second");
    }
}

#[test]
fn a_read_that_later_ones_have_overtaken_is_hedged_although_every_holder_is_answering() {
    let mut cluster = with_three_entries_closed();
    let favourite = first_asked(&mut cluster);
    let others: Vec<_> = NODES.into_iter().filter(|&node| node != favourite).collect();
    cluster.run();
    cluster.take_read("old");
    cluster.hold_only(READS, "old", &others);
    let is_for_y = |message: &Message| match message {
        Message::Request(Request::Read(reads)) => reads.iter().any(|read| read.span.entries.start == 1),
        _ => false,
    };
    cluster.hold_only(is_for_y, "old", &[favourite]);
    (0..100).for_each(|_| lengthen_queues(&mut cluster));
    cluster.take_read("old");
    cluster.read("old", 1, 1);
    for _ in 0..31 {
        cluster.wait(100);
        lengthen_queues(&mut cluster);
        others.iter().for_each(|node| cluster.serve_one_read("old", node));
    }
    cluster.release("old", &others);
    assert!(cluster.take_read("old").contains(&"y".into()));
}

#[test]
fn a_read_whose_holder_has_died_or_denied_it_goes_on_at_once_even_to_one_that_is_behind() {
    for has_died in [true, false] {
        let (mut cluster, favourite, others) = with_every_holder_behind();
        if !has_died {
            cluster.restart_on(favourite, MemoryDisk::default());
            cluster.release("old", &[favourite]);
        }
        cluster.read("old", 1, 0);
        if has_died {
            cluster.kill(favourite);
        }
        cluster.release("old", &others);
        assert_eq!(cluster.take_read("old"), ["x"]);
    }
}

#[test]
fn the_reads_of_different_ledgers_begin_at_different_holders() {
    let mut cluster = with_three_entries_closed();
    for ledger in [1, 2, 3] {
        cluster.log("old").read(Span { ledger: LedgerId(ledger), ..span(0..1) }, Class::Tail);
    }
    let broker = cluster.broker("old");
    broker.flush();
    assert_eq!(NODES.map(|node| broker.env.nodes.get(node).unwrap().outgoing.tail_reads.len()), [1; 3]);
}

#[test]
fn the_open_generation_is_read_from_its_seats() {
    let mut cluster = with_three_entries_closed();
    cluster.append("old", "w");
    cluster.read("old", 2, 0);
    assert_eq!(cluster.take_read("old"), ["w"]);
}
