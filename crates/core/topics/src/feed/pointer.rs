//! A pointer as an entry of its feed's ledger.

use bytes::BytesMut;
use ledger::Payload;
use serde::Serialize;

use crate::stored::{IndexedPointer, Pointer};

/// A lane cuts its pointers from blocks of this size.
const BLOCK_BYTES: usize = 1 << 10;
const BYTES_MAX: usize = 40;

impl Pointer {
    /// Makes an entry, in the spare room of `block` if that is enough.
    #[inline]
    pub(crate) fn wrap_in(self, block: &mut BytesMut) -> Payload {
        wrap_in(&(Self::KIND, self), block)
    }

    /// `None` if the entry is of another kind, or an operator has given it up.
    pub fn of(entry: &Payload) -> Option<Self> {
        match entry.bytes.strip_prefix(&[Self::KIND]) {
            Some(bytes) => postcard::from_bytes(bytes).ok(),
            None => IndexedPointer::of(entry).map(|indexed| indexed.pointer),
        }
    }
}

impl IndexedPointer {
    /// See [`Pointer::wrap_in`].
    pub(crate) fn wrap_in(self, block: &mut BytesMut) -> Payload {
        wrap_in(&(Self::KIND, self), block)
    }

    /// See [`Pointer::of`].
    pub fn of(entry: &Payload) -> Option<Self> {
        postcard::from_bytes(entry.bytes.strip_prefix(&[Self::KIND])?).ok()
    }
}

#[inline]
fn wrap_in(pointer: &impl Serialize, block: &mut BytesMut) -> Payload {
    let mut bytes = [0; BYTES_MAX];
    let bytes = postcard::to_slice(pointer, &mut bytes).expect("any pointer fits");
    if block.capacity() < bytes.len() {
        *block = BytesMut::with_capacity(BLOCK_BYTES);
    }
    block.extend_from_slice(bytes);
    Payload::new(block.split().freeze())
}
