//! What every simulated payload begins with, so that the checker can tell whose it is wherever it turns up.

use bytes::Bytes;
use pulsar_wire::Body;

pub struct Label {
    pub topic: usize,
    /// The epoch of its producer's exclusive access, from 1. Zero if it had none.
    pub epoch: u8,
}

impl Label {
    pub fn new(topic: usize, epoch: Option<u64>) -> Self {
        Self { topic, epoch: epoch.map_or(0, |epoch| u8::try_from(epoch + 1).unwrap_or(u8::MAX)) }
    }

    pub fn before(&self, rest: &[u8]) -> Vec<u8> {
        [&[self.topic as u8, self.epoch], rest].concat()
    }

    pub fn of(body: &Bytes) -> Option<Self> {
        let &[topic, epoch] = Body { crc: 0, bytes: body.clone() }.payload().ok()?.first_chunk()?;
        Some(Self { topic: topic.into(), epoch })
    }
}
