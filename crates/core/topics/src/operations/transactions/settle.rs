//! Carrying out a transaction's ending, and finding the undecided transactions after a takeover.

use ledger::log::Log;
use message::TransactionId;
use probe::Bug;

use super::{coordinate, queries};
use crate::api::Events;
use crate::api::transactions::{Ending, Letter, Note, Status};
use crate::log::Action;
use crate::operations::prepared;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::{Record, TransactionRecord};

/// Carries out the ending of a transaction, if that is known. It is durable at the coordinator, so consumers may see its
/// effects at once. But the coordinator may forget a commit when it has the report, so that waits until all is saved.
pub fn settle(shard: &mut Shard, id: TransactionId, cx: &mut Context<impl Log, impl Events>) {
    let Some(participant) = shard.participant.as_mut() else { return };
    let Some(share) = participant.shares.get_mut(&id) else { return };
    let is_salvaged =
        |&ledger| shard.table[ledger].withheld.as_ref().is_some_and(|withheld| withheld.is_salvaged(id));
    let ending = match share.status {
        Some(Status::Ended(ending)) => ending,
        // Most transactions commit, and to hide a commit would be a loss.
        Some(Status::Unknown) if share.ledgers.iter().any(is_salvaged) => Ending::Commit,
        Some(Status::Unknown) => Ending::Abort,
        Some(Status::Open(_)) | None => return,
    };
    for ledger in share.ledgers.drain(..) {
        let topic = &mut shard.table[ledger];
        let stable_end = topic.entries.chain.readable_end();
        if ending == Ending::Commit {
            prepared::on_commit(topic, id, &mut shard.writer, cx.now);
        }
        topic.end_transaction(id, ending);
        if ending == Ending::Abort {
            prepared::on_abort(topic, stable_end, &mut shard.writer, cx.now);
        }
        topic.charge_transactions(&mut cx.shared.budgets.transactions);
        shard.writer.record(ledger, &Record::Transaction(TransactionRecord::Ended(id, ending)), cx.now);
        shard.writer.touch(ledger, cx.now);
        shard.agenda.wake(ledger);
    }
    if share.unconfirmed == 0 && std::mem::take(&mut share.owes_report) {
        let report =
            Letter::ToShard(cx.shared.shard_of_coordinator(id.coordinator), Note::Settled(id, shard.id));
        if probe::planted(Bug::ReportBeforeSaving) {
            cx.shared.letters.push(report);
        } else {
            shard.writer.after_next_commit(Action::Post(Box::new(report)), cx.now);
        }
    }
}

/// Takes up the transactions and the coordinators that the topics have been loaded with.
pub fn take_over(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    for ledger in shard.table.ledgers() {
        let topic = &mut shard.table[ledger];
        topic.charge_transactions(&mut cx.shared.budgets.transactions);
        for id in topic.transactions().collect::<Vec<_>>() {
            probe::reached("transactions: a takeover finds one undecided");
            shard.participant(cx.log).share(id, cx.now).add_ledger(ledger);
        }
        if shard.table[ledger].coordinator.is_some() {
            coordinate::take_over(shard, ledger, cx);
        }
    }
    let ids: Vec<_> =
        shard.participant.iter().flat_map(|participant| participant.shares.keys()).copied().collect();
    for id in ids {
        queries::ask(shard, id, cx);
    }
}
