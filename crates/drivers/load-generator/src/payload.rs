//! Payloads that prove themselves. After a short stamp, the bytes are a random stream drawn from the
//! stamp, the topic, the length and a secret of this run. So they are fresh and incompressible, and
//! yet every one can be checked, or sent again, without having been kept.

use pulsar_client::clock::Nanos;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const STAMP_BYTES: usize = 20;
/// Leaves enough random bytes that a damaged stamp cannot pass.
pub const MIN_BYTES: usize = STAMP_BYTES + 8;

/// Which of its topic's messages this is, and when it was due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub producer: u32,
    pub sequence: u64,
    pub due: Nanos,
}

impl Stamp {
    /// The one that a payload claims to have.
    pub fn of(payload: &[u8]) -> Option<Self> {
        if payload.len() < MIN_BYTES {
            return None;
        }
        Some(Self {
            producer: u32::from_le_bytes(*payload.first_chunk()?),
            sequence: u64::from_le_bytes(*payload[4..].first_chunk()?),
            due: u64::from_le_bytes(*payload[12..].first_chunk()?),
        })
    }
}

pub struct Payloads {
    secret: u64,
    scratch: Vec<u8>,
}

impl Payloads {
    pub fn new() -> Self {
        Self { secret: rand::random(), scratch: Vec::new() }
    }

    pub fn make(&mut self, topic: u32, stamp: Stamp, bytes: usize) -> &[u8] {
        self.scratch.resize(bytes, 0);
        let (head, stream) = self.scratch.split_at_mut(STAMP_BYTES);
        head[..4].copy_from_slice(&stamp.producer.to_le_bytes());
        head[4..12].copy_from_slice(&stamp.sequence.to_le_bytes());
        head[12..].copy_from_slice(&stamp.due.to_le_bytes());
        let words = [topic.into(), stamp.producer.into(), stamp.sequence, stamp.due, bytes as u64];
        SmallRng::seed_from_u64(words.into_iter().fold(self.secret, mix)).fill_bytes(stream);
        &self.scratch
    }

    /// The stamp, if the payload is exactly what [`make`](Self::make) gave for it.
    pub fn verify(&mut self, topic: u32, payload: &[u8]) -> Option<Stamp> {
        let stamp = Stamp::of(payload)?;
        (self.make(topic, stamp, payload.len()) == payload).then_some(stamp)
    }
}

/// Folds a word into a hash, so that a change to any bit of either changes about half of the result.
pub fn mix(hash: u64, word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = u128::from((hash ^ word).wrapping_add(ODD)) * u128::from(ODD);
    (product >> 64) as u64 ^ product as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAMP: Stamp = Stamp { producer: 3, sequence: 41, due: 1_000 };

    #[test]
    fn any_flipped_bit_or_change_of_length_is_noticed() {
        let mut payloads = Payloads::new();
        let payload = payloads.make(7, STAMP, 64).to_vec();
        assert_eq!(payloads.verify(7, &payload), Some(STAMP));
        for bit in 0..payload.len() * 8 {
            let mut damaged = payload.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(payloads.verify(7, &damaged), None);
        }
        for length in 0..payload.len() {
            assert_eq!(payloads.verify(7, &payload[..length]), None);
        }
    }

    #[test]
    fn a_message_of_another_topic_or_another_run_is_noticed() {
        let mut payloads = Payloads::new();
        let payload = payloads.make(7, STAMP, MIN_BYTES).to_vec();
        assert_eq!(payloads.verify(8, &payload), None);
        assert_eq!(Payloads::new().verify(7, &payload), None);
    }
}
