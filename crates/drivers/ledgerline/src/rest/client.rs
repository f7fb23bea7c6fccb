//! Calls to the admin API. A refusal becomes an error with the broker's own reason.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::Value;
use transport::call::{self, Method, Request, header};
use transport::credentials;

use crate::waiting::Waiting;

const PATIENCE: Duration = Duration::from_secs(120);
const REDIRECTS_MAX: usize = 5;

/// The broker's reason for saying that something does not exist.
#[derive(Debug)]
pub struct Missing(String);

impl std::fmt::Display for Missing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

pub struct Client {
    /// Any broker will do, so the first that is running is used.
    urls: Vec<String>,
}

impl Client {
    pub fn new(urls: Vec<String>) -> Self {
        Self { urls }
    }

    pub fn get(&self, path: &str) -> Result<Value> {
        self.call(Method::GET, path, Value::Null)
    }

    pub fn put(&self, path: &str, body: Value) -> Result<Value> {
        self.call(Method::PUT, path, body)
    }

    pub fn post(&self, path: &str, body: Value) -> Result<Value> {
        self.call(Method::POST, path, body)
    }

    pub fn delete(&self, path: &str) -> Result<Value> {
        self.call(Method::DELETE, path, Value::Null)
    }

    /// What the console's first page shows.
    pub fn overview(&self) -> Result<Value> {
        self.call_under("console", Method::GET, "overview", Value::Null)
    }

    fn call(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        self.call_under("admin/v2", method, path, body)
    }

    fn call_under(&self, root: &str, method: Method, path: &str, body: Value) -> Result<Value> {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        for url in &self.urls {
            let uri = format!("{}/{root}/{path}", url.trim_end_matches('/'));
            let send = |uri: &str| {
                let mut request = Request::builder()
                    .method(&method)
                    .uri(uri)
                    .header(header::CONTENT_TYPE, "application/json")
                    .header(header::USER_AGENT, admin_api::OWN_AGENT);
                if let Some(token) = credentials::client_token() {
                    request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
                }
                let sent = call::send(request, body.clone(), PATIENCE, usize::MAX);
                call::wait(Waiting::during(&format!("{url} has not answered {method} {path} yet"), sent))
            };
            let mut response = match send(&uri) {
                Err(call::Error::Refused) => continue,
                Err(error) if let Some(cause) = error.likely_cause() => {
                    bail!("cannot ask {url}: {error}. {cause}")
                }
                response => response.with_context(|| format!("cannot ask {url}"))?,
            };
            for _ in 0..REDIRECTS_MAX {
                // A broker asks in this way whether we are still waiting. Only the query differs.
                let location = response.headers().get(header::LOCATION).and_then(|it| it.to_str().ok());
                let Some((_, query)) = location.and_then(|it| it.strip_prefix("./")?.split_once('?')) else {
                    break;
                };
                let again = format!("{}?{query}", uri.split('?').next().unwrap_or_default());
                response = send(&again).with_context(|| format!("cannot ask {url}"))?;
            }
            let status = response.status();
            let answer = serde_json::from_slice(response.body()).unwrap_or(Value::Null);
            match answer["reason"].as_str() {
                _ if status.is_success() => return Ok(answer),
                Some(reason) if status == 404 => bail!(Missing(reason.into())),
                Some(reason) => bail!("{reason}"),
                None => bail!("{url} answers {status}; is that a broker's HTTP port?"),
            }
        }
        bail!(
            "no broker answers at {}; name one with --url or --dir, {}",
            self.urls.join(", "),
            crate::context::OR_SAVE
        )
    }
}
