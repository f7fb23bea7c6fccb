//! The ledger number in a message id.
//!
//! It is the generation, under a tag that no other topic of the cluster has.
//! Clients keep the ids of many topics in one set, and lose track of a message whose id is there already.
//! A shard's tags rise from topic to topic, so ids rise even when a topic is deleted and made anew.
//!
//! A loss can take the memory of which tags were given out, so that a topic comes back with a lower one. Generation
//! numbers skip ahead after an accepted loss, and from then on the skips come before the tag. So each raises every id.
//!
//! | Generation | The 63 bits of the ledger number |
//! |---|---|
//! | Without skips | 27 of the tag, which never begins with two ones, and 36 of the generation |
//! | With skips | Two ones, 8 of the skips, 27 of the tag, and 26 of the generation's count |
//!
//! A shard that has used up its tags numbers its further topics in another way (`late.rs`).

use ledger::{GenerationId, Position, ShardId};

use super::late::{LATE_FROM, Late};
use crate::api::MessageId;
use crate::stored::Spacing;

/// Java's helper that packs an id into 64 bits keeps this many bits of the ledger number, so it drops just the tag.
const GENERATION_BITS: u32 = 36;
const TAGS: u64 = 1 << (63 - GENERATION_BITS);
/// A higher tag would look like the beginning of a late topic's id, or of one with skips.
const TAGS_USABLE: u64 = LATE_FROM >> GENERATION_BITS;
/// The lowest ledger number of a generation with skips.
const SKIPPED_FROM: u64 = (TAGS / 4 * 3) << GENERATION_BITS;
const COUNT_BITS: u32 = 26;
/// Earlier builds raised the tags by this much for each skip, up to so many times. Their ids keep their meaning.
const EARLIER_SKIPS: (u64, u64) = (TAGS / 64, 32);

/// The first position that is not before this id, in a generation that this build has opened. `None` is before them all.
///
/// It lets the simulator's checker do without any knowledge of how an id is made up.
pub fn position_of(id: MessageId) -> Option<Position> {
    let entry = (id.entry >= 0).then(|| Spacing::Spaced.entry_of(id.entry).unwrap_or_else(|next| next))?;
    Some(Position { generation: generation_of(id.ledger)?, entry })
}

/// Whether this is a stand-in for an early chunk, in a generation that this build has opened.
pub fn is_stand_in(id: MessageId) -> bool {
    Spacing::Spaced.is_stand_in(id.entry)
}

/// What Java's helper leaves of an id.
#[inline]
pub fn packed(id: MessageId) -> MessageId {
    MessageId { ledger: id.ledger & ((1 << GENERATION_BITS) - 1), ..id }
}

/// Whether a ledger number has a tag at all. Java's helper drops it, and the latest id has none.
pub fn has_tag(ledger: i64) -> bool {
    ledger >> GENERATION_BITS > 0 && ledger != MessageId::LATEST.ledger
}

/// The generation that the ledger number of a message id names. `None` is before them all.
fn generation_of(ledger: i64) -> Option<GenerationId> {
    let number = u64::try_from(ledger).ok()?;
    Some(match number.checked_sub(SKIPPED_FROM) {
        Some(rest) => GenerationId::new(
            GenerationId::SKIPS.start + (rest >> COUNT_BITS) / TAGS,
            rest % (1 << COUNT_BITS),
        ),
        None if number >= LATE_FROM => GenerationId::default(),
        None => GenerationId(number % (1 << GENERATION_BITS)),
    })
}

fn ledger_number(tag: u64, generation: GenerationId) -> i64 {
    let number = match generation.skips().checked_sub(GenerationId::SKIPS.start) {
        Some(_) if probe::planted(probe::Bug::ReuseGivenUpTags) => {
            (tag % TAGS) << GENERATION_BITS | generation.0
        }
        Some(skips) => SKIPPED_FROM + ((skips * TAGS + tag % TAGS) << COUNT_BITS) + generation.count(),
        None => {
            let raised = tag + generation.skips().min(EARLIER_SKIPS.1) * EARLIER_SKIPS.0;
            (raised % TAGS) << GENERATION_BITS | generation.0
        }
    };
    number.cast_signed()
}

/// From 1, so that an id without its tag is never taken for an earlier topic's.
fn tag_of(ordinal: u64, shard: ShardId, shards: u32) -> u64 {
    1 + u64::from(shard.0) + ordinal.saturating_sub(1).min(u32::MAX.into()) * u64::from(shards)
}

/// All that one topic's ids are made from.
#[derive(Debug, Default)]
pub struct Numbering {
    tag: u64,
    /// The tag of its shard's first topic.
    first_tag: u64,
    /// What it has instead of a tag, if its shard had none left.
    late: Option<Late>,
    /// Its ledgers in the generations below this are of format 2.
    pub dense_below: GenerationId,
}

impl Numbering {
    /// Every owner comes to the same tag.
    pub fn set_tag(&mut self, ordinal: u64, shard: ShardId, shards: u32) {
        self.first_tag = tag_of(1, shard, shards);
        self.tag = tag_of(ordinal, shard, shards);
        self.late = Late::new(ordinal, shard, shards);
    }

    /// Whether a shard has a tag for the topic with this ordinal.
    pub fn has_tag_for(ordinal: u64, shard: ShardId, shards: u32) -> bool {
        tag_of(ordinal, shard, shards) < TAGS_USABLE
    }

    /// A generation, as message ids name it.
    pub fn ledger_number(&self, generation: GenerationId) -> i64 {
        match self.late {
            Some(late) => late.ledger_number(generation).cast_signed(),
            None => ledger_number(self.tag, generation),
        }
    }

    pub fn id_at(&self, position: Position) -> MessageId {
        let Position { generation, entry } = position;
        MessageId { ledger: self.ledger_number(generation), entry: self.spacing(generation).number_of(entry) }
    }

    pub fn spacing(&self, generation: GenerationId) -> Spacing {
        if generation < self.dense_below { Spacing::Dense } else { Spacing::Spaced }
    }

    /// The generation that a ledger number names, if it is meant for this topic, whose ledgers are in `generations`.
    pub fn generation_of(
        &self,
        ledger: i64,
        mut generations: impl Iterator<Item = GenerationId>,
    ) -> Option<GenerationId> {
        let low = GenerationId(u64::try_from(ledger).ok()? % (1 << GENERATION_BITS));
        let first_skipped = GenerationId::new(GenerationId::SKIPS.start, 0);
        if let Some(late) = self.late {
            let is_packed = |&it: &GenerationId| self.ledger_number(it) % (1 << GENERATION_BITS) == ledger;
            Some(if low.0.cast_signed() == ledger {
                generations.find(is_packed).unwrap_or_default()
            } else {
                late.generation_from(ledger.cast_unsigned())
            })
        } else if low < first_skipped && ledger == self.ledger_number(low) {
            // An earlier build may have given out a tag that is no longer usable.
            Some(low)
        } else if low.0.cast_signed() == ledger {
            // Java's helper has dropped the skips, if there were any. The count tells our generations apart.
            let mut generations = generations.filter(|&generation| generation >= first_skipped);
            let is_meant = |&generation: &GenerationId| {
                self.ledger_number(generation) % (1 << GENERATION_BITS) == ledger
            };
            Some(generations.find(is_meant).unwrap_or(low.min(first_skipped)))
        } else {
            generation_of(ledger)
        }
    }

    /// The generation from `first` to `last`, with the skips of the latter, whose number Java's helper packs into `ledger`.
    pub fn unpack(&self, ledger: i64, first: GenerationId, last: GenerationId) -> Option<GenerationId> {
        let number_at = |count| self.ledger_number(GenerationId::new(last.skips(), count));
        let step = number_at(1).abs_diff(number_at(0));
        let distance = self.ledger_number(last).wrapping_sub(ledger).cast_unsigned() % (1 << GENERATION_BITS);
        let count = last.count().checked_sub(distance / step)?;
        (distance.is_multiple_of(step) && count >= first.count())
            .then(|| GenerationId::new(last.skips(), count))
    }

    /// Whether a ledger number is surely another topic's. One that Java's helper has packed is judged by what is left of
    /// its tag: ten bits after a skip, a late topic's slot, and otherwise nothing.
    pub fn is_foreign(
        &self,
        ledger: i64,
        mut generations: impl Iterator<Item = GenerationId> + Clone,
    ) -> bool {
        let Some(generation) = self.generation_of(ledger, generations.clone()) else { return false };
        let own = self.ledger_number(generation);
        if ledger >> GENERATION_BITS > 0 {
            return ledger != own;
        }
        // A packed number leads to its generation only while that is in the chain.
        let may_be_trimmed = match self.late {
            Some(late) => late.has_slot_of(ledger.cast_unsigned()),
            None => ledger.cast_unsigned() >> COUNT_BITS == self.tag % (1 << (GENERATION_BITS - COUNT_BITS)),
        };
        let is_known = generation.skips() == 0 || generations.any(|own| own == generation);
        !(may_be_trimmed || (is_known && ledger == own % (1 << GENERATION_BITS)))
    }

    /// Whether a ledger number that leads to `generation` may be that of a deleted topic of this shard, which came earlier.
    pub fn may_be_namesakes(&self, ledger: i64, generation: GenerationId) -> bool {
        (ledger_number(self.first_tag, generation)..self.ledger_number(generation)).contains(&ledger)
    }

    pub fn is_late(&self) -> bool {
        self.late.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbering(ordinal: u64, shard: u32) -> Numbering {
        let mut numbering = Numbering::default();
        numbering.set_tag(ordinal, ShardId(shard), 1024);
        numbering
    }

    #[test]
    fn a_late_topic_is_above_every_tag_and_below_the_next_skip() {
        let first = Late::free_ordinal(1, [].into_iter(), 1024).unwrap();
        let last = first + (1 << 40) - 1;
        assert_eq!(Late::free_ordinal(last, [].into_iter(), 1024), Some(last));
        assert_eq!(Late::free_ordinal(last + 1, [].into_iter(), 1024), None);
        for skips in [0, 512, 766] {
            let (oldest, newest) = (GenerationId::new(skips, 0), GenerationId::new(skips, (1 << 26) - 1));
            let next = GenerationId::new((skips + 1).max(512), 0);
            assert!(ledger_number(TAGS_USABLE - 1, newest) < numbering(first, 0).ledger_number(oldest));
            assert!(numbering(last, 0).ledger_number(newest) < numbering(first, 1).ledger_number(oldest));
            assert!(numbering(last, 1023).ledger_number(newest) < ledger_number(1, next));
        }
    }

    #[test]
    fn every_skip_raises_every_id_until_no_more_are_allowed() {
        let mut generation = GenerationId(5);
        while generation.may_skip() {
            let highest = ledger_number(TAGS_USABLE - 1, generation);
            generation = generation.after_loss();
            assert!(highest < ledger_number(1, generation), "at {generation}");
            assert_eq!(generation_of(ledger_number(TAGS_USABLE - 1, generation)), Some(generation));
        }
    }
}
