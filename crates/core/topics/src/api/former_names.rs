//! The subscriptions that a first partition has lost.
//!
//! One that it has never had is meant for single partitions. One that it has lost may still be the whole topic's, so a growth
//! copies it. The names are kept in a Bloom filter, which stays small, and errs only towards a needless copy.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

const WORDS: usize = 16;

/// A set of names that may seem to have more than were put into it. The state ledger stores it as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerNames(Option<Box<[u64; WORDS]>>);

impl FormerNames {
    /// Whether no name has been put into it.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// True of every name that was put into it. Among a hundred, it is also true of one other name in sixty.
    pub fn may_have(&self, name: &str) -> bool {
        self.0.as_ref().is_some_and(|words| bits_of(name).iter().all(|&(word, bit)| words[word] & bit != 0))
    }

    pub(crate) fn insert(&mut self, name: &str) {
        let words = self.0.get_or_insert_default();
        for (word, bit) in bits_of(name) {
            words[word] |= bit;
        }
    }
}

fn bits_of(name: &str) -> [(usize, u64); 3] {
    let hash = SipHasher13::new().hash(name.as_bytes());
    [hash, hash >> 16, hash >> 32].map(|part| ((part / 64) as usize % WORDS, 1 << (part % 64)))
}
