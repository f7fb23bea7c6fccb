//! etcd, as the supervisor runs it, tells nobody of a write before its log is synced.

use metadata::kv::{Op, Store, Txn};

use crate::harness::{Cluster, eventually, strace};

const KEY: &str = "/traced";

#[test]
fn etcd_syncs_a_write_before_it_answers() {
    let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 1");
    let trace = cluster.dir.join("trace");
    let meta = cluster.manifest.nodes.iter_mut().find(|node| node.name == "meta-0").unwrap();
    meta.command.splice(..0, strace::prefix(&trace, "fdatasync:delay_enter=20000"));
    cluster.start("meta");
    // Reading the key back puts it into the answer, where it can be found in the trace.
    let txn = || Txn::of([Op::Put { key: KEY.into(), value: vec![1], lease: None }, Op::Get(KEY.into())]);
    eventually("the write is answered", || {
        cluster.with_etcd(async |etcd| etcd.transact(txn()).await.is_ok())
    });
    let has_key = |bytes: Vec<u8>| memchr::memmem::find(&bytes, KEY.as_bytes()).is_some();
    let mut calls = Vec::new();
    let is_answer = |call: &&strace::Call| call.sent().is_some_and(has_key);
    eventually("the answer is in the trace", || {
        calls = strace::read(&trace);
        calls.iter().any(|call| is_answer(&call))
    });

    let answered = calls.iter().filter(is_answer).map(|call| call.began).min().unwrap();
    let is_on_log = |call: &&strace::Call| {
        call.ended < answered && call.path(0).extension().is_some_and(|it| it == "wal")
    };
    let mut on_log = calls.iter().filter(is_on_log);
    let write = on_log.find(|call| call.name == "write" && has_key(call.bytes(1))).expect("it is in the log");
    let is_its_sync = |call: &strace::Call| call.name.contains("sync") && call.began > write.ended;
    assert!(on_log.any(|call| is_its_sync(call) && call.returned() == Some(0)), "it was not synced");
}
