//! Carries the OpenID provider's keys to and from etcd, so that a broker that restarts during its outage still lets clients in.

use std::time::Duration;

use metadata::{Client, provider_keys};
use tokio::time::sleep;
use transport::{Clock, credentials};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It never ends on a secured broker. What fails is tried again at the next look.
pub async fn exchange(client: Client) {
    let Some(credentials) = credentials::installed() else { return };
    let mut saved = None;
    let clock = || Clock::start().now().wall;
    loop {
        let keys = credentials.token_keys();
        if let Some(fresh) = credentials.fresh_provider_keys() {
            if saved != Some(fresh.fetched_at) && provider_keys::save(&client, &fresh, clock).await.is_ok() {
                saved = Some(fresh.fetched_at);
            }
        } else if keys.provider.is_some()
            && keys.published.is_none()
            && let Ok(Some(earlier)) = provider_keys::read(&client).await
        {
            credentials.offer_provider_keys(earlier);
        }
        sleep(LOOK_EVERY).await;
    }
}
