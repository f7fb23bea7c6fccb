//! Callers that have not authenticated, shared by where they call from.
//!
//! A TLS handshake costs memory, so only some run at a time. The other callers wait here, where each costs a
//! file descriptor and nothing else. They could wait more cheaply in the kernel's queue, but that is one line
//! for everybody, and a flood of silent sockets from one address would hold up every other address.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{Budget, Charge};

/// The callers of one port. `S` is where a caller is from, and `T` is its socket.
#[derive(Debug)]
pub struct Lobby<S, T> {
    handshakes: Budget<S>,
    /// One each for sources that have no other. A few floods can take all the rest.
    first_places: Budget<S>,
    waiting: BTreeMap<S, VecDeque<T>>,
    /// The same sources, by how many of their callers wait.
    by_length: BTreeSet<(usize, S)>,
}

impl<S: Copy + Ord, T> Lobby<S, T> {
    /// A lobby that lets this many callers in at a time, and beyond those one caller each of so many other sources.
    pub fn new(handshakes_max: usize, first_places: usize) -> Self {
        Self {
            handshakes: Budget::new(handshakes_max),
            first_places: Budget::new(first_places),
            waiting: BTreeMap::new(),
            by_length: BTreeSet::new(),
        }
    }

    /// Whether nobody waits.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Puts a caller at the end of its source's line.
    pub fn arrive(&mut self, source: S, caller: T) {
        let line = self.waiting.entry(source).or_default();
        self.by_length.remove(&(line.len(), source));
        line.push_back(caller);
        self.by_length.insert((line.len(), source));
    }

    /// Lets in a caller whose source has room, from the shortest such line. Its place is free again when the
    /// charge is dropped.
    pub fn admit(&mut self) -> Option<(T, Charge)> {
        let has_first_place = self.first_places.used() < self.first_places.limit();
        if self.handshakes.used() + 1 >= self.handshakes.limit() && !has_first_place {
            return None;
        }
        let place_for = |&(_, source): &(usize, S)| {
            let shared = self.handshakes.account(&source);
            let place = shared.try_charge(1).or_else(|| {
                let own = self.first_places.account(&source);
                (has_first_place && shared.held() + own.held() == 0).then(|| own.charge(1))
            });
            Some((source, place?))
        };
        let (source, place) = self.by_length.iter().find_map(place_for)?;
        Some((self.pop(source), place))
    }

    /// Gives up the oldest caller of the longest line, when too many wait.
    pub fn turn_away(&mut self) -> Option<T> {
        let &(_, source) = self.by_length.last()?;
        Some(self.pop(source))
    }

    fn pop(&mut self, source: S) -> T {
        let line = self.waiting.get_mut(&source).expect("a listed source has a line");
        self.by_length.remove(&(line.len(), source));
        let caller = line.pop_front().expect("no line is empty");
        if line.is_empty() {
            self.waiting.remove(&source);
        } else {
            self.by_length.insert((line.len(), source));
        }
        caller
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_sources_that_take_all_they_can_keep_no_other_out() {
        let (mut lobby, mut inside) = (Lobby::new(684, 340), Vec::new());
        for source in 0..300 {
            (0..600).for_each(|caller| lobby.arrive(source, caller));
            let before = inside.len();
            inside.extend(std::iter::from_fn(|| lobby.admit()));
            assert!((1..=513).contains(&(inside.len() - before)), "{source}");
        }
        assert!(inside.len() < 1024);
    }

    #[test]
    fn a_flood_from_one_source_neither_delays_nor_displaces_another() {
        let mut lobby = Lobby::new(8, 0);
        (0..100).for_each(|caller| lobby.arrive("flood", caller));
        let mut inside: Vec<_> = std::iter::from_fn(|| lobby.admit()).collect();
        assert_eq!(inside.len(), 6);

        lobby.arrive("other", 100);
        assert_eq!(lobby.turn_away(), Some(6));
        assert_eq!(lobby.admit().map(|(caller, _)| caller), Some(100));
        assert!(lobby.admit().is_none());
        inside.pop();
        assert_eq!(lobby.admit().map(|(caller, _)| caller), Some(7));
    }
}
