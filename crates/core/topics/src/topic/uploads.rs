//! A topic's *uploads*: the chunked messages that lack their last chunk.
//!
//! A client reports only the outcome of a message's last chunk. It may drop an earlier one when that times out, and a
//! namesake may begin another message with the same uuid and size. So a last chunk is stored only if it completes an unbroken
//! series. Otherwise a message would be acknowledged that no consumer can put together.
//!
//! Subscriptions hold on only to a message's last chunk (`subscription/dispatcher/send_chunks.rs`). What is known here makes the
//! retention keep the others for as long, also while the last has yet to come.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use budget::{Account, Charge};
use ledger::{Level, Time};

use crate::api::Handle;
use crate::deduplication::Piece;
use crate::entries::{Chain, Offset};
use crate::settings::TopicTuning;
use crate::stored::{EntriesRecord, Record, SavedUpload};

/// Beyond this many, the upload that has waited longest is given up, and its last chunk will be refused. A feed can refuse
/// none, so it keeps that upload's entries by a crossing whose end is [`UNKNOWN`].
const UPLOADS_MAX: usize = 1024;
/// The same in a namespace that has overdrawn its memory.
const UPLOADS_MAX_OVERDRAWN: usize = 32;
/// What an upload has received if an owner at level 1 has saved it, which could not save the sum.
const UNSUMMED: u32 = u32::MAX;
/// The end of a crossing that stands for uploads which a feed no longer follows one by one. There is at most one such.
const UNKNOWN: Offset = Offset::MAX;

#[derive(Clone, Copy, Debug)]
struct Upload {
    /// The chunk that must come next.
    next: Piece,
    /// Where its first chunk is, once that is confirmed.
    first: Offset,
    /// The stored size of its chunks so far, each counted once.
    received_bytes: u32,
    /// Whether it took the place of a namesake's, whose other chunks may yet come.
    is_contested: bool,
    /// The attachment that sent its latest chunk, if that was to this owner.
    sender: Option<Handle>,
    /// When this owner's housekeeping first saw it at this chunk.
    idle_since: Option<Time>,
}

/// Uploads as of some entry. The one that has waited longest is first.
#[derive(Clone, Debug, Default)]
struct Series(Vec<Upload>);

impl Series {
    fn find(&self, piece: &Piece) -> Option<usize> {
        self.0.iter().rposition(|upload| upload.next.is_of(piece))
    }

    /// Removes an upload that is confirmed up to `next`. False if it is any further here: its next chunk is on its way.
    fn give_up(&mut self, next: &Piece) -> bool {
        let index = self.find(next).filter(|&index| self.0[index].next == *next);
        index.map(|index| self.0.remove(index)).is_some()
    }

    /// Counts the chunk at `offset`, which has so many `bytes`. If it completes a message, returns where that begins.
    fn advance(
        &mut self,
        piece: Piece,
        bytes: usize,
        offset: Offset,
        sender: Option<Handle>,
    ) -> Option<Offset> {
        let before = self.find(&piece).map(|index| self.0.remove(index));
        let is_contested = before.is_some_and(|it| it.is_contested || piece.index == 0);
        let (first, index, received_bytes) = match before {
            _ if piece.index == 0 => (offset, 1, plus(0, bytes)),
            Some(upload) if piece.index == upload.next.index => {
                (upload.first, piece.index + 1, plus(upload.received_bytes, bytes))
            }
            // A chunk that is stored twice does no harm.
            Some(upload) if piece.index < upload.next.index => {
                (upload.first, upload.next.index, upload.received_bytes)
            }
            Some(_) | None => return None,
        };
        if piece.is_last() {
            return Some(first);
        }
        self.0.push(Upload {
            next: Piece { index, ..piece },
            first,
            received_bytes,
            is_contested,
            sender,
            idle_since: None,
        });
        None
    }

    /// Call it after each [`Self::advance`]. Returns the upload for which there is no room.
    fn shed(&mut self) -> Option<Upload> {
        (self.0.len() > UPLOADS_MAX).then(|| self.0.remove(0))
    }
}

fn plus(sum: u32, bytes: usize) -> u32 {
    sum.saturating_add(bytes.try_into().unwrap_or(u32::MAX))
}

/// What a topic has to do with a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedRole {
    None,
    Source,
    Partition,
}

/// What a topic knows of its chunked messages, once it has had one.
#[derive(Debug, Default)]
pub struct Uploads {
    confirmed: Series,
    /// With the chunks that are not confirmed yet. `None` until this owner has been sent a chunk.
    appended: Option<Series>,
    /// For each ledger in which a message begins that ends in a later one: from the first such message's first chunk, to
    /// the last such message's last.
    crossings: Vec<Range<Offset>>,
    /// No message that crosses, and has another's end between its chunks, ends beyond this.
    straddles_until: Offset,
    /// Messages that begin before this may cross unnoticed, since an older build stored them. They also end before it.
    tracked_from: Option<Offset>,
    /// No chunk lies before this, unless in a ledger of format 2.
    chunks_from: Option<Offset>,
    /// The latest row of chunks of which none is its message's last.
    early: Range<Offset>,
    /// Whether the state ledger must be told of `confirmed` and `early`, of `crossings`, and of the two offsets.
    is_changed: [bool; 3],
    /// Whether the state ledger can hold what each upload has received.
    saves_sums: bool,
    charge: Option<Charge>,
}

impl Uploads {
    /// Whether storing this chunk would have a message acknowledged that lacks a chunk, or has a namesake's.
    /// `is_dated_alike` says that its client gives all of a message's chunks one publish time. Another's may differ,
    /// but where a namesake's may come too, that is believed only from the `sender` of the chunk before it.
    pub fn would_break(&self, piece: Piece, sender: Option<Handle>, is_dated_alike: bool) -> bool {
        let series = self.appended.as_ref().unwrap_or(&self.confirmed);
        let upload = series.find(&piece).map(|index| series.0[index]);
        let is_in_doubt = upload.is_some_and(|it| it.is_contested && it.sender != sender);
        match upload.map(|it| it.next) {
            _ if piece.index == 0 => false,
            Some(next) if (is_dated_alike || is_in_doubt) && next.publish_time != piece.publish_time => true,
            Some(next) if next.index == piece.index && piece.publish_time < next.publish_time => true,
            // A refusal costs a reconnection, so one for each message is enough.
            next => piece.is_last() && next.is_none_or(|next| next.index != piece.index),
        }
    }

    /// Whether this chunk of so many `bytes` ends a message that claims more than its chunks have. Backlogs weigh a message
    /// by its claim, so a limit would drop others for it.
    pub fn overstates(&self, piece: Piece, bytes: usize) -> bool {
        let series = self.appended.as_ref().unwrap_or(&self.confirmed);
        let upload = series.find(&piece).filter(|_| piece.index > 0);
        let received = upload.map_or(0, |index| series.0[index].received_bytes);
        piece.is_last()
            && plus(received, bytes) < piece.bytes
            && !probe::planted(probe::Bug::BelieveChunkedSize)
    }

    /// Has the sums saved from now on, if the cluster's `level` allows that.
    pub fn note_level(&mut self, level: Level) {
        self.saves_sums |= level >= Level::TWO;
    }

    /// Counts a chunk that is being appended.
    pub fn append(&mut self, piece: Piece, bytes: usize, sender: Option<Handle>) {
        let appended = self.appended.get_or_insert_with(|| self.confirmed.clone());
        appended.advance(piece, bytes, Offset::MAX, sender);
        appended.shed();
    }

    /// Counts a chunk that has been confirmed, or that a takeover has found beyond the checkpoint.
    pub fn confirm(&mut self, piece: Piece, bytes: usize, offset: Offset, chain: &Chain, role: FeedRole) {
        self.is_changed[0] = true;
        if self.chunks_from.is_none() {
            (self.chunks_from, self.is_changed[2]) = (Some(offset), true);
            // The last owner may have died before it saved that.
            if !chain.has_format_2() {
                self.track_from(offset);
            }
        }
        if !piece.is_last() {
            self.early = if self.early.end == offset { self.early.start } else { offset }..offset + 1;
        }
        let held = chain.start()..offset;
        let completed = self.confirmed.advance(piece, bytes, offset, None);
        if let Some(oldest) = self.confirmed.shed().filter(|_| role == FeedRole::Partition) {
            self.keep_from(oldest.first.max(chain.start()));
        }
        let Some(first) = completed.filter(|first| held.contains(first)) else { return };
        let ledger_end = chain.link_of(first).end;
        if ledger_end <= offset {
            probe::reached("publish: a chunked message crosses from one ledger to another");
            self.is_changed[1] = true;
            // In a feed, other topics' messages may be left around it.
            if self.whole_end(offset) > first || role == FeedRole::Source {
                self.straddles_until = offset;
            }
            let is_alike = |it: &&mut Range<Offset>| {
                it.end != UNKNOWN && held.contains(&it.start) && chain.link_of(it.start).end == ledger_end
            };
            match self.crossings.iter_mut().rfind(is_alike) {
                Some(crossing) => *crossing = crossing.start.min(first)..offset,
                None => self.crossings.push(first..offset),
            }
        }
    }

    /// Has the entries from `first` on kept for messages whose ends will pass unnoticed.
    fn keep_from(&mut self, first: Offset) {
        self.is_changed[1] = true;
        match self.crossings.iter_mut().find(|crossing| crossing.end == UNKNOWN) {
            Some(open) => open.start = open.start.min(first),
            None => self.crossings.push(first..UNKNOWN),
        }
    }

    /// The end of the last whole message, of a topic whose entries end at `end`.
    pub fn whole_end(&self, end: Offset) -> Offset {
        if self.early.start < end && end <= self.early.end { self.early.start } else { end }
    }

    /// Where a search for a message's earlier chunks may end.
    pub fn chunks_from(&self, chain: &Chain) -> Offset {
        self.chunks_from.filter(|_| !chain.has_format_2()).unwrap_or(0)
    }

    /// Says that every message that begins at `offset` or later is seen from its first chunk on.
    pub fn track_from(&mut self, offset: Offset) -> Offset {
        self.is_changed[2] |= self.tracked_from.is_none();
        *self.tracked_from.get_or_insert(offset)
    }

    /// A subscription has passed the chunk at `offset`. If it is not known where that message ends, the chunk is kept for
    /// as long as any entry that may be its last.
    pub fn note_passed(&mut self, offset: Offset, chain: &Chain) {
        let untracked = offset..self.track_from(chain.stored_end()).saturating_sub(1);
        let covers = |it: &Range<Offset>| it.start <= untracked.start && it.end >= untracked.end;
        if offset < untracked.end && !self.crossings.iter().any(covers) {
            self.crossings.retain(|it| it.start < untracked.start || it.end > untracked.end);
            self.crossings.push(untracked);
            self.is_changed[1] = true;
        }
    }

    /// The first entry that is needed for a message whose last chunk is at `released` or later, or has yet to come. The
    /// topic's last message is needed for as long as its last chunk stays, since readers are told that it is there.
    /// That is the last before `shown_end`, or the last that is stored if its transaction commits.
    pub fn needed_from(&self, released: Offset, shown_end: Offset, chain: &Chain) -> Offset {
        let ends = [shown_end, self.whole_end(chain.stored_end())];
        let is_last = |chunk: Offset| chunk >= chain.start() && ends.contains(&(chunk + 1));
        let is_needed = |crossing: &&Range<Offset>| crossing.end >= released || is_last(crossing.end);
        let crossings = self.crossings.iter().filter(is_needed).map(|crossing| crossing.start);
        crossings.chain(self.confirmed.0.iter().map(|upload| upload.first)).fold(released, Offset::min)
    }

    /// The first chunk of any message that ends in a later ledger, at `offset` or beyond, and may have another's end
    /// between its chunks.
    pub fn first_straddling(&self, offset: Offset) -> Option<Offset> {
        let ends = offset..=self.straddles_until;
        self.crossings
            .iter()
            .filter(|crossing| ends.contains(&crossing.end))
            .map(|crossing| crossing.start)
            .min()
    }

    /// The latest offset up to `wanted` that is known to lie inside no message, or else zero. Where the messages within one
    /// ledger begin is not kept.
    pub fn start_by(&self, wanted: Offset, chain: &Chain) -> Offset {
        let whole_end = self.whole_end(chain.stored_end());
        let unfollowed = self.crossings.iter().filter(|crossing| crossing.end == UNKNOWN);
        let first_unfinished = unfollowed.map(|open| open.start).chain(self.first_unfinished()).min();
        if self.early.end <= chain.start() && self.crossings.is_empty() {
            wanted
        } else if whole_end <= wanted && first_unfinished.is_none_or(|first| first >= whole_end) {
            wanted.min(first_unfinished.unwrap_or(wanted))
        } else {
            0
        }
    }

    /// The first chunk of any message that may yet be finished.
    pub fn first_unfinished(&self) -> Option<Offset> {
        self.confirmed.0.iter().map(|upload| upload.first).min()
    }

    /// Gives up the uploads that have been idle under this owner for as long as a producer is surely remembered, or for less if
    /// they begin before `unwanted_end`. Forgets what the chain has let go. Returns whether there is anything to save.
    pub fn tidy(&mut self, chain: &Chain, unwanted_end: Offset, tuning: &TopicTuning, now: Time) -> bool {
        let counts = [self.confirmed.0.len(), self.crossings.len()];
        self.forget_crossings(chain);
        self.confirmed.0.retain_mut(|upload| {
            let idle = now - *upload.idle_since.get_or_insert(now);
            let is_in_the_way = upload.first < unwanted_end;
            let pause = Duration::from_secs(tuning.chunk_pause_seconds);
            let is_awaited = idle < if is_in_the_way { pause } else { tuning.assured_memory() };
            is_awaited || self.appended.as_mut().is_some_and(|appended| !appended.give_up(&upload.next))
        });
        self.note_changes_since(counts)
    }

    /// What a feed does in place of [`tidy`](Self::tidy). It cannot refuse a last chunk, so it gives up only what its
    /// `sources` have. They know an upload by another uuid, so it goes by the size.
    pub fn follow(&mut self, chain: &Chain, sources: &[(&Self, &Chain)]) -> bool {
        self.release_unfollowed(chain, sources);
        let counts = [self.confirmed.0.len(), self.crossings.len()];
        let size = |upload: &Upload| (upload.next.count, upload.next.bytes);
        let awaited: BTreeSet<_> =
            sources.iter().flat_map(|(source, _)| &source.confirmed.0).map(size).collect();
        self.forget_crossings(chain);
        self.confirmed.0.retain(|upload| awaited.contains(&size(upload)));
        self.note_changes_since(counts)
    }

    /// Ends the open crossing once the sources await nothing that began in its generation. No pointer lies in an earlier
    /// generation than its entry.
    fn release_unfollowed(&mut self, chain: &Chain, sources: &[(&Self, &Chain)]) {
        let last = self.whole_end(chain.stored_end()).saturating_sub(1);
        let Some(open) = self.crossings.iter_mut().find(|crossing| crossing.end == UNKNOWN) else { return };
        let firsts = sources.iter().filter_map(|(uploads, theirs)| {
            Some(chain.first_as_late_as(theirs, uploads.first_unfinished()?))
        });
        let awaited_from = firsts.min();
        if awaited_from.is_none_or(|first| first > open.start) {
            open.end = last.max(open.start);
            self.is_changed[1] = true;
            self.crossings.extend(awaited_from.map(|first| first..UNKNOWN));
        }
    }

    fn forget_crossings(&mut self, chain: &Chain) {
        self.crossings
            .retain(|crossing| crossing.start >= chain.base().offset && crossing.end >= chain.start());
    }

    fn note_changes_since(&mut self, [uploads, crossings]: [usize; 2]) -> bool {
        self.is_changed[0] |= uploads != self.confirmed.0.len();
        self.is_changed[1] |= crossings != self.crossings.len();
        self.is_changed.contains(&true)
    }

    /// Gives up the uploads that begin before `lost_end`, since a chunk of theirs may be among the entries that are lost.
    pub fn forget_lost(&mut self, lost_end: Offset) {
        let count = self.confirmed.0.len();
        self.confirmed.0.retain(|upload| {
            if upload.first >= lost_end {
                return true;
            }
            let Some(appended) = &mut self.appended else { return false };
            // If it is not there, its last chunk is on its way.
            appended.find(&upload.next).map(|index| appended.0.remove(index)).is_none()
        });
        self.is_changed[0] |= count != self.confirmed.0.len();
    }

    /// Forgets what cannot be trusted once part of the state ledger is lost.
    pub fn forget_progress(&mut self) {
        self.confirmed = Series::default();
        self.early = 0..0;
        self.tracked_from = None;
        self.chunks_from = Some(0);
    }

    /// Brings what its namespace pays for it up to date. If that cannot pay, the oldest uploads are given up,
    /// but a feed's only once their sources have.
    pub fn settle(&mut self, is_of_feed: bool, account: impl FnOnce() -> Account) {
        let mut charge = self.charge.take().unwrap_or_else(|| account().charge(0));
        if charge.account().is_overdrawn() && !is_of_feed {
            self.give_up_excess();
        }
        for series in std::iter::once(&mut self.confirmed).chain(&mut self.appended) {
            if series.0.capacity() > 4 * series.0.len().max(1) {
                series.0.shrink_to(2 * series.0.len());
            }
        }
        charge.set(2 * self.confirmed.0.capacity() * size_of::<Upload>());
        self.charge = Some(charge);
    }

    fn give_up_excess(&mut self) {
        let mut excess = self.confirmed.0.len().saturating_sub(UPLOADS_MAX_OVERDRAWN);
        let gives_up = |upload: &mut Upload| {
            if excess == 0 {
                return false;
            }
            excess -= 1;
            self.appended.as_mut().is_none_or(|all| all.give_up(&upload.next))
        };
        self.is_changed[0] |= self.confirmed.0.extract_if(.., gives_up).count() > 0;
    }

    /// The records for a snapshot.
    pub fn save_all(&self) -> impl Iterator<Item = Record> {
        self.records([
            !(self.confirmed.0.is_empty() && self.early.is_empty()),
            !self.crossings.is_empty(),
            true,
        ])
    }

    /// The records for what has changed since the last call.
    pub fn save_changes(&mut self) -> impl Iterator<Item = Record> {
        let wanted = std::mem::take(&mut self.is_changed);
        self.records(wanted)
    }

    /// Replaces the uploads.
    pub fn load(&mut self, saved: Vec<SavedUpload>) {
        let upload =
            |SavedUpload { uuid, index, count, bytes, publish_time, first, is_contested, .. }| Upload {
                next: Piece { uuid, index, count, bytes, publish_time },
                first,
                received_bytes: UNSUMMED,
                is_contested,
                sender: None,
                idle_since: None,
            };
        self.confirmed = Series(saved.into_iter().map(upload).collect());
    }

    /// Takes what each of the uploads that were just loaded has received.
    pub fn load_sums(&mut self, sums: &[u32]) {
        self.saves_sums = true;
        self.confirmed.0.iter_mut().zip(sums).for_each(|(upload, &sum)| upload.received_bytes = sum);
    }

    /// Replaces the crossings.
    pub fn load_crossings(&mut self, crossings: Vec<Range<Offset>>) {
        self.crossings = crossings;
    }

    pub fn load_straddles_until(&mut self, offset: Offset) {
        self.straddles_until = offset;
    }

    pub fn load_early(&mut self, early: Range<Offset>) {
        self.early = early;
    }

    pub fn load_tracked_from(&mut self, offset: Offset) {
        self.tracked_from = Some(offset);
    }

    pub fn load_chunks_from(&mut self, offset: Offset) {
        self.chunks_from = Some(offset);
    }

    fn records(&self, [uploads, crossings, tracking]: [bool; 3]) -> impl Iterator<Item = Record> + use<> {
        let saved = |&Upload { next, first, is_contested, .. }: &Upload| {
            let Piece { uuid, index, count, bytes, publish_time } = next;
            SavedUpload { uuid, index, count, bytes, publish_time, origin: None, first, is_contested }
        };
        let early = uploads.then(|| Record::EarlyChunks(self.early.clone()));
        let sums = (uploads && self.saves_sums && !self.confirmed.0.is_empty()).then(|| {
            let sums = self.confirmed.0.iter().map(|upload| upload.received_bytes);
            Record::Entries(EntriesRecord::UploadedBytes(sums.collect()))
        });
        let uploads = uploads.then(|| Record::Uploads(self.confirmed.0.iter().map(saved).collect()));
        let straddles = (crossings && self.straddles_until > 0)
            .then_some(Record::Entries(EntriesRecord::StraddlesUntil(self.straddles_until)));
        let crossings = crossings.then(|| Record::Crossings(self.crossings.clone()));
        let tracked_from = self.tracked_from.filter(|_| tracking).map(Record::TrackedFrom);
        let chunks_from = self.chunks_from.filter(|_| tracking).map(EntriesRecord::ChunksFrom);
        [uploads, sums, early, crossings, straddles, tracked_from, chunks_from.map(Record::Entries)]
            .into_iter()
            .flatten()
    }
}
