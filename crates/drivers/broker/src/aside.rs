//! A broker that cannot reach storage leaves its shards to one that can.
//!
//! The seats may be too few, or too far from the successors, to report it. So it marks itself as leaving. It does so only
//! while another broker says that it is ready, which shows that the fault is its own. So the brokers never all stand aside,
//! and an owner keeps its shards through an outage of storage, after which it can roll where a successor might have to wait.
//! A broker that stands aside claims nothing, so no shard moves in a circle.

use std::convert::Infallible;
use std::time::Duration;

use metadata::Membership;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::status::Overview;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Six seconds. After an outage of storage, the brokers find their way back to it within less than that of each other.
const LOOKS: u32 = 12;
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

pub async fn while_cut_off(overview: &Overview, membership: &Membership) -> Infallible {
    let another_could_serve = async || is_any_ready(overview.heirs_if_cut_off()).await;
    follow(another_could_serve, |is_aside| {
        if is_aside {
            tracing::warn!(
                "this broker reaches too few storage nodes; leaving its shards to those that reach more"
            );
        } else {
            tracing::info!("this broker takes shards again");
        }
        membership.stand_aside(is_aside);
    })
    .await
}

async fn follow(
    another_could_serve: impl AsyncFn() -> bool,
    mut stand_aside: impl FnMut(bool),
) -> Infallible {
    loop {
        let mut looks = 0;
        while looks < LOOKS {
            sleep(LOOK_EVERY).await;
            looks = if another_could_serve().await { looks + 1 } else { 0 };
        }
        stand_aside(true);
        while another_could_serve().await {
            sleep(LOOK_EVERY).await;
        }
        stand_aside(false);
    }
}

async fn is_any_ready(urls: Vec<String>) -> bool {
    let ask = |url: String| async move { transport::call::get(&url, ANSWER_PATIENCE).await.is_ok() };
    let mut answers: JoinSet<bool> = urls.into_iter().map(ask).collect();
    while let Some(answer) = answers.join_next().await {
        if answer.unwrap_or(false) {
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_broker_stands_aside_only_while_another_has_long_been_better_off() {
        let began = Instant::now();
        let seconds = || began.elapsed().as_secs();
        let another_could_serve = async || matches!(seconds(), 9..14 | 16..21 | 30..50);
        let mut changes = Vec::new();
        let followed = follow(another_could_serve, |is_aside| changes.push((seconds(), is_aside)));
        _ = timeout(Duration::from_secs(100), followed).await;
        assert_eq!(changes, [(35, true), (50, false)]);
    }
}
