//! Producers. A message stays pending until its receipt, and after every attachment all that are
//! pending go again, in order and with their old sequence ids.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use message::{Body, Metadata, append_to_batch};
use pulsar_client::clock::{MILLISECOND, Nanos};
use pulsar_client::{Handle, Request};
use pulsar_wire::{Command, SendMessage, SendReceipt};
use smallvec::smallvec;

use super::Worker;
use super::state::{KEYS, Pending, Producer, key_period, schema};
use crate::check::{Entry, Id, Kind};
use crate::payload::Stamp;
use crate::plan::Part;

/// The Java client's limits.
const BATCH_MESSAGES: usize = 1000;
const BATCH_BYTES: usize = 128 << 10;
/// A thread that is behind must still read its receipts.
const SENDS_PER_TURN: usize = 2048;

impl Worker<'_> {
    pub(super) fn add_producers(&mut self, part: &Part) {
        let (workload, schema) = (self.shared.workload, schema(self.shared.workload));
        let pool = match workload.socket_each {
            true => self.client.add_unshared_pool(),
            false => self.client.add_pool(self.shared.per_thread(workload.producer_sockets)),
        };
        for (index, topic) in part.topics.iter().enumerate() {
            for number in 0..topic.producers {
                let name = format!("producer-{}-{number}", topic.number);
                let request = pulsar_wire::Producer {
                    topic: topic.name.to_string(),
                    producer_name: Some(name.clone()),
                    schema: schema.clone(),
                    ..Default::default()
                };
                match &mut self.fleet {
                    Some(fleet) => fleet.add(&topic.name, number),
                    None => _ = self.client.add(pool, Request::Produce(Box::new(request))),
                }
                let pending = VecDeque::new();
                self.producers.push(Producer {
                    topic: index,
                    number,
                    name,
                    next_sequence: 0,
                    open: None,
                    pending,
                    written: 0,
                    attached_at: 0,
                });
            }
        }
    }

    /// When the next message or batch must leave.
    pub(super) fn next_send(&self) -> Option<Nanos> {
        self.next_due().into_iter().chain(self.open_batches.front().map(|&(deadline, ..)| deadline)).min()
    }

    fn next_due(&self) -> Option<Nanos> {
        (self.has_room() || self.shared.workload.shed).then_some(self.start? + self.schedule.peek()?)
    }

    fn has_room(&self) -> bool {
        self.pending < self.shared.per_thread(self.shared.workload.max_pending.get())
    }

    pub(super) fn publish_due(&mut self) {
        let now = self.shared.clock.now();
        while let Some(due) = self.next_due().filter(|&due| due <= now && self.taken.len() < SENDS_PER_TURN) {
            let producer = self.schedule.pop();
            if self.has_room() {
                self.publish(producer, due, self.shared.workload.message_bytes);
                self.taken.push(due);
            } else {
                self.recorder.report.counts.shed += 1;
            }
        }
        while let Some(&(_, handle, sequence)) =
            self.open_batches.front().filter(|(deadline, ..)| *deadline <= now)
        {
            self.open_batches.pop_front();
            if self.producers[handle].open.as_ref().is_some_and(|open| open.sequence == sequence) {
                self.seal(handle);
            }
        }
    }

    pub(super) fn publish(&mut self, handle: Handle, due: Nanos, message_bytes: u32) {
        let (producer, linger) = (&mut self.producers[handle], self.shared.workload.batch_ms * MILLISECOND);
        let (sequence, floor) = (producer.next_sequence, self.topics[producer.topic].check.floor());
        producer.next_sequence += 1;
        self.pending += 1;
        let open = producer.open.get_or_insert(Pending { sequence, dues: smallvec![], message_bytes, floor });
        open.dues.push(due);
        let count = open.dues.len();
        if linger == 0 || count == BATCH_MESSAGES || (count + 1) * message_bytes as usize > BATCH_BYTES {
            self.seal(handle);
        } else if count == 1 {
            self.open_batches.push_back((due + linger, handle, sequence));
        }
    }

    fn seal(&mut self, handle: Handle) {
        let producer = &mut self.producers[handle];
        producer.pending.extend(producer.open.take());
        let index = producer.pending.len() - 1;
        if self.fleet.is_some() || self.client.is_attached(handle) {
            self.transmit(handle, index);
        }
    }

    fn transmit(&mut self, handle: Handle, index: usize) {
        if self.fleet.is_some() {
            return self.transmit_from_device(handle, index);
        }
        let (producer, workload) = (&mut self.producers[handle], self.shared.workload);
        let Pending { sequence, ref dues, message_bytes, .. } = producer.pending[index];
        let (topic, bytes, count) =
            (self.topics[producer.topic].number, message_bytes as usize, dues.len() as u32);
        let stamp = |offset: usize| Stamp {
            producer: producer.number,
            sequence: sequence + offset as u64,
            due: dues[offset],
        };
        let (batched, mut batch) = (workload.batch_ms > 0, Vec::new());
        let payload = if batched {
            (0..dues.len()).for_each(|offset| {
                append_to_batch(self.payloads.make(topic, stamp(offset), bytes), &mut batch)
            });
            &batch
        } else {
            self.payloads.make(topic, stamp(0), bytes)
        };
        let key = (producer.number as usize + (sequence % key_period(workload)) as usize) % KEYS.len();
        let metadata = Metadata {
            producer_name: &producer.name,
            sequence_id: sequence,
            highest_sequence_id: if batched { sequence + u64::from(count) - 1 } else { 0 },
            publish_time: self.shared.clock.unix_ms(dues[0]),
            batch_size: batched.then_some(count),
            partition_key: Some(&KEYS[key..=key]),
            uncompressed_size: payload.len() as u32,
            schema_version: if workload.schema { self.client.schema_version(handle) } else { &[] },
            ..Metadata::default()
        };
        let send = SendMessage {
            producer_id: handle as u64,
            sequence_id: sequence,
            highest_sequence_id: metadata.highest_sequence_id,
            num_messages: batched.then_some(count as i32),
            ..SendMessage::default()
        };
        let body = Body::compose(&metadata, payload);
        self.client.send(handle, &Command::Send(send), Some(&body));
        if sequence < producer.written {
            self.recorder.report.counts.resent += u64::from(count);
        }
        producer.written = producer.written.max(sequence + u64::from(count));
    }

    pub(super) fn on_producer_attached(
        &mut self,
        handle: Handle,
        last_sequence_id: Option<u64>,
    ) -> Result<()> {
        let producer = &mut self.producers[handle];
        producer.attached_at = self.now;
        ensure!(
            last_sequence_id.is_none() || self.start.is_some() || producer.written > 0,
            "{} holds messages of an earlier run; choose another --topic-prefix",
            self.topics[producer.topic].check.name()
        );
        (0..producer.pending.len()).for_each(|index| self.transmit(handle, index));
        Ok(())
    }

    pub(super) fn on_receipt(&mut self, receipt: SendReceipt) {
        match receipt.producer_id as Handle {
            handle if handle < self.first_consumer() => {
                self.take_receipt(handle, receipt.sequence_id, Id::of(receipt.message_id))
            }
            _ => self.violation(Kind::Protocol, format_args!("{receipt:?} is for no producer")),
        }
    }

    pub(super) fn take_receipt(&mut self, handle: Handle, sequence: u64, id: Option<Id>) {
        let producer = &mut self.producers[handle];
        let (topic, report) = (&mut self.topics[producer.topic], &mut self.recorder.report);
        let oldest = producer.pending.front().map_or(producer.written, |pending| pending.sequence);
        if sequence < oldest {
            // The message was sent twice, and both sends have been answered.
            return;
        }
        if sequence > oldest || oldest >= producer.written {
            let name = topic.check.name();
            let example = format_args!(
                "{name}: {} got a receipt for {sequence} while {oldest} had none",
                producer.name
            );
            report.violations.add(Kind::OutOfOrder, 1, example);
            return;
        }
        let Pending { sequence, dues, floor, .. } =
            producer.pending.pop_front().expect("it has been written");
        let entry = Entry { producer: producer.number, sequence, count: dues.len() as u32 };
        topic.check.receipted(entry, floor, id, &mut report.violations);
        report.counts.acknowledged += dues.len() as u64;
        for &due in &dues {
            self.recorder.published(topic.check.name(), topic.last_receipt, due, self.now);
            self.recorder.published_through(producer.attached_at, due, self.now);
        }
        self.pending -= dues.len();
        topic.last_receipt = self.now;
        self.last_progress = self.now;
        if let Some(place) = topic.in_feed {
            let entry = Entry { producer: place.first_producer + entry.producer, ..entry };
            self.topics[place.partition].check.receipted(
                entry,
                None,
                None,
                &mut self.recorder.report.violations,
            );
        }
    }
}
