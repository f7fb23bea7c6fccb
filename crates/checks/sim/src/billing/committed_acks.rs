//! No broker sends a message once a worker has heard that its ack is committed.
//!
//! An owner that has been deposed may, so a delivery is judged only if it is on the connection that the ack took, or if its
//! consumer has subscribed since the commit. A delivery that was on its way before the commit is no fault either, which is why
//! this goes by when a broker writes it.

use std::collections::BTreeMap;

use pulsar_wire::Message;

use super::audit::Place;
use super::trackers::Slot;
use crate::check::ensure;
use crate::network::Socket;

#[derive(Default)]
pub struct CommittedAcks {
    /// For each message of an entry, the number of its commit, and the broker's end of the connection that its ack took.
    all: BTreeMap<(Place, u32), (usize, Socket)>,
    /// How many there were at each connection's last subscribe.
    at_subscribe: BTreeMap<Socket, usize>,
}

impl CommittedAcks {
    pub fn on_commit(&mut self, slot: Slot, socket: Socket) {
        let number = self.all.len();
        self.all.entry((slot.place, slot.index)).or_insert((number, socket));
    }

    pub fn on_subscribe(&mut self, socket: Socket) {
        self.at_subscribe.insert(socket, self.all.len());
    }

    pub fn on_delivery(&self, socket: Socket, message: &Message) {
        let place = (message.message_id.ledger, message.message_id.entry);
        for (&(_, index), &(number, acked_on)) in self.all.range((place, 0)..=(place, u32::MAX)) {
            let is_offered = message.ack_set.first().is_none_or(|unacked| unacked >> index & 1 == 1);
            let must_know =
                socket == acked_on || self.at_subscribe.get(&socket).is_some_and(|&count| number < count);
            ensure!(
                !(is_offered && must_know),
                Transactions,
                "message {index} of {place:?} is sent after its ack has committed"
            );
        }
    }
}
