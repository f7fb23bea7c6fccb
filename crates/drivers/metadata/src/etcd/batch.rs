//! Many small transactions in one of etcd's, each with its own guards and its own outcome.
//!
//! The whole is guarded too: it does nothing unless the store is our cluster's, and at least as recent as
//! we have ever seen it. So no write reaches metadata that is empty, foreign or has gone backwards.
//!
//! A batch is answered as of one moment, so a read that several of its transactions make is sent once. Every question
//! about a topic reads the roll call and its namespace's records, which would be most of etcd's work in a crowd of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use etcd_client::{Compare, CompareOp, TxnOp, TxnOpResponse, TxnResponse};
use ledger::{ClusterSettings, Revision};

use super::wire;
use crate::encoding::encode;
use crate::kv::{Op, Outcome, Txn};
use crate::{Error, Fatal, key};

/// etcd's default limit, which counts a transaction's operations plus those of its largest child.
const OPS_MAX: usize = 128;
/// Well under etcd's default limit of 1.5 MiB.
const BYTES_MAX: usize = 1 << 20;
/// etcd builds a whole answer in memory, and an old shard's closed generations take megabytes. So a batch has the fewest
/// long lists, unless those that were read lately were so short that more of them fit into [`BYTES_MAX`].
const LONG_LISTS: RangeInclusive<usize> = 8..=48;

/// The bytes of the longest list that a client has read lately. Zero until it has read one.
#[derive(Debug, Default)]
pub struct ListBytes(AtomicUsize);

impl ListBytes {
    /// An earlier length is forgotten by a quarter at each batch.
    pub fn note(&self, batch: &Batch, outcomes: &[Outcome]) {
        let lists = batch.txns.iter().zip(outcomes).filter(|(txn, _)| long_lists(txn) > 0);
        let bytes = |(_, outcome): (_, &Outcome)| {
            outcome.reads.iter().flatten().map(|item| item.key.len() + item.value.len()).sum::<usize>()
        };
        if let Some(longest) = lists.map(bytes).max() {
            self.0.store(longest.max(self.0.load(Relaxed) / 4 * 3).max(1), Relaxed);
        }
    }

    /// An empty batch with room for as many lists as that allows.
    pub fn batch(&self) -> Batch {
        Batch {
            long_lists_that_fit: BYTES_MAX.checked_div(self.0.load(Relaxed)).unwrap_or(0),
            ..Batch::default()
        }
    }
}

#[derive(Default)]
pub struct Batch {
    txns: Vec<Txn>,
    /// The reads of the transactions that [only read](only_reads), each once, and where its answer comes.
    shared: BTreeMap<Op, usize>,
    ops: usize,
    largest_child: usize,
    bytes: usize,
    long_lists: usize,
    long_lists_that_fit: usize,
    written: BTreeSet<String>,
    guarded: BTreeSet<String>,
    leased: bool,
}

impl Batch {
    /// An empty batch has room for anything.
    pub fn has_room_for(&self, txn: &Txn) -> bool {
        let (ops, child) = self.size(txn);
        let clock_op = 1;
        let fits = clock_op + self.ops + ops + self.largest_child.max(child) <= OPS_MAX
            && self.bytes + txn.bytes() <= BYTES_MAX
            && self.long_lists + long_lists(txn)
                <= self.long_lists_that_fit.clamp(*LONG_LISTS.start(), *LONG_LISTS.end());
        // etcd judges every guard before it runs any operation, and refuses two writes of one key.
        let writes_clash = txn.written_keys().any(|key| self.written.contains(key));
        let guards_clash = txn.written_keys().any(|key| self.guarded.contains(key))
            || txn.guarded_keys().any(|key| self.written.contains(key));
        let clashes = writes_clash || (guards_clash && !probe::planted(probe::Bug::BatchGuardClash));
        // An expired lease fails the whole batch, and must not take a swap with it.
        self.txns.is_empty() || (fits && !clashes && self.leased == is_leased(txn))
    }

    pub fn push(&mut self, txn: Txn) {
        let (ops, child) = self.size(&txn);
        for op in txn.then.iter().filter(|_| only_reads(&txn)) {
            if !self.shared.contains_key(op) {
                self.shared.insert(op.clone(), self.shared.len());
            }
        }
        self.ops += ops;
        self.largest_child = self.largest_child.max(child);
        self.bytes += txn.bytes();
        self.long_lists += long_lists(&txn);
        self.written.extend(txn.written_keys().map(String::from));
        self.guarded.extend(txn.guarded_keys().cloned());
        self.leased = is_leased(&txn);
        self.txns.push(txn);
    }

    pub fn txns(&self) -> &[Txn] {
        &self.txns
    }

    pub fn writes(&self) -> bool {
        !self.written.is_empty()
    }

    /// `seen` is a revision that the clock is known to have reached.
    pub fn request(&self, settings: &ClusterSettings, seen: Revision) -> etcd_client::Txn {
        let clock = if self.writes() { Op::put(key::CLOCK.into(), &()) } else { Op::Get(key::CLOCK.into()) };
        let mut ops = vec![wire::op(&clock)];
        // Left flat, a batch of reads is served without a write to etcd's log.
        let mut shared = Vec::from_iter(&self.shared);
        shared.sort_unstable_by_key(|&(_, place)| place);
        ops.extend(shared.into_iter().map(|(op, _)| wire::op(op)));
        for txn in self.txns.iter().filter(|txn| !only_reads(txn)) {
            if txn.guards.is_empty() {
                ops.extend(txn.then.iter().map(wire::op));
            } else {
                ops.push(TxnOp::txn(wire::txn(txn)));
            }
        }
        etcd_client::Txn::new()
            .when([
                Compare::value(key::CLUSTER, CompareOp::Equal, encode(key::CLUSTER, settings)),
                Compare::mod_revision(key::CLOCK, CompareOp::Greater, seen.0 as i64 - 1),
            ])
            .and_then(ops)
            .or_else([key::CLOCK, key::CLUSTER].map(|key| wire::op(&Op::Get(key.into()))))
    }

    /// The clock's revision, and each transaction's outcome.
    pub fn outcomes(
        &self,
        response: &TxnResponse,
        settings: &ClusterSettings,
        seen: Revision,
    ) -> Result<(Revision, Vec<Outcome>), Error> {
        let revision = wire::revision(response);
        let mut responses = response.op_responses().into_iter();
        let clock = wire::outcome(true, responses.next(), response);
        let clock = clock.reads.concat().first().map_or(Revision::ABSENT, |clock| clock.revision);
        if !response.succeeded() {
            let ours = settings.id;
            return Err(match wire::outcome(true, responses, response).record::<ClusterSettings>(0)? {
                None => Fatal::Empty { ours },
                Some(found) if found.value != *settings => Fatal::Foreign { ours, theirs: found.value.id },
                Some(_) => Fatal::Backwards { seen, found: clock },
            }
            .into());
        }
        let mut shared = wire::outcome(true, responses.by_ref().take(self.shared.len()), response);
        let mut found = std::mem::take(&mut shared.reads);
        let mut readers = vec![0; found.len()];
        for op in self.txns.iter().filter(|txn| only_reads(txn)).flat_map(|txn| &txn.then) {
            readers[self.shared[op]] += 1;
        }
        // A list may be megabytes, so its last reader gets it without a copy.
        let mut answer = |op: &Op| {
            let place = self.shared[op];
            readers[place] -= 1;
            if readers[place] == 0 { std::mem::take(&mut found[place]) } else { found[place].clone() }
        };
        let outcome = |txn: &Txn| {
            if only_reads(txn) {
                return Outcome { reads: txn.then.iter().map(&mut answer).collect(), ..shared.clone() };
            }
            if txn.guards.is_empty() {
                return wire::outcome(true, responses.by_ref().take(txn.then.len()), response);
            }
            let Some(TxnOpResponse::Txn(child)) = responses.next() else {
                unreachable!("etcd answers each operation in kind");
            };
            wire::outcome(child.succeeded(), child.op_responses(), response)
        };
        Ok((if self.writes() { revision } else { clock }, self.txns.iter().map(outcome).collect()))
    }

    /// The operations that a transaction adds to the batch, and those that it has as a child.
    fn size(&self, txn: &Txn) -> (usize, usize) {
        if only_reads(txn) {
            (txn.then.iter().filter(|op| !self.shared.contains_key(op)).count(), 0)
        } else if txn.guards.is_empty() {
            (txn.then.len(), 0)
        } else {
            (1, (txn.guards.len() + txn.contents.len()).max(txn.then.len()).max(txn.otherwise.len()))
        }
    }
}

/// Whether it has neither guards nor writes.
fn only_reads(txn: &Txn) -> bool {
    txn.guards.is_empty() && !txn.writes()
}

/// How many of its reads have an answer of any length.
fn long_lists(txn: &Txn) -> usize {
    txn.ops().filter(|op| matches!(op, Op::List(prefix) if key::grows_with_the_cluster(prefix))).count()
}

fn is_leased(txn: &Txn) -> bool {
    txn.ops().any(|op| matches!(op, Op::Put { lease: Some(_), .. }))
}

#[cfg(test)]
mod tests {
    use ledger::ShardId;

    use super::*;
    use crate::kv::Item;

    #[test]
    fn what_many_transactions_read_takes_room_only_once() {
        let mut batch = Batch::default();
        for topic in (0..1000).map(|number| key::topic(&format!("a/b/{number}"))) {
            let txn = Txn::of([key::namespace("a/b"), topic, key::ROLL_CALL.into()].map(Op::Get));
            if batch.has_room_for(&txn) {
                batch.push(txn);
            }
        }
        assert_eq!(batch.txns().len(), OPS_MAX - 3);
    }

    /// As many lists of shards' histories as a batch takes.
    fn histories(lengths: &ListBytes) -> Batch {
        let mut batch = lengths.batch();
        for txn in (0..100).map(|shard| Txn::of([Op::List(key::closed_of(ShardId(shard)))])) {
            if batch.has_room_for(&txn) {
                batch.push(txn);
            }
        }
        batch
    }

    #[test]
    fn the_histories_of_many_shards_are_not_read_in_one_answer_unless_the_last_were_short() {
        let lengths = ListBytes::default();
        assert_eq!(histories(&lengths).txns().len(), 8);
        for (bytes, lists) in [(100, 48), (1 << 20, 8), (100, 8)] {
            let item = Item { key: String::new(), value: vec![0; bytes], revision: Revision(1), lease: None };
            let outcome = Outcome {
                revision: Revision(1),
                term: 1,
                member: 1,
                guards_held: true,
                reads: vec![vec![item]],
            };
            lengths.note(&histories(&lengths), &[outcome]);
            assert_eq!(histories(&lengths).txns().len(), lists);
        }
    }
}
