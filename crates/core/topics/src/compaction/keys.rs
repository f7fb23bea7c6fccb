//! Which message is the newest of each key, within a stretch of the log.
//!
//! A key is known by a secret hash of 128 bits, so it takes the same room however long it is, and no client can make two
//! collide. Nothing is ever listed in the order of the hashes, so a run can be replayed.

use std::collections::HashMap;

use message::{Batched, Metadata};
use rustc_hash::FxBuildHasher;
use siphasher::sip128::SipHasher13;

/// A table that grows moves all that it holds at once. So there is one for about this many keys.
const KEYS_PER_PART: usize = 7000;

type KeyHash = [u32; 4];

/// A message's key. One that stands for other bytes in Base64 is not the key that has the same text.
#[derive(Clone, Copy, Debug)]
pub struct Key<'a> {
    text: &'a [u8],
    is_base64: bool,
}

impl<'a> Key<'a> {
    /// That of a message which is in no batch.
    pub fn of(metadata: &Metadata<'a>) -> Option<Self> {
        Some(Self { text: metadata.partition_key?, is_base64: metadata.partition_key_is_base64 })
    }

    pub fn of_batched(message: &Batched<'a>) -> Option<Self> {
        Some(Self { text: message.key?, is_base64: message.is_key_base64 })
    }
}

/// The numbers of a key's messages.
#[derive(Clone, Copy, Debug)]
struct Seen {
    /// It is [`DELETED`] once the key has had a tombstone.
    first: u32,
    newest: u32,
    newest_bytes: u32,
}

const DELETED: u32 = u32::MAX;

/// The stretch's messages are numbered from zero, in order.
#[derive(Debug)]
pub struct Keys {
    hasher: SipHasher13,
    parts: Vec<HashMap<KeyHash, Seen, FxBuildHasher>>,
    len: usize,
    /// A bit for each message, which is set unless it has no key, or a later one has the same.
    is_newest: Vec<u64>,
    messages: u32,
    surviving_bytes: u64,
    /// The first message of any key that has had a tombstone.
    pub first_deleted: Option<u32>,
}

impl Keys {
    pub fn new(secret: &[u8; 16], keys_max: usize) -> Self {
        let parts = vec![HashMap::default(); keys_max.div_ceil(KEYS_PER_PART).next_power_of_two()];
        Self {
            hasher: SipHasher13::new_with_key(secret),
            parts,
            len: 0,
            is_newest: Vec::new(),
            messages: 0,
            surviving_bytes: 0,
            first_deleted: None,
        }
    }

    /// How many different keys there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// The number of the next message.
    pub fn messages(&self) -> u32 {
        self.messages
    }

    /// Counts the next message, which is stored in about so many `bytes`.
    pub fn push(&mut self, key: Option<Key>, is_tombstone: bool, bytes: u32) {
        let number = self.push_unkeyed(key.is_some(), bytes);
        let Some((part, hash)) = key.map(|key| self.hash(key)) else { return };
        let seen =
            self.parts[part].entry(hash).or_insert(Seen { first: number, newest: number, newest_bytes: 0 });
        self.surviving_bytes -= u64::from(std::mem::replace(&mut seen.newest_bytes, bytes));
        let older = std::mem::replace(&mut seen.newest, number);
        if older == number {
            self.len += 1;
        } else {
            self.is_newest[older as usize / 64] &= !(1 << (older % 64));
        }
        if is_tombstone {
            let first = std::mem::replace(&mut seen.first, DELETED);
            self.first_deleted = Some(self.first_deleted.unwrap_or(first).min(first));
        }
    }

    /// Counts something that nothing replaces, and returns its number.
    pub fn push_unkeyed(&mut self, survives: bool, bytes: u32) -> u32 {
        let number = self.messages;
        self.messages += 1;
        self.surviving_bytes += if survives { u64::from(bytes) } else { 0 };
        if number.is_multiple_of(64) {
            self.is_newest.push(0);
        }
        self.is_newest[number as usize / 64] |= u64::from(survives) << (number % 64);
        number
    }

    /// The size of the messages that nothing has replaced.
    pub fn surviving_bytes(&self) -> u64 {
        self.surviving_bytes
    }

    pub fn is_newest(&self, number: u32) -> bool {
        self.is_newest[number as usize / 64] >> (number % 64) & 1 == 1
    }

    pub fn contains(&self, key: Key) -> bool {
        let (part, hash) = self.hash(key);
        self.parts[part].contains_key(&hash)
    }

    pub fn was_deleted(&self, key: Key) -> bool {
        let (part, hash) = self.hash(key);
        self.parts[part].get(&hash).is_some_and(|seen| seen.first == DELETED)
    }

    fn hash(&self, key: Key) -> (usize, KeyHash) {
        let hash = self.hasher.hash(key.text).as_u128() ^ u128::from(key.is_base64) << 127;
        (hash as usize & (self.parts.len() - 1), [0, 32, 64, 96].map(|shift| (hash >> shift) as u32))
    }
}
