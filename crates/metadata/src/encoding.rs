//! A record is one byte that names its format, then its fields. A format that is not known is refused:
//! to guess at a record could be to guess at where a log ends.

use ledger::Versioned;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Fatal;
use crate::kv::Item;

const FORMAT: u8 = 1;

pub fn encode(record: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(record, vec![FORMAT]).expect("writing to memory cannot fail")
}

impl Item {
    pub(crate) fn decode<T: DeserializeOwned>(&self) -> Result<T, Fatal> {
        let malformed = |reason| Fatal::Malformed { key: self.key.clone(), reason };
        match self.value.split_first() {
            Some((&FORMAT, fields)) => match postcard::take_from_bytes(fields) {
                Ok((record, [])) => Ok(record),
                Ok((_, rest)) => Err(malformed(format!("{} bytes too many", rest.len()))),
                Err(error) => Err(malformed(error.to_string())),
            },
            Some((&found, _)) => Err(Fatal::Format { key: self.key.clone(), found, known: FORMAT }),
            None => Err(malformed("empty".into())),
        }
    }

    pub(crate) fn versioned<T: DeserializeOwned>(&self) -> Result<Versioned<T>, Fatal> {
        Ok(Versioned { revision: self.revision, value: self.decode()? })
    }
}

#[cfg(test)]
mod tests {
    use ledger::Revision;

    use super::*;

    fn item(value: Vec<u8>) -> Item {
        Item { key: "k".into(), value, revision: Revision(1), lease: None }
    }

    #[test]
    fn a_newer_format_is_refused_by_name() {
        let refusal = Fatal::Format { key: "k".into(), found: 2, known: 1 };
        assert_eq!(item(vec![2, 7]).decode::<u8>(), Err(refusal));
    }

    #[test]
    fn a_record_must_be_exactly_its_fields() {
        assert_eq!(item(encode(&7u8)).decode(), Ok(7u8));
        for value in [vec![], vec![FORMAT], vec![FORMAT, 7, 7]] {
            assert!(matches!(item(value).decode::<u8>(), Err(Fatal::Malformed { .. })));
        }
    }
}
