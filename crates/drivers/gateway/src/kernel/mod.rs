//! Having the kernel forward the gateway's ports, by address translation.
//!
//! A packet then passes through no socket and wakes no thread. The rules and the connections are the kernel's, so they
//! outlive this process, and a restart of the gateway breaks none.

mod flows;
mod rules;
mod tool;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use control::gateway::{Plan, Route};
use futures_util::future::try_join_all;

use self::rules::Rules;
use self::tool::run;

const FORWARDING: &str = "/proc/sys/net/ipv4/ip_forward";

pub struct Kernel {
    rules: Rules,
    installed: Option<String>,
    /// The routes along which there may be connections.
    in_use: BTreeSet<Route>,
}

impl Kernel {
    /// The error says what is missing. Unless it `insists`, another firewall that sees forwarded packets is one, since that
    /// may drop them all while the gateway's own checks pass.
    pub async fn open(listen: SocketAddr, ports: BTreeSet<u16>, insists: bool) -> Result<Self, String> {
        if !listen.is_ipv4() || listen.ip().is_loopback() {
            return Err("`listen` is no IPv4 address that other machines can reach".into());
        }
        if !std::fs::read_to_string(FORWARDING).is_ok_and(|setting| setting.trim() == "1") {
            return Err("net.ipv4.ip_forward is not 1".into());
        }
        if run("nft", &["list", "chains"], "").await?.contains("hook forward") && !insists {
            return Err(
                "a firewall filters forwarded packets; let the gateway's pass, and set `kernel = true`"
                    .into(),
            );
        }
        let in_use = flows::routes().await?.into_iter().filter(|(port, _)| ports.contains(port)).collect();
        Ok(Self { rules: Rules::new(listen, ports), installed: None, in_use })
    }

    /// Takes away the rules of an earlier run, which would go on sending callers where they no longer belong.
    pub async fn withdraw(listen: SocketAddr) {
        // It fails where the gateway has no rights, and has then made no rules either.
        run("nft", &["--file", "-"], &Rules::new(listen, BTreeSet::new()).removal()).await.ok();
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
        let ended = try_join_all(self.in_use.difference(&plan.kept).map(|&route| flows::end(route))).await?;
        self.in_use = plan.kept.iter().copied().filter(|(_, onward)| is_forwarded(onward)).collect();
        Ok(ended.into_iter().sum())
    }
}
