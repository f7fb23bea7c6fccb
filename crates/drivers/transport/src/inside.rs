//! Asking a node's HTTP routes from inside its process, for a client that speaks another protocol.
//!
//! Such a request is judged by that client's token alone, and audited under its subject and address. Over a socket it would
//! come from a node, which may do anything.

use std::net::SocketAddr;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::ConnectInfo;
use axum::http::request::Builder;
use axum::http::{Response, StatusCode};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;

use crate::call::{Error, other};
use crate::{audit, credentials, https};

/// Routes that can be asked without a socket.
#[derive(Clone)]
pub struct Inside(Router);

impl Inside {
    pub fn new(routes: Router) -> Self {
        Self(audit::watch(routes))
    }

    /// Makes a request whose URI is a path, for the client at `peer`. It returns the answer, whatever its status.
    pub async fn ask(
        &self,
        peer: Option<SocketAddr>,
        head: Builder,
        body: String,
        bytes_max: usize,
    ) -> Result<(StatusCode, Bytes), Error> {
        let mut request = head.body(Body::from(body)).map_err(other)?;
        if let Some(peer) = peer {
            request.extensions_mut().insert(ConnectInfo(peer));
        }
        let judged =
            credentials::installed().map(|credentials| https::authorize(&mut request, credentials, peer));
        let answer: Response<Body> = match judged.transpose() {
            Ok(_) => TowerToHyperService::new(self.0.clone()).call(request).await.map_err(other)?,
            Err(refusal) => https::refuse(refusal),
        };
        let status = answer.status();
        Ok((status, axum::body::to_bytes(answer.into_body(), bytes_max).await.map_err(|_| Error::TooLong)?))
    }
}
