//! After an operator has given up entries that no disk has.

use formats::STATE_LEDGER;
use ledger::log::{Log, LogEvent};
use ledger::meta::Cause;
use ledger::{LedgerId, Payload};
use pulsar_wire::{MessageId, Producer, SubType};
use topics::admin::{Outcome, Verb};

use super::operator::run;
use super::rig::*;

/// Four messages, of which the first two are acked.
fn half_acked() -> Rig {
    let mut rig = Rig::new();
    let ids = rig.fill(4);
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.ask(A, ack(&ids[..2]));
    rig.wait(100);
    rig
}

pub fn entries(rig: &mut Rig, ledger: LedgerId) -> &mut Vec<Payload> {
    rig.log.ledgers.iter_mut().find(|((_, each), _)| *each == ledger).unwrap().1
}

/// The shard must wait for consent, and need none again after another takeover.
pub fn salvage(rig: &mut Rig) {
    rig.claim(|_| true);
    rig.settle();
    rig.tick(3_600_000);
    assert!(!rig.topics.is_ready() && matches!(rig.log.impasse.take(), Some(Cause::Loss(_))));
    rig.log.skip_ahead();
    rig.report(Some(LogEvent::LossAccepted));
    rig.settle();
    rig.wait(100);
    rig.crash();
    assert!(rig.topics.is_ready() && rig.log.impasse.is_none());
}

#[test]
fn a_lost_message_is_skipped_and_the_rest_delivered() {
    let mut rig = half_acked();
    entries(&mut rig, LedgerId(1))[2] = Payload::lost();
    rig.crash();
    assert_eq!(rig.unacked(), [3]);
}

#[test]
fn lost_acks_mean_redelivery() {
    let mut rig = half_acked();
    *entries(&mut rig, LedgerId::STATE).last_mut().unwrap() = Payload::lost();
    salvage(&mut rig);
    assert_eq!(rig.unacked(), [0, 1, 2, 3]);
}

#[test]
fn an_owner_that_hears_of_lost_state_entries_saves_its_successor_a_salvage() {
    let mut rig = half_acked();
    rig.roll();
    let state = entries(&mut rig, LedgerId::STATE);
    state.fill(Payload::lost());
    let lost = 0..state.len() as u64;
    rig.log.closed[0].lost.entry(LedgerId::STATE).or_default().push(lost);
    rig.report(Some(LogEvent::EntriesGivenUp));
    rig.settle();
    rig.claim(|_| true);
    rig.settle();
    assert!(rig.topics.is_ready(), "{:?}", rig.log.impasse);
    assert_eq!(rig.unacked(), [2, 3]);
}

#[test]
fn a_cursor_beyond_the_end_of_its_topic_acks_no_later_message() {
    let mut rig = half_acked();
    entries(&mut rig, LedgerId(1)).truncate(1);
    salvage(&mut rig);
    assert_eq!(rig.unacked(), [0]);
}

#[test]
fn the_ledger_of_a_topic_whose_name_is_lost_goes_to_no_other_topic() {
    let mut rig = half_acked();
    entries(&mut rig, LedgerId::STATE).fill(Payload::lost());
    salvage(&mut rig);
    assert_eq!(rig.unacked(), [0; 0]);
    assert_eq!(rig.log.entries(LedgerId(1)).count(), 4);
}

/// Publishes one message to a topic, which is created if it is new.
fn publish_to(rig: &mut Rig, topic: &str) -> MessageId {
    rig.produce(B, Producer { topic: topic.into(), ..producer("p") });
    rig.tell(B, send("p", rig.log.closed.len() as u64));
    rig.settle();
    rig.disconnect(B);
    rig.receipts(B)[0]
}

#[test]
fn a_topic_whose_deletion_is_lost_does_not_get_the_messages_of_a_later_one() {
    for has_takeover in [false, true] {
        let mut rig = Rig::new();
        rig.consume(A, subscribe(SubType::Shared), 0);
        rig.roll();
        let before = rig.log.open_generation();
        assert_eq!(run(&mut rig, Verb::Delete), Outcome::Done);
        rig.heard(A);
        if has_takeover {
            rig.crash();
        }
        (0..3).for_each(|_| rig.wait(5_000));
        publish_to(&mut rig, "another");
        rig.roll();
        let later = rig
            .log
            .ledgers
            .iter_mut()
            .filter(|((id, ledger), _)| *id >= before && *ledger == LedgerId::STATE);
        later.for_each(|(_, entries)| entries.fill(Payload::lost()));
        salvage(&mut rig);
        assert_eq!(rig.unacked(), [0; 0], "it has another topic's messages");
    }
}

/// The shard goes on as if nothing had been stored after the generations that are in `kept`.
fn go_on_from(rig: &mut Rig, kept: usize) {
    rig.log.recover(rig.now.wall, |_| false);
    for generation in rig.log.closed.split_off(kept) {
        rig.log.ledgers.retain(|(id, _), _| *id != generation.id);
    }
    rig.log.skip_ahead();
    rig.crash();
}

#[test]
fn ids_rise_although_the_topics_of_a_lost_history_come_back_in_another_order() {
    let mut rig = Rig::new();
    let before = ["first", "second"].map(|topic| publish_to(&mut rig, topic));
    go_on_from(&mut rig, 0);
    let after = ["second", "first"].map(|topic| publish_to(&mut rig, topic));
    assert!(after.iter().all(|id| id.ledger > before[1].ledger), "{before:?}, and then {after:?}");
}

#[test]
fn ids_rise_after_a_loss_however_many_topics_the_lost_history_had() {
    let mut rig = Rig::new();
    let topics: Vec<_> = (0..2100).map(|number| format!("topic-{number}")).collect();
    let before = topics.iter().map(|topic| publish_to(&mut rig, topic)).max_by_key(|id| id.ledger).unwrap();
    go_on_from(&mut rig, 0);
    let after = publish_to(&mut rig, &topics[2099]);
    assert!(after.ledger > before.ledger, "{before:?}, and then {after:?}");
}

#[test]
fn ids_rise_after_a_loss_however_many_came_before_it() {
    let mut rig = Rig::new();
    for round in 1..=40 {
        let before = ["first", "second"].map(|topic| publish_to(&mut rig, topic))[1];
        go_on_from(&mut rig, 0);
        let after = publish_to(&mut rig, "second");
        assert!(after.ledger > before.ledger, "round {round}: {before:?}, and then {after:?}");
        go_on_from(&mut rig, 0);
    }
}

/// A shard among so many has 96 tags, and room for 16 late topics at a time.
fn short_of_tags() -> Rig {
    let mut rig = Rig::new();
    rig.shared = topics::Shared::new(Default::default(), 1 << 20, [0; 32]);
    rig
}

#[test]
fn a_topic_is_made_anew_under_higher_ids_long_after_its_shard_has_used_up_its_tags() {
    let mut rig = short_of_tags();
    let (mut last, mut others) = (0, Vec::new());
    for life in 0..200 {
        let ids = rig.fill(2);
        assert!(ids[0].ledger > last && !others.contains(&ids[0].ledger), "life {life}: {ids:?}");
        last = ids[0].ledger;
        if life % 7 == 0 {
            rig.crash();
        }
        if life >= 110 {
            others.push(publish_to(&mut rig, "other").ledger);
            assert_ne!(others.last(), Some(&last));
        }
        rig.consume(A, subscribe(SubType::Shared), 10);
        let delivered: Vec<_> = rig.messages(A).into_iter().map(|(_, message)| message.message_id).collect();
        assert_eq!(delivered, ids);
        assert!(is_receipt(&rig.ask(A, ack(&ids))));
        rig.disconnect(A);
        run(&mut rig, Verb::Delete);
        rig.heard(FILLER);
    }
    go_on_from(&mut rig, 0);
    assert!(rig.fill(1)[0].ledger > last);
}

#[test]
fn a_topic_is_refused_rather_than_given_anothers_ids_but_only_until_one_is_deleted() {
    let mut rig = short_of_tags();
    let mut ledgers: Vec<_> =
        (0..111).map(|it| publish_to(&mut rig, &format!("topic-{it}")).ledger).collect();
    ledgers.push(rig.fill(1)[0].ledger);
    let answer = rig.ask(B, Producer { topic: "last".into(), ..producer("p") });
    assert_eq!(error_in(&answer), Some(pulsar_wire::ServerError::NotAllowed));
    run(&mut rig, Verb::Delete);
    ledgers.push(publish_to(&mut rig, "last").ledger);
    assert!(ledgers.is_sorted_by(|first, second| first < second));
}

#[test]
fn ids_rise_although_a_topics_deletion_and_its_successor_are_lost_and_the_older_ids_stay() {
    let mut rig = Rig::new();
    let kept = rig.fill(1)[0];
    rig.roll();
    run(&mut rig, Verb::Delete);
    rig.heard(FILLER);
    let lost = rig.fill(1)[0];
    go_on_from(&mut rig, 1);
    let new = rig.fill(1)[0];
    assert!(kept.ledger < lost.ledger && lost.ledger < new.ledger, "{kept:?}, {lost:?} and then {new:?}");

    rig.consume(A, subscribe(SubType::Shared), 10);
    let delivered: Vec<_> = rig.messages(A).into_iter().map(|(_, message)| message.message_id).collect();
    assert_eq!(delivered, [kept, new]);
    assert!(is_receipt(&rig.ask(A, ack(&delivered))));
    // Java's helper that packs an id into 64 bits drops the tag.
    for start in [lost, new, MessageId::new(new.ledger % (1 << 36), new.entry)] {
        rig.consume(B, reader(start), 10);
        assert_eq!(rig.received(B), [2], "from {start:?}");
        rig.disconnect(B);
        rig.crash();
    }
}

/// Entries that pass their checksums, each with what the shard must say of it. A commit claims to lie
/// `distance` entries after the snapshot.
fn unreadable_entries(distance: u8) -> [(Vec<u8>, &'static str); 5] {
    let commit = |records: &[u8]| [&[STATE_LEDGER.version, 1, distance, 1, 1], records].concat();
    [
        (vec![STATE_LEDGER.oldest - 1, 0, 0], "state-ledger format 1, and this build reads format 3"),
        (vec![STATE_LEDGER.version + 1, 0, 0], "state-ledger format 4, and this build reads format 3"),
        (vec![STATE_LEDGER.version, 9], "cannot decode it"),
        // A kind of record that does not exist, and one that ends too soon.
        (commit(&[1, 99]), "cannot decode it"),
        (commit(&[1, 0]), "cannot decode it"),
    ]
}

fn assert_closed_and_unchanged(rig: &mut Rig, stored: usize, expected: &str) {
    rig.settle();
    rig.tick(3_600_000);
    assert!(!rig.topics.is_ready());
    assert!(matches!(rig.log.impasse, Some(Cause::Unreadable(_))), "{:?}", rig.log.impasse);
    let reason = rig.topics.unreadable().unwrap();
    assert!(reason.contains(expected) && !reason.contains("accept-loss"), "{reason}");
    assert_eq!(rig.log.entries(LedgerId::STATE).count(), stored);
}

#[test]
fn an_intact_state_ledger_that_cannot_be_read_is_no_loss_to_accept() {
    let distance = entries(&mut half_acked(), LedgerId::STATE).len() as u8;
    for (entry, expected) in unreadable_entries(distance) {
        let mut rig = half_acked();
        entries(&mut rig, LedgerId::STATE).push(Payload::new(entry));
        let stored = entries(&mut rig, LedgerId::STATE).len();
        rig.claim(|_| true);
        assert_closed_and_unchanged(&mut rig, stored, expected);
    }
}

#[test]
fn commits_that_contradict_each_other_are_a_loss_only_after_a_loss() {
    let mut rig = half_acked();
    let state = entries(&mut rig, LedgerId::STATE);
    // The snapshot's records once more, as an ordinary commit.
    let mut again = state[0].bytes.to_vec();
    again[2] = state.len() as u8;
    state.push(Payload::new(again));
    let stored = state.len();
    rig.claim(|_| true);
    assert_closed_and_unchanged(&mut rig, stored, "cannot decode it");
    rig.log.skip_ahead();
    salvage(&mut rig);
    assert_eq!(rig.unacked(), [0, 1, 2, 3]);
}

#[test]
fn accepting_a_real_loss_does_not_give_up_an_unreadable_entry_beside_it() {
    for (entry, expected) in unreadable_entries(0) {
        let mut rig = half_acked();
        entries(&mut rig, LedgerId::STATE).extend([Payload::new(entry), Payload::lost()]);
        let stored = entries(&mut rig, LedgerId::STATE).len();
        rig.claim(|_| true);
        rig.settle();
        assert!(matches!(rig.log.impasse, Some(Cause::Loss(_))));
        rig.report(Some(LogEvent::LossAccepted));
        assert_closed_and_unchanged(&mut rig, stored, expected);
    }
}

#[test]
fn the_last_id_is_not_that_of_a_lost_message() {
    let mut rig = Rig::new();
    let ids = rig.fill(3);
    rig.roll();
    rig.fill(1);
    rig.roll();
    for (closed, lost) in rig.log.closed.iter_mut().zip([2..3, 0..1]) {
        closed.lost.insert(LEDGER, vec![lost]);
    }
    rig.consume(A, reader(MessageId::EARLIEST), 0);
    let heard = rig.ask(A, pulsar_wire::GetLastMessageId::default());
    let [pulsar_wire::Command::GetLastMessageIdResponse(response)] = &heard[..] else { panic!("{heard:?}") };
    assert_eq!(response.last_message_id, ids[1]);
}

#[test]
fn a_trim_whose_record_is_lost_shifts_no_cursor() {
    let mut rig = Rig::new();
    let ids = rig.fill(2);
    rig.roll();
    rig.fill(1);
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.ask(A, ack(&ids));
    // The state's newest entries are lost with their record of a trim, while later messages survive.
    rig.fill(3);
    rig.roll();
    rig.log.ledgers.remove(&(rig.log.closed[0].id, LEDGER));
    rig.log.closed[0].ledgers.remove(&[LEDGER]);
    rig.log.skip_ahead();
    rig.claim(|_| true);
    rig.settle();
    if !rig.topics.is_ready() {
        salvage(&mut rig);
    }
    assert_eq!(rig.unacked(), [2, 3, 4, 5]);
}
