//! Each check is shown a history that breaks it, and lawful ones that look much like it.

use pulsar_wire::MessageId;

use super::*;

const FAILOVER: usize = 0;
const KEY_SHARED: usize = 1;
const SHARED: usize = 2;
const KEY_PERIOD: u64 = 2;

/// A topic with two producers. Messages are `(producer, sequence)`, and ids are entries of one ledger.
struct History {
    check: TopicCheck,
    subscriptions: [Subscription; 3],
    settled: Settled,
    found: Violations,
}

fn entry((producer, sequence): (u32, u64)) -> Entry {
    Entry { producer, sequence, count: 1 }
}

fn id(entry: i64) -> Option<Id> {
    Id::of(MessageId::new(1, entry))
}

impl History {
    fn new() -> Self {
        Self {
            check: TopicCheck::new("t".parse().unwrap(), 2, 3, KEY_PERIOD),
            subscriptions: ["a:failover", "b:key-shared", "c:shared"].map(|text| text.parse().unwrap()),
            settled: Settled::default(),
            found: Violations::default(),
        }
    }

    /// Producer 0's first messages, receipted with ids equal to their sequence numbers.
    fn with_receipts(count: u64) -> Self {
        let mut history = Self::new();
        (0..count).for_each(|sequence| history.receipt((0, sequence), sequence as i64));
        history
    }

    fn receipt(&mut self, message: (u32, u64), entry_id: i64) {
        self.check.receipted(entry(message), None, id(entry_id), &mut self.found);
    }

    fn deliver(&mut self, index: usize, message: (u32, u64), entry_id: i64) -> bool {
        let subscriber = (index, &self.subscriptions[index]);
        self.check.delivered(
            subscriber,
            &self.settled,
            entry(message),
            id(entry_id).unwrap(),
            &mut self.found,
        )
    }

    fn deliver_in_turn(mut self, index: usize, sequences: &[u64]) -> Self {
        for &sequence in sequences {
            self.deliver(index, (0, sequence), sequence as i64);
        }
        self
    }

    fn verdict(mut self, index: usize) -> Vec<Kind> {
        self.check.finish((index, &self.subscriptions[index]), &mut self.found);
        self.found.0.into_keys().collect()
    }
}

#[test]
fn redeliveries_are_lawful_and_counted_once() {
    let mut history = History::with_receipts(3).deliver_in_turn(FAILOVER, &[0, 1, 0, 1]);
    assert!(history.deliver(FAILOVER, (0, 2), 2));
    assert!(!history.deliver(FAILOVER, (0, 2), 2));
    assert_eq!(history.verdict(FAILOVER), []);
}

#[test]
fn only_what_a_device_has_sent_again_may_come_under_a_second_id() {
    for (resent, verdict) in [(1, vec![]), (0, vec![Kind::Duplicated])] {
        let mut history = History::new().deliver_in_turn(FAILOVER, &[0, 1]);
        history.check.allow_copy(0, resent);
        assert!(!history.deliver(FAILOVER, (0, 1), 2));
        assert_eq!(history.verdict(FAILOVER), verdict);
    }
}

#[test]
fn an_acknowledged_message_that_never_comes_is_lost() {
    assert_eq!(History::with_receipts(3).deliver_in_turn(SHARED, &[0, 2]).verdict(SHARED), [Kind::Lost]);
    assert_eq!(History::with_receipts(3).deliver_in_turn(FAILOVER, &[0, 1]).verdict(FAILOVER), [Kind::Lost]);
}

#[test]
fn an_unacknowledged_message_that_another_subscription_saw_is_lost_too() {
    assert_eq!(History::new().deliver_in_turn(SHARED, &[0]).verdict(FAILOVER), [Kind::Lost]);
}

#[test]
fn a_resend_that_is_receipted_as_a_duplicate_must_have_been_stored() {
    let mut history = History::new();
    history.receipt((0, 0), -1);
    assert_eq!(history.verdict(SHARED), [Kind::Lost]);
}

#[test]
fn a_duplicate_receipt_may_come_before_or_after_the_delivery() {
    let mut history = History::new().deliver_in_turn(FAILOVER, &[0]);
    history.receipt((0, 0), -1);
    history.receipt((0, 1), -1);
    let history = history.deliver_in_turn(FAILOVER, &[1]).deliver_in_turn(SHARED, &[1, 0]);
    assert!(history.check.early.is_empty() && history.check.unplaced.is_empty());
    assert_eq!(history.verdict(SHARED), []);
}

#[test]
fn one_message_under_two_ids_is_a_duplicate() {
    let mut history = History::with_receipts(1).deliver_in_turn(SHARED, &[0]);
    history.deliver(SHARED, (0, 0), 1);
    assert_eq!(history.verdict(SHARED), [Kind::Duplicated]);
}

#[test]
fn two_messages_under_one_id_are_noticed() {
    let mut history = History::new().deliver_in_turn(SHARED, &[0]);
    history.deliver(SHARED, (1, 0), 0);
    assert_eq!(history.verdict(SHARED), [Kind::WrongId]);
}

#[test]
fn a_delivery_must_have_the_id_of_its_receipt_whichever_comes_first() {
    let mut history = History::with_receipts(2);
    history.deliver(SHARED, (0, 0), 1);
    history.deliver(SHARED, (0, 1), 0);
    assert_eq!(history.verdict(SHARED), [Kind::WrongId]);

    let mut history = History::new().deliver_in_turn(SHARED, &[0]);
    history.receipt((0, 0), 5);
    assert_eq!(history.verdict(SHARED), [Kind::WrongId]);
}

#[test]
fn subscriptions_must_agree_on_an_id_that_no_receipt_gave() {
    let mut history = History::new().deliver_in_turn(FAILOVER, &[0]);
    history.deliver(SHARED, (0, 0), 5);
    assert_eq!(history.verdict(SHARED), [Kind::WrongId]);
}

#[test]
fn each_type_of_subscription_is_held_to_its_own_order() {
    let verdict =
        |index, order: &[u64]| History::with_receipts(4).deliver_in_turn(index, order).verdict(index);
    assert_eq!(verdict(FAILOVER, &[1, 0, 3, 2]), [Kind::OutOfOrder]);
    assert_eq!(verdict(KEY_SHARED, &[1, 0, 3, 2]), []);
    assert_eq!(verdict(KEY_SHARED, &[2, 0, 1, 3]), [Kind::OutOfOrder]);
    assert_eq!(verdict(SHARED, &[3, 2, 1, 0]), []);
}

#[test]
fn ids_must_rise_across_producers_on_an_ordered_subscription() {
    let mut history = History::new();
    history.deliver(FAILOVER, (1, 0), 1);
    history.deliver(FAILOVER, (0, 0), 0);
    assert_eq!(history.verdict(FAILOVER), [Kind::OutOfOrder]);
}

#[test]
fn a_receipt_must_be_above_the_producers_last_and_all_known_before_the_send() {
    let mut history = History::new();
    history.receipt((0, 0), 5);
    history.receipt((1, 0), 3);
    assert_eq!(history.found.count(), 0, "the two were in flight together");
    history.receipt((0, 1), 4);
    assert_eq!(history.found.0[&Kind::OutOfOrder].count, 1);
    history.check.receipted(entry((1, 1)), history.check.floor(), id(4), &mut history.found);
    assert_eq!(history.found.0[&Kind::OutOfOrder].count, 2);
}

#[test]
fn a_confirmed_ack_binds_later_attachments_only() {
    let mut history = History::with_receipts(2).deliver_in_turn(SHARED, &[0, 1]);
    history.check.ack_confirmed(SHARED, id(0).unwrap());
    let mut history = history.deliver_in_turn(SHARED, &[0]);
    history.settled = history.check.settled(SHARED);
    let history = history.deliver_in_turn(SHARED, &[1]);
    assert_eq!(history.found.count(), 0);
    assert_eq!(history.deliver_in_turn(SHARED, &[0]).verdict(SHARED), [Kind::AckForgotten]);
}
