//! Getting producers and consumers to their shards.
//!
//! A refusal sends a stock client into a backoff that can double an outage. So an attach that comes
//! during a takeover is held until the shard is ready.

use std::time::Duration;

use ledger::{ShardId, Time};
use pulsar_wire::{AckResponse, Command, ConsumerStatsResponse, Frame, ServerError, Success, TopicName};

use super::failover::Reason;
use super::stats::OUT_OF_ROOM;
use super::{HELD_MAX, HOLD_FOR, Lane};
use crate::port::{ClientId, Clients};
use crate::topics::Attachment;

/// A shard that has confirmed nothing for this long may not take up what other shards need.
const STUCK_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct HeldAttach {
    client: ClientId,
    attachment: Attachment,
    request_id: u64,
    frame: Frame,
    until: Time,
}

impl Lane {
    pub(super) fn attach(&mut self, client: ClientId, frame: Frame, clients: &mut impl Clients) {
        let (topic, attachment, request_id) = match &frame.command {
            Command::Producer(request) => {
                (&request.topic, Attachment::Producer(request.producer_id), request.request_id)
            }
            Command::Subscribe(request) => {
                (&request.topic, Attachment::Consumer(request.consumer_id), request.request_id)
            }
            other => unreachable!("{other:?} is not an attach"),
        };
        let mut refuse =
            |error, message: String| clients.send(client, &Command::error(request_id, error, message), None);
        let shard = match TopicName::parse(topic) {
            Ok(topic) => self.shard_of(&topic),
            Err(error) => return refuse(ServerError::InvalidTopicName, error.to_string()),
        };
        if self.sessions.route(client, attachment).is_some_and(|routed| routed != shard) {
            return refuse(
                ServerError::NotAllowed,
                "this id is in use for another topic; close it first".into(),
            );
        }
        if self.is_out_of_room && matches!(attachment, Attachment::Producer(_)) {
            return refuse(ServerError::ServiceNotReady, OUT_OF_ROOM.into());
        }
        if self.directory.shard(shard).is_none() && self.can_claim(shard) {
            self.claim(shard, Reason::FirstUse);
        }
        let attach =
            HeldAttach { client, attachment, request_id, frame, until: self.env.now.time + HOLD_FOR };
        match self.touch(shard) {
            Some(holding) if holding.is_ready() => self.release_attaches(shard, [attach], clients),
            Some(holding) if holding.held.len() < HELD_MAX => {
                holding.held.push(attach);
                self.sessions.set_route(client, attachment, shard);
            }
            _ => self.refuse_attaches(shard, [attach], clients),
        }
    }

    pub(super) fn shard_of(&self, topic: &TopicName) -> ShardId {
        ShardId::of_topic(topic.as_str(), self.config.settings.shards)
    }

    pub(super) fn release_attaches(
        &mut self,
        shard: ShardId,
        attaches: impl IntoIterator<Item = HeldAttach>,
        clients: &mut impl Clients,
    ) {
        for HeldAttach { client, attachment, frame, .. } in attaches {
            if self.sessions.set_route(client, attachment, shard) {
                self.with_topics(shard, clients, |topics, cx| topics.handle(client, frame, cx));
            }
        }
    }

    pub(super) fn refuse_attaches(
        &mut self,
        shard: ShardId,
        attaches: impl IntoIterator<Item = HeldAttach>,
        clients: &mut impl Clients,
    ) {
        for HeldAttach { client, attachment, request_id, .. } in attaches {
            self.sessions.unroute(client, attachment, shard);
            let message = match self.alerts.get(&shard) {
                Some(alert) => format!("the topic's shard, {shard}, is stuck: {alert}"),
                None => "this broker does not serve the topic now; look it up again".into(),
            };
            clients.send(client, &Command::error(request_id, ServerError::ServiceNotReady, message), None);
        }
    }

    pub(super) fn refuse_overdue_attaches(&mut self, clients: &mut impl Clients) {
        let now = self.env.now.time;
        let waiting = self.holdings.iter_mut().flatten().filter(|holding| !holding.held.is_empty());
        let overdue: Vec<(_, Vec<_>)> = waiting
            .map(|holding| {
                (holding.shard, holding.held.extract_if(.., |attach| attach.until <= now).collect())
            })
            .collect();
        for (shard, attaches) in overdue {
            self.refuse_attaches(shard, attaches, clients);
        }
    }

    /// Passes on a command from a producer or consumer.
    pub(super) fn on_attached_frame(
        &mut self,
        client: ClientId,
        attachment: Attachment,
        frame: Frame,
        clients: &mut impl Clients,
    ) {
        let (now, is_short) =
            (self.env.now.time, self.unconfirmed_bytes > self.config.tuning.unconfirmed_bytes / 2);
        let is_out_of_room = self.is_out_of_room;
        let Some(holding) = self.sessions.route(client, attachment).and_then(|shard| self.touch(shard))
        else {
            return answer_unattached(client, &frame.command, clients);
        };
        let shard = holding.shard;
        if !holding.is_ready() {
            if matches!(frame.command, Command::CloseProducer(_) | Command::CloseConsumer(_)) {
                let is_closed =
                    |attach: &mut HeldAttach| attach.client == client && attach.attachment == attachment;
                let closed: Vec<_> = holding.held.extract_if(.., is_closed).collect();
                self.refuse_attaches(shard, closed, clients);
            }
            return answer_unattached(client, &frame.command, clients);
        }
        if let (Some(body), Attachment::Producer(producer)) = (&frame.body, attachment) {
            let is_stuck = || holding.open().is_some_and(|open| open.log.stalled_for(now) >= STUCK_AFTER);
            if is_out_of_room || (is_short && is_stuck()) {
                probe::reached("lane: refused a send to a stuck shard");
                return self
                    .with_topics(shard, clients, |topics, cx| topics.refuse_send(client, producer, cx));
            }
            // Counted now, since the driver asks for room before the shard's next flush settles it.
            holding.unconfirmed_bytes += body.bytes.len();
            self.unconfirmed_bytes += body.bytes.len();
        }
        self.with_topics(shard, clients, |topics, cx| topics.handle(client, frame, cx));
    }
}

/// Commands cross the close that sent their client away. Those that expect no answer are dropped: the
/// client will attach again, and then resend.
fn answer_unattached(client: ClientId, command: &Command, clients: &mut impl Clients) {
    const MESSAGE: &str = "the consumer is not attached to this broker";
    let not_found = |request_id| Command::error(request_id, ServerError::ConsumerNotFound, MESSAGE);
    let (error, message) = (Some(ServerError::ConsumerNotFound.into()), || Some(MESSAGE.to_owned()));
    let answer = match command {
        Command::CloseProducer(close) => Success { request_id: close.request_id }.into(),
        Command::CloseConsumer(close) => Success { request_id: close.request_id }.into(),
        Command::Seek(seek) => not_found(seek.request_id),
        Command::GetLastMessageId(request) => not_found(request.request_id),
        Command::Unsubscribe(request) => not_found(request.request_id),
        Command::ConsumerStats(request) => ConsumerStatsResponse {
            request_id: request.request_id,
            error,
            message: message(),
            ..Default::default()
        }
        .into(),
        Command::Ack(ack) => match ack.request_id {
            Some(request_id) => {
                AckResponse { consumer_id: ack.consumer_id, request_id, error, message: message() }.into()
            }
            None => return,
        },
        _ => return,
    };
    clients.send(client, &answer, None);
}
