//! The attaches of one shard that cannot be answered yet.
//!
//! A refusal sends a stock client into a backoff that can double an outage, and some refusals make it give up. So
//! an attach waits instead. Whatever it waits for, it waits here, is charged to its namespace, and ends when its
//! client closes or repeats it, or when the shard is lost. Attaches arrive before a takeover has opened the
//! topics, so the lane keeps the list and lends it to them.

use std::collections::BTreeSet;

use budget::Charge;
use ledger::{LedgerId, Time};

use super::budgets::Budgets;
use crate::api::{Address, Attach, Event, Events, Refusal};

/// What an attach waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// For its shard to be ready, for the next chance to ask the catalogue, or for the next turn of a busy namespace.
    Shard,
    /// For the catalogue's answer to the question with this number.
    Catalogue(u64),
    /// For the catalogue to recognise its schema, in the batch with this number.
    Recognition(u64),
    /// For the pattern consumers of its new topic to subscribe.
    HeadStart,
    /// For its topic's later partitions to have bookmarks, by the request with this number.
    Bookmarks(u64),
    /// For another producer or consumer to leave, or to show that it is alive. The topics end this wait themselves.
    Rival,
    /// For a page of its topic, which has this ledger. It stands by as for a rival.
    Page(LedgerId),
}

/// An attach that waits.
#[derive(Debug)]
pub struct WaitingAttach {
    /// What was asked.
    pub attach: Attach,
    /// What it waits for.
    pub wait: Wait,
    /// When the lane gives up on it, unless it has reached its topic.
    pub until: Time,
    /// The partitions below this number have the bookmarks that it needs.
    pub bookmarked: u32,
    /// What the catalogue has said of a feed's numbers for its topic's schemas.
    pub translation: Option<Vec<u32>>,
    /// The shard's count of feeds from before the catalogue was asked for that.
    pub(crate) feeds_made_before: u32,
    /// Whether a batch has failed to recognise its schema, so that it must be admitted by itself.
    pub asks_alone: bool,
    /// How many probes the lane's clients had answered when it first met a rival. Only a later answer shows one to be alive.
    pub(crate) probes_answered: Option<u64>,
    /// What its namespace pays until it is answered.
    pub(crate) charge: Charge,
    /// Once it has reached its topic, the room that is reserved for the producer or consumer.
    pub(crate) reserved: Option<Charge>,
}

impl WaitingAttach {
    /// Charges an attach to its namespace, or refuses it if too many of the namespace's requests wait.
    pub fn new(attach: Attach, until: Time, budgets: &mut Budgets) -> Result<Self, Refusal> {
        let charge = budgets.charge_waiting(attach.topic.namespace(), size_of::<Self>() + attach.bytes())?;
        Ok(Self {
            attach,
            wait: Wait::Shard,
            until,
            bookmarked: 0,
            asks_alone: false,
            translation: None,
            feeds_made_before: 0,
            probes_answered: None,
            charge,
            reserved: None,
        })
    }

    /// It waits for a question to the catalogue that was not asked before its shard had made so many feeds.
    pub fn note_question(&mut self, feeds_made: u32) {
        (self.translation, self.feeds_made_before) = (None, feeds_made);
    }

    /// Answers it with a refusal.
    pub fn refuse(self, refusal: Refusal, events: &mut impl Events) {
        events.emit(self.attach.address, Event::Refused(self.attach.request_id, refusal));
    }
}

/// One shard's waiting attaches, in the order in which they began to wait.
#[derive(Debug, Default)]
pub struct Waitlist {
    /// Those that have not reached their topics.
    arriving: Vec<WaitingAttach>,
    /// Those that wait for a rival. They lie apart because they are tried again whenever anything detaches.
    standbys: Vec<WaitingAttach>,
    /// Of both lists. Only one attach waits at an address, because a repeat overtakes it.
    addresses: BTreeSet<Address>,
}

impl Waitlist {
    /// Makes an attach wait.
    pub fn push(&mut self, waiting: WaitingAttach, wait: Wait) {
        self.addresses.insert(waiting.attach.address);
        let list =
            if matches!(wait, Wait::Rival | Wait::Page(_)) { &mut self.standbys } else { &mut self.arriving };
        list.push(WaitingAttach { wait, ..waiting });
    }

    /// Those that have not reached their topics.
    pub fn arriving(&mut self) -> &mut [WaitingAttach] {
        &mut self.arriving
    }

    /// Whether it holds neither attaches nor memory.
    pub fn is_idle(&self) -> bool {
        self.arriving.capacity() + self.standbys.capacity() == 0
    }

    /// Takes out the chosen ones among those that have not reached their topics.
    pub fn take_arriving(&mut self, is_chosen: impl Fn(&WaitingAttach) -> bool) -> Vec<WaitingAttach> {
        take(&mut self.arriving, &mut self.addresses, is_chosen)
    }

    /// The addresses at which attaches wait.
    pub fn addresses(&self) -> &BTreeSet<Address> {
        &self.addresses
    }

    /// Panics if the addresses are not those of the attaches.
    pub fn check_invariants(&self) {
        let mut addresses: Vec<_> =
            self.arriving.iter().chain(&self.standbys).map(|it| it.attach.address).collect();
        addresses.sort_unstable();
        assert!(self.addresses.iter().eq(&addresses), "one attach waits at each address that is listed");
    }

    /// Refuses the attach that waits at this address, because its client has closed or repeated it. Returns whether
    /// there was one.
    pub fn overtake(&mut self, address: Address, events: &mut impl Events) -> bool {
        if !self.addresses.remove(&address) {
            return false;
        }
        for list in [&mut self.arriving, &mut self.standbys] {
            for waiting in list.extract_if(.., |waiting| waiting.attach.address == address) {
                waiting.refuse(Refusal::overtaken(), events);
            }
        }
        true
    }

    /// All of them, when the shard is lost.
    pub fn into_all(self) -> impl Iterator<Item = WaitingAttach> {
        self.arriving.into_iter().chain(self.standbys)
    }

    /// Gives back the memory of a burst, which is in no budget.
    pub fn shrink(&mut self) {
        self.arriving.shrink_to(self.arriving.len() * 2);
        self.standbys.shrink_to(self.standbys.len() * 2);
    }

    pub(crate) fn put_first(&mut self, standbys: Vec<WaitingAttach>) {
        self.addresses.extend(standbys.iter().map(|waiting| waiting.attach.address));
        self.standbys.splice(..0, standbys);
    }

    pub(crate) fn standbys(&self) -> &[WaitingAttach] {
        &self.standbys
    }

    pub(crate) fn take_standbys(&mut self, is_chosen: impl Fn(&WaitingAttach) -> bool) -> Vec<WaitingAttach> {
        take(&mut self.standbys, &mut self.addresses, is_chosen)
    }
}

fn take(
    list: &mut Vec<WaitingAttach>,
    addresses: &mut BTreeSet<Address>,
    is_chosen: impl Fn(&WaitingAttach) -> bool,
) -> Vec<WaitingAttach> {
    let taken: Vec<_> = list.extract_if(.., |waiting| is_chosen(waiting)).collect();
    for waiting in &taken {
        addresses.remove(&waiting.attach.address);
    }
    taken
}
