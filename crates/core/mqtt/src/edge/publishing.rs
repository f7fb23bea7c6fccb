//! What a device publishes, from the packet to its acknowledgement.
//!
//! Nothing is acknowledged before its topic has it on disk, and acknowledgements leave in the order of the publishes.
//! At level 2 the topic holds the packet ID with the message. `PUBCOMP` waits until the release is saved, or the next
//! connection would find the ID held, and take a new message under it for a resend.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use budget::{Account, Charge};
use ledger::{Level, WallTime};
use mqtt_proto::v5::{self, DisconnectReasonCode as Code, Packet, Publish};
use mqtt_proto::{Pid, QosPid, TopicName};
use probe::Bug;
use security::Right;
use topics::devices::{Proof, Publication};

use super::ids::LinkIndex;
use super::links::Links;
use super::socket::{Cx, Refusal, Socket};
use crate::entries::{body_of, entry_of};
use crate::memory::free_if_empty;
use crate::names::{NAME_BYTES_MAX, is_name};
use crate::packets::{Version, puback, pubcomp, pubrec};

/// A device of version 5 may have so many messages unacknowledged. Any device is left unread at that many.
pub const RECEIVE_MAX: u16 = 1024;
/// It is also left unread while its messages take this much.
const QUEUED_BYTES_MAX: usize = 512 << 10;
/// What a message takes while it is queued, beside its entry.
const QUEUED_BYTES: usize = 96;
pub const ALIASES_MAX: u16 = 16;

pub struct Publishing {
    message_bytes_max: usize,
    /// In the order of the publishes.
    owed: VecDeque<Owed>,
    /// By packet ID and link. Two links have one ID only if a topic has missed its release.
    held: BTreeMap<(u16, LinkIndex), Held>,
    /// How many of those this connection has published.
    own_held: usize,
    aliases: BTreeMap<u16, TopicName>,
    queued: Charge,
}

/// The acknowledgement of one publish.
struct Owed {
    id: QosPid,
    outcome: Result<Progress, Box<Refusal>>,
}

/// The moment at which so many messages of the link with this index are stored.
#[derive(Clone, Copy)]
struct Progress(LinkIndex, u64);

struct Held {
    /// How many of its link's messages are stored once it is. It is zero if an earlier connection has published it.
    stored: u64,
    /// Present only for an earlier connection's. This one knows what its device has released, but a topic may have forgotten.
    proof: Option<Proof>,
    is_released: bool,
}

fn under(id: u16) -> RangeInclusive<(u16, LinkIndex)> {
    (id, LinkIndex(0))..=(id, LinkIndex(u8::MAX))
}

impl Publishing {
    pub fn new(message_bytes_max: usize, queued: Charge) -> Self {
        Self {
            message_bytes_max,
            owed: VecDeque::new(),
            held: BTreeMap::new(),
            own_held: 0,
            aliases: BTreeMap::new(),
            queued,
        }
    }

    pub fn charge_to(&mut self, account: &Account) {
        self.queued = account.charge(self.queued.amount());
    }

    /// Whether the device's next publish must wait.
    pub fn is_full(&self) -> bool {
        let account = self.queued.account();
        let is_short = if self.queued.amount() == 0 { account.is_overdrawn() } else { account.room() == 0 };
        is_short || self.owed.len() > RECEIVE_MAX.into() || self.queued.amount() >= QUEUED_BYTES_MAX
    }

    /// A message as its topic is to store it.
    pub fn prepare(&self, publish: &Publish, session: &str, cx: &Cx) -> Result<Publication, Refusal> {
        if !is_name(&publish.topic_name) {
            let reason = format!(
                "a message needs a name without control characters, of {NAME_BYTES_MAX} bytes at most"
            );
            return Err(Refusal::new(Code::TopicNameInvalid, reason));
        }
        let body = body_of(entry_of(publish, session, cx.lane.now().latest()));
        if body.exceeds(self.message_bytes_max) {
            let reason = format!("a message may have {} bytes at most", self.message_bytes_max);
            return Err(Refusal::new(Code::PacketTooLarge, reason));
        }
        let packet_id = if let QosPid::Level2(pid) = publish.qos_pid { pid.value() } else { 0 };
        Ok(Publication {
            entry: body.bytes,
            level: publish.qos_pid.qos() as u8,
            packet_id,
            is_retained: publish.retain,
        })
    }

    pub fn on_publish(
        &mut self,
        mut publish: Publish,
        links: &mut Links,
        cx: &mut Cx,
    ) -> Result<(), Refusal> {
        self.resolve_alias(&mut publish, &mut links.kept)?;
        if publish.properties.subscription_id.is_some() {
            return Err(Refusal::breach("only a server's PUBLISH has a subscription identifier"));
        }
        let id = publish.qos_pid;
        let held = if let QosPid::Level2(pid) = id {
            self.find_held(pid, &publish, (links.socket.version, cx.lane.level()))?
        } else {
            None
        };
        let outcome = match held.map_or_else(|| self.queue(&publish, links, cx), Ok) {
            // Only an acknowledgement of version 5 can say no.
            Err(refusal)
                if links.socket.version == Version::V3 || refused(id, &refusal, &links.socket).is_none() =>
            {
                return Err(refusal);
            }
            outcome => outcome.map_err(Box::new),
        };
        if id != QosPid::Level0 {
            self.owed.push_back(Owed { id, outcome });
            self.answer(links, cx);
        }
        Ok(())
    }

    fn resolve_alias(&mut self, publish: &mut Publish, kept: &mut Charge) -> Result<(), Refusal> {
        let Some(alias) = publish.properties.topic_alias else { return Ok(()) };
        if !(1..=ALIASES_MAX).contains(&alias) || publish.topic_name.len() > NAME_BYTES_MAX {
            let reason =
                format!("aliases go from 1 to {ALIASES_MAX}, and stand for {NAME_BYTES_MAX} bytes at most");
            return Err(Refusal::new(Code::TopicAliasInvalid, reason));
        }
        if publish.topic_name.is_empty() {
            let name =
                self.aliases.get(&alias).ok_or_else(|| Refusal::breach("that alias stands for no name"))?;
            publish.topic_name = name.clone();
        } else {
            let replaced = self.aliases.insert(alias, publish.topic_name.clone());
            kept.set(kept.amount() + publish.topic_name.len() - replaced.map_or(0, |name| name.len()));
        }
        Ok(())
    }

    /// When the message is stored of which this is a resend, if it is one.
    fn find_held(
        &self,
        pid: Pid,
        publish: &Publish,
        (version, level): (Version, Level),
    ) -> Result<Option<Progress>, Refusal> {
        let shows = |proof: Proof| {
            let digest = body_of(entry_of(publish, "", WallTime(0))).content_digest();
            (digest == proof.digest && (publish.dup || !proof.needs_mark))
                || probe::planted(Bug::HeldIdProvesResend)
        };
        let is_resend = |held: &Held| match held.proof {
            Some(proof) => shows(proof),
            // This ID is of level 1 and its message is gone, so only the device's mark can show anything.
            None if held.stored == 0 && level >= Level::TWO => publish.dup,
            None => true,
        };
        let mut all = self.held.range(under(pid.value()));
        if all.clone().any(|(_, held)| held.is_released) {
            return Err(Refusal::breach("a packet ID was used before its PUBCOMP"));
        }
        if let Some((&(_, index), held)) = all.find(|(_, held)| is_resend(held)) {
            probe::reached("devices: a resend at level 2 is not stored");
            return Ok(Some(Progress(index, held.stored)));
        }
        // Inherited IDs do not count, since the device may have released them in a history that is lost.
        if version == Version::V5 && self.own_held >= RECEIVE_MAX.into() {
            let reason = format!("release one of {RECEIVE_MAX} messages first");
            return Err(Refusal::new(Code::ReceiveMaximumExceeded, reason));
        }
        Ok(None)
    }

    fn queue(&mut self, publish: &Publish, links: &mut Links, cx: &mut Cx) -> Result<Progress, Refusal> {
        let publication = self.prepare(publish, &links.me.author, cx)?;
        let index = links.open(&publish.topic_name, Right::Produce, cx)?;
        self.queued.set(self.queued.amount() + QUEUED_BYTES + publication.entry.len());
        let packet_id = publication.packet_id;
        let stored = Progress(index, links[index].push(publication));
        if packet_id != 0 {
            self.hold((packet_id, index), Held { stored: stored.1, proof: None, is_released: false }, links);
            self.own_held += 1;
        }
        Ok(stored)
    }

    fn hold(&mut self, (id, index): (u16, LinkIndex), held: Held, links: &mut Links) {
        links[index].held += usize::from(self.held.insert((id, index), held).is_none());
    }

    pub fn on_stored(&mut self, index: LinkIndex, stored: u64, links: &mut Links, cx: &mut Cx) {
        let freed = links[index].on_stored(stored, |done| QUEUED_BYTES + done.entry.len());
        self.queued.set(self.queued.amount() - freed);
        self.answer(links, cx);
    }

    fn answer(&mut self, links: &mut Links, cx: &mut Cx) {
        let is_due = |owed: &mut Owed| match owed.outcome {
            Ok(Progress(index, stored)) => {
                links.all[usize::from(index.0)].settled >= stored || probe::planted(Bug::EdgeAnswersAtOnce)
            }
            Err(_) => true,
        };
        while let Some(Owed { id, outcome }) = self.owed.pop_front_if(is_due) {
            let packet = match (outcome, id) {
                (Err(refusal), _) => refused(id, &refusal, &links.socket),
                (Ok(_), QosPid::Level0) => None,
                (Ok(_), QosPid::Level1(pid)) => Some(puback(pid)),
                (Ok(_), QosPid::Level2(pid)) => Some(pubrec(pid)),
            };
            links.socket.send(packet.expect("only what can be answered is owed"), cx.driver);
        }
        free_if_empty(&mut self.owed);
    }

    /// Takes the IDs that an earlier connection has left at the link with this index.
    pub fn inherit(&mut self, index: LinkIndex, held: Vec<(u16, Option<Proof>)>, links: &mut Links) {
        for (id, proof) in held {
            self.hold((id, index), Held { stored: 0, proof, is_released: false }, links);
        }
    }

    pub fn on_pubrel(&mut self, pid: Pid, links: &mut Links, cx: &mut Cx) -> Result<(), Refusal> {
        for (&(id, index), held) in self.held.range_mut(under(pid.value())) {
            let link = &mut links[index];
            if link.settled < held.stored && !probe::planted(Bug::EdgeAnswersAtOnce) {
                return Err(Refusal::breach("a PUBREL came before its PUBREC"));
            }
            if !std::mem::replace(&mut held.is_released, true) {
                link.release(id, held.stored);
            }
        }
        self.complete_if_free(pid, links, cx);
        Ok(())
    }

    pub fn on_released(
        &mut self,
        index: LinkIndex,
        releases: Vec<(u16, u64)>,
        links: &mut Links,
        cx: &mut Cx,
    ) {
        for (id, stored) in releases {
            let is_it = |held: &Held| held.is_released && held.stored == stored;
            if let (true, Ok(pid)) = (self.held.get(&(id, index)).is_some_and(is_it), id.try_into()) {
                self.held.remove(&(id, index));
                links[index].held -= 1;
                self.own_held -= usize::from(stored > 0);
                self.complete_if_free(pid, links, cx);
            }
        }
        links[index].keep_releases(|id| self.held.contains_key(&(id, index)));
    }

    fn complete_if_free(&self, pid: Pid, links: &mut Links, cx: &mut Cx) {
        if self.held.range(under(pid.value())).next().is_none() {
            links.socket.send(pubcomp(pid), cx.driver);
        }
    }
}

/// The acknowledgement that refuses a publish, if there is any with that code.
fn refused(id: QosPid, refusal: &Refusal, socket: &Socket) -> Option<Packet> {
    let reason_string = socket.words(refusal, 0).filter(|_| socket.wants_reasons);
    match id {
        QosPid::Level0 => None,
        QosPid::Level1(pid) => {
            let properties = v5::PubackProperties { reason_string, ..Default::default() };
            Some(
                v5::Puback { pid, reason_code: v5::PubackReasonCode::from_u8(refusal.code)?, properties }
                    .into(),
            )
        }
        QosPid::Level2(pid) => {
            let properties = v5::PubrecProperties { reason_string, ..Default::default() };
            Some(
                v5::Pubrec { pid, reason_code: v5::PubrecReasonCode::from_u8(refusal.code)?, properties }
                    .into(),
            )
        }
    }
}
