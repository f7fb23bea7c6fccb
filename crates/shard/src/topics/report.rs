//! A topic as an operator sees it.

use std::time::Duration;

use pulsar_wire::{MessageId, SubType};

use super::chain::Chain;
use super::subscription::{Consumer, Subscription};
use super::topic::Topic;
use crate::admin::{
    ConsumerReport, Id, LedgerReport, ProducerReport, SubscriptionReport, TopicReport, Traffic,
};

/// Counts a topic's traffic, and turns it into rates whenever it is sampled.
#[derive(Debug, Default)]
pub struct Meter {
    pub totals: Traffic,
    pub rates: Traffic<f32>,
    sampled: Traffic,
}

impl Meter {
    pub fn sample(&mut self, elapsed: Duration) {
        let (now, then) = (self.totals, std::mem::replace(&mut self.sampled, self.totals));
        let rate = |now: u64, then: u64| (now - then) as f32 / elapsed.as_secs_f32().max(0.001);
        self.rates = Traffic {
            messages_in: rate(now.messages_in, then.messages_in),
            bytes_in: rate(now.bytes_in, then.bytes_in),
            messages_out: rate(now.messages_out, then.messages_out),
            bytes_out: rate(now.bytes_out, then.bytes_out),
        };
    }
}

impl Topic {
    pub fn report(&self) -> TopicReport {
        let mut start = self.chain.start().offset;
        let ledgers = self.chain.links().iter().map(|link| {
            let entries = link.end - std::mem::replace(&mut start, link.end);
            LedgerReport { generation: link.generation, entries, bytes: link.bytes }
        });
        let attached = self.names.all().iter().filter(|name| name.holder.is_some());
        let last = Some(self.chain.id_before(self.chain.end())).filter(|&id| id != MessageId::NONE);
        TopicReport {
            totals: self.meter.totals,
            rates: self.meter.rates,
            ledgers: ledgers.collect(),
            last: last.map(|id| (plain(id), self.last_batch_size)),
            exclusive_epoch: self.exclusive_epoch,
            producers: attached
                .map(|name| ProducerReport {
                    name: name.text.clone(),
                    exclusive: name.holder == self.exclusive_holder,
                })
                .collect(),
            subscriptions: self
                .subscriptions
                .iter()
                .map(|subscription| subscription.report(&self.chain))
                .collect(),
        }
    }
}

impl Subscription {
    fn report(&self, chain: &Chain) -> SubscriptionReport {
        let consumer = |consumer: &Consumer| ConsumerReport {
            name: consumer.name.clone(),
            permits: consumer.permits.total(),
            unacked: self.unacked_by(consumer),
            active: self.active() == Some(consumer.serial),
        };
        SubscriptionReport {
            name: self.name.clone(),
            durable: self.durable,
            kind: (!self.consumers.is_empty()).then(|| kind_name(self.kind).into()),
            backlog: self.cursor.backlog(chain.end()),
            delayed: self.delayed() as u64,
            acked_through: plain(chain.id_before(self.cursor.floor())),
            acked_ranges: self.cursor.ranges() as u64,
            consumers: self.consumers.iter().map(consumer).collect(),
        }
    }
}

pub fn kind_name(kind: SubType) -> &'static str {
    match kind {
        SubType::Exclusive => "Exclusive",
        SubType::Failover => "Failover",
        SubType::Shared => "Shared",
        SubType::KeyShared => "Key_Shared",
    }
}

fn plain(id: MessageId) -> Id {
    Id { ledger: id.ledger, entry: id.entry }
}
