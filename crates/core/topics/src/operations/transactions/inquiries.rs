//! What an operator asks about transactions.

use ledger::LedgerId;
use ledger::log::Log;
use message::TransactionId;

use super::coordinate;
use crate::api::Events;
use crate::api::admin::Outcome;
use crate::api::transactions::{Ending, Fault, Inquiry, Report, Status, TransactionReport};
use crate::shard::Shard;
use crate::shared::Context;

/// A report lists so many transactions at most.
const LISTED_MAX: usize = 100;

pub fn answer(
    shard: &mut Shard,
    ledger: LedgerId,
    inquiry: Inquiry,
    cx: &mut Context<impl Log, impl Events>,
) -> Outcome {
    let topic = &shard.table[ledger];
    let id_of =
        |number| TransactionId { coordinator: topic.name.partition_index().unwrap_or(0).into(), number };
    let report = match (inquiry, &topic.coordinator) {
        (Inquiry::Undecided, _) => undecided(shard, ledger),
        (_, None) => return Outcome::UnusedTopic,
        (Inquiry::Open, Some(coordinator)) => {
            let mut oldest: Vec<_> = coordinator.open().map(|(number, began)| (began, number)).collect();
            oldest.sort_unstable();
            let listed =
                oldest.iter().take(LISTED_MAX).filter_map(|&(_, number)| coordinator.report(id_of(number)));
            Report { open: oldest.len() as u64, transactions: listed.collect(), readable_through: None }
        }
        (Inquiry::One(number), Some(coordinator)) => Report {
            transactions: coordinator.report(id_of(number)).into_iter().collect(),
            ..Report::default()
        },
        (Inquiry::Abort(number), Some(_)) => {
            let id = id_of(number);
            match coordinate::status(shard, id) {
                Status::Open(_) => coordinate::end(shard, ledger, id, Ending::Abort, cx),
                Status::Ended(Ending::Abort) => {}
                Status::Ended(Ending::Commit) => return Outcome::Refused(Fault::Committed.to_string()),
                Status::Unknown => return Outcome::UnusedTopic,
            }
            return Outcome::Done;
        }
    };
    Outcome::Transactions(Box::new(report))
}

/// The transactions that hold a topic back, beginning with the one at its stable end.
fn undecided(shard: &Shard, ledger: LedgerId) -> Report {
    let topic = &shard.table[ledger];
    let mut all: Vec<_> = topic.withheld.iter().flat_map(|withheld| withheld.transactions()).collect();
    all.sort_unstable_by_key(|&(_, first)| first);
    let describe = |&(id, first)| TransactionReport {
        id,
        ending: None,
        began: topic.entries.timeline.stored_at(first).unwrap_or_default(),
        timeout_millis: 0,
        places: Vec::new(),
    };
    Report {
        open: all.len() as u64,
        transactions: all.iter().take(LISTED_MAX).map(describe).collect(),
        readable_through: Some(topic.entries.chain.id_before(topic.entries.chain.readable_end())),
    }
}
