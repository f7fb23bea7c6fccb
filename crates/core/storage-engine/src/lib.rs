//! A storage node's whole logic, without threads, clock or sockets, behind a disk interface.
//!
//! An entry is first written to the `journal`, where one sync covers many entries of many shards. In the `store` it waits
//! in a `buffer` until a `flush` writes the whole buffer to the `archive` as one sorted file. Once that
//! file is synced, the journal's space is reused. These are BookKeeper's journal, write cache
//! and entry logs. Under a load of large entries the journal's own file becomes that file, so they are written once.
//!
//! [`Node`] decides and never blocks. What needs the disk comes out of it as a [`Job`], which a driver runs on any
//! thread, and the simulator at any moment. The [`reconciler`] repairs and deletes closed generations, by asking
//! the node for [`Maintenance`].

#![warn(missing_docs)]

mod aligned;
pub mod catalogue_file;
mod disk;
mod error;
mod group_commit;
pub mod identity;
mod job;
mod journal;
pub mod limits_seen;
mod loads;
mod maintenance;
pub mod mark;
mod memory;
mod node;
pub mod reconciler;
mod settings;
mod space;
mod stats;
mod store;
mod surveyed;
mod sync_times;
mod watermarks;

pub use aligned::ALIGNMENT;
pub use disk::{Access, Disk, Files};
pub use error::{Fatal, OpenError, Result};
pub use group_commit::Unhurried;
pub use job::{Done, Job, Output, Queue};
pub use ledger::Key;
pub use ledger::witness::ConnectionId;
pub use maintenance::{Inventory, Maintenance, MaintenanceId, MaintenanceResult};
pub use memory::MemoryDisk;
pub use node::{Node, Setup};
pub use settings::Settings;
pub use stats::Stats;
pub use surveyed::Surveyed;
