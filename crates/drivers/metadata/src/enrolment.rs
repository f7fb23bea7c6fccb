//! Keeping a running node on the [`roster`].

use std::convert::Infallible;
use std::time::Duration;

use records::Role;

use crate::kv::Store;
use crate::roster;

/// An entry goes missing only if etcd is rebuilt, or if its node is retired by mistake.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Makes [`roster::enter`] hold for as long as it is polled.
pub async fn stay_enrolled(
    store: &impl Store,
    role: Role,
    node: (&str, &str),
    peers: &[(String, String)],
) -> Infallible {
    loop {
        // Whatever keeps this from working, the node's readiness says it.
        let is_entered = roster::enter(store, role, node, peers).await.is_ok()
            && roster::enter_earlier_brokers(store).await.is_ok();
        tokio::time::sleep(if is_entered { LOOK_EVERY } else { RETRY_AFTER }).await;
    }
}
