//! A chunk: one file with entries of many generations, sorted by generation, ledger and ID.
//!
//! Its header lists every run, so a chunk can be read without any other file.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use formats::CHUNK;
use ledger::{ClusterId, EntryRef, Extent, Key, LedgerId};

use super::binding::Binding;
use super::file::{Draft, File, Pace};
use super::groups::{Chunk, Groups, split};
use super::kept::{Layout, Placements};
use super::shared::{Archive, lock};
use super::slice::{Prefix, RUN_ENTRIES_MAX, Run, Slice, stored_bytes};
use crate::error::WriteError;
use crate::journal::Offer;
use crate::{Access, Disk, Fatal, Result};

/// How many entries before its turn a payload is asked for from memory.
const FETCH_AHEAD: usize = 8;

pub(super) type Header = Vec<(Key, Slice)>;

/// What a chunk is to hold of each generation.
pub(crate) type Contents<'a> = BTreeMap<Key, Share<'a>>;

/// What a chunk is to hold of one generation.
#[derive(Debug, Default)]
pub(crate) struct Share<'a> {
    /// In any order, and perhaps more than once.
    pub entries: Vec<EntryRef<'a>>,
    pub confirmed_ends: BTreeMap<LedgerId, Extent>,
}

impl Archive {
    /// Writes what has come through the journal as a chunk. Once that is durable, it becomes readable. Returns whether it has
    /// kept the segment on `offer` for that.
    pub fn add_flushed(
        &self,
        disk: &dyn Disk,
        contents: Contents,
        offer: Option<&Offer>,
        pace: Pace,
    ) -> Result<bool, WriteError> {
        let kept = offer.map(|offer| (offer, Placements::of(offer))).filter(|(offer, placements)| {
            let all =
                contents.iter().flat_map(|(&key, share)| share.entries.iter().map(move |entry| (key, entry)));
            let runs = all.filter_map(|(key, entry)| placements.run_of(key, entry));
            self.settings.is_worth_keeping(runs.map(|run| u64::from(run.bytes)).sum(), offer.length)
        });
        self.add(disk, contents, kept.as_ref(), pace, |groups, key, _| {
            if !groups.generations.contains_key(&key) {
                groups.reaches.entry(key).or_default();
            }
        })?;
        Ok(kept.is_some())
    }

    /// The same for entries that repair has pulled, which has a pace of its own.
    pub fn add_pulled(&self, disk: &dyn Disk, key: Key, entries: Vec<EntryRef>) -> Result<(), WriteError> {
        let contents = [(key, Share { entries, ..Share::default() })].into();
        self.add(disk, contents, None, &|_| Access::Prompt, |_, _, _| {})?;
        lock(&self.groups).on_pulled(key);
        Ok(())
    }

    /// `admit` sees each slice under the lock, just before it becomes live, and may take runs out.
    pub(super) fn add(
        &self,
        disk: &dyn Disk,
        mut contents: Contents,
        kept: Option<&(&Offer, Placements)>,
        pace: Pace,
        admit: impl Fn(&mut Groups, Key, &mut Slice),
    ) -> Result<(), WriteError> {
        let offer = kept.map(|&(offer, _)| offer);
        let mut offset = offer.map_or(0, |offer| offer.length);
        let mut header = Header::new();
        for (&key, share) in &mut contents {
            share.entries.sort_by_key(|entry| (entry.ledger, entry.id));
            share.entries.dedup_by_key(|entry| (entry.ledger, entry.id));
            let placed = kept.map(|(_, placements)| placements.take_out(key, &mut share.entries));
            let mut runs = list_runs(&share.entries, &mut offset, self.settings.run_bytes);
            if let Some(placed) = placed {
                runs.extend(placed);
                runs.sort_by_key(|run| (run.ledger, run.first));
            }
            let confirmed_ends = std::mem::take(&mut share.confirmed_ends);
            header.push((key, Slice { runs, confirmed_ends, is_incomplete: false }));
        }
        let body_bytes = body_bytes(&header);
        let number = (body_bytes > 0).then(|| self.begin_chunk(&mut header));
        if let Some(number) = number {
            let written = self.write_chunk(disk, number, (&header, &contents), offer, pace);
            let (start, length) = written.inspect_err(|_| _ = lock(&self.groups).drafts.remove(&number))?;
            lock(&self.groups).add_chunk(number, Chunk { start, body_bytes, length, ..Chunk::default() });
            self.counters.stored_bytes.fetch_add(length, Relaxed);
            self.counters.chunks_written.fetch_add(1, Relaxed);
        }
        let mut live_bytes = 0;
        // A fence may want the lock, so it is held for one slice at a time.
        for (key, mut slice) in header {
            let mut groups = lock(&self.groups);
            admit(&mut groups, key, &mut slice);
            if let Some(reach) = groups.reaches.get_mut(&key) {
                reach.add(&slice);
            }
            // Confirmed ends alone do not bring a generation back.
            let is_wanted = !slice.runs.is_empty() || groups.generations.contains_key(&key);
            if let Some(number) = number.filter(|_| is_wanted) {
                live_bytes = groups.add_slice(number, key, &slice);
            }
        }
        if let Some(number) = number {
            let mut groups = lock(&self.groups);
            groups.drafts.remove(&number);
            groups.may_be_wasteful |= live_bytes < body_bytes.max(self.small_chunk_bytes());
        }
        Ok(())
    }

    /// Gives a chunk its number, and its runs their place in the group.
    fn begin_chunk(&self, header: &mut Header) -> u64 {
        let memory_bytes: usize = header.iter().map(|(_, slice)| size_of_val(&slice.runs[..])).sum();
        let mut groups = lock(&self.groups);
        let number = groups.next_chunk;
        let (group, place) = split(number);
        groups.next_chunk += 1;
        groups.drafts.insert(number);
        groups.open_bytes += memory_bytes as u64;
        // With very many topics a group ends early, because its slices stay in memory until it has an index.
        if u64::from(place) + 1 >= self.settings.group_chunks
            || groups.open_bytes > self.settings.index_cache_bytes / 2
        {
            groups.close(group);
        }
        drop(groups);
        for run in header.iter_mut().flat_map(|(_, slice)| &mut slice.runs) {
            run.chunk = place;
        }
        number
    }

    /// Returns where the body starts, and the file's length.
    fn write_chunk(
        &self,
        disk: &dyn Disk,
        number: u64,
        (header, contents): (&Header, &Contents),
        offer: Option<&Offer>,
        pace: Pace,
    ) -> Result<(u64, u64), WriteError> {
        let file = File::Chunk(number);
        let (binding, draft) = (file.binding(self.cluster), Draft::new(disk, &self.settings, file, pace));
        let end_of_segment = offer.map_or(0, |offer| offer.length);
        let (record, draft) = match offer {
            Some(offer) => {
                probe::reached("store: a segment is kept as a chunk");
                (binding.record(&(header, Layout::KeptSegment)), draft.behind(offer.segment, end_of_segment))
            }
            None => (binding.record(header), draft),
        };
        let length = draft.publish(&record, |draft| {
            // The payloads lie all over the buffer's frames, and each would otherwise be waited for in turn.
            let mut ahead = contents.values().flat_map(|share| &share.entries).skip(FETCH_AHEAD);
            for (key, slice) in header {
                let binding = Binding::of_generation(self.cluster, *key);
                let mut entries = contents[key].entries.iter();
                for run in slice.runs.iter().filter(|run| run.offset >= end_of_segment) {
                    let mut earlier = None;
                    for entry in entries.by_ref().take(run.entries.into()) {
                        if let Some(later) = ahead.next() {
                            prefetch(later.bytes);
                        }
                        let prefix = Prefix::of(entry, earlier.replace(entry.time));
                        draft.put(&prefix.encode(binding, entry)[..prefix.bytes()])?;
                        draft.put(entry.bytes)?;
                    }
                }
            }
            Ok(())
        })?;
        Ok((if offer.is_some() { 0 } else { record.len() as u64 }, length))
    }
}

/// The processor finds the rest of a long payload by itself.
fn prefetch(bytes: &[u8]) {
    ledger::prefetch::prefetch_first(bytes.as_ptr(), bytes.len().min(1 << 10));
}

fn body_bytes(header: &Header) -> u64 {
    header.iter().flat_map(|(_, slice)| &slice.runs).map(|run| u64::from(run.bytes)).sum()
}

fn list_runs(sorted: &[EntryRef], offset: &mut u64, run_bytes: u64) -> Vec<Run> {
    let mut runs: Vec<Run> = Vec::new();
    let mut earlier = None;
    for entry @ &EntryRef { ledger, id, time, .. } in sorted {
        let continues = |run: &&mut Run| {
            let has_room = u64::from(run.bytes) < run_bytes && run.entries < RUN_ENTRIES_MAX;
            has_room && run.ledger == ledger && run.ids().end == id
        };
        let run = runs.last_mut().filter(continues);
        let bytes = stored_bytes(entry, earlier.replace(time).filter(|_| run.is_some()));
        match run {
            Some(run) => {
                run.entries += 1;
                run.bytes += bytes;
            }
            None => runs.push(Run { ledger, first: id, entries: 1, chunk: 0, offset: *offset, bytes }),
        }
        *offset += u64::from(bytes);
    }
    runs
}

/// Adds a chunk that no index describes.
pub(super) fn load(
    disk: &dyn Disk,
    cluster: ClusterId,
    groups: &mut Groups,
    number: u64,
    length: u64,
) -> Result<()> {
    let Some((header, start)) = read_header(disk, cluster, number, length)? else {
        probe::reached("store: a chunk is unreadable at the start");
        tracing::warn!(
            file = File::Chunk(number).name(),
            "both headers of this file are damaged; its entries will be fetched from other nodes"
        );
        groups.unreadable.push((number, length));
        return Ok(());
    };
    let body_bytes = body_bytes(&header);
    groups.add_chunk(number, Chunk { start, body_bytes, length, ..Chunk::default() });
    for (key, slice) in &header {
        if !slice.runs.is_empty() || groups.generations.contains_key(key) {
            groups.add_slice(number, *key, slice);
        }
    }
    Ok(())
}

/// A chunk's header and where its body starts, unless both copies are damaged.
pub(super) fn read_header(
    disk: &dyn Disk,
    cluster: ClusterId,
    number: u64,
    length: u64,
) -> Result<Option<(Header, u64)>> {
    let file = File::Chunk(number);
    let Some((fields, start)) = file.read_header(disk, cluster, length, Access::Prompt)? else {
        return Ok(None);
    };
    let header = CHUNK.take(&fields).and_then(|(header, rest): (Header, _)| {
        let start = if rest.is_empty() { start } else { CHUNK.decode(rest).map(|Layout::KeptSegment| 0)? };
        header.iter().try_for_each(|(_, slice)| slice.check())?;
        let is_own = header.iter().flat_map(|(_, slice)| &slice.runs).all(|run| run.chunk == split(number).1);
        if is_own { Ok((header, start)) } else { Err(CHUNK.undecodable("a run lies in another chunk")) }
    });
    Ok(Some(header.map_err(Fatal::unreadable(&file.name()))?))
}
