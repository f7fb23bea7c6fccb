//! Counting what a namespace uses while many brokers change it at once.
//!
//! A record and its charge are written in one transaction, so no crash can make the count drift. With a single
//! counter all brokers' transactions would conflict. So the count is the sum of several *stripes*, and one
//! transaction carries many changes.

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
    /// What it adds to its namespace's usage.
    pub fn charge(&self) -> Amounts {
        self.charge
    }

    /// About how large a request it makes.
    pub fn bytes(&self) -> usize {
        self.txn.bytes()
    }

    /// Whether this can go in one transaction with `group`. An empty group has room for anything.
    pub fn fits_with(&self, group: &[Self]) -> bool {
        let txns = || group.iter().chain([self]).map(|change| &change.txn);
        let ops: usize = txns().map(|txn| txn.guards.len().max(txn.then.len())).sum();
        group.is_empty() || (ops <= GROUP_OPS_MAX && txns().map(Txn::bytes).sum::<usize>() <= GROUP_BYTES_MAX)
    }

    /// Whether either writes a key that the other reads or writes.
    fn clashes_with(&self, other: &Self) -> bool {
        let writes_into = |writer: &Txn, txn: &Txn| {
            let guarded = txn.guards.iter().map(|(key, _)| key.as_str());
            guarded.chain(txn.written_keys()).any(|key| writer.written_keys().any(|written| written == key))
        };
        writes_into(&self.txn, &other.txn) || writes_into(&other.txn, &self.txn)
    }
}

/// A namespace's usage, and the revisions at which its stripes were read.
pub(super) struct Account {
    pub usage: Usage,
    revisions: [Revision; STRIPES],
}

impl Account {
    pub async fn read(store: &impl Store, namespace: &str) -> Result<Self, Error> {
        let read = store
            .transact(Txn::of([Op::Get(key::quota(namespace)), Op::List(key::usage_of(namespace))]))
            .await?;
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
        Ok(Self { usage, revisions })
    }

    /// Makes a transaction apply only if the usage is as it was read.
    pub fn guard_all(&self, namespace: &str, txn: Txn) -> Txn {
        (0..STRIPES).fold(txn, |txn, stripe| self.guard(namespace, stripe, txn))
    }

    fn guard(&self, namespace: &str, stripe: usize, txn: Txn) -> Txn {
        txn.guarded(key::usage(namespace, stripe), self.revisions[stripe])
    }
}

/// Applies those of a namespace's changes that its quota has room for, in one transaction that charges them to
/// one `stripe`. They must [fit](Change::fits_with). If the store `is_crowded`, only a namespace that the operator
/// has given a quota may grow.
pub async fn commit(
    store: &impl Store,
    namespace: &str,
    changes: &[Change],
    is_crowded: bool,
    stripe: usize,
) -> Result<Vec<Verdict>, Failure> {
    let account = Account::read(store, namespace).await?;
    let (used, mut charge) = (account.usage.used(), Amounts::default());
    let mut txn = Txn::default();
    let mut verdicts = Vec::new();
    for (index, change) in changes.iter().enumerate() {
        if changes[..index].iter().any(|earlier| earlier.clashes_with(change)) {
            verdicts.push(Ok(false));
            continue;
        }
        // A refusal is final, so it is guarded too: another broker may have made this topic with the last room.
        txn.guards.extend_from_slice(&change.txn.guards);
        let verdict = account.usage.check(namespace, used + charge, change.charge, is_crowded);
        if verdict.is_ok() {
            txn.then.extend_from_slice(&change.txn.then);
            charge = charge + change.charge;
        }
        verdicts.push(verdict.map(|()| true));
    }
    if txn.writes() {
        txn.then.push(Op::put(key::usage(namespace, stripe), &(account.usage.stripes[stripe] + charge)));
        txn = account.guard(namespace, stripe, txn);
        // etcd stops at the first guard that fails, and among many brokers that is mostly this one.
        txn.guards.rotate_right(1);
    }
    if !store.transact(txn).await?.guards_held {
        verdicts.fill(Ok(false));
    }
    Ok(verdicts)
}
