//! Looking over a home's sessions, for what time alone has made due.

use std::mem;
use std::time::Duration;

use lane::Lane;
use ledger::{Incarnation, Time};
use records::{HOMES, Sharding};
use topics::devices::SessionName;
use topics::stored::DeviceRecord;
use topics::{DeviceStore, Session};

use super::agenda::Agenda;
use super::missing_copies::{ask_for_copies, lacks_any_copy};
use super::seniority::must_remember;
use super::{Homes, Visit, is_over, patience_of};
use crate::port::KeySource;

/// Each home's sessions are looked over this often.
const ROUND: Duration = Duration::from_millis(500);
const INVITATION_LASTS: Duration = Duration::from_secs(10);

impl Homes {
    /// Goes on with the rounds that are unfinished, and looks over the homes whose turn has come.
    pub fn tick(&mut self, keys: Option<&KeySource>, lane: &mut Lane) {
        let now = lane.now().time;
        if now - self.next.1 > ROUND {
            self.next.1 = now;
        }
        let mut homes = mem::take(&mut self.unfinished);
        while self.next.1 <= now {
            if !homes.contains(&self.next.0) {
                homes.push(self.next.0);
            }
            self.next = ((self.next.0 + 1) % self.topics.len(), self.next.1 + ROUND / HOMES);
            if self.next.0 == 0 {
                self.invitations.retain(|_, invitation| now - invitation.since < INVITATION_LASTS);
            }
        }
        homes.retain(|&index| self.look_over_home(index, keys, lane));
        self.unfinished = homes;
    }

    /// Returns whether its round is unfinished.
    fn look_over_home(&mut self, index: usize, keys: Option<&KeySource>, lane: &mut Lane) -> bool {
        let (shard, topic) = &self.topics[index];
        if !lane.device_store(*shard, topic).is_ok_and(|store| !store.is_swamped()) {
            self.agendas.remove(topic);
            return false;
        }
        let running = lane.running_brokers();
        let (epoch, driver_time) = (lane.epoch_of(*shard), lane.driver_time());
        let store = &mut lane.device_store(*shard, topic).expect("it has just been found");
        let clock =
            self.clocks.entry(topic.clone()).or_default().read(epoch, store.saved_clock(), driver_time);
        let agenda = self.agendas.entry(topic.clone()).or_default();
        let due = agenda.take_next(store, epoch, running.as_deref());
        look_over((due, agenda), store, &self.sharding, running.as_deref(), keys, clock);
        agenda.is_within_round()
    }
}

/// Looks at the sessions with these `names`, and puts down those that need another look.
fn look_over(
    (names, agenda): (Vec<SessionName>, &mut Agenda),
    store: &mut DeviceStore,
    sharding: &Sharding,
    running: Option<&[Incarnation]>,
    keys: Option<&KeySource>,
    clock: u64,
) {
    let now = store.now().time;
    for name in names {
        let Some(session) = store.session(&name) else { continue };
        agenda.last_called_at = agenda.last_called_at.max(session.called_at);
        let lacks_copy = lacks_any_copy(session);
        let is_kept_in_mind = is_over(session.saved())
            && session.due_wills.is_empty()
            && must_remember(session.called_at, clock);
        let due_at = if is_kept_in_mind { None } else { due_at(session, running, now) };
        if due_at.is_some_and(|time| time <= now) {
            Visit { store, sharding, name: &name, keys, clock }.on_timer(running);
        }
        if lacks_copy && agenda.questions.next().is_some() {
            ask_for_copies(&name, store, sharding);
        }
        match due_at {
            _ if is_kept_in_mind || lacks_copy => agenda.add(&name),
            Some(time) => agenda.add_at(time, name),
            None => {}
        }
    }
    // This tells a successor that those connections are older than any which has waited for it.
    if agenda.last_called_at > 0 && must_remember(agenda.last_called_at, store.saved_clock()) {
        store.change(DeviceRecord::Clock(clock));
    }
}

/// When something is next due for a session, if ever. This begins or ends the count of its device's absence.
fn due_at(session: &mut Session, running: Option<&[Incarnation]>, now: Time) -> Option<Time> {
    let patience = patience_of(session.saved(), running);
    session.missed_since = patience.and(session.missed_since.or(Some(now)));
    let has_errands = !(session.saved().leaving.is_empty() && session.due_wills.is_empty());
    if has_errands { Some(now) } else { Some(session.missed_since? + patience?) }
}
