//! The model's records as the code that ships sees them, and what that decides.

use std::time::Duration;

use ledger::meta::Swap;
use ledger::reconcile::{Roster, settle};
use ledger::{
    ClosedGeneration, DiskId, Extent, GenerationId, Incarnation, LedgerId, OpenGeneration, Owner,
    Replication, Revision, Seat, SeatSet, ShardId, ShardRecord, StorageRecord, StorageState, WallTime,
    volume,
};

use super::state::{Merge, NODES, SOURCES, State, members};

fn seat(node: usize) -> Seat {
    Seat { node: ["a", "b", "c"][node].into(), disk: DiskId(node as u64), incarnation: Incarnation(0) }
}

fn source(generation: usize) -> ClosedGeneration {
    let seats = (0..NODES).map(|node| Some(seat(node))).collect();
    let open = OpenGeneration { id: GenerationId(generation as u64), seats, ..OpenGeneration::default() };
    open.close([(LedgerId(1), Extent { entries: 1, bytes: 1 })].into(), Vec::new(), WallTime(0))
        .expect("it has an entry")
}

fn draft(generation: usize, vouched: u8) -> ClosedGeneration {
    let sources: Vec<_> = (0..SOURCES).map(source).collect();
    let draft = volume::draft(&sources, 0..SOURCES, (0..NODES).map(|node| seat(node).holder()).collect());
    ClosedGeneration { id: GenerationId(generation as u64), vouched: members(vouched).collect(), ..draft }
}

fn completed(generation: usize) -> ClosedGeneration {
    draft(generation, (1 << NODES) - 1).completed().expect("all have vouched")
}

fn record(state: &State, generation: usize) -> ClosedGeneration {
    match generation {
        0..SOURCES => source(generation),
        _ if state.in_force >> generation & 1 == 1 => completed(generation),
        _ => draft(generation, state.attempts[generation].vouched),
    }
}

/// The generations that an owner reads from.
pub fn history(state: &State) -> u8 {
    let records = members(state.recorded).map(|generation| record(state, generation)).collect();
    volume::sort_out(records).0.iter().map(|record| 1 << record.id.0).sum()
}

/// Whether the node would write its vouch into this record.
pub fn vouches(state: &State, generation: usize, node: usize) -> bool {
    let complete: SeatSet = (state.disks[node] >> generation & 1 == 1).then_some(node).into_iter().collect();
    let (record, roster) = (record(state, generation), Roster::new(Duration::ZERO));
    settle(&record, Revision(1), &seat(node).holder(), complete, &roster, Replication::default()).is_some()
}

/// Whether an owner that reads the draft now goes on to put it in force.
pub fn is_copied(state: &State, generation: usize) -> bool {
    record(state, generation).completed().is_some()
}

/// Whether the store takes the swap that does so.
pub fn may_complete(state: &State, generation: usize) -> bool {
    let run = |node: usize, has_restarted: u8| StorageRecord {
        address: Default::default(),
        http_port: 0,
        disk: seat(node).disk,
        incarnation: Incarnation(has_restarted.into()),
        rack: None,
        state: StorageState::Active,
        pledge: Default::default(),
        standing: Default::default(),
    };
    let swap = Swap {
        shard: ShardId(0),
        expected: Revision(1),
        replaces: None,
        record: ShardRecord::unused(Owner { name: "broker".into(), incarnation: Incarnation(0) }),
        closed: None,
        volume: Some(completed(generation).into()),
        nodes: (0..NODES).map(|node| (seat(node).node, run(node, 0))).collect(),
        roll_call: Default::default(),
        level: ledger::Level::NEWEST,
    };
    let found: Vec<_> =
        (0..NODES).map(|node| run(node, state.attempts[generation].restarted >> node & 1)).collect();
    swap.can_count_on(&found)
}

/// Whether the owner holds back this generation's trim.
pub fn must_keep(state: &State, generation: usize, has_leftovers: bool) -> bool {
    let draft = match state.merge {
        Merge::None => None,
        Merge::Copying(number) | Merge::Completing(number) => Some(draft(number, 0)),
    };
    volume::must_keep(&record(state, generation), draft.as_ref(), has_leftovers)
}
