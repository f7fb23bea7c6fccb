//! Keeps web pages away from a node's HTTP port.
//!
//! Listening on loopback or behind a firewall does not keep out a page that an operator has open, because the
//! browser is on the inside. Such a page has two ways in:
//!
//! - It sends a request to our address. The browser then names the page in `Origin` or `Sec-Fetch-Site`. The
//!   exception is a plain `GET`, whose answer the page is not shown, so no `GET` of a browser may change anything.
//! - It points its own host name at our address (DNS rebinding). The browser then takes us for the page's own
//!   site, and only `Host` gives that away.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};

use crate::LoggedOnce;

/// They forbid a browser to hand an answer to another site's page as a script, an image or a style sheet.
const NOT_FOR_EMBEDDING: [(HeaderName, &str); 2] = [
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

/// Names that nobody can register, so that no page on the internet has one. Docker and Kubernetes give them out.
const PRIVATE_SUFFIXES: [&str; 3] = [".internal", ".svc", ".cluster.local"];

/// The host names that a node answers to. An IP address always passes, since no page can rebind one. A name without a
/// dot, such as a container's, or with a private suffix, passes unless a browser asks: a neighbour can answer for those.
#[derive(Clone, Debug)]
pub struct Hosts(Vec<String>);

impl Hosts {
    /// Adds `localhost` and the machine's own name. `*.example.com` stands for any name below that, and `*` for all.
    pub fn new(names: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let given = names.into_iter().map(|name| plain_name(name.as_ref()));
        Self(given.chain(["localhost", &machine].map(plain_name)).collect())
    }

    /// The names and patterns, without their ports.
    pub fn names(&self) -> &[String] {
        &self.0
    }

    fn include(&self, authority: &str, is_from_page: bool) -> bool {
        let host = plain_name(authority);
        let matches = |name: &String| match name.strip_prefix('*') {
            Some(suffix) if suffix.is_empty() || suffix.starts_with('.') => host.ends_with(suffix),
            _ => *name == host,
        };
        let is_private = !host.contains('.') || PRIVATE_SUFFIXES.iter().any(|suffix| host.ends_with(suffix));
        // A browser looks no such name up.
        let is_loopback = host.ends_with(".localhost");
        (is_private && !is_from_page)
            || is_loopback
            || host.parse::<IpAddr>().is_ok()
            || self.0.iter().any(matches)
    }
}

/// The port is left out, because a forwarded port need not have our number.
fn plain_name(authority: &str) -> String {
    let authority = authority.trim();
    let parsed = authority.parse::<Authority>();
    let host = parsed.as_ref().map_or(authority, Authority::host);
    host.trim_matches(['[', ']']).trim_end_matches('.').to_ascii_lowercase()
}

/// Whether a browser sent it. A page can change this header only in requests that also carry its `Origin`.
pub fn is_browser(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/"))
}

/// Puts the checks in front of every route, and of the answer for a path that has none.
pub(crate) fn guard(router: Router, hosts: Hosts) -> Router {
    router.layer(from_fn_with_state(Arc::new(hosts), screen))
}

async fn screen(State(hosts): State<Arc<Hosts>>, request: Request, next: Next) -> Response {
    // With TLS, a rebound name fails the certificate's check, and the browser has no token for that name.
    let is_secured = crate::credentials::installed().is_some();
    // A probe may use any name, and a page learns next to nothing from its answer.
    let is_probe = matches!(request.uri().path(), "/ready" | "/serving");
    let host = if is_secured || is_probe { Ok(()) } else { check_host(request.headers(), &hosts) };
    let mut response = match host.and_then(|()| check_site(request.method(), request.headers())) {
        Ok(()) => next.run(request).await,
        Err(reason) => {
            log_refusal(request.headers(), &reason);
            (StatusCode::FORBIDDEN, Json(BTreeMap::from([("reason", reason)]))).into_response()
        }
    };
    for (name, value) in NOT_FOR_EMBEDDING {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// Some clients show nothing of a refusal, so the operator must be able to find it here.
fn log_refusal(headers: &HeaderMap, reason: &str) {
    static REFUSED: LoggedOnce = LoggedOnce::new();
    let name = text(headers, "origin").or_else(|| text(headers, "host")).unwrap_or_default();
    if let Some(name) = REFUSED.first_time(&name) {
        tracing::warn!(name, "an HTTP request was refused: {reason:.400}");
    }
}

fn text(headers: &HeaderMap, name: &str) -> Option<String> {
    headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned())
}

/// A request without the header comes from no browser.
fn check_host(headers: &HeaderMap, hosts: &Hosts) -> Result<(), String> {
    // A page may set its own agent, but cannot leave its origin off a request that is not a `GET`.
    let is_from_page = is_browser(headers) || headers.contains_key(header::ORIGIN);
    match text(headers, "host") {
        Some(host) if !host.is_empty() && !hosts.include(&host, is_from_page) => Err(format!(
            "this node does not answer to the host name {}, which could be a web page's (DNS rebinding); if it \
             is yours, add it to the node's setting `allowed_hosts`, or use an IP address",
            plain_name(&host)
        )),
        _ => Ok(()),
    }
}

fn check_site(method: &Method, headers: &HeaderMap) -> Result<(), String> {
    let is_own = match (text(headers, "sec-fetch-site").as_deref(), text(headers, "origin")) {
        // "none" is an address that the user typed.
        (Some("same-origin" | "none"), _) => true,
        // A link to the console, which replaces the page that has it.
        (Some(_), _) => {
            method == Method::GET && text(headers, "sec-fetch-dest").as_deref() == Some("document")
        }
        // Browsers send the `Sec-Fetch` headers only to https and to localhost.
        (None, Some(origin)) => {
            let page = origin.split_once("://").map(|(_, authority)| authority);
            page.zip(text(headers, "host")).is_some_and(|(page, host)| page.eq_ignore_ascii_case(&host))
        }
        (None, None) => true,
    };
    let reason = "a web page of another site may not use this node; if a proxy stands in front of the console, \
                  have it pass on the Host header";
    if is_own { Ok(()) } else { Err(reason.into()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_an_address_a_private_name_or_a_name_that_was_given() {
        let hosts = Hosts::new(["Broker1.corp.example", "*.lab.example", "proxy.example:443"]);
        let own = "10.0.0.7:80 [::1]:9 localhost:9 a.localhost broker1.corp.example.:1 b.lab.example proxy.example \
                   pulsar:8080 host.docker.internal pulsar.prod.svc pulsar.prod.svc.cluster.local.";
        for host in own.split(' ') {
            assert!(hosts.include(host, false), "{host}");
        }
        let foreign = "evil.example localhost.evil.example 127.0.0.1.evil.example evillab.example evil.example. \
                       a.svc.evil.example evilcluster.local printer.local pulsar.prod";
        for host in foreign.split(' ') {
            assert!(!hosts.include(host, false), "{host}");
        }
        assert!(Hosts::new(["*"]).include("evil.example", true));
    }

    #[test]
    fn a_page_may_not_use_a_private_name_that_nobody_has_given_the_node() {
        let passes = |host, name, value| {
            let headers = [(header::HOST, host), (name, value)]
                .map(|(name, value)| (name, HeaderValue::from_static(value)));
            check_host(&headers.into_iter().collect(), &Hosts::new(["pulsar"])).is_ok()
        };
        for host in ["neighbour.internal:8080", "neighbour"] {
            assert!(passes(host, header::USER_AGENT, "Pulsar-Java-v4.2.4"));
            assert!(
                !passes(host, header::USER_AGENT, "Mozilla/5.0")
                    && !passes(host, header::ORIGIN, "http://neighbour")
            );
        }
        assert!(["pulsar:8080", "a.localhost", "10.0.0.7"].iter().all(|host| passes(
            host,
            header::USER_AGENT,
            "Mozilla/5.0"
        )));
    }

    #[test]
    fn only_our_own_pages_and_links_to_them_pass() {
        let passes = |method: Method, pairs: &[(&'static str, &'static str)]| {
            let pairs = pairs.iter().chain(&[("host", "10.0.0.7:8080")]);
            let headers =
                pairs.map(|&(name, value)| (HeaderName::from_static(name), HeaderValue::from_static(value)));
            check_site(&method, &headers.collect()).is_ok()
        };
        assert!(passes(Method::POST, &[]));
        assert!(passes(Method::POST, &[("origin", "http://10.0.0.7:8080")]));
        for origin in ["http://evil.example:8080", "http://10.0.0.7:3000", "null"] {
            assert!(!passes(Method::GET, &[("origin", origin)]), "{origin}");
        }
        let link = [("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")];
        assert!(passes(Method::GET, &link));
        assert!(!passes(Method::POST, &link));
        assert!(!passes(Method::GET, &[("sec-fetch-site", "same-site"), ("sec-fetch-dest", "image")]));
    }
}
