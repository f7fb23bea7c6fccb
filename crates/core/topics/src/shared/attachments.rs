//! The producers and consumers that are attached to a lane's topics.
//!
//! One table serves all of a lane's shards, so that its size follows the lane's budget and not the number of shards.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use budget::Charge;
use ledger::LedgerId;
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use crate::api::{Address, Attachment, ClientId, Handle, Labels};
use crate::deduplication::NameId;
use crate::expected_clients::Clients;
use crate::prefetch::prefetch;
use crate::quirks::Presence;
use crate::stored::SubscriptionId;

/// A producer or a consumer that is attached.
#[derive(Debug)]
pub struct Attached {
    pub address: Address,
    /// Its topic.
    pub ledger: LedgerId,
    pub party: Party,
    pub labels: Labels,
    /// What it is known by when it returns.
    pub identity: Clients,
    /// Whether it is a consumer that has sent nothing but permits, so that its close need wait for nothing.
    pub has_only_listened: bool,
    /// When a consumer last sent an ack. Only an operator is told.
    pub acked_at: Option<ledger::WallTime>,
    /// What it costs its namespace.
    pub charge: Charge,
}

/// What an attachment is to its topic.
#[derive(Clone, Copy, Debug)]
pub enum Party {
    Producer(Producer),
    Consumer(SubscriptionId),
}

/// A subscription, among those of all of a shard's topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubscriptionKey {
    pub ledger: LedgerId,
    pub id: SubscriptionId,
}

/// What a send needs to know of its producer.
#[derive(Clone, Copy, Debug)]
pub struct Producer {
    pub name: NameId,
    /// Whether its attach has been answered. Only then are its topic and name durable.
    pub welcomed: bool,
    /// Whether it is never to count as welcomed, so that it can send nothing.
    pub only_asks: bool,
    pub reconnections: u64,
    /// Whether it has repeated an epoch, and so has had the answer to an earlier attach.
    pub is_returning: bool,
    /// Whether its next send must be the one at which it was sent away.
    pub must_resume: bool,
    /// Whether it has said that it puts no plain message into a transaction's batch.
    pub has_unmixed_batches: bool,
    pub presence: Presence,
}

impl Producer {
    /// Whether its attach has been answered, and no workaround has it in doubt.
    #[inline]
    pub fn is_steady(&self) -> bool {
        self.welcomed && !self.must_resume && self.presence == Presence::Certain
    }
}

/// A lane's attachments. A request finds its own by handle, and the rarer paths find one by address.
#[derive(Debug, Default)]
pub struct Attachments {
    by_handle: SlotMap<Handle, Attached>,
    /// How many each connection has, if it has any.
    counts: FxHashMap<ClientId, usize>,
    /// The changes since the lane last looked, in order. `None` is for one that has ended or was refused.
    changes: Vec<(Address, Option<Handle>)>,
}

/// One shard's attachments, in the order of their addresses.
#[derive(Debug, Default)]
pub struct Roster(BTreeMap<Address, Handle>);

impl Attachments {
    #[inline]
    pub fn get(&self, handle: Handle) -> Option<&Attached> {
        self.by_handle.get(handle)
    }

    #[inline]
    pub fn prefetch(&self, handle: Handle) {
        if let Some(attached) = self.get(handle) {
            prefetch(attached);
        }
    }

    #[inline]
    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut Attached> {
        self.by_handle.get_mut(handle)
    }

    /// The subscription of a consumer whose attachment has not ended.
    pub fn subscription_of(&self, handle: Handle) -> Option<SubscriptionKey> {
        let attached = self.get(handle)?;
        match attached.party {
            Party::Consumer(id) => Some(SubscriptionKey { ledger: attached.ledger, id }),
            Party::Producer(_) => None,
        }
    }

    pub fn len(&self) -> usize {
        self.by_handle.len()
    }

    /// Lists an attachment in the lane and in its shard.
    pub fn insert(&mut self, attached: Attached, roster: &mut Roster) -> Handle {
        let address = attached.address;
        let handle = self.by_handle.insert(attached);
        assert!(
            roster.0.insert(address, handle).is_none(),
            "an attachment ends before its address is reused"
        );
        *self.counts.entry(address.client).or_default() += 1;
        self.changes.push((address, Some(handle)));
        handle
    }

    /// Takes an attachment off both lists. Its route stays until [`Self::vacate`] is called.
    pub fn remove(&mut self, address: Address, roster: &mut Roster) -> Option<Attached> {
        let handle = roster.0.remove(&address)?;
        if let Some(count) = self.counts.remove(&address.client).filter(|&count| count > 1) {
            self.counts.insert(address.client, count - 1);
        }
        self.by_handle.remove(handle)
    }

    /// How many producers and consumers a connection has.
    pub fn count_of(&self, client: ClientId) -> usize {
        self.counts.get(&client).copied().unwrap_or(0)
    }

    /// Notes that nothing is attached at this address, or waits to be.
    pub fn vacate(&mut self, address: Address) {
        self.changes.push((address, None));
    }

    pub fn take_changes(&mut self) -> impl Iterator<Item = (Address, Option<Handle>)> {
        self.changes.drain(..)
    }
}

impl Index<Handle> for Attachments {
    type Output = Attached;

    fn index(&self, handle: Handle) -> &Attached {
        &self.by_handle[handle]
    }
}

impl IndexMut<Handle> for Attachments {
    fn index_mut(&mut self, handle: Handle) -> &mut Attached {
        &mut self.by_handle[handle]
    }
}

impl Roster {
    pub fn get(&self, address: Address) -> Option<Handle> {
        self.0.get(&address).copied()
    }

    pub fn all(&self) -> Vec<(Address, Handle)> {
        self.0.iter().map(|(&address, &handle)| (address, handle)).collect()
    }

    pub fn producers(&self) -> impl Iterator<Item = (Address, Handle)> {
        let all = self.0.iter().map(|(&address, &handle)| (address, handle));
        all.filter(|(address, _)| matches!(address.attachment, Attachment::Producer(_)))
    }

    /// Those of one connection, producers first.
    pub fn of(&self, client: ClientId) -> impl Iterator<Item = (Address, Handle)> {
        let first = Address { client, attachment: Attachment::Producer(0) };
        let last = Address { client, attachment: Attachment::Consumer(u64::MAX) };
        self.0.range(first..=last).map(|(&address, &handle)| (address, handle))
    }
}
