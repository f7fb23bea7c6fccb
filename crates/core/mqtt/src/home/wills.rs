//! Publishing a will that is due.
//!
//! It is its guest's only message under an epoch of its own, so that its topic knows a repeat. The device's next messages to that
//! topic follow it. At level 1 the session takes no connection until then. At level 2 its wills wait in a queue and have a guest
//! of their own, so a device whose will cannot be stored is let in to read, and to publish elsewhere.

use ledger::{Level, Time};
use probe::Bug;
use records::TopicName;
use security::{Rights, TokenError};
use smol_str::SmolStr;
use topics::devices::{Edge, EdgeNews, GuestAsk, Objection, Sender, Terms, TopicAsk, TopicNews};
use topics::stored::{DeviceRecord, DueWill, Presence, SavedSession};

use super::{FAREWELL_PATIENCE, Visit, ends_session, limit_of, slot_of};
use crate::entries::body_of;
use crate::letters::{to_edge, to_topic};
use crate::names::{guest_for_wills, subject_of};

/// A session with so many wills that are due takes no connection until one is stored.
const DUE_WILLS_MAX: usize = 256;

impl Visit<'_, '_> {
    /// Ends the session's present connection, if the next would otherwise cancel a will that is due at that end. Returns
    /// whether the next may go on. The present one is asked first, since only it knows whether its device has said goodbye.
    pub(super) fn make_way(
        &mut self,
        (is_clean, next): (bool, &Terms),
        is_holder_dead: bool,
        dismissed: &mut Option<(Edge, Time)>,
    ) -> bool {
        let Some(SavedSession { presence: Presence::Connected(holder), terms, .. }) = self.load() else {
            return true;
        };
        let is_due = terms.will.is_some() && (limit_of(&terms) == 0 || ends_session(&terms, is_clean, next));
        if !is_due || probe::planted(Bug::TakeoverCancelsWill) {
            return true;
        }
        self.store.post_when_durable(to_edge(holder, EdgeNews::Refused(Objection::Superseded)));
        let now = self.store.now().time;
        dismissed.take_if(|(earlier, _)| *earlier != holder);
        let is_silent = is_holder_dead || now - dismissed.get_or_insert((holder, now)).1 >= FAREWELL_PATIENCE;
        if is_silent {
            probe::reached("devices: a connection that is replaced does not report its end");
            self.close(holder, true, None);
        }
        is_silent
    }

    /// The session's will has become due, after its device has been away for so many seconds.
    pub(super) fn mourn(&mut self, away: u32) {
        let (epoch, level) = (self.store.next_epoch(), self.store.level());
        let Some(session) = self.store.session(self.name) else { return };
        let saved = SavedSession { presence: Presence::Mourned(away), epoch, ..session.saved().clone() };
        match due_will_of(&saved, session.warrant.clone()).filter(|_| level >= Level::TWO) {
            Some(due) => {
                self.store.change(DeviceRecord::DueWill(self.name.clone(), Some(Box::new(due))));
                self.end_mourning(saved, away);
            }
            None => self.save(saved),
        }
        self.begin_will();
    }

    fn end_mourning(&mut self, mut saved: SavedSession, away: u32) {
        saved.terms.will = None;
        self.save(SavedSession { presence: Presence::Away(away), ..saved });
        self.count_absence(false);
    }

    /// Whether a connection must wait for the wills that are due. One that `is_patient` waits for any.
    pub(super) fn awaits_wills(&mut self, is_patient: bool) -> bool {
        let due = self.store.session(self.name).map_or(0, |session| session.due_wills.len());
        due >= if is_patient { 1 } else { DUE_WILLS_MAX }
    }

    pub(super) fn has_due_wills(&mut self) -> bool {
        self.awaits_wills(true)
    }

    pub(super) fn has_due_will_for(&mut self, topic: &TopicName) -> bool {
        let session = self.store.session(self.name);
        session.is_some_and(|session| session.due_wills.iter().any(|due| due.will.topic == *topic))
    }

    /// The will that is next, and the name of its guest.
    fn next_will(&mut self) -> Option<(DueWill, SmolStr)> {
        let session = self.store.session(self.name)?;
        match session.due_wills.front() {
            Some(due) => Some((due.clone(), guest_for_wills(&self.name.name))),
            None => Some((due_will_of(session.saved(), session.warrant.clone())?, self.name.name.clone())),
        }
    }

    pub(super) fn begin_will(&mut self) {
        let Some((due @ DueWill { birth, epoch, .. }, name)) = &self.next_will() else { return };
        match self.check_warrant(due) {
            Ok(()) => {
                let ask =
                    TopicAsk::Join { name: name.clone(), birth: *birth, epoch: *epoch, may_create: true };
                self.ask_for_will(due, ask);
            }
            Err(error) if error.may_pass() || self.keys.is_some_and(|keys| keys().awaits_grants) => {}
            Err(error) => {
                self.carry_out_will(*epoch, TopicNews::Refused(Objection::Unfit(error.to_string())))
            }
        }
    }

    fn check_warrant(&self, due: &DueWill) -> Result<(), TokenError> {
        let Some(keys) = self.keys else { return Ok(()) };
        let Some(warrant) = &due.warrant else {
            // An earlier build has saved it, or the cluster had no credentials. Only a grant can show its right.
            return keys().check_producer(&subject_of(&self.name.name), Rights::default(), &due.will.topic);
        };
        let expires = keys().honour(warrant)?;
        // A connection ends with its token, and a will without a delay is part of that end.
        if due.was_delayed && expires <= self.store.now().wall { Err(TokenError::Expired) } else { Ok(()) }
    }

    fn ask_for_will(&mut self, DueWill { epoch, will, .. }: &DueWill, ask: TopicAsk) {
        let sender = Sender::Home(self.name.clone(), *epoch);
        let letter = to_topic(self.sharding.shard_of(&will.topic), &will.topic, sender, ask);
        if probe::planted(Bug::WillBeforeDecision) {
            self.store.post(letter);
        } else {
            self.store.post_when_durable(letter);
        }
    }

    /// A will's guest is about to store it, and must be forgotten when the will's session has ended.
    fn list_topic_of(&mut self, DueWill { birth, will, .. }: &DueWill) {
        let Some(mut saved) = self.load() else { return };
        // A connection counts the places by the list that it was given, so only it adds to that.
        if saved.birth == *birth && matches!(saved.presence, Presence::Connected(_)) {
            return;
        }
        let before = saved.topics.len() + saved.leaving.len();
        let is_listed = saved.birth == *birth && slot_of(&mut saved, will.topic.clone()).is_ok();
        if !is_listed && !saved.leaving.contains(&will.topic) {
            saved.leaving.push(will.topic.clone());
        }
        if saved.topics.len() + saved.leaving.len() > before {
            self.save(saved);
        }
    }

    pub(super) fn carry_out_will(&mut self, epoch: u64, news: TopicNews) {
        let Some((due, guest)) = self.next_will().filter(|(due, _)| due.epoch == epoch) else { return };
        match news {
            TopicNews::Joined { guest, .. } => {
                self.list_topic_of(&due);
                let mut publication = due.will.publication.clone();
                publication.entry =
                    body_of(publication.entry).with_publish_time(self.store.now().latest().0).bytes;
                let ask = GuestAsk::Publish { settled: 0, first: 0, publications: vec![publication] };
                return self.ask_for_will(&due, TopicAsk::As { guest, epoch, ask });
            }
            TopicNews::Stored(1..) => probe::reached("devices: a will is published"),
            TopicNews::Refused(objection) => {
                tracing::warn!(session = %self.name.name, topic = %due.will.topic, ?objection, "a will was refused");
            }
            _ => return,
        }
        if guest != self.name.name {
            self.store.change(DeviceRecord::DueWill(self.name.clone(), None));
            self.begin_will();
            self.ask_to_forget();
        } else if let Some(saved @ SavedSession { presence: Presence::Mourned(away), .. }) = self.load() {
            self.end_mourning(saved, away);
        }
    }
}

/// The will of a session that is mourned.
fn due_will_of(saved: &SavedSession, warrant: Option<SmolStr>) -> Option<DueWill> {
    let will =
        saved.terms.will.as_deref().filter(|_| matches!(saved.presence, Presence::Mourned(_)))?.clone();
    Some(DueWill {
        birth: saved.birth,
        epoch: saved.epoch,
        will,
        warrant,
        was_delayed: limit_of(&saved.terms) > 0,
    })
}
