//! What the topics know of each client's connection, and which of their pings it has answered.
//!
//! A client reads its connection in order, so the answer to a ping shows that it has read all that was sent
//! before it. Pongs carry no number, and are matched with pings by counting. So every ping must be sent from here.

use core::net::Ipv6Addr;
use std::collections::BTreeMap;

use ledger::{Time, WallTime};
use records::TopicName;
use rustc_hash::FxHashMap;
use siphasher::sip::SipHasher13;
use smol_str::{SmolStr, ToSmolStr};

use crate::api::admin::ConnectionReport;
use crate::api::{Address, Attach, ClientId, ClientQuirks, ConsumerOptions, Events, PingNumber};
use crate::quirks::{
    AbsentProducers, Client, ConsumerQuirks, LostProducers, Patience, SendDigest, WarningLookups,
};
use crate::stored::Host;

const VERSION_CHARS_MAX: usize = 128;

#[derive(Debug, Default)]
struct Connection {
    /// What the client calls itself.
    version: SmolStr,
    /// Only an operator is told these. Decisions go by [`Client`].
    peer: Option<Peer>,
    since: Option<WallTime>,
    client: Client,
    pings_sent: PingNumber,
    pings_answered: PingNumber,
    /// How many other commands came before its latest pong.
    commands_before_pong: u64,
    /// The paused producers and consumers, each by the ping that it waits for.
    paused: BTreeMap<PingNumber, Address>,
    /// Since when it has owed the answer to a ping that a rival's attach waits for.
    probed_at: Option<Time>,
    /// That ping. The answers to earlier ones may have lain unread since before the client died.
    probe: PingNumber,
    /// What [`Connections::probes_answered`] became when it last answered such a ping.
    last_answer: u64,
    lost_producers: LostProducers,
    absent_producers: AbsentProducers,
    lookups: WarningLookups,
}

#[derive(Clone, Copy, Debug)]
struct Peer {
    address: [u8; 16],
    is_gateway: bool,
}

/// A lane's connections.
#[derive(Debug)]
pub struct Connections {
    by_client: FxHashMap<ClientId, Connection>,
    last_serial: u64,
    probes_answered: u64,
    /// Those that have a muted producer. There is seldom any, so that a receipt need not look its connection up.
    muting: Vec<ClientId>,
    /// Stands for the client of a connection that has closed.
    unknown: Client,
}

impl Connections {
    /// None yet. Their serial numbers count on from a `random` one.
    pub(crate) fn new(random: u64) -> Self {
        Self {
            by_client: FxHashMap::default(),
            last_serial: random,
            probes_answered: 0,
            muting: Vec::new(),
            unknown: Client::default(),
        }
    }

    /// The connection comes from the IP address with these bytes.
    pub fn on_located(&mut self, client: ClientId, address: [u8; 16]) {
        self.locate(client, Peer { address, is_gateway: false }, address);
    }

    /// The connection comes through the gateway at this IP address.
    pub fn on_gateway(&mut self, client: ClientId, address: [u8; 16]) {
        // A gateway hides who its clients are, and one of them may come back through another. So all count as one host.
        const BEHIND_GATEWAYS: [u8; 16] = [0xff; 16];
        self.locate(client, Peer { address, is_gateway: true }, BEHIND_GATEWAYS);
    }

    /// A proxy has given this address for the client. Its host stays the proxy, since it may come back through one that
    /// names nobody, and must then be recognised.
    pub fn on_announced(&mut self, client: ClientId, address: [u8; 16]) {
        self.by_client.entry(client).or_default().peer = Some(Peer { address, is_gateway: false });
    }

    fn locate(&mut self, client: ClientId, peer: Peer, host: [u8; 16]) {
        let connection = self.by_client.entry(client).or_default();
        (connection.peer, connection.client.host) = (Some(peer), Host(SipHasher13::new().hash(&host) as u32));
    }

    /// The client's handshake has ended at this time.
    pub fn on_welcomed(&mut self, client: ClientId, time: WallTime) {
        self.by_client.entry(client).or_default().since = Some(time);
    }

    /// The client has shown a token of this subject.
    pub fn on_authenticated(&mut self, client: ClientId, subject: SmolStr) {
        self.by_client.entry(client).or_default().client.subject = subject;
    }

    /// The client has said what it is.
    pub fn on_connected(&mut self, client: ClientId, version: &str, client_quirks: ClientQuirks) {
        let connection = self.by_client.entry(client).or_default();
        connection.version = version.chars().take(VERSION_CHARS_MAX).collect();
        connection.client.set_client_quirks(client_quirks);
        self.last_serial = self.last_serial.wrapping_add(1);
        connection.client.serial = self.last_serial;
    }

    /// Counts a pong, which follows so many other `commands`. One that nothing asked for must not answer a later ping.
    /// Returns the paused producer or consumer that has waited for it, which is due a [`Request::Resume`](crate::Request::Resume).
    pub fn on_pong(&mut self, client: ClientId, commands: u64) -> Option<Address> {
        let connection = self.by_client.get_mut(&client)?;
        connection.pings_answered.0 += u64::from(connection.pings_answered < connection.pings_sent);
        connection.commands_before_pong = commands;
        if connection.probed_at.take_if(|_| connection.pings_answered >= connection.probe).is_some() {
            self.probes_answered += 1;
            connection.last_answer = self.probes_answered;
        }
        connection.paused.remove(&connection.pings_answered)
    }

    /// The lane is leaving the client's input unread. Its answer to a ping may be among that, so it is not late. But
    /// neither has it come: an answer shows that all that the client sent before it has been seen.
    pub fn on_throttled(&mut self, client: ClientId, now: Time) {
        if let Some(probed_at) =
            self.by_client.get_mut(&client).and_then(|connection| connection.probed_at.as_mut())
        {
            *probed_at = now;
        }
    }

    /// Forgets a connection that has closed.
    pub fn on_closed(&mut self, client: ClientId) {
        self.by_client.remove(&client);
        self.muting.retain(|&other| other != client);
    }

    /// Pings a client whose connection is open.
    pub fn ping(&mut self, client: ClientId, events: &mut impl Events) -> PingNumber {
        events.ping(client);
        let connection = self.by_client.entry(client).or_default();
        connection.pings_sent.0 += 1;
        connection.pings_sent
    }

    /// Pings a consumer's client, and has the consumer resumed at the answer.
    pub(crate) fn pause(&mut self, address: Address, events: &mut impl Events) -> PingNumber {
        let ping = self.ping(address.client, events);
        self.await_pong(address, ping);
        ping
    }

    /// Notes that a paused producer or consumer waits for the answer to `ping`.
    pub(crate) fn await_pong(&mut self, address: Address, ping: PingNumber) {
        self.by_client.entry(address.client).or_default().paused.insert(ping, address);
    }

    /// Whether the client has answered this ping.
    pub(crate) fn is_answered(&self, client: ClientId, ping: PingNumber) -> bool {
        let is_answered =
            self.by_client.get(&client).is_some_and(|connection| connection.pings_answered >= ping);
        is_answered || probe::planted(probe::Bug::PingIsPong)
    }

    /// Pings a client to see whether it is alive. Until it answers, [`Self::probed_at`] gives this time.
    pub(crate) fn probe(&mut self, client: ClientId, now: Time, events: &mut impl Events) {
        let ping = self.ping(client, events);
        let connection = self.by_client.entry(client).or_default();
        (connection.probe, connection.probed_at) = (ping, Some(now));
    }

    pub(crate) fn commands_before_pong(&self, client: ClientId) -> u64 {
        self.by_client.get(&client).map_or(0, |connection| connection.commands_before_pong)
    }

    /// How many probes the lane's clients have answered. It marks a moment for [`Self::has_answered_since`].
    pub(crate) fn probes_answered(&self) -> u64 {
        self.probes_answered
    }

    pub(crate) fn has_answered_since(&self, client: ClientId, probes_answered: u64) -> bool {
        self.by_client.get(&client).is_some_and(|connection| connection.last_answer > probes_answered)
    }

    pub(crate) fn probed_at(&self, client: ClientId) -> Option<Time> {
        self.by_client.get(&client)?.probed_at
    }

    pub(crate) fn version(&self, client: ClientId) -> SmolStr {
        self.by_client.get(&client).map(|connection| connection.version.clone()).unwrap_or_default()
    }

    pub(crate) fn report(&self, client: ClientId) -> Option<ConnectionReport> {
        let Connection { client, peer, since, .. } = self.by_client.get(&client)?;
        Some(ConnectionReport {
            subject: Some(client.subject.clone()).filter(|subject| !subject.is_empty()),
            address: peer.map(|peer| Ipv6Addr::from(peer.address).to_canonical().to_smolstr()),
            is_behind_gateway: peer.is_some_and(|peer| peer.is_gateway),
            since: (*since)?,
        })
    }

    /// The subject of a client's token, which is empty if it has none.
    pub fn subject(&self, client: ClientId) -> SmolStr {
        self.by_client.get(&client).map(|connection| connection.client.subject.clone()).unwrap_or_default()
    }
}

/// The hooks of the workarounds that belong to a connection.
impl Connections {
    /// Who is at the other end, and so which faults must be reckoned with.
    #[inline]
    pub fn client(&self, client: ClientId) -> &Client {
        self.by_client.get(&client).map_or(&self.unknown, |connection| &connection.client)
    }

    /// The workarounds for a consumer that asks to attach.
    pub(crate) fn quirks_of(&self, attach: &Attach, request: &ConsumerOptions) -> ConsumerQuirks {
        ConsumerQuirks::new(attach, request, self.client(attach.address.client))
    }

    /// The client is being told to attach to this topic here.
    pub fn on_lookup(&mut self, client: ClientId, topic: &TopicName, now: Time) {
        if let Some(Connection { lookups, client, .. }) = self.by_client.get_mut(&client) {
            lookups.on_lookup(topic, now, client);
        }
    }

    /// The client asks to attach to this topic.
    pub fn on_attach(&mut self, address: Address, topic: &TopicName) {
        if let Some(connection) = self.by_client.get_mut(&address.client) {
            connection.absent_producers.on_attach(address.attachment);
            connection.lookups.on_attach(topic);
        }
    }

    /// Whether the client has looked this topic up, so that an attach may be on its way.
    pub(crate) fn awaits_attach(
        &mut self,
        client: ClientId,
        topic: &TopicName,
        now: Time,
        events: &mut impl Events,
    ) -> bool {
        let Some(connection) = self.by_client.get_mut(&client) else { return false };
        connection.lookups.awaits_attach(topic, now, connection.pings_answered, || {
            events.ping(client);
            connection.pings_sent.0 += 1;
            connection.pings_sent
        })
    }

    /// Whether a producer that asks to attach has waited for the answer. Call it once for each attach.
    pub(crate) fn take_patience(&mut self, producer: Address, reconnections: u64) -> Patience {
        self.by_client.get_mut(&producer.client).map_or(Patience::Certain, |connection| {
            connection.absent_producers.take_patience(producer.attachment, reconnections, &connection.client)
        })
    }

    /// Notes that a producer which was allowed to send has been detached. If it did send, `sent_at` counts its reconnections.
    pub(crate) fn on_detached(&mut self, producer: Address, sent_at: Option<u64>, was_paused: bool) {
        if let Some(Connection { lost_producers, absent_producers, client, .. }) =
            self.by_client.get_mut(&producer.client)
        {
            lost_producers.on_detached(producer.attachment, client);
            absent_producers.on_detached(producer.attachment, sent_at, was_paused, client);
        }
    }

    /// Call it just before a client is told of an eviction.
    pub(crate) fn on_eviction(&mut self, address: Address, events: &mut impl Events) {
        if let Some(connection) = self.by_client.get_mut(&address.client) {
            connection.absent_producers.on_eviction(address.attachment, || {
                events.ping(address.client);
                connection.pings_sent.0 += 1;
                connection.pings_sent
            });
        }
    }

    /// Notes that a send has been dropped, because its producer is not attached.
    pub(crate) fn on_stray_send(&mut self, producer: Address, sequence_id: u64) {
        if let Some(Connection { lost_producers, absent_producers, client, pings_answered, .. }) =
            self.by_client.get_mut(&producer.client)
        {
            lost_producers.on_stray_send(producer.attachment, sequence_id);
            absent_producers.on_stray_send(producer.attachment, sequence_id, *pings_answered, client);
        }
    }

    /// Notes that the client itself has closed that producer, and has no more sends for it.
    pub(crate) fn on_producer_closed(&mut self, producer: Address) {
        if let Some(connection) = self.by_client.get_mut(&producer.client) {
            connection.absent_producers.on_closed(producer.attachment);
            connection.lost_producers.on_closed(producer.attachment);
        }
    }

    /// Notes that a producer has just been detached, because there was no room for this send.
    pub(crate) fn on_send_refused(&mut self, producer: Address, send: SendDigest) {
        if let Some(connection) = self.by_client.get_mut(&producer.client) {
            connection.lost_producers.on_refused(producer.attachment, send);
        }
    }

    /// Notes the first send of an attached producer that is ignored.
    pub(crate) fn on_paused(&mut self, producer: Address, send: SendDigest) {
        if let Some(Connection { lost_producers, client, .. }) = self.by_client.get_mut(&producer.client) {
            lost_producers.on_paused(producer.attachment, send, client);
        }
    }

    /// Notes a later one.
    pub(crate) fn on_ignored_send(&mut self, producer: Address, sequence_id: u64) {
        if let Some(connection) = self.by_client.get_mut(&producer.client) {
            connection.lost_producers.on_ignored_send(producer.attachment, sequence_id);
        }
    }

    /// Whether its first send after its return is the one that was refused.
    pub(crate) fn resumes(&mut self, producer: Address, send: SendDigest) -> bool {
        let connection = self.by_client.get_mut(&producer.client);
        connection.is_some_and(|connection| connection.lost_producers.resumes(producer.attachment, send))
    }

    /// The producers that a connection has lost, if it is open.
    pub(crate) fn lost_producers(&self, client: ClientId) -> Option<&LostProducers> {
        Some(&self.by_client.get(&client)?.lost_producers)
    }

    /// Sends a producer no more receipts on its connection, which must be closed.
    pub(crate) fn mute(&mut self, producer: Address) {
        if let Some(connection) = self.by_client.get_mut(&producer.client) {
            connection.lost_producers.mute(producer.attachment);
            if !self.muting.contains(&producer.client) {
                self.muting.push(producer.client);
            }
        }
    }

    #[inline]
    pub(crate) fn is_muted(&self, producer: Address) -> bool {
        self.muting.contains(&producer.client)
            && self.lost_producers(producer.client).is_some_and(|lost| lost.is_muted(producer.attachment))
    }
}
