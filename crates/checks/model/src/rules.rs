//! The rules that ship, asked in the model's terms.
//!
//! Nothing is decided here. Each function unpacks its question into the real types, calls `ledger`, and
//! remembers the answer, since millions of states ask the same few thousand questions.

use std::cell::RefCell;
use std::collections::BTreeMap;

use itertools::Itertools;
use ledger::owner::{Recovered, Testimony, decide, extra_holders};
use ledger::protocol::{Fence, Fenced};
use ledger::{
    DiskId, Entry, Epoch, Extent, GenerationId, Holder, Incarnation, LedgerId, Payload, Seat, ShardId, Tenure,
};
use rustc_hash::FxHashMap;

use crate::bits::{Entries, Nodes};
use crate::shape::Shape;
use crate::state::{Hearing, NEW_DISK, Said, Verdict};

/// A node's answer to a fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Answer {
    pub held: Entries,
    pub restarted: bool,
    pub damaged: bool,
    pub new_disk: bool,
}

type Memo<K, V> = RefCell<FxHashMap<K, V>>;

pub struct Rules {
    shape: Shape,
    bad: usize,
    /// Indexed by [`Said`].
    testimonies: Vec<Testimony>,
    weighed: FxHashMap<Answer, Said>,
    verdicts: Memo<(Hearing, Entries), Option<Verdict>>,
    substitutes: Memo<(Verdict, Nodes), Vec<Nodes>>,
}

impl Said {
    pub const SILENT: Self = Self(0);
    pub const GONE: Self = Self(1);
    pub const EMPTY: Self = Self(2);
}

impl Rules {
    pub fn new(shape: Shape, bad: usize) -> Self {
        let mut testimonies = vec![Testimony::Silent, Testimony::Gone, Testimony::Empty];
        let mut weighed = FxHashMap::default();
        for held in shape.entries().subsets() {
            for (restarted, damaged, new_disk) in
                itertools::iproduct!([false, true], [false, true], [false, true])
            {
                let answer = Answer { held, restarted, damaged, new_disk };
                let testimony = weigh(&shape, answer);
                let index = testimonies.iter().position(|known| *known == testimony).unwrap_or_else(|| {
                    testimonies.push(testimony);
                    testimonies.len() - 1
                });
                weighed.insert(answer, Said(index as u8));
            }
        }
        Self { shape, bad, testimonies, weighed, verdicts: Memo::default(), substitutes: Memo::default() }
    }

    pub fn weigh(&self, answer: Answer) -> Said {
        self.weighed[&answer]
    }

    /// What the recoverer goes by, once it has heard both.
    pub fn weightier(&self, earlier: Said, later: Said) -> Said {
        if self.testimony(later).outweighs(self.testimony(earlier)) { later } else { earlier }
    }

    fn testimony(&self, said: Said) -> &Testimony {
        &self.testimonies[usize::from(said.0)]
    }

    /// The decision, if one of the seats that answered had heard confirmed ends that cover `marked`.
    pub fn decide(&self, hearing: Hearing, marked: Entries) -> Option<Verdict> {
        *self.verdicts.borrow_mut().entry((hearing, marked)).or_insert_with(|| {
            let decision = decide(self.shape.cluster(), &self.unpack(hearing, marked))?;
            let places = || self.shape.entries().iter().map(|entry| (entry, self.shape.place(entry)));
            let length = |ledger| decision.ends.get(&ledger).map_or(0, |end| end.entries);
            let end = places().filter(|&(_, (ledger, id))| id < length(ledger)).map(|(entry, _)| entry);
            let mut verdict = Verdict { end: end.collect(), held_by: Default::default() };
            for (entry, place) in places() {
                let is_it = |found: &&Recovered| (found.entry.ledger, found.entry.id) == place;
                let found = decision.recovered.iter().find(is_it);
                if let Some(found) = found.filter(|found| found.needs_copies(self.shape.generation())) {
                    verdict.held_by[entry] = found.held_by.iter().collect();
                }
            }
            Some(verdict)
        })
    }

    /// Only the highest confirmed end counts, so one seat gets it and the others stay as far behind as they can.
    fn unpack(&self, hearing: Hearing, mut marked: Entries) -> Vec<Testimony> {
        let mut testimonies: Vec<_> =
            hearing[..self.shape.seats()].iter().map(|&said| self.testimony(said).clone()).collect();
        for testimony in &mut testimonies {
            if let Testimony::Sure(reply) | Testimony::Doubtful(reply) = testimony {
                let confirmed_ends = confirmed_ends(&self.shape, std::mem::take(&mut marked));
                reply.entries.retain(|entry| entry.id >= confirmed_ends[&entry.ledger].entries);
                reply.confirmed_ends = confirmed_ends.into_iter().collect();
            }
        }
        testimonies
    }

    /// The extra holders of a close, for each order in which `done_by` may have answered. Empty while
    /// the generation may not be closed.
    pub fn closes(&self, verdict: Verdict, done_by: Nodes) -> Vec<Nodes> {
        let mut substitutes = self.substitutes.borrow_mut();
        let choices = substitutes.entry((verdict, done_by)).or_insert_with(|| {
            let occupant = |node| self.shape.seated().has(node).then(|| seat(node));
            let seats: Vec<_> = (0..self.shape.seats()).map(occupant).collect();
            let unpack = |index: usize| Recovered {
                entry: entry(&self.shape, index),
                held_by: verdict.held_by[index].iter().collect(),
            };
            let recovered: Vec<_> = verdict.lacking_copies().iter().map(unpack).collect();
            let orders = done_by.iter().map(|disk| self.holder(disk)).permutations(done_by.len());
            orders
                .filter_map(|order| {
                    extra_holders(self.shape.generation(), &seats, &recovered, &order, |_, _| true)
                })
                .map(|extra| extra.iter().map(|holder| holder.disk.0 as usize).collect())
                .unique()
                .collect()
        });
        choices.clone()
    }

    fn holder(&self, disk: usize) -> Holder {
        let node = if disk == NEW_DISK { self.bad } else { disk };
        Holder { disk: DiskId(disk as u64), ..seat(node).holder() }
    }
}

fn weigh(shape: &Shape, answer: Answer) -> Testimony {
    let witness = Seat {
        disk: DiskId(answer.new_disk.into()),
        incarnation: Incarnation(answer.restarted.into()),
        ..seat(0)
    };
    let reply = Fenced {
        fence: Fence { shard: ShardId(0), epoch: Epoch(2), generation: GenerationId(1), tenure: Tenure(1) },
        confirmed_ends: Vec::new(),
        entries: answer.held.iter().map(|index| entry(shape, index)).collect(),
        damaged: answer.damaged,
        watermark: ledger::Key { shard: ShardId(0), generation: GenerationId(1), tenure: Tenure(1) },
    };
    Testimony::new(&seat(0), &witness, reply)
}

/// Each ledger's confirmed end: just past the last of `marked`, or else just before its first entry.
fn confirmed_ends(shape: &Shape, marked: Entries) -> BTreeMap<LedgerId, Extent> {
    let mut confirmed_ends = BTreeMap::new();
    for index in shape.entries().iter() {
        let (ledger, id) = shape.place(index);
        let confirmed_end = confirmed_ends.entry(ledger).or_insert(Extent { entries: id, bytes: 0 });
        if marked.has(index) {
            confirmed_end.entries = id + 1;
        }
    }
    confirmed_ends
}

fn seat(node: usize) -> Seat {
    Seat { node: node.to_string().into(), disk: DiskId(node as u64), incarnation: Incarnation(0) }
}

fn entry(shape: &Shape, index: usize) -> Entry {
    let (ledger, id) = shape.place(index);
    Entry { ledger, id, payload: Payload::new(vec![index as u8]) }
}
