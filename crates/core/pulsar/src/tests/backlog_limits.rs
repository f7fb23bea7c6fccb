//! A limit that evicts leaves at least that much unacked, however little is known of the sizes.

use message::{Chunk, Metadata};
use pulsar_wire::{AckId, Command, MessageId, Seek, SubType};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use records::{BacklogPolicy, Retention};
use topics::DropReason;

use super::backlogs::{Books, LOOK, limited};
use super::rig::*;

/// Only an owner at level 1 stores such a message, if it has taken over between the chunks.
#[test]
fn a_chunked_message_that_overstates_its_size_makes_no_acked_one_count() {
    let mut books = Books::new(limited(10_000, BacklogPolicy::Skip));
    books.plain(8);
    books.rig.roll();
    let acked = books.plain(20_000);
    books.ack(&[acked]);
    books.rig.shared.level = ledger::Level::ONE;
    for index in 0..2 {
        books.rig.wait(100);
        books.rig.crash();
        books.rig.produce(B, producer("p"));
        let chunk = Some(Chunk { uuid: b"p-2", index, count: 2 });
        books.rig.ask(B, send_with(&Metadata { chunk, chunked_bytes: 65_536, ..metadata("p", 2) }, 2));
    }
    (0..2).for_each(|_| books.rig.wait(LOOK));
    assert_eq!((books.rig.inspect().subscriptions[0].backlog, books.dropped()), (3, vec![]));
}

/// Fifty small messages are left among large ones that were acked unread, after their sizes had been summed.
fn small_gaps_in_a_sum() -> Books {
    let mut books = Books::new(limited(1 << 30, BacklogPolicy::Skip));
    books.plain(8);
    books.rig.roll();
    let large: Vec<_> = (0..50).map(|_| [books.plain(5_000), books.plain(8)][0]).collect();
    (0..3).for_each(|_| books.rig.wait(LOOK));
    books.ack(&large);
    books
}

#[test]
fn small_gaps_in_a_sum_of_large_messages_evict_nothing_and_hold_nobody_back() {
    for policy in [BacklogPolicy::Skip, BacklogPolicy::Hold] {
        let mut books = small_gaps_in_a_sum();
        books.rig.shared.policies.set_retention("public/default".into(), Some(limited(20_000, policy)));
        (0..2).for_each(|_| books.rig.wait(LOOK));
        assert_eq!(books.dropped(), []);
        assert!(!books.rig.heard(B).iter().any(|it| matches!(it, Command::CloseProducer(_))));
    }
}

/// Their bytes are shown as far too many, which is why the manual calls that figure an estimate.
#[test]
fn gaps_in_a_sum_are_counted_exactly_and_weigh_no_more_than_the_sum() {
    let books = small_gaps_in_a_sum();
    let report = books.rig.inspect();
    let stored = report.ledgers.iter().map(|ledger| ledger.bytes).sum();
    assert_eq!(report.subscriptions[0].backlog, books.truth()[0]);
    assert!((1..=stored).contains(&report.subscriptions[0].backlog_bytes));
}

/// More words have gaps than keep their sizes one by one, and those that do weigh next to nothing.
#[test]
fn gaps_that_are_summed_still_reach_the_limit() {
    let mut books = Books::new(limited(200_000, BacklogPolicy::Skip));
    for (words, sizes) in [(1, [8, 8]), (260, [8, 8]), (24, [8, 10_000]), (24, [8, 10_000])] {
        assert_eq!(books.dropped(), []);
        for word in 0..words {
            books.delayed(sizes[word % 2]);
            (0..63).for_each(|_| _ = books.plain(8));
        }
        let ids = books.receive();
        books.ack(&ids);
        books.rig.roll();
        (0..3).for_each(|_| books.rig.wait(LOOK));
    }
    assert_eq!(books.dropped(), [(DropReason::BacklogLimit, 261)]);
}

#[test]
fn whatever_is_acked_read_or_taken_over_a_limit_leaves_that_much() {
    const LIMIT: u64 = 40_000;
    let mut drops = 0;
    for seed in 0..200 {
        let mut books = Books::new(limited(LIMIT, BacklogPolicy::Skip));
        let mut random = SmallRng::seed_from_u64(seed);
        for _ in 0..60 {
            match random.random_range(0..12) {
                0..3 => {
                    let scale = random.random_range(1..11);
                    (0..random.random_range(1..100))
                        .for_each(|_| _ = books.plain(8 << random.random_range(0..scale)));
                }
                3 => {
                    let large =
                        books.unacked.values().filter(|entry| entry.2 > 1_000 && random.random_bool(0.5));
                    books.ack(&large.map(|entry| entry.0).collect::<Vec<_>>());
                }
                4 => books.rig.flow(A, random.random_range(1..100)),
                5..8 => books.rig.wait(LOOK),
                8..11 => books.rig.roll(),
                _ => {
                    books.rig.crash();
                    books.rig.consume(A, subscribe(SubType::Shared), 0);
                    books.rig.produce(B, producer("p"));
                }
            }
            let dropped = books.truth()[0] - books.rig.inspect().subscriptions[0].backlog;
            (0..dropped).for_each(|_| _ = books.unacked.pop_first());
            assert!(dropped == 0 || books.truth()[2] >= LIMIT, "seed {seed} leaves {:?}", books.truth());
            drops += u32::from(dropped > 0);
        }
    }
    assert!(drops > 150, "only {drops} drops");
}

#[test]
fn like_batches_are_counted_exactly_as_they_expire_behind_unlike_ones() {
    for crashes in [false, true] {
        let mut books = Books::new(Retention { ttl_seconds: Some(60), ..Retention::default() });
        let mut expired = 0;
        for round in 0..50 {
            if round < 30 {
                books.publish(200, |metadata| metadata.batch_size = Some(if round < 10 { 1 } else { 3 }));
            }
            if crashes {
                books.rig.crash();
                books.rig.produce(B, producer("p"));
            }
            books.rig.wait(LOOK);
            let report = books.rig.inspect().subscriptions.remove(0);
            while books.unacked.len() as u64 > report.backlog {
                books.unacked.pop_first();
                expired += 1;
            }
            assert_eq!(report.dropped_entries.unwrap()[DropReason::Expired], expired);
        }
        assert_eq!(expired, 30);
    }
}

/// Two ledgers of unlike batches, a minute apart. Each has three entries.
fn unlike_batches(retention: Retention) -> (Books, Vec<MessageId>) {
    let (mut books, mut ids) = (Books::new(retention), Vec::new());
    for (pause, batches) in [(0, [9, 8, 8]), (60_000, [1, 2, 1])] {
        books.rig.wait(pause);
        ids.extend(batches.map(|size| books.publish(200, |metadata| metadata.batch_size = Some(size))));
        books.rig.roll();
    }
    (books, ids)
}

#[test]
fn a_limit_that_is_set_on_a_backlog_counts_what_it_drops_exactly() {
    let time_to_live = Retention { ttl_seconds: Some(60), ..Retention::default() };
    for (limit, reason) in
        [(time_to_live, DropReason::Expired), (limited(1, BacklogPolicy::Skip), DropReason::BacklogLimit)]
    {
        let (mut books, _) = unlike_batches(Retention::default());
        books.rig.crash();
        (0..3).for_each(|_| books.rig.wait(LOOK));
        books.rig.shared.policies.set_retention("public/default".into(), Some(limit));
        (0..2).for_each(|_| books.rig.wait(LOOK));
        assert_eq!(books.dropped(), [(reason, 3)]);
    }
}

#[test]
fn an_ack_inside_a_sum_blurs_no_count() {
    let mut books = Books::new(Retention { ttl_seconds: Some(600), ..Retention::default() });
    let ids = [9, 1, 8].map(|size| books.publish(200, |metadata| metadata.batch_size = Some(size)));
    books.rig.disconnect(A);
    books.rig.crash();
    (0..3).for_each(|_| books.rig.wait(LOOK));
    books.rig.consume(A, subscribe(SubType::Shared), 0);
    books.rig.ask(A, ack(&ids[1..2]));
    books.rig.disconnect(A);
    (0..80).for_each(|_| books.rig.wait(10_000));
    assert_eq!(books.dropped(), [(DropReason::Expired, 2)]);
}

/// All is acked under `ttl_seconds`, and then sought again under a time to live that takes the first ledger.
fn expired_after_a_seek_back(ttl_seconds: Option<u64>) -> Vec<(DropReason, u64)> {
    let (mut books, ids) = unlike_batches(Retention { ttl_seconds, ..Retention::default() });
    books.ack(&ids);
    (0..3).for_each(|_| books.rig.wait(LOOK));
    let message_id = Some(AckId::new(ids[0].ledger, ids[0].entry));
    books.rig.ask(A, Seek { message_id, ..Seek::default() });
    let limit = Retention { ttl_seconds: Some(100), ..Retention::default() };
    books.rig.shared.policies.set_retention("public/default".into(), Some(limit));
    (0..10).for_each(|_| books.rig.wait(LOOK));
    books.dropped()
}

#[test]
fn what_expires_after_a_seek_back_is_counted_exactly() {
    for ttl_seconds in [Some(100), None] {
        assert_eq!(expired_after_a_seek_back(ttl_seconds), [(DropReason::Expired, 3)]);
    }
}
