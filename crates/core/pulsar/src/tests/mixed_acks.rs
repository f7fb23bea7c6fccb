//! An application of Go's that acks some messages of a batch plainly, and others in transactions.

use pulsar_wire::{Ack, AckId, Connect, MessageId, SubType};
use topics::transactions::{Ending, TransactionId};

use super::rig::*;
use super::transactions::ack_in;

const ALL: i64 = 0b111;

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

fn go() -> Connect {
    Connect { client_version: "Pulsar-Go-v0.21.0".into(), protocol_version: 20, ..Connect::default() }
}

struct Application {
    rig: Rig,
    batch: MessageId,
    kind: SubType,
    /// Whether its client gathers plain acks. Those name only their own messages, until all of a delivery are acked.
    gathers: bool,
    /// The messages that it has committed, or acked plainly.
    done: i64,
}

impl Application {
    fn new(kind: SubType, gathers: bool) -> Self {
        let mut rig = Rig::new();
        rig.greet(B, &go());
        let earlier = rig.fill(1);
        rig.consume(B, subscribe(kind), 1000);
        let id = rig.begin();
        rig.ask_all(B, ack_in(id, ack(&earlier)));
        rig.end(id, Ending::Commit).unwrap();
        let batch = rig.fill_with(1, |_, metadata| metadata.batch_size = Some(3))[0];
        Self { rig, batch, kind, gathers, done: 0 }
    }

    fn ack_of(&self, messages: i64) -> Ack {
        let whole = ack(&[self.batch]);
        let ack_set = if messages == ALL { vec![] } else { vec![ALL & !messages] };
        Ack { ids: vec![AckId { ack_set, ..whole.ids[0].clone() }], ..whole }
    }

    /// Returns the transaction, if it holds the ack.
    fn hold(&mut self, messages: i64) -> Option<TransactionId> {
        let (id, conflicts) = (self.rig.begin(), self.rig.shared.stats().transaction_conflicts);
        self.rig.tell(B, ack_in(id, self.ack_of(messages)));
        self.rig.exchange();
        (self.rig.shared.stats().transaction_conflicts == conflicts).then_some(id)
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
        let (mut sum, mut gathered, mut open, mut has_failed) = (0, 0, Vec::new(), false);
        for (message, step) in delivery {
            sum |= message;
            match step {
                Step::Plain => {
                    self.done |= message;
                    if self.gathers && sum != ALL {
                        gathered |= message;
                    } else {
                        self.rig.tell(B, self.ack_of(sum));
                        gathered = 0;
                    }
                }
                Step::Crash | Step::Cut => self.reconnect(step),
                _ => match (self.hold(sum), step) {
                    (None, _) => has_failed = true,
                    (Some(id), Step::AbortLater) => open.push(id),
                    (Some(id), Step::Abort) => self.rig.end(id, Ending::Abort).unwrap(),
                    (Some(id), _) => {
                        self.rig.end(id, Ending::Commit).unwrap();
                        assert_eq!(self.done & message, 0, "it is committed twice");
                        self.done |= message;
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
        if has_failed {
            self.rig.tell(B, redeliver(&[self.batch]));
        }
    }

    /// Returns whether every message has been dealt with, and nothing is left unacked.
    fn finishes(mut self, plans: [[Step; 2]; 3], order: [usize; 3]) -> bool {
        for round in 0..8 {
            self.rig.pass(3_000);
            for (_, delivery) in self.rig.messages(B) {
                let offered = delivery.ack_set.first().copied().unwrap_or(ALL);
                let order = if round == 0 { order } else { [0, 1, 2] };
                let steps = order.into_iter().map(|index| (1 << index, plans[index][round.min(1)]));
                self.work_through(steps.filter(|(message, _)| offered & message != 0));
            }
        }
        self.done == ALL && self.rig.inspect().subscriptions[0].backlog == 0
    }
}

fn try_all_plans(kind: SubType, gathers: bool) {
    for number in 0..PLANS.len().pow(3) {
        let plans = [0, 1, 2].map(|place| PLANS[number / PLANS.len().pow(place) % PLANS.len()]);
        for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
            assert!(
                Application::new(kind, gathers).finishes(plans, order),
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
