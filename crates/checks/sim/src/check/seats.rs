//! What storage nodes say. A wrong word from one seat is usually outvoted, so clients would rarely see
//! it; but a recovery may rest on that word alone.

use std::collections::{BTreeMap, BTreeSet};

use ledger::protocol::{Appended, Fence, FrameId, Gather, ReadId, ReadResult, Reply, Request, TailPart};
use ledger::{EntryId, GenerationId, Key, LedgerId, Position, ShardId};

use super::{Checker, ensure};
use crate::network::Socket;

type Names = BTreeSet<(Key, LedgerId, EntryId)>;

/// What one storage process has been asked, and has promised.
#[derive(Default)]
pub struct Word {
    offered: BTreeMap<(Socket, FrameId), Names>,
    taken: BTreeMap<(ShardId, GenerationId), BTreeSet<(LedgerId, EntryId)>>,
    reads: BTreeMap<(Socket, ShardId, ReadId), Gather>,
}

impl Word {
    pub fn on_request(&mut self, socket: Socket, request: &Request) {
        match request {
            Request::Append { frame, .. } => {
                let mut names = Names::new();
                let mut listing = ledger::protocol::Listing::default();
                frame.appends.list(&mut listing).expect("a lane's appends decode");
                for append in listing.iter() {
                    names.extend(append.entries.iter().map(|entry| (append.key, entry.ledger, entry.id)));
                }
                // A repeat may hold fewer entries, and the reply does not say which of the two it answers.
                let offered = self.offered.entry((socket, frame.id)).or_insert_with(|| names.clone());
                offered.retain(|name| names.contains(name));
            }
            Request::Read(reads) => self
                .reads
                .extend(reads.iter().map(|read| ((socket, read.shard, read.id), read.clone().into()))),
            Request::Gather(gathers) => self.reads.extend(
                gathers.iter().map(|gather| ((socket, gather.read.shard, gather.read.id), gather.clone())),
            ),
            _ => {}
        }
    }

    fn on_appended(&mut self, socket: Socket, Appended { frame, refused }: &Appended) {
        for &(key, ledger, id) in self.offered.get(&(socket, *frame)).into_iter().flatten() {
            if refused.iter().all(|&(other, _)| other != key) {
                self.taken.entry((key.shard, key.generation)).or_default().insert((ledger, id));
            }
        }
    }
}

impl Checker {
    pub fn on_fence(&mut self, fence: &Fence) {
        let last = self.fences.entry((fence.shard, fence.generation)).or_insert(fence.epoch);
        if fence.epoch > *last {
            probe::reached("recovery: a second claimer recovers the same generation");
        } else if fence.epoch < *last {
            probe::reached("recovery: a superseded claimer goes on beside its rival");
        }
        *last = fence.epoch.max(*last);
    }

    pub fn on_storage_reply(&mut self, word: &mut Word, socket: Socket, reply: &Reply) {
        match reply {
            Reply::Appended(reply) => word.on_appended(socket, reply),
            Reply::FencedPart(part) => self.check_fenced(word, part),
            Reply::Read(results) => results.iter().for_each(|result| self.check_read(word, socket, result)),
            Reply::Scanned(answer) => {
                for ledger::Entry { ledger, id, payload } in &answer.entries {
                    ensure!(
                        self.written(answer.key, *ledger, *id) == Some(payload),
                        RightAnswer,
                        "a scan returns other bytes than were written as entry {id} of ledger {ledger} of {}",
                        answer.key
                    );
                }
            }
            _ => {}
        }
    }

    /// A process that denies an entry, and admits no damage, must never have taken it.
    fn check_fenced(&mut self, word: &Word, TailPart { fenced, from, next }: &TailPart) {
        let (shard, generation) = (fenced.fence.shard, fenced.fence.generation);
        if fenced.damaged || generation != self.ledgers.open_generation(shard) || self.has_strayed(shard) {
            return;
        }
        let end_of = |ledger| {
            fenced
                .confirmed_ends
                .iter()
                .find(|confirmed_end| confirmed_end.0 == ledger)
                .map_or(0, |confirmed_end| confirmed_end.1.entries)
        };
        let taken = word.taken.get(&(shard, generation)).into_iter().flat_map(|taken| taken.range(from..));
        for &(ledger, id) in taken.take_while(|&&entry| next.is_none_or(|next| entry < next)) {
            ensure!(
                id < end_of(ledger)
                    || fenced.entries.iter().any(|entry| (entry.ledger, entry.id) == (ledger, id)),
                RightAnswer,
                "a seat of shard {shard} denies entry {generation}:{id} of ledger {ledger}, which it took"
            );
        }
    }

    fn check_read(&self, word: &Word, socket: Socket, result: &ReadResult) {
        let Gather { read, more } = &word.reads[&(socket, result.shard, result.id)];
        let span = &read.span;
        for ((ledger, entry), payload) in span.with(more).zip(&result.payloads) {
            let position = Position { generation: span.generation, entry };
            let written = self.written(read.key(), ledger, entry);
            ensure!(
                written == Some(payload) || (payload.is_lost() && !more.is_empty()),
                RightAnswer,
                "a node returns other bytes than were written at {position:?} of ledger {ledger}"
            );
        }
    }
}
