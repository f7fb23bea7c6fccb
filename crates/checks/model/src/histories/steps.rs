//! Everything that can happen next, in the model of the roll call.

use std::cell::RefCell;
use std::fmt::Arguments;

use rustc_hash::FxHashMap;

use super::state::{Call, Generation, Mark, NODES, Node, Record, State, Store, members};
use super::{Shape, rules};

/// The roll call of the store when it is new.
const FIRST_CALL: Call = 2;

type Step<'a> = dyn FnMut(State, Arguments) + 'a;
/// A store and a node, each with its number, and the store's newest generation.
type Meeting = (Store, usize, Node, usize, Option<Mark>);

pub struct World {
    shape: Shape,
    /// The shipping rules work on large types, and the same few meetings come up in most states.
    outcomes: RefCell<FxHashMap<Meeting, (Store, Node)>>,
}

impl World {
    pub fn new(shape: Shape) -> Self {
        Self { shape, outcomes: RefCell::default() }
    }

    pub fn start(&self) -> State {
        let mut state = State::default();
        let mut store = Store { is_running: true, call: FIRST_CALL, is_over: true, ..Store::default() };
        let founder =
            Record { signed: FIRST_CALL, joined_with: Some(0), is_member: true, ..Record::default() };
        let noted = std::array::from_fn(|node| (node < self.shape.founders).then_some(0));
        for node in 0..self.shape.founders {
            store.records[node] = Some(founder);
            state.nodes[node] = Node { signed: FIRST_CALL, noted, ..Node::default() };
        }
        state.stores[0] = store;
        state
    }

    pub fn steps(&self, now: &State, step: &mut Step) {
        if !now.is_copied {
            let copy = Store { is_running: false, ..now.stores[0] };
            step(
                State { is_copied: true, stores: [now.stores[0], copy], ..*now },
                format_args!("store 0 is copied"),
            );
        }
        for which in 0..=usize::from(now.is_copied) {
            self.start_cold(now, which, step);
            if now.stores[which].is_running {
                self.open(now, which, step);
                self.attend(now, which, step);
                self.forget(now, which, step);
            }
        }
        self.append(now, step);
        if self.shape.empties && now.nodes.iter().all(|node| node.disk == 0) {
            for node in self.living(now) {
                let mut next = *now;
                next.nodes[node] = Node { disk: 1, ..Node::default() };
                step(next, format_args!("node {node} loses its disk"));
            }
        }
    }

    fn living(&self, now: &State) -> impl Iterator<Item = usize> + use<> {
        members(((1 << (self.shape.founders + self.shape.newcomers)) - 1) & !now.dead)
    }

    fn is_within_bounds(&self, store: &Store) -> bool {
        (store.call - FIRST_CALL) / 2 <= self.shape.roll_calls
    }

    fn start_cold(&self, now: &State, which: usize, step: &mut Step) {
        if which == 0 && !(self.shape.restarts && now.stores[0].is_running) {
            return;
        }
        let mut next = *now;
        if which == 1 && !self.shape.both_run {
            next.stores[0] = Store::default();
        }
        next.has_started_copy |= which == 1;
        next.stores[which].is_running = true;
        rules::begin(&mut next.stores[which], which, 0);
        if self.is_within_bounds(&next.stores[which]) {
            step(next, format_args!("store {which} starts cold"));
        }
    }

    fn open(&self, now: &State, which: usize, step: &mut Step) {
        let (store, index) = (&now.stores[which], now.opened);
        if !store.is_over || store.is_forked || index == self.shape.generations {
            return;
        }
        let is_eligible = |record: Record| record.is_member && !record.is_lost && record.signed == store.call;
        let seats =
            (0..NODES).map(|node| u8::from(store.records[node].is_some_and(is_eligible)) << node).sum();
        let mut next = State { opened: index + 1, ..*now };
        next.generations[usize::from(index)] =
            Generation { ancestors: store.lineage, call: store.call, seats, copies: 0 };
        next.stores[which].lineage |= 1 << index;
        step(next, format_args!("store {which} opens generation {index}"));
    }

    fn attend(&self, now: &State, which: usize, step: &mut Step) {
        let store = now.stores[which];
        let newest = members(store.lineage).last().map(|index| now.mark(index));
        for me in self.living(now) {
            let meet = || {
                let (mut store, mut node) = (store, now.nodes[me]);
                rules::attend(&mut store, which, me, &mut node, newest);
                (store, node)
            };
            let meeting = (store, which, now.nodes[me], me, newest);
            let (store, node) = *self.outcomes.borrow_mut().entry(meeting).or_insert_with(meet);
            let mut next = *now;
            next.stores[which] = store;
            next.nodes[me] = node;
            if self.is_within_bounds(&store) {
                step(next, format_args!("node {me} answers store {which}"));
            }
        }
    }

    fn forget(&self, now: &State, which: usize, step: &mut Step) {
        for node in self.living(now).filter(|_| self.shape.forgets && now.dead == 0) {
            let mut next = State { dead: 1 << node, ..*now };
            next.stores[which].records[node].iter_mut().for_each(|record| record.is_lost = true);
            step(next, format_args!("node {node} dies, and store {which} declares it lost"));
        }
    }

    fn append(&self, now: &State, step: &mut Step) {
        for (index, generation) in now.generations.iter().enumerate() {
            for node in members(generation.seats & !now.dead) {
                let mut next = *now;
                if !rules::take(&mut next.nodes[node], now.mark(index), generation.call) {
                    continue;
                }
                let taken = &mut next.generations[index];
                taken.seats &= !(1 << node);
                taken.copies += 1;
                // Further copies are only more witnesses.
                if taken.is_confirmed() {
                    *taken = Generation { call: 0, seats: 0, ..*taken };
                }
                step(next, format_args!("node {node} takes generation {index}"));
            }
        }
    }
}
