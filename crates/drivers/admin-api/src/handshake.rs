//! Making sure that the caller of a request that destroys something is still waiting for it.
//!
//! HTTP carries no time of sending, so a request that a proxy has held up looks like a new one, although its caller may
//! have repeated it long ago and gone on. But the stock admin libraries follow redirects. So they are sent to the same URL
//! with the time in it, which is good for a moment. A caller that has given up never asks for that one.

use axum::http::request::Parts;
use axum::http::{Method, Uri};
use ledger::WallTime;

use crate::path;

/// What this project's own commands call themselves.
pub const OWN_AGENT: &str = "ledgerline";
const PARAMETER: &str = "askedAt=";
/// For how long the first URL is good.
const GOOD_MILLIS: u64 = 2_000;
/// A caller that is late gets another, which is good for so many times as long as it took. Java's library queues each
/// redirect behind all its other calls, and follows only five. Two brokers behind one address may also differ in their clocks.
const ALLOWANCE: u64 = 4;

/// Where to send the caller, if the request must not be carried out yet. It takes the time out of the request's query.
pub fn redirect(parts: &mut Parts, now: WallTime) -> Option<String> {
    let agent = path::agent_of(parts);
    let follows_redirects = agent == OWN_AGENT || path::is_java(agent) || path::is_go(agent);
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
    // Even to remove one can drop messages, since a topic then has its namespace's.
    const LIMITS: [&str; 7] = [
        "retention",
        "messageTTL",
        "kafkaSettings",
        "backlogQuota",
        "deduplication",
        "deduplicationEnabled",
        "limits",
    ];
    let last = route.rsplit('/').next().unwrap_or_default();
    match *method {
        Method::DELETE | Method::POST | Method::PUT if LIMITS.contains(&last) => true,
        Method::DELETE => WHOLES.contains(&last),
        Method::POST => route.split('/').any(|segment| MOVES.contains(&segment)),
        _ => false,
    }
}

/// The redirect, if one is needed, and the URI without the time.
fn judge(uri: &Uri, now: WallTime) -> (Option<String>, Uri) {
    let pairs = uri.query().unwrap_or_default().split('&').filter(|pair| !pair.is_empty());
    let (times, others): (Vec<_>, Vec<_>) = pairs.partition(|pair| pair.starts_with(PARAMETER));
    let age_and_limit = times.last().and_then(|pair| {
        let (time, limit) = pair[PARAMETER.len()..].split_once('_')?;
        Some((now.0.abs_diff(time.parse().ok()?), limit.parse().ok()?))
    });
    let (age, limit): (u64, u64) = age_and_limit.unwrap_or_default();
    let query: String = others.iter().flat_map(|pair| [pair, "&"]).collect();
    // It is relative, since a proxy may serve this API under another name and path.
    let last = uri.path().rsplit('/').next().unwrap_or_default();
    let last = if path::is_dots(last) { path::escape(last).to_string() } else { last.into() };
    let next_limit = age.saturating_mul(ALLOWANCE).max(GOOD_MILLIS);
    let location = (age >= limit).then(|| format!("./{last}?{query}{PARAMETER}{}_{next_limit}", now.0));
    (location, format!("{}?{query}", uri.path()).parse().unwrap_or_else(|_| uri.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_with_a_recent_time_passes() {
        for (query, next_limit) in [
            ("", Some(2_000)),
            ("&askedAt=8000_2000", Some(8_000)),
            ("&askedAt=8001_2000", None),
            ("&askedAt=12000_2000", Some(8_000)),
        ] {
            let uri = format!("/admin/a%2Bb?force=true{query}").parse().unwrap();
            let (location, rest) = judge(&uri, WallTime(10_000));
            assert_eq!(location, next_limit.map(|limit| format!("./a%2Bb?force=true&askedAt=10000_{limit}")));
            assert_eq!(rest, "/admin/a%2Bb?force=true&");
        }
    }

    #[test]
    fn a_name_of_dots_does_not_lead_to_what_holds_it() {
        let location = judge(&"/topic/subscription/..".parse().unwrap(), WallTime(0)).0;
        assert_eq!(location.as_deref(), Some("./%2E%2E?askedAt=0_2000"));
    }

    #[test]
    fn a_caller_that_is_always_late_or_meets_two_clocks_gets_through() {
        for clocks in [[0, 30_000, 60_000], [60_000, 0, 60_000]] {
            let follow =
                |uri: String, now| judge(&uri.trim_start_matches('.').parse().unwrap(), WallTime(now)).0;
            assert_eq!(clocks.into_iter().try_fold("/topic".to_owned(), follow), None);
        }
    }
}
