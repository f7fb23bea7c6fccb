//! One thread's Pulsar client. Through faults it does what the Java client does: it pings, drops a
//! silent socket, backs off, looks the topic up again and follows a broker's hint. A stall measured
//! through it is therefore one that a user would see.
//!
//! It keeps producers and consumers attached, and knows nothing of messages: resending and permits
//! are up to its owner, who hears of every attachment. `ledgerline produce`, `consume` and `bench` use it.

mod attach;
mod attachment;
mod client;
pub mod clock;
mod hosts;
mod id;
mod links;
pub mod neighbours;
mod questions;
mod sharing;
pub mod target;

pub use attachment::Request;
pub use client::{Client, Notice, Settings};
pub use id::Id;
pub use links::{Handle, Pool};
pub use questions::Questions;
pub use sharing::Sharing;
