//! Reading a feed's backlog: first the pointers, and then the entries that they name, in one gather for each generation.
//!
//! Whoever started the read gets messages, and never sees a pointer. One whose entry is gone yields a stand-in.

use ledger::log::Log;
use ledger::protocol::{Gather, MoreEntries, ReadId, Span};
use ledger::{Entry, LedgerId, Payload};
use probe::Bug;

use super::{index, recovery};
use crate::api::Events;
use crate::entries::{Fetched, body_of, metadata_of, vacancy};
use crate::feed::{Resolution, Slot};
use crate::log::{Read, Reader};
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::{IndexedPointer, Pointer};

/// Takes the answer to any read. Returns that read if it is over, which a feed's mostly is not.
pub fn on_read(
    shard: &mut Shard,
    id: ReadId,
    payloads: Vec<Payload>,
    cx: &mut Context<impl Log, impl Events>,
) -> Option<(Read, Fetched)> {
    let (read, fetched) = shard.reads.finish(id, payloads)?;
    let feed = read.span.ledger;
    if shard.table.get(feed).is_none_or(|topic| topic.feed.is_none())
        || matches!(read.reader, Reader::FeedEnd)
    {
        return Some((read, fetched));
    }
    let (mut slots, mut indices, mut room) = (Vec::new(), Vec::new(), read.span.bytes_max);
    for (offset, payload) in fetched.take(Gather::ENTRIES_MAX) {
        let Some(pointer) = Pointer::of(&payload) else {
            slots.push((payload.time, Slot::Filled(Payload::lost())));
            continue;
        };
        if pointer.bytes > room && !slots.is_empty() {
            break;
        }
        room = room.saturating_sub(pointer.bytes);
        if let Reader::Replay(_) = read.reader {
            recovery::note_pointer(shard, feed, pointer, cx.now);
        }
        let partition = shard.table[feed].feed.as_mut().expect("it is a feed's partition");
        partition.note_size(pointer.bytes.into());
        let is_void =
            shard.table[feed].withheld.as_ref().is_some_and(|withheld| withheld.void().contains(offset));
        let slot = if is_void { Slot::Filled(vacancy()) } else { Slot::Open(pointer) };
        indices.extend(IndexedPointer::of(&payload).map(|indexed| (slots.len(), indexed.index)));
        slots.push((payload.time, slot));
    }
    advance(shard, id, read, Resolution { slots, indices, gather: None, asked: Vec::new() }, cx.log)
}

/// Takes the answer to a gather. Returns the read for which that was made, if it is now over.
pub fn on_gathered(
    shard: &mut Shard,
    gather: ReadId,
    entries: Vec<Entry>,
    log: &mut impl Log,
) -> Option<(ReadId, Read, Fetched)> {
    let (id, read, mut resolution) = shard.reads.finish_gather(gather)?;
    let mut asked = std::mem::take(&mut resolution.asked).into_iter();
    for entry in entries {
        let (_, place) = asked.find(|&(name, _)| name == (entry.ledger, entry.id)).expect("it was asked for");
        let slot = &mut resolution.slots[place].1;
        let is_meant = matches!(slot, Slot::Open(pointer) if pointer.crc == entry.payload.crc);
        let is_let_go = matches!(slot, Slot::Open(pointer) if !shard.table.holds(*pointer));
        // Only an accepted loss can have put another entry in its place.
        let body = body_of(if is_meant { entry.payload } else { Payload::lost() });
        let metadata = metadata_of(&body);
        if is_let_go && metadata.chunk.is_none_or(|chunk| chunk.is_last()) {
            *slot = Slot::Filled(vacancy());
            continue;
        }
        let body = index::shown(&shard.table[entry.ledger], &body, &metadata);
        *slot = Slot::Filled(Payload::with_crc(body.crc, body.bytes));
    }
    advance(shard, id, read, resolution, log).map(|(read, fetched)| (id, read, fetched))
}

/// Gives up the gathers that may never be answered, because some of this topic's entries are being deleted. Each must
/// then be answered with nothing.
pub fn cancel_gathers(shard: &Shard, trimmed: LedgerId, log: &mut impl Log) -> Vec<ReadId> {
    let is_gone = |(_, pointer): (_, Pointer)| pointer.source == trimmed && !shard.table.holds(pointer);
    let stranded = shard.reads.resolutions().filter(|resolution| resolution.open().any(is_gone));
    stranded.filter_map(|resolution| resolution.gather).inspect(|&gather| log.cancel_read(gather)).collect()
}

/// Starts the next gather, or ends the read.
fn advance(
    shard: &mut Shard,
    id: ReadId,
    read: Read,
    mut resolution: Resolution,
    log: &mut impl Log,
) -> Option<(Read, Fetched)> {
    let (mut generation, mut bytes_max) = (None, 0_u32);
    for (place, (_, slot)) in resolution.slots.iter_mut().enumerate() {
        let Slot::Open(pointer @ Pointer { source, offset, bytes, .. }) = *slot else { continue };
        if !shard.table.may_need(pointer) {
            probe::reached("feed: a pointer's entry has been deleted");
            *slot = Slot::Filled(vacancy());
            continue;
        }
        let span = shard.table[source].entries.chain.span(source, offset..offset + 1, 0);
        if *generation.get_or_insert(span.generation) == span.generation
            || probe::planted(Bug::GatherIgnoresGenerations)
        {
            resolution.asked.push(((source, span.entries.start), place));
            bytes_max = bytes_max.saturating_add(bytes);
        }
    }
    let Some(generation) = generation else {
        let fetched = Fetched::of_feed(read.offset, resolution.into_payloads());
        return Some((read, fetched));
    };
    resolution.asked.sort_unstable();
    let rows = resolution.asked.chunk_by(|&((ledger, id), _), &(next, _)| (ledger, id + 1) == next);
    let mut rows = rows.map(|row| {
        let ((ledger, first), _) = row[0];
        (ledger, first..first + row.len() as u64)
    });
    let (ledger, entries) = rows.next().expect("some slot is open");
    let more: MoreEntries = rows.collect();
    resolution.gather = Some(log.gather(Span { generation, ledger, entries, bytes_max }, more, read.class));
    shard.reads.await_gather(id, read, resolution);
    None
}
