//! The bytes of a small object, such as a restore point: the format's version, the fields, and a CRC32C of its name and of both.

use bytes::Bytes;
use formats::BACKUP;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bucket::Bucket;
use crate::error::Error;

/// The object with this name and these fields.
pub fn encode(name: &str, fields: &impl Serialize) -> Bytes {
    let mut bytes = vec![BACKUP.version];
    formats::BACKUP.note_written(fields);
    ledger::protocol::put(fields, &mut bytes);
    bytes.extend(checksum(name, &bytes));
    bytes.into()
}

/// The inverse of [`encode`].
pub fn decode<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, Error> {
    let intact = bytes.split_last_chunk().filter(|(body, crc)| checksum(name, body) == **crc);
    let (&version, fields) =
        intact.and_then(|(body, _)| body.split_first()).ok_or_else(|| Error::Damaged(name.into()))?;
    BACKUP.check(version)?;
    // The zero stands for a last field that was left out.
    Ok(BACKUP.decode(fields).or_else(|error| BACKUP.decode(&[fields, &[0]].concat()).map_err(|_| error))?)
}

/// Fetches and decodes one. `None` if there is none of that name.
pub async fn read<T: DeserializeOwned>(bucket: &impl Bucket, name: &str) -> Result<Option<T>, Error> {
    bucket.get(name).await?.map(|bytes| decode(name, &bytes)).transpose()
}

fn checksum(name: &str, body: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(name.as_bytes()), body).to_le_bytes()
}
