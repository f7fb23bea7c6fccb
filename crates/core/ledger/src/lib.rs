//! The ledger protocol: write, fence, recover, read and reconcile, without I/O.
//!
//! Every topic has its own chain of single-writer ledgers, but a shard's ledgers are opened, fenced,
//! recovered and closed together, as one *generation*. `docs/internals/architecture.md` has the argument.

#![warn(missing_docs)]

pub mod archive;
pub mod catalogue_copy;
pub mod contents;
pub mod cut;
mod entry;
mod extents;
pub mod gauge;
#[cfg(test)]
mod golden;
mod id;
mod key;
pub mod lineage;
pub mod log;
pub mod meta;
pub mod owner;
pub mod packed;
pub mod pledge;
pub mod prefetch;
pub mod protocol;
pub mod racks;
pub mod read_time;
pub mod rebuild;
pub mod reconcile;
mod record;
pub mod replica;
mod replication;
pub mod roll_call;
pub mod scrub;
mod tenure;
mod time;
mod timeouts;
pub mod volume;
pub mod witness;

pub use entry::{AppendTime, Entry, EntryRef, Extent, Payload, Position, Ranges, payload_bytes};
pub use extents::Extents;
pub use formats::{Level, NotFinalized};
pub use id::{
    ClusterId, DiskId, EntryId, Epoch, GenerationId, Incarnation, LedgerId, NodeName, Revision, RollCallId,
    ShardId, SwapId,
};
pub use key::Key;
pub use record::{
    BrokerRecord, ClosedGeneration, ClusterSettings, GenerationFormat, Holder, OpenGeneration, Owner, Pledge,
    Presence, Repair, Seat, ShardRecord, Standing, StorageRecord, StorageState, Versioned,
};
pub use replication::{InvalidReplication, Replication, SeatSet};
pub use tenure::Tenure;
pub use time::{ClockDoubt, Now, Time, WallTime};
pub use timeouts::{LEASE, Timeouts};
