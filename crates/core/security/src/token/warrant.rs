//! A right that is used later and on another node, as for a device's will. It is judged again at that time.

use ledger::WallTime;
use records::TopicName;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Origin, Pass, TokenError, TokenKeys, is_for};
use crate::signatures::Fingerprint;
use crate::{Holding, Right, Rights};

/// It has no signature, so nobody who reads it can log in with it. It is stored as JSON, so its fields keep their names.
#[derive(Serialize, Deserialize)]
struct Warrant {
    topic: TopicName,
    subject: String,
    key: Fingerprint,
    expires_millis: u64,
    listed: Rights,
    /// If the provider has issued the token.
    claims: Option<Box<str>>,
}

impl Pass {
    /// What to keep, in order to publish to this topic later on its bearer's behalf.
    pub fn warrant_for(&self, topic: &TopicName) -> String {
        let warrant = Warrant {
            topic: topic.clone(),
            subject: self.subject.clone(),
            key: self.key,
            expires_millis: self.expires.0,
            listed: self.rights.listed.clone(),
            claims: if let Origin::Provider(_, claims) = &self.origin { Some(claims.clone()) } else { None },
        };
        serde_json::to_string(&warrant).expect("its maps have strings for keys")
    }
}

impl TokenKeys {
    /// Whether a [warrant](Pass::warrant_for) still has its key and its right. Returns when its token expires.
    pub fn honour(&self, warrant: &str) -> Result<WallTime, TokenError> {
        let Warrant { topic, subject, key, expires_millis, mut listed, claims } =
            serde_json::from_str(warrant).map_err(|_| TokenError::Incomplete)?;
        let mut keys = &self.own.0;
        if let Some(claims) = claims {
            let claims: Value = serde_json::from_str(&claims).map_err(|_| TokenError::Incomplete)?;
            let provider = self.provider.as_ref().filter(|provider| {
                claims["iss"] == *provider.issuer
                    && is_for(&claims, &provider.audience)
                    && provider.subject(&claims) == Some(&subject)
            });
            listed = provider.ok_or(TokenError::Revoked)?.rights(&claims);
            keys = &self.published.as_ref().ok_or(TokenError::ProviderAway)?.0;
        }
        if keys.iter().all(|(_, trusted)| trusted.fingerprint != key) {
            return Err(TokenError::Forged);
        }
        self.check_producer(&subject, listed, &topic).map(|()| WallTime(expires_millis))
    }

    /// Whether a subject may publish to a topic, by what its token has `listed` or by its present grants.
    pub fn check_producer(&self, subject: &str, listed: Rights, topic: &TopicName) -> Result<(), TokenError> {
        let rights = Holding { listed, granted: self.grants.get(subject).cloned() };
        if rights.allow_on(topic, &[Right::Produce]) { Ok(()) } else { Err(TokenError::Revoked) }
    }
}
