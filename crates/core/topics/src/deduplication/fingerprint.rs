//! What stands for an entry's bytes. The hash is a stored format: SipHash-1-3, with 64 bits of output.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

/// A topic's secret. Without it nobody can make up two messages with one fingerprint, and so have one dropped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HashKey(pub [u8; 16]);

impl std::fmt::Debug for HashKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("HashKey")
    }
}

/// The hash of an entry's metadata and payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(pub u64);

impl HashKey {
    /// The fingerprint of `parts`, joined.
    pub fn fingerprint(&self, parts: &[&[u8]]) -> Fingerprint {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        for part in parts {
            hasher.write(part);
        }
        Fingerprint(hasher.finish())
    }
}
