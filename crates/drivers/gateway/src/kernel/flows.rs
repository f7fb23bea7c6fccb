//! Ending the connections that the kernel forwards.
//!
//! Once the kernel has forgotten a connection, the client's next packet reaches the gateway's own port, and gets a reset.
//! But an idle consumer sends nothing for half a minute, and the gateway cannot send the reset first, because it does not
//! know the sequence number. So it calls the client, from the very port that the client has called. The client's kernel
//! answers that stray SYN with an acknowledgement (RFC 5961), and the gateway's answers that with a reset that fits
//! (RFC 9293, "half-open connections").

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use control::gateway::Route;
use socket2::{Domain, Socket, Type};

use super::rules::Rules;
use super::tool::run;

/// The kernel repeats a SYN after a second, in case the first or its answer was lost.
const CALL_LASTS: Duration = Duration::from_millis(1500);

#[derive(Debug, PartialEq, Eq)]
struct Flow {
    client: SocketAddr,
    gateway: SocketAddr,
    broker: SocketAddr,
    is_established: bool,
}

impl Flow {
    /// Reads one of conntrack's lines, which has the client's direction first, and then the broker's.
    fn parse(line: &str) -> Option<Self> {
        let value = |key: &str, nth| line.split(' ').filter_map(|word| word.strip_prefix(key)).nth(nth);
        let address = |ip, port, nth| {
            Some(SocketAddr::new(value(ip, nth)?.parse().ok()?, value(port, nth)?.parse().ok()?))
        };
        Some(Self {
            client: address("src=", "sport=", 0)?,
            gateway: address("dst=", "dport=", 0)?,
            broker: address("src=", "sport=", 1)?,
            is_established: line.contains(" ESTABLISHED "),
        })
    }

    fn call_client(&self) -> io::Result<Socket> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&self.gateway.into())?;
        // It is only ever in progress.
        socket.connect(&self.client.into()).ok();
        Ok(socket)
    }
}

/// The routes of the connections that these rules have forwarded. Others may translate addresses on this machine too.
pub async fn routes(rules: &Rules) -> Result<BTreeSet<Route>, String> {
    let listed = run("conntrack", &["--dump", "--proto", "tcp", "--dst-nat"], "").await?;
    let flows = listed.lines().filter_map(Flow::parse);
    let ends = BTreeSet::from_iter(flows.map(|flow| (flow.gateway, flow.broker)));
    Ok(ends
        .into_iter()
        .filter(|&(called, _)| rules.cover(called))
        .map(|(it, broker)| (it.port(), broker))
        .collect())
}

/// Ends the gateway's connections along a route, and returns how many were open.
pub async fn end(rules: &Rules, (port, broker): Route) -> Result<usize, String> {
    let (address, onward) = (broker.ip(), broker.port());
    let mut filter = format!(
        "--delete --proto tcp --dst-nat --orig-port-dst {port} --reply-src {address} --reply-port-src {onward}"
    );
    if !rules.listen.ip().is_unspecified() {
        filter += &format!(" --orig-dst {}", rules.listen.ip());
    }
    let deleted = run("conntrack", &Vec::from_iter(filter.split(' ')), "").await?;
    let open = deleted.lines().filter_map(Flow::parse).filter(|flow| flow.is_established);
    let calls = Vec::from_iter(open.map(|flow| flow.call_client()));
    if let Some(error) = calls.iter().find_map(|call| call.as_ref().err()) {
        tracing::warn!(%error, "cannot reset every client of a lost broker; an idle one finds out at its next ping");
    }
    let count = calls.len();
    tokio::spawn(async move {
        tokio::time::sleep(CALL_LASTS).await;
        drop(calls);
    });
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_gives_all_three_ends() {
        let line = "tcp      6 431999 ESTABLISHED src=10.0.0.9 dst=10.0.0.2 sport=40000 dport=6651 src=10.0.0.11 \
                    dst=10.0.0.2 sport=7000 dport=40001 [ASSURED] mark=0 use=1";
        let [client, gateway, broker] =
            ["10.0.0.9:40000", "10.0.0.2:6651", "10.0.0.11:7000"].map(|it| it.parse().unwrap());
        assert_eq!(Flow::parse(line), Some(Flow { client, gateway, broker, is_established: true }));
        assert_eq!(Flow::parse("conntrack v1.4.7: 1 flow entries have been shown."), None);
    }
}
