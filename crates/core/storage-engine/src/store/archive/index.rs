//! A group's index: what its chunks' headers say, arranged by generation.
//!
//! Without it a start would read every chunk's header, and a survey one for each chunk that its generation lived
//! through. It is only a copy. Whatever is damaged in it is found in those headers again, and a chunk that it names
//! may be gone. Its header lists the chunks and the generations, and its body has one record for each generation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use formats::CHUNK;
use ledger::{ClusterId, Key};
use serde::{Deserialize, Serialize};

use super::binding::Binding;
use super::file::{Draft, File};
use super::groups::{Chunk, Groups, Place, View, join};
use super::slice::{GROUP_CHUNKS, Slice};
use super::{Archive, lock};
use super::{chunk, own_file};
use crate::error::{DIRECTORY, DiskResult, WriteError};
use crate::{Access, Disk, Fatal, Result};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Header {
    chunks: BTreeMap<u8, Chunk>,
    parts: Vec<ListedPart>,
}

#[derive(Debug, Serialize, Deserialize)]
struct ListedPart {
    key: Key,
    chunks: u64,
    /// The length of its record.
    bytes: u32,
}

impl Header {
    /// The place of each part's record, if the body begins at `start`.
    fn places(&self, mut start: u64) -> impl Iterator<Item = (&ListedPart, Place)> {
        self.parts.iter().map(move |part| {
            let offset = start;
            start += u64::from(part.bytes);
            (part, Place::Index { offset, bytes: part.bytes })
        })
    }
}

/// Adds a group as its index describes it, less the chunks that have no length. Returns false if the index is damaged.
pub(super) fn load(
    disk: &dyn Disk,
    cluster: ClusterId,
    groups: &mut Groups,
    number: u64,
    lengths: &BTreeMap<File, u64>,
) -> Result<bool> {
    let file = File::Index(number);
    let Some(&length) = lengths.get(&file) else { return Ok(false) };
    groups.groups.entry(number).or_default().index_bytes = length;
    let Some((fields, start)) = file.read_header(disk, cluster, length, Access::Prompt)? else {
        return Ok(false);
    };
    let header: Header = CHUNK.decode(&fields).map_err(Fatal::unreadable(&file.name()))?;
    groups.groups.entry(number).or_default().parts.reserve(header.parts.len());
    let mut present = 0;
    for (&place, chunk) in header.chunks.iter().filter(|(place, _)| u64::from(**place) < GROUP_CHUNKS) {
        if let Some(&length) = lengths.get(&File::Chunk(join(number, place))) {
            let body_bytes = chunk.body_bytes.min(length);
            let live_bytes = chunk.live_bytes.min(body_bytes);
            groups.add_chunk(join(number, place), Chunk { length, body_bytes, live_bytes, ..chunk.clone() });
            present |= 1 << place;
        }
    }
    for (listed, place) in header.places(start).filter(|(listed, _)| listed.chunks & present != 0) {
        let part = groups.part_mut(number, listed.key);
        part.chunks = listed.chunks & present;
        part.slice = place;
    }
    Ok(true)
}

impl Archive {
    /// Writes the index of a group that is closed. The slices then leave memory.
    pub(super) fn write_index(&self, disk: &dyn Disk, number: u64) -> Result<(), WriteError> {
        let groups = lock(&self.groups);
        let group = &groups.groups[&number];
        let views: Vec<_> = group.parts.keys().filter_map(|&key| group.view(number, key)).collect();
        let chunks = group.chunks.iter().map(|(&place, chunk)| (place, chunk.clone())).collect();
        let mut header = Header { chunks, parts: Vec::new() };
        drop(groups);

        let mut body = Vec::new();
        let mut is_complete = true;
        for view in views {
            let mut slice = Arc::unwrap_or_clone(self.slice(disk, &view)?);
            is_complete &= !slice.is_incomplete;
            slice.runs.retain(|run| view.part.is_live(run));
            let record = self.record_binding(&view).record(&slice);
            header.parts.push(ListedPart {
                key: view.key,
                chunks: view.part.chunks,
                bytes: record.len() as u32,
            });
            body.extend(record);
        }
        let file = File::Index(number);
        let record = file.binding(self.cluster).record(&header);
        // A removed chunk that a power cut brought back beside an index without it would never be found again.
        disk.sync_directory().or_fatal(DIRECTORY)?;
        // The old index may have the last description of some runs, and may be readable another time.
        let draft = Draft::new(disk, &self.settings, file, &|_| Access::Unhurried);
        let length = is_complete.then(|| draft.publish(&record, |draft| draft.put(&body))).transpose()?;

        let mut groups = lock(&self.groups);
        groups.unindexed.remove(&number);
        let group = groups.groups.get_mut(&number).expect("only tidying removes groups");
        let Some(length) = length else { return Ok(()) };
        probe::reached("store: index written");
        self.counters.stored_bytes.fetch_add(length, Relaxed);
        self.counters.stored_bytes.fetch_sub(std::mem::replace(&mut group.index_bytes, length), Relaxed);
        for (listed, place) in header.places(record.len() as u64) {
            if let Some(part) = group.parts.get_mut(&listed.key) {
                part.slice = place;
            }
        }
        Ok(())
    }

    /// The part's slice, if that takes no transfer.
    pub(super) fn slice_at_hand(&self, view: &View) -> Option<Arc<Slice>> {
        match &view.part.slice {
            Place::Memory(slice) => Some(slice.clone()),
            Place::Index { .. } | Place::OwnFile => lock(&self.cache).get((view.key, view.group)),
        }
    }

    /// Fails if a record is intact and this build cannot read it. To go on would make its entries look absent.
    pub(super) fn slice(&self, disk: &dyn Disk, view: &View) -> Result<Arc<Slice>> {
        if let Some(slice) = self.slice_at_hand(view) {
            return Ok(slice);
        }
        let slice = Arc::new(match self.read_record(disk, view)? {
            Some(slice) => slice,
            None if matches!(view.part.slice, Place::OwnFile) => {
                own_file::slice(disk, self.cluster, view, self.index_bytes(view))?
            }
            None => self.slice_from_chunks(disk, view)?,
        });
        if !slice.is_incomplete {
            lock(&self.cache).put((view.key, view.group), slice.clone());
        }
        Ok(slice)
    }

    /// Whether the next start would find the part's slice where it looks first.
    pub(super) fn is_described(&self, disk: &dyn Disk, view: &View) -> Result<bool> {
        let has_header = |file: File, length| {
            file.read_header(disk, self.cluster, length, Access::Background).map(|header| header.is_some())
        };
        if let Place::OwnFile = view.part.slice {
            return Ok(true);
        }
        if let Place::Index { .. } = view.part.slice {
            let length = self.index_bytes(view);
            return Ok(
                has_header(File::Index(view.group), length)? && self.read_record(disk, view)?.is_some()
            );
        }
        let mut chunks = view.chunks.iter().filter(|(place, _)| view.part.is_in(**place));
        chunks.try_fold(true, |is_described, (&place, chunk)| {
            Ok(is_described && has_header(File::Chunk(join(view.group, place)), chunk.length)?)
        })
    }

    fn read_record(&self, disk: &dyn Disk, view: &View) -> Result<Option<Slice>> {
        let Place::Index { offset, bytes } = view.part.slice else { return Ok(None) };
        let name = File::Index(view.group).name();
        let length = self.index_bytes(view);
        let record =
            disk.read(&name, offset, length.min(bytes.into()) as usize, Access::Prompt).unwrap_or_default();
        let decode = |fields| CHUNK.decode(fields).and_then(|slice: Slice| slice.check().map(|()| slice));
        let fields = self.record_binding(view).open(&record);
        fields.and_then(|fields| fields.map(decode).transpose()).map_err(Fatal::unreadable(&name))
    }

    fn slice_from_chunks(&self, disk: &dyn Disk, view: &View) -> Result<Slice> {
        probe::reached("store: a damaged index is passed over");
        let mut slice = Slice::default();
        for (&place, chunk) in view.chunks.iter().filter(|(place, _)| view.part.is_in(**place)) {
            let header = chunk::read_header(disk, self.cluster, join(view.group, place), chunk.length)?;
            match header.iter().flat_map(|(header, _)| header).find(|(key, _)| *key == view.key) {
                Some((_, found)) => slice.merge(found),
                None => slice.is_incomplete = true,
            }
        }
        Ok(slice)
    }

    fn index_bytes(&self, view: &View) -> u64 {
        lock(&self.groups).groups.get(&view.group).map_or(0, |group| group.index_bytes)
    }

    fn record_binding(&self, view: &View) -> Binding {
        Binding::of_generation(self.cluster, view.key).and([view.group])
    }
}
