//! A transaction in which an ack has failed can be neither committed nor aborted by its application.
//!
//! - Client: Go. Shown in 0.21. From 0.22 the application can abort it, but still cannot commit it.
//! - Later releases: kept. One that could commit after a failed ack is told of the abort instead.
//! - Timers: none.
//! - Bug: `journal/transactions.md`.
//!
//! It would hold its other acks, and stop the consumers of its topics, until it times out. So the broker aborts it.

use super::client::Client;

impl Client {
    pub fn cannot_end_failed_transactions(&self) -> bool {
        self.client_quirks.strands_transactions
    }
}
