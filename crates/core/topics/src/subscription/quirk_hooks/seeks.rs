//! The hooks for a consumer's request to seek, and for the move that any seek makes.

use ledger::Time;

use crate::api::{Address, Handle, MessageId, Refusal, SeekTarget};
use crate::entries::Chain;
use crate::places::Places;
use crate::quirks::{Departure, OTHER_SEEKS_MAX, PackedStart, QUIET_BEFORE_SEEK};
use crate::stored::ReaderKey;
use crate::subscription::{Asker, Subscription};

/// What a consumer's client needs of its seek.
pub struct SeekTerms {
    /// Where its place is saved, if it has one.
    pub place: Option<ReaderKey>,
    /// Why the seek must be refused and the consumer sent back, if it must.
    pub refusal: Option<Refusal>,
    /// Whether the index that it has named must be kept with its place.
    pub keeps_start: bool,
    /// The time before which the cursor must not move, if its client may still be sorting.
    pub not_before: Option<Time>,
}

/// What becomes of the consumers when the cursor is moved.
pub struct Parting {
    /// If the move is behind the backs of some, how many of those may have gathered acks that they have yet to send.
    pub laden: Option<usize>,
    /// Whether the only one stays for now, to show when its reader's other seeks have ended. Otherwise all are evicted.
    pub seeker_stays: bool,
}

impl Subscription {
    pub fn on_seek_request(&self, handle: Handle, target: &SeekTarget, now: Time) -> SeekTerms {
        let quirks = &self.consumers[self.consumers.index_of(handle)].quirks;
        let is_to_id = matches!(target, SeekTarget::Entry(..));
        SeekTerms {
            place: quirks.place(),
            refusal: quirks.check_seek_to_id(self.durable).err().filter(|_| is_to_id),
            keeps_start: quirks.keeps_start(),
            not_before: self
                .unsorted_since(handle)
                .map(|sent| sent + QUIET_BEFORE_SEEK)
                .filter(|&time| now < time),
        }
    }

    /// The cursor is about to be moved, perhaps to a `target` that a client has named. A relayed seek says whether it
    /// `has_siblings`, which are seeks of the same consumer on other topics.
    pub fn on_cursor_move(
        &mut self,
        (asker, has_siblings): (Asker, bool),
        target: Option<MessageId>,
        (places, chain): (&Places, &Chain),
        now: Time,
    ) -> Parting {
        let seeker = if let Asker::Client(address, _) = asker { Some(address) } else { None };
        let has_bystanders = self.consumers.len() > 1 || matches!(asker, Asker::Operator(_));
        let laden = (self.durable && has_bystanders).then(|| self.count_laden(seeker));
        if has_siblings
            || seeker.and_then(|it| self.consumers.at(it)).is_some_and(|it| it.quirks.seeks_with_siblings())
        {
            self.quirks.await_other_seeks(now);
        }
        // Another consumer's client would take a packed id for one below its last cumulative ack, and drop the message.
        self.quirks.packed_start = PackedStart::of(target.filter(|_| self.consumers.len() == 1));
        let place = seeker.and_then(|seeker| places.get(self.reader_that_tells_of_its_end(seeker)?));
        // A part grants nothing after a seek that it has made by itself.
        let seeker_stays = place
            .is_some_and(|place| !target.is_some_and(|id| place.may_seek_by_itself(id, chain.start(), now)));
        if seeker_stays {
            self.consumers[0].quirks.depart(Departure::AfterSeeks(now + OTHER_SEEKS_MAX));
        }
        Parting { laden, seeker_stays }
    }

    /// The key of the `seeker`'s place, if it will grant permits when all its reader's seeks have ended.
    fn reader_that_tells_of_its_end(&self, seeker: Address) -> Option<ReaderKey> {
        let [consumer] = &self.consumers[..] else { return None };
        let tells = consumer.address == seeker && consumer.quirks.tells_of_its_seeks();
        consumer.quirks.place().filter(|_| tells && !(self.durable || self.consumers.are_shared()))
    }

    /// How many consumers, other than the `seeker`, may have gathered acks that they have yet to send.
    fn count_laden(&self, seeker: Option<Address>) -> usize {
        let active = self.consumers.active().filter(|_| self.cursor.floor() < self.dispatcher.next());
        let others = self.consumers.iter().filter(|consumer| Some(consumer.address) != seeker);
        others
            .filter(|consumer| consumer.unacked > 0 || Some(consumer.handle) == active)
            .filter(|consumer| consumer.quirks.keeps_gathered_acks())
            .count()
    }
}
