//! Topics that count their messages one by one. Pulsar's clients must not be able to tell.

use ledger::{LedgerId, Level, Payload};
use message::{Chunk, Metadata};
use probe::Bug;
use pulsar_wire::{MessageId, Subscribe};
use topics::{Request, Target};

use super::feeds::with_the_usual_topic_in_a_feed;
use super::loss::{entries, salvage};
use super::rig::*;

const READER: Address = Address { client: B, attachment: Attachment::Consumer(0) };
const SPACED: u64 = 1 << 20;
/// The most indices that a topic gives out in a second.
const PACE: u64 = 1 << 23;

fn at_level_2(mut rig: Rig) -> Rig {
    rig.shared.level = Level::TWO;
    rig
}

fn counting() -> Rig {
    at_level_2(Rig::tuned(|tuning| tuning.indexes_new_topics = true))
}

fn batches(rig: &mut Rig, count: u64, size: u32) {
    rig.fill_with(count, |_, metadata| metadata.batch_size = Some(size));
}

fn attach(rig: &mut Rig, topic: &str) {
    rig.disconnect(B);
    rig.heard(B);
    rig.shared.connections.on_connected(
        B,
        "",
        topics::ClientQuirks { goes_by_index: true, ..Default::default() },
    );
    rig.consume(B, Subscribe { topic: topic.into(), ..reader(MessageId::LATEST) }, 0);
}

fn locate(rig: &mut Rig, target: Target) {
    let handle = rig.handles[&READER];
    rig.with(|topics, cx| _ = topics.handle(READER, handle, Request::Locate(0, target), cx));
}

/// The number in each entry from there on, with the index that it says, and then the index at the end.
fn read_in(rig: &mut Rig, topic: &str, target: Target) -> (Vec<(u64, Option<u64>)>, u64) {
    attach(rig, topic);
    locate(rig, target);
    rig.settle();
    rig.flow(B, u32::MAX);
    let bodies = rig.frames(B).into_iter().filter_map(|frame| frame.body);
    let read = bodies.map(|body| (number_in(&body), body.metadata().unwrap().index())).collect();
    let progress = rig.topics.progress(rig.handles[&READER], &rig.shared).unwrap();
    assert!(progress.has_all);
    (read, progress.end)
}

fn read(rig: &mut Rig, target: Target) -> (Vec<(u64, Option<u64>)>, u64) {
    read_in(rig, TOPIC, target)
}

/// Runs a scenario as it is and with the bug, and returns what it gave each time.
fn with_and_without<T>(bug: Bug, scenario: impl Fn() -> T) -> [T; 2] {
    let outcomes = [None, Some(bug)].map(|bug| {
        probe::plant(bug);
        scenario()
    });
    probe::plant(None);
    outcomes
}

#[test]
fn a_resend_is_stored_once_after_a_takeover_although_its_entry_has_an_index() {
    let stored = with_and_without(Bug::FingerprintCoversIndex, || {
        let mut rig = counting();
        // The second has been forwarded from another topic, with the index that it had there.
        let mut sends = [send("gps", 0), send("gps", 1)];
        sends[1].body = sends[1].body.as_ref().map(|body| body.with_index(77));
        rig.produce(A, producer("gps"));
        sends.iter().for_each(|send| rig.tell(A, send.clone()));
        rig.take_over(|_| true);
        rig.produce(A, producer("gps"));
        sends.iter().for_each(|send| rig.tell(A, send.clone()));
        rig.settle();
        assert_eq!(rig.receipts(A).len(), 2);
        read(&mut rig, Target::First).0
    });
    assert_eq!(stored[0], [(0, Some(0)), (1, Some(1))]);
    assert_eq!(stored[1].len(), 4);
}

#[test]
fn so_is_one_whose_topic_has_forgotten_that_it_had_begun_to_count() {
    let mut rig = at_level_2(Rig::new());
    rig.produce(A, producer("gps"));
    attach(&mut rig, TOPIC);
    locate(&mut rig, Target::First);
    rig.tell(A, send("gps", 0));
    rig.take_over(|ledger| ledger != LedgerId::STATE);
    rig.produce(A, producer("gps"));
    rig.ask(A, send("gps", 0));
    assert_eq!((rig.stored(), read(&mut rig, Target::First).1), (vec![0], SPACED));
}

#[test]
fn indices_go_on_through_a_takeover() {
    let read = with_and_without(Bug::ReplayForgetsIndex, || {
        let mut rig = counting();
        batches(&mut rig, 1, 3);
        rig.wait(100);
        batches(&mut rig, 1, 2);
        rig.crash();
        batches(&mut rig, 1, 5);
        read(&mut rig, Target::First)
    });
    assert_eq!(read[0], (vec![(0, Some(0)), (1, Some(3)), (2, Some(5))], 10));
    assert_ne!(read[1], read[0]);
}

#[test]
fn every_index_leads_to_its_entry_in_a_few_reads() {
    let mut rig = counting();
    let sizes =
        (0..300).map(|number| if number % 7 == 0 { 90 } else { 1 + number % 3 }).collect::<Vec<u32>>();
    rig.fill_with(300, |number, metadata| metadata.batch_size = Some(sizes[number as usize]));
    rig.crash();
    let mut first = 0;
    for (number, size) in (0..).zip(sizes) {
        for index in [first, first + u64::from(size) - 1] {
            attach(&mut rig, TOPIC);
            let reads = rig.log.reads_started;
            locate(&mut rig, Target::Index(index));
            rig.settle();
            assert!(rig.log.reads_started - reads <= 16, "{} for {index}", rig.log.reads_started - reads);
            rig.flow(B, 1);
            assert_eq!(rig.received(B), [number]);
        }
        first += u64::from(size);
    }
    assert_eq!(read(&mut rig, Target::Index(first)), (vec![], first));
}

#[test]
fn a_search_reads_nothing_older_than_a_recent_entrys_ledger_and_nothing_from_the_bucket_for_the_disks() {
    let mut rig = counting();
    for _ in 0..40 {
        batches(&mut rig, 2, 50);
        rig.wait(100);
        rig.roll();
    }
    rig.crash();
    let generations = Vec::from_iter(rig.log.ledgers.keys().filter(|key| key.1 == LEDGER).map(|key| key.0));
    for generation in rig.log.closed.iter_mut().filter(|it| it.id < generations[30]) {
        generation.archived = Some(ledger::archive::Archived { home: Default::default(), is_index: false });
        generation.seats.clear();
    }
    for index in (3000..4000).step_by(25) {
        attach(&mut rig, TOPIC);
        rig.log.oldest_read = None;
        locate(&mut rig, Target::Index(index));
        rig.settle();
        let oldest = generations[if index < 3700 { 30 } else { index as usize / 100 }];
        assert!(rig.log.oldest_read.is_some_and(|it| it >= oldest), "{:?} for {index}", rig.log.oldest_read);
        rig.flow(B, 1);
        assert_eq!(
            rig.frames(B).pop().unwrap().body.unwrap().metadata().unwrap().index(),
            Some(index / 50 * 50)
        );
    }
}

#[test]
fn entries_from_before_the_first_such_client_are_spaced_and_those_on_their_way_too() {
    let mut rig = at_level_2(Rig::new());
    batches(&mut rig, 2, 3);
    rig.produce(A, producer("gps"));
    attach(&mut rig, TOPIC);
    rig.tell(A, send("gps", 7));
    locate(&mut rig, Target::End);
    rig.tell(A, send("gps", 8));
    rig.settle();
    rig.crash();
    let rest = vec![(1, None), (7, None), (8, Some(3 * SPACED))];
    assert_eq!(read(&mut rig, Target::Index(SPACED + 2)), (rest, 3 * SPACED + 1));
}

#[test]
fn a_chunked_message_takes_one_index() {
    let mut rig = counting();
    rig.fill_with(4, |number, metadata| {
        if number < 3 {
            let chunk = Some(Chunk { uuid: b"large", index: number as u32, count: 3 });
            *metadata = Metadata { chunk, sequence_id: 0, chunked_bytes: 24, ..*metadata };
        }
    });
    let all = vec![(0, Some(0)), (1, Some(0)), (2, Some(0)), (3, Some(1))];
    assert_eq!(read(&mut rig, Target::Index(0)), (all, 2));
}

#[test]
fn a_lost_entry_keeps_its_indices_and_hides_no_other() {
    let mut rig = counting();
    batches(&mut rig, 9, 2);
    for lost in [0, 3, 4, 5, 8] {
        entries(&mut rig, LEDGER)[lost] = Payload::lost();
    }
    rig.crash();
    let end = 16 + SPACED;
    assert_eq!(read(&mut rig, Target::Index(5)), (vec![(2, Some(4)), (6, Some(12)), (7, Some(14))], end));
    assert_eq!(read(&mut rig, Target::Index(8)), (vec![(6, Some(12)), (7, Some(14))], end));
    assert_eq!(read(&mut rig, Target::First).0.len(), 4);
}

#[test]
fn no_index_is_used_again_after_an_accepted_loss() {
    let next = with_and_without(Bug::IndexSurvivesLoss, || {
        let mut rig = counting();
        batches(&mut rig, 1, 2);
        rig.wait(100);
        batches(&mut rig, 1, 2);
        entries(&mut rig, LEDGER).pop();
        rig.log.recover(rig.now.wall, |_| false);
        rig.log.skip_ahead();
        rig.crash();
        batches(&mut rig, 1, 2);
        read(&mut rig, Target::Index(4)).0
    });
    assert_eq!(next, [vec![(2, Some(2 + 10 * PACE))], vec![]]);
}

#[test]
fn a_leap_passes_what_the_lost_time_can_have_given_out_and_is_made_once() {
    let mut rig = counting();
    rig.now.wall = ledger::WallTime(1_800_000_000_000);
    batches(&mut rig, 1, 2);
    rig.wait(100);
    let (mut end, began) = (2, rig.now.wall.0);
    for (seconds, is_written_to) in [(60, false), (3600, true), (50, true)] {
        rig.log.recover(rig.now.wall, |_| false);
        rig.log.skip_ahead();
        rig.now.wall.0 += seconds * 1000;
        rig.crash();
        let (before, age) = (end, (rig.now.wall.0 - began) / 1000);
        end = read(&mut rig, Target::End).1;
        assert!(end > before && (age + 10..=age + 11).contains(&(end / PACE)), "{end} after {age} s");
        for _ in 0..3 {
            if is_written_to {
                batches(&mut rig, 1, 2);
                end += 2;
            }
            rig.crash();
            assert_eq!(read(&mut rig, Target::End).1, end);
            rig.wait(100);
        }
    }
}

#[test]
fn a_later_restore_leaps_further_whichever_backup_it_takes() {
    let end_after = |is_from_newer: bool, seconds: u64| {
        let mut rig = counting();
        let began = 1_800_000_000_000;
        rig.now.wall.0 = began;
        batches(&mut rig, 1, 2);
        rig.wait(100);
        if is_from_newer {
            rig.now.wall.0 += 500_000;
            batches(&mut rig, 1, 2);
            rig.wait(100);
        }
        rig.log.recover(rig.now.wall, |_| false);
        rig.log.skip_ahead();
        rig.now.wall.0 = began + seconds * 1000;
        rig.crash();
        read(&mut rig, Target::End).1
    };
    for is_first_from_newer in [false, true] {
        assert_eq!(end_after(!is_first_from_newer, 630), end_after(is_first_from_newer, 600) + 30 * PACE);
    }
}

#[test]
fn a_salvaged_topic_is_read_again_under_later_indices() {
    let mut rig = counting();
    batches(&mut rig, 2, 2);
    rig.wait(100);
    *entries(&mut rig, LedgerId::STATE).last_mut().unwrap() = Payload::lost();
    salvage(&mut rig);
    let (read, end) = read(&mut rig, Target::Index(3));
    // The entries' indices begin as far beyond the shard's floor as they take.
    assert_eq!((read.len(), end), (2, (1 << 44) + 4 * SPACED));
}

#[test]
fn only_an_offset_from_before_a_salvage_is_kept_when_its_topic_has_another_ordinal() {
    use topics::groups::{Follow, Followed, Hold};
    use topics::transactions::Letter;

    let mut rig = counting();
    batches(&mut rig, 2, 2);
    rig.wait(100);
    let is_gone = |rig: &mut Rig, index| {
        let follow = Follow {
            topic: records::TopicName::parse(TOPIC).unwrap(),
            ordinal: Some(9),
            group: "billing".into(),
            hold: Hold::Exactly(index),
            serial: Default::default(),
            asker: (topics::transactions::LaneId { broker: ledger::Incarnation(0), lane: 0 }, 0),
        };
        rig.with(|topics, cx| topics.on_follow(Box::new(follow), cx));
        rig.wait(100);
        matches!(rig.shared.letters.pop(), Some(Letter::Followed(.., Followed::Gone)))
    };
    assert!(is_gone(&mut rig, 3));
    *entries(&mut rig, LedgerId::STATE).last_mut().unwrap() = Payload::lost();
    salvage(&mut rig);
    let end = read(&mut rig, Target::End).1;
    assert_eq!([end - 1, 3].map(|index| is_gone(&mut rig, index)), [true, false]);
}

#[test]
fn a_feed_has_indices_of_its_own() {
    let feed = format!("{TOPIC}*-partition-0");
    let mut rig = at_level_2(with_the_usual_topic_in_a_feed());
    read_in(&mut rig, &feed, Target::First);
    batches(&mut rig, 1, 3);
    assert_eq!(read(&mut rig, Target::First).1, SPACED);
    batches(&mut rig, 1, 2);
    let expected = (vec![(0, Some(0)), (1, Some(3))], 5);
    assert_eq!(read_in(&mut rig, &feed, Target::First), expected);
    rig.crash();
    assert_eq!(read_in(&mut rig, &feed, Target::First), expected);
    assert_eq!(read_in(&mut rig, &feed, Target::Index(4)).0, [(1, Some(3))]);
}

#[test]
fn nothing_is_counted_before_the_upgrade_is_finalized() {
    let mut rig = counting();
    rig.shared.level = Level::ONE;
    rig.fill(1);
    attach(&mut rig, TOPIC);
    locate(&mut rig, Target::First);
    assert!(error_in(&rig.heard(B)).is_some());
    rig.fill(1);
    assert!(rig.log.entries(LEDGER).all(|entry| Metadata::of_body(&entry.bytes).unwrap().index().is_none()));
}

#[test]
fn an_owner_that_can_confirm_nothing_locates_nothing() {
    let reads = with_and_without(Bug::LocateWithoutBarrier, || {
        let mut rig = counting();
        rig.fill(2);
        rig.crash();
        attach(&mut rig, TOPIC);
        locate(&mut rig, Target::First);
        rig.log.reads.len()
    });
    assert_eq!(reads, [0, 1]);
}

#[test]
#[should_panic(expected = "an index is used again")]
fn known_issue_no_index_is_used_again_after_a_restore_that_leaves_no_trace() {
    let mut rig = counting();
    batches(&mut rig, 1, 2);
    rig.wait(100);
    let image = rig.log.ledgers.clone();
    batches(&mut rig, 1, 2);
    rig.log.ledgers = image;
    rig.log.recover(rig.now.wall, |_| false);
    rig.crash();
    assert!(read(&mut rig, Target::End).1 >= 4, "an index is used again");
}

#[test]
#[should_panic(expected = "the search has missed it")]
fn known_issue_a_feeds_message_is_found_by_a_time_that_is_minutes_ahead() {
    let feed = format!("{TOPIC}*-partition-0");
    let mut rig = at_level_2(with_the_usual_topic_in_a_feed());
    read_in(&mut rig, &feed, Target::First);
    let now = rig.now.wall.0;
    rig.fill_with(1, |_, metadata| metadata.publish_time = now + 300_000);
    let found = read_in(&mut rig, &feed, Target::Time(ledger::WallTime(now + 200_000))).0;
    assert_eq!(found.len(), 1, "the search has missed it");
}

#[test]
fn the_end_stays_beyond_a_commit_that_was_shown_just_before_a_takeover() {
    let mut rig = counting();
    rig.produce(A, producer("p"));
    let id = rig.begin();
    rig.ask_all(A, super::transactions::send_in(id, send("p", 7)));
    rig.pass(100);
    attach(&mut rig, TOPIC);
    locate(&mut rig, Target::First);
    rig.settle();
    rig.flow(B, 10);
    rig.end(id, topics::transactions::Ending::Commit).unwrap();
    assert_eq!(rig.received(B), [7]);
    rig.crash();
    attach(&mut rig, TOPIC);
    locate(&mut rig, Target::End);
    rig.settle();
    assert!(matches!(rig.heard(B)[..], [pulsar_wire::Command::Error(_)]), "the end is told in doubt");
    rig.pass(100);
    assert_eq!(read(&mut rig, Target::End), (vec![], 1));
}
