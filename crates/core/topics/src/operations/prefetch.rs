//! [Prefetching](mod@crate::prefetch) what a shard's next operation will need.

use ledger::Time;
use ledger::log::Ticket;

use crate::api::{Events, Handle};
use crate::log::Action;
use crate::prefetch::Pass;
use crate::shard::Shard;
use crate::shared::{Party, Shared};

/// A confirmation mostly releases no more actions than the first. More than the second would not stay in the cache.
const ACTIONS_EXPECTED: usize = 4;
const ACTIONS_MAX: usize = 16;

/// What a shard is about to be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// A send with this handle.
    Send(Handle),
    /// An ack, or a grant of permits.
    Ack(Handle),
    /// The confirmation of the tickets before this one, whose entries it then delivers.
    Confirmation(Ticket),
    /// A flush at this time.
    Flush(Time),
}

/// Makes one pass, after the shard's own fields have been asked for.
#[inline(always)]
pub fn prefetch(shard: &Shard, pass: Pass, errand: Errand, shared: &Shared, events: &mut impl Events) {
    match (errand, pass) {
        (Errand::Send(handle) | Errand::Ack(handle), Pass::Shard) => shared.attachments.prefetch(handle),
        (_, Pass::Shard) => {}
        (Errand::Send(handle) | Errand::Ack(handle), _) => {
            let Some(attached) = shared.attachments.get(handle) else { return };
            let Some(topic) = shard.table.get(attached.ledger) else { return };
            match (attached.party, pass) {
                (Party::Producer(_), Pass::Lists) => shard.pending.prefetch_newest(),
                (Party::Producer(producer), _) => topic.prefetch_for_send(pass, producer.name),
                (Party::Consumer(id), _) => topic.prefetch_for_ack(pass, id),
            }
        }
        (Errand::Confirmation(_), Pass::Lists) => {
            shard.pending.prefetch_oldest(ACTIONS_EXPECTED);
            shard.writer.prefetch_for_confirmation();
        }
        (Errand::Confirmation(end), _) => {
            for action in shard.pending.actions_before(end).take(ACTIONS_MAX) {
                match action {
                    Action::Publish(publish) => {
                        shard.table[publish.ledger].prefetch_for_entry(pass, publish.name);
                        if pass == Pass::Details {
                            events.prefetch(publish.address.client);
                        }
                    }
                    Action::Index(indexing) => shard.table[indexing.feed].prefetch_for_delivery(pass),
                    _ => {}
                }
            }
        }
        (Errand::Flush(now), _) if !shard.writer.is_due(now) => {}
        (Errand::Flush(_), Pass::Lists) => {
            shard.writer.prefetch_lists();
            shard.pending.prefetch_newest();
        }
        (Errand::Flush(_), _) => {
            for &ledger in shard.writer.first_unsaved() {
                shard.table[ledger].prefetch_for_commit(pass);
            }
        }
    }
}
