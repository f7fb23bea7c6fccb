//! The places of a topic's readers.
//!
//! A reader's subscription ends with its connection, and the reader says again where it wants to start. But one that has
//! had no message can only repeat "the latest", and some clients never say anything else. So the state ledger has a
//! place for each reader. It also keeps retention off what a reader that is away has yet to read.
//!
//! No broker can tell a reader that is away from one that has died. So no place is given up for want of room, and new
//! readers wait instead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use budget::Charge;
use ledger::Time;

use crate::api::{ClientId, MessageId, StartAt};
use crate::entries::Offset;
use crate::settings::{RECONNECTION, STORED_BYTE};
use crate::stored::{CompactionRecord, TransactionRecord, View};
use crate::stored::{QuirkRecord, ReaderKey, Record, SavedAsk, SavedPlace, StartReason, SubscriptionId};

/// A place in memory, and in a snapshot.
pub const PLACE_BYTES: usize = 2 * PLACE_SIZE_MAX + 48 * STORED_BYTE;
const PLACE_SIZE_MAX: usize = 256;
const _: () = assert!(size_of::<Place>() <= PLACE_SIZE_MAX, "a place is charged what it takes");
/// By default a client tries a question for 30 s, and the seek that follows it as long.
const OWN_SEEKS_APART_MAX: Duration = Duration::from_secs(60);

/// What is known of one reader.
#[derive(Debug)]
pub struct Place {
    /// Where it last asked to start. `None` after a seek whose outcome it cannot name.
    pub asked: Option<StartAt>,
    /// The id of the request in which it asked.
    pub request_id: u64,
    /// Where that request, or the seek, put it.
    pub origin: Offset,
    /// It has acked everything before this.
    pub floor: Offset,
    /// For how long it has been away while its topic had an owner.
    pub away: Duration,
    /// Whether it has closed itself at this owner, which its client may also do in order to attach again.
    pub was_closed: bool,
    /// Whether its first request named a message id, as a reader's does and a consumer's does not.
    pub began_at_id: bool,
    /// The index in a batch that it named with `asked`.
    pub index: Option<u32>,
    /// The index that it named with `asked` in a seek at this owner, if its client may replace that start with the cursor.
    pub sought_index: Option<u32>,
    /// Whether it has been sent back from each attach since its seek, and so has had nothing. Only this owner knows.
    pub is_at_its_seek: bool,
    /// The id of the first of its last seeks that [may be its client's own](Self::may_seek_by_itself).
    /// It has a time once this owner has seen it.
    pub own_seek: Option<Box<(MessageId, Option<Time>)>>,
    /// How it came by the start in `asked`.
    pub reason: StartReason,
    /// Its subscription, while it is attached.
    pub subscription: Option<SubscriptionId>,
    /// Its connection, if that was to this owner.
    pub client: Option<ClientId>,
    /// Whether its client has nothing queued, because it has sought, or has been refused, since its last delivery.
    pub is_drained: bool,
    /// Whether it has been refused since then. Only that is saved, because it may not hear that a seek has succeeded.
    pub was_refused: bool,
    /// The last start that it has named, from when this owner refused it until it is attached for good.
    pub drained_at: Option<MessageId>,
    /// Since when it has named a start that would make it discard what it has sought to.
    pub discards_since: Option<Time>,
    /// What only this owner knows of it, if it is a consumer and may nack.
    pub nacks: Nacks,
    /// Set if it reads compacted.
    pub view: Option<Box<View>>,
    /// The entries that it leaves out, since they were decided when it started at the latest. See [`Self::set_gaps`].
    pub gaps: Option<Box<Gaps>>,
    /// What its namespace pays. It has none while the state ledger is being loaded.
    pub charge: Option<[Charge; 2]>,
}

#[derive(Debug)]
pub struct Gaps(Vec<Range<Offset>>);

/// A consumer that is not durable goes on behind what it has taken, as a reader does. But it may yet give that back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Nacks {
    /// Up to where it has taken entries before its return and is not known to have acked them, and for how much longer
    /// its place's floor waits for those.
    pub awaited: Option<(Offset, Duration)>,
    /// The last epoch that it has named. A higher one tells of a nack that never arrived.
    pub epoch: Option<u64>,
}

/// One topic's places.
#[derive(Debug, Default)]
pub struct Places {
    by_key: BTreeMap<ReaderKey, Place>,
    /// Those that have changed, or have gone, since the last commit.
    unsaved: BTreeSet<ReaderKey>,
}

impl Places {
    pub fn len(&self) -> usize {
        self.by_key.len()
    }

    pub fn get(&self, key: ReaderKey) -> Option<&Place> {
        self.by_key.get(&key)
    }

    /// A place that is about to change, and so goes into the next commit.
    pub fn edit(&mut self, key: ReaderKey) -> Option<&mut Place> {
        let place = self.by_key.get_mut(&key)?;
        self.unsaved.insert(key);
        Some(place)
    }

    /// The same, for a change that need not be saved.
    pub fn get_mut(&mut self, key: ReaderKey) -> Option<&mut Place> {
        self.by_key.get_mut(&key)
    }

    /// One that only repeats the last is not saved again, or a client that keeps timing out would keep its shard busy.
    pub fn insert(&mut self, key: ReaderKey, place: Place, is_news: bool) {
        let floor = place.floor;
        let old = self.by_key.insert(key, place);
        if is_news || old.is_none_or(|old| old.floor != floor || stage(old.away) != stage(Duration::ZERO)) {
            self.unsaved.insert(key);
        }
    }

    pub fn forget(&mut self, key: ReaderKey) {
        if self.by_key.remove(&key).is_some() {
            self.unsaved.insert(key);
        }
    }

    /// Ends the absence of a reader that asks to attach, even if it is then refused. Returns whether that must be saved.
    pub fn renew(&mut self, key: ReaderKey) -> bool {
        let away = self.by_key.get_mut(&key).map(|place| std::mem::take(&mut place.away));
        let is_news = away.is_some_and(|away| stage(away) != stage(Duration::ZERO));
        self.unsaved.extend(is_news.then_some(key));
        is_news
    }

    /// Brings the attached readers' floors up to date, and forgets those that have been away for `memory`.
    pub fn review(
        &mut self,
        elapsed: Duration,
        memory: Duration,
        now: Time,
        mut floor_of: impl FnMut(SubscriptionId) -> Offset,
    ) {
        self.by_key.retain(|&key, place| {
            let before = (place.floor, stage(place.away));
            match place.subscription {
                Some(id) => {
                    place.await_nacks(elapsed);
                    place.follow(floor_of(id));
                }
                None => place.away += elapsed,
            }
            let stays = place.away < if place.was_closed { RECONNECTION } else { memory };
            let own_seek =
                place.own_seek.take_if(|seek| *seek.1.get_or_insert(now) + OWN_SEEKS_APART_MAX <= now);
            if !stays || own_seek.is_some() || before != (place.floor, stage(place.away)) {
                self.unsaved.insert(key);
            }
            stays
        });
    }

    /// The ids at which they have asked to start.
    pub fn asked_ids(&self) -> impl Iterator<Item = MessageId> {
        self.by_key.values().filter_map(|place| place.asked?.id())
    }

    /// The view and the floor of each that reads compacted.
    pub fn views(&self) -> impl Iterator<Item = (View, Offset)> {
        self.by_key.values().filter_map(|place| Some((*place.view.as_deref()?, place.floor)))
    }

    pub fn floors(&self) -> impl Iterator<Item = Offset> {
        self.by_key.values().map(|place| place.floor)
    }

    /// Those of the readers that may be on their way back, and of the consumers that may yet nack.
    pub fn awaited(&self) -> impl Iterator<Item = &Place> {
        let is_awaited = |place: &&Place| {
            (place.subscription.is_none() || place.nacks.awaited.is_some()) && place.away < RECONNECTION
        };
        self.by_key.values().filter(is_awaited)
    }

    /// Puts them all back to `start`, because their offsets are in doubt.
    pub fn rewind(&mut self, start: Offset) {
        for place in self.by_key.values_mut() {
            place.start_at(start);
            place.view = None;
            place.set_gaps(Vec::new());
            (place.is_drained, place.was_refused) = (false, false);
        }
    }

    /// Charges for those that were loaded, whether or not there is room.
    pub fn charge_with(&mut self, mut charge: impl FnMut() -> [Charge; 2]) {
        for place in self.by_key.values_mut() {
            place.charge = Some(charge());
            place.update_charge();
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// What has changed since the last call.
    pub fn take_changes(&mut self) -> impl Iterator<Item = Record> {
        std::mem::take(&mut self.unsaved).into_iter().flat_map(|key| records(key, self.get(key)))
    }

    pub fn save_all(&self) -> impl Iterator<Item = Record> {
        self.by_key.iter().flat_map(|(&key, place)| records(key, Some(place)))
    }

    /// `None` if that reader has no place.
    pub fn load_own_seek(&mut self, key: ReaderKey, id: MessageId) -> Option<()> {
        self.get_mut(key)?.own_seek = Some(Box::new((id, None)));
        Some(())
    }

    pub fn load(&mut self, key: ReaderKey, saved: Option<SavedPlace>) {
        match saved {
            Some(saved) => self.by_key.insert(key, Place::load(saved)),
            None => self.by_key.remove(&key),
        };
    }
}

/// What the state ledger is told of a reader's place, or of its having none.
fn records(key: ReaderKey, place: Option<&Place>) -> impl Iterator<Item = Record> + use<> {
    let own_seek = place.and_then(|place| place.own_seek.as_deref());
    let own_seek = own_seek.map(|(id, _)| Record::Quirk(QuirkRecord::OwnSeek(key.0, id.ledger, id.entry)));
    let view =
        place.and_then(|place| place.view.as_deref()).map(|&view| CompactionRecord::ReaderView(key.0, view));
    let gaps = place
        .and_then(|place| place.gaps.as_deref())
        .map(|gaps| TransactionRecord::Gaps(key.0, gaps.0.clone()));
    std::iter::once(Record::Place(key, place.map(Place::save)))
        .chain(own_seek)
        .chain(gaps.map(Record::Transaction))
        .chain(view.map(Record::Compaction))
}

/// An absence is saved whenever this changes, or moves of the topic could make it last for ever.
fn stage(away: Duration) -> (u64, u64) {
    (away.min(RECONNECTION).as_secs() / 10, away.as_secs() / 600)
}

impl Place {
    /// One that is away, and has asked for nothing.
    pub fn at(offset: Offset, reason: StartReason, charge: Option<[Charge; 2]>) -> Self {
        Self {
            asked: None,
            request_id: 0,
            origin: offset,
            floor: offset,
            away: Duration::ZERO,
            was_closed: false,
            began_at_id: false,
            index: None,
            sought_index: None,
            is_at_its_seek: false,
            own_seek: None,
            reason,
            subscription: None,
            client: None,
            is_drained: false,
            was_refused: false,
            drained_at: None,
            discards_since: None,
            nacks: Nacks::default(),
            view: None,
            gaps: None,
            charge,
        }
    }

    pub fn gaps(&self) -> &[Range<Offset>] {
        self.gaps.as_ref().map_or(&[], |gaps| &gaps.0)
    }

    /// Its namespace pays for them, whether or not there is room.
    pub fn set_gaps(&mut self, gaps: Vec<Range<Offset>>) {
        self.gaps = (!gaps.is_empty()).then(|| Box::new(Gaps(gaps)));
        self.update_charge();
    }

    fn update_charge(&mut self) {
        let bytes = PLACE_BYTES + size_of_val(self.gaps()) * STORED_BYTE;
        for charge in self.charge.iter_mut().flatten() {
            charge.set(bytes);
        }
    }

    /// Has it go on at `offset`, with nothing owed to it from before.
    pub fn start_at(&mut self, offset: Offset) {
        (self.origin, self.floor, self.nacks.awaited) = (offset, offset, None);
    }

    /// Whether a seek to `id` may be its client's own, in a topic that begins at `start`. Java's reader of the latest message
    /// seeks to the last id when it is asked whether there is a message, once for each call that began before the first ended.
    pub fn may_seek_by_itself(&self, id: MessageId, start: Offset, now: Time) -> bool {
        let may_be_first = self.asked == Some(StartAt::Id(MessageId::LATEST))
            && (id != MessageId::EARLIEST || self.origin <= start);
        let may_follow = self.own_seek.as_deref().is_some_and(|&(earlier, at)| {
            (earlier.ledger, earlier.entry) <= (id.ledger, id.entry)
                && at.is_none_or(|at| now < at + OWN_SEEKS_APART_MAX)
        });
        id != MessageId::LATEST && (may_be_first || may_follow)
    }

    /// Brings its floor to that of its subscription, unless that began beyond entries which it may yet give back.
    pub fn follow(&mut self, floor: Offset) {
        self.nacks.awaited.take_if(|_| self.floor >= self.origin);
        self.floor = if self.nacks.awaited.is_some() { self.floor.min(floor) } else { floor };
    }

    /// Gives up on the entries whose time is over. Those of a later return then have theirs.
    fn await_nacks(&mut self, elapsed: Duration) {
        let Some((end, left)) = &mut self.nacks.awaited else { return };
        *left = left.saturating_sub(elapsed);
        if left.is_zero() {
            self.floor = self.floor.max(*end);
            self.nacks.awaited = Some((self.origin, RECONNECTION));
        }
    }

    fn save(&self) -> SavedPlace {
        let Self { request_id, origin, floor, began_at_id, index, reason, was_refused, .. } = *self;
        let asked = self.asked.map(|start| match start {
            StartAt::Earliest => SavedAsk::Earliest,
            StartAt::Latest => SavedAsk::Latest,
            StartAt::Id(id) => SavedAsk::Id(id.ledger, id.entry),
        });
        SavedPlace {
            asked,
            request_id,
            origin,
            floor,
            away_seconds: self.away.as_secs(),
            began_at_id,
            index,
            reason,
            was_refused,
        }
    }

    fn load(saved: SavedPlace) -> Self {
        let SavedPlace { asked, request_id, origin, floor, away_seconds, began_at_id, index, reason, .. } =
            saved;
        let asked = asked.map(|saved| match saved {
            SavedAsk::Earliest => StartAt::Earliest,
            SavedAsk::Latest => StartAt::Latest,
            SavedAsk::Id(ledger, entry) => StartAt::Id(MessageId { ledger, entry }),
        });
        Self {
            asked,
            request_id,
            floor,
            away: Duration::from_secs(away_seconds.min(u32::MAX.into())),
            began_at_id,
            index,
            is_drained: saved.was_refused,
            was_refused: saved.was_refused,
            ..Self::at(origin, reason, None)
        }
    }
}
