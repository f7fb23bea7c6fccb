//! What two consumers must not have at once: an Exclusive subscription, or unacked messages of one key.
//!
//! It is judged within one broker, since a deposed one has not told its consumers yet. Nor has a broker that loses a
//! shard and claims it again told a consumer whose seek still waits there. That one must then be sent nothing more.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Incarnation, ShardId};
use pulsar_wire::SubType;

use super::answers::Line;
use super::attachment::Attachment;
use super::topic::Ordinal;
use super::{Checker, ensure, violated};
use crate::network::Socket;

#[derive(Default)]
pub struct Rivals {
    /// The consumers that have been let in, and have neither left nor been sent away.
    attached: BTreeMap<(Socket, u64), Incarnation>,
    /// A lane closes a connection a moment after it has dropped its consumers. So a clash is excused if the
    /// rival's connection is closed by the end of that broker's flush.
    clashes: Vec<(Socket, Incarnation, String)>,
    /// The seeks of attached consumers that have had no answer.
    seeks: BTreeMap<(Socket, u64), Seek>,
    /// The consumers with such a seek whose subscription another has been given.
    displaced: BTreeSet<(Socket, u64)>,
}

struct Seek {
    request_id: u64,
    shard: ShardId,
    /// Whether its shard has been claimed since it came.
    has_crossed_claim: bool,
}

impl Rivals {
    pub fn leave(&mut self, socket: Socket, consumer_id: u64) {
        self.attached.remove(&(socket, consumer_id));
        self.seeks.remove(&(socket, consumer_id));
        self.displaced.remove(&(socket, consumer_id));
    }

    pub fn on_seek(&mut self, socket: Socket, consumer_id: u64, request_id: u64, shard: ShardId) {
        self.seeks.entry((socket, consumer_id)).or_insert(Seek {
            request_id,
            shard,
            has_crossed_claim: false,
        });
    }

    pub fn on_seek_answered(&mut self, socket: Socket, request_id: u64) {
        let is_it = |_: &_, seek: &mut Seek| seek.request_id == request_id;
        for (consumer, _) in self.seeks.extract_if((socket, 0)..=(socket, u64::MAX), is_it) {
            ensure!(
                !self.displaced.contains(&consumer),
                RightAnswer,
                "{consumer:?} is never told of its eviction"
            );
        }
    }

    pub fn on_claim(&mut self, shard: ShardId) {
        self.seeks.values_mut().for_each(|seek| seek.has_crossed_claim |= seek.shard == shard);
    }

    pub fn on_delivery(&self, socket: Socket, consumer_id: u64) {
        let is_displaced = self.displaced.contains(&(socket, consumer_id));
        ensure!(
            !is_displaced,
            RightAnswer,
            "consumer {consumer_id} is served beside the one that has replaced it"
        );
    }
}

impl Checker {
    pub fn on_closed(&mut self, socket: Socket) {
        self.rivals.attached.retain(|(other, _), _| *other != socket);
        self.rivals.clashes.retain(|(other, ..)| *other != socket);
    }

    pub fn on_flushed(&self, broker: Incarnation) {
        if let Some((.., clash)) = self.rivals.clashes.iter().find(|(_, at, _)| *at == broker) {
            violated!(RightAnswer, "{clash}");
        }
    }

    pub(super) fn check_exclusive(&mut self, line: Line, consumer_id: u64) {
        let kind = self.attachments[&(line.socket, consumer_id)].kind;
        self.note_clash(line, consumer_id, "is let in beside", |_, rival| {
            kind == SubType::Exclusive || kind != rival.kind
        });
        self.rivals.attached.insert((line.socket, consumer_id), line.broker);
    }

    pub(super) fn check_key_is_free(&mut self, line: Line, consumer_id: u64, ordinal: Ordinal) {
        self.note_clash(line, consumer_id, "gets a key that is still held by", |checker, rival| {
            let log = &checker.topics[rival.topic].log;
            let subscription =
                rival.subscription.clone().map(|name| &checker.subscriptions[&(rival.topic, name)]);
            rival.lent().any(|held| {
                log[held].key == log[ordinal].key
                    && rival.is_owed(subscription, held, &log[held])
                    && !checker.is_beyond_backlog_limit(&checker.topics[rival.topic], subscription, held)
            })
        });
    }

    fn note_clash(
        &mut self,
        line: Line,
        consumer_id: u64,
        what: &str,
        clashes: impl Fn(&Self, &Attachment) -> bool,
    ) {
        let me = (line.socket, consumer_id);
        let Attachment { topic, subscription: name @ Some(_), .. } = &self.attachments[&me] else { return };
        let neighbours =
            self.rivals.attached.iter().filter(|&(other, broker)| *other != me && *broker == line.broker);
        let is_rival =
            |rival: &Attachment| (&rival.topic, &rival.subscription) == (topic, name) && clashes(self, rival);
        let rivals = neighbours.map(|(other, _)| *other).filter(|other| is_rival(&self.attachments[other]));
        let (displaced, rivals): (Vec<_>, Vec<_>) =
            rivals.partition(|other| self.rivals.seeks.get(other).is_some_and(|seek| seek.has_crossed_claim));
        self.rivals.displaced.extend(displaced);
        if let Some(&(socket, rival)) = rivals.first() {
            let clash = format!(
                "{}: consumer {consumer_id} of {name:?} {what} consumer {rival}",
                self.topics[*topic].name
            );
            self.rivals.clashes.push((socket, line.broker, clash));
        }
    }
}
