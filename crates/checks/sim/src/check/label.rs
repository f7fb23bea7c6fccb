//! What every simulated payload begins with, so that the checker can tell whose it is wherever it turns up.

use bytes::Bytes;
use message::{BatchEntries, Body};

/// An entry's place in the order in which its producer sends. Sequence ids need not follow that order.
pub type Serial = u16;

/// Counts the runs of a topic's producers. Several may share a name.
pub type SenderId = u16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Label {
    pub topic: usize,
    pub sender: SenderId,
    pub serial: Serial,
    /// The epoch of its producer's exclusive access, from 1. Zero if it had none.
    pub epoch: u8,
}

impl Label {
    pub fn new(topic: usize, sender: SenderId, serial: Serial, epoch: Option<u64>) -> Self {
        Self {
            topic,
            sender,
            serial,
            epoch: epoch.map_or(0, |epoch| u8::try_from(epoch + 1).unwrap_or(u8::MAX)),
        }
    }

    pub fn before(&self, rest: &[u8]) -> Vec<u8> {
        let [low, high] = self.serial.to_le_bytes();
        [&[self.topic as u8, low, high, self.epoch][..], &self.sender.to_le_bytes(), rest].concat()
    }

    pub fn of(body: &Bytes) -> Option<Self> {
        let body = Body { crc: 0, bytes: body.clone() };
        let mut payload = body.payload().ok()?;
        if body.metadata().ok()?.batch_size.is_some() {
            payload = BatchEntries::new(payload).next()?.ok()?;
        }
        let &[topic, low, high, epoch, sender_low, sender_high] = payload.first_chunk()?;
        let sender = SenderId::from_le_bytes([sender_low, sender_high]);
        Some(Self { topic: topic.into(), sender, serial: Serial::from_le_bytes([low, high]), epoch })
    }
}
