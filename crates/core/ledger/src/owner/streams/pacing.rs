//! Which seats' [windows](crate::owner::window) hold a lane back.
//!
//! A stream goes at the pace of its ack quorum, which is its promptest seats. A further seat has a say only while it
//! waits about as long as they do, or while [a shortage](crate::owner::nodes) is acute. So an overload costs no
//! entry a copy, and one late seat costs no client any time. A seat that has neither a say nor an excuse is left out of
//! frames once its queue is long. It fetches what it has missed when the generation is closed.
//!
//! A full seat is left out too, while an ack quorum has room. The roll that spares its reserve may be long in coming.

use std::time::Duration;

use probe::Bug;
use smallvec::SmallVec;

use super::stream::Stream;
use crate::gauge::Reference;
use crate::owner::Nodes;
use crate::protocol::Room;
use crate::{SeatSet, Time};

/// A pause that is shorter than this, beyond the horizon, costs a seat no entries.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Pacing {
    pub ack_quorum: usize,
    pub slack_min: u64,
    pub now: Time,
}

struct Link {
    seat: usize,
    /// For how long its oldest frame has been on its way, beyond its distance.
    wait: Duration,
    room: u64,
    /// Whether its window may hold the lane back.
    has_say: bool,
    is_excused: bool,
    is_overdue: bool,
    has_stopped: bool,
    is_full: bool,
}

impl Pacing {
    /// How many more bytes the stream may be given. One that can confirm nothing must not stop the lane's others for long.
    pub(super) fn room(self, stream: &Stream, nodes: &mut Nodes) -> u64 {
        let links = self.links(stream, nodes).filter(|_| !probe::planted(Bug::NoWindow));
        links.iter().flatten().filter(|link| link.has_say).map(|link| link.room).min().unwrap_or(u64::MAX)
    }

    /// The seats that are not to get the stream's next frame.
    pub(super) fn left_out(self, stream: &Stream, nodes: &mut Nodes) -> SeatSet {
        let Some(links) = self.links(stream, nodes) else { return SeatSet::EMPTY };
        let is_hopeless =
            |link: &&Link| !link.has_say && !link.is_excused && link.is_overdue && link.room == 0;
        let with_room =
            || links.iter().filter(|link| !link.is_full && !link.has_stopped && !is_hopeless(link)).count();
        let is_spared = |link: &Link| link.is_full && with_room() >= self.ack_quorum;
        links.iter().filter(|link| is_hopeless(link) || is_spared(link)).map(|link| link.seat).collect()
    }

    /// The connected seats. `None` if too few of them answer for an ack quorum.
    fn links(self, stream: &Stream, nodes: &mut Nodes) -> Option<SmallVec<[Link; 3]>> {
        let mut links = SmallVec::<[Link; 3]>::new();
        for seat in (0..stream.seats.len()).filter(|&seat| stream.connections[seat].is_some()) {
            let Some(node) = nodes.get_mut(&stream.seats[seat].node) else { continue };
            let (age, has_stopped) = (node.window.age(self.now), node.has_stopped(self.now));
            links.push(Link {
                seat,
                wait: age.saturating_sub(node.distance()),
                room: node.window.room(self.slack_min, self.now),
                has_say: false,
                is_excused: node.is_excused(),
                is_overdue: age > node.window.horizon() + PATIENCE,
                has_stopped,
                is_full: node.status().room < Room::Ample,
            });
        }
        links.sort_unstable_by_key(|link| (link.has_stopped, link.wait));
        let slowest_of_quorum = links.get(self.ack_quorum - 1).filter(|link| !link.has_stopped)?;
        let tolerance = Reference(slowest_of_quorum.wait).tolerance();
        let is_acute = nodes.shortage().is_acute(self.now);
        for link in &mut links {
            let is_late = link.wait > tolerance
                && !(link.is_excused && is_acute)
                && !probe::planted(Bug::ThirdSeatHoldsLane);
            link.has_say = !link.has_stopped && !is_late;
        }
        Some(links)
    }
}
