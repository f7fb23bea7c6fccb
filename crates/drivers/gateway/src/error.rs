//! Why a gateway stops.

use std::io;
use std::net::SocketAddr;

/// A reason for which a gateway cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {address} ({key}): {error}")]
    Listen { key: &'static str, address: SocketAddr, error: io::Error },
    #[error("`listen` needs a port other than 0, with `lane_ports` further ones below 65535")]
    Ports,
    #[error("`listen`, `mqtt` and `broker_http` must have the same IP address")]
    Addresses,
    #[error("the kernel cannot forward: {0}")]
    Kernel(String),
    #[error(transparent)]
    Metadata(#[from] metadata::Fatal),
    #[error(transparent)]
    Io(#[from] io::Error),
}
