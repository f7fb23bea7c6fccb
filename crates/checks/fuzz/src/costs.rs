//! What a message costs on its way through a whole lane, in figures that no other load on the machine changes.
//!
//! `journal/three-layers.md` has the results, and says how to count the instructions.

use message::{Body, Metadata};
use pulsar_wire::{
    Ack, AckId, Command, DEFAULT_MAX_FRAME, Flow, Frame, PROTOCOL_VERSION, Producer, SendMessage, Subscribe,
};
use rig::Rig;
use topics::ClientId;

const CLIENTS: usize = 16;
const TOPICS_PER_CLIENT: u64 = 4;
const SENDS_PER_ROUND: u64 = CLIENTS as u64 * TOPICS_PER_CLIENT;

/// Each topic has one producer and one consumer. All the consumers share a connection.
struct Load {
    rig: Rig,
    publishers: Vec<ClientId>,
    subscriber: ClientId,
    rounds: u64,
}

/// The allocations of some sends.
#[derive(Debug, Default, PartialEq)]
struct Allocations {
    decoding: u64,
    handling: u64,
}

impl Load {
    fn new() -> Self {
        let mut rig = Rig::new(Default::default());
        let publishers: Vec<_> = (0..CLIENTS).map(|_| rig.connect(PROTOCOL_VERSION)).collect();
        let subscriber = rig.connect(PROTOCOL_VERSION);
        for consumer_id in 0..SENDS_PER_ROUND {
            let topic = format!("persistent://public/default/t{consumer_id}");
            let subscription = "s".into();
            rig.send(
                subscriber,
                Subscribe { topic: topic.clone(), subscription, consumer_id, ..Default::default() },
            );
            let producer_id = consumer_id % TOPICS_PER_CLIENT;
            let producer =
                Producer { topic, producer_id, producer_name: Some("p".into()), ..Default::default() };
            rig.send(publishers[(consumer_id / TOPICS_PER_CLIENT) as usize], producer);
            rig.tick(None);
            rig.send(subscriber, Flow { consumer_id, permits: 1 << 30 });
        }
        rig.port.listener = Some(subscriber);
        Self { rig, publishers, subscriber, rounds: 0 }
    }

    /// Every producer sends one message, which is stored, delivered and acked within a millisecond.
    fn round(&mut self, allocations: &mut Allocations) {
        let sequence_id = self.rounds;
        let body =
            Body::compose(&Metadata { producer_name: "p", sequence_id, ..Default::default() }, &[7; 256]);
        for &client in &self.publishers {
            for producer_id in 0..TOPICS_PER_CLIENT {
                let mut bytes = Vec::new();
                let send = SendMessage { producer_id, sequence_id, ..Default::default() };
                pulsar_wire::encode(&send.into(), Some(&body), &mut bytes);
                let mut frame: Option<Frame> = None;
                allocations.decoding += count(|| {
                    frame = pulsar_wire::decode_request(&bytes, DEFAULT_MAX_FRAME)
                        .unwrap()
                        .map(|(frame, _)| frame);
                });
                allocations.handling += count(|| self.rig.send(client, frame.unwrap()));
            }
            self.rig.send(client, Command::Pong);
        }
        self.rig.settle(None);
        let deliveries = std::mem::take(&mut self.rig.port.heard);
        assert_eq!(deliveries.len() as u64, SENDS_PER_ROUND);
        for delivery in deliveries {
            let Command::Message(message) = delivery else { panic!("{delivery:?}") };
            let ids = [AckId::new(message.message_id.ledger, message.message_id.entry)].into_iter().collect();
            self.rig
                .send(self.subscriber, Ack { consumer_id: message.consumer_id, ids, ..Default::default() });
        }
        self.rig.now.time.0 += 1000;
        self.rig.now.wall.0 += 1;
        self.rounds += 1;
    }

    fn run(&mut self, rounds: u64) -> Allocations {
        let mut allocations = Allocations::default();
        for _ in 0..rounds {
            self.round(&mut allocations);
        }
        allocations
    }
}

fn count(work: impl FnOnce()) -> u64 {
    allocation_counter::measure(work).count_total
}

/// The decoder copies the body out of the socket's buffer, which the next read overwrites. That copy is then shared
/// by the log, the tail cache and the deliveries. From the decoded frame to the topic's append, nothing is allocated.
#[test]
fn a_send_allocates_only_the_copy_of_its_body() {
    let mut load = Load::new();
    load.run(200);
    assert_eq!(load.run(200), Allocations { decoding: 200 * SENDS_PER_ROUND, handling: 0 });
}

#[test]
#[ignore = "a measurement"]
fn many_rounds() {
    let rounds = std::env::var("ROUNDS").map_or(1000, |rounds| rounds.parse().unwrap());
    Load::new().run(rounds);
}
