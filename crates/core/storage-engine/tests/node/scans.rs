use std::collections::BTreeSet;

use ledger::EntryId;
use ledger::protocol::{ReadId, Reply, Request, Scan};

use crate::rig::*;

const LEDGERS: u32 = 20;
const ENTRIES: EntryId = 6;

/// The entries of each answer. Panics if any comes back as another.
fn scan(rig: &mut Rig, is_backward: bool, bytes_max: u32) -> Vec<Vec<(EntryId, u32)>> {
    let (mut answers, mut after) = (Vec::new(), None);
    loop {
        rig.send(Request::Scan(Scan { id: ReadId(1), key: KEY, is_backward, after, bytes_max }));
        let Some(Reply::Scanned(answer)) = rig.answer() else { panic!() };
        assert!(answer.entries.iter().all(|it| *it == entry(KEY, it.ledger.0, it.id)));
        answers.push(answer.entries.iter().map(|it| (it.id, it.ledger.0)).collect());
        after = answer.last;
        if after.is_none() {
            return answers;
        }
    }
}

/// Each flush has one entry of every ledger, beside some of another generation.
fn filled() -> Rig {
    let mut rig = Rig::new();
    for id in 0..ENTRIES {
        (1..=LEDGERS).for_each(|ledger| rig.fill(KEY, ledger, id..id + 1));
        rig.churn();
    }
    rig
}

#[test]
fn a_scan_brings_each_entry_once_from_either_end_whatever_the_size_of_its_answers() {
    let mut rig = filled();
    for _ in 0..2 {
        for (is_backward, bytes_max) in [(false, 0), (true, 0), (false, 700), (true, 700), (true, u32::MAX)] {
            let answers = scan(&mut rig, is_backward, bytes_max);
            let all = answers.concat();
            assert_eq!(
                [all.len(), BTreeSet::from_iter(&all).len()],
                [LEDGERS as usize * ENTRIES as usize; 2]
            );
            assert_eq!(all[0].0, if is_backward { ENTRIES - 1 } else { 0 });
            assert!(answers.iter().all(|answer| answer.len() <= 1 + bytes_max as usize / 50));
        }
        rig = rig.after_kill();
    }
}

#[test]
fn a_scan_takes_far_fewer_transfers_than_reading_each_ledger() {
    let mut rig = filled();
    scan(&mut rig, false, u32::MAX);
    rig.disk.reads.set(0);
    scan(&mut rig, false, u32::MAX);
    let scanned = rig.disk.reads.replace(0);
    for ledger in 1..=LEDGERS {
        assert_eq!(rig.unreadable(KEY, ledger, 0..ENTRIES), []);
    }
    assert!(4 * scanned < rig.disk.reads.get(), "{scanned} beside {}", rig.disk.reads.get());
}
