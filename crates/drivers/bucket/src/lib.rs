//! The client of an object store: Amazon S3, anything that speaks its protocol, or a directory.
//!
//! An object appears whole or not at all, and is durable once its write returns. A request that fails may still have
//! been carried out. Nothing here knows what the objects hold.

#![warn(missing_docs)]

mod address;
mod client;
mod directory;
mod error;
mod for_packs;
mod keys;
mod s3;
mod skew;
mod unanswered;

pub use address::Address;
pub use client::{Bucket, Object};
pub use error::Error;
