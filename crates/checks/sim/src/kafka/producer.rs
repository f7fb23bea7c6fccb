//! An idempotent producer's batches for one partition, of which up to five lack a receipt.

use std::collections::VecDeque;
use std::ops::Range;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{ApiKey, ProduceRequest};
use rig::kafka;

use super::TOPIC;
use super::line::Line;
use super::records::{Records, value_of};
use crate::env::Env;
use crate::network::Socket;

const BATCHES_MAX: usize = 5;

/// The sequence numbers of its records.
type Batch = Range<i32>;

/// What a client does once a batch has been refused with a code that it tries again at.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recovery {
    /// It sends one batch at a time, until the refused ones have their receipts, as Java's does.
    OneByOne,
    /// It awaits the other answers, and then sends all that have failed, as librdkafka does.
    AfterDraining,
    /// It sends the batch again behind those that are on their way.
    AtOnce,
}

pub struct Producer {
    number: usize,
    partition: usize,
    line: Line<Batch>,
    recovery: Recovery,
    /// Those without a receipt.
    batches: VecDeque<Batch>,
    /// Where the last batch that was refused ends.
    refused_until: i32,
    next: i32,
}

impl Producer {
    pub fn new(number: usize, partition: usize, mut line: Line<Batch>) -> Self {
        let recovery = line.dice.pick(&[Recovery::OneByOne, Recovery::AfterDraining, Recovery::AtOnce]);
        Self { number, partition, line, recovery, batches: VecDeque::new(), refused_until: 0, next: 0 }
    }

    /// It makes each further batch with the chance `eagerness`.
    pub fn tick(&mut self, env: &mut Env, eagerness: f64, records: &mut Records) {
        if self.line.dice.chance(eagerness / 20.0) {
            self.line.hang_up(env);
        }
        while self.batches.len() < BATCHES_MAX && self.line.dice.chance(eagerness) {
            let batch = self.next..self.next + self.line.dice.pick(&[1, 1, 2, 7]);
            batch.clone().for_each(|number| records.on_made((self.number, number), env.now()));
            self.next = batch.end;
            self.batches.push_back(batch);
        }
        let Some(oldest) = self.batches.front().filter(|_| self.line.reach(env)) else { return };
        let open = Vec::from_iter(self.line.open_requests().cloned());
        let room = match self.recovery {
            Recovery::OneByOne | Recovery::AfterDraining
                if oldest.start < self.refused_until && !open.is_empty() =>
            {
                0
            }
            Recovery::OneByOne if oldest.start < self.refused_until => 1,
            _ => BATCHES_MAX,
        };
        for batch in self.batches.iter().filter(|batch| !open.contains(batch)).take(room) {
            let values = batch.clone().map(|number| value_of((self.number, number)));
            let mut request = kafka::produce(TOPIC, kafka::batch(self.number as i64, batch.start, values));
            request.topic_data[0].partition_data[0].index = self.partition as i32;
            self.line.send(env, &request, batch.clone());
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, records: &mut Records) {
        while let Some((batch, answer)) = self.line.receive(env, socket) {
            let answer = answer.to::<ProduceRequest>();
            let receipt = &answer.responses[0].partition_responses[0];
            match self.line.react(env, ApiKey::Produce, receipt.error_code, &[Code::DuplicateSequenceNumber])
            {
                Ok(()) => (receipt.base_offset..)
                    .zip(batch.clone())
                    .filter(|_| receipt.base_offset >= 0)
                    .for_each(|(offset, number)| records.note(offset, (self.number, number))),
                Err(Some(_)) => probe::reached("kafka: a receipt has no offset"),
                Err(None) => {
                    self.refused_until = self.refused_until.max(batch.end);
                    continue;
                }
            }
            self.batches.retain(|other| *other != batch);
        }
    }

    pub fn unfinished(&self) -> Option<String> {
        let Self { number, partition, batches, .. } = self;
        batches
            .front()
            .map(|batch| format!("Kafka's producer {number} has no receipt for {batch:?} in {partition}"))
    }
}
