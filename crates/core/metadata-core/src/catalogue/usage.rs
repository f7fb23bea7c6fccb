//! Counting what a namespace uses while many brokers change it at once.
//!
//! A record and its charge are written in one transaction, so no crash can make the count drift. With a single
//! counter all brokers' transactions would conflict. So the count is the sum of several *stripes*, and one
//! transaction carries many changes.

use std::collections::BTreeSet;

use ledger::Revision;
use records::catalogue::Refusal;
use records::quota::Amounts;
use records::usage::{STRIPES, Usage};

use super::Failure;
use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// With its stripe, a group must stay within etcd's 128 operations and 1.5 MiB.
const GROUP_OPS_MAX: usize = 120;
const GROUP_BYTES_MAX: usize = 512 << 10;

/// A guarded write to a namespace's records, and what it adds to the namespace's usage.
#[derive(Debug)]
pub struct Change {
    pub(super) txn: Txn,
    pub(super) charge: Amounts,
}

/// Whether a change was applied. If it was not and was not refused, its author must read again.
pub type Verdict = Result<bool, Refusal>;

impl Change {
    /// Both as one. Neither may have anything to do `otherwise`.
    pub(super) fn and(mut self, other: Self) -> Self {
        self.txn.guards.extend(other.txn.guards);
        self.txn.contents.extend(other.txn.contents);
        self.txn.then.extend(other.txn.then);
        Self { charge: self.charge + other.charge, ..self }
    }

    /// What it adds to its namespace's usage.
    pub fn charge(&self) -> Amounts {
        self.charge
    }

    /// About how much it writes.
    pub fn written_bytes(&self) -> usize {
        self.txn.then.iter().map(Op::bytes).sum()
    }

    /// Whether it adds anything, other than as a part of forgetting a topic.
    fn adds(&self) -> bool {
        self.charge.grows() && self.charge.topics >= 0
    }
}

/// Changes that go in one transaction.
#[derive(Debug, Default)]
pub struct Group {
    changes: Vec<Change>,
    guards: usize,
    writes: usize,
    bytes: usize,
}

impl Group {
    /// Whether the change fits. An empty group has room for anything.
    pub fn has_room_for(&self, Change { txn, .. }: &Change) -> bool {
        let ops = (self.guards + txn.guards.len()).max(self.writes + txn.then.len());
        self.changes.is_empty() || (ops <= GROUP_OPS_MAX && self.bytes + txn.bytes() <= GROUP_BYTES_MAX)
    }

    /// Adds a change for which it [has room](Self::has_room_for).
    pub fn push(&mut self, change: Change) {
        self.guards += change.txn.guards.len();
        self.writes += change.txn.then.len();
        self.bytes += change.txn.bytes();
        self.changes.push(change);
    }

    /// Its changes, in the order in which they were added.
    pub fn into_changes(self) -> Vec<Change> {
        self.changes
    }

    /// For each change, whether it writes a key that an earlier one reads or writes, or reads one that is written.
    fn clashes(&self) -> Vec<bool> {
        let (mut written, mut guarded) = (BTreeSet::new(), BTreeSet::new());
        let mut clashes = Vec::new();
        for Change { txn, .. } in &self.changes {
            let guards = || txn.guards.iter().map(|(key, _)| key.as_str());
            clashes.push(
                txn.written_keys().any(|key| written.contains(key) || guarded.contains(key))
                    || guards().any(|key| written.contains(key)),
            );
            written.extend(txn.written_keys());
            guarded.extend(guards());
        }
        clashes
    }
}

/// What came of a group.
#[derive(Debug)]
pub enum Committed {
    /// A verdict for each change, in their order.
    Verdicts(Vec<Verdict>),
    /// Another broker has moved the stripe. Nothing is written, and the same changes may be tried again.
    StripeTaken,
}

/// A namespace's usage, and the revisions at which its stripes were read.
pub struct Account {
    pub(super) usage: Usage,
    revisions: [Revision; STRIPES],
    /// While a [clearance](super::clearances) is recorded, nothing may be added.
    is_being_cleared: bool,
}

impl Account {
    /// Reads it at one moment.
    pub async fn read(store: &impl Store, namespace: &str) -> Result<Self, Error> {
        let reads = [
            Op::Get(key::quota(namespace)),
            Op::List(key::usage_of(namespace)),
            Op::Get(key::clearance(namespace)),
        ];
        let read = store.transact(Txn::of(reads)).await?;
        let own_quota = read.record(0)?.map(|quota| quota.value);
        let mut usage = Usage { own_quota, stripes: [Amounts::default(); STRIPES] };
        let mut revisions = [Revision::ABSENT; STRIPES];
        for (stripe, revision) in revisions.iter_mut().enumerate() {
            let key = key::usage(namespace, stripe);
            if let Some(item) = read.reads[1].iter().find(|item| item.key == key) {
                *revision = item.revision;
                usage.stripes[stripe] = item.decode()?;
            }
        }
        Ok(Self { usage, revisions, is_being_cleared: !read.reads[2].is_empty() })
    }

    /// When each stripe was last written.
    pub fn revisions(&self) -> [Revision; STRIPES] {
        self.revisions
    }

    /// The quota in force.
    pub fn quota(&self) -> Amounts {
        self.usage.quota()
    }

    /// Makes a transaction apply only if the usage is as it was read.
    pub(super) fn guard_all(&self, namespace: &str, txn: Txn) -> Txn {
        (0..STRIPES).fold(txn, |txn, stripe| self.guard(namespace, stripe, txn))
    }

    fn guard(&self, namespace: &str, stripe: usize, txn: Txn) -> Txn {
        txn.guarded(key::usage(namespace, stripe), self.revisions[stripe])
    }

    /// Whether these groups may be written side by side, each to its own stripe. The quota must have room for as much on every
    /// stripe, since other brokers may be doing the same.
    pub fn has_room_for<'a>(&self, namespace: &str, groups: impl Iterator<Item = &'a Group>) -> bool {
        let own: Amounts = groups.flat_map(|group| &group.changes).map(Change::charge).sum();
        let charge = std::iter::repeat_n(own, STRIPES).sum();
        self.usage.check(namespace, self.usage.used(), charge, false).is_ok()
    }

    /// Applies those of a group's changes that the quota has room for, in one transaction that charges them to one `stripe`.
    /// If the store `is_crowded`, only a namespace that the operator has given a quota may grow.
    pub async fn commit(
        &self,
        store: &impl Store,
        namespace: &str,
        group: &Group,
        is_crowded: bool,
        stripe: usize,
    ) -> Result<Committed, Failure> {
        let (used, mut charge) = (self.usage.used(), Amounts::default());
        let mut txn = Txn::default();
        let mut verdicts = Vec::new();
        for (change, clashes) in group.changes.iter().zip(group.clashes()) {
            if clashes {
                verdicts.push(Ok(false));
                continue;
            }
            if change.adds() && self.is_being_cleared {
                verdicts.push(Err(Refusal::NotNow(format!(
                    "the topics of {namespace} are being deleted; try again"
                ))));
                continue;
            }
            // A refusal is final, so it is guarded too: another broker may have made this topic with the last room.
            txn.guards.extend_from_slice(&change.txn.guards);
            let verdict = self.usage.check(namespace, used + charge, change.charge, is_crowded);
            if verdict.is_ok() {
                txn.then.extend_from_slice(&change.txn.then);
                charge = charge + change.charge;
            }
            verdicts.push(verdict.map(|()| true));
        }
        if !self.is_being_cleared && group.changes.iter().any(Change::adds) {
            txn = txn.guarded(key::clearance(namespace), Revision::ABSENT);
        }
        let writes = txn.writes();
        if writes {
            let key = key::usage(namespace, stripe);
            txn.then.push(Op::put(key.clone(), &(self.usage.stripes[stripe] + charge)));
            txn = self.guard(namespace, stripe, txn).or_else(Op::Get(key));
            // etcd stops at the first guard that fails, and among many brokers that is mostly this one.
            txn.guards.rotate_right(1);
        }
        let outcome = store.transact(txn).await?;
        if !outcome.guards_held {
            if writes && outcome.revision_at(0) != self.revisions[stripe] {
                return Ok(Committed::StripeTaken);
            }
            verdicts.fill(Ok(false));
        }
        Ok(Committed::Verdicts(verdicts))
    }
}
