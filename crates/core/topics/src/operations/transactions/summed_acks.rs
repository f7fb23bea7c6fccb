//! Shows the acks of a client that sums those of a batch to `quirks/repeated_batch_acks.rs`.

use ledger::log::Log;

use crate::api::{Ack, Address, EntryPart, Events, Refusal, RefusalKind};
use crate::cursor::all_but;
use crate::entries::Offset;
use crate::quirks::check_plain_ack;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::Subscription;
use crate::topic::Topic;

/// Notes that such a client acks in transactions on this subscription, which then doubts its plain acks.
pub fn note(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) {
    let subscription = shard.table.subscription(key).0;
    if subscription.durable && !subscription.quirks.may_mix_acks() {
        subscription.quirks.set_mixing(true);
        shard.writer.touch(key.ledger, cx.now);
    }
}

/// Takes out of a plain ack each entry of which it may name more than the application has meant, and then refuses it.
#[cold]
pub fn sift(
    shard: &mut Shard,
    address: Address,
    key: SubscriptionKey,
    ack: &mut Ack,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let mut verdict = Ok(());
    if let Ok(parts) = &mut ack.entries
        && cx.shared.connections.client(address.client).repeats_acks_of_a_batch()
        && !(ack.is_unreadable || probe::planted(probe::Bug::PlainAckIsBelieved))
    {
        parts.retain(|part| check(shard, key, part).map_err(|refusal| verdict = Err(refusal)).is_ok());
    }
    verdict
}

fn check(shard: &mut Shard, key: SubscriptionKey, part: &EntryPart) -> Result<(), Refusal> {
    let Some((offset, messages)) = find_unacked(shard, key, part) else { return Ok(()) };
    let subscription = shard.table.subscription(key).0;
    match messages {
        Some(0 | 1) => Ok(()),
        Some(messages) => {
            let unacked =
                subscription.cursor.ack_set(offset).cloned().unwrap_or_else(|| all_but(&[], messages));
            check_plain_ack(&all_but(&part.unacked, messages), &unacked)
        }
        None => {
            // Whether it is a batch will be known once it has been read again.
            subscription.give_back(offset);
            shard.agenda.wake(key.ledger);
            Err(RefusalKind::TryAgain.because("that message was delivered too long ago, and will come again"))
        }
    }
}

/// The entry that an ack names, and its messages if they are known.
fn find_unacked(shard: &Shard, key: SubscriptionKey, part: &EntryPart) -> Option<(Offset, Option<u32>)> {
    let topic = &shard.table[key.ledger];
    let subscription = topic.subscriptions.iter().find(|each| each.id == key.id)?;
    let chain = &topic.entries.chain;
    let id = chain.meant_by_ack(part.id, false).filter(|&id| !chain.is_foreign(id))?;
    let offset = chain
        .find_for(subscription.view().is_some(), id)
        .ok()
        .filter(|&offset| !subscription.cursor.is_acked(offset))?;
    Some((offset, messages_at(topic, subscription, offset)))
}

/// How many messages an entry has, if that is certain. It becomes so when the subscription is sent that entry.
pub(super) fn messages_at(topic: &Topic, subscription: &Subscription, offset: Offset) -> Option<u32> {
    let of_row = subscription.dispatcher.reading.as_ref().and_then(|reading| reading.messages_at(offset));
    let of_chunk = subscription.dispatcher.is_early_chunk(offset).then_some(0);
    of_row.or(of_chunk).or_else(|| topic.sizes.messages_at(offset))
}
