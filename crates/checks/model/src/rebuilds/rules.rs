//! The model's disks as a survey finds them, and what the code that ships rebuilds from that.

use ledger::contents::{self, Contents, Trims};
use ledger::rebuild::{Holding, ShardSurvey};
use ledger::{
    ClosedGeneration, DiskId, Extent, GenerationId, Holder, Incarnation, LedgerId, OpenGeneration, Owner,
    Replication, RollCallId, Seat, ShardId, ShardRecord, Tenure, WallTime,
};

use super::state::{CONTENTS, GENERATIONS, MESSAGE, NODES, NOTE, Record, Records, State, members, seats_of};

const SHARD: ShardId = ShardId(0);
/// Each of the model's entries, with its ledger and its ID.
const PLACES: [(u8, LedgerId, u64); 3] =
    [(CONTENTS, LedgerId::CONTENTS, 0), (NOTE, LedgerId::CONTENTS, 1), (MESSAGE, LedgerId(1), 0)];

/// A shard of which no contents were found has no seats.
#[derive(Default)]
pub struct Rebuilt {
    pub open: usize,
    pub seats: u8,
    pub closed: Records,
    pub has_doubts: bool,
}

pub fn rebuild(state: &State, surveyed: u8) -> Rebuilt {
    let (replication, mut survey) = (Replication::default(), ShardSurvey::default());
    for generation in 0..GENERATIONS {
        for node in members(state.holders(generation, u8::MAX) & surveyed) {
            survey.holders.entry(opened(generation, 0).key(SHARD)).or_default().push(seat(node).holder());
        }
    }
    while let Some(key) = survey.wanted(SHARD, replication).expect("the model wrote it").first().copied() {
        let ask =
            |holder: &Holder| (holder.clone(), holding(state, holder.disk.0 as usize, index(key.generation)));
        survey.holdings.insert(key, survey.holders[&key].iter().map(ask).collect());
    }
    let gone = &(0..NODES).filter(|node| surveyed >> node & 1 == 0).map(|node| seat(node).node).collect();
    let shard = survey.decide(SHARD, replication, GenerationId(99), gone, true).expect("the model wrote it");
    let mut rebuilt = Rebuilt { has_doubts: !shard.doubts.is_empty(), ..Rebuilt::default() };
    if let Some(open) = shard.record.open {
        rebuilt.open = index(open.id);
        rebuilt.seats = open.seats.iter().flatten().map(|seat| 1 << seat.disk.0).sum();
    }
    for closed in shard.closed {
        let has = |(_, ledger, id): &&(u8, LedgerId, u64)| {
            closed.ledgers.get(*ledger).is_some_and(|end| *id < end.entries)
        };
        rebuilt.closed[index(closed.id)] = Record {
            entries: PLACES.iter().filter(has).map(|(entry, ..)| entry).sum(),
            holders: closed.holders().fold(0, |all, holder| all | 1 << holder.disk.0),
        };
    }
    rebuilt
}

fn holding(state: &State, node: usize, generation: usize) -> Holding {
    let mut holding = Holding::default();
    for (entry, ledger, id) in
        PLACES.into_iter().filter(|(entry, ..)| state.disks[node][generation] & entry != 0)
    {
        holding.entries.entry(ledger).or_default().push(id..id + 1);
        if entry == CONTENTS {
            holding.contents.insert(id, contents::encode(&contents_of(state, generation)).bytes);
        } else if entry == NOTE {
            let mut trims = Trims::default();
            trims.add(ledger, opened(generation, 0).id);
            holding.contents.insert(id, contents::encode(&trims).bytes);
        }
    }
    holding
}

fn contents_of(state: &State, generation: usize) -> Contents {
    let unused = ShardRecord::unused(Owner { name: "broker".into(), incarnation: Incarnation(1) });
    Contents {
        roll_call: RollCallId((u8::MAX - state.rebuilds_at[generation]).into()),
        first_free_number: GenerationId(0),
        record: ShardRecord { open: Some(opened(generation, seats_of(generation))), ..unused },
        closed: state.listed[generation].into_iter().enumerate().filter_map(closed).collect(),
        trims: Trims::default(),
    }
}

fn closed((generation, record): (usize, Record)) -> Option<ClosedGeneration> {
    let places = PLACES.into_iter().filter(|(entry, ..)| record.entries & entry != 0);
    let ledgers = places.map(|(_, ledger, id)| (ledger, Extent { entries: id + 1, bytes: 1 })).collect();
    let mut open = opened(generation, record.holders);
    let extra_holders =
        open.seats.drain(open.seats.len().min(3)..).flatten().map(|seat| seat.holder()).collect();
    open.close(ledgers, extra_holders, WallTime(0))
}

fn opened(generation: usize, seats: u8) -> OpenGeneration {
    let number = generation as u64 + 1;
    let seats = members(seats).map(|node| Some(seat(node))).collect();
    OpenGeneration { id: GenerationId(number), tenure: Tenure(number), seats, ..OpenGeneration::default() }
}

fn index(generation: GenerationId) -> usize {
    generation.0 as usize - 1
}

fn seat(node: usize) -> Seat {
    Seat { node: ["a", "b", "c", "d"][node].into(), disk: DiskId(node as u64), incarnation: Incarnation(1) }
}
