//! The requests that must be refused before the broker closes their connection.
//!
//! - Client: Python, and so all that announce themselves as C++. Shown in Python 3.13.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/python-took-an-error-for-success.md`.
//!
//! Python's client raises nothing for a request whose connection ends. So its seek and its unsubscribe return as if they
//! had succeeded, and its question is answered with no.

use std::collections::BTreeSet;

use pulsar_wire::{Command, ServerError};
use topics::Request;

/// So many requests are remembered. Ids rise, so the lowest has most likely timed out.
const UNANSWERED_MAX: usize = 1024;

/// The ids of one connection's requests.
#[derive(Debug, Default, PartialEq)]
pub struct OpenRequests(BTreeSet<u64>);

impl OpenRequests {
    pub fn on_request(&mut self, request: &Request) {
        if let Request::Seek(request_id, _)
        | Request::LastId(request_id)
        | Request::Unsubscribe { request_id, .. } = request
        {
            if self.0.len() == UNANSWERED_MAX {
                self.0.pop_first();
            }
            self.0.insert(*request_id);
        }
    }

    pub fn on_answer(&mut self, request_id: u64) {
        self.0.remove(&request_id);
    }

    /// An error for each, of a kind that Python raises.
    pub fn refusals(self) -> impl Iterator<Item = Command> {
        let reason = "the broker is closing this connection, and this may not have been done; repeat it";
        self.0
            .into_iter()
            .map(move |request_id| Command::error(request_id, ServerError::ConsumerNotFound, reason))
    }
}
