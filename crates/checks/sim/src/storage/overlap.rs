//! Letting a node's jobs overlap, as they do on its real threads.
//!
//! Before and after each of a job's disk calls, another job that is under way may run from start to end, and may be
//! overlapped in its turn.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

use storage_engine::{Access, Disk, Done, Job, Result};

use crate::dice::Dice;

/// Runs `job`, and takes from `others` those that overlap it. Returns what each has done, in the order of their ends.
pub fn run(job: Job, others: &mut BTreeMap<u64, Job>, disk: &dyn Disk, dice: &mut Dice) -> Vec<Result<Done>> {
    let chance = dice.pick(&[0.0, 0.0, 0.2, 0.6]);
    let overlap =
        Overlap { disk, chance, others: others.into(), dice: dice.into(), outcomes: RefCell::default() };
    overlap.run(job);
    overlap.outcomes.into_inner()
}

struct Overlap<'a> {
    disk: &'a dyn Disk,
    chance: f64,
    others: RefCell<&'a mut BTreeMap<u64, Job>>,
    dice: RefCell<&'a mut Dice>,
    outcomes: RefCell<Vec<Result<Done>>>,
}

impl Overlap<'_> {
    fn run(&self, job: Job) {
        let outcome = job.run(self);
        self.outcomes.borrow_mut().push(outcome);
    }

    fn around<T>(&self, call: impl FnOnce(&dyn Disk) -> T) -> T {
        self.let_another_run();
        let outcome = call(self.disk);
        self.let_another_run();
        outcome
    }

    fn let_another_run(&self) {
        if let Some(job) = self.pick() {
            probe::reached("storage: two jobs overlap");
            self.run(job);
        }
    }

    fn pick(&self) -> Option<Job> {
        let (mut others, mut dice) = (self.others.borrow_mut(), self.dice.borrow_mut());
        if others.is_empty() || !dice.chance(self.chance) {
            return None;
        }
        let (&number, _) = dice.pick_from(others.iter())?;
        others.remove(&number)
    }
}

impl Disk for Overlap<'_> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.around(|disk| disk.list())
    }

    fn read(&self, name: &str, offset: u64, length: usize, access: Access) -> io::Result<Vec<u8>> {
        self.around(|disk| disk.read(name, offset, length, access))
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8], access: Access) -> io::Result<()> {
        self.around(|disk| disk.write(name, offset, bytes, access))
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.around(|disk| disk.sync(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.around(|disk| disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.around(|disk| disk.remove(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.around(|disk| disk.sync_directory())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.around(|disk| disk.free_bytes())
    }
}
