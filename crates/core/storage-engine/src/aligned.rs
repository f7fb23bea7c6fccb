//! Bytes that a disk can take straight from memory, so that a driver need not copy them first.

use std::fmt;
use std::ops::{Deref, DerefMut};

/// Direct writes need their memory, offset and length aligned; this suits every device.
pub const ALIGNMENT: usize = 4096;

/// A growing buffer that starts at a multiple of [`ALIGNMENT`], once it is long enough for that to matter.
#[derive(Default)]
pub(crate) struct Aligned {
    memory: Vec<u8>,
    start: usize,
}

impl Aligned {
    #[inline]
    pub fn extend(&mut self, bytes: &[u8]) {
        self.make_room(self.len() + bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    /// Cuts it short, or adds zeros.
    pub fn resize(&mut self, length: usize) {
        self.make_room(length);
        self.memory.resize(self.start + length, 0);
    }

    #[inline]
    fn make_room(&mut self, length: usize) {
        if self.start + length > self.memory.capacity() {
            self.grow(length.next_power_of_two());
        }
    }

    #[cold]
    fn grow(&mut self, capacity: usize) {
        let slack = if capacity < ALIGNMENT { 0 } else { ALIGNMENT };
        let mut memory = Vec::<u8>::with_capacity(capacity + slack);
        let start = memory.as_ptr().align_offset(ALIGNMENT).min(slack);
        memory.resize(start, 0);
        memory.extend_from_slice(self);
        *self = Self { memory, start };
    }
}

/// It leaves the padding out, which depends on an address, so that a seed's trace is always the same.
impl fmt::Debug for Aligned {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.deref().fmt(formatter)
    }
}

impl Deref for Aligned {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_its_bytes_and_its_alignment_as_it_grows() {
        let (mut aligned, mut plain) = (Aligned::default(), Vec::new());
        for byte in 0..=255 {
            aligned.extend(&[byte; 300]);
            plain.extend([byte; 300]);
            assert!(*aligned == *plain);
            assert!(aligned.len() < ALIGNMENT || aligned.as_ptr().align_offset(ALIGNMENT) == 0);
        }
    }
}
