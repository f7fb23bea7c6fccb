//! The checks on an operator's requests about topics.

use std::collections::BTreeSet;

use ledger::Incarnation;
use message::Body;
use pulsar_wire::{Message, MessageId};
use topics::admin::{Outcome, Request, RequestId, Verb};

use super::answers::Line;
use super::ids::position_of;
use super::subscription::Messages;
use super::topic::{Deletion, Stored};
use super::{Asked, Checker, Label, ensure, violated};
use crate::network::Socket;

/// Stands for all of an operator's connections.
const CONSOLE: Socket = Socket(usize::MAX);

impl Checker {
    /// The topic's durable subscriptions so far.
    pub fn subscriptions_of(&self, topic: usize) -> impl Iterator<Item = &str> {
        self.subscriptions.keys().filter(move |(of, _)| *of == topic).map(|(_, name)| name.as_str())
    }

    /// Every name that a consumer has subscribed under, in any topic.
    pub fn subscription_names(&self) -> BTreeSet<String> {
        self.attachments.values().filter_map(|attachment| attachment.subscription.clone()).collect()
    }

    pub fn may_be_terminated(&self, topic: usize) -> bool {
        self.topics[topic].may_be_terminated
    }

    pub fn on_admin_request(&mut self, id: RequestId, request: &Request) {
        if matches!(request.verb, Verb::Unsubscribe { .. }) {
            // It is asked only of topics whose names were lost, which no client uses.
            return;
        }
        let (now, topic) = (self.step(), self.topic_named(&request.topic.to_string()));
        match &request.verb {
            Verb::Delete => {
                self.forget_topic(topic);
                self.await_answer(
                    CONSOLE,
                    id.0,
                    Asked::Delete { topic, last_id: self.topics[topic].highest_delivered },
                );
            }
            Verb::Inspect { barrier: true } => {
                self.await_answer(CONSOLE, id.0, Asked::LastMessageId { topic })
            }
            Verb::Terminate => {
                self.topics[topic].may_be_terminated = true;
                self.await_answer(CONSOLE, id.0, Asked::Terminate { topic });
            }
            Verb::PeekUnacked { .. } => self.await_answer(CONSOLE, id.0, Asked::Peek { topic }),
            Verb::Expire { name, before } => {
                let log = &self.topics[topic].log;
                let is_old = |stored: &Stored| !self.has_true_clocks || stored.written_millis < before.0;
                let end = log.iter().position(|stored| !is_old(stored)).unwrap_or(log.len());
                self.subscriptions
                    .get_mut(&(topic, name.to_string()))
                    .expect("it was listed")
                    .skip(now, log, end);
            }
            Verb::Skip { name, entries } => {
                let (log, key) = (&self.topics[topic].log, (topic, name.to_string()));
                // An entry that the broker must deliver is unacked there too, so the skip cannot reach further.
                let is_unacked = |&ordinal: &usize| {
                    self.subscriptions[&key].protects(ordinal, &log[ordinal])
                        && !self.is_beyond_backlog_limit(
                            &self.topics[topic],
                            Some(&self.subscriptions[&key]),
                            ordinal,
                        )
                };
                let end = (0..log.len()).filter(is_unacked).nth(*entries as usize).unwrap_or(log.len());
                self.subscriptions.get_mut(&key).expect("it was listed").skip(now, log, end);
                if *entries == u64::MAX {
                    self.await_answer(
                        CONSOLE,
                        id.0,
                        Asked::SkipAll { topic, subscription: name.to_string() },
                    );
                }
            }
            Verb::SeekId { name, id: to, .. } => {
                let log = &self.topics[topic].log;
                let target =
                    log.partition_point(|stored| Some(stored.position) < position_of(to.ledger, to.entry));
                let subscription =
                    self.subscriptions.get_mut(&(topic, name.to_string())).expect("it was listed");
                subscription.begin_seek(now, target);
                self.await_answer(
                    CONSOLE,
                    id.0,
                    Asked::Seek { topic, subscription: Some(name.to_string()), target, time: None },
                );
            }
            _ => {}
        }
    }

    pub fn on_admin_outcome(&mut self, broker: Incarnation, id: RequestId, outcome: &Outcome) {
        self.step();
        let line = Line { broker, socket: CONSOLE };
        if self.topic_asked_about(CONSOLE, id.0).is_some_and(|topic| self.topics[topic].is_forgotten) {
            return;
        }
        if let Some(&(_, Asked::Delete { topic, .. })) = self.asked.get(&(CONSOLE, id.0)) {
            // It may have applied at any time until now.
            self.forget_topic(topic);
        }
        let Some(&(asked_at, ref asked)) = self.asked.get(&(CONSOLE, id.0)) else { return };
        match (asked, outcome) {
            (&Asked::LastMessageId { topic }, Outcome::Report(report)) => {
                let last = report.last.map_or(MessageId::NONE, |(id, _)| MessageId::new(id.ledger, id.entry));
                self.on_last_message_id(line, id.0, last);
                for subscription in &report.subscriptions {
                    self.check_drops(topic, subscription);
                }
            }
            (&Asked::Peek { topic }, Outcome::Entry(id, bytes)) => {
                probe::reached("operator: peeks at an entry");
                let topic = &mut self.topics[topic];
                let ordinal = topic.expose(self.now, &mut self.ledgers, MessageId::new(id.ledger, id.entry));
                ensure!(
                    topic.log[ordinal].payload.bytes == bytes,
                    Order,
                    "{}: {id} is shown with other bytes",
                    topic.name
                );
            }
            (&Asked::Terminate { topic }, Outcome::Done) => {
                probe::reached("operator: terminates a topic");
                self.check_fresh(line, topic, asked_at, "a termination");
                self.topics[topic].terminated_at.get_or_insert(self.now);
            }
            (&Asked::SkipAll { topic, ref subscription }, Outcome::Done) => {
                probe::reached("operator: clears a backlog");
                let subscription =
                    self.subscriptions.get_mut(&(topic, subscription.clone())).expect("it was listed");
                if subscription.is_steady_since(asked_at) {
                    for ordinal in 0..self.topics[topic].length_at(asked_at) {
                        subscription.note_receipt(self.now, Some(broker), ordinal, Messages::MAX);
                    }
                }
            }
            (&Asked::Delete { topic, last_id }, Outcome::Done) => {
                probe::reached("operator: deletes a topic");
                self.check_fresh(line, topic, asked_at, "a deletion");
                self.topics[topic].deletions.push(Deletion { asked_at, done_at: self.now, last_id });
                self.asked.remove(&(CONSOLE, id.0));
            }
            _ => self.on_outcome(line, id.0, *outcome == Outcome::Done),
        }
    }

    /// A deletion that took several steps has succeeded.
    pub fn on_deleted_by_force(&mut self, id: RequestId) {
        probe::reached("operator: deletes a topic from the catalogue too");
        let done_at = self.step();
        if let Some((asked_at, Asked::Delete { topic, last_id })) = self.asked.remove(&(CONSOLE, id.0)) {
            self.forget_topic(topic);
            // It may have taken another's deletion for its own, if that was under way when it was asked.
            // All that the earliest of those was to delete must be gone.
            let unanswered = self.asked.values().filter_map(|(asked_at, asked)| match asked {
                Asked::Delete { last_id, .. } => Some((*asked_at, *last_id)),
                _ => None,
            });
            let deletions = &mut self.topics[topic].deletions;
            let overlapping =
                deletions.iter().filter(|it| it.done_at >= asked_at).map(|it| (it.asked_at, it.last_id));
            let (asked_at, last_id) = unanswered.chain(overlapping).fold((asked_at, last_id), Ord::min);
            deletions.push(Deletion { asked_at, done_at, last_id });
        }
    }

    /// A consumer may be told that its topic has ended only when its subscription has acked all of it.
    pub(super) fn on_end_of_topic(&mut self, line: Line, consumer_id: u64) {
        probe::reached("client: hears that its topic has ended");
        let attachment = &self.attachments[&(line.socket, consumer_id)];
        let topic = &mut self.topics[attachment.topic];
        ensure!(topic.may_be_terminated, RightAnswer, "{} ends unasked", topic.name);
        topic.terminated_at.get_or_insert(self.now);
        let Some(name) = attachment.subscription.clone() else { return };
        let subscription = &self.subscriptions[&(attachment.topic, name)];
        let topic = &self.topics[attachment.topic];
        let is_owed = |(ordinal, stored)| {
            attachment.is_owed(Some(subscription), ordinal, stored)
                && subscription.protects(ordinal, stored)
                && !self.is_beyond_backlog_limit(topic, Some(subscription), ordinal)
        };
        ensure!(
            !topic.log.iter().enumerate().any(is_owed),
            Redelivery,
            "{} ends for {:?} before all is acked",
            topic.name,
            attachment.subscription
        );
    }

    /// A topic that has been deleted has no one true log. But nothing that it held before, and nothing of
    /// another topic's, may ever come out of it.
    pub(super) fn check_forgotten_delivery(&self, line: Line, message: &Message, body: &Body) {
        let attachment = &self.attachments[&(line.socket, message.consumer_id)];
        let (topic, id) = (&self.topics[attachment.topic], message.message_id);
        let copies =
            position_of(id.ledger, id.entry).into_iter().flat_map(|at| self.ledgers.all_at(topic.shard, at));
        let Some(written_at) = copies
            .filter(|written| {
                super::indices::bytes_as_sent(&written.payload.bytes)
                    == super::indices::bytes_as_sent(&body.bytes)
            })
            .map(|written| written.at)
            .max()
        else {
            violated!(Order, "{}: {id:?} is delivered with bytes that were not written there", topic.name)
        };
        ensure!(
            Label::of(&body.bytes).is_some_and(|label| label.topic == attachment.topic),
            RightAnswer,
            "{} delivers another's message",
            topic.name
        );
        for deletion in topic.deletions.iter().filter(|deletion| {
            deletion.done_at < attachment.requested_at && !self.forgiven.contains(&topic.shard)
        }) {
            ensure!(
                written_at > deletion.asked_at,
                RightAnswer,
                "{}: {id:?} outlives its deletion",
                topic.name
            );
            ensure!(
                (id.ledger, id.entry) > deletion.last_id,
                Order,
                "{}: {id:?} is below the ids of its namesake",
                topic.name
            );
        }
    }
}
