//! Everything that can happen next.
//!
//! The owner has sent every entry from the start. What only rules out other steps, which need not be
//! taken anyway, has no step of its own: a fence whose reply is lost, or a fault before anyone asks about
//! it. So a superseded recoverer, or a claim that its author gave up as unknown, is known by what it can
//! still do: take the record from under a rival, and leave stray copies.

use std::fmt;

use probe::Bug;

use crate::bits::{Entries, Nodes};
use crate::flaw::Flaw;
use crate::rules::{Answer, Rules};
use crate::shape::Shape;
use crate::state::{Hearing, NEW_DISK, Record, Said, State, Verdict};

/// Takes each next state, with words for the step that leads to it.
pub trait Visit: FnMut(State, fmt::Arguments) {}
impl<F: FnMut(State, fmt::Arguments)> Visit for F {}

pub struct World {
    pub shape: Shape,
    pub bad: usize,
    pub flaw: Option<Flaw>,
    pub rules: Rules,
    pub seated: Nodes,
    pub write_sets: Vec<Nodes>,
}

impl World {
    /// Plants the flaw in this thread, if it is one that the shipping code carries.
    pub fn new(shape: Shape, bad: usize, flaw: Option<Flaw>) -> Self {
        probe::plant(if let Some(Flaw::Planted(bug)) = flaw { Some(bug) } else { None });
        let write_sets = shape.entries().iter().map(|entry| shape.write_set(entry)).collect();
        Self { shape, bad, flaw, rules: Rules::new(shape, bad), seated: shape.seated(), write_sets }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub fn planted(&self, bug: Bug) -> bool {
        self.has(Flaw::Planted(bug))
    }

    pub fn steps(&self, now: &State, visit: &mut impl Visit) {
        let visit = &mut |next, words: fmt::Arguments| visit(self.merged(next), words);
        self.write(now, visit);
        self.roll(now, visit);
        self.fail(now, visit);
        self.claim(now, visit);
        match now.record {
            Record::Open => {}
            Record::Fencing(hearing) => {
                self.fence(now, hearing, visit);
                self.decide(now, hearing, visit);
            }
            Record::Copying { verdict, done_by } => self.copy_and_close(now, verdict, done_by, visit),
            Record::Closed { extra_holders, .. } => {
                if let Some(end) = now.stale_close {
                    let next = State { record: Record::Closed { end, extra_holders }, ..*now };
                    visit(next, format_args!("the earlier recoverer closes too, with entries {end:?}"));
                }
            }
        }
    }

    pub fn takes_appends(&self, now: &State, node: usize) -> bool {
        !now.fenced.has(node) && (!now.restarted.has(node) || self.planted(Bug::RestartDoesNotFence))
    }

    fn write(&self, now: &State, visit: &mut impl Visit) {
        let is_confirming = !now.is_rolling || self.planted(Bug::ConfirmDuringRoll);
        let ack_quorum = self.shape.generation().ack_quorum();
        for (entry, write_set) in self.write_sets.iter().enumerate() {
            // A node answers a frame although it has refused this generation, since it may have taken others.
            let is_counted =
                |&node: &usize| self.takes_appends(now, node) || self.planted(Bug::RefusalsCount);
            for node in write_set.iter().filter(is_counted) {
                let mut next = *now;
                if is_confirming && !now.confirmed.has(entry) {
                    next.taken_by[entry].add(node);
                }
                // Which seats made the quorum no longer matters, and forgetting it merges states.
                if next.taken_by[entry].len() >= ack_quorum {
                    next.taken_by[entry] = *write_set;
                }
                if !self.takes_appends(now, node) {
                    visit(next, format_args!("node {node} refuses entry {entry}, and answers its frame"));
                    continue;
                }
                if self.planted(Bug::RepeatLeavesOut) {
                    visit(
                        next,
                        format_args!("node {node} answers a copy of the frame without entry {entry}"),
                    );
                }
                if self.planted(Bug::AckBeforeFsync) {
                    visit(
                        next,
                        format_args!("node {node} acknowledges entry {entry}, but has not synced it"),
                    );
                }
                next.holders[entry].add(node);
                visit(next, format_args!("node {node} syncs entry {entry} and acknowledges it"));
            }
        }

        let entry = now.confirmed.len();
        if is_confirming && now.taken_by.get(entry).is_some_and(|seats| seats.len() >= ack_quorum) {
            let mut next = *now;
            next.confirmed.add(entry);
            next.taken_by[entry] = Nodes::NONE;
            visit(next, format_args!("the owner confirms entry {entry}"));
        }
    }

    /// A roll starts with a read of the record, and so only before any claim. What the owner does once
    /// it knows that the roll has applied is the next generation's story.
    fn roll(&self, now: &State, visit: &mut impl Visit) {
        if now.record != Record::Open {
            return;
        }
        let Some(end) = now.roll else {
            let end = now.confirmed;
            let next = State { is_rolling: true, roll: Some(end), taken_by: Default::default(), ..*now };
            return visit(next, format_args!("the owner sends a roll that closes with entries {end:?}"));
        };
        let record = Record::Closed { end, extra_holders: Nodes::NONE };
        visit(State { record, roll: None, ..*now }, format_args!("the roll applies"));
        if self.planted(Bug::AbandonRoll) {
            visit(State { is_rolling: false, ..*now }, format_args!("the owner gives the roll up"));
        }
    }

    fn fail(&self, now: &State, visit: &mut impl Visit) {
        for node in now.fenced.iter() {
            visit(self.restart(now, node), format_args!("node {node} restarts, and forgets the fence"));
        }
        if !matches!(now.record, Record::Fencing(_)) {
            return;
        }
        let node = self.bad;
        for entry in now.held_on(node).iter() {
            let mut next = self.restart(now, node);
            next.holders[entry].remove(node);
            next.damaged = Entries::NONE;
            visit(next, format_args!("node {node} restarts on an old disk, without entry {entry}"));

            let mut next = *now;
            next.holders[entry].remove(node);
            next.damaged.add(entry);
            visit(next, format_args!("entry {entry} rots on node {node}"));
        }
    }

    fn restart(&self, now: &State, node: usize) -> State {
        let mut next = *now;
        next.restarted.add(node);
        next.fenced.remove(node);
        next
    }

    /// A claim changes the record's revision, so no swap that was sent before it can apply.
    fn claim(&self, now: &State, visit: &mut impl Visit) {
        let stale_close = match now.record {
            Record::Closed { .. } => return,
            Record::Copying { verdict, .. } if self.has(Flaw::CloseIgnoresClaim) => Some(verdict.end),
            _ => now.stale_close,
        };
        let is_empty = |seat| seat < self.shape.seats() && !self.seated.has(seat);
        let hearing = std::array::from_fn(|seat| if is_empty(seat) { Said::EMPTY } else { Said::SILENT });
        let mut next = State { record: Record::Fencing(hearing), roll: None, stale_close, ..*now };
        // The new claimer can count on no earlier fence, so the model is free to forget them.
        next.fenced = Nodes::NONE;
        // What the bad node held was forgotten at the decision. A rollback is the way to have lost it.
        if let Record::Copying { .. } = now.record {
            next.restarted = next.restarted.or(self.seated.and(Nodes::only(self.bad)));
        }
        visit(next, format_args!("a broker claims the shard"));
    }

    pub fn answer(&self, now: &State, node: usize) -> Answer {
        Answer {
            held: now.held_on(node),
            restarted: now.restarted.has(node),
            damaged: node == self.bad && now.damaged != Entries::NONE,
            new_disk: false,
        }
    }

    fn fence(&self, now: &State, hearing: Hearing, visit: &mut impl Visit) {
        let hear = |state: State, node: usize, said: Said| {
            let mut hearing = hearing;
            hearing[node] = self.rules.weightier(hearing[node], said);
            State { record: Record::Fencing(hearing), ..state }
        };
        for node in self.seated.iter() {
            for (now, how) in [(*now, "is fenced"), (self.restart(now, node), "restarts, is fenced")] {
                let answer = self.answer(&now, node);
                let fenced = State { fenced: now.fenced.or(Nodes::only(node)), ..now };
                let next = hear(fenced, node, self.rules.weigh(answer));
                visit(next, format_args!("node {node} {how} and reports entries {:?}", answer.held));
            }
            if self.planted(Bug::TimeoutIsAbsent) && hearing[node] == Said::SILENT {
                visit(hear(*now, node, Said::EMPTY), format_args!("the fence of node {node} times out"));
            }
            if node == self.bad {
                let emptied =
                    self.rules.weigh(Answer { new_disk: true, restarted: true, ..Answer::default() });
                let next = hear(self.restart(now, node), node, emptied);
                visit(next, format_args!("node {node} answers the fence from an empty disk"));
                visit(
                    hear(*now, node, Said::GONE),
                    format_args!("node {node} is declared lost, but runs on"),
                );
            }
            // A copy that comes after a good node's answer may as well come after the next claim.
            if node == self.bad || hearing[node] == Said::SILENT {
                for entry in self.shape.entries().iter() {
                    let next = self.store(now, node, Entries::only(entry));
                    visit(
                        next,
                        format_args!("an earlier recoverer's copy of entry {entry} reaches node {node}"),
                    );
                }
            }
        }
    }

    fn store(&self, now: &State, node: usize, entries: Entries) -> State {
        let mut next = *now;
        for entry in entries.iter() {
            next.holders[entry].add(node);
            if node == self.bad {
                next.damaged.remove(entry);
            }
        }
        next
    }

    /// Marks travel apart from entries, so a seat may know any part of what is confirmed, ledger by ledger.
    fn decide(&self, now: &State, hearing: Hearing, visit: &mut impl Visit) {
        let announced = if self.has(Flaw::MarkRunsAhead) { self.shape.entries() } else { now.confirmed };
        for marked in announced.subsets() {
            if let Some(verdict) = self.rules.decide(hearing, marked) {
                let next = State { record: Record::Copying { verdict, done_by: Nodes::NONE }, ..*now };
                let end = verdict.end;
                visit(
                    next,
                    format_args!("the recoverer, with marks over {marked:?}, decides on entries {end:?}"),
                );
            }
        }
    }

    fn copy_and_close(&self, now: &State, verdict: Verdict, done_by: Nodes, visit: &mut impl Visit) {
        let (end, entries) = (verdict.end, verdict.lacking_copies());
        let copied_to = |state: State, disk: usize| {
            let mut done_by = done_by;
            done_by.add(disk);
            State { record: Record::Copying { verdict, done_by }, ..state }
        };
        if entries != Entries::NONE {
            for node in self.shape.nodes().iter() {
                let next = copied_to(self.store(now, node, entries), node);
                visit(next, format_args!("node {node} syncs a copy of entries {entries:?}"));
            }
            let node = self.bad;
            let next =
                copied_to(if self.seated.has(node) { self.restart(now, node) } else { *now }, NEW_DISK);
            visit(next, format_args!("node {node} is emptied, and syncs a copy of entries {entries:?}"));
        }
        for mut extra_holders in self.rules.closes(verdict, done_by) {
            if self.has(Flaw::SubstituteUnrecorded) {
                extra_holders = Nodes::NONE;
            }
            let next = State { record: Record::Closed { end, extra_holders }, ..*now };
            visit(next, format_args!("the recoverer closes with entries {end:?}"));
        }
    }
}
