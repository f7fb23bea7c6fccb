//! The web console, at `/` on every broker's HTTP port.
//!
//! While a page is open, the broker that serves it surveys the cluster once a second: it reads every
//! node's `/metrics` and every broker's bulletin. That runs on a thread of its own, asks no lane
//! anything, and costs the same for any number of topics or viewers. The console only reads.

mod absences;
mod bulletin;
mod console;
mod forecast;
mod likeness;
mod lock;
mod node;
mod overview;
mod page;
mod repair;
mod routes;
mod sample;
mod survey;
mod surveyor;
mod takeovers;
mod topic;
mod topic_list;
mod verdict;
mod visit;
mod watched;
mod words;
mod zones;

pub use self::bulletin::{Lanes, Timelines};
pub use self::console::Console;
