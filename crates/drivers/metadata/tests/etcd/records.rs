//! Records to write.

use ledger::Tenure;
use ledger::meta::{MetaRequest, Swap};
use ledger::*;

pub fn shard_record(epoch: u64) -> ShardRecord {
    let owner = Owner { name: "broker".into(), incarnation: Incarnation(1) };
    let open = Some(OpenGeneration { id: GenerationId(11), tenure: Tenure(1), ..Default::default() });
    ShardRecord { epoch: Epoch(epoch), open, written_by: SwapId(epoch), ..ShardRecord::unused(owner) }
}

pub fn closed(generation: u64) -> ClosedGeneration {
    let seat = |node: &str| Some(Seat { node: node.into(), disk: DiskId(1), incarnation: Incarnation(1) });
    let open = OpenGeneration {
        format: Default::default(),
        id: GenerationId(generation),
        tenure: Tenure(1),
        seats: ["a", "b", "c"].map(seat).into(),
    };
    let ledgers = [1, 2].map(|ledger| (LedgerId(ledger), Extent { entries: 1, bytes: 1 }));
    open.close(ledgers.into(), Vec::new(), WallTime(0)).unwrap()
}

/// What a new store has, and what [`Members`](crate::cluster::Members) puts back after each cold start.
pub fn first_roll_call() -> roll_call::RollCall {
    roll_call::RollCall { id: RollCallId::NONE.next(0), is_over: true, ..Default::default() }
}

pub fn swap(shard: u32, expected: Revision, epoch: u64, closed: Option<ClosedGeneration>) -> MetaRequest {
    MetaRequest::Swap(Swap {
        volume: None,
        shard: ShardId(shard),
        expected,
        replaces: None,
        record: shard_record(epoch),
        closed,
        nodes: Vec::new(),
        roll_call: first_roll_call(),
        level: ledger::Level::NEWEST,
    })
}

pub fn storage_record(disk: u64) -> StorageRecord {
    StorageRecord {
        address: "host:1".into(),
        http_port: 2,
        disk: DiskId(disk),
        incarnation: Incarnation(1),
        rack: None,
        state: StorageState::Active,
        pledge: Default::default(),
        standing: Standing::default(),
    }
}

pub fn broker_record() -> BrokerRecord {
    BrokerRecord {
        incarnation: Incarnation(1),
        host: "host".into(),
        port: 1,
        lanes: 1,
        http_port: 2,
        leaving: false,
        build: "".into(),
        rack: None,
    }
}
