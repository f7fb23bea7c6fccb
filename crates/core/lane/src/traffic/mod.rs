//! Pacing and admission: when a lane reads each client, for how long, and when it pauses.
//!
//! [`turn`](crate::turn) has the order of the calls.

mod buffers;
mod limits;
mod pace;
mod throttle;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use budget::{Account, Budget, Charge, Limit, LimitCounts, LogRate};
use ledger::Time;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::buffers::{ClientBuffers, Leftover, Review};
pub use self::limits::Limits;
pub use self::pace::{Pace, Pacing, Pause};
use self::throttle::Throttle;
use topics::ClientId;

/// Well within the shortest keep-alive that a client can ask for, which is a second.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(400);
/// Some requests cost far more time than their bytes suggest. So a turn that has lasted this long has only as
/// long again for any one holder, and the other requests wait for the next turn.
const TIME_SLICE: Duration = Duration::from_millis(10);
/// Plain publishes, acks and grants are so cheap that the clock is read only after this many of them.
const CHEAP_REQUESTS_PER_CLOCK_READ: usize = 64;
/// A consumer gets its permits' worth once in two or three turns, so turns that grew with an overload would leave it ever
/// further behind. Once a turn has taken this many publishes, the busy publishers wait for the next, where they come first.
const PUBLISHES_PER_TURN: usize = 4096;
/// A publisher is busy if its last read had this many.
const BUSY_PUBLISHES: usize = 4;

/// What pacing and admission need to know of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A message to store.
    Publish,
    /// One that may have to be decompressed, which can be slow.
    CompressedPublish,
    /// A consumer's acknowledgement.
    Ack,
    /// A consumer makes room for more messages.
    Grant {
        /// The id that its connection gave it.
        consumer: u64,
        /// How many more messages it can take.
        permits: u32,
    },
    /// Anything else. It may be slow.
    Other,
}

/// What the driver must do with a request that it has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Hand it to the lane.
    Take,
    /// Hand it to the lane, and stop letting the connection's deliveries gather.
    TakeAndHurry,
    /// Put it back, and leave the connection unread until [`Traffic::resume_publishers`] names it.
    Throttle,
}

/// One client's share of one turn.
#[derive(Debug)]
pub struct TimeSlice {
    client: ClientId,
    began: Time,
    deadline: Time,
    /// Who pays for the time, if the turn was already long.
    payer: Option<Account>,
    requests: usize,
    publishes: usize,
    /// How many of the requests were acks or grants.
    answers: usize,
}

impl TimeSlice {
    /// Whose share it is.
    #[inline]
    pub fn client(&self) -> ClientId {
        self.client
    }

    /// Whether the client has only answered deliveries. Such a client may be read beyond its share of a turn's bytes: the
    /// lane has caused that work itself, and grants that lie behind acks would stop the deliveries.
    #[inline]
    pub fn has_only_answers(&self) -> bool {
        self.answers > 0 && self.answers == self.requests
    }

    /// Whether the client's other requests must wait for the next turn, now that `work` is done.
    #[inline]
    pub fn is_out_of_time(&self, work: Work, clock: impl FnOnce() -> Time) -> bool {
        let should_look = matches!(work, Work::CompressedPublish | Work::Other)
            || self.requests.is_multiple_of(CHEAP_REQUESTS_PER_CLOCK_READ);
        should_look && clock() >= self.deadline
    }
}

struct Connection {
    holder: Arc<str>,
    time: Account,
    /// Its part of the broker's limit on connections. `None` until it has authenticated.
    _charge: Option<Charge>,
}

/// The pacing and admission of one lane.
pub struct Traffic {
    /// The length of the lane's turns.
    pub pace: Pace,
    /// The memory of the clients' connections.
    pub buffers: ClientBuffers,
    /// Limits the log lines that clients can cause.
    pub log_rate: LogRate,
    connections: FxHashMap<ClientId, Connection>,
    /// Until this time the turn is short, and is not accounted for at all.
    short_until: Time,
    /// The microseconds of a long turn, and what has been spent of this one's.
    time: Budget,
    time_spent: Vec<Charge>,
    throttle: Throttle,
    /// How many publishes this turn has taken.
    publishes: usize,
    busy_publishers: FxHashSet<ClientId>,
    /// Those that are left unread because of a topic's rate. That does not mean that the lane is behind.
    resting: BTreeSet<ClientId>,
    keep_alive_due: Time,
}

impl Traffic {
    /// A lane without connections. `frame_bytes_max` is the size of the largest request or message.
    pub fn new(limits: &Limits, pacing: Pacing, frame_bytes_max: usize, now: Time) -> Self {
        Self {
            pace: Pace::new(pacing, now),
            buffers: ClientBuffers::new(limits, frame_bytes_max),
            log_rate: LogRate::default(),
            connections: FxHashMap::default(),
            short_until: now,
            time: Budget::new(TIME_SLICE.as_micros() as usize / 3 * 4),
            time_spent: Vec::new(),
            throttle: Throttle::default(),
            publishes: 0,
            busy_publishers: FxHashSet::default(),
            resting: BTreeSet::new(),
            keep_alive_due: Time::default(),
        }
    }

    /// Notes a connection that has yet to show its token. The driver bounds its buffers until then.
    pub fn open_unauthenticated(&mut self, client: ClientId, address: &str) {
        let time = self.time.account(address);
        self.connections.insert(client, Connection { holder: address.into(), time, _charge: None });
    }

    /// Counts a connection against `account`, which is the holder's share of the broker's connections. The error is
    /// what to tell the client before closing it.
    pub fn open(&mut self, client: ClientId, holder: &str, account: &Account) -> Result<(), String> {
        // A connection that came through a door is opened again once its holder is known, and must not count twice.
        self.close(client);
        let Some(charge) = account.try_charge(1) else {
            self.buffers.limits_hit.count(Limit::Connections);
            return Err(format!(
                "{holder} has {} connections to this broker, which is its share; close some, or raise {} and \
                 the broker's limit on open files",
                account.held(),
                Limit::Connections
            ));
        };
        let time = self.time.account(holder);
        let holder = Arc::from(holder);
        self.buffers.open(client, &holder);
        self.connections.insert(client, Connection { holder, time, _charge: Some(charge) });
        Ok(())
    }

    /// Whose share a connection uses, while it is open.
    pub fn holder_of(&self, client: ClientId) -> Option<&str> {
        self.connections.get(&client).map(|connection| &*connection.holder)
    }

    /// Refunds all that a connection holds.
    pub fn close(&mut self, client: ClientId) {
        self.connections.remove(&client);
        self.resting.remove(&client);
        self.busy_publishers.remove(&client);
        self.buffers.close(client);
    }

    /// Counts and logs that a connection is about to be closed because of `limit`.
    pub fn note_cut_off(&mut self, client: ClientId, limit: Limit) {
        self.buffers.limits_hit.count(limit);
        if let Some(Connection { holder, .. }) = self.connections.get(&client)
            && self.log_rate.allows(self.buffers.now)
        {
            tracing::warn!(%holder, "closing a connection that holds buffers while its holder is over its share of {limit}");
        }
    }

    /// Gives every holder its time again.
    pub fn begin_turn(&mut self, now: Time) {
        self.buffers.now = now;
        self.short_until = now + TIME_SLICE;
        self.time_spent.clear();
        self.publishes = 0;
    }

    /// `None` if the read must wait for the next turn, because the client's holder has had its share of this one, or busy
    /// publishers have had theirs.
    pub fn begin_read(&mut self, client: ClientId, now: Time) -> Option<TimeSlice> {
        let slice = |deadline, payer| TimeSlice {
            client,
            began: now,
            deadline,
            payer,
            requests: 0,
            publishes: 0,
            answers: 0,
        };
        if self.publishes >= PUBLISHES_PER_TURN && self.busy_publishers.contains(&client) {
            return None;
        }
        if now < self.short_until {
            return Some(slice(self.short_until + TIME_SLICE, None));
        }
        let Some(Connection { time, .. }) = self.connections.get(&client) else {
            return Some(slice(now, None));
        };
        if time.room() == 0 {
            probe::reached("traffic: a read waits for the next turn");
            self.buffers.limits_hit.count(Limit::TimeSlice);
            return None;
        }
        Some(slice(now + Duration::from_micros(time.room() as u64), Some(time.clone())))
    }

    /// Decides about the client's next request. `has_room` says whether the lane accepts publishes.
    #[inline]
    pub fn admit(&mut self, slice: &mut TimeSlice, work: Work, has_room: bool) -> Verdict {
        if matches!(work, Work::Publish | Work::CompressedPublish) && !has_room {
            probe::reached("traffic: a publisher is throttled");
            self.throttle.hold(slice.client, slice.requests > 0);
            return Verdict::Throttle;
        }
        slice.requests += 1;
        slice.answers += usize::from(matches!(work, Work::Ack | Work::Grant { .. }));
        self.pace.count_request();
        match work {
            Work::Grant { consumer, permits } if self.pace.count_grant(slice.client, consumer, permits) => {
                Verdict::TakeAndHurry
            }
            Work::Publish | Work::CompressedPublish => {
                slice.publishes += 1;
                self.pace.count_publisher(slice.client);
                Verdict::Take
            }
            Work::Ack | Work::Grant { .. } | Work::Other => Verdict::Take,
        }
    }

    /// Notes that a client is left unread because of a topic's rate.
    pub fn begin_rest(&mut self, client: ClientId) {
        self.resting.insert(client);
    }

    /// Returns whether it has been left unread, and must be resumed.
    pub fn end_rest(&mut self, client: ClientId) -> bool {
        self.resting.remove(&client)
    }

    /// Counts a read that has ended because its [`TimeSlice`] has.
    pub fn note_out_of_time(&mut self) {
        probe::reached("traffic: a read runs out of time");
        self.buffers.limits_hit.count(Limit::TimeSlice);
    }

    /// Charges the client's holder for the time that the read took.
    pub fn end_read(&mut self, slice: TimeSlice, clock: impl FnOnce() -> Time) {
        self.publishes += slice.publishes;
        if slice.publishes < BUSY_PUBLISHES {
            self.busy_publishers.remove(&slice.client);
        } else if self.connections.contains_key(&slice.client) {
            self.busy_publishers.insert(slice.client);
        }
        if let Some(payer) = slice.payer {
            self.time_spent.push(payer.charge((clock() - slice.began).as_micros() as usize));
        }
    }

    /// The clients that are being left unread or are on slow links, once in each interval. Their pings and pongs are
    /// stuck behind messages, so each side must be told that the other is alive, or an overload would become a storm of
    /// reconnects. The driver reports each of them to the lane as throttled.
    pub fn keep_alives(&mut self, now: Time) -> Vec<ClientId> {
        if now < self.keep_alive_due {
            return Vec::new();
        }
        self.keep_alive_due = now + KEEP_ALIVE_INTERVAL;
        self.throttle.retain(|client| self.connections.contains_key(&client));
        let slow: Vec<_> = self.buffers.slow_links(KEEP_ALIVE_INTERVAL).collect();
        let unread: Vec<_> = self
            .throttle
            .waiting()
            .chain(self.resting.iter().copied())
            .chain(self.buffers.awaiting_input())
            .collect();
        for &client in &unread {
            probe::reached("traffic: a throttled client is kept alive");
            self.buffers.excuse_input(client);
        }
        [unread, slow].concat()
    }

    /// The throttled clients to read in the next turn. Call it only while the lane accepts publishes.
    pub fn resume_publishers(&mut self) -> &[ClientId] {
        self.throttle.resume_some()
    }

    /// How many clients wait for the lane to accept publishes.
    pub fn throttled_clients(&self) -> usize {
        self.throttle.waiting().len()
    }

    /// How often each limit has been reached.
    pub fn limits_hit(&self) -> LimitCounts {
        self.buffers.limits_hit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_a_turn_has_had_enough_publishes_only_busy_publishers_wait() {
        let mut traffic = Traffic::new(&Limits::default(), Pacing::default(), 1 << 20, Time(0));
        let [busy, also_busy, quiet, consumer] = [1, 2, 3, 4].map(ClientId);
        let works = [
            (busy, Work::Publish, PUBLISHES_PER_TURN),
            (also_busy, Work::Publish, 50),
            (quiet, Work::Publish, 1),
            (consumer, Work::Ack, 5000),
        ];
        works.iter().for_each(|&(client, ..)| traffic.open_unauthenticated(client, "holder"));
        let mut turn = || {
            traffic.begin_turn(Time(0));
            works.map(|(client, work, count)| {
                let mut slice = traffic.begin_read(client, Time(0))?;
                (0..count).for_each(|_| _ = traffic.admit(&mut slice, work, true));
                let has_only_answers = slice.has_only_answers();
                traffic.end_read(slice, || Time(0));
                Some(has_only_answers)
            })
        };
        assert_eq!(turn(), [Some(false), Some(false), Some(false), Some(true)]);
        assert_eq!(turn(), [Some(false), None, Some(false), Some(true)]);
    }

    #[test]
    fn in_a_long_turn_a_holder_waits_once_it_has_had_its_share_and_another_does_not() {
        let mut traffic = Traffic::new(&Limits::default(), Pacing::default(), 1 << 20, Time(0));
        let [busy, its_other, quiet] = [1, 2, 3].map(ClientId);
        for (client, holder) in [(busy, "busy"), (its_other, "busy"), (quiet, "quiet")] {
            traffic.open_unauthenticated(client, holder);
        }
        for turn in [Time(0), Time(1_000_000)] {
            traffic.begin_turn(turn);
            let (long, much_later) = (turn + TIME_SLICE, turn + 50 * TIME_SLICE);
            let slice = traffic.begin_read(busy, long).expect("each turn gives it time again");
            assert!(!slice.is_out_of_time(Work::Other, || long));
            assert!(slice.is_out_of_time(Work::Other, || much_later));
            traffic.end_read(slice, || much_later);
            assert!(traffic.begin_read(its_other, much_later).is_none());
            assert!(traffic.begin_read(quiet, much_later).is_some());
        }
    }
}
