//! Output that is sent from where it lies. A frame for three storage nodes, or a message for many consumers, is then never
//! copied before the kernel takes it.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, Bytes};
use smallvec::SmallVec;

/// To copy fewer bytes costs less than to keep track of them.
pub const SHARED_BYTES_MIN: usize = 16 << 10;
/// So many pieces go in one system call.
const PIECES_PER_WRITE: usize = 64;

/// The output that comes before a connection's own buffer.
#[derive(Default)]
pub(crate) struct Pieces {
    queue: VecDeque<Bytes>,
    bytes: usize,
}

impl Pieces {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, piece: Bytes) {
        self.bytes += piece.len();
        self.queue.extend((!piece.is_empty()).then_some(piece));
    }

    /// Writes them, and then `last`, until the kernel has no room. Returns how much of `last` has gone.
    pub fn write(
        &mut self,
        last: &[u8],
        mut write: impl FnMut(&[IoSlice]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        loop {
            let all = self.queue.iter().map(|piece| &piece[..]).chain([last]);
            let slices: SmallVec<[_; PIECES_PER_WRITE]> =
                all.take(PIECES_PER_WRITE).map(IoSlice::new).collect();
            let offered: usize = slices.iter().map(|slice| slice.len()).sum();
            let (taken, is_last_call) = (write(&slices)?, slices.len() > self.queue.len());
            drop(slices);
            let of_last = self.advance(taken);
            if is_last_call || taken < offered {
                return Ok(of_last);
            }
        }
    }

    /// Drops so many bytes, and returns how many more it would have taken.
    fn advance(&mut self, mut count: usize) -> usize {
        self.bytes = self.bytes.saturating_sub(count);
        while let Some(piece) = self.queue.pop_front_if(|piece| piece.len() <= count) {
            count -= piece.len();
        }
        if let Some(piece) = self.queue.front_mut() {
            piece.advance(std::mem::take(&mut count));
        }
        count
    }
}
