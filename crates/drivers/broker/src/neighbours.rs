//! The sockets and mailboxes through which a lane reaches other lanes.
//!
//! A neighbour calls the port for clients, and is known by its first bytes. Where there are credentials, it must have
//! shown a node's certificate, as on a link to a storage node.

use std::collections::BTreeMap;
use std::time::Duration;

use lane::{Mail, Post};
use ledger::Time;
use transport::{ConnectionId, Network};

use crate::ports::{Peer, Wiring};

/// A neighbour closes an idle link sooner, unless its machine has died.
const SILENCE_MAX: Duration = Duration::from_secs(8);

/// When each link from a neighbour last brought mail.
#[derive(Default)]
pub struct InboundLinks(BTreeMap<ConnectionId, Time>);

impl InboundLinks {
    pub fn heard(&mut self, id: ConnectionId, now: Time) {
        self.0.insert(id, now);
    }

    pub fn close_silent(&mut self, network: &mut Network<Peer>, now: Time) {
        for (id, _) in self.0.extract_if(.., |_, heard_at| now - *heard_at > SILENCE_MAX) {
            network.close(id);
        }
    }
}

/// Whether a caller is another lane, by the `bytes` that its reader is offered. A connection that has carried anything
/// else is a client's for good, whoever has opened it.
pub fn is_neighbour<T>(network: &Network<T>, id: ConnectionId, bytes: &[u8]) -> bool {
    bytes.starts_with(&Mail::MAGIC)
        && network.is_at_first_byte(id)
        && (transport::credentials::installed().is_none() || network.peer_is_node(id))
}

pub fn carry_out(post: Post, network: &mut Network<Peer>, wiring: &mut Wiring) {
    match post {
        Post::Open(link, address) => {
            _ = wiring.links.insert(link, network.connect(&address, Peer::ToNeighbour(link)))
        }
        Post::Send(link, mail) => {
            let Some(&id) = wiring.links.get(&link) else { return };
            if network.queued_bytes(id) <= wiring.limits.link_queue_bytes {
                network.write(id, |output| mail.encode(output));
                network.flush_one(id);
            }
        }
        Post::Close(link) => {
            if let Some(id) = wiring.links.remove(&link) {
                network.close(id);
            }
        }
        Post::Pass(index, mail) => {
            if let Some(lane) = wiring.siblings.get(usize::from(index)) {
                lane.offer(mail);
            }
        }
    }
}
