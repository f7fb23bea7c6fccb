use std::ops::Range;

use ledger::protocol::{Gather, Read, ReadId, Reply, Request, Span};
use ledger::{EntryId, LedgerId};

use crate::rig::*;

/// Which of the entries come back. Panics if any comes back as another.
fn gather(rig: &mut Rig, spans: &[(u32, Range<EntryId>)], bytes_max: u32) -> Vec<bool> {
    let mut more: Vec<_> = spans.iter().map(|(ledger, ids)| (LedgerId(*ledger), ids.clone())).collect();
    let (ledger, entries) = more.remove(0);
    let span = Span { generation: KEY.generation, ledger, entries, bytes_max };
    let read = Read { id: ReadId(1), shard: KEY.shard, tenure: KEY.tenure, span: span.clone() };
    rig.send(Request::Gather(vec![Gather { read, more: more.clone() }]));
    let Some(Reply::Read(mut results)) = rig.answer() else { panic!() };
    let check = |((ledger, id), payload): ((LedgerId, _), ledger::Payload)| {
        assert!(payload.is_lost() || payload == entry(KEY, ledger.0, id).payload);
        !payload.is_lost()
    };
    span.with(&more).zip(results.remove(0).payloads).map(check).collect()
}

/// Five ledgers of 60 entries, in many groups and in memory.
fn filled() -> Rig {
    let mut rig = Rig::new();
    for id in 0..60 {
        if id % 10 == 9 {
            rig.churn();
        }
        for ledger in 1..=5 {
            rig.fill(KEY, ledger, id..id + 1);
        }
    }
    rig
}

#[test]
fn a_gather_finds_entries_wherever_they_lie_and_leaves_holes_for_the_others() {
    let mut rig = filled();
    for _ in 0..2 {
        let spans = [(1, 30..31), (2, 0..60), (3, 59..61), (4, 2..3), (5, 45..46), (6, 0..1)];
        assert_eq!(
            gather(&mut rig, &spans, u32::MAX),
            [&[true; 62][..], &[false, true, true, false]].concat()
        );
        rig = rig.after_kill();
    }
}

#[test]
fn a_gather_keeps_to_its_bytes_and_always_brings_its_first_entry() {
    let mut rig = filled();
    let found = gather(&mut rig, &[(1, 0..1), (2, 0..60), (3, 0..60)], 1);
    assert!(found[0] && found.iter().filter(|&&is_found| is_found).count() <= 2);
}

#[test]
fn a_gather_that_is_out_of_order_or_endless_is_answered() {
    let mut rig = filled();
    assert_eq!(
        gather(&mut rig, &[(4, 5..9), (2, 7..9), (2, 0..u64::MAX)], u32::MAX).len(),
        Gather::ENTRIES_MAX
    );
}

#[test]
fn gathers_in_a_row_share_what_they_read() {
    let mut rig = Rig::new();
    (1..=30).for_each(|ledger| rig.fill(KEY, ledger, 0..1));
    rig.churn();
    let cost = [1, 2, 3].map(|first| {
        let spans: Vec<_> = (first..=30).step_by(3).map(|ledger| (ledger, 0..1)).collect();
        rig.disk.bytes_read.set(0);
        assert_eq!(gather(&mut rig, &spans, u32::MAX), [true; 10]);
        rig.disk.bytes_read.get()
    });
    assert!(cost[1] + cost[2] < cost[0] / 2, "{cost:?}");
}
