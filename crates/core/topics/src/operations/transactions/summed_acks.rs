//! Shows the acks of a client that sums those of a batch to `quirks/mixed_acks.rs`.

use budget::Account;
use ledger::log::Log;

use crate::api::{Ack, Address, EntryPart, Events, Refusal, RefusalKind};
use crate::cursor::{ACK_SET_WORDS_MAX, Cursor, all_but};
use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::Subscription;
use crate::topic::Topic;

/// Notes what an ack in a transaction names, whether or not that will be held.
pub fn note(
    shard: &mut Shard,
    address: Address,
    key: SubscriptionKey,
    ack: &Ack,
    cx: &mut Context<impl Log, impl Events>,
) {
    let is_summed = cx.shared.connections.client(address.client).repeats_acks_of_a_batch();
    if !is_summed || !shard.table.subscription(key).0.durable {
        return;
    }
    let account = cx.shared.budgets.transactions.account(shard.table[key.ledger].name.namespace());
    for part in ack.entries.iter().flatten() {
        let Some((offset, messages)) = find_unacked(shard, key, part) else { continue };
        let subscription = shard.table.subscription(key).0;
        let mixed = subscription.quirks.watch_mixed_acks();
        mixed.make_room(offset, &subscription.cursor);
        mixed.on_named(offset, messages, &part.unacked, &account);
        if subscription.quirks.is_unsaved() {
            shard.writer.touch(key.ledger, cx.now);
        }
    }
}

/// Cuts a plain ack down to what it is surely for, and has the rest sent again when no other ack of that need come.
/// It must get no receipt if it may have been meant for that rest.
#[cold]
pub fn cut_down(
    shard: &mut Shard,
    address: Address,
    key: SubscriptionKey,
    ack: &mut Ack,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let mut is_in_vain = false;
    if let Ok(parts) = &mut ack.entries
        && cx.shared.connections.client(address.client).repeats_acks_of_a_batch()
        && !(ack.is_cumulative || ack.is_unreadable)
    {
        let account = cx.shared.budgets.transactions.account(shard.table[key.ledger].name.namespace());
        parts.retain(|part| {
            let left = spare(shard, key, part, &account);
            is_in_vain |= !left;
            left
        });
        shard.agenda.wake(key.ledger);
    }
    if is_in_vain {
        return Err(RefusalKind::TryAgain.because(
            "that ack also names messages of its batch that a transaction may have failed to ack; the message will come again",
        ));
    }
    Ok(())
}

/// Returns false if all that the part would have acked is spared.
fn spare(shard: &mut Shard, key: SubscriptionKey, part: &mut EntryPart, account: &Account) -> bool {
    let Some((offset, messages)) = find_unacked(shard, key, part) else { return true };
    let subscription = shard.table.subscription(key).0;
    let mixed = subscription.quirks.watch_mixed_acks();
    let messages = match mixed.messages_at(offset).or(messages) {
        _ if !mixed.doubts(offset) => return true,
        Some(0 | 1) => return true,
        Some(messages) => messages,
        None => {
            // Its size will be known once it has been read again.
            subscription.give_back(offset);
            return false;
        }
    };
    let holds = subscription.dispatcher.holds();
    let held = all_but(&holds.free(offset, messages, &Cursor::default()), messages);
    let free = holds.free(offset, messages, &subscription.cursor);
    mixed.make_room(offset, &subscription.cursor);
    let reading = mixed.read((offset, messages), &part.unacked, &held, &free, account);
    if reading.must_resend {
        subscription.give_back(offset);
    }
    let acks_any = |unacked: &[i64]| {
        let open = free.iter().zip(&held).map(|(free, held)| free | held);
        all_but(unacked, messages).iter().zip(open).any(|(acked, open)| acked & open != 0)
    };
    let is_in_vain = acks_any(&part.unacked) && !acks_any(&reading.unacked);
    part.unacked = reading.unacked;
    !is_in_vain
}

/// The entry that an ack names, and its messages if they are known. Too many to be acked in parts count as one.
fn find_unacked(shard: &Shard, key: SubscriptionKey, part: &EntryPart) -> Option<(Offset, Option<u32>)> {
    let topic = &shard.table[key.ledger];
    let subscription = topic.subscriptions.iter().find(|each| each.id == key.id)?;
    let chain = &topic.entries.chain;
    let id = chain.meant_by_ack(part.id, false).filter(|&id| !chain.is_foreign(id))?;
    let offset = chain
        .find_for(subscription.view().is_some(), id)
        .ok()
        .filter(|&offset| !subscription.cursor.is_acked(offset))?;
    let counted =
        |messages: u32| if messages.div_ceil(64) as usize > ACK_SET_WORDS_MAX { 1 } else { messages };
    Some((offset, messages_at(topic, subscription, offset).map(counted)))
}

/// How many messages an entry has, if that is certain. It becomes so when the subscription is sent that entry.
pub(super) fn messages_at(topic: &Topic, subscription: &Subscription, offset: Offset) -> Option<u32> {
    let of_row = subscription.dispatcher.reading.as_ref().and_then(|reading| reading.messages_at(offset));
    let of_chunk = subscription.dispatcher.is_early_chunk(offset).then_some(0);
    of_row.or(of_chunk).or_else(|| topic.sizes.messages_at(offset))
}
