//! The consumers that have left before each answer to their attaches had had its grant.
//!
//! - Client: Go, up to 0.21.
//! - Later releases: dropped. From 0.22 an obsolete answer has no grant.
//! - Timers: none.
//! - Bug: `journal/bugs/go-acted-late-on-its-first-answer.md`.
//!
//! That grant may have been lost with a connection. But it may also come after the next attach, and the client then
//! drops the entry in its hand (`second_attach.rs`).

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::api::{Address, Attachment};

/// So many consumers are remembered. One that has been closed for good stays until others have pushed it out.
const REMEMBERED_MAX: usize = 4096;

/// A consumer's id within its client, its subscription's name and its own.
pub type Who<'a> = (Attachment, &'a str, &'a str);

/// How many answers each has left unheeded.
#[derive(Debug, Default)]
pub struct UnheededAnswers {
    recent: Notes,
    older: Notes,
}

#[derive(Debug, Default)]
struct Notes {
    /// By a hash of who it is.
    answers: BTreeMap<u64, u8>,
    /// That hash, by the address that it has left.
    leavers: BTreeMap<Address, u64>,
}

impl UnheededAnswers {
    pub fn note(&mut self, address: Address, who: Who, answers: u8) {
        if self.recent.answers.len().max(self.recent.leavers.len()) >= REMEMBERED_MAX / 2 {
            self.older = std::mem::take(&mut self.recent);
        }
        let key = FxBuildHasher.hash_one(who);
        self.recent.answers.insert(key, answers);
        self.recent.leavers.insert(address, key);
    }

    /// Counts a grant that has crossed its consumer's eviction, as when that seeks at once.
    pub fn on_stray_grant(&mut self, address: Address) {
        let mut notes = [&mut self.recent, &mut self.older].into_iter();
        if let Some(answers) = notes.find_map(|it| it.answers.get_mut(it.leavers.get(&address)?)) {
            *answers = answers.saturating_sub(1);
        }
    }

    pub fn take(&mut self, who: Who) -> u8 {
        let key = FxBuildHasher.hash_one(who);
        self.recent.answers.remove(&key).or(self.older.answers.remove(&key)).unwrap_or(0)
    }
}
