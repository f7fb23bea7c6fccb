//! One closed generation's way from its holders into the [bucket](crate::archive).
//!
//! What is left to do always follows from the record and the packs that are written. So a failure costs only the packs
//! that it has hit, and no entry is packed twice or left out.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use super::Env;
use super::reader::Reader;
use super::uploads::Permit;
use crate::archive::{ArchiveReply, ArchiveRequest, Name, Order, Pack};
use crate::meta::MetaId;
use crate::protocol::{Class, Gather, MoreEntries, ReadId, Span};
use crate::reconcile::Gap;
use crate::{ClosedGeneration, Entry, Extent, Replication, Time, payload_bytes};

/// The next pack is gathered while fewer than this many are being written.
const WRITES_MAX: usize = 2;
const RETRY_FIRST: Duration = Duration::from_millis(250);
const RETRY_DOUBLINGS_MAX: u32 = 5;
/// What an entry takes in memory, and costs to read, beside its bytes.
const ENTRY_WEIGHT: u64 = size_of::<Entry>() as u64;

#[derive(Debug)]
enum Phase {
    /// The bucket is asked at this time whether it has the generation. Nothing is read for a bucket that does not answer.
    Resting(Time),
    Checking(MetaId),
    Packing,
    Sealing(MetaId),
    Whole,
}

#[derive(Debug)]
pub(super) struct Upload {
    pub name: Name,
    /// The generation is archived already, and is read back. Nothing is written unless the bucket has lost some.
    pub is_last_look: bool,
    phase: Phase,
    /// Each entry goes from here to `asked`, to `gathered`, to one of the `writes`, and then is in one of the `packs`.
    unread: VecDeque<Gap>,
    asked: Option<(ReadId, MoreEntries)>,
    /// How many ledgers the record had at the last flush.
    ledgers: usize,
    /// When the lane's pace lets it ask again.
    read_at: Time,
    gathered: Vec<Vec<Entry>>,
    gathered_weight: u64,
    writes: Vec<MetaId>,
    packs: Vec<Pack>,
    failures: u32,
    /// Why it has last failed, unless it has got on since.
    pub obstacle: Option<String>,
    _permit: Permit,
}

pub(super) fn weight(extent: Extent) -> u64 {
    extent.bytes + extent.entries * ENTRY_WEIGHT
}

impl Upload {
    /// Unless the generation `is_new`, an earlier owner may have uploaded it.
    pub fn start(name: Name, record: &ClosedGeneration, is_new: bool, permit: Permit) -> Self {
        Self {
            name,
            is_last_look: record.archived.is_some(),
            phase: if is_new { Phase::Packing } else { Phase::Resting(Time::default()) },
            unread: record.unpacked(&[]).into(),
            asked: None,
            ledgers: record.ledgers.len(),
            read_at: Time::default(),
            gathered: Vec::new(),
            gathered_weight: 0,
            writes: Vec::new(),
            packs: Vec::new(),
            failures: 0,
            obstacle: None,
            _permit: permit,
        }
    }

    pub fn is_whole(&self) -> bool {
        matches!(self.phase, Phase::Whole) || probe::planted(probe::Bug::ArchivedBeforeUpload)
    }

    /// The gather that it waits for.
    pub fn read(&self) -> Option<ReadId> {
        self.asked.as_ref().map(|&(id, _)| id)
    }

    pub fn deadline(&self) -> Time {
        match self.phase {
            Phase::Resting(until) if self.asked.is_none() && self.writes.is_empty() => until,
            Phase::Packing
                if self.asked.is_none() && !self.unread.is_empty() && self.writes.len() < WRITES_MAX =>
            {
                self.read_at
            }
            _ => Time::NEVER,
        }
    }

    pub fn flush(
        &mut self,
        record: &ClosedGeneration,
        pack_bytes: u64,
        order: Order,
        reader: &mut Reader,
        env: &mut Env,
    ) {
        let shard = self.name.key.shard;
        if mem::replace(&mut self.ledgers, record.ledgers.len()) != record.ledgers.len() {
            self.forget_trimmed(record, reader);
        }
        if !matches!(self.phase, Phase::Packing) {
            if self.deadline() <= env.now.time {
                self.phase = Phase::Checking(
                    env.ask_archive(shard, ArchiveRequest::Check(self.name, record.clone().into())),
                );
            }
            return;
        }
        let has_read_all = self.unread.is_empty() && self.asked.is_none();
        if !self.gathered.is_empty() && (has_read_all || self.gathered_weight >= pack_bytes) {
            self.gathered_weight = 0;
            self.writes.push(
                env.ask_archive(shard, ArchiveRequest::Pack(self.name, order, mem::take(&mut self.gathered))),
            );
        }
        if has_read_all && self.writes.is_empty() {
            let seal = ArchiveRequest::Seal(self.name, record.clone().into(), self.packs.clone());
            self.phase = Phase::Sealing(env.ask_archive(shard, seal));
        } else if self.deadline() <= env.now.time {
            self.ask(record, env.uploads.read_bytes().min(pack_bytes), reader, env);
        }
    }

    /// A generation that is uploaded again may be trimmed meanwhile. No holder would ever answer for those ledgers.
    fn forget_trimmed(&mut self, record: &ClosedGeneration, reader: &mut Reader) {
        if let Some((read, wanted)) = self.asked.take() {
            reader.cancel(read);
            for (ledger, entries) in wanted.into_iter().rev() {
                self.unread.push_front(Gap { ledger, entries });
            }
        }
        self.unread.retain(|gap| record.ledgers.contains(gap.ledger));
    }

    /// Gathers about `weight_max` of the first unread entries.
    fn ask(&mut self, record: &ClosedGeneration, weight_max: u64, reader: &mut Reader, env: &mut Env) {
        let is_striped = record.seats.len() > env.replication.write_quorum();
        let (mut wanted, mut weight, mut count) = (MoreEntries::new(), 0, 0);
        while weight < weight_max
            && count < Gather::ENTRIES_MAX as u64
            && let Some(Gap { ledger, entries }) = self.unread.pop_front()
        {
            let mean =
                record.ledgers.get(ledger).map_or(0, |extent| extent.bytes / extent.entries) + ENTRY_WEIGHT;
            let mut length = (weight_max - weight).div_ceil(mean).min(Gather::ENTRIES_MAX as u64 - count);
            if is_striped {
                length =
                    length.min(Replication::STRIPE_ENTRIES - entries.start % Replication::STRIPE_ENTRIES);
            }
            let end = entries.end.min(entries.start + length);
            if end < entries.end {
                self.unread.push_front(Gap { ledger, entries: end..entries.end });
            }
            count += end - entries.start;
            weight += (end - entries.start) * mean;
            wanted.push((ledger, entries.start..end));
        }
        let (ledger, entries) = wanted[0].clone();
        let span = Span { generation: record.id, ledger, entries, bytes_max: 2 * weight_max as u32 };
        self.asked = Some((reader.start(span, Some(wanted[1..].to_vec()), Class::Backlog), wanted));
    }

    /// Takes what its gather has brought, and puts back the rest.
    pub fn on_gathered(&mut self, mut entries: Vec<Entry>, env: &mut Env) {
        let Some((_, wanted)) = self.asked.take() else { return };
        let mut found = entries.iter().rev().peekable();
        for (ledger, mut rest) in wanted.into_iter().rev() {
            while let Some(entry) = found.next_if(|entry| entry.ledger == ledger && rest.contains(&entry.id))
            {
                if entry.id + 1 < rest.end {
                    self.unread.push_front(Gap { ledger, entries: entry.id + 1..rest.end });
                }
                rest.end = entry.id;
            }
            if !rest.is_empty() {
                self.unread.push_front(Gap { ledger, entries: rest });
            }
        }
        entries.retain(|entry| !entry.payload.is_lost());
        let weight = payload_bytes(&entries) + entries.len() as u64 * ENTRY_WEIGHT;
        self.read_at = env.uploads.spend(weight, env.now.time);
        self.gathered_weight += weight;
        self.gathered.extend((!entries.is_empty()).then_some(entries));
    }

    pub fn on_reply(&mut self, id: MetaId, reply: ArchiveReply, record: &ClosedGeneration, now: Time) {
        let is_write = self.writes.extract_if(.., |write| *write == id).next().is_some();
        let is_check = matches!(self.phase, Phase::Checking(asked) if asked == id);
        if !is_write && !is_check && !matches!(self.phase, Phase::Sealing(asked) if asked == id) {
            return;
        }
        match reply {
            ArchiveReply::Packed(pack) => {
                self.packs.push(pack);
                self.failures = 0;
                self.obstacle.take_if(|_| matches!(self.phase, Phase::Packing));
            }
            ArchiveReply::Whole => {
                self.obstacle = None;
                self.phase = Phase::Whole;
            }
            ArchiveReply::Incomplete if is_check => {
                self.gathered.clear();
                self.gathered_weight = 0;
                self.unread = record.unpacked(&self.packs).into();
                self.phase = Phase::Packing;
            }
            ArchiveReply::Incomplete => {
                self.packs.clear();
                self.fail("the bucket lacks what has just been written to it".into(), now);
            }
            ArchiveReply::Failed(reason) => self.fail(reason, now),
            ArchiveReply::Read(_) | ArchiveReply::Swept { .. } | ArchiveReply::Scrubbed(_) => {
                unreachable!("an upload asks for none of these")
            }
        }
    }

    fn fail(&mut self, reason: String, now: Time) {
        probe::reached("archive: an upload is tried again");
        self.phase = Phase::Resting(now + RETRY_FIRST * (1 << self.failures.min(RETRY_DOUBLINGS_MAX)));
        self.failures += 1;
        self.obstacle = Some(reason);
    }
}
