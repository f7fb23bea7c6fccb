//! Workarounds for faults of the stock clients.
//!
//! Each is one file, which names its client, its releases, its timers and its bug. It is a small state machine that is
//! told what has happened and says what to do, and it touches no topic. Only this folder and `deduplication/quirks/` read a
//! client's [`ClientQuirks`](crate::ClientQuirks). The rest of the crate sees hooks:
//!
//! - [`ConsumerQuirks`], for attach, permits, delivery, ack, seek and eviction.
//! - [`SubscriptionQuirks`], for what outlives a consumer's attachment.
//! - [`LookupHolds`], for the lookups that must wait.
//! - [`ArrivingReader`], for where a reader goes on.
//! - [`Client`], for producers, whose workarounds keep their state with the connection or with their name.
//!
//! A new workaround is admitted only for a loss or a wrong answer in a supported release, which Pulsar does not share.

mod batches;
mod chunk_ids;
mod chunk_receipts;
mod client;
mod closed_producer;
mod consumer;
mod doubled_permit;
mod early_requests;
mod empty_queue;
mod failed_transaction;
mod first_deliveries;
mod former_uses;
mod hasty_producer;
mod hidden_epoch;
mod hidden_sends;
mod ignored_eviction;
mod inherited_acks;
mod kept_start;
mod late_receipts;
mod left_behind;
mod namesake_chunks;
mod overtaking_attach;
mod packed_start;
mod recounting;
mod refused_list;
mod refused_send;
mod relay;
mod repeated_batch_acks;
mod restamped_resends;
mod returning_reader;
mod second_attach;
mod sibling_seeks;
mod size_limit;
mod skip_at_a_crash;
mod slow_sorting;
mod stale_acks;
mod subscription;
mod turn;
mod unheeded_answers;
mod warning_lookups;

pub use self::chunk_receipts::HELD_RECEIPTS_ASSURED;
pub use self::client::Client;
pub use self::closed_producer::{Presence, RETURN_WHEN_ASKED};
pub use self::consumer::{ConsumerQuirks, Departure, Grant, Welcome};
pub use self::empty_queue::CountCheck;
pub use self::first_deliveries::{Progress, Taken};
pub use self::former_uses::FormerUses;
pub use self::hasty_producer::{AbsentProducers, Patience};
pub use self::hidden_sends::{AMBIGUOUS_BATCH, Announcers};
pub use self::kept_start::is_before_start;
pub use self::late_receipts::may_have_timed_out;
pub use self::overtaking_attach::{LostProducers, SendDigest};
pub use self::packed_start::PackedStart;
pub use self::recounting::CountAtAttach;
pub use self::repeated_batch_acks::{check_plain_ack, newest_of};
pub use self::returning_reader::{ArrivingReader, Known, Settlement};
pub use self::second_attach::EarlierAnswers;
pub use self::sibling_seeks::OTHER_SEEKS_MAX;
pub use self::size_limit::Outgrown;
pub use self::skip_at_a_crash::{LookupHold, LookupHolds};
pub use self::slow_sorting::{QUIET, QUIET_BEFORE_SEEK, SORTING_MAX};
pub use self::stale_acks::GATHERED_ACKS;
pub use self::subscription::{Joining, SubscriptionQuirks};
pub use self::turn::Turn;
pub use self::unheeded_answers::UnheededAnswers;
pub use self::warning_lookups::WarningLookups;
