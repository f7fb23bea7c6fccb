//! Applying a consumer's ack to its subscription.

use super::{Cause, Span, Subscription};
use crate::api::{Ack, BatchIndex, EntryPart, Handle};
use crate::cursor::ACK_SET_WORDS_MAX;
use crate::entries::{Chain, Offset};
use crate::log::Pending;

/// Why nothing of an ack has been applied.
#[derive(Clone, Copy, Debug)]
pub enum AckFault {
    CumulativeButShared,
    /// Its client has discarded a sound message, for a limit on sizes that another broker has told it.
    WronglyDiscarded,
    BatchTooLarge,
}

/// What has become of the entries that an ack names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AckOutcome {
    /// What was wrong with the last id that names none of the topic's entries.
    pub bad_id: Option<&'static str>,
    /// Whether there was no memory for some ack, and whether one such was of a whole entry.
    pub is_any_dropped: bool,
    pub is_whole_dropped: bool,
    /// How many took the flat path.
    pub flat_entries: u64,
}

impl AckOutcome {
    /// Whether all of them are acked.
    #[inline]
    pub fn is_complete(&self) -> bool {
        self.bad_id.is_none() && !self.is_any_dropped
    }
}

/// An ack, as its client means it.
#[derive(Clone, Copy)]
struct Meaning<'a> {
    ack: &'a Ack,
    /// The index of its consumer.
    sender: usize,
    /// The message of a batch that it is for.
    index: Option<BatchIndex>,
    /// What it says of the entries from here on, it said before a seek.
    stale_from: Offset,
    /// Whether it may be for a chunk that the client has dropped, under the id of a message that it has yet to get.
    may_be_of_chunks: bool,
}

impl Subscription {
    /// Moves the cursor over `entries`, which are those of the ack. The topic `has_chunks` if it has ever had any.
    #[inline]
    pub fn acknowledge(
        &mut self,
        handle: Handle,
        ack: &Ack,
        entries: &[EntryPart],
        has_chunks: bool,
        chain: &Chain,
        pending: &Pending,
    ) -> Result<AckOutcome, AckFault> {
        let meaning = self.meaning_of(ack, handle, has_chunks)?;
        let mut outcome = AckOutcome::default();
        for part in entries {
            if self.ack_flat(part, meaning, chain) {
                outcome.flat_entries += 1;
                continue;
            }
            let EntryPart { id, unacked } = part;
            let Some(id) = chain.meant_by_ack(*id, ack.is_cumulative) else { continue };
            match chain.find_for(self.view().is_some(), id) {
                _ if chain.is_foreign(id) => outcome.bad_id = Some("that id is another topic's"),
                Ok(offset) | Err(offset) if offset >= meaning.stale_from && ack.request_id.is_none() => {}
                Ok(offset)
                    if meaning.may_be_of_chunks && self.dispatcher.is_unsent(&self.consumers, offset) => {}
                Ok(offset) if unacked.len() <= ACK_SET_WORDS_MAX => {
                    if !self.ack_entry(offset, unacked, meaning, pending) {
                        outcome.is_any_dropped = true;
                        outcome.is_whole_dropped |= unacked.is_empty();
                    }
                }
                // Entry -1 is how clients name the place before a ledger.
                Err(next) if ack.is_cumulative && id.entry < 0 && next < chain.stored_end() => {
                    self.settle(Span::Before(next), Cause::Acked)
                }
                // The entry has been trimmed, so there is nothing left to ack.
                Err(_) if chain.has_trimmed(id) => {}
                Ok(_) | Err(_) => outcome.bad_id = Some("this topic has no message with that id"),
            }
        }
        Ok(outcome)
    }

    /// The flat path of an ack: that of a whole entry of the newest ledger, under the id that it was delivered with. Returns
    /// false for any other, and then has changed nothing.
    #[inline]
    fn ack_flat(&mut self, part: &EntryPart, meaning: Meaning, chain: &Chain) -> bool {
        let is_whole = (part.unacked.is_empty() && meaning.index.is_none())
            || probe::planted(probe::Bug::FlatPathAcksWholeBatch);
        if is_whole
            && !(meaning.may_be_of_chunks || meaning.ack.is_unreadable)
            && let Some(offset) = chain.find_in_newest(part.id)
            && offset < meaning.stale_from
            && (meaning.ack.is_cumulative || self.dispatcher.has_room_for_ack(&self.cursor, offset, 0))
            && probe::takes_flat_path()
        {
            self.begin_ack(offset, meaning);
            self.settle(Span::Entry(offset), Cause::Acked);
            return true;
        }
        false
    }

    /// Shows the ack of an entry to its consumer's workarounds, and acks the earlier entries if it is cumulative.
    #[inline]
    fn begin_ack(&mut self, offset: Offset, Meaning { ack, sender, .. }: Meaning) {
        if self.consumers[sender].quirks.is_watched() && !self.consumers.are_shared() {
            self.consumers[sender].quirks.on_ack(offset);
        }
        if ack.is_cumulative {
            self.settle(Span::Before(offset), Cause::Acked);
        }
    }

    #[inline]
    fn meaning_of<'a>(
        &mut self,
        ack: &'a Ack,
        handle: Handle,
        has_chunks: bool,
    ) -> Result<Meaning<'a>, AckFault> {
        let sender = self.consumers.index_of(handle);
        let quirks = &self.consumers[sender].quirks;
        if ack.is_cumulative && self.consumers.are_shared() {
            return Err(AckFault::CumulativeButShared);
        } else if quirks.is_wrongly_discarded(ack) {
            return Err(AckFault::WronglyDiscarded);
        }
        self.quirks.on_ack(ack.is_cumulative);
        let index = quirks.index_meant(ack);
        if index.is_some_and(|index| index.words() > ACK_SET_WORDS_MAX) {
            return Err(AckFault::BatchTooLarge);
        }
        // Such a reader gets chunks under their message's own id, and acks those that it drops.
        let may_be_of_chunks = has_chunks
            && !(self.durable || ack.is_cumulative || ack.request_id.is_some())
            && quirks.chunk_handling().needs_high_ids;
        Ok(Meaning { ack, sender, index, stale_from: self.quirks.stale_acks_from(), may_be_of_chunks })
    }

    /// Acks all of an entry but the messages in `unacked`. Returns false if there is no memory for that.
    #[inline]
    fn ack_entry(&mut self, offset: Offset, unacked: &[i64], meaning: Meaning, pending: &Pending) -> bool {
        let Meaning { ack, sender, index, .. } = meaning;
        self.begin_ack(offset, meaning);
        let (dispatcher, mut parts) = self.split();
        if ack.is_unreadable {
            parts.consumers[sender].permits.refund(offset, pending);
        }
        let has_room =
            dispatcher.has_room_for_ack(parts.cursor, offset, index.map_or(unacked.len(), BatchIndex::words));
        if has_room {
            let span = index.map_or(Span::AllBut(offset, unacked), |index| Span::Messages {
                offset,
                indexes: index.acked(ack.is_cumulative),
                size: index.size,
            });
            dispatcher.settle(&mut parts, span, Cause::Acked);
        }
        has_room
    }
}
