//! The JSON that nodes and operators' commands exchange over HTTP: `{"format": VERSION, "body": ...}`.
//!
//! Without the version, a build that renamed a field would have its answers taken for empty ones.

use formats::{NODE_API, Unreadable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format: u64,
    body: T,
}

/// Wraps a message of [`NODE_API`]. Give its type golden bytes, as `crates/core/formats/README.md` describes.
pub fn encode<T: Serialize>(body: &T) -> String {
    let envelope = Envelope { format: NODE_API.version.into(), body };
    serde_json::to_string(&envelope).expect("a message is plain data")
}

/// The inverse of [`encode`]. The version is checked before the body is looked at.
pub fn decode<T: DeserializeOwned>(json: impl AsRef<[u8]>) -> Result<T, Unreadable> {
    #[derive(Deserialize)]
    struct Version {
        format: u64,
    }
    let found = match serde_json::from_slice::<Version>(json.as_ref()) {
        Ok(version) => version.format,
        // Version 1 had no envelope.
        Err(error) if error.is_data() => 1,
        Err(error) => return Err(NODE_API.undecodable(error)),
    };
    NODE_API.check(found)?;
    let envelope: Envelope<T> =
        serde_json::from_slice(json.as_ref()).map_err(|error| NODE_API.undecodable(error))?;
    Ok(envelope.body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_version_is_refused_whatever_its_body() {
        assert_eq!(decode(encode(&7)), Ok(7));
        for (json, found) in
            [(r#"{"body": 7, "format": 4}"#, 4), (r#"{"format": 2}"#, 2), ("7", 1), ("{}", 1)]
        {
            assert_eq!(decode::<u8>(json), Err(Unreadable::Version { format: NODE_API, found }));
        }
        assert!(matches!(decode::<u8>(encode(&"seven")), Err(Unreadable::Undecodable { .. })));
    }
}
