//! A topic as an operator sees it.

use ledger::{LedgerId, Level};

use crate::api::admin::{
    ClientReport, CompactionReport, ConsumerReport, ProducerReport, SubscriptionReport, TopicReport,
};
use crate::api::{Handle, MessageId};
use crate::shard::Shard;
use crate::shared::Shared;
use crate::subscription::{Consumer, Subscription};
use crate::topic::Topic;

/// What a producer, a subscription or a consumer takes in a report, beside its name and properties.
const ITEM_BYTES: usize = 256;
/// The most that a report says of a topic's producers, and again of its subscriptions and their consumers.
const LIST_BYTES_MAX: usize = 16 << 20;

/// What a producer or a consumer adds to a report.
fn weigh(handle: Handle, name: &str, shared: &Shared) -> usize {
    ITEM_BYTES + name.len() + shared.attachments[handle].labels.bytes()
}

fn client_report(handle: Handle, is_short: bool, shared: &Shared) -> ClientReport {
    let attached = &shared.attachments[handle];
    let properties = if is_short { Default::default() } else { attached.labels.to_map() };
    let client = attached.address.client;
    let connection = shared.connections.report(client).filter(|_| shared.level >= Level::TWO);
    ClientReport { version: shared.connections.version(client), properties, connection }
}

/// Lists only the first producer, or the first consumer of each subscription, if all of them would be too large.
pub fn report(shard: &Shard, ledger: LedgerId, shared: &Shared) -> TopicReport {
    let topic = &shard.table[ledger];
    let handle_of = |address| shard.roster.get(address).expect("a name's producer is attached");
    let producers =
        topic.producers.names.attached().map(|(address, name)| weigh(handle_of(address), &name.text, shared));
    let omits_producers = producers.sum::<usize>() > LIST_BYTES_MAX;
    let omits_consumers =
        topic.subscriptions.iter().map(|each| each.weigh(shared)).sum::<usize>() > LIST_BYTES_MAX;
    let attached = topic.producers.names.attached().take(if omits_producers { 1 } else { usize::MAX });
    let last = topic.entries.chain.known_id_before(topic.whole_end()).filter(|&id| id != MessageId::EARLIEST);
    TopicReport {
        ordinal: Some(topic.ordinal),
        totals: topic.meter.totals,
        rates: topic.meter.rates,
        ledgers: topic.entries.chain.report(),
        last: last.map(|id| (id, topic.last_shown().1)),
        last_waiting: last_waiting(topic),
        unacked_max: topic.subscriptions.own_unacked_max,
        unsubscribed: topic.unsubscribed.clone(),
        exclusive_epoch: topic.producers.exclusive_epoch,
        producers: attached
            .map(|(address, name)| ProducerReport {
                client: client_report(handle_of(address), false, shared),
                name: name.text.clone(),
                rate: name.rate(),
                exclusive: topic.producers.epoch_of(address).is_some(),
            })
            .collect(),
        subscriptions: topic
            .subscriptions
            .iter()
            .map(|subscription| subscription.report(topic, shared, omits_consumers))
            .collect(),
        omits_producers,
        omits_consumers,
        keeps_keys: topic.keeps_keys_under(&shared.policies),
        compaction: topic.compaction.as_ref().map(|compaction| CompactionReport {
            is_running: topic.is_compacting(),
            messages: compaction.tables.last().map_or(0, |table| table.messages),
            bytes: compaction.tables.last().map_or(0, |table| table.bytes),
            uncompacted_bytes: topic.uncompacted().bytes,
        }),
    }
}

fn last_waiting(topic: &Topic) -> Option<MessageId> {
    let chain = &topic.entries.chain;
    let withheld = topic.withheld.as_ref().filter(|withheld| withheld.stable_end().is_some())?;
    chain
        .known_id_before(withheld.before_void(chain.stored_end()))
        .or(chain.known_id_before(chain.stored_end()))
}

impl Subscription {
    /// What it adds to a report in full.
    fn weigh(&self, shared: &Shared) -> usize {
        let consumers = self.consumers.iter().map(|consumer| weigh(consumer.handle, &consumer.name, shared));
        ITEM_BYTES + self.name.len() + self.properties.bytes() + consumers.sum::<usize>()
    }

    fn report(&self, topic: &Topic, shared: &Shared, is_short: bool) -> SubscriptionReport {
        let backlog = topic.sizes.backlog(&self.cursor);
        let chain = &topic.entries.chain;
        let consumer = |consumer: &Consumer| ConsumerReport {
            name: consumer.name.clone(),
            client: client_report(consumer.handle, is_short, shared),
            permits: consumer.permits.total(),
            unacked: self.unacked_by(consumer),
            active: self.consumers.active() == Some(consumer.handle),
            last_acked_at: shared.attachments[consumer.handle]
                .acked_at
                .filter(|_| shared.level >= Level::TWO),
        };
        SubscriptionReport {
            name: self.name.clone(),
            durable: self.durable,
            properties: self.properties.pairs().into_iter().collect(),
            kind: (!self.consumers.is_empty()).then(|| self.consumers.kind().name().into()),
            backlog: backlog.entries,
            backlog_messages: backlog.messages,
            backlog_bytes: backlog.bytes,
            waiting_since: self.dispatcher.waiting_since(&self.cursor, &topic.entries.timeline),
            dropped: self.drops(),
            dropped_entries: self.dropped_entries(shared.level),
            rate: self.delivered.rate,
            oldest_stored_at: topic.entries.timeline.stored_at(self.cursor.floor()),
            delayed: self.dispatcher.delayed().min(self.cursor.backlog(chain.stored_end())),
            acked_through: chain.known_id_before(self.cursor.floor()).unwrap_or(MessageId::EARLIEST),
            acked_ranges: self.cursor.ranges() as u64,
            consumers: self
                .consumers
                .iter()
                .take(if is_short { 1 } else { usize::MAX })
                .map(consumer)
                .collect(),
        }
    }
}
