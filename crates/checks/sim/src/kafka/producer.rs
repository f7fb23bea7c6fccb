//! An idempotent producer, with up to five batches on their way. On a new connection it sends all of those again.

use std::collections::VecDeque;
use std::ops::Range;

use kafka_protocol::messages::ProduceRequest;
use rig::kafka;

use super::TOPIC;
use super::audit::{Audit, value_of};
use super::line::{Goal, Line};
use crate::env::Env;
use crate::network::Socket;

const BATCHES_MAX: usize = 5;

pub struct Producer {
    number: usize,
    line: Line,
    /// The sequence numbers of each batch that has no receipt.
    batches: VecDeque<Range<i32>>,
    next: i32,
}

impl Producer {
    pub fn new(number: usize, line: Line) -> Self {
        Self { number, line, batches: VecDeque::new(), next: 0 }
    }

    pub fn tick(&mut self, env: &mut Env, may_send: bool) {
        if may_send && self.line.dice.chance(0.02) {
            self.line.hang_up(env);
        }
        while may_send && self.batches.len() < BATCHES_MAX && self.line.dice.chance(0.4) {
            let first = self.next;
            self.next += self.line.dice.pick(&[1, 1, 2, 7]);
            self.batches.push_back(first..self.next);
        }
        if self.batches.is_empty() || !self.line.reach(env, &Goal::Leader) {
            return;
        }
        for numbers in self.batches.iter().skip(self.line.open_requests()) {
            let values = numbers.clone().map(|number| value_of((self.number, number)));
            self.line
                .send(env, &kafka::produce(TOPIC, kafka::batch(self.number as i64, numbers.start, values)));
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, audit: &mut Audit) {
        while let Some((correlation, frame)) = self.line.receive(env, socket) {
            let answer = kafka::parse::<ProduceRequest>(correlation, frame);
            let receipt = &answer.responses[0].partition_responses[0];
            // Every earlier batch has its receipt, so this one is neither out of order nor of an unknown producer.
            if self.line.accepts(env, receipt.error_code) {
                let numbers = self.batches.pop_front().expect("it has been sent");
                (receipt.base_offset..)
                    .zip(numbers)
                    .for_each(|(offset, number)| audit.note(offset, (self.number, number)));
            }
        }
    }

    pub fn unfinished(&self) -> Option<String> {
        self.batches
            .front()
            .map(|numbers| format!("Kafka's producer {} has no receipt for {numbers:?}", self.number))
    }
}
