//! A broker that cannot reach storage leaves its shards to one that can.
//!
//! The seats may be too few, or too far from the successors, to report it. So it marks itself as leaving. It does so only
//! while another broker says that it is ready, which shows that the fault is its own. So the brokers never all stand aside,
//! and an owner keeps its shards through an outage of storage, after which it can roll where a successor might have to wait.
//! A broker that stands aside claims nothing, so no shard moves in a circle.
//!
//! A broker that clients cannot reach does the same, by the rule in `unreached.rs`.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use metadata::Membership;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Config;
use crate::status::Overview;
use crate::unreached::{self, Surroundings};
use crate::vantage::{self, Vantage};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Six seconds. After an outage of storage, the brokers find their way back to it within less than that of each other.
const LOOKS: u32 = 12;
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

pub async fn while_cut_off(config: &Config, overview: &Overview, membership: &Membership) -> Infallible {
    let reasons = Cell::new(0);
    let stand_aside = |is_aside: bool, reason: &str| {
        reasons.set(if is_aside { reasons.get() + 1 } else { reasons.get() - 1 });
        if is_aside {
            tracing::warn!("leaving this broker's shards to the others, because {reason}");
        } else if reasons.get() == 0 {
            tracing::info!("this broker takes shards again");
        }
        membership.stand_aside(reasons.get() > 0);
    };
    let another_could_serve = async || is_any_ready(overview.heirs_if_cut_off()).await;
    let (host, port) = (config.advertise.as_str(), config.listen.port());
    let neighbourhood = Neighbourhood { overview, address: format!("{host}:{port}") };
    let no_clients = format!(
        "the clients that are sent to {host}:{port} do not arrive; check `advertise` and the firewall"
    );
    tokio::select! {
        never = follow(another_could_serve, |it| stand_aside(it, "it reaches too few storage nodes")) => never,
        never = unreached::follow(&neighbourhood, |it| stand_aside(it, &no_clients)) => never,
    }
}

struct Neighbourhood<'a> {
    overview: &'a Overview,
    /// Where clients are sent for the first lane.
    address: String,
}

impl Surroundings for Neighbourhood<'_> {
    fn own(&self) -> Option<Vantage> {
        self.overview.vantage()
    }

    async fn heirs(&self) -> Vec<Vantage> {
        vantage::ask(self.overview.heirs()).await
    }

    async fn reaches_itself(&self) -> bool {
        matches!(timeout(ANSWER_PATIENCE, transport::call::stream(&self.address)).await, Ok(Ok(_)))
    }

    fn set_doubted(&self, is_doubted: bool) {
        self.overview.set_doubted(is_doubted);
    }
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
    use tokio::time::Instant;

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
