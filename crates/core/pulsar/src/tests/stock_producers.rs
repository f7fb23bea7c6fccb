//! Random producers that behave as the stock clients do, judged only by what they were told and what is in the log.
//!
//! Unlike the simulator's, they match receipts by sequence ID, contend for names, let attaches time out, and (as Go)
//! write from two queues and drop single chunks. `FIRST` and `SEEDS` choose other runs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ledger::LedgerId;
use message::{Body, Chunk, Metadata};
use pulsar_wire::{AccessMode, CloseProducer, Command, Frame, Producer, ServerError};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use records::{BacklogPolicy, Retention, TopicName};
use topics::ClientId;
use topics::admin::{Request, RequestId, Verb};

use super::rig::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Make {
    Java,
    Go,
    PulsarRs,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ids {
    Counting,
    /// Go's own count, where goroutines overtake each other.
    Overtaking,
    Constant,
    Falling,
    Random,
}

/// One send. Its payload is its index in [`World::sends`].
struct Send {
    program: usize,
    sequence: u64,
    /// The index of the message's first chunk, this one's place, and how many it has.
    chunk: (usize, u32, u32),
    batch: Option<u32>,
    epoch: Option<u64>,
    /// A resend may be stored again once its topic has been deleted.
    may_double: bool,
}

#[derive(Default)]
struct Link {
    /// What Go's client has queued, and not yet written.
    requests: VecDeque<Frame>,
    sends: VecDeque<Frame>,
    up: VecDeque<Frame>,
    down: VecDeque<Command>,
    commands: u64,
    is_closed: bool,
}

#[derive(Debug)]
struct Program {
    make: Make,
    ids: Ids,
    access: AccessMode,
    name: String,
    link: Option<ClientId>,
    attaching: Option<u64>,
    attaches: u64,
    topic_epoch: Option<u64>,
    next: Option<u64>,
    overtaken: Vec<u64>,
    is_listening: bool,
    is_ready: bool,
    is_over: bool,
    pending: VecDeque<usize>,
}

struct World {
    rig: Rig,
    random: SmallRng,
    drops_single_chunks: bool,
    is_by_number: bool,
    links: BTreeMap<ClientId, Link>,
    programs: Vec<Program>,
    sends: Vec<Send>,
    serial: u64,
    harvested: BTreeMap<(ledger::GenerationId, LedgerId), usize>,
    stored: Vec<usize>,
    acknowledged: BTreeSet<usize>,
    /// The messages that have been refused, each by its first chunk.
    failed: BTreeSet<usize>,
    deletions: u64,
}

impl World {
    fn new(seed: u64, drops_single_chunks: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut rig = Rig::tuned(|tuning| {
            tuning.snapshot_gap_bytes = random.random_range(0..3_000);
            tuning.state_entry_bytes = random.random_range(20..400);
            tuning.receipts_per_ping = random.random_range(1..6);
            tuning.read_bytes = random.random_range(1..500);
            if random.random_bool(0.3) {
                tuning.unread_receipts_max = random.random_range(1..12);
            }
        });
        let is_by_number = random.random_bool(0.2);
        rig.shared.policies.set_deduplication("public/default".into(), is_by_number);
        Self {
            rig,
            random,
            drops_single_chunks,
            is_by_number,
            links: BTreeMap::new(),
            programs: Vec::new(),
            sends: Vec::new(),
            serial: 0,
            harvested: BTreeMap::new(),
            stored: Vec::new(),
            acknowledged: BTreeSet::new(),
            failed: BTreeSet::new(),
            deletions: 0,
        }
    }

    fn live(&self) -> Vec<usize> {
        (0..self.programs.len()).filter(|&index| !self.programs[index].is_over).collect()
    }

    fn start_program(&mut self) {
        let random = &mut self.random;
        let make = *[Make::Java, Make::Go, Make::PulsarRs].choose(random).unwrap();
        let is_plain = self.is_by_number || make == Make::PulsarRs;
        let ids =
            *[Ids::Counting, Ids::Counting, Ids::Constant, Ids::Falling, Ids::Random].choose(random).unwrap();
        let name = match random.random_range(0..3) {
            _ if make == Make::PulsarRs => String::new(),
            0 => String::new(),
            1 if !self.is_by_number => "shared".into(),
            _ => format!("own-{}", self.programs.len()),
        };
        let exclusive =
            [AccessMode::Exclusive, AccessMode::WaitForExclusive, AccessMode::ExclusiveWithFencing];
        self.programs.push(Program {
            make,
            ids: match make {
                Make::Go if random.random_bool(0.4) => Ids::Overtaking,
                _ if is_plain => Ids::Counting,
                _ => ids,
            },
            access: match make != Make::PulsarRs && random.random_bool(0.15) {
                true => *exclusive.choose(random).unwrap(),
                false => AccessMode::Shared,
            },
            name,
            link: None,
            attaching: None,
            attaches: 0,
            topic_epoch: None,
            next: None,
            overtaken: Vec::new(),
            is_listening: false,
            is_ready: false,
            is_over: false,
            pending: VecDeque::new(),
        });
    }

    fn write(&mut self, program: usize, frame: Frame) {
        let Program { make, link: Some(client), .. } = self.programs[program] else { return };
        let link = self.links.get_mut(&client).unwrap();
        match (make, &frame.command) {
            (Make::Go, Command::Send(_)) => link.sends.push_back(frame),
            (Make::Go, _) => link.requests.push_back(frame),
            _ => link.up.push_back(frame),
        }
    }

    fn write_send(&mut self, index: usize) {
        let Send { program, sequence, chunk: (first, place, count), batch, .. } = self.sends[index];
        let Program { make, ref name, .. } = self.programs[program];
        let uuid = format!("{name}-{sequence}");
        self.serial += 1;
        let metadata = Metadata {
            publish_time: if make == Make::PulsarRs { self.serial } else { first as u64 },
            chunk: (count > 1).then_some(Chunk { uuid: uuid.as_bytes(), index: place, count }),
            batch_size: batch,
            is_encrypted: first % 4 != 0,
            ..metadata(name, sequence)
        };
        let frame = send_with(&metadata, index as u64);
        self.write(program, frame);
    }

    fn attach(&mut self, index: usize) {
        self.serial += 1;
        let (program, request_id) = (&mut self.programs[index], self.serial);
        if program.link.is_none() {
            let client = *program.link.insert(ClientId(self.serial));
            self.links.insert(client, Link::default());
            let versions = ["Pulsar-Java-v4.2.4", "Pulsar-Go-v0.21.0", "pulsar-rs-v6.9.1"];
            self.rig.connect(client, versions[program.make as usize]);
        }
        let request = Producer {
            request_id,
            epoch: if program.make == Make::PulsarRs { 0 } else { program.attaches },
            access_mode: program.access.into(),
            topic_epoch: program.topic_epoch,
            encrypted: Some(true),
            ..producer(&program.name)
        };
        program.attaches += 1;
        (program.attaching, program.is_listening, program.is_ready) = (Some(request_id), true, false);
        if program.make == Make::PulsarRs && program.next.is_some() {
            self.write(index, CloseProducer::default().into());
        }
        self.write(index, request.into());
    }

    fn publish(&mut self, index: usize) {
        let program = &mut self.programs[index];
        let Some(next) = program.next.as_mut().filter(|_| program.pending.len() < 12) else { return };
        let sequence = match program.ids {
            Ids::Counting => std::mem::replace(next, *next + 1),
            Ids::Overtaking => {
                while program.overtaken.len() < 3 {
                    program.overtaken.push(std::mem::replace(next, *next + 1));
                }
                program.overtaken.swap_remove(self.random.random_range(0..3))
            }
            Ids::Constant => 7,
            Ids::Falling => 20u64.wrapping_sub(self.sends.len() as u64),
            Ids::Random => self.random.random(),
        };
        // Under one name, two programs' chunks may get one uuid.
        let may_chunk =
            program.make != Make::PulsarRs && (self.drops_single_chunks || program.name != "shared");
        let count =
            if may_chunk && self.random.random_bool(0.2) { self.random.random_range(2..5) } else { 1 };
        let batch = (count == 1 && self.random.random_bool(0.3)).then_some(3);
        let (first, epoch) = (self.sends.len(), program.topic_epoch);
        for place in 0..count {
            let chunk = (first, place, count);
            self.sends.push(Send { program: index, sequence, chunk, batch, epoch, may_double: false });
            self.programs[index].pending.push_back(self.sends.len() - 1);
            if self.programs[index].is_ready {
                self.write_send(self.sends.len() - 1);
            }
        }
    }

    /// The client gives up its connection. What it has written may still arrive.
    fn cut(&mut self, index: usize) {
        let program = &mut self.programs[index];
        (program.attaching, program.is_listening, program.is_ready) = (None, false, false);
        if let Some(link) = program.link.take().and_then(|client| self.links.get_mut(&client)) {
            (link.requests, link.sends) = Default::default();
            link.up.truncate(self.random.random_range(0..=link.up.len()));
        }
    }

    /// A send times out. A late receipt could complete another with the same ID, which no broker can prevent.
    fn time_out(&mut self, index: usize) {
        let program = &mut self.programs[index];
        let has_chunks = program.pending.iter().any(|&send| self.sends[send].chunk.2 > 1);
        if program.link.is_some() && (has_chunks || program.ids == Ids::Constant) {
            return;
        }
        if program.make == Make::Java || (has_chunks && !self.drops_single_chunks) {
            program.pending.clear();
        } else {
            program.pending.pop_front();
        }
    }

    fn hear(&mut self, index: usize) {
        let program = &mut self.programs[index];
        let Some(link) = program.link.map(|client| self.links.get_mut(&client).unwrap()) else { return };
        let Some(command) = link.down.pop_front() else {
            return if link.is_closed {
                self.cut(index)
            };
        };
        let head = program.pending.front().map(|&send| self.sends[send].sequence);
        match command {
            Command::Ping => link.up.push_back(Command::Pong.into()),
            Command::ProducerSuccess(success)
                if success.ready && program.attaching == Some(success.request_id) =>
            {
                (program.attaching, program.is_ready) = (None, true);
                (program.name, program.topic_epoch) = (success.producer_name, success.topic_epoch);
                program.next.get_or_insert((success.last_sequence_id + 1) as u64);
                program.pending.clone().into_iter().for_each(|send| self.write_send(send));
            }
            Command::Error(error) if program.attaching == Some(error.request_id) => {
                (program.attaching, program.is_listening) = (None, false);
                if error.error() == ServerError::ProducerFenced {
                    program.is_over = true;
                    self.cut(index);
                }
            }
            _ if !program.is_listening => {}
            Command::CloseProducer(_) if program.attaching.is_none() => {
                (program.is_listening, program.is_ready) = (false, false);
            }
            Command::SendReceipt(receipt) => {
                let place =
                    program.pending.iter().position(|&it| self.sends[it].sequence == receipt.sequence_id);
                if let Some(place) = place.filter(|&place| place == 0 || program.make == Make::PulsarRs) {
                    let send = program.pending.remove(place).unwrap();
                    assert!(self.stored.contains(&send), "send {send} is acknowledged, and is not stored");
                    self.acknowledged.insert(send);
                } else if program.make != Make::PulsarRs
                    && head.is_some_and(|head| head < receipt.sequence_id)
                {
                    self.cut(index);
                }
            }
            Command::SendError(error) if program.make == Make::Go || head == Some(error.sequence_id) => {
                // Java fails the message at once, and Go's sends time out in the end.
                if program.make != Make::Java {
                    self.cut(index);
                }
                let program = &mut self.programs[index];
                let first = program.pending.front().map(|&send| self.sends[send].chunk.0);
                if program.make == Make::Java {
                    // The message has failed, whatever becomes of its other chunks.
                    program.pending.pop_front();
                    self.failed.extend(first);
                } else {
                    program.pending.retain(|&send| Some(self.sends[send].chunk.0) != first);
                }
            }
            _ => {}
        }
    }

    /// Go's writer takes from one of its queues.
    fn run_writer(&mut self, client: ClientId) -> bool {
        let link = self.links.get_mut(&client).unwrap();
        let is_request = link.sends.is_empty() || (!link.requests.is_empty() && self.random.random_bool(0.5));
        let frame = if is_request { link.requests.pop_front() } else { link.sends.pop_front() };
        frame.map(|frame| link.up.push_back(frame)).is_some()
    }

    /// The broker takes one frame, as a lane would.
    fn serve(&mut self, client: ClientId) {
        let link = self.links.get_mut(&client).unwrap();
        let Some(frame) = link.up.pop_front().filter(|_| !link.is_closed) else { return };
        let address = Address { client, attachment: Attachment::Producer(0) };
        let handle = self.rig.handles.get(&address).copied().unwrap_or_default();
        link.commands += u64::from(frame.command != Command::Pong);
        match frame.command {
            Command::Pong => {
                if self.rig.shared.connections.on_pong(client, link.commands).is_some() {
                    self.rig
                        .with(|topics, cx| _ = topics.handle(address, handle, topics::Request::Resume, cx));
                }
            }
            Command::Send(_) if self.random.random_bool(0.01) => {
                self.rig.refuse_unknown_send(address);
            }
            _ => {
                if matches!(frame.command, Command::Producer(_)) {
                    self.rig.with(|topics, cx| topics.note_repeat(address, cx));
                }
                self.rig.tell(client, frame);
            }
        }
    }

    fn close(&mut self, client: ClientId) {
        if self.links.get_mut(&client).is_some_and(|link| !std::mem::replace(&mut link.is_closed, true)) {
            self.rig.disconnect(client);
            self.rig.shared.connections.on_closed(client);
        }
    }

    /// Looks at what the broker has done.
    fn collect(&mut self) {
        for (&client, link) in &mut self.links {
            link.down.extend(self.rig.heard(client).into_iter().filter(|_| !link.is_closed));
        }
        while let Some(client) = self.rig.shared.hang_up.pop() {
            self.close(client);
        }
        let is_held = |client: &ClientId| self.programs.iter().any(|it| it.link == Some(*client));
        self.links.retain(|client, link| !link.is_closed || is_held(client));
        for (&key, entries) in self.rig.log.ledgers.iter().filter(|(key, _)| key.1 != LedgerId::STATE) {
            let from = self.harvested.insert(key, entries.len()).unwrap_or(0);
            self.stored
                .extend(entries[from..].iter().map(|it| number_in(&Body::new(it.bytes.clone())) as usize));
        }
    }

    fn take_over(&mut self) {
        self.rig.with(|_, cx| {
            let refusal = || topics::RefusalKind::TryAgain.because("the shard is lost");
            std::mem::take(cx.waitlist).into_all().for_each(|waiting| waiting.refuse(refusal(), cx.events));
        });
        let (random, keeps_connections) = (&mut self.random, self.serial.is_multiple_of(3));
        let old = self.rig.claim(|_| random.random_bool(0.8));
        let mut unheard = Outbox::default();
        let outbox = if keeps_connections { &mut self.rig.outbox } else { &mut unheard };
        old.abandon(None, &mut Wire(outbox, &mut Default::default()), &mut self.rig.shared);
        let hang_up = std::mem::take(&mut self.rig.shared.hang_up);
        self.collect();
        while !self.rig.topics.is_ready() {
            assert!(self.rig.answer_one(), "{:?}", self.rig.topics.alerts().next());
        }
        self.rig.shared.hang_up = hang_up;
        if !keeps_connections {
            self.links.keys().copied().collect::<Vec<_>>().into_iter().for_each(|client| self.close(client));
        }
    }

    fn administer(&mut self, verb: Verb) {
        let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb };
        self.rig.with(|topics, cx| topics.administer(RequestId(1), request, cx));
    }

    fn pass_time(&mut self, millis: u64) {
        // A client that answers pings also runs its writer within seconds.
        for client in self.links.keys().copied().collect::<Vec<_>>() {
            while millis > 100 && self.run_writer(client) {}
        }
        self.rig.tick(millis);
    }

    fn step(&mut self, has_faults: bool) {
        let live = self.live();
        let program = live.choose(&mut self.random).copied();
        let link = self.links.keys().copied().collect::<Vec<_>>().choose(&mut self.random).copied();
        let roll = self.random.random_range(0..if has_faults { 1_000 } else { 850 });
        match (roll, program, link) {
            (0..200, Some(program), _) => self.hear(program),
            (200..450, _, Some(client)) => self.serve(client),
            (450..600, _, Some(client)) => _ = self.run_writer(client),
            (600..790, ..) => _ = self.rig.confirm_one(),
            (790..830, Some(index), _) if !self.programs[index].is_listening => self.attach(index),
            (830..845, ..) => self.pass_time(50),
            (845..847, ..) => self.pass_time(5_000),
            (847..850, _, Some(client)) if self.programs.iter().all(|it| it.link != Some(client)) => {
                self.close(client)
            }
            (850..955, Some(program), _) => self.publish(program),
            (955..965, ..) if live.len() < 3 => self.start_program(),
            (965..969, Some(program), _) => self.cut(program),
            (969..974, Some(program), _) => self.time_out(program),
            (974..977, ..) => self.take_over(),
            (977..979, ..) => self.administer(Verb::Unload),
            (979..981, ..) => self.rig.roll(),
            (981..987, Some(index), _) => {
                // Go's client may attach again at any time once it has reconnected.
                let Program { make, is_ready, attaches, .. } = self.programs[index];
                if make == Make::Go && is_ready && attaches > 1 {
                    self.attach(index);
                }
            }
            (987..991, Some(index), _) if self.programs[index].attaching.is_some() => {
                (self.programs[index].attaching, self.programs[index].is_listening) = (None, false);
                self.write(index, CloseProducer::default().into());
            }
            (991..993, Some(index), _) => self.end_program(index),
            (993..995, ..) => {
                let is_required = self.random.random_bool(0.2);
                self.rig.shared.policies.require_encryption(&"public/default".into(), is_required);
            }
            (995..997, ..) => {
                let backlog_bytes = self.random.random_bool(0.2).then_some(1);
                let retention =
                    Retention { backlog_bytes, backlog_policy: BacklogPolicy::Hold, ..Retention::default() };
                self.rig.shared.policies.set_retention("public/default".into(), Some(retention));
                let (name, start) = ("billing".into(), topics::MessageId::EARLIEST);
                self.administer(Verb::Subscribe { name, start, properties: BTreeMap::new() });
            }
            (997, ..) if self.random.random_bool(0.1) => {
                self.deletions += 1;
                self.programs
                    .iter()
                    .flat_map(|it| &it.pending)
                    .for_each(|&send| self.sends[send].may_double = true);
                self.administer(Verb::Delete);
            }
            _ => {}
        }
        self.collect();
    }

    fn end_program(&mut self, index: usize) {
        if self.programs[index].is_ready && self.random.random_bool(0.7) {
            self.write(index, CloseProducer::default().into());
            while self.programs[index].link.is_some_and(|client| self.run_writer(client)) {}
            self.programs[index].link = None;
        }
        self.programs[index].is_over = true;
        self.cut(index);
    }

    fn run(mut self) {
        (0..6_000).for_each(|_| self.step(true));
        self.rig.shared.policies.require_encryption(&"public/default".into(), false);
        self.rig.shared.policies.set_retention("public/default".into(), None);
        for _ in 0..300_000 {
            let live = self.live();
            if live.is_empty() {
                self.rig.name_bytes();
                return self.check();
            }
            if let Some(&done) = live.iter().find(|&&index| self.programs[index].pending.is_empty()) {
                self.end_program(done);
            }
            self.step(false);
        }
        let stuck: Vec<_> = self.live().into_iter().map(|index| &self.programs[index]).collect();
        panic!("some sends never end: {stuck:?}");
    }

    fn check(&self) {
        let (mut seen, mut latest, mut epoch) = (BTreeSet::new(), BTreeMap::new(), None);
        let (mut unfinished, mut readable) = (BTreeMap::<_, Vec<usize>>::new(), BTreeSet::new());
        for &index in &self.stored {
            let send = &self.sends[index];
            if !send.may_double {
                assert!(seen.insert(index), "send {index} is stored twice");
                assert!(latest.insert(send.program, index) < Some(index), "send {index} is out of order");
            }
            if send.epoch.is_some() && self.deletions == 0 {
                assert!(send.epoch >= std::mem::replace(&mut epoch, send.epoch), "send {index} was fenced");
            }
            // This is how Java's consumer puts chunks together. The broker keeps messages of different sizes apart.
            let (first, place, count) = send.chunk;
            let uuid = (&self.programs[send.program].name, send.sequence, count);
            if count > 1 {
                let parts = unfinished.entry(uuid).or_default();
                if place == 0 || place as usize > parts.len() {
                    parts.clear();
                }
                if place as usize == parts.len() {
                    parts.push(index);
                }
                if place + 1 == count && parts.len() == count as usize {
                    readable.extend(std::mem::take(parts).into_iter().eq(first..=index).then_some(index));
                }
            }
        }
        for &index in &self.acknowledged {
            let Send { chunk: (first, place, count), may_double, .. } = self.sends[index];
            let is_reported = count > 1 && place + 1 == count && !may_double && !self.failed.contains(&first);
            assert!(
                !is_reported || readable.contains(&index),
                "send {index} ends a message that cannot be read"
            );
        }
    }
}

fn explore(drops_single_chunks: bool) {
    let seeds = std::env::var("SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    let first = std::env::var("FIRST").map_or(0, |first| first.parse().unwrap());
    let fails =
        |&seed: &u64| std::panic::catch_unwind(|| World::new(seed, drops_single_chunks).run()).is_err();
    assert_eq!(Vec::from_iter((first..first + seeds).filter(fails)), [0; 0], "these seeds fail");
}

#[test]
fn what_is_acknowledged_is_stored_once_and_in_order() {
    explore(false);
}

#[test]
fn an_acknowledged_chunked_message_can_be_read_although_chunks_time_out_and_names_are_shared() {
    explore(true);
}

#[test]
fn planted_bugs_are_caught() {
    use probe::Bug::*;
    for bug in [
        ForgetDeduplication,
        PingIsPong,
        PongVouchesForNamesakes,
        PongVouchesForLaterReceipts,
        StoreAfterFailedSend,
        AlwaysByNumber,
        FingerprintOnlyTheNumber,
    ] {
        probe::plant(Some(bug));
        let is_caught =
            (0..1_000).any(|seed| std::panic::catch_unwind(|| World::new(seed, false).run()).is_err());
        assert!(is_caught, "{bug} goes unnoticed");
    }
}
