//! What can be done to a shard, with one file for each operation. None of them imports one that imports it.

pub mod acknowledge;
pub mod attach;
pub mod attach_consumer;
pub mod attach_producer;
pub mod create;
pub mod dating;
pub mod detach;
pub mod dispatch;
pub mod epochs;
pub mod handover;
pub mod holds;
pub mod housekeeping;
pub mod invariants;
pub mod log_events;
pub mod operator;
pub mod peek;
pub mod publish;
pub mod readers;
pub mod report;
pub mod requests;
pub mod retention;
pub mod rivals;
pub mod seek;
pub mod takeover;
pub mod unload;
pub mod waiting;
