//! What the node does with each request.

use std::collections::BTreeMap;

use ledger::protocol::{
    self, Appended, Class, Copied, Copy, EntryKey, FrameId, Hello, Read, ReadResult, Refusal, Reply, Request,
    TailRead, Welcome,
};
use ledger::{Entry, Time};
use probe::Bug;

use super::appends::is_sound;
use super::{AfterSave, Node};
use crate::job::Work;
use crate::space::cost;
use crate::store::{Harvest, Tail};
use crate::{ConnectionId, Key, Output};

/// Few enough that the reads of one request spread over several threads.
const READS_PER_JOB: usize = 4;

impl Node {
    /// Takes one request. Until a connection's hello has been welcomed, its other requests are ignored.
    pub fn handle(&mut self, now: Time, from: ConnectionId, request: Request) {
        self.progressed(now, from);
        const WRITER: Option<Class> = Some(Class::Write);
        match (request, self.connections.get(&from).copied()) {
            (Request::Hello(hello), _) => self.greet(from, &hello),
            (Request::Read(reads), Some(class)) => self.read(from, class, reads),
            (Request::Gather(gathers), Some(class)) => {
                for gather in gathers {
                    self.gather(from, class, Harvest::new(&gather));
                }
            }
            (Request::Scan(scan), Some(_)) => {
                self.stats.reads_from_disk += 1;
                self.start(Work::Scan { to: from, scan });
            }
            (Request::Ping, Some(_)) => self.pong(from),
            (Request::Load(load), WRITER) => {
                let sum = self.loads.add(from, load);
                self.reply(from, Reply::Load(sum));
            }
            (Request::Append { incarnation, frame }, WRITER) => self.append(from, incarnation, &frame),
            (Request::Hold(holds), WRITER) => {
                for hold in holds {
                    self.witness.hold(from, hold);
                }
            }
            (Request::FenceInParts(reads), WRITER) => {
                for read in reads {
                    self.fence(from, read);
                }
            }
            (Request::CopyPart(part, copy), WRITER) => self.copy(from, part, copy),
            (Request::Watch(shards), WRITER) => self.witness.watch(from, shards),
            (_, None | Some(Class::Tail | Class::Backlog)) => {}
        }
    }

    /// Part of a request has arrived. On a thin link a whole frame may take longer than an owner may be silent.
    pub fn progressed(&mut self, now: Time, from: ConnectionId) {
        self.advance(now);
        self.witness.heard_from(from);
    }

    fn greet(&mut self, from: ConnectionId, hello: &Hello) {
        let reply = if hello.version != protocol::VERSION {
            Reply::Unwelcome(protocol::FrameError::Version(hello.version).to_string())
        } else if hello.cluster != self.cluster {
            Reply::Unwelcome(format!("this node is in cluster {}, not {}", self.cluster, hello.cluster))
        } else if hello.node != self.seat.node {
            Reply::Unwelcome(format!("this address is now {}'s, not {}'s", self.seat.node, hello.node))
        } else {
            self.connections.insert(from, hello.class);
            Reply::Welcome(Welcome { seat: self.seat.clone(), status: self.status() })
        };
        self.reply(from, reply);
    }

    fn fence(&mut self, from: ConnectionId, read: TailRead) {
        let fence = read.fence;
        self.stats.fences += 1;
        // An idle owner sends nothing that could be refused.
        if let Some((owner, held)) = self.witness.holder(fence.shard)
            && held.generation <= fence.generation
        {
            let refused = vec![(held, Refusal::Fenced)];
            self.reply(owner, Reply::Appended(Appended { frame: FrameId::NONE, refused }));
        }
        self.witness.heard(from, fence.shard, fence.epoch);
        let key = fence.key();
        let watermark = self.replica.fence(key);
        // The room that the journal waits for may come only from a trim, and so after this recovery.
        let is_stuck = self.space.is_exhausted() && self.journal.is_stalled();
        let left_out = if is_stuck { self.disown_unsynced(key) } else { BTreeMap::new() };
        let mut tail = Tail::new(read);
        let is_whole = self.store.add_to_tail(key, &mut tail, left_out);
        tail.is_damaged = self.may_have_lost(key);
        let output = if is_whole {
            Output::Reply(from, tail.into_reply(fence, watermark))
        } else {
            probe::reached("store: fence reads the disk");
            self.job(Work::Fence { to: from, fence, watermark, tail })
        };
        if is_stuck {
            self.outputs.push_back(output);
        } else {
            self.once_generation_is_synced(key, output);
        }
    }

    /// Refuses the generation's appends that still wait for the journal, so that its owner can never count this node
    /// towards confirming them. Returns how many copies of each entry are not synced. The node may have an earlier
    /// copy too, which it has acknowledged.
    fn disown_unsynced(&mut self, key: Key) -> BTreeMap<EntryKey, usize> {
        let mut unsynced = BTreeMap::new();
        for (.., entry) in self.unsynced.iter().filter(|(_, other, _)| *other == key) {
            *unsynced.entry(*entry).or_default() += 1;
        }
        if unsynced.is_empty() {
            return unsynced;
        }
        for (_, output) in &mut self.awaiting_sync {
            if let Output::Reply(_, Reply::Appended(answer)) = output {
                answer.refused.push((key, Refusal::Fenced));
            }
        }
        for (_, next) in &mut self.awaiting_save {
            if let AfterSave::SyncAndReply(_, Reply::Appended(answer)) = next {
                answer.refused.push((key, Refusal::Fenced));
            }
        }
        unsynced
    }

    /// A copy that cannot be stored gets no reply, and the recovery turns to another node.
    fn copy(&mut self, from: ConnectionId, part: u64, Copy { fence, entries }: Copy) {
        self.witness.heard(from, fence.shard, fence.epoch);
        let borrowed: Vec<_> = entries.iter().map(Entry::to_ref).collect();
        let has_room = !self.space.is_exhausted() || self.journal.has_room(borrowed.iter().map(cost).sum());
        if !has_room || !borrowed.iter().all(is_sound) {
            probe::reached("store: copy dropped");
            return;
        }
        self.replica.observe(fence.key());
        self.stats.entries_copied += entries.len() as u64;
        if !entries.is_empty() {
            self.journal.record(fence.key(), &borrowed, &[]);
        }
        for entry in borrowed {
            self.keep(fence.key(), entry, None);
        }
        let reply = Reply::CopiedPart(part, Copied { fence });
        if probe::planted(Bug::CopyAckedEarly) {
            self.reply(from, reply);
        } else {
            self.once_synced(Output::Reply(from, reply));
        }
    }

    fn gather(&mut self, from: ConnectionId, class: Class, mut harvest: Harvest) {
        self.store.add_to_harvest(&mut harvest);
        if harvest.is_complete() {
            self.stats.reads_from_memory += 1;
            self.reply(from, Reply::Read(vec![harvest.into_result()]));
        } else {
            self.stats.reads_from_disk += 1;
            self.start(Work::Gather { to: from, class, harvest });
        }
    }

    /// A span that starts in memory is answered from memory alone, and any other from the archive alone.
    fn read(&mut self, from: ConnectionId, class: Class, reads: Vec<Read>) {
        let mut results = Vec::new();
        let mut misses = Vec::new();
        for read in reads {
            match self.store.read(&read) {
                Some(payloads) => results.push(ReadResult { id: read.id, shard: read.shard, payloads }),
                None => misses.push(read),
            }
        }
        self.stats.reads_from_memory += results.len() as u64;
        self.stats.reads_from_disk += misses.len() as u64;
        if !results.is_empty() {
            self.reply(from, Reply::Read(results));
        }
        for reads in misses.chunks(READS_PER_JOB) {
            self.start(Work::Read { to: from, class, reads: reads.to_vec() });
        }
    }
}
