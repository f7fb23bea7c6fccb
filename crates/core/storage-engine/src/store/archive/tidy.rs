//! Giving space back, and writing the indexes that are due. A chunk in which nothing is live is removed at once.
//!
//! Generations share chunks and die at different times, so under a single retention every chunk is partly dead for a
//! while, and to [rewrite](super::rewrite) it then would be wasted. So a chunk is rewritten only
//!
//! - while a quarter of the whole archive is dead, or more is dead than the node can spare, and then the deadest first;
//! - or once a third of it is dead, and nothing more has died in it for ten minutes.
//!
//! A busy node with room in plenty rewrites, for the first reason, only chunks that are three quarters dead. That copies
//! a sixth as much for each byte that it frees.
//!
//! What the node cannot spare, and cannot free by rewriting, becomes holes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledger::Time;

use super::file::File;
use super::groups::{Chunk, FIRST_SHARED_GROUP, Groups, split};
use super::own_file;
use super::shared::{Archive, lock};
use crate::error::{DIRECTORY, DiskResult, WriteError, fitted};
use crate::{Access, Disk, Result};

/// The most chunks that one step merges.
const STEP_CHUNKS: usize = 16;
/// The most dead chunks that one step removes.
const STEP_REMOVALS: usize = 256;
/// A node has room in plenty while it can spare this many times what is dead.
const PLENTY: u64 = 16;
const SETTLED_AFTER: Duration = Duration::from_secs(600);

/// One step of tidying.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tidy {
    pub now: Time,
    /// The room that the node has beyond all that it keeps free.
    pub spare_bytes: u64,
    /// The node takes in megabytes a second.
    pub is_busy: bool,
    /// It looks for waste even if nothing has died since the last step, because time has passed or room has run short.
    pub looks_again: bool,
    /// Repair has replaced whatever the chunks held that could not be read at the start.
    pub removes_unreadable: bool,
}

impl Archive {
    /// Whether [`Archive::tidy`] may have work. If a job has the lock, this must be asked again when that has ended.
    pub fn is_untidy(&self) -> bool {
        self.groups.try_lock().is_ok_and(|groups| groups.may_be_wasteful || group_to_index(&groups).is_some())
    }

    /// What rewriting could free, as the last step found.
    pub fn dead_bytes(&self) -> u64 {
        self.counters.dead_bytes.load(Relaxed)
    }

    pub fn tidy(&self, disk: &dyn Disk, step: Tidy) -> Result<(), WriteError> {
        if step.removes_unreadable {
            return Ok(self.remove_unreadable(disk)?);
        }
        // If either finds no room, the other may still make some.
        let freed = fitted(self.free_space(disk, step))?;
        self.update_index(disk)?;
        if freed { Ok(()) } else { Err(WriteError::Full) }
    }

    fn free_space(&self, disk: &dyn Disk, step: Tidy) -> Result<(), WriteError> {
        if !step.looks_again && !lock(&self.groups).may_be_wasteful {
            return Ok(());
        }
        let free_bytes = disk.free_bytes().or_fatal(DIRECTORY)?;
        let mut groups = lock(&self.groups);
        let dead = movable(&groups).filter(|(_, chunk)| chunk.live_bytes == 0);
        let dead: Vec<_> = dead.map(|(number, _)| number).take(STEP_REMOVALS).collect();
        if !dead.is_empty() {
            groups.may_be_wasteful = true;
            drop(groups);
            return dead.into_iter().try_for_each(|number| self.rewrite(disk, &[number], Access::Prompt));
        }
        note_ages(&mut groups, step.now);
        let dead_bytes = movable(&groups).map(|(_, chunk)| chunk.body_bytes - chunk.live_bytes).sum();
        self.counters.dead_bytes.store(dead_bytes, Relaxed);
        let is_pressed = dead_bytes > step.spare_bytes;
        let sources = self.chunks_to_rewrite(&groups, step, dead_bytes, free_bytes);
        let can_be_hollowed = |&(number, chunk): &(u64, &Chunk)| {
            is_pressed
                && dead_share(chunk) > 0.0
                && chunk.hollowed_at != Some(chunk.live_bytes)
                && !groups.has_draft_in(split(number).0)
        };
        let to_hollow = first_few(movable(&groups).filter(can_be_hollowed), |chunk| -dead_share(chunk));
        let mut to_hollow: Vec<_> = to_hollow.into_iter().map(|(number, _)| number).collect();
        to_hollow.sort_unstable();
        groups.may_be_wasteful = !sources.is_empty() || !to_hollow.is_empty();
        drop(groups);

        let access = if is_pressed { Access::Prompt } else { Access::Unhurried };
        if !sources.is_empty() {
            match self.rewrite(disk, &sources, access) {
                Err(WriteError::Full) if !to_hollow.is_empty() => {}
                outcome => return outcome,
            }
        }
        for chunks in to_hollow.chunk_by(|&first, &second| split(first).0 == split(second).0) {
            self.hollow_out(disk, chunks)?;
        }
        Ok(())
    }

    fn chunks_to_rewrite(&self, groups: &Groups, step: Tidy, dead_bytes: u64, free_bytes: u64) -> Vec<u64> {
        let live_bytes: u64 = movable(groups).map(|(_, chunk)| chunk.live_bytes).sum();
        let is_wasteful = dead_bytes > step.spare_bytes.min(live_bytes / 3);
        let can_wait = step.is_busy && dead_bytes < step.spare_bytes / PLENTY;
        let is_due = |chunk: &Chunk| {
            let is_wasteful = is_wasteful && !(can_wait && dead_share(chunk) < 0.75);
            let has_settled = chunk.unchanged_since.is_some_and(|since| step.now - since >= SETTLED_AFTER);
            // Even on a full disk, a byte that is freed is not worth more than fifteen that are written.
            let share_min = if is_wasteful { 1.0 / 16.0 } else { 1.0 / 3.0 };
            (is_wasteful || has_settled)
                && dead_share(chunk) >= share_min
                && chunk.live_bytes <= free_bytes / 2
        };
        let mut chunks =
            first_few(movable(groups).filter(|(_, chunk)| is_due(chunk)), |chunk| -dead_share(chunk));
        chunks.truncate(chunks.partition_point(|(_, chunk)| dead_share(chunk) >= 1.0 / 3.0).max(1));
        let small = || {
            let shared = movable(groups).filter(|&(number, _)| split(number).0 >= FIRST_SHARED_GROUP);
            shared.filter(|(_, chunk)| chunk.body_bytes < self.small_chunk_bytes())
        };
        if chunks.is_empty() && small().count() >= 2 * STEP_CHUNKS {
            chunks = first_few(small(), |chunk| chunk.body_bytes as f64);
        }
        let room = free_bytes.min(self.settings.buffer_bytes) / 2;
        while chunks.len() > 1 && chunks.iter().map(|(_, chunk)| chunk.live_bytes).sum::<u64>() > room {
            chunks.pop();
        }
        // To copy one chunk as it is would gain nothing, and never end.
        if matches!(chunks[..], [(_, only)] if dead_share(only) == 0.0) {
            chunks.clear();
        }
        chunks.into_iter().map(|(number, _)| number).collect()
    }

    /// Scrubs, and repairs of small generations, leave small chunks, which are merged when there are many.
    pub(super) fn small_chunk_bytes(&self) -> u64 {
        self.settings.buffer_bytes / 16
    }

    /// Writes or removes one index, if one is due.
    fn update_index(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        let mut groups = lock(&self.groups);
        let Some(number) = group_to_index(&groups) else { return Ok(()) };
        groups.close(number);
        if groups.groups.get(&number).is_some_and(|group| !group.chunks.is_empty()) {
            drop(groups);
            return self.write_index(disk, number);
        }
        let group = groups.groups.remove(&number).unwrap_or_default();
        groups.unindexed.remove(&number);
        drop(groups);
        self.counters.stored_bytes.fetch_sub(group.index_bytes, Relaxed);
        let name = group.owner.map_or_else(|| File::Index(number).name(), own_file::index_name);
        Ok(disk.remove(&name).or_fatal(&name)?)
    }

    fn remove_unreadable(&self, disk: &dyn Disk) -> Result<()> {
        let unreadable = std::mem::take(&mut lock(&self.groups).unreadable);
        for (number, length) in unreadable {
            self.counters.stored_bytes.fetch_sub(length, Relaxed);
            let name = File::Chunk(number).name();
            disk.remove(&name).or_fatal(&name)?;
        }
        disk.sync_directory().or_fatal(DIRECTORY)
    }
}

/// The chunks that rank lowest, in order, as many as one step takes.
fn first_few<'a>(
    chunks: impl Iterator<Item = (u64, &'a Chunk)>,
    rank: impl Fn(&Chunk) -> f64,
) -> Vec<(u64, &'a Chunk)> {
    let mut few: Vec<(u64, &Chunk)> = Vec::new();
    for (number, chunk) in chunks {
        few.insert(few.partition_point(|(_, other)| rank(other) <= rank(chunk)), (number, chunk));
        few.truncate(STEP_CHUNKS);
    }
    few
}

fn note_ages(groups: &mut Groups, now: Time) {
    let has_news = |chunk: &Chunk| chunk.unchanged_since.is_none() && chunk.live_bytes < chunk.body_bytes;
    for group in groups.groups.values_mut().filter(|group| group.chunks.values().any(has_news)) {
        for (_, chunk) in Arc::make_mut(&mut group.chunks).iter_mut() {
            chunk.unchanged_since.get_or_insert(now);
        }
    }
}

fn movable(groups: &Groups) -> impl Iterator<Item = (u64, &Chunk)> {
    let is_draft = |number| groups.drafts.contains(&number);
    groups.chunks().filter(move |&(number, chunk)| !chunk.is_stuck && !is_draft(number))
}

fn dead_share(chunk: &Chunk) -> f64 {
    1.0 - chunk.live_bytes as f64 / chunk.body_bytes.max(1) as f64
}

fn group_to_index(groups: &Groups) -> Option<u64> {
    groups.unindexed.iter().copied().find(|&number| groups.may_be_indexed(number))
}
