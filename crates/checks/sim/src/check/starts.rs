//! Where a topic's owner has saved that it starts. Retention can move that inside a ledger, and no trim then shows it.

use formats::STATE_LEDGER;
use ledger::{LedgerId, Position, ShardId};
use topics::stored::{EntriesRecord, Header, Record, SavedStart};

use super::Checker;
use super::topic::{Ordinal, Topic};

impl Checker {
    /// Whether the state ledger says that the topic starts beyond this entry.
    pub(super) fn is_before_saved_start(&self, topic: &Topic, ordinal: Ordinal) -> bool {
        let (mut start, mut own_offset) = (0, None);
        for (_, record) in self.saved_records(topic.shard).into_iter().filter(|it| Some(it.0) == topic.ledger)
        {
            match record {
                Record::Entries(EntriesRecord::StartsAt(offset)) => start = start.max(offset),
                // These tie the owner's offsets to the checker's ordinals.
                Record::Anchor(SavedStart { generation, offset })
                | Record::Trimmed(SavedStart { generation, offset }) => {
                    if let Some(first) = topic.find(Position { generation, entry: 0 }) {
                        own_offset = (offset + ordinal as u64).checked_sub(first as u64);
                    }
                }
                _ => {}
            }
        }
        own_offset.is_some_and(|offset| offset < start)
    }

    /// The records of the whole commits that a shard's state ledger still has, oldest first.
    fn saved_records(&self, shard: ShardId) -> Vec<(LedgerId, Record)> {
        let closed = self.closed().iter().filter(|(key, _)| key.shard == shard);
        let closed =
            closed.map(|(&key, it)| (key, it.ledgers.get(LedgerId::STATE).map_or(0, |it| it.entries)));
        let entries = closed.chain([(self.open_generation(shard), u64::MAX)]).flat_map(|(key, entries)| {
            (0..entries).map_while(move |entry| self.written(key, LedgerId::STATE, entry))
        });
        let (mut records, mut commit) = (Vec::new(), None);
        for entry in entries {
            let Ok(((_, header), part)) = STATE_LEDGER.take::<(u8, Header)>(&entry.bytes) else { continue };
            if header.first {
                commit = Some(Vec::new());
            }
            commit.iter_mut().for_each(|bytes| bytes.extend_from_slice(part));
            let whole = commit.take_if(|_| header.last).unwrap_or_default();
            let mut rest = &whole[..];
            while let Ok((record, after)) = STATE_LEDGER.take(rest) {
                records.push(record);
                rest = after;
            }
        }
        records
    }
}
