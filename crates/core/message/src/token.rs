//! A *token* is a random number that a producer is given behind its schema's version, and so repeats in every message.
//!
//! pulsar-rs keeps that version in a resend, although it changes the publish time. So the token tells a resend from the
//! same content in another run. No consumer may take it for a part of the version, so it is moved to a field of its own
//! before the message is stored.

use crate::fields::{put_bytes, without};
use crate::metadata::{SCHEMA_VERSION, TOKEN, split};
use crate::{Body, Metadata};

/// Stands between the version and the token.
const SEPARATOR: [u8; 8] = *b"ll-token";
const VERSION_BYTES: usize = 8;

/// What a producer is told instead of its schema's `version`, which has eight bytes or none.
pub fn with_token(version: &[u8], token: u64) -> Vec<u8> {
    [version, &SEPARATOR, &token.to_le_bytes()].concat()
}

impl Body {
    /// The message as it is to be stored, if the schema's version in its `metadata` has a token behind it.
    #[inline]
    pub fn with_token_moved(&self, metadata: &Metadata) -> Option<Self> {
        let (rest, token) = metadata.schema_version.split_last_chunk::<8>()?;
        let version = rest.strip_suffix(&SEPARATOR).filter(|it| [0, VERSION_BYTES].contains(&it.len()))?;
        let (encoded, payload) = split(&self.bytes).ok()?;
        let mut kept = without(SCHEMA_VERSION, encoded);
        if !version.is_empty() {
            put_bytes(SCHEMA_VERSION, version, &mut kept);
        }
        put_bytes(TOKEN, token, &mut kept);
        Some(Self::join(&[&kept], payload))
    }
}
