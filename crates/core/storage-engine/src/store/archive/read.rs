//! Reading entries from the chunks. Only the runs asked for are read, and whatever fails its
//! checksum is remembered as damage: never returned, and never taken for absence.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use ledger::protocol::Span;
use ledger::{Entry, LedgerId, Payload};
use probe::Bug;
use rangemap::RangeSet;

use super::binding::Binding;
use super::groups::{View, join};
use super::shared::{Archive, lock};
use super::slice::Run;
use crate::store::answers::{SpanRead, Tail};
use crate::{Access, Disk, Key, Result};

impl Archive {
    /// The start of the span, up to an entry that is missing or damaged.
    pub fn read(&self, disk: &dyn Disk, key: Key, span: &Span, access: Access) -> Result<Vec<Payload>> {
        self.despite_rewrites(key, |views| {
            let mut answer = SpanRead::new(span);
            // Which group has the first entry is not known, so those whose slices are at hand are tried first.
            let mut starts: Vec<_> = (0..views.len()).collect();
            starts.sort_by_cached_key(|&start| self.slice_at_hand(&views[start]).is_none());
            for start in starts {
                for view in &views[start..] {
                    if answer.next().is_none()
                        || !self.read_part(disk, view, span.ledger, &mut answer, access)?
                    {
                        break;
                    }
                }
                if !answer.payloads.is_empty() {
                    break;
                }
            }
            let is_found = !answer.payloads.is_empty();
            Ok((answer.payloads, is_found))
        })
    }

    /// Returns whether the answer has grown.
    fn read_part(
        &self,
        disk: &dyn Disk,
        view: &View,
        ledger: LedgerId,
        answer: &mut SpanRead,
        access: Access,
    ) -> Result<bool> {
        let slice = self.slice(disk, view)?;
        let before = answer.payloads.len();
        while let Some(next) = answer.next() {
            let mut runs = slice.covering(ledger, next).filter(|run| view.part.is_live(run));
            if !runs.any(|run| self.read_run(disk, view, run, answer, access)) {
                break;
            }
        }
        Ok(answer.payloads.len() > before)
    }

    /// The same for one run.
    fn read_run(
        &self,
        disk: &dyn Disk,
        view: &View,
        run: &Run,
        answer: &mut SpanRead,
        access: Access,
    ) -> bool {
        let Some(next) = answer.next() else { return false };
        let bytes = self.fetch(disk, view, run, access).unwrap_or_default();
        answer.extend(run.decode(self.binding(view), bytes.clone(), next));
        if answer.next().is_some_and(|id| run.ids().contains(&id)) {
            self.verify(view, run, bytes);
        }
        answer.next() != Some(next)
    }

    /// Gives `tail` the confirmed ends that are known without a transfer.
    pub fn raise_confirmed_ends(&self, key: Key, tail: &mut Tail) {
        let groups = lock(&self.groups);
        for (&ledger, &end) in groups.reaches.get(&key).into_iter().flat_map(|reach| &reach.confirmed_ends) {
            tail.raise_confirmed_end(ledger, end);
        }
    }

    /// Whether it is known without a transfer that [`Archive::complete_tail`] would add no entry.
    pub fn adds_nothing_to(&self, key: Key, tail: &Tail) -> bool {
        let groups = lock(&self.groups);
        !groups.generations.contains_key(&key)
            || groups.reaches.get(&key).is_some_and(|reach| reach.adds_nothing_to(tail))
    }

    /// Forgets the reaches of generations that will not be written again, unless that would mean waiting for a job.
    pub fn retire(&self, is_superseded: impl Fn(Key) -> bool) {
        if let Ok(mut groups) = self.groups.try_lock() {
            groups.reaches.retain(|&key, _| !is_superseded(key));
        }
    }

    /// Adds what the chunks know to `tail`.
    pub fn complete_tail(&self, disk: &dyn Disk, key: Key, tail: &mut Tail) -> Result<()> {
        let reach = lock(&self.groups).reaches.get(&key).cloned();
        let is_whole = self.despite_rewrites(key, |views| {
            // With a reach, the tail has the confirmed ends already.
            for view in views.iter().filter(|_| reach.is_none()) {
                for (&ledger, &end) in &self.slice(disk, view)?.confirmed_ends {
                    tail.raise_confirmed_end(ledger, end);
                }
            }
            let mut read_runs = Vec::new();
            let mut is_complete = true;
            for view in views.iter().rev() {
                if reach.as_ref().is_some_and(|reach| reach.adds_nothing_to(tail)) {
                    break;
                }
                let slice = self.slice(disk, view)?;
                is_complete &= !slice.is_incomplete;
                for run in view.live_runs(&slice) {
                    let Some(first) = tail.first_lacking(run.ledger, run.ids()) else { continue };
                    let bytes = self.fetch(disk, view, run, Access::Prompt).unwrap_or_default();
                    for entry in run.decode(self.binding(view), bytes, first) {
                        tail.insert(entry);
                    }
                    read_runs.push(*run);
                }
            }
            let is_whole = is_complete
                && read_runs.iter().all(|run| tail.first_lacking(run.ledger, run.ids()).is_none());
            Ok((is_whole, is_whole))
        })?;
        if !is_whole {
            probe::reached("store: fence finds damage");
            tail.is_damaged = true;
        }
        Ok(())
    }

    /// Repeats `attempt` if it says that it has not found everything, and chunks were removed meanwhile. A rewrite
    /// may have moved what it was looking for, and that must not look like a loss.
    pub(super) fn despite_rewrites<T>(
        &self,
        key: Key,
        mut attempt: impl FnMut(&[View]) -> Result<(T, bool)>,
    ) -> Result<T> {
        loop {
            let groups = lock(&self.groups);
            let (views, removals) = (groups.views(key), groups.removals);
            drop(groups);
            let (outcome, has_found_all) = attempt(&views)?;
            if has_found_all || lock(&self.groups).removals == removals || probe::planted(Bug::RewriteRace) {
                return Ok(outcome);
            }
            probe::reached("store: a read is overtaken by a rewrite");
        }
    }

    /// Visits the intact entries of these runs. Returns whether all were intact.
    pub(super) fn read_runs(
        &self,
        disk: &dyn Disk,
        view: &View,
        mut runs: Vec<&Run>,
        access: Access,
        mut visit: impl FnMut(Entry),
    ) -> bool {
        runs.sort_unstable_by_key(|run| (run.chunk, run.offset));
        // Runs can be tiny, so neighbours share one read.
        let window = |run: &Run| (run.chunk, run.offset / self.settings.piece_bytes);
        let mut is_intact = true;
        for neighbours in runs.chunk_by(|a, b| window(a) == window(b)) {
            let start = neighbours[0].offset;
            let end = neighbours.iter().map(|run| run.end()).max().unwrap_or(start);
            let all = self.fetch(disk, view, &Run { bytes: (end - start) as u32, ..*neighbours[0] }, access);
            for run in neighbours {
                let range = (run.offset - start) as usize..(run.end() - start) as usize;
                let shared = all.as_ref().and_then(|all| Some(all.slice_ref(all.get(range)?)));
                let bytes = shared.or_else(|| self.fetch(disk, view, run, access));
                let entries = self.verify(view, run, bytes.unwrap_or_default());
                is_intact &= entries.len() == usize::from(run.entries);
                entries.into_iter().for_each(&mut visit);
            }
        }
        is_intact
    }

    pub(super) fn fetch(&self, disk: &dyn Disk, view: &View, run: &Run, access: Access) -> Option<Bytes> {
        let chunk = &view.chunks[&run.chunk];
        let offset = chunk.start.saturating_add(run.offset);
        let length = chunk.length.checked_sub(offset)?.min(run.bytes.into());
        self.counters.bytes_read.fetch_add(length, Relaxed);
        let name = view.file_name(run.chunk);
        disk.read(&name, offset, length as usize, access).ok().map(Bytes::from)
    }

    /// Returns the run's intact entries, and records whether those are all of them.
    fn verify(&self, view: &View, run: &Run, bytes: Bytes) -> Vec<Entry> {
        let entries: Vec<_> = run.decode(self.binding(view), bytes.clone(), 0).collect();
        let is_intact = entries.len() == usize::from(run.entries);
        if is_intact && view.chunks[&run.chunk].damaged.is_empty() {
            return entries;
        }
        let number = join(view.group, run.chunk);
        let mut groups = lock(&self.groups);
        // What tidying has removed meanwhile is not damaged.
        let part = groups.groups.get(&view.group).and_then(|group| group.parts.get(&view.key));
        if !part.is_some_and(|part| part.is_live(run)) {
            return entries;
        }
        let chunk = groups.chunk_mut(number).expect("a part names only chunks that exist");
        let intact: RangeSet<_> = entries.iter().map(|entry| entry.id..entry.id + 1).collect();
        let has_grown = |before: Vec<_>| before.iter().any(|ids| intact.gaps(ids).next().is_some());
        if is_intact {
            chunk.damaged.remove(&run.offset);
        } else if chunk.damaged.insert(run.offset, intact.iter().cloned().collect()).is_none_or(has_grown) {
            probe::reached("store: damaged run");
            let file = view.file_name(run.chunk);
            let is_blank = touches_a_hole(chunk.start.saturating_add(run.offset), &bytes);
            match groups.unreviewed.get_mut(&view.key).filter(|_| is_blank) {
                Some(blanks) => blanks.push((run.ledger, file)),
                None => self.report_damage(view.key, &file),
            }
            drop(groups);
            lock(&self.damaged).insert(view.key);
        }
        entries
    }

    /// Tells the operator. Repair does not wait for it.
    pub(super) fn report_damage(&self, key: Key, file: &str) {
        tracing::warn!(file, "found entries of {key} that fail their checksum");
        self.counters.damaged_runs.fetch_add(1, Relaxed);
    }

    pub(super) fn binding(&self, view: &View) -> Binding {
        Binding::of_generation(self.cluster, view.key)
    }
}

/// Whether these bytes, from this offset in a file, are all zeros within some block of the file system.
fn touches_a_hole(offset: u64, bytes: &[u8]) -> bool {
    const BLOCK_BYTES: usize = 4 << 10;
    let (head, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - offset as usize % BLOCK_BYTES));
    head.chunks(BLOCK_BYTES).chain(rest.chunks(BLOCK_BYTES)).any(|block| block.iter().all(|&byte| byte == 0))
}
