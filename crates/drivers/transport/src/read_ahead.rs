//! Reading for TLS with no more system calls than a plain connection makes. By itself `rustls` reads 4 KiB at a time, until
//! it is told that nothing is left.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;

use crate::stream::Stream;

const READ_AHEAD_BYTES: usize = 32 << 10;

thread_local! {
    /// The one buffer that a thread's connections share.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A socket, for the length of one read.
pub struct ReadAhead<'a> {
    pub stream: &'a mut Stream,
    /// How much is worth taking from the kernel.
    pub wanted: usize,
    buffer: Vec<u8>,
    unread: Range<usize>,
    /// The end of the stream has arrived, so a short read does not show that nothing is left.
    has_ended: bool,
    is_drained: bool,
}

impl<'a> ReadAhead<'a> {
    /// `rest` is from [`Self::into_rest`].
    pub fn new(stream: &'a mut Stream, rest: Vec<u8>, has_ended: bool) -> Self {
        let mut buffer = SPARE.take();
        buffer.resize(READ_AHEAD_BYTES, 0);
        buffer[..rest.len()].copy_from_slice(&rest);
        Self { stream, wanted: 0, buffer, unread: 0..rest.len(), has_ended, is_drained: false }
    }

    /// What was taken from the kernel and not read.
    pub fn into_rest(self) -> Vec<u8> {
        let rest = self.buffer[self.unread].to_vec();
        SPARE.set(self.buffer);
        rest
    }
}

impl Read for ReadAhead<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            if self.is_drained {
                return Err(ErrorKind::WouldBlock.into());
            }
            let asked = self.wanted.max(into.len()).min(READ_AHEAD_BYTES);
            self.unread = 0..self.stream.read(&mut self.buffer[..asked])?;
            self.is_drained = (1..asked).contains(&self.unread.end) && !self.has_ended;
        }
        let count = (&self.buffer[self.unread.clone()]).read(into)?;
        self.unread.start += count;
        Ok(count)
    }
}
