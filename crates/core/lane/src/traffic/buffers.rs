//! How much of a lane's input and output buffers each connection may hold.
//!
//! A connection's holder is the subject of its token. In a broker without credentials, it is the address that it
//! calls from. [`Buffers`] shares the memory among holders. This file says what is charged, and when.

use std::sync::Arc;
use std::time::Duration;

use budget::{Account, Buffers, Limit, LimitCounts, SMALL_BYTES};
use ledger::Time;

use super::limits::Limits;
use topics::ClientId;

/// With more than this waiting for a client, it is sent no more messages.
const QUEUE_BYTES_MAX: usize = 256 << 10;
/// How often the lane looks for connections that have stopped moving.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// What a read has left in a connection's input buffer.
#[derive(Clone, Copy, Debug)]
pub struct Leftover {
    /// The bytes that are left.
    pub bytes: usize,
    /// The whole length of the request that they begin, if it is unfinished and its length is known.
    pub needed: Option<usize>,
    /// Whether the read has handled any request.
    pub has_advanced: bool,
}

/// What the driver must do about connections that have stopped moving.
#[derive(Debug, Default)]
pub struct Review {
    /// Close these, because they hold memory that others wait for.
    pub stalled: Vec<(ClientId, Limit)>,
    /// Try a write on these, and report their output. The kernel tells of room only when a third of its buffer is
    /// free, which can take a slow link minutes. The report also ends a reservation that nothing has used.
    pub unsure: Vec<ClientId>,
}

/// The buffers of one lane's client connections.
pub struct ClientBuffers {
    input: Buffers,
    output: Buffers,
    stall_after: Duration,
    /// The size of the largest request or message.
    frame_bytes_max: usize,
    review_at: Time,
    /// When the present turn began.
    pub(super) now: Time,
    pub(super) limits_hit: LimitCounts,
}

impl ClientBuffers {
    pub(super) fn new(limits: &Limits, frame_bytes_max: usize) -> Self {
        Self {
            input: Buffers::new(limits.input_bytes, frame_bytes_max),
            output: Buffers::new(limits.output_bytes, frame_bytes_max),
            stall_after: Duration::from_secs(limits.stall_seconds),
            frame_bytes_max,
            review_at: Time::default(),
            now: Time::default(),
            limits_hit: LimitCounts::default(),
        }
    }

    pub(super) fn open(&mut self, client: ClientId, holder: &Arc<str>) {
        self.input.open(client.0, holder);
        self.output.open(client.0, holder);
    }

    pub(super) fn close(&mut self, client: ClientId) {
        self.input.close(client.0);
        self.output.close(client.0);
    }

    /// What is charged for requests that have not been handled.
    pub fn input_bytes(&self) -> usize {
        self.input.used()
    }

    /// What is charged for output that clients have not read.
    pub fn output_bytes(&self) -> usize {
        self.output.used()
    }

    /// How many unhandled bytes a connection may have after its next read.
    pub fn input_max(&self, client: ClientId) -> usize {
        if self.input.is_quiet() { usize::MAX } else { self.input.covered(client.0) }
    }

    /// Charges for what a read has left. If this returns false, the connection must be left unread until
    /// [`Self::wake_readers`] names it.
    #[must_use]
    pub fn charge_input(&mut self, client: ClientId, leftover: Leftover) -> bool {
        let whole = leftover.needed.unwrap_or(leftover.bytes);
        self.input.moved(client.0, self.now);
        // A reservation lasts until its frame has been handled.
        if leftover.has_advanced || whole > self.input.covered(client.0) {
            self.input.hold(client.0, leftover.bytes, whole, self.now);
        }
        let has_room = self.input.reserve(client.0, whole, self.now);
        if !has_room {
            self.limits_hit.count(Limit::InputBytes);
        }
        has_room
    }

    /// The connections that are left unread until their holder has room for their next request.
    pub(super) fn awaiting_input(&self) -> impl Iterator<Item = ClientId> {
        self.input.waiting().map(ClientId)
    }

    /// Notes that the broker, and not the client, is the reason why a connection's input does not move.
    pub(super) fn excuse_input(&mut self, client: ClientId) {
        self.input.moved(client.0, self.now);
    }

    /// The connections that have been carrying large frames for long, and have moved some of them `lately`.
    pub(super) fn slow_links(&self, lately: Duration) -> impl Iterator<Item = ClientId> {
        let ages = self.input.ages(self.now).chain(self.output.ages(self.now));
        let slow = ages.filter(move |&(_, age, still_for)| age >= self.stall_after && still_for <= lately);
        slow.map(|(id, ..)| ClientId(id))
    }

    /// Charges for a connection's output, which now holds `bytes`. Replies cannot wait as messages do, so this returns
    /// false if the connection must be closed for piling them up while its holder is overdrawn.
    #[must_use]
    pub fn charge_output(&mut self, client: ClientId, bytes: usize, has_moved: bool) -> bool {
        let has_piled_up = bytes > self.output.covered(client.0) + SMALL_BYTES;
        self.output.hold(client.0, bytes, bytes, self.now);
        if has_moved {
            self.output.moved(client.0, self.now);
        }
        !(has_piled_up && self.output.account(client.0).is_some_and(Account::is_overdrawn))
    }

    /// How much output may be queued for a connection before its requests are left unread. Deliveries alone stop
    /// short of this, so a consumer's acks are read while it downloads.
    pub fn unread_replies_max(&self, client: ClientId) -> usize {
        let is_beyond_share = |account: &Account| account.room() == 0;
        if !self.output.is_quiet() && self.output.account(client.0).is_some_and(is_beyond_share) {
            SMALL_BYTES
        } else {
            2 * QUEUE_BYTES_MAX + self.frame_bytes_max
        }
    }

    /// How much output may be queued for a connection before it is sent no more messages.
    #[inline]
    pub fn queue_max(&self, client: ClientId) -> usize {
        let has_room =
            self.output.is_quiet() || self.output.has_room(client.0, QUEUE_BYTES_MAX + SMALL_BYTES);
        if has_room { QUEUE_BYTES_MAX } else { SMALL_BYTES }
    }

    /// Makes room for a message that would bring a connection's output to `bytes`. If this returns false, the message
    /// must wait until [`Self::wake_writers`] names the connection.
    pub fn reserve_output(&mut self, client: ClientId, bytes: usize) -> bool {
        // The command in front of a message is small.
        let has_room = self.output.reserve(client.0, bytes + SMALL_BYTES, self.now);
        if !has_room {
            self.limits_hit.count(Limit::OutputBytes);
        }
        has_room
    }

    /// The connections that have waited for input memory, and may be read again.
    pub fn wake_readers(&mut self) -> impl Iterator<Item = ClientId> + use<> {
        self.input.admit(self.now).into_iter().map(ClientId)
    }

    /// The connections that have waited for output memory, and may be sent messages again.
    pub fn wake_writers(&mut self) -> impl Iterator<Item = ClientId> + use<> {
        self.output.admit(self.now).into_iter().map(ClientId)
    }

    /// Looks over the connections that are charged, once in each interval.
    pub fn review(&mut self) -> Review {
        if self.now < self.review_at {
            return Review::default();
        }
        self.review_at = self.now + REVIEW_INTERVAL;
        let stalled = |buffers: &Buffers, patience, limit| {
            buffers.stalled(self.now, patience).into_iter().map(move |id| (ClientId(id), limit))
        };
        let input = stalled(&self.input, self.stall_after, Limit::InputBytes);
        // Output is called stalled only after a write has been tried.
        let output = stalled(&self.output, self.stall_after.max(3 * REVIEW_INTERVAL), Limit::OutputBytes);
        let unsure = self.output.ages(self.now).filter(|&(_, _, still_for)| still_for >= REVIEW_INTERVAL);
        Review {
            stalled: input.chain(output).collect(),
            unsure: unsure.map(|(id, ..)| ClientId(id)).collect(),
        }
    }
}
