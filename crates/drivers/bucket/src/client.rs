//! The requests.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, StaticCredentialProvider};

use crate::address::{Address, Credentials, Place, S3};
use crate::directory::Directory;
use crate::error::Error;
use crate::keys;

/// Callers try again for as long as it takes, and raise an alert meanwhile. So the library only smooths over a hiccup.
const RETRIES: usize = 3;
const RETRY_TIME: Duration = Duration::from_secs(10);

/// A bucket, or the part of one under a prefix. Clones share their connections. It needs a runtime of Tokio's.
///
/// Names are relative to the prefix, with `/` between their parts. No object may be named like a folder of others.
#[derive(Clone, Debug)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    directory: Option<Arc<Directory>>,
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Object {
    /// Its whole name, with its folders.
    pub name: String,
    /// Its size.
    pub bytes: u64,
}

impl Bucket {
    /// Reads the keys, and sends no request.
    pub fn open(address: &Address) -> Result<Self, Error> {
        let store: Arc<dyn ObjectStore> = match &address.place {
            // Making it would hide a mount that has failed, and keep the only copies on this machine's own disk.
            Place::Directory(path) if !path.is_dir() => return Err(Error::NoDirectory(path.clone())),
            Place::Directory(path) => Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)),
            Place::S3(s3) => Arc::new(PrefixStore::new(builder(s3)?.build()?, s3.prefix.clone())),
        };
        let directory = match &address.place {
            Place::Directory(path) => Some(Arc::new(Directory::new(path.clone()))),
            Place::S3(_) => None,
        };
        Ok(Self { store, directory })
    }

    /// A whole object, or `None` if there is none of that name.
    pub async fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        if_found(async { self.store.get(&name.into()).await?.bytes().await }.await)
    }

    /// Some of an object's bytes. They are fewer than were asked for if it ends inside the range.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        if_found(self.store.get_range(&name.into(), range).await)
    }

    /// An object's size in bytes.
    pub async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        if_found(self.store.head(&name.into()).await.map(|object| object.size))
    }

    /// Writes an object, in the place of any with that name.
    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.store.put(&name.into(), bytes.into()).await?;
        self.sync_name(name, true).await
    }

    /// Writes an object unless there is one. After `false`, the one that is there may still be the caller's own, from
    /// an attempt whose reply was lost.
    pub async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        let is_new = match self.store.put_opts(&name.into(), bytes.into(), PutMode::Create.into()).await {
            Ok(_) => true,
            Err(object_store::Error::AlreadyExists { .. }) => false,
            Err(error) => return Err(error.into()),
        };
        self.sync_name(name, is_new).await?;
        Ok(is_new)
    }

    async fn sync_name(&self, name: &str, is_new: bool) -> Result<(), Error> {
        match &self.directory {
            Some(directory) => directory.sync_name(name, is_new).await,
            None => Ok(()),
        }
    }

    /// Deletes an object, if it is there.
    pub async fn delete(&self, name: &str) -> Result<(), Error> {
        match &self.directory {
            Some(directory) => directory.delete(name).await,
            None => if_found(self.store.delete(&name.into()).await).map(drop),
        }
    }

    /// The objects in a folder, at any depth, in the order of their names. In a directory, they include what an
    /// unfinished write has left, under the object's name with `#` and a number, so that it can be deleted.
    pub async fn list(&self, folder: &str) -> Result<Vec<Object>, Error> {
        let mut objects = sorted(self.store.list(Some(&folder.into()))).await?;
        if let Some(directory) = &self.directory {
            objects.extend(
                directory.drafts(folder).await?.into_iter().map(|(name, bytes)| Object { name, bytes }),
            );
            objects.sort();
        }
        Ok(objects)
    }

    /// Those of them whose whole names come after `after`.
    pub async fn list_after(&self, folder: &str, after: &str) -> Result<Vec<Object>, Error> {
        sorted(self.store.list_with_offset(Some(&folder.into()), &after.into())).await
    }

    /// The last parts of the names of the folders that lie directly in a folder, in order. Some may be empty.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>, Error> {
        let found = self.store.list_with_delimiter(Some(&folder.into())).await?.common_prefixes;
        let mut names: Vec<_> = found.iter().filter_map(|path| path.filename().map(String::from)).collect();
        names.sort();
        Ok(names)
    }
}

fn builder(s3: &S3) -> Result<AmazonS3Builder, Error> {
    // It fails only if there is a provider already.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let mut builder = match &s3.credentials {
        Credentials::Ambient => AmazonS3Builder::from_env(),
        Credentials::File(file) => AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(keys::read(file)?))),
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

fn if_found<T>(result: object_store::Result<T>) -> Result<Option<T>, Error> {
    match result {
        Ok(found) => Ok(Some(found)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

async fn sorted(listing: BoxStream<'_, object_store::Result<ObjectMeta>>) -> Result<Vec<Object>, Error> {
    let objects = listing.map_ok(|object| Object { name: object.location.into(), bytes: object.size });
    let mut objects: Vec<_> = objects.try_collect().await?;
    objects.sort();
    Ok(objects)
}
