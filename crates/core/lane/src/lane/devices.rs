//! What a protocol for devices needs of a lane: letters, the state that topics keep for it, and a client of its own.

use std::collections::BTreeSet;

use budget::Account;
use ledger::{Incarnation, Now, ShardId, Time};
use records::TopicName;
use topics::devices::{Beginning, DeviceNote, LaneId};
use topics::transactions::Letter;
use topics::{Address, Attachment, ClientId, DeviceStore, Refusal, Request};

use super::Lane;
use crate::port::Protocol;

/// Why a lane has no [`DeviceStore`] for a topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoStore {
    /// It does not serve the topic's shard.
    Elsewhere,
    /// The shard has no such topic.
    NoTopic,
}

impl Lane {
    /// What other lanes call it.
    pub fn id(&self) -> LaneId {
        self.neighbours.me
    }

    /// Its own time.
    pub fn now(&self) -> Now {
        self.cluster.env.now
    }

    /// Its driver's time, which goes on while the process is paused.
    pub fn driver_time(&self) -> Time {
        self.clock.to_driver(self.now().time)
    }

    /// Whether it knows that the others count its broker as running.
    pub fn is_registered(&self) -> bool {
        self.cluster.directory.is_following() && self.cluster.directory.running_as(self.id().broker).is_some()
    }

    /// Whether it knows that this broker has no record.
    pub fn is_known_dead(&self, broker: Incarnation) -> bool {
        self.cluster.directory.is_following() && self.cluster.directory.running_as(broker).is_none()
    }

    /// The lanes to which a link has failed since the last call. Their brokers may have died.
    pub fn take_lost_neighbours(&mut self) -> BTreeSet<LaneId> {
        std::mem::take(&mut self.neighbours.lost)
    }

    /// The shard that has a topic.
    pub fn shard_of(&self, topic: &TopicName) -> ShardId {
        self.cluster.shard_of(topic)
    }

    /// A number that changes whenever this lane hears that the shard has been claimed.
    pub fn epoch_of(&self, shard: ShardId) -> Option<ledger::Epoch> {
        Some(self.cluster.directory.shard(shard)?.record.value.epoch)
    }

    /// A number that changes whenever this lane hears that any shard has been claimed.
    pub fn owners_heard(&self) -> u64 {
        self.cluster
            .directory
            .shards()
            .fold(0, |sum, (_, known)| sum.wrapping_add(known.record.value.epoch.0))
    }

    /// Whether it has been given the cluster's records since it started.
    pub fn has_followed(&self) -> bool {
        self.cluster.directory.has_followed
    }

    /// The brokers that are running, if it can tell.
    pub fn running_brokers(&self) -> Option<Vec<Incarnation>> {
        self.cluster.directory.is_following().then(|| self.cluster.directory.incarnations().collect())
    }

    /// How many levels of a device's names choose their topic in this namespace.
    pub fn device_levels(&self, namespace: &str) -> u8 {
        self.shards.shared.policies.device_levels(namespace)
    }

    /// Whether a topic that has a schema refuses producers without one.
    pub fn requires_schema(&self, topic: &TopicName) -> bool {
        self.shards.shared.policies.caps_of(topic).requires_schema == Some(true)
    }

    /// A namespace's accounts for what its devices keep, and for their messages that are on the way.
    pub fn device_accounts(&mut self, namespace: &str) -> [Account; 2] {
        self.shards.shared.budgets.device_accounts(namespace)
    }

    /// Its account for the messages that are on their way to them.
    pub fn delivery_account(&mut self, namespace: &str) -> Account {
        self.shards.shared.budgets.delivery_account(namespace)
    }

    /// Lets the entries that have found no room in such an account try again.
    pub fn retry_deliveries(&mut self, out: &mut impl Protocol) {
        if std::mem::take(&mut self.shards.shared.budgets.are_devices_held_back) {
            self.client_drained(ClientId::DEVICES, out);
        }
    }

    /// Sends a letter, at the next flush or [`Self::take_device_notes`].
    pub fn post(&mut self, letter: Letter) {
        self.shards.shared.letters.push(letter);
    }

    /// Sends a letter once a shard that is ready has shown that it is still this lane's.
    pub fn post_when_durable(&mut self, shard: ShardId, letter: Letter, out: &mut impl Protocol) {
        self.shards.with_topics(shard, self.now(), out, |topics, _| topics.post_when_durable(letter));
    }

    /// Whether [`Self::take_device_notes`] may have any.
    #[inline]
    pub fn has_device_notes(&self) -> bool {
        !self.device_notes.is_empty()
    }

    /// The notes that have come for this lane, with those that it has written to itself.
    pub fn take_device_notes(&mut self, out: &mut impl Protocol) -> Vec<Box<DeviceNote>> {
        self.sort_letters(out);
        std::mem::take(&mut self.device_notes)
    }

    /// What a topic of `shard` keeps for devices.
    pub fn device_store(&mut self, shard: ShardId, topic: &TopicName) -> Result<DeviceStore<'_>, NoStore> {
        let open =
            self.shards.table.get(shard).filter(|owned| owned.is_ready()).and_then(|owned| owned.open());
        if !open.ok_or(NoStore::Elsewhere)?.topics.has(topic) {
            return Err(NoStore::NoTopic);
        }
        let open = self.shards.table.touch(shard).and_then(|owned| owned.open_mut()).expect("it is ready");
        open.topics.device_store(topic, &mut self.shards.shared, self.cluster.env.now).ok_or(NoStore::NoTopic)
    }

    /// Creates the topic that stands for a home, in a shard that is ready. The catalogue does not list it.
    pub fn create_home(&mut self, topic: &TopicName, out: &mut impl Protocol) -> Result<(), Refusal> {
        let mut outcome = Ok(());
        self.shards.with_topics(self.shard_of(topic), self.now(), out, |topics, cx| {
            outcome = topics.create_home(topic, cx)
        });
        outcome
    }

    /// Makes sure that a topic in a shard that is ready has a subscription of this name, or else that it has none.
    pub fn keep_subscription(
        &mut self,
        topic: &TopicName,
        name: &str,
        wanted_from: Option<Beginning>,
        out: &mut impl Protocol,
    ) -> Result<(), Refusal> {
        let mut outcome = Ok(());
        self.shards.with_topics(self.shard_of(topic), self.now(), out, |topics, cx| {
            outcome = topics.keep_subscription(topic, name, wanted_from, cx)
        });
        outcome
    }

    /// Carries out a request of [`ClientId::DEVICES`] at once. Returns until when the topic's rate allows no more sends.
    pub fn request_for_devices(
        &mut self,
        attachment: Attachment,
        request: Request,
        out: &mut impl Protocol,
    ) -> Option<Time> {
        self.run_gathered(out);
        self.shards.on_request(
            Address { client: ClientId::DEVICES, attachment },
            request,
            &self.cluster.env,
            out,
        );
        self.shards.shared.rests.forget(ClientId::DEVICES)
    }
}
