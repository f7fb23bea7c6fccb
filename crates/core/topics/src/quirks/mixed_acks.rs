//! A plain ack of one message of a batch also names those of that delivery which the application has acked in
//! transactions, whether those are open, aborted or were refused.
//!
//! - Client: Go, in every release.
//! - Timers: none.
//! - Bug: `journal/bugs/gos-plain-ack-covers-an-aborted-one.md`.
//!
//! The acks of one delivery only grow. So a plain ack that covers all that a transaction's ack did may be of the same
//! delivery, and *spares* what that has named. It may have meant those messages, though, so they are sent again. Once any
//! of them is acked, no later delivery can be mistaken for that one.

use std::collections::BTreeMap;
use std::ops::Range;

use budget::{Account, Charge};

use crate::cursor::{Cursor, ack_set_bytes, all_but};
use crate::entries::Offset;

/// How many entries beyond its subscription's last ack an application is taken to have in hand.
pub const IN_HAND_MAX: u64 = 1000;
/// Beyond this, the newest batches are forgotten, and count as unwatched.
const BYTES_MAX: usize = 256 << 10;
/// How many of a batch's deliveries are remembered.
const DELIVERIES_MAX: usize = 64;
/// A delivery is forgotten once the plain acks of so many have come to nothing because of it.
const FRUITLESS_MAX: u8 = 4;

/// What a subscription keeps once such a client has acked in a transaction.
#[derive(Debug, Default)]
pub struct MixedAcks {
    batches: BTreeMap<Offset, Batch>,
    /// Any message of these entries may have been named without this owner's knowing.
    unwatched: Range<Offset>,
    /// Whether a consumer has been detached since the last one joined.
    has_detached: bool,
    bytes: usize,
    charge: Option<Charge>,
}

/// Each set has one bit for each of the batch's `messages`.
#[derive(Debug)]
struct Batch {
    messages: u32,
    /// Oldest first.
    deliveries: Vec<Delivery>,
    /// What the last ack covered, and whether the entry has been sent again since such acks began to grow.
    last: Vec<i64>,
    is_resent: bool,
    /// What has been sent again after being spared, and what has been spared since.
    resent: Vec<i64>,
    spared: Vec<i64>,
    /// Whether one of the acks that are growing has come to nothing.
    is_fruitless: bool,
}

/// A delivery of which some message has been acked in a transaction.
#[derive(Debug)]
struct Delivery {
    /// What the first such ack covered, and what all of them have.
    first: Vec<i64>,
    named: Vec<i64>,
    fruitless: u8,
}

/// What a plain ack of one entry comes to.
#[derive(Debug)]
pub struct Reading {
    /// One bit for each message that it does not ack.
    pub unacked: Vec<i64>,
    /// Whether the entry must be sent again, since no further ack of it need come.
    pub must_resend: bool,
}

fn combine(first: &[i64], second: &[i64], rule: impl Fn(i64, i64) -> i64) -> Vec<i64> {
    first.iter().zip(second).map(|(&first, &second)| rule(first, second)).collect()
}

fn union(first: &[i64], second: &[i64]) -> Vec<i64> {
    combine(first, second, |first, second| first | second)
}

fn without(first: &[i64], second: &[i64]) -> Vec<i64> {
    combine(first, second, |first, second| first & !second)
}

fn count(set: &[i64]) -> u32 {
    set.iter().map(|word| word.count_ones()).sum()
}

fn is_within(part: &[i64], whole: &[i64]) -> bool {
    count(&without(part, whole)) == 0
}

impl Batch {
    fn new(messages: u32) -> Self {
        let none = || vec![0; messages.div_ceil(64) as usize];
        Self {
            messages,
            deliveries: Vec::new(),
            last: none(),
            is_resent: false,
            resent: none(),
            spared: none(),
            is_fruitless: false,
        }
    }

    fn bytes(&self) -> usize {
        (4 + 2 * self.deliveries.len()) * ack_set_bytes(self.last.len())
    }

    /// Returns whether an ack covers more than the last one did.
    fn follow(&mut self, covered: &[i64]) -> bool {
        let has_grown = is_within(&self.last, covered) && self.last != covered;
        self.is_resent &= has_grown;
        self.is_fruitless &= has_grown;
        self.last = covered.into();
        has_grown
    }

    fn note_named(&mut self, covered: Vec<i64>) {
        let has_grown = self.follow(&covered);
        let continues = |it: &&mut Delivery| has_grown && it.fruitless == 0 && is_within(&it.first, &covered);
        if let Some(newest) = self.deliveries.last_mut().filter(continues) {
            newest.named = union(&newest.named, &covered);
            return;
        }
        if self.deliveries.len() == DELIVERIES_MAX {
            self.deliveries.remove(0);
        }
        self.deliveries.push(Delivery { first: covered.clone(), named: covered, fruitless: 0 });
    }

    /// Which of the messages that a plain ack has `covered` it is surely for.
    fn meant_by(&mut self, covered: &[i64], free: &[i64], is_unwatched: bool) -> Vec<i64> {
        let mut meant = covered.to_vec();
        if is_unwatched && !is_within(covered, &self.resent) {
            meant.fill(0);
        }
        let may_be_its = |it: &Delivery| it.fruitless < FRUITLESS_MAX && is_within(&it.first, covered);
        for delivery in self.deliveries.iter().filter(|delivery| may_be_its(delivery)) {
            meant = without(&meant, &delivery.named);
        }
        if count(&meant) == 0 && is_within(covered, free) && !std::mem::replace(&mut self.is_fruitless, true)
        {
            for delivery in self.deliveries.iter_mut().filter(|delivery| may_be_its(delivery)) {
                delivery.fruitless += 1;
            }
        }
        meant
    }

    fn note_resent(&mut self) {
        self.resent = union(&self.resent, &self.spared);
        self.spared.fill(0);
    }
}

impl MixedAcks {
    /// For a subscription that is loaded. Its consumers were cut off from the last owner.
    pub fn inherited() -> Self {
        Self { has_detached: true, ..Self::default() }
    }

    pub fn on_detach(&mut self) {
        self.has_detached = true;
    }

    /// A consumer joins. If it `may_be_returning`, its acks of the entries `in_hand` may have reached nobody.
    pub fn on_join(&mut self, may_be_returning: bool, in_hand: Range<Offset>) {
        if std::mem::take(&mut self.has_detached) && may_be_returning {
            self.unwatch(in_hand);
            for batch in self.batches.values_mut() {
                batch.resent.fill(0);
            }
        }
    }

    /// An ack in a transaction has named all of an entry but the `unacked` messages, whatever comes of that.
    pub fn on_named(&mut self, offset: Offset, messages: Option<u32>, unacked: &[i64], account: &Account) {
        match self.messages_at(offset).or(messages) {
            None => self.unwatch(offset..offset + 1),
            Some(0 | 1) => {}
            Some(messages) => {
                let batch = self.batch(offset, messages);
                let before = batch.bytes();
                batch.note_named(all_but(unacked, messages));
                self.bytes += batch.bytes() - before;
                self.fit(account);
            }
        }
    }

    /// Whether a plain ack of this entry must be [read](Self::read).
    pub fn doubts(&self, offset: Offset) -> bool {
        self.unwatched.contains(&offset) || self.batches.contains_key(&offset)
    }

    /// Whether a plain ack of this entry has been cut down. Only further deliveries can settle that.
    pub fn has_spared(&self, offset: Offset) -> bool {
        self.batches.get(&offset).is_some_and(|batch| count(&batch.spared) + count(&batch.resent) > 0)
    }

    pub fn messages_at(&self, offset: Offset) -> Option<u32> {
        self.batches.get(&offset).map(|batch| batch.messages)
    }

    /// Takes a plain ack of all of a batch but the `unacked` messages. Those that are `free` are neither acked nor `held`.
    pub fn read(
        &mut self,
        (offset, messages): (Offset, u32),
        unacked: &[i64],
        held: &[i64],
        free: &[i64],
        account: &Account,
    ) -> Reading {
        let is_unwatched = self.unwatched.contains(&offset);
        let (batch, covered) = (self.batch(offset, messages), all_but(unacked, messages));
        batch.follow(&covered);
        let mut acked = covered.clone();
        if count(&covered) > 1 {
            acked = without(&batch.meant_by(&covered, free, is_unwatched), held);
        }
        batch.spared = union(&batch.spared, &without(&covered, &acked));
        let left = without(free, &acked);
        let must_resend = !batch.is_resent && count(&left) > 0 && is_within(&left, &batch.spared);
        if must_resend {
            batch.is_resent = true;
            batch.note_resent();
        }
        self.fit(account);
        Reading { unacked: all_but(&acked, messages), must_resend }
    }

    /// The application has asked for an entry again, so what has been spared of it is sent again too.
    pub fn on_nack(&mut self, offset: Offset) {
        if let Some(batch) = self.batches.get_mut(&offset) {
            batch.note_resent();
        }
    }

    /// Forgets the entries that are acked.
    pub fn shrink(&mut self, cursor: &Cursor) {
        self.batches.retain(|&offset, _| !cursor.is_acked(offset));
        self.bytes = self.batches.values().map(Batch::bytes).sum();
        self.unwatched.start = self.unwatched.start.max(cursor.floor());
        if let Some(charge) = &mut self.charge {
            charge.set(self.bytes);
        }
    }

    /// Call it before a batch is added, so that none is forgotten for the sake of those that are acked.
    pub fn make_room(&mut self, offset: Offset, cursor: &Cursor) {
        if self.bytes > BYTES_MAX / 2 && !self.batches.contains_key(&offset) {
            self.shrink(cursor);
        }
    }

    fn batch(&mut self, offset: Offset, messages: u32) -> &mut Batch {
        self.batches.entry(offset).or_insert_with(|| {
            let batch = Batch::new(messages);
            self.bytes += batch.bytes();
            batch
        })
    }

    /// The oldest batch always stays, so that each is believed in its turn.
    fn fit(&mut self, account: &Account) {
        loop {
            self.charge.get_or_insert_with(|| account.charge(0)).set(self.bytes);
            if self.batches.len() <= 1 || !(self.bytes > BYTES_MAX || account.is_overdrawn()) {
                return;
            }
            let (offset, batch) = self.batches.pop_last().expect("it has several");
            self.bytes -= batch.bytes();
            self.unwatch(offset..offset + 1);
        }
    }

    fn unwatch(&mut self, more: Range<Offset>) {
        let Range { start, end } = self.unwatched;
        self.unwatched = if start < end { start.min(more.start)..end.max(more.end) } else { more };
    }
}
