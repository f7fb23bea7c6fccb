//! A batch does not say which of its messages are a transaction's.
//!
//! - Client: Go. Shown in 0.21 and 0.22.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/go-hides-a-transaction-in-a-plain-batch.md`.
//!
//! The client labels a batch with a transaction only if the batch's first message is in one, and then leaves that label on
//! every later batch. So a batch without a label may hide a transaction's message, and one with a label may be plain.
//!
//! Before a transaction's first send to a topic, the client *announces* that topic and waits for the answer. From then on
//! the topic refuses that subject's batches of several messages, until an operator lifts the refusal. No time ends it,
//! since a client can keep a batch for as long as it likes. A batch of one message without a label is certainly plain.
//!
//! The client would resend a refused batch for ever, but fails all its pending sends at one kind of refused attach.

use std::collections::BTreeSet;

use budget::{Account, Charge};
use message::TransactionId;
use smol_str::SmolStr;

use super::client::Client;
use crate::api::transactions::Announcer;
use crate::stored::{Sighting, TransactionRecord};

/// What the application is told as its sends fail.
pub const AMBIGUOUS_BATCH: &str = "these sends have failed, because Go's client does not say which messages of a batch are a \
     transaction's, and it has used transactions on this topic; create the producer with DisableBatching, or with the \
     property unmixed-batches=true if it never sends in a transaction; once no Go program uses transactions here, \
     `ledgerline topics allow-batches` lifts this refusal";

/// A subject's place in the set, beside its text.
const SUBJECT_BYTES: usize = 64;

impl Client {
    pub fn hides_transactions(&self) -> bool {
        self.client_quirks.hides_transactions
    }
}

/// The subjects whose clients have announced a transaction to one topic.
#[derive(Debug, Default)]
pub struct Announcers {
    subjects: BTreeSet<SmolStr>,
    charge: Option<Charge>,
}

impl Announcers {
    /// Returns what must be saved, unless the subject is known.
    pub fn add(&mut self, subject: SmolStr) -> Option<TransactionRecord> {
        self.subjects.insert(subject.clone()).then(|| record_of(subject))
    }

    /// Whether a send of this client, with so many `messages`, may have one of a transaction that it does not name.
    pub fn may_hide_in(&self, client: &Client, messages: u32) -> bool {
        messages > 1 && client.hides_transactions() && self.subjects.contains(&client.subject)
    }

    pub fn subjects(&self) -> impl Iterator<Item = &SmolStr> {
        self.subjects.iter()
    }

    pub fn save(&self) -> impl Iterator<Item = TransactionRecord> {
        self.subjects.iter().cloned().map(record_of)
    }

    /// Charges the account for the set, whether or not there is room.
    pub fn charge(&mut self, account: impl FnOnce() -> Account) {
        let bytes = self.subjects.iter().map(|subject| SUBJECT_BYTES + subject.len()).sum();
        self.charge.get_or_insert_with(|| account().charge(0)).set(bytes);
    }
}

/// The record is that of level 1, so that the refusal survives a takeover in mid-upgrade too. Only its subject is read.
fn record_of(subject: SmolStr) -> TransactionRecord {
    let none = TransactionId { coordinator: 0, number: 0 };
    TransactionRecord::Announced(none, Some((Announcer { subject, request_id: 0 }, Sighting::None)))
}
