//! Turning a caller's connection into a WebSocket, whose owner then reads and writes it like any other.
//!
//! Any web page can have its browser open a WebSocket to any address, also behind a firewall. So a page's origin must be listed.
//! See `journal/mqtt-over-websocket.md`.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};

use crate::{ConnectionId, LoggedOnce, Network};

/// The standard has the answer prove with this that the server knows the protocol.
const PROOF_SUFFIX: &str = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const HEADERS_MAX: usize = 64;
/// A browser sends these with a page's request for a WebSocket, and the page cannot prevent that.
const BROWSERS_HEADERS: [&str; 5] =
    ["user-agent", "accept-language", "cache-control", "pragma", "sec-websocket-extensions"];

/// What a port serves over WebSocket, and to which pages.
#[derive(Clone, Debug)]
pub struct Terms {
    /// The subprotocol that a caller must offer.
    pub protocol: &'static str,
    /// Each is written as a browser sends it, such as `https://map.example.com`. `*` stands for all.
    pub origins: Vec<String>,
    /// The setting that has those.
    pub setting: &'static str,
}

/// The answer to a request for a WebSocket.
#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    Switch(String),
    Refusal(String),
}

impl Terms {
    /// The answer to the request in these bytes, or `None` until all of it has come.
    pub fn answer(&self, bytes: &[u8]) -> Option<Answer> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(bytes) {
            Ok(httparse::Status::Partial) => None,
            // A caller may send no frame before it has the answer.
            Ok(httparse::Status::Complete(length)) if length == bytes.len() => Some(self.judge(&request)),
            _ => Some(refusal("400 Bad Request", "this is no request for a WebSocket")),
        }
    }

    fn judge(&self, request: &httparse::Request) -> Answer {
        let all = |name: &'static str| {
            let named = request.headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
            named.map(|header| str::from_utf8(header.value).unwrap_or_default().trim())
        };
        let lists = |name, wanted: &str| {
            all(name).flat_map(|list| list.split(',')).any(|it| it.trim().eq_ignore_ascii_case(wanted))
        };
        let is_upgrade = lists("upgrade", "websocket") && lists("sec-websocket-version", "13");
        let Some(key) = all("sec-websocket-key")
            .next()
            .filter(|_| is_upgrade && lists("sec-websocket-protocol", self.protocol))
        else {
            let reason = format!(
                "this port speaks {0}, and WebSocket of version 13 with the subprotocol {0}",
                self.protocol
            );
            return refusal("400 Bad Request", &reason);
        };
        if let Some(origin) = all("origin").next() {
            let is_listed = self.origins.iter().any(|own| own == "*" || own.eq_ignore_ascii_case(origin));
            // Some libraries name the server as their origin. So would a page that has pointed its own name here, but no page
            // can change its browser's agent.
            let is_own_origin = !all("user-agent").any(|agent| agent.starts_with("Mozilla/"))
                && all("host").next() == origin.split_once("://").map(|(_, authority)| authority);
            // A proxy may have changed the host, or even the agent. But it does not remove all that a browser adds.
            let is_bare =
                origin.contains("://") && BROWSERS_HEADERS.iter().all(|name| all(name).next().is_none());
            let is_library = is_own_origin || is_bare;
            if !(is_listed || is_library) {
                static REFUSED: LoggedOnce = LoggedOnce::new();
                let reason =
                    format!("pages of this origin may not connect; add it to the setting `{}`", self.setting);
                // A browser shows its page nothing of a refusal.
                if let Some(origin) = REFUSED.first_time(origin) {
                    tracing::warn!(origin, "a WebSocket was refused: {reason}");
                }
                return refusal("403 Forbidden", &reason);
            }
        }
        let proof = BASE64_STANDARD
            .encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, [key, PROOF_SUFFIX].concat().as_bytes()));
        Answer::Switch(format!(
            "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Accept: {proof}\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
            self.protocol
        ))
    }
}

fn refusal(status: &str, reason: &str) -> Answer {
    Answer::Refusal(format!(
        "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Type: text/plain\r\nContent-Length: {}\r\n\r\n{reason}",
        reason.len()
    ))
}

impl<T> Network<T> {
    /// Sends a caller the answer to its request. Its connection is then a WebSocket, or closed.
    pub fn switch_to_websocket(&mut self, id: ConnectionId, answer: &Answer) {
        let (Answer::Switch(text) | Answer::Refusal(text)) = answer;
        self.write(id, |output| output.extend_from_slice(text.as_bytes()));
        self.flush_one(id);
        // A new socket has room for the answer, whose rest would otherwise be framed.
        let is_sent = matches!(answer, Answer::Switch(_)) && self.queued_bytes(id) == 0;
        let socket = self.connections.get_mut(id).and_then(|connection| connection.socket.as_mut());
        match socket.filter(|socket| is_sent && socket.frames.is_none()) {
            Some(socket) => socket.frames = Some(Box::default()),
            None => _ = self.close(id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: &str = "GET /mqtt HTTP/1.1\r\nHost: depot:1883\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\n\
        Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: chat, mqtt\r\n";

    fn answer(request: &str) -> Option<Answer> {
        Terms { protocol: "mqtt", origins: vec!["https://map.example".into()], setting: "origins" }
            .answer(request.as_bytes())
    }

    #[test]
    fn a_whole_request_gets_the_standard_s_proof_and_another_subprotocol_does_not() {
        assert_eq!(answer(REQUEST), None);
        let switch = answer(&format!("{REQUEST}\r\n"));
        assert!(
            matches!(switch, Some(Answer::Switch(text)) if text.contains("s3pPLMBiTxaQ9kYGzzhZRbK+xOo="))
        );
        assert!(matches!(answer(&format!("{REQUEST}\r\n").replace(", mqtt", "")), Some(Answer::Refusal(_))));
    }

    #[test]
    fn a_library_gets_in_behind_a_proxy_that_changes_the_host_and_a_page_does_not() {
        let request = format!("{REQUEST}Origin: https://proxy.example\r\n");
        assert!(matches!(answer(&format!("{request}\r\n")), Some(Answer::Switch(_))));
        for name in BROWSERS_HEADERS {
            assert!(matches!(answer(&format!("{request}{name}: any\r\n\r\n")), Some(Answer::Refusal(_))));
        }
    }

    #[test]
    fn a_page_gets_in_only_from_a_listed_origin_even_if_it_has_pointed_its_name_here() {
        for (origin, agent, is_let_in) in [
            ("https://map.example", "Mozilla/5.0", true),
            ("https://map.example.evil", "Mozilla/5.0", false),
            ("null", "", false),
            ("http://depot:1883", "Mozilla/5.0", false),
            ("http://depot:1883", "", true),
        ] {
            let answer = answer(&format!("{REQUEST}Origin: {origin}\r\nUser-Agent: {agent}\r\n\r\n"));
            assert_eq!(matches!(answer, Some(Answer::Switch(_))), is_let_in, "{origin} {agent}");
        }
    }
}
