//! A storage node under hostile requests. It must go on serving a shard that they do not name.

use ledger::protocol::{Append, Copy, Fence, Frame, Hold, Read, ReadId, Request, Span, TailRead};
use ledger::{Entry, Epoch, Extent, GenerationId, Incarnation, LedgerId, Payload, ShardId, Tenure};
use rig::Choices;
use rig::storage::{CALLER, Storage, hello};
use storage_engine::{Key, Maintenance, MaintenanceId};

use crate::decoders::mangled;

const BYSTANDER: ShardId = ShardId(0x5eed_5eed);
/// The disk is in memory, and so counts towards the cap.
const DISK_BYTES_MAX: usize = 512 << 10;

/// A request, a task or the passing of time.
pub fn stir(storage: &mut Storage, choices: &mut Choices) {
    match choices.below(16) {
        0 => {
            storage.now.0 += choices.below(2000) as u64 * 1000;
            storage.node.tick(storage.now);
        }
        1 | 2 => storage.node.maintain(MaintenanceId(0), task(choices)),
        3 => {
            storage.node.disconnected(storage.now, CALLER);
            storage.node.handle(storage.now, CALLER, hello());
        }
        _ => {
            let request = request(choices, storage.incarnation());
            let request = choices.maybe(8, |choices| mangled(&request, choices)).flatten().unwrap_or(request);
            storage.node.handle(storage.now, CALLER, request);
        }
    }
    if !choices.one_in(4) {
        storage.settle();
    }
}

pub fn storage_requests(choices: &mut Choices) {
    let mut storage = Storage::welcoming();
    let (key, ledger) =
        (Key { shard: BYSTANDER, generation: GenerationId(1), tenure: Tenure(1) }, LedgerId(1));
    let entry = |id| Entry { ledger, id, payload: Payload::new(format!("bystander {id}")) };
    storage.append(key, vec![entry(0)], Vec::new());
    while choices.are_left() && storage.disk.files().values().map(Vec::len).sum::<usize>() < DISK_BYTES_MAX {
        stir(&mut storage, choices);
        if choices.one_in(64) {
            storage = storage.restart().expect("a node starts on what it wrote");
        }
    }
    storage.append(key, vec![entry(1)], Vec::new());
    let mut storage = storage.restart().expect("a node starts on what it wrote");
    for id in [0, 1] {
        assert_eq!(storage.read(key, ledger, id).first(), Some(&entry(id).payload));
    }
}

pub fn request(choices: &mut Choices, incarnation: Incarnation) -> Request {
    match choices.below(17) {
        0..8 => Request::Append {
            incarnation,
            frame: Frame { appends: choices.list(2, append).into_iter().collect(), ..Frame::default() },
        },
        8 => Request::FenceInParts(choices.list(2, tail_read)),
        9..11 => Request::CopyPart(
            choices.below(3) as u64,
            Copy { fence: fence(choices), entries: entries(choices) },
        ),
        11..14 => Request::Read(choices.list(3, read)),
        14 => Request::Watch(choices.list(3, |choices| key(choices).shard)),
        15 => Request::Hold(choices.list(3, hold)),
        _ => Request::Ping,
    }
}

fn tail_read(choices: &mut Choices) -> TailRead {
    let from = entries(choices).first().map(|entry| (entry.ledger, entry.id));
    TailRead { fence: fence(choices), from, bytes_max: [0, 100, u64::MAX][choices.below(3)] }
}

fn task(choices: &mut Choices) -> Maintenance {
    let key = key(choices);
    match choices.below(6) {
        0 => Maintenance::List,
        1 => Maintenance::Survey(key),
        2 => Maintenance::Scrub(key),
        3 => Maintenance::Refill(key, entries(choices)),
        4 => Maintenance::Reclaim(key, choices.list(2, ledger)),
        _ => Maintenance::Drop { key, successor: key },
    }
}

fn key(choices: &mut Choices) -> Key {
    Key {
        tenure: Tenure(choices.number(2)),
        shard: ShardId(choices.number(2) as u32),
        generation: GenerationId(choices.number(2).wrapping_add(1)),
    }
}

fn ledger(choices: &mut Choices) -> LedgerId {
    LedgerId(choices.number(2) as u32)
}

fn fence(choices: &mut Choices) -> Fence {
    let Key { shard, generation, tenure } = key(choices);
    Fence { shard, epoch: Epoch(choices.number(3)), generation, tenure }
}

fn hold(choices: &mut Choices) -> Hold {
    let fence = fence(choices);
    Hold { key: fence.key(), epoch: fence.epoch, is_held: choices.below(4) > 0 }
}

fn append(choices: &mut Choices) -> Append {
    let Key { shard, generation, tenure } = key(choices);
    let confirmed_end = |choices: &mut Choices| {
        (ledger(choices), Extent { entries: choices.number(20), bytes: choices.number(99) })
    };
    let confirmed_ends = choices.list(1, confirmed_end);
    Append { shard, generation, tenure, entries: entries(choices), confirmed_ends }
}

/// A run of ids, which may overlap others, repeat with other payloads, and wrap around.
fn entries(choices: &mut Choices) -> Vec<Entry> {
    let (ledger, mut next) = (ledger(choices), choices.number(20));
    choices.list(5, |choices| {
        let id = next;
        next = next.wrapping_add_signed(choices.pick(&[1, 1, 1, 1, 0, 2, -1]));
        let length = if choices.one_in(128) { 6000 } else { choices.below(200) };
        let mut payload = Payload::new(vec![id as u8; length]);
        payload.crc ^= u32::from(choices.one_in(64));
        Entry { ledger, id, payload }
    })
}

fn read(choices: &mut Choices) -> Read {
    let Key { shard, generation, tenure } = key(choices);
    let entries = choices.number(20)..choices.number(40);
    let span = Span { generation, ledger: ledger(choices), entries, bytes_max: choices.number(1000) as u32 };
    Read { id: ReadId(0), shard, tenure, span }
}
