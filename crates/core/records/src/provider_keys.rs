//! The public keys of an OpenID Connect provider, as brokers save them for one that starts while the provider is away.

use ledger::WallTime;
use serde::{Deserialize, Serialize};

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProviderKeys {
    /// As in the operator's file. The keys vouch for no other provider.
    pub issuer: String,
    /// Likewise.
    pub keys_url: Option<String>,
    /// The JSON Web Key Set.
    pub set: String,
    /// When the provider was asked for it.
    pub fetched_at: WallTime,
}
