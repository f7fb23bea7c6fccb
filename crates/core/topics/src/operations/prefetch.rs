//! [Prefetching](mod@crate::prefetch) what a shard's next operation will need.

use ledger::Time;
use ledger::log::{LogEvent, Ticket};

use crate::api::{Events, Handle};
use crate::log::Action;
use crate::prefetch::{Pass, prefetch_message};
use crate::shard::Shard;
use crate::shared::{Party, Shared};

/// A confirmation mostly releases no more actions than this.
const ACTIONS_EXPECTED: usize = 4;
/// An [`Errand::Confirmation`] is about this many entries at most. One of more must be asked for again as it goes on.
pub const ENTRIES_PREFETCHED: usize = 16;
/// Those entries are sought among this many actions. The others are mostly receipts for acks, and need no topic.
const ACTIONS_MAX: usize = 8 * ENTRIES_PREFETCHED;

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

impl Errand {
    /// Asks for a request's attachment, which comes before all the passes.
    #[inline(always)]
    pub fn prefetch_attachment(self, shared: &Shared) {
        if let Self::Send(handle) | Self::Ack(handle) = self {
            shared.attachments.prefetch(handle);
        }
    }
}

/// Makes all the passes for the entries that these events confirm, which are the oldest of the shard.
#[inline(never)]
pub fn for_confirmations(shard: &Shard, reported: &[LogEvent], shared: &Shared, events: &mut impl Events) {
    let mut end = None;
    for event in reported {
        if let LogEvent::Confirmed { ticket, payload, .. } = event {
            prefetch_message(&payload.bytes);
            end = Some(Ticket(ticket.0 + 1));
        }
    }
    let Some(end) = end else { return };
    for pass in Pass::ALL {
        prefetch(shard, pass, Errand::Confirmation(end), shared, events);
    }
}

/// Makes one pass, after the shard's own fields have been asked for.
#[inline(always)]
pub fn prefetch(shard: &Shard, pass: Pass, errand: Errand, shared: &Shared, events: &mut impl Events) {
    match (errand, pass) {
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
            let actions = shard.pending.actions_before(end).take(ACTIONS_MAX);
            for action in actions.filter(|action| action.is_for_publish()).take(ENTRIES_PREFETCHED) {
                if pass == Pass::Topic {
                    crate::prefetch::prefetch(action);
                }
                match action {
                    Action::Publish(publish) => {
                        shard.table[publish.ledger].prefetch_for_entry(pass, publish.name);
                        if pass == Pass::Details {
                            events.prefetch(publish.address.client);
                        }
                    }
                    Action::Index(indexing) => {
                        shard.table[indexing.feed].prefetch_for_delivery(pass);
                        if pass == Pass::Details {
                            prefetch_message(&indexing.entry.body.bytes);
                        }
                    }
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
