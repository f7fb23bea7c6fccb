//! A connection moves to the lane of its broker that would own its first topic.
//!
//! Every broker with as many lanes gives a shard to the same one. So a device is then served by its topic's owner, if this
//! broker is that. Otherwise its lane writes to one lane of each other broker, and all of a turn's messages share that mail.
//! Either stays so when the shard moves. See `journal/a-devices-lane.md`.
//!
//! A connection moves once at most, before it has said anything to a topic. Its home goes on knowing it by its first lane,
//! which passes the home's answers on. Both lanes are one process, so neither outlives the other.

use std::collections::BTreeMap;

use lane::{ClientId, Lane};
use topics::devices::{Addressee, DeviceNote, Edge, EdgeNews, LaneId};
use topics::transactions::Letter;

/// A lane is given so many more devices than its even part, and a quarter more, before others stay where they are. Devices that
/// all begin with one topic would otherwise all go to one lane.
const SLACK: usize = 64;
/// The counts are halved when they add up to this, so that they follow the devices that are coming now.
const COUNTED_MAX: usize = 1 << 13;

#[derive(Default)]
pub struct Moves {
    /// The lanes to which this one's connections have gone, until their homes have saved their ends.
    gone: BTreeMap<u64, u16>,
    /// The connections that have come from others, by what their homes call them.
    come: BTreeMap<Edge, ClientId>,
    /// How many devices each lane has lately been chosen for.
    chosen: Vec<usize>,
}

impl Moves {
    /// The other lane that should have a device which is best served by the `wanted` one, if any.
    pub fn choose(&mut self, wanted: u16, (own, lanes): (u16, u16)) -> Option<u16> {
        self.chosen.resize(lanes.into(), 0);
        let total: usize = self.chosen.iter().sum();
        let has_room = self.chosen[usize::from(wanted)] < SLACK + total * 5 / 4 / usize::from(lanes);
        let choice = if has_room { wanted } else { own };
        self.chosen[usize::from(choice)] += 1;
        if total >= COUNTED_MAX {
            self.chosen.iter_mut().for_each(|count| *count /= 2);
        }
        (choice != own).then_some(choice)
    }

    pub fn note_gone(&mut self, client: ClientId, lane: u16) {
        self.gone.insert(client.0, lane);
    }

    pub fn note_come(&mut self, first: Edge, client: ClientId) {
        self.come.insert(first, client);
    }

    pub fn note_over(&mut self, first: Edge) {
        self.come.remove(&first);
    }

    /// The connection that has come here, and was that one at first.
    pub fn find(&self, first: Edge) -> Option<ClientId> {
        self.come.get(&first).copied()
    }

    /// Sends on the news for a connection that this lane does not have.
    pub fn pass_on(&mut self, edge: Edge, news: EdgeNews, lane: &mut Lane) {
        let is_last = news == EdgeNews::Closed;
        let lanes = match if is_last { self.gone.remove(&edge.1) } else { self.gone.get(&edge.1).copied() } {
            Some(index) => index..index + 1,
            // The first copy may have been lost on its way from here, and the connection asks until it has one.
            None if is_last => 0..self.chosen.len() as u16,
            None => return,
        };
        for index in lanes.filter(|&index| index != edge.0.lane) {
            let note = Box::new(DeviceNote::ToEdge(edge, news.clone()));
            lane.post(Letter::Device(Addressee::Lane(LaneId { lane: index, ..edge.0 }), note));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_with_a_topic_each_is_moved_and_a_crowd_of_one_topic_is_not() {
        let moved = |wanted: fn(u16) -> u16| {
            let mut moves = Moves::default();
            (0..20_000).filter_map(|number| moves.choose(wanted(number), (0, 4))).count()
        };
        assert_eq!(moved(|number| number % 4), 15_000);
        assert!(moved(|_| 1) < 20_000 / 3);
    }
}
