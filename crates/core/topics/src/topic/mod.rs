//! One topic. Each of its parts owns its state, and this holds them together.

mod caps;
mod compaction;
mod drops;
mod expiry;
mod meter;
mod obstacle;
mod prefetch;
mod producers;
mod retention;
mod room;
mod subscriptions;
mod table;
mod throttles;
mod transactions;
mod uploads;

use std::ops::Range;
use std::sync::LazyLock;

use budget::Limit;
use ledger::meta::LimitsVersion;
use ledger::{GenerationId, LedgerId, Level, Time};
use message::Body;
use records::intents::IntentId;
use records::{Retention, TopicName};

use self::meter::Meter;
pub use self::obstacle::Obstacle;
use self::producers::Producers;
pub use self::producers::{AccessGrant, Intake};
pub use self::retention::{
    ROLL_BYTES_MIN, expired_links, expired_start, is_outgrown, overdue, released, skipping_limit,
    unwanted_end,
};
pub use self::room::TopicBudget;
use self::room::TopicCharge;
use self::subscriptions::Subscriptions;
pub use self::table::Table;
use self::uploads::FeedRole;
pub use self::uploads::Uploads;
use crate::api::FormerNames;
use crate::api::{Refusal, RefusalKind};
use crate::backlog::Sizes;
use crate::compaction::Compaction;
use crate::coordinator::Coordinator;
use crate::deduplication::Piece;
use crate::entries::{Entries, Offset, metadata_of};
use crate::expected_clients::ExpectedClients;
use crate::feed::{FeedPartition, Source, Translation};
use crate::homed_groups::Groups;
use crate::places::Places;
use crate::quirks::{Announcers, FormerUses, Known};
use crate::sessions::Devices;
use crate::shared::{Budgets, Demand, Party, Shared, SubscriptionKey};
use crate::subscription::Fetcher;
use crate::subscription::Subscription;
use crate::withheld::Withheld;

static NO_NAME: LazyLock<TopicName> =
    LazyLock::new(|| TopicName::parse("deleted").expect("it is well formed"));

/// Whether a topic exists, and if not, how much of it is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    Live,
    /// It is no topic, but the [shelf](crate::shelf) of the one whose name it has.
    Shelf,
    /// Deleted, but some of its entries may not be confirmed yet.
    Dying,
    /// All that is left is a chain to trim, and its name in the state ledger.
    Deleted,
    /// Its ledger id can go to a new topic, which carries on from the same offset.
    Free,
}

#[derive(Debug)]
pub struct Topic {
    pub ledger: LedgerId,
    /// Counts the topics that the shard has ever had, from 1. It is the ledger id until one of those is reused.
    pub ordinal: u64,
    pub name: TopicName,
    /// What its name says, which lies elsewhere in memory.
    pub is_persistent: bool,
    pub life: Life,
    pub entries: Entries,
    /// Only while some of its entries are undecided or void.
    pub withheld: Option<Box<Withheld>>,
    /// Present once a client of Go's has announced a transaction to it.
    pub announcers: Option<Box<Announcers>>,
    pub sizes: Sizes,
    pub producers: Producers,
    pub subscriptions: Subscriptions,
    pub places: Places,
    /// Only if it stands for a coordinator of transactions.
    pub coordinator: Option<Box<Coordinator>>,
    /// Only if devices use it, or it stands for a home of their sessions.
    pub devices: Option<Box<Devices>>,
    /// Only if it stands for a home of consumer groups.
    pub groups: Option<Box<Groups>>,
    pub meter: Meter,
    /// Set if it is a feed's partition.
    pub feed: Option<Box<FeedPartition>>,
    /// Set if it is a feed's source. That lasts beyond its deletion.
    pub source: Option<Box<Source>>,
    pub translation: Translation,
    /// Set once it has been compacted, or is to be.
    pub compaction: Option<Box<Compaction>>,
    /// Of its producers and readers.
    pub expected_clients: ExpectedClients,
    /// The deletion for which its attaches go to the catalogue.
    pub held_for: Option<IntentId>,
    /// If it is a first partition, the others that growths have added.
    pub grown: Range<u32>,
    /// If it is a first partition, the durable subscriptions that have been deleted from it.
    pub unsubscribed: FormerNames,
    /// Whether it is a later partition that may lack what a growth had given it.
    pub awaits_inheritance: bool,
    /// The shard's count of changes when it was made, or last changed by an operator.
    pub changed_at: u64,
    /// Its time to live, as of the last [review](Self::review_policies).
    pub ttl_seconds: Option<u64>,
    /// The edition of the policies at that review.
    policies_edition: u64,
    /// The newest limits that its shard has seen. Only the first place of the table has them, whatever topic is there.
    pub limits_seen: Option<LimitsVersion>,
    /// What Go's transactions have done with the shard's deleted topics. Only the first place has that, too.
    pub former_uses: Option<Box<FormerUses>>,
    /// Whether the [starts](crate::operations::earlier_tables) of its shard's subscriptions have been judged. This too is
    /// only in the first place.
    pub has_vouched_starts: bool,
    /// When to look again at the consumers that are to be evicted after their quiet.
    pub evictions_at: Option<Time>,
    /// If it is deleted, the last generation whose state may name it.
    pub named_until: Option<GenerationId>,
    /// What its namespace pays for it. It has none while the state ledger is being loaded.
    pub charge: Option<TopicCharge>,
}

impl Topic {
    /// What a reader that attaches is judged by.
    pub fn known(&self) -> Known<'_> {
        Known { places: &self.places, chain: &self.entries.chain }
    }

    /// A place in the table that no topic has.
    pub fn vacant(ledger: LedgerId) -> Self {
        Self {
            ledger,
            ordinal: ledger.0.into(),
            name: NO_NAME.clone(),
            is_persistent: true,
            life: Life::Deleted,
            entries: Entries::default(),
            withheld: None,
            announcers: None,
            coordinator: None,
            devices: None,
            groups: None,
            sizes: Sizes::default(),
            producers: Producers::default(),
            subscriptions: Subscriptions::default(),
            places: Places::default(),
            meter: Meter::default(),
            feed: None,
            source: None,
            translation: Translation::default(),
            compaction: None,
            expected_clients: ExpectedClients::default(),
            held_for: None,
            grown: 0..0,
            unsubscribed: FormerNames::default(),
            awaits_inheritance: false,
            changed_at: 0,
            ttl_seconds: None,
            policies_edition: 0,
            limits_seen: None,
            former_uses: None,
            has_vouched_starts: false,
            evictions_at: None,
            named_until: None,
            charge: None,
        }
    }

    pub fn has_producers_or_readers(&self) -> bool {
        self.producers.count() > 0
            || self.subscriptions.iter().any(|each| !each.durable && !each.consumers.is_empty())
    }

    /// Where such a client counts. A reader's subscription does not outlive its owner, so it counts with the producers.
    pub fn expected_clients_of(&mut self, party: Party) -> &mut ExpectedClients {
        let subscription =
            if let Party::Consumer(id) = party { self.subscriptions.with_id(id) } else { None };
        subscription.filter(|it| it.durable).map_or(&mut self.expected_clients, |it| &mut it.expected_clients)
    }

    /// Its own, and each subscription's.
    pub fn all_expected_clients(&mut self) -> impl Iterator<Item = &mut ExpectedClients> {
        self.subscriptions
            .iter_mut()
            .map(|each| &mut each.expected_clients)
            .chain([&mut self.expected_clients])
    }

    /// Whether its tail cache, or any subscription's own window, holds an entry.
    pub fn has_cached_entries(&self) -> bool {
        !self.entries.tail.is_empty() || self.fetchers().any(Fetcher::holds_entries)
    }

    /// Those of its subscriptions, and of a pass of compaction.
    pub fn fetchers(&self) -> impl Iterator<Item = &Fetcher> {
        let of_pass = self.compaction.iter().flat_map(|compaction| compaction.work.fetchers());
        self.subscriptions.iter().flat_map(|each| each.dispatcher.fetchers()).chain(of_pass)
    }

    /// The same, to be changed.
    pub fn fetchers_mut(&mut self) -> impl Iterator<Item = &mut Fetcher> {
        let of_pass = self.compaction.iter_mut().flat_map(|compaction| compaction.work.fetchers_mut());
        self.subscriptions.iter_mut().flat_map(|each| each.dispatcher.fetchers_mut()).chain(of_pass)
    }

    /// Sums the sizes that no longer matter one by one. Returns whether it must be saved. An unknown `policy` may drop.
    pub fn tidy_sizes(&mut self, policy: Option<Retention>) -> bool {
        let drops = |policy: Retention| policy.ttl_seconds.is_some() || skipping_limit(policy).is_some();
        self.sizes.tidy(&self.entries, &self.subscriptions, policy.is_none_or(drops))
    }

    /// Counts a chunk that has been confirmed, or that a takeover has found beyond the checkpoint.
    pub fn note_chunk(&mut self, offset: Offset, chunk: &Body, level: Level) {
        if let Some(piece) = Piece::of(&metadata_of(chunk)).filter(|_| self.life == Life::Live) {
            let role = match (&self.feed, &self.source) {
                (Some(_), _) => FeedRole::Partition,
                (None, Some(_)) => FeedRole::Source,
                (None, None) => FeedRole::None,
            };
            let uploads = self.producers.uploads.get_or_insert_default();
            uploads.note_level(level);
            uploads.confirm(piece, chunk.bytes.len(), offset, &self.entries.chain, role);
        }
    }

    /// Charges its unfinished chunked messages, and may give some up. So a takeover must first have replayed all its
    /// entries, of which any may finish one.
    pub fn settle_uploads(&mut self, budgets: &mut Budgets) {
        if let Some(uploads) = &mut self.producers.uploads {
            uploads.settle(self.feed.is_some(), || budgets.fixed.account(self.name.namespace()));
        }
    }

    /// Where its last whole message ends. A reader would wait for the chunks after that, and might never get them.
    pub fn whole_end(&self) -> Offset {
        self.last_shown().0
    }

    /// Whether it may have a subscription of this name.
    pub fn check_room_for_subscription(
        &self,
        name: &str,
        demand: Demand,
        shared: &mut Shared,
    ) -> Result<(), Refusal> {
        if self.subscriptions.named(name).is_some() {
            return Ok(());
        }
        if self.subscriptions.len() >= shared.tuning.budgets.subscriptions_per_topic {
            // Some clients give up for good on any other refusal, and that must not end a running reader.
            let kind = if demand == Demand::New { RefusalKind::NotAllowed } else { RefusalKind::TryAgain };
            let reason = format!("{} has too many subscriptions and readers; delete some", self.name);
            return Err(kind.because(shared.budgets.refusal(Limit::SubscriptionsPerTopic, &reason)));
        }
        if demand == Demand::New {
            self.check_subscription_cap(&shared.policies)?;
        }
        shared.budgets.admit(self.name.namespace(), Subscription::base_bytes(name.len()), demand)
    }

    pub fn subscription_keys(&self) -> Vec<SubscriptionKey> {
        self.subscriptions
            .iter()
            .map(|subscription| SubscriptionKey { ledger: self.ledger, id: subscription.id })
            .collect()
    }
}
