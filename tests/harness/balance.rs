//! A cluster whose balancer runs, and has done its work.
//!
//! After a move the new owner rightly delivers again what is unacked, counts redeliveries from zero, and has lost the
//! raw clients. A test that would notice must not meet a move by chance. With one shard for each broker there is
//! exactly one even spread, whatever the load, so the balancer reaches it and must then leave it alone.

use ledger::ShardId;

use super::{Cluster, eventually};

impl Cluster {
    /// Two brokers with one shard each. `more` holds further flags for `ledgerline cluster init`.
    pub fn balanced(more: &str) -> Self {
        let cluster = Self::up(&format!("--meta 1 --storage 3 --brokers 2 --shards 2 {more}"));
        // A shard gets its first owner when it is first used.
        for shard in [ShardId(0), ShardId(1)] {
            let mut topics = (0..).map(|number| format!("persistent://public/balance/{number}"));
            let topic = topics.find(|topic| ShardId::of_topic(topic, 2) == shard).unwrap();
            let line = format!("PUT {}/subscription/first", topic.replace("://", "/"));
            eventually("the shard is used", || cluster.admin(&line, "").status == 409);
        }
        eventually("no trace of that is left", || {
            cluster.admin("DELETE namespaces/public/balance?force=true", "").status == 404
        });
        cluster.await_balance();
        cluster
    }

    /// Waits until the brokers of a [balanced](Self::balanced) cluster serve one shard each, as after their restart.
    pub fn await_balance(&self) {
        let serves_one = |broker| {
            self.metric(broker, "ledgerline_broker_shards") == 1.0
                && self.metric(broker, "ledgerline_broker_shards_starting") == 0.0
        };
        eventually("each broker serves one shard", || ["broker-0", "broker-1"].into_iter().all(serves_one));
    }
}
