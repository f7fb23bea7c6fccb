//! The acks that open transactions *hold*. Each takes effect if its transaction commits.
//!
//! No message is held twice, and none that is acked can be held. So of two workers that have been sent the same message,
//! only one can commit what it has made of it.

use std::collections::BTreeMap;

use budget::Charge;
use message::TransactionId;
use smallvec::SmallVec;

use crate::cursor::{Cursor, ack_set_bytes, all_but};
use crate::entries::Offset;
use crate::stored::SavedHold as Hold;

/// What a hold costs, beside its bits.
const HOLD_BYTES: usize = 256;

#[derive(Debug, Default)]
pub struct Holds {
    entries: BTreeMap<Offset, SmallVec<[(TransactionId, Hold); 1]>>,
    by_transaction: BTreeMap<TransactionId, SmallVec<[Offset; 2]>>,
    /// The transaction that holds every entry before an offset. No other can have a hold there.
    cumulative: Option<(TransactionId, Offset)>,
    bytes: usize,
    /// What its namespace pays. It has none while the state ledger is being loaded.
    pub charge: Option<Charge>,
}

/// Why an ack cannot be held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    Acked,
    HeldBy(TransactionId),
}

/// The messages of its entry that a hold leaves unacked when it commits.
pub fn left_by(hold: &Hold) -> Vec<i64> {
    if hold.taken.is_empty() { Vec::new() } else { all_but(&hold.taken, hold.messages) }
}

fn overlap(first: &[i64], second: &[i64]) -> bool {
    first.iter().zip(second).any(|(first, second)| first & second != 0)
}

impl Holds {
    pub const NONE: &Self = &Self {
        entries: BTreeMap::new(),
        by_transaction: BTreeMap::new(),
        cumulative: None,
        bytes: 0,
        charge: None,
    };

    pub fn is_empty(&self) -> bool {
        self.by_transaction.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn transactions(&self) -> impl Iterator<Item = TransactionId> {
        self.by_transaction.keys().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(TransactionId, Hold)> {
        self.entries.values().flatten()
    }

    fn at(&self, offset: Offset) -> &[(TransactionId, Hold)] {
        self.entries.get(&offset).map_or(&[], |holds| holds)
    }

    /// Whether a transaction may have this hold. A cumulative one may cover what is acked, or is held by the same
    /// transaction, provided that it adds something.
    pub fn check(&self, id: TransactionId, hold: &Hold, cursor: &Cursor) -> Result<(), Conflict> {
        if cursor.is_acked(hold.offset) {
            return Err(Conflict::Acked);
        } else if let Some((holder, _)) = self.cumulative.filter(|&(_, end)| hold.offset < end) {
            return Err(Conflict::HeldBy(holder));
        }
        let meets = |other: &Hold| {
            hold.taken.is_empty() || other.taken.is_empty() || overlap(&hold.taken, &other.taken)
        };
        let rivals = self.at(hold.offset).iter().filter(|(_, other)| meets(other));
        if let Some(holder) =
            rivals.map(|&(holder, _)| holder).find(|&holder| !hold.is_cumulative || holder != id)
        {
            return Err(Conflict::HeldBy(holder));
        }
        if !hold.is_cumulative {
            let has_acked = |unacked: &Vec<i64>| {
                hold.taken.is_empty() || overlap(&hold.taken, &all_but(unacked, hold.messages))
            };
            return if cursor.ack_set(hold.offset).is_some_and(has_acked) {
                Err(Conflict::Acked)
            } else {
                Ok(())
            };
        }
        let from = self.cumulative.filter(|&(holder, _)| holder == id).map_or(0, |(_, end)| end);
        let mut earlier = self.entries.range(from..hold.offset).flat_map(|(_, holds)| holds);
        if let Some(&(holder, _)) = earlier.find(|(holder, _)| *holder != id) {
            return Err(Conflict::HeldBy(holder));
        }
        let adds = match &hold.taken[..] {
            [] => self.at(hold.offset).iter().all(|(_, own)| !own.taken.is_empty()),
            taken => overlap(taken, &self.free(hold.offset, hold.messages, cursor)),
        };
        if adds { Ok(()) } else { Err(Conflict::Acked) }
    }

    /// One bit for each message of an entry that is neither acked nor held.
    pub fn free(&self, offset: Offset, messages: u32, cursor: &Cursor) -> Vec<i64> {
        let acked = cursor.ack_set(offset).map(|unacked| all_but(unacked, messages)).unwrap_or_default();
        let mut free = all_but(&acked, messages);
        for (_, hold) in self.at(offset) {
            if hold.taken.is_empty() {
                free.fill(0);
            }
            for (word, taken) in free.iter_mut().zip(&hold.taken) {
                *word &= !taken;
            }
        }
        free
    }

    /// Whether any message of this entry is held.
    pub fn touches(&self, offset: Offset) -> bool {
        self.entries.contains_key(&offset)
    }

    /// Whether a cumulative hold reaches this entry. Nothing may be sent from here on until that is decided: a later
    /// cumulative ack would cover the entry too, whether or not its consumer has had it.
    pub fn bars(&self, offset: Offset) -> bool {
        self.cumulative.is_some_and(|(_, last)| offset <= last)
    }

    pub fn add(&mut self, id: TransactionId, hold: Hold) {
        if hold.is_cumulative {
            self.cumulative = Some((id, hold.offset));
        }
        self.bytes += bytes_of(&hold);
        self.by_transaction.entry(id).or_default().push(hold.offset);
        self.entries.entry(hold.offset).or_default().push((id, hold));
    }

    /// Takes out a transaction's holds.
    pub fn release(&mut self, id: TransactionId) -> Vec<Hold> {
        self.cumulative.take_if(|(holder, _)| *holder == id);
        let mut released = Vec::new();
        for offset in self.by_transaction.remove(&id).unwrap_or_default() {
            let holds = self.entries.get_mut(&offset).expect("each hold is listed once");
            let index = holds.iter().position(|(holder, _)| *holder == id).expect("each hold is listed once");
            let (_, hold) = holds.remove(index);
            self.bytes -= bytes_of(&hold);
            released.push(hold);
            if holds.is_empty() {
                self.entries.remove(&offset);
            }
        }
        released
    }

    /// Panics if a count that is kept by hand differs from what it counts.
    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.iter().map(|(_, hold)| bytes_of(hold)).sum::<usize>());
        assert_eq!(self.iter().count(), self.by_transaction.values().map(SmallVec::len).sum::<usize>());
    }
}

fn bytes_of(hold: &Hold) -> usize {
    HOLD_BYTES + if hold.taken.is_empty() { 0 } else { ack_set_bytes(hold.taken.len()) }
}
