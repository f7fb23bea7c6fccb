//! What every store provides: linearizable transactions, guarded by revisions.

use ledger::{Revision, Versioned};

use crate::encoding::{self, Flaw, encode};
use crate::{Error, Fatal, Record};

/// The most records that one transaction reads one by one, since etcd limits a transaction's operations.
pub(crate) const GETS_MAX: usize = 100;

pub trait Store {
    fn transact(&self, txn: Txn) -> impl Future<Output = Result<Outcome, Error>>;

    /// Reads one record.
    fn get<T: Record>(&self, key: String) -> impl Future<Output = Result<Option<Versioned<T>>, Error>> {
        async { self.transact(Txn::of([Op::Get(key)])).await?.record(0) }
    }

    /// Reads every record under a prefix, in the order of their keys.
    fn list(&self, prefix: String) -> impl Future<Output = Result<Vec<Item>, Error>> {
        async { Ok(self.transact(Txn::of([Op::List(prefix)])).await?.reads.swap_remove(0)) }
    }
}

/// Runs `then` if every guarded key is at its revision, and `otherwise` if not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Txn {
    pub guards: Vec<(String, Revision)>,
    /// What some keys must hold as well.
    pub contents: Vec<(String, Vec<u8>)>,
    pub then: Vec<Op>,
    pub otherwise: Vec<Op>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Op {
    Get(String),
    List(String),
    /// The first `limit` records under `prefix` whose keys are not less than `from`.
    Page {
        prefix: String,
        from: String,
        limit: usize,
    },
    Put {
        key: String,
        value: Vec<u8>,
        lease: Option<Lease>,
    },
    Delete(String),
}

/// A record put with a lease vanishes when the lease ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease(pub i64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The store's revision afterwards, which is also that of all that was written.
    pub revision: Revision,
    /// The Raft term in which it was answered. Every election raises it, and so does every start of the store.
    pub term: u64,
    /// The ID of the etcd member that answered, from its own copy of the records.
    pub member: u64,
    pub guards_held: bool,
    /// What each operation found; nothing for a write.
    pub reads: Vec<Vec<Item>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub key: String,
    pub value: Vec<u8>,
    pub revision: Revision,
    pub lease: Option<Lease>,
}

impl Txn {
    pub fn of(ops: impl IntoIterator<Item = Op>) -> Self {
        Self { then: ops.into_iter().collect(), ..Self::default() }
    }

    pub fn guarded(mut self, key: String, revision: Revision) -> Self {
        self.guards.push((key, revision));
        self
    }

    /// A guard on the record itself too, since a store that has gone backwards uses its revisions again.
    pub(crate) fn unchanged(self, key: String, revision: Revision, record: &impl Record) -> Self {
        self.holding(key.clone(), record).guarded(key, revision)
    }

    /// A guard on a record at any revision. It adds to a transaction that has some guard by revision.
    pub(crate) fn holding(mut self, key: String, record: &impl Record) -> Self {
        let value = encode(&key, record);
        self.contents.push((key, value));
        self
    }

    pub fn guarded_keys(&self) -> impl Iterator<Item = &String> {
        self.guards.iter().map(|(key, _)| key).chain(self.contents.iter().map(|(key, _)| key))
    }

    pub fn or_else(mut self, op: Op) -> Self {
        self.otherwise.push(op);
        self
    }

    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.then.iter().chain(&self.otherwise)
    }

    pub fn written_keys(&self) -> impl Iterator<Item = &str> {
        self.ops().filter_map(|op| match op {
            Op::Put { key, .. } | Op::Delete(key) => Some(key.as_str()),
            Op::Get(_) | Op::List(_) | Op::Page { .. } => None,
        })
    }

    /// About how large a request it makes.
    pub fn bytes(&self) -> usize {
        let guards: usize = self.guards.iter().map(|(key, _)| key.len()).sum();
        let contents: usize = self.contents.iter().map(|(key, value)| key.len() + value.len()).sum();
        guards + contents + self.ops().map(Op::bytes).sum::<usize>()
    }

    pub fn writes(&self) -> bool {
        self.written_keys().next().is_some()
    }
}

impl Op {
    /// Reads only the first record under a prefix.
    pub(crate) fn first_under(prefix: &str) -> Self {
        Self::Page { prefix: prefix.into(), from: prefix.into(), limit: 1 }
    }

    pub fn is_read(&self) -> bool {
        matches!(self, Self::Get(_) | Self::List(_) | Self::Page { .. })
    }

    /// Its key or prefix.
    pub fn key(&self) -> &str {
        match self {
            Self::Get(key) | Self::List(key) | Self::Delete(key) => key,
            Self::Put { key, .. } | Self::Page { prefix: key, .. } => key,
        }
    }

    /// About how much it adds to a request.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Put { key, value, .. } => key.len() + value.len(),
            Self::Get(key) | Self::List(key) | Self::Delete(key) => key.len(),
            Self::Page { prefix, from, .. } => prefix.len() + from.len(),
        }
    }

    pub fn put(key: String, record: &impl Record) -> Self {
        Self::put_leased(key, record, None)
    }

    pub fn put_leased(key: String, record: &impl Record, lease: Option<Lease>) -> Self {
        Self::Put { value: encode(&key, record), key, lease }
    }
}

impl Item {
    pub fn decode<T: Record>(&self) -> Result<T, Error> {
        match encoding::decode(&self.key, &self.value) {
            Err(Flaw::Damaged) => T::IF_DAMAGED.ok_or_else(|| self.error(Flaw::Damaged)),
            decoded => decoded.map_err(|flaw| self.error(flaw)),
        }
    }

    pub(crate) fn fields(&self) -> Result<&[u8], Error> {
        encoding::unseal(&self.key, &self.value).map_err(|flaw| self.error(flaw))
    }

    pub fn is_damaged(&self) -> bool {
        encoding::unseal(&self.key, &self.value) == Err(Flaw::Damaged)
    }

    fn error(&self, flaw: Flaw) -> Error {
        match flaw {
            Flaw::Damaged => Error::damaged(&self.key),
            Flaw::Unreadable(cause) => Fatal::Unreadable { key: self.key.clone(), cause }.into(),
        }
    }

    pub(crate) fn versioned<T: Record>(&self) -> Result<Versioned<T>, Error> {
        Ok(Versioned { revision: self.revision, value: self.decode()? })
    }
}

impl Outcome {
    /// When the record that the `Get` at this place found was written.
    pub fn revision_at(&self, op: usize) -> Revision {
        self.reads[op].first().map_or(Revision::ABSENT, |item| item.revision)
    }

    /// What the `Get` at this place in the transaction found.
    pub fn record<T: Record>(&self, op: usize) -> Result<Option<Versioned<T>>, Error> {
        self.reads[op].first().map(Item::versioned).transpose()
    }
}

pub(crate) fn revision_of<T>(record: &Option<Versioned<T>>) -> Revision {
    record.as_ref().map_or(Revision::ABSENT, |record| record.revision)
}
