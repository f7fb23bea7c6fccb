//! The one figure of unacked bytes, and the counts of what is dropped.

use std::collections::BTreeMap;

use ledger::WallTime;
use message::Metadata;
use pulsar_wire::{AckId, Command, MessageId, Seek, SubType};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use records::{BacklogPolicy, Retention};
use topics::DropReason;
use topics::admin::{Outcome, SubscriptionReport, Verb};

use super::operator::run;
use super::rig::*;

pub(super) const LOOK: u64 = 5_000;
const HOUR: u64 = 3_600_000;

/// A subscription, and what its backlog truly is: the messages and bytes of each unacked entry.
pub(super) struct Books {
    pub rig: Rig,
    pub unacked: BTreeMap<(i64, i64), (MessageId, u64, u64)>,
    sent: u64,
}

impl Books {
    pub fn new(retention: Retention) -> Self {
        let mut rig = Rig::tuned(|tuning| tuning.backlog_bytes_per_second = u64::MAX);
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        rig.consume(A, subscribe(SubType::Shared), 0);
        rig.produce(B, producer("p"));
        Self { rig, unacked: BTreeMap::new(), sent: 0 }
    }

    pub fn publish(&mut self, bytes: usize, shape: impl Fn(&mut Metadata)) -> MessageId {
        let mut metadata = metadata("p", self.sent);
        shape(&mut metadata);
        let mut frame = send_with(&metadata, self.sent);
        let mut payload = frame.body.unwrap().payload().unwrap().to_vec();
        payload.resize(bytes.max(payload.len()), 0);
        let body = message::Body::compose(&metadata, &payload);
        let size = body.bytes.len() as u64;
        frame.body = Some(body);
        self.sent += 1;
        self.rig.tell(B, frame);
        self.rig.settle();
        let id = self.rig.receipts(B).pop().expect("it is stored");
        self.rig.pong(B);
        self.unacked.insert((id.ledger, id.entry), (id, metadata.message_count().into(), size));
        id
    }

    pub fn plain(&mut self, bytes: usize) -> MessageId {
        self.publish(bytes, |_| {})
    }

    pub fn delayed(&mut self, bytes: usize) -> MessageId {
        let due = (self.rig.now.wall.0 + HOUR).cast_signed();
        self.publish(bytes, |metadata| metadata.deliver_at = Some(due))
    }

    pub fn ack(&mut self, ids: &[MessageId]) {
        self.rig.ask(A, ack(ids));
        ids.iter().for_each(|id| _ = self.unacked.remove(&(id.ledger, id.entry)));
    }

    /// What the consumer is sent, given all the permits that it could use.
    pub fn receive(&mut self) -> Vec<MessageId> {
        self.rig.flow(A, 100_000);
        self.rig.messages(A).into_iter().map(|(_, message)| message.message_id).collect()
    }

    fn crash(&mut self) {
        self.rig.crash();
        self.check();
        self.rig.consume(A, subscribe(SubType::Shared), 0);
        self.rig.produce(B, producer("p"));
    }

    fn report(&self) -> SubscriptionReport {
        self.rig.inspect().subscriptions.remove(0)
    }

    pub fn truth(&self) -> [u64; 3] {
        let add = |[entries, messages, bytes]: [u64; 3], entry: &(_, u64, u64)| {
            [entries + 1, messages + entry.1, bytes + entry.2]
        };
        self.unacked.values().fold([0; 3], add)
    }

    #[track_caller]
    fn check(&self) {
        let report = self.report();
        assert_eq!([report.backlog, report.backlog_messages, report.backlog_bytes], self.truth());
    }

    /// The entries that have been dropped, for each reason that has dropped any.
    pub fn dropped(&self) -> Vec<(DropReason, u64)> {
        let (report, mut of_lane) = (self.report(), self.rig.shared.dropped.iter());
        // Level 1 has only the estimate.
        let entries = report.dropped_entries.unwrap_or(report.dropped);
        assert!(of_lane.all(|(_, totals)| (totals.entries, totals.messages) == (entries, report.dropped)));
        entries.iter().filter(|&(_, count)| count > 0).collect()
    }

    fn dropped_messages(&self) -> u64 {
        self.report().dropped.iter().map(|(_, messages)| messages).sum()
    }
}

pub(super) fn limited(bytes: u64, backlog_policy: BacklogPolicy) -> Retention {
    Retention { backlog_bytes: Some(bytes), backlog_policy, ..Retention::default() }
}

fn living(seconds: u64) -> Retention {
    Retention { ttl_seconds: Some(seconds), ..Retention::default() }
}

#[test]
fn a_few_large_messages_behind_many_small_ones_weigh_what_they_do() {
    let mut books = Books::new(Retention::default());
    let small: Vec<_> = (0..1_000).map(|_| books.plain(10)).collect();
    (0..10).for_each(|_| _ = books.plain(100_000));
    books.ack(&small);
    books.check();
    books.crash();
    books.rig.wait(2 * LOOK);
    books.check();
    books.crash();
}

#[test]
fn the_figure_is_exact_whatever_is_acked_and_whenever_the_owner_changes() {
    for seed in 0..20 {
        let (mut books, mut random) = (Books::new(Retention::default()), SmallRng::seed_from_u64(seed));
        let mut held = Vec::new();
        for _ in 0..60 {
            match random.random_range(0..10) {
                0..3 => {
                    for _ in 0..random.random_range(1..150) {
                        let (bytes, batch) = (8 << random.random_range(0..11), random.random_range(0..3));
                        books.publish(bytes, |metadata| metadata.batch_size = (batch > 0).then_some(batch));
                    }
                }
                3..6 => {
                    held.extend(books.receive());
                    let acked: Vec<_> = held.extract_if(.., |_| random.random_bool(0.7)).collect();
                    books.ack(&acked);
                }
                6 | 7 => books.rig.wait(LOOK),
                8 => books.rig.roll(),
                _ => {
                    // What a read has taught is saved at the next look.
                    books.rig.wait(LOOK);
                    books.rig.wait(1_000);
                    books.crash();
                    held.clear();
                }
            }
            books.check();
        }
    }
}

#[test]
fn a_delayed_message_outlives_any_number_of_acked_ones() {
    for policy in [BacklogPolicy::Skip, BacklogPolicy::Hold] {
        let mut books = Books::new(limited(50_000, policy));
        books.delayed(8);
        for round in 0..6 {
            (0..20).for_each(|_| _ = books.plain(30_000));
            let ids = books.receive();
            books.ack(&ids);
            books.rig.roll();
            books.rig.wait(LOOK);
            assert!(!books.rig.heard(B).iter().any(|it| matches!(it, Command::CloseProducer(_))));
            books.check();
            if round == 3 {
                books.crash();
            }
        }
        assert_eq!((books.truth()[0], books.dropped()), (1, vec![]));
    }
}

/// More words have gaps than keep their sizes one by one, and each look meets large messages that are still out.
#[test]
fn thousands_of_small_gaps_between_large_messages_weigh_little() {
    let mut books = Books::new(Retention::default());
    let mut held = Vec::new();
    for _ in 0..20 {
        for _ in 0..200 {
            books.delayed(8);
            (0..5).for_each(|_| _ = books.plain(1_000));
        }
        held.extend(books.receive());
        let acked: Vec<_> = held.drain(..held.len() - 100).collect();
        books.ack(&acked);
        books.ack(&[held.pop().unwrap()]);
        books.rig.wait(LOOK);
    }
    books.ack(&held);
    let is_close =
        |books: &Books| books.report().backlog_bytes.abs_diff(books.truth()[2]) < books.truth()[2] / 100;
    assert!(is_close(&books), "{} for {:?}", books.report().backlog_bytes, books.truth());
    books.rig.crash();
    assert!(is_close(&books), "{} for {:?}", books.report().backlog_bytes, books.truth());
}

#[test]
fn a_skip_into_what_nobody_has_read_is_nearly_right_and_counted() {
    let (mut books, mut random) = (Books::new(Retention::default()), SmallRng::seed_from_u64(1));
    for stretch in 0..60 {
        let scale = 8 << random.random_range(0..10);
        (0..100).for_each(|_| _ = books.plain(random.random_range(scale..2 * scale)));
        if stretch % 4 == 0 {
            books.rig.wait(LOOK);
        }
    }
    books.rig.wait(3 * LOOK);
    books.crash();
    for skips in 1..=59 {
        assert_eq!(run(&mut books.rig, Verb::Skip { name: "billing".into(), entries: 101 }), Outcome::Done);
        (0..101).for_each(|_| _ = books.unacked.pop_first());
        let (shown, truth) = (books.report().backlog_bytes, books.truth()[2]);
        assert!(shown.abs_diff(truth) <= (truth / 16).max(16 << 10), "{shown} for {truth}");
        assert_eq!(books.dropped(), [(DropReason::Skipped, 101 * skips)]);
    }
}

#[test]
fn a_successor_knows_the_sizes_of_gaps_that_were_read_and_acked_just_before() {
    let mut books = Books::new(Retention::default());
    let large: Vec<_> = (0..800).map(|_| [books.plain(10_000), books.plain(5)][0]).collect();
    books.rig.wait(3 * LOOK);
    books.crash();
    books.rig.wait(2 * LOOK);
    assert_eq!(books.receive().len(), 1_600);
    books.ack(&large);
    books.check();
    books.crash();
    books.rig.wait(2 * LOOK);
    books.crash();
}

#[test]
fn the_acked_messages_of_a_batch_do_not_count() {
    let mut books = Books::new(Retention::default());
    let id = books.publish(100, |metadata| metadata.batch_size = Some(5));
    let mut ack = ack(&[id]);
    ack.ids[0].ack_set = vec![0b11000];
    books.rig.ask(A, ack);
    assert_eq!((books.report().backlog, books.report().backlog_messages), (1, 2));
}

#[test]
fn a_backlog_limit_leaves_that_much_unacked_and_counts_the_rest() {
    let mut books = Books::new(limited(15_000, BacklogPolicy::Skip));
    for _ in 0..4 {
        books.publish(10_000, |metadata| metadata.batch_size = Some(3));
        let acked = books.plain(50_000);
        books.ack(&[acked]);
        books.rig.roll();
    }
    books.rig.wait(LOOK);
    (0..2).for_each(|_| _ = books.unacked.pop_first());
    books.check();
    assert_eq!((books.dropped(), books.dropped_messages()), (vec![(DropReason::BacklogLimit, 2)], 6));
}

#[test]
fn a_small_limit_leaves_that_much_although_one_sum_of_sizes_covers_several_ledgers() {
    let mut books = Books::new(Retention::default());
    for bytes in [3_000, 8] {
        (0..3).for_each(|_| _ = books.plain(bytes));
        books.rig.roll();
    }
    (0..2).for_each(|_| books.rig.wait(LOOK));
    books
        .rig
        .shared
        .policies
        .set_retention("public/default".into(), Some(limited(1_000, BacklogPolicy::Skip)));
    books.rig.wait(LOOK);
    assert_eq!(books.dropped(), []);
}

#[test]
fn what_expires_is_counted_once_with_or_without_a_consumer_and_across_takeovers() {
    let mut books = Books::new(living(3));
    (0..137).for_each(|_| _ = books.delayed(8));
    assert!(books.receive().is_empty());
    books.rig.wait(2 * LOOK);
    assert_eq!(books.dropped(), [(DropReason::Expired, 137)]);
    books.publish(100, |metadata| metadata.batch_size = Some(10));
    books.rig.disconnect(A);
    books.rig.wait(2 * LOOK);
    books.rig.wait(1_000);
    assert_eq!(books.dropped(), [(DropReason::Expired, 138)]);
    for _ in 0..2 {
        books.rig.crash();
        books.rig.wait(LOOK);
        assert_eq!(books.report().dropped_entries.unwrap()[DropReason::Expired], 138);
        assert_eq!(books.dropped_messages(), 147);
    }
}

#[test]
fn an_operators_rewind_that_expiry_would_undo_is_refused() {
    let mut books = Books::new(living(60));
    let old = [books.plain(8), books.plain(8)];
    books.ack(&old);
    books.rig.wait(100_000);
    let seek = |books: &mut Books, id: &MessageId| {
        let seek = Seek {
            consumer_id: 0,
            request_id: 9,
            message_id: Some(AckId::new(id.ledger, id.entry)),
            publish_time: None,
        };
        let error = error_in(books.rig.ask(A, seek).last().map_or(&[], std::slice::from_ref));
        books.rig.consume(A, subscribe(SubType::Shared), 0);
        error
    };
    let young = books.plain(8);
    books.ack(&[young]);
    let rewind = run(&mut books.rig, Verb::SeekTime { name: "billing".into(), time: WallTime(0) });
    assert!(matches!(&rewind, Outcome::Refused(reason) if reason.contains("time to live")), "{rewind:?}");
    assert_eq!((books.receive(), books.dropped()), (vec![], vec![]));

    assert_eq!(seek(&mut books, &old[0]), None, "a refusal could end a stock client's process");
    assert_eq!((books.receive().len(), books.dropped()), (1, vec![(DropReason::Expired, 2)]));
}

#[test]
fn a_resets_check_moves_nothing_and_no_limit_refuses_the_move_after_it() {
    use topics::admin::ResetStep;
    let mut books = Books::new(living(60));
    let old = books.plain(8);
    books.ack(&[old]);
    let step = |books: &mut Books, step| {
        let seek = Verb::SeekTime { name: "billing".into(), time: WallTime(0) };
        run(&mut books.rig, Verb::Reset(step, seek.into()))
    };
    assert_eq!((step(&mut books, ResetStep::Check), books.report().backlog), (Outcome::Done, 0));
    books.rig.wait(100_000);
    assert!(matches!(step(&mut books, ResetStep::Check), Outcome::Refused(_)));
    assert_eq!(step(&mut books, ResetStep::Move), Outcome::Done);
}

#[test]
fn an_operators_reset_past_unacked_messages_is_counted() {
    let mut books = Books::new(Retention::default());
    let ids = [(); 5].map(|()| books.plain(8));
    books.ack(&ids[1..2]);
    let reset = Verb::SeekId { name: "billing".into(), id: topics::MessageId::LATEST, unacked: vec![] };
    assert_eq!(run(&mut books.rig, reset), Outcome::Done);
    assert_eq!(books.dropped(), [(DropReason::Skipped, 4)]);
}

#[test]
fn single_messages_are_not_taken_for_the_batches_of_like_bytes_that_follow_them() {
    let mut books = Books::new(Retention::default());
    for batch_size in [None, Some(50)] {
        for _ in 0..200 {
            books.publish(1_000, |metadata| metadata.batch_size = batch_size);
        }
        books.rig.wait(3 * LOOK);
    }
    run(&mut books.rig, Verb::Skip { name: "billing".into(), entries: 200 });
    assert_eq!(
        (books.dropped(), books.report().backlog_messages),
        (vec![(DropReason::Skipped, 200)], 10_000)
    );
}

#[test]
fn a_skipped_batch_of_tiny_messages_is_not_taken_for_the_single_ones_that_follow_it() {
    let mut books = Books::new(Retention::default());
    books.publish(3_000, |metadata| metadata.batch_size = Some(400));
    (0..40).for_each(|_| _ = books.plain(8));
    books.rig.wait(3 * LOOK);
    run(&mut books.rig, Verb::Skip { name: "billing".into(), entries: 1 });
    assert_eq!((books.dropped_messages(), books.report().backlog_messages), (400, 40));
}

#[test]
fn batches_of_any_sizes_are_counted_exactly_as_they_expire_and_their_messages_nearly() {
    let (mut books, mut random) = (Books::new(living(120)), SmallRng::seed_from_u64(1));
    let (mut expired, mut messages) = (0, 0);
    for round in 0..60 {
        for _ in 0..random.random_range(1..30) {
            let batch_size = Some(random.random_range(1..20));
            books.publish(200, |metadata| metadata.batch_size = batch_size);
        }
        books.rig.wait(LOOK);
        if round == 15 {
            books.crash();
        }
        while books.unacked.len() as u64 > books.report().backlog {
            expired += 1;
            messages += books.unacked.pop_first().unwrap().1.1;
        }
        let (report, left) = (books.report(), books.truth()[1]);
        assert_eq!(report.dropped_entries.unwrap()[DropReason::Expired], expired);
        for (shown, truth) in
            [(report.dropped[DropReason::Expired], messages), (report.backlog_messages, left)]
        {
            assert!(shown.abs_diff(truth) <= (left / 16).max(16), "{shown} for {truth}");
        }
    }
    assert!(messages > 1000);
}

#[test]
fn entries_are_counted_from_when_the_cluster_reaches_level_2() {
    let mut books = Books::new(Retention::default());
    let skip = |books: &mut Books, level| {
        books.rig.shared.level = level;
        books.plain(8);
        run(&mut books.rig, Verb::Skip { name: "billing".into(), entries: 1 });
        let report = books.report();
        (report.dropped_entries.map(|drops| drops[DropReason::Skipped]), report.dropped[DropReason::Skipped])
    };
    // The last is an owner that has yet to hear of the level.
    let counts = [ledger::Level::ONE, ledger::Level::TWO, ledger::Level::ONE].map(|it| skip(&mut books, it));
    assert_eq!(counts, [(None, 1), (Some(1), 2), (Some(2), 3)]);
}

#[test]
fn a_delayed_message_makes_nobody_late_before_its_time() {
    let mut books = Books::new(Retention::default());
    let due = books.rig.now.wall.0 + HOUR;
    books.delayed(8);
    assert!(books.receive().is_empty());
    books.rig.wait(60_000);
    assert!(books.report().waiting_since >= Some(WallTime(due)));
    let stored = books.rig.now.wall;
    books.plain(8);
    books.rig.wait(LOOK);
    assert_eq!(books.report().waiting_since, Some(stored));
}

#[test]
fn a_limit_drops_nothing_on_guessed_sizes() {
    let mut books = Books::new(Retention::ALL_LIFTED);
    let mut large = Vec::new();
    for _ in 0..4 {
        books.plain(0);
        large.push(books.plain(100_000));
        books.rig.roll();
    }
    let mut rig = books.rig;
    rig.wait(LOOK);
    // A salvage forgets the sizes, as format 2 did.
    let state = rig.log.ledgers.iter_mut().rfind(|((_, ledger), _)| *ledger == ledger::LedgerId::STATE);
    *state.unwrap().1.last_mut().unwrap() = ledger::Payload::lost();
    super::loss::salvage(&mut rig);
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.ask(A, ack(&large));
    rig.disconnect(A);
    assert_eq!(rig.inspect().subscriptions[0].backlog, 4);
    let limit = Retention {
        backlog_bytes: Some(10_000),
        backlog_policy: BacklogPolicy::Skip,
        ..Retention::ALL_LIFTED
    };
    rig.shared.policies.set_retention("public/default".into(), Some(limit));
    (0..3).for_each(|_| rig.wait(LOOK));
    assert_eq!(rig.unacked(), [0, 2, 4, 6]);
}

#[test]
fn acked_messages_do_not_count_against_a_consumer_that_is_not_durable() {
    let mut rig = Rig::new();
    let limits = Retention { age_seconds: Some(0), ..limited(1_000, BacklogPolicy::Skip) };
    rig.shared.policies.set_retention("public/default".into(), Some(limits));
    rig.consume(A, pulsar_wire::Subscribe { durable: Some(false), ..subscribe(SubType::Shared) }, 1_000);
    let held = rig.fill(1);
    rig.roll();
    let later = rig.fill(100);
    rig.ask(A, ack(&later));
    (0..3).for_each(|_| rig.wait(LOOK));
    rig.tell(A, redeliver(&held));
    rig.wait(100);
    assert_eq!(rig.received(A), [0]);
}

#[test]
fn go_can_ack_in_a_transaction_what_a_seek_by_time_has_read() {
    let mut books = Books::new(Retention::default());
    for time in 1..=5 {
        books.publish(100, |metadata| (metadata.batch_size, metadata.publish_time) = (Some(2), time));
    }
    let mut rig = books.rig;
    (0..3).for_each(|_| rig.wait(LOOK));
    rig.disconnect(A);
    rig.greet(C, &super::mixed_acks::go());
    assert_eq!(run(&mut rig, Verb::SeekTime { name: "billing".into(), time: WallTime(3) }), Outcome::Done);
    rig.consume(C, subscribe(SubType::Exclusive), 100);
    let mut first = ack(&[rig.messages(C)[0].1.message_id]);
    first.ids[0].ack_set = vec![0b10];
    let id = rig.begin();
    let answers = rig.ask_all(C, super::transactions::ack_in(id, first));
    assert!(matches!(&answers[..], [Command::AckResponse(it)] if it.error.is_none()), "{answers:?}");
}
