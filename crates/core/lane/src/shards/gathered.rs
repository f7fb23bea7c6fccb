//! Small sends, acks and grants that wait for others of their turn, so that they make a batch.
//!
//! One that waits is as if it were still in its socket: all are carried out, in order, before the lane is told anything else.

use ledger::owner::unconfirmed_weight;
use topics::{Address, ClientId, Request};

use super::room::Room;

/// A batch's memory must fit in a core's own cache.
pub const BATCH_MAX: usize = 32;
/// A request's time is counted against the client that ends its batch, so a slow one is carried out at once.
const GATHERED_SEND_BYTES_MAX: usize = 8 << 10;
const GATHERED_ACK_ENTRIES_MAX: usize = 64;

/// The requests that have been read, and not yet carried out.
#[derive(Default)]
pub struct Gathered {
    requests: Vec<(Address, Request)>,
    /// What the sends among them will take of the lane's room.
    weight: usize,
}

impl Gathered {
    /// Adds a request, and returns whether they may all go on waiting.
    #[inline]
    pub fn add(&mut self, address: Address, request: Request, room: &Room) -> bool {
        let may_wait = match &request {
            Request::Send(_, Ok(body)) => {
                self.weight += unconfirmed_weight(body.bytes.len());
                body.bytes.len() <= GATHERED_SEND_BYTES_MAX && room.would_accept_after(self.weight)
            }
            Request::Ack(ack) => {
                ack.entries.as_ref().is_ok_and(|entries| entries.len() <= GATHERED_ACK_ENTRIES_MAX)
            }
            Request::Flow(_) => true,
            _ => false,
        };
        self.requests.push((address, request));
        may_wait && self.requests.len() < crate::shards::batch()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_any_of(&self, client: ClientId) -> bool {
        self.requests.iter().any(|(address, _)| address.client == client)
    }

    pub fn take(&mut self) -> Vec<(Address, Request)> {
        std::mem::take(self).requests
    }

    /// Keeps the memory of a list that was taken and has been emptied.
    pub fn reuse(&mut self, emptied: Vec<(Address, Request)>) {
        assert!(self.is_empty() && emptied.is_empty(), "carrying out a request reads no other");
        self.requests = emptied;
    }
}
