//! A network of a drill's own, on which packets can be lost. It takes root.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::fd::AsFd;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

/// Proof that this thread is not on the machine's own network.
pub struct OwnNetwork(());

/// Runs `play` in a new network namespace, and so all that it starts.
pub fn on_own_network<T: Send>(play: impl FnOnce(&OwnNetwork) -> Result<T> + Send) -> Result<T> {
    let mut unshare = Command::new("unshare");
    unshare.args(["--net", "sh", "-c", "ip link set lo up && echo && cat"]);
    let mut holder = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let said = BufReader::new(holder.stdout.take().expect("it is piped")).lines().next();
    said.context("cannot make a network namespace; run as root")??;
    let namespace = File::open(format!("/proc/{}/ns/net", holder.id()))?;
    holder.wait()?;
    let enter_and_play = || {
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
        play(&OwnNetwork(()))
    };
    std::thread::scope(|scope| scope.spawn(enter_and_play).join().expect("a scene does not panic"))
}

impl OwnNetwork {
    pub fn lose(&self, percent: u8) -> Result<()> {
        let rules = format!(
            "table inet loss; delete table inet loss; add table inet loss; \
             add chain inet loss input {{ type filter hook input priority 0; }}; \
             add rule inet loss input numgen random mod 100 < {percent} drop"
        );
        ensure!(Command::new("nft").arg(rules).status()?.success(), "nft failed");
        Ok(())
    }
}
