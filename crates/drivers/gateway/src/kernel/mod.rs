//! Having the kernel forward the gateway's ports, by address translation.
//!
//! A packet then passes through no socket and wakes no thread. The rules and the connections are the kernel's, so they
//! outlive this process, and a restart of the gateway breaks none. But the rules admit new callers only while a gateway
//! renews them, and it does that only while the machine allows forwarding.

mod firewall;
mod flows;
mod rules;
mod tool;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::time::Duration;

use control::gateway::{Bequest, Plan, Route};
use futures_util::future::try_join_all;

pub use self::rules::Rules;
use self::tool::run;

const FORWARDING: &str = "/proc/sys/net/ipv4/ip_forward";
/// How often the gateway looks at the machine again, and renews its rules.
pub const LOOK_EVERY: Duration = Duration::from_secs(2);

pub struct Kernel {
    rules: Rules,
    /// Whether the operator has said that the machine's firewall allows for forwarding.
    insists: bool,
    installed: Option<String>,
    /// The routes along which there may be connections.
    in_use: BTreeSet<Route>,
}

impl Kernel {
    /// The error says what is missing.
    pub async fn open(rules: Rules, insists: bool) -> Result<Self, String> {
        if !rules.listen.is_ipv4() || rules.listen.ip().is_loopback() {
            return Err("`listen` is no IPv4 address that other machines can reach".into());
        }
        let mut kernel = Self { rules, insists, installed: None, in_use: BTreeSet::new() };
        if let Some(obstacle) = kernel.obstacle().await? {
            return Err(obstacle.into());
        }
        kernel.in_use = flows::routes(&kernel.rules).await?;
        Ok(kernel)
    }

    /// Why the kernel must not forward now. An error means that this is not known.
    pub async fn obstacle(&self) -> Result<Option<&'static str>, String> {
        Ok(if !std::fs::read_to_string(FORWARDING).is_ok_and(|setting| setting.trim() == "1") {
            Some("net.ipv4.ip_forward is not 1")
        } else if !self.insists && firewall::exists().await? {
            Some(
                "this machine has a firewall, whose rules for input do not apply to forwarded packets; have it filter \
                 those as you wish, and set `kernel = true`",
            )
        } else {
            None
        })
    }

    /// The lanes' ports under an earlier run, if its table is there.
    pub async fn bequest(&self) -> Bequest {
        Rules::bequest_in(
            &run("nft", &["--file", "-"], &self.rules.listing_of_lanes()).await.unwrap_or_default(),
        )
    }

    /// Keeps the rules in force. Returns false if somebody has removed them, and the plan must be followed again.
    pub async fn renew(&mut self) -> bool {
        if self.installed.is_some() && run("nft", &["--file", "-"], &self.rules.renewal()).await.is_err() {
            self.installed = None;
            return false;
        }
        true
    }

    /// Puts a plan into force, and returns how many connections that has ended.
    ///
    /// The brokers at `local` addresses are left to the relays. The kernel would show them the clients' own addresses,
    /// so that they would not know those for the gateway's.
    pub async fn follow(&mut self, plan: &Plan, local: &BTreeSet<IpAddr>) -> Result<usize, String> {
        let is_forwarded = |onward: &SocketAddr| onward.is_ipv4() && !local.contains(&onward.ip());
        let script = self.rules.script(plan, is_forwarded);
        if self.installed.as_ref() != Some(&script) {
            run("nft", &["--file", "-"], &script).await?;
            self.installed = Some(script);
        }
        // Only now, so that a client which comes straight back cannot take the same route again.
        let lost = self.in_use.difference(&plan.kept);
        let ended = try_join_all(lost.map(|&route| flows::end(&self.rules, route))).await?;
        self.in_use = plan.kept.iter().copied().filter(|(_, onward)| is_forwarded(onward)).collect();
        Ok(ended.into_iter().sum())
    }
}

/// Takes these rules away, and ends their connections. It fails where the gateway has no rights, and has then made none.
pub async fn withdraw(rules: &Rules) -> Result<(), String> {
    run("nft", &["--file", "-"], &rules.removal()).await?;
    for route in flows::routes(rules).await? {
        flows::end(rules, route).await?;
    }
    Ok(())
}

/// Withdraws the rules of every gateway that no longer runs here, unless `own` covers all that they do.
///
/// A running gateway holds its `listen`. So this must come before the gateway binds its own ports.
pub async fn withdraw_abandoned(own: &Rules) -> Result<(), String> {
    for table in run("nft", &["list", "tables", "ip"], "").await?.lines() {
        let Some(listen) = Rules::listen_of(table) else { continue };
        if TcpListener::bind(listen).is_err_and(|error| error.kind() == std::io::ErrorKind::AddrInUse) {
            continue;
        }
        let earlier = Rules::parse(listen, &run("nft", &["--file", "-"], &format!("list {table}\n")).await?);
        if listen != own.listen || !earlier.ports.is_subset(&own.ports) {
            tracing::info!(%listen, "removing the kernel's rules of an earlier gateway");
            withdraw(&earlier).await?;
        }
    }
    Ok(())
}
