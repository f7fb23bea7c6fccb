//! A chain of ledgers, numbered as one.
//!
//! Every confirmed entry has an *offset*: dense, and the same under every owner. Cursors and
//! checkpoints use offsets, so only this file knows that generations interrupt the numbering.
//!
//! The ledger number in a message id is the generation, under a tag that no other topic of the cluster has.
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

use std::ops::Range;

use ledger::protocol::Span;
use ledger::{
    ClosedGeneration, Extent, GenerationFormat, GenerationId, LedgerId, Position, ShardId, WallTime,
};

use super::growth::reserve_sparingly;
use super::late::{LATE_FROM, Late};
use crate::api::MessageId;
use crate::stored::{SavedLedger, Spacing};

pub type Offset = u64;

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

/// Whether this is a [stand-in](Chain::stand_in), in a generation that this build has opened.
pub fn is_stand_in(id: MessageId) -> bool {
    Spacing::Spaced.is_stand_in(id.entry)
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

/// Where a chain begins. Deleting its older ledgers takes a while, so any that still exist are ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Start {
    pub generation: GenerationId,
    pub offset: Offset,
}

/// One ledger of the chain. It is never empty.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub generation: GenerationId,
    pub end: Offset,
    pub bytes: u64,
    /// No entry in it is younger.
    pub newest: WallTime,
}

#[derive(Debug, Default)]
pub struct Chain {
    tag: u64,
    /// The tag of its shard's first topic.
    first_tag: u64,
    /// What it has instead of a tag, if its shard had none left.
    late: Option<Late>,
    /// Its ledgers in the generations below this are of format 2.
    dense_below: GenerationId,
    /// Where its oldest ledger begins.
    base: Start,
    /// Its first entry that retention has left, which may lie inside a ledger.
    start: Offset,
    links: Vec<Link>,
}

impl Chain {
    /// Call it before any id is given out. Every owner comes to the same tag.
    pub fn set_tag(&mut self, ordinal: u64, shard: ShardId, shards: u32) {
        self.first_tag = tag_of(1, shard, shards);
        self.tag = tag_of(ordinal, shard, shards);
        self.late = Late::new(ordinal, shard, shards);
    }

    /// Whether a shard has a tag for the topic with this ordinal.
    pub fn has_tag_for(ordinal: u64, shard: ShardId, shards: u32) -> bool {
        tag_of(ordinal, shard, shards) < TAGS_USABLE
    }

    /// The generation that a ledger number names, if it is meant for this topic.
    pub fn generation_of(&self, ledger: i64) -> Option<GenerationId> {
        let low = GenerationId(u64::try_from(ledger).ok()? % (1 << GENERATION_BITS));
        let first_skipped = GenerationId::new(GenerationId::SKIPS.start, 0);
        if let Some(late) = self.late {
            let is_packed = |&it: &GenerationId| self.ledger_number(it) % (1 << GENERATION_BITS) == ledger;
            let mut generations = self.links.iter().map(|link| link.generation);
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
            let skipped = &self.links[self.links.partition_point(|link| link.generation < first_skipped)..];
            let mut generations = skipped.iter().map(|link| link.generation);
            let is_meant = |&generation: &GenerationId| {
                self.ledger_number(generation) % (1 << GENERATION_BITS) == ledger
            };
            Some(generations.find(is_meant).unwrap_or(low.min(first_skipped)))
        } else {
            generation_of(ledger)
        }
    }

    /// Whether a ledger number is surely another topic's. One that Java's helper has packed is judged by what is left of
    /// its tag: ten bits after a skip, a late topic's slot, and otherwise nothing.
    pub fn is_foreign(&self, ledger: i64) -> bool {
        let Some(generation) = self.generation_of(ledger) else { return false };
        let own = self.ledger_number(generation);
        if ledger >> GENERATION_BITS > 0 {
            return ledger != own;
        }
        // A packed number leads to its generation only while that is in the chain.
        let may_be_trimmed = match self.late {
            Some(late) => late.has_slot_of(ledger.cast_unsigned()),
            None => ledger.cast_unsigned() >> COUNT_BITS == self.tag % (1 << (GENERATION_BITS - COUNT_BITS)),
        };
        let is_known = generation.skips() == 0
            || self.links.binary_search_by_key(&generation, |link| link.generation).is_ok();
        !(may_be_trimmed || (is_known && ledger == own % (1 << GENERATION_BITS)))
    }

    /// Whether it has a tag at all, and that is another topic's. Java's helper drops the tag, and the latest id has none.
    pub fn names_another_topic(&self, ledger: i64) -> bool {
        ledger >> GENERATION_BITS > 0 && ledger != MessageId::LATEST.ledger && self.is_foreign(ledger)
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

    /// Whether any of its ledgers is from before the upgrade to format 3.
    pub fn has_format_2(&self) -> bool {
        self.links.first().is_some_and(|link| link.generation < self.dense_below)
    }

    fn spacing(&self, generation: GenerationId) -> Spacing {
        if generation < self.dense_below { Spacing::Dense } else { Spacing::Spaced }
    }

    /// An id for the earlier chunks of the message whose last chunk is at `last`. It is above the id of every earlier
    /// entry, names none, and leads to that message.
    pub fn stand_in(&self, last: Offset) -> MessageId {
        let previous = self.position(last - 1);
        self.spacing(previous.generation).stand_in(self.id_at(previous), self.id(last))
    }

    /// The id that an ack means, if it means any. Clients ack the stand-ins of a message that they have given up waiting
    /// for, which must come again. And to ack all before a batch, they take one from its number.
    #[inline]
    pub fn meant_by_ack(&self, id: MessageId, is_cumulative: bool) -> Option<MessageId> {
        // Such a number means itself under either spacing.
        if Spacing::Spaced.entry_of(id.entry).is_ok() {
            return Some(id);
        }
        let spacing =
            self.generation_of(id.ledger).map_or(Spacing::Dense, |generation| self.spacing(generation));
        match spacing.entry_of(id.entry) {
            Err(_) if spacing.is_stand_in(id.entry) => None,
            Err(next @ 1..) if is_cumulative => Some(MessageId { entry: spacing.number_of(next - 1), ..id }),
            Ok(_) | Err(_) => Some(id),
        }
    }

    /// What the ids of each ledger are made from.
    pub fn numbered_ledgers(&self) -> impl Iterator<Item = SavedLedger> {
        self.links.iter().enumerate().map(|(index, link)| SavedLedger {
            offsets: self.first_of(index)..link.end,
            number: self.ledger_number(link.generation),
            spacing: self.spacing(link.generation),
        })
    }

    pub fn start(&self) -> Start {
        Start { offset: self.start, ..self.base }
    }

    /// Where its oldest ledger begins, although that one's first entries may be gone.
    pub fn base(&self) -> Start {
        self.base
    }

    pub fn end(&self) -> Offset {
        self.links.last().map_or(self.base.offset, |link| link.end)
    }

    /// Where its newest ledger begins.
    pub fn anchor(&self) -> Option<Start> {
        let index = self.links.len().checked_sub(1)?;
        Some(Start { generation: self.links[index].generation, offset: self.first_of(index) })
    }

    /// Whether a ledger that has not been trimmed still begins where it did. If not, one before it is missing.
    pub fn agrees_with(&self, anchor: Start) -> bool {
        let index = self.links.binary_search_by_key(&anchor.generation, |link| link.generation);
        anchor.generation < self.base.generation
            || index.is_ok_and(|index| self.first_of(index) == anchor.offset)
    }

    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// Adds its ledger in a closed generation, unless that has been trimmed.
    pub fn add_closed(&mut self, generation: &ClosedGeneration, extent: Extent) {
        if generation.format == GenerationFormat::V2 {
            self.dense_below = generation.id.next();
        }
        self.extend(generation.id, extent, generation.closed_at);
    }

    fn extend(&mut self, generation: GenerationId, extent: Extent, newest: WallTime) {
        if generation >= self.base.generation && extent.entries > 0 {
            let end = self.end().saturating_add(extent.entries);
            reserve_sparingly(&mut self.links);
            self.links.push(Link { generation, end, bytes: extent.bytes, newest });
        }
    }

    /// Adds an entry that has just been confirmed.
    pub fn push(&mut self, position: Position, bytes: usize, now: WallTime) -> Offset {
        let offset = self.end();
        match self.links.last_mut() {
            Some(link) if link.generation == position.generation => {
                *link = Link { end: offset + 1, bytes: link.bytes + bytes as u64, newest: now, ..*link };
            }
            _ => self.extend(position.generation, Extent { entries: 1, bytes: bytes as u64 }, now),
        }
        assert_eq!(self.position(offset), position, "entries are confirmed in order and without gaps");
        offset
    }

    /// Lets go of the ledgers before `base`.
    pub fn trim(&mut self, base: Start) {
        self.links.retain(|link| link.generation >= base.generation);
        self.base = base;
        self.start = self.start.max(base.offset);
    }

    /// Lets it begin at any offset from its base on. The entries before that keep their ids until their ledgers go.
    pub fn start_at(&mut self, offset: Offset) {
        self.start = offset.max(self.base.offset);
    }

    pub fn link_of(&self, offset: Offset) -> &Link {
        &self.links[self.index_of(offset)]
    }

    pub fn position(&self, offset: Offset) -> Position {
        let index = self.index_of(offset);
        Position { generation: self.links[index].generation, entry: offset - self.first_of(index) }
    }

    pub fn id(&self, offset: Offset) -> MessageId {
        self.id_at(self.position(offset))
    }

    /// The id of the entry before `offset`; with entry -1 if the chain holds none.
    pub fn id_before(&self, offset: Offset) -> MessageId {
        if offset > self.start {
            self.id(offset - 1)
        } else if self.start < self.end() {
            MessageId { ledger: self.ledger_number(self.link_of(self.start).generation), entry: -1 }
        } else {
            MessageId::EARLIEST
        }
    }

    /// The offset of the entry with this id or else, as the error, that of the first one after it.
    pub fn find(&self, ledger: i64, entry: i64) -> Result<Offset, Offset> {
        match self.find_in_ledgers(ledger, entry) {
            Ok(offset) | Err(offset) if offset < self.start => Err(self.start),
            found => found,
        }
    }

    /// Whether retention has let go of the place that this id names.
    pub fn has_trimmed(&self, id: MessageId) -> bool {
        self.generation_of(id.ledger) < Some(self.base.generation)
            || self.find_in_ledgers(id.ledger, id.entry).is_ok_and(|offset| offset < self.start)
    }

    fn find_in_ledgers(&self, ledger: i64, entry: i64) -> Result<Offset, Offset> {
        let Some(generation) = self.generation_of(ledger) else { return Err(self.base.offset) };
        let index = self.links.partition_point(|link| link.generation < generation);
        let first = self.first_of(index);
        let Some(link) = self.links.get(index).filter(|link| link.generation == generation) else {
            return Err(first);
        };
        match self.spacing(generation).entry_of(entry) {
            Ok(entry) if entry < link.end - first => Ok(first + entry),
            Ok(next) | Err(next) => Err(first + next.min(link.end - first)),
        }
    }

    /// Like [`Self::find`], for a client that names a place rather than an entry. An id that may be a deleted
    /// namesake's comes before all of ours. Any other tag is ignored, since Java's helper drops it.
    pub fn offset_from(&self, ledger: i64, entry: i64) -> Offset {
        if self.late.is_some() {
            let entry = if self.names_another_topic(ledger) { -1 } else { entry };
            return self.find(ledger, entry).unwrap_or_else(|next| next);
        }
        let earlier_topics =
            |generation| ledger_number(self.first_tag, generation)..self.ledger_number(generation);
        if self.generation_of(ledger).is_some_and(|generation| earlier_topics(generation).contains(&ledger)) {
            return self.start;
        }
        self.find(ledger, entry).unwrap_or_else(|next| next)
    }

    /// As much of the start of `offsets` as lies in one ledger, and likely fits in `bytes_max`.
    pub fn span(&self, ledger: LedgerId, offsets: Range<Offset>, bytes_max: u32) -> Span {
        let index = self.index_of(offsets.start);
        let link = self.links[index];
        let first = self.first_of(index);
        let entries = offsets.start - first..offsets.end.min(link.end) - first;
        let expected =
            self.mean_bytes(offsets.start).saturating_mul(entries.end - entries.start).saturating_mul(2);
        Span {
            generation: link.generation,
            ledger,
            entries,
            bytes_max: expected.min(bytes_max.into()) as u32,
        }
    }

    /// The size of an entry of the ledger that holds `offset`, rounded up.
    pub fn mean_bytes(&self, offset: Offset) -> u64 {
        let index = self.index_of(offset);
        self.links[index].bytes / (self.links[index].end - self.first_of(index)) + 1
    }

    /// The size of the entries from `offset` on, taking those of one ledger to be alike.
    pub fn bytes_from(&self, offset: Offset) -> u64 {
        let index = self.links.partition_point(|link| link.end <= offset);
        let Some((link, later)) = self.links[index..].split_first() else { return 0 };
        let entries = link.end - self.first_of(index);
        let share = u128::from(link.bytes) * u128::from(entries.min(link.end - offset)) / u128::from(entries);
        share as u64 + later.iter().map(|link| link.bytes).sum::<u64>()
    }

    fn index_of(&self, offset: Offset) -> usize {
        assert!((self.base.offset..self.end()).contains(&offset), "offset {offset} is outside {self:?}");
        let last = self.links.len() - 1;
        if offset >= self.first_of(last) {
            last
        } else {
            self.links.partition_point(|link| link.end <= offset)
        }
    }

    fn first_of(&self, index: usize) -> Offset {
        index.checked_sub(1).map_or(self.base.offset, |before| self.links[before].end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ids_of_earlier_builds_keep_their_meaning() {
        for (ordinal, skips, number) in [(1, 3, 0x600_0010_0c00_0005), (131_000, 0, 0x7fed_c010_0000_0005)] {
            let mut chain = Chain::default();
            chain.set_tag(ordinal, ShardId(0), 1024);
            chain.extend(GenerationId::new(skips, 5), Extent { entries: 9, bytes: 9 }, WallTime(0));
            assert_eq!((chain.id(7).ledger, chain.find(number, 28)), (number, Ok(7)));
        }
    }

    fn chain(ordinal: u64, shard: u32) -> Chain {
        let mut chain = Chain::default();
        chain.set_tag(ordinal, ShardId(shard), 1024);
        chain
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
            assert!(ledger_number(TAGS_USABLE - 1, newest) < chain(first, 0).ledger_number(oldest));
            assert!(chain(last, 0).ledger_number(newest) < chain(first, 1).ledger_number(oldest));
            assert!(chain(last, 1023).ledger_number(newest) < ledger_number(1, next));
        }
    }

    #[test]
    fn a_late_topic_finds_its_own_ids_and_starts_after_a_namesakes() {
        let ordinal = Late::free_ordinal(1, [].into_iter(), 1024).unwrap() + 1;
        let generations = [GenerationId(5), GenerationId(6), GenerationId(6).after_loss()];
        let mut late = chain(ordinal, 7);
        for generation in generations {
            late.extend(generation, Extent { entries: 9, bytes: 9 }, WallTime(0));
        }
        for offset in 0..27 {
            let id = late.id(offset);
            assert!(!late.is_foreign(id.ledger) && late.find(id.ledger, id.entry) == Ok(offset));
            assert_eq!(late.offset_from(id.ledger % (1 << 36), id.entry), offset);
            assert!(!late.is_foreign(id.ledger % (1 << 36)));
        }
        for namesake in [chain(98_000, 7), chain(ordinal - 1, 7)] {
            let ledger = namesake.ledger_number(generations[0]);
            assert!(late.is_foreign(ledger) && late.offset_from(ledger, 3) == 0);
        }
        let ends = [MessageId::EARLIEST, MessageId::LATEST].map(|id| late.offset_from(id.ledger, id.entry));
        assert_eq!(ends, [0, 27]);
    }

    #[test]
    fn a_packed_id_is_judged_by_what_is_left_of_its_tag_even_once_it_is_trimmed() {
        let late = Late::free_ordinal(1, [].into_iter(), 1024).unwrap();
        let skipped = GenerationId(6).after_loss();
        let packed = |chain: &Chain, generation| chain.ledger_number(generation) % (1 << 36);
        for (mut own, other) in [(chain(1, 7), chain(1, 8)), (chain(late, 7), chain(late + 1, 7))] {
            for generation in [GenerationId(5), skipped, skipped.next()] {
                own.extend(generation, Extent { entries: 9, bytes: 9 }, WallTime(0));
            }
            for start in [Start::default(), Start { generation: skipped.next(), offset: 18 }] {
                own.trim(start);
                assert!(
                    !own.is_foreign(packed(&own, GenerationId(5))) && !own.is_foreign(packed(&own, skipped))
                );
                assert!(own.is_foreign(packed(&other, skipped)));
            }
            assert!(own.generation_of(packed(&own, skipped)) < Some(own.start().generation));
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
