//! How a door tells a lane that a client came through it, and who that client is.
//!
//! The mark uses the fields that Pulsar's own proxy fills in. It carries the cluster's ID, which clients are never
//! told, so that one without a token cannot name another holder and escape its share. It gives no right: where there
//! are tokens, a lane goes by the token alone.

use std::mem;

use ledger::{ClusterId, Incarnation};
use pulsar_wire::Connect;

/// Where a connection to a door comes from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Its IP address, as for [`Lane::client_located`](lane::Lane::client_located).
    pub address: [u8; 16],
    /// Whose share of the connections it uses, unless it shows a token.
    pub holder: String,
    /// The IP address that a proxy has given for it, as for [`Lane::client_announced`](lane::Lane::client_announced).
    pub announced: Option<[u8; 16]>,
}

pub struct Mark {
    /// The broker whose door the client called.
    pub door: Incarnation,
    pub origin: Origin,
}

impl Mark {
    pub fn put(&self, connect: &mut Connect, cluster: ClusterId) {
        connect.original_principal.clone_from(&self.origin.holder);
        let address = u128::from_be_bytes(self.origin.address);
        connect.original_auth_data = format!("{cluster} {} {address}", self.door.0);
        if let Some(announced) = self.origin.announced {
            connect.original_auth_data += &format!(" {}", u128::from_be_bytes(announced));
        }
    }

    /// Removes it, and the lane that the client has asked for. A forged mark stays, and is refused.
    pub fn take(connect: &mut Connect, cluster: ClusterId) -> Option<Self> {
        let (id, rest) = connect.original_auth_data.split_once(' ')?;
        let (door, address) = rest.split_once(' ').filter(|_| id == cluster.to_string())?;
        let octets = |text: &str| text.parse().ok().map(u128::to_be_bytes);
        let (address, announced) = match address.split_once(' ') {
            Some((address, announced)) => (octets(address)?, Some(octets(announced)?)),
            None => (octets(address)?, None),
        };
        let door = Incarnation(door.parse().ok()?);
        connect.original_auth_data.clear();
        connect.proxy_to_broker_url = None;
        Some(Self {
            door,
            origin: Origin { address, holder: mem::take(&mut connect.original_principal), announced },
        })
    }
}
