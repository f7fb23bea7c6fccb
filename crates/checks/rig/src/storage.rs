//! A storage node on a disk in memory.

use ledger::protocol::{Append, Class, Frame, Hello, Read, ReadId, Reply, Request, Span, VERSION};
use ledger::{ClusterId, DiskId, Entry, Extent, Incarnation, LedgerId, Payload, Time};
use storage_engine::{ConnectionId, Fatal, Key, MemoryDisk, Node, OpenError, Output, Settings, Setup};

pub const CLUSTER: ClusterId = ClusterId(1);
pub const NAME: &str = "storage";
pub const CALLER: ConnectionId = ConnectionId(0);
/// More outputs than this after one request mean that the node is spinning.
const OUTPUTS_MAX: usize = 100_000;

/// A node whose jobs run as soon as it hands them out.
pub struct Storage {
    pub disk: MemoryDisk,
    pub node: Node,
    pub now: Time,
    /// Its files have forged checksums, so it may rightly stop at one that it cannot decode.
    pub is_forged: bool,
    pub has_stopped: bool,
}

impl Storage {
    pub fn open(disk: MemoryDisk, incarnation: Incarnation) -> Result<Self, OpenError> {
        let settings = Settings::tiny();
        let setup =
            Setup { cluster: CLUSTER, name: NAME.into(), incarnation, fresh_disk: DiskId(1), settings };
        let now = Time::default();
        let mut storage =
            Self { node: Node::open(&disk, setup, now)?, disk, now, is_forged: false, has_stopped: false };
        storage.ask(hello());
        Ok(storage)
    }

    pub fn welcoming() -> Self {
        Self::open(MemoryDisk::default(), Incarnation(1)).expect("an empty disk opens")
    }

    pub fn incarnation(&self) -> Incarnation {
        self.node.seat().incarnation
    }

    pub fn restart(self) -> Result<Self, OpenError> {
        let next = Incarnation(self.incarnation().0 + 1);
        Self::open(self.disk, next)
    }

    pub fn ask(&mut self, request: Request) -> Vec<Reply> {
        self.node.handle(self.now, CALLER, request);
        self.settle().into_iter().map(|(_, reply)| reply).collect()
    }

    pub fn settle(&mut self) -> Vec<(ConnectionId, Reply)> {
        let mut replies = Vec::new();
        for _ in 0..OUTPUTS_MAX {
            match self.node.poll() {
                None => return replies,
                Some(Output::Reply(to, reply)) => replies.push((to, reply)),
                Some(Output::Maintenance(..)) => {}
                Some(Output::Job(_)) if self.has_stopped => {}
                Some(Output::Job(job)) => match job.run(&self.disk) {
                    Err(Fatal::Unreadable { .. }) if self.is_forged => self.has_stopped = true,
                    done => self.node.complete(self.now, done.expect("the disk never fails")),
                },
            }
        }
        panic!("the storage node never comes to rest");
    }

    pub fn append(
        &mut self,
        key: Key,
        entries: Vec<Entry>,
        confirmed_ends: Vec<(LedgerId, Extent)>,
    ) -> Vec<Reply> {
        let Key { shard, generation, tenure } = key;
        let append = Append { shard, generation, tenure, entries, confirmed_ends };
        self.ask(Request::Append {
            incarnation: self.incarnation(),
            frame: Frame { appends: append.into(), ..Frame::default() },
        })
    }

    pub fn read(&mut self, key: Key, ledger: LedgerId, first: u64) -> Vec<Payload> {
        self.settle();
        let span = Span { generation: key.generation, ledger, entries: first..u64::MAX, bytes_max: u32::MAX };
        let replies =
            self.ask(Request::Read(vec![Read { id: ReadId(0), shard: key.shard, tenure: key.tenure, span }]));
        let results = replies
            .into_iter()
            .find_map(|reply| if let Reply::Read(results) = reply { Some(results) } else { None });
        assert!(results.is_some() || self.has_stopped, "every read is answered");
        results.map_or(Vec::new(), |mut results| results.remove(0).payloads)
    }
}

pub fn hello() -> Request {
    Request::Hello(Hello { version: VERSION, cluster: CLUSTER, node: NAME.into(), class: Class::Write })
}
