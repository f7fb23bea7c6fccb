//! The entries on disk, once they have left the journal: large, sorted files that never change, called *chunks*.
//!
//! All generations share the chunks. Up to 64 consecutive chunks make a *group*, which gets an *index* when it is
//! complete. The directory is the only list of files. A start reads the header of each index, and of each chunk that
//! has none yet.
//!
//! Jobs on several threads share the archive, and no lock is held across a transfer. Any of them may add a chunk. Only
//! [tidying](tidy), of which one step runs at a time, writes indexes and removes files.

mod binding;
mod cache;
mod chunk;
mod file;
mod gather;
#[cfg(test)]
mod golden;
mod groups;
mod index;
mod kept;
mod own_file;
mod reach;
mod read;
mod rewrite;
mod scan;
mod shared;
mod slice;
mod survey;
mod tidy;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use ledger::ClusterId;

use self::cache::{IndexCache, Pieces};
pub(crate) use self::chunk::Contents;
use self::file::{DRAFT_SUFFIX, File};
use self::groups::{FIRST_SHARED_GROUP, Groups, join, split};
pub(crate) use self::own_file::check_format;
pub(crate) use self::shared::Archive;
use self::shared::{Counters, lock};
pub(crate) use self::survey::RangeSets;
pub(crate) use self::tidy::Tidy;
use crate::error::{DIRECTORY, DiskResult};
use crate::{Disk, Key, Result, Settings, Stats};

impl Archive {
    /// Takes stock of the directory's `listing`. It changes nothing, and fails if another build's files are there.
    pub fn load(
        disk: &dyn Disk,
        cluster: ClusterId,
        settings: Settings,
        listing: &[(String, u64)],
    ) -> Result<Self> {
        let mut groups = Groups::default();
        groups.next_chunk = join(FIRST_SHARED_GROUP, 0);
        let mut litter = own_file::take_stock(&mut groups, listing);
        let names = listing.iter().map(|(name, _)| name);
        litter.extend(
            names.filter(|name| name.strip_suffix(DRAFT_SUFFIX).and_then(File::parse).is_some()).cloned(),
        );

        let lengths: BTreeMap<_, _> =
            listing.iter().filter_map(|(name, length)| Some((File::parse(name)?, *length))).collect();
        let group_of = |file: &File| match *file {
            File::Index(group) => group,
            File::Chunk(number) => split(number).0,
        };
        for &group in lengths.keys().map(group_of).collect::<BTreeSet<_>>().range(FIRST_SHARED_GROUP..) {
            let is_indexed = index::load(disk, cluster, &mut groups, group, &lengths)?;
            for (&file, &length) in
                lengths.range(File::Chunk(join(group, 0))..File::Chunk(join(group + 1, 0)))
            {
                let File::Chunk(number) = file else { continue };
                groups.next_chunk = number + 1;
                if !is_indexed {
                    chunk::load(disk, cluster, &mut groups, number, length)?;
                }
            }
            if lengths.contains_key(&File::Index(group)) {
                groups.next_chunk = join(group + 1, 0);
            }
            if !is_indexed || groups.groups[&group].chunks.is_empty() {
                groups.unindexed.insert(group);
            }
        }
        groups.unindexed.remove(&split(groups.next_chunk).0);
        groups.unreviewed = groups.generations.keys().map(|&key| (key, Vec::new())).collect();
        groups.may_be_wasteful = !groups.groups.is_empty();
        Ok(Self {
            cluster,
            settings,
            counters: Counters { stored_bytes: groups.recount_stored_bytes().into(), ..Counters::default() },
            groups: groups.into(),
            cache: IndexCache::new(settings.index_cache_bytes).into(),
            pieces: Pieces::new(&settings),
            damaged: Mutex::default(),
            litter,
        })
    }

    /// Removes what a crash left half done, and makes the names of the rest durable.
    pub fn recover(&mut self, disk: &dyn Disk) -> Result<()> {
        for name in std::mem::take(&mut self.litter) {
            disk.remove(&name).or_fatal(&name)?;
        }
        disk.sync_directory().or_fatal(DIRECTORY)
    }

    /// How many chunks could not be read at the start. They may have held entries of any generation.
    pub fn unreadable(&self) -> u64 {
        lock(&self.groups).unreadable.len() as u64
    }

    pub fn keys(&self) -> Vec<Key> {
        lock(&self.groups).generations.keys().copied().collect()
    }

    pub fn take_damaged(&self) -> Vec<Key> {
        std::mem::take(&mut *lock(&self.damaged)).into_iter().collect()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.counters.stored_bytes.load(Relaxed)
    }

    pub fn report(&self, stats: &mut Stats) {
        stats.generations = lock(&self.groups).generations.len() as u64;
        stats.stored_bytes += self.stored_bytes();
        stats.dead_bytes = self.counters.dead_bytes.load(Relaxed);
        stats.bytes_read_from_disk = self.counters.bytes_read.load(Relaxed);
        stats.chunks_written = self.counters.chunks_written.load(Relaxed);
        stats.damaged_runs += self.counters.damaged_runs.load(Relaxed);
    }

    pub fn check_invariants(&self) {
        let mut groups = lock(&self.groups);
        // A long simulation has thousands of groups, and would spend all its time counting them.
        if groups.groups.len() <= 16 {
            assert_eq!(self.stored_bytes(), groups.recount_stored_bytes());
        }
        groups.check_invariants();
        lock(&self.cache).check_invariants();
    }
}
