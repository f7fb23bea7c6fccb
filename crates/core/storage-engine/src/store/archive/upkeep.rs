//! What the reconciler asks of a generation's file: survey, scrub, rewrite and remove.
//!
//! A survey lists only entries that are durable, because another node may delete its copy on the strength of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use ledger::{EntryId, LedgerId};
use rangemap::RangeSet;

use super::chunk::{Chunk, Run};
use super::index::Index;
use super::{Archive, File, State, lock};
use crate::error::{DIRECTORY, DiskResult, WriteError};
use crate::{Access, Disk, Key, Result};

pub(crate) type RangeSets = BTreeMap<LedgerId, RangeSet<EntryId>>;

/// A generation's next file, while it is written.
struct Draft {
    name: String,
    length: u64,
    headers: Vec<u8>,
}

impl Archive {
    /// Adds to `ranges` the entries that the file holds, less those known to be damaged. Returns the
    /// file's size.
    pub fn survey(&self, disk: &dyn Disk, key: Key, ranges: &mut RangeSets) -> Result<u64> {
        let Some(file) = self.file(key) else { return Ok(0) };
        let index = self.index(disk, &file)?;
        for header in &index.maybe_torn {
            let (present, cut_off): (Vec<_>, Vec<_>) =
                header.runs().partition(|(_, run)| index.has_bytes_for(run));
            let damaged =
                present.iter().filter(|(ledger, run)| !self.check(disk, &file, *ledger, run)).count();
            if damaged == 0 && cut_off.is_empty() {
                let mut state = lock(&file.state);
                state.unindexed.extend(header.encode(file.binding));
                lock(&self.cache).take(key);
            }
        }
        self.sync(disk, key)?;
        let state = lock(&file.state);
        for (ledger, run) in index.runs() {
            let whole = [run.ids()];
            let intact = state.damaged.get(&run.offset).map_or(&whole[..], Vec::as_slice);
            ranges.entry(ledger).or_default().extend(intact.iter().filter(|ids| !ids.is_empty()).cloned());
        }
        Ok(state.length)
    }

    /// Reads the runs that should have any of the `wanted` entries. Returns all that are intact in those, and durable.
    pub fn intact_among(&self, disk: &dyn Disk, key: Key, wanted: &RangeSets) -> Result<RangeSets> {
        let mut intact = RangeSets::new();
        let Some(file) = self.file(key) else { return Ok(intact) };
        self.sync(disk, key)?;
        let index = self.index(disk, &file)?;
        for (&ledger, ids) in wanted {
            let runs = index.ledgers.get(&ledger).into_iter().flatten();
            // A crash may have torn an unsynced run, which is no damage to report.
            for run in runs.filter(|run| ids.overlaps(&run.ids())) {
                let bytes = self.fetch(disk, &file, run, Access::Prompt).unwrap_or_default();
                let found = run.decode(file.binding, ledger, bytes, 0).map(|entry| entry.id..entry.id + 1);
                intact.entry(ledger).or_default().extend(found);
            }
        }
        Ok(intact)
    }

    /// Whether the file is known to have had entries that are not among those `held`.
    pub fn has_lost_more_than(&self, disk: &dyn Disk, key: Key, held: &RangeSets) -> Result<bool> {
        let Some(file) = self.file(key) else { return Ok(false) };
        let index = self.index(disk, &file)?;
        let may_be_torn = lock(&file.state).is_inherited;
        let is_lacking = |(ledger, run): (LedgerId, &Run)| {
            held.get(&ledger).is_none_or(|ids| ids.gaps(&run.ids()).next().is_some())
                && (!may_be_torn || index.is_known_synced(run))
        };
        Ok(index.is_truncated || (index.has_gaps && !may_be_torn) || index.runs().any(is_lacking))
    }

    /// Reads the index and every entry afresh, so that the next survey leaves out what is damaged.
    pub fn scrub(&self, disk: &dyn Disk, key: Key) -> Result<()> {
        let Some(file) = self.file(key) else { return Ok(()) };
        self.sync(disk, key)?;
        disk.forget_cached(&file.name);
        lock(&self.cache).take(key);
        let index = self.index(disk, &file)?;
        let mut runs: Vec<_> = index.runs().collect();
        runs.sort_unstable_by_key(|(_, run)| run.offset);
        // Runs can be tiny, so neighbours share one read.
        let window = |run: &Run| run.offset / self.settings.chunk_bytes;
        for group in runs.chunk_by(|(_, a), (_, b)| window(a) == window(b)) {
            let start = group[0].1.offset;
            let end = group.iter().map(|(_, run)| run.end()).max().unwrap_or(start);
            let whole = Run { bytes: (end - start) as u32, ..*group[0].1 };
            let bytes = self.fetch(disk, &file, &whole, Access::Background).unwrap_or_default();
            for &(ledger, run) in group {
                let from = (run.offset - start) as usize;
                match bytes.get(from..from + run.bytes as usize) {
                    Some(part) => drop(self.verify(&file, ledger, run, bytes.slice_ref(part))),
                    None => drop(self.check(disk, &file, ledger, run)),
                }
            }
        }
        Ok(())
    }

    pub fn remove(&self, disk: &dyn Disk, key: Key) -> Result<()> {
        let Some(file) = self.file(key) else { return Ok(()) };
        let mut state = lock(&file.state);
        self.retire(disk, &file, &mut state)?;
        disk.remove(&file.name).or_fatal(&file.name)?;
        lock(&self.files).remove(&key);
        Ok(())
    }

    /// Rewrites the file with only the ledgers in `keep`, if that frees at least a third of it. So all
    /// the rewrites of a file together cost no more than writing it twice.
    ///
    /// A rewrite needs room for a copy of what is kept. Without that, or if the node `is_full`, the other ledgers'
    /// blocks are first given back where they lie.
    pub fn reclaim(
        &self,
        disk: &dyn Disk,
        key: Key,
        keep: &BTreeSet<LedgerId>,
        is_full: bool,
    ) -> Result<(), WriteError> {
        let Some(file) = self.file(key) else { return Ok(()) };
        let length = lock(&file.state).length;
        let index = self.index(disk, &file)?;
        let live_bytes: u64 =
            keep.iter().filter_map(|ledger| index.ledgers.get(ledger)).map(|runs| distinct_bytes(runs)).sum();
        let run_bytes: u64 = index.runs().map(|(_, run)| u64::from(run.bytes)).sum();
        let is_worthwhile = !index.is_incomplete && run_bytes > 0 && 3 * live_bytes <= 2 * run_bytes;
        let fits = || disk.free_bytes().or_fatal(DIRECTORY).map(|free| live_bytes + live_bytes / 8 <= free);
        if is_full || (is_worthwhile && !fits()?) {
            discard_all_but(disk, &file, &index, keep)?;
        }
        if !is_worthwhile {
            return Ok(());
        }
        if !fits()? {
            return Err(WriteError::Full);
        }
        let mut draft = Draft { name: format!("{key}.new"), length: 0, headers: Vec::new() };
        let outcome = match self.write_draft(disk, &file, &index, keep, &mut draft) {
            Ok(true) => self.replace(disk, &file, length, &draft),
            unfinished => unfinished.map(drop),
        };
        disk.remove(&draft.name).or_fatal(&draft.name)?;
        outcome
    }

    /// Returns false if a read failed: it may work another time, and this may be the last copy.
    fn write_draft(
        &self,
        disk: &dyn Disk,
        file: &File,
        index: &Index,
        keep: &BTreeSet<LedgerId>,
        draft: &mut Draft,
    ) -> Result<bool, WriteError> {
        let mut entries = Vec::new();
        let mut bytes = 0;
        let mut seen = RangeSets::new();
        for (ledger, run) in index.runs().filter(|(ledger, _)| keep.contains(ledger)) {
            let Ok(stored) = self.fetch(disk, file, run, Access::Background) else { return Ok(false) };
            let seen = seen.entry(ledger).or_default();
            for entry in self.verify(file, ledger, run, stored) {
                if !seen.contains(&entry.id) {
                    seen.insert(entry.id..entry.id + 1);
                    entries.push(entry);
                }
            }
            bytes += u64::from(run.bytes);
            if bytes >= self.settings.chunk_bytes {
                self.extend_draft(disk, file, draft, entries.drain(..).collect())?;
                bytes = 0;
            }
        }
        let confirmed_ends =
            index.confirmed_ends.iter().map(|(&ledger, &confirmed_end)| (ledger, confirmed_end)).collect();
        self.extend_draft(disk, file, draft, Chunk { arena: entries.into_iter().collect(), confirmed_ends })?;
        if !probe::planted(probe::Bug::DraftUnsynced) {
            disk.sync(&draft.name).or_fatal(&draft.name)?;
        }
        Ok(true)
    }

    fn extend_draft(
        &self,
        disk: &dyn Disk,
        file: &File,
        draft: &mut Draft,
        chunk: Chunk,
    ) -> Result<(), WriteError> {
        let (header, bytes) = chunk.encode(file.binding, draft.length, draft.length, self.settings.run_bytes);
        disk.write(&draft.name, draft.length, &bytes, Access::Background).or_full(&draft.name)?;
        draft.length = header.end();
        draft.headers.extend_from_slice(&bytes[..header.length]);
        Ok(())
    }

    /// Puts the draft in the file's place, unless the file has changed since it had `length`.
    fn replace(&self, disk: &dyn Disk, file: &File, length: u64, draft: &Draft) -> Result<(), WriteError> {
        let mut state = lock(&file.state);
        let has_grown = state.length != length && !probe::planted(probe::Bug::RewriteRace);
        if state.is_removed || has_grown {
            return Ok(());
        }
        self.retire(disk, file, &mut state)?;
        disk.rename(&draft.name, &file.name).or_fatal(&file.name)?;
        disk.sync_directory().or_fatal(DIRECTORY)?;
        probe::reached("store: generation rewritten");

        let length = draft.length;
        let mut next = State { length, synced_length: length, end: Some(length), ..State::default() };
        self.counters.stored_bytes.fetch_add(length, Relaxed);
        self.extend_index_file(disk, file, &mut next, &draft.headers)?;
        lock(&self.files).insert(file.key, File::new(self.cluster, file.key, next));
        Ok(())
    }

    /// The index file goes first, and for good, so that it can never describe another file.
    fn retire(&self, disk: &dyn Disk, file: &File, state: &mut State) -> Result<()> {
        state.is_removed = true;
        lock(&self.cache).take(file.key);
        self.counters.stored_bytes.fetch_sub(state.length + state.index_length, Relaxed);
        let name = file.index_name();
        disk.remove(&name).or_fatal(&name)?;
        disk.sync_directory().or_fatal(DIRECTORY)
    }

    /// Whether the whole run is intact.
    fn check(&self, disk: &dyn Disk, file: &File, ledger: LedgerId, run: &Run) -> bool {
        let bytes = self.fetch(disk, file, run, Access::Background).unwrap_or_default();
        self.verify(file, ledger, run, bytes).len() == run.entries as usize
    }
}

/// Frees the runs of the other ledgers. The headers stay, so the file can still be indexed. The runs count as damage
/// that is known, so that no survey lists them and no scrub raises an alarm.
fn discard_all_but(disk: &dyn Disk, file: &File, index: &Index, keep: &BTreeSet<LedgerId>) -> Result<()> {
    let dead =
        || index.runs().filter(|(ledger, run)| !keep.contains(ledger) && run.bytes > 0).map(|(_, run)| run);
    let mut state = lock(&file.state);
    let known = state.damaged.len();
    state.damaged.extend(dead().map(|run| (run.offset, Vec::new())));
    if state.damaged.len() == known {
        return Ok(());
    }
    drop(state);
    // Small runs free a block only together with their neighbours.
    let stretches: RangeSet<_> = dead().map(|run| run.offset..run.end()).collect();
    stretches.into_iter().try_for_each(|stretch| disk.discard(&file.name, stretch).or_fatal(&file.name))
}

/// About what one ledger's runs would take without their duplicates.
fn distinct_bytes(runs: &[Run]) -> u64 {
    let mut end = 0;
    let new_bytes = |run: &Run| {
        let new_entries = run.ids().end.saturating_sub(run.first.max(end));
        end = end.max(run.ids().end);
        u64::from(run.bytes) * new_entries / u64::from(run.entries.max(1))
    };
    runs.iter().map(new_bytes).sum()
}
