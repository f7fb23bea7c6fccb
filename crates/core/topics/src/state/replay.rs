//! Applying a snapshot and the commits after it, a few steps at a time.
//!
//! A lane that applied a large state in one turn would send no heartbeat meanwhile. It would lose the shard, and so
//! would every successor. One record can hold all of a topic's names, so even that is applied in pieces.

use std::collections::BTreeMap;

use formats::STATE_LEDGER;
use ledger::{LedgerId, Payload};

use super::format::StateError;
use crate::entries::Offset;
use crate::shared::BYTES_PER_STEP;
use crate::stored::{Header, Record, SavedName, SavedNames};
use crate::topic::Table;

/// The place of [`Record::Checkpoint`] in its list.
const CHECKPOINT: u32 = 3;
/// The fields of such a record, up to the number of its names.
type CheckpointHead = (Offset, Option<u32>, Option<[u8; 16]>, Vec<u64>, u64);

/// Copying is so much cheaper than applying that this many bytes count as a step.
const COPIED_BYTES_PER_STEP: usize = 16 * BYTES_PER_STEP;

/// The topics as far as they have been loaded.
#[derive(Debug)]
pub struct Replay {
    pub table: Table,
    /// The size of the first commit, which is the snapshot.
    pub snapshot_bytes: Option<usize>,
    /// The offsets of the snapshot's first entry, and of the next entry to take.
    first: Offset,
    next: Offset,
    commit: Vec<u8>,
    /// How much of that commit has been applied, once it is whole.
    applied: Option<usize>,
    checkpoint: Option<Checkpoint>,
    /// Whether entries may be missing between those that there are.
    follows_loss: bool,
}

/// What is left of a checkpoint that is being applied.
#[derive(Debug)]
struct Checkpoint {
    ledger: LedgerId,
    end: Offset,
    forgotten: std::vec::IntoIter<u64>,
    names: u64,
}

impl Replay {
    /// No commit has more than `bytes_max`. Room for that is made at once, since growing would copy it all in one turn.
    pub fn new(snapshot_at: Offset, bytes_max: usize, follows_loss: bool) -> Self {
        Self {
            table: Table::default(),
            snapshot_bytes: None,
            first: snapshot_at,
            next: snapshot_at,
            commit: Vec::with_capacity(bytes_max),
            applied: None,
            checkpoint: None,
            follows_loss,
        }
    }

    /// The first entry that it still needs.
    pub fn next(&self) -> Offset {
        self.next
    }

    /// Uses up `steps`, or returns true once every whole commit has been applied.
    pub fn advance(
        &mut self,
        entries: &BTreeMap<Offset, Payload>,
        steps: &mut usize,
    ) -> Result<bool, StateError> {
        while *steps > 0 {
            let cost = match (self.applied, entries.get(&self.next)) {
                (Some(applied), _) => self.apply_next(applied)?,
                (None, Some(entry)) => self.take(entry)?,
                (None, None) => return self.snapshot_bytes.map(|_| true).ok_or(StateError::NoSnapshot),
            };
            *steps = steps.saturating_sub(1 + cost);
        }
        Ok(false)
    }

    /// Adds an entry to the commit, and returns the further steps that this took.
    fn take(&mut self, entry: &Payload) -> Result<usize, StateError> {
        let index = self.next - self.first;
        self.next += 1;
        let (header, part) = Header::unwrap(entry)?;
        if self.snapshot_bytes.is_none() && header.first != (index == 0) {
            return Err(StateError::NoSnapshot);
        }
        if header.first && !self.commit.is_empty() {
            probe::reached("state: an earlier owner's unfinished commit is ignored");
            self.commit.clear();
        }
        self.commit.extend_from_slice(part);
        // From a snapshot's last entry on, every entry points at its beginning, unless entries are missing.
        if (header.last || self.snapshot_bytes.is_some()) && header.snapshot_distance != Some(index) {
            return Err(StateError::NoSnapshot);
        }
        if header.last {
            if probe::planted(probe::Bug::MisreadsState) {
                self.commit = vec![u8::MAX];
            }
            self.snapshot_bytes.get_or_insert(self.commit.len());
            self.applied = Some(0);
        }
        Ok(part.len() / COPIED_BYTES_PER_STEP)
    }

    /// Applies the record or the name that begins at `applied`, and returns the further steps that this took.
    fn apply_next(&mut self, applied: usize) -> Result<usize, StateError> {
        let bytes = &self.commit[applied..];
        let (ledger, fits, rest) = match &mut self.checkpoint {
            Some(Checkpoint { ledger, end, forgotten, names }) => {
                let (mut saved, mut rest) = (SavedNames::default(), bytes);
                if let Some(id) = forgotten.next() {
                    saved.forgotten.push(id);
                } else {
                    let (name, after) = STATE_LEDGER.take::<SavedName>(bytes)?;
                    saved.names.push(name);
                    rest = after;
                    *names -= 1;
                }
                (*ledger, self.table[*ledger].producers.names.load(saved, *end), rest)
            }
            None => match STATE_LEDGER.take::<(LedgerId, u32)>(bytes) {
                _ if bytes.is_empty() => (LedgerId::STATE, Some(()), bytes),
                Ok(((ledger, CHECKPOINT), fields)) => {
                    let ((end, last_batch_size, key, forgotten, names), rest) =
                        STATE_LEDGER.take::<CheckpointHead>(fields)?;
                    self.checkpoint =
                        Some(Checkpoint { ledger, end, forgotten: forgotten.into_iter(), names });
                    let names = SavedNames { key, ..SavedNames::default() };
                    (
                        ledger,
                        Record::Checkpoint { end, last_batch_size, names }.apply(ledger, &mut self.table),
                        rest,
                    )
                }
                Ok(_) | Err(_) => {
                    let ((ledger, record), rest) = STATE_LEDGER.take::<(LedgerId, Record)>(bytes)?;
                    (ledger, record.apply(ledger, &mut self.table), rest)
                }
            },
        };
        match (fits, StateError::Mismatch(ledger)) {
            (Some(()), _) => {}
            (None, error) if self.follows_loss => return Err(error),
            // Commits with none missing between them never contradict each other. If they seem to, then another build
            // gave these bytes another meaning.
            (None, error) => return Err(STATE_LEDGER.undecodable(error).into()),
        }
        self.checkpoint.take_if(|left| left.names == 0 && left.forgotten.len() == 0);
        let taken = bytes.len() - rest.len();
        self.applied = (!rest.is_empty() || self.checkpoint.is_some()).then_some(applied + taken);
        if self.applied.is_none() {
            self.commit.clear();
        }
        Ok(taken / BYTES_PER_STEP)
    }
}

#[cfg(test)]
mod tests {
    use records::TopicName;

    use super::*;
    use crate::stored::{SavedStretch, SubscriptionId};

    /// Returns the size of the snapshot.
    fn load(entries: impl IntoIterator<Item = Payload>) -> Result<usize, StateError> {
        let (mut replay, mut steps) = (Replay::new(0, 0, false), usize::MAX);
        replay.advance(&(0..).zip(entries).collect(), &mut steps)?;
        Ok(replay.snapshot_bytes.unwrap())
    }

    fn entry(distance: u64) -> Payload {
        Header { snapshot_distance: Some(distance), first: true, last: true }.wrap(&[])
    }

    #[test]
    fn an_earlier_builds_list_of_delayed_entries_hides_nothing() {
        let (ledger, id, mut table) = (LedgerId(1), SubscriptionId::default(), Table::default());
        let stretch = SavedStretch { offsets: 0..3, due: ledger::WallTime(u64::MAX), entries: 2 };
        let topic = Record::Created(TopicName::parse("freight").unwrap());
        for record in [topic, Record::Subscribed(id, "billing".into()), Record::Postponed(id, vec![stretch])]
        {
            record.apply(ledger, &mut table).unwrap();
        }
        assert_eq!(table[ledger].subscriptions[0].dispatcher.postponed().rest_from(1), None);
    }

    #[test]
    fn an_ordinary_commit_is_not_taken_for_a_snapshot() {
        assert_eq!(load([entry(0)]), Ok(0));
        assert_eq!(load([entry(3)]), Err(StateError::NoSnapshot));
    }

    #[test]
    fn a_stale_pointer_that_hits_an_older_snapshot_is_not_believed() {
        // Two snapshots, and a commit that was the second after the later one.
        assert_eq!(load([0, 0, 2].map(entry)), Err(StateError::NoSnapshot));
    }

    /// Earlier builds wrote every snapshot so, and any commit can still have many names in one record.
    #[test]
    fn one_record_with_all_of_a_topics_names_is_applied_a_name_at_a_time() {
        let name = |id: u64| SavedName {
            id,
            identity: Some((id.to_string().into(), "".into())),
            complete_end: 1,
            begun_beyond: 0,
            removed: Default::default(),
            added: Default::default(),
        };
        let (ledger, mut commit) = (LedgerId(1), Vec::new());
        Record::Created(TopicName::parse("freight").unwrap()).write(ledger, &mut commit);
        for (forgotten, names) in [(0..0, 0..1_000), (0..600, 1_000..1_001)] {
            let names =
                SavedNames { key: None, forgotten: forgotten.collect(), names: names.map(name).collect() };
            Record::Checkpoint { end: 0, last_batch_size: Some(7), names }.write(ledger, &mut commit);
        }
        let entries =
            [(0, Header { snapshot_distance: Some(0), first: true, last: true }.wrap(&commit))].into();

        let (mut replay, mut loaded) = (Replay::new(0, 0, false), 0);
        while !replay.advance(&entries, &mut 10).unwrap() {
            let now = replay.table.get_mut(ledger).map_or(0, |topic| topic.producers.names.len());
            assert!(now.abs_diff(std::mem::replace(&mut loaded, now)) <= 10);
        }
        assert!(loaded >= 400, "the last turn did little too");
        let topic = &replay.table[ledger];
        assert_eq!((topic.producers.names.len(), topic.entries.last_batch_size), (401, Some(7)));
    }
}
