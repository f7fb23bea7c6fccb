//! Which of a pack's entries share a block, and in what order the blocks lie.
//!
//! A topic is read along its ledger, and a feed across all ledgers in the order of time. So where there is a feed, a pack
//! is a table. Each *column* has a few neighbouring ledgers and is small enough for one request. Its blocks follow one
//! another in time. A topic's reader then fetches one column, and a feed needs only one block of each column at a time.
//!
//! The head says where each entry is, so no reader relies on any of this. See `journal/packs-by-time.md`.

use ledger::Entry;
use ledger::archive::Order;

/// A block of a column is this many times smaller than others.
const TILE_DIVISOR: usize = 4;
/// A feed holds a generation's size divided by this in memory, and a topic's reader fetches so many blocks.
const COLUMN_TILES: usize = 32;
/// What an entry takes in its block beside its bytes, about.
const ENTRY_OVERHEAD_BYTES: usize = 12;

/// Sorts the entries, and returns those of each block. Within one they are in the order of their ledgers and IDs.
pub(crate) fn arrange<'a, 'b>(
    entries: &'b mut [&'a Entry],
    order: Order,
    block_bytes: usize,
) -> Vec<&'b [&'a Entry]> {
    entries.sort_by_key(|entry| (entry.ledger, entry.id));
    if order == Order::Ledgers {
        return cut(entries, block_bytes).map(|block| &*block).collect();
    }
    let (tile_bytes, mut blocks) = (block_bytes.div_ceil(TILE_DIVISOR), Vec::new());
    let mut rest = entries;
    while !rest.is_empty() {
        let (column, later) = rest.split_at_mut(column_length(rest, COLUMN_TILES * tile_bytes));
        rest = later;
        if column[0].ledger == column[column.len() - 1].ledger {
            blocks.extend(cut(column, block_bytes).map(|block| &*block));
            continue;
        }
        probe::reached("archive: a column is laid out by time");
        column.sort_by_key(|entry| entry.payload.time);
        for tile in cut(column, tile_bytes) {
            tile.sort_by_key(|entry| (entry.ledger, entry.id));
            blocks.push(tile);
        }
    }
    blocks
}

/// How many of the first entries make a column: whole ledgers, as many as fit, and at least one.
fn column_length(entries: &[&Entry], column_bytes: usize) -> usize {
    let (mut length, mut bytes) = (0, 0);
    for ledger in entries.chunk_by(|one, next| one.ledger == next.ledger) {
        bytes += ledger.iter().map(|entry| size(entry)).sum::<usize>();
        if bytes > column_bytes && length > 0 {
            break;
        }
        length += ledger.len();
    }
    length
}

/// Each part ends with the entry that takes it to `part_bytes`.
fn cut<'a, 'b>(
    mut rest: &'b mut [&'a Entry],
    part_bytes: usize,
) -> impl Iterator<Item = &'b mut [&'a Entry]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let last = rest.iter().position(|entry| {
            bytes += size(entry);
            bytes >= part_bytes
        });
        let length = last.map_or(rest.len(), |last| last + 1);
        rest.split_off_mut(..length).filter(|part| !part.is_empty())
    })
}

fn size(entry: &Entry) -> usize {
    ENTRY_OVERHEAD_BYTES + entry.payload.bytes.len()
}
