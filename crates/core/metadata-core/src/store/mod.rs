//! What every request is made of: keys, sealed records and guarded transactions.

pub mod checksum;
pub mod encoding;
pub mod error;
pub mod key;
pub mod kv;
pub mod pages;
