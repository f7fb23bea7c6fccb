//! One connection's socket and buffers. An idle connection holds no buffer.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Instant;

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use security::Examined;

use crate::ConnectionId;
use crate::buffers::Output;
use crate::credentials::Speaker;
use crate::hello::Hello;
use crate::strangers::Place;
use crate::stream::{Posted, Stream};
use crate::tls::Tls;
use crate::websocket_frames::Frames;

/// A connected stream, encrypted if the process has credentials.
#[derive(Debug)]
pub struct Socket {
    pub(crate) stream: Stream,
    tls: Option<Box<Tls>>,
    /// It stands in for `tls` until the caller has said hello. Nothing is written before that.
    pub(crate) hello: Option<Box<Hello>>,
    /// Present if it is a WebSocket. They lie inside `tls`.
    pub(crate) frames: Option<Box<Frames>>,
    /// Its place among the callers that have yet to authenticate, until it is adopted.
    pub(crate) place: Option<Place>,
    /// What another thread has read from it and left, until it is adopted.
    pub(crate) unread: Vec<u8>,
    /// Whether that thread was in the middle of reading it, so that there may be decrypted bytes besides.
    pub(crate) is_uprooted: bool,
    /// The token among those bytes, if that thread has checked it.
    pub examined: Option<Box<Examined>>,
    /// When it was opened, if the other side did that.
    pub called_at: Option<Instant>,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream, tls: Option<Box<Tls>>) -> Self {
        Self {
            stream: Stream::new(stream),
            tls,
            hello: None,
            frames: None,
            place: None,
            unread: Vec::new(),
            is_uprooted: false,
            examined: None,
            called_at: None,
        }
    }

    pub(crate) fn of_caller(stream: TcpStream) -> Self {
        let called_at = Some(crate::listener::called_at(&stream));
        Self { called_at, ..Self::new(stream, None) }
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        ledger::prefetch::prefetch(&raw const *self.stream.outbox);
        ledger::prefetch::prefetch_boxed(&self.tls);
    }

    pub(crate) fn peer_is_node(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.peer_is_node())
    }

    /// Whether bytes that were taken by a write, or are part of a handshake, have not reached the kernel.
    pub(crate) fn has_unsent(&self) -> bool {
        self.stream.posted == Posted::Stuck
            || self.tls.as_ref().is_some_and(|tls| tls.has_unsent())
            || self.frames.as_ref().is_some_and(|frames| frames.has_unsent())
    }

    /// The same, or whether that is not known.
    pub(crate) fn may_have_unsent(&self) -> bool {
        self.stream.posted == Posted::Unknown || self.has_unsent()
    }

    /// Whether the last read was short although the kernel may have more.
    pub(crate) fn was_cut_short(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.was_cut_short())
            || self.frames.as_ref().is_some_and(|frames| frames.was_cut_short)
    }

    pub(crate) fn register(&mut self, registry: &Registry, id: ConnectionId) -> io::Result<()> {
        // Frames are gathered for a whole turn, so the kernel has nothing to gain by waiting for more.
        self.stream.set_nodelay(true)?;
        registry.register(
            &mut SourceFd(&self.stream.as_raw_fd()),
            Token(id.0 as usize),
            Interest::READABLE | Interest::WRITABLE,
        )
    }

    pub(crate) fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut SourceFd(&self.stream.as_raw_fd()))
    }

    /// Ends the conversation in good order, before the socket is dropped.
    pub(crate) fn take_leave(&mut self) {
        if let Some(frames) = &mut self.frames {
            frames.close();
            self.write(&[]).ok();
        }
        if let Some(tls) = &mut self.tls {
            tls.close(&mut self.stream);
        }
    }

    pub(crate) fn peer(&self) -> io::Result<SocketAddr> {
        self.stream.peer_addr()
    }

    /// The address of this end.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.stream.local_addr()
    }

    pub(crate) fn error(&self) -> Option<io::Error> {
        self.stream.take_error().unwrap_or_else(Some)
    }

    /// Zero means that nothing has arrived. The end of the stream is an error.
    pub(crate) fn read(&mut self, buffer: &mut [u8], has_ended: &mut bool) -> io::Result<usize> {
        if self.frames.is_none() {
            self.read_bytes(buffer, has_ended)
        } else {
            self.read_frames(buffer, has_ended)
        }
    }

    #[inline(never)]
    fn read_frames(&mut self, buffer: &mut [u8], has_ended: &mut bool) -> io::Result<usize> {
        if self.frames.as_ref().is_some_and(|frames| frames.is_closed()) {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other side"));
        }
        let read = self.read_bytes(buffer, has_ended)?;
        let frames = self.frames.as_mut().expect("the caller has checked");
        let count = frames.unframe(&mut buffer[..read])?;
        *has_ended |= frames.is_closed();
        frames.was_cut_short = read == buffer.len() || (*has_ended && read > 0);
        if frames.has_unsent() {
            // A ping is answered at once. What has arrived counts even if nothing can be sent any more.
            self.write(&[]).ok();
        }
        Ok(count)
    }

    #[inline]
    fn read_bytes(&mut self, buffer: &mut [u8], has_ended: &mut bool) -> io::Result<usize> {
        let outcome = match &mut self.tls {
            Some(tls) => tls.read(&mut self.stream, buffer, has_ended),
            None if self.hello.is_some() => self.read_hello(buffer, has_ended),
            None => self.stream.read(buffer),
        };
        short_unless_ended(outcome)
    }

    #[cold]
    fn read_hello(&mut self, buffer: &mut [u8], has_ended: &mut bool) -> io::Result<usize> {
        let hello = self.hello.as_mut().expect("the caller has checked");
        self.tls = hello.read(&mut self.stream, *has_ended)?.map(Tls::new);
        self.hello = None;
        match &mut self.tls {
            Some(tls) => tls.read(&mut self.stream, buffer, has_ended),
            None => self.stream.read(buffer),
        }
    }

    /// Zero means that the kernel has no room.
    pub(crate) fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(mut frames) = self.frames.take() else { return self.write_bytes(bytes) };
        let taken = frames.send(bytes, |framed| self.write_bytes(framed));
        self.frames = Some(frames);
        taken
    }

    #[inline]
    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.stream.send_posted()? {
            return Ok(0);
        }
        if let Some(tls) = &mut self.tls {
            return tls.write(&mut self.stream, bytes);
        }
        if bytes.is_empty() || self.hello.is_some() {
            return Ok(0);
        }
        match self.stream.write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            result => result,
        }
    }
}

/// Large transfers.
impl Socket {
    /// Like [`Socket::write`], for several pieces.
    pub(crate) fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        if self.tls.is_none() && self.hello.is_none() {
            return match self.stream.write_vectored(pieces) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
                result => result,
            };
        }
        let mut taken = 0;
        for piece in pieces {
            let count = self.write(piece)?;
            taken += count;
            if count < piece.len() {
                break;
            }
        }
        Ok(taken)
    }

    /// Like [`Socket::read`], but it adds to `bytes`, as far as their capacity goes.
    pub(crate) fn read_more(&mut self, bytes: &mut Vec<u8>, has_ended: &mut bool) -> io::Result<usize> {
        if self.tls.is_none() && self.hello.is_none() {
            return short_unless_ended(self.stream.read_more(bytes));
        }
        // Only memory that has been written may be lent to the library, and much of it could be written in vain.
        const LENT_BYTES_MAX: usize = 256 << 10;
        let before = bytes.len();
        bytes.resize(bytes.capacity().min(before + LENT_BYTES_MAX), 0);
        let outcome = self.read(&mut bytes[before..], has_ended);
        bytes.truncate(before + outcome.as_ref().map_or(0, |&count| count));
        outcome
    }
}

fn short_unless_ended(outcome: io::Result<usize>) -> io::Result<usize> {
    match outcome {
        Ok(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other side")),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

pub(crate) struct Connection<T> {
    pub state: T,
    /// `None` while the peer's name is being resolved.
    pub socket: Option<Socket>,
    /// While connecting.
    pub dialling: Option<Dialling>,
    /// Its number among the callers that have not authenticated.
    pub stranger: Option<u64>,
    /// What the reader has left: part of a frame, or whatever followed a pause.
    pub unread: Vec<u8>,
    pub reading: Reading,
    pub output: Output,
}

pub(crate) struct Dialling {
    /// `host:port`, which the peer's certificate must match.
    pub name: String,
    pub speaker: Speaker,
    /// The addresses to try if this one fails.
    pub fallbacks: Vec<SocketAddr>,
}

#[derive(Default)]
pub(crate) struct Reading {
    /// The kernel may hold bytes. It says so only once, when they arrive.
    pub arrived: bool,
    /// The end of the stream has arrived, so a short read does not show that nothing is left.
    pub ended: bool,
    pub paused: bool,
    /// A reader has consumed some of its bytes.
    pub has_begun: bool,
    /// `unread` may hold whole frames, which must be offered before more is read.
    pub interrupted: bool,
    /// `unread` is the start of a large frame, and its capacity is that frame's length.
    pub awaits_frame: bool,
    /// The last frame was such a one, and the next is likely to be.
    pub follows_frame: bool,
    /// A `Readable` event is on its way.
    pub queued: bool,
    /// See [`Network::read_to_the_end`](crate::Network::read_to_the_end).
    pub outlasts_writing: bool,
}

impl<T> Connection<T> {
    pub fn has_output(&self) -> bool {
        self.output.queued() > 0 || self.socket.as_ref().is_some_and(Socket::may_have_unsent)
    }

    pub fn new(state: T) -> Self {
        Self {
            state,
            socket: None,
            dialling: None,
            stranger: None,
            unread: Vec::new(),
            reading: Reading::default(),
            output: Output::default(),
        }
    }
}
