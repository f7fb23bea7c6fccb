//! Why a bucket cannot be used.

use std::path::PathBuf;

/// A bad setting, or a request that failed. No message holds a secret.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(
        "the bucket's URL {0}. It looks like s3://BUCKET/PREFIX?credentials=FILE&region=REGION&endpoint=URL, or \
         file:///DIRECTORY"
    )]
    Address(String),
    #[error("cannot take the bucket's keys from {}: {reason}", file.display())]
    Keys { file: PathBuf, reason: String },
    #[error("the bucket's directory {} does not exist. Make it, or mount it", .0.display())]
    NoDirectory(PathBuf),
    #[error("cannot use {}, in the bucket: {}", .0.display(), .1)]
    File(PathBuf, std::io::Error),
    #[error("a request to the bucket failed: {0}")]
    Request(object_store::Error),
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        Self::Request(error)
    }
}
