//! One shard's topics: publishing, deduplication, subscriptions and retention, above a [`Log`](ledger::log::Log).
//!
//! Typed [requests](Request) come in, and [events](Event) go out. The crate does no I/O, and knows no wire protocol.
//! Inputs only note what has to be done. [`Topics::flush`] does it, for the topics that were touched.
//!
//! Three rules keep the promises. Only confirmed entries are acknowledged, delivered or named. What changes durable
//! state is answered once the state ledger has confirmed it. And an answer that a deposed owner could get wrong waits
//! until the log has confirmed something that was begun after the question (`log/pending.rs`).
//!
//! Each line of this list uses only the lines below it.
//!
//! - `topics.rs` is the way in, and only routes.
//! - `operations/` has one file for each thing that can happen. Begin with `publish/`.
//! - `shard.rs` holds the parts of one shard that an operation works with: `agenda.rs`, `participant.rs` and those below.
//! - `state/` writes and loads the state ledger.
//! - `topic/` is one topic, with its producers, its subscriptions and the rules of its retention.
//! - `coordinator/` decides transactions, and `withheld.rs` knows which entries they keep from consumers.
//! - `sessions/` is what a topic keeps for devices, and `homed_groups.rs` what it keeps for Kafka's consumer groups.
//! - `compaction/` makes a topic's tables.
//! - `backlog/` weighs what a subscription has not acked.
//! - `subscription/` is one subscription, with its consumers, its dispatcher and its seek.
//! - `log/` is what waits for the log.
//! - `shared/` is what all the shards of a lane have in common.
//! - `deduplication/` tells a resend from a new message, with the help of `connections.rs`.
//! - `quirks/` has the workarounds for stock clients, one in each file.
//! - `cursor/` is what a subscription has acked, and `places.rs` where each reader is.
//! - `feed/` is what a feed's partition and its sources know of each other.
//! - `shelf/` is how a compacted topic's tables are stored.
//! - `entries/` knows where a topic's entries are and when they were stored.
//! - `api/`, `settings.rs` and `stored.rs` are plain values, and `prefetch.rs` asks for memory early.

#![warn(missing_docs)]

mod agenda;
mod api;
mod backlog;
mod compaction;
mod connections;
mod coordinator;
mod cursor;
mod deduplication;
mod entries;
mod expected_clients;
mod feed;
#[cfg(test)]
mod golden;
mod homed_groups;
mod ledger_list;
mod log;
mod marked_ends;
mod operations;
mod overwrites;
mod participant;
mod places;
mod prefetch;
mod quirks;
mod sessions;
mod settings;
mod shard;
mod shared;
mod shelf;
mod state;
pub mod stored;
mod subscription;
mod topic;
mod topics;
mod withheld;

pub use self::api::{
    Access, Ack, Address, Attach, Attachment, BatchIndex, ClientId, ClientQuirks, ConsumerOptions,
    ConsumerStats, Counting, Delivery, DropReason, Drops, EntryPart, Event, Events, Handle, InTransaction,
    Labels, LastId, Located, Mark, MessageId, NAME_BYTES_MAX, ProducerAttached, ProducerOptions, Progress,
    Rate, Redeliver, Refusal, RefusalKind, Request, Role, Scale, SeekTarget, SendId, StartAt,
    SubscriptionKind, Target, Unplaced, Weight, admin, census, devices, groups, transactions,
};
pub use self::connections::Connections;
pub use self::entries::{has_tag, is_stand_in, position_of};
pub use self::homed_groups::StoredGroup;
pub use self::operations::attach::validate;
pub use self::operations::devices::DeviceStore;
pub use self::operations::groups::GroupStore;
pub use self::operations::invariants::Totals;
pub use self::operations::prefetch::Errand;
pub use self::operations::requests::Sequel;
pub use self::prefetch::{Pass, prefetch};
pub use self::quirks::{LookupHold, SORTING_MAX};
pub use self::sessions::{Guest, Held, Retained, Session, SmallMap};
pub use self::settings::{BudgetTuning, TopicTuning};
pub use self::shared::{
    BudgetStats, Budgets, BusyTopic, Censuses, Context, DiskRoom, DropCounts, DropTotals, HotProducer,
    Laggard, Latencies, Policies, RelayedRequest, RelayedRequests, Rests, Service, Shared, TopTen,
    TopicStats, Wait, WaitingAttach, Waitlist,
};
pub use self::subscription::{Properties, Repose};
pub use self::topics::Topics;
