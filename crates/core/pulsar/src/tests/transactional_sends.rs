//! Which sends of a transaction are refused, and what that costs the others.

use message::{Metadata, TransactionId};
use pulsar_wire::{Command, Frame, KeyValue, Producer};
use topics::transactions::Ending;

use super::rig::*;
use super::transactions::send_in;

/// As Java sends it, whether or not all of its messages are the transaction's.
fn batch_in(id: TransactionId, size: u32) -> Frame {
    send_in(id, send_with(&Metadata { batch_size: Some(size), in_transaction: true, ..metadata("p", 0) }, 0))
}

#[test]
fn a_batch_that_may_have_a_plain_message_gets_no_receipt_before_or_after_the_abort() {
    for is_aborted in [false, true] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        let id = rig.begin();
        if is_aborted {
            rig.end(id, Ending::Abort).unwrap();
        }
        let heard = rig.ask_all(A, batch_in(id, 2));
        let Command::SendError(error) = &heard[0] else { panic!("{heard:?}") };
        assert!(error.message.contains("unmixed-batches=true"), "{error:?}");
        assert_eq!(rig.stored(), [0; 0]);
    }
}

#[test]
fn a_batch_of_one_is_taken_and_so_is_any_whose_producer_or_namespace_vouches_for_it() {
    for (size, property, policy) in [(1, "false", false), (2, "true", false), (2, "false", true)] {
        let mut rig = Rig::new();
        rig.shared.policies.set_unmixed_batches(&"public/default".into(), policy);
        let properties = vec![KeyValue { key: "unmixed-batches".into(), value: property.into() }];
        rig.produce(A, Producer { properties, ..producer("p") });
        let id = rig.begin();
        let heard = rig.ask_all(A, batch_in(id, size));
        assert!(matches!(heard[..], [Command::SendReceipt(_)]), "{heard:?}");
    }
}

#[test]
fn late_sends_are_refused_in_their_places_and_their_producer_stays() {
    let mut rig = Rig::new();
    let (late, open) = (rig.begin(), rig.begin());
    rig.end(late, Ending::Abort).unwrap();
    // The second round is that of a client which has heard nothing of the first.
    for epoch in 0..2 {
        rig.produce(A, Producer { epoch, ..producer("p") });
        for (number, id) in (0..).zip([open, late, late, open]) {
            rig.tell(A, send_in(id, send("p", number)));
        }
        rig.exchange();
        let answers = rig.heard(A).into_iter().filter_map(|command| match command {
            Command::SendReceipt(receipt) => Some(Ok(receipt.sequence_id)),
            Command::SendError(error) => Some(Err(error.sequence_id)),
            Command::Ping => None,
            other => panic!("{other:?}"),
        });
        assert_eq!(answers.collect::<Vec<_>>(), [Ok(0), Err(1), Err(2), Ok(3)]);
        assert_eq!(rig.shared.stats().published_messages, 2);
        rig.disconnect(A);
    }
}

#[test]
fn any_number_of_aborts_in_a_row_leave_room_for_the_next_transaction() {
    let mut rig = Rig::tuned(|tuning| tuning.budgets.elastic_bytes = 256 << 10);
    rig.produce(A, producer("p"));
    let mut numbers = 0..;
    for _ in 0..100 {
        let both = [rig.begin(), rig.begin()];
        for (id, number) in both.into_iter().cycle().take(20).zip(&mut numbers) {
            let heard = rig.ask_all(A, send_in(id, send("p", number)));
            assert!(heard.iter().any(|command| matches!(command, Command::SendReceipt(_))), "{heard:?}");
            rig.pong(A);
        }
        for id in both {
            rig.end(id, Ending::Abort).unwrap();
        }
    }
}

/// Two transactions take turns to send. One commits, and the other has this ending. Nothing is ever deleted.
fn alternate_with(ending: Ending) {
    let mut rig = Rig::tuned(|tuning| tuning.budgets.elastic_bytes = 32 << 10);
    rig.produce(A, producer("p"));
    let mut numbers = 0..;
    for _ in 0..1_500 {
        let both = [rig.begin(), rig.begin()];
        for (id, number) in both.into_iter().cycle().take(20).zip(&mut numbers) {
            let heard = rig.ask_all(A, send_in(id, send("p", number)));
            let is_stored = heard.iter().any(|command| matches!(command, Command::SendReceipt(_)));
            assert!(is_stored, "send {number} is refused: {heard:?}");
            rig.pong(A);
        }
        rig.end(both[0], ending).unwrap();
        rig.end(both[1], Ending::Commit).unwrap();
    }
}

#[test]
fn any_number_of_commits_leave_room_for_the_next_transaction() {
    alternate_with(Ending::Commit);
}

#[test]
#[should_panic(expected = "is refused")]
fn known_issue_any_number_of_aborts_among_commits_leave_room_for_the_next_transaction() {
    alternate_with(Ending::Abort);
}

#[test]
fn a_transactions_numbers_stay_free_when_pulsars_deduplication_is_turned_on_later() {
    type Change = fn(&mut Rig);
    let reattach: Change = |rig| {
        rig.ask(A, pulsar_wire::CloseProducer::default());
        rig.produce(A, producer("p"));
    };
    let take_over: Change = |rig| {
        rig.crash_after_checkpoint();
        rig.produce(A, producer("p"));
    };
    for change in [|_: &mut Rig| {}, reattach, take_over] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        assert_eq!(rig.send_all(A, [1]), [true]);
        let id = rig.begin();
        (2..=4).for_each(|number| drop(rig.ask_all(A, send_in(id, send("p", number)))));
        rig.end(id, Ending::Abort).unwrap();
        rig.shared.policies.set_deduplication("public/default".into(), true);
        rig.wait(5_000);
        rig.frames(A);
        change(&mut rig);
        assert_eq!(rig.send_all(A, [1, 2, 3, 4, 4]), [false, true, true, true, false]);
    }
}
