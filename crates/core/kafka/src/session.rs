//! What the calls of one connection share: its login, its readers and publishers, and the answers that have come for them.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::messages::produce_response::TopicProduceResponse;
use lane::ClientId;
use ledger::ClusterId;
use records::catalogue::Answer;
use security::Right;
use smol_str::SmolStr;
use topics::{Attachment, Target};

use crate::batches::Incoming;
use crate::context::{Cx, Order};
use crate::fault::Fault;
use crate::login::Login;
use crate::mailbox::Heard;
use crate::names::partition_named;
use crate::publisher::{Outcomes, Publisher};
use crate::reader::Reader;

/// A reader holds retention back, so one that no fetch has named for this long is closed.
const READER_IDLE_MAX: Duration = Duration::from_secs(30);
const PUBLISHER_IDLE_MAX: Duration = Duration::from_secs(300);

/// A topic by its name in Kafka's protocol, and one of its partitions.
pub type Partition = (SmolStr, i32);

pub struct Session {
    pub client: ClientId,
    pub cluster: ClusterId,
    pub login: Login,
    /// By their ids. One that only looks an offset up has no partition.
    readers: BTreeMap<u64, (Reader, Option<Partition>)>,
    reader_ids: BTreeMap<Partition, u64>,
    publishers: BTreeMap<u64, (Publisher, Partition)>,
    publisher_ids: BTreeMap<Partition, u64>,
    pub outcomes: Outcomes,
    /// The answers to the earlier pieces of a produce.
    pub answered_pieces: Vec<TopicProduceResponse>,
    /// What has come for the first call, by the numbers of its questions.
    pub answers: BTreeMap<u64, Option<Answer>>,
    pub confirmations: BTreeMap<u64, bool>,
    pub admin_answers: BTreeMap<u64, (u16, String)>,
    /// Whether deliveries wait because its readers hold too much.
    pub is_congested: bool,
    /// The key of the group in which it has last been given an assignment.
    pub member_of: Option<SmolStr>,
}

impl Session {
    pub fn new(client: ClientId, cluster: ClusterId) -> Self {
        Self {
            client,
            cluster,
            login: Login::new(client),
            readers: BTreeMap::new(),
            reader_ids: BTreeMap::new(),
            publishers: BTreeMap::new(),
            publisher_ids: BTreeMap::new(),
            outcomes: Outcomes::new(),
            answered_pieces: Vec::new(),
            answers: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            admin_answers: BTreeMap::new(),
            is_congested: false,
            member_of: None,
        }
    }

    pub fn hear(&mut self, heard: Heard, cx: &mut Cx) {
        match heard {
            Heard::By(Attachment::Consumer(id), news) => {
                if let Some((reader, _)) = self.readers.get_mut(&id) {
                    reader.on_news(news, cx);
                }
            }
            Heard::By(Attachment::Producer(id), news) => {
                if let Some((publisher, _)) = self.publishers.get_mut(&id)
                    && let Err(fault) = publisher.on_news(news, self.login.subject(), &mut self.outcomes, cx)
                {
                    self.close_publisher(id, &fault, cx);
                }
            }
            Heard::Catalogue(id, answer) => drop(self.answers.insert(id, answer)),
            Heard::Confirmed(id, is_durable) => drop(self.confirmations.insert(id, is_durable)),
            Heard::Admin(id, status, text) => drop(self.admin_answers.insert(id, (status, text))),
            Heard::Ping => cx.order(Order::Pong(self.client)),
        }
    }

    /// The id of a reader that can answer a fetch from `index`.
    pub fn reader_at(&mut self, partition: Partition, index: u64, cx: &mut Cx) -> Result<u64, Fault> {
        if let Some(&id) = self.reader_ids.get(&partition) {
            if self.readers[&id].0.can_serve(index) {
                return Ok(id);
            }
            self.close_reader(id, cx);
        }
        let id = self.open_reader(&partition, Target::Index(index), cx)?;
        self.readers.get_mut(&id).expect("it has just been opened").1 = Some(partition.clone());
        self.reader_ids.insert(partition, id);
        Ok(id)
    }

    /// Opens a reader that no fetch will use, and returns its id.
    pub fn open_reader(
        &mut self,
        (name, index): &Partition,
        target: Target,
        cx: &mut Cx,
    ) -> Result<u64, Fault> {
        let topic = partition_named(self.login.namespace(), name, *index, cx.lane)?;
        // A search by time would show when each message was sent.
        let rights: &[Right] = match target {
            Target::First | Target::End => &[Right::Consume, Right::Produce, Right::Admin],
            Target::Index(_) | Target::Time(_) => &[Right::Consume],
            Target::NewFirst(_) => &[Right::Admin],
        };
        self.login.require(&topic, rights, cx)?;
        let id = cx.fresh_id();
        self.readers.insert(id, (Reader::open(self.client, id, &topic, target, cx), None));
        Ok(id)
    }

    /// It counts as used now.
    pub fn reader(&mut self, id: u64, cx: &Cx) -> Result<&mut Reader, Fault> {
        let (reader, _) = self.readers.get_mut(&id).ok_or_else(Fault::elsewhere)?;
        reader.used_at = cx.now();
        Ok(reader)
    }

    pub fn close_reader(&mut self, id: u64, cx: &mut Cx) {
        let Some((reader, partition)) = self.readers.remove(&id) else { return };
        partition.map(|partition| self.reader_ids.remove(&partition));
        reader.close(cx);
    }

    /// Makes room for the readers that are `wanted`, if others have filled it with what nobody fetches.
    pub fn make_room(&mut self, wanted: impl Fn(u64) -> bool, cx: &mut Cx) {
        if self.is_congested {
            self.close_readers(|id, reader| !wanted(id) && reader.arrived_bytes() > 0, cx);
        }
    }

    /// What its readers hold: the whole messages, and the first chunks of others.
    pub fn held_bytes(&self) -> (usize, usize) {
        let readers = self.readers.values();
        readers
            .fold((0, 0), |sum, (reader, _)| (sum.0 + reader.arrived_bytes(), sum.1 + reader.chunk_bytes()))
    }

    /// The most that one of them holds in first chunks.
    pub fn most_chunk_bytes(&self) -> usize {
        self.readers.values().map(|(reader, _)| reader.chunk_bytes()).max().unwrap_or(0)
    }

    /// Fails unless a batch for this partition is worth opening.
    pub fn check_producer(&self, partition: &Partition, cx: &mut Cx) -> Result<(), Fault> {
        if self.login.token().is_none() || self.publisher_ids.contains_key(partition) {
            return Ok(());
        }
        let topic = partition_named(self.login.namespace(), &partition.0, partition.1, cx.lane)?;
        self.login.require(&topic, &[Right::Produce], cx)
    }

    /// Sends a batch, and returns the ticket under which its outcome will come.
    pub fn produce(&mut self, partition: &Partition, batch: Incoming, cx: &mut Cx) -> Result<u64, Fault> {
        if !self.publisher_ids.contains_key(partition) {
            let topic = partition_named(self.login.namespace(), &partition.0, partition.1, cx.lane)?;
            self.login.require(&topic, &[Right::Produce], cx)?;
            let id = cx.fresh_id();
            self.publishers.insert(id, (Publisher::open(self.client, id, &topic, cx), partition.clone()));
            self.publisher_ids.insert(partition.clone(), id);
        }
        let (ticket, (publisher, _)) =
            (cx.fresh_id(), self.publishers.get_mut(&self.publisher_ids[partition]).expect("it is open"));
        publisher.push(ticket, batch, self.login.subject(), cx);
        Ok(ticket)
    }

    /// Notes that a batch for this partition has failed before it could be sent.
    pub fn on_unsent_batch(&mut self, partition: &Partition) {
        let own = self.publisher_ids.get(partition).and_then(|id| self.publishers.get_mut(id));
        own.into_iter().for_each(|(publisher, _)| publisher.on_unseen_batch());
    }

    /// Gives every batch for this partition its outcome now.
    pub fn give_up_on(&mut self, partition: &Partition, cx: &mut Cx) {
        if let Some(&id) = self.publisher_ids.get(partition) {
            self.close_publisher(id, &Fault::unknown_outcome(), cx);
        }
    }

    /// Closes the readers and publishers that are no longer used.
    pub fn tidy(&mut self, cx: &mut Cx) {
        let now = cx.now();
        self.close_readers(|_, reader| now - reader.used_at > READER_IDLE_MAX, cx);
        let idle = self.publishers.iter().filter(|(_, (publisher, _))| {
            publisher.is_idle() && now - publisher.used_at > PUBLISHER_IDLE_MAX
        });
        for id in Vec::from_iter(idle.map(|(&id, _)| id)) {
            self.close_publisher(id, &Fault::elsewhere(), cx);
        }
    }

    pub fn close_readers(&mut self, is_meant: impl Fn(u64, &Reader) -> bool, cx: &mut Cx) {
        let meant = self.readers.iter().filter(|&(&id, (reader, _))| is_meant(id, reader));
        for id in Vec::from_iter(meant.map(|(&id, _)| id)) {
            self.close_reader(id, cx);
        }
    }

    fn close_publisher(&mut self, id: u64, fault: &Fault, cx: &mut Cx) {
        let (publisher, partition) = self.publishers.remove(&id).expect("it is open");
        self.publisher_ids.remove(&partition);
        publisher.close(fault, &mut self.outcomes, cx);
    }
}
