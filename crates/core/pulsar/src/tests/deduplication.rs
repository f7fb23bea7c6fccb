//! What is taken for a resend and what is not, and which receipts are known to be read.

use message::{Chunk, Metadata};
use pulsar_wire::{CloseProducer, Command, Connect, Frame, MessageId, Producer, ServerError};
use records::Retention;

use super::rig::*;
use topics::ClientId;

pub const JAVA: &str = "Pulsar-Java-v4.2.4";
const PULSAR_RS: &str = "pulsar-rs-v6.9.1";
const UNKNOWN: &str = "Another client";
pub const HOUSEKEEPING: u64 = 5_000;
/// What the name "p" is charged, its producer while it has one, and each of its fingerprints.
pub const NAME: usize = 233;
pub const SESSION: usize = 184;
pub const FINGERPRINT: usize = 16;

impl Rig {
    pub fn connect(&mut self, client: ClientId, version: &str) {
        let connect = Connect { client_version: version.into(), protocol_version: 21, ..Connect::default() };
        self.greet(client, &connect);
    }

    /// Sends the messages of "p" with these numbers, and says which of them were stored.
    pub fn send_all(&mut self, client: ClientId, numbers: impl IntoIterator<Item = u64>) -> Vec<bool> {
        self.send_frames(client, numbers.into_iter().map(|number| send("p", number)))
    }

    pub fn send_frames(&mut self, client: ClientId, frames: impl IntoIterator<Item = Frame>) -> Vec<bool> {
        let before = self.inspect().last.map_or((-1, -1), |(id, _)| (id.ledger, id.entry));
        frames.into_iter().for_each(|frame| self.tell(client, frame));
        self.settle();
        self.receipts(client).iter().map(|id| (id.ledger, id.entry) > before).collect()
    }

    /// Takes over once the state ledger has everything.
    pub fn crash_after_checkpoint(&mut self) {
        self.wait(100);
        self.crash();
    }
}

pub fn again(name: &str) -> Producer {
    Producer { epoch: 1, ..producer(name) }
}

pub fn by_number() -> Rig {
    let mut rig = Rig::new();
    rig.shared.policies.set_deduplication("public/default".into(), true);
    rig
}

#[test]
fn numbers_alone_never_make_a_duplicate() {
    const NUMBERS: [u64; 8] = [7, 7, 3, u64::MAX, 0, 7, 1 << 62, 3];
    for version in [JAVA, PULSAR_RS, UNKNOWN] {
        let mut rig = Rig::new();
        rig.connect(A, version);
        for (nth, &sequence) in (0..).zip(&NUMBERS) {
            if nth % 3 == 0 {
                rig.crash();
                rig.produce(A, again("p"));
            }
            rig.ask(A, send_with(&metadata("p", sequence), nth));
        }
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4, 5, 6, 7], "{version}");
    }
}

#[test]
fn the_same_bytes_on_one_attachment_are_a_new_message() {
    let mut rig = Rig::new();
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [5, 5]), [true, true]);
    assert_eq!(rig.send_all(A, [5]), [true]);
}

#[test]
fn identical_entries_excuse_as_many_resends_and_no_more() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, [5, 5, 6]);
    rig.crash();
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [5, 5, 5]), [false, false, true]);
    assert_eq!(rig.shared.stats().duplicates, 2);
}

/// Nothing tells these resends from further twins that were lost with the connection, so they are stored.
#[test]
fn twins_that_nothing_has_followed_are_stored_again_and_never_lost() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, [5, 5]);
    rig.crash();
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [5, 5]), [true, true]);
}

#[test]
fn the_receipt_of_a_resend_names_its_original_under_either_rule() {
    for mut rig in [Rig::new(), by_number()] {
        let receipts = |rig: &mut Rig, numbers: std::ops::Range<u64>| {
            numbers.for_each(|number| rig.tell(A, send("p", number)));
            rig.settle();
            rig.receipts(A)
        };
        rig.produce(A, producer("p"));
        let mut ids = receipts(&mut rig, 0..2);
        rig.roll();
        ids.extend(receipts(&mut rig, 2..4));
        rig.crash();
        rig.produce(A, again("p"));
        assert_eq!(receipts(&mut rig, 1..4), ids[1..]);
        assert_eq!(rig.ask(A, send("p", 4)).len(), 1);
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn a_send_that_is_dropped_for_its_number_is_given_no_other_message_s_id() {
    let mut rig = by_number();
    rig.produce(A, producer("p"));
    rig.send_all(A, [0, 1]);
    rig.produce(A, again("p"));
    rig.tell(A, send_with(&metadata("p", 0), 7));
    rig.tell(A, send("p", 1));
    rig.settle();
    assert_eq!(rig.receipts(A), [MessageId::NONE, id_of(1, 1)]);
}

#[test]
fn nothing_is_a_resend_after_something_new() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, [1, 2]);
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [1, 9, 2]), [false, true, true]);
}

#[test]
fn a_new_producer_of_an_official_client_has_nothing_to_resend() {
    for (version, is_stored) in [(JAVA, true), (UNKNOWN, false)] {
        let mut rig = Rig::new();
        rig.connect(A, version);
        rig.produce(A, producer("p"));
        rig.send_all(A, [1]);
        rig.produce(A, producer("p"));
        assert_eq!(rig.send_all(A, [1]), [is_stored], "{version}");
    }
}

#[test]
fn after_a_close_only_a_producer_that_says_it_is_reconnecting_resends() {
    for (version, epoch, is_stored) in [(UNKNOWN, 0, true), (UNKNOWN, 1, false), (JAVA, 1, true)] {
        let after_a_close = || {
            let mut rig = Rig::new();
            rig.connect(A, version);
            rig.produce(A, producer("p"));
            rig.send_all(A, [1]);
            rig.ask(A, CloseProducer::default());
            rig.produce(A, Producer { epoch, ..producer("p") });
            rig
        };
        assert_eq!(after_a_close().send_all(A, [1]), [is_stored], "{version} at epoch {epoch}");
        let mut rig = after_a_close();
        rig.send_all(A, [2]);
        rig.produce(A, producer("p"));
        assert_eq!(rig.send_all(A, [2]), [version == JAVA], "the close speaks for no later attachment");
    }
}

#[test]
fn closing_an_attach_that_has_sent_nothing_gives_nothing_up() {
    let mut rig = Rig::new();
    rig.connect(A, JAVA);
    let name = rig.produce(A, producer("")).producer_name;
    rig.ask(A, send(&name, 1));
    rig.produce(A, again(&name));
    rig.ask(A, CloseProducer::default());
    rig.produce(A, again(&name));
    assert_eq!(rig.send_frames(A, [send(&name, 1)]), [false]);

    rig.ask(A, CloseProducer::default());
    assert_eq!(rig.name_bytes(), 0);
    rig.crash();
    assert_eq!(rig.name_bytes(), 0);
}

#[test]
fn a_namesake_that_answers_pings_and_closes_leaves_the_others_fingerprints() {
    for version in [JAVA, UNKNOWN] {
        let mut rig = Rig::tuned(|tuning| tuning.receipts_per_ping = 1);
        rig.connect(B, version);
        for round in 0..2 {
            rig.produce(A, producer("p"));
            let is_stored = rig.send_all(A, 0..=round);
            assert_eq!(is_stored.iter().filter(|&&is_stored| is_stored).count(), 1);
            rig.disconnect(A);
            rig.produce(B, producer("p"));
            rig.send_all(B, [10 + round]);
            rig.shared.connections.on_pong(B, 0);
            rig.send_all(B, [20 + round]);
            rig.ask(B, CloseProducer::default());
        }
        rig.crash_after_checkpoint();
        rig.produce(A, again("p"));
        assert_eq!(rig.send_all(A, 0..3), [false, false, true], "{version}");
    }
}

#[test]
fn a_pong_lets_go_of_the_receipts_before_its_ping_and_of_no_others() {
    let mut rig = Rig::tuned(|tuning| tuning.receipts_per_ping = 3);
    rig.produce(A, producer("p"));
    rig.shared.connections.on_pong(A, 0);
    (0..7).for_each(|number| rig.tell(A, send("p", number)));
    rig.settle();
    let pings: Vec<_> = rig.heard(A).iter().map(|command| *command == Command::Ping).collect();
    assert_eq!(pings, [false, false, false, true, false, false, false, false]);
    assert_eq!(
        rig.name_bytes(),
        NAME + SESSION + 7 * FINGERPRINT,
        "a pong that came before the ping says nothing"
    );

    rig.wait(100);
    rig.shared.connections.on_pong(A, 0);
    rig.disconnect(A);
    assert_eq!(rig.name_bytes(), NAME + 4 * FINGERPRINT);
    rig.crash_after_checkpoint();
    assert_eq!(rig.name_bytes(), NAME + 4 * FINGERPRINT);
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, 3..8), [false, false, false, false, true]);
}

#[test]
fn the_answer_to_an_earlier_ping_is_not_taken_for_a_later_ones() {
    let mut rig = Rig::tuned(|tuning| tuning.receipts_per_ping = 1);
    rig.produce(A, producer("p"));
    rig.shared.connections.ping(A, &mut Wire(&mut rig.outbox, &mut Default::default()));
    rig.send_all(A, [0]);
    rig.shared.connections.on_pong(A, 0);
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [0]), [false]);
}

#[test]
fn a_producer_that_goes_quiet_is_pinged_once_and_then_costs_no_fingerprints() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, [0]);
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [0]), [false]);
    rig.wait(HOUSEKEEPING);
    assert_eq!(rig.heard(A), []);
    rig.wait(HOUSEKEEPING);
    assert_eq!(rig.heard(A), [Command::Ping]);
    rig.shared.connections.on_pong(A, 0);
    (0..3).for_each(|_| rig.wait(HOUSEKEEPING));
    assert_eq!((rig.heard(A), rig.name_bytes()), (vec![], NAME + SESSION));

    rig.crash();
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [0]), [true], "its receipt was read, so this is a new message");
}

#[test]
fn a_pong_under_a_generated_name_lets_go_of_earlier_attachments_too() {
    let mut rig = Rig::tuned(|tuning| tuning.receipts_per_ping = 1);
    let name = rig.produce(A, producer("")).producer_name;
    let empty = rig.name_bytes() - SESSION;
    rig.ask(A, send(&name, 0));
    rig.crash();
    rig.shared.connections.on_closed(A);
    rig.produce(A, again(&name));
    rig.ask(A, send(&name, 1));
    rig.shared.connections.on_pong(A, 0);
    rig.disconnect(A);
    assert_eq!(rig.name_bytes(), empty);
}

#[test]
fn deleting_a_topic_gives_its_memory_back() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.tell(A, send("p", 0));
    let delete = topics::admin::Request {
        topic: records::TopicName::parse(TOPIC).unwrap(),
        verb: topics::admin::Verb::Delete,
    };
    rig.with(|topics, cx| topics.administer(topics::admin::RequestId(0), delete, cx));
    rig.settle();
    assert_eq!(rig.name_bytes(), 0);
}

#[test]
fn pulsar_rs_is_recognised_despite_a_new_publish_time_only_under_a_generated_name() {
    let at = |name: &str, publish_time| send_with(&Metadata { publish_time, ..metadata(name, 0) }, 0);
    for (name, version, is_stored) in [("", PULSAR_RS, false), ("p", PULSAR_RS, true), ("", JAVA, true)] {
        let mut rig = Rig::new();
        rig.connect(A, version);
        let name = rig.produce(A, producer(name)).producer_name;
        rig.ask(A, at(&name, 1));
        rig.crash();
        rig.produce(A, again(&name));
        assert_eq!(rig.send_frames(A, [at(&name, 1 << 40)]), [is_stored], "{name} of {version}");

        rig.disconnect(A);
        rig.produce(B, again(&name));
        assert_eq!(rig.send_frames(B, [at(&name, 2)]), [true], "another client has borrowed {name}");
    }
}

#[test]
fn forwarded_messages_are_stored_once_and_their_numbers_do_not_count() {
    // A replicator's origin may also publish here itself.
    for (origin, is_replicated) in [("far", false), ("", false), ("p", true), ("forwarder", true)] {
        let forwarded = |nth| send_with(&Metadata { is_replicated, ..metadata(origin, 9) }, nth);
        let mut rig = by_number();
        rig.produce(B, producer("p"));
        rig.produce(A, producer("forwarder"));
        rig.send_frames(A, (0..2).map(forwarded));
        rig.wait(100);
        rig.send_frames(A, (2..4).map(forwarded));
        rig.crash();
        rig.produce(A, again("forwarder"));
        rig.send_frames(A, (1..5).map(forwarded));
        rig.crash_after_checkpoint();
        assert_eq!(rig.produce(A, again("forwarder")).last_sequence_id, -1);
        rig.send_frames(A, (1..6).map(forwarded));
        assert_eq!(rig.stored(), [0, 1, 2, 3, 4, 5], "{origin}");
        assert_eq!(rig.produce(B, producer("p")).last_sequence_id, -1);
    }
}

#[test]
fn generated_names_differ_between_clusters_and_a_foreign_one_is_admitted() {
    let mut elsewhere = Rig::new();
    elsewhere.shared = topics::Shared::new(Default::default(), 1024, [1; 32]);
    let foreign = elsewhere.produce(A, producer("")).producer_name;
    let mut rig = Rig::new();
    assert_ne!(rig.produce(B, producer("")).producer_name, foreign);
    assert_eq!(rig.produce(A, again(&foreign)).producer_name, foreign);
    assert_eq!(rig.send_frames(A, [send(&foreign, 0)]), [true]);
}

#[test]
fn another_subject_cannot_hold_renumber_or_impersonate_a_name() {
    for is_checkpointed in [false, true] {
        let mut rig = by_number();
        rig.shared.connections.on_authenticated(A, "victim".into());
        rig.shared.connections.on_authenticated(B, "thief".into());
        let name = rig.produce(A, producer("")).producer_name;
        assert_eq!(rig.produce(B, again(&name)).last_sequence_id, -1);
        rig.ask(B, send(&name, 1 << 62));
        assert_eq!(rig.send_frames(A, [send(&name, 0)]), [true]);

        rig.wait(if is_checkpointed { 100 } else { 0 });
        rig.crash();
        rig.produce(B, producer("thief"));
        let forged = rig.ask(B, send(&name, 1 << 62));
        assert!(matches!(&forged[0], Command::SendError(it) if it.error() == ServerError::NotAllowed));
        rig.produce(A, again(&name));
        assert_eq!(rig.send_frames(A, [send(&name, 0), send(&name, 1)]), [false, true]);
    }
}

#[test]
fn the_rule_by_number_applies_where_the_topic_or_else_its_namespace_asks_for_it() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, [5]);
    for (namespace, own, is_by_number) in
        [(true, None, true), (true, Some(false), false), (false, Some(true), true), (false, None, false)]
    {
        rig.shared.policies.set_deduplication("public/default".into(), namespace);
        let record = Retention { deduplication: own, ..Retention::default() };
        rig.shared.policies.set_retention("public/default/freight".into(), Some(record));
        rig.wait(HOUSEKEEPING);
        assert_eq!(rig.send_all(A, [5, 4]), [!is_by_number; 2], "{namespace} and {own:?}");
    }
}

#[test]
fn the_rule_by_number_outlives_a_takeover_and_drops_no_chunk() {
    let chunk = |index| {
        send_with(&Metadata { chunk: Some(Chunk { uuid: b"p", index, count: 2 }), ..metadata("p", 1) }, 1)
    };
    let mut rig = by_number();
    rig.produce(A, producer("p"));
    assert_eq!(
        rig.send_frames(A, [chunk(0), send("p", 2), chunk(1), send("p", 2)]),
        [true, true, true, false]
    );
    rig.crash();
    assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 2);
    let other_bytes = send_with(&metadata("p", 2), 99);
    assert_eq!(rig.send_frames(A, [other_bytes, send("p", 3)]), [false, true]);
    assert_eq!(rig.shared.stats().duplicates, 2);
}

#[test]
fn the_rule_by_number_drops_nothing_once_the_broker_has_heard_that_it_is_off() {
    let mut rig = by_number();
    rig.produce(A, producer("p"));
    assert_eq!(rig.send_all(A, [5, 4]), [true, false]);
    rig.shared.policies.set_deduplication("public/default".into(), false);
    assert_eq!(rig.send_all(A, [3, 2]), [true, true]);
}

#[test]
fn the_rule_by_number_neither_drops_nor_stores_while_it_may_have_been_turned_off() {
    for is_turned_off in [false, true] {
        let mut rig = by_number();
        rig.produce(A, producer("p"));
        rig.shared.policies.lease.revoke();
        assert_eq!(rig.send_all(A, [5]), [true]);
        let heard = rig.ask(A, send("p", 4));
        assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
        rig.shared.policies.set_deduplication("public/default".into(), !is_turned_off);
        rig.shared.policies.lease.renew(rig.now, Vec::new());
        rig.produce(A, again("p"));
        assert_eq!(rig.send_all(A, [4, 6]), [is_turned_off, true]);
    }
}

#[test]
fn a_restored_rule_by_number_neither_drops_nor_stores_until_it_is_confirmed() {
    for (scope, deduplication) in [("public/default", None), ("public/default/freight", Some(true))] {
        let mut rig = by_number();
        let write = |rig: &mut Rig, revision, noted| {
            let value = Retention { deduplication, ..Retention::default() };
            let record = ledger::Versioned { revision: ledger::Revision(revision), value };
            rig.shared.policies.hear_retention(scope.into(), Some(record));
            rig.shared.policies.set_unconfirmed(scope.into(), noted);
        };
        if deduplication.is_some() {
            write(&mut rig, 1, None);
        }
        rig.shared.policies.set_restored(ledger::Revision(2));
        rig.produce(A, producer("p"));
        assert_eq!(rig.send_all(A, [5]), [true]);
        // A write of another limit confirms nothing.
        for noted in [Some(records::LimitKinds::ALL), None] {
            let heard = rig.ask(A, send("p", 4));
            assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
            assert_ne!(rig.shared.policies.unconfirmed(), 0);
            write(&mut rig, 3, noted);
            rig.produce(A, again("p"));
        }
        assert_eq!(rig.send_all(A, [4, 6]), [false, true]);
    }
}

#[test]
fn no_producer_is_told_to_count_on_from_a_number_that_would_overflow() {
    for mut rig in [Rig::new(), by_number()] {
        rig.produce(A, producer("p"));
        let highest = i64::MAX.cast_unsigned();
        assert_eq!(rig.send_all(A, [7, highest - 1_000_000, highest, u64::MAX]), [true; 4]);
        rig.crash();
        assert_eq!(rig.produce(A, producer("p")).last_sequence_id, 7);
        assert_eq!(rig.send_all(A, [8]), [true]);
    }
}

#[test]
fn a_pong_too_many_does_not_answer_the_next_ping() {
    let mut rig = Rig::tuned(|tuning| tuning.receipts_per_ping = 1);
    rig.produce(A, producer("p"));
    rig.send_all(A, [0]);
    rig.shared.connections.on_pong(A, 0);
    rig.shared.connections.on_pong(A, 0);
    rig.send_all(A, [1]);
    rig.produce(A, again("p"));
    assert_eq!(rig.send_all(A, [1]), [false]);
}

#[test]
fn a_name_is_charged_for_its_subject_too() {
    let mut rig = Rig::new();
    rig.shared.connections.on_authenticated(A, "dock".into());
    rig.produce(A, producer("p"));
    assert_eq!(rig.name_bytes(), NAME + SESSION + "dock".len());
}

#[test]
fn a_message_may_be_forwarded_under_a_name_of_the_same_subject_and_of_no_other() {
    for (subject, is_stored) in [("owner", true), ("thief", false)] {
        let mut rig = Rig::new();
        rig.shared.connections.on_authenticated(A, "owner".into());
        rig.shared.connections.on_authenticated(B, subject.into());
        rig.produce(A, producer("p"));
        rig.produce(B, producer("forwarder"));
        rig.ask(B, send("p", 0));
        assert_eq!(rig.stored().len(), usize::from(is_stored), "{subject}");
    }
}

/// A takeover has found a message of "far", and cannot tell that "forwarder" sent it.
fn with_a_stray() -> Rig {
    let mut rig = Rig::tuned(|tuning| tuning.producer_memory_seconds = 60);
    rig.connect(A, UNKNOWN);
    rig.produce(A, producer("forwarder"));
    rig.send_frames(A, [send("far", 0)]);
    rig.crash();
    rig
}

#[test]
fn a_stray_entry_excuses_no_message_that_a_producer_sends_under_its_own_name() {
    let mut rig = with_a_stray();
    rig.produce(B, again("far"));
    assert_eq!(rig.send_frames(B, [send("far", 0)]), [true]);
}

#[test]
fn a_close_settles_a_name_only_once_no_stray_entry_is_remembered() {
    for (housekeepings, is_stored) in [(0, false), (30, true)] {
        let mut rig = with_a_stray();
        (0..housekeepings).for_each(|_| rig.wait(HOUSEKEEPING));
        rig.produce(A, producer("forwarder"));
        rig.send_frames(A, [send("forwarder", 1)]);
        rig.ask(A, CloseProducer::default());
        rig.produce(A, producer("forwarder"));
        assert_eq!(rig.send_frames(A, [send("forwarder", 1)]), [is_stored], "after {housekeepings}");
    }
}

#[test]
fn neither_a_fingerprint_nor_a_number_outlives_an_entry_that_was_given_up() {
    for mut rig in [Rig::new(), by_number()] {
        rig.produce(A, producer("p"));
        rig.send_all(A, [0, 1]);
        rig.wait(100);
        super::loss::entries(&mut rig, ledger::LedgerId(1)).truncate(1);
        super::loss::salvage(&mut rig);
        rig.produce(A, again("p"));
        assert_eq!(rig.send_all(A, [1]), [true]);
    }
}

#[test]
fn the_resend_of_an_entry_that_was_given_up_in_a_closed_generation_is_stored() {
    for mut rig in [Rig::new(), by_number()] {
        rig.produce(A, producer("p"));
        rig.send_all(A, [0]);
        rig.roll();
        rig.send_all(A, [1, 2]);
        rig.wait(100);
        rig.roll();
        rig.log.closed.last_mut().unwrap().lost.entry(LEDGER).or_default().push(1..2);
        rig.crash();
        rig.produce(A, again("p"));
        assert_eq!(rig.send_all(A, [1, 2]), [false, true]);
    }
}

#[test]
fn an_owner_stores_the_resend_of_an_entry_that_was_given_up_while_it_served() {
    for mut rig in [Rig::new(), by_number()] {
        rig.produce(A, producer("p"));
        rig.send_all(A, [0]);
        rig.roll();
        rig.disconnect(A);
        rig.log.closed.last_mut().unwrap().lost.entry(LEDGER).or_default().push(0..1);
        rig.report(Some(ledger::log::LogEvent::EntriesGivenUp));
        rig.produce(A, again("p"));
        assert_eq!(rig.send_all(A, [0]), [true], "the resend is stored");
    }
}

/// The first run closes with sends on their way. A successor finds those beyond the checkpoint, where only the text of
/// their name says whose they are.
fn closed_with_sends_on_their_way(mut rig: Rig) -> (Rig, String, u64) {
    rig.connect(A, JAVA);
    let name = rig.produce(A, producer("")).producer_name;
    // While this commit is on its way, the close and the attach both join the next, which comes before any receipt.
    rig.tell(B, producer("other"));
    (0..5).for_each(|number| rig.tell(A, send(&name, number)));
    rig.tell(A, CloseProducer::default());
    rig.tell(A, producer(&name));
    rig.settle();
    let Some(Command::ProducerSuccess(success)) = rig.heard(A).pop() else { panic!("it is not attached") };
    (rig, name, success.last_sequence_id.wrapping_add(1).cast_unsigned())
}

#[test]
fn a_second_run_under_a_generated_name_has_no_message_dropped_by_the_first_runs_numbers() {
    for is_on_from_the_start in [true, false] {
        let rig = if is_on_from_the_start { by_number() } else { Rig::new() };
        let (mut rig, name, next) = closed_with_sends_on_their_way(rig);
        rig.shared.policies.set_deduplication("public/default".into(), true);
        assert_eq!(rig.send_frames(A, [send_with(&metadata(&name, next), 10)]), [true]);
        rig.crash();
        rig.produce(A, again(&name));
        assert_eq!(rig.send_frames(A, [send_with(&metadata(&name, next + 1), 11)]), [true]);
    }
}

#[test]
fn a_second_run_under_a_generated_name_has_no_gap_between_its_chunks() {
    let (mut rig, name, next) = closed_with_sends_on_their_way(by_number());
    let chunk = |index: u32| {
        let chunk = Some(Chunk { uuid: b"second", index, count: 2 });
        send_with(&Metadata { chunk, ..metadata(&name, next) }, 10 + 2 * u64::from(index))
    };
    rig.send_frames(A, [chunk(0)]);
    rig.crash();
    rig.produce(A, again(&name));
    rig.send_frames(A, [send_with(&metadata(&name, next + 1), 11), chunk(1)]);
    assert_eq!(rig.stored()[5..], [10, 11, 12]);
}

#[test]
fn a_stored_send_counts_towards_the_traffic_and_a_resend_does_not() {
    let mut rig = Rig::new();
    let batch = || send_with(&Metadata { batch_size: Some(3), ..metadata("p", 0) }, 0);
    let bytes = batch().body.unwrap().bytes.len() as u64;
    for _ in 0..2 {
        rig.produce(A, again("p"));
        rig.send_frames(A, [batch()]);
    }
    let stats = rig.shared.stats();
    assert_eq!((stats.published_messages, stats.published_bytes, stats.duplicates), (3, bytes, 1));
    let totals = super::operator::report(&mut rig).unwrap().totals;
    assert_eq!((totals.messages_in, totals.bytes_in), (3, bytes));
    assert_eq!(rig.topics.take_load(), 1);
}

/// A restarted application repeats the numbers below 40, and its next five messages are stored. No receipt reaches it.
fn with_unanswered_sends_behind_repeats() -> (Rig, Vec<Frame>) {
    let mut rig = by_number();
    rig.produce(A, producer("p"));
    rig.send_all(A, 0..40);
    rig.ask(A, CloseProducer::default());
    rig.produce(A, producer("p"));
    let sends = Vec::from_iter((0..45).map(|number| send_with(&metadata("p", number), 100 + number)));
    rig.send_frames(A, sends.clone());
    rig.crash();
    (rig, sends)
}

#[test]
fn resends_behind_many_dropped_repeats_get_their_ids() {
    let (mut rig, sends) = with_unanswered_sends_behind_repeats();
    rig.produce(A, again("p"));
    sends.into_iter().for_each(|send| rig.tell(A, send));
    rig.settle();
    let has_id = Vec::from_iter(rig.receipts(A).iter().map(|id| id.entry >= 0));
    assert_eq!(has_id, [&[false; 40][..], &[true; 5]].concat());
}

#[test]
fn resends_behind_a_dropped_repeat_are_stored_once_although_the_policy_is_turned_off() {
    for pause in [0, 2 * HOUSEKEEPING] {
        let (mut rig, sends) = with_unanswered_sends_behind_repeats();
        rig.shared.policies.set_deduplication("public/default".into(), false);
        rig.wait(pause);
        // From the second attempt on, the repeats lie behind the messages that were sent after them.
        for _ in 0..3 {
            rig.produce(A, again("p"));
            assert_eq!(rig.send_frames(A, sends.clone()).len(), 45);
            assert_eq!(rig.stored()[40..], Vec::from_iter((140..145).chain(100..140)));
            rig.crash_after_checkpoint();
        }
    }
}

#[test]
fn a_pong_for_the_receipt_of_a_stored_repeat_lets_go_of_no_message_behind_it() {
    let mut rig = by_number();
    let name = rig.produce(A, Producer { producer_name: None, ..producer("") }).producer_name;
    let sends =
        [(5, 0), (3, 1), (6, 2)].map(|(number, payload)| send_with(&metadata(&name, number), payload));
    rig.send_frames(A, sends.clone());
    rig.shared.policies.set_deduplication("public/default".into(), false);
    rig.crash();
    rig.produce(A, again(&name));
    rig.send_frames(A, [sends[1].clone()]);
    for _ in 0..3 {
        rig.wait(HOUSEKEEPING);
        rig.pong(A);
    }
    rig.crash_after_checkpoint();
    rig.produce(A, again(&name));
    rig.send_frames(A, [sends[2].clone()]);
    assert_eq!(rig.stored(), [0, 2, 1]);
}

#[test]
fn a_new_twin_is_stored_although_its_producer_has_returned_to_entries_from_under_the_policy() {
    let (mut rig, _) = with_unanswered_sends_behind_repeats();
    rig.shared.policies.set_deduplication("public/default".into(), false);
    rig.produce(A, again("p"));
    for _ in 0..2 {
        assert_eq!(rig.send_frames(A, [send_with(&metadata("p", 3), 7)]), [true]);
    }
}

#[test]
fn no_repeat_is_stored_once_the_owner_has_heard_of_the_policy_nor_dropped_before_a_successor_would_know() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, [5]);
    rig.shared.policies.set_deduplication("public/default".into(), true);
    let repeat = send_with(&metadata("p", 5), 6);
    assert!(matches!(rig.ask(A, repeat.clone()).last(), Some(Command::CloseProducer(_))));
    rig.produce(A, again("p"));
    assert_eq!(rig.send_frames(A, [repeat]), [false]);
    assert_eq!(rig.stored(), [5], "a repeat is stored");
}
