//! The owner's side of the protocol, in scripts: real takeovers and logs against real storage nodes and
//! metadata requests, over a network that holds back exactly what a script says.
//!
//! A test named `failure_NN_…` replays a known failure of this family of protocols, as numbered in
//! `tests/EVIDENCE.md`.

mod broker;
mod cluster;
mod consent;
mod decision;
mod forks;
mod holders;
mod large_tails;
mod nodes;
mod pacing;
mod placement;
mod racks;
mod reading;
mod recovery;
mod roll_call;
mod seats;
mod stuck_uploads;
mod testimony;
mod uploads;
mod writing;
