//! Sockets for one thread's event loop, the clock, and the HTTP status server.
//!
//! A turn of the loop is: [`Network::wait`], handle every [`Network::next_event`], [`Network::flush`].
//! In one turn a socket costs at most one read and one write, however many frames cross it.
//!
//! ```no_run
//! # fn echo() -> std::io::Result<()> {
//! use transport::{Event, Network};
//!
//! let mut network = Network::new()?;
//! network.listen(transport::bind("127.0.0.1:7000")?, transport::Callers::Nodes)?;
//! loop {
//!     network.wait(None)?;
//!     while let Some(event) = network.next_event() {
//!         match event {
//!             Event::Incoming(socket) => drop(network.adopt(socket, ())),
//!             Event::Readable(id) => network.read(id, |network, bytes| {
//!                 network.write(id, |output| output.extend_from_slice(bytes));
//!                 bytes.len()
//!             }),
//!             Event::Drained(_) | Event::Closed { .. } => {}
//!         }
//!     }
//!     network.flush();
//! }
//! # }
//! ```

mod audit;
pub mod browser;
mod buffers;
pub mod build;
pub mod call;
mod clock;
mod connection;
mod courier;
pub mod credentials;
mod descriptors;
mod dial;
mod entrance;
mod handover;
mod hello;
mod host;
mod https;
mod input;
mod inside;
pub mod json;
mod listener;
pub mod log;
mod logged_once;
pub mod logins;
mod names;
mod network;
pub mod node_build;
mod output;
mod outside;
pub mod own_core;
mod pieces;
pub mod pool;
pub mod proxy;
mod read_ahead;
mod resolver;
pub mod scheduling;
mod spelling;
pub mod status;
mod strangers;
mod stream;
mod table;
pub mod text;
mod tls;
pub mod websocket;
mod websocket_frames;

pub use audit::{AUDIT_PATH, Requester};
pub use buffers::OutputChange;
pub use clock::Clock;
pub use connection::Socket;
pub use credentials::{Callers, Speaker};
pub use descriptors::Descriptors;
pub use entrance::source_of;
pub use handover::Handover;
pub use host::{BadHost, Host, node_url};
pub use input::Awaited;
pub use inside::Inside;
pub use listener::bind;
pub use logged_once::LoggedOnce;
pub use mio::Waker;
pub use network::{Event, Network};
pub use pieces::SHARED_BYTES_MIN;
pub use spelling::spell_header;
pub use table::ConnectionId;
