//! What a topic keeps for devices: sessions if it stands for a home, and otherwise guests and retained messages.
//!
//! It changes only by records, so its owner and a successor that loads those come to the same state. What the records
//! should be is decided by the protocol, through a [`DeviceStore`](crate::DeviceStore).

mod digest_search;
mod guest;
mod open_keys;
mod retained;
mod small_map;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::Bound;

use budget::Charge;
use ledger::Time;
use records::TopicName;
use smol_str::SmolStr;

pub use self::digest_search::DigestSearch;
use self::digest_search::GuestId;
pub use self::guest::{Guest, Held};
pub use self::retained::Retained;
pub use self::small_map::SmallMap;
use crate::api::Attachment;
use crate::api::devices::{Filter, History, SessionName};
use crate::log::Confirmation;
use crate::stored::{DeviceRecord, DueWill, GuestRecord, SavedFilters, SavedSession};

const SESSION_BYTES: usize = 384;
const LISTED_TOPIC_BYTES: usize = 48;
const FILTER_BYTES: usize = 64;

/// See the module.
#[derive(Debug, Default)]
pub struct Devices {
    pub sessions: BTreeMap<SessionName, Session>,
    pub last_epoch: u64,
    /// See [`DeviceRecord::Clock`].
    pub clock: u64,
    guests: SmallMap<u64, Box<Guest>>,
    numbers: SmallMap<SmolStr, u64>,
    pub retained: Retained,
    pub open_keys: open_keys::OpenKeys,
    /// How many guests have each filter.
    filters: SmallMap<SmolStr, usize>,
    /// See [`DeviceRecord::ShareBegan`].
    pub late_shares: SmallMap<SmolStr, u64>,
    /// What the guests take.
    bytes: usize,
    pub charge: Option<Charge>,
    /// See [`DeviceStore::publisher_hint`](crate::DeviceStore::publisher_hint).
    pub publisher_hint: Option<Attachment>,
    /// When the guests were last reviewed, and a confirmation that follows all that they had sent by then.
    pub reviewed: Option<(Time, Confirmation)>,
    /// The search for the digests that level 1 has not saved, while it runs.
    pub search: Option<Box<DigestSearch>>,
    /// Whether this owner has found that no guest needs such a search.
    pub lacks_no_digest: bool,
}

/// A session at its home.
#[derive(Debug)]
pub struct Session {
    saved: Box<SavedSession>,
    /// Since when this owner has been counting the time for which its device is missing.
    pub missed_since: Option<Time>,
    /// See [`DeviceRecord::Called`].
    pub called_at: u64,
    /// See [`DeviceRecord::Warrant`].
    pub warrant: Option<SmolStr>,
    /// See [`DeviceRecord::Filters`].
    pub filters: SmallMap<TopicName, SavedFilters>,
    /// See [`DeviceRecord::Began`]. Level 1 notes none.
    pub began: Option<History>,
    /// The oldest is first.
    pub due_wills: VecDeque<DueWill>,
    pub(crate) charge: Option<Charge>,
}

impl Session {
    /// What is durable of it, or is about to be.
    pub fn saved(&self) -> &SavedSession {
        &self.saved
    }

    /// Its records for a snapshot.
    pub(crate) fn save(&self, name: &SessionName) -> impl Iterator<Item = DeviceRecord> {
        let saved = DeviceRecord::Session(name.clone(), Some(self.saved.clone()));
        let warrant = self.warrant.clone().map(|warrant| DeviceRecord::Warrant(name.clone(), Some(warrant)));
        let filters = self
            .filters
            .iter()
            .map(|(topic, copy)| DeviceRecord::Filters(name.clone(), topic.clone(), Box::new(copy.clone())));
        let due_wills =
            self.due_wills.iter().map(|due| DeviceRecord::DueWill(name.clone(), Some(Box::new(due.clone()))));
        [saved, DeviceRecord::Called(name.clone(), self.called_at)]
            .into_iter()
            .chain(self.began.map(|history| DeviceRecord::Began(name.clone(), history)))
            .chain(due_wills)
            .chain(warrant)
            .chain(filters)
    }

    /// What its namespace pays for its filters, besides.
    pub(crate) fn filter_bytes(&self) -> usize {
        self.filters
            .values()
            .flat_map(|copy| &copy.filters)
            .map(|filter| FILTER_BYTES + filter.text.len())
            .sum()
    }

    /// The same for its wills that are due.
    pub(crate) fn due_will_bytes(&self) -> usize {
        let bytes_of =
            |due: &DueWill| due.will.publication.entry.len() + due.warrant.as_ref().map_or(0, SmolStr::len);
        self.due_wills.iter().map(|due| size_of::<DueWill>() + bytes_of(due)).sum()
    }

    /// What its namespace pays for one.
    pub fn cost_of(name: &SessionName, saved: &SavedSession) -> usize {
        let topics = saved.topics.iter().chain(&saved.leaving);
        let will = saved.terms.will.as_ref().map_or(0, |will| will.publication.entry.len());
        let lists: usize = topics.map(|topic| LISTED_TOPIC_BYTES + topic.as_str().len()).sum();
        SESSION_BYTES + name.name.len() + will + lists
    }
}

impl Devices {
    pub fn guest(&self, number: u64) -> Option<&Guest> {
        self.guests.get(&number).map(|guest| &**guest)
    }

    /// The same, for one that has just spoken.
    pub fn hear(&mut self, number: u64) -> Option<&Guest> {
        let guest = self.guests.get_mut(&number)?;
        guest.is_quiet = false;
        Some(guest)
    }

    pub fn has_guests(&self) -> bool {
        !self.guests.is_empty()
    }

    pub fn guest_numbers(&self) -> Vec<u64> {
        self.guests.iter().map(|(&number, _)| number).collect()
    }

    /// The held IDs whose digests have yet to be sought, in order.
    pub fn unproven(&self) -> impl Iterator<Item = (GuestId, &Held)> {
        let guests = self.guests.iter().filter(|(_, guest)| guest.searched.is_none());
        let all = guests
            .flat_map(|(&number, guest)| guest.held.iter().map(move |(&id, held)| ((number, id), held)));
        all.filter(|(_, held)| held.proof.is_none())
    }

    /// Keeps in memory the digest of a message that has just been held at level 1.
    pub fn keep_unsaved_digest(&mut self, (number, id): GuestId, digest: u64) {
        let held = self.guests.get_mut(&number).and_then(|guest| guest.held.get_mut(&id));
        held.expect("it has just been held").unsaved_digest = Some(digest);
    }

    pub fn number_of(&self, name: &str) -> Option<u64> {
        self.numbers.get(name).copied()
    }

    /// Whether any guest has a filter with this text.
    pub fn has_filter(&self, text: &str) -> bool {
        self.filters.contains_key(text)
    }

    /// The guests that read the subscription of this name. It is one's own, or a share.
    pub fn readers_of(&self, name: &str) -> Vec<u64> {
        if !self.has_filter(name) {
            return self.number_of(name).into_iter().collect();
        }
        let is_reader =
            |guest: &Guest| guest.name == name || guest.filters.iter().any(|(filter, _)| filter.text == name);
        self.guests.iter().filter(|(_, guest)| is_reader(guest)).map(|(&number, _)| number).collect()
    }

    /// What its guests and its retained messages take.
    pub fn bytes(&self) -> usize {
        self.bytes + self.retained.bytes()
    }

    /// The guests that have nothing, and have not been heard since the last call.
    pub fn take_idle(&mut self) -> Vec<u64> {
        let mut idle = Vec::new();
        for (&number, guest) in self.guests.iter_mut() {
            if mem::replace(&mut guest.is_quiet, true) && guest.is_blank() {
                idle.push(number);
            }
        }
        idle
    }

    /// `None` if the record contradicts those before it.
    pub fn apply(&mut self, record: DeviceRecord) -> Option<()> {
        match record {
            DeviceRecord::Session(name, Some(saved)) => {
                self.last_epoch = self.last_epoch.max(saved.epoch);
                let mut session = Session {
                    saved,
                    missed_since: None,
                    called_at: 0,
                    warrant: None,
                    filters: SmallMap::default(),
                    began: None,
                    due_wills: VecDeque::new(),
                    charge: None,
                };
                if let Some(earlier) = self.sessions.remove(&name) {
                    session.called_at = earlier.called_at;
                    session.due_wills = earlier.due_wills;
                    session.warrant = earlier.warrant.filter(|_| session.saved.terms.will.is_some());
                    if earlier.saved.birth == session.saved.birth {
                        session.filters = earlier.filters;
                        session.began = earlier.began;
                        for (left, present) in earlier.saved.topics.iter().zip(&session.saved.topics) {
                            if left != present {
                                session.filters.remove(left);
                            }
                        }
                    }
                }
                self.sessions.insert(name, session);
            }
            DeviceRecord::Filters(name, topic, copy) => {
                _ = self.sessions.get_mut(&name)?.filters.insert(topic, *copy)
            }
            DeviceRecord::Warrant(name, warrant) => self.sessions.get_mut(&name)?.warrant = warrant,
            DeviceRecord::Session(name, None) => _ = self.sessions.remove(&name)?,
            DeviceRecord::Began(name, history) => self.sessions.get_mut(&name)?.began = Some(history),
            DeviceRecord::DueWill(name, Some(due)) => self.sessions.get_mut(&name)?.due_wills.push_back(*due),
            DeviceRecord::DueWill(name, None) => _ = self.sessions.get_mut(&name)?.due_wills.pop_front()?,
            DeviceRecord::LastEpoch(epoch) => self.last_epoch = epoch,
            DeviceRecord::Clock(millis) => self.clock = millis,
            DeviceRecord::Called(name, millis) => self.sessions.get_mut(&name)?.called_at = millis,
            DeviceRecord::Joined { guest: number, name, birth, epoch } => {
                if !self.guests.contains_key(&number) {
                    let guest = Guest { name: name.clone(), birth, ..Guest::default() };
                    self.bytes += guest.bytes();
                    self.numbers.insert(name, number);
                    self.guests.insert(number, Box::new(guest));
                }
                self.guests.get_mut(&number)?.begin_epoch(epoch);
            }
            DeviceRecord::Left(number) => {
                self.apply(DeviceRecord::Guest(number, GuestRecord::Filters(0, Vec::new())))?;
                let guest = self.guests.remove(&number)?;
                self.numbers.remove(&guest.name);
                self.bytes -= guest.bytes();
            }
            DeviceRecord::Guest(number, record) => {
                let guest = self.guests.get_mut(&number)?;
                if let GuestRecord::Filters(_, filters) = &record {
                    recount(&mut self.filters, &guest.filters, filters);
                    for (filter, _) in
                        guest.filters.iter().filter(|(filter, _)| !self.filters.contains_key(&filter.text))
                    {
                        self.late_shares.remove(&filter.text);
                    }
                }
                self.bytes -= guest.bytes();
                guest.apply(record);
                self.bytes += guest.bytes();
            }
            DeviceRecord::ShareBegan(name, Some(offset)) => _ = self.late_shares.insert(name, offset),
            DeviceRecord::ShareBegan(name, None) => _ = self.late_shares.remove(&name),
            DeviceRecord::Retained(name, message) => self.retained.set(name, message),
        }
        Some(())
    }

    /// The sessions that follow the one with this name, in order.
    pub fn sessions_after(
        &self,
        name: Option<&SessionName>,
    ) -> impl Iterator<Item = (&SessionName, &Session)> {
        self.sessions.range((name.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    /// All but the sessions, for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = DeviceRecord> {
        let clock = (self.clock > 0).then_some(DeviceRecord::Clock(self.clock));
        let guests = self.guests.iter().flat_map(|(&number, guest)| {
            let Guest { birth, epoch, .. } = **guest;
            let joined = DeviceRecord::Joined { guest: number, name: guest.name.clone(), birth, epoch };
            [joined].into_iter().chain(guest.save().map(move |record| DeviceRecord::Guest(number, record)))
        });
        let retained = self.retained.beginning_with("").map(|(name, offset)| {
            DeviceRecord::Retained(
                name.clone(),
                self.retained.at(offset).map(|entry| (offset, entry.clone())),
            )
        });
        let shares = self
            .late_shares
            .iter()
            .map(|(name, &offset)| DeviceRecord::ShareBegan(name.clone(), Some(offset)));
        [DeviceRecord::LastEpoch(self.last_epoch)]
            .into_iter()
            .chain(clock)
            .chain(guests)
            .chain(shares)
            .chain(retained)
    }

    /// Panics if its indexes or its total have drifted.
    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.guests.values().map(|guest| guest.bytes()).sum::<usize>());
        assert_eq!(self.numbers.len(), self.guests.len(), "a session is one guest at most");
        let filters: usize = self.guests.values().map(|guest| guest.filters.len()).sum();
        assert_eq!(self.filters.values().sum::<usize>(), filters);
    }
}

/// Counts a guest's filters `after` a change, in place of those `before` it.
fn recount(counts: &mut SmallMap<SmolStr, usize>, before: &[(Filter, u64)], after: &[(Filter, u64)]) {
    for (filter, _) in after {
        counts.insert(filter.text.clone(), counts.get(&filter.text).map_or(1, |count| count + 1));
    }
    for (filter, _) in before {
        if let Some(count @ 2..) = counts.remove(&filter.text) {
            counts.insert(filter.text.clone(), count - 1);
        }
    }
}
