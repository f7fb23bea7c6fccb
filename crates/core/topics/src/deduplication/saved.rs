//! How a topic's names are written to the state ledger.

use std::time::Duration;

use smallvec::SmallVec;

use super::fingerprint::{Fingerprint, HashKey};
use super::history::Entry;
use super::name::{Name, NameId};
use super::names::{NAMES_PREFETCHED, Names};
use super::numbers::Numbers;
use super::quirks::Count;
use crate::entries::Offset;
use crate::prefetch::Pass;
use crate::stored::{
    EntriesRecord, PossibleZero, Record, SavedAges, SavedCount, SavedCounts, SavedEntry, SavedName,
    SavedNames,
};

/// About what a name takes in a snapshot beside its text, and what each of its fingerprints takes.
const NAME_BYTES: usize = 16;
const ENTRY_BYTES: usize = 12;

impl SavedName {
    /// With the entries from `from` on, and neither identity nor removals.
    fn of(id: NameId, name: &Name, from: Offset, end: Offset) -> Self {
        let saved = |entry: Entry| SavedEntry {
            distance: end.wrapping_sub(entry.offset),
            fingerprint: entry.fingerprint.0,
        };
        Self {
            id: id.0,
            identity: None,
            complete_end: name.numbers.complete_end,
            begun_beyond: name.numbers.begun_end - name.numbers.complete_end,
            removed: SmallVec::new(),
            added: name.history.since(from).map(saved).collect(),
        }
    }

    fn apply(&self, name: &mut Name, end: Offset) -> Option<()> {
        let begun_end = self.complete_end.checked_add(self.begun_beyond)?;
        name.set_away(None);
        name.numbers = Numbers { complete_end: self.complete_end, begun_end };
        for &(from, to) in &self.removed {
            name.history.remove(end.checked_sub(from)?..end.checked_sub(to)?);
        }
        name.history.take_removed();
        for entry in &self.added {
            let offset = end.checked_sub(entry.distance).filter(|&offset| offset < end)?;
            if name.history.has_any(offset..Offset::MAX) {
                return None;
            }
            name.history.push(Entry { offset, fingerprint: Fingerprint(entry.fingerprint) });
        }
        Some(())
    }
}

impl Names {
    /// Makes [`Self::save_some`] start from the first name. There must be no unsaved changes.
    pub fn begin_snapshot(&mut self) {
        self.uncopied = NameId(0)..self.next;
    }

    /// Whether [`Self::save_some`] has more to give.
    pub fn has_uncopied(&self) -> bool {
        !self.uncopied.is_empty()
    }

    /// The next names for a snapshot, of about `bytes` or else one, and for how long things have been kept, unless that
    /// is under a second for all of them. The topic's entries end at `end`, and there must be no unsaved changes.
    pub fn save_some(&mut self, end: Offset, bytes: usize) -> (SavedNames, Option<SavedAges>) {
        let mut saved = SavedNames { key: self.key.map(|key| key.0), ..SavedNames::default() };
        let (mut away, mut taken, last) = (Vec::new(), 0, self.uncopied.end);
        for (&id, name) in self.all.range(std::mem::take(&mut self.uncopied)) {
            if taken >= bytes.max(1) {
                self.uncopied = id..last;
                break;
            }
            taken += NAME_BYTES + name.text.len() + name.subject.len() + ENTRY_BYTES * name.history.len();
            taken += name.count().map_or(0, |count| count.bytes() / 2);
            let identity = Some((name.text.clone(), name.subject.clone()));
            saved.names.push(SavedName { identity, ..SavedName::of(id, name, 0, end) });
            away.extend(name.away().map(|away| (id.0, away.as_secs())).filter(|&(_, seconds)| seconds > 0));
        }
        let (old_end, seconds) = (self.ageing.0, self.ageing.1.as_secs());
        (saved, (seconds > 0 || !away.is_empty()).then_some(SavedAges { old_end, seconds, away }))
    }

    /// Every name, as a snapshot has them.
    #[cfg(test)]
    pub fn save_all(&mut self, end: Offset) -> SavedNames {
        self.begin_snapshot();
        self.save_some(end, usize::MAX).0
    }

    /// `None` if it speaks of a name that is not there.
    pub fn load_ages(&mut self, saved: &SavedAges) -> Option<()> {
        // No true age is this great, and so adding to one cannot overflow.
        let age = |seconds: u64| Duration::from_secs(seconds.min(u32::MAX.into()));
        self.ageing = (saved.old_end, age(saved.seconds));
        for &(id, seconds) in &saved.away {
            self.all.get_mut(&NameId(id))?.set_away(Some(age(seconds)));
        }
        Some(())
    }

    /// For a snapshot, what is spared for producers that wait for their names, if anything is.
    pub fn save_spared(&self) -> Option<Record> {
        let spared = EntriesRecord::Spared { end: self.spared_end, is_contested: self.is_contested };
        (self.spared_end > 0).then_some(Record::Entries(spared))
    }

    pub fn load_spared(&mut self, end: Offset, is_contested: bool) {
        self.spared_end = end;
        self.is_contested = is_contested;
    }

    /// What has changed in the counts. Call it before [`Self::save_changes`], whose record must come first.
    pub fn save_changed_counts(&mut self) -> SavedCounts {
        let saved = |id: &NameId| {
            let changes = self.all.get_mut(id)?.count.as_mut()?.save_changes(id.0);
            changes.filter(|_| !self.uncopied.contains(id))
        };
        self.changed.iter().filter_map(saved).collect()
    }

    /// The counts of these names, for a snapshot.
    pub fn save_counts(&self, names: &[SavedName]) -> SavedCounts {
        names.iter().filter_map(|name| Some(self.all[&NameId(name.id)].count()?.save(name.id))).collect()
    }

    /// The records that hold these counts.
    pub fn records_of(&self, counts: SavedCounts) -> impl Iterator<Item = Record> + use<> {
        let zero = |count: &SavedCount| self.all[&NameId(count.id)].count()?.save_possible_zero(count.id);
        let zeros: Vec<_> = counts.iter().filter_map(zero).collect();
        (!counts.is_empty()).then_some(Record::Counted(counts)).into_iter().chain(zeros)
    }

    /// `None` if it speaks of a name that is not there, or has no count.
    pub fn load_possible_zero(&mut self, id: u64, zero: PossibleZero) -> Option<()> {
        self.all.get_mut(&NameId(id))?.count.as_mut()?.load_possible_zero(zero);
        Some(())
    }

    /// `None` if it speaks of a name that is not there, or contradicts itself.
    pub fn load_count(&mut self, saved: SavedCount) -> Option<()> {
        self.edit(NameId(saved.id), |name| {
            name.count = Some(Box::new(Count::load(name.count.take(), saved)?));
            Some(())
        })?
    }

    /// Asks for the first names that have changed.
    #[inline(always)]
    pub fn prefetch_changed(&self, pass: Pass) {
        let changed = || self.changed.iter().take(NAMES_PREFETCHED);
        match pass {
            Pass::Shard | Pass::Lists | Pass::Topic => {}
            Pass::Parties | Pass::Details => changed().for_each(|&id| self.prefetch(pass, id)),
            Pass::Leaves => changed().filter_map(|&id| self.get(id)).for_each(Name::prefetch_saved),
        }
    }

    /// Whether the state ledger has to be told anything.
    pub fn has_changes(&self) -> bool {
        !(self.changed.is_empty() && self.forgotten.is_empty())
    }

    /// What has changed since the last call, when the topic's entries ended at `from`. They now end at `end`.
    pub fn save_changes(&mut self, from: Offset, end: Offset) -> SavedNames {
        let mut changes = SavedNames::default();
        if !std::mem::replace(&mut self.is_key_saved, self.key.is_some()) {
            changes.key = self.key.map(|key| key.0);
        }
        let forgotten = std::mem::take(&mut self.forgotten).into_iter();
        changes.forgotten = forgotten.filter(|id| !self.uncopied.contains(id)).map(|id| id.0).collect();
        for id in self.changed.drain(..) {
            let Some(name) = self.all.get_mut(&id) else { continue };
            let mut saved = SavedName::of(id, name, from, end);
            if !std::mem::replace(&mut name.is_saved, true) {
                saved.identity = Some((name.text.clone(), name.subject.clone()));
            }
            // The state ledger has never heard of the entries from `from` on.
            let removed = name.history.take_removed().into_iter().filter(|stretch| stretch.start < from);
            saved.removed.extend(removed.map(|stretch| (end - stretch.start, end - stretch.end.min(from))));
            name.is_changed = false;
            if !self.uncopied.contains(&id) {
                changes.names.push(saved);
            }
        }
        changes
    }

    /// Applies what was saved when the topic's entries ended at `end`. `None` if it contradicts what came before.
    pub fn load(&mut self, saved: SavedNames, end: Offset) -> Option<()> {
        self.key = saved.key.map(HashKey).or(self.key);
        self.is_key_saved = self.key.is_some();
        for id in saved.forgotten {
            self.remove(NameId(id))?;
        }
        for mut saved in saved.names {
            let id = NameId(saved.id);
            if let Some((text, subject)) = saved.identity.take() {
                if id >= NameId::LIMIT || self.get(id).is_some() || self.find(&text, &subject).is_some() {
                    return None;
                }
                self.insert(id, Name { is_saved: true, ..Name::new(text, subject) });
            }
            self.edit(id, |name| saved.apply(name, end))??;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use message::{Body, Metadata};

    use super::*;

    const ID: NameId = NameId(0);

    /// The name "p", with an entry at each offset below `end`. None of it has been saved.
    fn with_entries(end: Offset) -> Names {
        let mut names = Names { key: Some(HashKey([7; 16])), ..Names::default() };
        names.insert(ID, Name::new("p".into(), "".into()));
        (0..end).for_each(|offset| store(&mut names, offset));
        names
    }

    fn store(names: &mut Names, offset: Offset) {
        let metadata = Metadata { producer_name: "p", sequence_id: offset, ..Metadata::default() };
        names.replay(offset, &metadata, &Body::compose(&metadata, b"freight"));
    }

    #[test]
    fn the_key_is_saved_once_and_what_has_been_saved_is_no_longer_a_change() {
        let mut names = with_entries(1);
        assert!(names.has_changes());
        assert_eq!(names.save_changes(0, 1).key, Some([7; 16]));
        assert!(!names.has_changes());
        assert_eq!(names.save_changes(1, 1), SavedNames::default());
    }

    #[test]
    fn whatever_is_removed_between_two_checkpoints_they_load_as_the_names_then_are() {
        for (start, end) in (0..6).flat_map(|start| (start + 1..=6).map(move |end| (start, end))) {
            let (mut names, mut loaded) = (with_entries(3), Names::default());
            loaded.load(names.save_changes(0, 3), 3).unwrap();
            (3..6).for_each(|offset| store(&mut names, offset));
            names.edit(ID, |name| name.history.remove(start..end));
            let changes = names.save_changes(3, 6);
            assert_eq!(changes.names[0].removed.is_empty(), start >= 3, "only saved entries need removing");
            loaded.load(changes, 6).unwrap();
            assert_eq!(loaded.save_all(6), names.save_all(6), "without {start}..{end}");
        }
    }

    #[test]
    fn a_new_name_is_refused_if_its_id_or_its_text_is_taken_or_its_id_is_beyond_the_limit() {
        let is_loaded = |id, text: &str| {
            let mut saved = with_entries(0).save_all(0);
            saved.names[0].id = id;
            saved.names[0].identity = Some((text.into(), "".into()));
            with_entries(0).load(saved, 0).is_some()
        };
        assert!(is_loaded(1, "q"));
        assert_eq!([is_loaded(0, "q"), is_loaded(1, "p"), is_loaded(NameId::LIMIT.0, "q")], [false; 3]);
    }
}
