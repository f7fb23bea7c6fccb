//! Which seats' [windows](crate::owner::window) hold a lane back.
//!
//! A stream goes at the pace of its slowest seat, so that every entry gets all its copies. But a seat that *lags* far
//! behind an ack quorum must not slow the clients down. It holds nobody back, and if its queue grows long it is left out
//! of frames. It fetches what it has missed once the generation is closed. While most nodes are slow, queues differ widely by
//! chance, and only a seat that has stopped answering lags.
//!
//! A full seat is left out too, while an ack quorum has room. The roll that spares its reserve may be long in coming.

use std::time::Duration;

use probe::Bug;
use smallvec::SmallVec;

use super::stream::Stream;
use crate::owner::Nodes;
use crate::protocol::Room;
use crate::{SeatSet, Time};

/// A seat lags if its oldest frame has waited this many times as long as the quorum's, and [`LAG_MIN`] more.
const LAG_FACTOR: u32 = 4;
const LAG_MIN: Duration = Duration::from_millis(10);
/// A pause that is shorter than this, beyond the horizon, costs a seat no entries.
const PATIENCE: Duration = Duration::from_secs(1);
/// A stream that has had no quorum for this long no longer holds its lane back. Sooner would flood nodes that are far behind.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Pacing {
    pub ack_quorum: usize,
    pub slack_min: u64,
    pub now: Time,
}

struct Link {
    seat: usize,
    age: Duration,
    room: u64,
    is_overdue: bool,
    is_stuck: bool,
    is_full: bool,
    stalled_for: Duration,
}

impl Pacing {
    /// How many more bytes the stream may be given. One that can confirm nothing must not stop the lane's others for long.
    pub(super) fn room(self, stream: &Stream, nodes: &mut Nodes) -> u64 {
        let links = self.links(stream, nodes);
        let Some(age_max) = self.age_max(&links, nodes) else {
            let is_hoped_for = |link: &&Link| link.stalled_for < GIVEN_UP_AFTER;
            return links
                .iter()
                .filter(is_hoped_for)
                .nth(self.ack_quorum - 1)
                .map_or(u64::MAX, |link| link.room);
        };
        let in_step = links.iter().filter(|link| link.age <= age_max && !link.is_stuck);
        in_step.map(|link| link.room).min().filter(|_| !probe::planted(Bug::NoWindow)).unwrap_or(u64::MAX)
    }

    /// The seats that are not to get the stream's next frame.
    pub(super) fn left_out(self, stream: &Stream, nodes: &mut Nodes) -> SeatSet {
        let links = self.links(stream, nodes);
        let Some(age_max) = self.age_max(&links, nodes) else { return SeatSet::EMPTY };
        let is_hopeless =
            |link: &&Link| (link.age > age_max || link.is_stuck) && link.is_overdue && link.room == 0;
        let with_room =
            || links.iter().filter(|link| !link.is_full && !link.is_stuck && !is_hopeless(link)).count();
        let is_spared = |link: &Link| link.is_full && with_room() >= self.ack_quorum;
        links.iter().filter(|link| is_hopeless(link) || is_spared(link)).map(|link| link.seat).collect()
    }

    /// The age beyond which a seat lags, if the stream has an ack quorum that answers.
    fn age_max(self, links: &[Link], nodes: &Nodes) -> Option<Duration> {
        let slowest_of_quorum = links.iter().filter(|link| !link.is_stuck).nth(self.ack_quorum - 1)?;
        Some(if nodes.are_strained(self.now) {
            Duration::MAX
        } else {
            LAG_FACTOR * slowest_of_quorum.age + LAG_MIN
        })
    }

    /// The connected seats, the promptest first.
    fn links(self, stream: &Stream, nodes: &mut Nodes) -> SmallVec<[Link; 3]> {
        let mut links = SmallVec::<[Link; 3]>::new();
        for seat in (0..stream.seats.len()).filter(|&seat| stream.connections[seat].is_some()) {
            let Some(node) = nodes.get_mut(&stream.seats[seat].node) else { continue };
            let is_stuck = node.has_stopped(self.now);
            let is_full = node.status().room < Room::Ample;
            let window = &mut node.window;
            let (age, patience) = (window.age(self.now), window.horizon() + PATIENCE);
            let room = window.room(self.slack_min, self.now);
            links.push(Link {
                seat,
                age,
                room,
                is_overdue: age > patience,
                is_stuck,
                is_full,
                stalled_for: window.stalled_for(self.now),
            });
        }
        links.sort_unstable_by_key(|link| link.age);
        links
    }
}
