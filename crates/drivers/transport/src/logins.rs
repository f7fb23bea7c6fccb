//! Counting and logging the callers that are refused. Some clients show nothing but a timeout, so the operator must be
//! able to find the reason here.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::{LazyLock, Mutex};

use budget::LogRate;
use security::TokenError;

use crate::{Clock, credentials};

/// A caller lacks the right for what it has asked.
const FORBIDDEN: &str = "forbidden";
/// The handshake has failed.
const TLS: &str = "tls";
/// A header of the PROXY protocol is malformed, or not from a proxy.
const PROXY: &str = "proxy";
const SUBJECT_CHARS_MAX: usize = 100;

static CLOCK: LazyLock<Clock> = LazyLock::new(Clock::start);
/// Each reason has a rate of its own, so that a flood of one hides no other. Each is counted from zero, so that the first shows.
static REFUSALS: LazyLock<Mutex<BTreeMap<&str, (u64, LogRate)>>> = LazyLock::new(|| {
    Mutex::new(
        TokenError::LABELS
            .into_iter()
            .chain([FORBIDDEN, TLS, PROXY])
            .map(|reason| (reason, Default::default()))
            .collect(),
    )
});

/// Notes a token that is not good. Nothing vouches for the `subject` that it names.
pub fn refuse_token(peer: Option<SocketAddr>, subject: Option<&str>, error: TokenError) {
    // A provider may also give a new key the name of an old one.
    if matches!(error, TokenError::Unpublished | TokenError::Forged) {
        credentials::want_key();
    }
    note(error.label(), peer, subject, error);
}

/// Notes that a good token lacks a right.
pub fn forbid(peer: Option<SocketAddr>, subject: Option<&str>, reason: &str) {
    note(FORBIDDEN, peer, subject, reason);
}

/// Notes a header of the PROXY protocol that is not taken.
pub(crate) fn refuse_header(peer: Option<SocketAddr>, reason: &str) {
    note(PROXY, peer, None, reason);
}

/// Notes a handshake that has failed, unless the caller has only gone away, as a check of the port does.
pub(crate) fn fail_handshake(peer: Option<SocketAddr>, error: &std::io::Error) {
    if let Some(error) = error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>()) {
        let is_no_tls = *error == rustls::Error::InvalidMessage(rustls::InvalidMessage::InvalidContentType);
        let hint =
            if is_no_tls { "; it speaks no TLS, or is a proxy that is not listed in `proxies`" } else { "" };
        note(TLS, peer, None, format_args!("the TLS handshake failed: {error}{hint}"));
    }
}

fn note(reason: &'static str, peer: Option<SocketAddr>, subject: Option<&str>, why: impl Display) {
    let is_logged = {
        let mut refusals = REFUSALS.lock().expect("a panic ends the process");
        let (count, rate) = refusals.entry(reason).or_default();
        *count += 1;
        rate.allows(CLOCK.time())
    };
    if is_logged {
        let subject = subject.map(|subject| subject.chars().take(SUBJECT_CHARS_MAX).collect::<String>());
        let why = why.to_string().replace(char::is_control, "\u{fffd}");
        tracing::warn!(
            reason,
            peer = peer.map(tracing::field::display),
            subject,
            "a caller was refused: {why:.500}"
        );
    }
}

/// How many have been refused for each reason.
pub(crate) fn counts() -> Vec<(&'static str, u64)> {
    REFUSALS
        .lock()
        .expect("a panic ends the process")
        .iter()
        .map(|(&reason, &(count, _))| (reason, count))
        .collect()
}
