//! The files of a folder of credentials.

use std::path::{Path, PathBuf};

/// The authorities whose certificates this process believes, and any lists of those that are revoked.
pub const AUTHORITY: &str = "authority.pem";
/// With this, a node serves and calls the other nodes.
pub const CERTIFICATE: &str = "node.pem";
pub const PRIVATE_KEY: &str = "node.key";
/// If it is there, callers that are not nodes are shown this instead. Its authority is trusted for nothing.
pub const SERVER_CERTIFICATE: &str = "server.pem";
pub const SERVER_PRIVATE_KEY: &str = "server.key";
/// A folder with one `NAME.pem` for each public key that may sign tokens.
pub const TOKEN_KEYS: &str = "token-keys";
/// If it is there, it describes a provider whose tokens are taken too.
pub const PROVIDER: &str = "oidc.toml";
/// If it is there, the provider's certificate is checked by it, and not by the machine's authorities.
pub const PROVIDER_AUTHORITY: &str = "oidc-authority.pem";

#[derive(Debug, thiserror::Error)]
#[error("cannot use {path}: {reason}")]
pub struct CredentialsError {
    path: PathBuf,
    reason: String,
}

impl CredentialsError {
    pub(super) fn new(path: &Path, reason: impl ToString) -> Self {
        Self { path: path.into(), reason: reason.to_string() }
    }
}

pub(super) fn read_pem(path: &Path) -> Result<String, CredentialsError> {
    crate::text::read_pem(path).map_err(|error| match error.kind() {
        std::io::ErrorKind::NotFound => CredentialsError::new(
            path,
            format!("{error}; `ledgerline security init` makes a cluster's credentials"),
        ),
        _ => CredentialsError::new(path, error),
    })
}
