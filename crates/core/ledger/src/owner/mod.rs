//! The owner's side of the protocol.
//!
//! A [`Takeover`] claims a shard and decides where its log ends. It yields a [`ShardLog`], which writes,
//! rolls and reads until the shard is lost. Both act only through an [`Env`], which all the shards of
//! one thread share, so that their requests leave in common frames.

mod archiver;
mod bucket_read;
mod challenge;
mod circle;
mod consent;
mod consolidation;
mod copies;
mod copying;
mod copyset;
mod decision;
mod encloser;
mod env;
mod far;
mod gathering;
mod merge;
mod moved_seats;
mod nodes;
mod patrol;
mod placement;
mod reader;
mod recovery;
mod report;
mod roll;
mod rolls;
mod scrubber;
mod seating;
mod shard_log;
mod shared_set;
mod streams;
mod swap;
mod takeover;
mod trim;
mod upload;
mod uploads;
mod window;
mod writer;

pub use archiver::Unarchived;
pub use copies::extra_holders;
pub use copyset::Rank;
pub use decision::{Decision, Recovered, Testimony, decide};
pub use env::{ArchiveTuning, Env, LogTuning};
pub use far::SentMark;
pub use nodes::{Health, Node, Nodes, Outgoing};
pub use report::{GenerationEnd, LedgerEnd, SeatReport, TakeoverReport, TestimonyKind};
pub use roll::ENTRIES_MAX;
pub use rolls::RollTurn;
pub use scrubber::ScrubStanding;
pub use shard_log::ShardLog;
pub use streams::Notice;
pub use takeover::{Progress, Takeover};
pub use writer::unconfirmed_weight;

use crate::{ShardRecord, Versioned};

/// Why a broker no longer has a shard, or never got it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    /// A seat refused an append: another broker has claimed the shard.
    Fenced,
    /// The shard's record is not the one that this broker wrote.
    Superseded(Option<Box<Versioned<ShardRecord>>>),
    /// The metadata store did not answer the claim. Nothing was done under it, so it can be made again.
    ClaimUnknown,
    /// The metadata store has had a cold start during a swap. The shard is claimed afresh after the roll call.
    StoreRestarted,
}
