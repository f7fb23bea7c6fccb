//! How a worker's client names one message of a batch in an ack.

use pulsar_wire::{AckId, Message};

use crate::client::Kind;

/// What Go's client keeps for each delivery of a batch: a bit for each message that the application has not acked from it.
#[derive(Default)]
pub struct Trackers(Vec<Vec<i64>>);

/// One message of a delivery.
#[derive(Clone, Copy)]
pub struct Slot {
    pub place: (i64, i64),
    delivery: usize,
    pub index: u32,
    size: u32,
}

impl Trackers {
    /// Returns the slots of all of a delivery's messages, of which there are so many.
    pub fn on_delivery(
        &mut self,
        kind: Kind,
        message: &Message,
        size: u32,
    ) -> impl Iterator<Item = Slot> + use<> {
        let inherits = kind == Kind::NewerGo && !message.ack_set.is_empty();
        self.0.push(if inherits { message.ack_set.clone() } else { vec![(1 << size) - 1] });
        let (place, delivery) = ((message.message_id.ledger, message.message_id.entry), self.0.len() - 1);
        (0..size).map(move |index| Slot { place, delivery, index, size })
    }

    /// Java names the one message. Go also names all that it has ever acked from that delivery, however that has ended.
    pub fn ack(&mut self, kind: Kind, Slot { place, delivery, index, size }: Slot) -> AckId {
        let (whole, tracker) = (AckId::new(place.0, place.1), &mut self.0[delivery]);
        tracker[0] &= !(1 << index);
        if size == 1 || (kind.is_go() && tracker.iter().all(|&word| word == 0)) {
            whole
        } else if kind.is_go() {
            AckId { ack_set: tracker.clone(), ..whole }
        } else {
            AckId {
                ack_set: vec![(1 << size) - 1 - (1 << index)],
                batch_size: Some(size.cast_signed()),
                ..whole
            }
        }
    }
}
