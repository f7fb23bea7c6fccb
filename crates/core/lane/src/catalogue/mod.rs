//! Clients' questions that only the catalogue can answer: partitions, lists of topics, schemas and new topics.
//!
//! The watched records could be a moment behind the command that created a topic, so the metadata store itself is
//! asked. While it does not answer, partitions are given as last seen, so that clients can still reach the topics
//! that exist. A lane that cannot know that it has heard of every growth gives none. A list of topics cannot be
//! given from memory, so it waits for the store, unless its client would rather ask another broker.
//!
//! A schema that the store does not give comes from the broker's mirror of all schemas, or else from another broker's. If
//! none has it, that question waits too, since some clients never repeat it.

mod bookmarks;
mod head_starts;
mod inquiries;
mod plain_topics;
mod recognitions;
mod watchers;

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::meta::MetaId;
use ledger::{Level, ShardId, Time};
use records::catalogue::{Admission, Answer, Question};
use records::{SchemaVersion, TopicPath};
use smol_str::{SmolStr, format_smolstr};
use topics::ClientId;

use self::bookmarks::Bookmarks;
use self::head_starts::HeadStarts;
use self::inquiries::{Inquiries, Inquiry};
pub use self::plain_topics::PlainTopics;
pub use self::recognitions::BatchId;
use self::recognitions::Recognitions;
use self::watchers::Watchers;
use crate::cluster::Cluster;
use crate::config::Tuning;
use crate::port::{Peers, Protocol, Response};

/// The most topic watchers of a lane, which namespaces share. A client that is refused one polls.
pub const WATCHERS_MAX: usize = 2048;

/// Pairs the catalogue's answer to an admission with the attaches that wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdmissionId(pub u64);

/// An admission that has no answer yet.
#[derive(Clone, Copy, Debug)]
pub struct AskedAdmission {
    pub id: AdmissionId,
    /// Its shard's count of feeds when it was first asked for, which may be before an attach that shares it.
    pub feeds_made: u32,
}

/// An answer that attaches wait for.
pub enum ForAttaches {
    /// There is none if the metadata store did not answer.
    Admission(ShardId, AdmissionId, Option<Answer>),
    /// The version of the batch's schema in each topic that has it.
    Recognition(BatchId, BTreeMap<TopicPath, SchemaVersion>),
}

/// The lane's side of the catalogue.
#[derive(Debug)]
pub struct Catalogue {
    /// The partitioned topics, as last seen.
    partitions: BTreeMap<TopicPath, u32>,
    /// What some of them are about to have. Other lanes may be telling that already.
    growing: BTreeMap<TopicPath, u32>,
    inquiries: Inquiries<Asker>,
    /// Attaches that ask the same share one inquiry. Those of a new topic would otherwise race to list it.
    admissions: BTreeMap<Admission, AskedAdmission>,
    next_admission: AdmissionId,
    /// Whether the lane was following the metadata store at the last flush.
    was_following: bool,
    /// Whether it ever was. Until then it has not seen the partitioned topics, and says nothing from memory.
    has_followed: bool,
    /// How often another broker has been named as the next to ask for a schema.
    peers_named: usize,
    /// Whether it has the lease of the limits, which covers growths too. Set it before anything that may respond.
    pub is_current: bool,
    pub recognitions: Recognitions,
    pub watchers: Watchers,
    pub head_starts: HeadStarts,
    pub bookmarks: Bookmarks,
    pub plain_topics: PlainTopics,
}

#[derive(Clone, Copy, Debug)]
enum Asker {
    Client { client: ClientId, request_id: u64, until: Option<Time> },
    Attaches(ShardId, AdmissionId),
    Batch(BatchId),
}

impl Asker {
    /// Whether it is better served by a later answer than by a refusal now.
    fn may_wait(&self, now: Time) -> bool {
        matches!(*self, Self::Client { until: Some(until), .. } if now < until)
    }
}

impl Catalogue {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            partitions: BTreeMap::new(),
            growing: BTreeMap::new(),
            inquiries: Inquiries::new(tuning.inquiry_bytes),
            admissions: BTreeMap::new(),
            next_admission: AdmissionId(0),
            was_following: false,
            has_followed: false,
            peers_named: 0,
            is_current: false,
            recognitions: Recognitions::default(),
            watchers: Watchers::new(WATCHERS_MAX),
            head_starts: HeadStarts::new(Duration::from_millis(tuning.head_start_millis)),
            bookmarks: Bookmarks::default(),
            plain_topics: PlainTopics::default(),
        }
    }

    pub fn set_partitions(&mut self, topic: TopicPath, partitions: Option<u32>) {
        match partitions {
            Some(partitions) => self.partitions.insert(topic, partitions),
            None => self.partitions.remove(&topic),
        };
    }

    pub fn partitions_seen(&self, topic: &str) -> Option<u32> {
        self.partitions.get(topic).copied()
    }

    /// Zero stands for a topic that is plain, or does not exist.
    pub fn partitions_for_sure(&self, topic: &str) -> Option<u32> {
        let count = self.partitions_seen(topic).unwrap_or(0);
        let may_exceed = count > 0 && (!self.is_current || self.growing.get(topic) > Some(&count));
        (self.has_followed && !may_exceed).then_some(count)
    }

    pub fn set_growing(&mut self, topic: TopicPath, partitions: Option<u32>) {
        match partitions {
            Some(partitions) => self.growing.insert(topic, partitions),
            None => self.growing.remove(&topic),
        };
    }

    /// Queues a client's question. If it is for a list or a schema, it may wait `until` then for an answer.
    pub fn ask(
        &mut self,
        client: ClientId,
        request_id: u64,
        question: Question,
        until: Option<Time>,
        out: &mut impl Protocol,
    ) {
        let has_large_answer = matches!(question, Question::Topics(_) | Question::Schema { .. });
        let until = until.filter(|_| has_large_answer);
        match self.inquiries.push(
            Asker::Client { client, request_id, until },
            question,
            has_large_answer.then_some(client),
        ) {
            Ok(()) => self.release_reads(client, out),
            Err(question) => self.respond(client, request_id, &question, None, out),
        }
    }

    /// Queues an admission. `None` means that its namespace has no room now.
    pub fn ask_admission(
        &mut self,
        shard: ShardId,
        admission: Admission,
        feeds_made: u32,
    ) -> Option<AskedAdmission> {
        if let Some(&asked) = self.admissions.get(&admission) {
            return Some(asked);
        }
        let id = self.next_admission;
        self.inquiries.push(Asker::Attaches(shard, id), Question::Admit(admission.clone()), None).ok()?;
        self.next_admission.0 += 1;
        Some(*self.admissions.entry(admission).or_insert(AskedAdmission { id, feeds_made }))
    }

    /// Queues the batches that are due, and returns those for which their namespaces have no room.
    pub fn ask_recognitions(&mut self, now: Time) -> Vec<BatchId> {
        let due = self.recognitions.take_due(now).into_iter();
        due.filter_map(|(id, asked)| {
            self.inquiries.push(Asker::Batch(id), Question::Recognise(asked), None).is_err().then_some(id)
        })
        .collect()
    }

    /// Lets no further attach share an admission to this topic that has been asked for.
    pub fn forget_admissions(&mut self, topic: &str) {
        self.admissions.retain(|admission, _| admission.topic != topic);
    }

    /// The same for the topics of a namespace.
    pub fn forget_admissions_in(&mut self, namespace: &str) {
        self.admissions.retain(|admission, _| records::namespace_of(&admission.topic) != namespace);
    }

    /// The same for all topics, since another broker may have held some for a deletion while it owned their shard.
    pub fn forget_all_admissions(&mut self) {
        self.admissions.clear();
    }

    /// Asks again for what the metadata store has not answered.
    pub fn tick(&mut self, cluster: &mut Cluster, out: &mut impl Protocol) {
        self.watchers.tick(&mut cluster.env, out);
        self.inquiries.ask_again();
    }

    /// Whether the lane, at the last flush, no longer followed the metadata store.
    pub fn has_lost_store(&self) -> bool {
        self.has_followed && !self.was_following
    }

    /// Passes on the queued questions.
    pub fn flush(&mut self, cluster: &mut Cluster, out: &mut impl Protocol) {
        for (id, question) in self.watchers.unsent.drain(..) {
            out.peers().catalogue(id, question);
        }
        let is_following = cluster.directory.is_following();
        self.has_followed |= is_following;
        if std::mem::replace(&mut self.was_following, is_following) && !is_following {
            // In the catalogue's queue they would wait for each timeout ahead of them, and keep clients from attaching.
            self.inquiries.recall_what_memory_may_answer();
        }
        let has_lost_store = self.has_lost_store();
        while let Some(inquiry) = self.inquiries.next() {
            if let Question::Schema { topic, version } = &inquiry.question
                && (has_lost_store || inquiry.is_for_mirror)
            {
                let (id, peer) = (MetaId(cluster.env.fresh_id()), self.next_peer(cluster));
                out.peers().catalogue(
                    id,
                    Question::MirroredSchema { topic: topic.clone(), version: *version, peer },
                );
                self.inquiries.asked(id, inquiry.for_mirror());
                continue;
            }
            match inquiry.asker {
                asker if has_lost_store && asker.may_wait(cluster.env.now.time) => {
                    self.inquiries.put_off(inquiry)
                }
                Asker::Client { client, request_id, .. } if has_lost_store => {
                    self.inquiries.finish(&inquiry);
                    self.respond(client, request_id, &inquiry.question, None, out);
                }
                Asker::Client { .. } | Asker::Attaches(..) | Asker::Batch(_) => {
                    let id = MetaId(cluster.env.fresh_id());
                    out.peers().catalogue(id, inquiry.question.clone());
                    self.inquiries.asked(id, inquiry);
                }
            }
        }
    }

    /// Takes an answer. One that is for a shard's attaches is given back, for the lane to pass on.
    pub fn on_answer(
        &mut self,
        id: MetaId,
        answer: Option<Answer>,
        cluster: &mut Cluster,
        out: &mut impl Protocol,
    ) -> Option<ForAttaches> {
        let may_wait = |asker: &Asker| asker.may_wait(cluster.env.now.time);
        if answer.is_none() && (self.inquiries.turn_to_mirror(id) || self.inquiries.put_off_if(id, may_wait))
        {
            return None;
        }
        match self.inquiries.answered(id) {
            Some(Inquiry { asker: Asker::Attaches(shard, id), question, .. }) => {
                let Question::Admit(admission) = question else {
                    unreachable!("attaches ask only for admission")
                };
                self.admissions.remove(&admission);
                return Some(ForAttaches::Admission(shard, id, answer));
            }
            Some(Inquiry { asker: Asker::Batch(id), question, .. }) => {
                let mut found = BTreeMap::new();
                if let (Question::Recognise(asked), Some(Answer::Recognised(versions))) = (question, answer) {
                    let pairs = asked.topics.into_iter().zip(versions);
                    found.extend(pairs.filter_map(|(topic, version)| Some((topic, version?))));
                }
                return Some(ForAttaches::Recognition(id, found));
            }
            Some(Inquiry { asker: Asker::Client { client, request_id, .. }, question, .. }) => {
                self.respond(client, request_id, &question, answer, out);
            }
            None => self.watchers.on_answer(id, answer, &mut cluster.env, out),
        }
        None
    }

    /// Goes on with a client's requests for schemas and lists, unless it has yet to read the last ones.
    pub fn release_reads(&mut self, client: ClientId, out: &mut impl Protocol) {
        if self.inquiries.holds_reads_of(client) && !out.is_congested(client) {
            self.inquiries.release_reads(client);
        }
    }

    /// Whether the client waits for a schema or a list.
    pub fn has_reads_of(&self, client: ClientId) -> bool {
        self.inquiries.has_reader(client)
    }

    pub fn client_closed(&mut self, client: ClientId) {
        self.inquiries.forget(client);
        self.watchers.client_closed(client);
        self.plain_topics.client_closed(client);
    }

    pub fn check_invariants(&self) {
        self.inquiries.check_invariants();
    }

    /// The other brokers take turns. Nearly all have any schema, and a question that waits comes to each in the end.
    fn next_peer(&mut self, cluster: &Cluster) -> Option<SmolStr> {
        let directory = &cluster.directory;
        let others = || directory.members().filter(|member| member.name != directory.me().name);
        self.peers_named += 1;
        let peer = &others().nth(self.peers_named.checked_rem(others().count())?)?.record;
        (cluster.env.level >= Level::TWO).then(|| format_smolstr!("{}:{}", peer.host, peer.http_port))
    }

    fn respond(
        &mut self,
        client: ClientId,
        request_id: u64,
        question: &Question,
        answer: Option<Answer>,
        out: &mut impl Protocol,
    ) {
        let response = match self.last_seen(question).filter(|_| answer.is_none() && self.has_followed) {
            Some(Answer::Partitions(count @ 1..)) if self.may_exceed(question, count) => {
                Response::Outdated(request_id, question)
            }
            seen => Response::Catalogue(request_id, question, answer.or(seen)),
        };
        out.respond(client, response);
        self.release_reads(client, out);
    }

    /// Whether the topic may have more partitions than the lane remembers.
    fn may_exceed(&self, question: &Question, count: u32) -> bool {
        !self.is_current
            || matches!(question, Question::Partitions { topic, .. } if self.growing.get(topic) > Some(&count))
    }

    /// What can be said when the metadata store does not answer.
    fn last_seen(&self, question: &Question) -> Option<Answer> {
        match question {
            Question::Partitions { topic, may_create } => {
                self.partitions.get(topic).copied().or(may_create.then_some(0)).map(Answer::Partitions)
            }
            Question::Admit(_)
            | Question::Recognise(_)
            | Question::Topics(_)
            | Question::Changes { .. }
            | Question::Schema { .. }
            | Question::MirroredSchema { .. } => None,
        }
    }
}
