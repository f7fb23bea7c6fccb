//! What memory knows of the archive: a few numbers for each chunk, and for each generation in each group.
//!
//! A run is *live* while its generation has a part in the group, and that part keeps its ledger. Reads, surveys and
//! rewrites all go by that one rule, so a rewrite leaves out only what no survey would vouch for. A run that has
//! died does not come back before the next start. The counts of live bytes only choose what to rewrite.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use ledger::{EntryId, Key, LedgerId, Time};
use litemap::LiteMap;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::file::{File, own_name};
use super::reach::Reach;
use super::slice::{GROUP_CHUNKS, Run, Slice};

/// The groups below this one exist only in memory. Each stands for one generation's [own file](own_file).
pub(super) const FIRST_SHARED_GROUP: u64 = 100_000_000_000 / GROUP_CHUNKS;

#[derive(Debug, Default)]
pub(super) struct Groups {
    pub groups: BTreeMap<u64, Group>,
    /// For each generation, the groups in which it has a part, in order.
    pub generations: BTreeMap<Key, Vec<u64>>,
    /// For the generations that may still be fenced, if this process has written all of them.
    pub reaches: FxHashMap<Key, Reach>,
    /// No number is used twice while an index may name it.
    pub next_chunk: u64,
    /// The memory that the slices of the next chunk's group take so far.
    pub open_bytes: u64,
    /// The chunks that are being written. Tidying leaves them and their groups' indexes alone.
    pub drafts: BTreeSet<u64>,
    /// Rises whenever chunks are removed, so that a reader can tell a rewrite from a loss.
    pub removals: u64,
    /// Rises whenever repair has stored entries.
    pub pulls: u64,
    /// The numbers and lengths of the chunks whose headers could not be read at the start.
    pub unreadable: Vec<(u64, u64)>,
    /// The generations from before this start, until the reconciler says which of their ledgers are wanted. Each has the
    /// ledger and the file of its runs in which zeros were found. Those are holes, and no damage, if they were deleted.
    pub unreviewed: BTreeMap<Key, Vec<(LedgerId, String)>>,
    /// The groups whose indexes are due, because they are complete or damaged, or must go, because they are empty.
    pub unindexed: BTreeSet<u64>,
    /// Something has happened that may call for removing or rewriting chunks.
    pub may_be_wasteful: bool,
    /// The group that has changed since the invariants were checked.
    changed: Option<u64>,
}

/// The chunks that share an index. A large node has a million parts, so the maps are sorted lists.
#[derive(Debug, Default)]
pub(super) struct Group {
    /// By their places in the group.
    pub chunks: Arc<LiteMap<u8, Chunk>>,
    pub parts: LiteMap<Key, Part>,
    /// Zero until the index is written.
    pub index_bytes: u64,
    /// The generation whose own file it stands for, if it does.
    pub owner: Option<Key>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Chunk {
    /// Where its body starts.
    pub start: u64,
    pub body_bytes: u64,
    pub live_bytes: u64,
    #[serde(skip)]
    pub length: u64,
    /// The runs known to be damaged, by offset, with the entries that are intact in each.
    #[serde(skip)]
    pub damaged: BTreeMap<u64, Vec<Range<EntryId>>>,
    /// A rewrite could not read all that is live in it, and it may be the last copy. It stays until more of it dies,
    /// or repair stores entries of one of its generations.
    #[serde(skip)]
    pub is_stuck: bool,
    /// When tidying first saw it with as many live bytes as it has now.
    #[serde(skip)]
    pub unchanged_since: Option<Time>,
    /// Its live bytes when its dead runs were last made holes.
    #[serde(skip)]
    pub hollowed_at: Option<u64>,
}

/// What a group has of one generation.
#[derive(Clone, Debug)]
pub(super) struct Part {
    /// A bit for each chunk that holds some of it.
    pub chunks: u64,
    pub slice: Place,
    /// The only ledgers that are live, in order; or `None` if all are.
    pub keep: Option<Arc<Vec<LedgerId>>>,
}

#[derive(Clone, Debug)]
pub(super) enum Place {
    Memory(Arc<Slice>),
    Index { offset: u64, bytes: u32 },
    OwnFile,
}

/// A part as it was at one moment, which a job can use without the lock.
#[derive(Debug)]
pub(super) struct View {
    pub key: Key,
    pub group: u64,
    pub part: Part,
    pub chunks: Arc<LiteMap<u8, Chunk>>,
}

impl View {
    /// The name of the chunk at this place in the group.
    pub fn file_name(&self, place: u8) -> String {
        match self.part.slice {
            Place::OwnFile => own_name(self.key),
            _ => File::Chunk(join(self.group, place)).name(),
        }
    }

    pub fn live_runs<'a>(&self, slice: &'a Slice) -> impl Iterator<Item = &'a Run> {
        slice.runs.iter().filter(|run| self.part.is_live(run))
    }
}

/// A chunk's group, and its place in that group.
pub(super) fn split(number: u64) -> (u64, u8) {
    (number / GROUP_CHUNKS, (number % GROUP_CHUNKS) as u8)
}

pub(super) fn join(group: u64, place: u8) -> u64 {
    group * GROUP_CHUNKS + u64::from(place)
}

impl Part {
    pub fn is_in(&self, place: u8) -> bool {
        self.chunks >> place & 1 == 1
    }

    pub fn keeps(&self, ledger: LedgerId) -> bool {
        self.keep.as_ref().is_none_or(|keep| keep.binary_search(&ledger).is_ok())
    }

    pub fn is_live(&self, run: &Run) -> bool {
        self.is_in(run.chunk) && self.keeps(run.ledger)
    }
}

impl Group {
    pub fn view(&self, group: u64, key: Key) -> Option<View> {
        Some(View { key, group, part: self.parts.get(&key)?.clone(), chunks: self.chunks.clone() })
    }

    pub fn chunk_mut(&mut self, place: u8) -> Option<&mut Chunk> {
        Arc::make_mut(&mut self.chunks).get_mut(&place)
    }
}

impl Groups {
    pub fn views(&self, key: Key) -> Vec<View> {
        let groups = self.generations.get(&key).into_iter().flatten();
        groups.filter_map(|group| self.groups[group].view(*group, key)).collect()
    }

    /// The generation's part in the first group from this one on that has one.
    pub fn view_from(&self, key: Key, first: u64) -> Option<View> {
        let groups = self.generations.get(&key)?;
        let group = groups.get(groups.partition_point(|&group| group < first))?;
        self.groups[group].view(*group, key)
    }

    pub fn chunks(&self) -> impl Iterator<Item = (u64, &Chunk)> {
        self.groups.iter().flat_map(|(&number, group)| {
            group.chunks.iter().map(move |(&place, chunk)| (join(number, place), chunk))
        })
    }

    pub fn chunk_mut(&mut self, number: u64) -> Option<&mut Chunk> {
        let (group, place) = split(number);
        self.groups.get_mut(&group)?.chunk_mut(place)
    }

    pub fn recount_stored_bytes(&self) -> u64 {
        let indexes = self.groups.values().map(|group| group.index_bytes);
        let unreadable = self.unreadable.iter().map(|&(_, length)| length);
        self.chunks().map(|(_, chunk)| chunk.length).chain(indexes).chain(unreadable).sum()
    }

    /// Nothing in it is live until its slices are added.
    pub fn add_chunk(&mut self, number: u64, chunk: Chunk) {
        let (group, place) = split(number);
        self.changed = Some(group);
        Arc::make_mut(&mut self.groups.entry(group).or_default().chunks).insert(place, chunk);
    }

    /// Returns how many bytes are live in the chunk by now.
    pub fn add_slice(&mut self, number: u64, key: Key, new: &Slice) -> u64 {
        let (group, place) = split(number);
        let chunk = self.chunk_mut(number).expect("a chunk comes before its slices");
        chunk.live_bytes += new.runs.iter().map(|run| u64::from(run.bytes)).sum::<u64>();
        let live_bytes = chunk.live_bytes;
        let part = self.part_mut(group, key);
        let Place::Memory(slice) = &mut part.slice else { unreachable!("a group with an index is closed") };
        let slice = Arc::make_mut(slice);
        // A ledger that was given up may be stored again, and its old runs must stay dead.
        if let Some(keep) = part.keep.take() {
            slice.runs.retain(|run| keep.binary_search(&run.ledger).is_ok());
        }
        slice.merge(new);
        part.chunks |= 1 << place;
        live_bytes
    }

    /// Makes the part if need be.
    pub fn part_mut(&mut self, group: u64, key: Key) -> &mut Part {
        self.groups.entry(group).or_default().parts.entry(key).or_insert_with(|| {
            let groups = self.generations.entry(key).or_default();
            groups.insert(groups.partition_point(|&earlier| earlier < group), group);
            Part { chunks: 0, slice: Place::Memory(Arc::default()), keep: None }
        })
    }

    /// Repair has stored entries of this generation, which may be what kept a chunk from being rewritten.
    pub fn on_pulled(&mut self, key: Key) {
        self.pulls += 1;
        for number in self.generations.get(&key).into_iter().flatten() {
            let group = self.groups.get_mut(number).expect("it has the part");
            let is_in_doubt =
                |&(&place, chunk): &(&u8, &Chunk)| chunk.is_stuck && group.parts[&key].is_in(place);
            for place in Vec::from_iter(group.chunks.iter().filter(is_in_doubt).map(|(&place, _)| place)) {
                group.chunk_mut(place).expect("it has just been seen").is_stuck = false;
                self.may_be_wasteful = true;
            }
        }
    }

    /// Gives the group no more chunks, so that its index can be written.
    pub fn close(&mut self, group: u64) {
        self.unindexed.insert(group);
        if self.next_chunk <= join(group + 1, 0) {
            self.next_chunk = join(group + 1, 0);
            self.open_bytes = 0;
        }
    }

    /// Whether one of the group's chunks is still being written.
    pub fn has_draft_in(&self, group: u64) -> bool {
        self.drafts.iter().any(|&chunk| split(chunk).0 == group)
    }

    /// An index would disown a chunk that is still being written, or an unreadable one, which the next start may be able to read.
    pub fn may_be_indexed(&self, group: u64) -> bool {
        (!self.has_draft_in(group) || probe::planted(probe::Bug::IndexOvertakesChunk))
            && self.unreadable.iter().all(|&(chunk, _)| split(chunk).0 != group)
    }

    /// Lets the ledgers of one part die, but for those in `keep`. Without that, the part itself goes. `slice` is the
    /// part's, and stands in for it if it is not in memory.
    pub fn forget(&mut self, number: u64, key: Key, slice: &Slice, keep: Option<&[LedgerId]>) {
        let Some(group) = self.groups.get_mut(&number) else { return };
        let Some(part) = group.parts.get_mut(&key) else { return };
        let slice = if let Place::Memory(newest) = &part.slice { newest } else { slice };
        let is_kept = |ledger: LedgerId| keep.is_some_and(|keep| keep.binary_search(&ledger).is_ok());
        let chunks = Arc::make_mut(&mut group.chunks);
        self.changed = Some(number);
        let mut has_changed = false;
        for run in slice.runs.iter().filter(|run| part.is_live(run) && !is_kept(run.ledger)) {
            let chunk = chunks.get_mut(&run.chunk).expect("a part names only chunks that exist");
            chunk.live_bytes = chunk.live_bytes.saturating_sub(run.bytes.into());
            chunk.is_stuck = false;
            chunk.unchanged_since = None;
            has_changed = true;
        }
        self.may_be_wasteful |= has_changed || keep.is_none();
        match keep {
            Some(keep) if has_changed => {
                let kept = keep.iter().copied().filter(|&ledger| part.keeps(ledger));
                part.keep = Some(Arc::new(kept.collect()))
            }
            Some(_) => {}
            None => {
                part.chunks = 0;
                // A damaged slice does not say all that has died, but a chunk in which no part is left is surely dead.
                let used = group.parts.values().fold(0, |used, part| used | part.chunks);
                for (_, chunk) in chunks.iter_mut().filter(|(place, _)| used >> **place & 1 == 0) {
                    chunk.live_bytes = 0;
                    chunk.is_stuck = false;
                }
                self.remove_part(number, key);
            }
        }
    }

    /// Returns its length.
    pub fn remove_chunk(&mut self, number: u64) -> u64 {
        let (number, place) = split(number);
        let group = self.groups.get_mut(&number).expect("only tidying removes chunks");
        let chunk = Arc::make_mut(&mut group.chunks).remove(&place).expect("it is removed once");
        self.unindexed.extend(group.chunks.is_empty().then_some(number));
        let mut emptied = Vec::new();
        for (&key, part) in group.parts.iter_mut() {
            part.chunks &= !(1 << place);
            emptied.extend((part.chunks == 0).then_some(key));
        }
        for key in emptied {
            self.remove_part(number, key);
        }
        self.removals += 1;
        self.changed = Some(number);
        chunk.length
    }

    fn remove_part(&mut self, group: u64, key: Key) {
        self.groups.get_mut(&group).expect("it has the part").parts.remove(&key);
        let groups = self.generations.get_mut(&key).expect("it has the part");
        groups.retain(|&other| other != group);
        if groups.is_empty() {
            self.generations.remove(&key);
        }
    }

    /// Panics if the parts and the generations disagree, or a count of live bytes has drifted. It looks only at the
    /// group that has changed last, or a long simulation would spend all its time here.
    pub fn check_invariants(&mut self) {
        let Some((number, group)) = self.changed.take().and_then(|number| self.groups.get_key_value(&number))
        else {
            return;
        };
        let present = group.chunks.keys().fold(0, |set, place| set | 1 << place);
        let mut live_bytes = [0; GROUP_CHUNKS as usize];
        for (key, part) in group.parts.iter() {
            assert!(part.chunks != 0 && part.chunks & !present == 0, "a part names only chunks that exist");
            assert!(self.generations[key].binary_search(number).is_ok());
            let Place::Memory(slice) = &part.slice else { continue };
            for run in slice.runs.iter().filter(|run| part.is_live(run)) {
                live_bytes[usize::from(run.chunk)] += u64::from(run.bytes);
            }
        }
        for (&place, chunk) in group.chunks.iter().filter(|_| group.index_bytes == 0 && group.owner.is_none())
        {
            assert_eq!(chunk.live_bytes, live_bytes[usize::from(place)]);
        }
    }
}
