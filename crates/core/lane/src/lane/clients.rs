//! What a protocol tells a lane about its clients, and asks on their behalf.

use std::time::Duration;

use ledger::{Incarnation, Time};
use records::TopicName;
use records::catalogue::{Question, Selection};
use topics::{Address, Attach, ClientId, ClientQuirks, Events, Request};

use super::Lane;
use crate::lookups::{Lookup, Passage};
use crate::port::Protocol;
use crate::traffic::Work;

impl Lane {
    /// Notes a new connection.
    pub fn client_opened(&mut self, client: ClientId) {
        self.shards.routes.open(client);
        if self.beats.is_sealed || self.cluster.lacks_mandate() {
            self.shards.shared.hang_up.push(client);
        }
    }

    /// Notes the IP address that a connection comes from. Those of which nothing is said count as one host.
    pub fn client_located(&mut self, client: ClientId, address: [u8; 16]) {
        self.shards.shared.connections.on_located(client, address);
    }

    /// Notes that a connection came through the door of this broker, and from which IP address. It can reach no lane directly.
    pub fn client_came_through(&mut self, client: ClientId, door: Incarnation, address: [u8; 16]) {
        self.lookups.doors.add(client, Passage::Door(door));
        self.client_located(client, address);
    }

    /// Notes that a connection came through the gateway at this IP address.
    pub fn client_came_through_gateway(&mut self, client: ClientId, gateway: [u8; 16]) {
        self.lookups.doors.add(client, Passage::Gateway(gateway));
        self.shards.shared.connections.on_gateway(client, gateway);
    }

    /// Notes the IP address that a proxy has given for a client, if any. It is only shown to operators.
    pub fn client_announced(&mut self, client: ClientId, address: Option<[u8; 16]>) {
        if let Some(address) = address {
            self.shards.shared.connections.on_announced(client, address);
        }
    }

    /// Closes the connections that have come this way.
    pub(super) fn hang_up_on(&mut self, passage: Passage) {
        self.shards.shared.hang_up.extend(self.lookups.doors.clients_of(passage));
    }

    pub(super) fn shut_door(&mut self, is_shut: bool) {
        let own = Passage::Door(self.cluster.directory.me().incarnation);
        self.lookups.doors.shut = is_shut.then_some(own);
        if is_shut {
            self.hang_up_on(own);
        }
    }

    /// Turns a client away if it has come through this broker's door while that is shut, and returns whether it has.
    ///
    /// Its connection is closed, so that it tries the next address of its URL. But it first gets the schemas that it has
    /// asked for, since Java asks only one address for those, and only once.
    #[inline]
    pub fn turns_away(&mut self, client: ClientId) -> bool {
        self.lookups.doors.turns_away(client, self.cluster.env.now.time)
    }

    pub(super) fn dismiss_from_shut_door(&mut self) {
        let awaits_schema = |client| self.catalogue.has_reads_of(client);
        self.shards
            .shared
            .hang_up
            .extend(self.lookups.doors.dismiss(awaits_schema, self.cluster.env.now.time));
    }

    /// Notes who a client is: what it calls itself, how it behaves, and the subject of its token if it has one.
    pub fn client_identified(
        &mut self,
        client: ClientId,
        version: &str,
        client_quirks: ClientQuirks,
        subject: Option<&str>,
    ) {
        self.shards.shared.connections.on_connected(client, version, client_quirks);
        self.shards.shared.connections.on_welcomed(client, self.cluster.env.now.wall);
        if let Some(subject) = subject {
            self.shards.shared.connections.on_authenticated(client, subject.into());
        }
    }

    /// Notes that a client has done what it only does where a lookup has sent it, even if that is then refused.
    /// What a broker passes on for a device does not count.
    #[inline]
    pub fn client_arrived(&mut self) {
        self.client_heard_at = Some(self.cluster.env.now.time);
    }

    /// Whether the client has a producer or a consumer here.
    pub fn has_attached(&self, client: ClientId) -> bool {
        self.shards.routes.is_attached(client)
    }

    /// The `host:port` at which clients reach this lane, if its broker is registered.
    pub fn address(&self) -> Option<String> {
        let broker = &self.cluster.directory.member(self.cluster.directory.me())?.record;
        Some(format!("{}:{}", broker.host, broker.port + self.cluster.lane))
    }

    /// The size of the largest message that has lately been too large for a consumer's connection. That connection was
    /// closed, and the next must be told of a limit that lets the message through.
    pub fn outgrown_size(&self) -> Option<usize> {
        self.shards.shared.outgrown_size(self.cluster.env.now.time)
    }

    /// Pings a client. Every ping must go through the lane, because the topics match pongs to pings by counting.
    pub fn ping(&mut self, client: ClientId, out: &mut impl Events) {
        self.shards.shared.connections.ping(client, out);
    }

    /// Notes that a client has answered a ping.
    pub fn client_ponged(&mut self, client: ClientId, commands: u64, out: &mut impl Protocol) {
        if let Some(paused) = self.shards.shared.connections.on_pong(client, commands) {
            self.request(paused, Request::Resume, out);
        }
    }

    /// Notes that a client is alive, but that the driver is leaving its requests unread.
    pub fn client_throttled(&mut self, client: ClientId) {
        self.shards.shared.connections.on_throttled(client, self.cluster.env.now.time);
    }

    /// Notes that a connection which was congested can take messages again.
    pub fn client_drained(&mut self, client: ClientId, out: &mut impl Protocol) {
        self.catalogue.release_reads(client, out);
        for shard in self.shards.routes.shards_of(client) {
            self.shards.with_topics(shard, self.cluster.env.now, out, |topics, cx| {
                topics.client_drained(client, cx)
            });
        }
    }

    /// Attaches a producer or a consumer, once its shard is ready and the catalogue agrees.
    pub fn attach(&mut self, attach: Attach, out: &mut impl Protocol) {
        let shard = self.cluster.shard_of(&attach.topic);
        let until = self.hold_until();
        self.shards.shared.connections.on_attach(attach.address, &attach.topic);
        if let Some(waiting) = self.attaching(out).accept(shard, attach, until) {
            self.shards.shared.note_attach(&waiting.attach);
            self.shards.claim_if_unused(shard, &mut self.cluster);
            if self.shards.awaits_first_claim(shard, &self.cluster) {
                self.shards.hold_until_claimed(shard, waiting);
            } else {
                self.attaching(out).begin(shard, waiting);
            }
        }
    }

    /// Passes a request of a producer or a consumer to its topic. A small one may wait for others of its turn.
    #[inline]
    pub fn request(&mut self, address: Address, mut request: Request, out: &mut impl Protocol) {
        if let Request::Close(_) = request {
            self.shards.run_gathered(&self.cluster.env, out);
            let Some(close) = self.shards.shared.on_close(address, request) else { return };
            request = close;
        }
        self.shards.gather(address, request, &self.cluster.env, out);
    }

    /// Carries out the requests that wait for others. Call it before the lane is told anything but a further one.
    #[inline]
    pub(crate) fn run_gathered(&mut self, out: &mut impl Events) {
        self.shards.run_gathered(&self.cluster.env, out);
    }

    /// Whether that must be done before this work of a client is judged.
    #[inline]
    pub(crate) fn must_run_gathered(&self, client: ClientId, work: Work) -> bool {
        match work {
            Work::Publish | Work::CompressedPublish => self.shards.may_have_to_rest(client),
            Work::Ack | Work::Grant { .. } => false,
            Work::Other => true,
        }
    }

    #[inline]
    pub(crate) fn prefetch_routes(&self, client: ClientId) {
        self.shards.routes.prefetch(client);
    }

    /// Whether a producer or consumer at this address is attached, or waits to be.
    pub fn has_route(&self, address: Address) -> bool {
        self.shards.routes.get(address).is_some()
    }

    /// Finds the lane that serves a topic. The answer is a [`Response::Lookup`](crate::Response::Lookup). The lookup
    /// `is_search` if it follows a [`Referral::Search`](crate::Referral::Search).
    pub fn look_up(
        &mut self,
        client: ClientId,
        request_id: u64,
        topic: &TopicName,
        is_search: bool,
        out: &mut impl Protocol,
    ) {
        let lookup = Lookup { client, request_id, is_search, until: self.hold_until() };
        self.lookups.begin(lookup, topic, &mut self.shards, &self.cluster, out);
    }

    /// Notes that a client will go by the answer to its lookup, and ask no further. Call it before [`Self::look_up`].
    pub fn expect_attach(&mut self, client: ClientId, topic: &TopicName) {
        if self.shards.table.get(self.cluster.shard_of(topic)).is_some() {
            self.shards.shared.connections.on_lookup(client, topic, self.cluster.env.now.time);
        }
    }

    /// Asks the catalogue. The answer is a [`Response::Catalogue`](crate::Response::Catalogue).
    pub fn ask(&mut self, client: ClientId, request_id: u64, question: Question, out: &mut impl Protocol) {
        self.review_catalogue_lease();
        let asks_again = self.shards.shared.connections.client(client).repeats(&question);
        let until = (!asks_again).then(|| self.hold_until());
        self.catalogue.ask(client, request_id, question, until, out);
    }

    /// Asks a topic's owner whether it has that topic. The answer is the catalogue's for a plain topic, or else none.
    pub fn ask_owner(
        &mut self,
        client: ClientId,
        request_id: u64,
        topic: TopicName,
        out: &mut impl Protocol,
    ) {
        self.catalogue.plain_topics.ask(client, request_id, topic, out);
    }

    /// Starts a topic watcher, in place of any that the client has under the same id.
    pub fn watch(
        &mut self,
        client: ClientId,
        request_id: u64,
        watcher_id: u64,
        selection: Selection,
        out: &mut impl Protocol,
    ) {
        self.catalogue.watchers.open((client, watcher_id), request_id, selection, &mut self.cluster.env, out);
    }

    /// Ends a topic watcher, if the client has it.
    pub fn unwatch(&mut self, client: ClientId, watcher_id: u64) {
        self.catalogue.watchers.close((client, watcher_id));
    }

    fn hold_until(&self) -> Time {
        self.cluster.env.now.time + Duration::from_secs(self.tuning.hold_seconds)
    }
}
