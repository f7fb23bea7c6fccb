//! Carrying out the requests that have [waited for pages](super::pages), each client's in the order in which they came.

use ledger::log::Log;

use super::{attach, operator, relayed_requests, requests};
use crate::api::Events;
use crate::log::{ConsumerBacklog, OperatorRequest};
use crate::shard::Shard;
use crate::shared::{Context, Wait};

/// Goes on with whatever waited for the pages that have come.
pub fn resume(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    let due = std::mem::take(&mut shard.page_waiters.due);
    let consumers: Vec<_> =
        shard.page_waiters.consumers.extract_if(.., |_, it| due.contains(&it.ledger)).collect();
    for (address, ConsumerBacklog { handle, requests, .. }) in consumers {
        for (request, charge) in requests {
            drop(charge);
            if shard.roster.get(address) == Some(handle) {
                requests::route(shard, address, handle, request, true, cx);
            } else {
                relayed_requests::on_late_request(shard, address, request, cx);
            }
        }
    }
    let operators: Vec<_> =
        shard.page_waiters.operators.extract_if(.., |it| due.contains(&it.ledger)).collect();
    for OperatorRequest { id, request, .. } in operators {
        operator::carry_out(shard, id, request, cx);
    }
    for &ledger in &due {
        shard.agenda.wake(ledger);
    }
    attach::retry_standbys(shard, |wait| matches!(wait, Wait::Page(ledger) if due.contains(&ledger)), cx);
}
