//! What a topic writes to a commit, and to a snapshot.
//!
//! [`each_part`] is the only list of its [`Saved`] parts, so no part can be in the commits and be missing from the snapshots.

use ledger::LedgerId;
use records::intents::IntentId;

use super::parts::{Acks, Anchor, Checkpoint, Count, Delays, Drops, Founding, InUse, Labels, Learnt, Quirks};
use super::saved::{Records, Saved};
use crate::api::devices::SessionName;
use crate::stored::{DeviceRecord, EntriesRecord, FeedRecord, Leaps, Record};
use crate::topic::{Intake, Life, Topic};

/// Something that is done with each part. A closure would not do, since the parts' types differ.
pub(super) trait Visit {
    fn visit(&mut self, part: impl Saved);
}

/// Visits a topic's parts, in the order in which a successor must load them. A snapshot has only about `name_bytes` of its
/// producers' names.
#[inline]
pub(super) fn each_part(topic: &mut Topic, name_bytes: usize, visitor: &mut impl Visit) {
    visitor.visit(Checkpoint { topic, name_bytes });
    visitor.visit(Anchor(&mut topic.entries));
    if let Some(indices) = topic.entries.indices.as_deref_mut() {
        visitor.visit(Count(indices, topic.entries.chain.stored_end()));
    }
    if let Some(uploads) = topic.producers.uploads.as_deref_mut() {
        visitor.visit(uploads);
    }
    visitor.visit(&mut topic.entries.timeline);
    visitor.visit(&mut topic.sizes);
    visitor.visit(Learnt(&mut topic.sizes));
    visitor.visit(&mut topic.places);
    visitor.visit(InUse(None, &mut topic.expected_clients));
    for subscription in topic.subscriptions.iter_mut().filter(|subscription| subscription.durable) {
        visitor.visit(Founding(subscription, &topic.entries.chain));
        visitor.visit(InUse(Some(subscription.id), &mut subscription.expected_clients));
        visitor.visit(Quirks(subscription));
        visitor.visit(Acks(subscription));
        visitor.visit(Drops(subscription));
        visitor.visit(Delays(subscription));
        visitor.visit(Labels(subscription));
    }
}

struct Changes<'a>(Records<'a>);

impl Visit for Changes<'_> {
    #[inline(always)]
    fn visit(&mut self, part: impl Saved) {
        part.changes(&mut self.0);
    }
}

struct Everything<'a>(Records<'a>);

impl Visit for Everything<'_> {
    fn visit(&mut self, part: impl Saved) {
        part.snapshot(&mut self.0);
    }
}

/// Writes what has changed in a topic's parts since the last call.
pub(super) fn progress(topic: &mut Topic, out: &mut Vec<u8>) {
    each_part(topic, 0, &mut Changes(Records::new(topic.ledger, out)));
}

/// Writes all that is durable of a topic, but none of its [`sessions`] and only about `name_bytes` of its producers' names.
/// The others must follow by [`write_names`](super::parts::write_names). Its progress must have just been written.
pub(super) fn all(topic: &mut Topic, name_bytes: usize, out: &mut Vec<u8>) {
    write_head(topic, &mut Records::new(topic.ledger, out));
    each_part(topic, name_bytes, &mut Everything(Records::new(topic.ledger, out)));
    write_tail(topic, &mut Records::new(topic.ledger, out));
}

/// Writes the sessions of a home that follow the one `after`, until `out` has so many bytes that it is `full`. Returns the
/// last of them, unless the home has no more.
pub(super) fn sessions(
    topic: &Topic,
    after: Option<&SessionName>,
    full: usize,
    out: &mut Vec<u8>,
) -> Option<SessionName> {
    let devices = topic.devices.as_ref()?;
    if after.is_some() {
        // It may have risen with a session that has come and gone uncopied.
        Record::Devices(DeviceRecord::LastEpoch(devices.last_epoch)).write(topic.ledger, out);
    }
    let mut rest = devices.sessions_after(after).peekable();
    loop {
        let (name, session) = rest.next()?;
        session.save(name).for_each(|record| Record::Devices(record).write(topic.ledger, out));
        if out.len() >= full {
            return rest.peek().map(|_| name.clone());
        }
    }
}

/// Writes a shard's leaps, if the topic that has just been written is its first.
pub(super) fn leaps(leaps: Option<Leaps>, written: LedgerId, out: &mut Vec<u8>) {
    if let Some(leaps) = leaps.filter(|_| written == LedgerId::FIRST_TOPIC) {
        Record::Entries(EntriesRecord::Leaps(leaps)).write(written, out);
    }
}

/// Writes what rare changes have made of the topic itself.
fn write_head(topic: &mut Topic, out: &mut Records) {
    let mut write = |record: Record| out.push(&record);
    write(if topic.life == Life::Live { Record::Created(topic.name.clone()) } else { Record::Vacant });
    if let Some(generation) = topic.named_until {
        write(Record::Entries(EntriesRecord::NamedUntil(generation)));
    }
    Record::ordinal_of(topic).into_iter().for_each(&mut write);
    FeedRecord::all_of(topic).for_each(&mut write);
    topic.limits_seen.map(Record::LimitsSeen).into_iter().for_each(&mut write);
    topic.former_uses.iter().flat_map(|uses| uses.save()).map(Record::Quirk).for_each(&mut write);
    write(Record::trimmed(topic.entries.chain.base()));
    if topic.entries.chain.start() > topic.entries.chain.base().offset {
        write(Record::Entries(EntriesRecord::StartsAt(topic.entries.chain.start())));
    }
    topic.producers.names.bygone.save().into_iter().for_each(&mut write);
    topic.producers.names.drop_span.save().into_iter().for_each(&mut write);
    if let Some(epoch) = topic.producers.exclusive_epoch {
        write(Record::ExclusiveEpoch(epoch));
    }
    if topic.producers.intake != Intake::Open {
        write(Record::Terminated);
    }
    if let Some(IntentId(deletion)) = topic.held_for {
        write(Record::Held(Some(deletion)));
    }
    if !topic.unsubscribed.is_empty() {
        write(Record::FormerSubscriptions(topic.unsubscribed.clone()));
    }
    if topic.awaits_inheritance {
        write(Record::AwaitsInheritance(true));
    }
    if !topic.grown.is_empty() {
        write(Record::Grown(topic.grown.clone()));
    }
    if topic.subscriptions.own_unacked_max.is_some() {
        write(Record::UnackedMax(topic.subscriptions.own_unacked_max));
    }
}

/// Writes what rare changes have made of its features, whose records refer to its subscriptions and readers.
fn write_tail(topic: &mut Topic, out: &mut Records) {
    let mut write = |record: Record| out.push(&record);
    topic.save_transactions().map(Record::Transaction).for_each(&mut write);
    topic.devices.iter().flat_map(|devices| devices.save()).map(Record::Devices).for_each(&mut write);
    topic.groups.iter().flat_map(|groups| groups.save()).for_each(&mut write);
    topic.save_compaction().map(Record::Compaction).for_each(&mut write);
}
