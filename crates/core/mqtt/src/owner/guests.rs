//! A guest's life at a topic: it joins, changes its filters, and is forgotten.
//!
//! A guest with filters has one subscription, which acks whatever they do not match. So its offline queue is only a
//! cursor. Each shared filter is a subscription too, which lasts while any guest has that filter.

use std::collections::BTreeMap;

use lane::{Lane, Protocol};
use ledger::ShardId;
use probe::Bug;
use records::TopicName;
use smol_str::SmolStr;
use topics::devices::{Beginning, Change, Filter, Objection, Place, Source, TopicNews};
use topics::stored::{DeviceRecord, GuestRecord, Handing};
use topics::{DeviceStore, Guest, Refusal};

use super::{restores_at_level_1, returns};
use crate::entries::body_of;
use crate::names::{is_shared, matches, stem_of};

/// About what a new guest takes, or a new filter, beside its name.
const NEW_BYTES: usize = 320;
/// One change may compare so many bytes of its filters with retained names, since the lane does nothing else meanwhile.
const COMPARED_BYTES_MAX: usize = 16 << 20;

/// A topic that exists, in a shard that is ready.
#[derive(Clone, Copy)]
pub struct Host<'a>(pub ShardId, pub &'a TopicName);

/// The name of the subscription that serves a guest's filter.
pub fn subscription_of<'a>(guest: &'a SmolStr, filter: &'a Filter) -> &'a SmolStr {
    if is_shared(&filter.text) { &filter.text } else { guest }
}

/// The names of the subscriptions that a guest with these filters needs.
pub fn subscriptions_of(guest: &SmolStr, filters: &[(Filter, u64)]) -> Vec<SmolStr> {
    let mut names: Vec<_> =
        filters.iter().map(|(filter, _)| subscription_of(guest, filter)).cloned().collect();
    names.sort_unstable();
    names.dedup();
    names
}

impl Host<'_> {
    pub fn store(self, lane: &mut Lane) -> DeviceStore<'_> {
        lane.device_store(self.0, self.1).expect("a host stays while a note is carried out")
    }

    /// Gives the guest of this name to the connection with this epoch, and returns its number.
    pub fn join(
        self,
        name: SmolStr,
        (birth, epoch): (u64, u64),
        (may_create, is_for_will): (bool, bool),
        lane: &mut Lane,
    ) -> Result<u64, TopicNews> {
        let store = &mut self.store(lane);
        let known = store.number_of(&name);
        let guest = match known.and_then(|number| Some((number, store.hear(number)?.epoch))) {
            Some((_, known)) if known > epoch => return Err(TopicNews::Refused(Objection::Superseded)),
            Some((number, known)) if known == epoch => return Ok(number),
            Some((number, _)) => number,
            None if !may_create => return Err(TopicNews::Absent),
            // Its session was admitted with the will, and nobody could be told of a refusal now.
            None if is_for_will => store.random(),
            // A session that starts clean has a new guest at each connection.
            None => match store.admit_return(self.1.namespace(), NEW_BYTES + name.len()) {
                Ok(()) => store.random(),
                Err(refusal) => return Err(TopicNews::Refused(Objection::OverLimit(refusal.to_string()))),
            },
        };
        restores_at_level_1::forget_restored_ids(guest, store);
        store.change(DeviceRecord::Joined { guest, name, birth, epoch });
        restores_at_level_1::note_restore(guest, store);
        returns::compare_history(guest, known.is_none(), store);
        Ok(guest)
    }

    /// If a deletion holds the topic, a subscription to which the connection with this epoch would return.
    pub fn doomed_subscription(self, name: &str, epoch: u64, lane: &mut Lane) -> Option<SmolStr> {
        let store = self.store(lane);
        let guest =
            store.guest(store.number_of(name)?).filter(|guest| guest.epoch < epoch && store.is_held())?;
        guest.filters.first().map(|(filter, _)| subscription_of(&guest.name, filter).clone())
    }

    /// The guest of this name, if it is from before that birth.
    pub fn find_past(self, name: &str, birth: u64, lane: &mut Lane) -> Option<u64> {
        let store = self.store(lane);
        store.number_of(name).filter(|&number| store.guest(number).is_some_and(|guest| guest.birth < birth))
    }

    /// Why the connection with this epoch cannot have its guest forgotten. Its next connection finishes what is under way.
    pub fn objection_to_departure(self, number: u64, epoch: u64, lane: &mut Lane) -> Option<Objection> {
        let store = self.store(lane);
        let guest = store.guest(number)?;
        if guest.epoch > epoch {
            return Some(Objection::Superseded);
        }
        let is_busy = guest.must_listen() || !guest.held.is_empty();
        is_busy.then(|| {
            Objection::OverLimit(format!("messages of {} are still under way; connect again", self.1))
        })
    }

    pub fn forget(self, number: u64, lane: &mut Lane, out: &mut impl Protocol) {
        let store = &mut self.store(lane);
        let had = store.guest(number).map(|guest| subscriptions_of(&guest.name, &guest.filters));
        store.change(DeviceRecord::Left(number));
        self.close_unused(had.unwrap_or_default(), lane, out);
    }

    fn close_unused(self, subscriptions: Vec<SmolStr>, lane: &mut Lane, out: &mut impl Protocol) {
        for name in subscriptions {
            if !(is_shared(&name) && self.store(lane).has_filter(&name)) {
                lane.keep_subscription(self.1, &name, None, out).expect("only a new one can be refused");
            }
        }
    }

    /// Makes a guest's subscription again, if it has been deleted. A connection that has outlived that misses nothing since.
    pub fn remake(
        self,
        number: u64,
        name: &str,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> Result<(), Refusal> {
        let cut = self.store(lane).guest(number).and_then(|guest| guest.cuts.get(name).copied());
        lane.keep_subscription(self.1, name, Some(cut.map_or(Beginning::End, Beginning::At)), out)
    }

    /// Makes a change, unless it is a repeat. First it puts back those filters of the home's `copy` that the guest lacks.
    /// There is a copy once the session has had any here. Returns the offsets of the retained messages that the change asks for.
    pub fn change(
        self,
        number: u64,
        (copy, change): (Option<Vec<Filter>>, Change),
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> Result<Vec<u64>, String> {
        let store = &mut self.store(lane);
        let Some(guest) = store.guest(number).filter(|guest| guest.changes < change.serial) else {
            return Ok(Vec::new());
        };
        let is_lost = |filter: &Filter| guest.filters.iter().all(|(own, _)| own.text != filter.text);
        let is_forgotten = copy.is_some() && !guest.has_subscribed;
        let mut lost: BTreeMap<SmolStr, Vec<_>> = BTreeMap::new();
        for filter in copy.into_iter().flatten().filter(is_lost) {
            lost.entry(subscription_of(&guest.name, &filter).clone()).or_default().push((filter, false));
        }
        let serial = guest.changes;
        if is_forgotten {
            // What the session had here went with a deleted topic, and so did the IDs of its deliveries.
            returns::note_lost_ids(number, store);
        }
        // If a subscription finds no room, the others are still made. The edge tries again later.
        for added in lost.into_values().rev() {
            let change = Change { serial, added, removed: Vec::new() };
            _ = self.apply(number, (change, Beginning::Start), lane, out);
        }
        self.apply(number, (change, Beginning::End), lane, out)
    }

    /// Makes all of a change or none. A new filter takes the retained messages, and its start, at one offset.
    fn apply(
        self,
        number: u64,
        (change, from): (Change, Beginning),
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> Result<Vec<u64>, String> {
        let store = &mut self.store(lane);
        let Guest { name, filters, .. } = store.guest(number).expect("it has just been found");
        let (had, mut filters, mut owed) = (subscriptions_of(name, filters), filters.clone(), Vec::new());
        let (mut growth, mut compared) = (0, 0);
        let (undecided, mut further) = (store.undecided(), Vec::new());
        filters.retain(|(filter, _)| !change.removed.contains(&filter.text));
        for (filter, wants_retained) in change.added {
            if wants_retained {
                for (name, offset) in store.retained().beginning_with(stem_of(&filter.text)) {
                    compared += name.len().min(filter.text.len());
                    owed.extend(matches(&filter.text, name).then_some(offset));
                }
                if compared > COMPARED_BYTES_MAX {
                    return Err(
                        "these filters meet too many retained messages; subscribe to fewer at a time".into(),
                    );
                }
            }
            match filters.iter_mut().find(|(earlier, _)| earlier.text == filter.text) {
                Some((earlier, _)) => *earlier = filter,
                None if from == Beginning::Start && !had.contains(name) => {
                    growth += NEW_BYTES + filter.text.len();
                    filters.push((filter, 0));
                }
                None => {
                    growth += NEW_BYTES + filter.text.len();
                    if had.contains(name) && !undecided.is_empty() {
                        growth += size_of_val(&undecided[..]);
                        further.push(filter.text.clone());
                    }
                    // Only a new subscription leaves out the earlier messages that lie among open transactions'.
                    filters.push((filter, if had.contains(name) { store.end() } else { store.stable_end() }));
                }
            }
        }
        filters.shrink_to_fit();
        let needed = subscriptions_of(name, &filters);
        let is_new_share =
            |name: &&SmolStr| is_shared(name) && !store.has_filter(name) && !store.has_subscription(name);
        let late: Vec<_> = needed.iter().filter(is_new_share).filter(|_| from == Beginning::End).collect();
        let mut admitted = if growth > 0 { store.admit(self.1.namespace(), growth) } else { Ok(()) };
        for name in needed.iter().filter(|_| !probe::planted(Bug::CursorAfterRetained)) {
            admitted = admitted.and_then(|()| {
                if had.contains(name) {
                    self.remake(number, name, lane, out)
                } else {
                    lane.keep_subscription(self.1, name, Some(from), out)
                }
            });
        }
        if let Err(refusal) = admitted {
            self.close_unused(needed.into_iter().filter(|name| !had.contains(name)).collect(), lane, out);
            return Err(refusal.to_string());
        }
        let store = &mut self.store(lane);
        store.change_guest(number, GuestRecord::Filters(change.serial, filters));
        for name in late {
            store.change(DeviceRecord::ShareBegan(name.clone(), Some(store.end())));
        }
        for text in further {
            store.change_guest(number, GuestRecord::Undecided(text, undecided.clone()));
        }
        if !change.removed.is_empty() {
            drop_unwanted_retained(number, store);
        }
        if !owed.is_empty() {
            owed.sort_unstable();
            owed.dedup();
            store.change_guest(number, GuestRecord::Owed(owed.clone()));
        }
        self.close_unused(had.into_iter().filter(|name| !needed.contains(name)).collect(), lane, out);
        Ok(owed)
    }
}

/// A retained message is owed only to the filters that are left, or a later one would get it unasked. One that may have been
/// sent at level 2 stays owed, since only its next offer ends its packet ID.
fn drop_unwanted_retained(number: u64, store: &mut DeviceStore) {
    let guest = store.guest(number).expect("it has just been changed");
    let is_wanted = |offset: u64| {
        let body = store.retained().at(offset).cloned().map(body_of);
        let name = body.as_ref().and_then(|body| str::from_utf8(body.metadata().ok()?.partition_key?).ok());
        let wants =
            |name| guest.filters.iter().any(|(own, _)| !is_shared(&own.text) && matches(&own.text, name));
        let offered = Handing::Offered(Place { source: Source::Retained, offset, index: 0 });
        name.is_some_and(wants) || guest.handing.values().any(|handing| *handing == offered)
    };
    let unwanted: Vec<_> = guest.owed.iter().copied().filter(|&offset| !is_wanted(offset)).collect();
    for offset in unwanted {
        store.change_guest(number, GuestRecord::Paid(offset));
    }
}
