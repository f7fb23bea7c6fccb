//! The requests.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use object_store::local::LocalFileSystem;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutResult};

use crate::address::{Address, Place};
use crate::directory::Directory;
use crate::error::Error;
use crate::s3::Server;

/// A bucket, or the part of one under a prefix. Clones share their connections. It needs a runtime of Tokio's.
///
/// Names are relative to the prefix, with `/` between their parts. No object may be named like a folder of others.
#[derive(Clone, Debug)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    kind: Kind,
}

#[derive(Clone, Debug)]
enum Kind {
    Directory(Arc<Directory>),
    S3(Arc<Server>),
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
        match &address.place {
            // Making it would hide a mount that has failed, and keep the only copies on this machine's own disk.
            Place::Directory(path) if !path.is_dir() => Err(Error::NoDirectory(path.clone())),
            Place::Directory(path) => Ok(Self {
                store: Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)),
                kind: Kind::Directory(Directory::new(path.clone()).into()),
            }),
            Place::S3(s3) => {
                let server = Server::open(s3)?;
                Ok(Self { store: server.store(), kind: Kind::S3(server.into()) })
            }
        }
    }

    /// A whole object, or `None` if there is none of that name.
    pub async fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        self.if_found(name, async { self.store.get(&name.into()).await?.bytes().await }.await).await
    }

    /// Some of an object's bytes. They are fewer than were asked for if it ends inside the range.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        self.if_found(name, self.store.get_range(&name.into(), range).await).await
    }

    /// An object's size in bytes.
    pub async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        self.if_found(name, self.store.head(&name.into()).await.map(|object| object.size)).await
    }

    /// Writes an object, in the place of any with that name.
    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.write(name, bytes, PutMode::Overwrite).await?;
        self.sync_name(name, true).await
    }

    /// Writes an object unless there is one. After `false`, the one that is there may still be the caller's own, from
    /// an attempt whose reply was lost.
    pub async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        let is_new = match self.write(name, bytes, PutMode::Create).await {
            Ok(_) => true,
            Err(object_store::Error::AlreadyExists { .. }) => false,
            Err(error) => return Err(error.into()),
        };
        self.sync_name(name, is_new).await?;
        Ok(is_new)
    }

    async fn write(&self, name: &str, bytes: Bytes, mode: PutMode) -> object_store::Result<PutResult> {
        match &self.kind {
            Kind::Directory(_) => self.store.put_opts(&name.into(), bytes.into(), mode.into()).await,
            Kind::S3(server) => server.write(name, bytes, mode).await,
        }
    }

    async fn if_found<T>(&self, name: &str, result: object_store::Result<T>) -> Result<Option<T>, Error> {
        match (result, &self.kind) {
            (Ok(found), _) => Ok(Some(found)),
            (Err(object_store::Error::NotFound { .. }), _) => Ok(None),
            (Err(object_store::Error::PermissionDenied { .. }), Kind::S3(server))
                if server.is_unlisted(name).await =>
            {
                Ok(None)
            }
            (Err(error), _) => Err(error.into()),
        }
    }

    async fn sync_name(&self, name: &str, is_new: bool) -> Result<(), Error> {
        match &self.kind {
            Kind::Directory(directory) => directory.sync_name(name, is_new).await,
            Kind::S3(_) => Ok(()),
        }
    }

    /// Deletes an object, if it is there.
    pub async fn delete(&self, name: &str) -> Result<(), Error> {
        match &self.kind {
            Kind::Directory(directory) => directory.delete(name).await,
            Kind::S3(_) => self.if_found(name, self.store.delete(&name.into()).await).await.map(drop),
        }
    }

    /// The objects in a folder, at any depth, in the order of their names. In a directory, they include what an
    /// unfinished write has left, under the object's name with `#` and a number, so that it can be deleted.
    pub async fn list(&self, folder: &str) -> Result<Vec<Object>, Error> {
        let mut objects = sorted(self.store.list(Some(&folder.into()))).await?;
        if let Kind::Directory(directory) = &self.kind {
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

async fn sorted(listing: BoxStream<'_, object_store::Result<ObjectMeta>>) -> Result<Vec<Object>, Error> {
    let objects = listing.map_ok(|object| Object { name: object.location.into(), bytes: object.size });
    let mut objects: Vec<_> = objects.try_collect().await?;
    objects.sort();
    Ok(objects)
}
