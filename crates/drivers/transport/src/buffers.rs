//! A connection's unsent bytes, and the emptied buffers that are kept for reuse.

use budget::Gathering;
use bytes::Bytes;
use ledger::prefetch::prefetch;

use crate::ConnectionId;
use crate::pieces::Pieces;

/// Emptied buffers beyond this much are freed.
const SPARE_BYTES_MAX: usize = 16 << 20;
pub(crate) const SMALL_BYTES_MAX: usize = 512;

/// News of the memory that a [metered](crate::Network::meter_output) connection's output holds.
#[derive(Clone, Copy, Debug)]
pub struct OutputChange {
    /// The connection.
    pub id: ConnectionId,
    /// The bytes that it holds now.
    pub held: usize,
    /// Whether the kernel has just taken some.
    pub has_moved: bool,
}

#[derive(Default)]
pub(crate) struct Output {
    /// What goes before `buffer`. It is absent unless something shared is queued.
    pub pieces: Option<Box<Pieces>>,
    pub buffer: Vec<u8>,
    pub written: usize,
    /// The kernel is full, or the socket is not connected yet. An event will say when that changes.
    pub blocked: bool,
    /// Listed for the next flush.
    pub dirty: bool,
    /// Whether its last write needed a large buffer. The next is likely to.
    pub is_bulky: bool,
    pub gathering: Gathering,
    /// The owner awaits [`Event::Drained`](crate::Event::Drained) at this many queued bytes.
    pub drained_at: Option<usize>,
    /// What the owner was last told that this holds, if it has asked to be told.
    pub reported: Option<usize>,
}

impl Output {
    pub fn queued(&self) -> usize {
        self.held() - self.written
    }

    /// The bytes that it keeps in memory, some of which may have been written.
    #[inline]
    pub fn held(&self) -> usize {
        self.buffer.len() + self.pieces.as_ref().map_or(0, |pieces| pieces.bytes())
    }

    /// Queues these bytes behind all others, without copying them.
    pub fn share(&mut self, bytes: Bytes) {
        let pieces = self.pieces.get_or_insert_default();
        pieces.push(Bytes::copy_from_slice(&self.buffer[std::mem::take(&mut self.written)..]));
        pieces.push(bytes);
        self.buffer.clear();
    }
}

/// In one pile, receipts would take the large buffers, and deliveries would have to grow a small one each time.
#[derive(Default)]
pub(crate) struct Spares {
    small: Vec<Vec<u8>>,
    large: Vec<Vec<u8>>,
    bytes: usize,
}

impl Spares {
    #[inline]
    pub fn take(&mut self, is_large: bool) -> Vec<u8> {
        let pile = if is_large { &mut self.large } else { &mut self.small };
        let buffer = pile.pop().unwrap_or_default();
        self.bytes -= buffer.capacity();
        if let Some(next) = pile.last() {
            prefetch(next.as_ptr().cast::<[u8; 128]>());
        }
        buffer
    }

    pub fn give(&mut self, mut buffer: Vec<u8>) {
        if buffer.capacity() > 0 && self.bytes + buffer.capacity() <= SPARE_BYTES_MAX {
            buffer.clear();
            self.bytes += buffer.capacity();
            let pile = if buffer.capacity() > SMALL_BYTES_MAX { &mut self.large } else { &mut self.small };
            pile.push(buffer);
        }
    }
}
