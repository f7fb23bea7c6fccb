//! The name and version of every format that Ledgerline stores or transmits.
//!
//! Bytes that fail their checksum are *damaged*, and are repaired from other copies. Bytes that pass it and
//! still cannot be decoded are [`Unreadable`]: another build wrote them, and that build can read them. They
//! must never be taken for damage, for a torn tail or for absence, because repairing those would destroy them.
//!
//! The exact bytes of each format are recorded in this crate's `golden` folder, and a test fails when they
//! change. `docs/reference/formats.md` says where each format is defined, and this crate's README how to change one.

#![warn(missing_docs)]

mod level;
mod stamp;
mod unreadable;
pub mod watch;

use serde::de::DeserializeOwned;

pub use level::{Level, NotFinalized};
pub use unreadable::Unreadable;

/// One layout of bytes that is stored, or sent between processes that may be of different builds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    /// Names the format in errors, in metrics and in its golden files.
    pub name: &'static str,
    /// The version that this build writes.
    pub version: u8,
    /// The oldest that it reads. Bytes that lie among messages are never converted, so their decoders choose by version.
    pub oldest: u8,
}

/// The entries of a shard's state ledger: topic names, cursors and deduplication state.
pub const STATE_LEDGER: Format = Format { name: "state-ledger", version: 3, oldest: 2 };

/// The keys and records in etcd. It also covers the functions on which all of a cluster's nodes must agree:
/// the topic hash, the key hash, write sets and the layout of message IDs.
pub const METADATA: Format = Format { name: "metadata", version: 3, oldest: 3 };

/// The file in which `ledgerline standalone` keeps the metadata.
pub const METADATA_FILE: Format = Format { name: "metadata-file", version: 2, oldest: 2 };

/// The data directory of a member of the metadata store.
pub const MEMBER_DIRECTORY: Format = Format { name: "member-directory", version: 3, oldest: 3 };

/// The frames that brokers and storage nodes exchange.
pub const STORAGE_PROTOCOL: Format = Format { name: "storage-protocol", version: 3, oldest: 3 };

/// The mail that brokers' lanes exchange.
pub const LANE_PROTOCOL: Format = Format { name: "lane-protocol", version: 3, oldest: 3 };

/// A storage node's identity file, its watermarks, and the names of its other files.
pub const DATA_DIRECTORY: Format = Format { name: "data-directory", version: 3, oldest: 2 };

/// The batches in a storage node's journal.
pub const JOURNAL: Format = Format { name: "journal", version: 3, oldest: 2 };

/// A storage node's sorted files of entries, and their indexes.
pub const CHUNK: Format = Format { name: "chunk", version: 4, oldest: 2 };

/// The heads and packs in a bucket, and their names.
pub const PACK: Format = Format { name: "pack", version: 3, oldest: 3 };

/// The restore points in a bucket, and the markers by which one cluster takes another's place.
pub const BACKUP: Format = Format { name: "backup", version: 3, oldest: 3 };

/// The JSON that nodes and operators' commands exchange over HTTP.
pub const NODE_API: Format = Format { name: "node-api", version: 3, oldest: 3 };

/// `cluster.json`.
pub const MANIFEST: Format = Format { name: "manifest", version: 2, oldest: 2 };

/// The claims in a client's token.
pub const TOKEN: Format = Format { name: "token", version: 2, oldest: 2 };

/// Every format, as `--version` and the metrics list them.
pub const ALL: [Format; 14] = [
    STATE_LEDGER,
    METADATA,
    METADATA_FILE,
    MEMBER_DIRECTORY,
    STORAGE_PROTOCOL,
    LANE_PROTOCOL,
    DATA_DIRECTORY,
    JOURNAL,
    CHUNK,
    PACK,
    BACKUP,
    NODE_API,
    MANIFEST,
    TOKEN,
];

/// The formats that one node writes and another reads. The metadata records their versions, and a node whose
/// own versions differ does not join the cluster.
pub const SHARED: [Format; 4] = [STATE_LEDGER, METADATA, STORAGE_PROTOCOL, NODE_API];

/// The version that `ledgerline cluster upgrade` converts.
pub const UPGRADED_FROM: u8 = 2;

impl Format {
    /// Fails unless this build reads the version that was `found`.
    pub fn check(self, found: impl Into<u64>) -> Result<(), Unreadable> {
        let found = found.into();
        if (u64::from(self.oldest)..=u64::from(self.version)).contains(&found) {
            Ok(())
        } else {
            Err(Unreadable::Version { format: self, found })
        }
    }

    /// The error for intact bytes that claim this build's version, but do not decode.
    pub fn undecodable(self, reason: impl ToString) -> Unreadable {
        Unreadable::Undecodable { format: self, reason: reason.to_string() }
    }

    /// Decodes one value from the start of intact bytes, and returns the rest.
    pub fn take<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<(T, &[u8]), Unreadable> {
        postcard::take_from_bytes(bytes).map_err(|error| self.undecodable(error))
    }

    /// Decodes intact bytes that hold exactly one value. Any more would be fields that this build does not know.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Unreadable> {
        match self.take(bytes)? {
            (value, []) => Ok(value),
            (_, rest) => Err(self.undecodable(format!("{} bytes are left over", rest.len()))),
        }
    }
}
