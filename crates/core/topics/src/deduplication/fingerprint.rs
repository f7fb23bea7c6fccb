//! What stands for an entry's bytes. The hash is a stored format: SipHash-1-3, with 64 bits of output.
//!
//! That takes half a second for a gigabyte, on the thread that limits a busy topic. So under a key that was drawn at level 2, a
//! long part is first *condensed* by POLYVAL, for which processors have an instruction. Two parts collide there only by a chance
//! of their length in 2^128, as long as nothing shows its key, and SipHash hides its output. See `journal/copied-once.md`.

use std::hash::Hasher;

use ledger::Level;
use polyval::Polyval;
use polyval::universal_hash::UniversalHash;
use siphasher::sip::SipHasher13;
use siphasher::sip128;

/// A shorter part would not repay the setting up.
const CONDENSED_BYTES_MIN: usize = 1 << 10;
/// How a key of level 2 ends. Since the key itself says how it hashes, no state can have the one without the other. The rest is
/// 80 bits, which can be guessed at only by publishing, and one key of level 1 in 2^48 ends like this by chance.
const CONDENSES: [u8; 6] = *b"polyv2";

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
    /// A new key, made of `random` bytes.
    pub fn draw(mut random: [u8; 16], level: Level) -> Self {
        if level >= Level::TWO {
            *random.last_chunk_mut().expect("a key is longer than its ending") = CONDENSES;
        }
        Self(random)
    }

    /// The fingerprint of `parts`, joined. Long ones count as equal only if they are also cut alike.
    #[inline]
    pub fn fingerprint(&self, parts: &[&[u8]]) -> Fingerprint {
        if parts.iter().any(|part| part.len() >= CONDENSED_BYTES_MIN) && self.0.ends_with(&CONDENSES) {
            return self.condensed(parts);
        }
        let mut hasher = SipHasher13::new_with_key(&self.0);
        for part in parts {
            hasher.write(part);
        }
        Fingerprint(hasher.finish())
    }

    /// Both stages have keys of their own, so that no short message can be made to stand for a long one.
    #[inline(never)]
    fn condensed(&self, parts: &[&[u8]]) -> Fingerprint {
        let key_for = |stage: &[u8]| sip128::SipHasher13::new_with_key(&self.0).hash(stage).as_bytes();
        let mut condenser = Polyval::new(&key_for(b"first").into());
        let mut hasher = SipHasher13::new_with_key(&key_for(b"second"));
        for part in parts {
            condenser.update_padded(part);
            hasher.write(&(part.len() as u64).to_le_bytes());
        }
        hasher.write(&condenser.finalize());
        Fingerprint(hasher.finish())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_byte_of_a_long_entry_counts_and_so_do_its_length_and_the_key() {
        let key = HashKey::draw([1; 16], Level::TWO);
        let zeros = [0; CONDENSED_BYTES_MIN + 100];
        let mut seen: BTreeSet<_> =
            (0..=zeros.len()).map(|length| key.fingerprint(&[&zeros[..length]])).collect();
        for place in 0..zeros.len() {
            let mut other = zeros;
            other[place] = 1;
            seen.insert(key.fingerprint(&[&other]));
        }
        seen.insert(HashKey::draw([2; 16], Level::TWO).fingerprint(&[&zeros]));
        assert_eq!(seen.len(), 2 * zeros.len() + 2);
    }

    #[test]
    fn only_a_key_of_level_2_condenses() {
        let long = [7; CONDENSED_BYTES_MIN];
        let is_plain = |level| {
            let key = HashKey::draw([1; 16], level);
            key.fingerprint(&[&long]).0 == SipHasher13::new_with_key(&key.0).hash(&long)
        };
        assert!(is_plain(Level::ONE) && !is_plain(Level::TWO));
    }
}
