//! The host that publishes positions and deletions. It has one producer, so the topic has them in the order of their sending.

use std::time::Duration;

use ledger::Time;
use message::{Chunk, Metadata, TransactionId, append_keyed_to_batch};
use pulsar_wire::TransactionAction::{Abort, Commit};
use pulsar_wire::{
    Command, EndTransaction, NewTransaction, ServerError, TransactionAction, TransactionResponse,
};

use super::history::{History, POSITIONS, Report, Sending};
use crate::billing::{Endpoints, News};
use crate::check::violated;
use crate::client::Kind;
use crate::dice::Dice;
use crate::env::Env;
use crate::host::Host;
use crate::network::Socket;
use crate::scenario::Scenario;

const SENDINGS_MAX: usize = 120;
const CALL_PATIENCE: Duration = Duration::from_millis(1_500);
const LZ4: u32 = 1;

pub struct Depot {
    /// A send is named by its sending, unless it is a chunk that others follow.
    endpoints: Endpoints<Option<usize>>,
    trucks: u8,
    /// The chance that a batch is encrypted, and that a transaction is begun.
    sealing: f64,
    transacting: f64,
    phase: Phase,
    next_at: Time,
    /// The request id of the phase's last call.
    call: u64,
}

#[derive(Clone, Copy)]
enum Phase {
    Plain,
    Beginning,
    /// With the first sending that is a part of it.
    Open(TransactionId, usize),
    Ending(TransactionId, usize, TransactionAction),
}

impl Depot {
    pub fn new(host: Host, scenario: &Scenario, mut dice: Dice) -> Self {
        let (trucks, sealing, transacting) =
            (dice.within(2..=16), dice.pick(&[0.0, 0.0, 0.1]), dice.pick(&[0.0, 0.1]));
        let mut endpoints = Endpoints::new(host, Kind::Java, scenario.brokers, dice);
        endpoints.add(POSITIONS, None);
        Self { endpoints, trucks, sealing, transacting, phase: Phase::Plain, next_at: Time(0), call: 0 }
    }

    pub fn tick(&mut self, env: &mut Env, history: &mut History) {
        self.endpoints.tick(env);
        let is_over = history.is_winding_down || history.sendings.len() >= SENDINGS_MAX;
        if matches!(self.phase, Phase::Plain) && !self.endpoints.has_pending() {
            history.settled = history.sendings.len();
            history.is_complete = history.is_winding_down;
        }
        if env.now() < self.next_at || !self.endpoints.have_all_attached() {
            return;
        }
        let dice = &mut self.endpoints.dice;
        // In a long pause, a table comes to account for the whole topic.
        let pause = if dice.chance(0.05) { 500..=1_500 } else { 1..=100 };
        self.next_at = env.now() + dice.millis(pause);
        match self.phase {
            Phase::Plain if is_over => {}
            Phase::Plain if dice.chance(self.transacting) => self.phase = Phase::Beginning,
            Phase::Plain => self.publish(env, None, history),
            Phase::Open(id, first) if is_over || dice.chance(0.3) => {
                self.phase = Phase::Ending(id, first, dice.pick(&[Commit, Abort]))
            }
            Phase::Open(id, _) => self.publish(env, Some(id), history),
            Phase::Ending(..) if self.endpoints.has_pending() => {}
            Phase::Beginning | Phase::Ending(..) => self.call_coordinator(env),
        }
    }

    fn call_coordinator(&mut self, env: &mut Env) {
        let request_id = self.endpoints.request_id();
        self.call = request_id;
        self.next_at = env.now() + CALL_PATIENCE;
        if let Phase::Ending(id, _, wish) = self.phase {
            let (txn_id_high, txn_id_low) = (id.coordinator, id.number);
            self.endpoints
                .call(env, EndTransaction { request_id, txn_id_high, txn_id_low, action: wish.into() });
        } else {
            self.endpoints.call(env, NewTransaction { request_id, coordinator: 0, timeout_millis: 8_000 });
        }
    }

    fn publish(&mut self, env: &mut Env, transaction: Option<TransactionId>, history: &mut History) {
        let (number, dice) = (history.sendings.len(), &mut self.endpoints.dice);
        let batch_size = dice.chance(0.6).then(|| dice.within(1..=6));
        let mut report = |index: u32| -> Report {
            let value = [number as u8, index as u8].repeat(dice.pick(&[0, 0, 1, 1, 1, 1, 30]));
            (dice.chance(0.95).then(|| b'a' + dice.within(0..=self.trucks - 1)), value)
        };
        let reports: Vec<Report> = (0..batch_size.unwrap_or(1)).map(&mut report).collect();
        let metadata = Metadata { sequence_id: number as u64, batch_size, ..Metadata::default() };
        if batch_size.is_some() {
            let (metadata, payload) = self.batch_of(&reports, metadata);
            self.endpoints.send(env, 0, Some(number), metadata, &payload, transaction);
        } else {
            let (key, value) = (reports[0].0.map(|key| [key]), &reports[0].1);
            let count = if value.len() > 2 && transaction.is_none() { 3 } else { 1 };
            let (uuid, size) = (number.to_string(), value.len() / count as usize);
            for index in 0..count {
                let metadata = Metadata {
                    partition_key: key.as_ref().map(|key| &key[..]),
                    chunk: (count > 1).then_some(Chunk { uuid: uuid.as_bytes(), index, count }),
                    chunked_bytes: if count > 1 { value.len() as u32 } else { 0 },
                    ..metadata
                };
                let part = &value[index as usize * size..][..size];
                self.endpoints.send(
                    env,
                    0,
                    (index + 1 == count).then_some(number),
                    metadata,
                    part,
                    transaction,
                );
            }
        }
        history.sendings.push(Sending { reports, place: None, is_committed: transaction.is_none() });
    }

    fn batch_of<'a>(&mut self, reports: &[Report], metadata: Metadata<'a>) -> (Metadata<'a>, Vec<u8>) {
        let mut batch = Vec::new();
        for (key, value) in reports {
            match key {
                Some(key) => append_keyed_to_batch(&[*key], value, &mut batch),
                None => message::append_to_batch(value, &mut batch),
            }
        }
        if self.endpoints.dice.chance(0.3) {
            let uncompressed_size = batch.len() as u32;
            (Metadata { compression: LZ4, uncompressed_size, ..metadata }, lz4_flex::block::compress(&batch))
        } else {
            (Metadata { is_encrypted: self.endpoints.dice.chance(self.sealing), ..metadata }, batch)
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, history: &mut History) {
        for news in self.endpoints.on_arrival(env, socket) {
            match news {
                News::Sent(_, Some(number), place) => history.sendings[number].place = place,
                News::Answer(Command::TransactionResponse(_, answer)) if answer.request_id == self.call => {
                    self.on_response(&answer, env, history)
                }
                News::Sent(..) | News::Delivered(..) | News::Answer(_) => {}
            }
        }
    }

    fn on_response(&mut self, answer: &TransactionResponse, env: &Env, history: &mut History) {
        self.phase = match (self.phase, answer.error.map(|_| answer.error())) {
            (Phase::Beginning, None) => Phase::Open(
                TransactionId { coordinator: 0, number: answer.txn_id_low },
                history.sendings.len(),
            ),
            (Phase::Ending(_, first, wish), error @ (None | Some(ServerError::InvalidTransactionStatus))) => {
                for sending in &mut history.sendings[first..] {
                    sending.is_committed = wish == Commit && error.is_none();
                }
                Phase::Plain
            }
            // Whatever its wall clock does, a coordinator keeps an ending for an hour, which is far longer than a run.
            (Phase::Ending(id, ..), Some(ServerError::TransactionNotFound)) => {
                violated!(Transactions, "the coordinator has forgotten {id}")
            }
            _ => return,
        };
        self.next_at = env.now();
    }
}
