//! Framing. All sizes are four bytes, big-endian:
//!
//! ```text
//! [frame size][command size][command]                    and, for a send or a delivery,
//! [0x0e01][CRC32C][metadata size][metadata][payload]
//!                 └────────────── Body ─────────────┘
//! ```
//!
//! A body leaves [`decode`] only with a checksum that matches it.

use message::Body;
use message::fields::{put_sized, split_sized};

use crate::head::{HEAD_BYTES_MAX, Head};
use crate::{Command, DecodeError};

const CHECKSUM_MAGIC: [u8; 2] = [0x0e, 0x01];

/// A command and, exactly if it is a [`Command::Send`] or a [`Command::Message`], a body.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    /// What the frame asks or answers.
    pub command: Command,
    /// The entry that it carries.
    pub body: Option<Body>,
}

impl<C: Into<Command>> From<C> for Frame {
    fn from(command: C) -> Self {
        Self { command: command.into(), body: None }
    }
}

/// Reads the first frame of `input`, and says how many bytes it took. `None` asks for more input.
///
/// The body is copied into an allocation of its own size, so keeping it pins no socket buffer.
/// A frame over `max_frame` is refused from its first four bytes, before anyone buffers it.
pub fn decode(input: &[u8], max_frame: usize) -> Result<Option<(Frame, usize)>, DecodeError> {
    let Some((size, rest)) = input.split_first_chunk() else { return Ok(None) };
    let size = u32::from_be_bytes(*size) as usize;
    if size > max_frame {
        return Err(DecodeError::TooLarge { size, limit: max_frame });
    }
    let Some(frame) = rest.get(..size) else { return Ok(None) };
    let (command, rest) =
        split_sized(frame).ok_or(DecodeError::Malformed("the command is longer than its frame"))?;
    let frame = match Command::read(command)? {
        Command::Send(send) => match read_body(rest)? {
            None => Command::DamagedSend(send).into(),
            body => Frame { command: Command::Send(send), body },
        },
        command @ Command::Message(_) => {
            Frame { command, body: Some(read_body(rest)?.ok_or(DecodeError::DamagedDelivery)?) }
        }
        command => command.into(),
    };
    Ok(Some((frame, 4 + size)))
}

/// Appends one frame to `out`.
pub fn encode(command: &Command, body: Option<&Body>, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; HEAD_BYTES_MAX]);
    let mut head = Head { bytes: out.last_chunk_mut().expect("just added"), length: 8 };
    if !head.command(command) {
        out.truncate(start);
        return encode_any(command, body, out);
    }
    let command_size = head.length as u32 - 8;
    let mut bytes = &[][..];
    if let Some(body) = body {
        for byte in CHECKSUM_MAGIC.into_iter().chain(body.crc.to_be_bytes()) {
            head.byte(byte);
        }
        bytes = &body.bytes;
    }
    let frame_size = u32::try_from(head.length - 4 + bytes.len()).expect("a frame is smaller than 4 GiB");
    head.bytes[..4].copy_from_slice(&frame_size.to_be_bytes());
    head.bytes[4..8].copy_from_slice(&command_size.to_be_bytes());
    let end = start + head.length;
    out.truncate(end);
    out.extend_from_slice(bytes);
}

/// Appends all of a frame but for its body's bytes, which must follow.
#[inline(never)]
pub fn encode_head(command: &Command, body: &Body, out: &mut Vec<u8>) {
    let start = out.len();
    encode(command, Some(&Body { crc: body.crc, bytes: Default::default() }), out);
    let size =
        u32::try_from(out.len() - start - 4 + body.bytes.len()).expect("a frame is smaller than 4 GiB");
    out[start..][..4].copy_from_slice(&size.to_be_bytes());
}

#[inline(never)]
fn encode_any(command: &Command, body: Option<&Body>, out: &mut Vec<u8>) {
    put_sized(out, |out| {
        put_sized(out, |out| command.write(out));
        if let Some(body) = body {
            out.extend_from_slice(&CHECKSUM_MAGIC);
            out.extend_from_slice(&body.crc.to_be_bytes());
            out.extend_from_slice(&body.bytes);
        }
    });
}

/// `None` if the body does not match the checksum that came with it.
fn read_body(bytes: &[u8]) -> Result<Option<Body>, DecodeError> {
    const MISSING: DecodeError = DecodeError::Malformed("the message has no body");
    let (claimed, bytes) = match bytes.strip_prefix(&CHECKSUM_MAGIC) {
        Some(rest) => {
            let (crc, bytes) = rest.split_first_chunk().ok_or(MISSING)?;
            (Some(u32::from_be_bytes(*crc)), bytes)
        }
        None => (None, bytes),
    };
    if bytes.is_empty() {
        return Err(MISSING);
    }
    let body = Body::copy_of(bytes);
    Ok(claimed.is_none_or(|crc| crc == body.crc).then_some(body))
}
