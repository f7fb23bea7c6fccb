//! The promises of transactions, checked against what the billing service is told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::Time;
use message::TransactionId;
use pulsar_wire::TransactionAction::{self as Ending, Abort, Commit};

use super::paper::{Paper, Scan};
use crate::check::{ensure, violated};
use crate::clock::Clock;
use crate::scenario::Scenario;

/// A message id. Those of one topic rise.
pub type Place = (i64, i64);

#[derive(Clone)]
pub struct Audit {
    pub is_winding_down: bool,
    /// The book that is read through a feed, whose ids are not those of the receipts.
    pub fed_book: Option<usize>,
    has_true_clocks: bool,
    keeps_everything: bool,
    memory: Duration,
    transactions: BTreeMap<TransactionId, Transaction>,
    /// The scans that have been sent.
    pub scans: Scan,
    /// Those before this one have had receipts.
    pub scans_stored: Scan,
    /// The scans that were acked in a transaction whose commit has been asked for.
    may_be_acked: BTreeSet<Scan>,
    /// The scans that a worker has acked plainly, and so need no invoice.
    set_aside: BTreeSet<Scan>,
    books: [Book; 2],
    readings: Vec<Reading>,
}

#[derive(Clone)]
struct Transaction {
    /// It cannot have begun earlier.
    asked_at: Time,
    timeout: Duration,
    wishes: Vec<Ending>,
    /// Its ending, and who has shown that.
    known: Option<(Ending, &'static str)>,
}

/// One topic of invoices.
#[derive(Clone, Default)]
struct Book {
    stored: BTreeMap<Place, Paper>,
    billed: BTreeMap<Scan, Place>,
    /// When each place was first heard of.
    heard_at: BTreeMap<Place, Time>,
    /// After a restore: all that the original ever stored, and the scans whose invoices retention may have taken.
    in_original: BTreeMap<Place, Paper>,
    excused: BTreeSet<Scan>,
}

/// What one subscription has been sent of a book, in order.
#[derive(Clone)]
struct Reading {
    book: usize,
    seen: BTreeSet<Place>,
    /// Whether it began before retention could take anything.
    is_whole: bool,
    awaits_last: bool,
}

#[derive(Debug)]
#[allow(dead_code, reason = "its fields are only ever printed")]
pub enum Lack {
    Invoice(Scan),
    LastOfBook(usize),
}

impl Audit {
    pub fn new(scenario: &Scenario) -> Self {
        let reading = |book| Reading { book, seen: BTreeSet::new(), is_whole: true, awaits_last: false };
        Self {
            is_winding_down: false,
            fed_book: None,
            has_true_clocks: scenario.has_true_clocks(),
            keeps_everything: scenario.retention.is_none(),
            memory: Duration::from_secs(scenario.tuning.topics.transaction_memory_seconds),
            transactions: BTreeMap::new(),
            scans: 0,
            scans_stored: 0,
            may_be_acked: BTreeSet::new(),
            set_aside: BTreeSet::new(),
            books: Default::default(),
            readings: vec![reading(0), reading(1)],
        }
    }

    /// The audit for a cluster that is restored from this one. It must have all that was told `before` its point's beat.
    pub fn after_restore(&self, [before, after]: [Self; 2]) -> Self {
        let mut audit =
            Self { is_winding_down: true, scans: before.scans_stored, readings: Vec::new(), ..before };
        audit.may_be_acked.clone_from(&self.may_be_acked);
        audit.set_aside.clone_from(&self.set_aside);
        for (&id, transaction) in &self.transactions {
            let known = audit.transactions.get(&id).and_then(|earlier| earlier.known);
            let wishes = [&transaction.wishes[..], &[Abort]].concat();
            audit.transactions.insert(id, Transaction { known, wishes, ..*transaction });
        }
        for (index, book) in audit.books.iter_mut().enumerate() {
            book.in_original = self.books[index].stored.clone();
            book.excused =
                after.books[index].billed.keys().copied().filter(|_| !self.keeps_everything).collect();
            let is_whole = self.keeps_everything;
            audit.readings.push(Reading { book: index, seen: BTreeSet::new(), is_whole, awaits_last: true });
        }
        audit
    }

    pub fn wished_commits(&self) -> Vec<TransactionId> {
        self.transactions
            .iter()
            .filter(|(_, it)| it.wishes.first() == Some(&Commit))
            .map(|(&id, _)| id)
            .collect()
    }

    pub fn read_again(&mut self, book: usize) {
        self.readings.push(Reading {
            book,
            seen: BTreeSet::new(),
            is_whole: self.keeps_everything,
            awaits_last: true,
        });
    }

    pub fn on_begun(&mut self, id: TransactionId, asked_at: Time, timeout: Duration) {
        let earlier =
            self.transactions.insert(id, Transaction { asked_at, timeout, wishes: Vec::new(), known: None });
        ensure!(earlier.is_none(), Transactions, "{id} is begun twice");
    }

    pub fn on_wish(&mut self, id: TransactionId, ending: Ending) {
        self.transactions.get_mut(&id).expect("it has begun").wishes.push(ending);
    }

    /// A worker asks for the commit of a transaction that has acked these.
    pub fn on_committing(&mut self, scans: impl Iterator<Item = Scan>) {
        self.may_be_acked.extend(scans);
    }

    /// A worker acks a scan outside any transaction.
    pub fn on_set_aside(&mut self, scan: Scan) {
        self.may_be_acked.insert(scan);
        self.set_aside.insert(scan);
    }

    /// A delivery of a batch leaves a scan out. Java takes that for acked, and its ack of the rest covers it.
    pub fn on_hidden(&self, scan: Scan) {
        ensure!(
            self.may_be_acked.contains(&scan),
            Transactions,
            "scan {scan} is unacked, and hidden from a worker"
        );
    }

    /// Somebody has learnt how a transaction has ended.
    pub fn learn(&mut self, id: TransactionId, ending: Ending, witness: &'static str, now: Time) {
        let transaction = self.transactions.get_mut(&id).expect("it has begun");
        let (known, first) = *transaction.known.get_or_insert((ending, witness));
        ensure!(
            known == ending,
            Transactions,
            "{id} ends in {known:?} by {first}, and in {ending:?} by {witness}"
        );
        let is_overdue = !self.has_true_clocks || now - transaction.asked_at >= transaction.timeout;
        ensure!(
            transaction.wishes.contains(&ending) || (ending == Abort && is_overdue),
            Transactions,
            "{id} ends in {ending:?} by {witness}, which nobody has asked for"
        );
    }

    /// Whatever wall clocks do, a coordinator keeps an ending for a sixth of its memory, by a clock that may run fast or leap.
    pub fn on_not_found(&self, id: TransactionId, now: Time, leaps: Duration) {
        let age = now - self.transactions[&id].asked_at;
        let held = Duration::from_millis(Clock::least_true_millis(self.memory.as_millis() as u64 / 6, true));
        let may_be_forgotten = if self.has_true_clocks { age >= self.memory } else { age + leaps >= held };
        ensure!(may_be_forgotten, Transactions, "{id} is not found after {age:?}");
    }

    pub fn on_stored(&mut self, book: usize, place: Place, paper: Paper, now: Time) {
        ensure!(place.0 >= 0, Transactions, "{paper:?} is acknowledged and dropped");
        let original = *self.books[book].in_original.get(&place).unwrap_or(&paper);
        ensure!(
            original == paper,
            Order,
            "{place:?} is {original:?} before a restore, and {paper:?} after it"
        );
        self.books[book].heard_at.entry(place).or_insert(now);
        let first = *self.books[book].stored.entry(place).or_insert(paper);
        ensure!(first == paper, Transactions, "{place:?} is given to {first:?} and to {paper:?}");
        if self.readings.iter().any(|reading| reading.book == book && reading.has_passed(place)) {
            self.on_passed(paper, now);
        }
    }

    pub fn on_read(&mut self, reading: usize, place: Place, paper: Paper, now: Time) {
        let Reading { book, seen, awaits_last, .. } = &mut self.readings[reading];
        let (book, from) = (*book, seen.last().copied().unwrap_or_default().min(place));
        seen.insert(place);
        *awaits_last &= paper != Paper::Last;
        self.on_stored(book, place, paper, now);
        if let Paper::Invoice(_, id) | Paper::Late(id) | Paper::Mixed(id) = paper {
            self.learn(id, Commit, "a delivery", now);
        }
        if let Paper::Invoice(scan, _) = paper {
            let first = *self.books[book].billed.entry(scan).or_insert(place);
            ensure!(first == place, Transactions, "scan {scan} is billed at {first:?} and at {place:?}");
        }
        let between = self.books[book].stored.range(from..place);
        let passed =
            between.filter(|(place, _)| self.readings[reading].has_passed(**place)).map(|(_, &paper)| paper);
        for paper in passed.collect::<Vec<_>>() {
            self.on_passed(paper, now);
        }
    }

    fn on_passed(&mut self, paper: Paper, now: Time) {
        match paper {
            Paper::Invoice(_, id) => self.learn(id, Abort, "a message that is passed over", now),
            Paper::Late(_) => {}
            Paper::Mislabelled(_) | Paper::Mixed(_) | Paper::Scan(_) | Paper::Last => {
                violated!(Transactions, "{paper:?} is acknowledged, and passed over")
            }
        }
    }

    /// The last invoice of a book that is known to have been committed, and that no open transaction can hold back.
    pub fn last_committed(&self, book: usize) -> Option<Place> {
        let has_committed = |id| matches!(self.transactions[id].known, Some((Commit, _)));
        let undecided = self.transactions.values().filter(|transaction| transaction.known.is_none());
        let free_until = undecided.map(|transaction| transaction.asked_at).min().unwrap_or(Time::NEVER);
        let Book { stored, heard_at, .. } = &self.books[book];
        let mut stored = stored.iter().rev().filter(|(place, _)| heard_at[place] < free_until);
        stored
            .find(|(_, paper)| matches!(paper, Paper::Invoice(_, id) if has_committed(id)))
            .map(|(&place, _)| place)
    }

    /// A book is said to end at `last`. When that was asked, it was known to reach `at_least`.
    pub fn on_last_id(&mut self, book: usize, last: Place, at_least: Option<Place>, now: Time) {
        ensure!(
            Some(last) >= at_least || !self.keeps_everything,
            Transactions,
            "the last id is {last:?}, although {at_least:?} had been committed"
        );
        if let Some(&Paper::Invoice(_, id)) = self.books[book].stored.get(&last) {
            self.learn(id, Commit, "the last id", now);
        }
    }

    pub fn unfinished(&self) -> Option<Lack> {
        let unbilled = (0..self.scans).filter(|scan| !self.set_aside.contains(scan)).rfind(|scan| {
            self.books.iter().any(|book| !book.billed.contains_key(scan) && !book.excused.contains(scan))
        });
        let unread = self.readings.iter().find(|reading| reading.awaits_last);
        unbilled.map(Lack::Invoice).or(unread.map(|reading| Lack::LastOfBook(reading.book)))
    }
}

impl Reading {
    fn has_passed(&self, place: Place) -> bool {
        !self.seen.contains(&place)
            && self.seen.last() > Some(&place)
            && (self.is_whole || self.seen.first() < Some(&place))
    }
}
