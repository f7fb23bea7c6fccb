//! The error for intact bytes that another build wrote.

use crate::{Format, UPGRADED_FROM};

/// Bytes that passed their checksum, and that this build cannot decode. Whoever gets this error must leave
/// the bytes as they are, and must not go on as if they were not there.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// They name a version that this build does not read.
    #[error(
        "it is in {name} format {found}, and this build reads format {ours}. It is not damaged, and has been left \
         as it is. {remedy}",
        name = format.name,
        ours = format.version,
        remedy = remedy(format, *found)
    )]
    Version {
        /// What this build reads.
        format: Format,
        /// The version that the bytes name.
        found: u64,
    },
    /// They name this build's version, so the build that wrote them gave that number to another layout.
    #[error(
        "it claims {name} format {ours}, and this build reads format {ours}, but cannot decode it ({reason}). It \
         is not damaged, and has been left as it is. Run the build of Ledgerline that wrote it",
        name = format.name,
        ours = format.version
    )]
    Undecodable {
        /// What this build reads.
        format: Format,
        /// What the decoder said.
        reason: String,
    },
    /// The cluster has been finalized at this level, which this build does not know.
    #[error(
        "it is at level {0}, and this build knows only the levels up to {newest}. Run the later build with which the \
         cluster was finalized",
        newest = crate::Level::NEWEST
    )]
    Level(u32),
}

fn remedy(format: &Format, found: u64) -> String {
    if found == u64::from(UPGRADED_FROM) {
        "Stop every node, and run `ledgerline cluster upgrade --dir DIR`. On separate machines, stop every node, and \
         start each member with `ledgerline meta --upgrade` before the other nodes"
            .into()
    } else {
        format!(
            "Run a build of Ledgerline that reads {} format {found}; `ledgerline --version` lists a build's formats",
            format.name
        )
    }
}
