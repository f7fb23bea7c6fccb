//! The only way to add a route, so that every request waits for its namespace's turn and is read whole.
//!
//! These stand in for axum's functions of the same names. They take only handlers whose arguments are this
//! crate's, and they log the names in the query or the body of a handler that has no argument for it.

use std::sync::Arc;

use axum::Router;
use axum::body::{Bytes, HttpBody};
use axum::extract::{FromRequest, Request, State};
use axum::handler::Handler;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{MethodFilter, MethodRouter};
use futures_util::StreamExt;
use metadata::catalogue::Work;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::api::{Api, Broker};
use crate::failure::Failure;
use crate::handshake;
use crate::input::{self, Body, NoQuery, Query};
use crate::path::Names;
use crate::turn::{Turn, Upload};

const SMALL_PUBLISH_BYTES: u64 = 16 << 10;

type Shared = Arc<dyn Broker>;

/// Paths, each with its methods.
#[derive(Default)]
pub struct Routes(Vec<(String, Methods)>);

impl Routes {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn route(mut self, path: &str, methods: Methods) -> Self {
        self.0.push((path.into(), methods));
        self
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// Each route's pattern.
    #[cfg(test)]
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(path, _)| path.as_str())
    }

    /// Each method of each route, with the route's pattern.
    pub fn operations(&self) -> impl Iterator<Item = (&str, &Operation)> {
        self.0.iter().flat_map(|(path, methods)| methods.operations.iter().map(move |it| (path.as_str(), it)))
    }

    pub fn into_router(self) -> Router<Shared> {
        self.0.into_iter().fold(Router::new(), |router, (path, methods)| router.route(&path, methods.router))
    }
}

/// One path's handlers.
pub struct Methods {
    router: MethodRouter<Shared>,
    operations: Vec<Operation>,
}

/// What can be told of a handler from its arguments.
pub struct Operation {
    /// In lower case.
    pub method: &'static str,
    pub query: Fields,
    /// `None` if it reads no body.
    pub body: Option<Fields>,
}

/// The names of a struct's fields. Any other type has none.
type Fields = &'static [&'static str];

macro_rules! methods {
    ($($name:ident => $filter:ident),*) => {$(
        pub fn $name<H: Handler<T, Shared>, T: Arguments + 'static>(handler: H) -> Methods {
            Methods::default().$name(handler)
        }

        impl Methods {
            pub fn $name<H: Handler<T, Shared>, T: Arguments + 'static>(self, handler: H) -> Self {
                self.on(MethodFilter::$filter, Work::Request, handler)
            }
        }
    )*};
}

methods!(get => GET, put => PUT, post => POST);

impl Default for Methods {
    fn default() -> Self {
        Self { router: MethodRouter::new(), operations: Vec::new() }
    }
}

impl Methods {
    pub fn delete<H: Handler<T, Shared>, T: Arguments + 'static>(self, handler: H) -> Self {
        self.on(MethodFilter::DELETE, Work::Request, handler)
    }

    /// Adds a handler whose requests count as this kind of `work`.
    pub fn on<H: Handler<T, Shared>, T: Arguments + 'static>(
        mut self,
        method: MethodFilter,
        work: Work,
        handler: H,
    ) -> Self {
        let checked = move |State(broker), request| serve(handler, work, broker, request);
        let name = match method {
            MethodFilter::GET => "get",
            MethodFilter::PUT => "put",
            MethodFilter::POST => "post",
            MethodFilter::DELETE => "delete",
            _ => unreachable!("the API has no other methods"),
        };
        self.operations.push(Operation {
            method: name,
            query: T::query().unwrap_or_default(),
            body: T::body(),
        });
        Self { router: self.router.on(method, checked), ..self }
    }
}

/// A `GET` that clients make in order to attach, and that must not wait behind an administrator's.
pub fn lookup<H: Handler<T, Shared>, T: Arguments + 'static>(handler: H) -> Methods {
    Methods::default().on(MethodFilter::GET, Work::Lookup, handler)
}

async fn serve<H: Handler<T, Shared>, T: Arguments>(
    handler: H,
    work: Work,
    broker: Shared,
    request: Request,
) -> Result<Response, Failure> {
    let (mut parts, mut body) = request.into_parts();
    if let Some(location) = handshake::redirect(&mut parts, transport::Clock::start().now().wall) {
        // A body that is left unread could cost the connection, and the answer with it.
        Body::<Value>::from_request(Request::new(body), &broker).await?;
        return Ok(Redirect::temporary(&location).into_response());
    }
    if T::query().is_none() {
        input::from_query::<NoQuery>(&parts.uri)?;
    }
    let is_small = body.size_hint().upper().is_some_and(|bytes| bytes <= SMALL_PUBLISH_BYTES);
    let work = if work == Work::Publish && is_small { Work::SmallPublish } else { work };
    let upload = Upload { body: &mut body, bytes_max: T::body_bytes_max() };
    let api = Api::enter((&mut parts, Some(upload)), &broker, work).await?;
    let pass = Arc::clone(&api.pass);
    if parts.method != Method::GET && matches!(work, Work::Request) {
        api.check_caller().await?;
    }
    let may_change = parts.method != Method::GET || work == Work::Lookup;
    let is_deletion = parts.method == Method::DELETE;
    let (store, patience) = (api.store.clone(), broker.patience());
    parts.extensions.insert(api);
    if T::body().is_none() {
        let request = Request::new(std::mem::take(&mut body));
        let Body(unread) = Body::<Value>::from_request(request, &broker).await?;
        unread.as_object().into_iter().flatten().for_each(|(name, _)| input::pass_over(name));
    }
    // The work goes on in a task of its own, with its pass, if the caller hangs up. Otherwise a caller could start
    // any amount of work in lanes and in other brokers, which do not stop for that.
    let response = handler.call(Request::from_parts(parts, body), broker);
    let (response, pass) =
        tokio::spawn(async move { (response.await, pass) }).await.expect("a panic ends the process");
    if is_deletion && response.status() == StatusCode::NOT_FOUND {
        metadata::latecomer::note_vain_deletion(&store).await?;
    }
    if may_change && !response.status().is_server_error() {
        let saved = tokio::time::timeout(patience, store.saved()).await;
        saved.map_err(|_| Failure::unavailable(metadata::Copies::NOT_SAVED))?;
    }
    let (head, body) = response.into_parts();
    if body.size_hint().exact().is_none() {
        // A listing is written as it is read, and keeps the pass until it ends.
        let pieces = body.into_data_stream().inspect(move |_| {
            let _pass = &pass;
        });
        return Ok(Response::from_parts(head, axum::body::Body::from_stream(pieces)));
    }
    let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(Failure::unavailable)?;
    // Only a request that changes nothing has an answer of more than it was charged, so it can still be refused.
    if !pass.hold(bytes.len()) {
        let reason = "too many large answers about this namespace are unread; try again";
        return Err(Failure::new(StatusCode::TOO_MANY_REQUESTS, reason));
    }
    Ok(Response::from_parts(head, Bytes::from_owner(Unsent { bytes, _pass: pass }).into()))
}

/// An answer keeps its pass until the socket has taken it, so a caller that does not read pins only so much.
struct Unsent {
    bytes: Bytes,
    _pass: Arc<Turn>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What a handler's argument, or all of them together, read of a request.
pub trait Arguments {
    fn query() -> Option<Fields> {
        None
    }

    fn body() -> Option<Fields> {
        None
    }

    fn body_bytes_max() -> usize {
        input::BODY_BYTES_MAX
    }
}

impl Arguments for Api {}
impl Arguments for Names {}

impl<T: DeserializeOwned> Arguments for Query<T> {
    fn query() -> Option<Fields> {
        Some(input::fields_of::<T>())
    }
}

impl<T: DeserializeOwned, const IS_LARGE: bool> Arguments for Body<T, IS_LARGE> {
    fn body() -> Option<Fields> {
        Some(input::fields_of::<T>())
    }

    fn body_bytes_max() -> usize {
        if IS_LARGE { input::LARGE_BODY_BYTES_MAX } else { input::BODY_BYTES_MAX }
    }
}

impl Arguments for input::Given {
    fn body() -> Option<Fields> {
        Some(&[])
    }
}

/// Axum describes a handler by a tuple: a marker of its own, and then the arguments.
macro_rules! arguments {
    ($($each:ident),*) => {
        impl<Marker, $($each: Arguments),*> Arguments for (Marker, $($each,)*) {
            fn query() -> Option<Fields> {
                None$(.or($each::query()))*
            }

            fn body() -> Option<Fields> {
                None$(.or($each::body()))*
            }

            fn body_bytes_max() -> usize {
                input::BODY_BYTES_MAX$(.max($each::body_bytes_max()))*
            }
        }
    };
}

arguments!();
arguments!(A);
arguments!(A, B);
arguments!(A, B, C);
arguments!(A, B, C, D);
