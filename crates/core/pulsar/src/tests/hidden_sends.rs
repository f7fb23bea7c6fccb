//! Go's batches, in which a transaction's message can pass for a plain one.

use message::{Metadata, TransactionId};
use pulsar_wire::{Command, Frame, KeyValue, Producer, ServerError};
use topics::ClientId;
use topics::transactions::{Call, Ending};

use super::mixed_acks::go;
use super::rig::*;
use super::transactions::send_in;

/// The id of the request that announces a topic.
const ANNOUNCEMENT: u64 = 100;
const FAILS_SENDS: Option<ServerError> = Some(ServerError::ProducerFailedByQuota);

impl Rig {
    fn greet_as_go(&mut self, client: ClientId) {
        self.greet(client, &go());
    }

    fn announce(&mut self) -> TransactionId {
        let id = self.begin();
        self.greet_as_go(C);
        let call = self.shared.complete_call(C, ANNOUNCEMENT, Call::AddTopics(id.number, vec![TOPIC.into()]));
        assert_eq!(self.call("", call), Ok(id.number));
        id
    }

    fn return_as(&mut self, client: ClientId, request_id: u64) -> Option<ServerError> {
        self.greet_as_go(client);
        error_in(&self.ask_all(client, Producer { epoch: request_id, request_id, ..producer("p") }))
    }

    fn pass_seconds(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.pass(1000);
        }
    }
}

fn with_gos_producer() -> Rig {
    let mut rig = Rig::new();
    rig.greet_as_go(A);
    rig.produce(A, Producer { request_id: ANNOUNCEMENT / 2, ..producer("p") });
    rig
}

fn batch(number: u64, size: u32) -> Frame {
    send_with(&Metadata { batch_size: Some(size), ..metadata("p", number) }, number)
}

#[test]
fn a_batch_that_may_have_an_announced_message_fails_even_after_an_abort_or_a_takeover() {
    for (aborts, crashes) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = with_gos_producer();
        let id = rig.announce();
        if aborts {
            rig.end(id, Ending::Abort).unwrap();
            rig.pass(500);
        }
        if crashes {
            rig.crash();
            assert_eq!(rig.return_as(A, ANNOUNCEMENT + 1), None);
        }
        rig.pass_seconds(10);
        rig.tell(A, batch(0, 2));
        rig.pass_seconds(6);
        assert!(rig.heard(A).iter().any(|command| matches!(command, Command::CloseProducer(_))));
        // The first refusal is lost with its connection.
        for client in [ClientId(10), ClientId(11)] {
            assert_eq!(rig.return_as(client, ANNOUNCEMENT + 2), FAILS_SENDS);
        }
        assert_eq!(rig.return_as(ClientId(11), ANNOUNCEMENT + 3), None);
        rig.ask_all(ClientId(11), batch(2, 2));
        assert_eq!(rig.stored(), [2]);
    }
}

#[test]
fn a_plain_batch_waits_only_for_the_sends_that_were_announced_before_it() {
    let mut rig = with_gos_producer();
    rig.greet_as_go(B);
    rig.produce(B, producer("unbatched"));
    let id = rig.announce();
    assert_eq!(rig.ask_all(A, batch(0, 2)), []);
    rig.pass(1);
    rig.announce();
    rig.ask_all(B, send_in(id, send("unbatched", 7)));
    assert_eq!(rig.stored(), [7, 0]);
}

#[test]
fn a_batch_under_the_label_of_a_committed_transaction_may_hide_a_message_too() {
    let mut rig = with_gos_producer();
    let [open, committed] = [0, 1].map(|number| {
        let id = rig.announce();
        rig.ask_all(A, send_in(id, batch(number, 1)));
        id
    });
    rig.end(committed, Ending::Commit).unwrap();
    rig.ask_all(A, send_in(committed, batch(2, 2)));
    assert_eq!(rig.stored(), [0, 1]);
    rig.end(open, Ending::Commit).unwrap();
    rig.pass(100);
    assert_eq!(rig.stored(), [0, 1, 2]);
}

#[test]
fn a_worker_that_dies_after_its_announcement_fails_no_batch_that_cannot_be_its_own() {
    for excuse in ["java", "property", "new", "counter", "late", "no transactions", "older client"] {
        let mut rig = Rig::new();
        let mut client = A;
        if excuse != "java" {
            rig.greet_as_go(A);
        }
        let value = (excuse == "property").to_string();
        let properties = vec![KeyValue { key: "unmixed-batches".into(), value }];
        let request_id = match excuse {
            "no transactions" => 3,
            "older client" => ANNOUNCEMENT + 1,
            _ => ANNOUNCEMENT / 2,
        };
        rig.produce(A, Producer { request_id, properties, ..producer("p") });
        let id = rig.announce();
        match excuse {
            "new" => drop(rig.produce(A, producer("p"))),
            "counter" => {
                rig.tell(A, batch(0, 2));
                rig.pass_seconds(4);
                client = B;
                assert_eq!(rig.return_as(B, ANNOUNCEMENT - 1), None);
            }
            "late" => {
                rig.end(id, Ending::Abort).unwrap();
                rig.pass_seconds(92);
                rig.crash();
                assert_eq!(rig.return_as(A, ANNOUNCEMENT + 1), None);
            }
            _ => {}
        }
        rig.ask_all(client, batch(0, 2));
        assert_eq!(rig.stored(), [0], "{excuse}");
    }
}

#[test]
fn a_producer_that_has_named_a_transaction_once_may_hide_its_next_message() {
    // A delayed message is sent alone, and batches by key do not keep their label.
    for first in [send("p", 0), batch(0, 1)] {
        let mut rig = with_gos_producer();
        let id = rig.announce();
        rig.ask_all(A, send_in(id, first));
        rig.tell(A, batch(1, 2));
        rig.pass_seconds(4);
        assert_eq!(rig.stored(), [0]);
        assert_eq!(rig.return_as(B, ANNOUNCEMENT + 1), FAILS_SENDS);
    }
}

/// Its request ids are those that the announcer's own producer would have.
#[test]
#[should_panic(expected = "the plain batch is not stored")]
fn known_issue_a_send_that_is_announced_and_never_made_fails_no_other_clients_batch() {
    let mut rig = with_gos_producer();
    rig.announce();
    rig.tell(A, batch(0, 2));
    rig.pass_seconds(4);
    assert_eq!(rig.stored(), [0], "the plain batch is not stored");
}

#[test]
fn a_plain_batch_outwaits_a_worker_that_is_stuck_at_the_last_owner() {
    let mut rig = with_gos_producer();
    rig.greet_as_go(B);
    rig.produce(B, producer("unbatched"));
    rig.crash();
    assert_eq!(rig.return_as(A, ANNOUNCEMENT + 1), None);
    let id = rig.announce();
    rig.tell(A, batch(0, 2));
    rig.pass_seconds(8);
    rig.produce(B, Producer { epoch: 1, ..producer("unbatched") });
    rig.ask_all(B, send_in(id, send("unbatched", 7)));
    assert_eq!(rig.stored(), [7, 0]);
}

fn is_refused(heard: &[Command]) -> bool {
    matches!(heard.first(), Some(Command::SendError(error)) if error.message.contains("DisableBatching"))
}

#[test]
fn a_later_batch_that_names_an_open_transaction_may_be_plain_and_waits_for_the_commit() {
    for takes_over in [false, true] {
        let mut rig = with_gos_producer();
        let id = rig.announce();
        rig.ask_all(A, send_in(id, batch(0, 1)));
        if takes_over {
            rig.crash();
            assert_eq!(rig.return_as(A, 1), None);
            assert!(!is_refused(&rig.ask_all(A, send_in(id, batch(0, 1)))), "a resend is no later batch");
            rig.pass(100);
        }
        let heard = rig.ask_all(A, send_in(id, batch(1, 1)));
        assert!(is_refused(&heard), "{heard:?}");
        assert_eq!(rig.stored(), [0]);
        rig.end(id, Ending::Commit).unwrap();
        assert_eq!(rig.return_as(B, 2), None);
        rig.ask_all(B, send_in(id, batch(1, 1)));
        rig.pass_seconds(1);
        assert_eq!(rig.stored(), [0, 1]);
    }
}

#[test]
fn a_batch_behind_a_refused_one_of_the_transaction_may_be_plain_too() {
    let mut rig = with_gos_producer();
    let id = rig.begin();
    assert!(is_refused(&rig.ask_all(A, send_in(id, batch(0, 2)))));
    assert_eq!(rig.return_as(B, 1), None);
    let heard = rig.ask_all(B, send_in(id, batch(2, 1)));
    assert!(is_refused(&heard), "{heard:?}");
}

#[test]
#[should_panic(expected = "a plain message has a receipt, and is void")]
fn known_issue_a_plain_batch_outlives_the_abort_of_a_transaction_whose_send_never_came() {
    let mut rig = with_gos_producer();
    let id = rig.announce();
    let heard = rig.ask_all(A, send_in(id, batch(1, 1)));
    rig.end(id, Ending::Abort).unwrap();
    rig.consume(B, reader(pulsar_wire::MessageId::EARLIEST), 10);
    let is_delivered = rig.heard(B).iter().any(|command| matches!(command, Command::Message(_)));
    assert!(is_refused(&heard) || is_delivered, "a plain message has a receipt, and is void");
}
