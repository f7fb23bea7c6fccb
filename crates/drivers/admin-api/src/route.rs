//! The only way to add a route, so that every request waits for one of its namespace's permits and is read whole.
//!
//! These stand in for axum's functions of the same names. They take only handlers whose arguments are this
//! crate's, and they log the names in the query or the body of a handler that has no argument for it.

use std::sync::Arc;

use axum::Router;
use axum::body::{Bytes, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::handler::Handler;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::{MethodFilter, MethodRouter};
use futures_util::StreamExt;
use serde_json::Value;
use tokio::time::timeout;

use crate::api::{Api, Broker};
use crate::failure::Failure;
use crate::input::{self, Body, NoQuery, Query};
use crate::path::Names;
use crate::permits::{Permit, Queue};

type Shared = Arc<dyn Broker>;

/// Only a request that changes nothing has a larger answer than this, so such an answer can still be refused.
const SMALL_ANSWER_BYTES: usize = 1 << 20;

/// Paths, each with its methods.
#[derive(Default)]
pub struct Routes(Router<Shared>);

impl Routes {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn route(self, path: &str, methods: Methods) -> Self {
        Self(self.0.route(path, methods.router))
    }

    pub fn merge(self, other: Self) -> Self {
        Self(self.0.merge(other.0))
    }

    pub fn into_router(self) -> Router<Shared> {
        self.0
    }
}

/// One path's handlers.
pub struct Methods {
    router: MethodRouter<Shared>,
}

macro_rules! methods {
    ($($name:ident => $filter:ident),*) => {$(
        pub fn $name<H: Handler<T, Shared>, T: Arguments + 'static>(handler: H) -> Methods {
            Methods::default().$name(handler)
        }

        impl Methods {
            pub fn $name<H: Handler<T, Shared>, T: Arguments + 'static>(self, handler: H) -> Self {
                self.on(MethodFilter::$filter, Queue::Requests, handler)
            }
        }
    )*};
}

methods!(get => GET, put => PUT, post => POST);

impl Default for Methods {
    fn default() -> Self {
        Self { router: MethodRouter::new() }
    }
}

impl Methods {
    pub fn delete<H: Handler<T, Shared>, T: Arguments + 'static>(self, handler: H) -> Self {
        self.on(MethodFilter::DELETE, Queue::Requests, handler)
    }

    /// Adds a handler whose requests wait in `queue`.
    pub fn on<H: Handler<T, Shared>, T: Arguments + 'static>(
        self,
        method: MethodFilter,
        queue: Queue,
        handler: H,
    ) -> Self {
        let checked = move |State(broker), request| serve(handler, queue, broker, request);
        Self { router: self.router.on(method, checked) }
    }
}

/// A `GET` that clients make in order to attach, and that must not wait behind an administrator's.
pub fn lookup<H: Handler<T, Shared>, T: Arguments + 'static>(handler: H) -> Methods {
    Methods::default().on(MethodFilter::GET, Queue::Lookups, handler)
}

async fn serve<H: Handler<T, Shared>, T: Arguments>(
    handler: H,
    queue: Queue,
    broker: Shared,
    request: Request,
) -> Result<Response, Failure> {
    let (mut parts, mut body) = request.into_parts();
    let names = Names::from_request_parts(&mut parts, &broker).await?;
    if !T::READS_QUERY {
        input::from_query::<NoQuery>(&parts.uri)?;
    }
    let permits = broker.permits();
    let permit = timeout(permits.limits().patience(), permits.take(names.namespace(), queue)).await;
    let permit = permit.map_err(|_| {
        let reason = "too many requests about this namespace are under way; nothing was done, so try again";
        Failure::new(StatusCode::TOO_MANY_REQUESTS, reason)
    })?;
    if !T::READS_BODY {
        let request = Request::new(std::mem::take(&mut body));
        let Body(unread) = Body::<Value>::from_request(request, &broker).await?;
        unread.as_object().into_iter().flatten().for_each(|(name, _)| input::pass_over(name));
    }
    let (head, body) = handler.call(Request::from_parts(parts, body), broker.clone()).await.into_parts();
    if body.size_hint().exact().is_none() {
        // A listing is written as it is read, and keeps the permit until it ends.
        let pieces = body.into_data_stream().inspect(move |_| {
            let _permit = &permit;
        });
        return Ok(Response::from_parts(head, axum::body::Body::from_stream(pieces)));
    }
    let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(Failure::unavailable)?;
    let no_room = || {
        let reason = "too many large answers about this namespace are unread; try again, or raise the broker's \
                      `admin.unsent_bytes`";
        Failure::new(StatusCode::TOO_MANY_REQUESTS, reason)
    };
    let is_large = bytes.len() > SMALL_ANSWER_BYTES;
    let room =
        is_large.then(|| permits.room_for(names.namespace(), bytes.len()).ok_or_else(no_room)).transpose()?;
    Ok(Response::from_parts(head, Bytes::from_owner(Unsent { bytes, _permit: permit, _room: room }).into()))
}

/// An answer keeps its permit until the socket has taken it, so a caller that does not read pins only so many.
struct Unsent {
    bytes: Bytes,
    _permit: Permit,
    _room: Option<Permit>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What a handler's argument, or all of them together, read of a request.
pub trait Arguments {
    const READS_QUERY: bool = false;
    const READS_BODY: bool = false;
}

impl Arguments for Api {}
impl Arguments for Names {}

impl<T> Arguments for Query<T> {
    const READS_QUERY: bool = true;
}

impl<T, const IS_SCHEMA: bool> Arguments for Body<T, IS_SCHEMA> {
    const READS_BODY: bool = true;
}

/// Axum describes a handler by a tuple: a marker of its own, and then the arguments.
macro_rules! arguments {
    ($($each:ident),*) => {
        impl<Marker, $($each: Arguments),*> Arguments for (Marker, $($each,)*) {
            const READS_QUERY: bool = false $(|| $each::READS_QUERY)*;
            const READS_BODY: bool = false $(|| $each::READS_BODY)*;
        }
    };
}

arguments!();
arguments!(A);
arguments!(A, B);
arguments!(A, B, C);
arguments!(A, B, C, D);
