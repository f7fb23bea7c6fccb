//! What a handler has to work with.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::{Json, Router};
use metadata::Client;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use shard::admin::{Outcome, Request};
use tokio::sync::oneshot;

use crate::failure::Failure;

/// The broker that serves the API.
pub trait Broker: Send + Sync + 'static {
    /// `None` until it has reached the metadata store.
    fn metadata(&self) -> Option<Client>;

    /// Asks the lane that would serve the topic's shard.
    fn ask(&self, request: Request) -> oneshot::Receiver<Outcome>;

    /// The error says what it is waiting for.
    fn health(&self) -> Result<(), String>;
}

pub type Routes = Router<Arc<dyn Broker>>;
pub type Answer = Result<Json<Value>, Failure>;
pub type Done = Result<StatusCode, Failure>;
pub const DONE: Done = Ok(StatusCode::NO_CONTENT);

#[derive(Clone)]
pub struct Api {
    pub store: Client,
    pub broker: Arc<dyn Broker>,
    /// The caller's credentials, with which other brokers are asked on its behalf.
    pub authorization: Option<HeaderValue>,
}

impl FromRequestParts<Arc<dyn Broker>> for Api {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, broker: &Arc<dyn Broker>) -> Result<Self, Failure> {
        // Without authentication, any page in an operator's browser could otherwise post here.
        let site = parts.headers.get("sec-fetch-site");
        if !parts.method.is_safe() && site.is_some_and(|site| site != "same-origin") {
            return Err(Failure::new(StatusCode::FORBIDDEN, "another site's page may not change anything"));
        }
        let store =
            broker.metadata().ok_or_else(|| Failure::unavailable("this broker is waiting for etcd"))?;
        Ok(Self {
            store,
            broker: broker.clone(),
            authorization: parts.headers.get(header::AUTHORIZATION).cloned(),
        })
    }
}

/// A JSON body, whatever its declared type. An empty one reads as `null`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Failure;

    async fn from_request(request: axum::extract::Request, state: &S) -> Result<Self, Failure> {
        let bytes = axum::body::Bytes::from_request(request, state).await.map_err(Failure::malformed)?;
        let json = if bytes.is_empty() { b"null" } else { &bytes[..] };
        serde_json::from_slice(json).map(Self).map_err(Failure::malformed)
    }
}

/// A number, which may come in quotes: Pulsar takes either, and tools have come to rely on it.
#[derive(Clone, Copy)]
pub struct Lenient<N>(pub N);

impl<'de, N: DeserializeOwned> Deserialize<'de> for Lenient<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = match Value::deserialize(deserializer)? {
            Value::String(text) => serde_json::from_str(&text),
            other => serde_json::from_value(other),
        };
        number.map(Self).map_err(serde::de::Error::custom)
    }
}
