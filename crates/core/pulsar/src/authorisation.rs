//! Judging one client connection's commands before the broker sees them.
//!
//! Only commands that name a topic or a namespace are judged. The others name a producer or a consumer,
//! which exists only if its attach was allowed; so the path of a message checks nothing.

use bytes::Bytes;
use ledger::WallTime;
use pulsar_wire::{AuthChallenge, AuthData, Command, NO_REQUEST, ServerError};
use records::Reach;
use records::TopicName;
use security::{Examined, Pass, Right, TokenError, TokenKeys};

use crate::expected::Expected;

/// A client is asked for a fresh token from this long before its own expires, and again at this interval.
const RENEW_AHEAD_MILLIS: u64 = 60_000;
const ASK_EVERY_MILLIS: u64 = 2_000;
/// A connection whose key has been retired has this long to bring a token of another.
const LAST_CALL_MILLIS: u64 = 3_000;
/// What stock clients take as the request to fetch their token anew.
const REFRESH: &[u8] = b"PulsarAuthRefresh";

const ANY: &[Right] = &[Right::Produce, Right::Consume, Right::Admin];

/// What to do with a command, or about a token.
#[derive(Debug, PartialEq)]
pub enum Judgement {
    /// The broker may have the command.
    Allow,
    /// There is nothing more to do.
    Done,
    /// Send the client this request for a fresh token.
    Ask(Command),
    /// The token lacks a right, for this reason. Send the client this answer, and drop its command.
    Forbid(Command, String),
    /// A fresh token cannot be judged yet. The connection keeps the one that it has, and is asked again.
    Postpone(TokenError),
    /// Tell the client this, and close its connection.
    Refuse(TokenError),
}

/// The rights of a connection that has shown a valid token.
#[derive(Debug)]
pub struct Authorisation {
    pass: Pass,
    can_renew: bool,
    asked_at: WallTime,
    /// Its key has been retired, and it was asked for another token at `asked_at`. It may attach nothing more meanwhile.
    has_last_call: bool,
}

fn token_of(first: &Command) -> &[u8] {
    if let Command::Connect(connect) = first { connect.auth_data.as_deref().unwrap_or_default() } else { &[] }
}

impl Authorisation {
    /// Checks the token of a connection's first command, on a thread that has the time.
    pub fn examine(first: &Command, keys: &TokenKeys, now: WallTime) -> Examined {
        keys.examine(token_of(first), now)
    }

    /// Judges a connection's first command.
    pub fn begin(
        first: &Command,
        examined: Option<Examined>,
        keys: &TokenKeys,
        now: WallTime,
    ) -> Result<Self, TokenError> {
        let Command::Connect(connect) = first else { return Err(TokenError::Missing) };
        let pass = keys.verify_again(token_of(first), examined, now)?;
        let can_renew = connect.feature_flags.as_ref().is_some_and(|flags| flags.auth_refresh);
        Ok(Self { pass, can_renew, asked_at: now, has_last_call: false })
    }

    /// Whose token the connection has shown. It never changes.
    pub fn subject(&self) -> &str {
        &self.pass.subject
    }

    /// Judges any later command. A fresh token replaces the one that the connection has.
    pub fn judge(&mut self, command: &Command, keys: &TokenKeys, now: WallTime) -> Judgement {
        let Command::AuthResponse(renewal) = command else {
            return self.refusal(command).unwrap_or(Judgement::Allow);
        };
        match keys.verify(renewal.response.as_ref().map_or(&[], |response| &response.data), now) {
            // With fewer rights the client must connect again, so that its attaches are judged afresh.
            Ok(pass) if pass.subject != self.pass.subject || !pass.rights.include(&self.pass.rights) => {
                Judgement::Refuse(TokenError::Replaced)
            }
            Ok(pass) => {
                (self.pass, self.has_last_call) = (pass, false);
                Judgement::Done
            }
            Err(error) if error.may_pass() => Judgement::Postpone(error),
            Err(error) => Judgement::Refuse(error),
        }
    }

    /// How far beyond a topic the token has this right.
    pub fn reach(&self, path: &str, right: Right) -> Reach {
        self.pass.rights.reach(path, right)
    }

    /// Takes up the rights that have been granted since the last review.
    pub fn update(&mut self, keys: &TokenKeys, now: WallTime) -> Result<(), TokenError> {
        keys.recheck(&mut self.pass, now).map(|()| self.has_last_call = false)
    }

    /// Call it every second or so. A connection ends with its token, unless it brings a new one.
    pub fn review(&mut self, keys: &TokenKeys, now: WallTime) -> Judgement {
        match self.update(keys, now) {
            // The client may long have had a token of the new key, since it shows one only when it is asked.
            Err(TokenError::Forged) if self.can_renew && now < self.pass.expires => {
                return self.call_last(now);
            }
            Err(error) => return Judgement::Refuse(error),
            Ok(()) => {}
        }
        let expires_soon = self.pass.expires.0 - now.0 <= RENEW_AHEAD_MILLIS;
        if !(self.can_renew && expires_soon && self.asked_at.0.abs_diff(now.0) >= ASK_EVERY_MILLIS) {
            return Judgement::Done;
        }
        self.ask(now)
    }

    fn call_last(&mut self, now: WallTime) -> Judgement {
        if !std::mem::replace(&mut self.has_last_call, true) {
            self.ask(now)
        } else if self.asked_at.0.abs_diff(now.0) < LAST_CALL_MILLIS {
            Judgement::Done
        } else {
            Judgement::Refuse(TokenError::Forged)
        }
    }

    fn ask(&mut self, now: WallTime) -> Judgement {
        self.asked_at = now;
        let challenge = Some(AuthData { method: "token".into(), data: Bytes::from_static(REFRESH) });
        Judgement::Ask(AuthChallenge { challenge, ..AuthChallenge::default() }.into())
    }

    /// The answer to a command that the token does not allow.
    fn refusal(&self, command: &Command) -> Option<Judgement> {
        const LISTERS: &[Right] = &[Right::Consume, Right::Admin];
        let (expected, request_id, lack) = match command {
            Command::Producer(it) => {
                let subscribes = it.initial_subscription.as_ref().is_some_and(|name| !name.is_empty());
                let lack = self.lack(&it.topic, &[Right::Produce]);
                let lack = lack.or_else(|| self.lack(&it.topic, &[Right::Consume]).filter(|_| subscribes));
                (Expected::Other, it.request_id, lack)
            }
            Command::Subscribe(it) => {
                (Expected::Other, it.request_id, self.lack(&it.topic, &[Right::Consume]))
            }
            Command::GetTopicsOfNamespace(it) => {
                (Expected::Other, it.request_id, self.lack_in(&it.namespace, LISTERS))
            }
            Command::WatchTopics(it) => {
                (Expected::Other, it.request_id, self.lack_in(&it.namespace, LISTERS))
            }
            Command::Lookup(it) if is_of_coordinators(&it.topic) => return None,
            Command::PartitionedMetadata(it) if is_of_coordinators(&it.topic) => return None,
            Command::Lookup(it) => (Expected::Lookup, it.request_id, self.lack(&it.topic, ANY)),
            Command::PartitionedMetadata(it) => {
                (Expected::Partitions, it.request_id, self.lack(&it.topic, ANY))
            }
            Command::GetSchema(it) => (Expected::Schema, it.request_id, self.lack(&it.topic, ANY)),
            Command::GetOrCreateSchema(it) => {
                (Expected::SchemaVersion, it.request_id, self.lack(&it.topic, &[Right::Produce]))
            }
            // These act on a producer, a consumer or a watcher that was allowed when it was made.
            Command::Send(_)
            | Command::DamagedSend(_)
            | Command::CloseProducer(_)
            | Command::Ack(_)
            | Command::Flow(_)
            | Command::Redeliver(_)
            | Command::Seek(_)
            | Command::Unsubscribe(_)
            | Command::GetLastMessageId(_)
            | Command::ConsumerStats(_)
            | Command::CloseConsumer(_)
            | Command::UnwatchTopics(_) => return None,
            // A topic's owner may hear of these, and then refuses some of what other clients send.
            Command::AddPartitions(it) => {
                let lack = it.topics.iter().find_map(|topic| self.lack(topic, &[Right::Produce]));
                (Expected::Other, it.request_id, lack)
            }
            Command::AddSubscriptions(it) => {
                let lack = it.subscriptions.iter().find_map(|each| self.lack(&each.topic, &[Right::Consume]));
                (Expected::Other, it.request_id, lack)
            }
            // A transaction is its subject's alone, and can do only what that one's producers and consumers may.
            Command::CoordinatorConnect(_) | Command::NewTransaction(_) | Command::EndTransaction(_) => {
                return None;
            }
            // These are about the connection, or are refused whoever sends them.
            Command::Ping
            | Command::Pong
            | Command::Connect(_)
            | Command::AuthResponse(_)
            | Command::Unsupported { .. } => return None,
            // Only a broker sends these, and a client that does is disconnected.
            Command::Connected(_)
            | Command::AuthChallenge(_)
            | Command::Success(_)
            | Command::Renamed(_)
            | Command::Error(_)
            | Command::ProducerSuccess(_)
            | Command::SendReceipt(_)
            | Command::SendError(_)
            | Command::Message(_)
            | Command::AckResponse(_)
            | Command::ActiveConsumerChange(_)
            | Command::ReachedEndOfTopic(_)
            | Command::ConsumerStatsResponse(_)
            | Command::GetLastMessageIdResponse(_)
            | Command::LookupResponse(_)
            | Command::PartitionedMetadataResponse(_)
            | Command::GetTopicsOfNamespaceResponse(_)
            | Command::GetSchemaResponse(_)
            | Command::GetOrCreateSchemaResponse(_)
            | Command::WatchTopicsSuccess(_)
            | Command::TransactionResponse(..)
            | Command::CoordinatorConnected(_)
            | Command::WatchedTopicsChange(_) => return None,
        };
        if self.has_last_call {
            return Some(Judgement::Refuse(TokenError::Forged));
        }
        lack.map(|lack| {
            Judgement::Forbid(expected.failure(request_id, ServerError::Authorization, lack.clone()), lack)
        })
    }

    /// A name that does not parse is in no namespace, and the broker refuses it with a better reason.
    fn lack(&self, topic: &str, rights: &[Right]) -> Option<String> {
        let (topic, subject) = (TopicName::parse(topic).ok()?, &self.pass.subject);
        (!self.pass.rights.allow_on(&topic, rights))
            .then(|| format!("the token of {subject} has none of the rights {rights:?} on {topic}"))
    }

    fn lack_in(&self, namespace: &str, rights: &[Right]) -> Option<String> {
        let subject = &self.pass.subject;
        // Anything else would pass for a topic's name, or for a prefix.
        let scope =
            if namespace.matches('/').count() == 1 && !namespace.contains('*') { namespace } else { "*" };
        (!self.pass.rights.allow(scope, rights))
            .then(|| format!("the token of {subject} has none of the rights {rights:?} in {namespace}"))
    }
}

/// Any token may find the coordinators of transactions.
fn is_of_coordinators(topic: &str) -> bool {
    TopicName::parse(topic).is_ok_and(|topic| topic.is_of_coordinators())
}

/// The last thing that a refused client is told. Clients give up after a failed authentication, and try again otherwise.
pub fn farewell(error: TokenError) -> Command {
    let is_passing = error.may_pass() || error == TokenError::Revoked;
    let code = if is_passing { ServerError::ServiceNotReady } else { ServerError::Authentication };
    Command::error(NO_REQUEST, code, error.to_string())
}
