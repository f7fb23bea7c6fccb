//! A send, and who has made it.

use ledger::LedgerId;

use crate::api::{Address, SendId};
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
