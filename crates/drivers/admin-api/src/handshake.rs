//! Making sure that the caller of a request that destroys something is still waiting for it.
//!
//! HTTP carries no time of sending, so a request that a proxy has held up looks like a new one, although its caller may
//! have repeated it long ago and gone on. But the stock admin libraries follow redirects. So they are sent to the same URL
//! with the time in it, which is good for a moment. A caller that has given up never asks for that one.

use std::time::Duration;

use axum::http::request::Parts;
use axum::http::{Method, Uri};
use ledger::WallTime;

use crate::path;

/// What this project's own commands call themselves.
pub const OWN_AGENT: &str = "ledgerline";
const PARAMETER: &str = "askedAt=";
/// It allows as much for the clocks of two brokers behind one address. A caller that is later is redirected again.
const GOOD_FOR: Duration = Duration::from_secs(2);

/// Where to send the caller, if the request must not be carried out yet. It takes the time out of the request's query.
pub fn redirect(parts: &mut Parts, now: WallTime) -> Option<String> {
    let agent = path::agent_of(parts);
    let follows_redirects = agent == OWN_AGENT || agent.starts_with("Pulsar-Java-v") || path::is_go(agent);
    if !follows_redirects || !destroys(&parts.method, path::route_of(parts)) {
        return None;
    }
    let (location, rest) = judge(&parts.uri, now);
    parts.uri = rest;
    location
}

fn destroys(method: &Method, route: &str) -> bool {
    const WHOLES: [&str; 6] =
        ["{tenant}", "{namespace}", "{topic}", "partitions", "{subscription}", "schema"];
    const MOVES: [&str; 6] =
        ["skip", "skip_all", "expireMessages", "resetcursor", "clearBacklog", "unsubscribe"];
    match *method {
        Method::DELETE => route.rsplit('/').next().is_some_and(|last| WHOLES.contains(&last)),
        Method::POST => route.split('/').any(|segment| MOVES.contains(&segment)),
        _ => false,
    }
}

/// The redirect, if one is needed, and the URI without the time.
fn judge(uri: &Uri, now: WallTime) -> (Option<String>, Uri) {
    let pairs = uri.query().unwrap_or_default().split('&').filter(|pair| !pair.is_empty());
    let (times, others): (Vec<_>, Vec<_>) = pairs.partition(|pair| pair.starts_with(PARAMETER));
    let is_fresh = |pair: &&str| {
        let time = pair[PARAMETER.len()..].parse::<u64>();
        time.is_ok_and(|time| Duration::from_millis(time.abs_diff(now.0)) < GOOD_FOR)
    };
    let query: String = others.iter().flat_map(|pair| [pair, "&"]).collect();
    // It is relative, since a proxy may serve this API under another name and path.
    let last = uri.path().rsplit('/').next().unwrap_or_default();
    let location = (!times.iter().any(is_fresh)).then(|| format!("./{last}?{query}{PARAMETER}{}", now.0));
    (location, format!("{}?{query}", uri.path()).parse().unwrap_or_else(|_| uri.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_with_a_recent_time_passes() {
        for (query, passes) in
            [("", false), ("&askedAt=8000", false), ("&askedAt=8001", true), ("&askedAt=12000", false)]
        {
            let uri = format!("/admin/a%2Bb?force=true{query}").parse().unwrap();
            let (location, rest) = judge(&uri, WallTime(10_000));
            assert_eq!(location.as_deref(), (!passes).then_some("./a%2Bb?force=true&askedAt=10000"));
            assert_eq!(rest, "/admin/a%2Bb?force=true&");
        }
    }
}
