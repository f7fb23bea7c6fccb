//! A node with one connection, whose jobs run when the test says so.

use std::ops::Range;
use std::time::Duration;

use ledger::protocol::{
    self, Append, Class, Copy, FIRST_ENTRY, Fence, Fenced, Frame, FrameId, Hello, Read, ReadId, Refusal,
    Reply, Request, Span, TailPart, TailRead,
};
use ledger::{
    AppendTime, ClusterId, DiskId, Entry, EntryId, Epoch, Extent, GenerationId, Incarnation, LedgerId, Level,
    Payload, ShardId, Tenure, Time,
};
use storage_engine::{
    ConnectionId, Fatal, Job, Key, Maintenance, MaintenanceId, MaintenanceResult, Node, OpenError, Output,
    Queue, Settings, Setup,
};

use crate::disk::FaultyDisk;

pub const CONNECTION: ConnectionId = ConnectionId(1);
pub const KEY: Key = key(1, 1);
/// From this generation on entries have times, so that the longer ones count as large.
pub const TIMED: u64 = 1 << 20;

pub const fn key(shard: u32, generation: u64) -> Key {
    Key { shard: ShardId(shard), generation: GenerationId(generation), tenure: Tenure(1) }
}

/// Each entry has a payload of its own.
pub fn entry(key: Key, ledger: u32, id: EntryId) -> Entry {
    let text = format!("<{key} ledger {ledger} entry {id}>{}", ".".repeat(id as usize * 7 % 40));
    let time = AppendTime(if key.generation.0 >= TIMED { 1_800_000_000_000 + id } else { 0 });
    Entry { ledger: LedgerId(ledger), id, payload: Payload { time, ..Payload::new(text) } }
}

pub fn entries(key: Key, ledger: u32, ids: Range<EntryId>) -> Vec<Entry> {
    ids.map(|id| entry(key, ledger, id)).collect()
}

pub fn confirmed_end(ledger: u32, entries: u64) -> (LedgerId, Extent) {
    (LedgerId(ledger), Extent { entries, bytes: entries })
}

pub fn fence(key: Key) -> Fence {
    Fence { shard: key.shard, epoch: Epoch(2), generation: key.generation, tenure: key.tenure }
}

pub fn setup(incarnation: u64) -> Setup {
    Setup {
        cluster: ClusterId(0xc1),
        name: "storage-0".into(),
        incarnation: Incarnation(incarnation),
        fresh_disk: DiskId(incarnation),
        settings: Settings::tiny(),
    }
}

pub fn hello() -> Hello {
    Hello { version: protocol::VERSION, cluster: setup(0).cluster, node: setup(0).name, class: Class::Write }
}

pub struct Rig {
    pub disk: FaultyDisk,
    pub node: Node,
    /// What appends name.
    pub incarnation: Incarnation,
    pub jobs: Vec<Job>,
    pub replies: Vec<Reply>,
    pub now: Time,
    results: Vec<MaintenanceResult>,
}

impl Rig {
    pub fn new() -> Self {
        Self::open(FaultyDisk::default(), setup(1)).unwrap()
    }

    pub fn open(disk: FaultyDisk, setup: Setup) -> Result<Self, OpenError> {
        let node = Node::open(&disk, setup, Time(0))?;
        Ok(Self::around(disk, node))
    }

    pub fn around(disk: FaultyDisk, node: Node) -> Self {
        let mut rig = Self::at_first_level(disk, node);
        rig.start_task(Maintenance::RaiseLevel(Level::NEWEST));
        assert_eq!(rig.task_result(), Some(MaintenanceResult::Raised));
        rig
    }

    pub fn at_first_level(disk: FaultyDisk, node: Node) -> Self {
        let incarnation = node.seat().incarnation;
        let mut rig =
            Self { disk, node, incarnation, jobs: vec![], replies: vec![], now: Time(0), results: vec![] };
        rig.send(Request::Hello(hello()));
        assert!(matches!(rig.replies.first(), Some(Reply::Welcome(_))));
        rig.replies.clear();
        rig
    }

    pub fn after_power_cut(&self, seed: u64) -> Self {
        self.reopen(self.disk.after_power_cut(seed))
    }

    /// The process dies, and the kernel keeps what it wrote.
    pub fn after_kill(&self) -> Self {
        self.reopen(self.disk.clone())
    }

    fn reopen(&self, disk: FaultyDisk) -> Self {
        Self::open(disk, setup(self.node.seat().incarnation.0 + 1)).unwrap()
    }

    pub fn send(&mut self, request: Request) {
        self.node.handle(self.now, CONNECTION, request);
        self.collect();
    }

    pub fn send_append(
        &mut self,
        key: Key,
        entries: Vec<Entry>,
        confirmed_ends: Vec<(LedgerId, Extent)>,
        frame: u64,
    ) {
        let append = Append {
            shard: key.shard,
            generation: key.generation,
            tenure: key.tenure,
            entries,
            confirmed_ends,
        };
        let frame = Frame { id: FrameId(frame), appends: append.into(), ..Frame::default() };
        self.send(Request::Append { incarnation: self.incarnation, frame });
    }

    pub fn run_job(&mut self, index: usize) -> Result<(), Fatal> {
        let done = self.jobs.remove(index).run(&self.disk)?;
        self.node.complete(self.now, done);
        self.collect();
        Ok(())
    }

    /// Runs jobs until none is left but those of the `stuck` queues.
    pub fn settle_but(&mut self, stuck: &[Queue]) {
        while let Some(index) = self.jobs.iter().position(|job| !stuck.contains(&job.queue())) {
            self.run_job(index).unwrap();
        }
    }

    pub fn settle(&mut self) {
        self.settle_but(&[]);
    }

    pub fn pass_seconds(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            self.node.tick(self.now);
            self.collect();
            self.settle();
        }
    }

    pub fn append(
        &mut self,
        key: Key,
        entries: Vec<Entry>,
        confirmed_ends: Vec<(LedgerId, Extent)>,
    ) -> Result<(), Refusal> {
        self.send_append(key, entries, confirmed_ends, 0);
        match self.answer() {
            Some(Reply::Appended(appended)) => {
                appended.refused.first().map_or(Ok(()), |&(_, refusal)| Err(refusal))
            }
            other => panic!("{other:?}"),
        }
    }

    /// Appends entries one by one.
    pub fn fill(&mut self, key: Key, ledger: u32, ids: Range<EntryId>) {
        ids.for_each(|id| self.append(key, vec![entry(key, ledger, id)], vec![]).unwrap());
    }

    /// Writes to another shard until all earlier entries have left the buffers and the journal.
    pub fn churn(&mut self) {
        self.fill(key(999, 1), 1, 0..400);
    }

    /// Asks for as much of the answer as one part can hold.
    pub fn send_fence(&mut self, key: Key) {
        self.send(Request::FenceInParts(vec![TailRead {
            fence: fence(key),
            from: Some(FIRST_ENTRY),
            bytes_max: u64::MAX,
        }]));
    }

    /// The whole answer, which must be the same in parts of any size.
    pub fn fence(&mut self, key: Key) -> Fenced {
        let in_small_parts = self.fence_in_parts(key, 2_000);
        assert_eq!(self.fence_in_parts(key, u64::MAX), in_small_parts);
        in_small_parts
    }

    fn fence_in_parts(&mut self, key: Key, bytes_max: u64) -> Fenced {
        let (mut from, mut whole) = (Some(FIRST_ENTRY), None::<Fenced>);
        while from.is_some() {
            self.send(Request::FenceInParts(vec![TailRead { fence: fence(key), from, bytes_max }]));
            let Some(Reply::FencedPart(TailPart { fenced, next, .. })) = self.answer() else {
                panic!("no part")
            };
            assert!(
                fenced.entries.split_last().is_none_or(|(_, rest)| ledger::payload_bytes(rest) < bytes_max)
            );
            assert!(next.is_none() || next > from);
            from = next;
            let whole = whole.get_or_insert(Fenced { entries: vec![], confirmed_ends: vec![], ..fenced });
            whole.entries.extend(fenced.entries);
            whole.confirmed_ends.extend(fenced.confirmed_ends);
            whole.confirmed_ends.dedup();
            whole.damaged |= fenced.damaged;
        }
        whole.unwrap()
    }

    pub fn copy(&mut self, key: Key, entries: Vec<Entry>) -> bool {
        self.send(Request::CopyPart(0, Copy { fence: fence(key), entries }));
        matches!(self.answer(), Some(Reply::CopiedPart(0, _)))
    }

    pub fn read_once(&mut self, key: Key, ledger: u32, ids: Range<EntryId>, bytes_max: u32) -> Vec<Payload> {
        let span = Span { generation: key.generation, ledger: LedgerId(ledger), entries: ids, bytes_max };
        self.send(Request::Read(vec![Read { id: ReadId(1), shard: key.shard, tenure: key.tenure, span }]));
        match self.answer() {
            Some(Reply::Read(mut results)) => results.remove(0).payloads,
            other => panic!("{other:?}"),
        }
    }

    /// Those of `ids` that cannot be read. Panics if a read returns anything but the entry asked for.
    pub fn unreadable(&mut self, key: Key, ledger: u32, mut ids: Range<EntryId>) -> Vec<EntryId> {
        let mut unreadable = Vec::new();
        while !ids.is_empty() {
            let payloads = self.read_once(key, ledger, ids.clone(), u32::MAX);
            if payloads.is_empty() {
                unreadable.extend(ids.next());
            }
            for payload in payloads {
                assert_eq!(payload, entry(key, ledger, ids.next().unwrap()).payload);
            }
        }
        unreadable
    }

    pub fn start_task(&mut self, task: Maintenance) {
        self.node.maintain(MaintenanceId(0), task);
        self.collect();
    }

    pub fn task_result(&mut self) -> Option<MaintenanceResult> {
        self.results.pop()
    }

    pub fn task(&mut self, task: Maintenance) -> MaintenanceResult {
        self.start_task(task);
        self.settle();
        self.task_result().unwrap()
    }

    /// What a survey or a scrub finds of a ledger, as the starts and ends of its ranges.
    pub fn held(&mut self, task: Maintenance, ledger: u32) -> Vec<(EntryId, EntryId)> {
        let MaintenanceResult::Inventory(holdings) = self.task(task) else { panic!("not a survey") };
        holdings
            .ledgers
            .get(&LedgerId(ledger))
            .into_iter()
            .flatten()
            .map(|ids| (ids.start, ids.end))
            .collect()
    }

    pub fn answer(&mut self) -> Option<Reply> {
        self.settle();
        let index = self.replies.iter().rposition(|reply| !matches!(reply, Reply::Status(_)))?;
        Some(self.replies.remove(index))
    }

    pub fn collect(&mut self) {
        while let Some(output) = self.node.poll() {
            match output {
                Output::Reply(_, reply) => self.replies.push(reply),
                Output::Job(job) => self.jobs.push(job),
                Output::Maintenance(_, result) => self.results.push(result),
            }
        }
    }
}
