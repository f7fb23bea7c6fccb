//! A record is one byte that names its version, its fields, and a checksum of those and of its key.
//!
//! etcd keeps no checksums in its database. A record that fails ours counts as no answer, and an intact one that cannot
//! be decoded stops the node: to guess at a record could be to guess at where a log ends.
//!
//! The zeros at the end of the fields are left out. So a record's type can gain a last field whose zero means "as
//! before", and the stored records are then still exactly what the new type encodes to, as guards on contents need.

use formats::{METADATA, Unreadable};
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHECKSUM_BYTES: usize = 4;
/// How many zeros are put back, at the first try and at the last. etcd takes no longer record.
const ZEROS: [usize; 2] = [64, 8 << 20];

/// A type that is the value of some key. It is part of [`formats::METADATA`], with every type that it contains.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not part of the metadata format",
    note = "to store it, add it to the list in crates/core/metadata-core/src/record.rs and run `make golden`"
)]
pub trait Record: Serialize + DeserializeOwned {
    /// What is safe to believe in place of a damaged record, if anything is.
    const IF_DAMAGED: Option<Self> = None;
}

/// Why a value is no record.
#[derive(Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It is not what was written under its key. Another member may have that.
    Damaged,
    /// Another build wrote it.
    Unreadable(Unreadable),
}

pub fn encode(key: &str, record: &impl Record) -> Vec<u8> {
    seal(key, &fields(record))
}

pub(crate) fn fields(record: &impl Record) -> Vec<u8> {
    METADATA.note_written(record);
    let mut fields = postcard::to_stdvec(record).expect("writing to memory cannot fail");
    fields.truncate(without_last_zeros(&fields).len());
    fields
}

/// The value for a record whose fields are encoded already.
pub fn seal(key: &str, fields: &[u8]) -> Vec<u8> {
    let fields = without_last_zeros(fields);
    [&[METADATA.version], fields, &checksum(key, fields)].concat()
}

pub fn decode<T: Record>(key: &str, value: &[u8]) -> Result<T, Flaw> {
    decode_fields(unseal(key, value)?).map_err(Flaw::Unreadable)
}

/// Decodes fields that are known to be intact.
pub fn decode_fields<T: Record>(fields: &[u8]) -> Result<T, Unreadable> {
    let fields = without_last_zeros(fields);
    for zeros in ZEROS {
        match postcard::take_from_bytes(&[fields, &vec![0; zeros]].concat()) {
            Ok((record, rest)) if rest.len() <= zeros => return Ok(record),
            Ok((_, rest)) => {
                return Err(METADATA.undecodable(format!("{} bytes are left over", rest.len() - zeros)));
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => {}
            Err(error) => return Err(METADATA.undecodable(error)),
        }
    }
    Err(METADATA.undecodable(postcard::Error::DeserializeUnexpectedEnd))
}

/// The fields of an intact record of this build's version.
pub fn unseal<'a>(key: &str, value: &'a [u8]) -> Result<&'a [u8], Flaw> {
    let (&version, rest) =
        value.split_first().ok_or_else(|| Flaw::Unreadable(METADATA.undecodable("it is empty")))?;
    let intact = rest.split_last_chunk().filter(|(fields, found)| **found == checksum(key, fields));
    match (METADATA.check(version), intact) {
        (Ok(()), Some((fields, _))) => Ok(fields),
        // If the checksum is that of our version, it is the first byte that has changed.
        (Ok(()), None) | (Err(_), Some(_)) => Err(Flaw::Damaged),
        (Err(other_version), None) => Err(Flaw::Unreadable(other_version)),
    }
}

fn checksum(key: &str, fields: &[u8]) -> [u8; CHECKSUM_BYTES] {
    [key.as_bytes(), &[METADATA.version], fields].into_iter().fold(0, crc32c::crc32c_append).to_le_bytes()
}

fn without_last_zeros(fields: &[u8]) -> &[u8] {
    &fields[..fields.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[test]
    fn an_older_or_newer_format_is_refused_by_name() {
        for found in [METADATA.version - 1, METADATA.version + 1] {
            let refusal = Unreadable::Version { format: METADATA, found: found.into() };
            assert_eq!(decode::<u32>("key", &[found, 7]), Err(Flaw::Unreadable(refusal)));
        }
    }

    #[test]
    fn a_record_must_be_exactly_its_fields() {
        assert_eq!(decode("key", &encode("key", &7u32)), Ok(7u32));
        for value in [vec![], seal("key", &[7, 7]), seal("key", &[7, 0, 7]), seal("key", &[0xff; 6])] {
            let decoded = decode::<u32>("key", &value);
            assert!(matches!(decoded, Err(Flaw::Unreadable(Unreadable::Undecodable { .. }))), "{value:?}");
        }
    }

    #[test]
    fn any_flipped_bit_or_lost_end_of_a_record_or_its_key_is_damage() {
        let value = encode("key", &1_000_000u32);
        for bit in 0..8 * value.len() {
            let mut flipped = value.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode::<u32>("key", &flipped), Err(Flaw::Damaged), "bit {bit}");
        }
        for length in 1..value.len() {
            assert_eq!(decode::<u32>("key", &value[..length]), Err(Flaw::Damaged));
        }
        assert_eq!(decode::<u32>("kez", &value), Err(Flaw::Damaged));
    }

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Grown(u32, Option<u64>, Vec<u8>);

    impl Record for Grown {}

    #[test]
    fn a_type_that_gains_last_fields_reads_and_writes_the_same_bytes_until_they_are_set() {
        let (stored, grown) = (encode("key", &7u32), Grown(7, None, Vec::new()));
        assert_eq!(encode("key", &grown), stored);
        assert_eq!(decode("key", &stored), Ok(grown));
        let set = Grown(7, None, vec![0; 100_000]);
        assert!(matches!(decode::<u32>("key", &encode("key", &set)), Err(Flaw::Unreadable(_))));
        assert_eq!(decode("key", &encode("key", &set)), Ok(set));
    }
}
