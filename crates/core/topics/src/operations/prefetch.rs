//! [Prefetching](crate::prefetch) what a request will need.

use crate::deduplication::Name;
use crate::prefetch::LastSeen;
use crate::shared::{Attached, Party, Trail};
use crate::subscription::Subscription;
use crate::topic::{Table, Topic};

/// Asks for what this attachment's last request needed, and notes where that is now.
#[inline]
pub fn follow_trail(attached: &mut Attached, table: &mut Table) {
    match attached.party {
        Party::Producer(_) => attached.trail.party.prefetch::<Name>(),
        Party::Consumer(_) => attached.trail.party.prefetch::<Subscription>(),
    }
    attached.trail.topic.prefetch::<Topic>();
    let topic = &mut table[attached.ledger];
    let party = match attached.party {
        Party::Producer(producer) => {
            let name = topic.producers.names.get(producer.name);
            name.inspect(|name| name.prefetch_parts()).map(LastSeen::at)
        }
        Party::Consumer(id) => {
            let subscription = topic.subscriptions.with_id(id).map(|subscription| &*subscription);
            subscription.inspect(|subscription| subscription.dispatcher.prefetch_loans()).map(LastSeen::at)
        }
    };
    attached.trail = Trail { topic: LastSeen::at(topic), party: party.unwrap_or_default() };
}
