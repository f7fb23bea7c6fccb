//! A TCP stream whose small writes can be *posted*: put aside for whichever thread comes to them first.
//!
//! Posted bytes leave before any later ones, because every write first sends what is left of them. If the kernel has no
//! room for them, it tells the stream's owner when it has, as after any short write.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard};

use mio::net::TcpStream;
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use smallvec::SmallVec;

/// No budget counts posted bytes, so they must be few. Larger writes are also worth their system call.
const POSTED_BYTES_MAX: usize = 1 << 10;

/// A few receipts lie inline, and so arrive in the cache with their outbox.
type PostedBytes = SmallVec<[u8; 96]>;

/// The part of a stream that another thread may have.
#[derive(Debug)]
pub struct Outbox {
    tcp: TcpStream,
    posted: Mutex<PostedBytes>,
}

impl Outbox {
    /// Offers the kernel what is posted, and returns whether all of it has gone.
    pub fn send(&self) -> io::Result<bool> {
        let mut posted = self.posted();
        if !posted.is_empty() {
            match self.write(&posted) {
                Ok(count) => drop(posted.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        Ok(posted.is_empty())
    }

    /// This call and the read skip the C library, which would make two atomic changes around each.
    #[inline]
    fn write(&self, bytes: &[u8]) -> io::Result<usize> {
        Ok(send(&self.tcp, bytes, SendFlags::NOSIGNAL)?)
    }

    fn posted(&self) -> MutexGuard<'_, PostedBytes> {
        self.posted.lock().expect("nothing panics with this lock held")
    }
}

/// What a stream's owner knows of the bytes that it has posted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Posted {
    Gone,
    Unknown,
    /// The kernel had no room.
    Stuck,
}

#[derive(Debug)]
pub struct Stream {
    pub outbox: Arc<Outbox>,
    pub posted: Posted,
    /// Whether a small write is posted. Whoever sets this must see to it that [`Outbox::send`] follows.
    pub is_posting: bool,
    /// The client that a [proxy](crate::proxy) has named.
    pub announced: Option<Box<SocketAddr>>,
}

impl Stream {
    pub fn new(tcp: TcpStream) -> Self {
        Self {
            outbox: Arc::new(Outbox { tcp, posted: Mutex::default() }),
            posted: Posted::Gone,
            is_posting: false,
            announced: None,
        }
    }

    /// The address to log for whoever has called.
    pub fn caller(&self) -> Option<SocketAddr> {
        self.announced.as_deref().copied().or_else(|| self.peer_addr().ok())
    }

    /// Adds to `bytes`, as far as their capacity goes.
    pub fn read_more(&mut self, bytes: &mut Vec<u8>) -> io::Result<usize> {
        Ok(recv(&self.outbox.tcp, spare_capacity(bytes), RecvFlags::empty())?.0)
    }

    /// Returns whether nothing is posted any more.
    #[inline]
    pub fn send_posted(&mut self) -> io::Result<bool> {
        if self.posted != Posted::Gone {
            self.posted = if self.outbox.send()? { Posted::Gone } else { Posted::Stuck };
        }
        Ok(self.posted == Posted::Gone)
    }
}

impl Deref for Stream {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        &self.outbox.tcp
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(recv(&self.outbox.tcp, buffer, RecvFlags::empty())?.0)
    }
}

impl Write for Stream {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    #[inline]
    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        if !self.send_posted()? {
            return Err(ErrorKind::WouldBlock.into());
        }
        match pieces {
            [only] if self.is_posting && only.len() <= POSTED_BYTES_MAX => {
                self.posted = Posted::Unknown;
                self.outbox.posted().extend_from_slice(only);
                Ok(only.len())
            }
            [only] => self.outbox.write(only),
            // `writev` would go through the file system's layer, whose part of a socket is never in the cache.
            _ => socket2::SockRef::from(&self.outbox.tcp).send_vectored(pieces),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
