//! A whole lane recovers a shard while its view of the metadata store lags behind the storage nodes.

use std::cell::Cell;
use std::collections::BTreeMap;

use lane::{ClientId, LaneConfig, LinkId, Peers, Tuning};
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use ledger::protocol::{FIRST_ENTRY, Fence, Fenced, Reply, Request, Status, TailPart, Welcome};
use ledger::roll_call::RollCall;
use ledger::{
    BrokerRecord, ClusterId, ClusterSettings, DiskId, Epoch, GenerationId, Incarnation, Now, OpenGeneration,
    Owner, Replication, Revision, Seat, ShardId, ShardRecord, Standing, StorageRecord, StorageState, SwapId,
    Tenure, Versioned,
};
use message::Body;
use pulsar::{Clients, Input, Pulsar};
use pulsar_wire::Command;
use records::Change;
use records::catalogue::Question;

const NODES: [&str; 3] = ["a", "b", "c"];
/// The run of each process that the records name.
const RECORDED: Incarnation = Incarnation(1);

#[derive(Default)]
struct Port {
    /// The first link to each address, which is that for writes.
    links: BTreeMap<String, LinkId>,
    fence: Option<Fence>,
    swaps: Vec<MetaId>,
    read_of_closed: Option<MetaId>,
}

impl Clients for Port {
    fn send(&mut self, _: ClientId, _: &Command, _: Option<&Body>) {}

    fn is_congested(&mut self, _: ClientId) -> bool {
        false
    }

    fn close(&mut self, _: ClientId) {}
}

impl Peers for Port {
    fn connect(&mut self, link: LinkId, address: &str) {
        self.links.entry(address.into()).or_insert(link);
    }

    fn request(&mut self, _: LinkId, request: Request) {
        if let Request::FenceInParts(reads) = request {
            self.fence = reads.first().map(|read| read.fence);
        }
    }

    fn disconnect(&mut self, _: LinkId) {}

    fn meta(&mut self, id: MetaId, request: MetaRequest) {
        match request {
            MetaRequest::Swap(_) => self.swaps.push(id),
            MetaRequest::ReadClosed(_) => self.read_of_closed = Some(id),
            _ => {}
        }
    }

    fn catalogue(&mut self, _: MetaId, _: Question) {}
}

fn seat(node: &str, incarnation: Incarnation) -> Seat {
    Seat { node: node.into(), disk: DiskId(node.as_bytes()[0].into()), incarnation }
}

/// The only shard is open on three nodes, and was owned by this broker's last run.
fn records() -> Vec<Change> {
    let storage = NODES.map(|node| {
        let (disk, state) = (seat(node, RECORDED).disk, StorageState::Active);
        let record = StorageRecord {
            address: node.into(),
            http_port: 0,
            disk,
            incarnation: RECORDED,
            rack: None,
            state,
            pledge: Default::default(),
            standing: Standing { is_member: true, ..Default::default() },
        };
        Change::Storage(node.into(), Some(record))
    });
    let broker = BrokerRecord {
        incarnation: RECORDED,
        host: "me".into(),
        port: 1,
        lanes: 1,
        http_port: 0,
        leaving: false,
        build: "".into(),
        rack: None,
    };
    let seats = NODES.map(|node| Some(seat(node, RECORDED))).into();
    let value = ShardRecord {
        epoch: Epoch(1),
        owner: Owner { name: "me".into(), incarnation: Incarnation(0) },
        open: Some(OpenGeneration { id: GenerationId(1), tenure: Tenure(1), seats, ..Default::default() }),
        written_by: SwapId::default(),
        fork: None,
        given_up_below: GenerationId::default(),
        predecessor: None,
    };
    let shard = Change::Shard(ShardId(0), Versioned { value, revision: Revision(1) });
    let roll_call = Change::RollCall(RollCall { is_over: true, ..Default::default() });
    [&storage[..], &[Change::Broker("me".into(), Some(broker)), shard, roll_call, Change::Following(true)]]
        .concat()
}

/// Two seats of three answer the fence, and have nothing. Returns whether the lane then closes the generation.
fn is_closed_when_the_first_node_runs_as(incarnation: Incarnation) -> bool {
    let settings =
        ClusterSettings { id: ClusterId(1), shards: 1, replication: Replication::new(3, 3, 2).unwrap() };
    let me = Owner { name: "me".into(), incarnation: RECORDED };
    let config = LaneConfig { me, lane: 0, settings, tuning: Tuning::default(), seed: 0, secret: [0; 32] };
    let (mut server, port) = (Pulsar::alone(config, None, Now::default()), &mut Port::default());
    let now = Cell::new(Now::default());
    let mut feed = |port: &mut Port, input| {
        server.handle(now.get(), input, port);
        server.flush(now.get(), port);
    };
    let from = |port: &Port, node: &str, reply| Input::Cluster(lane::Input::Storage(port.links[node], reply));

    for change in records() {
        feed(port, Input::Cluster(lane::Input::Change(change)));
    }
    for (node, incarnation) in NODES.into_iter().zip([incarnation, RECORDED, RECORDED]) {
        let welcome = Welcome { seat: seat(node, incarnation), status: Status::default() };
        feed(port, from(port, node, Reply::Welcome(welcome)));
    }
    now.set(Now { time: now.get().time + Tuning::default().timeouts.heartbeat(), ..now.get() });
    feed(port, Input::ClientOpened(ClientId(1)));
    let claim = port.swaps.pop().expect("the shard is claimed");
    feed(port, Input::Cluster(lane::Input::Meta(claim, MetaReply::Swapped(Revision(2)))));
    let read = port.read_of_closed.expect("earlier generations are read");
    feed(port, Input::Cluster(lane::Input::Meta(read, MetaReply::Closed(Vec::new()))));

    let fence = port.fence.expect("the seats are fenced");
    for node in &NODES[..2] {
        let fenced =
            Fenced { fence, confirmed_ends: vec![], entries: vec![], damaged: false, watermark: fence.key() };
        feed(port, from(port, node, Reply::FencedPart(TailPart { fenced, from: FIRST_ENTRY, next: None })));
    }
    !port.swaps.is_empty()
}

/// It may be back with an old disk, and the third seat may have the other copy of a confirmed entry.
#[test]
fn a_restarted_node_is_not_believed_although_its_record_still_names_its_last_run() {
    assert!(is_closed_when_the_first_node_runs_as(RECORDED));
    assert!(!is_closed_when_the_first_node_runs_as(Incarnation(2)));
}
