//! A disk in memory that keeps the contract of [`store::Disk`] and nothing more.
//!
//! When the power fails, each sector of each unsynced write, and each unsynced change to the
//! directory, is kept or lost on its own.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use store::Access;

use crate::dice::Dice;

const CAPACITY: usize = 1 << 30;

type FileId = usize;

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    unsynced: Vec<Write>,
    /// Reading any of this fails, until it is overwritten.
    unreadable: Range<usize>,
}

#[derive(Clone)]
struct Write {
    offset: usize,
    bytes: Bytes,
    overwritten: Vec<u8>,
    length_before: usize,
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
    /// After this many more writes and syncs they all fail: the node is dying in the middle of a job.
    fuse: Option<u32>,
    newly_synced: Vec<Bytes>,
}

#[derive(Default)]
pub struct Disk(RefCell<Platter>);

impl Disk {
    pub fn platter(&self) -> RefMut<'_, Platter> {
        self.0.borrow_mut()
    }
}

impl File {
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
            let (kept, sector) = (dice.pick(&[0.0, 0.0, 0.5, 0.8, 1.0]), dice.pick(&[32, 512]));
            probe::reached(if kept == 0.0 { "fault: unsynced write dropped" } else { "fault: write torn" });
            for (index, piece) in write.bytes.chunks(sector).enumerate() {
                if dice.chance(kept) {
                    self.put(write.offset + index * sector, piece);
                }
            }
        }
        let left_of =
            |write: &Write| self.bytes.iter().skip(write.offset).take(write.bytes.len()).copied().collect();
        unsynced.iter().map(left_of).collect()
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

    /// Harms bytes that are in use. Whole files suffer only while no process has them open.
    pub fn corrupt(&mut self, dice: &mut Dice, is_in_use: bool) {
        // The newest entries matter most, and they lie at the end of the newest file of entries.
        let newest = self.names.iter().filter(|(name, _)| name.ends_with(".data")).max_by_key(|&(_, id)| id);
        let newest = newest.filter(|_| dice.chance(0.5)).map(|(name, &id)| (name.clone(), id));
        let Some((name, id)) = newest.or_else(|| dice.pick_from(self.names.clone())) else { return };
        let file = &mut self.files[id];
        let Some(last) = file.bytes.iter().rposition(|&byte| byte != 0) else { return };
        let start = if dice.chance(0.5) {
            dice.within(0..=last)
        } else {
            last + 1 - dice.scale(1..=last as u64 + 1) as usize
        };
        let start = start + file.bytes[start..].iter().take_while(|&&byte| byte == 0).count();
        let range = start..file.bytes.len().min(start + dice.scale(1..=4096) as usize);
        match dice.index(if is_in_use { 4 } else { 6 }) {
            0 => file.bytes[start] ^= 1 << dice.index(8),
            1 => file.bytes[range].fill(0),
            2 => file.put(start, &dice.bytes(range.len())),
            3 => file.unreadable = range,
            4 => file.bytes.truncate(start),
            _ => drop((self.names.remove(&name), self.synced_names.remove(&name))),
        }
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

impl store::Disk for Disk {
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
        if start.max(file.unreadable.start) < end.min(file.unreadable.end) {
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
        if !fitting.is_empty() {
            let file = &mut platter.files[id];
            let end = offset + fitting.len();
            let overwritten = file.bytes[offset.min(length_before)..end.min(length_before)].to_vec();
            file.put(offset, fitting);
            file.unsynced.push(Write {
                offset,
                bytes: Bytes::copy_from_slice(fitting),
                overwritten,
                length_before,
            });
            if offset <= file.unreadable.start && file.unreadable.end <= end {
                file.unreadable = 0..0;
            }
        }
        if fitting.len() < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let mut platter = self.platter();
        platter.burn_fuse()?;
        let id = platter.id_of(name)?;
        let writes = std::mem::take(&mut platter.files[id].unsynced);
        platter.newly_synced.extend(writes.into_iter().map(|write| write.bytes));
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
