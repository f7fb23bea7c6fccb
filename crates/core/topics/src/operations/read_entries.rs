//! Handing what a read has brought to the subscription or the operator that waits for it.

use ledger::log::Log;
use ledger::protocol::ReadId;

use super::peek;
use crate::api::Events;
use crate::entries::Fetched;
use crate::log::{Read, Reader};
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::SubscriptionId;

pub fn hand_over(
    shard: &mut Shard,
    id: ReadId,
    read: &Read,
    fetched: Fetched,
    cx: &mut Context<impl Log, impl Events>,
) {
    match read.reader {
        Reader::StateLoader | Reader::Replay(_) | Reader::Indexer | Reader::FeedEnd | Reader::Page(_) => {
            unreachable!("the shard is ready")
        }
        Reader::FeedEdge(end) => super::feed::end::on_last_read(shard, read.span.ledger, fetched, end, cx),
        Reader::DigestSearch => super::held_digests::on_read(shard, read.span.ledger, fetched, cx),
        Reader::Operator(id) => cx.shared.outcomes.push((id, peek::peeked(shard, read.span.ledger, fetched))),
        Reader::Subscription(key) if key.id == SubscriptionId::PASS => {
            let fetcher = shard.table[key.ledger].fetchers_mut().find(|fetcher| fetcher.awaits(id));
            fetcher.expect("a pass that ends cancels its reads").on_read(id, fetched, cx.shared, cx.now.time);
            shard.agenda.wake(key.ledger);
        }
        Reader::Subscription(key) => {
            let topic = &mut shard.table[key.ledger];
            let subscription = topic.subscriptions.with_id(key.id).expect("a removal cancels the reads");
            // What a seek has read may be delivered without another read.
            let will_ack = subscription.durable && read.span.ledger == key.ledger;
            let offsets = fetched.offsets();
            let fetcher = subscription.dispatcher.fetchers_mut().find(|fetcher| fetcher.awaits(id));
            let fetcher = fetcher.expect("a read that is given up is cancelled");
            if let Some(window) = fetcher.on_read(id, fetched, cx.shared, cx.now.time).filter(|_| will_ack) {
                topic.sizes.learn(&offsets, window);
            }
            shard.agenda.wake(key.ledger);
        }
    }
}
