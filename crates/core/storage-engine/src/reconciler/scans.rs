//! The first part of a pull that lacks most of its generation: taking the entries in the order of their sources' disks.
//!
//! One source is scanned from the oldest entry and another from the newest, until they meet. So neither needs to know the
//! other's layout, and a slow one only does less. What they leave out is then asked for by its name.

use std::collections::BTreeMap;

use ledger::protocol::{ReadId, Scan, ScanPlace, Scanned};
use ledger::reconcile::Gap;
use ledger::{ClosedGeneration, Entry, Key, NodeName};

use crate::store::RangeSets;

/// A scan also reads what is not needed, so it pays only if so many quarters of the generation are missing.
const QUARTERS_MISSING_MIN: u64 = 3;
const SOURCES_MAX: usize = 2;

#[derive(Debug)]
pub(super) struct Scans {
    missing: RangeSets,
    /// About the size of that.
    missing_bytes: u64,
    cursors: BTreeMap<NodeName, Cursor>,
    asked: Option<(ReadId, NodeName)>,
    /// What that question was expected to bring.
    expected_bytes: u64,
}

#[derive(Debug)]
struct Cursor {
    is_backward: bool,
    after: Option<ScanPlace>,
    has_ended: bool,
}

impl Scans {
    /// `None` if these `gaps` are too small a part of the generation.
    pub fn of(closed: &ClosedGeneration, gaps: &[Gap]) -> Option<Self> {
        let (mut missing, mut missing_bytes) = (RangeSets::new(), 0);
        for Gap { ledger, entries } in gaps {
            let extent = closed.ledgers.get(*ledger)?;
            missing_bytes += (entries.end - entries.start) * extent.bytes.div_ceil(extent.entries).max(1);
            missing.entry(*ledger).or_default().insert(entries.clone());
        }
        let bytes: u64 = closed.ledgers.iter().map(|(_, extent)| extent.bytes).sum();
        let scans = Self { missing, missing_bytes, cursors: BTreeMap::new(), asked: None, expected_bytes: 0 };
        (!gaps.is_empty() && 4 * missing_bytes >= QUARTERS_MISSING_MIN * bytes).then_some(scans)
    }

    /// Whether this source may bring more.
    pub fn may_ask(&self, source: &str) -> bool {
        self.cursors.get(source).map_or(self.cursors.len() < SOURCES_MAX, |it| !it.has_ended)
    }

    pub fn lack_nothing(&self) -> bool {
        self.missing.is_empty()
    }

    /// Returns the question, and about how much it will bring.
    pub fn ask(&mut self, source: &NodeName, id: ReadId, key: Key, round_bytes: u64) -> (Scan, u64) {
        let first = Cursor { is_backward: !self.cursors.is_empty(), after: None, has_ended: false };
        let Cursor { is_backward, after, .. } = *self.cursors.entry(source.clone()).or_insert(first);
        self.asked = Some((id, source.clone()));
        self.expected_bytes = round_bytes.min(self.missing_bytes);
        (Scan { id, key, is_backward, after, bytes_max: round_bytes as u32 }, self.expected_bytes)
    }

    /// What the awaited answer has brought beyond that. It has at least one entry, however large.
    pub fn excess_of(&self, answer: &Scanned) -> u64 {
        ledger::payload_bytes(&answer.entries).saturating_sub(self.expected_bytes)
    }

    /// The source whose answer is awaited.
    pub fn awaited(&self) -> Option<&NodeName> {
        self.asked.as_ref().map(|(_, source)| source)
    }

    pub fn awaits(&self, id: ReadId) -> bool {
        self.asked.as_ref().is_some_and(|(asked, _)| *asked == id)
    }

    /// Returns whether it was waiting for that node.
    pub fn give_up_on(&mut self, node: &NodeName) -> bool {
        self.asked.take_if(|(_, source)| source == node).is_some()
    }

    /// Takes the answer that it [awaits](Self::awaits). Returns its source, and those of its entries that were missing.
    pub fn on_answer(&mut self, Scanned { mut entries, last, .. }: Scanned) -> (NodeName, Vec<Entry>) {
        let (_, source) = self.asked.take().expect("it awaits this answer");
        entries.retain(|entry| entry.payload.is_intact() && self.strike_off(entry));
        self.missing_bytes = self.missing_bytes.saturating_sub(ledger::payload_bytes(&entries));
        let cursor = self.cursors.get_mut(&source).expect("it has been asked");
        // Without anything new, it has met the other.
        (cursor.after, cursor.has_ended) = (last, last.is_none() || entries.is_empty());
        (source, entries)
    }

    /// Returns whether the entry was missing.
    fn strike_off(&mut self, &Entry { ledger, id, .. }: &Entry) -> bool {
        let Some(ids) = self.missing.get_mut(&ledger).filter(|ids| ids.contains(&id)) else { return false };
        ids.remove(id..id + 1);
        if ids.is_empty() {
            self.missing.remove(&ledger);
        }
        true
    }

    /// What is still missing.
    pub fn into_gaps(self) -> impl Iterator<Item = Gap> {
        self.missing
            .into_iter()
            .flat_map(|(ledger, ids)| ids.into_iter().map(move |entries| Gap { ledger, entries }))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use ledger::{EntryId, Extent, LedgerId, OpenGeneration, Payload, WallTime};

    use super::*;

    const LEDGER: LedgerId = LedgerId(1);

    /// Of a generation with 100 entries.
    fn lacking(entries: Range<EntryId>) -> Option<Scans> {
        let (format, id, tenure) = Default::default();
        let open = OpenGeneration { format, id, tenure, seats: Vec::new() };
        let closed =
            open.close([(LEDGER, Extent { entries: 100, bytes: 100 })].into(), Vec::new(), WallTime(0));
        Scans::of(&closed.unwrap(), &[Gap { ledger: LEDGER, entries }])
    }

    /// Returns whether the source was asked to go backward, and how many of its entries were taken.
    fn answer(scans: &mut Scans, source: &str, ids: Range<EntryId>) -> (bool, usize) {
        assert!(scans.may_ask(source));
        let (Scan { id, key, is_backward, .. }, _) =
            scans.ask(&source.into(), ReadId(1), Key::default(), 1000);
        let last = Some(ScanPlace { chunk: 0, offset: ids.start });
        let entries = ids.map(|id| Entry { ledger: LEDGER, id, payload: Payload::new("x") }).collect();
        (is_backward, scans.on_answer(Scanned { id, key, entries, last }).1.len())
    }

    #[test]
    fn two_sources_meet_and_only_what_is_missing_is_taken() {
        let mut scans = lacking(0..100).unwrap();
        assert_eq!(answer(&mut scans, "a", 0..30), (false, 30));
        // Its last entries were never confirmed.
        assert_eq!(answer(&mut scans, "b", 60..110), (true, 40));
        assert_eq!(answer(&mut scans, "a", 35..70), (false, 25));
        assert_eq!(answer(&mut scans, "b", 40..60), (true, 0));
        assert_eq!(["a", "b", "c"].map(|source| scans.may_ask(source)), [true, false, false]);
        assert_eq!(
            Vec::from_iter(scans.into_gaps().map(|gap| (gap.entries.start, gap.entries.end))),
            [(30, 35)]
        );
    }

    #[test]
    fn an_entry_that_is_larger_than_its_round_counts_in_full() {
        let (mut scans, mut pace) = (lacking(0..100).unwrap(), crate::reconciler::pace::Pace::default());
        let (Scan { id, key, .. }, bytes) = scans.ask(&"a".into(), ReadId(1), Key::default(), 10);
        pace.on_asked(bytes, ledger::Time(0), 1000);
        let entries = vec![Entry { ledger: LEDGER, id: 0, payload: Payload::new(vec![0; 3000]) }];
        pace.on_excess(scans.excess_of(&Scanned { id, key, entries, last: None }), 1000);
        assert_eq!(
            [true, false].map(|is_urgent| (pace.next_at(is_urgent) - ledger::Time(0)).as_secs()),
            [3, 3]
        );
    }

    #[test]
    fn a_hole_is_not_worth_a_scan() {
        assert!(lacking(0..50).is_none() && lacking(20..100).is_some());
    }
}
