//! A send, and who has made it.

use ledger::{LedgerId, Now};

use crate::api::{Address, SendId};
use crate::deduplication::Stamp;
use crate::entries::Summary;
use crate::log::Publish;
use crate::shared::Producer;

#[derive(Clone, Copy, Debug)]
pub struct Incoming {
    pub address: Address,
    /// Its topic.
    pub ledger: LedgerId,
    pub producer: Producer,
    pub send: SendId,
    /// Whether it has waited for word of its transaction.
    pub has_waited: bool,
}

impl Incoming {
    /// What must be known of the send once its entry is confirmed.
    #[inline]
    pub(super) fn accepted(self, stamp: Stamp, summary: Summary, arrived: Now) -> Publish {
        let Self { address, ledger, producer, send, .. } = self;
        Publish { address, send, ledger, name: producer.name, stamp, summary, arrived }
    }
}
