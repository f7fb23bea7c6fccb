//! Serving HTTP with credentials: TLS, then a node's certificate or a token for every request.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use axum::http::{HeaderMap, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use budget::{Budget, Charge};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use security::{Need, Pass};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;

use crate::audit::Requester;
use crate::credentials::{Callers, Credentials};
use crate::entrance::Entrance;
use crate::strangers::{STRANGER_BYTES_MAX, STRANGER_PATIENCE};
use crate::tls::OVERHEAD_BYTES_MAX;
use crate::{Clock, Descriptors, logins};

const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(crate) async fn serve(
    listener: TcpListener,
    router: Router,
    credentials: &'static Credentials,
) -> io::Result<()> {
    let clients = Mutex::new(Budget::new(Descriptors::of_process().http_clients));
    let port = Arc::new(Port { router, credentials, clients, place_freed: Notify::new() });
    let mut entrance = Entrance::new();
    loop {
        tokio::select! {
            caller = listener.accept() => match caller {
                Ok((stream, peer)) => entrance.arrive(peer, stream),
                Err(_) => sleep(RETRY_AFTER).await,
            },
            () = port.place_freed.notified() => {}
        }
        while let Some((stream, place)) = entrance.admit() {
            tokio::spawn(attend(stream, Place { charge: place, port: Arc::clone(&port) }));
        }
    }
}

/// What all the connections of the port share.
struct Port {
    router: Router,
    credentials: &'static Credentials,
    /// The connections that have shown a token, by its subject.
    clients: Mutex<Budget>,
    place_freed: Notify,
}

impl Port {
    fn count_client(&self, subject: &str) -> Result<Charge, Refusal> {
        let account = self.clients.lock().expect("nothing panics with this lock held").account(subject);
        let reason = || format!("{subject} has {} HTTP connections to this node; close some", account.held());
        account.try_charge(1).ok_or_else(|| (StatusCode::TOO_MANY_REQUESTS, reason()))
    }
}

/// A stranger's place, which goes to a waiting caller when this is dropped.
struct Place {
    charge: Charge,
    port: Arc<Port>,
}

impl Drop for Place {
    fn drop(&mut self) {
        self.charge.set(0);
        self.port.place_freed.notify_one();
    }
}

/// Lets the thread's other tasks run after every few records. It is the thread that keeps the node's lease.
struct TakingTurns<R> {
    reader: R,
    /// What has been read in this turn.
    bytes: usize,
}

impl<R: AsyncRead + Unpin> AsyncRead for TakingTurns<R> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.bytes >= OVERHEAD_BYTES_MAX {
            self.bytes = 0;
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let outcome = ready!(Pin::new(&mut self.reader).poll_read(cx, buffer));
        self.bytes += buffer.filled().len() - before;
        Poll::Ready(outcome)
    }
}

/// A status, and the reason for it.
pub(crate) type Refusal = (StatusCode, String);

/// Holds a stranger's `place` until the first request with good credentials, or closes the connection.
async fn attend(stream: TcpStream, place: Place) {
    let port = Arc::clone(&place.port);
    let counted = OnceLock::new();
    let authenticated = Notify::new();
    let converse = async {
        let peer = stream.peer_addr().ok();
        // Otherwise the first answer waits for the caller's delayed acknowledgement of the handshake.
        stream.set_nodelay(true).ok();
        let (reader, writer) = stream.into_split();
        let stream = tokio::io::join(TakingTurns { reader, bytes: 0 }, writer);
        let handshake = async {
            let start = LazyConfigAcceptor::new(Default::default(), stream).await?;
            let config = port.credentials.server(Callers::Anyone, &start.client_hello())?;
            start.into_stream(config).await
        };
        let accepted = handshake.await;
        let Ok(stream) = accepted.inspect_err(|error| logins::fail_handshake(peer, error)) else { return };
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let is_node = !chain.is_empty();
        let router = TowerToHyperService::new(port.router.clone());
        let answer = async |mut request: Request<Incoming>| -> io::Result<Response> {
            if let Some(peer) = peer {
                request.extensions_mut().insert(ConnectInfo(peer));
            }
            if is_node {
                port.credentials.check_unrevoked(&chain)?;
                request.extensions_mut().insert(Requester::Node);
                authenticated.notify_one();
            } else {
                let admitted = authorize(&mut request, port.credentials, peer).and_then(|subject| {
                    if let Some(subject) = subject.filter(|_| counted.get().is_none()) {
                        counted.set(port.count_client(&subject)?).ok();
                        authenticated.notify_one();
                    }
                    Ok(())
                });
                if let Err(refusal) = admitted {
                    return Ok(refuse(refusal));
                }
            }
            router.call(request).await.map_err(|never| match never {})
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

/// Judges a request by its token, and notes in it whose that is and what it allows. Returns the subject, unless it needs none.
pub(crate) fn authorize<B>(
    request: &mut Request<B>,
    credentials: &Credentials,
    peer: Option<SocketAddr>,
) -> Result<Option<String>, Refusal> {
    let need =
        security::need_of(matches!(*request.method(), Method::GET | Method::HEAD), request.uri().path());
    if need == Need::Nothing {
        return Ok(None);
    }
    let token = token_of(request.headers(), request.method()).unwrap_or_default();
    let keys = credentials.token_keys();
    match keys.verify(&token, Clock::start().now().wall) {
        Ok(Pass { subject, rights, .. }) if need.is_met_by(&rights) => {
            request.extensions_mut().insert(rights);
            request.extensions_mut().insert(Requester::Subject(subject.clone()));
            Ok(Some(subject))
        }
        Ok(_) if keys.awaits_grants => Err((
            StatusCode::SERVICE_UNAVAILABLE,
            "this broker has yet to read the permissions from etcd".into(),
        )),
        Ok(Pass { subject, .. }) => {
            let reason = format!("the token of {subject} lacks the right; it needs {need}");
            logins::forbid(
                peer,
                Some(&subject),
                &format!("{} {}: {reason}", request.method(), request.uri().path()),
            );
            Err((StatusCode::FORBIDDEN, reason))
        }
        Err(error) => {
            logins::refuse_token(peer, security::claimed_subject(&token).as_deref(), error);
            let is_ours = error.may_pass();
            Err((
                if is_ours { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::UNAUTHORIZED },
                error.to_string(),
            ))
        }
    }
}

pub(crate) fn refuse((status, reason): Refusal) -> Response {
    // The challenge makes a browser ask for the token, as a password.
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Ledgerline\"")];
    let body = axum::Json(std::collections::BTreeMap::from([("reason", reason)]));
    (status, challenge, body).into_response()
}

/// A browser repeats a password to any page that asks, so in that form a token may only read.
fn token_of(headers: &HeaderMap, method: &Method) -> Option<Vec<u8>> {
    let (scheme, token) =
        str::from_utf8(headers.get(header::AUTHORIZATION)?.as_bytes()).ok()?.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(token.into()),
        "basic" if method == Method::GET => {
            let login = BASE64_STANDARD.decode(token.trim()).ok()?;
            login.rsplit(|&byte| byte == b':').next().map(Vec::from)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn a_caller_that_never_stops_sending_takes_turns_with_the_others() {
        let mut caller = TakingTurns { reader: tokio::io::repeat(0), bytes: 0 };
        let is_read = [(); 4].map(|()| {
            let (cx, buffer) = (&mut Context::from_waker(Waker::noop()), &mut [0; OVERHEAD_BYTES_MAX]);
            Pin::new(&mut caller).poll_read(cx, &mut ReadBuf::new(buffer)).is_ready()
        });
        assert_eq!(is_read, [true, false, true, false]);
    }
}
