//! Why a member cannot start, or has stopped.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitStatus;

use crate::release::Mismatch;

/// Each of these ends the process, and its text says what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("`members` must name this member, {0}, too")]
    NotAMember(String),
    #[error("a cluster needs at least one shard")]
    NoShards,
    #[error(transparent)]
    Replication(#[from] ledger::InvalidReplication),
    #[error(
        "found no etcd on the PATH or in target/tools; run `make`, install etcd 3.6, or set `etcd_binary`"
    )]
    NoEtcd,
    #[error(
        "{0} does not say which release of etcd it is, when it is run with --version; check `etcd_binary`"
    )]
    NotEtcd(PathBuf),
    #[error(transparent)]
    Release(#[from] Mismatch),
    #[error(
        "the last thing that etcd 3.4 did here was to replace a member, which a later release would do again. Its data \
         is unchanged; install etcd 3.4 beside the others, as `etcd` or `etcd-3.4`, until the upgrade is done"
    )]
    LateChangeOfMembers,
    #[error("cannot listen on {0}: {1}; stop what uses it, or choose another address")]
    Listen(SocketAddr, io::Error),
    #[error("cannot use the data directory {0}: {1}")]
    DataDir(PathBuf, io::Error),
    #[error("cannot use the data directory {0}: {1}")]
    Unreadable(PathBuf, formats::Unreadable),
    #[error(
        "{dir} was written by the member at {origin}, and this one is at {here}. etcd would pass for that member, \
         and cost the others their quorum. If this is a copy, start it with --copy and without `members`. If \
         the member has moved, start it on an empty directory"
    )]
    OtherMember { dir: PathBuf, origin: String, here: String },
    #[error("{0} has been served with --copy, and can no longer be a member; give --copy again")]
    WasCopy(PathBuf),
    #[error("a copy has no other members; give --copy or `members`, not both")]
    CopyAmongMembers,
    #[error("--copy was given, but {0} holds no etcd data; copy a member's whole data directory there")]
    NothingCopied(PathBuf),
    #[error("cannot run {0}: {1}")]
    Spawn(PathBuf, io::Error),
    #[error("etcd ended with {0}; its log is above")]
    Exited(ExitStatus),
    #[error(transparent)]
    Metadata(#[from] metadata::Fatal),
    #[error(transparent)]
    Io(#[from] io::Error),
}
