//! Calls to a cluster's admin API.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use migration::{Error, Result};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::blocking::Client;
use reqwest::header::{CONTENT_TYPE, LOCATION};
use reqwest::{Method, Url};
use serde_json::Value;

use super::access::Access;

const PATIENCE: Duration = Duration::from_secs(60);
const REDIRECTS_MAX: usize = 10;

pub struct Admin {
    access: Arc<Access>,
    client: Client,
    /// Which of the URLs is in use. It moves on when that one fails.
    current: AtomicUsize,
}

/// An answer that another try would not change.
pub struct Answer {
    pub status: u16,
    pub body: Value,
    /// The request, for an error.
    asked: String,
}

impl Answer {
    /// The body, if the request has succeeded.
    pub fn success(self) -> Result<Value> {
        if (200..300).contains(&self.status) {
            return Ok(self.body);
        }
        let reason = self.body["reason"].as_str().or(self.body.as_str()).unwrap_or_default();
        // Pulsar wraps an exception in a headline and a stack trace.
        let reason = reason.split_once("Message: ").map_or(reason, |(_, rest)| rest);
        let reason = reason.trim().lines().next().unwrap_or("it gives no reason");
        let text = format!("{} with {}: {reason:.300}", self.asked, self.status);
        Err(match self.status {
            401 | 403 => {
                Error::Refused(format!("{text}. A migration needs an administrator's token for each side"))
            }
            408 | 429 | 500 | 502..=504 => Error::Transient(text),
            _ => Error::Refused(text),
        })
    }

    /// The same, but `None` for any of these statuses.
    pub fn unless(self, statuses: &[u16]) -> Result<Option<Value>> {
        if statuses.contains(&self.status) { Ok(None) } else { self.success().map(Some) }
    }
}

/// A name as one part of a path.
pub fn escaped(name: &str) -> String {
    const KEPT: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
    utf8_percent_encode(name, KEPT).to_string()
}

impl Admin {
    pub fn new(access: Arc<Access>) -> anyhow::Result<Self> {
        let client = Client::builder()
            .tls_backend_preconfigured((*access.tls).clone())
            // Pulsar redirects to a topic's owner, and the library would not take the token along.
            .redirect(reqwest::redirect::Policy::none())
            .user_agent("ledgerline")
            .no_proxy()
            .connect_timeout(Duration::from_secs(5))
            .timeout(PATIENCE)
            .build()?;
        Ok(Self { access, client, current: AtomicUsize::new(0) })
    }

    pub fn get(&self, path: &str) -> Result<Answer> {
        self.call(Method::GET, path, &Value::Null)
    }

    pub fn put(&self, path: &str, body: &Value) -> Result<Answer> {
        self.call(Method::PUT, path, body)
    }

    pub fn post(&self, path: &str, body: &Value) -> Result<Answer> {
        self.call(Method::POST, path, body)
    }

    pub fn delete(&self, path: &str) -> Result<Answer> {
        self.call(Method::DELETE, path, &Value::Null)
    }

    /// `path` is under `/admin/v2/`, unless it begins with a slash.
    pub fn call(&self, method: Method, path: &str, body: &Value) -> Result<Answer> {
        let (urls, side, current) = (&self.access.admin_urls, self.access.side, self.current.load(Relaxed));
        let root = if path.starts_with('/') { "" } else { "/admin/v2/" };
        let first = format!("{}{root}{path}", urls[current % urls.len()]);
        let mut url =
            Url::parse(&first).map_err(|error| Error::Refused(format!("{first} is no URL: {error}")))?;
        let failed = |error: reqwest::Error| {
            _ = self.current.compare_exchange(current, current + 1, Relaxed, Relaxed);
            let text = format!("cannot ask the {side}: {:#}", anyhow::Error::new(error));
            if text.contains("certificate") { Error::Refused(text) } else { Error::Transient(text) }
        };
        for _ in 0..REDIRECTS_MAX {
            let mut request =
                self.client.request(method.clone(), url.clone()).header(CONTENT_TYPE, "application/json");
            if let Some(token) = &self.access.token {
                request = request.bearer_auth(token);
            }
            if method != Method::GET {
                request = request.body(if body.is_null() { String::new() } else { body.to_string() });
            }
            let response = request.send().map_err(failed)?;
            let status = response.status();
            let location = response.headers().get(LOCATION).and_then(|it| url.join(it.to_str().ok()?).ok());
            let bytes = response.bytes().map_err(failed)?;
            match location.filter(|_| status.is_redirection()) {
                Some(next) if next.scheme() == url.scheme() => url = next,
                Some(next) => {
                    return Err(Error::Refused(format!(
                        "the {side} redirects from {url} to {next}, with another scheme"
                    )));
                }
                None => {
                    let as_text = |_| {
                        if bytes.is_empty() { Value::Null } else { String::from_utf8_lossy(&bytes).into() }
                    };
                    let body = serde_json::from_slice(&bytes).unwrap_or_else(as_text);
                    return Ok(Answer {
                        status: status.as_u16(),
                        body,
                        asked: format!("the {side} answers {method} {path}"),
                    });
                }
            }
        }
        Err(Error::Transient(format!("the {side} redirects {method} {path} without end")))
    }
}
