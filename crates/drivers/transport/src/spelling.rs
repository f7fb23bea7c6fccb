//! Sending an HTTP header's name in a given case, for clients that compare it exactly.
//!
//! hyper writes names in lower case, unless a response has the spellings that it has noted of a request. Their type is
//! private, so they are taken from a request that is made up and served in memory.

use std::convert::Infallible;
use std::sync::OnceLock;

use hyper::body::Incoming;
use hyper::http::Extensions;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;

/// What makes a response spell this header as it is spelt here. Panics unless it is a header's name.
pub async fn spell_header(name: &'static str) -> Extensions {
    let request = format!("GET / HTTP/1.1\r\n{name}:\r\n\r\n");
    let noted = OnceLock::new();
    let note = service_fn(|request: Request<Incoming>| {
        noted.get_or_init(|| request.extensions().clone());
        std::future::ready(Ok::<_, Infallible>(Response::new(String::new())))
    });
    let stream = TokioIo::new(tokio::io::join(request.as_bytes(), tokio::io::sink()));
    http1::Builder::new().preserve_header_case(true).serve_connection(stream, note).await.ok();
    noted.into_inner().expect("it is a header's name")
}
