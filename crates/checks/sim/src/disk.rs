//! A disk in memory that keeps the contract of [`storage_engine::Disk`] and nothing more.
//!
//! When the power fails, each sector of each unsynced write, and each unsynced change to the
//! directory, is kept or lost on its own.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use storage_engine::Access;

use crate::dice::Dice;

const SECTOR_BYTES: usize = 512;
const CAPACITY: usize = 1 << 30;

type FileId = usize;

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    unsynced: Vec<Write>,
    /// Reading any of these fails. A write remaps the sector, and the rest of it is then zeros.
    bad_sectors: BTreeSet<usize>,
}

#[derive(Clone)]
struct Write {
    offset: usize,
    bytes: Bytes,
    overwritten: Vec<u8>,
    length_before: usize,
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    FlipBit,
    Zero,
    Garble,
    BadSector,
    Truncate,
    Delete,
}

#[derive(Clone)]
struct Relink {
    unlink: Option<String>,
    link: Option<(String, FileId)>,
}

#[derive(Clone, Default)]
pub struct Platter {
    files: Vec<File>,
    names: BTreeMap<String, FileId>,
    synced_names: BTreeMap<String, FileId>,
    unsynced_names: Vec<Relink>,
    /// Space that something else has taken.
    ballast: usize,
    /// What has been written since this was last taken.
    pub written_bytes: u64,
    /// After this many more writes and syncs they all fail: the node is dying in the middle of a job.
    fuse: Option<u32>,
    newly_synced: Vec<Bytes>,
    is_damaged: bool,
}

#[derive(Default)]
pub struct Disk(RefCell<Platter>);

impl Disk {
    pub fn platter(&self) -> RefMut<'_, Platter> {
        self.0.borrow_mut()
    }
}

fn sectors(bytes: Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES) }
}

/// Joins each write to the one before it if it starts where that ends, since an entry may lie across the two.
fn stretches(writes: impl Iterator<Item = (usize, Bytes)>) -> Vec<Bytes> {
    let writes: Vec<_> = writes.collect();
    let adjoining = writes.chunk_by(|(offset, bytes), (next, _)| offset + bytes.len() == *next);
    let join = |writes: &[(usize, Bytes)]| match writes {
        [(_, bytes)] => bytes.clone(),
        _ => writes.iter().map(|(_, bytes)| &bytes[..]).collect::<Vec<_>>().concat().into(),
    };
    adjoining.map(join).collect()
}

impl File {
    fn remap(&mut self, bytes: Range<usize>) {
        for sector in sectors(bytes).filter(|sector| self.bad_sectors.remove(sector)) {
            self.bytes.iter_mut().skip(sector * SECTOR_BYTES).take(SECTOR_BYTES).for_each(|byte| *byte = 0);
        }
    }
    fn put(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        if self.bytes.len() < end {
            self.bytes.resize(end, 0);
        }
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    /// Returns what is left of the unsynced writes, which is now as durable as the rest.
    fn lose_power(&mut self, dice: &mut Dice) -> Vec<Bytes> {
        let unsynced = std::mem::take(&mut self.unsynced);
        for write in unsynced.iter().rev() {
            self.put(write.offset, &write.overwritten);
            self.bytes.truncate(write.length_before);
        }
        for write in &unsynced {
            let (kept, sector) = (dice.pick(&[0.0, 0.0, 0.5, 0.8, 1.0]), dice.pick(&[32, SECTOR_BYTES]));
            probe::reached(if kept == 0.0 { "fault: unsynced write dropped" } else { "fault: write torn" });
            for (index, piece) in write.bytes.chunks(sector).enumerate() {
                if dice.chance(kept) {
                    self.put(write.offset + index * sector, piece);
                }
            }
        }
        let left_of =
            |write: &Write| self.bytes.iter().skip(write.offset).take(write.bytes.len()).copied().collect();
        stretches(unsynced.iter().map(|write| (write.offset, left_of(write))))
    }
}

impl Relink {
    fn apply(&self, names: &mut BTreeMap<String, FileId>) {
        if let Some(name) = &self.unlink {
            names.remove(name);
        }
        names.extend(self.link.clone());
    }
}

impl Platter {
    pub fn take_newly_synced(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.newly_synced)
    }

    pub fn lose_power(&mut self, dice: &mut Dice) {
        self.newly_synced.extend(self.files.iter_mut().flat_map(|file| file.lose_power(dice)));
        for relink in std::mem::take(&mut self.unsynced_names) {
            if dice.chance(0.5) {
                relink.apply(&mut self.synced_names);
            }
        }
        self.names = self.synced_names.clone();
    }

    pub fn set_fuse(&mut self, operations: Option<u32>) {
        self.fuse = operations;
    }

    pub fn has_blown(&self) -> bool {
        self.fuse == Some(0)
    }

    pub fn fill(&mut self, room: usize) {
        self.ballast += self.free().saturating_sub(room);
    }

    pub fn is_filled(&self) -> bool {
        self.ballast > 0
    }

    pub fn make_room(&mut self) {
        self.ballast = 0;
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// The damage has been dealt with, and bad sectors harm no later writes.
    pub fn remap_sectors(&mut self) {
        self.is_damaged = false;
        self.files.iter_mut().for_each(|file| file.bad_sectors.clear());
    }

    /// Harms bytes that are in use, and says how. Whole files suffer only while no process has them open.
    pub fn corrupt(&mut self, dice: &mut Dice, is_in_use: bool) -> Option<String> {
        // The newest entries matter most, and they lie in the newest chunk.
        let newest =
            self.names.iter().filter(|(name, _)| name.starts_with("chunk-")).max_by_key(|&(_, id)| id);
        let newest = newest.filter(|_| dice.chance(0.5)).map(|(name, &id)| (name.clone(), id));
        let (name, id) = newest.or_else(|| dice.pick_from(self.names.clone()))?;
        let file = &mut self.files[id];
        let used = file.bytes.iter().rposition(|&byte| byte != 0)? + 1;
        let start =
            if dice.chance(0.5) { dice.index(used) } else { used - dice.scale(1..=used as u64) as usize };
        let start = start + file.bytes[start..].iter().take_while(|&&byte| byte == 0).count();
        let range = start..file.bytes.len().min(start + dice.scale(1..=4096) as usize);
        let harms = [Harm::FlipBit, Harm::Zero, Harm::Garble, Harm::BadSector, Harm::Truncate, Harm::Delete];
        let harm = dice.pick(if is_in_use { &harms[..4] } else { &harms });
        let story = format!("{harm:?} at {range:?} of the {} bytes of {name}", file.bytes.len());
        match harm {
            Harm::FlipBit => file.bytes[start] ^= 1 << dice.index(8),
            Harm::Zero => file.bytes[range].fill(0),
            Harm::Garble => file.put(start, &dice.bytes(range.len())),
            Harm::BadSector => file.bad_sectors.extend(sectors(range)),
            Harm::Truncate => file.bytes.truncate(start),
            Harm::Delete => drop((self.names.remove(&name), self.synced_names.remove(&name))),
        }
        self.is_damaged = true;
        Some(story)
    }

    fn free(&self) -> usize {
        let used: usize = self.names.values().map(|&id| self.files[id].bytes.len()).sum();
        CAPACITY.saturating_sub(self.ballast + used)
    }

    fn burn_fuse(&mut self) -> io::Result<()> {
        self.fuse = self.fuse.map(|left| left.saturating_sub(1));
        if self.has_blown() { Err(io::Error::other("the disk has failed")) } else { Ok(()) }
    }

    fn id_of(&self, name: &str) -> io::Result<FileId> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn relink(&mut self, unlink: Option<&str>, link: Option<(&str, FileId)>) {
        let relink = Relink { unlink: unlink.map(str::to_owned), link: link.map(|(to, id)| (to.into(), id)) };
        relink.apply(&mut self.names);
        self.unsynced_names.push(relink);
    }
}

impl storage_engine::Disk for Disk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let platter = self.platter();
        Ok(platter
            .names
            .iter()
            .map(|(name, &id)| (name.clone(), platter.files[id].bytes.len() as u64))
            .collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize, _: Access) -> io::Result<Vec<u8>> {
        let platter = self.platter();
        let file = &platter.files[platter.id_of(name)?];
        let start = file.bytes.len().min(offset as usize);
        let end = file.bytes.len().min(start.saturating_add(length));
        if file.bad_sectors.range(sectors(start..end)).next().is_some() {
            return Err(io::Error::other("a sector is unreadable"));
        }
        Ok(file.bytes[start..end].to_vec())
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8], _: Access) -> io::Result<()> {
        let mut platter = self.platter();
        platter.burn_fuse()?;
        let id = platter.id_of(name).unwrap_or_else(|_| {
            let id = platter.files.len();
            platter.files.push(File::default());
            platter.relink(None, Some((name, id)));
            id
        });
        let (offset, length_before) = (offset as usize, platter.files[id].bytes.len());
        let fitting = &bytes[..bytes.len().min((length_before + platter.free()).saturating_sub(offset))];
        platter.written_bytes += fitting.len() as u64;
        if !fitting.is_empty() {
            let file = &mut platter.files[id];
            let end = offset + fitting.len();
            file.remap(offset..end);
            let overwritten = file.bytes[offset.min(length_before)..end.min(length_before)].to_vec();
            file.put(offset, fitting);
            file.unsynced.push(Write {
                offset,
                bytes: Bytes::copy_from_slice(fitting),
                overwritten,
                length_before,
            });
        }
        if fitting.len() < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let mut platter = self.platter();
        platter.burn_fuse()?;
        let id = platter.id_of(name)?;
        let writes = std::mem::take(&mut platter.files[id].unsynced);
        platter.newly_synced.extend(stretches(writes.into_iter().map(|write| (write.offset, write.bytes))));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut platter = self.platter();
        platter.burn_fuse()?;
        let id = platter.id_of(from)?;
        platter.relink(Some(from), Some((to, id)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut platter = self.platter();
        platter.burn_fuse()?;
        platter.relink(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut platter = self.platter();
        platter.burn_fuse()?;
        platter.unsynced_names.clear();
        platter.synced_names = platter.names.clone();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.platter().free() as u64)
    }
}
