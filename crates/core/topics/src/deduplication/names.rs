//! A topic's producer names: finding them, and keeping their indexes and their charge right whenever one changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use budget::{Account, Charge};
use smallvec::SmallVec;
use smol_str::SmolStr;

use super::dropped_repeats::DropSpan;
use super::fingerprint::HashKey;
use super::name::{Name, NameId};
use super::name_table::NameTable;
use super::review::Review;
use super::session::Stage;
use crate::api::{Address, Rate};
use crate::entries::{Bygone, Offset};
use crate::prefetch::{Pass, prefetch};

/// The name of the *strays*: entries that a takeover found beyond the checkpoint, and that do not say who sent
/// them, because a replicator or a proxy forwarded them. No producer can have this name.
pub(super) const STRAYS: &str = "";

/// While producers only send, the budget may lag by less than this for each topic.
const STEP_BYTES: usize = 256;

pub(super) const NAMES_PREFETCHED: usize = 16;

type Changed = SmallVec<[NameId; 2]>;

/// An index of so few names would take more memory than one of them does.
const UNINDEXED_NAMES_MAX: usize = 4;

/// The names under which producers have attached to one topic, as far as they are remembered.
#[derive(Debug, Default)]
pub struct Names {
    /// The key of the topic's fingerprints. It is made when the first producer attaches.
    pub(super) key: Option<HashKey>,
    pub(super) is_key_saved: bool,
    pub(super) all: NameTable,
    /// The same names, by the hash of their text. It stays empty until they are more than [`UNINDEXED_NAMES_MAX`].
    pub(super) by_text: BTreeSet<(u64, NameId)>,
    pub(super) next: NameId,
    /// The names that the snapshot which is being written has yet to reach. It will say all there is to say of them.
    pub(super) uncopied: Range<NameId>,
    /// The names that have changed, and those that were forgotten, since the state ledger was last told.
    pub(super) changed: Changed,
    pub(super) forgotten: Vec<NameId>,
    /// What the names take, and how much of that the budget knows of.
    pub(super) bytes: usize,
    pub(super) charge: Option<Charge>,
    /// Where the topic's entries ended some time ago, and how long ago at least. The fingerprints before that offset
    /// expire together.
    pub(super) ageing: (Offset, Duration),
    /// Where the fingerprints ended that last expired under this owner.
    pub(super) expired_end: Offset,
    /// Whether a producer has asked for a name that another holds, since fingerprints last expired.
    pub(super) is_contested: bool,
    /// While that goes on, the fingerprints before this offset stay. A producer that waits adds none, so they do not grow.
    pub(super) spared_end: Offset,
    /// The latest deleted ledgers whose entries may yet be resent.
    pub bygone: Bygone,
    pub drop_span: DropSpan,
    /// Whether producers have left this topic with unread receipts, and have not come back.
    pub(super) has_deserters: bool,
    pub(super) review: Option<Box<Review>>,
    /// Once the topic is deleted, the names whose last sends still get no receipts.
    pub(super) unanswered: Vec<NameId>,
    /// How many receipts of each name's stored entries still wait, for a commit or for a resend's turn.
    /// Only the name knows whether they may be sent.
    pub(super) postponed_receipts: BTreeMap<NameId, u32>,
}

impl Names {
    /// The name, if it is remembered.
    #[inline]
    pub fn get(&self, id: NameId) -> Option<&Name> {
        self.all.get(&id)
    }

    /// Asks for what a send needs of its name.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, id: NameId) {
        match pass {
            Pass::Shard | Pass::Lists | Pass::Topic => {}
            Pass::Parties => self.all.prefetch_place(id),
            Pass::Details => self.get(id).into_iter().for_each(|name| prefetch(name)),
            Pass::Leaves => self.get(id).into_iter().for_each(Name::prefetch_parts),
        }
    }

    /// The same for its first few names.
    pub fn prefetch_first(&self, pass: Pass) {
        if pass == Pass::Parties {
            self.all.prefetch_place(NameId::default());
        } else if matches!(pass, Pass::Details | Pass::Leaves) {
            self.all.iter().take(NAMES_PREFETCHED).for_each(|(&id, _)| self.prefetch(pass, id));
        }
    }

    /// How many names are remembered.
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The name that `subject` has under this text.
    pub fn find(&self, text: &str, subject: &str) -> Option<NameId> {
        self.spelled(text).find(|id| self.all[id].subject == subject)
    }

    /// The attached producers, with their names.
    pub fn attached(&self) -> impl Iterator<Item = (Address, &Name)> {
        self.all.values().filter_map(|name| Some((name.producer()?, name)))
    }

    /// The same names by their ids, each with its producer's connection.
    pub fn attached_ids(&self) -> impl Iterator<Item = (NameId, crate::api::ClientId)> {
        self.all.ids().filter_map(|id| Some((id, self.all[&id].producer()?.client)))
    }

    /// An attached producer's name, and its rate over the time since the last call.
    pub fn sample_rate(&mut self, id: NameId, elapsed: Duration) -> Option<(&SmolStr, Rate)> {
        let name = self.all.get_mut(&id)?;
        let stored = &mut name.session.as_mut()?.stored;
        stored.sample(elapsed);
        Some((&name.text, stored.rate))
    }

    /// Whether the name's producer has sent anything on this attachment.
    pub fn has_sent(&self, id: NameId) -> bool {
        self.get(id).and_then(|name| name.session.as_ref()).is_some_and(|session| session.has_sent)
    }

    /// Whether the sends of the name's producer are being ignored.
    pub fn is_paused(&self, id: NameId) -> bool {
        self.get(id).and_then(|name| name.session.as_ref()).is_some_and(|it| it.stage == Stage::Paused)
    }

    /// Starts to charge what the names take to their namespace's account. Calling it again changes nothing.
    pub fn open(&mut self, account: &Account) {
        self.charge.get_or_insert_with(|| account.charge(self.bytes));
    }

    /// Whether the names take at most `bytes_max`, and their namespace less than half of its share.
    pub(super) fn are_cheap(&self, bytes_max: usize) -> bool {
        self.bytes <= bytes_max
            && self.charge.as_ref().is_some_and(|charge| charge.account().held() < charge.account().room())
    }

    pub(super) fn is_overdrawn(&self) -> bool {
        self.charge.as_ref().is_some_and(|charge| charge.account().is_overdrawn())
    }
}

/// Keeping the indexes and totals right.
impl Names {
    /// What the names take. Panics if that, or an index, differs from a recount.
    pub fn recount_bytes(&self) -> usize {
        let bytes = self.all.values().map(|name| name.bytes()).sum::<usize>();
        assert_eq!(self.bytes, bytes, "the names' total is right");
        assert!([0, self.all.len()].contains(&self.by_text.len()), "every name can be found by its text");
        bytes
    }

    /// The names with this text, one for each subject that has used it.
    pub(super) fn spelled(&self, text: &str) -> impl Iterator<Item = NameId> {
        let hash = hash_of(text);
        let alike = self.by_text.range((hash, NameId(0))..(hash, NameId::LIMIT));
        let unindexed = self.by_text.is_empty().then(|| self.all.ids()).into_iter().flatten();
        alike.map(|&(_, id)| id).chain(unindexed).filter(move |id| self.all[id].text == text)
    }

    pub(super) fn add(&mut self, text: SmolStr, subject: SmolStr) -> NameId {
        let id = self.next;
        self.insert(id, Name::new(text, subject));
        id
    }

    pub(super) fn insert(&mut self, id: NameId, mut name: Name) {
        // Any further namesake was told when the second came.
        let namesake = self.spelled(&name.text).next();
        if let Some(namesake) = namesake.and_then(|other| self.all.get_mut(&other)) {
            (namesake.has_namesake, name.has_namesake) = (true, true);
        }
        self.next = self.next.max(NameId(id.0 + 1));
        self.bytes += name.bytes();
        if !self.by_text.is_empty() {
            self.by_text.insert((hash_of(&name.text), id));
        }
        self.all.insert(id, name);
        if self.by_text.is_empty() && self.all.len() > UNINDEXED_NAMES_MAX {
            self.by_text = self.all.ids().map(|id| (hash_of(&self.all[&id].text), id)).collect();
        }
    }

    pub(super) fn remove(&mut self, id: NameId) -> Option<Box<Name>> {
        let name = self.all.remove(&id)?;
        self.bytes -= name.bytes();
        self.by_text.remove(&(hash_of(&name.text), id));
        Some(name)
    }

    /// Changes a name, unless it has been forgotten, as it may be while its last receipts are on their way.
    pub(super) fn edit<R>(&mut self, id: NameId, change: impl FnOnce(&mut Name) -> R) -> Option<R> {
        let name = self.all.get_mut(&id)?;
        Some(edit(id, name, &mut self.bytes, &mut self.changed, change))
    }

    pub(super) fn edit_all(&mut self, change: impl FnMut(NameId, &mut Name)) {
        self.edit_some(NameId(0)..self.next, change);
    }

    pub(super) fn edit_some(&mut self, ids: Range<NameId>, mut change: impl FnMut(NameId, &mut Name)) {
        for (&id, name) in self.all.range_mut(ids) {
            edit(id, name, &mut self.bytes, &mut self.changed, |name| change(id, name));
        }
    }

    pub(super) fn note_change(&mut self, id: NameId) {
        if self.all.get_mut(&id).is_some_and(|name| !std::mem::replace(&mut name.is_changed, true)) {
            self.changed.push(id);
        }
    }

    /// Tells the budget only once it is out by a few fingerprints, since an account's atomic counters wait for all earlier stores.
    #[inline]
    pub(super) fn settle_in_steps(&mut self) {
        if self.charge.as_ref().is_some_and(|charge| charge.amount().abs_diff(self.bytes) >= STEP_BYTES) {
            self.settle();
        }
    }

    /// Tells the budget what the names take now.
    pub(super) fn settle(&mut self) {
        if let Some(charge) = &mut self.charge {
            charge.set(self.bytes);
        }
    }
}

fn hash_of(text: &str) -> u64 {
    HashKey([0; 16]).fingerprint(&[text.as_bytes()]).0
}

pub(super) fn edit<R>(
    id: NameId,
    name: &mut Name,
    bytes: &mut usize,
    changed: &mut Changed,
    change: impl FnOnce(&mut Name) -> R,
) -> R {
    *bytes -= name.changing_bytes();
    let result = change(name);
    *bytes += name.changing_bytes();
    if name.history.has_removed() && !std::mem::replace(&mut name.is_changed, true) {
        changed.push(id);
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Names with one hash are compared one by one, for every attach.
    #[test]
    fn different_names_have_different_hashes() {
        let hashes: BTreeSet<_> = (0..1_000).map(|number| hash_of(&format!("truck-{number}"))).collect();
        assert_eq!(hashes.len(), 1_000);
    }
}
