//! Using the nearest member, and placing etcd's leader, in a cluster that spans regions.
//!
//! A write goes to the member in use, on to the leader, and from there to a quorum. So a broker that picks its member by
//! chance can cross between regions three times where once would do. Members name no racks: nearness is what a call takes.
//!
//! The leader belongs at home if a quorum is there. Otherwise it belongs in the next region, so that no election delays the
//! takeovers when home is lost. Losing that region instead moves no shard. No promise depends on any of this.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use super::client::Backend;
use super::{Client, Endpoints};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A change takes so many looks in a row that agree, so that neither a busy member nor a link that comes and goes causes one.
const LOOKS: u32 = 5;
/// A member's distance is its least round trip, since a busy one is not far. That may grow so much at each look, so a
/// route that has become longer shows within some minutes.
const GROWTH_MAX: f64 = 1.01;
/// A member is far if it takes twice as long as the nearest, and this much more.
const MARGIN: Duration = Duration::from_millis(5);

/// What a member that has a leader has answered.
#[derive(Clone, Copy)]
struct Sighting {
    /// How far it comes after the member in use.
    place: usize,
    trip: Duration,
    id: u64,
    is_leader: bool,
}

impl Client {
    /// Moves this client to the nearest member whenever it uses a far one, and lets it have more requests on their way. If
    /// it `places_leader`, which is for brokers at home, a leader that is badly placed is asked to hand over.
    pub async fn stay_near(&self, places_leader: bool) -> Infallible {
        let Backend::Etcd(endpoints) = &self.shared.backend else { return std::future::pending().await };
        self.shared.spans_regions.store(true, Relaxed);
        let (mut looks_at_member, mut looks_at_leader) = (0, 0);
        let mut distances = BTreeMap::new();
        loop {
            let attempt = endpoints.attempt();
            // The member in use comes first.
            let calls = (0..endpoints.len()).map(|place| look(endpoints, attempt, place));
            let mut seen = Vec::from_iter(join_all(calls).await.into_iter().flatten());
            sort_by_distance(&mut seen, &mut distances);
            if let Some(nearest) = lasting(&mut looks_at_member, better_member(&seen)) {
                tracing::info!("moving to a nearer member of etcd");
                *endpoints.left_by_choice.lock().expect("a panic ends the process") = Some(attempt);
                endpoints.move_on(attempt, nearest.place);
            }
            let change = better_leader(&seen, endpoints.len()).filter(|_| places_leader);
            if let Some((leader, heir)) = lasting(&mut looks_at_leader, change) {
                let mut leader = endpoints.member(attempt + leader.place).await;
                let is_done = matches!(timeout(LOOK_EVERY, leader.move_leader(heir.id)).await, Ok(Ok(_)));
                tracing::info!(is_done, trip = ?heir.trip, "asked etcd's leader to hand over to a better placed member");
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

async fn look(endpoints: &Endpoints, attempt: usize, place: usize) -> Option<Sighting> {
    let (mut member, began) = (endpoints.member(attempt + place).await, Instant::now());
    let status = timeout(LOOK_EVERY, member.status()).await.ok()?.ok()?;
    let id = status.header()?.member_id();
    let sighting = Sighting { place, trip: began.elapsed(), id, is_leader: status.leader() == id };
    (status.leader() != 0 && !status.is_learner()).then_some(sighting)
}

/// Replaces each trip by the member's distance, which it keeps up to date.
fn sort_by_distance(seen: &mut [Sighting], distances: &mut BTreeMap<u64, Duration>) {
    for it in seen.iter_mut() {
        it.trip = distances.get(&it.id).map_or(it.trip, |least| it.trip.min(least.mul_f64(GROWTH_MAX)));
        distances.insert(it.id, it.trip);
    }
    seen.sort_by_key(|it| it.trip);
}

impl Sighting {
    fn is_far_beside(&self, other: &Self) -> bool {
        self.trip > 2 * other.trip + MARGIN
    }
}

/// The nearest member, if the one in use is far. The nearest comes first in `seen`.
fn better_member(seen: &[Sighting]) -> Option<Sighting> {
    seen.iter().find(|it| it.place == 0)?.is_far_beside(&seen[0]).then(|| seen[0])
}

/// The leader and the member that should take its place, if there is one. Only a cluster that is whole is changed.
fn better_leader(seen: &[Sighting], members: usize) -> Option<(Sighting, Sighting)> {
    let leader = seen.iter().position(|it| it.is_leader).filter(|_| seen.len() == members)?;
    let at_home = seen.partition_point(|it| !it.is_far_beside(&seen[0]));
    let best = if 2 * at_home > members { 0 } else { at_home };
    (leader < best || seen[leader].is_far_beside(&seen[best])).then(|| (seen[leader], seen[best]))
}

/// What has been found, once something has at [`LOOKS`] in a row.
fn lasting<T>(looks: &mut u32, found: Option<T>) -> Option<T> {
    *looks = if found.is_some() { *looks % LOOKS + 1 } else { 0 };
    found.filter(|_| *looks == LOOKS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The members at these distances, of which one is both in use and the leader.
    fn seen(millis: &[u64], chosen: u64) -> Vec<Sighting> {
        let sighting = |&id: &u64| {
            let (trip, is_leader) = (Duration::from_millis(id), id == chosen);
            Sighting { place: usize::from(!is_leader), trip, id, is_leader }
        };
        millis.iter().map(sighting).collect()
    }

    #[test]
    fn only_a_member_that_is_plainly_farther_is_left() {
        let better = |in_use| better_member(&seen(&[1, 6, 20], in_use)).map(|it| it.id);
        assert_eq!([1, 6, 20, 99].map(better), [None, None, Some(1), None]);
    }

    #[test]
    fn the_leader_is_at_home_only_if_a_quorum_is() {
        let better =
            |millis: &[u64], leader| better_leader(&seen(millis, leader), 3).map(|(_, heir)| heir.id);
        assert_eq!([1, 2, 70].map(|leader| better(&[1, 2, 70], leader)), [None, None, Some(1)]);
        assert_eq!([1, 20, 70].map(|leader| better(&[1, 20, 70], leader)), [Some(20), None, Some(20)]);
        assert_eq!(better(&[1, 20, 40], 40), None);
        assert_eq!(better(&[1, 20], 1), None);
    }

    #[test]
    fn a_member_that_is_busy_for_a_minute_is_not_far() {
        let mut distances = BTreeMap::new();
        sort_by_distance(&mut seen(&[1, 2, 70], 1), &mut distances);
        for _ in 0..60 {
            let mut busy = seen(&[1, 2, 70], 1);
            busy[0].trip = Duration::from_millis(500);
            sort_by_distance(&mut busy, &mut distances);
            assert!(better_member(&busy).is_none() && better_leader(&busy, 3).is_none());
        }
    }

    #[test]
    fn a_finding_counts_only_once_it_has_lasted() {
        let mut looks = 0;
        let counted =
            "xxxx.xxxxxx".chars().map(|it| lasting(&mut looks, (it == 'x').then_some(())).is_some());
        assert_eq!(Vec::from_iter(counted.enumerate().filter(|it| it.1).map(|it| it.0)), [9]);
    }
}
