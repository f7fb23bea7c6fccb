//! What a lane's outputs do: they are encoded straight into the sockets' buffers.

use std::collections::VecDeque;

use ledger::meta::{MetaId, MetaRequest};
use ledger::protocol::{self, Request};
use metadata::Membership;
use net::{ConnectionId, Network};
use pulsar_wire::{Body, Command};
use rustc_hash::FxHashMap;
use shard::{ClientId, Clients, Input, LinkId, Peers};

use crate::Limits;
use crate::exchange::{Exchange, home_of};
use crate::handle::{LaneHandle, SocketStats};
use crate::pace::Pace;

/// Who is at the other end of a connection. A client's id is its connection's.
#[derive(Clone, Copy, Debug)]
pub enum Peer {
    Client,
    /// A client that does not read its replies. It is not read either, until it does.
    DeafClient,
    Storage(LinkId),
}

pub struct Outside {
    pub limits: Limits,
    pub pace: Pace,
    pub exchange: Exchange,
    pub links: FxHashMap<LinkId, ConnectionId>,
    /// Links that were closed here while the lane was running, and of which it has yet to hear.
    pub broken_links: VecDeque<Input>,
    pub stats: SocketStats,
    pub lane: LaneHandle,
    membership: Membership,
}

impl Outside {
    pub fn new(
        limits: Limits,
        pace: Pace,
        exchange: Exchange,
        membership: Membership,
        lane: LaneHandle,
    ) -> Self {
        let (links, broken_links, stats) = Default::default();
        Self { limits, pace, exchange, links, broken_links, stats, lane, membership }
    }
}

/// The network is borrowed apart from the rest because it lends itself out during a read.
pub struct Ports<'a> {
    pub network: &'a mut Network<Peer>,
    pub outside: &'a mut Outside,
}

impl Ports<'_> {
    /// Closes a link that the lane did not ask to close.
    pub fn break_link(&mut self, link: LinkId) {
        self.disconnect(link);
        self.outside.broken_links.push_back(Input::LinkClosed(link));
    }
}

impl Clients for Ports<'_> {
    fn send(&mut self, client: ClientId, command: &Command, body: Option<&Body>) {
        let (home, id) = home_of(client);
        let secured = net::credentials::installed().and_then(|_| crate::doorman::with_tls_url(command));
        let encode =
            |output: &mut Vec<u8>| pulsar_wire::encode(secured.as_ref().unwrap_or(command), body, output);
        match command {
            Command::Connected(_) if home != self.outside.exchange.me => {}
            _ if home != self.outside.exchange.me => {
                let mail = &mut self.outside.exchange.outgoing[home];
                encode(&mut mail.bytes);
                let may_wait = matches!(command, Command::Message(_) | Command::AckResponse(_));
                mail.frames.push((id, mail.bytes.len(), may_wait));
            }
            Command::Message(_) | Command::AckResponse(_) => {
                self.network.write_unhurried(id, self.outside.pace.delivery_patience, encode);
            }
            _ => self.network.write(id, encode),
        }
    }

    fn is_congested(&mut self, client: ClientId) -> bool {
        let (home, id) = home_of(client);
        home == self.outside.exchange.me
            && self.network.is_congested(id, self.outside.limits.client_queue_bytes)
    }

    fn close(&mut self, client: ClientId) {
        let (home, id) = home_of(client);
        self.outside.exchange.outgoing[home].closes.push(id);
    }
}

impl Peers for Ports<'_> {
    fn connect(&mut self, link: LinkId, address: &str) {
        self.outside.links.insert(link, self.network.connect(address, Peer::Storage(link)));
    }

    fn request(&mut self, link: LinkId, request: Request) {
        let Some(&id) = self.outside.links.get(&link) else { return };
        if self.network.queued_bytes(id) > self.outside.limits.link_queue_bytes {
            tracing::warn!(peer = ?self.network.peer(id), "a storage node is not keeping up; closing the link");
            self.outside.stats.overrun_links += 1;
            return self.break_link(link);
        }
        self.network.write(id, |output| protocol::encode(&request, output));
    }

    fn disconnect(&mut self, link: LinkId) {
        if let Some(id) = self.outside.links.remove(&link) {
            self.network.close(id);
        }
    }

    fn meta(&mut self, id: MetaId, request: MetaRequest) {
        let lane = self.outside.lane.clone();
        self.outside.membership.request(request, move |reply| lane.send(vec![Input::Meta(id, reply)]));
    }
}
