//! The bytes of [`formats::LANE_PROTOCOL`].

use ledger::ClusterId;
use ledger::protocol::{self, FrameError};
use serde::{Deserialize, Serialize};
use topics::transactions::{LaneId, Letter};

/// What one lane sends another in one turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mail {
    /// Clients are never told it, so it keeps them out even where nodes have no certificates.
    pub(crate) cluster: ClusterId,
    pub(crate) from: LaneId,
    pub(crate) letters: Vec<Letter>,
}

impl protocol::Message for Mail {}

impl Mail {
    /// Begins each one on a link. A neighbour calls the port for clients, and no client's frame begins so.
    pub const MAGIC: [u8; 4] = [0xff, b'L', b'N', formats::LANE_PROTOCOL.version];

    /// Adds its bytes to a link's.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&Self::MAGIC);
        protocol::encode(self, out);
    }

    /// The first one of a link's `bytes` and its length, or `None` until all of it has arrived.
    pub fn decode(bytes: &[u8]) -> Result<Option<(Self, usize)>, FrameError> {
        match bytes.split_first_chunk() {
            None => Ok(None),
            Some((&Self::MAGIC, rest)) => {
                Ok(protocol::decode(rest)?.map(|(mail, length)| (mail, Self::MAGIC.len() + length)))
            }
            Some(_) => Err(FrameError::Undecodable("it is no mail between lanes".into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes() {
        let mut golden = golden::Golden::new(formats::LANE_PROTOCOL, "mail");
        golden.heading("What one lane sends another");
        let encode = |mail: &Mail| {
            let mut bytes = Vec::new();
            mail.encode(&mut bytes);
            bytes
        };
        golden.binary(encode, |bytes| Mail::decode(bytes).unwrap().unwrap().0);
        golden.check();
    }
}
