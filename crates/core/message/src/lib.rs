//! The format of an entry: one message, one batch of messages, or one chunk of a large message.
//!
//! An entry is stored and delivered exactly as its producer laid it out, which is as Pulsar's clients do. This
//! crate reads that layout in place, and knows nothing of the commands that carry it.

#![warn(missing_docs)]

mod body;
mod claims;
mod compression;
mod content;
mod device;
pub mod fields;
mod index;
mod key_hash;
mod metadata;
mod parts;
mod series;
mod source;
mod thinning;
mod token;
mod transaction;
mod unpacking;

pub use body::{Body, KeyValue};
pub use claims::FalseClaim;
pub use compression::{LZ4, UNCOMPRESSED_BYTES_MAX, next_zstd_block};
pub use device::{DeviceStamp, EXPIRY_SECONDS};
pub use fields::Malformed;
pub use key_hash::{KEY_SLOTS, java_hash, key_hash, key_slot};
pub use metadata::{
    BATCH_MESSAGES_MAX, BatchEntries, COPIED_FROM_KAFKA, Chunk, Metadata, append_numbered_to_batch,
    append_to_batch,
};
pub use parts::{Part, PartProperties};
pub use series::Series;
pub use thinning::{Batched, append_keyed_to_batch};
pub use token::with_token;
pub use transaction::TransactionId;
pub use unpacking::{Plain, Unpacking};
