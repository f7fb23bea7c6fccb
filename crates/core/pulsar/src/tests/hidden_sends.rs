//! Go's batches, in which a transaction's message can pass for a plain one.

use message::{Metadata, TransactionId};
use pulsar_wire::{Command, Frame, KeyValue, Producer, ServerError};
use topics::ClientId;
use topics::admin::{Outcome, Verb};
use topics::transactions::{Call, Ending};

use super::mixed_acks::go;
use super::operator::run;
use super::rig::*;
use super::transactions::send_in;

/// The id of the request that announces a topic.
const ANNOUNCEMENT: u64 = 100;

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

    /// Whether the producer at `client` is sent away for this send, told why its sends fail, and then let back in.
    fn fails(&mut self, client: ClientId, send: Frame) -> bool {
        if !self.ask_all(client, send).iter().any(|command| matches!(command, Command::CloseProducer(_))) {
            return false;
        }
        self.disconnect(client);
        self.shared.connections.on_closed(client);
        self.greet_as_go(client);
        let heard = self.ask_all(client, Producer { epoch: 1, ..producer("p") });
        assert_eq!(error_in(&heard), Some(ServerError::ProducerFailedByQuota));
        assert!(format!("{heard:?}").contains("DisableBatching"), "{heard:?}");
        assert_eq!(self.return_as(client, 2), None);
        true
    }
}

fn with_gos_producer() -> Rig {
    let mut rig = Rig::new();
    rig.greet_as_go(A);
    rig.produce(A, producer("p"));
    rig
}

fn batch(number: u64, size: u32) -> Frame {
    send_with(&Metadata { batch_size: Some(size), ..metadata("p", number) }, number)
}

#[test]
fn a_batch_that_may_have_an_announced_message_fails_whatever_has_happened_since() {
    for ending in [None, Some(Ending::Abort), Some(Ending::Commit)] {
        for crashes in 0..3 {
            let mut rig = with_gos_producer();
            let id = rig.announce();
            if let Some(ending) = ending {
                rig.end(id, ending).unwrap();
            }
            for _ in 0..crashes {
                rig.crash();
                assert_eq!(rig.return_as(A, 1), None);
            }
            for _ in 0..100 {
                rig.pass(1000);
            }
            assert!(rig.fails(A, batch(0, 2)));
            assert!(rig.fails(A, batch(2, 2)), "so does the next");
            assert!(!rig.fails(A, batch(4, 1)), "a batch of one is plain");
            assert_eq!(rig.stored(), [4]);
        }
    }
}

#[test]
fn an_operator_lifts_the_refusal_until_the_next_announcement() {
    let mut rig = with_gos_producer();
    rig.announce();
    assert_eq!(run(&mut rig, Verb::AllowBatches), Outcome::Done);
    rig.crash();
    assert_eq!(rig.return_as(A, 1), None);
    assert!(!rig.fails(A, batch(0, 2)));
    rig.announce();
    assert!(rig.fails(A, batch(2, 2)));
    assert_eq!(rig.stored(), [0]);
}

#[test]
fn the_refusal_belongs_to_the_name_whether_that_is_announced_before_or_after_its_deletion() {
    for (is_announced_first, crashes) in [(true, 0), (true, 2), (false, 0), (false, 2)] {
        let mut rig = with_gos_producer();
        if is_announced_first {
            rig.announce();
        }
        assert_eq!(run(&mut rig, Verb::Delete), Outcome::Done);
        if !is_announced_first {
            rig.announce();
        }
        (0..crashes).for_each(|_| rig.crash());
        rig.disconnect(A);
        rig.shared.connections.on_closed(A);
        rig.heard(A);
        assert_eq!(rig.return_as(A, 1), None);
        assert!(rig.fails(A, batch(0, 2)));

        assert_eq!(run(&mut rig, Verb::AllowBatches), Outcome::Done);
        assert_eq!(run(&mut rig, Verb::Delete), Outcome::Done);
        rig.crash();
        assert_eq!(rig.return_as(A, 1), None);
        assert!(!rig.fails(A, batch(2, 2)), "what is lifted stays lifted");
    }
}

#[test]
fn a_producer_that_never_hears_of_the_failure_is_told_again() {
    let mut rig = with_gos_producer();
    rig.announce();
    rig.ask_all(A, batch(0, 2));
    rig.crash();
    assert_eq!(rig.return_as(A, 1), None);
    assert!(rig.fails(A, batch(0, 2)));
    assert_eq!(rig.stored(), [0; 0]);
}

#[test]
fn a_batch_that_was_stored_before_the_announcement_gets_its_receipt_when_it_is_resent() {
    let mut rig = with_gos_producer();
    rig.ask_all(A, batch(0, 2));
    rig.announce();
    rig.crash();
    assert_eq!(rig.return_as(A, 1), None);
    let heard = rig.ask_all(A, batch(0, 2));
    assert!(matches!(heard[0], Command::SendReceipt(_)), "{heard:?}");
    assert_eq!(rig.stored(), [0]);
}

#[test]
fn an_announcement_fails_no_batch_that_cannot_hide_a_message() {
    for excuse in ["java", "property", "namespace", "subject", "topic"] {
        let mut rig = Rig::new();
        if excuse != "java" {
            rig.greet_as_go(A);
        }
        let value = (excuse == "property").to_string();
        let properties = vec![KeyValue { key: "unmixed-batches".into(), value }];
        rig.produce(A, Producer { properties, ..producer("p") });
        let id = rig.begin();
        rig.greet_as_go(C);
        if excuse == "subject" {
            rig.shared.connections.on_authenticated(C, "another".into());
        }
        let topic = if excuse == "topic" { "another" } else { TOPIC };
        let call = rig.shared.complete_call(C, ANNOUNCEMENT, Call::AddTopics(id.number, vec![topic.into()]));
        assert_eq!(rig.call("", call), Ok(id.number));
        rig.shared.policies.set_unmixed_batches(&"public/default".into(), excuse == "namespace");
        assert!(!rig.fails(A, batch(0, 2)), "{excuse}");
        assert_eq!(rig.stored(), [0], "{excuse}");
    }
}

#[test]
fn a_batch_under_the_label_of_a_committed_transaction_is_judged_as_a_plain_one() {
    let mut rig = with_gos_producer();
    let id = rig.announce();
    rig.end(id, Ending::Commit).unwrap();
    assert!(!rig.fails(A, send_in(id, batch(0, 1))));
    assert!(rig.fails(A, send_in(id, batch(1, 2))));
    assert_eq!(rig.stored(), [0]);
}

#[test]
fn a_producer_that_has_named_a_transaction_in_a_send_of_its_own_may_hide_its_next_message() {
    let mut rig = with_gos_producer();
    let id = rig.announce();
    // A delayed message is sent alone.
    assert!(!rig.fails(A, send_in(id, send("p", 0))));
    assert!(rig.fails(A, batch(1, 2)));
    assert_eq!(rig.stored(), [0]);
}

/// The transaction's own message may have failed in the client, which leaves the label on the next batch all the same.
#[test]
fn a_batch_that_names_a_transaction_may_be_plain_and_so_is_never_lost_to_the_abort() {
    for (size, is_aborted) in [(1, false), (2, false), (1, true)] {
        let mut rig = with_gos_producer();
        let id = rig.announce();
        if is_aborted {
            rig.end(id, Ending::Abort).unwrap();
        }
        assert!(rig.fails(A, send_in(id, batch(1, size))));
        assert_eq!(rig.stored(), [0; 0]);
    }
}

#[test]
fn a_producer_that_sends_only_in_transactions_may_keep_its_batches_of_one() {
    let mut rig = Rig::new();
    rig.shared.policies.set_unmixed_batches(&"public/default".into(), true);
    rig.greet_as_go(A);
    rig.produce(A, producer("p"));
    let id = rig.announce();
    assert!(!rig.fails(A, send_in(id, batch(0, 1))));
    assert!(!rig.fails(A, send_in(id, batch(1, 1))));
    assert!(rig.fails(A, send_in(id, batch(2, 2))), "its second message may be another transaction's");
    assert_eq!(rig.stored(), [0, 1]);
}
