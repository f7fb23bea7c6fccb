//! What the jobs that read and write the archive share.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, MutexGuard};

use ledger::ClusterId;

use super::cache::{IndexCache, Pieces};
use super::groups::Groups;
use crate::{Key, Settings};

#[derive(Debug)]
pub(crate) struct Archive {
    pub(super) cluster: ClusterId,
    pub(super) settings: Settings,
    pub(super) groups: Mutex<Groups>,
    pub(super) cache: Mutex<IndexCache>,
    pub(super) pieces: Pieces,
    /// Damage that reconciling has not been told of.
    pub(super) damaged: Mutex<BTreeSet<Key>>,
    pub(super) counters: Counters,
    /// The files that a crash left half done.
    pub(super) litter: Vec<String>,
}

#[derive(Debug, Default)]
pub(super) struct Counters {
    pub(super) stored_bytes: AtomicU64,
    /// As tidying last counted them.
    pub(super) dead_bytes: AtomicU64,
    pub(super) bytes_read: AtomicU64,
    pub(super) chunks_written: AtomicU64,
    pub(super) damaged_runs: AtomicU64,
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
