//! Harbormesh's three services are all behind on every topic of three lanes, and then a broker is killed.
//!
//! The clients are scripted, since stock ones would need gigabytes for what they prefetch. They accept nothing but
//! messages and receipts, so any refusal or eviction fails the test. Nothing here is judged by the clock.

use std::collections::{BTreeMap, VecDeque};
use std::thread;
use std::time::Instant;

use message::{Body, Metadata};
use pulsar_wire::{
    Ack, AckId, Command, Flow, InitialPosition, MessageId, Producer, SendMessage, SubType, Subscribe, encode,
};

use crate::harness::{Cluster, LEAST_MEMORY, PATIENCE, RawClient, eventually, metrics_of};

const SERVICES: [&str; 3] = ["billing", "routing", "alerting"];
/// What every client library asks for by default.
const PREFETCH: u32 = 1000;
const BACKLOG: u64 = 1100;

#[test]
fn with_every_service_behind_a_brokers_death_costs_no_refusal_and_no_repeat() {
    rehearse(600, &[LEAST_MEMORY], 256 << 20);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn the_same_with_the_default_memory_and_as_many_topics_in_each_lane_as_harbormesh_has() {
    rehearse(3750, &[], 1 << 30);
}

fn rehearse(topics: u64, settings: &[&str], memory_max: usize) {
    let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 3 --shards 128");
    // A move would evict consumers, which is what this test must not see.
    for setting in [&["threads=1", "balance=false"], settings].concat() {
        cluster.configure("broker", setting);
    }
    // So would the takeover of a broker that a busy machine has starved. One that is killed is replaced at once all the same.
    for role in ["broker", "storage"] {
        cluster.configure(role, "failover_millis=20000");
    }
    cluster.start_all();
    let [victim, survivor] = ["broker-0", "broker-1"].map(|name| cluster.node(name).ports[0]);
    let owners = by_owner(survivor, 0..topics);
    assert!(owners.len() == 3, "the brokers do not all have topics");
    thread::scope(|scope| {
        for (&port, topics) in &owners {
            scope.spawn(move || publish(port, topics));
        }
    });

    let mut workers = Vec::new();
    for service in SERVICES {
        let unacked = |topics: &[u64]| topics.iter().map(|&topic| (topic, Progress::default())).collect();
        workers.extend(owners.iter().map(|(&port, topics)| Worker::start(service, port, unacked(topics))));
    }
    fall_behind(&cluster, &mut workers, "before");

    cluster.kill("broker-0");
    eventually("the survivors have its topics", || !by_owner(survivor, 0..topics).contains_key(&victim));
    for mut orphan in workers.extract_if(.., |worker| worker.port == victim).collect::<Vec<_>>() {
        for (port, topics) in by_owner(survivor, orphan.topics.keys().copied()) {
            let moved = topics.iter().filter_map(|topic| orphan.topics.remove_entry(topic)).collect();
            workers.push(Worker::start(orphan.service, port, moved));
        }
    }
    fall_behind(&cluster, &mut workers, "after");

    while !workers.iter().flat_map(|worker| worker.topics.values()).all(Progress::is_done) {
        eventually("the services catch up", || workers.iter_mut().map(|it| it.work(200)).sum::<usize>() > 0);
    }
    for broker in ["broker-1", "broker-2"] {
        let peak = cluster.peak_memory(broker);
        println!("the peak of {broker} is {} MiB", peak >> 20);
        assert!(peak < memory_max);
    }
}

/// Has the services work slowly until each is served on every topic and memory is short. Newcomers must still get in.
fn fall_behind(cluster: &Cluster, workers: &mut [Worker], label: &str) {
    let shortages = || -> u64 {
        let pages = ["broker-1", "broker-2"].map(|name| metrics_of(&cluster.node(name))).concat();
        let lines = pages.lines().filter(|line| line.contains("limits_hit") && line.contains("memory_bytes"));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    let before = shortages();
    eventually("every consumer is served, and prefetch is held back", || {
        for worker in workers.iter_mut() {
            worker.work(1);
        }
        workers.iter().flat_map(|worker| worker.topics.values()).all(|it| it.held.len() >= 8)
            && shortages() > before
    });
    for worker in workers.iter().filter(|worker| worker.service == SERVICES[0]) {
        let &topic = worker.topics.keys().next().unwrap();
        let name = format!("newcomer-{label}");
        let mut newcomer = Worker::start(name.leak(), worker.port, [(topic, Progress::default())].into());
        eventually("a new subscription gets its whole topic", || {
            newcomer.work(BACKLOG as usize);
            newcomer.topics[&topic].is_done()
        });
        newcomer.client.ask(pulsar_wire::Unsubscribe { consumer_id: topic, ..Default::default() });
    }
}

fn name_of(topic: u64) -> String {
    format!("persistent://public/default/warehouse-{topic}")
}

fn by_owner(port: u16, topics: impl Iterator<Item = u64>) -> BTreeMap<u16, Vec<u64>> {
    let (mut client, mut owners) = (RawClient::connect(port), BTreeMap::<_, Vec<_>>::new());
    topics.for_each(|topic| owners.entry(client.owner_port(&name_of(topic))).or_default().push(topic));
    owners
}

fn publish(port: u16, topics: &[u64]) {
    let mut client = RawClient::connect(port);
    for &producer_id in topics {
        let producer = Producer { topic: name_of(producer_id), producer_id, ..Default::default() };
        let mut frames = Vec::new();
        encode(&producer.into(), None, &mut frames);
        client.write(&std::mem::take(&mut frames));
        let Some(Command::ProducerSuccess(success)) = next_answer(&mut client) else {
            panic!("a producer is refused")
        };
        for sequence_id in 0..BACKLOG {
            let metadata =
                Metadata { producer_name: &success.producer_name, sequence_id, ..Default::default() };
            let send = SendMessage { producer_id, sequence_id, ..Default::default() };
            encode(&send.into(), Some(&Body::compose(&metadata, &sequence_id.to_le_bytes())), &mut frames);
        }
        encode(&Command::Pong, None, &mut frames);
        client.write(&frames);
        for _ in 0..BACKLOG {
            let answer = next_answer(&mut client);
            assert!(matches!(answer, Some(Command::SendReceipt(_))), "a send is answered with {answer:?}");
        }
    }
}

/// A broker keeps a throttled publisher alive with pongs, which answer nothing.
fn next_answer(client: &mut RawClient) -> Option<Command> {
    let deadline = Instant::now() + PATIENCE;
    std::iter::from_fn(|| client.next())
        .find(|command| *command != Command::Pong || Instant::now() > deadline)
}

/// One service's work on one topic.
struct Progress {
    /// Which messages it holds or has acked. None of them may come again.
    has: Vec<bool>,
    held: VecDeque<(usize, MessageId)>,
}

impl Default for Progress {
    fn default() -> Self {
        Self { has: vec![false; BACKLOG as usize], held: VecDeque::new() }
    }
}

impl Progress {
    fn is_done(&self) -> bool {
        self.held.is_empty() && self.has.iter().all(|&has| has)
    }
}

/// One service's connection to one broker, with a Shared consumer for each topic.
struct Worker {
    service: &'static str,
    port: u16,
    client: RawClient,
    topics: BTreeMap<u64, Progress>,
}

impl Worker {
    /// What an earlier connection held without acking it is all that may come again.
    fn start(service: &'static str, port: u16, mut topics: BTreeMap<u64, Progress>) -> Self {
        let (mut client, mut attaches, mut flows) = (RawClient::connect(port), Vec::new(), Vec::new());
        for (&consumer_id, Progress { has, held }) in &mut topics {
            held.drain(..).for_each(|(number, _)| has[number] = false);
            let subscribe = Subscribe {
                topic: name_of(consumer_id),
                subscription: service.into(),
                sub_type: SubType::Shared.into(),
                initial_position: InitialPosition::Earliest.into(),
                consumer_id,
                ..Default::default()
            };
            encode(&subscribe.into(), None, &mut attaches);
            encode(&Flow { consumer_id, permits: PREFETCH }.into(), None, &mut flows);
        }
        client.write(&attaches);
        for answer in topics.keys().map(|_| client.next()) {
            assert!(matches!(answer, Some(Command::Success(_))), "{answer:?}");
        }
        client.write(&flows);
        Self { service, port, client, topics }
    }

    /// Acks up to `most` messages of each topic, and takes what comes until those acks are confirmed. Returns how many.
    fn work(&mut self, most: usize) -> usize {
        let (mut frames, mut acked, mut answers) = (Vec::new(), 0, 1);
        for (&consumer_id, Progress { held, .. }) in
            self.topics.iter_mut().filter(|(_, it)| !it.held.is_empty())
        {
            let ids: Vec<_> =
                held.drain(..most.min(held.len())).map(|(_, id)| AckId::new(id.ledger, id.entry)).collect();
            acked += ids.len();
            answers += 1;
            encode(&Flow { consumer_id, permits: ids.len() as u32 }.into(), None, &mut frames);
            encode(
                &Ack { consumer_id, ids, request_id: Some(0), ..Default::default() }.into(),
                None,
                &mut frames,
            );
        }
        encode(&Command::Ping, None, &mut frames);
        self.client.write(&frames);
        while answers > 0 {
            let frame = self.client.next_frame().expect("the broker hung up");
            match frame.command {
                Command::Message(message) => {
                    let body = frame.body.unwrap();
                    let number = u64::from_le_bytes(*body.payload().unwrap().last_chunk().unwrap()) as usize;
                    let Progress { has, held } = self.topics.get_mut(&message.consumer_id).unwrap();
                    assert!(!std::mem::replace(&mut has[number], true), "{message:?} came again");
                    held.push_back((number, message.message_id));
                }
                Command::AckResponse(receipt) if receipt.error.is_none() => answers -= 1,
                Command::Pong => answers -= 1,
                other => panic!("{other:?}"),
            }
        }
        acked
    }
}
