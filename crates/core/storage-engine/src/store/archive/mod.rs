//! The generations on disk: for each, a file of chunks and an index file.
//!
//! Files only grow, are replaced whole, or are removed; on a full disk, dead runs become holes.
//! The directory is the only list of them, and
//! nothing is read at the start. Memory holds a few numbers for each generation, and a bounded cache.
//!
//! Jobs on several threads share the archive. A file's lock is never held across a sync or a background
//! transfer, except to replace or remove the file, and the other locks never across any transfer.

mod cache;
mod chunk;
mod index;
mod read;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use formats::DATA_DIRECTORY;
use ledger::{ClusterId, EntryId};

use self::cache::IndexCache;
use self::chunk::Binding;
pub(crate) use self::chunk::Chunk;
use self::index::{Index, Source};
pub(crate) use self::read::{SpanRead, Tail};
pub(crate) use self::upkeep::RangeSets;
use crate::disk::salvage;
use crate::error::{DIRECTORY, DiskResult, WriteError, fitted};
use crate::{Access, Disk, Fatal, Key, Result, Settings, Stats};

#[derive(Debug)]
pub(crate) struct Archive {
    cluster: ClusterId,
    settings: Settings,
    files: Mutex<BTreeMap<Key, Arc<File>>>,
    cache: Mutex<IndexCache>,
    counters: Counters,
    /// Damage that reconciling has not been told of.
    damaged: Mutex<BTreeSet<Key>>,
}

#[derive(Debug, Default)]
struct Counters {
    /// How many files this process has created.
    names: AtomicU64,
    /// How many of them a sync of the directory has covered.
    names_synced: AtomicU64,
    stored_bytes: AtomicU64,
    bytes_read: AtomicU64,
    chunks_written: AtomicU64,
    syncs: AtomicU64,
    damaged_runs: AtomicU64,
}

#[derive(Debug)]
struct File {
    key: Key,
    name: String,
    binding: Binding,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    length: u64,
    synced_length: u64,
    /// Where the next chunk goes. After a start it is unknown until the file has been indexed.
    end: Option<u64>,
    index_length: u64,
    /// Headers that go to the index file after the next sync.
    unindexed: Vec<u8>,
    /// The runs known to be damaged, by offset, with the entries that are intact in each.
    damaged: BTreeMap<u64, Vec<Range<EntryId>>>,
    /// The value of [`Counters::names`] that covers this file's name.
    name_number: u64,
    /// An earlier process wrote it, so a crash may have torn the chunks that were not synced.
    is_inherited: bool,
    is_removed: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl File {
    fn new(cluster: ClusterId, key: Key, state: State) -> Arc<Self> {
        let binding = Binding::new(cluster, key);
        Arc::new(Self { key, name: format!("{key}.data"), binding, state: state.into() })
    }

    fn index_name(&self) -> String {
        format!("{}.index", self.key)
    }
}

/// Fails if this is a generation's file, and its name or its first chunk is of another version.
pub(crate) fn check_format(disk: &dyn Disk, cluster: ClusterId, name: &str, length: u64) -> Result<()> {
    let Some(stem) = name.strip_suffix(".data").filter(|stem| stem.starts_with("shard-")) else {
        return Ok(());
    };
    let outcome = match Key::parse(stem) {
        Some(key) => {
            let source = Source { disk, name, length, binding: Binding::new(cluster, key) };
            Index::default().header_at(&source, 0).map(drop)
        }
        // Version 1 had no tenure after the generation's number.
        None if !stem.contains('.') => DATA_DIRECTORY.check(1u8),
        None => Err(DATA_DIRECTORY.undecodable("the file's name is not understood")),
    };
    outcome.map_err(Fatal::unreadable(name))
}

impl Archive {
    /// Takes stock of the directory's `listing`, and removes what a crash left half done.
    pub fn open(
        disk: &dyn Disk,
        cluster: ClusterId,
        settings: Settings,
        listing: &[(String, u64)],
    ) -> Result<Self> {
        let of_kind = |suffix: &'static str| {
            listing.iter().filter_map(move |(name, length)| {
                Some((Key::parse(name.strip_suffix(suffix)?)?, name, *length))
            })
        };
        let counters = Counters::default();
        let mut files = BTreeMap::new();
        for (key, _, length) in of_kind(".data") {
            counters.stored_bytes.fetch_add(length, Relaxed);
            let state = State { length, is_inherited: true, ..State::default() };
            files.insert(key, File::new(cluster, key, state));
        }
        for (key, name, length) in of_kind(".index") {
            match files.get(&key) {
                Some(file) => {
                    counters.stored_bytes.fetch_add(length, Relaxed);
                    lock(&file.state).index_length = length;
                }
                None => disk.remove(name).or_fatal(name)?,
            }
        }
        for (_, name, _) in of_kind(".new") {
            disk.remove(name).or_fatal(name)?;
        }
        disk.sync_directory().or_fatal(DIRECTORY)?;
        let cache = IndexCache::new(settings.index_cache_bytes).into();
        Ok(Self { cluster, settings, files: files.into(), cache, counters, damaged: Mutex::default() })
    }

    pub fn holds(&self, key: Key) -> bool {
        lock(&self.files).contains_key(&key)
    }

    pub fn has_locked_file(&self) -> bool {
        lock(&self.files).values().any(|file| file.state.try_lock().is_err())
    }

    pub fn take_damaged(&self) -> Vec<Key> {
        std::mem::take(&mut *lock(&self.damaged)).into_iter().collect()
    }

    pub fn keys(&self) -> Vec<Key> {
        lock(&self.files).keys().copied().collect()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.counters.stored_bytes.load(Relaxed)
    }

    pub fn report(&self, stats: &mut Stats) {
        stats.generations = lock(&self.files).len() as u64;
        stats.stored_bytes += self.stored_bytes();
        stats.bytes_read_from_disk = self.counters.bytes_read.load(Relaxed);
        stats.chunks_written = self.counters.chunks_written.load(Relaxed);
        stats.generation_syncs = self.counters.syncs.load(Relaxed);
        stats.damaged_runs = self.counters.damaged_runs.load(Relaxed);
    }

    /// Panics if the total of the files' sizes, or of the cached indexes', has drifted.
    pub fn check_invariants(&self) {
        let mut stored_bytes = 0;
        for file in lock(&self.files).values() {
            let state = lock(&file.state);
            assert!(state.synced_length <= state.length);
            stored_bytes += state.length + state.index_length;
        }
        assert_eq!(self.stored_bytes(), stored_bytes);
        lock(&self.cache).check_invariants();
    }

    /// Makes the chunk readable, but not yet durable.
    pub fn append(&self, disk: &dyn Disk, key: Key, chunk: &Chunk, access: Access) -> Result<(), WriteError> {
        if chunk.arena.is_empty() && chunk.confirmed_ends.is_empty() {
            return Ok(());
        }
        let fresh = || File::new(self.cluster, key, State { end: Some(0), ..State::default() });
        let file = lock(&self.files).entry(key).or_insert_with(fresh).clone();
        let mut state = lock(&file.state);
        if state.is_removed {
            // It was removed or rewritten just now, so start again with its successor.
            drop(state);
            return self.append(disk, key, chunk, access);
        }
        let offset = match state.end {
            Some(end) => end,
            None => self.index_locked(disk, &file, &state)?.end,
        };
        state.end = Some(offset);
        let (header, bytes) = chunk.encode(file.binding, state.length, offset, self.settings.run_bytes);
        disk.write(&file.name, offset, &bytes, access).or_full(&file.name)?;

        if offset == 0 {
            state.name_number = self.counters.names.fetch_add(1, Relaxed) + 1;
        }
        self.counters.stored_bytes.fetch_add(header.end() - state.length, Relaxed);
        self.counters.chunks_written.fetch_add(1, Relaxed);
        state.length = header.end();
        state.end = Some(header.end());
        state.unindexed.extend_from_slice(&bytes[..header.length]);
        let cached = lock(&self.cache).take(key);
        if let Some(mut index) = cached {
            Arc::make_mut(&mut index).add(&header);
            lock(&self.cache).put(key, index);
        }
        Ok(())
    }

    /// Makes every chunk appended so far durable, and only then adds them to the index file.
    pub fn sync(&self, disk: &dyn Disk, key: Key) -> Result<()> {
        let Some(file) = self.file(key) else { return Ok(()) };
        let state = lock(&file.state);
        let State { length, name_number, .. } = *state;
        let headers = state.unindexed.clone();
        let is_synced = state.synced_length == length;
        drop(state);
        if !is_synced {
            match disk.sync(&file.name) {
                Err(_) if lock(&file.state).is_removed => return Ok(()),
                result => result.or_fatal(&file.name)?,
            }
            self.counters.syncs.fetch_add(1, Relaxed);
            if !probe::planted(probe::Bug::NoNameSync) {
                self.sync_name(disk, name_number)?;
            }
        }
        let mut state = lock(&file.state);
        state.synced_length = state.synced_length.max(length);
        // Another job may have indexed the same headers meanwhile.
        if headers.is_empty() || state.is_removed || !state.unindexed.starts_with(&headers) {
            return Ok(());
        }
        state.unindexed = state.unindexed.split_off(headers.len());
        self.extend_index_file(disk, &file, &mut state, &headers)
    }

    fn sync_name(&self, disk: &dyn Disk, name_number: u64) -> Result<()> {
        if self.counters.names_synced.load(Relaxed) < name_number {
            let names = self.counters.names.load(Relaxed);
            disk.sync_directory().or_fatal(DIRECTORY)?;
            self.counters.names_synced.fetch_max(names, Relaxed);
        }
        Ok(())
    }

    /// Headers that do not fit are left out, which only makes the index slower to load.
    fn extend_index_file(
        &self,
        disk: &dyn Disk,
        file: &File,
        state: &mut State,
        headers: &[u8],
    ) -> Result<()> {
        let name = file.index_name();
        if fitted(disk.write(&name, state.index_length, headers, Access::Prompt).or_full(&name))? {
            state.index_length += headers.len() as u64;
            self.counters.stored_bytes.fetch_add(headers.len() as u64, Relaxed);
        }
        Ok(())
    }

    fn file(&self, key: Key) -> Option<Arc<File>> {
        lock(&self.files).get(&key).cloned()
    }

    fn index(&self, disk: &dyn Disk, file: &File) -> Result<Arc<Index>> {
        let cached = lock(&self.cache).get(file.key);
        cached.map_or_else(|| self.index_locked(disk, file, &lock(&file.state)), Ok)
    }

    fn index_locked(&self, disk: &dyn Disk, file: &File, state: &State) -> Result<Arc<Index>> {
        if state.is_removed {
            return Ok(Arc::default());
        }
        if let Some(index) = lock(&self.cache).get(file.key) {
            return Ok(index);
        }
        let mut headers = match state.index_length {
            0 => Vec::new(),
            length => salvage(disk, &file.index_name(), 0, length as usize, Access::Prompt).0,
        };
        // This process wrote these chunks, so no crash has torn them.
        headers.extend_from_slice(&state.unindexed);
        let source = Source { disk, name: &file.name, length: state.length, binding: file.binding };
        let index = Arc::new(Index::load(&source, &headers).map_err(Fatal::unreadable(&file.name))?);
        if !index.is_incomplete {
            lock(&self.cache).put(file.key, index.clone());
        }
        Ok(index)
    }
}
