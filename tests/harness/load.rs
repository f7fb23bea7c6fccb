//! Traffic that runs while a test breaks nodes. `java/src/Load.java` checks every message of it.

use super::{Client, Cluster};

pub struct Load(Client);

impl Load {
    /// Returns once traffic flows on every topic.
    #[track_caller]
    pub fn start(cluster: &Cluster) -> Self {
        let mut java = Client::java(cluster, "Load");
        java.call("start");
        Self(java)
    }

    /// Waits until every topic has acknowledged, and delivered to every subscription, new messages.
    #[track_caller]
    pub fn advance(&mut self) {
        self.0.call("advance");
    }

    /// How many of the topics a broker serves.
    #[track_caller]
    pub fn topics_on(&mut self, cluster: &Cluster, broker: &str) -> usize {
        let ports = cluster.node(broker).ports;
        self.0.call("owners").split_whitespace().filter(|port| ports.contains(&port.parse().unwrap())).count()
    }

    /// Reads all that has been acknowledged so far, without needing anything more to be.
    #[track_caller]
    pub fn read_acknowledged(&mut self) {
        self.0.call("readAcknowledged");
    }

    /// Stops publishing, and waits until everything is acknowledged and delivered.
    #[track_caller]
    pub fn stop(&mut self) {
        self.0.call("stop");
    }

    /// After [`Self::stop`]: reads every topic and its unacked messages back, and checks them.
    #[track_caller]
    pub fn verify(&mut self) {
        println!("verified {} messages", self.0.call("verify"));
    }

    /// Verifies twice: as the brokers remember it, and as new brokers find it on the storage nodes.
    #[track_caller]
    pub fn finish(mut self, cluster: &mut Cluster) {
        self.advance();
        self.stop();
        self.verify();
        cluster.restart("broker");
        self.verify();
    }
}
