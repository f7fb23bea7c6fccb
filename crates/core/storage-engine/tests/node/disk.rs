//! A disk that keeps only its promises: a crash keeps any part of what was not synced.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use storage_engine::{Access, Disk, Files, Job};

/// What a crash keeps or loses whole.
const SECTOR_BYTES: usize = 32;

#[derive(Clone, Default)]
struct Contents {
    written: Vec<u8>,
    synced: Vec<u8>,
    discarded: u64,
}

type Names = BTreeMap<String, usize>;

#[derive(Clone, Default)]
pub struct FaultyDisk {
    files: RefCell<Vec<Contents>>,
    names: RefCell<Names>,
    /// The directory as last synced, and after each later change.
    history: RefCell<Vec<Names>>,
    /// The power fails at the change after this many.
    pub changes_left: Cell<Option<u64>>,
    pub capacity: Cell<Option<u64>>,
    pub files_max: Cell<Option<u64>>,
    pub bytes_read: Cell<u64>,
    pub reads: Cell<u64>,
    pub bytes_written: Cell<u64>,
    /// What has been written to the [archive's files](Self::archived).
    pub bytes_archived: Cell<u64>,
    /// Any read of the start of these files fails.
    pub first_sector_is_bad: RefCell<Vec<String>>,
    /// Runs in the middle of the next read, as if on another thread.
    pub rival: Rc<RefCell<Option<Job>>>,
    /// Runs at the end of the next sync, as if on another thread, and leaves what it has done.
    pub sync_rival: Rc<RefCell<(Option<Job>, Option<storage_engine::Done>)>>,
    /// All that the disk was asked to do, in order.
    pub log: RefCell<Vec<String>>,
}

impl FaultyDisk {
    /// The disk as it may be found after a power cut.
    pub fn after_power_cut(&self, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let history = self.history.borrow();
        let names = history.get(random.random_range(0..history.len().max(1))).cloned().unwrap_or_default();
        let survive = |file: &Contents| {
            let mut bytes = file.synced.clone();
            bytes.resize(random.random_range(file.synced.len()..=file.written.len()), 0);
            let kept_share = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
            for (kept, written) in bytes.chunks_mut(SECTOR_BYTES).zip(file.written.chunks(SECTOR_BYTES)) {
                if random.random_bool(kept_share) {
                    kept.copy_from_slice(&written[..kept.len()]);
                }
            }
            Contents { written: bytes.clone(), synced: bytes, discarded: 0 }
        };
        let files: Vec<_> = self.files.borrow().iter().map(survive).collect();
        Self {
            files: files.into(),
            history: vec![names.clone()].into(),
            names: names.into(),
            ..Self::default()
        }
    }

    pub fn names(&self, part: &str) -> Vec<String> {
        self.names.borrow().keys().filter(|name| name.contains(part)).cloned().collect()
    }

    pub fn archived(&self) -> Vec<String> {
        self.names("").into_iter().filter(|name| is_archived(name)).collect()
    }

    pub fn archived_bytes(&self) -> u64 {
        self.archived().iter().map(|name| self.contents(name).len() as u64).sum()
    }

    pub fn contents(&self, name: &str) -> Vec<u8> {
        self.files.borrow()[self.names.borrow()[name]].written.clone()
    }

    /// Changes a file behind the node's back.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let file = &mut self.files.borrow_mut()[self.names.borrow()[name]];
        change(&mut file.written);
        file.synced = file.written.clone();
    }

    /// Flips a bit wherever a file whose name contains `part` holds `bytes`.
    pub fn rot(&self, part: &str, bytes: &[u8]) {
        let mut hits = 0;
        for name in self.names(part) {
            let places: Vec<_> = memchr::memmem::find_iter(&self.contents(&name), bytes).collect();
            hits += places.len();
            self.tamper(&name, |file| places.iter().for_each(|&place| file[place] ^= 1));
        }
        assert!(hits > 0, "nothing to rot");
    }

    pub fn used_bytes(&self) -> u64 {
        let files = self.files.borrow();
        self.names
            .borrow()
            .values()
            .map(|&file| files[file].written.len() as u64 - files[file].discarded)
            .sum()
    }

    fn change(&self, what: String) -> io::Result<()> {
        self.log.borrow_mut().push(what);
        match self.changes_left.get() {
            Some(0) => return Err(io::Error::other("the power has failed")),
            left => self.changes_left.set(left.map(|left| left - 1)),
        }
        Ok(())
    }

    fn change_names(&self, change: impl FnOnce(&mut Names)) {
        let mut history = self.history.borrow_mut();
        if history.is_empty() {
            history.push(Names::new());
        }
        change(&mut self.names.borrow_mut());
        history.push(self.names.borrow().clone());
    }

    fn find(&self, name: &str) -> io::Result<usize> {
        self.names.borrow().get(name).copied().ok_or(ErrorKind::NotFound.into())
    }
}

fn is_archived(name: &str) -> bool {
    !["journal", "identity", "watermarks"].iter().any(|other| name.starts_with(other))
}

impl Disk for FaultyDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let files = self.files.borrow();
        Ok(self
            .names
            .borrow()
            .iter()
            .map(|(name, &file)| (name.clone(), files[file].written.len() as u64))
            .collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize, _: Access) -> io::Result<Vec<u8>> {
        self.log.borrow_mut().push(format!("read {name}"));
        if let Some(rival) = self.rival.take() {
            rival.run(self).unwrap();
        }
        if offset < 512 && self.first_sector_is_bad.borrow().iter().any(|bad| bad == name) {
            return Err(io::Error::other("a bad sector"));
        }
        let written = &self.files.borrow()[self.find(name)?].written;
        let rest = written.get(offset as usize..).unwrap_or_default();
        let bytes = rest[..length.min(rest.len())].to_vec();
        self.reads.set(self.reads.get() + 1);
        self.bytes_read.set(self.bytes_read.get() + bytes.len() as u64);
        Ok(bytes)
    }

    fn allocate(&self, name: &str, length: u64) -> io::Result<()> {
        let before = self.bytes_written.get();
        let outcome = self.write(name, 0, &vec![0; length as usize], Access::Background);
        self.bytes_written.set(before);
        outcome
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8], _: Access) -> io::Result<()> {
        self.bytes_written.set(self.bytes_written.get() + bytes.len() as u64);
        self.change(format!("write {name}"))?;
        self.bytes_archived.update(|total| total + if is_archived(name) { bytes.len() as u64 } else { 0 });
        if self.find(name).is_err() {
            self.files.borrow_mut().push(Contents::default());
            self.change_names(|names| _ = names.insert(name.into(), self.files.borrow().len() - 1));
        }
        let room = self.free_bytes()? as usize;
        let written = &mut self.files.borrow_mut()[self.find(name)?].written;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        written.resize(end.clamp(written.len(), written.len() + room), 0);
        let fitting = end.min(written.len()).saturating_sub(start);
        if fitting > 0 {
            written[start..start + fitting].copy_from_slice(&bytes[..fitting]);
        }
        if fitting < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.change(format!("sync {name}"))?;
        {
            let file = &mut self.files.borrow_mut()[self.find(name)?];
            file.synced = file.written.clone();
        }
        let rival = self.sync_rival.borrow_mut().0.take();
        if let Some(rival) = rival {
            self.sync_rival.borrow_mut().1 = Some(rival.run(self).unwrap());
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(format!("rename {from} to {to}"))?;
        let file = self.find(from)?;
        self.change_names(|names| {
            names.remove(from);
            names.insert(to.into(), file);
        });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(format!("remove {name}"))?;
        self.change_names(|names| _ = names.remove(name));
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.change("sync the directory".into())?;
        *self.history.borrow_mut() = vec![self.names.borrow().clone()];
        Ok(())
    }

    fn inodes(&self) -> io::Result<Option<Files>> {
        let used = self.names.borrow().len() as u64;
        Ok(self.files_max.get().map(|total| Files { free: total.saturating_sub(used), total }))
    }

    fn discard(&self, name: &str, bytes: Range<u64>) -> io::Result<()> {
        self.change(format!("discard {name}"))?;
        self.tamper(name, |file| file[bytes.start as usize..bytes.end as usize].fill(0));
        self.files.borrow_mut()[self.find(name)?].discarded += bytes.end - bytes.start;
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.capacity.get().map_or(1 << 40, |capacity| capacity.saturating_sub(self.used_bytes())))
    }
}
