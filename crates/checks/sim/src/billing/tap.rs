//! What brokers read and write on billing's connections, whether or not that ever reaches a client.

use std::collections::BTreeMap;

use message::TransactionId;
use pulsar_wire::{Ack, Command, Message, Subscribe};

use super::worker::SUBSCRIPTION;
use crate::network::Socket;

#[derive(Default)]
pub struct Tap {
    unanswered: BTreeMap<(Socket, u64), TransactionId>,
    /// The id of the worker's consumer on each connection that has had one.
    workers: BTreeMap<Socket, u64>,
    seen: Vec<Seen>,
}

pub enum Seen {
    /// A broker has refused an ack in this transaction.
    Refusal(TransactionId),
    /// A broker has read a worker's subscribe.
    Subscribe(Socket),
    /// A broker has written a delivery for a worker.
    Delivery(Socket, Message),
}

impl Tap {
    /// Takes what a broker reads or writes, even on a connection that has ended.
    pub fn observe(&mut self, socket: Socket, command: &Command) {
        match command {
            &Command::Ack(Ack {
                txn_id_high, txn_id_low: Some(number), request_id: Some(request), ..
            }) => {
                self.unanswered
                    .insert((socket, request), TransactionId { coordinator: txn_id_high.into(), number });
            }
            Command::AckResponse(answer) => {
                let id = self.unanswered.remove(&(socket, answer.request_id));
                self.seen.extend(id.filter(|_| answer.error.is_some()).map(Seen::Refusal));
            }
            Command::Subscribe(request) if request.subscription == SUBSCRIPTION => {
                let Subscribe { consumer_id, .. } = **request;
                self.workers.insert(socket, consumer_id);
                self.seen.push(Seen::Subscribe(socket));
            }
            Command::Message(message) if self.workers.get(&socket) == Some(&message.consumer_id) => {
                self.seen.push(Seen::Delivery(socket, message.clone()))
            }
            _ => {}
        }
    }

    pub fn take(&mut self) -> Vec<Seen> {
        std::mem::take(&mut self.seen)
    }
}
