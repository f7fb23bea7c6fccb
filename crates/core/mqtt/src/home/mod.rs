//! A session's home: it decides which connection has the session, when its will is due, and when it ends.
//!
//! Every answer that promises something waits until the state ledger has all changes so far, so a deposed home gives
//! none.

mod agenda;
mod filters;
mod looks;
mod missing_copies;
mod places;
mod seniority;
mod slots;
mod wills;

use std::collections::BTreeMap;
use std::time::Duration;

use lane::{Lane, NoStore, Protocol};
use ledger::{Epoch, Incarnation, Level, ShardId, Time};
use records::{HOMES, Sharding, TopicName};
use smol_str::SmolStr;
use topics::devices::{Edge, EdgeNews, HomeAsk, Objection, Sender, SessionName, Terms, TopicAsk, TopicNews};
use topics::stored::{DeviceRecord, Presence, SavedSession};
use topics::{DeviceStore, Session};

use self::agenda::Agenda;
use self::seniority::{HomeClock, Standing, must_remember, standing_of};
use self::slots::slot_of;
pub use self::slots::{TOPICS_MAX, too_many_topics};
use crate::letters::{home_of, to_edge, to_topic};
use crate::port::KeySource;

/// A connection that is being replaced has this long to report its end. It may have read a goodbye, which cancels its will.
const FAREWELL_PATIENCE: Duration = Duration::from_secs(2);
/// For this long a connection waits until its session's wills are stored, so that as a rule they precede all that it does.
const WILL_PATIENCE: Duration = Duration::from_secs(1);
/// Stands for the keep-alive of a device that has none, once its edge has died.
const ASSUMED_KEEP_ALIVE: Duration = Duration::from_secs(60);
/// The time for which a device has been away is saved when it has grown by an eighth of its limit, and at least by this.
const AWAY_STEP_MIN: Duration = Duration::from_secs(10);

/// What a lane keeps for the homes in its shards, beside their sessions.
pub struct Homes {
    /// No topic of a device's is named like a feed, so this needs no news.
    sharding: Sharding,
    topics: Vec<(ShardId, TopicName)>,
    invitations: BTreeMap<Edge, Invitation>,
    clocks: BTreeMap<TopicName, HomeClock>,
    agendas: BTreeMap<TopicName, Agenda>,
    /// The next home to look over, and when.
    next: (usize, Time),
    /// The homes whose round of looks goes on at the next tick.
    unfinished: Vec<usize>,
}

struct Invitation {
    ticket: u64,
    /// That of the home's shard. Under another, the same connection may have come and gone.
    epoch: Option<Epoch>,
    since: Time,
    /// The same, by the home's clock.
    invited_at: u64,
    /// The connection that it has asked to make way, and since when.
    dismissed: Option<(Edge, Time)>,
}

/// One session, while it is being decided about.
struct Visit<'a, 'b> {
    store: &'a mut DeviceStore<'b>,
    sharding: &'a Sharding,
    name: &'a SessionName,
    keys: Option<&'a KeySource>,
    /// What the home's clock shows.
    clock: u64,
}

impl Homes {
    pub fn new(shards: u32) -> Self {
        let sharding = Sharding::new(shards);
        let topics =
            (0..HOMES).map(TopicName::of_home).map(|topic| (sharding.shard_of(&topic), topic)).collect();
        Self {
            sharding,
            topics,
            invitations: BTreeMap::new(),
            clocks: BTreeMap::new(),
            agendas: BTreeMap::new(),
            next: Default::default(),
            unfinished: Vec::new(),
        }
    }

    pub fn on_note(
        &mut self,
        name: &SessionName,
        ask: HomeAsk,
        keys: Option<&KeySource>,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        let topic = home_of(name);
        let shard = lane.shard_of(&topic);
        if let (HomeAsk::Knock(edge), Err(NoStore::NoTopic)) = (&ask, lane.device_store(shard, &topic))
            && let Err(refusal) = lane.create_home(&topic, out)
        {
            return lane.post(to_edge(*edge, EdgeNews::Refused(Objection::OverLimit(refusal.to_string()))));
        }
        if let Err(NoStore::NoTopic) = lane.device_store(shard, &topic) {
            // Its creation was lost with an earlier owner. If there is no room for it now, the sender asks again.
            _ = lane.create_home(&topic, out);
        }
        let (epoch, driver_time) = (lane.epoch_of(shard), lane.driver_time());
        let is_holder_dead =
            matches!(ask, HomeAsk::Connect { .. }) && is_holder_dead(name, (shard, &topic), lane);
        let Some(store) = &mut lane.device_store(shard, &topic).ok().filter(|store| !store.is_swamped())
        else {
            return;
        };
        self.agendas.entry(topic.clone()).or_default().add(name);
        let clock = self.clocks.entry(topic).or_default().read(epoch, store.saved_clock(), driver_time);
        let mut visit = Visit { store, sharding: &self.sharding, name, keys, clock };
        let invited =
            |edge| self.invitations.get(edge).filter(|known| known.epoch == epoch).map(|known| known.ticket);
        match ask {
            HomeAsk::Connect { edge, .. } if visit.of_connection(edge).is_some() => visit.welcome(edge),
            HomeAsk::Connect { edge, ticket, age_millis, is_clean, terms, warrant }
                if invited(&edge) == Some(ticket) =>
            {
                let last_called_at = visit.store.session(name).map_or(0, |session| session.called_at);
                let invitation = self.invitations.get_mut(&edge).expect("it has a ticket");
                match standing_of(age_millis, (invitation.invited_at, clock), last_called_at) {
                    Standing::Newest => {
                        let is_patient = visit.store.now().time - invitation.since < WILL_PATIENCE;
                        let called_at = last_called_at.max(clock - age_millis);
                        if visit.make_way((is_clean, &terms), is_holder_dead, &mut invitation.dismissed)
                            && visit.connect(edge, called_at, (is_clean, is_patient), terms, warrant)
                        {
                            self.invitations.remove(&edge);
                        } else {
                            store.post(to_edge(edge, EdgeNews::Staying));
                        }
                    }
                    Standing::Outdated => {
                        probe::reached("devices: an older connection is turned away");
                        self.invitations.remove(&edge);
                        store.post(to_edge(edge, EdgeNews::Refused(Objection::Superseded)));
                    }
                    Standing::Unknown => {
                        invitation.ticket = invitation.ticket.wrapping_add(1);
                        invitation.invited_at = clock;
                        store.post(to_edge(edge, EdgeNews::Invited(invitation.ticket)));
                    }
                }
            }
            HomeAsk::Stay(edge) => visit.stay(edge),
            HomeAsk::Copy(edge, topic, change) => visit.copy_change(edge, topic, change),
            HomeAsk::Retired(..) => {}
            HomeAsk::Knock(edge) | HomeAsk::Connect { edge, .. } => {
                let ticket = invited(&edge).unwrap_or_else(|| store.random());
                if invited(&edge).is_none() {
                    self.invitations.insert(
                        edge,
                        Invitation {
                            ticket,
                            epoch,
                            since: store.now().time,
                            invited_at: clock,
                            dismissed: None,
                        },
                    );
                }
                store.post(to_edge(edge, EdgeNews::Invited(ticket)));
            }
            HomeAsk::Use { edge, topic, guest } => {
                let slot = visit.admit(edge, topic.clone());
                visit.answer_use(edge, (&topic, guest), slot)
            }
            HomeAsk::UseInstead { edge, topic, guest, link, left } => {
                let slot = visit.admit_instead(edge, (topic.clone(), link), &left);
                visit.answer_use(edge, (&topic, guest), slot)
            }
            HomeAsk::Close { edge, wants_will, expiry_seconds } => {
                self.invitations.remove(&edge);
                visit.close(edge, wants_will, expiry_seconds);
                store.post_when_durable(to_edge(edge, EdgeNews::Closed));
            }
            HomeAsk::FromTopic(topic, missing_copies::FOR_A_COPY, news) => visit.copy_answer(topic, news),
            HomeAsk::FromTopic(topic, birth, TopicNews::Absent) => visit.note_forgotten(&topic, birth),
            HomeAsk::FromTopic(_, epoch, news) => visit.carry_out_will(epoch, news),
        }
    }
}

/// Whether the session's present connection is at a broker that has died.
fn is_holder_dead(name: &SessionName, (shard, home): (ShardId, &TopicName), lane: &mut Lane) -> bool {
    let presence =
        lane.device_store(shard, home).ok().and_then(|mut store| Some(store.session(name)?.saved().presence));
    matches!(presence, Some(Presence::Connected(Edge(edge, _))) if lane.is_known_dead(edge.broker))
}

fn is_over(saved: &SavedSession) -> bool {
    saved.presence == Presence::Ended && saved.leaving.is_empty()
}

/// For how long a session stays as it is, counted from when this owner missed its device. `None` is for ever.
fn patience_of(saved: &SavedSession, running: Option<&[Incarnation]>) -> Option<Duration> {
    match saved.presence {
        Presence::Connected(Edge(lane, _)) if running?.contains(&lane.broker) => None,
        Presence::Connected(_) => Some(keep_alive_of(&saved.terms) * 3 / 2),
        Presence::Away(away) => {
            let limit = Some(limit_of(&saved.terms)).filter(|&limit| limit < u32::MAX)?;
            Some(seconds(limit.saturating_sub(away)).min((seconds(limit) / 8).max(AWAY_STEP_MIN)))
        }
        Presence::Mourned(_) | Presence::Ended => Some(Duration::ZERO),
    }
}

pub fn keep_alive_of(terms: &Terms) -> Duration {
    match terms.keep_alive_seconds {
        0 => ASSUMED_KEEP_ALIVE,
        keep_alive => seconds(keep_alive.into()),
    }
}

/// After how many seconds without its device a session's will is due, or else its end.
fn limit_of(terms: &Terms) -> u32 {
    terms.will.as_ref().map_or(u32::MAX, |will| will.delay_seconds).min(terms.expiry_seconds)
}

/// Whether a connection with the `next` terms begins the session anew.
fn ends_session(earlier: &Terms, is_clean: bool, next: &Terms) -> bool {
    is_clean || earlier.expiry_seconds == 0 || earlier.levels != next.levels
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

/// Makes all of a session's guests belong to the past.
fn begin_anew(saved: &mut SavedSession, birth: u64) {
    saved.birth = birth;
    saved.epoch = birth;
    saved.leaving.append(&mut saved.topics);
    saved.leaving.sort_unstable();
    saved.leaving.dedup();
}

impl Visit<'_, '_> {
    fn load(&mut self) -> Option<SavedSession> {
        Some(self.store.session(self.name)?.saved().clone())
    }

    fn of_connection(&mut self, edge: Edge) -> Option<SavedSession> {
        self.load().filter(|saved| saved.presence == Presence::Connected(edge))
    }

    fn save(&mut self, saved: SavedSession) {
        let called_at = self.store.session(self.name).map_or(0, |session| session.called_at);
        let is_gone = is_over(&saved) && !must_remember(called_at, self.clock) && !self.has_due_wills();
        self.store.change(DeviceRecord::Session(self.name.clone(), (!is_gone).then(|| Box::new(saved))));
    }

    /// Saves it unless it has grown, and its namespace has no room for that. Only a new session that is to be kept must fit in the
    /// share. A known one grows whenever its will comes back, and one that is not kept is new at every connection.
    fn save_if_room(&mut self, saved: SavedSession) -> Result<(), Objection> {
        let before =
            self.store.session(self.name).map_or(0, |known| Session::cost_of(self.name, known.saved()));
        if let growth @ 1.. = Session::cost_of(self.name, &saved).saturating_sub(before) {
            let admitted = match before == 0 && saved.terms.expiry_seconds > 0 {
                true => self.store.admit(&self.name.namespace, growth),
                false => self.store.admit_return(&self.name.namespace, growth),
            };
            admitted.map_err(|refusal| Objection::OverLimit(refusal.to_string()))?;
        }
        self.save(saved);
        Ok(())
    }

    /// Returns false if the connection must ask again.
    fn connect(
        &mut self,
        edge: Edge,
        called_at: u64,
        (is_clean, is_patient): (bool, bool),
        terms: Terms,
        warrant: Option<SmolStr>,
    ) -> bool {
        let is_ending = self.load().is_some_and(|earlier| ends_session(&earlier.terms, is_clean, &terms));
        self.count_absence(is_ending);
        if self.awaits_wills(is_patient) {
            return false;
        }
        if !is_clean && missing_copies::ask_for_copies(self.name, self.store, self.sharding) {
            return false;
        }
        let earlier = self.load();
        let epoch = self.store.next_epoch();
        let mut saved = SavedSession {
            birth: epoch,
            epoch,
            presence: Presence::Connected(edge),
            terms,
            topics: Vec::new(),
            leaving: Vec::new(),
        };
        let presence = earlier.as_ref().map(|earlier| earlier.presence);
        if let Some(SavedSession { birth, presence, topics, leaving, .. }) = earlier {
            saved = SavedSession { birth, topics, leaving, ..saved };
            match presence {
                Presence::Mourned(_) => return false,
                Presence::Connected(_) | Presence::Away(_) if !is_ending => {}
                _ => begin_anew(&mut saved, epoch),
            }
        }
        let is_new = saved.birth == epoch;
        // A connection must hear from each topic in the list, and one that has never been used may have no owner.
        let will = saved.terms.will.as_ref().filter(|_| self.store.level() < Level::TWO);
        let will_topic = will.map(|will| will.topic.clone());
        let listed = will_topic.map(|topic| slot_of(&mut saved, topic)).transpose();
        if let Err(objection) = listed.and_then(|_| self.save_if_room(saved)) {
            self.store.post(to_edge(edge, EdgeNews::Refused(objection)));
            return true;
        }
        if is_new && self.store.level() >= Level::TWO {
            self.store.change(DeviceRecord::Began(self.name.clone(), self.store.history()));
        }
        self.store.change(DeviceRecord::Clock(self.clock));
        self.store.change(DeviceRecord::Called(self.name.clone(), called_at));
        if self.store.session(self.name).is_some_and(|session| session.warrant != warrant) {
            self.store.change(DeviceRecord::Warrant(self.name.clone(), warrant));
        }
        if let Some(Presence::Connected(replaced)) = presence {
            probe::reached("devices: a connection replaces another");
            self.store.post_when_durable(to_edge(replaced, EdgeNews::Refused(Objection::Superseded)));
        }
        self.welcome(edge);
        self.ask_to_forget();
        true
    }

    fn welcome(&mut self, edge: Edge) {
        let (history, level) = (self.store.history(), self.store.level());
        let Some(session) = self.store.session(self.name) else { return };
        let SavedSession { birth, epoch, ref topics, .. } = *session.saved();
        let filters_in = |topic| {
            session.filters.get(topic).filter(|copy| copy.has_had_any()).map(|copy| copy.filters.clone())
        };
        let topics = topics.iter().map(|topic| (topic.clone(), filters_in(topic))).collect();
        let is_in_doubt =
            birth < epoch && session.began.map_or(level >= Level::TWO, |began| began != history);
        let news = match is_in_doubt {
            true => EdgeNews::ConnectedInDoubt { birth, epoch, topics, history },
            false => EdgeNews::Connected { birth, epoch, topics },
        };
        self.store.post_when_durable(to_edge(edge, news));
    }

    fn stay(&mut self, edge: Edge) {
        let news = match self.store.session(self.name) {
            Some(session) if session.saved().presence == Presence::Connected(edge) => {
                session.missed_since = None;
                EdgeNews::Staying
            }
            _ => EdgeNews::Refused(Objection::Superseded),
        };
        self.store.post_when_durable(to_edge(edge, news));
    }

    fn close(&mut self, edge: Edge, wants_will: bool, expiry_seconds: Option<u32>) {
        let Some(mut saved) = self.of_connection(edge) else { return };
        saved.presence = Presence::Away(0);
        saved.terms.will.take_if(|_| !wants_will);
        saved.terms.expiry_seconds = expiry_seconds.unwrap_or(saved.terms.expiry_seconds);
        self.save(saved);
        self.count_absence(false);
    }

    fn on_timer(&mut self, running: Option<&[Incarnation]>) {
        let now = self.store.now().time;
        self.ask_to_forget();
        self.begin_will();
        let Some(session) = self.store.session(self.name) else { return };
        let missed_for = session.missed_since.map(|since| now - since);
        if patience_of(session.saved(), running).is_none_or(|patience| missed_for < Some(patience)) {
            return;
        }
        match session.saved().presence {
            Presence::Connected(edge) => {
                probe::reached("devices: a device has not returned from an edge that died");
                self.close(edge, true, None);
                self.store.post_when_durable(to_edge(edge, EdgeNews::Refused(Objection::Superseded)));
            }
            Presence::Away(_) => self.count_absence(false),
            Presence::Mourned(_) => {}
            Presence::Ended => {
                if !must_remember(session.called_at, self.clock)
                    && is_over(session.saved())
                    && !self.has_due_wills()
                {
                    self.store.change(DeviceRecord::Session(self.name.clone(), None));
                }
            }
        }
    }

    /// Does what the time without its device calls for. No clock but each owner's own counts that time.
    fn count_absence(&mut self, is_ending: bool) {
        let now = self.store.now().time;
        let Some(session) = self.store.session(self.name) else { return };
        let Presence::Away(before) = session.saved().presence else { return };
        let away = before.saturating_add((now - *session.missed_since.get_or_insert(now)).as_secs() as u32);
        let mut saved = session.saved().clone();
        if away < limit_of(&saved.terms) && !(is_ending && saved.terms.will.is_some()) {
            if away > before {
                self.save(SavedSession { presence: Presence::Away(away), ..saved });
            }
        } else if saved.terms.will.is_some() {
            self.mourn(away);
        } else {
            begin_anew(&mut saved, self.store.next_epoch());
            self.save(SavedSession { presence: Presence::Ended, ..saved });
            self.ask_to_forget();
        }
    }

    fn ask_to_forget(&mut self) {
        let Some(SavedSession { birth, leaving, .. }) = self.load() else { return };
        for topic in &leaving {
            // The topic would forget that it has stored that will.
            if self.has_due_will_for(topic) {
                continue;
            }
            let ask = TopicAsk::Forget { name: self.name.name.clone(), birth };
            let sender = Sender::Home(self.name.clone(), birth);
            self.store.post_when_durable(to_topic(self.sharding.shard_of(topic), topic, sender, ask));
        }
    }

    fn note_forgotten(&mut self, topic: &TopicName, birth: u64) {
        if let Some(mut saved) =
            self.load().filter(|saved| saved.birth == birth && saved.leaving.contains(topic))
        {
            saved.leaving.retain(|left| left != topic);
            self.save(saved);
        }
    }
}
