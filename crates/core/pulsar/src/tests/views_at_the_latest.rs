//! A view that starts at the latest, beside open transactions, gets no earlier message but those that overwrite what it gets.

use message::{Body, Metadata, TransactionId};
use pulsar_wire::{
    AckId, CloseConsumer, Frame, MessageId, Seek, SendMessage, ServerError, SubType, Subscribe,
};
use records::{Caps, Retention};
use topics::admin::{Bookmark, Outcome, ResetStep, Verb};
use topics::transactions::Ending;

use super::compaction::{AT_ONCE, compact, compacted, deliveries, publish, read, retain, seen, write};
use super::operator::run;
use super::rig::*;
use super::transactions::send_in;

/// The ways to start there.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Start {
    Reader,
    ReadersSeek,
    Consumer,
    ConsumersSeek,
    Creation,
    Reset,
    PlainConsumer,
    PlainSeek,
}

use Start::*;

const STARTS: [Start; 8] =
    [Reader, ReadersSeek, Consumer, ConsumersSeek, Creation, Reset, PlainConsumer, PlainSeek];

impl Start {
    fn request(self) -> Subscribe {
        compacted(match self {
            Reader | ReadersSeek => Subscribe { request_id: 1 << 60, ..reader(MessageId::LATEST) },
            _ => Subscribe { initial_position: Default::default(), ..subscribe(SubType::Exclusive) },
        })
    }

    fn begin(self, rig: &mut Rig) {
        let (name, latest) = (|| "billing".into(), topics::MessageId::LATEST);
        let create = |start| Verb::Subscribe { name: name(), start, properties: Default::default() };
        match self {
            Reader | Consumer => rig.consume(B, self.request(), 0),
            ReadersSeek | ConsumersSeek => {
                let request = if self == ReadersSeek {
                    reader(MessageId::EARLIEST)
                } else {
                    subscribe(SubType::Exclusive)
                };
                rig.consume(B, Subscribe { request_id: 1 << 60, ..compacted(request) }, 0);
                rig.ask(B, Seek { message_id: Some(AckId::new(i64::MAX, i64::MAX)), ..Seek::default() });
            }
            PlainConsumer => rig.consume(B, Subscribe { read_compacted: false, ..self.request() }, 0),
            PlainSeek => {
                rig.consume(B, subscribe(SubType::Exclusive), 0);
                rig.ask(B, Seek { message_id: Some(AckId::new(i64::MAX, i64::MAX)), ..Seek::default() });
            }
            Creation => assert_eq!(run(rig, create(latest)), Outcome::Done),
            Reset => {
                run(rig, create(topics::MessageId::EARLIEST));
                assert_eq!(
                    run(rig, Verb::SeekId { name: name(), id: latest, unacked: Vec::new() }),
                    Outcome::Done
                );
            }
        }
    }

    /// What the view gets from the topic's next owner.
    fn view(self, rig: &mut Rig) -> Vec<String> {
        restart(rig);
        rig.consume(B, self.request(), 100);
        rig.wait(2_000);
        seen(rig, B)
    }
}

fn restart(rig: &mut Rig) {
    rig.crash();
    rig.exchange();
}

fn with_table() -> Rig {
    let mut rig = Rig::new();
    write(&mut rig, "a0 k0");
    compact(&mut rig);
    rig
}

/// As [`write`], for one message.
fn write_in(rig: &mut Rig, id: TransactionId, message: &str) {
    rig.tick(1);
    rig.produce(A, producer("p"));
    let ((key, value), now) = (message.as_bytes().split_at(1), rig.now.wall.0);
    let metadata = Metadata {
        producer_name: "p",
        sequence_id: now,
        publish_time: now,
        partition_key: Some(key),
        ..Metadata::default()
    };
    let command = SendMessage { sequence_id: now, ..SendMessage::default() }.into();
    rig.ask_all(A, send_in(id, Frame { command, body: Some(Body::compose(&metadata, value)) }));
}

/// The keys a and b are committed. Returns the open transaction whose k lies between them.
fn interleave(rig: &mut Rig) -> TransactionId {
    let (earlier, later) = (rig.begin(), rig.begin());
    for (id, message) in [(earlier, "a1"), (later, "k1"), (earlier, "b1")] {
        write_in(rig, id, message);
    }
    rig.end(earlier, Ending::Commit).unwrap();
    later
}

#[test]
fn a_view_at_the_latest_meets_the_deletion_of_an_open_transactions_key_and_gets_nothing_of_an_earlier_commit()
{
    for start in STARTS {
        for (has_table, snapshot_gap_bytes) in [(true, 0), (true, 1 << 30), (false, 0)] {
            let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = snapshot_gap_bytes);
            let caps = Caps { compaction_threshold: Some(1 << 30), ..Caps::default() };
            rig.shared
                .policies
                .set_retention("public/default".into(), Some(Retention { caps, ..Retention::default() }));
            if has_table {
                write(&mut rig, "a0 k0");
                compact(&mut rig);
            }
            let later = interleave(&mut rig);
            write(&mut rig, "c1 k d1");
            start.begin(&mut rig);
            rig.end(later, Ending::Commit).unwrap();
            write(&mut rig, "e1");
            assert_eq!(start.view(&mut rig), ["k1", "k", "e1"], "{start:?} {has_table}");
        }
    }
}

#[test]
fn a_view_meets_that_deletion_although_its_topic_is_not_compacted_yet() {
    for (start, entries) in STARTS.into_iter().flat_map(|it| [(it, "c1 k d1"), (it, "c1,e1 k d1")]) {
        let mut rig = Rig::new();
        let later = interleave(&mut rig);
        write(&mut rig, entries);
        start.begin(&mut rig);
        rig.end(later, Ending::Commit).unwrap();
        assert_eq!(start.view(&mut rig), ["k1", "k"], "{start:?}");
    }
}

#[test]
fn a_view_also_gets_what_overwrites_the_other_keys_of_a_batch_that_it_must_get() {
    for start in STARTS {
        let mut rig = with_table();
        let later = interleave(&mut rig);
        write(&mut rig, "c1 c2,d1 c3,k2 d2 c");
        start.begin(&mut rig);
        rig.end(later, Ending::Commit).unwrap();
        assert_eq!(start.view(&mut rig), ["k1", "c3", "k2", "c"], "{start:?}");
    }
}

#[test]
fn a_later_owner_knows_what_overwrites_an_open_transactions_keys() {
    for start in STARTS {
        for (snapshot_gap_bytes, wait) in [(0, 5_000), (1 << 30, 5_000), (1 << 30, 0)] {
            let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = snapshot_gap_bytes);
            write(&mut rig, "a0 k0");
            compact(&mut rig);
            let later = interleave(&mut rig);
            for entries in ["c1 k2", "d1 k"] {
                write(&mut rig, entries);
                rig.wait(wait);
                restart(&mut rig);
            }
            start.begin(&mut rig);
            rig.end(later, Ending::Commit).unwrap();
            assert_eq!(start.view(&mut rig), ["k1", "k2", "k"], "{start:?} {snapshot_gap_bytes} {wait}");
        }
    }
}

fn delete_k_in_secret(rig: &mut Rig) {
    let mut batch = Vec::new();
    message::append_keyed_to_batch(b"k", b"", &mut batch);
    publish(rig, Metadata { is_encrypted: true, batch_size: Some(1), ..Metadata::default() }, &batch);
}

/// An open transaction's k lies inside an earlier commit, and the owner cannot tell that it has been deleted since.
fn behind_unknown_keys(is_encrypted: bool) -> (Rig, TransactionId) {
    let mut rig = with_table();
    let later = interleave(&mut rig);
    if is_encrypted {
        delete_k_in_secret(&mut rig);
    } else {
        write(&mut rig, "k");
        // These overwrite too, and the owner forgets the oldest keys.
        (0..20).for_each(|_| _ = write(&mut rig, &["k"; 1_000].join(",")));
    }
    restart(&mut rig);
    (rig, later)
}

fn reset_to_the_latest() -> Verb {
    Verb::SeekId { name: "billing".into(), id: topics::MessageId::LATEST, unacked: Vec::new() }
}

#[test]
fn a_view_at_the_latest_waits_for_the_transactions_behind_which_it_does_not_know_the_keys() {
    for (start, is_encrypted) in [(Reader, true), (Reader, false), (Consumer, true)] {
        let (mut rig, later) = behind_unknown_keys(is_encrypted);
        assert_eq!(error_in(&rig.ask(B, start.request())), Some(ServerError::ServiceNotReady));
        rig.end(later, Ending::Commit).unwrap();
        start.begin(&mut rig);
        write(&mut rig, "e1");
        assert_eq!(start.view(&mut rig), ["e1"], "{start:?}");
    }
}

#[test]
fn a_view_is_not_moved_to_the_latest_behind_keys_that_are_not_known() {
    let (mut rig, _) = behind_unknown_keys(true);
    rig.consume(B, compacted(subscribe(SubType::Exclusive)), 0);
    let before = rig.inspect().subscriptions;
    let heard = rig.ask(B, Seek { message_id: Some(AckId::new(i64::MAX, i64::MAX)), ..Seek::default() });
    assert_eq!(error_in(&heard), Some(ServerError::ConsumerBusy));
    for verb in [reset_to_the_latest(), Verb::Reset(ResetStep::Check, reset_to_the_latest().into())] {
        assert!(matches!(run(&mut rig, verb), Outcome::Refused(_)));
    }
    assert_eq!(rig.inspect().subscriptions, before);
}

#[test]
fn a_subscription_that_was_put_behind_such_keys_gets_no_view_until_it_is_moved() {
    for start in [Creation, Reset, PlainConsumer, PlainSeek] {
        let (mut rig, later) = behind_unknown_keys(true);
        start.begin(&mut rig);
        rig.end(later, Ending::Commit).unwrap();
        restart(&mut rig);
        assert_eq!(error_in(&rig.ask(B, start.request())), Some(ServerError::NotAllowed), "{start:?}");
        assert_eq!(run(&mut rig, reset_to_the_latest()), Outcome::Done);
        write(&mut rig, "e1");
        assert_eq!(start.view(&mut rig), ["e1"], "{start:?}");
    }
}

#[test]
fn a_view_follows_a_plain_consumer_only_beyond_the_gaps_that_hide_a_deletion() {
    for snapshot_gap_bytes in [0, 1 << 30] {
        let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = snapshot_gap_bytes);
        let later = rig.begin();
        ["j1", "k1"].into_iter().for_each(|message| write_in(&mut rig, later, message));
        write(&mut rig, "k");
        PlainConsumer.begin(&mut rig);
        rig.end(later, Ending::Commit).unwrap();
        write(&mut rig, "e1");
        let ack_next = |rig: &mut Rig| {
            restart(rig);
            rig.consume(C, subscribe(SubType::Exclusive), 1);
            rig.wait(2_000);
            let (_, id) = deliveries(rig, C).remove(0);
            rig.ask(C, ack(&[id]));
            restart(rig);
        };
        ack_next(&mut rig);
        assert_eq!(
            error_in(&rig.ask(B, Consumer.request())),
            Some(ServerError::NotAllowed),
            "it would keep k1"
        );
        ack_next(&mut rig);
        assert_eq!(Consumer.view(&mut rig), ["e1"]);
    }
}

#[test]
fn a_bookmark_gives_a_view_its_own_gaps_after_their_transactions_have_ended() {
    let mut rig = with_table();
    let later = interleave(&mut rig);
    write(&mut rig, "c1 k d1");
    let bookmark = Bookmark { name: "billing".into(), partitions: 0..1, unsubscribed_at: 0 };
    assert_eq!(run(&mut rig, Verb::Bookmark(bookmark)), Outcome::Done);
    rig.end(later, Ending::Commit).unwrap();
    assert_eq!(Consumer.view(&mut rig), ["k1", "k"]);
}

#[test]
fn a_plain_consumer_gets_nothing_that_only_a_view_needs() {
    for start in [Creation, Reset] {
        let mut rig = with_table();
        let later = interleave(&mut rig);
        write(&mut rig, "k");
        start.begin(&mut rig);
        rig.end(later, Ending::Commit).unwrap();
        restart(&mut rig);
        rig.consume(C, subscribe(SubType::Exclusive), 10);
        rig.wait(2_000);
        assert_eq!(seen(&mut rig, C), ["k1"]);
        rig.ask(C, CloseConsumer::default());
        assert_eq!(start.view(&mut rig), ["k1", "k"]);
    }
}

#[test]
fn a_prepared_view_keeps_its_gaps_through_an_abort_and_a_time_to_live() {
    for start in [Creation, Reset] {
        for (ending, wanted) in [(Ending::Abort, &["e1"][..]), (Ending::Commit, &["k1", "e1"])] {
            let mut rig = with_table();
            let later = interleave(&mut rig);
            start.begin(&mut rig);
            rig.end(later, ending).unwrap();
            write(&mut rig, "e1");
            retain(&mut rig, Retention { ttl_seconds: Some(1), ..Retention::default() });
            assert_eq!(start.view(&mut rig), wanted, "{start:?} {ending:?}");
        }
    }
}

#[test]
fn a_prepared_view_is_not_refused_over_a_deletion_from_before_its_start() {
    for start in [Creation, Reset] {
        let mut rig = with_table();
        let (first, second) = (rig.begin(), rig.begin());
        write_in(&mut rig, first, "k1");
        write(&mut rig, "a k");
        write_in(&mut rig, second, "b1");
        write(&mut rig, "b");
        start.begin(&mut rig);
        for id in [first, second] {
            rig.end(id, Ending::Abort).unwrap();
            restart(&mut rig);
        }
        write(&mut rig, "e1");
        compact(&mut rig);
        retain(&mut rig, AT_ONCE);
        assert_eq!(read(&mut rig, start.request()), ["e1"], "{start:?}");
    }
}
