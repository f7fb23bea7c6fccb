//! How the process's limit on open files is divided, so that callers cannot take what it needs for its own
//! connections to storage nodes and etcd.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};

/// The most sockets of each kind that callers may hold. One holder gets three quarters of each.
#[derive(Clone, Copy, Debug)]
pub struct Descriptors {
    /// A broker's clients.
    pub clients: usize,
    /// Callers that wait for their TLS handshake, on all ports together.
    pub waiting_callers: usize,
    /// HTTP connections that have shown a token.
    pub http_clients: usize,
}

impl Descriptors {
    /// Divides the present limit.
    pub fn of_process() -> Self {
        let limit = getrlimit(Resource::Nofile).current.and_then(|limit| usize::try_from(limit).ok());
        let limit = limit.unwrap_or(usize::MAX);
        Self {
            clients: limit / 4 * 3,
            waiting_callers: (limit / 8).min(65_536),
            http_clients: (limit / 32).min(1024),
        }
    }

    /// Has the kernel make room for so many descriptors now. Each time that it doubles its table, every thread that opens a
    /// socket or a file waits until all of the machine's cores have been heard from, which on a busy one takes long.
    pub fn reserve(count: usize) -> io::Result<()> {
        let highest = count.try_into().map_err(io::Error::other)?;
        Ok(fcntl_dupfd_cloexec(io::stderr(), highest).map(drop)?)
    }
}
