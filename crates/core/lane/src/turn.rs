//! The order of a turn, which the broker's event loop and the simulator share.
//!
//! A turn hands the lane all that has arrived, and then writes all that it has to say, so the busier the lane, the more
//! messages share each frame and each system call. A driver only finds out what has arrived, and moves the bytes:
//!
//! 1. It gives what the cluster has said to [`Server::handle`], and calls [`Traffic::begin_turn`].
//! 2. For each client that has sent something, it calls [`Traffic::begin_read`], then [`Server::read`] or
//!    [`Server::take`] for as long as they say [`Step::Next`], and then [`Traffic::end_read`].
//! 3. It calls [`Server::end_turn`].
//! 4. It pauses as [`Pace::pause_after`](crate::traffic::Pace::pause_after) says, and counts the turn.

use ledger::{Now, Time};
use topics::ClientId;

use crate::port::{Input, LinkId, Peers};
use crate::server::{Server, ServerInput};
use crate::sessions::{Decoded, Lent, Others, Sessions, Speaks};
use crate::traffic::{TimeSlice, Traffic, Verdict, Work};

/// What a turn needs of the sockets and the clock.
pub trait Driver: Peers {
    /// The lane's pacing and admission.
    fn traffic(&mut self) -> &mut Traffic;

    /// The time, which goes on during a turn.
    fn time(&self) -> Time;

    /// Stops letting a client's deliveries gather.
    fn hurry(&mut self, client: ClientId);

    /// Reads a client again, from the next turn on.
    fn resume(&mut self, client: ClientId);

    /// Whether any input has been left for the next turn.
    fn has_unread(&self) -> bool;

    /// Closes the connections that hold buffers for too long.
    fn review_buffers(&mut self);

    /// A connection that the driver has closed while the lane was running, and of which the lane has yet to hear.
    fn next_closing(&mut self) -> Option<Closing>;

    /// Writes what the turn has queued, apart from deliveries that may still gather.
    fn write(&mut self);
}

/// See [`Driver::next_closing`].
#[derive(Clone, Copy, Debug)]
pub enum Closing {
    /// A client's.
    Client(ClientId),
    /// One to a storage node.
    Link(LinkId),
}

/// How the reading of a client goes on, once one of its frames has been offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The frame was taken, and the next may follow.
    Next,
    /// The frame was taken, and the client's others must wait for the next turn.
    OutOfTime,
    /// The frame was not taken. The client is left unread until [`Driver::resume`] names it.
    Throttled,
}

impl<A: Sessions, B: Sessions, C: Sessions> Server<A, B, C> {
    /// Asks for what is kept about a client, so that it arrives while the driver reads that client's socket.
    #[inline]
    pub fn prefetch(&self, client: ClientId) {
        self.first.prefetch(client);
        self.second.prefetch(client);
        self.lane.prefetch_routes(client);
    }

    /// Offers the first frame of what a client has sent, in whichever protocol that client speaks.
    #[inline(always)]
    pub fn read<D: Driver>(
        &mut self,
        now: Now,
        slice: &mut TimeSlice,
        bytes: &[u8],
        driver: &mut D,
    ) -> Decoded<Step>
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        if self.chooses_second(slice.client(), bytes, now) {
            let (second, ref mut lent) = self.lend_to_second(driver);
            read(second, now, slice, bytes, lent)
        } else if self.chooses_third(slice.client(), bytes, now) {
            let (third, ref mut lent) = self.lend_to_third(driver);
            read(third, now, slice, bytes, lent)
        } else {
            let (first, ref mut lent) = self.lend_to_first(driver);
            read(first, now, slice, bytes, lent)
        }
    }

    /// Offers a frame of the first protocol, which needs no decoding. `receive` gives it up if it is taken.
    pub fn take<D: Driver>(
        &mut self,
        now: Now,
        slice: &mut TimeSlice,
        work: Work,
        receive: impl FnOnce(&mut D) -> A::Frame,
        driver: &mut D,
    ) -> Step
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        let (first, ref mut lent) = self.lend_to_first(driver);
        take(first, now, slice, work, receive, lent)
    }

    /// Flushes the lane, writes what it has said, and lets publishers go on if it has room for them.
    pub fn end_turn<D: Driver>(&mut self, now: Now, driver: &mut D)
    where
        A: Speaks<D>,
        B: Speaks<D>,
        C: Speaks<D>,
    {
        for client in driver.traffic().keep_alives(now.time) {
            self.handle(now, ServerInput::ClientThrottled(client), driver);
        }
        driver.review_buffers();
        self.lane.set_behind(driver.has_unread() || driver.traffic().throttled_clients() > 0);
        loop {
            self.flush(now, driver);
            let closed = match driver.next_closing() {
                Some(Closing::Client(client)) => ServerInput::ClientClosed(client),
                Some(Closing::Link(link)) => ServerInput::Cluster(Input::LinkClosed(link)),
                None => break,
            };
            self.handle(now, closed, driver);
        }
        driver.write();
        let relieved = self.second.take_relieved().into_iter().chain(self.third.take_relieved());
        for client in self.lane.take_rested().into_iter().chain(relieved) {
            if driver.traffic().end_rest(client) {
                driver.resume(client);
            }
        }
        if self.lane.accepts_publishes() {
            let resumed = driver.traffic().resume_publishers().to_vec();
            for client in resumed {
                driver.resume(client);
            }
        }
    }
}

#[inline(always)]
fn read<S: Speaks<D>, D: Driver>(
    sessions: &mut S,
    now: Now,
    slice: &mut TimeSlice,
    bytes: &[u8],
    lent: &mut Lent<impl Others<D>, D>,
) -> Decoded<Step> {
    match sessions.decode_for(slice.client(), bytes) {
        Decoded::Frame(frame, length) => {
            Decoded::Frame(take(sessions, now, slice, S::work_of(&frame), |_| frame, lent), length)
        }
        Decoded::Partial(needed) => Decoded::Partial(needed),
        Decoded::Malformed(reason) => Decoded::Malformed(reason),
    }
}

#[inline(always)]
fn take<S: Speaks<D>, D: Driver>(
    sessions: &mut S,
    now: Now,
    slice: &mut TimeSlice,
    work: Work,
    receive: impl FnOnce(&mut D) -> S::Frame,
    lent: &mut Lent<impl Others<D>, D>,
) -> Step {
    let client = slice.client();
    if lent.lane.must_run_gathered(client, work) {
        run_gathered(sessions, lent);
    }
    let is_resting = lent.lane.is_resting(client) && matches!(work, Work::Publish | Work::CompressedPublish);
    if is_resting || sessions.must_wait(client, work) {
        lent.driver.traffic().begin_rest(client);
        return Step::Throttled;
    }
    match lent.driver.traffic().admit(slice, work, lent.lane.accepts_publishes()) {
        Verdict::Take => {}
        Verdict::TakeAndHurry => lent.driver.hurry(client),
        Verdict::Throttle => return Step::Throttled,
    }
    let frame = receive(lent.driver);
    let now = Now { time: lent.lane.set_time(now), ..now };
    sessions.on_frame(client, frame, now, lent);
    if matches!(work, Work::CompressedPublish) {
        // Checking it may be slow, and that time is this client's.
        run_gathered(sessions, lent);
    }
    if slice.is_out_of_time(work, || lent.driver.time()) {
        lent.driver.traffic().note_out_of_time();
        return Step::OutOfTime;
    }
    Step::Next
}

fn run_gathered<S: Speaks<D>, D: Driver>(sessions: &mut S, lent: &mut Lent<impl Others<D>, D>) {
    let (lane, wires) = &mut lent.with(sessions);
    lane.run_gathered(wires);
}
