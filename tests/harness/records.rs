//! What etcd says of a cluster's generations.

use ledger::ShardId;
use metadata::{Client, seats};

use super::Cluster;

impl Cluster {
    /// For each open generation, the nodes that have its seats.
    pub fn open_seats(&self) -> Vec<Vec<String>> {
        self.of_each_shard(async |etcd, shard| {
            let open = seats::open_generation(etcd, shard).await?.into_iter();
            Ok(open
                .map(|open| open.seats.iter().flatten().map(|seat| seat.node.to_string()).collect())
                .collect())
        })
    }

    /// The same for each closed one.
    pub fn closed_seats(&self) -> Vec<Vec<String>> {
        self.of_each_shard(async |etcd, shard| {
            let closed = seats::closed_generations(etcd, shard).await?.into_iter();
            Ok(closed
                .map(|it| it.seats.iter().flatten().map(|seat| seat.node.to_string()).collect())
                .collect())
        })
    }

    /// How many topic watchers the brokers have counted for a topic, given as `tenant/namespace/topic`.
    pub fn watchers_of(&self, topic: &str) -> u32 {
        self.with_etcd(async |etcd| {
            loop {
                if let Ok(count) = metadata::catalogue::watchers::count(etcd, topic).await {
                    return count;
                }
            }
        })
    }

    /// Gives `read` a client of the cluster's etcd.
    pub fn with_etcd<T>(&self, read: impl AsyncFnOnce(&Client) -> T) -> T {
        let urls: Vec<_> =
            self.nodes("meta").iter().map(|node| format!("http://127.0.0.1:{}", node.ports[0])).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { read(&Client::connect(&urls, None).await.unwrap()).await })
    }

    fn of_each_shard<T>(
        &self,
        read: impl AsyncFn(&Client, ShardId) -> Result<Vec<T>, metadata::Error>,
    ) -> Vec<T> {
        self.with_etcd(async |etcd| {
            let mut found = Vec::new();
            let mut shard = 0;
            while shard < etcd.settings().shards {
                // A read can time out on a busy machine.
                if let Ok(more) = read(etcd, ShardId(shard)).await {
                    found.extend(more);
                    shard += 1;
                }
            }
            found
        })
    }
}
