//! The way of a change's calls: to the catalogue, and from broker to broker until they find a topic's owner.
//!
//! Any call may be given up by its author, and arrive seconds later all the same.

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use control::changes::{Failure, Kind, RETRY};
use ledger::{Revision, Time};
use metadata_core::catalogue::{self, intents};
use metadata_core::reinstate::last_change;
use metadata_core::{at_once, copy};
use records::intents::{Call, Reply};
use topics::admin::{Outcome, Request, RequestId, Verb};

use super::task::{PATIENCE, Slot, Wish};
use crate::env::Event;
use crate::host::Host;
use crate::interruptions::{self, Progress};
use crate::metadata::{Metadata, catalogue_of, is_in_touch};
use crate::trace::note;
use crate::world::World;

/// The ids of these requests to lanes have this in their upper half. A lane takes those with the top bit set for its own.
const ID_TAG: u64 = 0x24a9_6e5d;
/// The chance that a call to an owner is held up.
const HOLD_UP: f64 = 0.01;
/// The chance that a step of a clearance arrives twice.
const REPEAT: f64 = 0.3;

type Answer = Box<dyn FnOnce(Result<Outcome, Failure>)>;

/// A call that is looking for a topic's owner.
pub struct Asking {
    task: usize,
    author: Host,
    request: Request,
    is_alone: bool,
    until: Time,
    answer: Answer,
}

/// A call to the catalogue of which some transactions may have run.
pub struct Calling {
    task: usize,
    author: Host,
    call: Call,
    request: interruptions::Request<Result<Reply, catalogue::Failure>>,
    slot: Slot<Result<Reply, Failure>>,
}

impl Calling {
    fn new(task: usize, author: Host, path: String, call: Call, slot: Slot<Result<Reply, Failure>>) -> Self {
        let own = call.clone();
        let request =
            interruptions::Request::new(async move |store| intents::carry_out(&store, &path, own).await);
        Self { task, author, call, request, slot }
    }
}

pub enum Step {
    /// An answer reaches the author of this change.
    Answer(usize, Host, Box<dyn FnOnce()>),
    /// A call reaches the catalogue, or an owner, after its author has given it up.
    LateCall(String, Call),
    LateRequest(Request),
    Call(usize, Host, Wish),
    /// A call goes on with its next transaction.
    Resume(Box<Calling>),
    /// The author looks whether the catalogue is saved up to this revision.
    AwaitCopies(usize, Host, Revision, Box<dyn FnOnce()>),
    Request(RequestId, Host),
    Outcome(RequestId, Outcome),
    GiveUp(RequestId),
    DeclareFeed,
}

impl Step {
    pub fn addressee(&self) -> Option<Host> {
        match *self {
            Self::Answer(_, host, _) | Self::Request(_, host) => Some(host),
            _ => None,
        }
    }

    /// Whether a lane's answer with this id belongs here.
    pub fn claims(id: RequestId) -> bool {
        id.0 >> 32 == ID_TAG
    }
}

/// Runs a request of the catalogue on the store in memory, which never waits.
pub fn run_now<T>(request: impl Future<Output = Result<T, catalogue::Failure>>) -> Result<T, Failure> {
    match pin!(request).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(Ok(answer)) => Ok(answer),
        Poll::Ready(Err(catalogue::Failure::Refused(refusal))) => Err(refusal.into()),
        Poll::Ready(Err(catalogue::Failure::Store(error))) => Err(Kind::Unavailable.because(error)),
        Poll::Pending => unreachable!("memory never waits"),
    }
}

fn unanswered() -> Failure {
    Kind::Unavailable.because("nobody has answered")
}

impl World {
    pub(super) fn advance_change(&mut self, number: usize) {
        let Some(task) = self.changes.tasks.get(&number).filter(|task| self.is_alive(task)) else { return };
        let (author, is_alone) = (Host::Broker(task.broker), task.is_alone);
        let now = self.brokers[task.broker].clock.read(self.env.now()).time;
        let (wishes, outcome) = self.changes.tasks.get_mut(&number).expect("it was just found").advance(now);
        for wish in wishes {
            match wish {
                Wish::Sleep(duration, slot) => self.answer(duration, number, author, move || slot.fill(())),
                Wish::Saved(slot) => self.await_copies(number, author, move || slot.fill(())),
                Wish::Catalogue(..) => self.send_change_step(Step::Call(number, author, wish)),
                Wish::Owner(topic, verb, slot) => {
                    let (request, until) = (Request { topic, verb }, self.env.now() + PATIENCE);
                    let answer = Box::new(move |outcome| slot.fill(outcome));
                    self.ask_owner(Asking { task: number, author, request, is_alone, until, answer }, author);
                }
            }
        }
        if let Poll::Ready(outcome) = outcome {
            self.end_change(number, outcome);
        }
    }

    pub fn on_change_step(&mut self, step: Step) {
        match step {
            Step::Answer(number, _, fill) => {
                fill();
                self.advance_change(number);
            }
            Step::Call(number, author, Wish::Catalogue(path, call, slot)) => {
                if is_in_touch(&self.env, author) && !self.nemesis.dice.chance(self.metadata.flakiness) {
                    return self.advance_call(Calling::new(number, author, path, call, slot));
                }
                self.hold_up(Step::LateCall(path, call));
                let delay = self.nemesis.dice.millis(1..=2_000);
                self.answer(delay, number, author, move || slot.fill(Err(unanswered())));
            }
            Step::AwaitCopies(number, ..) if !self.changes.tasks.contains_key(&number) => {}
            Step::AwaitCopies(number, author, revision, fill) => {
                let saved = at_once(copy::saved(&self.metadata.store, self.scenario.settings.replication));
                let nodes = at_once(metadata_core::cluster::storage_nodes(&self.metadata.store));
                let is_founded =
                    ledger::catalogue_copy::has_enough_keepers(&nodes, self.scenario.settings.replication);
                if saved >= revision && is_founded && is_in_touch(&self.env, author) {
                    return self.answer(Duration::ZERO, number, author, fill);
                }
                self.env
                    .agenda
                    .after(RETRY, Event::Change(Box::new(Step::AwaitCopies(number, author, revision, fill))));
            }
            Step::Resume(calling)
                if self.changes.tasks.get(&calling.task).is_some_and(|it| self.is_alive(it)) =>
            {
                if is_in_touch(&self.env, calling.author) {
                    return self.advance_call(*calling);
                }
                let Calling { task, author, slot, .. } = *calling;
                self.answer(RETRY, task, author, move || slot.fill(Err(unanswered())));
            }
            Step::Resume(_) => {}
            Step::Call(..) => unreachable!("only the catalogue's calls travel so"),
            Step::LateCall(path, call) => {
                self.changes.held_up -= 1;
                note!(self.env, "metadata runs late: {call:?}");
                let Metadata { store, interruptions, mirrors, .. } = &mut self.metadata;
                let mut late = interruptions::Request::new(async move |store| {
                    intents::carry_out(&store, &path, call).await
                });
                late.advance(store, mirrors.is_some(), Host::Metadata, interruptions);
                self.metadata.notify(&mut self.env);
            }
            Step::LateRequest(request) => {
                self.changes.held_up -= 1;
                probe::reached("change: a request arrives long after it was given up");
                for broker in self.brokers.iter_mut().filter(|broker| !self.paused.contains_key(&broker.host))
                {
                    broker.ask_lane(
                        &mut self.env,
                        RequestId(ID_TAG << 32),
                        request.clone(),
                        self.scenario.settings.shards,
                    );
                }
            }
            Step::Request(id, to) => {
                if let Some(asking) =
                    self.changes.asking.get(&id).filter(|it| self.env.network.reaches(it.author, to))
                {
                    let shards = self.scenario.settings.shards;
                    if self.brokers[to.number()]
                        .ask_lane(&mut self.env, id, asking.request.clone(), shards)
                        .is_none()
                    {
                        self.send_change_step(Step::Outcome(id, Outcome::NotNow));
                    }
                }
            }
            Step::Outcome(id, outcome) => self.on_owners_outcome(id, outcome),
            Step::DeclareFeed => self.declare_feed(),
            Step::GiveUp(id) => {
                if let Some(asking) = self.changes.asking.remove(&id) {
                    self.conclude_asking(asking, Err(unanswered()));
                }
            }
        }
    }

    fn advance_call(&mut self, mut calling: Calling) {
        let Metadata { store, interruptions, mirrors, .. } = &mut self.metadata;
        let progress = calling.request.advance(store, mirrors.is_some(), calling.author, interruptions);
        let reply = match progress {
            Progress::Ended(reply) => run_now(std::future::ready(reply)),
            Progress::Abandoned => Err(unanswered()),
            Progress::Paused(delay) => {
                self.metadata.notify(&mut self.env);
                return self.env.agenda.after(delay, Event::Change(Box::new(Step::Resume(calling.into()))));
            }
        };
        let Calling { task, author, call, slot, .. } = calling;
        note!(self.env, "metadata runs for change {task}: {call:?} -> {reply:?}");
        self.metadata.notify(&mut self.env);
        if call.awaits_copies() && self.scenario.has_schemas && self.scenario.copies_catalogue() {
            return self.await_copies(task, author, move || slot.fill(reply));
        }
        let latency = self.env.network.latency();
        self.answer(latency, task, author, move || slot.fill(reply));
    }

    fn await_copies(&mut self, task: usize, author: Host, fill: impl FnOnce() + 'static) {
        let catalogue = catalogue_of(&self.metadata.store);
        let revision = last_change(&catalogue).map_or(Revision::ABSENT, |(_, write)| write.revision);
        self.send_change_step(Step::AwaitCopies(task, author, revision, Box::new(fill)));
    }

    fn ask_owner(&mut self, asking: Asking, broker: Host) {
        let is_raging = self.env.now() < self.nemesis.calm_at || self.nemesis.calm_at == Time(0);
        if is_raging && self.nemesis.dice.chance(HOLD_UP) {
            self.hold_up(Step::LateRequest(asking.request.clone()));
            return self.conclude_asking(asking, Err(unanswered()));
        }
        // A broker repeats these by itself if an owner is slow, so the first may come after the second.
        let is_repeated = matches!(asking.request.verb, Verb::HoldAll { .. } | Verb::DeleteHeld(_));
        if is_raging && is_repeated && self.nemesis.dice.chance(REPEAT) {
            self.hold_up(Step::LateRequest(asking.request.clone()));
        }
        self.send_request(asking, broker, Duration::ZERO);
    }

    fn send_request(&mut self, asking: Asking, to: Host, delay: Duration) {
        self.changes.asked += 1;
        let (id, delay) = (RequestId(ID_TAG << 32 | self.changes.asked), delay + self.env.network.latency());
        self.env.agenda.after(delay, Event::Change(Box::new(Step::Request(id, to))));
        self.env.agenda.at(asking.until, Event::Change(Box::new(Step::GiveUp(id))));
        self.changes.asking.insert(id, asking);
    }

    fn on_owners_outcome(&mut self, id: RequestId, outcome: Outcome) {
        let Some(asking) = self.changes.asking.remove(&id) else { return };
        let (author, may_go_on) =
            (asking.author, !asking.is_alone && self.changes.tasks.contains_key(&asking.task));
        match outcome {
            Outcome::At(owner) if may_go_on => {
                self.send_request(asking, Host::named(&owner.host), RETRY / 25)
            }
            Outcome::NotNow if may_go_on => self.send_request(asking, author, RETRY),
            Outcome::Refused(reason) => self.conclude_asking(asking, Err(Kind::Refused.because(reason))),
            Outcome::Interrupted | Outcome::ClientsAwaited => self.conclude_asking(asking, Err(unanswered())),
            outcome => self.conclude_asking(asking, Ok(outcome)),
        }
    }

    fn conclude_asking(
        &mut self,
        Asking { task, author, answer, .. }: Asking,
        outcome: Result<Outcome, Failure>,
    ) {
        let latency = self.env.network.latency();
        self.answer(latency, task, author, move || answer(outcome));
    }

    fn answer(&mut self, delay: Duration, number: usize, author: Host, fill: impl FnOnce() + 'static) {
        // An author that is slow at one step lets another overtake it there.
        let dice = &mut self.nemesis.dice;
        let delay = if dice.chance(0.08) { delay + dice.millis(10..=150) } else { delay };
        self.env.agenda.after(delay, Event::Change(Box::new(Step::Answer(number, author, Box::new(fill)))));
    }

    fn send_change_step(&mut self, step: Step) {
        let latency = self.env.network.latency();
        self.env.agenda.after(latency, Event::Change(Box::new(step)));
    }

    fn hold_up(&mut self, step: Step) {
        self.changes.held_up += 1;
        let delay = self.nemesis.dice.millis(20..=8_000);
        self.env.agenda.after(delay, Event::Change(Box::new(step)));
    }
}
