//! The grants and revocations that only a [skipped node](crate::latecomer) knew.
//!
//! After a skip, each request that grants or revokes leaves a note of its role, even if it changes nothing. A role with such a
//! note keeps the store's rights in that namespace. Any other has had one history, so it gets those of the newest copy.

use std::collections::BTreeSet;

use ledger::Versioned;
use ledger::catalogue_copy::{Catalogue, Version};
use records::{Grants, Roles};

use crate::kv::{Op, Store, Txn};
use crate::origin::Origin;
use crate::{Error, copy, key};

const EVERY_ROLE: &str = "";

/// Call it before a role's rights in a namespace are set or revoked.
pub async fn note_change(store: &impl Store, namespace: &str, role: &str) -> Result<(), Error> {
    if !store.list(key::SKIPPED.into()).await?.is_empty() {
        store.transact(Txn::of(note(namespace, role))).await?;
    }
    Ok(())
}

/// A namespace that is made after a skip has all its rights from its maker, whatever a namesake had.
pub(crate) fn note_creation(namespace: &str) -> [Op; 2] {
    note(namespace, EVERY_ROLE)
}

fn note(namespace: &str, role: &str) -> [Op; 2] {
    [note_key(namespace, role), key::GRANTS_CHANGED.into()].map(|key| Op::put(key, &()))
}

/// A copy that a skip has passed over.
pub(crate) struct LateCopy<'a> {
    pub records: &'a Catalogue,
    pub version: Version,
    pub skip: &'a Versioned<Origin>,
    /// Something has been deleted since the skip, so a name may now be another topic's or namespace's.
    pub may_meet_namesakes: bool,
}

impl LateCopy<'_> {
    /// Sees to it that no older copy changes a right from now on, since this one may have revoked that.
    pub async fn announce(&self, store: &impl Store) -> Result<(), Error> {
        let key = self.skip.value.handed_in_key();
        while let Some(newest) = store.get::<Origin>(key.clone()).await?
            && newest.value.version() < self.version
        {
            let Version { roll_call, revision } = self.version;
            let own = Origin { used_under: roll_call, changed_at: Some(revision), ..newest.value };
            store
                .transact(Txn::of([Op::put(key.clone(), &own)]).guarded(key.clone(), newest.revision))
                .await?;
        }
        Ok(())
    }

    /// Returns whether the namespace's rights are now as in the copy.
    pub async fn hand_in(&self, store: &impl Store, namespace: &str) -> Result<bool, Error> {
        let (grants_key, newest_key) = (key::grants(namespace), self.skip.value.handed_in_key());
        let reads = [&grants_key, &newest_key, key::GRANTS_CHANGED].map(|key| Op::Get(key.into()));
        let notes = note_key(namespace, "");
        let read = store.transact(Txn::of(reads.into_iter().chain([Op::List(notes.clone())]))).await?;
        let Ok(copied) = copy::record::<Grants>(self.records, &grants_key) else { return Ok(false) };
        let copied = copied.unwrap_or_default();
        let stored = read.record::<Grants>(0)?.map(|stored| stored.value).unwrap_or_default();
        let newest = read.record::<Origin>(1)?.map(|newest| newest.value);
        if newest.as_ref().is_some_and(|newest| self.version < newest.version()) {
            return Ok(copied == stored);
        }
        let since = read.reads[3].iter().filter(|note| note.revision > self.skip.revision);
        let merge = Merge {
            settled: since.map(|note| &note.key[notes.len()..]).collect(),
            // A skip without that record is from a build that left no notes.
            may_grant: newest.is_some() && !self.may_meet_namesakes,
        };
        if merge.settled.contains(EVERY_ROLE) {
            return Ok(copied == stored);
        }
        let merged = merge.grants(&copied, &stored);
        let txn = Txn::of([Op::put(grants_key, &merged), Op::put(key::GRANTS_CHANGED.into(), &())])
            .guarded(newest_key, read.revision_at(1))
            .guarded(key::GRANTS_CHANGED.into(), read.revision_at(2));
        if merged != stored && !store.transact(txn).await?.guards_held {
            return Err(Error::Unknown("some rights have changed meanwhile".into()));
        }
        Ok(merged == copied)
    }
}

struct Merge<'a> {
    /// The roles whose rights somebody has set or revoked since the skip.
    settled: BTreeSet<&'a str>,
    may_grant: bool,
}

impl Merge<'_> {
    fn grants(&self, copied: &Grants, stored: &Grants) -> Grants {
        let mut merged =
            Grants { namespace: self.roles(&copied.namespace, &stored.namespace), ..Grants::default() };
        let none = Roles::new();
        for topic in copied.topics.keys().chain(stored.topics.keys()) {
            let [copied, stored] = [copied, stored].map(|grants| grants.topics.get(topic).unwrap_or(&none));
            let roles = self.roles(copied, stored);
            if !roles.is_empty() {
                merged.topics.insert(topic.clone(), roles);
            }
        }
        merged
    }

    fn roles(&self, copied: &Roles, stored: &Roles) -> Roles {
        let mut merged = stored.clone();
        merged.retain(|role, _| self.settled.contains(role.as_str()));
        for (role, actions) in copied.iter().filter(|(role, _)| !self.settled.contains(role.as_str())) {
            if self.may_grant {
                merged.insert(role.clone(), actions.clone());
            } else if let Some(allowed) = stored.get(role) {
                merged.insert(role.clone(), actions & allowed);
            }
        }
        merged
    }
}

fn note_key(namespace: &str, role: &str) -> String {
    format!("{}{namespace}/{role}", key::ROLES_CHANGED)
}
