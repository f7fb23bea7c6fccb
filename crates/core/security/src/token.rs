//! JSON Web Tokens: the cluster's own, and those of a company's provider.
//!
//! Nodes hold only public keys, so no node can make a token. Several keys may be trusted at once, which
//! is how one is replaced without a moment in which clients are refused.

mod warrant;

use std::collections::BTreeMap;
use std::sync::Arc;

use formats::TOKEN;
use jsonwebtoken::{Algorithm, EncodingKey, Header, TokenData};
use ledger::WallTime;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::signatures::{Fingerprint, PublicKey};
use crate::{Holding, Provider, PublishedKeys, Rights};

/// What `aud` must include, if a token that one of the cluster's own keys has signed has that claim.
const OWN_AUDIENCE: &str = "ledgerline";
/// A fresh token may come from a clock that is ahead by this much.
const EARLY_MILLIS_MAX: u64 = 5_000;

#[derive(Serialize, Deserialize)]
struct Claims {
    /// A token that another program has signed may leave it out.
    format: Option<u64>,
    sub: String,
    /// Seconds since 1970.
    exp: u64,
    #[serde(default)]
    rights: Rights,
}

impl Claims {
    /// The version is checked before any other claim is looked at.
    fn read(mut claims: Value) -> Result<Self, TokenError> {
        if let Some(found) = claims["format"].as_u64() {
            TOKEN.check(found).map_err(|_| TokenError::Format(found))?;
        }
        // It may have a fraction.
        if let Some(expires) = time_in(&claims, "exp")? {
            claims["exp"] = (expires.0 / 1000).into();
        }
        serde_json::from_value(claims).map_err(|_| TokenError::Incomplete)
    }
}

fn time_in(claims: &Value, name: &str) -> Result<Option<WallTime>, TokenError> {
    let seconds =
        claims.get(name).map(|seconds| seconds.as_f64().ok_or(TokenError::Incomplete)).transpose()?;
    Ok(seconds.map(|seconds| WallTime((seconds * 1000.0) as u64)))
}

fn is_for(claims: &Value, audience: &str) -> bool {
    claims["aud"] == audience
        || claims["aud"].as_array().is_some_and(|all| all.iter().any(|one| one == audience))
}

/// Whether its issuer meant it to admit whoever shows it. A logout token has `events`, and `cnf` demands a proof of its
/// holder. `crit` lists extensions that must be understood, and we know none.
fn admits_bearer(header: &Header, claims: &Value) -> bool {
    header.crit.is_none() && claims["cnf"].is_null() && !claims["events"].is_object()
}

/// What a valid token says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pass {
    /// Whom it was issued to.
    pub subject: String,
    /// What its bearer may do.
    pub rights: Holding,
    /// When it stops being valid.
    pub expires: WallTime,
    key: Fingerprint,
    origin: Origin,
}

/// Who vouches for a pass.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Origin {
    Cluster,
    /// The rules that were applied, and the claims, so that new rules can be. As JSON they take less room than parsed.
    Provider(Arc<Provider>, Box<str>),
}

/// None of these repeats the token, so all are safe to log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The client sent none.
    #[error("this cluster needs a token; ask its operator for one from `ledgerline security token`")]
    Missing,
    /// It cannot be parsed, or no trusted key signed it.
    #[error("the token is malformed, or not signed by a key that this cluster trusts")]
    Forged,
    /// It has an issuer other than the provider, and none of the cluster's keys signed it.
    #[error(
        "the token's issuer (`iss`) is not the one in this cluster's oidc.toml, and no key of its own signed it"
    )]
    Issuer,
    /// It names the provider, and none of the keys that were last fetched signed it.
    #[error("the token is not signed by a key that its provider has published")]
    Unpublished,
    /// It names the provider, whose keys are not known.
    #[error("this node has not been able to fetch the keys of the token's provider; its log says why")]
    ProviderAway,
    /// It is rightly signed, for another service.
    #[error("the token's audience (`aud`) is not this cluster")]
    Audience,
    /// It is rightly signed, and a claim is missing or of another type.
    #[error("the token lacks a subject or an expiry (`exp`), or has a claim of the wrong type")]
    Incomplete,
    /// It is rightly signed, but for another purpose, or under a condition that cannot be checked here.
    #[error("the token has `events`, `cnf` or `crit`; this cluster takes only plain bearer tokens")]
    Restricted,
    /// Its time has not begun.
    #[error("the token is not valid yet (`nbf`); check the clocks")]
    Early,
    /// Its time has run out.
    #[error("the token has expired; get a new one")]
    Expired,
    /// It has lost a right since it was shown.
    #[error("a right of this connection's has been revoked; connect again")]
    Revoked,
    /// Its subject has permissions, and the broker may have missed their revocation.
    #[error(
        "this broker cannot reach etcd, and cannot tell whether the token's permissions still hold; try another"
    )]
    GrantsInDoubt,
    /// It was sent in place of a connection's token, and cannot take that place.
    #[error("the new token is for another subject, or has fewer rights")]
    Replaced,
    /// It is rightly signed, and its claims may mean something that this build does not know.
    #[error(
        "the token is in token format {0}, and this build reads format {ours}; issue one with the build that the \
         cluster runs",
        ours = TOKEN.version
    )]
    Format(u64),
}

impl TokenError {
    /// Every [`label`](Self::label).
    pub const LABELS: [&str; 9] =
        ["missing", "signature", "issuer", "provider", "audience", "claims", "early", "expired", "revoked"];

    /// Whether the same token may be taken in a moment, once the provider's keys or the grants have been fetched.
    pub fn may_pass(self) -> bool {
        matches!(self, Self::Unpublished | Self::ProviderAway | Self::GrantsInDoubt)
    }

    /// One word for a metric's label.
    pub fn label(self) -> &'static str {
        match self {
            Self::Missing => "missing",
            Self::Forged | Self::Unpublished => "signature",
            Self::Issuer => "issuer",
            Self::ProviderAway => "provider",
            Self::Audience => "audience",
            Self::Incomplete | Self::Restricted | Self::Format(_) => "claims",
            Self::Early => "early",
            Self::Expired => "expired",
            Self::Revoked | Self::GrantsInDoubt | Self::Replaced => "revoked",
        }
    }
}

/// Signs a token with the private key that nodes know as `key`.
pub fn issue(
    subject: &str,
    rights: Rights,
    expires: WallTime,
    key: &str,
    private_pem: &str,
) -> jsonwebtoken::errors::Result<String> {
    crate::signatures::install();
    let header = Header { kid: Some(key.into()), ..Header::new(Algorithm::EdDSA) };
    let claims =
        Claims { format: Some(TOKEN.version.into()), sub: subject.into(), exp: expires.0 / 1000, rights };
    jsonwebtoken::encode(&header, &claims, &EncodingKey::from_ed_pem(private_pem.as_bytes())?)
}

/// All that a token is judged by.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TokenKeys {
    /// The cluster's own keys.
    pub own: OwnKeys,
    /// The company's provider, if there is one.
    pub provider: Option<Arc<Provider>>,
    /// `None` while the provider's keys are not known.
    pub published: Option<PublishedKeys>,
    /// What administrators have granted to each subject, beyond what its tokens say.
    pub grants: Arc<BTreeMap<String, Arc<Rights>>>,
    /// The grants have yet to be read, so nobody may be told that they lack a right.
    pub awaits_grants: bool,
    /// The revision up to which they have been read.
    pub grants_version: u64,
    /// A revocation may have succeeded without this broker, so no subject that has a grant is served.
    pub are_grants_in_doubt: bool,
}

/// The public keys that an operator has installed, by name.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OwnKeys(Vec<(String, PublicKey)>);

impl TokenKeys {
    /// Accepts from now on the tokens that are signed with this key.
    pub fn trust(&mut self, name: &str, public_pem: &str) -> Result<(), &'static str> {
        let key = PublicKey::from_pem(public_pem).ok_or("it holds no public key of Ed25519, RSA or P-256")?;
        self.own.0.push((name.into(), key));
        Ok(())
    }

    /// Checks a token's signature, audience, format and times, and returns what it says.
    pub fn verify(&self, token: &[u8], now: WallTime) -> Result<Pass, TokenError> {
        let token = bare_token(str::from_utf8(token).map_err(|_| TokenError::Forged)?);
        if token.is_empty() {
            return Err(TokenError::Missing);
        }
        let TokenData::<Value> { header, claims } =
            jsonwebtoken::dangerous::insecure_decode(token).map_err(|_| TokenError::Forged)?;
        let signer = |keys: &[(String, PublicKey)]| {
            let mut named = keys.iter().filter(|(name, _)| header.kid.as_ref().is_none_or(|kid| kid == name));
            named.find(|(_, key)| key.has_signed(token, header.alg)).map(|(_, key)| key.fingerprint)
        };
        let (begins, ends) = (time_in(&claims, "nbf"), time_in(&claims, "exp"));
        let is_restricted = !admits_bearer(&header, &claims);
        let provider = self.provider.as_ref();
        let (key, subject, listed, origin) =
            if let Some(provider) = provider.filter(|it| claims["iss"] == *it.issuer) {
                let published = self.published.as_ref().ok_or(TokenError::ProviderAway)?;
                let is_known = published.0.iter().any(|(name, _)| header.kid.as_ref() == Some(name));
                let key = signer(&published.0).ok_or(if is_known {
                    TokenError::Forged
                } else {
                    TokenError::Unpublished
                })?;
                if !is_for(&claims, &provider.audience) {
                    return Err(TokenError::Audience);
                }
                let subject = provider.subject(&claims).ok_or(TokenError::Incomplete)?.to_owned();
                (
                    key,
                    subject,
                    provider.rights(&claims),
                    Origin::Provider(provider.clone(), claims.to_string().into()),
                )
            } else {
                let names_issuer = claims["iss"].as_str().is_some_and(|issuer| issuer.starts_with("http"));
                let key = signer(&self.own.0).ok_or(if names_issuer {
                    TokenError::Issuer
                } else {
                    TokenError::Forged
                })?;
                if claims.get("aud").is_some() && !is_for(&claims, OWN_AUDIENCE) {
                    return Err(TokenError::Audience);
                }
                let Claims { sub, rights, .. } = Claims::read(claims)?;
                (key, sub, rights, Origin::Cluster)
            };
        if is_restricted {
            return Err(TokenError::Restricted);
        }
        if begins?.is_some_and(|begins| begins.0 > now.0.saturating_add(EARLY_MILLIS_MAX)) {
            return Err(TokenError::Early);
        }
        let expires = ends?.ok_or(TokenError::Incomplete)?;
        let rights = Holding { listed, granted: self.grants.get(&subject).cloned() };
        let mut pass = Pass { subject, rights, expires, key, origin };
        self.recheck(&mut pass, now).map(|()| pass)
    }

    /// Whether a pass is still good: it may have expired, or lost its key or a right. It is given any new rights.
    pub fn recheck(&self, pass: &mut Pass, now: WallTime) -> Result<(), TokenError> {
        let mut listed = None;
        let keys = match &mut pass.origin {
            Origin::Cluster => &self.own.0,
            Origin::Provider(applied, claims) => {
                let provider = self.provider.as_ref().filter(|provider| provider.has_callers_of(applied));
                let provider = provider.ok_or(TokenError::Revoked)?;
                if !Arc::ptr_eq(applied, provider) {
                    *applied = provider.clone();
                    listed = Some(provider.rights(&serde_json::from_str(claims).unwrap_or_default()));
                }
                &self.published.as_ref().ok_or(TokenError::ProviderAway)?.0
            }
        };
        if keys.iter().all(|(_, key)| key.fingerprint != pass.key) {
            return Err(TokenError::Forged);
        }
        let granted = self.grants.get(&pass.subject);
        if self.are_grants_in_doubt && granted.is_some() {
            return Err(TokenError::GrantsInDoubt);
        }
        if listed.is_some() || pass.rights.granted.as_ref() != granted {
            let new = Holding {
                listed: listed.unwrap_or_else(|| pass.rights.listed.clone()),
                granted: granted.cloned(),
            };
            pass.rights = Some(new).filter(|new| new.include(&pass.rights)).ok_or(TokenError::Revoked)?;
        }
        if pass.expires <= now { Err(TokenError::Expired) } else { Ok(()) }
    }
}

/// Whose a token says that it is, for the log of a refusal. Nothing has been checked.
pub fn claimed_subject(token: &[u8]) -> Option<String> {
    let claims: Value =
        jsonwebtoken::dangerous::insecure_decode_claims(bare_token(str::from_utf8(token).ok()?)).ok()?;
    claims["sub"].as_str().map(String::from)
}

/// A token without the line's end and the byte-order mark that its file may have had.
pub fn bare_token(text: &str) -> &str {
    text.trim_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}')
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn golden_claims() {
        let mut golden = golden::Golden::new(TOKEN, "claims");
        golden.json::<Claims>(
            |claims| serde_json::to_string(claims).unwrap(),
            |json| serde_json::from_str(json).unwrap(),
        );
        golden.check();
    }

    #[test]
    fn claims_of_another_version_grant_nothing() {
        assert!(Claims::read(json!({"sub": "a", "exp": 1})).is_ok());
        assert_eq!(
            Claims::read(json!({"format": 3, "sub": "a", "exp": 1})).err(),
            Some(TokenError::Format(3))
        );
        assert_eq!(Claims::read(json!({"format": 3, "rights": 7})).err(), Some(TokenError::Format(3)));
    }
}
