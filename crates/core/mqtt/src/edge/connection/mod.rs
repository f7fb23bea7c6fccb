//! One connection, from its `CONNECT` until its home has saved its end. That may be after its socket has closed.

mod moving;
mod news;
mod reading_ahead;

use std::time::Duration;

use lane::traffic::Work;
use ledger::{Level, Time};
use mqtt_proto::QosPid;
use mqtt_proto::v5::{Connack, Disconnect, DisconnectReasonCode as Code, Packet, Subscribe};
use security::TokenKeys;
use smol_str::SmolStr;
use topics::devices::{GuestAsk, HomeAsk};

use super::admission::Need;
use super::deliveries::Deliveries;
use super::departures::Demand;
use super::early::Early;
use super::handshake::{Applicant, Application};
use super::hold::Hold;
use super::link::{Link, MAKING_ROOM_MAX};
use super::links::Links;
use super::publishing::Publishing;
use super::socket::{Cx, Refusal};
use super::subscribing::Pending;
use crate::home::keep_alive_of;
use crate::letters::to_home;
use crate::names::pattern_of;
use crate::packets::Frame;
use crate::port::Devices;
use crate::retry::{PATIENCE, Retry};

/// The pause between tries to put filters back grows by this. Each may cost a question to etcd.
const RESTORE_AFTER: Duration = Duration::from_secs(2);

pub struct Connection {
    phase: Phase,
    pub links: Links,
    publishing: Publishing,
    deliveries: Deliveries,
    pending: Option<Box<Pending>>,
    /// A `SUBSCRIBE` that waits for places. Only the device's acks and pings are acted on meanwhile, since acks may free them.
    unplaced: Option<Box<(Subscribe, Demand)>>,
    /// When it next tries to put back the filters that a topic has refused, and how often it has.
    restore_at: Time,
    restorations: u32,
    /// For what it asks of its home.
    retry: Retry,
    hold: Hold,
    /// Whether etcd seems to be away for all. A topic whose owner has died is then silent at any other broker too.
    is_etcd_away: bool,
    /// See [`Self::give_up`].
    reprieve: Option<Box<(Time, Refusal)>>,
    /// The right to publish its will, if that needs one, and whether that has been lost.
    warrant: Option<SmolStr>,
    is_will_revoked: bool,
    keep_alive: Duration,
    early: Option<Box<Early>>,
    /// See [`Self::disown`].
    is_disowned: bool,
    /// Whether its home has made it wait for an earlier connection. That takes seconds, however idle the cluster is.
    is_deferred: bool,
    /// Whether its moment to move is over.
    has_its_lane: bool,
    pub heard_at: Time,
    excused_at: Time,
}

enum Phase {
    /// It waits for its session.
    Applying(Box<Application>),
    /// It waits to hear what its session has at each of its topics, and is then sent this.
    Resuming(Box<Connack>),
    Open,
    /// Its socket is closed. What it has read is still passed on, since a device may publish and leave at once.
    Draining(Farewell),
    /// Its home is being told.
    Closing(Farewell),
    Over,
}

/// How a connection has ended.
#[derive(Clone, Copy)]
pub struct Farewell {
    pub wants_will: bool,
    expiry_seconds: Option<u32>,
}

/// Why a connection's socket is to be closed.
pub enum End {
    Goodbye(Farewell),
    Refused(Refusal),
    /// The same, and its topics will take nothing more from it.
    CutShort(Refusal),
    /// It has closed by itself.
    Lost,
}

impl From<Refusal> for End {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl Connection {
    pub fn new(
        Applicant { links, publishing, application }: Applicant,
        deliveries: Deliveries,
        now: Time,
    ) -> Self {
        let will = links.pass.as_ref().zip(application.terms.will.as_ref());
        Self {
            warrant: will.map(|(pass, will)| pass.warrant_for(&will.topic).into()),
            is_will_revoked: false,
            is_etcd_away: false,
            reprieve: None,
            keep_alive: Duration::from_secs(application.terms.keep_alive_seconds.into()),
            hold: Hold::new(keep_alive_of(&application.terms), now),
            early: None,
            is_disowned: false,
            is_deferred: false,
            has_its_lane: false,
            phase: Phase::Applying(Box::new(application)),
            links,
            publishing,
            deliveries,
            pending: None,
            unplaced: None,
            restore_at: now + RESTORE_AFTER,
            restorations: 0,
            retry: Retry::default(),
            heard_at: now,
            excused_at: now,
        }
    }

    pub fn has_connack(&self) -> bool {
        !matches!(self.phase, Phase::Applying(_) | Phase::Resuming(_))
    }

    /// Whether its keep-alive is so short that a second matters.
    pub fn is_hasty(&self) -> bool {
        (1..10).contains(&self.keep_alive.as_secs())
    }

    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over)
    }

    /// Whether the device must be left unread before this work.
    pub fn must_wait(&self, work: Work) -> bool {
        if self.is_before_ticket() {
            return self.publishing.is_full() || self.early.as_ref().is_some_and(|early| early.is_full());
        }
        if self.unplaced.is_some() {
            return self.is_unready_for(Work::Ack)
                || (work != Work::Ack && self.early.as_ref().is_some_and(|early| early.is_full()));
        }
        self.early.is_some() || self.is_unready_for(work)
    }

    fn is_before_ticket(&self) -> bool {
        matches!(&self.phase, Phase::Applying(application) if application.ticket.is_none())
    }

    fn is_unready_for(&self, work: Work) -> bool {
        !matches!(self.phase, Phase::Open)
            || self.pending.is_some()
            || self.links.socket.has_many_replies()
            || (work != Work::Ack && self.awaits_places())
            || (work == Work::Publish && self.reprieve.is_none() && self.publishing.is_full())
    }

    fn awaits_places(&self) -> bool {
        self.unplaced.is_some() || self.links.awaits_place(|| self.deliveries.links_at_level_2())
    }

    /// Acts on a `SUBSCRIBE`, unless it must wait for places.
    fn subscribe(&mut self, subscribe: Subscribe, demand: Demand, cx: &mut Cx) -> Result<(), Refusal> {
        if self.pending.is_some() || (self.links.awaits_places(&demand) && cx.lane.level() >= Level::TWO) {
            self.unplaced = Some(Box::new((subscribe, demand)));
        } else {
            self.pending = Some(Box::new(Pending::subscribe(subscribe, &mut self.links, cx)?));
        }
        Ok(())
    }

    /// The device is being left unread, so its pings may be stuck. Each side is told that the other is alive.
    pub fn excuse(&mut self, now: Time, driver: &mut dyn Devices) {
        if self.has_connack() && !self.keep_alive.is_zero() && now - self.excused_at >= self.keep_alive / 2 {
            self.excused_at = now;
            self.links.socket.send(Packet::Pingresp, driver);
        }
        self.heard_at = now;
    }

    fn act_on(&mut self, frame: &Frame, cx: &mut Cx) -> Result<(), End> {
        let packet = self.links.socket.version.decode(frame).map_err(Refusal::from)?;
        self.heard_at = cx.lane.now().time;
        if let Packet::Pingreq = packet {
            self.excused_at = self.heard_at;
        }
        let links = &mut self.links;
        match packet {
            Packet::Publish(_) if self.reprieve.is_some() => {}
            Packet::Publish(publish)
                if self.is_disowned && links.me.is_kept && publish.qos_pid != QosPid::Level0 => {}
            Packet::Subscribe(_) if self.is_disowned => {}
            Packet::Publish(publish) => self.publishing.on_publish(publish, links, cx)?,
            Packet::Pubrel(pubrel) => self.publishing.on_pubrel(pubrel.pid, links, cx)?,
            Packet::Puback(puback) => self.deliveries.on_puback(puback.pid, links, cx),
            Packet::Pubrec(pubrec) => self.deliveries.on_pubrec(&pubrec, links, cx),
            Packet::Pubcomp(pubcomp) => self.deliveries.on_pubcomp(pubcomp.pid, links),
            Packet::Subscribe(subscribe) => {
                let demand = links.demand_of(subscribe.topics.iter().map(|(text, _)| pattern_of(text)));
                self.subscribe(subscribe, demand, cx)?
            }
            Packet::Unsubscribe(unsubscribe) => {
                self.pending = Some(Box::new(Pending::unsubscribe(unsubscribe, links)))
            }
            Packet::Pingreq => _ = links.socket.send(Packet::Pingresp, cx.driver),
            Packet::Disconnect(Disconnect { reason_code, properties }) => {
                let expiry_seconds = properties.session_expiry_interval;
                if !links.me.is_kept && expiry_seconds > Some(0) {
                    return Err(Refusal::breach("a session without an expiry cannot be given one").into());
                }
                return Err(End::Goodbye(Farewell {
                    wants_will: reason_code != Code::NormalDisconnect,
                    expiry_seconds,
                }));
            }
            _ => return Err(Refusal::breach("a broker takes no such packet after the CONNECT").into()),
        }
        Ok(())
    }

    /// Its socket has closed.
    pub fn end(&mut self, end: &End) {
        self.links.socket.mute();
        if let (Some(early), End::Lost) = (&mut self.early, end) {
            early.is_closed = true;
            return;
        }
        self.unplaced = None;
        let has_goodbye = self.early.take().is_some_and(|early| early.cancels_will());
        // Even without a CONNACK it may have the session, and its will has then replaced an earlier one.
        let unclean = Farewell { wants_will: !(self.is_will_revoked || has_goodbye), expiry_seconds: None };
        self.phase = match (&self.phase, end) {
            (Phase::Applying(application), _) if application.ticket.is_none() => Phase::Over,
            (Phase::Closing(_) | Phase::Over, _) => return,
            (&Phase::Draining(farewell), _) => Phase::Closing(farewell),
            (_, &End::Goodbye(farewell)) => Phase::Draining(farewell),
            (_, End::CutShort(_)) => Phase::Closing(unclean),
            (_, End::Refused(_) | End::Lost) => Phase::Draining(unclean),
        };
        self.retry.end();
    }

    /// Call it a few times a second while its socket is open. Returns whether it has something to say.
    pub fn review(&mut self, keys: Option<&TokenKeys>, is_in_doubt: bool, cx: &mut Cx) -> Result<bool, End> {
        let now = cx.lane.now();
        if self.has_connack()
            && !self.keep_alive.is_zero()
            && now.time - self.heard_at > self.keep_alive * 3 / 2
        {
            return Err(
                Refusal::new(Code::KeepAliveTimeout, "the device has been silent for too long").into()
            );
        }
        if let Some((keys, pass)) = keys.zip(self.links.pass.as_mut())
            && let Err(error) = keys.recheck(pass, now.wall)
        {
            // The home judges the will too, but its broker may hear of a revocation later than this one.
            self.is_will_revoked = self
                .warrant
                .as_ref()
                .is_some_and(|warrant| keys.honour(warrant).is_err_and(|error| !error.may_pass()));
            cx.driver.report_bad_token(self.links.socket.client, Some(&pass.subject), error);
            return Err(Refusal::new(Code::NotAuthorized, error.to_string()).into());
        }
        if keys.is_some() && matches!(self.phase, Phase::Open) {
            self.links.begin_runs(cx);
        }
        if keys.is_some() && self.links.note_grants() {
            self.restore_at = now.time;
        }
        if self.restore_at <= now.time
            && !is_in_doubt
            && matches!((&self.phase, &self.pending), (Phase::Open, None))
        {
            self.retry_restoration(now.time);
        }
        if cx.lane.device_levels(&self.links.me.session.namespace) != self.links.me.levels {
            return Err(
                Refusal::new(Code::AdministrativeAction, "the namespace's mqtt_levels has changed").into()
            );
        }
        if self.deliveries.is_in_the_way(now.time) {
            let reason =
                "a large message is stuck on its way to this device, and memory is short; connect again";
            return Err(Refusal::new(Code::ServerBusy, reason).into());
        }
        if self.hold.has_lapsed(is_in_doubt, now.time) {
            let reason = "this broker is cut off from etcd and from the session; connect to another";
            return Err(End::CutShort(Refusal::new(Code::ServerBusy, reason)));
        }
        if self.has_connack() && self.hold.is_report_due(is_in_doubt, now.time) {
            cx.lane.post(to_home(cx.lane, &self.links.me.session, HomeAsk::Stay(self.links.me.edge)));
            let pause = self.links.all.iter().map(|link| link.run_waited(now.time)).max().unwrap_or_default();
            if is_in_doubt && self.hold.needs_voucher(pause, now.time) {
                for link in &self.links.all {
                    link.join(false, &self.links.me, cx.lane);
                }
            }
        }
        self.is_etcd_away = is_in_doubt && self.hold.is_vouched_for(now.time);
        for index in self.links.indexes() {
            if self.links[index].has_lost_run(cx.lane) {
                self.restart_run(index, cx);
            }
        }
        Ok(!self.is_at_rest(now.time))
    }

    fn retry_restoration(&mut self, now: Time) {
        self.restore_at = Time::NEVER;
        if self.links.all.iter().any(|link| !link.restorable().is_empty()) {
            self.restorations += 1;
            self.restore_at = now + RESTORE_AFTER * self.restorations;
            self.pending = Some(Box::new(Pending::Restoration));
            self.links.all.iter_mut().for_each(Link::restore_filters);
        }
    }

    /// Whether [`Self::speak`] has nothing to do until something happens.
    pub fn is_at_rest(&self, now: Time) -> bool {
        matches!(self.phase, Phase::Open)
            && self.early.is_none()
            && self.unplaced.is_none()
            && self.pending.is_none()
            && !self.deliveries.has_unsent()
            && self.links.all.iter().all(|link| link.is_at_rest(now))
    }

    /// What it needs [a place](super::admission) for.
    #[inline]
    pub fn need(&self) -> Option<Need> {
        match self.phase {
            Phase::Applying(_) if self.is_deferred => None,
            Phase::Resuming(_) if self.is_deferred => Some(Need::Topic),
            Phase::Applying(_) | Phase::Resuming(_) => Some(Need::Session),
            Phase::Open | Phase::Draining(_) => {
                self.links.all.iter().any(Link::needs_place).then_some(Need::Topic)
            }
            Phase::Closing(_) | Phase::Over => None,
        }
    }

    /// Sends all that is new or overdue, to its device, its home and its topics. While it `awaits_place`, it asks for nothing
    /// that needs one.
    pub fn speak(&mut self, awaits_place: bool, cx: &mut Cx) -> Result<(), End> {
        let may_join = !awaits_place && self.need().is_some();
        let was_connecting = !self.has_connack();
        let now = cx.lane.now().time;
        let mut waited = Duration::ZERO;
        match self.phase {
            Phase::Applying(_) => {
                if !awaits_place && self.retry.is_due(now) {
                    self.apply(cx);
                }
                waited = self.retry.waited(now);
            }
            Phase::Resuming(ref connack)
                if self.links.all.iter().all(Link::is_settled) && Pending::is_due(&self.links) =>
            {
                self.links.socket.send((**connack).clone(), cx.driver);
                self.links.all.iter_mut().for_each(Link::note_return);
                self.phase = Phase::Open;
                self.pending = None;
                self.heard_at = now;
            }
            Phase::Open => {
                if let Some((subscribe, demand)) = self.unplaced.take().map(|unplaced| *unplaced) {
                    self.subscribe(subscribe, demand, cx)?;
                }
                if let Some(pending) = self.pending.take_if(|_| Pending::is_due(&self.links))
                    && let Some(packet) = pending.into_packet()
                {
                    self.links.socket.send(packet, cx.driver);
                }
                // Some devices take no message of a filter before its SUBACK.
                if self.pending.is_none() {
                    self.deliveries.send(&mut self.links, cx);
                }
            }
            Phase::Draining(farewell) if self.links.all.iter().all(Link::is_drained) => {
                self.phase = Phase::Closing(farewell)
            }
            _ => {}
        }
        // A run may bring a release at once, and nothing may come before the CONNACK.
        if matches!(self.phase, Phase::Open) {
            self.links.begin_runs(cx);
        }
        self.catch_up(cx)?;
        // The place that it has had for its session does not serve for what it has sent ahead.
        let may_join = may_join && !(was_connecting && self.has_connack());
        if let Phase::Closing(Farewell { wants_will, expiry_seconds }) = self.phase {
            let Links { all, me, .. } = &self.links;
            if self.retry.is_due(now) {
                for link in all.iter().filter(|link| link.subscriber.is_some()) {
                    link.tell(GuestAsk::Leave, me, cx.lane);
                }
                let ask = HomeAsk::Close { edge: me.edge, wants_will, expiry_seconds };
                cx.lane.post(to_home(cx.lane, &me.session, ask));
            }
        } else if !(self.is_over() || (awaits_place && !self.has_connack())) {
            for index in self.links.indexes() {
                self.links[index].step_forward_if_due(now);
                if self.links[index].must_join() && (!may_join || self.links.is_still_listed(index)) {
                    continue;
                }
                self.has_its_lane = true;
                let link = &mut self.links.all[usize::from(index.0)];
                link.speak(&self.links.me, cx.lane);
                waited = waited.max(link.waited(now));
                if !(self.is_etcd_away && matches!(self.phase, Phase::Open)) {
                    waited = waited.max(link.run_waited(now));
                }
            }
        }
        if waited > PATIENCE {
            let reason = "a shard has not answered for 30 s, or a topic's backlog is full; connect again";
            self.give_up(Refusal::new(Code::ServerBusy, reason), now)?;
        }
        let is_stuck = || self.links.all.iter().any(Link::publishes_and_listens);
        match self.reprieve.take_if(|reprieve| reprieve.0 <= now || !is_stuck()) {
            Some(reprieve) => Err(End::CutShort(reprieve.1)),
            None => Ok(()),
        }
    }

    /// Ends a connection whose publishes are not taken. But the acks that would make room for them may be unread, behind
    /// more publishes than can be kept. It then has a reprieve, in which those are passed over. The device has no
    /// acknowledgement for them, and sends them again on its next connection.
    fn give_up(&mut self, refusal: Refusal, now: Time) -> Result<(), End> {
        if self.reprieve.is_none() {
            let is_unread = matches!(self.phase, Phase::Open) && self.publishing.is_full();
            if !(is_unread && self.links.all.iter().any(Link::publishes_and_listens)) {
                return Err(End::CutShort(refusal));
            }
            self.reprieve = Some(Box::new((now + MAKING_ROOM_MAX, refusal)));
        }
        Ok(())
    }

    fn apply(&self, cx: &mut Cx) {
        let (Phase::Applying(application), edge) = (&self.phase, self.links.me.edge) else { return };
        let ask = match application.ticket {
            Some((ticket, age)) => HomeAsk::Connect {
                edge,
                ticket,
                age_millis: age.as_millis() as u64,
                is_clean: application.is_clean,
                terms: application.terms.clone(),
                warrant: self.warrant.clone(),
            },
            None => HomeAsk::Knock(edge),
        };
        cx.lane.post(to_home(cx.lane, &self.links.me.session, ask));
    }
}
