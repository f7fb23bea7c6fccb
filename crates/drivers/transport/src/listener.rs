//! Accepting connections. Running out of file descriptors delays newcomers and harms nobody else.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use socket2::{Domain, Type};

/// When a broker dies, thousands of clients call its successor at once. The kernel caps this at
/// `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Opens a non-blocking listening socket that a restarted node can open again at once.
pub fn bind(address: impl ToSocketAddrs) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(ErrorKind::AddrNotAvailable)?;
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

pub(crate) struct Listener {
    socket: mio::net::TcpListener,
    /// When to call `accept` next. The kernel will not remind us of callers that are already waiting.
    pub due: Option<Instant>,
    failing: bool,
}

impl Listener {
    pub fn new(socket: mio::net::TcpListener) -> Self {
        Self { socket, due: None, failing: false }
    }

    pub fn accept(&mut self) -> Option<(TcpStream, SocketAddr)> {
        loop {
            match self.socket.accept() {
                Ok(caller) => return Some(caller),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.due = None;
                    self.failing = false;
                    return None;
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    if !self.failing {
                        tracing::warn!(%error, "cannot accept connections; check the limit on open files");
                    }
                    self.due = Some(Instant::now() + RETRY_AFTER);
                    self.failing = true;
                    return None;
                }
            }
        }
    }
}
