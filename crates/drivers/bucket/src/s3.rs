//! What a store that speaks S3's protocol needs beyond the library's defaults.
//!
//! The library gives a whole request 30 seconds. On a slow link all the packs that are under way would miss that together,
//! and be sent again for ever. So a request fails only if it stands still. `unanswered.rs` sees to that for writes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ReqwestConnector;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, PutMode, PutResult, RetryConfig};

use crate::address::{Credentials, S3};
use crate::error::Error;
use crate::keys::KeyFile;
use crate::skew::StoreClock;
use crate::unanswered::Impatient;

/// Callers try again for as long as it takes, and raise an alert meanwhile. So the library only smooths over a hiccup.
const RETRIES: usize = 3;
const RETRY_TIME: Duration = Duration::from_secs(10);
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// It includes the lookup of the name, which takes five seconds for each name server that is silent.
const CONNECT_PATIENCE: Duration = Duration::from_secs(15);
const NEVER: Duration = Duration::from_secs(86_400);

#[derive(Debug)]
pub(crate) struct Server {
    reader: AmazonS3,
    /// It has no time limit of the library's.
    writer: AmazonS3,
    prefix: Path,
}

impl Server {
    pub fn open(s3: &S3) -> Result<Self, Error> {
        let builder = limit(builder(s3)?, ClientConfigKey::Timeout, NEVER);
        let builder = limit(builder, ClientConfigKey::ConnectTimeout, CONNECT_PATIENCE);
        let keys = builder.clone().build()?.credentials().clone();
        let builder = builder.with_credentials(keys.clone());
        let clock =
            StoreClock { inner: Arc::new(ReqwestConnector::default()), keys, seconds_ahead: Arc::default() };
        let reader = limit(builder.clone(), ClientConfigKey::ReadTimeout, SILENCE_MAX);
        let reader = reader.with_http_connector(clock.clone()).build()?;
        let writer = builder
            .with_http_connector(StoreClock { inner: Arc::new(Impatient(SILENCE_MAX)), ..clock })
            .build()?;
        Ok(Self { reader, writer, prefix: s3.prefix.clone() })
    }

    /// For all but writes.
    pub fn store(&self) -> Arc<dyn ObjectStore> {
        Arc::new(PrefixStore::new(self.reader.clone(), self.prefix.clone()))
    }

    pub async fn write(&self, name: &str, bytes: Bytes, mode: PutMode) -> object_store::Result<PutResult> {
        self.writer.put_opts(&self.path(name), bytes.into(), mode.into()).await
    }

    /// Whether a listing shows that there is no such object. Some stores refuse to read one that is missing, if the keys
    /// may list only a prefix.
    pub async fn is_unlisted(&self, name: &str) -> bool {
        let path = self.path(name);
        let page = self.reader.list_paginated(Some(path.as_ref()), PaginatedListOptions::default()).await;
        page.is_ok_and(|page| {
            page.page_token.is_none() && page.result.objects.iter().all(|object| object.location != path)
        })
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }
}

fn limit(builder: AmazonS3Builder, key: ClientConfigKey, time: Duration) -> AmazonS3Builder {
    builder.with_config(AmazonS3ConfigKey::Client(key), format!("{}s", time.as_secs()))
}

pub(crate) fn install_cryptography() {
    // It fails only if there is a provider already.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
    let _ = rustls::crypto::ring::default_provider().install_default();
}

fn builder(s3: &S3) -> Result<AmazonS3Builder, Error> {
    install_cryptography();
    let mut builder = match &s3.credentials {
        Credentials::Ambient => AmazonS3Builder::from_env(),
        Credentials::File(file) => AmazonS3Builder::new().with_credentials(Arc::new(KeyFile::open(file)?)),
    };
    if let Some(region) = &s3.region {
        builder = builder.with_region(region);
    }
    if let Some(endpoint) = &s3.endpoint {
        builder = builder
            .with_endpoint(endpoint.as_str().trim_end_matches('/'))
            .with_allow_http(endpoint.scheme() == "http");
    }
    let retry = RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_TIME, ..RetryConfig::default() };
    Ok(builder.with_bucket_name(&s3.bucket).with_retry(retry))
}
