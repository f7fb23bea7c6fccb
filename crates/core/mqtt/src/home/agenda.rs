//! Which of a home's sessions need a look, and when.
//!
//! Most need none: their devices are connected to a broker that runs, or may stay away for ever. A session changes only by a
//! note or a look, and each of those puts it down for the next. All get a look whenever the home's owner or the brokers change.
//! A home may have tens of thousands, so a round of looks is spread over several turns.

use std::collections::BTreeSet;
use std::ops::Range;

use ledger::{Epoch, Incarnation, Time};
use topics::DeviceStore;
use topics::devices::SessionName;

use super::missing_copies::QUESTIONS_PER_LOOK;

/// So many sessions get their looks in one turn.
const LOOKS_PER_TURN: usize = 2_048;

#[derive(Default)]
pub struct Agenda {
    /// The epoch of the home's shard and the brokers that were running, when all sessions were last put down.
    made_under: Option<(Option<Epoch>, Option<Vec<Incarnation>>)>,
    looks: BTreeSet<(Time, SessionName)>,
    /// The sessions that the present round has yet to look at, and how many more of them may ask for their copies.
    round: std::vec::IntoIter<SessionName>,
    pub questions: Range<usize>,
    /// When the newest connection of any of its sessions was opened, by the home's clock.
    pub last_called_at: u64,
}

impl Agenda {
    /// The session gets the next look.
    pub fn add(&mut self, name: &SessionName) {
        self.add_at(Time::default(), name.clone());
    }

    pub fn add_at(&mut self, time: Time, name: SessionName) {
        self.looks.insert((time, name));
    }

    pub fn is_within_round(&self) -> bool {
        self.round.len() > 0
    }

    /// The sessions to look at in this turn. It begins a round, unless one is unfinished.
    pub fn take_next(
        &mut self,
        store: &mut DeviceStore,
        epoch: Option<Epoch>,
        running: Option<&[Incarnation]>,
    ) -> Vec<SessionName> {
        if !self.is_within_round() {
            self.round = self.take_due(store, epoch, running).into_iter();
            self.questions = 0..QUESTIONS_PER_LOOK;
        }
        let next = self.round.by_ref().take(LOOKS_PER_TURN).collect();
        if !self.is_within_round() {
            self.round = Default::default();
        }
        next
    }

    /// The sessions whose look is due, in the order of their names.
    fn take_due(
        &mut self,
        store: &mut DeviceStore,
        epoch: Option<Epoch>,
        running: Option<&[Incarnation]>,
    ) -> Vec<SessionName> {
        let present = Some((epoch, running.map(<[_]>::to_vec)));
        if self.made_under != present {
            *self = Self { made_under: present, ..Self::default() };
            return store.sessions().map(|(name, _)| name.clone()).collect();
        }
        let (now, mut due) = (store.now().time, Vec::new());
        while self.looks.first().is_some_and(|&(time, _)| time <= now) {
            due.extend(self.looks.pop_first().map(|(_, name)| name));
        }
        due.sort_unstable();
        due.dedup();
        due
    }
}
