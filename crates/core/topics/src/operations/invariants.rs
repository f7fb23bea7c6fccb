//! Counting afresh what a shard's topics keep count of by hand.
//!
//! A total that drifts does no visible harm at first. Much later a budget looks used up although nothing
//! holds it, or a limit no longer limits. So the simulator compares every total with a recount after each
//! step. Whoever adds a total adds its recount here.

use crate::expected_clients::Clients;
use crate::shard::Shard;
use crate::shared::{Party, Shared};

/// The lane's totals, as a walk over all its shards finds them.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Totals {
    topics: usize,
    producers: usize,
    consumers: usize,
    tail_cache_bytes: usize,
    read_bytes: usize,
    reserved_keys: usize,
    delayed_entries: usize,
    delaying_subscriptions: usize,
    /// What producers' names take. The lane keeps it only as a part of each namespace's memory.
    pub name_bytes: usize,
}

impl Totals {
    /// Panics unless the lane's own totals are these.
    pub fn assert_kept_by(&self, shared: &Shared) {
        let kept = Self {
            topics: shared.stats.topics,
            producers: shared.stats.producers,
            consumers: shared.stats.consumers,
            tail_cache_bytes: shared.stats.tail_cache_bytes,
            read_bytes: shared.stats.read_bytes,
            reserved_keys: shared.passes.reserved_keys(),
            delayed_entries: shared.stats.delayed_entries,
            delaying_subscriptions: shared.stats.delaying_subscriptions,
            name_bytes: self.name_bytes,
        };
        assert_eq!(kept, *self, "the lane's totals differ from a recount");
        shared.background.check_invariants();
        assert_eq!(shared.attachments.len(), self.producers + self.consumers, "each is charged once");
    }
}

/// Panics if the shard's state contradicts itself, and adds what the shard holds to `totals`.
pub fn check_invariants(shard: &Shard, shared: &Shared, totals: &mut Totals) {
    shard.table.check_invariants();
    shard.pending.check_invariants();
    shard.receipts.check_invariants(shard.pending.actions().chain(shard.writer.actions()));
    assert!(shard.limits_noted.is_none_or(|noted| noted == shard.table.limits_seen()), "the copy is right");
    let (mut consumers, mut present) = (0, Clients::NONE);
    for topic in shard.table.ledgers().map(|ledger| &shard.table[ledger]) {
        present = present.and(topic.expected_clients.present());
        if topic.entries.checkpoint == topic.entries.chain.stored_end() {
            topic.sizes.check_invariants(&topic.entries.chain);
        }
        if let Some(withheld) = &topic.withheld {
            withheld.check_invariants();
        }
        if let Some(devices) = &topic.devices {
            devices.check_invariants();
        }
        if let Some(coordinator) = &topic.coordinator {
            coordinator.check_invariants();
        }
        totals.name_bytes += topic.producers.names.recount_bytes();
        totals.tail_cache_bytes += topic.entries.tail.recount_bytes();
        totals.read_bytes += topic.fetchers().map(|fetcher| fetcher.recount_bytes()).sum::<usize>();
        totals.reserved_keys +=
            topic.compaction.as_ref().map_or(0, |compaction| compaction.work.reserved_keys());
        for subscription in topic.subscriptions.iter() {
            subscription.check_invariants();
            present = present.and(subscription.expected_clients.present());

            if let Some(charge) = subscription.dispatcher.delay_charge() {
                totals.delayed_entries += charge;
                totals.delaying_subscriptions += 1;
            }
            for consumer in subscription.consumers.iter() {
                let routed_to =
                    shared.attachments.subscription_of(consumer.handle).map(|key| (key.ledger, key.id));
                assert_eq!(routed_to, Some((topic.ledger, subscription.id)), "a consumer has its route");
                consumers += 1;
            }
        }
    }
    let roster = shard.roster.all();
    let mut producers = 0;
    for &(address, handle) in &roster {
        assert_eq!(shared.attachments[handle].address, address, "an address leads to its own attachment");
        producers += usize::from(matches!(shared.attachments[handle].party, Party::Producer(_)));
    }
    assert_eq!(roster.len(), producers + consumers, "every route leads to a consumer");
    let identities = roster.iter().map(|&(_, handle)| shared.attachments[handle].identity);
    assert_eq!(identities.fold(Clients::NONE, Clients::and), present, "exactly the attached are present");
    totals.topics += shard.table.live();
    totals.producers += producers;
    totals.consumers += consumers;
}
