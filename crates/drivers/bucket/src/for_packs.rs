//! The bucket as the crate `pack` sees it.

use std::ops::Range;

use bytes::Bytes;

use crate::client::Bucket;
use crate::error::Error;

impl From<Error> for pack::Error {
    fn from(error: Error) -> Self {
        Self::Bucket(error.to_string())
    }
}

/// The store may have found the object damaged, and the operator must then know which it is.
fn unread(name: &str, cause: &Error) -> pack::Error {
    pack::Error::Bucket(format!("the object {name} cannot be read: {cause}"))
}

impl pack::Bucket for Bucket {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, pack::Error> {
        Self::get(self, name).await.map_err(|cause| unread(name, &cause))
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, pack::Error> {
        Self::get_range(self, name, range).await.map_err(|cause| unread(name, &cause))
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, pack::Error> {
        Ok(Self::size(self, name).await?)
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), pack::Error> {
        Ok(Self::put(self, name, bytes).await?)
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, pack::Error> {
        Ok(Self::create(self, name, bytes).await?)
    }

    async fn delete(&self, name: &str) -> Result<(), pack::Error> {
        Ok(Self::delete(self, name).await?)
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, pack::Error> {
        Ok(Self::list(self, folder).await?.into_iter().map(|object| object.name).collect())
    }

    async fn folders(&self, folder: &str) -> Result<Vec<String>, pack::Error> {
        Ok(Self::folders(self, folder).await?)
    }
}
