//! How commits are laid out in entries: a version byte, a [`Header`], and some of the records' bytes.

use bytes::BytesMut;
use formats::{STATE_LEDGER, Unreadable};
use ledger::{LedgerId, Payload};
use postcard::ser_flavors::Flavor;
use serde::Serialize;

use crate::stored::Header;

/// A lane cuts its small entries from blocks of this size. A stuck shard keeps a block for each commit that it has in flight.
const BLOCK_BYTES: usize = 4 << 10;
const HEAD_BYTES_MAX: usize = 16;

/// Adds a value's bytes to `out`.
#[inline]
pub fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    STATE_LEDGER.note_written(value);
    postcard::serialize_with_flavor(value, Appender(out)).expect("writing to memory cannot fail");
}

/// Adds bytes one by one. Records are mostly numbers of a byte or two, for which a call to copy them costs far more.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Why a shard's state cannot be loaded. Starting from less would redeliver acked messages, store
/// duplicates or give a ledger to a second topic, so the shard stays closed instead.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    /// Unlike the others, this is not a loss, and nothing may be salvaged because of it.
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("an entry of it is lost")]
    Lost,
    #[error("its last snapshot is missing or incomplete")]
    NoSnapshot,
    #[error("it does not account for what ledger {0} holds")]
    Mismatch(LedgerId),
}

impl Header {
    /// Makes an entry, in the spare room of `block` if that is enough.
    pub(crate) fn wrap_in(self, part: &[u8], block: &mut BytesMut) -> Payload {
        let mut head = [0; HEAD_BYTES_MAX];
        let head = postcard::to_slice(&(STATE_LEDGER.version, self), &mut head).expect("any header fits");
        let bytes = head.len() + part.len();
        let mut own = BytesMut::new();
        let block = if bytes > BLOCK_BYTES { &mut own } else { block };
        if block.capacity() < bytes {
            *block = BytesMut::with_capacity(bytes.max(BLOCK_BYTES));
        }
        block.extend_from_slice(head);
        block.extend_from_slice(part);
        Payload::new(block.split().freeze())
    }

    #[cfg(test)]
    pub(crate) fn wrap(self, part: &[u8]) -> Payload {
        self.wrap_in(part, &mut BytesMut::new())
    }

    pub(crate) fn unwrap(payload: &Payload) -> Result<(Self, &[u8]), StateError> {
        if payload.is_lost() {
            return Err(StateError::Lost);
        }
        let (version, rest) = STATE_LEDGER.take::<u8>(&payload.bytes)?;
        STATE_LEDGER.check(version)?;
        Ok(STATE_LEDGER.take(rest)?)
    }
}
