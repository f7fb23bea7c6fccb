//! How far a producer has come with its receipts.

/// The receipts of one attachment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub sent: u64,
    /// How many of those the producer is known to have read.
    pub read: u64,
}

impl Tally {
    pub fn unread(self) -> u64 {
        self.sent - self.read
    }
}
