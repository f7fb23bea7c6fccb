//! Old generations are merged under load, and clients notice nothing.

use crate::harness::{Cluster, Load, eventually};

/// With these a shard rolls many times a second, and merges as often as it can.
pub const MERGING: &str = "--set broker:roll_bytes=2000 --set broker:merge_above_generations=2";

pub fn await_a_merge(cluster: &Cluster, load: &mut Load) {
    let merges = || cluster.metric("broker", "ledgerline_broker_merges_total");
    let before = merges();
    eventually("generations are merged", || {
        load.advance();
        merges() > before
    });
}

#[test]
fn merged_messages_outlive_their_broker_and_a_disk() {
    let mut cluster = Cluster::up(&format!("--meta 1 --storage 3 --brokers 1 --shards 2 {MERGING}"));
    let mut load = Load::start(&cluster);
    await_a_merge(&cluster, &mut load);
    cluster.kill("storage-0");
    cluster.wipe("storage-0");
    cluster.start("storage-0");
    cluster.restart("broker");
    load.advance();
    load.finish(&mut cluster);
}
