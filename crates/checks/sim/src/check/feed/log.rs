//! The true log of a feed's partition, worked out from what was written and where each generation was closed.

use std::collections::BTreeMap;

use ledger::{GenerationId, LedgerId, Payload, Position, ShardId};
use topics::stored::Pointer;

use crate::check::ledgers::Ledgers;
use crate::check::{Step, ensure, violated};

/// A pointer whose entry was stored.
pub struct Item {
    pub position: Position,
    /// Where that entry is in its own topic.
    pub source_position: Position,
    pub payload: Payload,
    pub written_at: Step,
}

pub struct PartitionLog {
    shard: ShardId,
    pub ledger: Option<LedgerId>,
    pub items: Vec<Item>,
    /// The first pointer that has not been looked at.
    next: Position,
    /// Where each offset of each ledger lies, as far as its generations are closed.
    closed: BTreeMap<LedgerId, Vec<Position>>,
    /// The offsets of each source that have pointers.
    fed: BTreeMap<LedgerId, std::ops::Range<u64>>,
}

impl PartitionLog {
    pub fn new(shard: ShardId) -> Self {
        let next = Position { generation: GenerationId(0), entry: 0 };
        Self { shard, ledger: None, items: Vec::new(), next, closed: BTreeMap::new(), fed: BTreeMap::new() }
    }

    /// A generation is closed with so many entries in each ledger.
    pub fn close(&mut self, ledgers: &mut Ledgers, generation: GenerationId, ends: &[(LedgerId, u64)]) {
        for &(ledger, entries) in ends {
            self.closed
                .entry(ledger)
                .or_default()
                .extend((0..entries).map(|entry| Position { generation, entry }));
        }
        let entry =
            ends.iter().find(|(ledger, _)| Some(*ledger) == self.ledger).map_or(0, |&(_, entries)| entries);
        let end = Position { generation, entry };
        ensure!(self.next <= end, NeverLost, "the feed closes at {end:?}, but clients know of more");
        self.extend(ledgers, end, true);
    }

    /// A broker names this position to a client. Returns the index of its item.
    pub fn expose(&mut self, ledgers: &mut Ledgers, position: Position) -> usize {
        if position.generation == ledgers.open_generation(self.shard) {
            self.extend(ledgers, Position { entry: position.entry + 1, ..position }, false);
        }
        self.items.binary_search_by_key(&position, |item| item.position).unwrap_or_else(|_| {
            violated!(
                Order,
                "the feed shows {position:?} in shard {}, which stands for no message",
                self.shard
            )
        })
    }

    fn extend(&mut self, ledgers: &mut Ledgers, end: Position, is_closed: bool) {
        let generation = end.generation;
        self.next = self.next.max(Position { generation, entry: 0 });
        while self.next < end {
            let position = self.next;
            self.next.entry += 1;
            let Some(feed) = self.ledger else { violated!(Durable, "the feed was never written") };
            let Pointer { source, offset, .. } =
                Pointer::of(&ledgers.durable((self.shard, feed), position).payload)
                    .expect("the tap has read it before");
            let closed = self.closed.entry(source).or_default();
            let source_position = match closed.get(offset as usize) {
                Some(&position) => position,
                None if is_closed => continue,
                None => Position { generation, entry: offset - closed.len() as u64 },
            };
            let fed = self.fed.entry(source).or_insert(offset..offset);
            ensure!(
                fed.end == offset,
                Order,
                "the feed has {fed:?} of ledger {source}, and then {offset} at {position:?}"
            );
            fed.end += 1;
            let written = ledgers.durable((self.shard, source), source_position);
            self.items.push(Item {
                position,
                source_position,
                payload: written.payload.clone(),
                written_at: written.at,
            });
        }
    }

    /// An entry that was written after `since`, lies in a closed generation, and has no pointer.
    pub fn first_unfed(&self, ledgers: &Ledgers, since: Step) -> Option<String> {
        let generation = ledgers.open_generation(self.shard);
        let in_open = |entry| {
            Pointer::of(&ledgers.written((self.shard, self.ledger?), Position { generation, entry })?.payload)
        };
        let newest: Vec<_> =
            (0..).map_while(in_open).map(|pointer| (pointer.source, pointer.offset)).collect();
        let is_source = |ledger: LedgerId| ledger.is_topic() && Some(ledger) != self.ledger;
        self.closed.iter().filter(|(ledger, _)| is_source(**ledger)).find_map(|(&ledger, positions)| {
            let is_due = |position| {
                let written = ledgers.written((self.shard, ledger), position);
                written.is_some_and(|written| {
                    written.at > since
                        && !crate::billing::is_billing(&written.payload.bytes)
                        && !crate::devices::is_from_device(&written.payload.bytes)
                        && !crate::kafka::is_from_kafka(&written.payload.bytes)
                        && !crate::check::compacted::is_block(&written.payload.bytes)
                })
            };
            let is_fed = |offset| {
                self.fed.get(&ledger).is_some_and(|fed| fed.contains(&offset))
                    || newest.contains(&(ledger, offset))
            };
            let (offset, _) =
                (0..).zip(positions).find(|&(offset, &position)| !is_fed(offset) && is_due(position))?;
            Some(format!("offset {offset} of ledger {ledger} in shard {} is not in the feed", self.shard))
        })
    }
}
