//! A shard's topics over a log in memory, which confirms, answers and changes owner when told to.

mod attaching;
mod behind;
mod budgets;
mod claims;
mod clocks;
mod consuming;
mod costs;
mod deduplication;
mod delays;
mod deletion;
mod encryption;
mod failures;
mod forged;
mod hostile;
mod log;
mod loss;
mod non_persistent;
mod operator;
mod options;
mod publishing;
mod random;
mod readers;
mod retention;
mod rig;
mod sharing;
mod state;
