//! Publishing a will that is due.
//!
//! It is the session's only message under an epoch of its own, so that its topic knows a repeat. The session takes no
//! connection until it is stored, and the device's next messages follow it.

use ledger::Time;
use probe::Bug;
use security::{Rights, TokenError};
use topics::devices::{Edge, EdgeNews, GuestAsk, Objection, Sender, Terms, TopicAsk, TopicNews};
use topics::stored::{Presence, SavedSession};

use super::{FAREWELL_PATIENCE, Visit, ends_session, limit_of};
use crate::entries::body_of;
use crate::letters::{to_edge, to_topic};
use crate::names::subject_of;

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

    pub(super) fn begin_will(&mut self) {
        let Some(saved @ SavedSession { birth, epoch, .. }) = &self.load() else { return };
        match self.check_warrant(saved) {
            Ok(()) => {}
            Err(error) if error.may_pass() || self.keys.is_some_and(|keys| keys().awaits_grants) => return,
            Err(error) => {
                return self.carry_out_will(*epoch, TopicNews::Refused(Objection::Unfit(error.to_string())));
            }
        }
        let name = self.name.name.clone();
        self.ask_for_will(saved, TopicAsk::Join { name, birth: *birth, epoch: *epoch, may_create: true });
    }

    fn check_warrant(&mut self, saved: &SavedSession) -> Result<(), TokenError> {
        let warrant = self.store.session(self.name).and_then(|session| session.warrant.as_ref());
        let Some((keys, will)) = self.keys.zip(saved.terms.will.as_ref()) else { return Ok(()) };
        let Some(warrant) = warrant else {
            // An earlier build has saved it, or the cluster had no credentials. Only a grant can show its right.
            return keys().check_producer(&subject_of(&self.name.name), Rights::default(), &will.topic);
        };
        let expires = keys().honour(warrant)?;
        // A connection ends with its token, and a will without a delay is part of that end.
        if limit_of(&saved.terms) > 0 && expires <= self.store.now().wall {
            Err(TokenError::Expired)
        } else {
            Ok(())
        }
    }

    fn ask_for_will(&mut self, saved: &SavedSession, ask: TopicAsk) {
        let Some(will) = &saved.terms.will else { return };
        let sender = Sender::Home(self.name.clone(), saved.epoch);
        let letter = to_topic(self.sharding.shard_of(&will.topic), &will.topic, sender, ask);
        if probe::planted(Bug::WillBeforeDecision) {
            self.store.post(letter);
        } else {
            self.store.post_when_durable(letter);
        }
    }

    pub(super) fn carry_out_will(&mut self, epoch: u64, news: TopicNews) {
        let Some(mut saved) = self.load().filter(|saved| saved.epoch == epoch) else { return };
        let (Presence::Mourned(away), Some(will)) = (saved.presence, &saved.terms.will) else { return };
        match news {
            TopicNews::Joined { guest, .. } => {
                let mut publication = will.publication.clone();
                publication.entry =
                    body_of(publication.entry).with_publish_time(self.store.now().wall.0).bytes;
                let ask = GuestAsk::Publish { settled: 0, first: 0, publications: vec![publication] };
                return self.ask_for_will(&saved, TopicAsk::As { guest, epoch, ask });
            }
            TopicNews::Stored(1..) => probe::reached("devices: a will is published"),
            TopicNews::Refused(objection) => {
                tracing::warn!(session = %self.name.name, topic = %will.topic, ?objection, "a will was refused");
            }
            _ => return,
        }
        saved.terms.will = None;
        self.save(SavedSession { presence: Presence::Away(away), ..saved });
        self.count_absence(false);
    }
}
