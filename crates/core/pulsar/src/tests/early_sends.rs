//! Java's producer may take itself for attached while it reconnects. It then sends early, and again after the answer.

use pulsar_wire::{AccessMode, Command, Producer, ServerError};

use super::deduplication::{HOUSEKEEPING, JAVA, again, by_number};
use super::rig::*;

/// A producer is answered, and loses its owner before it has sent anything.
fn sent_away_at_once(mut rig: Rig, version: &str) -> Rig {
    rig.connect(A, version);
    rig.produce(A, producer("p"));
    rig.crash();
    rig
}

fn attach(epoch: u64) -> Producer {
    Producer { epoch, ..producer("p") }
}

/// The client reads all that comes and answers its pings. Returns the sequence IDs of its receipts, and whether it is evicted.
fn read(rig: &mut Rig) -> (Vec<u64>, bool) {
    let (mut receipts, mut is_evicted) = (Vec::new(), false);
    rig.settle();
    while let heard @ [_, ..] = &rig.heard(A)[..] {
        for command in heard {
            match command {
                Command::SendReceipt(receipt) => receipts.push(receipt.sequence_id),
                Command::Ping => rig.pong(A),
                Command::CloseProducer(_) => is_evicted = true,
                other => panic!("{other:?}"),
            }
        }
        rig.settle();
    }
    (receipts, is_evicted)
}

fn write(rig: &mut Rig, numbers: impl IntoIterator<Item = u64>) -> (Vec<u64>, bool) {
    numbers.into_iter().for_each(|number| rig.tell(A, send("p", number)));
    read(rig)
}

#[test]
fn a_send_of_javas_that_overtakes_its_resends_is_stored_once() {
    for rig in [Rig::new(), by_number()] {
        let mut rig = sent_away_at_once(rig, JAVA);
        rig.tell(A, send("p", 0));
        let answer = rig.ask(A, again("p"));
        write(&mut rig, [1]);
        assert_eq!((error_in(&answer), rig.stored()), (Some(ServerError::ServiceNotReady), vec![]));
        // That send was on its way at the refusal, and costs one more.
        assert_eq!(error_in(&rig.ask(A, attach(2))), Some(ServerError::ServiceNotReady));
        rig.produce(A, attach(3));
        assert_eq!(write(&mut rig, [0, 1]), (vec![0, 1], false));
        assert_eq!(rig.stored(), [0, 1]);
    }
}

#[test]
fn sends_of_javas_that_cross_the_answer_to_its_attach_are_stored_once() {
    // It writes again those whose receipts it has not read, and may write one more behind its own resend.
    for (copies, is_confirmed) in
        [&[0, 1, 2][..], &[1, 2], &[1]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = sent_away_at_once(Rig::new(), JAVA);
        rig.produce(A, again("p"));
        (0..2).for_each(|number| rig.tell(A, send("p", number)));
        if is_confirmed {
            (0..6).for_each(|_| rig.wait(HOUSEKEEPING));
        }
        assert_eq!(write(&mut rig, copies.to_vec()), (vec![0, 1], true));
        rig.produce(A, attach(2));
        assert_eq!(write(&mut rig, [2]), (vec![2], false));
        assert_eq!(rig.stored(), [0, 1, 2]);
    }
}

#[test]
fn twins_that_could_be_such_copies_are_all_stored_for_one_more_attach() {
    for has_answered_a_ping in [false, true] {
        let mut rig = sent_away_at_once(Rig::tuned(|tuning| tuning.receipts_per_ping = 1), JAVA);
        rig.produce(A, again("p"));
        rig.tell(A, send("p", 7));
        if has_answered_a_ping {
            read(&mut rig);
        }
        assert!(write(&mut rig, [7, 7, 7]).1);
        rig.tell(A, send("p", 7));
        rig.produce(A, attach(2));
        assert_eq!(write(&mut rig, [7; 4]), (vec![7; 4], false));
        assert_eq!(rig.stored(), [7; 5]);
    }
}

#[test]
fn ordinary_strays_cost_no_attach() {
    for version in [JAVA, "Pulsar-CPP-v4.1.0", "Pulsar-Go-v0.21.0", "Another client"] {
        let mut rig = Rig::new();
        rig.connect(A, version);
        rig.produce(A, producer("p"));
        if version == JAVA {
            write(&mut rig, [0]);
        }
        rig.crash();
        rig.tell(A, send("p", 1));
        rig.produce(A, again("p"));
        assert_eq!(write(&mut rig, [1]), (vec![1], false), "{version}");
    }
}

/// A busy producer of Java's loses its owner with a send on its way.
fn with_a_stray() -> Rig {
    let mut rig = Rig::new();
    rig.connect(A, JAVA);
    rig.produce(A, producer("p"));
    write(&mut rig, [0]);
    rig.crash();
    rig.tell(A, send("p", 1));
    rig
}

#[test]
fn ordinary_strays_cost_java_no_attach_after_an_outage() {
    for sends_early in [false, true] {
        let mut rig = with_a_stray();
        // Any refusal stands for the outage here. The client has read it, and so waits for its next answer.
        let refused = Producer { initial_subscription: Some("s".repeat(100_000)), ..attach(1) };
        assert!(error_in(&rig.ask(A, refused)).is_some());
        if sends_early {
            rig.tell(A, send("p", 2));
        }
        assert_eq!(error_in(&rig.ask(A, attach(2))), sends_early.then_some(ServerError::ServiceNotReady));
    }
}

#[test]
fn ordinary_strays_cost_java_no_attach_when_it_returns_from_another_lane() {
    let mut rig = with_a_stray();
    assert_eq!(error_in(&rig.ask(A, attach(2))), None, "it is refused once more");
    assert_eq!(write(&mut rig, [1, 2]), (vec![1, 2], false));
}

#[test]
fn a_stray_that_may_follow_the_eviction_still_costs_that_attach() {
    let mut rig = with_a_stray();
    rig.pong(A);
    rig.tell(A, send("p", 2));
    assert_eq!(error_in(&rig.ask(A, attach(2))), Some(ServerError::ServiceNotReady));
}

#[test]
fn the_watch_for_such_copies_keeps_every_send_whose_receipt_may_be_unread_and_few_others() {
    let bytes = [JAVA, "Another client"].map(|version| {
        let mut rig = sent_away_at_once(Rig::new(), version);
        rig.produce(A, again("p"));
        (0..1_000).for_each(|number| _ = write(&mut rig, [number]));
        rig.name_bytes()
    });
    assert!(bytes[0] < bytes[1] + 1_024, "{bytes:?}");

    let mut rig = sent_away_at_once(Rig::new(), JAVA);
    rig.produce(A, again("p"));
    assert_eq!(write(&mut rig, (0..1_000).chain(0..1_000)), (Vec::from_iter(0..1_000), true));
}

#[test]
fn the_watch_for_such_copies_ends_and_gives_its_memory_back() {
    for (sends, millis) in [(1_024, 0), (1, HOUSEKEEPING)] {
        let mut rig = sent_away_at_once(Rig::new(), JAVA);
        rig.produce(A, again("p"));
        write(&mut rig, 0..sends);
        for _ in 0..4 {
            rig.wait(millis);
            read(&mut rig);
        }
        assert_eq!(write(&mut rig, [sends]), (vec![sends], false));
        // A twin now costs one attach, like any send whose sequence ID does not rise.
        assert_eq!(write(&mut rig, [0]), (vec![], true));
        rig.produce(A, attach(2));
        assert_eq!(write(&mut rig, [0, 0]), (vec![0, 0], false));
        assert_eq!(rig.stored().iter().filter(|&&it| it == 0).count(), 3);
        rig.name_bytes();
    }
}

/// How often the message 1 is stored, if the client writes so many sends early and its copy comes so much later.
fn stored_with_a_late_copy(early_sends: u64, millis: u64) -> usize {
    let mut rig = sent_away_at_once(Rig::new(), JAVA);
    rig.produce(A, again("p"));
    (0..early_sends).for_each(|number| rig.tell(A, send("p", number)));
    for _ in 0..8 * u64::from(millis > 0) {
        rig.wait(millis);
        read(&mut rig);
    }
    write(&mut rig, [1]);
    rig.stored().iter().filter(|&&it| it == 1).count()
}

#[test]
fn an_early_send_of_javas_is_stored_once_however_starved_its_client_is() {
    // Its task for the first answer runs only after a second attachment, which has sent, has ended too.
    let mut rig = sent_away_at_once(Rig::new(), JAVA);
    rig.produce(A, again("p"));
    write(&mut rig, [0]);
    rig.crash();
    rig.produce(A, attach(2));
    write(&mut rig, [1, 1]);
    let after_two = rig.stored().iter().filter(|&&it| it == 1).count();

    let counts = [after_two, stored_with_a_late_copy(1_025, 0), stored_with_a_late_copy(2, HOUSEKEEPING)];
    assert!(counts == [1; 3], "it is stored {counts:?} times");
}

#[test]
fn an_early_send_does_not_overtake_a_dropped_one_although_the_last_attachment_has_sent() {
    for (mut rig, has_timed_out) in [(Rig::new(), false), (by_number(), false), (Rig::new(), true)] {
        rig.connect(A, JAVA);
        rig.produce(A, producer("p"));
        write(&mut rig, [0]);
        rig.crash();
        rig.tell(A, send("p", 1));
        rig.produce(A, again("p"));
        assert_eq!(write(&mut rig, [2]), (vec![], true));
        let pending = if has_timed_out { vec![2] } else { vec![1, 2] };
        rig.tell(A, send("p", pending[0]));
        rig.produce(A, attach(2));
        assert_eq!(write(&mut rig, pending.clone()), (pending.clone(), false));
        assert_eq!(rig.stored()[1..], pending);
    }
}

#[test]
fn resends_from_before_a_dropped_send_cost_no_attach() {
    let mut rig = with_a_stray();
    rig.produce(A, again("p"));
    assert_eq!(write(&mut rig, 0..2_000), (Vec::from_iter(0..2_000), false));
}

fn with_access(mode: AccessMode, producer: Producer) -> Producer {
    Producer { access_mode: mode.into(), ..producer }
}

/// An exclusive producer has reconnected. Long afterwards it repeats a sequence ID, and is sent away. Returns its next attach.
fn exclusive_and_paused(rig: &mut Rig, has_standby: bool) -> Producer {
    rig.connect(A, JAVA);
    let topic_epoch = rig.produce(A, with_access(AccessMode::Exclusive, attach(0))).topic_epoch;
    let back = |epoch| with_access(AccessMode::Exclusive, Producer { topic_epoch, ..attach(epoch) });
    rig.crash();
    rig.produce(A, back(1));
    write(rig, 0..1_024);
    if has_standby {
        assert!(!rig.produce(B, with_access(AccessMode::WaitForExclusive, producer("standby"))).ready);
    }
    assert_eq!(write(rig, [0]), (vec![], true));
    back(2)
}

fn is_let_in(heard: &[Command]) -> bool {
    matches!(heard, [Command::ProducerSuccess(success)] if success.ready)
}

#[test]
fn a_pause_does_not_cost_an_exclusive_producer_its_topic() {
    for newcomer in [None, Some(AccessMode::Exclusive), Some(AccessMode::Shared)] {
        let mut rig = Rig::new();
        let back = exclusive_and_paused(&mut rig, newcomer.is_none());
        newcomer.into_iter().for_each(|mode| rig.tell(B, with_access(mode, producer("newcomer"))));
        rig.wait(1_000);
        assert_eq!(rig.heard(B), [], "{newcomer:?}");
        rig.produce(A, back);
        assert_eq!(write(&mut rig, [0]), (vec![0], false));
        // The newcomer is refused only once the returned producer has answered a ping.
        rig.wait(25);
        assert_eq!(read(&mut rig), (vec![], false));
        rig.wait(25);
        assert_eq!(error_in(&rig.heard(B)).is_some(), newcomer.is_some());
        if newcomer.is_none() {
            rig.disconnect(A);
            rig.settle();
            assert!(is_let_in(&rig.heard(B)));
        }
    }
}

#[test]
fn a_paused_exclusive_producer_gives_way_to_force_and_if_it_does_not_return() {
    use AccessMode::{Exclusive, ExclusiveWithFencing, Shared, WaitForExclusive};
    for (mode, millis) in
        [(ExclusiveWithFencing, 0), (WaitForExclusive, 8_050), (Exclusive, 8_050), (Shared, 8_050)]
    {
        let mut rig = Rig::new();
        let back = exclusive_and_paused(&mut rig, mode == WaitForExclusive);
        if mode != WaitForExclusive {
            rig.tell(B, with_access(mode, producer("newcomer")));
        }
        rig.settle();
        rig.wait(millis);
        assert!(is_let_in(&rig.heard(B)), "{mode:?}");
        assert!(!is_let_in(&rig.ask(A, back)), "{mode:?}");
    }
}

#[test]
fn force_ends_the_wait_for_a_kept_topic_unless_it_is_the_paused_producers_own() {
    for is_its_own in [false, true] {
        let mut rig = Rig::new();
        let back = exclusive_and_paused(&mut rig, true);
        let (client, request) = if is_its_own { (A, back) } else { (C, producer("newcomer")) };
        assert!(rig.produce(client, with_access(AccessMode::ExclusiveWithFencing, request)).ready);
        rig.wait(50);
        assert_eq!(error_in(&rig.heard(B)), (!is_its_own).then_some(ServerError::ProducerFenced));
    }
}

#[test]
#[should_panic(expected = "stored [[0, 1, 2], [0, 1, 1]]")]
fn known_issue_an_early_send_of_javas_is_in_turn_although_its_id_falls_or_it_follows_a_pause() {
    // Its application sends 2 and then 1, which looks like a resend from before the send that was dropped.
    let mut falling = Rig::new();
    falling.connect(A, JAVA);
    falling.produce(A, producer("p"));
    write(&mut falling, [0]);
    falling.crash();
    falling.tell(A, send("p", 2));
    falling.produce(A, again("p"));
    write(&mut falling, [1, 2, 1]);

    // A second task has stalled too, and runs after the pause that the first has caused.
    let mut paused = sent_away_at_once(Rig::new(), JAVA);
    paused.produce(A, again("p"));
    write(&mut paused, [0, 0]);
    paused.produce(A, attach(2));
    write(&mut paused, [1, 1]);

    let stored = [falling.stored(), paused.stored()];
    assert!(stored == [vec![0, 2, 1], vec![0, 1]], "they are stored {stored:?}");
}
