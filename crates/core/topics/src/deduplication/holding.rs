//! A producer takes a name, is let send under it, and leaves it again. A name has one producer at a time.

use probe::Bug;
use smol_str::SmolStr;

use super::Rule;
use super::fingerprint::HashKey;
use super::name::{NameId, Parting};
use super::names::{Names, STRAYS};
use super::naming::Naming;
use super::quirks::Resending;
use super::session::{Session, Stage};
use crate::api::{Address, ClientQuirks};
use crate::connections::Connections;
use crate::entries::Offset;

/// How many more fingerprints a name may gather by coming back to an overdrawn namespace again and again.
const FINGERPRINTS_OWED: u32 = 64;

impl Names {
    /// Gives a name that nobody holds to a producer. If the topic has no key yet, it takes `new_key`.
    pub fn hold(
        &mut self,
        (text, subject): (SmolStr, SmolStr),
        producer: Address,
        new_key: HashKey,
    ) -> NameId {
        self.key.get_or_insert(new_key);
        let id = self.find(&text, &subject).unwrap_or_else(|| self.add(text, subject));
        let is_overdrawn = self.is_overdrawn();
        self.edit(id, |name| {
            assert!(name.session.is_none(), "a name has one producer at a time");
            name.session = Some(Box::new(Session::new(producer)));
            name.set_away(None);
            name.is_asked_for = false;
            name.parting = Parting::Plain;
            name.twin_refused = None;
            if !is_overdrawn {
                name.history_owed = u32::MAX;
            }
        });
        // The key may be new although the name is not, and a successor must not count the old absence.
        self.note_change(id);
        self.settle();
        id
    }

    /// Lets the producer send. All that earlier producers sent must be confirmed. Returns the sequence number that
    /// it should count on from.
    pub fn welcome(
        &mut self,
        id: NameId,
        client_quirks: ClientQuirks,
        reconnections: u64,
        rule: Rule,
    ) -> i64 {
        let name = self.all.get_mut(&id).expect("a name in use is not forgotten");
        let client = Resending::of(client_quirks);
        let may_resend = match name.naming {
            Naming::Restamping => client.restamps,
            Naming::Chosen | Naming::Generated if reconnections > 0 => true,
            // Some clients do not count their reconnections, so that every attach looks like the first.
            Naming::Chosen | Naming::Generated => !client.counts_reconnections && !name.is_settled,
        };
        let may_resend = may_resend || probe::planted(Bug::NewProducerResends);
        let (session, last) =
            (name.session.as_mut().expect("its producer is attached"), name.numbers.last(rule));
        // A session that outlives a repeated attach goes on as it was.
        if session.stage == Stage::Attaching {
            session.stage = Stage::Sending;
            session.resends_from = may_resend.then_some(0);
            session.accepted = name.numbers;
            session.quirks.on_welcome(client_quirks);
            (name.is_unanswered, name.left_repeating) = (false, false);
            self.edit_count(id, |count| count.welcome());
        }
        last
    }

    /// The producer itself asks to be detached. [`Self::release`] must follow.
    pub fn note_close(&mut self, id: NameId, client_quirks: ClientQuirks) {
        let has_strays = self.find(STRAYS, "").is_some_and(|strays| !self.all[&strays].history.is_empty());
        self.edit(id, |name| {
            // A client also closes an attach that has timed out, and then tries again. That one has sent nothing.
            let Some(session) = name.session.as_mut().filter(|session| session.has_sent) else { return };
            // It will not resend what gets no receipt.
            session.repeats_numbers = false;
            if Resending::of(client_quirks).closes_for_good || probe::planted(Bug::EveryCloseIsFinal) {
                probe::reached("deduplication: a producer closes for good");
                name.parting = Parting::ClosedForGood;
                session.remove_receipted(Offset::MAX, &mut name.history);
            }
            name.is_settled = !has_strays && session.was_receipted_for_all(&name.history);
        });
    }

    /// The producer has gone. Its name will go too, unless some answer may yet depend on it.
    pub fn release(&mut self, id: NameId, rule: Rule, connections: &Connections) {
        let is_overdrawn = self.is_overdrawn();
        self.edit(id, |name| {
            let mut session = name.session.take().expect("its producer was attached");
            session.collect_pong(connections, &mut name.history);
            name.left_repeating |= session.repeats_numbers;
            name.history.shrink(0);
            // An overdraft must not lock out those that it found attached. But each return can leave fingerprints
            // behind, so what is owed never rises while the overdraft lasts.
            let owed = name.history.len() as u32 + name.unconfirmed + FINGERPRINTS_OWED;
            name.history_owed = if is_overdrawn { name.history_owed.min(owed) } else { 0 };
        });
        self.on_absent(id, rule);
        self.settle();
    }
}
