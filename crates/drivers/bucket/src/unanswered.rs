//! Giving up a write that has left, and that the store does not answer.
//!
//! A slow link may take any time over a write's body, and the kernel ends a connection on which nothing moves. But once the
//! whole body has left, only a limit of ours can end the wait, and every restore point waits with it.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, PutPayload};
use tokio::sync::oneshot;

const PATIENCE_MAX: Duration = Duration::from_secs(3600);

/// Makes clients that wait at least this long for the answer to a request that has left.
#[derive(Debug)]
pub(crate) struct Impatient(pub Duration);

#[derive(Debug)]
struct Client {
    inner: HttpClient,
    patience_min: Duration,
    slowest: Mutex<Wait>,
}

/// How long a body of some size has lately waited for its answer. A proxy may take a body at once and pass it on slowly, so
/// the next may wait twice as long.
#[derive(Debug, Default)]
struct Wait {
    bytes: usize,
    time: Duration,
}

/// A body that says when the connection has written all of it, by being dropped.
struct Leaving {
    bytes: Bytes,
    _has_left: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Leaving {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpConnector for Impatient {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Client { inner, patience_min: self.0, slowest: Mutex::default() }))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let bytes = body.collect().await?.to_bytes();
        let (size, (sender, has_left)) = (bytes.len(), oneshot::channel());
        // The library keeps a copy of plain bytes for a redirect, but not of a payload.
        let body = PutPayload::from(Bytes::from_owner(Leaving { bytes, _has_left: sender }));
        let mut answer = std::pin::pin!(self.whole_answer(HttpRequest::from_parts(head, body.into())));
        tokio::select! {
            biased;
            _ = has_left => {}
            early = &mut answer => return early,
        }

        let slowest = || self.slowest.lock().expect("a panic ends the process");
        let patience = (2 * slowest().time).clamp(self.patience_min, PATIENCE_MAX);
        let left_at = Instant::now();
        let answer = tokio::time::timeout(patience, answer).await;
        let mut slowest = slowest();
        // A small write's quick answer says nothing about a large one's.
        if left_at.elapsed() > slowest.time || (size >= slowest.bytes / 2 && matches!(answer, Ok(Ok(_)))) {
            *slowest = Wait { bytes: size, time: left_at.elapsed() };
        }
        answer.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

impl Client {
    async fn whole_answer(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = self.inner.execute(request).await?.into_parts();
        Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read};
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    /// The store reads nothing for many times the patience. Then it takes all, and never answers.
    #[tokio::test]
    async fn a_write_may_take_long_to_leave_but_not_to_be_answered() {
        const BYTES: usize = 64 << 20;
        const PATIENCE: Duration = Duration::from_millis(50);
        crate::s3::install_cryptography();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(vec![7; BYTES].into());
        *request.method_mut() = "PUT".parse().unwrap();
        *request.uri_mut() = format!("http://{}/pack", listener.local_addr().unwrap()).parse().unwrap();
        let store = thread::spawn(move || {
            let (socket, _) = listener.accept().unwrap();
            thread::sleep(10 * PATIENCE);
            (io::copy(&mut (&socket).take(BYTES as u64), &mut io::sink()).unwrap(), socket)
        });

        let options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
        let client = Impatient(PATIENCE).connect(&options).unwrap();
        assert_eq!(client.execute(request).await.unwrap_err().kind(), HttpErrorKind::Timeout);
        assert_eq!(store.join().unwrap().0, BYTES as u64);
    }
}
