//! What the checker learns when a client's request reaches a broker.

use message::Body;
use pulsar_wire::{
    Ack, AckType, Command, Frame, InitialPosition, Seek, SendMessage, SendReceipt, Subscribe, Unsubscribe,
};

use super::attachment::{Attachment, unacked_in};
use super::ids::{entry_of, position_of};
use super::subscription::{Messages, Subscription};
use super::{Asked, Checker, Label};
use crate::network::Socket;

impl Checker {
    pub fn on_request(&mut self, socket: Socket, frame: &Frame) {
        if self.ignored.contains(&socket) {
            return self.billing_tap.observe(socket, &frame.command);
        }
        let now = self.step();
        self.versions_named.on_request(socket, &frame.command);
        if self.feed.take_request(socket, &frame.command) {
            return;
        }
        if let Command::Ack(ack) = &frame.command
            && let Some(attachment) = self.attachments.get(&(socket, ack.consumer_id))
            && let Some(career) = self.careers.get_mut(&(attachment.topic, ack.consumer_id))
        {
            career.acked =
                ack.ids.iter().map(|id| entry_of(id.ledger, id.entry)).fold(career.acked, Ord::max);
        }
        if let Command::Seek(seek) = &frame.command
            && let Some(attachment) = self.attachments.get(&(socket, seek.consumer_id))
            && let Some(career) = self.careers.get_mut(&(attachment.topic, seek.consumer_id))
        {
            career.note_seek(attachment, seek.request_id);
        }
        if let Command::CloseConsumer(close) = &frame.command
            && let Some(attachment) = self.attachments.get(&(socket, close.consumer_id))
            && let Some(career) = self.careers.get_mut(&(attachment.topic, close.consumer_id))
            && attachment.is_forgetful
            && attachment.has_read_all
            && attachment.last_sent.is_some()
        {
            probe::reached("client: answers an eviction, and keeps its queue");
            career.acked = career.acked.max(attachment.last_sent);
        }
        match &frame.command {
            Command::Connect(connect) if connect.client_version.starts_with("pulsar-rs") => {
                self.repeating.insert(socket);
            }
            Command::Pong => {
                let attachments = self.attachments.range_mut((socket, 0)..=(socket, u64::MAX));
                attachments.for_each(|(_, attachment)| attachment.has_read_all = attachment.is_evicted);
            }
            Command::Subscribe(subscribe) => self.on_subscribe(socket, subscribe),
            Command::Connect(connect) if connect.client_version.starts_with("Pulsar") => {
                self.official.insert(socket);
                self.cpp.extend(connect.client_version.starts_with("Pulsar-CPP").then_some(socket));
            }
            command
                if self.topic_in(socket, command).is_some_and(|topic| self.topics[topic].is_forgotten) => {}
            Command::Producer(producer) => {
                let (topic, producer_id) = (self.topic_named(&producer.topic), producer.producer_id);
                self.producers.insert(producer_id, topic);
                let is_shared = producer.access_mode() == pulsar_wire::AccessMode::Shared;
                let is_new = producer.epoch == 0 && self.official.contains(&socket);
                self.await_answer(
                    socket,
                    producer.request_id,
                    Asked::Producer { topic, producer_id, is_new, is_shared, millis: self.wall_millis },
                );
            }
            Command::Send(send) => {
                self.on_send(socket, send, frame.body.as_ref().expect("a send has a body"))
            }
            Command::Flow(flow) => {
                if let Some(attachment) = self.attachments.get_mut(&(socket, flow.consumer_id)) {
                    attachment.grant(now, flow.permits);
                }
            }
            Command::Ack(ack) => self.on_ack(socket, ack),
            Command::CloseConsumer(close) => {
                self.rivals.leave(socket, close.consumer_id);
                if let Some(attachment) = self.attachments.get(&(socket, close.consumer_id))
                    && let Some(career) = self.careers.get_mut(&(attachment.topic, close.consumer_id))
                {
                    career.attached_since = None;
                    // The close may have been overtaken by the next subscribe, on another connection.
                    let namesakes =
                        self.attachments.iter_mut().filter(|((_, id), _)| *id == close.consumer_id);
                    for (_, next) in namesakes.filter(|(_, next)| next.attached_at.is_none()) {
                        next.first_attached_at = None;
                    }
                }
            }
            Command::Redeliver(request) => {
                let attachment =
                    self.attachments.get_mut(&(socket, request.consumer_id)).expect("it has attached");
                let topic = &self.topics[attachment.topic];
                attachment
                    .refused
                    .extend(request.ids.iter().filter_map(|id| topic.find(entry_of(id.ledger, id.entry)?)));
            }
            Command::Seek(seek) => self.on_seek(socket, seek),
            // Clients do this only where the subscription will be made again from the earliest message.
            &Command::Unsubscribe(Unsubscribe { consumer_id, request_id, .. }) => {
                self.rivals.leave(socket, consumer_id);
                self.on_seek(
                    socket,
                    &Seek { consumer_id, request_id, message_id: None, publish_time: Some(0) },
                );
            }
            Command::GetLastMessageId(request) => {
                // The client for C++ may ask before it has subscribed on this connection.
                let topic = self.topic_of_consumer[&request.consumer_id];
                self.await_answer(socket, request.request_id, Asked::LastMessageId { topic });
            }
            _ => {}
        }
    }

    /// The topic that a request or an answer is about.
    pub(super) fn topic_in(&self, socket: Socket, command: &Command) -> Option<usize> {
        let producer = |id| self.producers.get(&id).copied();
        let consumer = |id| Some(self.attachments.get(&(socket, id))?.topic);
        let request = |id| self.topic_asked_about(socket, id);
        match command {
            Command::Send(SendMessage { producer_id, .. })
            | Command::SendReceipt(SendReceipt { producer_id, .. }) => producer(*producer_id),
            Command::Ack(ack) => consumer(ack.consumer_id),
            Command::Seek(seek) => consumer(seek.consumer_id),
            Command::Unsubscribe(request) => consumer(request.consumer_id),
            Command::ReachedEndOfTopic(end) => consumer(end.consumer_id),
            Command::Message(message) => consumer(message.consumer_id),
            Command::ProducerSuccess(success) => request(success.request_id),
            Command::GetLastMessageIdResponse(response) => request(response.request_id),
            Command::Success(success) => request(success.request_id),
            Command::Renamed(stats) => request(stats.request_id),
            Command::AckResponse(response) => request(response.request_id),
            _ => None,
        }
    }

    pub(super) fn topic_asked_about(&self, socket: Socket, request_id: u64) -> Option<usize> {
        match self.asked.get(&(socket, request_id))?.1 {
            Asked::Producer { topic, .. }
            | Asked::LastMessageId { topic }
            | Asked::Seek { topic, .. }
            | Asked::Peek { topic }
            | Asked::SkipAll { topic, .. }
            | Asked::Terminate { topic } => Some(topic),
            Asked::Subscribe { consumer_id } | Asked::Ack { consumer_id, .. } => {
                Some(self.attachments.get(&(socket, consumer_id))?.topic)
            }
            Asked::Delete { .. } => None,
        }
    }

    pub(super) fn topic_named(&self, name: &str) -> usize {
        self.topics.iter().position(|topic| topic.name == name).expect("clients use the scenario's topics")
    }

    pub(super) fn await_answer(&mut self, socket: Socket, request_id: u64, asked: Asked) {
        self.asked.insert((socket, request_id), (self.now, asked));
    }

    fn on_send(&mut self, socket: Socket, send: &SendMessage, body: &Body) {
        let publisher = self.publishers.get_mut(&(socket, send.producer_id)).expect("it has attached");
        publisher.unanswered.push_back((send.sequence_id, body.bytes.clone(), self.now));
        let label = Label::of(&body.bytes).expect("every send has a label");
        let sender = &mut self.topics[publisher.topic].senders[usize::from(label.sender)];
        sender.sent.insert((body.crc, body.bytes.clone()));
    }

    fn on_subscribe(&mut self, socket: Socket, subscribe: &Subscribe) {
        self.topic_of_consumer.insert(subscribe.consumer_id, self.topic_named(&subscribe.topic));
        let (topic, consumer_id) = (self.topic_named(&subscribe.topic), subscribe.consumer_id);
        self.rivals.leave(socket, consumer_id);
        if subscribe.durable() && !self.topics[topic].is_forgotten {
            let at_latest = subscribe.initial_position() == InitialPosition::Latest;
            self.subscriptions
                .entry((topic, subscribe.subscription.clone()))
                .or_insert_with(|| Subscription::new(self.now, &self.topics[topic], at_latest));
        }
        let mut attachment = Attachment::new(self.now, topic, subscribe);
        let career = self.careers.entry((topic, consumer_id)).or_default();
        career.resume(&mut attachment, subscribe, self.repeating.contains(&socket));
        self.attachments.insert((socket, consumer_id), attachment);
        self.await_answer(socket, subscribe.request_id, Asked::Subscribe { consumer_id });
    }

    fn on_ack(&mut self, socket: Socket, ack: &Ack) {
        let attachment = &self.attachments[&(socket, ack.consumer_id)];
        let Some(name) = attachment.subscription.clone() else { return };
        let mut covered = Vec::new();
        for id in &ack.ids {
            let ordinal = entry_of(id.ledger, id.entry).and_then(|at| self.topics[attachment.topic].find(at));
            // It may give up a message's first chunk, whose id may be a stand-in.
            let Some(ordinal) = ordinal else {
                assert!(
                    ack.ack_type() == AckType::Individual && ack.request_id.is_none(),
                    "a client acks what it was given"
                );
                continue;
            };
            if ack.ack_type() == AckType::Cumulative {
                covered.extend((0..ordinal).map(|earlier| (earlier, Messages::MAX)));
            }
            covered.push((ordinal, !unacked_in(&id.ack_set).unwrap_or(0)));
        }
        let subscription = self.subscriptions.get_mut(&(attachment.topic, name)).expect("it has attached");
        covered.iter().for_each(|&(ordinal, messages)| subscription.note_ack(self.now, ordinal, messages));
        if let Some(request_id) = ack.request_id {
            self.await_answer(socket, request_id, Asked::Ack { consumer_id: ack.consumer_id, covered });
        }
    }

    fn on_seek(&mut self, socket: Socket, seek: &Seek) {
        let attachment = &self.attachments[&(socket, seek.consumer_id)];
        let (topic, subscription) = (attachment.topic, attachment.subscription.clone());
        self.rivals.on_seek(socket, seek.consumer_id, seek.request_id, self.topics[topic].shard);
        let log = &self.topics[topic].log;
        let target = match &seek.message_id {
            Some(id) => {
                log.partition_point(|stored| Some(stored.position) < position_of(id.ledger, id.entry))
            }
            None => log.iter().take_while(|stored| Some(stored.publish_time) < seek.publish_time).count(),
        };
        let may_trim = self.retention.is_some_and(|it| it.age_seconds.or(it.bytes).is_some());
        let time = seek.publish_time.filter(|_| may_trim);
        if let Some(name) = subscription.clone() {
            let subscription = self.subscriptions.get_mut(&(topic, name)).expect("it has attached");
            subscription.begin_seek(self.now, target);
            if let Some(time) = time {
                subscription.allow_for_trim(log, time);
            }
        }
        self.await_answer(socket, seek.request_id, Asked::Seek { topic, subscription, target, time });
    }
}
