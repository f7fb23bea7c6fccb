//! The calls by which a broker finds out whether to [stand aside](control::aside).

use std::convert::Infallible;
use std::time::Duration;

use control::aside::{Findings, LOOK_EVERY, Reason, Survey, Vantage};
use ledger::NodeName;
use metadata::Membership;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use transport::Clock;

use crate::Config;
use crate::status::{Overview, VANTAGE_PATH};

const DIAL_PATIENCE: Duration = Duration::from_secs(2);

pub async fn look_for_ever(config: &Config, overview: &Overview, membership: &Membership) -> Infallible {
    let (clock, address) =
        (Clock::start(), format!("{}:{}", config.advertise.host, config.advertised_port()));
    let mut reason = None;
    loop {
        let survey = overview.with_aside(|aside, own| aside.survey(own)).expect("the broker has started");
        let (findings, ()) = tokio::join!(carry_out(survey, &address), sleep(LOOK_EVERY));
        let concluded = overview.with_aside(|aside, own| aside.conclude(own, &findings, clock.time()));
        let concluded = concluded.expect("the broker has started");
        if concluded.pings_clients {
            overview.ping_clients();
        }
        if reason != concluded.reason {
            reason = concluded.reason;
            log(reason, &address);
            membership.stand_aside(reason.is_some());
        }
    }
}

async fn carry_out(survey: Survey, own_address: &str) -> Findings {
    let calls: JoinSet<_> = survey.heirs.into_iter().map(|(name, address)| ask(name, address)).collect();
    let reaches_itself = match survey.dials_itself {
        true => Some(matches!(timeout(DIAL_PATIENCE, transport::call::stream(own_address)).await, Ok(Ok(_)))),
        false => None,
    };
    Findings { heirs: calls.join_all().await.into_iter().flatten().collect(), reaches_itself }
}

async fn ask(name: NodeName, address: String) -> Option<Vantage> {
    let body = transport::call::get(&format!("http://{address}{VANTAGE_PATH}"), LOOK_EVERY).await.ok()?;
    // A mistyped address may lead to another broker.
    serde_json::from_slice(&body).ok().filter(|vantage: &Vantage| vantage.name == name)
}

fn log(reason: Option<Reason>, address: &str) {
    let because = match reason {
        None => return tracing::info!("this broker takes shards again"),
        Some(Reason::CutOff) => "it reaches too few storage nodes",
        Some(Reason::Outreached) => "it reaches none of the storage nodes that hold some backlog",
        Some(Reason::Slow) => "it has paused, or is much slower than they are",
        Some(Reason::Unreached) => &format!(
            "the clients that are sent to {address} do not arrive; check `advertise` and the firewall"
        ),
    };
    tracing::warn!("leaving this broker's shards to the others, because {because}");
}
