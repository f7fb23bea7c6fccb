//! What real programs do takes the flat path, and that allocates next to nothing.

use ledger::WallTime;
use message::Metadata;
use pulsar_wire::{Ack, Connect, Frame, MessageId, PROTOCOL_VERSION, SubType, Subscribe};
use records::Retention;
use topics::{ClientId, Context, Event, Events, Topics};

use super::log::MemoryLog;
use super::rig::*;
use crate::requests::{Parsed, parse};

const CLIENTS: [&str; 3] = ["Pulsar-Java-v4.2.4", "Pulsar-Go-v0.21.0", "Pulsar-CPP-v4.1.0"];
const KINDS: [SubType; 4] = [SubType::Exclusive, SubType::Failover, SubType::Shared, SubType::KeyShared];
const ENTRIES: u64 = 1_000;
/// The allocations for the blocks that commits are cut from, and for lists that double.
const FEW: u64 = ENTRIES / 16;

/// Keeps what the clients must answer, in room that it has already.
#[derive(Default)]
struct Heard {
    delivery: Option<(ClientId, MessageId)>,
    ping: Option<ClientId>,
    receipts: u64,
}

impl Events for Heard {
    fn emit(&mut self, to: Address, event: Event<'_>) {
        match event {
            Event::Delivery(delivery) => {
                self.delivery = Some((to.client, MessageId::new(delivery.id.ledger, delivery.id.entry)))
            }
            Event::Stored(_, Some(_)) | Event::Acked(_, Ok(())) => self.receipts += 1,
            other => panic!("{other:?}"),
        }
    }

    fn ping(&mut self, client: ClientId) {
        self.ping = Some(client);
    }

    fn is_congested(&mut self, _: ClientId) -> bool {
        false
    }
}

struct Program {
    rig: Rig,
    heard: Heard,
    sent: u64,
    allocations: u64,
}

impl Program {
    /// One producer, and as many as two consumers.
    fn attach(mut rig: Rig, version: &str, kind: SubType) -> Self {
        let connect = Connect {
            client_version: version.into(),
            protocol_version: PROTOCOL_VERSION,
            ..Connect::default()
        };
        [A, B, C].into_iter().for_each(|client| rig.greet(client, &connect));
        rig.produce(A, producer("truck"));
        for &client in if kind == SubType::Exclusive { &[B][..] } else { &[B, C] } {
            rig.consume(
                client,
                Subscribe { consumer_name: client.0.to_string(), ..subscribe(kind) },
                100_000,
            );
        }
        rig.wait(200);
        Self { rig, heard: Heard::default(), sent: 0, allocations: 0 }
    }

    fn counted(&mut self, act: impl FnOnce(&mut Topics, &mut Context<MemoryLog, Heard>)) {
        let Rig { topics, log, waitlist, shared, now, .. } = &mut self.rig;
        log.time = ledger::AppendTime(now.wall.0);
        let cx = &mut Context { now: *now, log, events: &mut self.heard, waitlist, shared };
        let counts = allocation_counter::measure(|| {
            act(topics, cx);
            topics.flush(cx);
        });
        self.allocations += counts.count_total;
    }

    fn request(&mut self, client: ClientId, frame: Frame) {
        let Parsed::Request(address, request) = parse(client, frame) else { panic!("it is a request") };
        let handle = self.rig.handles[&address];
        self.counted(|topics, cx| _ = topics.handle(address, handle, request, cx));
        while let Some(event) = self.rig.log.confirm_one() {
            self.counted(|topics, cx| topics.on_log(event, cx));
        }
        if let Some(client) = self.heard.ping.take() {
            self.rig.pong(client);
        }
    }

    /// Publishes entries a millisecond apart, and acks each with a receipt.
    fn run(&mut self, entries: u64, batch_size: Option<u32>, ack: fn(MessageId) -> Ack) {
        for _ in 0..entries {
            let (key, WallTime(publish_time)) = (self.sent.to_string(), self.rig.now.wall);
            let first = metadata("truck", self.sent);
            self.sent += u64::from(batch_size.unwrap_or(1));
            let highest_sequence_id = if batch_size.is_some() { self.sent - 1 } else { 0 };
            let ordering_key = Some(key.as_bytes());
            self.request(
                A,
                send_with(
                    &Metadata { publish_time, batch_size, highest_sequence_id, ordering_key, ..first },
                    0,
                ),
            );
            let (consumer, id) = self.heard.delivery.take().expect("it is delivered at once");
            self.request(consumer, ack(id).into());
            self.rig.tick(1);
        }
    }
}

/// A snapshot allocates, as it copies all of a topic.
fn without_snapshots() -> Rig {
    Rig::tuned(|tuning| tuning.snapshot_gap_bytes = usize::MAX)
}

fn assert_flat(rig: fn() -> Rig, batch_size: Option<u32>, allocations_max: u64) {
    for (version, kind) in CLIENTS.into_iter().flat_map(|version| KINDS.map(|kind| (version, kind))) {
        let ack = if kind == SubType::Failover { cumulative } else { |id| ack(&[id]) };
        let mut program = Program::attach(rig(), version, kind);
        program.run(ENTRIES, batch_size, ack);
        let before = program.rig.shared.stats();
        program.allocations = 0;
        program.run(ENTRIES, batch_size, ack);

        let (after, messages) = (program.rig.shared.stats(), ENTRIES * u64::from(batch_size.unwrap_or(1)));
        let flat = [
            after.flat_publishes - before.flat_publishes,
            after.flat_deliveries - before.flat_deliveries,
            after.flat_acks - before.flat_acks,
        ];
        assert_eq!(flat, [messages, messages, ENTRIES], "{version}, {kind:?}");
        assert_eq!(program.heard.receipts, 4 * ENTRIES);
        assert!(
            program.allocations < allocations_max,
            "{version}, {kind:?}: {} allocations",
            program.allocations
        );
    }
}

#[test]
fn single_messages_of_every_client_take_it_to_every_kind_of_subscription() {
    assert_flat(without_snapshots, None, FEW);
}

#[test]
fn batches_take_it() {
    assert_flat(without_snapshots, Some(10), FEW);
}

#[test]
fn messages_under_a_time_to_live_take_it() {
    let rig = || {
        let (mut rig, retention) =
            (without_snapshots(), Retention { ttl_seconds: Some(60), ..Retention::default() });
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        rig
    };
    assert_flat(rig, None, FEW);
}

#[test]
fn messages_under_deduplication_by_number_take_it() {
    let rig = || {
        let mut rig = without_snapshots();
        rig.shared.policies.set_deduplication("public/default".into(), true);
        rig
    };
    assert_flat(rig, None, FEW);
    // The numbers inside a batch are listed when it is judged, and when it is confirmed.
    assert_flat(rig, Some(10), 6 * ENTRIES + FEW);
}
