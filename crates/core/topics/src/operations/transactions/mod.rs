//! A shard's part in transactions. `journal/transactions.md` argues the protocol.
//!
//! | Step | File | Syncs awaited |
//! |---|---|---|
//! | A transaction begins | `coordinate.rs` | 0 |
//! | Go's client announces a topic | `announcements.rs` | 1 |
//! | A participant asks whether it is open | `queries.rs` | 0 |
//! | It stores a send, or holds an ack | `sends.rs`, `acks.rs` | 1 |
//! | The coordinator saves the ending, and announces it | `coordinate.rs` | 1 |
//! | Participants carry that out, save it, and report | `settle.rs` | 0 |
//!
//! `../letters.rs` takes what shards tell each other, and lets the requests go on that have waited for it.

pub mod acks;
pub mod announcements;
pub mod coordinate;
pub mod inquiries;
pub mod queries;
pub mod sends;
pub mod settle;
pub mod summed_acks;
