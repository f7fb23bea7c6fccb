//! A stream of bytes inside WebSocket's frames, on the server's side (RFC 6455, section 5).
//!
//! Where a message or a frame ends means nothing here, so none is ever gathered, and a connection keeps only a few bytes.

use std::io::{self, ErrorKind};

use smallvec::SmallVec;

const CONTINUATION: u8 = 0;
const BINARY: u8 = 2;
const CLOSE: u8 = 8;
const PING: u8 = 9;
const PONG: u8 = 10;
const FINAL: u8 = 0x80;
const MASKED: u8 = 0x80;
const CONTROL_BYTES_MAX: u8 = 125;
/// A write is cut to this, so that it fits in one record of TLS with its head.
const WRITE_BYTES_MAX: usize = (16 << 10) - 4;

#[derive(Debug, Default)]
pub(crate) struct Frames {
    /// The head of the next frame, as far as it has come. A control frame's payload follows it here.
    head: SmallVec<[u8; 14]>,
    /// What is still to come of a data frame's payload, and the mask for its next bytes.
    left: u64,
    mask: [u8; 4],
    /// Whole frames, or the rest of one, that the socket has not taken.
    unsent: Vec<u8>,
    /// The payload of the last ping that has no answer.
    ping: Option<Vec<u8>>,
    is_closed: bool,
    /// Whether the socket may have more, although the last read has yielded less than there was room for.
    pub was_cut_short: bool,
}

impl Frames {
    /// Whether the other side has said that it sends no more.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty() || self.ping.is_some()
    }

    /// Moves the data among these bytes to their front, and returns how much that is.
    pub fn unframe(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (mut read, mut kept) = (0, 0);
        while read < bytes.len() && !self.is_closed {
            if self.left == 0 {
                self.head.push(bytes[read]);
                read += 1;
                match self.take_head() {
                    // The data before a bad frame is still read, and that frame counts as a close.
                    Err(_) if kept > 0 => self.is_closed = true,
                    outcome => outcome?,
                }
                continue;
            }
            let count = self.left.min((bytes.len() - read) as u64) as usize;
            bytes.copy_within(read..read + count, kept);
            unmask(&mut bytes[kept..kept + count], self.mask);
            self.mask.rotate_left(count % 4);
            self.left -= count as u64;
            (read, kept) = (read + count, kept + count);
        }
        Ok(kept)
    }

    /// Acts on the head, if it is whole.
    fn take_head(&mut self) -> io::Result<()> {
        let [first, second, ref rest @ ..] = self.head[..] else { return Ok(()) };
        let (kind, size) = (first & !FINAL, second & !MASKED);
        let is_control =
            matches!(kind, CLOSE | PING | PONG) && first & FINAL != 0 && size <= CONTROL_BYTES_MAX;
        if second & MASKED == 0 || !(is_control || matches!(kind, CONTINUATION | BINARY)) {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "WebSocket's frames must be binary and masked",
            ));
        }
        let digits = match size {
            126 => 2,
            127 => 8,
            _ => 0,
        };
        let Some((digits, rest)) = rest.split_at_checked(digits) else { return Ok(()) };
        let Some((&mask, payload)) = rest.split_first_chunk() else { return Ok(()) };
        match kind {
            _ if is_control && payload.len() < size.into() => return Ok(()),
            CLOSE => self.is_closed = true,
            PING => unmask(self.ping.insert(payload.into()), mask),
            PONG => {}
            _ if digits.is_empty() => (self.left, self.mask) = (size.into(), mask),
            _ => {
                (self.left, self.mask) =
                    (digits.iter().fold(0, |size, &digit| size << 8 | u64::from(digit)), mask)
            }
        }
        self.head = SmallVec::new();
        Ok(())
    }

    /// Sends `bytes` by `write`, which returns how many it has taken. So does this, and some of those may still be unsent.
    pub fn send(
        &mut self,
        bytes: &[u8],
        mut write: impl FnMut(&[u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut pieces = bytes.chunks(WRITE_BYTES_MAX);
        let mut taken = 0;
        loop {
            let written = write(&self.unsent)?;
            if written < self.unsent.len() {
                self.unsent.drain(..written);
                return Ok(taken);
            }
            self.unsent = Vec::new();
            if let Some(payload) = self.ping.take() {
                self.queue(PONG, &payload);
            } else if let Some(piece) = pieces.next() {
                self.queue(BINARY, piece);
                taken += piece.len();
            } else {
                return Ok(taken);
            }
        }
    }

    /// Queues the frame that says that nothing more will come.
    pub fn close(&mut self) {
        const NORMAL: u16 = 1000;
        self.ping = None;
        self.queue(CLOSE, &NORMAL.to_be_bytes());
    }

    fn queue(&mut self, kind: u8, payload: &[u8]) {
        self.unsent.reserve(4 + payload.len());
        self.unsent.push(FINAL | kind);
        match u8::try_from(payload.len()) {
            Ok(size @ ..=CONTROL_BYTES_MAX) => self.unsent.push(size),
            _ => self.unsent.extend([126].into_iter().chain((payload.len() as u16).to_be_bytes())),
        }
        self.unsent.extend_from_slice(payload);
    }
}

fn unmask(bytes: &mut [u8], mask: [u8; 4]) {
    bytes.chunks_mut(4).for_each(|word| word.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask));
}

#[cfg(test)]
mod tests {
    use super::*;

    const MASK: [u8; 4] = [0x37, 0xfa, 0x21, 0x3d];

    fn frame(first: u8, payload: &[u8]) -> Vec<u8> {
        let size = match payload.len() {
            size @ ..126 => vec![MASKED | size as u8],
            size @ ..65_536 => [&[MASKED | 126][..], &(size as u16).to_be_bytes()].concat(),
            size => [&[MASKED | 127][..], &(size as u64).to_be_bytes()].concat(),
        };
        let masked = payload.iter().zip(MASK.iter().cycle()).map(|(byte, mask)| byte ^ mask);
        [first].into_iter().chain(size).chain(MASK).chain(masked).collect()
    }

    #[test]
    fn data_comes_out_whole_however_it_is_framed_and_read_and_nothing_after_a_close() {
        let data = Vec::from_iter((0..70_301_u32).map(|index| (index % 251) as u8));
        let frames = [
            frame(BINARY, &data[..1]),
            frame(FINAL | PING, b"hello"),
            frame(CONTINUATION, &[]),
            frame(FINAL | CONTINUATION, &data[1..301]),
            frame(FINAL | BINARY, &data[301..]),
            frame(FINAL | CLOSE, &[3, 232]),
            frame(FINAL | BINARY, b"late"),
        ];
        for size in [1, 3, 7, 4096, 1 << 20] {
            let (mut state, mut read) = (Frames::default(), Vec::new());
            for piece in frames.concat().chunks_mut(size) {
                let count = state.unframe(piece).unwrap();
                read.extend_from_slice(&piece[..count]);
            }
            assert!(read == data && state.is_closed() && state.ping.as_deref() == Some(b"hello"));
        }
    }

    #[test]
    fn text_an_unmasked_frame_an_extension_and_a_long_ping_are_refused() {
        for mut bad in [
            frame(FINAL | 1, b"a"),
            vec![FINAL | BINARY, 0],
            frame(0xc2, b"a"),
            frame(FINAL | PING, &[0; 126]),
        ] {
            assert!(Frames::default().unframe(&mut bad).is_err());
        }
    }

    #[test]
    fn the_data_before_a_bad_frame_is_read() {
        let (mut state, mut bytes) =
            (Frames::default(), [frame(BINARY, b"goodbye"), frame(1, b"a")].concat());
        let count = state.unframe(&mut bytes).unwrap();
        assert!(&bytes[..count] == b"goodbye" && state.is_closed());
    }

    #[test]
    fn a_pong_never_lands_inside_a_frame_that_the_socket_has_cut() {
        let (mut state, mut wire) = (Frames::default(), Vec::<u8>::new());
        let mut write = |bytes: &[u8]| {
            wire.extend(bytes.iter().take(3));
            Ok(bytes.len().min(3))
        };
        assert_eq!(state.send(b"abcdef", &mut write).unwrap(), 6);
        state.unframe(&mut frame(FINAL | PING, b"p")).unwrap();
        while state.has_unsent() {
            state.send(&[], &mut write).unwrap();
        }
        assert_eq!(wire, b"\x82\x06abcdef\x8a\x01p");
    }
}
