//! The unanswered subscribes of a client that does not repeat one when it is only told to try again.
//!
//! - Client: C++, and so Python and Node.js, from 4.0.1.
//! - Later releases: kept. It chooses between answers that the protocol allows, and that a mended client takes too.
//! - Timers: none.
//! - Bug: `journal/bugs/python-3-10-ignored-try-again.md`.
//!
//! From release 4.0.1 the C++ client takes a consumer for connected as soon as it has sent its subscribe, and a refusal
//! of the first subscribe does not undo that. `CloseConsumer` does, so one goes before each such refusal. It must
//! never follow a subscribe that the client has since closed or repeated: it would disconnect the newer one, which
//! would then succeed and receive nothing. If the two have crossed on the wire, only a new connection is free of it.

use std::collections::{BTreeMap, BTreeSet};

use lane::Lane;
use topics::{Attach, Attachment};

/// So many refusals are remembered. Ids rise, so the lowest is most likely of a consumer that has given up.
const REFUSED_MAX: usize = 1024;

/// What one connection waits for. The lane bounds the attaches that wait, and answers each.
#[derive(Debug, Default, PartialEq)]
pub struct OpenSubscribes {
    /// For each consumer's id, the id of its latest request.
    requests: BTreeMap<u64, u64>,
    /// This lane's `host:port`, for the `CloseConsumer` to name. One that names no broker doubles the client's
    /// backoff, as the refusal does again. The client does not go there, since the refusal restarts its timer.
    lane_address: Option<String>,
    /// The consumers that have been closed and refused, and have not subscribed again.
    refused: BTreeSet<u64>,
}

impl OpenSubscribes {
    pub fn on_attach(&mut self, attach: &Attach, lane: &Lane) {
        if let Attachment::Consumer(id) = attach.address.attachment {
            self.requests.insert(id, attach.request_id);
            self.refused.remove(&id);
            self.lane_address = lane.address();
        }
    }

    /// Returns whether this close has crossed the broker's own, which may then hit the next subscribe.
    pub fn on_close(&mut self, id: u64) -> bool {
        self.requests.remove(&id);
        self.refused.remove(&id)
    }

    /// Notes that a consumer is being closed and refused. Returns the address that the close is to name.
    pub fn on_refusal(&mut self, id: u64) -> Option<String> {
        if self.refused.len() == REFUSED_MAX {
            self.refused.pop_first();
        }
        self.refused.insert(id);
        self.lane_address.clone()
    }

    /// Returns whether this answers the subscribe that the consumer waits for.
    pub fn on_answer(&mut self, consumer_id: u64, request_id: u64) -> bool {
        self.requests.get(&consumer_id) == Some(&request_id) && self.requests.remove(&consumer_id).is_some()
    }
}
