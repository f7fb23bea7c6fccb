//! Consumers. Like the Java client's, they top up their permits at half, and ack each entry in groups.

use message::{BatchEntries, Body, Metadata};
use pulsar_client::clock::{MILLISECOND, Nanos};
use pulsar_client::{Handle, Request};
use pulsar_wire::{
    Ack, AckId, AckResponse, Command, Flow, InitialPosition, Message, MessageId, SubType, Subscribe,
};
use smallvec::SmallVec;

use super::Worker;
use super::state::{Consumer, Group, SentAck, schema};
use crate::check::{Entry, Id, Kind};
use crate::fleet::is_status;
use crate::payload::{Payloads, Stamp};
use crate::subscription::Subscription;

const ACKS_PER_COMMAND: usize = 1000;
/// Keeps the request ids of acks apart from the client's own.
const ACK_REQUEST: u64 = 1 << 62;

/// A delivery whose every byte is as it was published.
struct Sound {
    entry: Entry,
    dues: SmallVec<[Nanos; 2]>,
    payload_bytes: u64,
}

impl Worker<'_> {
    /// Adds the consumers of the first subscription in the plan that has none.
    pub(super) fn add_next_subscription(&mut self) {
        let (workload, subscriptions) = (self.shared.workload, &self.shared.plan.subscriptions);
        let (index, spec) = (self.groups.len(), &subscriptions[self.groups.len()]);
        let sockets = workload.consumer_sockets.unwrap_or(workload.producer_sockets / 3);
        let durable = subscriptions.iter().filter(|subscription| subscription.durable).count();
        let mixes = |other: &Subscription| workload.mix_subscriptions && other.absence.is_none();
        let pool = match subscriptions[..index].iter().position(mixes).filter(|_| mixes(spec)) {
            Some(earlier) => self.groups[earlier].pool,
            None => self.client.add_pool(self.shared.per_thread(sockets / durable.max(1))),
        };
        let reading = spec.absence.is_none_or(|absence| absence.from.is_some());
        self.groups.push(Group { pool, reading, hanging: false, ack_requests: 0 });
        let schema = schema(workload);
        for topic in self.consumed.clone() {
            for number in 0..spec.consumers {
                let request = Subscribe {
                    topic: self.topics[topic].check.name().to_string(),
                    schema: schema.clone(),
                    subscription: spec.name.clone(),
                    sub_type: SubType::from(spec.sharing).into(),
                    consumer_name: format!("consumer-{number}"),
                    durable: Some(spec.durable),
                    start_message_id: (!spec.durable).then_some(MessageId::EARLIEST),
                    initial_position: InitialPosition::Earliest.into(),
                    ..Subscribe::default()
                };
                self.client.add(pool, Request::Subscribe(Box::new(request)));
                let may_hang = number == 0 && spec.hang.is_some();
                self.consumers.push(Consumer { topic, subscription: index, may_hang, ..Consumer::default() });
            }
        }
    }

    /// Where a handle's consumer is, unless it is a producer's handle or nobody's.
    fn consumer_index(&self, handle: Handle) -> Option<usize> {
        handle.checked_sub(self.first_consumer()).filter(|&index| index < self.consumers.len())
    }

    pub(super) fn on_attaching(&mut self, handle: Handle) {
        let Some(index) = self.consumer_index(handle) else { return };
        let consumer = &mut self.consumers[index];
        consumer.settled = self.topics[consumer.topic].check.settled(consumer.subscription);
    }

    pub(super) fn on_consumer_attached(&mut self, handle: Handle) {
        let Some(index) = self.consumer_index(handle) else { return };
        self.consumers[index].owed = self.shared.workload.permits;
        self.grant(index);
    }

    /// The acks that it had not settled are dropped: their messages will come again.
    pub(super) fn on_detached(&mut self, handle: Handle) {
        let Some(index) = self.consumer_index(handle) else { return };
        self.consumers[index].unsent_acks.clear();
        self.consumers[index].unanswered_acks.clear();
    }

    pub(super) fn set_reading(&mut self, subscription: usize, reading: bool) {
        self.groups[subscription].reading = reading;
        self.client.set_paused(self.groups[subscription].pool, !reading);
        (0..self.consumers.len()).for_each(|index| self.grant(index));
    }

    pub(super) fn set_hanging(&mut self, subscription: usize, hanging: bool) {
        self.groups[subscription].hanging = hanging;
        (0..self.consumers.len()).for_each(|index| self.grant(index));
    }

    fn grant(&mut self, index: usize) {
        let (handle, consumer) = (self.first_consumer() + index, &mut self.consumers[index]);
        if consumer.owed >= self.shared.workload.permits.div_ceil(2)
            && self.groups[consumer.subscription].reading
            && !(consumer.may_hang && self.groups[consumer.subscription].hanging)
        {
            let flow = Flow { consumer_id: handle as u64, permits: std::mem::take(&mut consumer.owed) };
            self.client.send(handle, &Command::Flow(flow), None);
        }
    }

    pub(super) fn on_message(&mut self, message: &Message, body: &Body) {
        let handle = message.consumer_id as Handle;
        let (Some(index), Some(id)) = (self.consumer_index(handle), Id::of(message.message_id)) else {
            self.violation(Kind::Protocol, format_args!("{message:?} has no consumer or no id"));
            return;
        };
        let count = match self.inspect(self.consumers[index].topic, body) {
            Some(sound) => {
                self.take_delivery(index, id, &sound);
                sound.entry.count
            }
            None if self.fleet.is_some() && body.metadata().is_ok_and(|own| is_status(own.partition_key)) => {
                1
            }
            None => {
                let topic = &self.topics[self.consumers[index].topic];
                let example =
                    format_args!("{}: {id} is nothing that was published there", topic.check.name());
                self.recorder.report.violations.add(Kind::Damaged, 1, example);
                1
            }
        };
        self.consumers[index].owed += count;
        self.grant(index);
        self.hold_ack(index, id);
    }

    /// `None` unless this was published to the topic, or to a source of the partition, that it has come from.
    fn inspect(&mut self, topic: usize, body: &Body) -> Option<Sound> {
        let mut metadata = body.metadata().ok()?;
        let origin = match self.shared.workload.feed {
            true => self.source_of(topic, metadata.producer_name)?,
            false => &self.topics[topic],
        };
        let (number, first_producer) =
            (origin.number, origin.in_feed.map_or(0, |place| place.first_producer));
        let payload = body.payload().ok()?;
        if self.fleet.is_some() {
            // MQTT has no place for it but the payload.
            metadata.sequence_id = Stamp::of(payload)?.sequence;
        }
        let mut sound = verify(&mut self.payloads, number, &metadata, payload)?;
        sound.entry.producer += first_producer;
        Some(sound)
    }

    fn take_delivery(&mut self, index: usize, id: Id, sound: &Sound) {
        let (consumer, report) = (&self.consumers[index], &mut self.recorder.report);
        let (topic, spec) =
            (&mut self.topics[consumer.topic], &self.shared.plan.subscriptions[consumer.subscription]);
        let (subscriber, count) = ((consumer.subscription, spec), u64::from(sound.entry.count));
        if !topic.check.delivered(subscriber, &consumer.settled, sound.entry, id, &mut report.violations) {
            report.counts.redelivered += count;
            return;
        }
        self.last_progress = self.now;
        if !spec.durable {
            report.counts.read_back += count;
            self.client.resume_from(self.first_consumer() + index, MessageId::new(id.ledger(), id.entry()));
            return;
        }
        report.counts.delivered += count;
        if consumer.may_hang {
            return;
        }
        if spec.is_live() {
            let previous = std::mem::replace(&mut topic.last_delivery[consumer.subscription], self.now);
            sound
                .dues
                .iter()
                .for_each(|&due| self.recorder.delivered(topic.check.name(), previous, due, self.now));
        } else {
            self.recorder.caught_up_on(spec, sound.payload_bytes, &sound.dues, self.now);
        }
    }

    fn hold_ack(&mut self, index: usize, id: Id) {
        let acks = &mut self.consumers[index].unsent_acks;
        acks.push(id);
        match acks.len() {
            1 => self.held_acks.push_back((self.now + self.shared.workload.ack_ms * MILLISECOND, index)),
            ACKS_PER_COMMAND => self.send_acks(index),
            _ => {}
        }
    }

    pub(super) fn send_due_acks(&mut self) {
        while let Some(&(_, index)) = self.held_acks.front().filter(|(deadline, _)| *deadline <= self.now) {
            self.held_acks.pop_front();
            self.send_acks(index);
        }
    }

    fn send_acks(&mut self, index: usize) {
        let (handle, consumer) = (self.first_consumer() + index, &mut self.consumers[index]);
        if consumer.unsent_acks.is_empty() || !self.client.is_attached(handle) {
            consumer.unsent_acks.clear();
            return;
        }
        let ids = consumer.unsent_acks.iter().map(|id| AckId::new(id.ledger(), id.entry())).collect();
        let mut ack = Ack { consumer_id: handle as u64, ids, ..Ack::default() };
        if self.shared.plan.subscriptions[consumer.subscription].receipts {
            let group = &mut self.groups[consumer.subscription];
            group.ack_requests += 1;
            let request_id = *ack.request_id.insert(ACK_REQUEST | group.ack_requests);
            consumer.unanswered_acks.push_back(SentAck {
                request_id,
                at: self.now,
                ids: consumer.unsent_acks.clone(),
            });
        }
        consumer.unsent_acks.clear();
        self.client.send(handle, &Command::Ack(ack), None);
    }

    pub(super) fn on_ack_response(&mut self, response: &AckResponse) {
        let Some(index) = self.consumer_index(response.consumer_id as Handle) else { return };
        let consumer = &mut self.consumers[index];
        let position = consumer.unanswered_acks.iter().position(|ack| ack.request_id == response.request_id);
        let Some(ack) = position.and_then(|position| consumer.unanswered_acks.remove(position)) else {
            return;
        };
        if response.error.is_none() {
            let check = &mut self.topics[consumer.topic].check;
            ack.ids.into_iter().for_each(|id| check.ack_confirmed(consumer.subscription, id));
            self.recorder.ack_confirmed(ack.at, self.now);
        }
    }

    /// Those not yet sent count too.
    pub(super) fn unanswered_acks(&self) -> usize {
        self.consumers
            .iter()
            .map(|consumer| consumer.unsent_acks.len() + consumer.unanswered_acks.len())
            .sum()
    }
}

fn verify(payloads: &mut Payloads, topic: u32, metadata: &Metadata, payload: &[u8]) -> Option<Sound> {
    let mut stamps = SmallVec::<[Stamp; 1]>::new();
    let mut payload_bytes = 0;
    let mut verify = |message: &[u8]| {
        payload_bytes += message.len() as u64;
        payloads.verify(topic, message).map(|stamp| stamps.push(stamp))
    };
    match metadata.batch_size {
        Some(_) => BatchEntries::new(payload).try_for_each(|message| verify(message.ok()?))?,
        None => verify(payload)?,
    }
    let entry = Entry {
        producer: stamps.first()?.producer,
        sequence: metadata.sequence_id,
        count: metadata.message_count(),
    };
    let expected =
        (0..entry.count).map(|offset| (entry.producer, entry.sequence.wrapping_add(offset.into())));
    let whole = stamps.iter().map(|stamp| (stamp.producer, stamp.sequence)).eq(expected);
    whole.then(|| Sound { entry, dues: stamps.iter().map(|stamp| stamp.due).collect(), payload_bytes })
}
