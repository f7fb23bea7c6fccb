//! One producer name of one topic.

use std::num::{NonZeroU8, NonZeroU32};
use std::time::Duration;

use message::{Body, Metadata};
use smol_str::SmolStr;

use super::Rule;
use super::history::{Entry, History};
use super::naming::Naming;
use super::numbers::{Numbers, Sequence};
use super::quirks::Count;
use super::session::Session;
use super::verdict::Stamp;
use crate::api::{Address, Counting, Rate};
use crate::prefetch::prefetch_boxed;
use crate::settings::STORED_BYTE;

/// What a name costs beside its text, its session and its history: itself, and its places in two indexes.
const OVERHEAD_BYTES: usize = 232;
const SESSION_BYTES: usize = 184;
/// The overhead also pays for storing this much of a name and its subject.
const SHORT_TEXT_BYTES: usize = 48;

/// Stands for a name within its topic. An owner never gives one out twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct NameId(pub(super) u64);

impl NameId {
    /// Ids count up from zero and never get this far, so they never run out.
    pub(super) const LIMIT: Self = Self(1 << 63);
}

/// How a name's last producer left this owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Parting {
    /// It has not left, or in neither of the other ways.
    Plain,
    /// It was closed by a client that is known never to resend after that.
    ClosedForGood,
    /// It may return, but left the name spent. A successor does not judge by its own view of the policies, which may
    /// lag, and so waits for the producers of all the names that it loads.
    Spent,
}

/// What Pulsar's rule makes of a send's sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NumberUse {
    Fresh,
    Used,
    /// It was [given back](Count::note_repeat), but returns with the message that has it already.
    PossibleZero,
}

/// A producer's name, as one subject uses it. Tokens of different subjects do not share a name even if they
/// spell it alike, so none can hold, renumber or flood another's.
#[derive(Debug)]
pub struct Name {
    pub text: SmolStr,
    /// The subject of its producers' tokens. It is empty in a cluster without authentication.
    pub(super) subject: SmolStr,
    pub(super) naming: Naming,
    /// The producer that is attached under it. Boxed, since most of the names that pile up have none.
    pub(super) session: Option<Box<Session>>,
    /// For how many milliseconds it has been absent at least, plus one. Housekeeping counts from when it first finds it so.
    pub(super) away_millis: Option<NonZeroU32>,
    /// Whether a producer has asked for it in vain since fingerprints last expired, and since it was last given out.
    pub(super) is_asked_for: bool,
    /// Whether the last expiry of fingerprints has spared its own, because its producer might yet resend them.
    pub(super) is_expiry_put_off: bool,
    /// Whether its producer has been sent away for an ambiguous batch, and has yet to be told to fail its sends.
    pub(super) must_fail_sends: bool,
    pub(super) parting: Parting,
    /// Whether the history is all of one producer, which then closed itself. Only a producer that says that it is
    /// reconnecting can then have anything to resend.
    pub(super) is_settled: bool,
    /// Whether the sends that are not confirmed yet get no receipts, because one of theirs would have come too late.
    pub(super) is_unanswered: bool,
    /// Whether a producer that repeats sequence IDs has been sent away, and may yet be sent receipts.
    pub(super) left_repeating: bool,
    /// No receipt has been sent for at least this many of its newest entries.
    pub(super) withheld: u16,
    /// If its producer was sent away for what may have been a twin, which of its entries has the same bytes,
    /// counting from the newest.
    pub(super) twin_refused: Option<NonZeroU8>,
    /// Whether another subject has a name with this text, so that an entry does not say whose it is.
    pub(super) has_namesake: bool,
    /// Its sends that are not confirmed yet. It is not forgotten before they are: a takeover could credit their
    /// numbers to a new producer of the same name, which has been told to count from zero.
    pub(super) unconfirmed: u32,
    /// The highest sequence numbers among its confirmed entries.
    pub(super) numbers: Numbers,
    /// The lower numbers that its producer may yet give to new messages.
    pub(super) count: Option<Box<Count>>,
    pub(super) history: History,
    /// While its history is shorter than this, its producer may return even to an overdrawn namespace.
    pub(super) history_owed: u32,
    /// Whether the state ledger has ever been told of it.
    pub(super) is_saved: bool,
    /// Whether it is on the list of names that the state ledger must be told about.
    pub(super) is_changed: bool,
}

impl Name {
    /// What its present producer has had stored lately.
    pub fn rate(&self) -> Rate {
        self.session.as_ref().map_or_else(Rate::default, |session| session.stored.rate)
    }

    pub(super) fn new(text: SmolStr, subject: SmolStr) -> Self {
        Self {
            naming: Naming::of(&text),
            text,
            subject,
            session: None,
            away_millis: None,
            is_asked_for: false,
            is_expiry_put_off: false,
            must_fail_sends: false,
            parting: Parting::Plain,
            is_settled: false,
            is_unanswered: false,
            left_repeating: false,
            withheld: 0,
            twin_refused: None,
            has_namesake: false,
            unconfirmed: 0,
            numbers: Numbers::default(),
            count: None,
            history: History::default(),
            history_owed: u32::MAX,
            is_saved: false,
            is_changed: false,
        }
    }

    /// Asks for what a send needs beside the name itself.
    #[inline]
    pub fn prefetch_parts(&self) {
        prefetch_boxed(&self.session);
        self.prefetch_saved();
    }

    /// Asks for those of its parts that a commit reads.
    #[inline]
    pub(super) fn prefetch_saved(&self) {
        prefetch_boxed(&self.count);
        self.history.prefetch_newest();
    }

    /// The producer that is attached under it.
    pub fn producer(&self) -> Option<Address> {
        self.session.as_ref().map(|session| session.producer)
    }

    /// The session of the producer that is attached under it.
    pub(super) fn attached(&mut self) -> &mut Session {
        self.session.as_mut().expect("its producer is attached")
    }

    /// How many of its producer's sends have no receipt that it is known to have read.
    #[inline]
    pub(super) fn unread(&self) -> u64 {
        self.session.as_ref().map_or(0, |session| session.receipts.unread()) + u64::from(self.unconfirmed)
    }

    /// Counts a send that is to be stored.
    #[inline]
    pub(super) fn accept(&mut self, stamp: Stamp) {
        self.unconfirmed += 1;
        self.withheld = 0;
        self.is_settled = false;
        let session = self.attached();
        session.has_sent = true;
        if let Some(sequence) = stamp.sequence {
            session.accepted.advance(sequence);
        }
    }

    /// Applies Pulsar's rule, but spares the numbers that the client has given out of order by itself.
    pub(super) fn weigh_number(&self, stamp: Stamp, metadata: &Metadata, body: &Body) -> NumberUse {
        let (Some(sequence), Some(session)) = (stamp.sequence, &self.session) else {
            return NumberUse::Fresh;
        };
        match self.count() {
            Some(count) if count.repeats_possible_zero(metadata, body) => NumberUse::PossibleZero,
            _ if !session.accepted.covers(sequence) => NumberUse::Fresh,
            Some(count) if count.excuses(metadata, body) => NumberUse::Fresh,
            _ => NumberUse::Used,
        }
    }

    /// Whether its producer has lately repeated its attach, so that older sends may be on their way.
    pub fn has_stragglers(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.quirks.has_stragglers())
    }

    /// Whether a producer may take it however short memory is.
    pub fn is_owed_a_return(&self) -> bool {
        self.session.is_none() && self.history.len() < self.history_owed as usize
    }

    /// For how long it has been absent at least.
    pub(super) fn away(&self) -> Option<Duration> {
        self.away_millis.map(|millis| Duration::from_millis((millis.get() - 1).into()))
    }

    pub(super) fn set_away(&mut self, away: Option<Duration>) {
        self.away_millis =
            away.map(|away| NonZeroU32::MIN.saturating_add(away.as_millis().try_into().unwrap_or(u32::MAX)));
    }

    /// Its count, unless its producer's client needs none. One that is left over tells the state ledger so.
    pub(super) fn count(&self) -> Option<&Count> {
        self.count.as_deref().filter(|count| count.counting() != Counting::Rising)
    }

    /// The kind of name by which its sends' fingerprints are taken.
    pub(super) fn fingerprinting(&self) -> Naming {
        if self.count().is_some_and(Count::is_restamping) { Naming::Restamping } else { self.naming }
    }

    /// Completes the `declared` place of one of its own entries, if Pulsar's rule needs more than its client declares.
    pub(super) fn complete(&self, declared: Sequence, metadata: &Metadata, body: &Body) -> Sequence {
        if self.count().is_some_and(Count::leaves_highest_undeclared) {
            declared.with_batched(metadata, body)
        } else {
            declared
        }
    }

    /// Takes back the number that its client has given [in place of a 0](Count::note_repeat).
    pub(super) fn forget_zero(&mut self) {
        if let Some(end) = self.count.as_mut().and_then(|count| count.take_end_without_zero()) {
            self.numbers.complete_end = self.numbers.complete_end.min(end);
        }
    }

    /// Whether it has no producer, and all that was sent under it is confirmed.
    pub(super) fn is_absent(&self) -> bool {
        self.session.is_none() && self.unconfirmed == 0
    }

    /// Whether no answer would be wrong without it. An unfinished chunked message counts, because a namesake must not
    /// take its number.
    pub(super) fn is_spent(&self, rule: Rule) -> bool {
        let Numbers { complete_end, begun_end } = self.numbers;
        let needs_numbers = begun_end > if rule == Rule::BytesOrNumber { 0 } else { complete_end };
        self.is_absent() && self.history.is_empty() && !needs_numbers
    }

    /// What it is charged to its namespace's budget.
    pub(super) fn bytes(&self) -> usize {
        // The text of a long name counts as other stored bytes do, or names alone could make a huge snapshot.
        let text = self.text.len() + self.subject.len();
        OVERHEAD_BYTES
            + text
            + text.saturating_sub(SHORT_TEXT_BYTES) * (STORED_BYTE - 1)
            + self.changing_bytes()
    }

    /// The part of that which can change.
    pub(super) fn changing_bytes(&self) -> usize {
        self.session.as_deref().map_or(0, |session| {
            SESSION_BYTES + session.quirks.bytes() + session.unmatched.as_ref().map_or(0, |it| it.bytes())
        }) + self.count.as_deref().map_or(0, Count::bytes)
            + self.history.len() * size_of::<Entry>()
    }
}

const _: () = assert!(size_of::<Name>() + 64 <= OVERHEAD_BYTES, "a name is charged what it takes");
const _: () = assert!(size_of::<Session>() <= SESSION_BYTES, "a session is charged what it takes");
