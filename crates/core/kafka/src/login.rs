//! Who a connection is: its namespace, and its token if the cluster has tokens. Both come by SASL.

use kafka_protocol::ResponseError as Code;
use lane::ClientId;
use records::{DEFAULT_NAMESPACE, TopicName};
use security::{Pass, Right, TokenError, TokenKeys};
use smol_str::SmolStr;
use topics::ClientQuirks;

use crate::context::Cx;
use crate::fault::Fault;
use crate::names::namespace_of;

pub const MECHANISMS: [&str; 2] = ["PLAIN", "OAUTHBEARER"];
/// The rights that give a token some business with a topic.
pub const ANY: &[Right] = &[Right::Produce, Right::Consume, Right::Admin];

pub struct Login {
    client: ClientId,
    namespace: SmolStr,
    /// There is none in a cluster without tokens.
    pass: Option<Pass>,
    /// What that pass was made from.
    token: Option<Box<str>>,
    /// Whether the lane has been told who it is. Its namespace and its subject never change from then on.
    is_complete: bool,
    /// The one that it has chosen, and has yet to use.
    mechanism: Option<&'static str>,
    /// Whether its next frame is that mechanism's message, with no request around it.
    pub awaits_bare_token: bool,
    /// False once it has named itself as something else.
    pub may_be_librdkafka: bool,
}

impl Login {
    pub fn new(client: ClientId) -> Self {
        Self {
            client,
            namespace: DEFAULT_NAMESPACE.into(),
            pass: None,
            token: None,
            is_complete: false,
            mechanism: None,
            awaits_bare_token: false,
            may_be_librdkafka: true,
        }
    }

    pub fn namespace(&self) -> &SmolStr {
        &self.namespace
    }

    /// It is empty in a cluster without tokens.
    pub fn subject(&self) -> &str {
        self.pass.as_ref().map_or("", |pass| &pass.subject)
    }

    /// Who pays for its requests and their answers. It is no namespace's name.
    pub fn holder(&self) -> String {
        match &self.pass {
            Some(pass) => format!("the subject {}", pass.subject),
            None => format!("Kafka's clients in {}", self.namespace),
        }
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Takes the connection as it is. Call it without a token only where none is needed.
    pub fn complete(&mut self, cx: &mut Cx) {
        if !std::mem::replace(&mut self.is_complete, true) {
            let client_quirks = ClientQuirks {
                counts_reconnections: true,
                closes_for_good: true,
                knows_late_receipts: true,
                goes_by_index: true,
                ..ClientQuirks::default()
            };
            cx.lane.client_identified(
                self.client,
                "Kafka",
                client_quirks,
                self.pass.as_ref().map(|pass| &*pass.subject),
            );
        }
    }

    pub fn choose(&mut self, mechanism: &str) -> Result<(), Fault> {
        self.mechanism = MECHANISMS.into_iter().find(|&known| known == mechanism);
        self.mechanism.map(drop).ok_or(Code::UnsupportedSaslMechanism.into())
    }

    /// Takes a first token or a fresh one. Returns for how many milliseconds it holds, or zero for ever.
    pub fn authenticate(
        &mut self,
        bytes: &[u8],
        keys: Option<&TokenKeys>,
        cx: &mut Cx,
    ) -> Result<i64, Fault> {
        let refuse = |reason: String| Fault::new(Code::SaslAuthenticationFailed, reason);
        let mechanism = self.mechanism.take().ok_or(Fault::from(Code::IllegalSaslState))?;
        let credentials =
            str::from_utf8(bytes).ok().and_then(if mechanism == "PLAIN" { plain } else { bearer });
        let (user, token) =
            credentials.ok_or_else(|| refuse(format!("this is no message of {mechanism}")))?;
        let (namespace, now) = (namespace_of(user)?, cx.lane.now().wall);
        let pass = keys.map(|keys| keys.verify(token.as_bytes(), now)).transpose().map_err(|error| {
            cx.sockets.log_bad_token(
                self.client,
                security::claimed_subject(token.as_bytes()).as_deref(),
                error,
            );
            // Clients give up at the usual code.
            if error.may_pass() {
                Fault::new(Code::BrokerNotAvailable, error.to_string())
            } else {
                refuse(error.to_string())
            }
        })?;
        if self.is_complete {
            // With fewer rights the client must connect again, so that its readers and producers are judged afresh.
            let both = self.pass.as_ref().zip(pass.as_ref());
            if namespace != self.namespace
                || both
                    .is_some_and(|(old, new)| old.subject != new.subject || !new.rights.include(&old.rights))
            {
                return Err(Fault::new(Code::BrokerNotAvailable, TokenError::Replaced.to_string()));
            }
        } else if let Some(pass) = &pass {
            // What a connection reads is charged to its namespace.
            if !pass.rights.allow_within(&namespace, ANY) {
                if keys.is_some_and(|keys| keys.awaits_grants) {
                    return Err(Fault::new(
                        Code::BrokerNotAvailable,
                        "this broker has yet to read the permissions",
                    ));
                }
                let subject = &pass.subject;
                let reason = format!(
                    "the token of {subject} has no right in {namespace}; give its namespace as the user name"
                );
                cx.sockets.log_forbidden(self.client, subject, &reason);
                return Err(refuse(reason));
            }
            let counted = cx.sockets.count_login(self.client, &pass.subject);
            counted.map_err(|reason| Fault::new(Code::BrokerNotAvailable, reason))?;
        }
        // Clients add this to their clocks in nanoseconds, which a token of centuries would overflow.
        let millis =
            pass.as_ref().map_or(0, |pass| pass.expires.0.saturating_sub(now.0).clamp(1, i32::MAX as u64));
        self.token = pass.is_some().then(|| token.into());
        (self.namespace, self.pass) = (namespace, pass);
        self.complete(cx);
        Ok(millis.cast_signed())
    }

    /// Call it every second or so. Returns whether its token still holds, and takes up rights that have been granted since.
    pub fn review(&mut self, keys: &TokenKeys, cx: &mut Cx) -> bool {
        let Some(pass) = &mut self.pass else { return true };
        let outcome = keys.recheck(pass, cx.lane.now().wall);
        outcome
            .inspect_err(|&error| cx.sockets.log_bad_token(self.client, Some(&pass.subject), error))
            .is_ok()
    }

    /// Whether it has any of these rights on a topic.
    pub fn may(&self, topic: &TopicName, rights: &[Right]) -> bool {
        self.pass.as_ref().is_none_or(|pass| pass.rights.allow_on(topic, rights))
    }

    /// The same on some topic of its namespace.
    pub fn may_somewhere(&self, rights: &[Right]) -> bool {
        self.pass.as_ref().is_none_or(|pass| pass.rights.allow_within(&self.namespace, rights))
    }

    /// The same on the whole of its namespace.
    pub fn may_everywhere(&self, rights: &[Right]) -> bool {
        self.pass.as_ref().is_none_or(|pass| pass.rights.allow(&self.namespace, rights))
    }

    /// Refuses, and logs, what needs a right on a topic that it lacks.
    pub fn require(&self, topic: &TopicName, rights: &[Right], cx: &mut Cx) -> Result<(), Fault> {
        if self.may(topic, rights) {
            return Ok(());
        }
        let reason = format!("the token of {} has none of the rights {rights:?} on {topic}", self.subject());
        cx.sockets.log_forbidden(self.client, self.subject(), &reason);
        Err(Fault::new(Code::TopicAuthorizationFailed, reason))
    }
}

/// The user and the password, as RFC 4616 has them.
fn plain(message: &str) -> Option<(&str, &str)> {
    message.split_once('\0')?.1.split_once('\0')
}

/// The extension `namespace` and the token, as RFC 7628 has them.
fn bearer(message: &str) -> Option<(&str, &str)> {
    let value = |name| message.split('\x01').skip(1).find_map(|pair| pair.strip_prefix(name));
    Some((value("namespace=").unwrap_or_default(), value("auth=")?.split_once(' ')?.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_mechanisms_give_a_namespace_and_a_token() {
        assert_eq!(plain("\0fleet/eu\0secret"), Some(("fleet/eu", "secret")));
        assert_eq!(
            bearer("n,,\x01auth=Bearer secret\x01namespace=fleet/eu\x01\x01"),
            Some(("fleet/eu", "secret"))
        );
        assert_eq!((plain("secret"), bearer("n,,\x01\x01")), (None, None));
    }
}
