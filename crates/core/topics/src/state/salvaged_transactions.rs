//! What a salvage keeps of transactions: the aborts and the open ones that readable records tell of, and the commits that a
//! participant may yet ask about.
//!
//! A salvaged chain counts from zero. Old offsets are carried over only between two ledgers that are as far apart as they
//! were, since a wrong one would hide a message.

use std::collections::BTreeMap;
use std::ops::Range;

use message::TransactionId;

use crate::api::transactions::Ending;
use crate::cursor::Acked;
use crate::entries::{Chain, Offset};
use crate::stored::{CoordinatorRecord, SavedStart, TransactionRecord};
use crate::topic::Topic;

#[derive(Debug, Default)]
pub struct SalvagedTransactions {
    /// Where the topic's oldest and newest ledgers began.
    pub base: Option<SavedStart>,
    pub anchor: Option<SavedStart>,
    void: Acked,
    undecided: BTreeMap<TransactionId, Vec<Range<Offset>>>,
    edges: BTreeMap<Offset, Option<u32>>,
    /// If the topic stands for a coordinator.
    unsettled: Acked,
}

impl SalvagedTransactions {
    pub fn note(&mut self, record: TransactionRecord) {
        match record {
            TransactionRecord::Sent(id, offsets) => self.undecided.entry(id).or_default().push(offsets),
            TransactionRecord::Edge(offset, batch_size) => _ = self.edges.insert(offset, batch_size),
            TransactionRecord::Ended(id, ending) => {
                for range in
                    self.undecided.remove(&id).filter(|_| ending == Ending::Abort).unwrap_or_default()
                {
                    self.void.insert(&range);
                }
            }
            TransactionRecord::Void(offsets) => self.void.load(&offsets),
            TransactionRecord::Coordinator(CoordinatorRecord::Ended(number, Ending::Commit)) => {
                self.unsettled.insert(&(number..number.saturating_add(1)))
            }
            TransactionRecord::Coordinator(CoordinatorRecord::Settled(number)) => {
                self.unsettled.remove(number)
            }
            TransactionRecord::Coordinator(CoordinatorRecord::Remainder(numbers, _)) => {
                self.unsettled.load(&numbers)
            }
            TransactionRecord::Coordinator(_)
            | TransactionRecord::Holds(..)
            | TransactionRecord::Gaps(..)
            | TransactionRecord::KeysFrom(_)
            | TransactionRecord::Keys(..)
            | TransactionRecord::EarlyRow(_)
            | TransactionRecord::Salvaged(_)
            | TransactionRecord::AnnouncersForgotten
            | TransactionRecord::Announced(..) => {}
        }
    }

    /// The old offsets that can be trusted, and where the first of them is now.
    fn trusted(&self, chain: &Chain) -> Option<(Range<Offset>, Offset)> {
        let untrimmed = SavedStart { generation: Default::default(), offset: 0 };
        let (base, anchor) = (self.base.as_ref().unwrap_or(&untrimmed), self.anchor.as_ref()?);
        let newest = Some(chain.link_offsets(anchor.generation)).filter(|newest| !newest.is_empty())?;
        let first = chain.link_offsets(base.generation).start;
        let distance = newest.start.checked_sub(first)?;
        let end = base.offset.checked_add(newest.end - first)?;
        (anchor.offset.checked_sub(base.offset)? == distance).then_some((base.offset..end, first))
    }

    /// Gives it to a topic that has been rewound.
    pub fn restore(self, topic: &mut Topic) {
        if self.unsettled.len() > 0 {
            let record = CoordinatorRecord::Remainder(self.unsettled.save(), 0);
            topic.coordinator.get_or_insert_default().apply(&record);
        }
        // A feed gets new pointers, and goes by their sources.
        let Some((trusted, first)) = self.trusted(&topic.entries.chain).filter(|_| topic.feed.is_none())
        else {
            return;
        };
        let moved = |offset: Offset| offset.clamp(trusted.start, trusted.end) - trusted.start + first;
        let all_moved =
            |range: Range<Offset>| Some(moved(range.start)..moved(range.end)).filter(|now| !now.is_empty());
        let withheld = topic.withheld.get_or_insert_default();
        let singles = self.void.words().flat_map(|(word, _)| 64 * word..64 * (word + 1));
        let singles = singles.filter(|&offset| self.void.contains(offset)).map(|offset| offset..offset + 1);
        for range in self.void.runs().chain(singles).filter_map(all_moved) {
            withheld.void_mut().insert(&range);
        }
        for (id, ranges) in self.undecided {
            for range in ranges.into_iter().filter_map(all_moved) {
                if withheld.add(id, range.clone()) {
                    withheld.add_edge(range.start, None);
                }
                withheld.note_salvaged(id);
            }
        }
        for (&edge, &batch_size) in self.edges.range(trusted.clone()) {
            if withheld.contains(moved(edge)) {
                withheld.add_edge(moved(edge), batch_size);
            }
        }
        topic.entries.chain.set_stable_end(withheld.stable_end());
        topic.withheld.take_if(|withheld| withheld.is_empty());
    }
}
