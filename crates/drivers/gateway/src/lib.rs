//! The gateway's driver: sockets, checks and the kernel's rules around [`control::gateway::Gateway`], which makes every decision.
//!
//! The gateway listens on all its ports, and relays whoever reaches it. Where it may, it also has the kernel forward the same
//! ports, and callers then never reach it. Both ways follow one plan.

mod checks;
mod config;
mod error;
mod kernel;
mod relay;
mod serve;
mod status;

pub use config::Config;
pub use error::Error;
pub use serve::run;
