//! Fetching a page from a server that is no part of the cluster, and so is shown none of its credentials.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::body::Bytes;
use hyper::client::conn::http1;
use hyper::{Request, Uri, header};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;

type Failure = Box<dyn Error + Send + Sync>;

/// The body of a successful answer. It blocks its thread.
pub(crate) fn get(
    url: &Uri,
    tls: Arc<ClientConfig>,
    patience: Duration,
    bytes_max: usize,
) -> Result<Bytes, Failure> {
    let (host, is_secure) =
        (url.host().unwrap_or_default().trim_matches(['[', ']']), url.scheme_str() == Some("https"));
    let fetch = async {
        let stream = crate::names::connect(&format!(
            "{host}:{}",
            url.port_u16().unwrap_or(if is_secure { 443 } else { 80 })
        ))
        .await?;
        if is_secure {
            ask(TlsConnector::from(tls).connect(host.to_owned().try_into()?, stream).await?, url, bytes_max)
                .await
        } else {
            ask(stream, url, bytes_max).await
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let answer = runtime.block_on(async { tokio::time::timeout(patience, fetch).await });
    // A name server that hangs must not hold the caller beyond its patience.
    runtime.shutdown_background();
    answer.map_err(|_| format!("no answer came in {patience:?}"))?
}

async fn ask(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    url: &Uri,
    bytes_max: usize,
) -> Result<Bytes, Failure> {
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let request = Request::get(url.path_and_query().map_or("/", |path| path.as_str()))
        .header(header::HOST, url.authority().map_or("", |authority| authority.as_str()))
        .header(header::USER_AGENT, "ledgerline")
        .header(header::ACCEPT, "application/json");
    let answer = sender.send_request(request.body(String::new())?).await?;
    if !answer.status().is_success() {
        return Err(format!("the answer has the status {}", answer.status()).into());
    }
    Ok(Limited::new(answer.into_body(), bytes_max).collect().await?.to_bytes())
}
