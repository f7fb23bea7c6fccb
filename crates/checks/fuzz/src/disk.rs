//! Starting a storage node on files that are damaged, or forged with good checksums.
//!
//! After mere damage, whatever the node returns must be what was written. After forgery it must
//! either stay up, or stop and name a file that it cannot read.

use ledger::protocol::{FIRST_ENTRY, Fence, Reply, Request, TailRead};
use ledger::{AppendTime, Entry, Epoch, Extent, GenerationId, LedgerId, Level, Payload, ShardId, Tenure};
use rig::Choices;
use rig::storage::Storage;
use storage_engine::{Fatal, Key, Maintenance, MaintenanceId, OpenError};

use crate::node::stir;

const KEYS: [Key; 2] = [
    Key { shard: ShardId(0), generation: GenerationId(1), tenure: Tenure(1) },
    Key { shard: ShardId(1), generation: GenerationId(2), tenure: Tenure(2) },
];
const LEDGERS: [LedgerId; 2] = [LedgerId(0), LedgerId(1)];

pub fn replay(choices: &mut Choices) {
    let mut storage = Storage::welcoming();
    // The entries are long enough to count as large, so at level 2 the node keeps segments.
    storage
        .node
        .maintain(MaintenanceId(0), Maintenance::RaiseLevel(choices.pick(&[Level::ONE, Level::NEWEST])));
    let rounds = choices.below(24) as u64;
    for round in 0..rounds {
        for key in KEYS {
            let run = |ledger| [0, 1].map(|step| entry(key, ledger, 2 * round + step));
            let confirmed_end = (choices.pick(&LEDGERS), Extent { entries: round, bytes: round });
            storage.append(key, LEDGERS.into_iter().flat_map(run).collect(), vec![confirmed_end]);
        }
    }

    let may_forge = choices.one_in(2);
    let mut forges = false;
    for _ in 0..=choices.below(4) {
        let mut files = storage.disk.files();
        let names: Vec<_> = files.keys().cloned().collect();
        let (name, other) = (&names[choices.below(names.len())], &names[choices.below(names.len())]);
        let other = files[other].clone();
        let file = files.get_mut(name).expect("it was just listed");
        match choices.below(if may_forge { 24 } else { 8 }) {
            0 => file.truncate(choices.below(file.len())),
            1 => *file = other,
            2 => file.extend(other),
            3 => choices.mangle(file),
            4..8 => _ = overwrite(file, choices),
            _ => {
                let before = file.clone();
                forge(file, choices);
                forges |= *file != before;
            }
        }
    }

    let Some(mut storage) = restart(storage, forges) else { return };
    for key in KEYS {
        let mut returned = fence(&mut storage, key);
        for (ledger, first) in
            LEDGERS.into_iter().flat_map(|ledger| (0..rounds).map(move |n| (ledger, 2 * n)))
        {
            let payloads = storage.read(key, ledger, first);
            returned.extend((first..).zip(payloads).map(|(id, payload)| Entry { ledger, id, payload }));
        }
        assert!(forges || returned.iter().all(|found| *found == entry(key, found.ledger, found.id)));
        for task in [
            Maintenance::Survey(key),
            Maintenance::Scrub(key),
            Maintenance::Reclaim(key, choices.list(1, |_| LEDGERS[0])),
        ] {
            storage.node.maintain(MaintenanceId(0), task);
            storage.settle();
        }
    }
    (0..choices.below(32)).for_each(|_| stir(&mut storage, choices));
    restart(storage, forges);
}

/// `None` if the node refuses a forged file.
fn restart(storage: Storage, is_forged: bool) -> Option<Storage> {
    match storage.restart() {
        Err(OpenError::Fatal(Fatal::Unreadable { .. })) if is_forged => None,
        started => Some(Storage { is_forged, ..started.expect("no damage keeps a node from starting") }),
    }
}

fn entry(key: Key, ledger: LedgerId, id: u64) -> Entry {
    let payload = Payload::new(format!("{key:?} {ledger} {id}"));
    Entry { ledger, id, payload: Payload { time: AppendTime(id % 8), ..payload } }
}

fn fence(storage: &mut Storage, key: Key) -> Vec<Entry> {
    let fence = Fence { shard: key.shard, epoch: Epoch(2), generation: key.generation, tenure: key.tenure };
    let replies = storage.ask(Request::FenceInParts(vec![TailRead {
        fence,
        from: Some(FIRST_ENTRY),
        bytes_max: u64::MAX,
    }]));
    let fenced = replies
        .into_iter()
        .find_map(|reply| if let Reply::FencedPart(part) = reply { Some(part.fenced) } else { None });
    assert!(fenced.is_some() || storage.has_stopped, "every fence is answered");
    fenced.map_or(Vec::new(), |fenced| fenced.entries)
}

/// Mangles a stretch without moving what follows, and returns how that changes any CRC32C that ends
/// with it: the checksum is linear, so its prefix need not be known.
fn overwrite(stretch: &mut [u8], choices: &mut Choices) -> u32 {
    let mut bytes = stretch.to_vec();
    choices.mangle(&mut bytes);
    bytes.resize(stretch.len(), 0);
    stretch.swap_with_slice(&mut bytes);
    crc32c::crc32c(stretch) ^ crc32c::crc32c(&bytes)
}

/// Mangles one journal batch, or one record of a chunk or an index, and makes its checksum good again.
fn forge(file: &mut [u8], choices: &mut Choices) {
    let word = |at: usize| Some(u32::from_le_bytes(*file.get(at..)?.first_chunk()?));
    let checked = |at: usize| {
        let (crc_at, covered) = match file[at..].first_chunk()? {
            [b'L', b'L', b'J', _] => (at + 4, at + 28..at + 28 + word(at + 24)? as usize),
            [b'L', b'L', b'C', _] => (at + 8, at + 12..at + 12 + word(at + 4)? as usize),
            _ => return None,
        };
        (covered.end <= file.len()).then_some((crc_at, word(crc_at)?, covered))
    };
    let found: Vec<_> = (0..file.len()).filter_map(checked).collect();
    if let Some((crc_at, crc, covered)) = found.get(choices.below(found.len())).cloned() {
        let crc = crc ^ overwrite(&mut file[covered], choices);
        file[crc_at..crc_at + 4].copy_from_slice(&crc.to_le_bytes());
    }
}
