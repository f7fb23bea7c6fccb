//! Outages that last. Most demands come only after healing, so they would pass a cluster that waits for etcd or for its
//! bucket without needing either. Here everyone must be served while one of the two stays away.

use std::time::Duration;

use ledger::Time;
use strum::EnumString;
use topics::TopicTuning;

use crate::client::Client;
use crate::host::Host;
use crate::network::{Cut, Weather};
use crate::scenario::Scenario;
use crate::trace::note;
use crate::world::World;

/// Long enough for a swap to be answered, and for an ack to be saved.
const LAST_WRITES: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Outage {
    /// etcd goes while the clients are at work, and nothing else fails. Every topic has an owner by then.
    Metadata,
    /// The bucket is away from the start, through all of the seed's faults and the last power cut.
    Bucket,
    /// It goes once it has the history, and all clients have caught up. What they write afterwards is on the disks.
    History,
    /// The same, where a reader that waits for the bucket uses up its lane's budget for reads.
    CrowdedHistory,
}

impl Outage {
    pub(crate) fn is_of_bucket(self) -> bool {
        self != Self::Metadata
    }
}

impl Scenario {
    pub fn set_up_outage(&mut self, outage: Outage) {
        self.outage = Some(outage);
        // Only a trim shows the checker what such a limit has skipped, and a trim needs both etcd and the bucket.
        self.retention = self.retention.filter(|_| !self.evicts());
        match outage {
            Outage::History => {
                self.tuning.topics.read_budget_bytes = TopicTuning::default().read_budget_bytes
            }
            Outage::CrowdedHistory => self.tuning.topics.read_budget_bytes = 200,
            Outage::Metadata | Outage::Bucket => {}
        }
        if outage == Outage::Metadata {
            (self.faults, self.weather, self.lateness, self.metadata_flakiness) =
                (Vec::new(), Weather::FAIR, 0.0, 0.0);
        }
    }
}

impl World {
    /// Call it once the nodes have started.
    pub fn begin_outage(&mut self) {
        match self.scenario.outage {
            Some(Outage::Metadata) => self.serve_without_metadata(),
            Some(Outage::Bucket) => self.set_bucket_down(true),
            Some(Outage::History | Outage::CrowdedHistory) | None => {}
        }
    }

    /// Call it once everyone has been served after the last power cut.
    pub fn end_outage(&mut self) {
        if matches!(self.scenario.outage, Some(Outage::History | Outage::CrowdedHistory)) {
            self.serve_without_history();
        }
        if self.scenario.outage.is_some_and(Outage::is_of_bucket) {
            self.set_bucket_down(false);
        }
    }

    fn set_bucket_down(&mut self, is_down: bool) {
        note!(self.env, "THE BUCKET {}", if is_down { "GOES" } else { "RETURNS" });
        let bucket = self.env.bucket.as_ref().expect("the run has one");
        bucket.heal();
        bucket.go_down_until(if is_down { Time::NEVER } else { Time(0) });
    }

    fn serve_without_metadata(&mut self) {
        self.run_for(self.scenario.duration / 2);
        self.demand("before the outage", Self::unowned);
        // A roll that has sent its swap must wait for the answer, which is a known issue. So the last ones may end first.
        self.metadata.turns_probes_away = true;
        self.run_for(LAST_WRITES);
        note!(self.env, "ETCD GOES");
        self.env.network.cut(Cut { from: vec![Host::Metadata], to: self.nodes() });
        self.env.network.cut(Cut { from: self.nodes(), to: vec![Host::Metadata] });
        self.run_for(self.scenario.duration / 2);
        self.wind_down();
        self.demand("while etcd is away", Self::unserved);
        self.metadata.turns_probes_away = false;
        self.heal();
    }

    /// A topic that its owner does not have yet. Making one needs etcd.
    fn unowned(&mut self) -> Option<String> {
        let unused =
            (0..self.scenario.topics.len()).find(|&topic| self.env.checker.entries_logged_in(topic) == 0);
        unused.map(|topic| format!("{} is unused", self.scenario.topics[topic]))
    }

    fn serve_without_history(&mut self) {
        self.run_for(LAST_WRITES);
        self.demand("before the outage", |world| world.unserved().or_else(|| world.unarchived()));
        self.set_bucket_down(true);
        let broker = self.nemesis.dice.index(self.brokers.len());
        self.crash(Host::Broker(broker), false);
        self.clients.push(self.workload.latecomer(self.clients.len(), &mut self.env, &self.scenario));
        self.kafka.iter_mut().for_each(|kafka| kafka.produce_until(self.env.now() + self.scenario.duration));
        self.run_for(self.scenario.duration);
        self.clients.iter_mut().for_each(Client::wind_down);
        // A reader comes back at the last entry that it has had, of which it may lack a part. So it does need the bucket.
        self.demand("while the bucket is away", |world| {
            let producer = world.clients.iter().find_map(Client::unreceipted);
            producer.or_else(|| world.env.checker.first_owed()).or_else(|| world.kafka.as_ref()?.unfinished())
        });
    }
}
