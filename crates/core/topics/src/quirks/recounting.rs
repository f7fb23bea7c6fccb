//! A producer may number its messages anew at an attach, for which see `deduplication/quirks/own_count.rs`.
//!
//! - Client: C++, and so Python and Node.js. It numbers before it attaches to an added partition, and before 3.4.1 to a lazy one.
//!   Before 2.6.2 it hides its reconnections.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: none.
//! - Bug: `journal/bugs/old-python-counted-again.md`, `journal/bugs/python-ignored-every-receipt.md`.

use records::TopicName;

use super::client::Client;
use crate::api::{Counting, ProducerOptions};

/// Where a producer's count may stand when it attaches.
#[derive(Clone, Copy, Debug)]
pub struct CountAtAttach {
    pub counting: Counting,
    /// At least one, if it may be hiding a reconnection.
    pub reconnections: u64,
    /// Whether it may have numbered messages already, although it is new.
    pub may_have_begun: bool,
    /// Whether its partition may have been added while its client was sending.
    pub may_be_added: bool,
}

impl Client {
    pub fn counting(&self) -> Counting {
        self.client_quirks.counting
    }

    pub fn count_at_attach(&self, topic: &TopicName, request: &ProducerOptions) -> CountAtAttach {
        let may_hide_one = self.client_quirks.hides_reconnections && request.may_hide_reconnection;
        CountAtAttach {
            counting: self.counting(),
            reconnections: request.reconnections.max(may_hide_one.into()),
            may_have_begun: self.client_quirks.numbers_before_attaching && topic.partition_index().is_some(),
            may_be_added: topic.partition_index() > Some(0),
        }
    }
}
