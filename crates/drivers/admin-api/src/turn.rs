//! Waiting for a request's turn. No token's subject can take all of a namespace's turns, or it could put off its own revocation.
//!
//! A request first waits among its subject's, and its body is read, within a share of the namespace's for bodies. So only
//! work that is ready holds a turn of the namespace's.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{Extensions, StatusCode};
use metadata::catalogue::{Pass, Share, Work};
use security::{Holding, Right};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use transport::Requester;

use crate::failure::Failure;

/// Leave to work, until this is dropped.
pub struct Turn {
    of_namespace: Pass,
    _of_subject: Option<OwnedSemaphorePermit>,
}

/// A request's body, which may not have arrived, and the most that its handler takes.
pub struct Upload<'a> {
    pub body: &'a mut Body,
    pub bytes_max: usize,
}

impl Turn {
    pub async fn take(
        (store, namespace): (&Share, &str),
        (caller, upload): (&Extensions, Option<Upload<'_>>),
        work: Work,
        patience: Duration,
    ) -> Result<Self, Failure> {
        let is_administrator =
            caller.get::<Holding>().is_none_or(|rights| rights.allow(namespace, &[Right::Admin]));
        let work = if work == Work::Request && !is_administrator { Work::Reading } else { work };
        let (mut of_subject, mut _of_body) = (None, None);
        if let Some(Requester::Subject(subject)) = caller.get() {
            of_subject =
                Some(timeout(patience, store.enter_as(subject, work)).await.map_err(|_| too_many())?);
            if let Some(Upload { body, bytes_max }) = upload.filter(|upload| !upload.body.is_end_stream()) {
                let bytes =
                    body.size_hint().upper().map_or(bytes_max, |bytes| bytes.min(bytes_max as u64) as usize);
                _of_body =
                    Some(timeout(patience, store.begin_upload(work, bytes)).await.map_err(|_| too_many())?);
                *body = read_body(std::mem::take(body), bytes_max, patience).await?.into();
            }
        }
        let of_namespace = timeout(patience, store.enter(work)).await.map_err(|_| too_many())?;
        Ok(Self { of_namespace, _of_subject: of_subject })
    }

    /// See [`Pass::hold`].
    pub fn hold(&self, bytes: usize) -> bool {
        self.of_namespace.hold(bytes)
    }
}

pub async fn read_body(body: Body, bytes_max: usize, patience: Duration) -> Result<Bytes, Failure> {
    match timeout(patience, axum::body::to_bytes(body, bytes_max)).await {
        Ok(Ok(bytes)) => Ok(bytes),
        Ok(Err(error)) => {
            let reason = format!("this request's body may have {bytes_max} bytes at most: {error}");
            Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, reason))
        }
        Err(_) => Err(Failure::new(StatusCode::REQUEST_TIMEOUT, "the request's body did not arrive in time")),
    }
}

fn too_many() -> Failure {
    let reason = "too many requests about this namespace are under way, or their answers are unread; \
                  nothing was done, so try again";
    Failure::new(StatusCode::TOO_MANY_REQUESTS, reason)
}
