//! Which keys a topic's open transactions may have. It is not saved, and errs only towards more.

use message::{Metadata, key_hash};

use crate::entries::Offset;

/// One bit for each key, of the transactions' entries from an offset on.
#[derive(Debug, Default)]
pub struct OpenKeys(Option<(Offset, u128)>);

/// `None` stands for any key.
fn bits_of(key: Option<&[u8]>) -> u128 {
    key.map_or(u128::MAX, |key| 1 << (key_hash(key) % u128::BITS))
}

impl OpenKeys {
    /// Notes a transaction's entry. `is_first` says that no earlier one is undecided.
    pub fn note(&mut self, offset: Offset, metadata: &Metadata, is_first: bool) {
        let (from, bits) = self.0.filter(|_| !is_first).unwrap_or((offset, 0));
        let key = metadata.partition_key.filter(|_| metadata.message_count() == 1);
        self.0 = Some((from, bits | bits_of(key)));
    }

    /// Whether one from `offset` on may have this key.
    pub fn may_have(&self, key: Option<&[u8]>, offset: Offset) -> bool {
        self.0.is_none_or(|(from, bits)| offset < from || bits & bits_of(key) != 0)
    }
}
