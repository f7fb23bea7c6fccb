//! An application of Go's that acks some messages of a batch plainly, and others in transactions.

use pulsar_wire::{Ack, AckId, AckType, CloseConsumer, Connect, MessageId, SubType};
use rand::{RngExt, SeedableRng};
use topics::admin::{Outcome, Verb};
use topics::transactions::{Call, Ending, Fault, TransactionId};

use super::operator::run;
use super::rig::*;
use super::transactions::ack_in;

/// What the application does with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Plain,
    Commit,
    Abort,
    /// It aborts once it has been through the whole delivery.
    AbortLater,
    /// The broker dies, and never hears the transaction's ack.
    Crash,
    /// The same, but only the connection is lost.
    Cut,
}

/// For a message's first delivery, and for the later ones.
const PLANS: [[Step; 2]; 7] = [
    [Step::Plain, Step::Plain],
    [Step::Commit, Step::Commit],
    [Step::Abort, Step::Commit],
    [Step::Abort, Step::Plain],
    [Step::AbortLater, Step::Commit],
    [Step::Crash, Step::Commit],
    [Step::Cut, Step::Commit],
];

pub(super) fn go() -> Connect {
    Connect { client_version: "Pulsar-Go-v0.21.0".into(), protocol_version: 20, ..Connect::default() }
}

fn announcement_of(id: TransactionId) -> Call {
    Call::AddSubscriptions(id.number, vec![(TOPIC.into(), subscribe(SubType::Shared).subscription.into())])
}

struct Application {
    rig: Rig,
    batch: MessageId,
    /// One bit for each of its messages.
    all: i64,
    kind: SubType,
    /// Whether its client gathers plain acks. Those name only their own messages, until all of a delivery are acked.
    gathers: bool,
    /// The messages that it has committed, or acked plainly.
    done: i64,
    /// Those of them that the broker has confirmed, and so must never send again.
    confirmed: i64,
}

impl Application {
    fn new(kind: SubType, gathers: bool, messages: u32) -> Self {
        let mut rig = Rig::new();
        rig.greet(B, &go());
        rig.consume(B, subscribe(kind), 1000);
        // No ack in a transaction need ever reach the owner.
        let id = rig.begin();
        rig.end(id, Ending::Abort).unwrap();
        let call = rig.shared.complete_call(B, 1, announcement_of(id));
        assert_eq!(rig.call("", call), Err(Fault::Aborted));
        let batch = rig.fill_with(1, |_, metadata| metadata.batch_size = Some(messages))[0];
        Self { rig, batch, all: (1 << messages) - 1, kind, gathers, done: 0, confirmed: 0 }
    }

    fn ack_of(&self, messages: i64) -> Ack {
        let whole = ack(&[self.batch]);
        let ack_set = if messages == self.all { vec![] } else { vec![self.all & !messages] };
        Ack { ids: vec![AckId { ack_set, ..whole.ids[0].clone() }], ..whole }
    }

    /// Returns the transaction, if it holds the ack.
    fn hold(&mut self, messages: i64) -> Option<TransactionId> {
        let (id, conflicts) = (self.rig.begin(), self.rig.shared.stats().transaction_conflicts);
        self.rig.tell(B, ack_in(id, self.ack_of(messages)));
        self.rig.exchange();
        (self.rig.shared.stats().transaction_conflicts == conflicts).then_some(id)
    }

    /// Returns whether a plain ack that names these messages has its receipt.
    fn ack_plainly(&mut self, messages: i64) -> bool {
        self.rig.exchange();
        self.rig.heard(B);
        let ack = Ack { request_id: Some(9), ..self.ack_of(messages) };
        error_in(&self.rig.ask_all(B, ack)).is_none()
    }

    fn reconnect(&mut self, step: Step) {
        self.rig.exchange();
        if step == Step::Crash {
            self.rig.crash();
        } else {
            self.rig.disconnect(B);
            self.rig.heard(B);
            self.rig.greet(B, &go());
        }
        self.rig.consume(B, subscribe(self.kind), 1000);
    }

    fn work_through(&mut self, delivery: impl Iterator<Item = (i64, Step)>) {
        let (mut sum, mut gathered, mut open) = (0, 0, Vec::new());
        for (message, step) in delivery {
            sum |= message;
            match step {
                Step::Plain => {
                    self.done |= message;
                    if self.gathers && sum != self.all {
                        gathered |= message;
                    } else {
                        self.confirmed |= if self.ack_plainly(sum) { message } else { 0 };
                        gathered = 0;
                    }
                }
                Step::Crash | Step::Cut => self.reconnect(step),
                _ => match (self.hold(sum), step) {
                    (None, _) => {}
                    (Some(id), Step::AbortLater) => open.push(id),
                    (Some(id), Step::Abort) => self.rig.end(id, Ending::Abort).unwrap(),
                    (Some(id), _) => {
                        self.rig.end(id, Ending::Commit).unwrap();
                        assert_eq!(self.confirmed & message, 0, "it is committed twice");
                        self.done |= message;
                        self.confirmed |= message;
                    }
                },
            }
        }
        if gathered != 0 {
            self.rig.tell(B, self.ack_of(gathered));
        }
        for id in open {
            self.rig.end(id, Ending::Abort).unwrap();
        }
    }

    /// Reconnects, and returns the messages that it is then offered. All others must be ones that it has dealt with.
    fn offered_again(&mut self) -> i64 {
        self.reconnect(Step::Cut);
        self.rig.pass(3_000);
        let deliveries = self.rig.messages(B);
        let offered = deliveries.last().map_or(0, |(_, it)| it.ack_set.first().copied().unwrap_or(self.all));
        assert_eq!(offered | self.done, self.all, "a message is lost");
        assert_eq!(offered & self.confirmed, 0, "a confirmed ack is forgotten");
        offered
    }

    /// Returns whether every message has been dealt with, and nothing is left unacked.
    fn finishes(mut self, plans: [[Step; 2]; 3], order: [usize; 3]) -> bool {
        for round in 0..5 {
            // A gathered ack of several messages is refused each time.
            self.gathers &= round < 2;
            let offered = self.offered_again();
            let order = if round == 0 { order } else { [0, 1, 2] };
            let steps = order.into_iter().map(|index| (1 << index, plans[index][round.min(1)]));
            self.work_through(steps.filter(|(message, _)| offered & message != 0));
        }
        self.offered_again() == 0 && self.rig.inspect().subscriptions[0].backlog == 0
    }
}

fn try_all_plans(kind: SubType, gathers: bool) {
    for number in 0..PLANS.len().pow(3) {
        let plans = [0, 1, 2].map(|place| PLANS[number / PLANS.len().pow(place) % PLANS.len()]);
        for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
            assert!(
                Application::new(kind, gathers, 3).finishes(plans, order),
                "{plans:?} in the order {order:?}"
            );
        }
    }
}

#[test]
fn a_plain_ack_with_a_receipt_covers_nothing_that_a_transaction_has_failed_to_ack() {
    try_all_plans(SubType::Shared, false);
}

#[test]
fn a_gathered_ack_covers_nothing_that_a_transaction_has_failed_to_ack() {
    try_all_plans(SubType::Shared, true);
}

#[test]
fn nor_does_the_plain_ack_of_a_consumer_that_is_served_alone() {
    try_all_plans(SubType::Failover, true);
}

#[test]
fn no_message_is_lost_or_comes_for_ever_however_often_transactions_fail() {
    for seed in 0..2000 {
        let mut random = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed);
        let kind = if random.random() { SubType::Shared } else { SubType::Exclusive };
        let mut application = Application::new(kind, random.random(), 8);
        let mut plain: i64 = random.random();
        for round in 0..60 {
            application.gathers &= round < 30;
            let offered = application.offered_again();
            if offered == 0 {
                break;
            }
            if random.random_ratio(1, 4) {
                // The application gives up on billing a message.
                plain |= 1 << random.random_range(0..8);
            }
            let step = |message| match random.random_range(0..4) {
                _ if plain & message != 0 => (message, Step::Plain),
                0 => (message, Step::Abort),
                1 => (message, Step::AbortLater),
                _ => (message, Step::Commit),
            };
            let messages = (0..8).map(|index| 1 << index).filter(|message| offered & message != 0);
            application.work_through(messages.map(step));
        }
        assert_eq!(application.rig.inspect().subscriptions[0].backlog, 0, "seed {seed}");
        assert_eq!(application.done, application.all, "seed {seed}");
    }
}

#[test]
fn the_refusal_of_a_plain_ack_names_its_remedy_and_outlives_consumers_and_owners() {
    let mut application = Application::new(SubType::Shared, false, 3);
    application.rig.ask_all(B, CloseConsumer { request_id: 7, ..Default::default() });
    application.rig.pass(3_600_000);
    for _ in 0..2 {
        application.reconnect(Step::Crash);
    }
    application.rig.heard(B);
    let heard = application.rig.ask_all(B, application.ack_of(0b011));
    assert!(format!("{heard:?}").contains("AckWithTxn"), "{heard:?}");
    assert_eq!(application.offered_again(), 0b111);
}

#[test]
fn a_plain_ack_is_believed_if_it_names_one_message_or_is_another_clients() {
    let mut application = Application::new(SubType::Shared, false, 3);
    assert!(application.ack_plainly(0b010));
    let unbatched = application.rig.fill(1);
    application.rig.heard(B);
    assert_eq!(error_in(&application.rig.ask_all(B, ack(&unbatched))), None);
    application.rig.consume(C, subscribe(SubType::Shared), 0);
    assert_eq!(error_in(&application.rig.ask_all(C, application.ack_of(0b111))), None);
    assert_eq!(application.rig.inspect().subscriptions[0].backlog, 0);
}

#[test]
fn a_subscription_that_is_made_anew_inherits_the_refusal() {
    let mut application = Application::new(SubType::Shared, false, 3);
    let name = subscribe(SubType::Shared).subscription.into();
    assert_eq!(run(&mut application.rig, Verb::Unsubscribe { name, force: true }), Outcome::Done);
    application.reconnect(Step::Crash);
    application.batch = application.rig.fill_with(1, |_, metadata| metadata.batch_size = Some(3))[0];
    assert!(!application.ack_plainly(0b011));
}

#[test]
fn an_operator_lifts_the_refusal_for_later_owners_too() {
    let mut application = Application::new(SubType::Shared, false, 3);
    assert_eq!(run(&mut application.rig, Verb::AllowBatches), Outcome::Done);
    application.reconnect(Step::Crash);
    assert!(application.ack_plainly(0b111));
    assert_eq!(application.rig.inspect().subscriptions[0].backlog, 0);
}

#[test]
fn before_an_upgrade_is_finalized_the_first_ack_in_a_transaction_begins_the_refusal() {
    let mut application = Application::new(SubType::Shared, false, 3);
    run(&mut application.rig, Verb::AllowBatches);
    application.rig.shared.level = ledger::Level::ONE;
    let id = application.rig.begin();
    assert_eq!(application.rig.shared.complete_call(B, 1, announcement_of(id)), announcement_of(id));
    application.work_through([(0b001, Step::Abort)].into_iter());
    application.reconnect(Step::Crash);
    assert!(!application.ack_plainly(0b011));
    assert_eq!(application.offered_again(), 0b111);
}

/// The simulator's workers spare a cluster that began at this level such an ack, so only this test shows it.
#[test]
#[should_panic(expected = "a message is lost")]
fn known_issue_at_the_first_level_a_plain_ack_spares_a_message_whose_first_ack_was_lost() {
    let mut application = Application::new(SubType::Shared, false, 3);
    run(&mut application.rig, Verb::AllowBatches);
    application.rig.shared.level = ledger::Level::ONE;
    let id = application.rig.begin();
    let call = application.rig.shared.complete_call(B, 1, announcement_of(id));
    application.rig.call("", call).unwrap();
    application.work_through([(0b001, Step::Cut), (0b010, Step::Plain)].into_iter());
    assert_eq!(application.offered_again() & 0b001, 0b001);
}

#[test]
fn a_cumulative_ack_covers_no_later_message_whose_transaction_was_aborted() {
    let mut application = Application::new(SubType::Exclusive, false, 2);
    application.work_through([(0b10, Step::Abort)].into_iter());
    let of_the_first = Ack { ack_type: AckType::Cumulative.into(), ..application.ack_of(0b11) };
    application.rig.ask_all(B, of_the_first);
    assert_eq!(application.offered_again(), 0b11);
}

/// Only a refusal may abort it. The simulator cannot tell the two apart once the connection has gone.
#[test]
fn a_transaction_of_gos_outlives_a_connection_that_ends_before_a_held_ack_is_answered() {
    let mut rig = Rig::new();
    let (ids, id) = (rig.fill(2), rig.begin());
    rig.greet(A, &go());
    rig.consume(A, subscribe(SubType::Shared), 10);
    rig.ask_all(A, ack_in(id, ack(&ids[..1])));
    rig.tell(A, ack_in(id, ack(&ids[1..])));
    assert!(rig.heard(A).is_empty());
    rig.disconnect(A);
    rig.pass(1000);
    rig.end(id, Ending::Commit).unwrap();
    assert_eq!(rig.inspect().subscriptions[0].backlog, 0);
}

/// The first message's ack in a transaction is lost with the broker. A worker sits on that delivery, while another goes through
/// the next out of order: it acks the last message, fails to bill the first, and acks the second.
#[test]
fn gos_late_ack_from_before_a_takeover_covers_no_lost_one() {
    let mut application = Application::new(SubType::Shared, false, 3);
    application.reconnect(Step::Crash);
    application.work_through([(0b100, Step::Plain), (0b001, Step::Abort), (0b010, Step::Plain)].into_iter());
    let second = application.ack_of(0b011);
    application.rig.ask(B, second);
    assert_eq!(application.rig.inspect().subscriptions[0].backlog, 1, "it is never billed");
}
