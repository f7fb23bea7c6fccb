//! The checks on everything that a broker says to a client.

use ledger::Incarnation;
use message::Body;
use pulsar_wire::{Command, Message, MessageId, ProducerSuccess, SendReceipt, SubType};

use super::attachment::unacked_in;
use super::duplicates::is_same;
use super::{Asked, Checker, Publisher, Step, ensure, is_early_chunk, position_of, violated};
use crate::network::Socket;

/// Who speaks, and to whom.
#[derive(Clone, Copy)]
pub(super) struct Line {
    pub broker: Incarnation,
    pub socket: Socket,
}

impl Checker {
    pub fn on_answer(&mut self, broker: Incarnation, socket: Socket, command: &Command, body: Option<&Body>) {
        if self.ignored.contains(&socket) {
            return self.billing_tap.observe(socket, command);
        }
        self.step();
        if let (Command::Message(message), Some(body)) = (command, body)
            && message.message_id == MessageId::NONE
        {
            let is_batch = body.metadata().is_ok_and(|metadata| metadata.batch_size.is_some());
            let chunk = body.metadata().ok().and_then(|metadata| metadata.chunk);
            let is_stray_chunk = chunk.is_some_and(|chunk| chunk.index > 0 && !chunk.is_last());
            ensure!(
                (is_batch && message.ack_set == [0]) || is_stray_chunk,
                RightAnswer,
                "a client would not pass over {message:?}"
            );
            return;
        }
        let stored = body.filter(|_| self.cpp.contains(&socket)).and_then(super::cpp::without_new_uuid);
        let body = stored.as_ref().or(body);
        let line = Line { broker, socket };
        if self.take_feeds_answer(line, command, body) {
            return;
        }
        let shard = self.topic_in(socket, command).map(|topic| self.topics[topic].shard);
        if let Some(shard) = shard {
            self.check_history(broker, shard, command);
        }
        if let Command::Success(success) = command {
            for (&(_, consumer_id), attachment) in self.attachments.range((socket, 0)..=(socket, u64::MAX)) {
                if let Some(career) = self.careers.get_mut(&(attachment.topic, consumer_id))
                    && let Some((request_id, has_succeeded)) = &mut career.seek
                {
                    *has_succeeded |= *request_id == success.request_id;
                }
            }
        }
        if let (Command::Message(message), Some(body)) = (command, body)
            && body.metadata().is_ok_and(|metadata| is_early_chunk(&metadata))
        {
            return self.on_early_chunk(line, message, body);
        }
        if let Command::CloseConsumer(close) = command
            && let Some(attachment) = self.attachments.get_mut(&(socket, close.consumer_id))
        {
            attachment.is_evicted = true;
        }
        if let Command::Message(message) = command
            && let Some(attachment) = self.attachments.get_mut(&(socket, message.consumer_id))
            && let Some(career) = self.careers.get(&(attachment.topic, message.consumer_id))
        {
            let position = position_of(message.message_id.ledger, message.message_id.entry);
            career.note_delivery(attachment, &self.topics[attachment.topic], position);
        }
        if let (Command::Message(message), Some(body)) = (command, body)
            && let Some(index) = self.topic_in(socket, command)
        {
            let id = message.message_id;
            self.check_id(index, id, body);
            self.note_version(line, message.consumer_id, None, body);
            let topic = &mut self.topics[index];
            topic.highest_delivered = topic.highest_delivered.max((id.ledger, id.entry));
            if topic.is_forgotten
                && self.is_in_lasting_history(index, id)
                && let Some(position) = position_of(id.ledger, id.entry)
                && let Some(attachment) = self.attachments.get_mut(&(socket, message.consumer_id))
            {
                attachment.check_read_in_order(&self.topics[index], position);
            }
        }
        if shard.is_some_and(|shard| self.has_strayed(shard)) {
            return;
        }
        let is_forgotten =
            self.topic_in(socket, command).is_some_and(|topic| self.topics[topic].is_forgotten);
        match command {
            Command::Message(message) if is_forgotten => {
                self.check_forgotten_delivery(line, message, body.expect("a delivery has a body"))
            }
            _ if is_forgotten => {}
            Command::ProducerSuccess(success) if success.ready => self.on_producer_success(line, success),
            Command::CloseConsumer(close) => self.rivals.leave(socket, close.consumer_id),
            Command::SendReceipt(receipt) => self.on_send_receipt(line, receipt),
            Command::Message(message) => {
                self.on_delivery(line, message, body.expect("a delivery has a body"))
            }
            Command::GetLastMessageIdResponse(response) => {
                self.on_last_message_id(line, response.request_id, response.last_message_id)
            }
            Command::ReachedEndOfTopic(end) => self.on_end_of_topic(line, end.consumer_id),
            Command::Success(success) => self.on_outcome(line, success.request_id, true),
            Command::Renamed(stats) => {
                if let Some(&(_, Asked::Subscribe { consumer_id })) =
                    self.asked.get(&(socket, stats.request_id))
                    && let Some(career) =
                        self.careers.get_mut(&(self.attachments[&(socket, consumer_id)].topic, consumer_id))
                {
                    // Only a reader that has not heard the earlier answer gets another name, and it is a new one.
                    let earlier = career.given_name.replace(stats.consumer_name.clone());
                    if earlier.is_some_and(|name| name != stats.consumer_name) {
                        career.attached_since = None;
                    }
                }
                self.on_outcome(line, stats.request_id, true)
            }
            Command::Error(error) => self.on_outcome(line, error.request_id, false),
            Command::AckResponse(response) => {
                self.on_outcome(line, response.request_id, response.error.is_none())
            }
            _ => {}
        }
    }

    /// What a broker remembers is an answer only if nobody had taken over when the question came.
    pub(super) fn check_fresh(&self, line: Line, topic: usize, asked_at: Step, what: &str) {
        let topic = &self.topics[topic];
        ensure!(
            self.ledgers.reigned_after(topic.shard, line.broker, asked_at),
            RightAnswer,
            "{}: broker {} answers {what} from stale memory, after a takeover",
            topic.name,
            line.broker
        );
    }

    fn on_producer_success(&mut self, line: Line, success: &ProducerSuccess) {
        let Some((asked_at, Asked::Producer { topic: index, producer_id, is_new, is_shared, millis })) =
            self.asked.remove(&(line.socket, success.request_id))
        else {
            violated!(RightAnswer, "{success:?} answers no request")
        };
        self.check_fresh(line, index, asked_at, "a producer");
        let (topic, name) = (&mut self.topics[index], &success.producer_name);
        let namesake = *self.names.entry(name.clone()).or_insert(producer_id);
        ensure!(namesake == producer_id, StoredOnce, "two producers are given the name {name}");

        // C++ is told an epoch of zero only so that its next attach shows that this one was answered.
        let is_mere_mark = is_shared && success.topic_epoch == Some(0) && self.cpp.contains(&line.socket);
        if let Some(epoch) = success.topic_epoch.filter(|_| !is_mere_mark) {
            let holder = *topic.epochs.entry(epoch).or_insert(producer_id);
            ensure!(
                holder == producer_id,
                RightAnswer,
                "{}: two producers get exclusive epoch {epoch}",
                topic.name
            );
        }
        let length = topic.length_at(asked_at);
        let numbers = topic.numbers.entry(name.clone()).or_default();
        // A name may be forgotten as a whole, but one that is remembered must have its highest number.
        let may_be_forgotten =
            !self.is_by_number || topic.patience.runs_out(numbers.used_millis, self.wall_millis);
        if success.last_sequence_id == -1 && may_be_forgotten {
            // Without Pulsar's rule a name can go at any moment, even while this request waits.
            let forgotten_at = if self.is_by_number { asked_at } else { self.now };
            numbers.forgotten_at = numbers.forgotten_at.max(forgotten_at);
        }
        numbers.used_millis = numbers.used_millis.max(millis);
        let last_known = numbers.highest_in(&topic.log[..length]).map_or(-1, u64::cast_signed);
        ensure!(
            success.last_sequence_id >= last_known,
            StoredOnce,
            "{}: {name} is told that it stopped at {}, but {last_known} is stored",
            topic.name,
            success.last_sequence_id
        );
        if let Ok(last) = u64::try_from(success.last_sequence_id) {
            topic.expose_until(self.now, &mut self.ledgers, name, |topic| {
                last < topic.numbers[name].used_below
            });
        }
        let publisher = self.publishers.entry((line.socket, producer_id)).or_default();
        *publisher = Publisher {
            topic: index,
            name: name.clone(),
            attached_at: self.now,
            is_new,
            ..Publisher::default()
        };
    }

    fn on_send_receipt(&mut self, line: Line, receipt: &SendReceipt) {
        let sequence_id = receipt.sequence_id;
        let Some(publisher) = self.publishers.get_mut(&(line.socket, receipt.producer_id)) else {
            violated!(RightAnswer, "{receipt:?} is for no producer")
        };
        let (index, name) = (publisher.topic, &publisher.name);
        let topic = &mut self.topics[index];
        let ordinal = (receipt.message_id != MessageId::NONE)
            .then(|| topic.expose(self.now, &mut self.ledgers, receipt.message_id));
        // An entry that was written before a send arrived cannot have been written for that send.
        let is_resend = |sent_at| ordinal.is_none_or(|ordinal| topic.log[ordinal].written_at < sent_at);
        let is_there = |body, sent_at| {
            let stored = ordinal.map(|ordinal| &topic.log[ordinal].payload.bytes);
            stored.is_none_or(|stored| {
                super::indices::bytes_as_sent(stored) == body || (is_resend(sent_at) && is_same(stored, body))
            })
        };
        let mut unanswered = publisher.unanswered.iter();
        let Some(place) = unanswered.position(|(sent, body, at)| *sent == sequence_id && is_there(body, *at))
        else {
            violated!(
                OneWriter,
                "{}: {receipt:?} to {name} answers no send, or names another message's place",
                topic.name
            )
        };
        let (_, body, sent_at) = publisher.unanswered.remove(place).expect("it was just found");
        if is_resend(sent_at) {
            return self.check_duplicate(line.socket, receipt.producer_id, &body, ordinal);
        }
        publisher.has_stored = true;
        self.check_fresh(line, index, sent_at, "a send");
    }

    fn on_delivery(&mut self, line: Line, message: &Message, body: &Body) {
        self.rivals.on_delivery(line.socket, message.consumer_id);
        let Some(attachment) = self.attachments.get_mut(&(line.socket, message.consumer_id)) else {
            violated!(RightAnswer, "{message:?} is for no consumer")
        };
        let index = attachment.topic;
        let ordinal = self.topics[index].expose(self.now, &mut self.ledgers, message.message_id);
        let topic = &self.topics[index];
        let (stored, name) = (&topic.log[ordinal], &topic.name);
        let position = stored.position;
        ensure!(
            (body.crc, &body.bytes) == (stored.payload.crc, &stored.payload.bytes),
            Order,
            "{name}: {position:?} is delivered with other bytes than were stored"
        );
        let offered = unacked_in(&message.ack_set).unwrap_or(stored.all_messages());
        let assembly = std::mem::take(&mut attachment.assembly);
        assembly.check(topic, ordinal, message.message_id);
        let permitted_at = if stored.chunks.is_empty() {
            attachment.spend(topic, offered.count_ones())
        } else {
            attachment.pay(1);
            assembly.permitted_at
        };
        if offered == 1 && self.official.contains(&line.socket) {
            attachment.allow_for_discard(self.now, position);
        }
        let subscription = attachment.subscription.clone().map(|id| &self.subscriptions[&(index, id)]);
        if let Some(subscription) = subscription {
            let id = &attachment.subscription;
            ensure!(
                offered & subscription.settled(ordinal, line.broker, permitted_at) == 0,
                Redelivery,
                "{name}: {id:?} gets {position:?} again after the receipt for its ack"
            );
            ensure!(
                !subscription.is_steady_since(permitted_at)
                    || subscription.owed(ordinal, stored) & !offered == 0,
                Redelivery,
                "{name}: {id:?} gets {position:?} with messages marked as acked that never were"
            );
        }
        ensure!(
            !attachment.is_too_old(stored),
            RightAnswer,
            "{name}: a reader of the latest gets {position:?}"
        );
        ensure!(
            attachment.is_ordered() || stored.deliver_at.is_none_or(|due| due <= self.wall_millis as i64),
            RightAnswer,
            "{name}: {position:?} is delivered before its time"
        );
        if let Some(ttl) = self.retention.and_then(|retention| retention.ttl_seconds) {
            let lifetime = ttl * 1000 + (ttl * 1000 / 8).max(250);
            ensure!(
                attachment.subscription.is_none()
                    || self.wall_millis < self.limits_hold_from
                    || self.wall_millis <= stored.dated_millis + lifetime,
                RightAnswer,
                "{name}: {position:?} is delivered long after its time to live"
            );
        }
        ensure!(
            attachment.wants_key_of(stored),
            RightAnswer,
            "{name}: {position:?} goes to a consumer of other keys"
        );
        let is_by_key = attachment.kind == SubType::KeyShared;
        let (subscription_name, requested_at) = (attachment.subscription.clone(), attachment.requested_at);
        if let Some(overtaken) = attachment.overtaken(topic, subscription, message, ordinal) {
            let skipped = topic.log[overtaken].position;
            let gap = format!("{name}: {:?} gets {position:?} without {skipped:?}", attachment.subscription);
            let has_age_limit = self.retention.is_some_and(|retention| retention.age_seconds.is_some());
            ensure!(has_age_limit || skipped.generation < position.generation, Order, "{gap}");
            // A backlog limit moves only this subscription, and the others are still owed what it has passed.
            if !self.is_beyond_backlog_limit(topic, subscription, overtaken) {
                self.expire(index, overtaken)
                    .unwrap_or_else(|reason| violated!(Order, "{gap}, and {reason}"));
            }
        }
        if let Some(subscription) =
            subscription_name.and_then(|name| self.subscriptions.get_mut(&(index, name)))
        {
            subscription.note_delivery(ordinal, requested_at);
        }
        if is_by_key {
            self.check_key_is_free(line, message.consumer_id, ordinal);
        }
        self.check_fresh(line, index, permitted_at, "a permit");
    }

    pub(super) fn on_last_message_id(&mut self, line: Line, request_id: u64, id: MessageId) {
        let Some((asked_at, Asked::LastMessageId { topic: index })) =
            self.asked.remove(&(line.socket, request_id))
        else {
            violated!(RightAnswer, "the last message id {id:?} answers no request")
        };
        self.check_fresh(line, index, asked_at, "the last message id");
        let topic = &mut self.topics[index];
        let claimed = if id.entry < 0 { 0 } else { topic.expose(self.now, &mut self.ledgers, id) + 1 };
        let is_whole = |&ordinal: &usize| {
            !message::Metadata::of_body(&topic.log[ordinal].payload.bytes).is_ok_and(|it| is_early_chunk(&it))
        };
        ensure!(
            claimed.checked_sub(1).as_ref().is_none_or(is_whole),
            RightAnswer,
            "{}: {id:?} is called last, but its message is unfinished",
            topic.name
        );
        if let Some(omitted) = (claimed..topic.length_at(asked_at)).rfind(is_whole) {
            let lie = format!(
                "{}: {id:?} is called last, but {:?} was there",
                topic.name, topic.log[omitted].position
            );
            ensure!(claimed == 0, RightAnswer, "{lie}");
            self.expire(index, omitted)
                .unwrap_or_else(|reason| violated!(RightAnswer, "{lie}, and {reason}"));
        }
    }

    pub(super) fn on_outcome(&mut self, line: Line, request_id: u64, succeeded: bool) {
        let now = self.now;
        let Some((asked_at, asked)) = self.asked.remove(&(line.socket, request_id)) else { return };
        match asked {
            Asked::Seek { topic, subscription, target, time } => {
                self.rivals.on_seek_answered(line.socket, request_id);
                if succeeded {
                    probe::reached("client: a seek succeeds");
                    self.check_fresh(line, topic, asked_at, "a seek");
                }
                if let Some(subscription) =
                    subscription.and_then(|id| self.subscriptions.get_mut(&(topic, id)))
                {
                    subscription.end_seek(now, asked_at, target, succeeded);
                    if let Some(time) = time {
                        subscription.allow_for_trim(&self.topics[topic].log, time);
                    }
                }
            }
            _ if !succeeded => {}
            Asked::Subscribe { consumer_id } => {
                let attachment = self.attachments.get_mut(&(line.socket, consumer_id)).expect("it was noted");
                attachment.attached_at = Some(now);
                if let Some(career) = self.careers.get_mut(&(attachment.topic, consumer_id)) {
                    career.attached_since.get_or_insert(now);
                }
                let (topic, id) = (attachment.topic, attachment.subscription.clone());
                if let Some(subscription) = id.and_then(|id| self.subscriptions.get_mut(&(topic, id))) {
                    subscription.created_at.get_or_insert(now);
                }
                self.check_fresh(line, topic, asked_at, "a subscribe");
                self.check_exclusive(line, consumer_id);
            }
            Asked::Ack { consumer_id, covered } => {
                let attachment = &self.attachments[&(line.socket, consumer_id)];
                let key = (attachment.topic, attachment.subscription.clone().expect("only those are noted"));
                self.topics[key.0].note_saved(asked_at);
                self.note_timely_acks(&key, &covered);
                let subscription = self.subscriptions.get_mut(&key).expect("it has attached");
                if subscription.is_steady_since(asked_at) {
                    for (ordinal, messages) in covered {
                        subscription.note_receipt(now, Some(line.broker), ordinal, messages);
                    }
                }
            }
            _ => {
                violated!(RightAnswer, "request {request_id} gets an answer of the wrong kind")
            }
        }
    }
}
