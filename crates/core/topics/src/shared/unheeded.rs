//! The consumers that have left before each answer to their attaches had had its grant.
//!
//! That grant may have been lost with a connection. But it may also come after the next attach, and the client then
//! drops the entry in its hand (`subscription/second_attach.rs`).

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::api::Attachment;

/// So many consumers are remembered. One that has been closed for good stays until others have pushed it out.
const REMEMBERED_MAX: usize = 4096;

/// A consumer's id within its client, its subscription's name and its own.
pub type Who<'a> = (Attachment, &'a str, &'a str);

/// How many answers each has left unheeded, by a hash of who it is.
#[derive(Debug, Default)]
pub struct Unheeded {
    recent: BTreeMap<u64, u8>,
    older: BTreeMap<u64, u8>,
}

impl Unheeded {
    pub fn note(&mut self, who: Who, answers: u8) {
        if self.recent.len() >= REMEMBERED_MAX / 2 {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(FxBuildHasher.hash_one(who), answers);
    }

    pub fn take(&mut self, who: Who) -> u8 {
        let key = FxBuildHasher.hash_one(who);
        self.recent.remove(&key).or(self.older.remove(&key)).unwrap_or(0)
    }
}
