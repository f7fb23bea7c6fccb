//! Random traffic through rolls, trims and takeovers, with every limit set so low that it is met.

use std::collections::{BTreeMap, BTreeSet};

use message::Metadata;
use probe::Bug;
use pulsar_wire::{Command, Flow, MessageId, SubType, Subscribe};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use records::Retention;

use super::rig::*;
use topics::ClientId;

const PRODUCER: ClientId = ClientId(0);
const CONSUMERS: [ClientId; 3] = [A, B, C];
const KEYS: u64 = 5;

struct World {
    rig: Rig,
    random: SmallRng,
    kind: SubType,
    /// Messages are numbered by their sequence ids.
    sent: u64,
    acknowledged: u64,
    producing: bool,
    /// What each consumer holds.
    held: BTreeMap<ClientId, Vec<(u64, MessageId)>>,
    ids: BTreeMap<u64, MessageId>,
    /// Acks by request id, and the messages whose ack has a receipt.
    acks: Vec<u64>,
    acked: BTreeSet<u64>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut rig = Rig::tuned(|tuning| {
            tuning.tail_cache_bytes = random.random_range(0..1_000);
            tuning.read_budget_bytes = random.random_range(0..2_000);
            tuning.read_bytes = random.random_range(1..400);
            tuning.unacked_entries_max = random.random_range(1..10);
            tuning.parked_entries_max = random.random_range(1..10);
            tuning.snapshot_gap_bytes = random.random_range(0..2_000);
            tuning.state_entry_bytes = random.random_range(10..200);
            tuning.retention_interval_millis = 200;
        });
        rig.log.read_entries_max = Some(random.random_range(1..10));
        rig.shared.policies.set_retention(
            "public/default".into(),
            Some(Retention { age_seconds: Some(0), ..Retention::default() }),
        );
        let kind = [SubType::Failover, SubType::Shared, SubType::KeyShared][seed as usize % 3];
        rig.ask(A, subscribe(kind));
        rig.disconnect(A);
        let (held, ids, acks, acked) = Default::default();
        Self { rig, random, kind, sent: 0, acknowledged: 0, producing: false, held, ids, acks, acked }
    }

    fn send(&mut self, number: u64) {
        let key = [(number % KEYS) as u8];
        self.rig.tell(
            PRODUCER,
            send_with(&Metadata { partition_key: Some(&key), ..metadata("p", number) }, number),
        );
    }

    fn attach(&mut self, client: ClientId) {
        if self.held.insert(client, Vec::new()).is_some() {
            self.rig.disconnect(client);
        }
        self.rig.tell(client, Subscribe { consumer_name: client.0.to_string(), ..subscribe(self.kind) });
    }

    fn ack(&mut self, client: ClientId, (number, id): (u64, MessageId)) {
        self.rig.tell(client, pulsar_wire::Ack { request_id: Some(self.acks.len() as u64), ..ack(&[id]) });
        self.acks.push(number);
    }

    fn step(&mut self) {
        let client = CONSUMERS[self.random.random_range(0..3)];
        let held = self.held.get_mut(&client).filter(|held| !held.is_empty());
        match (self.random.random_range(0..100), held) {
            (0..15, _) if self.producing => {
                self.sent += 1;
                self.send(self.sent - 1);
            }
            (15..35, Some(held)) => {
                let message = held.swap_remove(self.random.random_range(0..held.len()));
                self.ack(client, message);
            }
            (35..38, Some(held)) => self.rig.tell(client, redeliver(&[held.swap_remove(0).1])),
            (38..46, _) => {
                self.rig.tell(client, Flow { consumer_id: 0, permits: self.random.random_range(1..5) })
            }
            (46..49, _) => self.attach(client),
            (49, _) => self.rig.roll(),
            (50, _) => {
                self.rig.take_over(|_| self.random.random());
                self.held.clear();
                self.producing = false;
                self.rig.tell(PRODUCER, producer("p"));
            }
            (51, _) if self.producing => {
                // The client has not heard yet when it sends the second.
                self.sent += 2;
                self.rig
                    .refuse_unknown_send(Address { client: PRODUCER, attachment: Attachment::Producer(0) });
                self.send(self.sent - 1);
            }
            (52..56, _) => self.rig.tick(self.random.random_range(0..400)),
            (56..66, _) => drop(self.rig.answer_one()),
            _ => drop(self.rig.confirm_one()),
        }
        self.listen();
    }

    fn listen(&mut self) {
        for command in self.rig.heard(PRODUCER) {
            match command {
                Command::ProducerSuccess(_) => {
                    self.producing = true;
                    (self.acknowledged..self.sent).for_each(|number| self.send(number));
                }
                Command::CloseProducer(_) => {
                    self.producing = false;
                    self.rig.tell(PRODUCER, producer("p"));
                }
                Command::SendReceipt(receipt) if receipt.sequence_id >= self.acknowledged => {
                    assert_eq!(receipt.sequence_id, self.acknowledged, "receipts come in order");
                    self.acknowledged += 1;
                }
                _ => {}
            }
        }
        let mut delivered = Vec::new();
        let mut receipts = Vec::new();
        for client in CONSUMERS {
            for frame in self.rig.frames(client) {
                match frame.command {
                    Command::Message(message) => {
                        delivered.push((number_in(&frame.body.unwrap()), message.message_id, client))
                    }
                    Command::AckResponse(response) if response.error.is_none() => {
                        receipts.push(response.request_id)
                    }
                    _ => {}
                }
            }
        }
        self.check(delivered);
        self.acked.extend(receipts.into_iter().map(|request| self.acks[request as usize]));
    }

    fn check(&mut self, delivered: Vec<(u64, MessageId, ClientId)>) {
        for (number, id, client) in delivered {
            assert!(!self.acked.contains(&number), "{number} comes again after its receipt");
            assert_eq!(*self.ids.entry(number).or_insert(id), id, "{number} has two ids");
            let previous = match self.kind {
                SubType::Failover => number.checked_sub(1),
                SubType::KeyShared => number.checked_sub(KEYS),
                _ => None,
            };
            assert!(previous.is_none_or(|previous| self.ids.contains_key(&previous)), "{number} comes early");
            self.held.entry(client).or_default().push((number, id));
        }
    }

    /// Without a new attach, so that a consumer that has been forgotten stays stuck.
    fn drain(&mut self) {
        for client in CONSUMERS {
            if !self.held.contains_key(&client) {
                self.attach(client);
            }
            self.rig.tell(client, Flow { consumer_id: 0, permits: 1_000_000 });
        }
        // An ack may have become durable in a takeover that swallowed its receipt.
        for number in self.acks.clone() {
            if !self.acked.contains(&number) {
                self.ack(A, (number, self.ids[&number]));
            }
        }
        for _ in 0..1_000 {
            self.rig.wait(100);
            self.listen();
            for (client, held) in std::mem::take(&mut self.held) {
                held.into_iter().for_each(|message| self.ack(client, message));
            }
            if self.acked.len() as u64 == self.sent && self.acknowledged == self.sent {
                return;
            }
        }
        panic!(
            "of {} sent, {} were acknowledged and {} acked",
            self.sent,
            self.acknowledged,
            self.acked.len()
        );
    }
}

fn run(seed: u64) {
    let mut world = World::new(seed);
    world.rig.tell(PRODUCER, producer("p"));
    (0..1_500).for_each(|_| world.step());
    world.drain();
    let Rig { topics, mut outbox, mut shared, .. } = world.rig;
    topics.abandon(None, &mut Wire(&mut outbox, &mut Default::default()), &mut shared);
    assert_eq!((shared.stats().read_bytes, shared.stats().tail_cache_bytes), (0, 0));
}

#[test]
fn every_message_is_stored_once_delivered_in_order_and_never_after_its_ack() {
    (0..600).for_each(run);
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [
        Bug::DeliverBeforeConfirmed,
        Bug::ForgetDeduplication,
        Bug::ReceiptBeforeDurable,
        Bug::StoreAfterFailedSend,
    ] {
        probe::plant(Some(bug));
        assert!((0..100).any(|seed| std::panic::catch_unwind(|| run(seed)).is_err()), "{bug} goes unnoticed");
    }
}
