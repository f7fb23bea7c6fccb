//! What the topics know of each client's connection, and which of their pings it has answered.
//!
//! A client reads its connection in order, so the answer to a ping shows that it has read all that was sent
//! before it. Pongs carry no number, and are matched with pings by counting. So every ping must be sent from here.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::Duration;

use ledger::Time;
use records::TopicName;
use rustc_hash::{FxBuildHasher, FxHashMap};
use siphasher::sip::SipHasher13;
use smol_str::SmolStr;

use crate::api::{Address, Attach, Attachment, ClientId, ConsumerOptions, Events, Habits, PingNumber};
use crate::quirks::{self, Client, ConsumerQuirks};
use crate::stored::Host;

const VERSION_CHARS_MAX: usize = 128;
/// Once a connection has lost this many producers, any that reconnects is taken for one of them.
const DETACHED_MAX: usize = 4096;
/// A connection's lookups are remembered for so many topics.
const LOOKED_UP_MAX: usize = 1024;
/// The attach may come on another connection, or never. So a lookup is given up after this time and a round trip.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct Connection {
    /// What the client calls itself.
    version: SmolStr,
    client: Client,
    pings_sent: PingNumber,
    pings_answered: PingNumber,
    /// How many other commands came before its latest pong.
    commands_before_pong: u64,
    /// The paused producers and consumers, each by the ping that it waits for.
    paused: BTreeMap<PingNumber, Address>,
    /// If its attaches can overtake its sends, the producers that it has lost without closing them.
    detached: BTreeSet<Attachment>,
    /// If it is about to be closed, the producers that must get no more receipts on it.
    muted: BTreeSet<Attachment>,
    /// If it may send before an attach is answered, what is known of its producers that are not attached.
    absent: BTreeMap<Attachment, Absence>,
    /// Since when it has owed the answer to a ping that a rival's attach waits for.
    probed_at: Option<Time>,
    /// If it may attach a consumer twice in a row, its lookups by the hash of their topic.
    looked_up: BTreeMap<u64, Lookups>,
}

/// What has happened on a connection since one of its producers was last attached there.
#[derive(Debug, Default)]
struct Absence {
    /// The count of reconnections of that attachment, if it had sent something.
    sent_at: Option<u64>,
    /// Whether that attachment had been paused.
    was_paused: bool,
    /// The sequence ID of the first send that has been dropped since its last attach but one.
    stray: Option<u64>,
    /// That of the first since its last attach.
    new_stray: Option<u64>,
}

/// Whether a producer that asks to attach has waited for the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Patience {
    Certain,
    /// Its sends may yet cross the answer. Those from the sequence ID `stray` on were dropped, most likely at its eviction.
    Doubtful {
        stray: Option<u64>,
    },
    /// It may be sending already, and what has come so far was dropped.
    Lost,
}

impl Connection {
    /// Ids rise, so the lowest is most likely of a producer that will not come back.
    fn absence(&mut self, producer: Attachment) -> Option<&mut Absence> {
        if self.absent.len() == DETACHED_MAX && !self.absent.contains_key(&producer) {
            self.absent.pop_first();
        }
        self.client.habits.sends_before_answer.then(|| self.absent.entry(producer).or_default())
    }
}

/// The lookups of one topic that have led a client to this lane, and that no attach has followed yet.
#[derive(Debug)]
struct Lookups {
    count: u32,
    due: Time,
    ping: Option<PingNumber>,
}

/// A lane's connections.
#[derive(Debug)]
pub struct Connections {
    by_client: FxHashMap<ClientId, Connection>,
    last_serial: u64,
}

impl Connections {
    /// None yet. Their serial numbers count on from a `random` one.
    pub(crate) fn new(random: u64) -> Self {
        Self { by_client: FxHashMap::default(), last_serial: random }
    }

    /// A number that no other connection to any lane has had.
    pub(crate) fn serial(&self, client: ClientId) -> u64 {
        self.by_client.get(&client).map_or(0, |connection| connection.client.serial)
    }

    /// The connection comes from the IP address with these bytes.
    pub fn on_located(&mut self, client: ClientId, address: &[u8]) {
        self.by_client.entry(client).or_default().client.host = Host(SipHasher13::new().hash(address) as u32);
    }

    /// The client's host, if its consumers can skip messages when they reconnect.
    pub fn host_that_sorts(&self, client: ClientId) -> Option<Host> {
        let connection = self.by_client.get(&client)?;
        quirks::sorts_apart(connection.client.habits).then_some(connection.client.host)
    }

    /// The client has shown a token of this subject.
    pub fn on_authenticated(&mut self, client: ClientId, subject: SmolStr) {
        self.by_client.entry(client).or_default().client.subject = subject;
    }

    /// The client has said what it is.
    pub fn on_connected(&mut self, client: ClientId, version: &str, habits: Habits) {
        let connection = self.by_client.entry(client).or_default();
        connection.version = version.chars().take(VERSION_CHARS_MAX).collect();
        connection.client.habits = habits;
        self.last_serial = self.last_serial.wrapping_add(1);
        connection.client.serial = self.last_serial;
    }

    /// Counts a pong, which follows so many other `commands`. One that nothing asked for must not answer a later ping.
    /// Returns the paused producer or consumer that has waited for it, which is due a [`Request::Resume`](crate::Request::Resume).
    pub fn on_pong(&mut self, client: ClientId, commands: u64) -> Option<Address> {
        let connection = self.by_client.get_mut(&client)?;
        connection.pings_answered.0 += u64::from(connection.pings_answered < connection.pings_sent);
        connection.commands_before_pong = commands;
        connection.probed_at = None;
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
    }

    /// Notes that a producer which was allowed to send has been detached. If it did send, `sent_at` counts its reconnections.
    pub(crate) fn on_detached(&mut self, producer: Address, sent_at: Option<u64>, was_paused: bool) {
        let Some(connection) = self.by_client.get_mut(&producer.client) else { return };
        if connection.client.habits.overtakes_sends && connection.detached.len() < DETACHED_MAX {
            connection.detached.insert(producer.attachment);
        }
        if let Some(absence) = connection.absence(producer.attachment) {
            absence.sent_at = sent_at;
            absence.was_paused = was_paused;
        }
    }

    /// Notes that a send has been dropped, because its producer is not attached.
    pub(crate) fn on_stray_send(&mut self, producer: Address, sequence_id: u64) {
        let connection = self.by_client.get_mut(&producer.client);
        if let Some(absence) = connection.and_then(|it| it.absence(producer.attachment)) {
            absence.stray.get_or_insert(sequence_id);
            absence.new_stray.get_or_insert(sequence_id);
        }
    }

    /// Judges a producer's attach by what has come before it, and forgets that. A producer that has sent on its very last
    /// attachment had acted on that answer, so its strays are of that attachment, unless a task for an older answer has
    /// stalled until now. One that was paused is trusted, or each of its twins would cost an attach.
    pub(crate) fn take_patience(&mut self, producer: Address, reconnections: u64) -> Patience {
        let Some(connection) = self.by_client.get_mut(&producer.client) else { return Patience::Certain };
        let absence = connection.absent.remove(&producer.attachment).unwrap_or_default();
        match reconnections.checked_sub(1).filter(|_| connection.client.habits.sends_before_answer) {
            Some(last) if absence.sent_at != Some(last) && absence.stray.is_some() => Patience::Lost,
            Some(last) if absence.sent_at != Some(last) || !absence.was_paused => {
                Patience::Doubtful { stray: absence.stray }
            }
            Some(_) | None => Patience::Certain,
        }
    }

    /// Notes that the client itself has closed that producer, and has no more sends for it.
    pub(crate) fn on_producer_closed(&mut self, producer: Address) {
        let Some(connection) = self.by_client.get_mut(&producer.client) else { return };
        connection.absent.remove(&producer.attachment);
        if connection.detached.len() < DETACHED_MAX {
            connection.detached.remove(&producer.attachment);
        }
    }

    /// Sends a producer no more receipts. Its connection must be closed, which the lane does only at the end of its turn.
    pub(crate) fn mute(&mut self, producer: Address) {
        if let Some(connection) = self.by_client.get_mut(&producer.client) {
            connection.muted.insert(producer.attachment);
        }
    }

    /// Whether [`Self::mute`] has been called for this producer.
    #[inline]
    pub(crate) fn is_muted(&self, producer: Address) -> bool {
        self.by_client.get(&producer.client).is_some_and(|it| it.muted.contains(&producer.attachment))
    }

    /// Whether sends of an earlier attachment at this address may yet arrive, even after a new attach.
    pub(crate) fn may_have_stragglers(&self, producer: Address) -> bool {
        let detached = self.by_client.get(&producer.client).map(|connection| &connection.detached);
        detached.is_some_and(|it| it.len() == DETACHED_MAX || it.contains(&producer.attachment))
    }

    /// The client is being told to attach to this topic here.
    pub fn on_lookup(&mut self, client: ClientId, topic: &TopicName, now: Time) {
        let Some(connection) = self.by_client.get_mut(&client).filter(|it| it.client.habits.attaches_twice)
        else {
            return;
        };
        if connection.looked_up.len() == LOOKED_UP_MAX {
            connection.looked_up.pop_first();
        }
        let fresh = || Lookups { count: 0, due: now + LOOKUP_PATIENCE, ping: None };
        let lookups = connection.looked_up.entry(key_of(topic)).or_insert_with(fresh);
        if lookups.due <= now {
            *lookups = fresh();
        }
        lookups.count = lookups.count.saturating_add(1);
    }

    /// The client asks to attach to this topic.
    pub fn on_attach(&mut self, address: Address, topic: &TopicName) {
        let Some(connection) = self.by_client.get_mut(&address.client) else { return };
        if let Some(absence) = connection.absent.get_mut(&address.attachment) {
            // An earlier attach has failed, whatever the reason, and after that a client waits for its next answer.
            absence.stray = absence.new_stray.take();
        }
        if let Some(lookups) = connection.looked_up.get_mut(&key_of(topic)) {
            lookups.count -= 1;
            if lookups.count == 0 {
                connection.looked_up.remove(&key_of(topic));
            }
        }
    }

    /// Whether an attach to this topic may be on its way. One that is overdue arrives before the answer to a ping, if
    /// it is only the network that holds it up.
    pub(crate) fn awaits_attach(
        &mut self,
        client: ClientId,
        topic: &TopicName,
        now: Time,
        events: &mut impl Events,
    ) -> bool {
        let Some(connection) = self.by_client.get_mut(&client).filter(|it| !it.looked_up.is_empty()) else {
            return false;
        };
        let Some(lookups) = connection.looked_up.get_mut(&key_of(topic)) else { return false };
        match lookups.ping {
            Some(ping) if ping <= connection.pings_answered => {
                connection.looked_up.remove(&key_of(topic));
                return false;
            }
            None if lookups.due <= now => {
                events.ping(client);
                connection.pings_sent.0 += 1;
                lookups.ping = Some(connection.pings_sent);
            }
            Some(_) | None => {}
        }
        true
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
        self.ping(client, events);
        self.by_client.entry(client).or_default().probed_at = Some(now);
    }

    pub(crate) fn commands_before_pong(&self, client: ClientId) -> u64 {
        self.by_client.get(&client).map_or(0, |connection| connection.commands_before_pong)
    }

    pub(crate) fn probed_at(&self, client: ClientId) -> Option<Time> {
        self.by_client.get(&client)?.probed_at
    }

    pub(crate) fn version(&self, client: ClientId) -> SmolStr {
        self.by_client.get(&client).map(|connection| connection.version.clone()).unwrap_or_default()
    }

    pub(crate) fn subject(&self, client: ClientId) -> SmolStr {
        self.by_client.get(&client).map(|connection| connection.client.subject.clone()).unwrap_or_default()
    }

    /// The workarounds for a consumer that asks to attach.
    pub(crate) fn quirks_of(&self, attach: &Attach, request: &ConsumerOptions) -> ConsumerQuirks {
        let (connection, unknown) = (self.by_client.get(&attach.address.client), Client::default());
        ConsumerQuirks::new(attach, request, connection.map_or(&unknown, |connection| &connection.client))
    }

    /// What may be assumed of a connection's client.
    pub fn habits(&self, client: ClientId) -> Habits {
        self.by_client.get(&client).map(|connection| connection.client.habits).unwrap_or_default()
    }
}

fn key_of(topic: &TopicName) -> u64 {
    FxBuildHasher.hash_one(topic.as_str())
}
