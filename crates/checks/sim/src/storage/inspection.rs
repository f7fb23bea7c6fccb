//! What a disk would hold if its power failed now: a node is started on a copy, and asked to read.

use ledger::protocol::{Class, Gather, Hello, Read, ReadId, Reply, Request, Span, VERSION};
use ledger::{ClusterId, DiskId, EntryId, Incarnation, Key, LedgerId, NodeName, Payload, Time};
use storage_engine::{ConnectionId, Node, Output, Settings, Setup};

use crate::disk::{Disk, Platter};

const INSPECTOR: ConnectionId = ConnectionId(0);

pub struct Inspection {
    disk: Disk,
    node: Node,
}

impl Inspection {
    pub fn new(cluster: ClusterId, name: NodeName, copy: Platter) -> Self {
        let disk = Disk::default();
        *disk.platter() = copy;
        let hello = Hello { version: VERSION, cluster, node: name.clone(), class: Class::Backlog };
        let setup = Setup {
            cluster,
            name,
            incarnation: Incarnation(0),
            fresh_disk: DiskId(0),
            settings: Settings::tiny(),
        };
        let mut node = Node::open(&disk, setup, Time(0)).expect("a node starts on any disk with room");
        node.handle(Time(0), INSPECTOR, Request::Hello(hello));
        Self { disk, node }
    }

    pub fn disk_id(&self) -> DiskId {
        self.node.seat().disk
    }

    /// This entry, and perhaps some that follow it.
    pub fn read(&mut self, key: Key, ledger: LedgerId, entry: EntryId) -> Vec<Payload> {
        let span =
            Span { generation: key.generation, ledger, entries: entry..EntryId::MAX, bytes_max: u32::MAX };
        self.ask(Request::Read(vec![Read { id: ReadId(0), shard: key.shard, tenure: key.tenure, span }]))
    }

    pub fn gather(&mut self, gather: Gather) -> Vec<Payload> {
        self.ask(Request::Gather(vec![gather]))
    }

    fn ask(&mut self, request: Request) -> Vec<Payload> {
        self.node.handle(Time(0), INSPECTOR, request);
        loop {
            match self.node.poll().expect("a read is answered") {
                Output::Reply(_, Reply::Read(mut results)) => return results.remove(0).payloads,
                Output::Job(job) => {
                    self.node.complete(Time(0), job.run(&self.disk).expect("this disk does not fail"))
                }
                _ => {}
            }
        }
    }
}
