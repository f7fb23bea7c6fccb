//! Keeping a transaction's message from being stored as a plain one. `quirks/hidden_sends.rs` has the rule.

use ledger::log::Log;
use message::TransactionId;
use records::TopicName;

use crate::api::Events;
use crate::api::transactions::{Announcer, Caller, Letter};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::Record;

/// Notes that a transaction is about to send to a topic. Its client is answered once a successor would know that too.
pub fn on_announcement(
    shard: &mut Shard,
    (caller, by): (Caller, Announcer),
    id: TransactionId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    let answer = Letter::ToCaller(caller, Ok(id.number));
    let name = TopicName::parse(name).ok().filter(|name| !cx.shared.policies.has_unmixed_batches(name));
    let Some(ledger) =
        name.and_then(|name| shard.table.find(&name)).filter(|&ledger| shard.table[ledger].is_persistent)
    else {
        return cx.shared.letters.push(answer);
    };
    let topic = &mut shard.table[ledger];
    if let Some(record) = topic.announcers.get_or_insert_default().add(by.subject) {
        topic.charge_transactions(&mut cx.shared.budgets.transactions);
        shard.writer.record(ledger, &Record::Transaction(record), cx.now);
    }
    shard.writer.when_durable_soon(Action::Post(Box::new(answer)));
}
