//! The limits' lease: brokers ask their seats, storage nodes note each change, and an operator waits for both.
//!
//! The operator writes the limits that already hold, so the other checks need not know. From the moment that it would be told
//! "done", no owner may still be able to drop messages by an earlier version.

use std::collections::BTreeMap;
use std::time::Duration;

use control::lease::{Poll, Question, Seats, Tally};
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use ledger::{Revision, Time};
use metadata_core::{at_once, if_known, limits};
use records::LIMITS_LEASE_AT_MOST;

use crate::check::ensure;
use crate::drill::VIGIL;
use crate::env::Event;
use crate::host::Host;
use crate::metadata::{Answer, Caller, Finding, is_in_touch};
use crate::network::Cut;
use crate::scenario::NAMESPACE;
use crate::trace::note;
use crate::world::World;

const OPERATOR_LOOKS_EVERY: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct LimitsLease {
    /// The polls that are under way, by their number.
    polls: BTreeMap<u64, (Caller, MetaId, Poll)>,
    polls_begun: u64,
    /// The change that the operator waits for, and since when.
    change: Option<(Revision, Time)>,
    /// The latest that it has been told is in force.
    in_force: Revision,
}

pub enum Step {
    /// A lane wants its broker's seats asked.
    Poll(Caller, MetaId),
    Question {
        poll: u64,
        from: Host,
        to: Host,
        question: Question,
    },
    Word {
        poll: u64,
        from: Host,
        to: Host,
    },
    GiveUp {
        poll: u64,
        broker: Host,
    },
    OperatorLooks,
}

impl Step {
    pub fn addressee(&self) -> Option<Host> {
        match *self {
            Self::Poll(caller, _) => Some(caller.address.host),
            Self::Question { to, .. } | Self::Word { to, .. } | Self::GiveUp { broker: to, .. } => Some(to),
            Self::OperatorLooks => None,
        }
    }
}

impl World {
    pub fn on_lease_step(&mut self, step: Step) {
        match step {
            Step::Poll(caller, id) => self.begin_poll(caller, id),
            Step::Question { poll, from, to, question } => {
                if self.env.network.reaches(from, to)
                    && self.storage[to.number()].give_word(&self.env, &question)
                {
                    self.send_step(Step::Word { poll, from: to, to: from });
                }
            }
            Step::Word { poll, from, to } if self.env.network.reaches(from, to) => {
                _ = self.on_word(poll, from)
            }
            Step::Word { .. } => {}
            Step::GiveUp { poll, .. } => {
                if let Some((caller, id, _)) = self.limits_lease.polls.remove(&poll) {
                    self.answer_lane(caller, id, MetaReply::Unknown, Duration::ZERO);
                }
            }
            Step::OperatorLooks => self.look_at_change(),
        }
    }

    fn send_step(&mut self, step: Step) {
        let latency = self.env.network.latency();
        self.env.agenda.after(latency, Event::Lease(Box::new(step)));
    }

    fn answer_lane(&mut self, caller: Caller, id: MetaId, reply: MetaReply, delay: Duration) {
        let answer = Answer { caller, finding: Finding::Broker(id, reply) };
        self.env.agenda.after(delay, Event::Answer(Box::new(answer)));
    }

    fn begin_poll(&mut self, caller: Caller, id: MetaId) {
        let from = caller.address.host;
        let process = self.brokers[from.number()].process().filter(|it| it.incarnation == caller.incarnation);
        let Some(begun) = process.and_then(|process| process.seats.borrow().poll()) else {
            return self.answer_lane(caller, id, MetaReply::Unknown, Seats::PATIENCE);
        };
        self.limits_lease.polls_begun += 1;
        let poll = self.limits_lease.polls_begun;
        for (node, _, question) in &begun.questions {
            self.send_step(Step::Question { poll, from, to: Host::named(node), question: *question });
        }
        self.limits_lease.polls.insert(poll, (caller, id, begun));
        self.env.agenda.after(Seats::PATIENCE, Event::Lease(Box::new(Step::GiveUp { poll, broker: from })));
    }

    fn on_word(&mut self, number: u64, node: Host) -> Option<()> {
        let (caller, id, poll) = self.limits_lease.polls.get_mut(&number)?;
        let (caller, id) = (*caller, *id);
        let process = self.brokers[caller.address.host.number()].process()?;
        let tally = process.seats.borrow().on_word(poll, node.name());
        if let Tally::Confirmed(version) = tally {
            probe::reached("lease: the seats answer for the store");
            self.limits_lease.polls.remove(&number);
            self.answer_lane(caller, id, MetaReply::LimitsBySeats(version), Duration::ZERO);
        }
        Some(())
    }

    /// What a storage node's driver does whenever its watch tells it of the limits.
    pub fn keep_limits(&mut self, node: usize) {
        let (store, name) = (&self.metadata.store, Host::Storage(node).name());
        let ask = || match store.request(&name, MetaRequest::CheckLimits(Vec::new())) {
            MetaReply::Limits(version) => Some(version),
            _ => None,
        };
        if let Some(version) = self.storage[node].keep_limits(&self.env, ask) {
            note!(self.env, "{name} notes {version:?}");
            at_once(limits::note_saved(store, &name, version));
        }
    }

    /// A restore would suspend the limits, and setting them again would hide that from its checks.
    pub fn change_limits(&mut self) -> Option<()> {
        if self.scenario.restores_metadata() || self.limits_lease.change.is_some() {
            return None;
        }
        self.metadata.roll()?;
        self.metadata.store.set_retention(NAMESPACE, self.scenario.retention);
        self.metadata.notify(&mut self.env);
        self.limits_lease.change = Some((at_once(limits::changed(&self.metadata.store)), self.env.now()));
        self.look_at_change();
        Some(())
    }

    fn look_at_change(&mut self) {
        let (changed, since) = self.limits_lease.change.expect("the operator waits for a change");
        let have_heard = || {
            let mut running = self.brokers.iter().filter(|broker| broker.record.is_some());
            running.all(|broker| is_in_touch(&self.env, broker.host) && broker.has_heard_of_limits(changed))
        };
        let are_brokers_done = self.env.now() - since >= LIMITS_LEASE_AT_MOST || have_heard();
        let is_saved = || if_known(limits::is_saved(&self.metadata.store, changed, self.scenario.settings));
        if are_brokers_done && is_saved() == Some(true) {
            note!(self.env, "the limits of {changed:?} are in force");
            probe::reached("lease: a change of the limits is in force");
            (self.limits_lease.change, self.limits_lease.in_force) = (None, changed);
            self.check_limits_in_force();
        } else {
            self.env.agenda.after(OPERATOR_LOOKS_EVERY, Event::Lease(Box::new(Step::OperatorLooks)));
        }
    }

    /// An owner and some of its seats lose the store, the limits change, and then the seats come back.
    pub(crate) fn drill_lease(&mut self) {
        probe::reached("fault: the limits change behind an owner's back, as a drill");
        // Lanes ask for a lease only once there have been limits. Nodes that have just started take a lease to note those.
        self.change_limits();
        self.run_for(VIGIL);
        let Some((_, record)) = self.records().into_iter().next() else { return };
        let seats = record.open.iter().flat_map(|open| open.seats.iter().flatten());
        let mut seats: Vec<_> = seats.map(|seat| Host::named(&seat.node)).collect();
        seats.truncate(self.nemesis.dice.pick(&[0, 1, 1, 2, usize::MAX]));
        let owner = Host::named(&record.owner.name);
        let cuts = [seats, vec![owner]].map(|to| Cut { from: vec![Host::Metadata], to });
        cuts.iter().for_each(|cut| self.env.network.cut(cut.clone()));
        self.brokers[owner.number()].lose_watches(&mut self.env);
        let lead = self.nemesis.dice.millis(10..=2_000);
        self.run_for(lead);
        ensure!(self.change_limits().is_some(), Progress, "the first limits are not in force yet");
        for cut in &cuts {
            self.run_for(LIMITS_LEASE_AT_MOST + Duration::from_secs(1));
            self.env.network.mend(&mut self.env.agenda, cut);
        }
        self.run_for(VIGIL);
        ensure!(
            self.limits_lease.change.is_none(),
            Progress,
            "a change of the limits never comes into force"
        );
    }

    /// The lease allows only a tenth for clocks that run at different rates. A deposed owner's drops never become durable.
    pub fn check_limits_in_force(&self) {
        let in_force = self.limits_lease.in_force;
        if in_force == Revision::ABSENT || !self.scenario.has_true_clocks() {
            return;
        }
        for (shard, record) in self.records() {
            let owner = &self.brokers[Host::named(&record.owner.name).number()];
            let is_owner = owner.process().is_some_and(|it| it.incarnation == record.owner.incarnation);
            let leased = is_owner.then(|| owner.leased_limits(&self.env, shard)).flatten();
            if let Some(changed) = leased {
                ensure!(
                    changed >= in_force,
                    RightAnswer,
                    "{} may drop messages of shard {shard} by the limits of {changed:?}, although {in_force:?} is in force",
                    owner.host
                );
            }
        }
    }
}
