//! The sequence numbers that a client gives by itself to new messages, although a higher one is stored.
//!
//! - Client: Go 0.21, C++ 4.2 (and so Python and Node.js) and pulsar-rs 6.9; [`Counting`] says how each counts.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: a receipt is doubted after two housekeepings.
//! - Bug: `journal/bugs/clients-own-numbers-were-dropped.md`, `journal/bugs/python-left-out-a-zero.md`, `journal/bugs/old-python-counted-again.md`.
//!
//! Pulsar's rule takes every such message for a duplicate. No application asks for that, since it never chose those
//! numbers. So while the rule is on, a name whose client has such a [`Counting`] keeps its *gaps*: the numbers that the
//! producer is not known to have used. A send in a gap is stored. A number that is known to be used is dropped as ever,
//! and so is any below where a new producer was told to begin.
//!
//! The gaps are saved with each checkpoint, because an overtaken send may first arrive at a later owner.

use std::ops::Range;

use message::{Body, Metadata};

use crate::api::Counting;
use crate::deduplication::fingerprint::HashKey;
use crate::deduplication::numbers::NUMBERS_END;
use crate::deduplication::tally::Tally;
use crate::stored::{GivenUp, PossibleZero, QuirkRecord, Record, Recount, SavedCount};

/// Beyond this many gaps the older half become one, which can only have a message stored twice. But if no send has ever
/// come for one, and no batch hides its numbers, they are the application's own and are given up, but for the sends
/// that were made before that.
const GAPS_MAX: usize = 2_048;

/// Where one producer's count stands.
#[derive(Clone, Debug)]
struct Gaps {
    /// In order. The last has no end.
    ranges: Vec<Range<u64>>,
    recount: Recount,
    /// Whether an entry has come with a lower number than an earlier one.
    is_disordered: bool,
    /// Whether the gaps may hold numbers that are used, as those inside an encrypted batch are.
    is_vague: bool,
    /// Where the numbers of the name's earlier producers end, with those inside their batches, unless they came out of order.
    /// It is 0 once the producer has repeated one of them, if the gaps begin no earlier.
    earlier_end: u64,
    given_up: Option<GivenUp>,
    /// Whether only delayed messages have come since a recount. It is not saved, and only guards against a clock's step.
    awaits_batch: bool,
    /// The message whose number [may be given back](Count::note_repeat), or has been and is still unused.
    possible_zero: Option<PossibleZero>,
    /// The state ledger knows of no gap that begins here or later.
    unsaved_from: Option<u64>,
}

/// What a name knows of its producer's count.
#[derive(Debug)]
pub struct Count {
    counting: Counting,
    confirmed: Gaps,
    /// With the sends that are not confirmed yet.
    accepted: Gaps,
    /// The receipt of the first send that came after a pong, once there is one.
    flushed_by: Option<u64>,
    /// The first receipt that was not late. The client ignores one whose send has timed out.
    timely_receipt: Option<u64>,
    /// Whether housekeeping has found that receipt unread.
    is_receipt_overdue: bool,
    /// How many more entries must be confirmed before `confirmed` is as far with the recount as `accepted`.
    recount_ends_in: Option<u32>,
    /// How many more entries must be confirmed before `confirmed` too has [given its first number back](Self::note_repeat).
    zero_ends_in: Option<u32>,
    /// The number that this attachment has given back.
    given_back: Option<u64>,
    /// Whether the latest send has changed what a successor cannot learn from the topic's entries.
    is_revised: bool,
}

impl Gaps {
    fn from(start: u64, recount: Recount) -> Self {
        let ranges = Vec::from_iter(Some(start..u64::MAX));
        Self {
            ranges,
            recount,
            is_disordered: false,
            is_vague: false,
            earlier_end: 0,
            given_up: None,
            awaits_batch: false,
            possible_zero: None,
            unsaved_from: Some(0),
        }
    }

    fn open_end(&self) -> u64 {
        self.ranges.last().map_or(u64::MAX, |last| last.start)
    }

    fn find(&self, number: u64) -> Option<usize> {
        let index = self.ranges.partition_point(|gap| gap.end <= number);
        self.ranges.get(index).is_some_and(|gap| gap.contains(&number)).then_some(index)
    }

    /// A client dates a send as it takes the number, and an application's repeat is made later than what it repeats.
    fn may_be_unused(&self, metadata: &Metadata) -> bool {
        let Metadata { sequence_id, publish_time, .. } = *metadata;
        self.find(sequence_id).is_some()
            || self.given_up.is_some_and(|it| sequence_id >= it.from && publish_time <= it.publish_time)
    }

    /// Whether this is a delayed message, and so may have passed a batch that was open at a recount.
    fn is_overtaken_by(&self, metadata: &Metadata) -> bool {
        metadata.deliver_at.is_some() && matches!(self.recount, Recount::UnderWay | Recount::IfItSendsZero)
    }

    /// This delayed message ends a recount, so its client counts on from here. It may have overtaken a batch with any
    /// numbers, which is known by its date however long it stays open.
    fn count_on_from(&mut self, delayed: &Metadata) {
        let number = delayed.sequence_id.min(NUMBERS_END);
        let lower = self.ranges.partition_point(|gap| gap.end < number);
        let start = self.ranges.get(lower).map_or(number, |gap| gap.start.min(number));
        self.ranges.truncate(lower);
        self.ranges.push(start..u64::MAX);
        self.given_up = Some(GivenUp { from: 0, publish_time: delayed.publish_time });
        self.awaits_batch = true;
    }

    /// Whether this is such a batch. Its client may yet give its numbers again.
    fn predates_recount(&self, metadata: &Metadata) -> bool {
        let is_old = self.given_up.is_some_and(|it| it.from == 0 && metadata.publish_time <= it.publish_time);
        metadata.deliver_at.is_none() && (is_old || self.awaits_batch)
    }

    /// Whether this send shows that its producer may be counting its first numbers twice: a 0 follows another number.
    fn begins_recount(&self, metadata: &Metadata, body: &Body) -> bool {
        let has_later_zero = || {
            metadata.message_count() > 1
                && body.batched_sequence_ids(metadata).iter().skip(1).any(|&number| number == 0)
        };
        self.recount == Recount::IfItSendsZero
            && ((metadata.sequence_id == 0 && self.open_end() > 0) || has_later_zero())
    }

    fn note_zero(&mut self, metadata: &Metadata, body: &Body) {
        if self.begins_recount(metadata, body) {
            *self = Self::from(0, Recount::UnderWay);
        }
    }

    fn touch(&mut self, from: u64) {
        self.unsaved_from = Some(self.unsaved_from.map_or(from, |earlier| earlier.min(from)));
    }

    /// Counts an entry.
    fn advance(&mut self, counting: Counting, metadata: &Metadata, body: &Body) {
        let first = metadata.sequence_id;
        if counting == Counting::FromZero || self.recount == Recount::UnderWay || first >= NUMBERS_END {
            return;
        }
        if counting == Counting::Recounting && self.predates_recount(metadata) {
            self.awaits_batch = false;
            return;
        }
        let is_first_of_run = self.earlier_end > 1 && first == self.earlier_end && first == self.open_end();
        self.is_disordered |= first < self.open_end() && self.may_be_unused(metadata);
        if counting == Counting::Recounting && metadata.deliver_at.is_none() {
            self.close_below(first);
        }
        self.take(first, metadata.publish_time);
        if metadata.message_count() > 1 {
            let numbers = body.batched_sequence_ids(metadata);
            self.is_vague |= numbers.len() < metadata.message_count() as usize;
            numbers.into_iter().for_each(|number| self.take(number, metadata.publish_time));
        }
        self.possible_zero = if counting == Counting::Recounting && is_first_of_run {
            content_of(first, metadata, body).map(|content| PossibleZero { number: first, content })
        } else {
            self.possible_zero.filter(|zero| self.find(zero.number).is_some())
        };
    }

    fn take(&mut self, number: u64, publish_time: u64) {
        let Some(index) = self.find(number).filter(|_| number < NUMBERS_END) else { return };
        let Range { start, end } = self.ranges[index];
        self.ranges
            .splice(index..=index, [start..number, number + 1..end].into_iter().filter(|it| !it.is_empty()));
        self.touch(start);
        if self.ranges.len() > GAPS_MAX && !self.is_disordered && !self.is_vague {
            let given_up = self.given_up.get_or_insert(GivenUp { from: self.ranges[0].start, publish_time });
            given_up.publish_time = given_up.publish_time.max(publish_time);
            self.close_below(self.ranges[GAPS_MAX / 2].start);
        } else if self.ranges.len() > GAPS_MAX {
            // The first stays apart, so that a return to the very beginning is still known for one.
            self.ranges[1].end = self.ranges[GAPS_MAX / 2].end;
            self.ranges.drain(2..=GAPS_MAX / 2);
            self.is_vague = true;
            self.touch(0);
        }
    }

    /// Opens the numbers again that have been taken since the earlier producers'.
    fn reopen(&mut self) {
        self.ranges = Vec::from_iter(Some(std::mem::take(&mut self.earlier_end)..u64::MAX));
        self.touch(0);
    }

    fn close_below(&mut self, number: u64) {
        self.ranges.retain(|gap| gap.end > number);
        self.ranges.iter_mut().take(1).for_each(|gap| gap.start = gap.start.max(number));
        self.ranges.shrink_to(2 * self.ranges.len());
        self.touch(0);
    }
}

impl Count {
    fn new(counting: Counting, gaps: Gaps) -> Self {
        Self {
            counting,
            accepted: gaps.clone(),
            confirmed: gaps,
            flushed_by: None,
            timely_receipt: None,
            is_receipt_overdue: false,
            recount_ends_in: None,
            zero_ends_in: None,
            given_back: None,
            is_revised: false,
        }
    }

    /// For a producer that takes a name whose numbers `end` here. `None` if the count that the name has goes on.
    pub fn begin(before: Option<&Self>, counting: Counting, reconnections: u64, end: u64) -> Option<Self> {
        let known = before.filter(|count| count.counting == counting && reconnections > 0);
        let known = known.map(|count| &count.confirmed);
        // Until its first receipt, a producer that was told -1 counts on from each new answer.
        let may_recount = counting == Counting::Recounting
            && (end == 0 || known.is_some_and(|gaps| gaps.recount != Recount::Over));
        let gaps = if counting == Counting::Rising && before.is_none() {
            return None;
        } else if reconnections == 0 {
            Gaps::from(end, if may_recount { Recount::Possible } else { Recount::Over })
        } else if may_recount {
            let lowest = known.and_then(|gaps| gaps.ranges.first());
            let gaps = Gaps::from(lowest.map_or(end, |gap| gap.start.min(end)), Recount::UnderWay);
            Gaps { given_up: known.and_then(|gaps| gaps.given_up), ..gaps }
        } else {
            return known.is_none().then(|| Self::midway(counting, end, true));
        };
        // Batches by key leave numbers inside them for other batches, which may never have been stored.
        let earlier = before.map(|count| &count.confirmed).filter(|gaps| !gaps.is_disordered);
        let earlier_end = earlier.map_or(0, |gaps| gaps.earlier_end.max(gaps.open_end()));
        let possible_zero = earlier.and_then(|gaps| gaps.possible_zero).filter(|zero| zero.number == end);
        Some(Self::new(counting, Gaps { earlier_end, possible_zero, ..gaps }))
    }

    /// For a producer that began before its numbers were followed. Any send of Go's may have been overtaken by then, and
    /// so may a batch of C++'s.
    pub fn midway(counting: Counting, end: u64, may_have_open_batch: bool) -> Self {
        let start = match counting {
            Counting::Overtaking => 0,
            Counting::Recounting if may_have_open_batch => 0,
            _ => end,
        };
        Self::new(counting, Gaps { is_vague: true, ..Gaps::from(start, Recount::Over) })
    }

    /// For a name's first producer, on a partition that may have been added while its client was sending.
    pub fn of_added_partition() -> Self {
        Self::new(Counting::Recounting, Gaps::from(0, Recount::IfItSendsZero))
    }

    /// Whether a send may be new, whatever Pulsar's rule says. A batch that hides its numbers may hold any.
    pub fn excuses(&self, metadata: &Metadata, body: &Body) -> bool {
        let messages = metadata.message_count() as usize;
        let end = self.accepted.open_end().max(self.accepted.earlier_end);
        let may_hold_new =
            |numbers: Vec<u64>| numbers.len() < messages || numbers.iter().any(|&it| it >= end);
        self.counting == Counting::FromZero
            || self.accepted.may_be_unused(metadata)
            || self.accepted.begins_recount(metadata, body)
            || self.may_overtake_recount(metadata)
            || (messages > 1 && may_hold_new(body.batched_sequence_ids(metadata)))
    }

    /// Whether it may have passed the open batch that would show a recount.
    fn may_overtake_recount(&self, metadata: &Metadata) -> bool {
        self.accepted.is_overtaken_by(metadata) && self.flushed_by.is_none()
    }

    /// Whether a send ends with the very message whose number was given back. The topic has that content under that
    /// number already, whether or not it stood for a 0.
    pub fn repeats_possible_zero(&self, metadata: &Metadata, body: &Body) -> bool {
        self.accepted.possible_zero.is_some_and(|PossibleZero { number, content }| {
            let is_old =
                |other: u64| other == number || (other < number && self.accepted.find(other).is_none());
            self.accepted.find(number).is_some()
                && body.batched_sequence_ids(metadata).into_iter().all(is_old)
                && content_of(number, metadata, body) == Some(content)
        })
    }

    /// Such a send has been dropped, so its number is used after all.
    pub fn note_zero_repeated(&mut self, metadata: &Metadata, body: &Body) {
        self.accepted.advance(self.counting, metadata, body);
        self.given_back = None;
        if self.zero_ends_in.take().is_some() {
            // The confirmed gaps have not given it back yet, and now never will.
            self.confirmed.earlier_end = 0;
            self.confirmed.touch(0);
        } else {
            self.confirmed.advance(self.counting, metadata, body);
        }
        self.is_revised = true;
    }

    /// Whether the name's producer leaves it to the broker to find a batch's highest number.
    pub fn leaves_highest_undeclared(&self) -> bool {
        matches!(self.counting, Counting::Overtaking | Counting::Recounting)
    }

    /// Whether the name's producer gives its resends a new publish time.
    pub fn is_restamping(&self) -> bool {
        self.counting == Counting::FromZero
    }

    /// Whether a pong would bring the end of a recount nearer.
    pub fn wants_ping(&self) -> bool {
        self.accepted.recount != Recount::Over
    }

    /// The producer may send. All that was accepted before is confirmed.
    pub fn welcome(&mut self) {
        *self = Self::new(self.counting, self.confirmed.clone());
    }

    /// Counts a send that is to be stored, and that makes `unconfirmed` such sends.
    pub fn accept(&mut self, metadata: &Metadata, body: &Body, receipts: Tally, unconfirmed: u32) {
        self.accepted.note_zero(metadata, body);
        // A pong follows all the resends. But a batch that was begun before the recount may be written later than that.
        if self.wants_ping() && receipts.read > 0 {
            let overtakes = self.accepted.is_overtaken_by(metadata);
            let flushed_by = *self.flushed_by.get_or_insert(receipts.sent + u64::from(unconfirmed));
            let flushes = metadata.batch_size.is_none() && metadata.deliver_at.is_none();
            if overtakes {
                self.accepted.count_on_from(metadata);
            }
            if overtakes || flushes || receipts.read >= flushed_by {
                let recount =
                    if self.has_taken_receipt(receipts) { Recount::Over } else { Recount::Possible };
                if std::mem::replace(&mut self.accepted.recount, recount) != recount {
                    self.recount_ends_in = Some(unconfirmed);
                }
            }
        }
        self.accepted.advance(self.counting, metadata, body);
    }

    /// The producer's next receipt is not late.
    pub fn note_timely_receipt(&mut self, receipts: Tally) {
        self.timely_receipt.get_or_insert(receipts.sent + 1);
    }

    /// Call it every few seconds. A receipt that stays unread may reach the client only after its send has timed out.
    pub fn doubt_unread_receipt(&mut self, receipts: Tally) {
        let is_unread = self.timely_receipt.is_some() && !self.has_taken_receipt(receipts);
        self.timely_receipt.take_if(|_| is_unread && self.is_receipt_overdue);
        self.is_receipt_overdue = is_unread && self.timely_receipt.is_some();
    }

    fn has_taken_receipt(&self, receipts: Tally) -> bool {
        self.timely_receipt.is_some_and(|receipt| receipts.read >= receipt)
    }

    /// Counts an entry that is confirmed, or that a takeover has found. It is `None` if its number is another's.
    pub fn confirm(&mut self, entry: Option<(Metadata, &Body)>) {
        if let Some((metadata, body)) = &entry {
            self.confirmed.note_zero(metadata, body);
        }
        self.zero_ends_in = self.zero_ends_in.map(|entries| entries - 1);
        self.recount_ends_in = self.recount_ends_in.map(|entries| entries - 1);
        if self.recount_ends_in.take_if(|entries| *entries == 0).is_some() {
            if let Some((delayed, _)) =
                entry.as_ref().filter(|(sent, _)| self.confirmed.is_overtaken_by(sent))
            {
                self.confirmed.count_on_from(delayed);
            }
            self.confirmed.given_up = self.accepted.given_up;
            self.confirmed.recount = self.accepted.recount;
            self.confirmed.touch(0);
        }
        if let Some((metadata, body)) = entry {
            self.confirmed.advance(self.counting, &metadata, body);
        }
    }

    /// The producer has read all its receipts, and has nothing else under way. Returns whether that changes anything.
    pub fn rest(&mut self, receipts: Tally) -> bool {
        let was_possible = self.confirmed.recount == Recount::Possible && self.has_taken_receipt(receipts);
        if was_possible {
            (self.confirmed.recount, self.accepted.recount) = (Recount::Over, Recount::Over);
            self.confirmed.touch(0);
        }
        was_possible
    }

    /// A used number has come again, which no client does by itself. So the application is going back over what it has
    /// sent, and gaps that may hold such numbers must go.
    ///
    /// Python's client takes the number 0 for none, and gives that message the next of its own count. So if a producer
    /// has used only that one and goes on with 1, its application has begun at 0, and has yet to use the other.
    /// Only its first repeat can show that.
    pub fn note_repeat(&mut self, number: u64, unconfirmed: u32) {
        let Gaps { ref ranges, earlier_end, .. } = self.accepted;
        let has_used_one = ranges.len() == 1 && self.accepted.open_end().checked_sub(1) == Some(earlier_end);
        if self.counting == Counting::Recounting && number == 1 && earlier_end > 1 && has_used_one {
            self.accepted.reopen();
            self.zero_ends_in = Some(unconfirmed);
            self.given_back = Some(earlier_end);
            self.is_revised = true;
        } else if number < earlier_end && earlier_end <= self.confirmed.open_end() {
            for gaps in [&mut self.confirmed, &mut self.accepted] {
                gaps.earlier_end = 0;
                gaps.possible_zero = gaps.possible_zero.filter(|zero| gaps.find(zero.number).is_some());
            }
            self.confirmed.touch(0);
            self.is_revised |= self.counting == Counting::Recounting;
        }
        for gaps in [&mut self.confirmed, &mut self.accepted] {
            if gaps.recount != Recount::UnderWay && std::mem::take(&mut gaps.is_vague) {
                gaps.close_below(gaps.open_end());
            }
        }
    }

    /// A stored entry has been resent. Resends keep their order, so if its number has just been given back, it was sent
    /// behind the 1 and stood for no 0. Returns whether the number is taken again.
    pub fn note_resend(&mut self, metadata: &Metadata, body: &Body) -> bool {
        let was_given_back = self.given_back.take_if(|number| *number == metadata.sequence_id).is_some();
        if was_given_back {
            self.accepted.advance(self.counting, metadata, body);
            self.confirmed.advance(self.counting, metadata, body);
            self.is_revised = true;
        }
        was_given_back
    }

    /// Whether the answer to the latest send must wait until the count is saved. It says so only once.
    pub fn take_revision(&mut self) -> bool {
        std::mem::take(&mut self.is_revised)
    }

    /// Where the used numbers really end, once the entry that stood for a 0 is confirmed. It says so only once.
    pub fn take_end_without_zero(&mut self) -> Option<u64> {
        self.zero_ends_in.take_if(|entries| *entries == 0)?;
        self.confirmed.reopen();
        Some(self.confirmed.open_end())
    }

    /// What it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + (self.confirmed.ranges.len() + self.accepted.ranges.len()) * size_of::<Range<u64>>()
    }

    /// How its producer's client numbers messages.
    pub fn counting(&self) -> Counting {
        self.counting
    }

    /// All of it, for the name with this id.
    pub fn save(&self, id: u64) -> SavedCount {
        self.save_from(id, 0)
    }

    /// What has changed since the last call.
    pub fn save_changes(&mut self, id: u64) -> Option<SavedCount> {
        self.confirmed.unsaved_from.take().map(|from| self.save_from(id, from))
    }

    fn save_from(&self, id: u64, from: u64) -> SavedCount {
        let Gaps { ref ranges, recount, is_disordered, is_vague, earlier_end, given_up, .. } = self.confirmed;
        let gaps = ranges[ranges.partition_point(|gap| gap.start < from)..].into();
        SavedCount {
            id,
            counting: self.counting,
            recount,
            is_disordered,
            is_vague,
            earlier_end,
            given_up,
            from,
            gaps,
        }
    }

    /// What must follow its saved gaps, for the name with this id.
    pub fn save_possible_zero(&self, id: u64) -> Option<Record> {
        self.confirmed.possible_zero.map(|zero| Record::Quirk(QuirkRecord::PossibleZero(id, zero)))
    }

    /// Takes that back.
    pub fn load_possible_zero(&mut self, zero: PossibleZero) {
        self.confirmed.possible_zero = Some(zero);
        self.accepted.possible_zero = Some(zero);
    }

    /// Applies what was saved to what was loaded `before`. `None` if its gaps are out of order.
    pub fn load(before: Option<Box<Self>>, saved: SavedCount) -> Option<Self> {
        let SavedCount {
            counting, recount, is_disordered, is_vague, earlier_end, given_up, from, gaps, ..
        } = saved;
        let mut ranges = before.map(|count| count.confirmed.ranges).unwrap_or_default();
        ranges.retain(|gap| gap.start < from);
        ranges.extend(gaps);
        let is_sorted = ranges.iter().flat_map(|gap| [gap.start, gap.end]).is_sorted();
        let gaps = Gaps {
            ranges,
            recount,
            is_disordered,
            is_vague,
            earlier_end,
            given_up,
            awaits_batch: false,
            possible_zero: None,
            unsaved_from: None,
        };
        is_sorted.then(|| Self::new(counting, gaps))
    }
}

fn content_of(number: u64, metadata: &Metadata, body: &Body) -> Option<u64> {
    body.content_of(metadata, number).map(|content| HashKey([0; 16]).fingerprint(&[&content]).0)
}
