//! A broker that cannot serve leaves its shards to one that can.
//!
//! Nobody else may be able to tell, so it marks itself as leaving. It does so only while an *heir*, which is another broker
//! that takes shards, is better off. That shows that the fault is its own. So the brokers never all stand aside, and an owner
//! keeps its shards through an outage of storage, after which it can roll where a successor might have to wait. A broker that
//! stands aside claims nothing, so no shard moves in a circle.
//!
//! A driver takes one look after another: [`Aside::survey`], the calls that it names, and [`Aside::conclude`] when both
//! those and [`LOOK_EVERY`] are over. `storage.rs`, `unreached.rs` and `slow.rs` have the rules.

mod brokers;
mod slow;
mod storage;
#[cfg(test)]
mod tests;
mod unreached;
mod vantage;

use std::time::Duration;

use lane::LaneStats;
use ledger::{NodeName, Owner, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use records::Change;

use self::brokers::Brokers;
use self::slow::Slow;
use self::storage::{CutOff, Outreached};
use self::unreached::Unreached;
pub use self::vantage::{Findings, LOOK_EVERY, Own, Strain, Vantage};

/// So many heirs are drawn for a look, or the calls would grow with the square of the cluster.
const ASKED: usize = 4;

/// One broker's place among the others.
#[derive(Debug)]
pub struct Aside {
    brokers: Brokers,
    ack_quorum: usize,
    dice: SmallRng,
    /// The heir that was better off at the last look. It is asked again, or an unlucky draw would bring the shards back.
    witness: Option<NodeName>,
    cut_off: CutOff,
    outreached: Outreached,
    unreached: Unreached,
    slow: Slow,
}

/// The calls of one look.
#[derive(Debug, Default)]
pub struct Survey {
    /// The brokers to ask for their [`Vantage`], each with the `host:port` of its HTTP server.
    pub heirs: Vec<(NodeName, String)>,
    /// Whether to connect to the address that clients are given for this broker.
    pub dials_itself: bool,
}

/// Why a broker stands aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// Some lane is linked to too few storage nodes for a write, or lacks the time.
    CutOff,
    /// It reaches none of the storage nodes that hold some backlog.
    Outreached,
    /// The clients that are sent to it do not arrive.
    Unreached,
    /// It is much slower than the others, or has just lost its shards by a pause.
    Slow,
}

/// What the driver must do after a look.
#[derive(Debug, Default)]
pub struct Conclusion {
    /// While there is one, the broker's record must say that it is leaving.
    pub reason: Option<Reason>,
    /// Whether to give each lane [`lane::Input::Doubted`].
    pub pings_clients: bool,
}

impl Aside {
    /// A broker that takes shards, and knows no other yet.
    pub fn new(me: Owner, ack_quorum: usize) -> Self {
        Self {
            dice: SmallRng::seed_from_u64(me.incarnation.0),
            brokers: Brokers::new(me),
            ack_quorum,
            witness: None,
            cut_off: CutOff::default(),
            outreached: Outreached::default(),
            unreached: Unreached::default(),
            slow: Slow::default(),
        }
    }

    /// Takes what the watch on the metadata store has seen.
    pub fn observe(&mut self, change: &Change) {
        self.brokers.observe(change);
    }

    /// Whether another broker is known to take shards.
    pub fn has_heir(&self) -> bool {
        self.brokers.is_following && !self.brokers.heirs.is_empty()
    }

    /// Whether this broker is so slow that clients should not even use its door.
    pub fn is_lagging(&self) -> bool {
        self.slow.is_lagging()
    }

    /// What keeps these lanes from serving, if anything.
    ///
    /// A broker is unready only for faults of its own. A shard that waits for storage nodes or for an operator
    /// would wait on any broker, and making its owner unready would take healthy brokers out of service.
    pub fn obstacle(&self, lanes: &[LaneStats]) -> Option<String> {
        if !self.brokers.is_following && lanes.iter().all(|lane| lane.unreadable.is_none()) {
            return Some("waiting for etcd".into());
        }
        self.obstacle_besides_etcd(lanes)
    }

    /// The same, but for the absence of etcd, through which topics that have an owner carry on.
    pub fn obstacle_besides_etcd(&self, lanes: &[LaneStats]) -> Option<String> {
        let linked = lanes.iter().map(|lane| lane.storage_nodes_up).min().unwrap_or(0);
        if let Some(reason) = lanes.iter().find_map(|lane| lane.unreadable.as_ref()) {
            Some(format!("this build could not read a shard. When it tried, {reason}"))
        } else if lanes.iter().any(|lane| lane.lacks_mandate) {
            Some("waiting for the bucket to say that no other site has been promoted".into())
        } else if self.brokers.is_following && !self.brokers.is_registered {
            Some("not registered in etcd".into())
        } else if linked < self.ack_quorum {
            let refusal = lanes.iter().find_map(|lane| lane.refusal.as_ref());
            let cause = refusal.map(|refusal| format!(": {refusal}")).unwrap_or_default();
            Some(format!("linked to {linked} storage nodes, and a write needs {}{cause}", self.ack_quorum))
        } else if lanes.iter().any(|lane| lane.lacks_time) {
            Some(
                "waiting for the time: the nodes' clocks disagree, or too few answer on their HTTP ports"
                    .into(),
            )
        } else {
            None
        }
    }

    /// Whether the broker has lost etcd and storage both, so that it neither serves a client nor can tell where one should go.
    /// While any shard gets on, the broker may be all that is left for that shard's clients.
    pub fn is_isolated(&self, lanes: &[LaneStats]) -> bool {
        let is_isolated = |lane: &LaneStats| match lane.owned_shards {
            0 => lane.storage_nodes_up <= lane.storage_nodes_down.len(),
            owned => lane.isolated_shards == owned,
        };
        !self.brokers.is_following && lanes.iter().all(is_isolated)
    }

    /// What this broker tells another that asks. `None` while it is not ready.
    pub fn vantage(&self, own: &Own) -> Option<Vantage> {
        let lanes = || own.lanes.iter();
        let unread = own.is_throttling.then_some(Duration::ZERO);
        (!own.is_unwell && self.obstacle(&own.lanes).is_none()).then(|| Vantage {
            name: self.brokers.me.name.clone(),
            client_heard: lanes().filter_map(|lane| lane.client_heard).chain(unread).min(),
            referred_to: lanes().flat_map(|lane| &lane.referred_to).cloned().collect(),
            strain: self.slow.strain,
            is_doubted: self.unreached.is_doubted(),
            storage_nodes_down: lanes().flat_map(|lane| &lane.storage_nodes_down).cloned().collect(),
        })
    }

    /// Begins a look. A broker that is well and has clients calls nobody.
    pub fn survey(&mut self, own: &Own) -> Survey {
        let vantage = self.vantage(own);
        let has_questions = self.is_cut_off(own)
            || self.slow.has_questions()
            || self.outreached.has_questions(&own.lanes)
            || self.unreached.has_questions(vantage.as_ref());
        if !has_questions {
            return Survey::default();
        }
        let heirs = &self.brokers.heirs;
        let witness = self.witness.as_ref().and_then(|name| heirs.get_key_value(name));
        let drawn = heirs.iter().filter(|&heir| Some(heir) != witness).sample(&mut self.dice, ASKED);
        let asked = drawn.into_iter().chain(witness).map(|(name, address)| (name.clone(), address.clone()));
        Survey { heirs: asked.collect(), dials_itself: self.unreached.wants_dial() }
    }

    /// Ends a look.
    pub fn conclude(&mut self, own: &Own, findings: &Findings, now: Time) -> Conclusion {
        let vantage = self.vantage(own);
        let could_serve = self.cut_off.judge(self.is_cut_off(own), &findings.heirs);
        let could_read = self.outreached.judge(&own.lanes, vantage.as_ref(), &findings.heirs);
        let can_be_spared = !own.is_pinned && self.brokers.can_spare_me(self.slow.is_aside);
        let is_prompt = self.slow.judge(own, &findings.heirs, can_be_spared, now);
        self.witness = could_serve.or(could_read).or(is_prompt).map(|heir| heir.name.clone());
        let pings_clients = self.unreached.judge(vantage.as_ref(), findings, &self.brokers, now);
        let reasons = [
            (self.cut_off.is_aside(), Reason::CutOff),
            (self.outreached.is_aside(), Reason::Outreached),
            (self.unreached.is_aside(), Reason::Unreached),
            (self.slow.is_aside, Reason::Slow),
        ];
        Conclusion {
            reason: reasons.into_iter().find_map(|(holds, why)| holds.then_some(why)),
            pings_clients,
        }
    }

    fn is_cut_off(&self, own: &Own) -> bool {
        own.lanes
            .iter()
            .any(|lane| lane.storage_nodes_up < self.ack_quorum || lane.lacks_time || lane.lacks_mandate)
    }
}
