//! A network of a drill's own, on which packets can be lost or held up. It takes root.

use std::collections::BTreeSet;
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

    /// Sends what a process writes to the ports that it now has through a link of its own, which has no limit yet.
    pub fn give_link(&self, pid: u32) -> Result<()> {
        tc("qdisc add dev lo root handle 1: htb")?;
        self.limit_link(10e9)?;
        tc("qdisc add dev lo parent 1:1 bfifo limit 512k")?;
        let sockets = String::from_utf8(Command::new("ss").arg("-Htanp").output()?.stdout)?;
        let own = sockets.lines().filter(|line| line.contains(&format!("pid={pid},")));
        let ports = own.filter_map(|line| line.split_whitespace().nth(3)?.rsplit(':').next());
        for port in BTreeSet::from_iter(ports) {
            tc(&format!(
                "filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport {port} 0xffff flowid 1:1"
            ))?;
        }
        Ok(())
    }

    pub fn limit_link(&self, bytes_per_second: f64) -> Result<()> {
        let rate = format!("rate {bytes_per_second:.0}bps burst 128k cburst 128k quantum 65536");
        tc(&format!("class replace dev lo parent 1: classid 1:1 htb {rate}")).map(drop)
    }

    /// All that the link has carried.
    pub fn link_bytes(&self) -> Result<f64> {
        let counts = tc("-s class show dev lo")?;
        let sent = counts.split_whitespace().skip_while(|&word| word != "Sent").nth(1);
        Ok(sent.context("tc counts no bytes")?.parse()?)
    }
}

fn tc(arguments: &str) -> Result<String> {
    let output = Command::new("tc").args(arguments.split(' ')).stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "`tc {arguments}` failed");
    Ok(String::from_utf8(output.stdout)?)
}
