//! A prototype: reading short spans of many ledgers of one generation, with neighbouring runs in one transfer.

use ledger::protocol::Read;
use ledger::{Key, Payload};

use super::Archive;
use crate::disk::Disk;
use crate::error::Result;

impl Archive {
    /// The `reads` must be in the order of their ledgers, with one for each.
    pub fn read_spans(&self, disk: &dyn Disk, key: Key, reads: &[Read]) -> Result<Vec<Vec<Payload>>> {
        self.despite_rewrites(key, |views| {
            let mut found = vec![Vec::new(); reads.len()];
            let mut missing: u64 =
                reads.iter().map(|read| read.span.entries.end - read.span.entries.start).sum();
            let first = views.iter().position(|view| self.slice_at_hand(view).is_some()).unwrap_or(0);
            let first = if first + 1 == views.len() { 0 } else { first };
            for view in views[first..].iter().chain(views[..first].iter().rev()) {
                if missing == 0 {
                    break;
                }
                let slice = self.slice(disk, view)?;
                let mut runs = Vec::new();
                for Read { span, .. } in reads {
                    let from = slice.runs.partition_point(|run| {
                        (run.ledger, run.ids().end) <= (span.ledger, span.entries.start)
                    });
                    runs.extend(
                        slice.runs[from..]
                            .iter()
                            .take_while(|run| (run.ledger, run.first) < (span.ledger, span.entries.end)),
                    );
                }
                self.read_runs(disk, view, runs, |entry| {
                    let index = reads.partition_point(|read| read.span.ledger < entry.ledger);
                    if reads[index].span.entries.contains(&entry.id) {
                        found[index].push(entry.payload);
                        missing -= 1;
                    }
                });
            }
            Ok((found, true))
        })
    }
}
