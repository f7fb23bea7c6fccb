//! HTTP written by hand, for the requests that a library would correct.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use ledgerline::manifest::Node;
use transport::call;

use super::{Cluster, PATIENCE};

#[derive(Debug)]
pub struct Answer {
    /// Zero if what came back was not HTTP.
    pub status: u16,
    pub body: String,
}

/// All that comes back before the node hangs up, which it must.
pub fn exchange(port: u16, request: &[u8]) -> Vec<u8> {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    // A node may answer, and hang up, before it has read everything.
    let _ = socket.write_all(request);
    let mut reply = Vec::new();
    if let Err(error) = socket.read_to_end(&mut reply) {
        assert_ne!(error.kind(), ErrorKind::WouldBlock, "the node did not hang up");
    }
    reply
}

/// `line` is the method and the path. The version is 1.0, so that no answer comes in chunks.
pub fn http(port: u16, line: &str, headers: &[&str], body: &str) -> Answer {
    let headers: String = headers.iter().map(|header| format!("{header}\r\n")).collect();
    let length = body.len();
    let request =
        format!("{line} HTTP/1.0\r\n{headers}Connection: close\r\nContent-Length: {length}\r\n\r\n{body}");
    let reply = String::from_utf8_lossy(&exchange(port, request.as_bytes())).into_owned();
    let status = reply.split(' ').nth(1).and_then(|status| status.parse().ok()).unwrap_or(0);
    Answer { status, body: reply.split_once("\r\n\r\n").unwrap_or_default().1.into() }
}

/// The metrics of a node that must answer. [`Node::metrics`] gives up sooner than a busy machine may take.
#[track_caller]
pub fn metrics_of(node: &Node) -> String {
    String::from_utf8(call::wait(call::get(&node.metrics_url, PATIENCE)).unwrap().into()).unwrap()
}

/// Unlike [`Node::is_ready`], it does not take a slow answer for a refusal.
pub fn says_it_is_ready(node: &Node) -> bool {
    call::wait(call::get(&node.ready_url, PATIENCE)).is_ok()
}

impl Cluster {
    pub fn http_port(&self, name: &str) -> u16 {
        let url = self.node(name).ready_url;
        url.trim_end_matches("/ready").rsplit(':').next().unwrap().parse().unwrap()
    }

    /// Calls the first broker's admin API. `line` is the method, and the path below `/admin/v2/`.
    pub fn admin(&self, line: &str, body: &str) -> Answer {
        let port = self.http_port(&self.nodes("broker")[0].name);
        http(port, &line.replacen(' ', " /admin/v2/", 1), &["Host: 127.0.0.1"], body)
    }
}
