//! The checks on an operator's requests about topics.

use ledger::Incarnation;
use pulsar_wire::{Body, Message, MessageId};
use shard::admin::{Outcome, Request, RequestId, Verb};

use super::answers::Line;
use super::topic::position_of;
use super::{Asked, Checker, Label, ensure, violated};
use crate::network::Socket;

/// Stands for all of an operator's connections.
const CONSOLE: Socket = Socket(usize::MAX);

impl Checker {
    /// Every durable subscription so far, with its topic.
    pub fn subscriptions(&self) -> impl Iterator<Item = &(usize, String)> {
        self.subscriptions.keys()
    }

    pub fn on_admin_request(&mut self, id: RequestId, request: &Request) {
        let (now, topic) = (self.step(), self.topic_named(&request.topic.to_string()));
        match &request.verb {
            Verb::Delete => {
                self.forget_topic(topic);
                self.await_answer(CONSOLE, id.0, Asked::Delete { topic });
            }
            Verb::Inspect { barrier: true } => {
                self.await_answer(CONSOLE, id.0, Asked::LastMessageId { topic })
            }
            Verb::SeekId { name, id: to } => {
                let log = &self.topics[topic].log;
                let target =
                    log.partition_point(|stored| Some(stored.position) < position_of(to.ledger, to.entry));
                let subscription =
                    self.subscriptions.get_mut(&(topic, name.to_string())).expect("it was listed");
                subscription.begin_seek(now, target);
                self.await_answer(
                    CONSOLE,
                    id.0,
                    Asked::Seek { topic, subscription: Some(name.to_string()), target },
                );
            }
            _ => {}
        }
    }

    pub fn on_admin_outcome(&mut self, broker: Incarnation, id: RequestId, outcome: &Outcome) {
        self.step();
        let line = Line { broker, socket: CONSOLE };
        match (outcome, self.asked.get(&(CONSOLE, id.0))) {
            (Outcome::Report(report), Some((_, Asked::LastMessageId { topic })))
                if !self.topics[*topic].is_forgotten =>
            {
                let last = report.last.map_or(MessageId::NONE, |(id, _)| MessageId::new(id.ledger, id.entry));
                self.on_last_message_id(line, id.0, last);
            }
            _ => self.on_outcome(line, id.0, *outcome == Outcome::Done),
        }
    }

    /// A topic that has been deleted has no one true log. But nothing that it held before, and nothing of
    /// another topic's, may ever come out of it.
    pub(super) fn check_forgotten_delivery(&self, line: Line, message: &Message, body: &Body) {
        let attachment = &self.attachments[&(line.socket, message.consumer_id)];
        let (topic, id) = (&self.topics[attachment.topic], message.message_id);
        let copies =
            position_of(id.ledger, id.entry).into_iter().flat_map(|at| self.ledgers.all_at(topic.shard, at));
        let Some(written_at) =
            copies.filter(|written| written.payload.bytes == body.bytes).map(|written| written.at).max()
        else {
            violated!(Order, "{}: {id:?} is delivered with bytes that were not written there", topic.name)
        };
        ensure!(
            Label::of(&body.bytes).is_some_and(|label| label.topic == attachment.topic),
            RightAnswer,
            "{} delivers another's message",
            topic.name
        );
        let has_risen = |&(asked_at, done_at): &_| written_at < asked_at && done_at < attachment.requested_at;
        ensure!(
            self.has_forgiven || !topic.deletions.iter().any(has_risen),
            RightAnswer,
            "{}: {id:?} outlives its deletion",
            topic.name
        );
    }
}
