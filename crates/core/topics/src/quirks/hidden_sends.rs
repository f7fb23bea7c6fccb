//! A batch names only the transaction of its first message, so a transaction's message can pass for a plain one.
//!
//! - Client: Go, in every release.
//! - Timers: [`WAIT`], [`WAIT_AFTER_TAKEOVER`], [`WAIT_FOR_ABSENTEES`] and [`ANNOUNCEMENT_LINGERS`].
//! - Bug: `journal/bugs/go-hides-a-transaction-in-a-plain-batch.md`.
//!
//! Before a transaction's first send to a topic, the client *announces* that topic. A later batch of the same
//! subject's waits until a send has named the transaction. If none does, the batch may have the message, and must fail.
//! The client would resend a refused batch for ever, but fails all its pending sends at one kind of refused attach.

use std::collections::BTreeMap;
use std::time::Duration;

use budget::{Budget, Charge};
use ledger::Time;
use message::TransactionId;
use records::COORDINATORS;
use smol_str::SmolStr;

use super::client::Client;
use crate::api::ClientId;
use crate::api::transactions::{Announcer, Ending};
use crate::stored::{Sighting, TransactionRecord};

/// A client that lives sends the message as soon as its announcement is answered.
const WAIT: Duration = Duration::from_secs(3);
/// Its producer must first find the new owner.
const WAIT_AFTER_TAKEOVER: Duration = Duration::from_secs(15);
/// With the default keep-alive it stays at a silent broker for a minute.
const WAIT_FOR_ABSENTEES: Duration = Duration::from_secs(75);
/// An announcement outlives an abort by more than the client's longest backoff.
pub const ANNOUNCEMENT_LINGERS: Duration = Duration::from_secs(90);
const ANNOUNCEMENT_BYTES: usize = 512;

impl Client {
    pub fn hides_transactions(&self) -> bool {
        self.habits.hides_transactions
    }
}

/// The transactions that such clients have announced to one topic.
#[derive(Debug, Default)]
pub struct Announcements(BTreeMap<TransactionId, Announcement>);

#[derive(Debug)]
struct Announcement {
    by: Announcer,
    sighting: Sighting,
    since: Time,
    overdue_at: Time,
    /// By the producers' names.
    producers: BTreeMap<SmolStr, Standing>,
    charge: Option<Charge>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// It has sent in the transaction, and may send more.
    Sender,
    /// A batch of it may have the message.
    Suspect,
    /// It has been told on this connection to fail its sends.
    Told(ClientId),
    /// It does not have the message, or no longer.
    Cleared,
}

/// A batch of several messages.
pub struct SuspectBatch<'a> {
    pub client: &'a Client,
    pub producer: &'a SmolStr,
    /// The id of the request that created that, unless it is zero.
    pub first_request: u64,
    pub label: Option<TransactionId>,
    pub arrived: Time,
    /// Whether some of the topic's clients have yet to come back, perhaps with the send.
    pub has_absentees: bool,
}

/// What becomes of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BatchFate {
    Pass,
    Wait,
    /// Its producer must be evicted.
    Fail,
}

impl Announcement {
    fn is_by(&self, client: &Client) -> bool {
        self.by.subject == client.subject && client.hides_transactions()
    }

    fn may_be_in(&self, batch: &SuspectBatch) -> bool {
        let is_possible = match self.sighting {
            Sighting::None => true,
            // A producer that has labelled one batch labels all later ones, if perhaps with another transaction.
            Sighting::InBatch => batch.label.is_some(),
            Sighting::Alone => false,
        };
        // A client numbers its requests from one counter, and first calls each coordinator if it has transactions.
        let may_be_announcer =
            batch.first_request == 0 || (COORDINATORS..=self.by.request_id).contains(&batch.first_request);
        let standing = self.producers.get(batch.producer);
        (standing.is_some() || (is_possible && may_be_announcer))
            && self.since <= batch.arrived
            && self.is_by(batch.client)
            && standing != Some(&Standing::Cleared)
    }

    fn begin(&mut self, now: Time, wait: Duration, budget: &mut Budget) {
        self.since = now;
        self.overdue_at = now + wait;
        self.charge = Some(budget.account(self.by.subject.as_str()).charge(ANNOUNCEMENT_BYTES));
    }

    fn record(&self, id: TransactionId) -> TransactionRecord {
        TransactionRecord::Announced(id, Some((self.by.clone(), self.sighting)))
    }
}

impl Announcements {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn transactions(&self) -> impl Iterator<Item = TransactionId> {
        self.0.keys().copied()
    }

    /// Returns what must be saved, unless this is a repeat.
    pub fn add(
        &mut self,
        id: TransactionId,
        by: Announcer,
        now: Time,
        budget: &mut Budget,
    ) -> Option<TransactionRecord> {
        if self.0.contains_key(&id) {
            return None;
        }
        self.load(id, by, Sighting::None);
        let announcement = self.0.get_mut(&id)?;
        announcement.begin(now, WAIT, budget);
        Some(announcement.record(id))
    }

    /// A send has named the transaction. Returns what must be saved, if that is news.
    pub fn sight(
        &mut self,
        id: TransactionId,
        producer: &SmolStr,
        client: &Client,
        sighting: Sighting,
    ) -> Option<TransactionRecord> {
        let announcement = self.0.get_mut(&id)?;
        if announcement.by.subject != client.subject {
            return None;
        }
        announcement.producers.insert(producer.clone(), Standing::Sender);
        if announcement.sighting >= sighting {
            return None;
        }
        announcement.sighting = sighting;
        announcement.producers.retain(|_, standing| matches!(standing, Standing::Cleared | Standing::Sender));
        Some(announcement.record(id))
    }

    pub fn judge(&mut self, batch: &SuspectBatch, now: Time) -> BatchFate {
        let mut fate = BatchFate::Pass;
        for (&id, announcement) in &mut self.0 {
            if batch.label == Some(id) || !announcement.may_be_in(batch) {
                continue;
            }
            fate = fate.max(BatchFate::Wait);
            if now >= announcement.overdue_at
                && !(batch.has_absentees && now < announcement.since + WAIT_FOR_ABSENTEES)
            {
                announcement.producers.insert(batch.producer.clone(), Standing::Suspect);
                fate = BatchFate::Fail;
            }
        }
        fate
    }

    /// A producer that has only just been created has no message of an earlier announcement.
    pub fn on_first_attach(&mut self, producer: &SmolStr, client: &Client) {
        for announcement in self.0.values_mut() {
            if announcement.sighting != Sighting::Alone && announcement.is_by(client) {
                announcement.producers.insert(producer.clone(), Standing::Cleared);
            }
        }
    }

    /// Whether a producer that attaches again must be told to fail its sends.
    pub fn must_fail_sends(&mut self, producer: &str, connection: ClientId, request_id: u64) -> bool {
        let mut must_fail = false;
        for announcement in self.0.values_mut() {
            let Some(standing) =
                announcement.producers.get_mut(producer).filter(|it| **it != Standing::Sender)
            else {
                continue;
            };
            // A client numbers all its requests from one counter.
            let is_another_client = request_id < announcement.by.request_id;
            if is_another_client || [Standing::Cleared, Standing::Told(connection)].contains(standing) {
                *standing = Standing::Cleared;
            } else {
                *standing = Standing::Told(connection);
                must_fail = true;
            }
        }
        must_fail
    }

    /// A client commits only when all its sends have receipts, but an abort may leave one under way.
    pub fn end(&mut self, id: TransactionId, ending: Ending) {
        if ending == Ending::Commit || self.0.get(&id).is_some_and(|it| it.sighting == Sighting::Alone) {
            self.remove(id);
        }
    }

    pub fn has(&self, id: TransactionId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn remove(&mut self, id: TransactionId) {
        self.0.remove(&id);
    }

    pub fn save(&self) -> impl Iterator<Item = TransactionRecord> {
        self.0.iter().map(|(&id, announcement)| announcement.record(id))
    }

    pub fn load(&mut self, id: TransactionId, by: Announcer, sighting: Sighting) {
        let (since, overdue_at, producers) = (Time::NEVER, Time::NEVER, BTreeMap::new());
        self.0.insert(id, Announcement { by, sighting, since, overdue_at, producers, charge: None });
    }

    /// Goes on with what has been loaded. A transaction's entry can be confirmed before its sighting is saved.
    pub fn take_over(
        &mut self,
        senders: impl Iterator<Item = TransactionId>,
        now: Time,
        budget: &mut Budget,
    ) {
        for id in senders {
            if let Some(announcement) = self.0.get_mut(&id).filter(|it| it.sighting == Sighting::None) {
                announcement.sighting = Sighting::InBatch;
            }
        }
        for announcement in self.0.values_mut() {
            announcement.begin(now, WAIT_AFTER_TAKEOVER, budget);
        }
    }
}
