//! A record is one byte that names its version, then its fields. One that cannot be decoded stops the node:
//! to guess at a record could be to guess at where a log ends.

use formats::{METADATA, Unreadable};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A type that is the value of some key. It is part of [`formats::METADATA`], with every type that it contains.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not part of the metadata format",
    note = "to store it, add it to the list in crates/drivers/metadata/src/record.rs and run `make golden`"
)]
pub trait Record: Serialize + DeserializeOwned {}

pub fn encode(record: &impl Record) -> Vec<u8> {
    postcard::to_extend(record, vec![METADATA.version]).expect("writing to memory cannot fail")
}

/// etcd keeps no checksums in its database, so a record that decodes may still be damaged on the member that sent it.
pub fn decode<T: Record>(bytes: &[u8]) -> Result<T, Unreadable> {
    let (version, fields) = METADATA.take::<u8>(bytes)?;
    METADATA.check(version)?;
    METADATA.decode(fields)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_or_newer_format_is_refused_by_name() {
        for found in [METADATA.version - 1, METADATA.version + 1] {
            let refusal = Unreadable::Version { format: METADATA, found: found.into() };
            assert_eq!(decode::<u32>(&[found, 7]), Err(refusal));
        }
    }

    #[test]
    fn a_record_must_be_exactly_its_fields() {
        assert_eq!(decode(&encode(&7u32)), Ok(7u32));
        for value in [vec![], vec![METADATA.version], vec![METADATA.version, 7, 7]] {
            assert!(matches!(decode::<u32>(&value), Err(Unreadable::Undecodable { .. })));
        }
    }
}
