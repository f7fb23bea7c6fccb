//! Breadth-first search, so that a counterexample is as short as any.

use std::fmt;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use crate::state::State;
use crate::steps::World;
use crate::{Flaw, Shape, Violation};

pub struct Counterexample {
    pub violation: Violation,
    pub bad_node: usize,
    pub trace: Vec<String>,
}

/// Every state that has been reached, in order, each with the index of the one before it.
type Reached = IndexMap<State, u32, FxBuildHasher>;

/// Visits every reachable state, with each node in turn as the bad one, and counts them.
pub fn check(shape: Shape, flaw: Option<Flaw>) -> Result<usize, Counterexample> {
    let states = shape.nodes().iter().map(|bad| search(&World::new(shape, bad, flaw))).sum();
    probe::plant(None);
    states
}

fn search(world: &World) -> Result<usize, Counterexample> {
    let mut reached = Reached::from_iter([(State::default(), 0)]);
    let mut index = 0;
    while let Some((&now, _)) = reached.get_index(index) {
        let mut failure = world.violation(&now).map(|violation| (violation, None));
        world.steps(&now, &mut |next, _| {
            if next != now {
                reached.entry(next).or_insert(index as u32);
                failure = failure.or(World::step_violation(&now, &next).map(|broken| (broken, Some(next))));
            }
        });
        if let Some((violation, last)) = failure {
            let states: Vec<_> = path_to(index, &reached).into_iter().chain(last).collect();
            let trace = states.windows(2).map(|pair| describe(world, &pair[0], &pair[1])).collect();
            return Err(Counterexample { violation, bad_node: world.bad, trace });
        }
        index += 1;
    }
    Ok(reached.len())
}

fn path_to(index: usize, reached: &Reached) -> Vec<State> {
    let back = std::iter::successors(Some(index), |&index| (index > 0).then(|| reached[index] as usize));
    let mut path: Vec<_> = back.map(|index| reached.keys()[index]).collect();
    path.reverse();
    path
}

fn describe(world: &World, before: &State, after: &State) -> String {
    let mut found = None;
    world.steps(before, &mut |next, words| {
        if next == *after {
            found.get_or_insert_with(|| words.to_string());
        }
    });
    found.expect("the search took this step")
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "with node {} as the bad one:", self.bad_node)?;
        for (number, step) in (1..).zip(&self.trace) {
            writeln!(f, "{number:4}. {step}")?;
        }
        write!(f, "and now {}", self.violation)
    }
}

/// Counts the states that can be reached from `start`, or tells a shortest way to one with a `violation`.
pub(crate) fn shortest_trace<S: Copy + Eq + std::hash::Hash>(
    start: S,
    steps: impl Fn(&S, &mut dyn FnMut(S, fmt::Arguments)),
    violation: impl Fn(&S) -> Option<&'static str>,
) -> Result<usize, Vec<String>> {
    let mut reached = IndexMap::<_, usize, FxBuildHasher>::from_iter([(start, 0)]);
    let mut index = 0;
    while let Some((&now, _)) = reached.get_index(index) {
        if let Some(violation) = violation(&now) {
            let mut trace = vec![format!("and now {violation}")];
            while index > 0 {
                let (after, parent) = (reached.keys()[index], reached[index]);
                let mut found = None;
                steps(&reached.keys()[parent], &mut |next, words| {
                    found = found.take().or_else(|| (next == after).then(|| words.to_string()));
                });
                trace.insert(0, found.expect("the search took this step"));
                index = parent;
            }
            return Err(trace);
        }
        steps(&now, &mut |next, _| _ = reached.entry(next).or_insert(index));
        index += 1;
    }
    Ok(reached.len())
}
