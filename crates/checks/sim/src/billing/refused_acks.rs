//! The transactions in which a broker has refused an ack, whether or not that refusal reaches its client.

use std::collections::BTreeMap;

use message::TransactionId;
use pulsar_wire::{Ack, Command};

use crate::network::Socket;

#[derive(Default)]
pub struct RefusedAcks {
    unanswered: BTreeMap<(Socket, u64), TransactionId>,
    refused: Vec<TransactionId>,
}

impl RefusedAcks {
    /// Takes what a broker reads or writes on one of billing's connections, even one that has ended.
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
                self.refused.extend(id.filter(|_| answer.error.is_some()));
            }
            _ => {}
        }
    }

    pub fn take(&mut self) -> Vec<TransactionId> {
        std::mem::take(&mut self.refused)
    }
}
