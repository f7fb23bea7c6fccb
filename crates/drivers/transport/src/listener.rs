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

/// When a caller to which nothing has been sent yet opened its connection. The kernel takes calls even while this process is paused.
pub(crate) fn called_at(stream: &TcpStream) -> Instant {
    let now = Instant::now();
    now.checked_sub(silence_towards(stream)).unwrap_or(now)
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "none of our libraries wraps this option")]
fn silence_towards(stream: &TcpStream) -> Duration {
    use std::os::fd::AsRawFd;
    // SAFETY: the struct has only integers, and the kernel writes no more than its size. A failure leaves it zero.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut size = size_of_val(&info) as libc::socklen_t;
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut size,
        );
        info
    };
    Duration::from_millis(info.tcpi_last_data_sent.into())
}

#[cfg(not(target_os = "linux"))]
fn silence_towards(_: &TcpStream) -> Duration {
    Duration::ZERO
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_as_old_as_its_wait_in_the_kernel() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        let stream = TcpStream::from_std(listener.accept().unwrap().0);
        assert!(called_at(&stream).elapsed() >= Duration::from_millis(100));
    }
}
