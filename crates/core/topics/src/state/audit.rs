//! Two checks of what a shard saves, which the simulator and the tests turn on.
//!
//! An operation that forgets to mark its topic loses a change only if the owner then dies before any other commit of that
//! topic. A record that is loaded wrongly does harm only a takeover later. A run seldom gets that far, so both are checked
//! where they begin.

use formats::STATE_LEDGER;
use ledger::LedgerId;

use super::replay::Replay;
use super::saved::{Records, Saved};
use super::write::{self, Visit};
use crate::ledger_list::LedgerList;
use crate::stored::{Header, Record};
use crate::topic::{Life, Table};

/// A larger shard is not checked, since each step would walk it.
const PARTS_MAX: usize = 64;

/// Panics if a live topic that is not `unsaved` has anything to write, apart from its lazy parts.
pub fn check_marks(table: &mut Table, unsaved: &LedgerList) {
    if table.len() > PARTS_MAX {
        return;
    }
    for ledger in table.ledgers().filter(|ledger| !unsaved.as_slice().contains(ledger)) {
        if table[ledger].life == Life::Live && table[ledger].subscriptions.len() <= PARTS_MAX {
            write::each_part(&mut table[ledger], 0, &mut Unmarked(ledger));
        }
    }
}

struct Unmarked(LedgerId);

impl Visit for Unmarked {
    fn visit(&mut self, part: impl Saved) {
        let mut bytes = Vec::new();
        if !part.is_lazy() {
            part.changes(&mut Records::new(self.0, &mut bytes));
        }
        assert!(
            bytes.is_empty(),
            "topic {} is not marked as unsaved, and has {:?}",
            self.0,
            describe(&bytes)
        );
    }
}

/// Panics unless this `snapshot`, which has just been made of `table`, loads and then saves to the same records.
pub fn check_snapshot(snapshot: &[u8], table: &mut Table) {
    probe::reached("state: a snapshot is loaded and saved again");
    let entry = Header { snapshot_distance: Some(0), first: true, last: true }
        .wrap_in(snapshot, &mut bytes::BytesMut::new());
    let (mut replay, mut steps) = (Replay::new(0, 0, false), usize::MAX);
    assert_eq!(replay.advance(&[(0, entry)].into(), &mut steps), Ok(true), "a snapshot can be loaded");
    let (mut again, leaps) = (Vec::new(), replay.table.leaps);
    for ledger in table.ledgers() {
        let (own, copy) = (&mut table[ledger], &mut replay.table[ledger]);
        let chain = &own.entries.chain;
        assert_eq!(
            (copy.entries.chain.base(), copy.entries.chain.start(), copy.entries.anchor),
            (chain.base(), chain.start(), chain.anchor())
        );
        if own.life == Life::Dying {
            // It is saved as deleted, and a successor trims what is left.
            copy.life = Life::Dying;
        }
        // A successor gets the rest of the chain from the generations' records.
        std::mem::swap(&mut own.entries.chain, &mut copy.entries.chain);
        write::all(copy, usize::MAX, &mut again);
        write::leaps(leaps, ledger, &mut again);
        write::sessions(copy, None, usize::MAX, &mut again);
        std::mem::swap(&mut own.entries.chain, &mut copy.entries.chain);
    }
    if again != snapshot {
        let (first, second) = (describe(snapshot), describe(&again));
        let lost: Vec<_> = first.iter().filter(|record| !second.contains(record)).collect();
        let gained: Vec<_> = second.iter().filter(|record| !first.contains(record)).collect();
        panic!("a snapshot that is loaded and saved again loses {lost:?}, and gains {gained:?}");
    }
}

fn describe(mut records: &[u8]) -> Vec<String> {
    let mut all = Vec::new();
    while !records.is_empty() {
        let ((ledger, record), rest) =
            STATE_LEDGER.take::<(LedgerId, Record)>(records).expect("they have just been written");
        all.push(format!("{record:?} of topic {ledger}"));
        records = rest;
    }
    all
}
