//! What is asked of an object store.

use std::ops::Range;

use bytes::Bytes;

use crate::error::Result;

/// An object appears whole or not at all. Every request ends, and a write that has failed may apply at any later time.
pub trait Bucket: Clone + Send + Sync + 'static {
    /// A whole object, or `None` if there is none of that name.
    fn get(&self, name: &str) -> impl Future<Output = Result<Option<Bytes>>> + Send;

    /// Some of an object's bytes. They are fewer than were asked for if it ends inside the range.
    fn get_range(&self, name: &str, range: Range<u64>) -> impl Future<Output = Result<Option<Bytes>>> + Send;

    /// An object's size in bytes.
    fn size(&self, name: &str) -> impl Future<Output = Result<Option<u64>>> + Send;

    /// Writes an object, in the place of any with that name.
    fn put(&self, name: &str, bytes: Bytes) -> impl Future<Output = Result<()>> + Send;

    /// Writes an object unless there is one, and says whether it has.
    fn create(&self, name: &str, bytes: Bytes) -> impl Future<Output = Result<bool>> + Send;

    /// Deletes an object, if it is there.
    fn delete(&self, name: &str) -> impl Future<Output = Result<()>> + Send;

    /// The whole names of the objects in a folder, at any depth, in order. The folder's name ends with no `/`.
    fn list(&self, folder: &str) -> impl Future<Output = Result<Vec<String>>> + Send;

    /// The last parts of the names of the folders that lie directly in a folder, in order.
    fn folders(&self, folder: &str) -> impl Future<Output = Result<Vec<String>>> + Send;
}
