//! Standing aside: the calls of each broker's looks, and the drills in which a fault lasts long enough for it.

use std::time::Duration;

use control::aside::{Findings, LOOK_EVERY, Own};
use ledger::{Incarnation, NodeName};

use crate::check::ensure;
use crate::drill::{VIGIL, WARM_UP};
use crate::env::Event;
use crate::host::Host;
use crate::metadata::is_in_touch;
use crate::network::Cut;
use crate::trace::note;
use crate::world::World;

/// A broker that stays aside for so many looks while no other takes shards has forgotten to come back.
const LOOKS_ALONE_MAX: u32 = 12;

/// A look that is under way, with the answers that it will have got.
pub struct Look {
    pub broker: usize,
    incarnation: Incarnation,
    findings: Findings,
    /// At how many looks in a row the broker has stood aside with nobody left to take shards.
    looks_alone: u32,
}

/// Who loses whom, for longer than any of the random faults lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Separation {
    /// One broker loses the storage nodes. It must stand aside, and come back when it has them again.
    OneFromStorage,
    /// All brokers do. None may stand aside.
    AllFromStorage,
    /// No client reaches one broker. It must leave its shards to the others.
    OneFromClients,
    /// Nobody loses anybody, but a broker has nothing to do. It must stay.
    None,
}

impl World {
    pub fn begin_look(&mut self, broker: usize, looks_alone: u32) {
        let Some(process) = self.brokers[broker].process() else { return };
        let (host, own) = (Host::Broker(broker), self.brokers[broker].own());
        let survey = process.aside.borrow_mut().survey(&own);
        let ask = |(name, _): &(NodeName, String)| {
            let (heir, network) = (Host::named(name), &self.env.network);
            let answers = network.reaches(host, heir)
                && network.reaches(heir, host)
                && !self.paused.contains_key(&heir);
            let heir = &self.brokers[heir.number()];
            heir.process().filter(|_| answers)?.aside.borrow().vantage(&heir.own())
        };
        let heirs = survey.heirs.iter().filter_map(ask).collect();
        let reaches_itself = survey.dials_itself.then(|| self.env.network.reaches(host, host));
        let findings = Findings { heirs, reaches_itself };
        let look = Look { broker, incarnation: process.incarnation, findings, looks_alone };
        let clock = &self.brokers[broker].clock;
        let end = clock.when(clock.read(self.env.now()).time + LOOK_EVERY);
        self.env.agenda.at(end, Event::Look(Box::new(look)));
    }

    pub fn end_look(&mut self, look: Look) {
        let broker = &mut self.brokers[look.broker];
        let Some(process) = broker.process().filter(|it| it.incarnation == look.incarnation) else { return };
        let (own, now): (Own, _) = (broker.own(), broker.clock.read(self.env.now()).time);
        let concluded = process.aside.borrow_mut().conclude(&own, &look.findings, now);
        if concluded.pings_clients {
            broker.ping_clients(&mut self.env);
        }
        let (host, is_aside) = (broker.host, concluded.reason.is_some());
        if std::mem::replace(&mut broker.is_aside, is_aside) != is_aside {
            note!(self.env, "{host} stands aside: {:?}", concluded.reason);
            if is_in_touch(&self.env, host) {
                self.announce(host);
            }
        }
        let is_alone = is_aside && self.brokers.iter().all(|other| other.record.is_none() || other.is_aside);
        let looks_alone = if is_alone { look.looks_alone + 1 } else { 0 };
        ensure!(looks_alone <= LOOKS_ALONE_MAX, Detection, "{host} stays aside, and so do all the others");
        self.begin_look(look.broker, looks_alone);
    }

    pub(crate) fn drill_separation(&mut self, separation: Separation) {
        probe::reached("fault: a long separation, as a drill of standing aside");
        self.run_for(WARM_UP);
        let Some((_, record)) = self.records().into_iter().next() else { return };
        let victim = Host::named(&record.owner.name);
        let storage = || (0..self.storage.len()).map(Host::Storage).collect::<Vec<_>>();
        let (from, to, seconds) = match separation {
            Separation::OneFromStorage => (storage(), vec![victim], 13),
            Separation::AllFromStorage => {
                (storage(), (0..self.brokers.len()).map(Host::Broker).collect(), 20)
            }
            // It cannot reach its own address either, so no heir needs clients of its own.
            Separation::OneFromClients => {
                ((0..self.clients.len()).map(Host::Client).chain([victim]).collect(), vec![victim], 90)
            }
            Separation::None => (Vec::new(), Vec::new(), 20),
        };
        note!(self.env, "DRILL {separation:?} of {victim}");
        let cut = Cut { from, to };
        self.env.network.cut(cut.clone());
        let must_leave = matches!(separation, Separation::OneFromStorage | Separation::OneFromClients);
        let has_left = |world: &Self| {
            world.brokers[victim.number()].is_aside
                && world.records().iter().all(|(_, record)| record.owner.name != victim.name())
        };
        let deadline = self.env.now() + Duration::from_secs(seconds);
        while self.env.now() < deadline && !has_left(self) {
            self.run_for(LOOK_EVERY);
            self.demand_nobody_aside(must_leave.then_some(victim), separation);
        }
        ensure!(
            has_left(self) || !must_leave,
            Detection,
            "{victim} does not stand aside after {separation:?}"
        );
        self.env.network.mend(&mut self.env.agenda, &cut);
        self.run_for(VIGIL);
        self.demand_nobody_aside(None, separation);
    }

    fn demand_nobody_aside(&self, but: Option<Host>, separation: Separation) {
        for broker in self.brokers.iter().filter(|broker| Some(broker.host) != but) {
            ensure!(
                !broker.is_aside,
                Detection,
                "{} stands aside needlessly after {separation:?}",
                broker.host
            );
        }
    }
}
