//! Taking up Pulsar's rule by sequence number, and giving it up. Both hold from the first send after the lane has heard.

use ledger::LedgerId;
use ledger::log::Log;

use crate::api::Events;
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::Context;

/// Brings a topic's rule up to date with the policies. Call it before a producer is let in, and before a send is judged.
#[cold]
pub fn review(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let topic = &mut shard.table[ledger];
    topic.producers.review_rule(&topic.name, &cx.shared.policies);
    topic.producers.names.drop_span.open(topic.producers.rule());
    save(shard, ledger, cx);
}

/// What housekeeping does about the rule. A topic without producers needs no record that it is on.
pub fn tidy(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let topic = &mut shard.table[ledger];
    topic.producers.review_rule(&topic.name, &cx.shared.policies);
    if topic.producers.count() > 0 {
        topic.producers.names.drop_span.open(topic.producers.rule());
    }
    topic.producers.names.close_drop_span(topic.producers.rule(), topic.entries.chain.stored_end());
    save(shard, ledger, cx);
}

fn save(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    if let Some(record) = shard.table[ledger].producers.names.drop_span.take_change(cx.shared.level) {
        shard.writer.record(ledger, &record, cx.now);
        shard.writer.when_durable(Action::DropSpanSaved(ledger));
    }
}
