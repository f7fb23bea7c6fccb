//! From offsets to the ids that clients know, and back. An id never changes, and ids rise with the offsets.

use ledger::{GenerationId, ShardId};

use super::chain::{Chain, Offset};
use super::links::Link;
use super::numbering::{has_tag, packed};
use super::page::Spot;
use crate::api::MessageId;
use crate::api::admin::LedgerReport;
use crate::stored::{SavedLedger, Spacing};

impl Chain {
    /// Call it before any id is given out.
    pub fn set_tag(&mut self, ordinal: u64, shard: ShardId, shards: u32) {
        self.numbering.set_tag(ordinal, shard, shards);
    }

    /// Whether any of its ledgers is from before the upgrade to format 3.
    pub fn has_format_2(&self) -> bool {
        self.links.get(0).is_some_and(|link| link.generation < self.numbering.dense_below)
    }

    /// An id for the earlier chunks of the message whose last chunk is at `last`. It is above the id of every earlier
    /// entry, names none, and leads to that message.
    pub fn stand_in(&self, last: Offset) -> MessageId {
        let previous = self.position(last - 1);
        self.numbering.spacing(previous.generation).stand_in(self.numbering.id_at(previous), self.id(last))
    }

    /// The id that an ack means, if it means any. Clients ack the stand-ins of a message that they have given up waiting
    /// for, which must come again. And to ack all before a batch, they take one from its number.
    #[inline]
    pub fn meant_by_ack(&self, id: MessageId, is_cumulative: bool) -> Option<MessageId> {
        // Such a number means itself under either spacing.
        if Spacing::Spaced.entry_of(id.entry).is_ok() {
            return Some(id);
        }
        let spacing = self.generation_of(id).map_or(Spacing::Dense, |generation| self.spacing_of(generation));
        match spacing.entry_of(id.entry) {
            Err(_) if spacing.is_stand_in(id.entry) => None,
            Err(next @ 1..) if is_cumulative => Some(MessageId { entry: spacing.number_of(next - 1), ..id }),
            Ok(_) | Err(_) => Some(id),
        }
    }

    /// What the ids of each ledger are made from, as far as its pages are at hand.
    pub fn numbered_ledgers(&self) -> impl Iterator<Item = SavedLedger> {
        self.originals().into_iter().map(|original| SavedLedger {
            offsets: original.offsets,
            number: self.numbering.ledger_number(original.generation),
            spacing: self.numbering.spacing(original.generation),
        })
    }

    #[inline]
    pub fn id(&self, offset: Offset) -> MessageId {
        self.numbering.id_at(self.position(offset))
    }

    /// The same, unless that needs a page.
    #[inline]
    pub fn known_id(&self, offset: Offset) -> Option<MessageId> {
        (!self.link_of(offset).is_volume() || self.lacks(Spot::Offset(offset)).is_none())
            .then(|| self.id(offset))
    }

    /// The id of the entry before `offset`; with entry -1 if the chain holds none.
    pub fn id_before(&self, offset: Offset) -> MessageId {
        if offset > self.start() {
            self.id(offset - 1)
        } else if self.start() < self.stored_end() {
            MessageId {
                ledger: self.numbering.ledger_number(self.position(self.start()).generation),
                entry: -1,
            }
        } else {
            MessageId::EARLIEST
        }
    }

    /// What [`Self::id_before`] translates.
    pub fn spot_before(&self, offset: Offset) -> Option<Spot> {
        let spot = offset.saturating_sub(1).max(self.start());
        (spot < self.stored_end()).then_some(Spot::Offset(spot))
    }

    /// The same as [`Self::id_before`], unless that needs a page.
    pub fn known_id_before(&self, offset: Offset) -> Option<MessageId> {
        self.spot_before(offset).and_then(|spot| self.lacks(spot)).is_none().then(|| self.id_before(offset))
    }

    /// What [`Self::find`] translates.
    pub fn spot_of(&self, id: MessageId) -> Option<Spot> {
        self.generation_of(id).map(Spot::Generation)
    }

    /// Whether that needs no further page.
    pub fn knows(&self, id: MessageId) -> bool {
        self.spot_of(id).and_then(|spot| self.lacks(spot)).is_none()
    }

    /// The offset of the entry with this id or else, as the error, that of the first one after it.
    pub fn find(&self, id: MessageId) -> Result<Offset, Offset> {
        match self.find_in_ledgers(id) {
            Ok(offset) | Err(offset) if offset < self.start() => Err(self.start()),
            found => found,
        }
    }

    /// The offset of the entry that has exactly this id, if that is in the newest ledger.
    #[inline]
    pub fn find_in_newest(&self, id: MessageId) -> Option<Offset> {
        let newest = self.anchor()?;
        let entry = self.numbering.spacing(newest.generation).entry_of(id.entry).ok()?;
        let offset = newest.offset.checked_add(entry)?;
        let is_held = (self.start()..self.stored_end()).contains(&offset);
        (is_held && id.ledger == self.numbering.ledger_number(newest.generation)).then_some(offset)
    }

    /// Whether retention has let go of the place that this id names.
    pub fn has_trimmed(&self, id: MessageId) -> bool {
        self.generation_of(id) < Some(self.base().generation)
            || self.find_in_ledgers(id).is_ok_and(|offset| offset < self.start())
    }

    pub(super) fn find_in_ledgers(&self, id: MessageId) -> Result<Offset, Offset> {
        let Some(generation) = self.generation_of(id) else { return Err(self.base().offset) };
        let std::ops::Range { start: first, end } = self.offsets_in(generation);
        match self.numbering.spacing(generation).entry_of(id.entry) {
            Ok(entry) if entry < end - first => Ok(first + entry),
            Ok(next) | Err(next) => Err(first + next.min(end - first)),
        }
    }

    /// Like [`Self::find`], for a client that names a place rather than an entry. An id that may be a deleted
    /// namesake's comes before all of ours, and so does a [stray](Self::is_stray). Any other tag is ignored, since
    /// Java's helper drops it.
    pub fn offset_from(&self, id: MessageId) -> Offset {
        let is_namesakes = |generation| self.numbering.may_be_namesakes(id.ledger, generation);
        if self.is_stray(id) {
            self.start()
        } else if self.numbering.is_late() {
            let entry = if self.names_another_topic(id) { -1 } else { id.entry };
            self.find(MessageId { entry, ..id }).unwrap_or_else(|next| next)
        } else if self.generation_of(id).is_some_and(is_namesakes) {
            self.start()
        } else {
            self.find(id).unwrap_or_else(|next| next)
        }
    }

    /// Whether an id has no tag, and is not what Java's helper leaves of one of ours, or of the place after one. It may
    /// have been kept from Pulsar. By its number it is below all of ours, and to read it as a generation would skip messages.
    pub fn is_stray(&self, id: MessageId) -> bool {
        let generation = self.generation_of(id).filter(|&generation| generation >= self.base().generation);
        let Some(generation) = generation.filter(|_| id.ledger > 0 && packed(id) == id) else { return false };
        let offsets = self.offsets_in(generation);
        let (Ok(entry) | Err(entry)) = self.numbering.spacing(generation).entry_of(id.entry);
        offsets.is_empty() || entry > offsets.end - offsets.start
    }

    /// Whether an id has a whole tag, and names a generation after that of our newest ledger.
    pub fn is_to_come(&self, id: MessageId) -> bool {
        has_tag(id.ledger) && self.generation_of(id) > self.links.last().map(|link| link.generation)
    }

    /// Whether an id is surely another topic's.
    #[inline]
    pub fn is_foreign(&self, id: MessageId) -> bool {
        self.numbering.is_foreign(id.ledger, self.generations_for(id))
    }

    /// Whether an id has a whole tag, and that is another topic's.
    pub fn names_another_topic(&self, id: MessageId) -> bool {
        has_tag(id.ledger) && self.is_foreign(id)
    }

    /// Its ledgers as an operator sees them. Entries before the start do not count, but their bytes do.
    pub fn report(&self) -> Vec<LedgerReport> {
        let report = |(index, link): (usize, Link)| LedgerReport {
            generation: link.stored_in,
            number: self.numbering.ledger_number(link.generation),
            entries: link.end.saturating_sub(self.first_of(index).max(self.start())),
            bytes: link.bytes,
        };
        self.links.iter().enumerate().map(report).collect()
    }

    /// For each link, the one generation that a packed id could mean.
    #[inline]
    fn generations_for(&self, id: MessageId) -> impl Iterator<Item = GenerationId> + Clone {
        self.links.iter().enumerate().map(move |(index, link)| {
            let within = link
                .is_volume()
                .then(|| self.numbering.unpack(id.ledger, self.generation_after(index), link.generation));
            within.flatten().unwrap_or(link.generation)
        })
    }

    #[inline]
    pub(super) fn generation_of(&self, id: MessageId) -> Option<GenerationId> {
        self.numbering.generation_of(id.ledger, self.generations_for(id))
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Extent, WallTime};

    use super::super::{Late, LedgerStart};
    use super::*;

    fn id(ledger: i64, entry: i64) -> MessageId {
        MessageId { ledger, entry }
    }

    fn packed(chain: &Chain, generation: GenerationId) -> MessageId {
        id(chain.numbering.ledger_number(generation) % (1 << 36), 0)
    }

    #[test]
    fn the_ids_of_earlier_builds_keep_their_meaning() {
        for (ordinal, skips, number) in [(1, 3, 0x600_0010_0c00_0005), (131_000, 0, 0x7fed_c010_0000_0005)] {
            let mut chain = Chain::default();
            chain.set_tag(ordinal, ShardId(0), 1024);
            chain.extend(GenerationId::new(skips, 5), Extent { entries: 9, bytes: 9 }, WallTime(0));
            assert_eq!((chain.id(7).ledger, chain.find(id(number, 28))), (number, Ok(7)));
        }
    }

    fn chain(ordinal: u64, shard: u32) -> Chain {
        let mut chain = Chain::default();
        chain.set_tag(ordinal, ShardId(shard), 1024);
        chain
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
            let packed = MessageId { ledger: id.ledger % (1 << 36), ..id };
            assert!(!late.is_foreign(id) && late.find(id) == Ok(offset));
            assert_eq!(late.offset_from(packed), offset);
            assert!(!late.is_foreign(packed));
        }
        for namesake in [chain(98_000, 7), chain(ordinal - 1, 7)] {
            let other = id(namesake.numbering.ledger_number(generations[0]), 3);
            assert!(late.is_foreign(other) && late.offset_from(other) == 0);
        }
        let ends = [MessageId::EARLIEST, MessageId::LATEST].map(|id| late.offset_from(id));
        assert_eq!(ends, [0, 27]);
    }

    #[test]
    fn a_packed_id_is_judged_by_what_is_left_of_its_tag_even_once_it_is_trimmed() {
        let late = Late::free_ordinal(1, [].into_iter(), 1024).unwrap();
        let skipped = GenerationId(6).after_loss();
        for (mut own, other) in [(chain(1, 7), chain(1, 8)), (chain(late, 7), chain(late + 1, 7))] {
            for generation in [GenerationId(5), skipped, skipped.next()] {
                own.extend(generation, Extent { entries: 9, bytes: 9 }, WallTime(0));
            }
            for start in [LedgerStart::default(), LedgerStart { generation: skipped.next(), offset: 18 }] {
                own.trim(start);
                assert!(
                    !own.is_foreign(packed(&own, GenerationId(5))) && !own.is_foreign(packed(&own, skipped))
                );
                assert!(own.is_foreign(packed(&other, skipped)));
            }
            assert!(own.has_trimmed(packed(&own, skipped)));
        }
    }
}
