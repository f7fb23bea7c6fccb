//! Reading confirmed entries. If a holder lacks one, or is slow, the next holder is asked. A read never skips an
//! entry, unless an operator has accepted its loss.
//!
//! The bucket is asked for an archived generation when no holder is left.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use smallvec::SmallVec;

use super::bucket_read::BucketRead;
use super::{Env, Health};
use crate::archive::ArchiveReply;
use crate::log::LogEvent;
use crate::meta::MetaId;
use crate::protocol::{Class, Gather, MoreEntries, Read, ReadId, ReadResult, Span};
use crate::{
    ClosedGeneration, Entry, Epoch, GenerationId, Holder, NodeName, OpenGeneration, Payload, Replication,
    Seat, ShardId, Tenure, Time, read_time,
};

/// Stand-ins for lost entries weigh no bytes, so their number needs a bound of its own.
const LOST_PER_READ: u64 = 1024;
/// A read of a backlog that may bring this much needs several of a storage node's runs.
const SPREAD_BYTES: u32 = 256 << 10;
/// Is set in the IDs of the reads for uploads.
const FOR_UPLOAD: u64 = 1 << 39;

type Names = SmallVec<[NodeName; 3]>;

#[derive(Debug)]
struct Outstanding {
    span: Span,
    /// Only a gather has them.
    more: Option<MoreEntries>,
    class: Class,
    asked: Names,
    denied: Names,
    /// The holder that was asked last, and when, until it answers.
    awaited: Option<(NodeName, Time)>,
    due: Time,
    /// Since when every holder that may have the entry has been out of reach, and who they are.
    stranded: Option<(Time, Names)>,
    in_bucket: BucketRead,
    records: Records,
}

/// Repair may have moved an entry, so only records that were read after it was missed show that nobody has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Records {
    Unquestioned,
    InDoubt,
    Rereading,
    Fresh,
}

impl Outstanding {
    /// What the topics are told of an answer, unless that lacks the first entry.
    fn accept(&self, id: ReadId, mut payloads: Vec<Payload>) -> Option<LogEvent> {
        let wanted = self.span.entries.end - self.span.entries.start;
        let is_sound = |payload: &Payload| !payload.is_lost() && payload.is_intact();
        if self.more.is_none() {
            payloads.truncate(
                payloads.iter().take(wanted as usize).take_while(|payload| payload.is_intact()).count(),
            );
        } else if !payloads.first().is_some_and(is_sound) {
            payloads.clear();
        }
        (!payloads.is_empty()).then(|| self.report(id, payloads, is_sound))
    }

    /// What the topics are told of these payloads, of which the first is the span's first entry.
    fn report(&self, id: ReadId, payloads: Vec<Payload>, is_sound: impl Fn(&Payload) -> bool) -> LogEvent {
        let Some(more) = &self.more else { return LogEvent::Read { id, payloads } };
        let named = self.span.with(more).zip(payloads).filter(|(_, payload)| is_sound(payload));
        let entries = named.map(|((ledger, id), payload)| Entry { ledger, id, payload }).collect();
        LogEvent::Gathered { id, entries }
    }

    /// Whether `awaited` is still answering reads that were asked no later than this one, and no other holder is much
    /// quicker. Asking again would then only lengthen the queues, and each read in them would be asked again in turn.
    fn is_in_line(&self, awaited: &NodeName, waited: Duration, holders: &[Holder], env: &Env) -> bool {
        let is_behind = |name: &NodeName, by: Duration| {
            env.nodes.get(name).is_some_and(|node| {
                node.is_answering(self.class, env.timeouts.hedge_anyway(), env.now.time)
                    && node.read_delay(self.class, env.now.time) >= by
            })
        };
        let may_help =
            |name: &&NodeName| !self.denied.contains(name) && read_health(name, env) != Health::Down;
        is_behind(awaited, waited)
            && holders
                .iter()
                .map(|holder| &holder.node)
                .filter(may_help)
                .all(|name| is_behind(name, waited / 2))
    }
}

/// Where the reader looks up who holds an entry.
#[derive(Clone, Copy)]
pub(super) struct Generations<'a> {
    pub open: &'a OpenGeneration,
    pub closed: &'a [ClosedGeneration],
}

#[derive(Debug)]
pub(super) struct Reader {
    shard: ShardId,
    next_id: u64,
    /// The topics bound how many reads they start.
    reads: BTreeMap<ReadId, Outstanding>,
    schedule: BTreeSet<(Time, ReadId)>,
    /// The requests to the bucket that are under way.
    in_bucket: BTreeMap<MetaId, ReadId>,
    /// Some read has run out of holders. Repair may have moved them.
    wants_fresh_holders: bool,
}

impl Reader {
    pub fn new(shard: ShardId, epoch: Epoch) -> Self {
        // A late answer to a read from an earlier time as owner must not pass for the answer to a new one.
        let next_id = epoch.0 << 40;
        Self {
            shard,
            next_id,
            reads: BTreeMap::new(),
            schedule: BTreeSet::new(),
            in_bucket: BTreeMap::new(),
            wants_fresh_holders: false,
        }
    }

    pub fn for_uploads(shard: ShardId, epoch: Epoch) -> Self {
        let plain = Self::new(shard, epoch);
        Self { next_id: plain.next_id | FOR_UPLOAD, ..plain }
    }

    pub fn is_for_upload(id: ReadId) -> bool {
        id.0 & FOR_UPLOAD != 0
    }

    pub fn start(&mut self, span: Span, more: Option<MoreEntries>, class: Class) -> ReadId {
        assert!(!span.entries.is_empty(), "a read asks for at least one entry");
        let id = ReadId(self.next_id);
        self.next_id += 1;
        let due = Time::default();
        let read = Outstanding {
            span,
            more,
            class,
            asked: Names::new(),
            denied: Names::new(),
            awaited: None,
            due,
            stranded: None,
            in_bucket: BucketRead::default(),
            records: Records::Unquestioned,
        };
        self.reads.insert(id, read);
        self.schedule.insert((due, id));
        id
    }

    pub fn cancel(&mut self, id: ReadId) {
        if let Some(read) = self.reads.remove(&id) {
            self.schedule.remove(&(read.due, id));
        }
    }

    /// Turns the reads of a draft's sources to the volume that it has become. A late answer has the same entries.
    pub fn follow_merge(&mut self, draft: &ClosedGeneration) {
        for read in self.reads.values_mut().filter(|read| read.more.is_none()) {
            let Span { generation, ledger, entries, .. } = &mut read.span;
            let mut places = draft.sources().iter().zip(draft.places(*ledger));
            let Some((_, place)) = places.find(|(source, _)| source.id == *generation) else { continue };
            probe::reached("merge: overtakes a read");
            *generation = draft.id;
            // A page keeps its number, and the new one has all that the old one had.
            if *ledger != crate::LedgerId::INDEX && !probe::planted(probe::Bug::ReadKeepsItsNumbers) {
                *entries = place.start + entries.start..place.start + entries.end;
            }
            read.asked.clear();
            read.denied.clear();
        }
    }

    pub fn deadline(&self) -> Time {
        self.schedule.first().map_or(Time::NEVER, |&(due, _)| due)
    }

    /// Why some read has had nobody to ask for this long.
    pub fn alert(&self, now: Time, patience: Duration) -> Option<String> {
        self.reads.values().find_map(|read| {
            if let Some(reason) = read.in_bucket.obstacle(now, patience) {
                return Some(format!(
                    "generation {} cannot be read from the bucket: {reason}",
                    read.span.generation
                ));
            }
            let (_, holders) = read.stranded.as_ref().filter(|&&(since, _)| now - since >= patience)?;
            let (generation, holders) = (read.span.generation, holders.join(", "));
            Some(format!(
                "generation {generation} cannot be read; it waits for one of the storage nodes {holders}"
            ))
        })
    }

    /// The holders for which reads wait that have had nobody to ask.
    pub fn awaited_holders(&self) -> impl Iterator<Item = &NodeName> {
        self.reads.values().flat_map(|read| &read.stranded).flat_map(|(_, holders)| holders)
    }

    pub fn take_wants_fresh_holders(&mut self) -> bool {
        let is_wanted = std::mem::take(&mut self.wants_fresh_holders);
        if is_wanted {
            self.advance_records(Records::InDoubt, Records::Rereading);
        }
        is_wanted
    }

    /// The records have been read again.
    pub fn on_fresh_holders(&mut self) {
        self.advance_records(Records::Rereading, Records::Fresh);
    }

    fn advance_records(&mut self, from: Records, to: Records) {
        for read in self.reads.values_mut().filter(|read| read.records == from) {
            read.records = to;
        }
    }

    pub fn on_result(&mut self, node: &NodeName, result: ReadResult, events: &mut Vec<LogEvent>) {
        let ReadResult { id, payloads, .. } = result;
        let Some(read) = self.reads.get_mut(&id) else { return };
        read.awaited.take_if(|(awaited, _)| awaited == node);
        if let Some(event) = read.accept(id, payloads) {
            events.push(event);
            self.cancel(id);
        } else if !read.denied.contains(node) {
            probe::reached("reader: a holder lacked the entry");
            read.denied.push(node.clone());
        }
        if self.reads.get(&id).is_some_and(|read| read.asked.last() == Some(node)) {
            self.reschedule(id, Time::default());
        }
    }

    pub fn awaits_bucket(&self, request: MetaId) -> bool {
        self.in_bucket.contains_key(&request)
    }

    pub fn on_bucket(&mut self, request: MetaId, reply: ArchiveReply, now: Time, events: &mut Vec<LogEvent>) {
        let Some(id) = self.in_bucket.remove(&request) else { return };
        let Some(read) = self.reads.get_mut(&id) else { return };
        let outcome = match reply {
            ArchiveReply::Read(payloads) => {
                read.accept(id, payloads).ok_or_else(|| "an entry fails its checksum".into())
            }
            ArchiveReply::Failed(reason) => Err(reason),
            reply => unreachable!("{reply:?} answers no read"),
        };
        match outcome {
            Ok(event) => {
                probe::reached("archive: a read is answered from the bucket");
                events.push(event);
                self.cancel(id);
            }
            Err(reason) => read.in_bucket.fail(reason, now),
        }
    }

    /// Stops waiting for the holders that have become unhealthy.
    pub fn on_health_changed(&mut self, env: &Env) {
        let is_sick = |name: &NodeName| read_health(name, env) != Health::Good;
        let stranded = self.reads.iter().filter(|(_, read)| read.asked.last().is_some_and(is_sick));
        for id in stranded.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.reschedule(id, Time::default());
        }
    }

    pub fn flush(&mut self, generations: Generations, env: &mut Env, events: &mut Vec<LogEvent>) {
        while let Some(&(_, id)) = self.schedule.first().filter(|&&(due, _)| due <= env.now.time) {
            match generations.lost_at_start_of(&self.reads[&id].span).min(LOST_PER_READ) {
                0 => {
                    let wait = self.ask_next_holder(id, generations, env, events);
                    self.reschedule(id, env.now.time + wait);
                }
                lost => {
                    events.push(self.reads[&id].report(id, vec![Payload::lost(); lost as usize], |_| true));
                    self.cancel(id);
                }
            }
        }
    }

    fn ask_next_holder(
        &mut self,
        id: ReadId,
        generations: Generations,
        env: &mut Env,
        events: &mut Vec<LogEvent>,
    ) -> Duration {
        let read = self.reads.get_mut(&id).expect("a scheduled read is outstanding");
        let mut holders = generations.holders(&read.span, env.replication);
        // Ledgers start at different holders, so that reads spread, but each keeps to one, which caches it. Large
        // reads gain little from that, and take turns, so that one backlog has the disks of all its holders.
        let spread_by = match read.more {
            Some(_) => u64::from(self.shard.0),
            None if read.class == Class::Backlog && read.span.bytes_max >= SPREAD_BYTES => id.0,
            None => read.span.ledger.0.into(),
        };
        let first = spread_by as usize % holders.len().max(1);
        if let Some(more) = &mut read.more {
            generations.keep_to_write_set(&read.span, more, env.replication);
        }
        holders.rotate_left(first);
        let unasked = holders.iter().map(|holder| &holder.node).filter(|name| !read.asked.contains(name));
        let is_lost = |holder: &Holder| {
            env.nodes.get(&holder.node).is_some_and(|node| node.record.has_lost(holder.disk))
        };
        // The record may go on naming a lost disk for minutes after repair.
        let has_lost_it = |name: &NodeName| holders.iter().any(|it| it.node == *name && is_lost(it));
        let time_of = |name: &NodeName| {
            let node = env.nodes.get(name).filter(|node| node.occupant().is_some() && !has_lost_it(name))?;
            Some(node.read_time(read.class, env.now.time))
        };
        let quickest = unasked.clone().filter_map(time_of).min().unwrap_or_default();
        let is_slow = |name| time_of(name).is_some_and(|time| read_time::is_slow(time, quickest));
        let best = unasked.min_by_key(|name| {
            (Reverse(read_health(name, env)), has_lost_it(name), is_slow(name), env.is_far(name))
        });
        if let Some(name) = best.filter(|name| read_health(name, env) != Health::Down) {
            let now = env.now.time;
            let is_backlog = read.class == Class::Backlog;
            let wait = if is_backlog { env.timeouts.hedge_backlog() } else { env.timeouts.hedge() };
            let may_yet_answer = |(holder, asked): &(NodeName, Time)| {
                read_health(holder, env) != Health::Down
                    && (now - *asked < env.timeouts.hedge_anyway()
                        || read.is_in_line(holder, now - *asked, &holders, env))
            };
            let is_hedge = read.awaited.as_ref().is_some_and(may_yet_answer);
            let node = env.nodes.address(name).expect("a connected node is known");
            if is_hedge && node.read_delay(read.class, now) >= wait {
                probe::reached("reader: did not hedge to a holder that is behind");
            } else {
                let tenure = generations.tenure_of(read.span.generation).expect("it has a holder");
                let first = Read { id, shard: self.shard, tenure, span: read.span.clone() };
                node.ask(
                    Gather { read: first, more: read.more.clone().unwrap_or_default() },
                    read.class,
                    now,
                );
                read.asked.push(name.clone());
                read.awaited = Some((name.clone(), now));
            }
            return wait;
        }

        let closed = generations.find_closed(read.span.generation);
        self.wants_fresh_holders |= closed.is_none_or(ClosedGeneration::is_on_disks);
        if let Some(name) = closed.and_then(|closed| closed.archive_name(self.shard)) {
            let asked = read.in_bucket.ask(name, &read.span, &read.more, read.class, generations.closed, env);
            self.in_bucket.extend(asked.map(|request| (request, id)));
            read.asked.clear();
            read.denied.clear();
            read.stranded = None;
            return env.timeouts.heartbeat();
        }
        let hopes = holders.iter().filter(|holder| !read.denied.contains(&holder.node) && !is_lost(holder));
        let hopes: Names = hopes.map(|holder| holder.node.clone()).collect();
        let since = read.stranded.take().map_or(env.now.time, |(since, _)| since);
        if hopes.is_empty() && closed.is_some() && read.records != Records::Fresh {
            if read.records == Records::Unquestioned {
                read.records = Records::InDoubt;
            }
            read.denied.clear();
        } else if hopes.is_empty() {
            probe::reached("reader: no holder has the entry");
            let names: Vec<_> = holders.iter().map(|holder| holder.node.as_str()).collect();
            let Span { generation, entries, .. } = &read.span;
            let reason = format!(
                "entry {generation}:{} is on none of its holders ({}); bring back a disk that \
                 has it, or see `ledgerline cluster accept-loss`",
                entries.start,
                names.join(", ")
            );
            events.push(LogEvent::Unreadable { id, reason });
            read.denied.clear();
        } else if hopes.iter().all(|name| read_health(name, env) == Health::Down) {
            read.stranded = Some((since, hopes));
        }
        read.asked.clear();
        env.timeouts.heartbeat()
    }

    fn reschedule(&mut self, id: ReadId, due: Time) {
        let read = self.reads.get_mut(&id).expect("only an outstanding read is scheduled");
        self.schedule.remove(&(std::mem::replace(&mut read.due, due), id));
        self.schedule.insert((due, id));
    }
}

impl<'a> Generations<'a> {
    pub fn find_closed(self, generation: GenerationId) -> Option<&'a ClosedGeneration> {
        Some(&self.closed[crate::volume::place_in(self.closed, generation)?])
    }

    fn tenure_of(self, generation: GenerationId) -> Option<Tenure> {
        if generation == self.open.id {
            return Some(self.open.tenure);
        }
        Some(self.find_closed(generation)?.tenure)
    }

    /// How many of the span's first entries an operator has given up.
    fn lost_at_start_of(self, Span { generation, ledger, entries, .. }: &Span) -> u64 {
        let ranges = self.find_closed(*generation).and_then(|closed| closed.lost.get(ledger));
        let lost = ranges.into_iter().flatten().find(|lost| lost.contains(&entries.start));
        lost.map_or(0, |lost| lost.end.min(entries.end) - entries.start)
    }

    /// Drops the entries that are striped to other seats than the span, since a node would search all its files for them.
    fn keep_to_write_set(self, span: &Span, more: &mut MoreEntries, replication: Replication) {
        let seats =
            self.find_closed(span.generation).map_or(self.open.seats.len(), |closed| closed.seats.len());
        if seats == 0 {
            return;
        }
        let number = |ledger, entry| replication.for_seats(seats).write_set_number(ledger, entry);
        more.retain(|(ledger, ids)| number(*ledger, ids.start) == number(span.ledger, span.entries.start));
    }

    /// Everyone who should have the span's first entry.
    fn holders(self, span: &Span, replication: Replication) -> SmallVec<[Holder; 4]> {
        if span.generation == self.open.id {
            let seats = &self.open.seats;
            let write_set = replication.for_seats(seats.len()).write_set(span.ledger, span.entries.start);
            return write_set.iter().filter_map(|seat| seats[seat].as_ref().map(Seat::holder)).collect();
        }
        let closed = self.find_closed(span.generation).filter(|closed| closed.is_on_disks());
        let Some(closed) = closed else { return SmallVec::new() };
        closed.holders_of(replication, span.ledger, span.entries.start).cloned().collect()
    }
}

fn read_health(name: &str, env: &Env) -> Health {
    env.nodes.get(name).map_or(Health::Down, |node| node.read_health(env.now.time))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Extent, LedgerId, WallTime, volume};

    #[test]
    fn a_read_that_a_merge_overtakes_asks_for_the_same_entries() {
        let close = |id| {
            let open = OpenGeneration { id: GenerationId(id), ..OpenGeneration::default() };
            open.close([(LedgerId(1), Extent { entries: 10, bytes: 10 })].into(), Vec::new(), WallTime(0))
                .unwrap()
        };
        let draft = ClosedGeneration {
            id: GenerationId(9),
            ..volume::draft(&[1, 2, 3, 4].map(close), 0..3, Vec::new())
        };
        let after_merge = |generation| {
            let mut reader = Reader::new(ShardId(0), Epoch(1));
            let span = Span {
                generation: GenerationId(generation),
                ledger: LedgerId(1),
                entries: 2..5,
                bytes_max: 1,
            };
            let id = reader.start(span, None, Class::Tail);
            reader.follow_merge(&draft);
            (reader.reads[&id].span.generation.0, reader.reads[&id].span.entries.clone())
        };
        assert_eq!([1, 3, 4].map(after_merge), [(9, 2..5), (9, 22..25), (4, 2..5)]);
        probe::plant(Some(probe::Bug::ReadKeepsItsNumbers));
        assert_ne!(after_merge(3), (9, 22..25));
    }
}
