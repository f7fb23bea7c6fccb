//! The attaches of one shard that cannot be answered yet.
//!
//! A refusal sends a stock client into a backoff that can double an outage, and some refusals make it give up. So
//! an attach waits instead. Whatever it waits for, it waits here, is charged to its namespace, and ends when its
//! client closes or repeats it, or when the shard is lost. Attaches arrive before a takeover has opened the
//! topics, so the lane keeps the list and lends it to them.

use std::collections::{BTreeMap, BTreeSet};

use budget::Charge;
use ledger::{LedgerId, Time};

use super::budgets::Budgets;
use crate::api::{Address, Attach, Attachment, ClientId, Event, Events, Refusal};

/// What an attach waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

/// The attaches that have not reached their topics, by their numbers in the order of arrival.
///
/// One client can have a hundred thousand here, which are answered and closed one by one. So neither may look at the others.
#[derive(Debug, Default)]
struct Arriving {
    attaches: BTreeMap<u64, Box<WaitingAttach>>,
    by_wait: BTreeSet<(Wait, u64)>,
    /// `None` comes before a client's attachments, and is never listed.
    by_address: BTreeMap<(ClientId, Option<Attachment>), u64>,
    /// How many have come since its memory was last given back.
    count: u64,
}

impl Arriving {
    fn push(&mut self, waiting: WaitingAttach) {
        let Address { client, attachment } = waiting.attach.address;
        self.count += 1;
        self.by_wait.insert((waiting.wait, self.count));
        self.by_address.insert((client, Some(attachment)), self.count);
        self.attaches.insert(self.count, waiting.into());
    }

    fn remove(&mut self, number: u64) -> WaitingAttach {
        let waiting = self.attaches.remove(&number).expect("only those that wait are listed");
        self.by_wait.remove(&(waiting.wait, number));
        self.by_address.remove(&(waiting.attach.address.client, Some(waiting.attach.address.attachment)));
        *waiting
    }

    /// The numbers of the chosen ones among all that have this `wait`, or any.
    fn find(&self, wait: Option<Wait>, is_chosen: impl Fn(&WaitingAttach) -> bool) -> Vec<u64> {
        match wait {
            None => self.attaches.iter().filter(|(_, it)| is_chosen(it)).map(|(&number, _)| number).collect(),
            Some(wait) => {
                let numbers = self.by_wait.range((wait, 0)..=(wait, u64::MAX)).map(|&(_, number)| number);
                numbers.filter(|number| is_chosen(&self.attaches[number])).collect()
            }
        }
    }
}

/// One shard's waiting attaches, in the order in which they began to wait.
#[derive(Debug, Default)]
pub struct Waitlist {
    arriving: Arriving,
    /// Those that wait for a rival. They lie apart because they are tried again whenever anything detaches.
    standbys: Vec<WaitingAttach>,
    /// Of both lists. Only one attach waits at an address, because a repeat overtakes it.
    addresses: BTreeSet<Address>,
}

impl Waitlist {
    /// Makes an attach wait.
    pub fn push(&mut self, waiting: WaitingAttach, wait: Wait) {
        self.addresses.insert(waiting.attach.address);
        let waiting = WaitingAttach { wait, ..waiting };
        if matches!(wait, Wait::Rival | Wait::Page(_)) {
            self.standbys.push(waiting)
        } else {
            self.arriving.push(waiting)
        }
    }

    /// Has the chosen ones begin again, among those that have not reached their topics and have this `wait`, or any.
    pub fn start_over(&mut self, wait: Option<Wait>, is_chosen: impl Fn(&WaitingAttach) -> bool) {
        for number in self.arriving.find(wait, is_chosen) {
            let waiting = self.arriving.attaches.get_mut(&number).expect("it has just been found");
            self.arriving.by_wait.remove(&(std::mem::replace(&mut waiting.wait, Wait::Shard), number));
            self.arriving.by_wait.insert((Wait::Shard, number));
        }
    }

    /// Whether it holds neither attaches nor memory.
    pub fn is_idle(&self) -> bool {
        self.arriving.count == 0 && self.standbys.capacity() == 0
    }

    /// Takes out the chosen ones among those that have not reached their topics.
    pub fn take_arriving(&mut self, is_chosen: impl Fn(&WaitingAttach) -> bool) -> Vec<WaitingAttach> {
        self.take_numbers(self.arriving.find(None, is_chosen))
    }

    /// The same among those that have this `wait`. It takes no longer for all the others.
    pub fn take_waiting(
        &mut self,
        wait: Wait,
        is_chosen: impl Fn(&WaitingAttach) -> bool,
    ) -> Vec<WaitingAttach> {
        self.take_numbers(self.arriving.find(Some(wait), is_chosen))
    }

    /// Drops a client's attaches that have not reached their topics.
    pub fn forget(&mut self, client: ClientId) {
        let own = self.arriving.by_address.range((client, None)..).take_while(|((it, _), _)| *it == client);
        self.take_numbers(own.map(|(_, &number)| number).collect());
    }

    fn take_numbers(&mut self, numbers: Vec<u64>) -> Vec<WaitingAttach> {
        let taken = Vec::from_iter(numbers.into_iter().map(|number| self.arriving.remove(number)));
        taken.iter().for_each(|waiting| _ = self.addresses.remove(&waiting.attach.address));
        taken
    }

    /// The addresses at which attaches wait.
    pub fn addresses(&self) -> &BTreeSet<Address> {
        &self.addresses
    }

    /// Panics if the addresses are not those of the attaches.
    pub fn check_invariants(&self) {
        let Arriving { attaches, by_wait, by_address, .. } = &self.arriving;
        assert!(by_wait.len() == attaches.len() && by_address.len() == attaches.len(), "each is listed once");
        let all = attaches.values().map(|waiting| &**waiting).chain(&self.standbys);
        let mut addresses: Vec<_> = all.map(|it| it.attach.address).collect();
        addresses.sort_unstable();
        assert!(self.addresses.iter().eq(&addresses), "one attach waits at each address that is listed");
    }

    /// Refuses the attach that waits at this address, because its client has closed or repeated it. Returns whether
    /// there was one.
    pub fn overtake(&mut self, address: Address, events: &mut impl Events) -> bool {
        if !self.addresses.remove(&address) {
            return false;
        }
        let overtaken = match self.arriving.by_address.get(&(address.client, Some(address.attachment))) {
            Some(&number) => Some(self.arriving.remove(number)),
            None => self.standbys.extract_if(.., |waiting| waiting.attach.address == address).next(),
        };
        overtaken.into_iter().for_each(|waiting| waiting.refuse(Refusal::overtaken(), events));
        true
    }

    /// All of them, when the shard is lost.
    pub fn into_all(self) -> impl Iterator<Item = WaitingAttach> {
        self.arriving.attaches.into_values().map(|waiting| *waiting).chain(self.standbys)
    }

    /// Gives back the memory of a burst, which is in no budget.
    pub fn shrink(&mut self) {
        if self.arriving.attaches.is_empty() {
            self.arriving = Arriving::default();
        }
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
        let taken: Vec<_> = self.standbys.extract_if(.., |waiting| is_chosen(waiting)).collect();
        taken.iter().for_each(|waiting| _ = self.addresses.remove(&waiting.attach.address));
        taken
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::api::{Access, ProducerOptions, Role};

    fn waiting(client: u64, id: u64, budgets: &mut Budgets) -> WaitingAttach {
        let options = ProducerOptions {
            name: None,
            encrypts: false,
            has_unmixed_batches: false,
            reconnections: 0,
            may_hide_reconnection: false,
            is_for_wills: false,
            only_asks: false,
            asks_about: Vec::new(),
            access: Access::Shared,
            exclusive_epoch: None,
            initial_subscription: None,
        };
        let attach = Attach {
            address: Address { client: ClientId(client), attachment: Attachment::Producer(id) },
            request_id: id,
            topic: records::TopicName::parse("scans").unwrap(),
            may_create_topic: false,
            schema: None,
            reach: records::Reach::ALL,
            schema_version: None,
            labels: Default::default(),
            role: Role::Producer(options),
        };
        WaitingAttach::new(attach, Time(0), budgets).unwrap()
    }

    #[test]
    fn many_waiting_attaches_are_answered_without_a_look_at_the_others() {
        let (mut list, budgets) = (Waitlist::default(), &mut Budgets::new(&Default::default()));
        (0..1000).for_each(|id| list.push(waiting(id % 2, id, budgets), Wait::Catalogue(id)));
        let looks = Cell::new(0);
        let look = |_: &WaitingAttach| looks.replace(looks.get() + 1) < usize::MAX;
        list.start_over(Some(Wait::Catalogue(7)), look);
        assert_eq!((list.take_waiting(Wait::Catalogue(8), look).len(), looks.get()), (1, 2));
        list.forget(ClientId(0));
        list.check_invariants();
        assert_eq!(list.take_waiting(Wait::Shard, |_| true)[0].attach.request_id, 7);
        let rest = Vec::from_iter(list.into_all().map(|it| it.attach.request_id));
        assert_eq!(rest, Vec::from_iter((1..1000).step_by(2).filter(|&id| id != 7)));
    }
}
