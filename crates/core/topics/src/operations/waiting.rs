//! Charging for the requests that wait for storage, such as acks that want a receipt.
//!
//! While storage is healthy they are answered within milliseconds. While it is not, a client could queue them
//! without end. They have taken effect already and cannot be refused, so a namespace that is overdrawn
//! loses the connection that sent the last one. A producer is only sent away, behind its receipts: without them it would
//! come back with the very same resends, and meet the same end.

use budget::Limit;
use ledger::log::Log;

use super::detach;
use crate::api::{Events, Handle, MessageId, Request, SeekTarget};
use crate::shard::Shard;
use crate::shared::{Attached, Context, Party};

/// A shard's first waiting requests are not charged, so that an ordinary ack pays nothing for this.
const UNCHARGED_REQUESTS: usize = 128;
/// One waiting request, allowing for the spare room of the queues that it passes through.
const REQUEST_BYTES: usize = 256;

/// A request that is charged for if it turns out to wait.
#[derive(Clone, Copy, Debug)]
pub struct Chargeable {
    bytes: usize,
    /// How many requests waited before it.
    waiting_before: usize,
}

/// `None` for a small request while few requests wait, which is the ordinary case.
#[inline]
pub fn chargeable(shard: &Shard, request: &Request) -> Option<Chargeable> {
    let list_bytes = match request {
        Request::Redeliver(it) => it.ids.capacity() * size_of::<MessageId>(),
        Request::Seek(_, SeekTarget::Entry(it, _)) => it.unacked.capacity() * size_of::<i64>(),
        _ => 0,
    };
    let waiting_before = shard.waiting_requests();
    if waiting_before < UNCHARGED_REQUESTS && list_bytes <= REQUEST_BYTES {
        return None;
    }
    Some(Chargeable { bytes: REQUEST_BYTES + list_bytes, waiting_before })
}

/// Charges for a request that has just been carried out, if it waits. One that has ended its attachment,
/// such as a close, goes free: there is at most one for each attach.
pub fn charge_if_waiting(
    shard: &mut Shard,
    handle: Handle,
    Chargeable { bytes, waiting_before }: Chargeable,
    cx: &mut Context<impl Log, impl Events>,
) {
    if shard.waiting_requests() <= waiting_before {
        return;
    }
    let Some(attached) = cx.shared.attachments.get(handle) else { return };
    let Attached { address, ledger, party, .. } = *attached;
    let namespace = shard.table[ledger].name.namespace();
    let budgets = &mut cx.shared.budgets;
    let account = budgets.waiting.account(namespace);
    if account.is_overdrawn() {
        budgets.limits_hit.count(Limit::Memory);
        if budgets.log_rate.allows(cx.now.time) {
            let limit = Limit::Memory;
            tracing::warn!(namespace, %limit, "too many requests wait for storage; sending a client away");
        }
        match party {
            Party::Producer(_) => detach::evict(shard, address, cx),
            Party::Consumer(_) => detach::hang_up(shard, address.client, cx),
        }
    }
    shard.keep_until_answered(account.charge(bytes));
}
