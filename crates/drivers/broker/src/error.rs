//! Why a broker could not start, or had to stop.

use std::io;
use std::net::SocketAddr;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {address}: {error}; free the port, or change `{key}`")]
    Listen { key: &'static str, address: SocketAddr, error: io::Error },
    #[error(
        "{threads} threads need a port each from {port} up; give `listen` and `advertise` a port that leaves room"
    )]
    Ports { port: u16, threads: u16 },
    #[error(
        "`memory_bytes` leaves each thread {lane_bytes} bytes, and a thread needs {lane_bytes_min}; \
         raise it, or lower `threads`"
    )]
    TooLittleMemory { lane_bytes: usize, lane_bytes_min: usize },
    #[error("{0}")]
    Regions(&'static str),
    #[error("one of this broker's threads has stopped running; start the broker again")]
    HungLane,
    #[error(transparent)]
    Metadata(#[from] metadata::Fatal),
    #[error(transparent)]
    Lane(#[from] lane::Fatal),
    #[error("cannot use the `bucket`: {0}")]
    Bucket(#[from] bucket::Error),
    #[error(transparent)]
    Site(#[from] metadata::backup::site::Site),
    #[error("the operating system refused: {0}")]
    System(#[from] io::Error),
}
