//! A part of an object that the points of one series share.

use std::ops::Range;

use pack::{Bucket, Error, object};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) const REQUESTS_AT_ONCE: usize = 32;

/// Where something is that many points share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub object: String,
    pub place: Range<u64>,
}

impl Piece {
    pub async fn read<T: DeserializeOwned>(&self, bucket: &impl Bucket) -> Result<T, Error> {
        let bytes = bucket.get_range(&self.object, self.place.clone()).await?;
        object::decode(&self.object, &bytes.ok_or_else(|| Error::Missing(self.object.clone()))?)
    }
}
