//! The limits' lease while the metadata store cannot be asked.
//!
//! A lane drops messages by a limit only for [`LIMITS_LEASE`](records::LIMITS_LEASE) after it was told that the limit is
//! current (`lease_renewal.rs` in the crate `lane`). Without the store, a broker asks its [`Seats`], and each of those gives
//! its [`Word`]. Whoever changes a limit waits for both kinds of lease (`limits/in_force.rs` in the crate `metadata`).

mod question;
mod seats;
mod word;

pub use self::question::{Premise, Question, Seating};
pub use self::seats::{Poll, Seats, Tally};
pub use self::word::Word;
