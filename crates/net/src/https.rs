//! Serving HTTP with credentials: TLS, then a node's certificate or a token for every request.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use security::{Need, TokenError};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::Clock;
use crate::credentials::{Callers, Credentials};
use crate::strangers::{STRANGER_BYTES_MAX, STRANGER_PATIENCE, STRANGERS_MAX};

const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(crate) async fn serve(
    listener: TcpListener,
    router: Router,
    credentials: &'static Credentials,
) -> io::Result<()> {
    let acceptor = TlsAcceptor::from(credentials.server(Callers::Anyone)?);
    let strangers = Arc::new(Semaphore::new(STRANGERS_MAX));
    loop {
        let place = strangers.clone().acquire_owned().await.expect("never closed");
        match listener.accept().await {
            Ok((stream, _)) => {
                drop(tokio::spawn(attend(stream, place, acceptor.clone(), router.clone(), credentials)))
            }
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

/// Holds a stranger's `place` until the first request with good credentials, or closes the connection.
async fn attend(
    stream: TcpStream,
    place: OwnedSemaphorePermit,
    acceptor: TlsAcceptor,
    router: Router,
    credentials: &'static Credentials,
) {
    let authenticated = Notify::new();
    let converse = async {
        let Ok(stream) = acceptor.accept(stream).await else { return };
        let is_node = stream.get_ref().1.peer_certificates().is_some();
        let router = TowerToHyperService::new(router);
        let answer = async |request: Request<Incoming>| -> Result<Response, Infallible> {
            let need = security::need_of(request.method() == Method::GET, request.uri().path());
            if is_node || need != Need::Nothing {
                if let Some(refusal) = refusal(&request, &need, credentials).filter(|_| !is_node) {
                    return Ok(refusal);
                }
                authenticated.notify_one();
            }
            router.call(request).await
        };
        let mut http = hyper::server::conn::http1::Builder::new();
        http.timer(TokioTimer::new()).max_buf_size(STRANGER_BYTES_MAX);
        http.serve_connection(TokioIo::new(stream), service_fn(&answer)).await.ok();
    };
    let outstay = async {
        if timeout(STRANGER_PATIENCE, authenticated.notified()).await.is_ok() {
            drop(place);
            std::future::pending::<()>().await;
        }
    };
    tokio::select! {
        () = converse => {}
        () = outstay => {}
    }
}

fn refusal(request: &Request<Incoming>, need: &Need, credentials: &Credentials) -> Option<Response> {
    let token = token_of(request.headers(), request.method()).ok_or(TokenError::Missing);
    let (status, reason) =
        match token.and_then(|token| credentials.token_keys().verify(&token, Clock::start().now().wall)) {
            Ok(pass) if need.is_met_by(&pass.rights) => return None,
            Ok(pass) => (
                StatusCode::FORBIDDEN,
                format!("the token of {} lacks the right; it needs {need:?}", pass.subject),
            ),
            Err(error) => (StatusCode::UNAUTHORIZED, error.to_string()),
        };
    // The challenge makes a browser ask for the token, as a password.
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Ledgerline\"")];
    let body = axum::Json(std::collections::BTreeMap::from([("reason", reason)]));
    Some((status, challenge, body).into_response())
}

/// A browser repeats a password to any page that asks, so in that form a token may only read.
fn token_of(headers: &HeaderMap, method: &Method) -> Option<Vec<u8>> {
    match headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
        ("Bearer", token) => Some(token.into()),
        ("Basic", encoded) if method == Method::GET => {
            let login = BASE64_STANDARD.decode(encoded).ok()?;
            login.rsplit(|&byte| byte == b':').next().map(Vec::from)
        }
        _ => None,
    }
}
