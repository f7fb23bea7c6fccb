//! One line in the log for each HTTP request that may change something: who asked, from where, for what, and the outcome.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{ConnectInfo, Request};
use axum::http::{Method, StatusCode};
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::routing::post;
use http_body_util::BodyExt;

/// Where a command that has written to etcd itself says so. The request's only effect is its line.
pub const AUDIT_PATH: &str = "/audit";
/// A policy fits, and a schema is cut short.
const BODY_BYTES_MAX: usize = 512;

/// Who has made a request. Without credentials there is none.
#[derive(Clone)]
pub enum Requester {
    /// It has shown a certificate of the cluster.
    Node,
    /// It has shown a token with this subject.
    Subject(String),
}

/// Puts the audit in front of every route.
pub(crate) fn watch(router: Router) -> Router {
    router.route(AUDIT_PATH, post(async |_: Bytes| StatusCode::NO_CONTENT)).layer(from_fn(record))
}

/// It is written when it is dropped, since a change may go on after its caller has hung up.
struct Line {
    subject: String,
    peer: Option<SocketAddr>,
    request: String,
    body: Arc<Mutex<Vec<u8>>>,
    status: Option<StatusCode>,
}

async fn record(request: Request, next: Next) -> Response {
    let requester = request.extensions().get::<Requester>();
    if !may_change(request.method(), request.uri().path(), requester) {
        return next.run(request).await;
    }
    let subject = match requester {
        Some(Requester::Subject(subject)) => subject.clone(),
        Some(Requester::Node) => "(a node's certificate)".into(),
        None => "(anyone)".into(),
    };
    let peer = request.extensions().get::<ConnectInfo<SocketAddr>>().map(|info| info.0);
    let asked = format!("{} {:.2000}", request.method(), request.uri().to_string());
    let mut line = Line { subject, peer, request: asked, body: Arc::default(), status: None };
    let seen = Arc::clone(&line.body);
    let request = request.map(|body| {
        Body::new(body.inspect_frame(move |frame| {
            let mut seen = seen.lock().expect("a panic ends the process");
            let room = BODY_BYTES_MAX - seen.len();
            seen.extend(frame.data_ref().into_iter().flatten().take(room));
        }))
    });
    let response = next.run(request).await;
    line.status = Some(response.status());
    response
}

fn may_change(method: &Method, path: &str, requester: Option<&Requester>) -> bool {
    let is_by_token = matches!(requester, Some(Requester::Subject(_)));
    match path.split('/').collect::<Vec<_>>()[..] {
        _ if method.is_safe() => false,
        // Messages are no more logged than those of any other producer.
        ["", "topics", ..] => false,
        ["", "admin", "v2", "schemas", _, _, _, "version" | "compatibility"] => false,
        // A broker passes a request on to a topic's owner, and has written the line itself.
        ["", "admin", "v2", "persistent" | "non-persistent", _, _, _, "owner"]
        | ["", "admin", "v2", "owners", _, _] => is_by_token,
        // One broker leads the others through a backup's beat.
        ["", "beat"] | ["", "beat", "far"] => is_by_token,
        // Each broker asks the far rack for its word every two seconds.
        ["", "mandate"] => is_by_token,
        // A gateway checks each broker several times a second.
        ["", "gateway"] => is_by_token,
        _ => true,
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        // The caller is only asked to repeat its request.
        if self.status == Some(StatusCode::TEMPORARY_REDIRECT) {
            return;
        }
        let body = self.body.lock().expect("a panic ends the process");
        tracing::info!(
            target: "audit",
            subject = self.subject,
            peer = self.peer.map(tracing::field::display),
            status = self.status.as_ref().map_or("unknown", StatusCode::as_str),
            body = (!body.is_empty()).then(|| String::from_utf8_lossy(&body).into_owned()),
            "{}",
            self.request
        );
    }
}
