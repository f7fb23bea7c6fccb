//! The rule that decides where a log ends, case by case. Crate `model` tries it on every case.

use ledger::owner::Testimony::{Doubtful, Empty, Gone, Silent, Sure};
use ledger::owner::{Testimony, decide};
use ledger::protocol::{Fence, Fenced};
use ledger::{
    DiskId, Entry, Epoch, Extent, GenerationId, Incarnation, LedgerId, Payload, Replication, Seat, ShardId,
    Tenure,
};

const TOPIC: LedgerId = LedgerId(1);

/// A reply with a confirmed end, and these entries at or above it. Every entry is one byte long.
fn reply(confirmed_end: u64, entries: &[u64]) -> Fenced {
    Fenced {
        fence: Fence { shard: ShardId(0), epoch: Epoch(2), generation: GenerationId(1), tenure: Tenure(1) },
        confirmed_ends: vec![(TOPIC, Extent { entries: confirmed_end, bytes: confirmed_end })],
        entries: entries.iter().map(|&id| Entry { ledger: TOPIC, id, payload: Payload::new("x") }).collect(),
        damaged: false,
        watermark: ledger::Key { shard: ShardId(0), generation: GenerationId(1), tenure: Tenure(1) },
    }
}

pub fn nothing() -> Fenced {
    reply(0, &[])
}

fn damaged() -> Testimony {
    Doubtful(Fenced { damaged: true, ..nothing() })
}

/// The topic's length, if it can be decided.
fn end(testimonies: &[Testimony]) -> Option<u64> {
    let decision = decide(Replication::new(5, 3, 2).unwrap(), testimonies)?;
    let end = decision.ends.get(&TOPIC).copied().unwrap_or_default();
    assert_eq!(end.bytes, end.entries);
    Some(end.entries)
}

#[test]
fn two_sure_denials_end_a_ledger_and_one_does_not() {
    assert_eq!(end(&[Sure(nothing()), Sure(nothing()), Silent]), Some(0));
    assert_eq!(end(&[Sure(nothing()), Empty, Silent]), Some(0));
    assert_eq!(end(&[Sure(nothing()), Silent, Silent]), None);
}

#[test]
fn a_doubtful_denial_counts_only_when_no_seat_is_silent() {
    assert_eq!(end(&[Sure(nothing()), Doubtful(nothing()), Silent]), None);
    assert_eq!(end(&[Sure(nothing()), Gone, Silent]), None);
    assert_eq!(end(&[Doubtful(nothing()), Doubtful(nothing()), Doubtful(nothing())]), Some(0));
    assert_eq!(end(&[Doubtful(nothing()), Doubtful(nothing()), Gone]), Some(0));
}

#[test]
fn two_seats_that_admit_losses_decide_nothing() {
    assert_eq!(end(&[Sure(nothing()), Gone, Gone]), None);
    assert_eq!(end(&[Sure(nothing()), Gone, damaged()]), None);
    assert_eq!(end(&[Sure(nothing()), damaged(), damaged()]), None);
}

#[test]
fn one_copy_is_enough_even_from_a_doubtful_seat() {
    assert_eq!(end(&[Sure(nothing()), Sure(nothing()), Doubtful(reply(0, &[0]))]), Some(1));
}

#[test]
fn the_walk_starts_at_the_highest_mark_and_stops_at_the_first_hole() {
    assert_eq!(end(&[Sure(reply(2, &[3, 6, 9])), Sure(reply(5, &[5, 7])), Silent]), Some(8));
}

#[test]
fn every_write_set_must_be_fenced_even_one_that_no_reply_mentions() {
    assert_eq!(end(&[Sure(nothing()), Sure(nothing()), Silent, Silent]), None);
    assert_eq!(end(&[Sure(nothing()), Sure(nothing()), Sure(nothing()), Silent]), Some(0));
}

#[test]
fn a_reply_is_sure_only_from_the_seated_process_and_with_every_entry_intact() {
    let seat = Seat { node: "a".into(), disk: DiskId(1), incarnation: Incarnation(1) };
    let restarted = Seat { incarnation: Incarnation(2), ..seat.clone() };
    let emptied = Seat { disk: DiskId(2), ..restarted.clone() };
    let mut rotten = reply(0, &[0]);
    rotten.entries[0].payload.crc ^= 1;

    assert_eq!(Testimony::new(&seat, &seat, nothing()), Sure(nothing()));
    assert_eq!(Testimony::new(&seat, &restarted, nothing()), Doubtful(nothing()));
    assert_eq!(Testimony::new(&seat, &emptied, nothing()), Gone);
    assert_eq!(Testimony::new(&seat, &seat, rotten), damaged());
}
