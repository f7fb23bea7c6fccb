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

    fn of_each_shard<T>(
        &self,
        read: impl AsyncFn(&Client, ShardId) -> Result<Vec<T>, metadata::Error>,
    ) -> Vec<T> {
        let urls: Vec<_> =
            self.nodes("meta").iter().map(|node| format!("http://127.0.0.1:{}", node.ports[0])).collect();
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let (etcd, mut found) = (Client::connect(&urls, None).await.unwrap(), Vec::new());
            let mut shard = 0;
            while shard < etcd.settings().shards {
                // A read can time out on a busy machine.
                if let Ok(more) = read(&etcd, ShardId(shard)).await {
                    found.extend(more);
                    shard += 1;
                }
            }
            found
        })
    }
}
