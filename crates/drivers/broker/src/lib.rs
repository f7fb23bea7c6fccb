//! The broker's driver: sockets, threads and signals around [`lane::Server`], which makes every decision.
//!
//! Each lane is a thread with its own port, storage links and shards, so a message takes no lock and
//! crosses no thread. One more thread, the control thread, speaks to etcd and serves HTTP. What clients ask
//! of the catalogue and of the admin API runs on two threads of its own, and TLS handshakes run on the greeters.

mod advertised;
mod archive;
mod aside;
mod backlog_metrics;
mod backup;
mod clock_check;
mod config;
mod control_thread;
mod door;
mod errands;
mod error;
mod event_loop;
mod gateways;
mod grants;
mod greeter;
mod handle;
mod home;
mod memory;
mod metrics;
mod neighbours;
mod operator;
mod ports;
mod post_mortem;
mod protocols;
mod provider_keys;
mod relays;
mod seat_lines;
mod seat_polls;
mod shutdown;
mod status;
mod threads;
mod watchdog;

pub use backup::{backs_up, examine_bucket};
pub use config::Config;
pub use control_thread::run;
pub use error::Error;
