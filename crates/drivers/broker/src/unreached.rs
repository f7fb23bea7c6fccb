//! A broker that clients cannot reach leaves its shards to one that they can.
//!
//! Such a broker is well by every other sign, and looks idle. But lookups keep sending clients to it, and none arrives. A broker
//! that serves even one client never stands aside, so neither an overload nor a translated address can cause it.
//!
//! It also needs an heir that is not in doubt itself, and a broker stays in doubt until a client has reached it. So the brokers
//! never all stand aside, and two that nobody reaches do not pass their shards back and forth.
//!
//! A caller that only looks topics up cannot be told from a client that is barred. So idle clients are pinged first, and half of
//! the brokers always stay, unless they cannot reach their own addresses either.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::vantage::Vantage;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Any client of which an heir still speaks was sent after the last one came.
const QUIET: Duration = lane::REFERRAL_LASTS.saturating_add(LOOK_EVERY);
/// At so many looks a client must be missing. One lookup shows in four at most.
const MISSES: u32 = 7;
/// The longest that a stock client backs off.
const MEMORY: Duration = Duration::from_secs(60);
/// After so many looks without an heir, the broker is needed after all.
const LOOKS_ALONE: u32 = 10;
/// Only clients can show that a firewall is gone. Each trial stalls topics, so the rests between them grow.
const REST_MIN: Duration = Duration::from_secs(120);
const REST_MAX: Duration = Duration::from_secs(3600);

pub trait Surroundings {
    /// `None` while this broker is not ready.
    fn own(&self) -> Option<Vantage>;

    /// Some of the other brokers that are ready, and take shards.
    async fn heirs(&self) -> Vec<Vantage>;

    /// Whether this broker can connect to the address that clients are given.
    async fn reaches_itself(&self) -> bool;

    fn set_doubted(&self, is_doubted: bool);

    /// Pings the clients that have a producer or a consumer here. One that answers is heard.
    fn ping_clients(&self);

    /// Whether enough other brokers take shards for this one to stand aside, or to stay so.
    fn can_be_spared(&self, is_aside: bool) -> bool;
}

pub async fn follow(world: &impl Surroundings, stand_aside: impl Fn(bool)) -> Infallible {
    let mut rest = REST_MIN;
    loop {
        let is_barred = until_clients_are_missing(world, &mut rest).await;
        stand_aside(true);
        until_a_trial_is_due(world, is_barred, if is_barred { REST_MAX } else { rest }).await;
        stand_aside(false);
        rest = (4 * rest).min(REST_MAX);
    }
}

/// Returns whether the broker cannot reach its own address either.
async fn until_clients_are_missing(world: &impl Surroundings, rest: &mut Duration) -> bool {
    let (mut misses, mut missed_at) = (0, Instant::now());
    loop {
        if has_heard(world) {
            (misses, *rest) = (0, REST_MIN);
            world.set_doubted(false);
        }
        let Some(own) = world.own().filter(is_quiet) else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        let heirs = look(world).await;
        if has_heard(world) || !heirs.iter().chain([&own]).any(|it| it.referred_to.contains(&own.name)) {
            continue;
        }
        misses = if missed_at.elapsed() > MEMORY { 1 } else { misses + 1 };
        missed_at = Instant::now();
        world.set_doubted(true);
        if misses == 1 {
            world.ping_clients();
        }
        if misses >= MISSES {
            // If an heir has no clients to show, it is better off only if the fault is plainly this broker's.
            let is_barred = !world.reaches_itself().await;
            let is_reached = |heir: &Vantage| heir.client_heard.is_some_and(|ago| ago < MEMORY);
            let is_better_off =
                |heir: &Vantage| is_barred || (is_reached(heir) && world.can_be_spared(false));
            if heirs.iter().any(|heir| !heir.is_doubted && is_better_off(heir)) {
                return is_barred;
            }
        }
    }
}

async fn until_a_trial_is_due(world: &impl Surroundings, is_barred: bool, rest: Duration) {
    let (began, mut looks_alone) = (Instant::now(), 0);
    while began.elapsed() < rest && looks_alone < LOOKS_ALONE && !has_heard(world) {
        let has_heir = look(world).await.iter().any(|heir| !heir.is_doubted);
        looks_alone = if has_heir { 0 } else { looks_alone + 1 };
        let is_due = if is_barred { world.reaches_itself().await } else { !world.can_be_spared(true) };
        if is_due {
            return;
        }
    }
}

async fn look(world: &impl Surroundings) -> Vec<Vantage> {
    tokio::join!(world.heirs(), sleep(LOOK_EVERY)).0
}

fn has_heard(world: &impl Surroundings) -> bool {
    world.own().is_some_and(|own| !is_quiet(&own))
}

fn is_quiet(own: &Vantage) -> bool {
    own.client_heard.is_none_or(|ago| ago >= QUIET)
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use tokio::time::timeout;

    use super::*;

    /// What holds in each second. As it is made, a firewall keeps clients from this broker, and not from its heir.
    struct World {
        began: Instant,
        has_clients: fn(u64) -> bool,
        is_sent_clients: fn(u64) -> bool,
        reaches_itself: fn(u64) -> bool,
        heir_has_clients: bool,
        heir_is_doubted: fn(u64) -> bool,
        is_doubted: Cell<bool>,
        has_idle_clients: bool,
        pinged_at: Cell<Option<Instant>>,
        can_be_spared: fn(u64) -> bool,
    }

    impl World {
        fn new() -> Self {
            Self {
                began: Instant::now(),
                has_clients: |_| false,
                is_sent_clients: |_| true,
                reaches_itself: |_| true,
                heir_has_clients: true,
                heir_is_doubted: |_| false,
                is_doubted: Cell::new(false),
                has_idle_clients: false,
                pinged_at: Cell::new(None),
                can_be_spared: |_| true,
            }
        }

        fn second(&self) -> u64 {
            self.began.elapsed().as_secs()
        }

        /// The seconds at which the broker stands aside and returns, in turn.
        async fn changes(&self) -> Vec<u64> {
            let changes = RefCell::new(Vec::new());
            let followed = follow(self, |_| changes.borrow_mut().push(self.second()));
            _ = timeout(Duration::from_secs(1000), followed).await;
            changes.into_inner()
        }
    }

    impl Surroundings for World {
        fn own(&self) -> Option<Vantage> {
            let ponged = self.pinged_at.get().filter(|_| self.has_idle_clients).map(|at| at.elapsed());
            let client_heard = (self.has_clients)(self.second()).then_some(Duration::ZERO).or(ponged);
            Some(Vantage { name: "me".into(), client_heard, ..Vantage::default() })
        }

        async fn heirs(&self) -> Vec<Vantage> {
            vec![Vantage {
                client_heard: self.heir_has_clients.then_some(Duration::ZERO),
                referred_to: (self.is_sent_clients)(self.second()).then(|| "me".into()).into_iter().collect(),
                is_doubted: (self.heir_is_doubted)(self.second()),
                ..Vantage::default()
            }]
        }

        async fn reaches_itself(&self) -> bool {
            (self.reaches_itself)(self.second())
        }

        fn set_doubted(&self, is_doubted: bool) {
            self.is_doubted.set(is_doubted);
        }

        fn ping_clients(&self) {
            self.pinged_at.set(Some(Instant::now()));
        }

        fn can_be_spared(&self, _: bool) -> bool {
            (self.can_be_spared)(self.second())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_broker_that_no_client_reaches_stands_aside_and_is_tried_ever_more_rarely() {
        assert_eq!(World::new().changes().await, [7, 127, 134, 614, 621]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_cannot_reach_itself_stays_aside_until_it_can() {
        let has_clients = |second| second > 502;
        let world =
            World { reaches_itself: |it| it >= 500, has_clients, heir_has_clients: false, ..World::new() };
        assert_eq!(world.changes().await, [7, 500]);
        assert!(!world.is_doubted.get());
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_hears_any_client_or_is_only_idle_stays_although_it_cannot_reach_itself() {
        let translated = || World { reaches_itself: |_| false, ..World::new() };
        assert!(World { has_clients: |it| it % 6 == 0, ..translated() }.changes().await.is_empty());
        assert!(World { is_sent_clients: |_| false, ..translated() }.changes().await.is_empty());
        assert!(World { is_sent_clients: |it| it % 100 < 4, ..translated() }.changes().await.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_alone_move_no_idle_client_and_no_broker_that_is_needed() {
        assert!(World { has_idle_clients: true, ..World::new() }.changes().await.is_empty());
        assert_eq!(
            World { can_be_spared: |it| (10..50).contains(&it), ..World::new() }.changes().await,
            [10, 50]
        );
        let barred = World { can_be_spared: |_| false, reaches_itself: |_| false, ..World::new() };
        assert_eq!(barred.changes().await, [7]);
    }

    #[tokio::test(start_paused = true)]
    async fn it_stands_aside_only_while_its_heir_is_better_off() {
        assert!(World { heir_has_clients: false, ..World::new() }.changes().await.is_empty());
        let world = World { heir_is_doubted: |it| it >= 20, is_sent_clients: |it| it < 10, ..World::new() };
        assert_eq!(world.changes().await, [7, 30]);
        assert!(world.is_doubted.get(), "the heir would pass the shards back");
        assert!(World { heir_is_doubted: |_| true, ..World::new() }.changes().await.is_empty());
    }
}
