//! A broker that cannot reach storage leaves its shards to one that can.
//!
//! The seats may be too few, or too far from the successors, to report it. So it marks itself as leaving. It does so only
//! while another broker says that it is ready, which shows that the fault is its own. So the brokers never all stand aside,
//! and an owner keeps its shards through an outage of storage, after which it can roll where a successor might have to wait.
//! A broker that stands aside claims nothing, so no shard moves in a circle.
//!
//! A broker does the same if it cannot read a backlog that a better connected one could. So does one that clients cannot reach,
//! by the rule in `unreached.rs`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use ledger::NodeName;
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
    let wanted = Cell::default();
    let another_could_read = async || is_outreached(&neighbourhood, overview.awaited_nodes(), &wanted).await;
    let no_holders = "it reaches none of the storage nodes that hold some backlog";
    tokio::select! {
        never = follow(another_could_read, |it| stand_aside(it, no_holders)) => never,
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

    fn ping_clients(&self) {
        self.overview.ping_clients();
    }

    fn can_be_spared(&self, is_aside: bool) -> bool {
        self.overview.can_be_spared(is_aside)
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

/// Whether an heir could serve a read that waits here for the `awaited` nodes. The reads leave with their shards, so the
/// nodes stay `wanted` for as long as that holds.
async fn is_outreached(
    world: &impl Surroundings,
    mut awaited: BTreeSet<NodeName>,
    wanted: &Cell<BTreeSet<NodeName>>,
) -> bool {
    awaited.extend(wanted.take());
    let Some(own) = world.own().filter(|_| !awaited.is_empty()) else { return false };
    let is_outreached =
        world.heirs().await.iter().any(|heir| !heir.is_doubted && heir.outreaches(&own, &awaited));
    if is_outreached {
        wanted.set(awaited);
    }
    is_outreached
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

    /// The storage nodes that this broker and its heir do not reach, one letter for each.
    struct Down(&'static str, &'static str);

    fn nodes(letters: &str) -> BTreeSet<NodeName> {
        letters.chars().map(|letter| letter.to_string().into()).collect()
    }

    impl Surroundings for Down {
        fn own(&self) -> Option<Vantage> {
            Some(Vantage { storage_nodes_down: nodes(self.0), ..Vantage::default() })
        }

        async fn heirs(&self) -> Vec<Vantage> {
            vec![Vantage { storage_nodes_down: nodes(self.1), ..Vantage::default() }]
        }

        async fn reaches_itself(&self) -> bool {
            true
        }

        fn set_doubted(&self, _: bool) {}

        fn ping_clients(&self) {}

        fn can_be_spared(&self, _: bool) -> bool {
            true
        }
    }

    #[tokio::test]
    async fn a_backlog_is_left_only_to_a_broker_that_reaches_a_holder_and_all_that_this_one_does() {
        let wanted = Cell::default();
        for (down, awaited, is_left, why) in [
            (Down("abc", ""), "", false, "no read waits"),
            (Down("abc", "abc"), "abc", false, "the holders are down for all"),
            (Down("abcd", "abc"), "abc", false, "the heir's further node is no holder"),
            (Down("abc", "def"), "abc", false, "the heir might pass the shards back"),
            (Down("abc", "ab"), "abc", true, "the heir reaches a holder"),
            (Down("abc", "ab"), "", true, "the read has left with its shard"),
            (Down("ab", "ab"), "", false, "the link is back"),
            (Down("abc", ""), "", false, "that read is forgotten"),
        ] {
            assert_eq!(is_outreached(&down, nodes(awaited), &wanted).await, is_left, "{why}");
        }
    }
}
