//! The two ways to free what is dead in a chunk: copying the rest to a new one, or, without room for that, making holes.
//!
//! A chunk is removed only once all that is live in it is durable elsewhere. If some of that cannot be read, neither
//! there nor where repair has stored it again, the chunk stays, or damage would become absence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use ledger::protocol::Span;
use ledger::{Entry, Extent, Key, LedgerId};
use probe::Bug;
use rangemap::RangeSet;

use super::chunk::{Share, read_header};
use super::file::{File, own_name};
use super::groups::{Groups, View, split};
use super::shared::{Archive, lock};
use super::slice::{Run, Slice, raise};
use crate::error::{DiskResult, WriteError, fitted};
use crate::{Access, Disk, Result};

/// What has been read from the sources, and not written yet.
#[derive(Default)]
struct Gathered {
    generations: BTreeMap<Key, (Vec<Entry>, BTreeMap<LedgerId, Extent>)>,
    bytes: u64,
}

/// What is dead in a chunk, and how much is not.
struct Holes {
    dead: RangeSet<u64>,
    live_bytes: u64,
}

impl Archive {
    /// Copies what is live in these chunks to a new one, and removes them.
    pub(super) fn rewrite(&self, disk: &dyn Disk, sources: &[u64], access: Access) -> Result<(), WriteError> {
        let mut gathered = Gathered::default();
        for &source in sources {
            let live_bytes =
                lock(&self.groups).chunk_mut(source).expect("only tidying removes chunks").live_bytes;
            let pulls = lock(&self.groups).pulls;
            if !self
                .gather(disk, source, &mut gathered, |gathered| self.put(disk, sources, gathered, access))?
                && !probe::planted(Bug::RewriteDropsDamage)
            {
                probe::reached("store: a damaged chunk is not rewritten");
                let mut groups = lock(&self.groups);
                let may_be_mended = groups.pulls != pulls;
                let chunk = groups.chunk_mut(source).expect("only tidying removes chunks");
                // What could not be read may have died or been mended meanwhile, and then nothing would free the chunk again.
                chunk.is_stuck = chunk.live_bytes == live_bytes && !may_be_mended;
                return Ok(());
            }
        }
        let names: Vec<_> = sources.iter().map(|&source| self.name_of(source)).collect();
        let remove = |name: &String| disk.remove(name).or_fatal(name);
        if probe::planted(Bug::SourcesRemovedFirst) {
            names.iter().try_for_each(remove)?;
        }
        self.put(disk, sources, gathered, access)?;
        for (&source, name) in sources.iter().zip(&names) {
            let length = lock(&self.groups).remove_chunk(source);
            self.counters.stored_bytes.fetch_sub(length, Relaxed);
            remove(name)?;
        }
        Ok(())
    }

    /// Adds what is live in a chunk to `gathered`, and hands that to `put` whenever it has grown to a chunk's size.
    /// Returns whether all of it could be read.
    fn gather(
        &self,
        disk: &dyn Disk,
        source: u64,
        gathered: &mut Gathered,
        put: impl Fn(Gathered) -> Result<(), WriteError>,
    ) -> Result<bool, WriteError> {
        for view in self.views_in(source) {
            let slice = self.slice(disk, &view)?;
            if slice.is_incomplete {
                return Ok(false);
            }
            raise(&mut gathered.generations.entry(view.key).or_default().1, &slice.confirmed_ends);
            let mut runs: Vec<_> =
                view.live_runs(&slice).filter(|run| run.chunk == split(source).1).collect();
            runs.sort_unstable_by_key(|run| run.offset);
            let piece_of = |offset| offset / self.settings.piece_bytes;
            for neighbours in runs.chunk_by(|first, second| piece_of(first.offset) == piece_of(second.offset))
            {
                if gathered.bytes >= self.settings.buffer_bytes {
                    put(std::mem::take(gathered))?;
                }
                let bytes: u64 = neighbours.iter().map(|run| u64::from(run.bytes)).sum();
                gathered.bytes += bytes;
                let (entries, _) = gathered.generations.entry(view.key).or_default();
                // A copy, or each entry would keep the dead bytes that were read with it in memory.
                let mut copies = BytesMut::with_capacity(bytes.min(2 * self.settings.piece_bytes) as usize);
                let start = entries.len();
                let keep = |mut entry: Entry| {
                    copies.extend_from_slice(&entry.payload.bytes);
                    entry.payload.bytes = copies.split().freeze();
                    entries.push(entry);
                };
                if !self.read_runs(disk, &view, neighbours.to_vec(), Access::Background, keep) {
                    let Some(mended) = self.read_mended(disk, view.key, neighbours, &entries[start..])?
                    else {
                        return Ok(false);
                    };
                    probe::reached("store: a rewrite replaces damage that repair has mended");
                    entries.extend(mended);
                }
            }
        }
        Ok(true)
    }

    /// The entries of these runs that are not among the `intact` ones, if the node has other copies of them all.
    fn read_mended(
        &self,
        disk: &dyn Disk,
        key: Key,
        runs: &[&Run],
        intact: &[Entry],
    ) -> Result<Option<Vec<Entry>>> {
        let intact: BTreeSet<_> = intact.iter().map(|entry| (entry.ledger, entry.id)).collect();
        let mut mended = Vec::new();
        for run in runs {
            let (ledger, mut ids) = (run.ledger, run.ids());
            while let Some(first) = ids.find(|&id| !intact.contains(&(ledger, id))) {
                let span = Span {
                    generation: key.generation,
                    ledger,
                    entries: first..ids.end,
                    bytes_max: run.bytes,
                };
                let payloads = self.read(disk, key, &span, Access::Background)?;
                if payloads.is_empty() {
                    return Ok(None);
                }
                ids.start = first + payloads.len() as u64;
                mended.extend((first..).zip(payloads).map(|(id, payload)| Entry { ledger, id, payload }));
            }
        }
        Ok(Some(mended))
    }

    fn put(
        &self,
        disk: &dyn Disk,
        sources: &[u64],
        gathered: Gathered,
        access: Access,
    ) -> Result<(), WriteError> {
        if gathered.bytes == 0 {
            return Ok(());
        }
        probe::reached("store: chunks rewritten");
        let contents = gathered.generations.iter().map(|(&key, (entries, confirmed_ends))| {
            (
                key,
                Share {
                    entries: entries.iter().map(Entry::to_ref).collect(),
                    confirmed_ends: confirmed_ends.clone(),
                },
            )
        });
        // What has died meanwhile must not come back to life in the new chunk.
        let admit = |groups: &mut Groups, key, slice: &mut Slice| {
            let parts = sources.iter().map(|&source| split(source)).filter_map(|(group, place)| {
                groups.groups[&group].parts.get(&key).filter(|part| part.is_in(place))
            });
            slice.runs.retain(|run| parts.clone().any(|part| part.keeps(run.ledger)));
        };
        self.add(disk, contents.collect(), None, &|_| access, admit)
    }

    /// Gives the blocks of some chunks' dead runs back where they lie. They are of one group, whose index is written first, so
    /// that no later start takes the holes for damage. Only if there is no room for that does it follow them.
    pub(super) fn hollow_out(&self, disk: &dyn Disk, chunks: &[u64]) -> Result<()> {
        let group = split(chunks[0]).0;
        let holes: Vec<_> =
            chunks.iter().map(|&number| self.holes_for(disk, number)).collect::<Result<_>>()?;
        let mut groups = lock(&self.groups);
        if groups.has_draft_in(group) {
            return Ok(());
        }
        let is_shared = groups.groups[&group].owner.is_none();
        if is_shared {
            groups.close(group);
        }
        let may_be_indexed = is_shared && groups.may_be_indexed(group);
        drop(groups);
        if may_be_indexed {
            fitted(self.write_index(disk, group))?;
        }
        for (&number, Holes { dead, live_bytes }) in chunks.iter().zip(holes) {
            probe::reached("store: a chunk is hollowed out");
            let name = self.name_of(number);
            for bytes in dead {
                disk.discard(&name, bytes).or_fatal(&name)?;
            }
            lock(&self.groups).chunk_mut(number).expect("only tidying removes chunks").hollowed_at =
                Some(live_bytes);
        }
        Ok(())
    }

    fn holes_for(&self, disk: &dyn Disk, number: u64) -> Result<Holes> {
        let chunk = lock(&self.groups).chunk_mut(number).expect("only tidying removes chunks").clone();
        let views = self.views_in(number);
        let owner = lock(&self.groups).groups[&split(number).0].owner;
        let header = match &views[..] {
            [view] if owner.is_some() => vec![(view.key, Slice::clone(&*self.slice(disk, view)?))],
            _ => read_header(disk, self.cluster, number, chunk.length)?.unwrap_or_default().0,
        };
        // Small runs free a block only together with their neighbours.
        let mut dead = RangeSet::new();
        for (key, slice) in &header {
            let view = views.binary_search_by_key(key, |view| view.key).ok().map(|index| &views[index]);
            for run in slice.runs.iter().filter(|run| !view.is_some_and(|view| view.part.is_live(run))) {
                let bytes = chunk.start.saturating_add(run.offset)..chunk.start.saturating_add(run.end());
                dead.extend((!bytes.is_empty() && bytes.end <= chunk.length).then_some(bytes));
            }
        }
        Ok(Holes { dead, live_bytes: chunk.live_bytes })
    }

    /// The parts that have anything in this chunk, by generation.
    fn views_in(&self, chunk: u64) -> Vec<View> {
        let (number, place) = split(chunk);
        let groups = lock(&self.groups);
        let group = &groups.groups[&number];
        let parts = group.parts.iter().filter(|(_, part)| part.is_in(place));
        parts.filter_map(|(&key, _)| group.view(number, key)).collect()
    }

    fn name_of(&self, chunk: u64) -> String {
        let owner = lock(&self.groups).groups[&split(chunk).0].owner;
        owner.map_or_else(|| File::Chunk(chunk).name(), own_name)
    }
}
