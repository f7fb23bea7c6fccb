//! How the control thread reaches a lane, and learns how it is doing, without ever waiting for its loop.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use budget::{Account, Budget, Charge};
use lane::beat::{Cuts, Step};
use lane::{Input, LaneStats, Timeline};
use metadata::catalogue::Room;
use mqtt::Mover;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;
use topics::admin::{Outcome, Request, RequestId};
use transport::own_core::Binding;
use transport::{Socket, Waker};
use web_console::Timelines;

/// A lane that lets this much pile up is beyond recovery, and the process ends. The answers to its clients' questions do not
/// count, since clients decide how many there are. Each question is charged until its answer has been handled.
pub const INBOX_BATCHES: usize = 1 << 16;

const ASKERS_MAX: usize = 4096;

pub const REPORT_INTERVAL: Duration = Duration::from_millis(100);

const HUNG_AFTER: Duration = Duration::from_secs(3);

const MAILBOX_MAX: usize = 1024;

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub lane: LaneStats,
    pub sockets: SocketStats,
    pub cpu_time: Duration,
}

impl Report {
    /// Call it on the lane's thread.
    pub fn new(lane: LaneStats, sockets: SocketStats) -> Self {
        let cpu_time = clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative");
        Self { lane, sockets, cpu_time }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SocketStats {
    pub throttled_clients: usize,
    pub input_bytes: usize,
    pub output_bytes: usize,
    pub limits_hit: budget::LimitCounts,
    pub malformed_frames: u64,
    /// The messages of Kafka's producers that are not idempotent.
    pub unprotected_messages: u64,
    pub overrun_links: u64,
    pub turns: u64,
    /// The time spent in them, and in all.
    pub busy: Duration,
    pub age: Duration,
}

/// Inputs for a lane, and the room that they take up until it has handled them.
pub struct Batch {
    pub inputs: Vec<Input>,
    _room: Room,
    _place: Option<Charge>,
}

#[derive(Clone)]
pub struct LaneHandle(Arc<Shared>);

struct Shared {
    inbox: Sender<Batch>,
    /// The batches there that count towards [`INBOX_BATCHES`].
    places: Account,
    /// What the broker's other lanes have written.
    mailbox: Mutex<Vec<lane::Mail>>,
    /// The devices that they have moved here. The limit on connections bounds them.
    movers: Mutex<Vec<(Socket, Mover)>>,
    waker: Arc<Waker>,
    report: Mutex<(Instant, Report)>,
    askers: Mutex<BTreeMap<RequestId, oneshot::Sender<Outcome>>>,
    /// Who waits for each step of a beat, in order.
    keepers: Mutex<VecDeque<oneshot::Sender<Cuts>>>,
    timelines: Timelines,
    binding: Binding,
}

impl LaneHandle {
    pub fn new(waker: Arc<Waker>, timelines: Timelines) -> (Self, Receiver<Batch>) {
        let (inbox, receiver) = mpsc::channel();
        let report = Mutex::new((Instant::now(), Report::default()));
        (
            Self(Arc::new(Shared {
                inbox,
                places: Budget::<()>::new(INBOX_BATCHES).account(&()),
                waker,
                report,
                askers: Mutex::default(),
                mailbox: Mutex::default(),
                movers: Mutex::default(),
                keepers: Mutex::default(),
                timelines,
                binding: Binding::default(),
            })),
            receiver,
        )
    }

    pub fn send(&self, inputs: Vec<Input>) {
        assert!(self.0.places.held() < INBOX_BATCHES, "a lane has stopped taking input");
        self.post(Batch { inputs, _room: Room::default(), _place: Some(self.0.places.charge(1)) });
    }

    /// Sends the answer to something that the lane has asked for a client.
    pub fn send_answer(&self, answer: Input, room: Room) {
        self.post(Batch { inputs: vec![answer], _room: room, _place: None });
    }

    fn post(&self, batch: Batch) {
        // Otherwise the lane has ended, and has told the control thread why.
        if self.0.inbox.send(batch).is_ok() {
            self.0.waker.wake().expect("a waker stays usable");
        }
    }

    /// Passes on another lane's mail, unless too much is unread. Its senders then ask again.
    pub fn offer(&self, mail: lane::Mail) {
        let mut mailbox = self.0.mailbox.lock().expect("a panic ends the process");
        let unread = mailbox.len();
        if unread < MAILBOX_MAX {
            mailbox.push(mail);
        }
        drop(mailbox);
        if unread == 0 {
            self.0.waker.wake().expect("a waker stays usable");
        }
    }

    pub fn take_mail(&self) -> Vec<lane::Mail> {
        std::mem::take(&mut self.0.mailbox.lock().expect("a panic ends the process"))
    }

    pub fn move_in(&self, socket: Socket, mover: Mover) {
        let mut movers = self.0.movers.lock().expect("a panic ends the process");
        movers.push((socket, mover));
        if movers.len() == 1 {
            self.0.waker.wake().expect("a waker stays usable");
        }
    }

    pub fn take_movers(&self) -> Vec<(Socket, Mover)> {
        std::mem::take(&mut self.0.movers.lock().expect("a panic ends the process"))
    }

    /// Passes on an operator's request, unless too many are unanswered: then `asker` is dropped.
    pub fn ask(&self, id: RequestId, request: Request, asker: oneshot::Sender<Outcome>) {
        let mut askers = self.0.askers.lock().expect("a panic ends the process");
        if askers.len() < ASKERS_MAX {
            askers.insert(id, asker);
            self.send(vec![Input::Admin(id, request)]);
        }
    }

    pub fn answer(&self, id: RequestId, outcome: Outcome) {
        let asker = self.0.askers.lock().expect("a panic ends the process").remove(&id);
        // The HTTP client may have given up.
        asker.and_then(|asker| asker.send(outcome).ok());
    }

    /// Passes on a step of a beat, unless too many are unanswered: then no answer comes.
    pub fn beat(&self, step: Step) -> oneshot::Receiver<Cuts> {
        let (keeper, answer) = oneshot::channel();
        let mut keepers = self.0.keepers.lock().expect("a panic ends the process");
        if keepers.len() < ASKERS_MAX {
            keepers.push_back(keeper);
            self.send(vec![Input::Beat(step)]);
        }
        answer
    }

    pub fn answer_beat(&self, cuts: Cuts) {
        let keeper = self.0.keepers.lock().expect("a panic ends the process").pop_front();
        keeper.and_then(|keeper| keeper.send(cuts).ok());
    }

    pub fn publish(&self, report: Report, timelines: impl Iterator<Item = Timeline>) {
        timelines.for_each(|timeline| self.0.timelines.push(timeline));
        *self.0.report.lock().expect("a panic ends the process") = (Instant::now(), report);
    }

    pub fn report(&self) -> Report {
        self.0.report.lock().expect("a panic ends the process").1.clone()
    }

    pub fn binding(&self) -> Binding {
        self.0.binding.clone()
    }

    /// A lane that has missed a report may be waiting for its core.
    pub fn unbind_if_still(&self) {
        if self.still_for() > 2 * REPORT_INTERVAL
            && let Err(error) = self.0.binding.release()
        {
            tracing::warn!(%error, "cannot free a lane that stands still from its core");
        }
    }

    pub fn is_hung(&self) -> bool {
        self.still_for() > HUNG_AFTER
    }

    /// The time since its last report.
    pub fn still_for(&self) -> Duration {
        self.0.report.lock().expect("a panic ends the process").0.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use ledger::meta::MetaId;

    use super::*;

    #[test]
    fn no_number_of_answers_fills_an_inbox() {
        let network = transport::Network::<()>::new().unwrap();
        let (lane, inbox) = LaneHandle::new(network.waker(), Timelines::default());
        for id in 0..2 * INBOX_BATCHES as u64 {
            lane.send_answer(Input::Catalogue(MetaId(id), None), Room::default());
        }
        lane.send(Vec::new());
        assert_eq!(inbox.try_iter().count(), 2 * INBOX_BATCHES + 1);
    }
}
