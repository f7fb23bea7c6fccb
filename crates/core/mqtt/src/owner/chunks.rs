//! Keeping a message's chunks until its last one has come. The topic sends them in a row, and may begin again.

use message::{Body, Metadata};

/// What a chunk takes beside its bytes.
const CHUNK_BYTES: usize = 64;
/// Each chunk repeats its message's metadata, so together they may take twice the size that it claims, and this much.
const SLACK_BYTES: usize = 1 << 20;

/// The first chunks of one message.
#[derive(Default)]
pub struct Chunks {
    /// They are let go if the message is too large, or larger than it has claimed to be.
    bodies: Vec<Body>,
    bytes: usize,
    /// The memory for which the message was let in.
    reserved: usize,
}

impl Chunks {
    pub fn bytes(&self) -> usize {
        self.reserved.max(self.bytes)
    }

    /// Adds the one with this index, which is not the last.
    pub fn add(&mut self, index: u32, body: &Body, metadata: &Metadata) {
        if index == 0 {
            *self = Self { reserved: body.size_for_device(), ..Self::default() };
        }
        self.bytes += CHUNK_BYTES + body.bytes.len();
        let is_next = self.bodies.len() == index as usize;
        if is_next && metadata.may_reach_device() && self.bytes <= 2 * self.reserved + SLACK_BYTES {
            self.bodies.push(body.clone());
        } else {
            *self = Self::default();
        }
    }

    /// All that come before the one with this index, unless any is missing.
    pub fn before(self, index: u32) -> Option<Vec<Body>> {
        Some(self.bodies).filter(|bodies| bodies.len() == index as usize)
    }
}
