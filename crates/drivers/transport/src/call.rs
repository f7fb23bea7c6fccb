//! Calling another node from outside an event loop, with the process's credentials if it has any.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Bytes;
use hyper::client::conn::http1;
use hyper::http::request::Builder;
pub use hyper::http::{Method, Request, StatusCode, header};
use hyper::{Response, Uri};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

use crate::credentials;

/// A connection, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// A connection to `host:port`.
pub async fn stream(address: &str) -> io::Result<Box<dyn Stream>> {
    secure(crate::names::connect(address).await?, address).await
}

async fn secure(stream: TcpStream, address: &str) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    let Some(credentials) = credentials::installed() else { return Ok(Box::new(stream)) };
    let (config, name) = credentials.client(address, credentials::Speaker::Own)?;
    Ok(Box::new(TlsConnector::from(config).connect(name, stream).await?))
}

/// Why an HTTP request has no answer that can be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing listens there, so nothing was done.
    #[error("the connection was refused")]
    Refused,
    #[error("the answer has the status {0}")]
    Status(StatusCode),
    #[error("the answer is too long")]
    TooLong,
    /// The request may or may not have been carried out.
    #[error(transparent)]
    Other(Box<dyn std::error::Error + Send + Sync>),
}

impl Error {
    /// The mistake that a person has most likely made, if the error looks like one.
    pub fn likely_cause(&self) -> Option<&'static str> {
        let Self::Other(error) = self else { return None };
        let chain = || {
            std::iter::successors(Some(&**error as &(dyn std::error::Error + 'static)), |error| {
                error.source()
            })
        };
        let io = || chain().filter_map(|error| error.downcast_ref::<io::Error>());
        let http = error.downcast_ref::<hyper::Error>();
        let is_cut = |error: &io::Error| {
            [io::ErrorKind::ConnectionReset, io::ErrorKind::UnexpectedEof].contains(&error.kind())
        };
        let is_dropped =
            http.is_some_and(|it| it.is_incomplete_message() || it.is_canceled()) || io().any(is_cut);
        io().find_map(likely_cause_in_tls).or(match (http.is_some_and(hyper::Error::is_parse), is_dropped) {
            (true, _) if credentials::installed().is_none() => Some("The port seems to speak TLS; set LEDGERLINE_CREDENTIALS"),
            (true, _) | (_, true) => Some("Either the node has just stopped, or the port is another kind, or differs in whether it is secured"),
            (false, false) => None,
        })
    }
}

/// As [`Error::likely_cause`], for a connection that has failed in its handshake.
pub fn likely_cause_in_tls(error: &io::Error) -> Option<&'static str> {
    match error.get_ref()?.downcast_ref::<rustls::Error>()? {
        rustls::Error::InvalidMessage(_) => Some("The port does not speak TLS, so it needs no credentials"),
        rustls::Error::InvalidCertificate(_) => Some(
            "Its certificate must be current, name this host, and come from an authority in the credentials' authority.pem",
        ),
        rustls::Error::AlertReceived(_) => {
            Some("The port takes only a node's certificate; give a host's folder as the credentials")
        }
        _ => None,
    }
}

pub(crate) fn other(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Other(error.into())
}

/// An HTTP connection that can carry one request after another.
pub struct Connection {
    address: String,
    ends: (SocketAddr, SocketAddr),
    sender: http1::SendRequest<String>,
    /// Closes the connection when it is dropped, even if a request hangs.
    _task: JoinSet<hyper::Result<()>>,
}

impl Connection {
    /// Connects to `host:port`.
    pub async fn open(address: &str) -> Result<Self, Error> {
        let stream = match crate::names::connect(address).await {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return Err(Error::Refused),
            stream => stream.map_err(other)?,
        };
        let ends = (stream.local_addr().map_err(other)?, stream.peer_addr().map_err(other)?);
        let stream = secure(stream, address).await.map_err(other)?;
        let (sender, task) = http1::handshake(TokioIo::new(stream)).await.map_err(other)?;
        Ok(Self { address: address.to_owned(), ends, sender, _task: JoinSet::from_iter([task]) })
    }

    /// Its own address, and the other side's.
    pub fn ends(&self) -> (SocketAddr, SocketAddr) {
        self.ends
    }

    /// Whether the other side has closed it.
    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    /// Sends a request whose URI is a path, and reads the answer, whatever its status.
    pub async fn send(
        &mut self,
        head: Builder,
        body: String,
        bytes_max: usize,
    ) -> Result<Response<Bytes>, Error> {
        let request = head.header(header::HOST, &self.address).body(body).map_err(other)?;
        self.sender.ready().await.map_err(other)?;
        let (head, body) = self.sender.send_request(request).await.map_err(other)?.into_parts();
        match Limited::new(body, bytes_max).collect().await {
            Ok(body) => Ok(Response::from_parts(head, body.to_bytes())),
            Err(error) if error.is::<LengthLimitError>() => Err(Error::TooLong),
            Err(error) => Err(Error::Other(error)),
        }
    }
}

/// Sends one request on a connection of its own. A process with credentials uses TLS even for an `http://` URL.
pub async fn send(
    head: Builder,
    body: String,
    patience: Duration,
    bytes_max: usize,
) -> Result<Response<Bytes>, Error> {
    let url = head.uri_ref().cloned().unwrap_or_default();
    let address = address_of(&url)?;
    let head = head.uri(url.path_and_query().map_or("/", |path| path.as_str()));
    let exchange = async { Connection::open(&address).await?.send(head, body, bytes_max).await };
    within(patience, exchange).await
}

pub(crate) async fn within<T>(
    patience: Duration,
    exchange: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::time::timeout(patience, exchange)
        .await
        .map_err(|_| other(format!("no answer came in {patience:?}")))?
}

fn address_of(url: &Uri) -> Result<String, Error> {
    let is_secured = credentials::installed().is_some();
    match (url.scheme_str(), url.host()) {
        (Some("https"), _) if !is_secured => {
            Err(other("an https URL needs LEDGERLINE_CREDENTIALS to be set"))
        }
        (Some("http" | "https"), Some(host)) => {
            Ok(format!("{host}:{}", url.port_u16().unwrap_or(if is_secured { 443 } else { 80 })))
        }
        _ => Err(other("the URL is not valid; write it as http://host:port")),
    }
}

/// The body of an answer, if its status is a success.
pub fn success(answer: Response<Bytes>) -> Result<Bytes, Error> {
    if answer.status().is_success() { Ok(answer.into_body()) } else { Err(Error::Status(answer.status())) }
}

/// The body of a page that answers with success.
pub async fn get(url: &str, patience: Duration) -> Result<Bytes, Error> {
    success(send(Request::get(url), String::new(), patience, usize::MAX).await?)
}

/// Waits for a call, on a thread that has no asynchronous runtime.
pub fn wait<T>(call: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(other)?;
    let answer = runtime.block_on(call);
    // A name server that hangs must not hold the caller beyond its patience.
    runtime.shutdown_background();
    answer
}
