//! Which of Kafka's producers has sent a batch, and where the batch lies among that producer's.

/// Every entry that has come by Kafka's protocol has one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Series {
    /// Zero if the producer is not idempotent, so that nothing is known of it.
    pub producer: u64,
    /// A producer begins its numbers anew under a higher epoch.
    pub epoch: u16,
    /// The number of the batch's first message. These numbers have 31 bits, and wrap round.
    pub first: u32,
}

impl Series {
    /// The length of [`Self::to_bytes`].
    pub const BYTES: usize = 14;

    /// As [`Metadata::series_bytes`](crate::Metadata::series_bytes) has it.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let all = u128::from(self.producer) | u128::from(self.epoch) << 64 | u128::from(self.first) << 80;
        *all.to_le_bytes().first_chunk().expect("it has 16 bytes")
    }

    pub(crate) fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let all = bytes.iter().rfold(0, |all, &byte| all << 8 | u128::from(byte));
        Self { producer: all as u64, epoch: (all >> 64) as u16, first: (all >> 80) as u32 }
    }
}
