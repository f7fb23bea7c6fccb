//! A topic's only producer, on a link of its own.

use message::Body;
use migration::{Id, Result};
use pulsar_wire::{AccessMode, CloseProducer, Command, Schema, SendMessage};

use super::consumer::id_of;
use super::pool::Lent;

/// The broker can begin with the first entries while the rest are encoded.
const FLUSH_BYTES: usize = 256 << 10;

pub struct Producer<'a> {
    link: Lent<'a>,
    id: u64,
    nonce: u64,
    sent: u64,
}

impl<'a> Producer<'a> {
    pub fn attach(mut link: Lent<'a>, topic: &str, schema: Option<&Schema>) -> Result<Self> {
        let (id, nonce) = (link.next_id(), rand::random());
        let request = pulsar_wire::Producer {
            topic: topic.into(),
            producer_id: id,
            request_id: link.next_id(),
            // Under a name that has been used before, the target's deduplication could drop a copy.
            producer_name: Some(format!("{}-{nonce:016x}", migration::BOOKMARK)),
            // It passes encrypted messages on as they are.
            encrypted: Some(true),
            schema: schema.cloned(),
            access_mode: AccessMode::Exclusive.into(),
            ..Default::default()
        };
        let Command::ProducerSuccess(_) = link.ask(request)? else { return Err(link.surprise()) };
        Ok(Self { link, id, nonce, sent: 0 })
    }
}

impl migration::Producer for Producer<'_> {
    fn bytes_max(&self) -> usize {
        self.link.message_bytes_max
    }

    fn nonce(&self) -> u64 {
        self.nonce
    }

    fn publish(&mut self, bodies: &[Body]) -> Result<Id> {
        let (first, mut unflushed) = (self.sent, 0);
        for body in bodies {
            let metadata = body.metadata().expect("the copy was made of well-formed metadata");
            let send = SendMessage {
                producer_id: self.id,
                sequence_id: self.sent,
                num_messages: Some(metadata.message_count().cast_signed()),
                is_chunk: metadata.chunk.is_some(),
                ..SendMessage::default()
            };
            self.link.queue(send, Some(body));
            self.sent += 1;
            unflushed += body.bytes.len();
            if unflushed >= FLUSH_BYTES {
                self.link.flush()?;
                unflushed = 0;
            }
        }
        self.link.flush()?;
        let mut last = None;
        for due in first..self.sent {
            match self.link.wait()?.command {
                Command::SendReceipt(receipt) if receipt.sequence_id == due => {
                    last = id_of(receipt.message_id)
                }
                _ => return Err(self.link.surprise()),
            }
        }
        last.ok_or_else(|| self.link.fail("it has taken a copy for a duplicate"))
    }
}

impl Drop for Producer<'_> {
    fn drop(&mut self) {
        if !self.link.is_broken {
            let close =
                CloseProducer { producer_id: self.id, request_id: self.link.next_id(), ..Default::default() };
            self.link.is_broken = !matches!(self.link.ask(close), Ok(Command::Success(_)));
        }
    }
}
