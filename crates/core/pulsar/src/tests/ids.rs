//! The ids that clients and applications compute from those that they were given.

use pulsar_wire::{Ack, AckId, MessageId, Producer, Seek, ServerError, SubType};

use records::Retention;
use topics::admin::{Outcome, Verb};

use super::operator::run;
use super::rig::*;
use super::trims::read_from;

/// There and back through Java's `MessageIdUtils`, which also drops the partition.
fn repacked(id: MessageId) -> MessageId {
    let offset = (id.ledger << 28 | id.entry).cast_unsigned();
    MessageId::new((offset >> 28).cast_signed(), (offset % (1 << 28)).cast_signed())
}

#[test]
fn an_ack_of_an_id_that_was_packed_into_64_bits_is_taken() {
    for (has_skipped, wants_receipt) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        if has_skipped {
            rig.log.skip_ahead();
        }
        let mut ids = rig.fill(3);
        rig.roll();
        ids.extend(rig.fill(3));
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        rig.heard(A);
        for request in [cumulative(repacked(ids[1])), ack(&[repacked(ids[4])])] {
            let heard = rig.ask(A, Ack { request_id: wants_receipt.then_some(0), ..request });
            assert_eq!(is_receipt(&heard), wants_receipt, "{heard:?}");
        }
        rig.wait(100);
        rig.crash();
        assert_eq!(rig.unacked(), [2, 3, 5]);
    }
}

#[test]
fn an_id_that_cannot_be_this_topics_acks_nothing() {
    let mut rig = Rig::new();
    rig.fill(3);
    rig.produce(B, Producer { topic: "other".into(), ..producer("p") });
    let publish = |rig: &mut Rig, number| {
        rig.tell(B, send("p", number));
        rig.settle();
        rig.receipts(B)[0]
    };
    let whole = publish(&mut rig, 0);
    rig.roll();
    let of_another_generation = repacked(publish(&mut rig, 1));
    rig.roll();
    rig.log.skip_ahead();
    let own = repacked(rig.fill(1)[0]);
    // After a skip, the lowest bits of the tag are left, which tell shards apart.
    let of_the_next_shard = MessageId { ledger: own.ledger + (1 << 26), ..own };
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    for id in [whole, of_another_generation, of_the_next_shard] {
        assert_eq!(error_in(&rig.ask(A, cumulative(id))), Some(ServerError::NotAllowed), "{id:?}");
    }
    rig.disconnect(A);
    assert_eq!(rig.unacked(), [0, 1, 2, 3]);
}

fn plus(id: MessageId, difference: i64) -> MessageId {
    MessageId { entry: id.entry + difference, ..id }
}

/// Python's reader names the first message in its queue less one, and would take all of a batch there again.
#[test]
fn one_more_or_less_than_an_id_names_the_place_between_two_entries() {
    let mut rig = Rig::new();
    let ids = rig.fill_with(3, |_, metadata| metadata.batch_size = Some(2));
    for (start, expected) in
        [(plus(ids[1], -1), vec![1, 2]), (plus(ids[1], 1), vec![2]), (plus(ids[2], 1), vec![])]
    {
        rig.consume(A, reader(start), 10);
        assert_eq!(rig.received(A), expected);
        rig.disconnect(A);
        rig.crash();
    }
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    for between in [plus(ids[1], -1), plus(ids[1], 1)] {
        assert_eq!(error_in(&rig.ask(A, ack(&[between]))), Some(ServerError::NotAllowed));
    }
}

/// Clients ack so when their application acks cumulatively in the middle of a batch.
#[test]
fn a_cumulative_ack_of_one_less_than_an_id_acks_exactly_what_is_before_it() {
    for first_unacked in 0..4 {
        let mut rig = Rig::new();
        let mut ids = rig.fill(2);
        rig.roll();
        ids.extend(rig.fill(2));
        rig.consume(A, subscribe(SubType::Exclusive), 0);
        assert!(is_receipt(&rig.ask(A, cumulative(plus(ids[first_unacked as usize], -1)))));
        rig.crash();
        assert!(rig.unacked().into_iter().eq(first_unacked..4));
    }
}

#[test]
fn the_ids_of_format_2_keep_their_meaning_beside_spaced_ones() {
    let mut rig = Rig::new();
    let ledger = rig.fill(7)[0].ledger;
    rig.upgrade();
    let ids: Vec<_> = (0..7).map(|entry| MessageId::new(ledger, entry)).chain(rig.fill(2)).collect();
    assert_eq!([ids[7].entry, ids[8].entry], [0, 4]);
    rig.crash();
    for (number, &id) in (0..).zip(&ids) {
        rig.consume(B, reader(id), 1);
        let (first, message) = rig.messages(B).remove(0);
        assert_eq!((first, message.message_id), (number, id));
        rig.disconnect(B);
        rig.crash();
    }
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    // Under the other spacing, these would be a place between two entries, a stand-in, and the second entry.
    for request in [cumulative(ids[1]), ack(&[repacked(ids[6])]), ack(&[ids[4], ids[8]])] {
        assert!(is_receipt(&rig.ask(A, request)));
    }
    rig.crash();
    assert_eq!(rig.unacked(), [2, 3, 5, 7]);
}

#[test]
fn the_receipt_of_a_resend_has_the_id_of_a_deleted_entry_of_either_format() {
    for is_old in [true, false] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        (0..2).for_each(|number| drop(rig.ask(A, send("p", number))));
        if is_old {
            rig.upgrade()
        } else {
            rig.crash()
        }
        let nothing = Retention { age_seconds: Some(0), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(nothing));
        rig.wait(10_000);
        assert_eq!(rig.stored(), [0; 0]);
        rig.crash();
        rig.produce(A, producer("p"));
        rig.tell(A, send("p", 1));
        rig.settle();
        assert_eq!(rig.receipts(A)[0].entry, if is_old { 1 } else { 4 });
    }
}

/// Its client discards that message unless it is inclusive, and compares the last id with its start.
#[test]
fn a_reader_that_starts_at_a_packed_id_is_told_packed_ids_up_to_there() {
    let mut rig = Rig::new();
    let mut ids = rig.fill(3);
    rig.consume(A, reader(repacked(ids[1])), 10);
    let delivered: Vec<_> = rig.messages(A).iter().map(|(_, message)| message.message_id).collect();
    assert_eq!(delivered, [repacked(ids[1]), ids[2]]);
    rig.disconnect(A);
    let last = repacked(ids[2]);
    for (start, expected) in
        [(repacked(ids[1]), ids[2]), (last, last), (plus(last, 1), last), (ids[2], ids[2])]
    {
        rig.crash();
        assert_eq!(read_from(&mut rig, start).1, expected, "{start:?}");
    }
    ids.extend(rig.fill_with(1, |_, metadata| metadata.batch_size = Some(2)));
    let whole = MessageId { batch_index: Some(1), ..ids[3] };
    assert_eq!(read_from(&mut rig, repacked(ids[3])), (vec![3], whole));
}

#[test]
fn a_consumer_that_seeks_to_a_packed_id_gets_that_message_under_it_until_its_next_seek() {
    let mut rig = Rig::new();
    let ids = rig.fill(2);
    for id in [repacked(ids[0]), ids[0]] {
        rig.consume(A, subscribe(SubType::Exclusive), 0);
        rig.ask(A, Seek { message_id: Some(AckId::new(id.ledger, id.entry)), ..Seek::default() });
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        let delivered: Vec<_> = rig.messages(A).iter().map(|(_, message)| message.message_id).collect();
        assert_eq!(delivered, [id, ids[1]]);
        assert!(is_receipt(&rig.ask(A, ack(&delivered))));
        rig.disconnect(A);
    }
}

/// Such as ids that were kept from Pulsar: in a generation to come, and beyond the end of a ledger.
fn strays_beside(own: MessageId) -> [MessageId; 2] {
    [MessageId::new(repacked(own).ledger + 6, 120), MessageId::new(repacked(own).ledger, 120)]
}

#[test]
fn a_reader_that_starts_below_every_id_misses_nothing() {
    let mut rig = Rig::new();
    let ids = rig.fill(3);
    for stray in strays_beside(ids[0]) {
        rig.crash();
        assert_eq!(read_from(&mut rig, stray), (vec![0, 1, 2], ids[2]), "{stray:?}");
    }
}

#[test]
fn an_operator_cannot_move_a_subscription_to_an_id_that_the_topic_never_gave_out() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    let own = rig.fill(3)[0];
    for id in strays_beside(own).into_iter().chain([MessageId::new(own.ledger + 6, 0)]) {
        let id = topics::MessageId { ledger: id.ledger, entry: id.entry };
        for verb in [
            Verb::SeekId { name: "billing".into(), id, unacked: Vec::new() },
            Verb::Subscribe { name: "new".into(), start: id, properties: Default::default() },
        ] {
            let outcome = run(&mut rig, verb);
            assert!(
                matches!(&outcome, Outcome::Refused(why) if why.contains("no message")),
                "{id}: {outcome:?}"
            );
        }
    }
}

/// The reader has kept its ID from Pulsar. One that has packed an ID of this topic's sends the same frames.
#[test]
fn a_foreign_id_names_a_message_only_if_it_equals_that_ones_packed_id() {
    let mut rig = Rig::new();
    let foreign = repacked(rig.fill(3)[2]);
    assert_eq!(read_from(&mut rig, foreign).0, [2]);
    let other = MessageId::new(foreign.ledger + 1, foreign.entry);
    assert_eq!(read_from(&mut rig, other).0, [0, 1, 2]);
}
