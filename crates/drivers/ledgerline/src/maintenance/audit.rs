//! A command that writes to etcd itself passes no node, so it tells one, whose log then has its audit line.

use std::time::Duration;

use metadata::{Client, cluster};
use tokio::time::{sleep, timeout};
use transport::call::{self, Request};

const POLL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(1);

/// Runs a command. Its first write is reported at once, since a long one may be interrupted.
pub async fn reporting<T>(etcd: &Client, command: impl Future<Output = T>) -> T {
    let has_ended = std::cell::Cell::new(false);
    let run = async {
        let outcome = command.await;
        has_ended.set(true);
        outcome
    };
    let report = async {
        while !etcd.has_written() && !has_ended.get() {
            sleep(POLL).await;
        }
        if etcd.has_written() && timeout(5 * PATIENCE, tell_a_node(etcd)).await != Ok(Some(())) {
            eprintln!("warning: no node took the audit line for this command");
        }
    };
    tokio::join!(run, report).0
}

async fn tell_a_node(etcd: &Client) -> Option<()> {
    let brokers =
        cluster::brokers(etcd).await.ok()?.into_values().map(|it| format!("{}:{}", it.host, it.http_port));
    let storage = cluster::storage_nodes(etcd).await.ok()?.into_values();
    let storage =
        storage.filter_map(|it| Some(format!("{}:{}", it.address.rsplit_once(':')?.0, it.http_port)));
    for address in brokers.chain(storage) {
        let request = Request::post(format!("http://{address}{}", transport::AUDIT_PATH));
        let answer = call::send(request, crate::process::invocation(), PATIENCE, usize::MAX).await;
        if answer.and_then(call::success).is_ok() {
            return Some(());
        }
    }
    None
}
