//! Signing requests by the store's clock, once it has refused ours.
//!
//! S3 refuses a signature that is dated 15 minutes from its own time, and the library always signs by the machine's. A broker
//! with a wrong clock could then read no archived message, and would miss a promotion.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use object_store::ClientOptions;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};

/// A smaller difference is not the reason for a refusal.
const HARMLESS_SECONDS: i64 = 120;

/// Makes clients that share what they learn of the store's clock.
#[derive(Clone, Debug)]
pub(crate) struct StoreClock {
    pub inner: Arc<dyn HttpConnector>,
    pub keys: AwsCredentialProvider,
    pub seconds_ahead: Arc<AtomicI64>,
}

#[derive(Debug)]
struct Client(HttpClient, StoreClock);

impl HttpConnector for StoreClock {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Client(self.inner.connect(options)?, self.clone())))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let assumed = self.1.seconds_ahead.load(Ordering::Relaxed);
        let answer = self.send(request.clone(), assumed).await?;
        let date = answer.headers().get("date").filter(|_| answer.status() == 403);
        let theirs = date.and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
        match theirs.map(|theirs| seconds(theirs) - seconds(SystemTime::now())) {
            Some(ahead) if (ahead - assumed).abs() > HARMLESS_SECONDS => {
                tracing::warn!(seconds_ahead = ahead, "the bucket's clock differs from this machine's");
                self.1.seconds_ahead.store(ahead, Ordering::Relaxed);
                self.send(request, ahead).await
            }
            _ => Ok(answer),
        }
    }
}

impl Client {
    async fn send(&self, mut request: HttpRequest, seconds_ahead: i64) -> Result<HttpResponse, HttpError> {
        if seconds_ahead.abs() > HARMLESS_SECONDS
            && let Ok(keys) = self.1.keys.get_credential().await
        {
            let theirs = (seconds(SystemTime::now()) + seconds_ahead).max(0) as u64;
            sign_again(&mut request, &keys, UNIX_EPOCH + Duration::from_secs(theirs));
        }
        self.0.execute(request).await
    }
}

/// Signs the same headers for the same region. It leaves alone a request that the library has not signed.
fn sign_again(request: &mut HttpRequest, keys: &AwsCredential, time: SystemTime) -> Option<()> {
    let header = |name: &str| request.headers().get(name)?.to_str().ok();
    let (scope, rest) = header("authorization")?.split_once("/s3/aws4_request, SignedHeaders=")?;
    let (region, names) = (scope.rsplit_once('/')?.1, rest.split_once(',')?.0.split(';'));
    let kept = names.filter(|name| !["x-amz-date", "x-amz-security-token"].contains(name));
    let headers = kept.filter_map(|name| Some((name, header(name)?)));
    let body = SignableBody::Precomputed(header("x-amz-content-sha256")?.into());
    let signable =
        SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body).ok()?;

    let mut settings = SigningSettings::default();
    settings.percent_encoding_mode = PercentEncodingMode::Single;
    settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
    let identity = aws_credential_types::Credentials::new(
        &keys.key_id,
        &keys.secret_key,
        keys.token.clone(),
        None,
        "bucket",
    )
    .into();
    let parameters =
        SigningParams::builder().identity(&identity).region(region).name("s3").time(time).settings(settings);
    let (instructions, _) = sign(signable, &parameters.build().ok()?.into()).ok()?.into_parts();
    instructions.apply_to_request_http1x(request);
    Some(())
}

fn seconds(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64
}

#[cfg(test)]
mod tests {
    use object_store::aws::AwsAuthorizer;

    use super::*;

    #[test]
    fn for_the_same_time_the_signature_is_the_librarys() {
        let keys =
            AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token: Some("token".into()) };
        let mut request = HttpRequest::new(String::from("body").into());
        *request.uri_mut() = "http://store:9000/freight/a%20b/c?prefix=a%2Fb&list-type=2".parse().unwrap();
        request.headers_mut().insert("if-none-match", "*".parse().unwrap());
        let before = seconds(SystemTime::now());
        AwsAuthorizer::new(&keys, "s3", "eu-west-1").try_authorize(&mut request, None).unwrap();
        let is_same_at = |time: &i64| {
            let mut again = request.clone();
            sign_again(&mut again, &keys, UNIX_EPOCH + Duration::from_secs(*time as u64)).unwrap();
            again.headers() == request.headers()
        };
        assert_eq!((before - 1..=seconds(SystemTime::now())).filter(is_same_at).count(), 1);
    }
}
