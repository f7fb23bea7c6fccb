//! The subscriptions that serve devices' filters. Only these functions make one, so that each begins where its guests are owed.

use ledger::LedgerId;
use ledger::log::Log;

use super::devices::DeviceStore;
use super::{create, detach};
use crate::api::devices::Beginning;
use crate::api::{DropReason, Events, Refusal};
use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Context, Demand, SubscriptionKey};
use crate::stored::{DeviceRecord, Record};

/// Makes sure that a topic has a durable subscription of this name. One that exists keeps its place, unless it is a share
/// which began late, and is wanted from the start.
pub fn open_subscription(
    shard: &mut Shard,
    ledger: LedgerId,
    name: &str,
    from: Beginning,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let topic = &shard.table[ledger];
    let began = topic.devices.as_ref().and_then(|devices| devices.late_shares.get(name).copied());
    let is_new = topic.subscriptions.named(name).is_none();
    // A filter that is put back was owed all of this topic, but nothing has held retention back for it.
    let missed = topic.entries.chain.start().min(if is_new { Offset::MAX } else { began.unwrap_or(0) });
    if is_new {
        topic.check_room_for_subscription(name, Demand::New, cx.shared)?;
        let chain = &topic.entries.chain;
        let (start, gaps) = match from {
            Beginning::Start => (chain.start(), Vec::new()),
            Beginning::At(offset) => (offset.clamp(chain.start(), chain.stored_end()), Vec::new()),
            Beginning::End => (chain.readable_end(), super::latest::gaps(topic)),
        };
        let key = create::create_subscription(shard, ledger, name, true, start, cx);
        super::latest::pass(shard, key, &gaps, cx.now);
    } else if let (Beginning::Start, Some(began)) = (from, began) {
        reach_back(shard, ledger, name, began, cx);
    }
    if from == Beginning::Start && missed > 0 {
        DeviceStore::new(shard, ledger, cx.shared, cx.now).note_drop(name, DropReason::Retention, missed);
    }
    if let (Beginning::Start, Some(_)) = (from, began) {
        DeviceStore::new(shard, ledger, cx.shared, cx.now)
            .change(DeviceRecord::ShareBegan(name.into(), None));
    }
    Ok(())
}

/// Gives a subscription the entries before the offset at which it `began`, and keeps its acks of the later ones.
fn reach_back(
    shard: &mut Shard,
    ledger: LedgerId,
    name: &str,
    began: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &shard.table[ledger];
    let start = topic.entries.chain.start();
    let Some(subscription) = topic.subscriptions.named(name).filter(|_| start < began) else { return };
    let mut acks = subscription.cursor.acks();
    acks.ranges.insert(0, began..std::mem::replace(&mut acks.floor, start));
    for range in &mut acks.ranges {
        range.start = range.start.max(began);
    }
    for (word, bits) in &mut acks.words {
        *bits &= u64::MAX.unbounded_shl(began.saturating_sub(64 * *word).min(64) as u32);
    }
    acks.words.retain(|&(_, bits)| bits != 0);
    close_subscription(shard, ledger, name, cx);
    let key = create::create_subscription(shard, ledger, name, true, start, cx);
    let subscription = shard.table.subscription(key).0;
    subscription.rewind_keeping(start, acks);
    shard.writer.record(ledger, &Record::Acked(key.id, subscription.cursor.acks()), cx.now);
}

/// Makes sure that it has none.
pub fn close_subscription(
    shard: &mut Shard,
    ledger: LedgerId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(subscription) = shard.table[ledger].subscriptions.named(name) {
        let key = SubscriptionKey { ledger, id: subscription.id };
        detach::evict_consumers(shard, key, cx);
        create::remove_subscription(shard, key, cx);
    }
}
