//! A consumer or a reader, on a link of its own.

use std::collections::VecDeque;
use std::time::Instant;

use message::KeyValue;
use migration::{Bits, Cursor, Ends, Entry, Id, Result};
use pulsar_wire::{
    Ack, AckId, AckType, CloseConsumer, Command, Flow, Frame, GetLastMessageId, InitialPosition, MessageId,
    Subscribe,
};

use super::link::PATIENCE;
use super::pool::Lent;

/// Many readers want only one entry, so the first grant is small, and each is larger than the one before.
const PERMITS_FIRST: i64 = 4;
const PERMITS_MAX: i64 = 1 << 16;
const IDS_PER_ACK: usize = 2000;

pub struct Consumer<'a> {
    link: Lent<'a>,
    pub subscription: String,
    id: u64,
    /// What the broker may still send, in messages. A batch can overdraw it.
    permits: i64,
    grant: i64,
    is_reader: bool,
    /// Deliveries that came ahead of an answer.
    early: VecDeque<Entry>,
    silent_since: Option<Instant>,
}

/// `None` for the IDs that stand for the start of a topic.
pub fn id_of(id: MessageId) -> Option<Id> {
    (id.ledger >= 0).then_some(Id { ledger: id.ledger, entry: id.entry })
}

impl<'a> Consumer<'a> {
    pub fn attach(mut link: Lent<'a>, topic: &str, cursor: Cursor, read_compacted: bool) -> Result<Self> {
        let id = link.next_id();
        let mut subscribe = Subscribe {
            topic: topic.into(),
            read_compacted,
            consumer_id: id,
            request_id: link.next_id(),
            consumer_name: migration::BOOKMARK.into(),
            force_topic_creation: Some(false),
            initial_position: InitialPosition::Earliest.into(),
            ..Subscribe::default()
        };
        let mut read_from = |start| {
            subscribe.subscription = format!("{}-{:016x}", migration::BOOKMARK, rand::random::<u64>());
            (subscribe.durable, subscribe.start_message_id) = (Some(false), Some(start));
        };
        match cursor {
            Cursor::Reader(start) => {
                read_from(start.map_or(MessageId::EARLIEST, |id| MessageId::new(id.ledger, id.entry)))
            }
            Cursor::End => read_from(MessageId::LATEST),
            Cursor::Durable { name, starts_at_end, properties } => {
                subscribe.subscription = name.into();
                subscribe.subscription_properties = properties
                    .iter()
                    .map(|(key, value)| KeyValue { key: key.clone(), value: value.clone() })
                    .collect();
                if starts_at_end {
                    subscribe.initial_position = InitialPosition::Latest.into();
                }
            }
        }
        let subscription = subscribe.subscription.clone();
        let Command::Success(_) = link.ask(subscribe)? else { return Err(link.surprise()) };
        link.consumer = Some(id);
        Ok(Self {
            link,
            subscription,
            id,
            permits: 0,
            grant: PERMITS_FIRST,
            is_reader: !matches!(cursor, Cursor::Durable { .. }),
            early: VecDeque::new(),
            silent_since: None,
        })
    }

    pub fn has_been_told_of_the_end(&self) -> bool {
        self.link.ended_consumer == Some(self.id)
    }

    /// Keeps a delivery, and returns anything else.
    fn take(&mut self, frame: Frame) -> Option<Command> {
        let (delivery, body) = match frame {
            Frame { command: Command::Message(delivery), body: Some(body) } => (delivery, body),
            other => return Some(other.command),
        };
        let count = body.metadata().map_or(1, |metadata| metadata.message_count());
        let unacked = Bits::of(&delivery.ack_set, count);
        // Servers differ on whether the acked messages of a batch cost permits, and too many do no harm.
        self.permits -= i64::from(count);
        let id = Id { ledger: delivery.message_id.ledger, entry: delivery.message_id.entry };
        self.early.push_back(Entry { id, unacked, body });
        None
    }

    fn ask(&mut self, command: impl Into<Command>) -> Result<Command> {
        self.link.queue(command, None);
        self.link.flush()?;
        loop {
            let frame = self.link.wait()?;
            if let Some(answer) = self.take(frame) {
                return Ok(answer);
            }
        }
    }

    fn send_ack(&mut self, kind: AckType, ids: Vec<AckId>) -> Result<()> {
        let request_id = Some(self.link.next_id());
        match self.ask(Ack {
            consumer_id: self.id,
            ack_type: kind.into(),
            ids,
            request_id,
            ..Ack::default()
        })? {
            Command::AckResponse(answer) if answer.error.is_none() => Ok(()),
            Command::AckResponse(answer) => Err(self.link.refusal(answer.error(), answer.message())),
            _ => Err(self.link.surprise()),
        }
    }
}

impl migration::Consumer for Consumer<'_> {
    fn ends(&mut self) -> Result<Ends> {
        let question = GetLastMessageId { consumer_id: self.id, request_id: self.link.next_id() };
        let Command::GetLastMessageIdResponse(answer) = self.ask(question)? else {
            return Err(self.link.surprise());
        };
        Ok(Ends {
            last: id_of(answer.last_message_id).filter(|id| id.entry >= 0),
            acked_through: answer.mark_delete_position.and_then(id_of),
        })
    }

    fn poll(&mut self) -> Result<Option<Entry>> {
        while self.early.is_empty() {
            if self.permits <= self.grant / 8 {
                let permits = self.grant - self.permits;
                self.link.queue(Flow { consumer_id: self.id, permits: permits as u32 }, None);
                self.link.flush()?;
                (self.permits, self.grant) = (self.grant, (self.grant * 4).min(PERMITS_MAX));
            }
            let Some(frame) = self.link.poll()? else {
                if self.silent_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
                    return Err(self
                        .link
                        .fail("it does not send an entry that it says it has; is a transaction open?"));
                }
                return Ok(None);
            };
            if self.take(frame).is_some() {
                return Err(self.link.surprise());
            }
        }
        self.silent_since = None;
        Ok(self.early.pop_front())
    }

    fn ack_through(&mut self, id: Id) -> Result<()> {
        self.send_ack(AckType::Cumulative, vec![AckId::new(id.ledger, id.entry)])
    }

    fn ack(&mut self, entries: &[(Id, Option<Bits>)]) -> Result<()> {
        let id_of = |(id, left): &(Id, Option<Bits>)| {
            let ack_set = match left {
                None => Vec::new(),
                Some(Bits::Some(words)) => words.iter().map(|word| word.cast_signed()).collect(),
                Some(Bits::All) => unreachable!("an ack takes something away"),
            };
            AckId { ack_set, ..AckId::new(id.ledger, id.entry) }
        };
        entries
            .chunks(IDS_PER_ACK)
            .try_for_each(|some| self.send_ack(AckType::Individual, some.iter().map(id_of).collect()))
    }
}

impl Drop for Consumer<'_> {
    /// The next attachment to the subscription is refused until this one is gone, so the answer is awaited.
    fn drop(&mut self) {
        if !self.link.is_broken {
            // Ledgerline takes a close without any permit for an attach that has timed out, and keeps that reader's place for hours.
            if self.is_reader {
                self.link.queue(Flow { consumer_id: self.id, permits: 1 }, None);
            }
            let close =
                CloseConsumer { consumer_id: self.id, request_id: self.link.next_id(), ..Default::default() };
            self.link.consumer = None;
            self.link.is_broken = !matches!(self.ask(close), Ok(Command::Success(_)));
        }
    }
}
