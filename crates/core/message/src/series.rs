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
    /// A checksum of its records without their times, which some clients set anew for a resend. Zero if it is not known.
    pub digest: u32,
    /// Whether its producer has shown that it has no earlier batch left to send.
    pub is_oldest: bool,
}

impl Series {
    /// The length of [`Self::to_bytes`].
    pub const BYTES: usize = 18;
    /// The first builds that took such batches wrote no digest.
    const BYTES_WITHOUT_DIGEST: usize = 14;
    const OLDEST_BIT: u32 = 1 << 31;

    /// As [`Metadata::series_bytes`](crate::Metadata::series_bytes) has it.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let first = self.first | if self.is_oldest { Self::OLDEST_BIT } else { 0 };
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.producer.to_le_bytes());
        bytes[8..10].copy_from_slice(&self.epoch.to_le_bytes());
        bytes[10..14].copy_from_slice(&first.to_le_bytes());
        bytes[14..].copy_from_slice(&self.digest.to_le_bytes());
        bytes
    }

    pub(crate) fn fits(bytes: &[u8]) -> bool {
        matches!(bytes.len(), Self::BYTES | Self::BYTES_WITHOUT_DIGEST)
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        let number = |start, length| {
            bytes.iter().skip(start).take(length).rfold(0, |all, &byte| all << 8 | u64::from(byte))
        };
        let first = number(10, 4) as u32;
        Self {
            producer: number(0, 8),
            epoch: number(8, 2) as u16,
            first: first & !Self::OLDEST_BIT,
            digest: number(14, 4) as u32,
            is_oldest: first & Self::OLDEST_BIT != 0,
        }
    }
}
