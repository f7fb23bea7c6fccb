//! Reading a generation in the order of its chunks.
//!
//! A chunk has a short run of each busy ledger, so to read one ledger after another takes a transfer for every few kilobytes.
//! A generation's runs lie side by side in each chunk, and a scan reads them together. See `journal/repair.md`.

use ledger::protocol::{Scan, ScanPlace, Scanned};

use super::groups::{join, split};
use super::shared::{Archive, lock};
use super::slice::Run;
use crate::store::answers::ANSWER_BYTES_MAX;
use crate::{Access, Disk, Result};

/// What an entry takes in memory besides its payload.
const ENTRY_BYTES: u64 = size_of::<ledger::Entry>() as u64;

impl Archive {
    /// What is damaged, still buffered, or moved meanwhile by a rewrite is left out.
    pub fn scan(&self, disk: &dyn Disk, scan: Scan, access: Access) -> Result<Scanned> {
        let mut answer = Scanned { id: scan.id, key: scan.key, entries: Vec::new(), last: None };
        let mut room = u64::from(scan.bytes_max).clamp(1, ANSWER_BYTES_MAX);
        let views = lock(&self.groups).views(scan.key);
        let chunks = views.iter().flat_map(|view| {
            let places = view.chunks.keys().filter(|&&place| view.part.is_in(place));
            places.map(move |&place| (join(view.group, place), view))
        });
        let is_past = |place: ScanPlace| {
            scan.after.is_none_or(|after| if scan.is_backward { place < after } else { place > after })
        };
        let mut chunks = Vec::from_iter(chunks.filter(|&(chunk, _)| {
            is_past(ScanPlace { chunk, offset: 0 }) || is_past(ScanPlace { chunk, offset: u64::MAX })
        }));
        if scan.is_backward {
            chunks.reverse();
        }
        for (chunk, view) in chunks {
            let slice = self.slice(disk, view)?;
            let place_of = |run: &Run| ScanPlace { chunk, offset: run.offset };
            let is_ahead = |run: &&Run| run.chunk == split(chunk).1 && is_past(place_of(run));
            let mut runs = Vec::from_iter(view.live_runs(&slice).filter(is_ahead));
            runs.sort_unstable_by_key(|run| if scan.is_backward { !run.offset } else { run.offset });
            let fitting = runs.iter().take_while(|run| {
                let left = room.saturating_sub(u64::from(run.bytes) + ENTRY_BYTES * u64::from(run.entries));
                std::mem::replace(&mut room, left) > 0
            });
            runs.truncate(fitting.count());
            answer.last = runs.last().map(|run| place_of(run)).filter(|_| room == 0);
            self.read_runs(disk, view, runs, access, |entry| answer.entries.push(entry));
            if room == 0 {
                break;
            }
        }
        Ok(answer)
    }
}
