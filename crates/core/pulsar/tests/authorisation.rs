//! Which commands a connection's token allows, and for how long.

use ledger::WallTime;
use pulsar::{Authorisation, Judgement};
use pulsar_wire::{AuthData, AuthResponse, Command, Connect, FeatureFlags, Producer, ServerError, Subscribe};
use security::{Grant, KeyPair, Rights, TokenKeys, issue};

const NOW: WallTime = WallTime(1_000_000);
const EXPIRY: WallTime = WallTime(2_000_000);

fn rights(grants: &str) -> Rights {
    grants.split_whitespace().map(|grant| grant.parse::<Grant>().unwrap()).collect()
}

struct Issuer(KeyPair);

impl Issuer {
    fn new() -> Self {
        Self(KeyPair::for_tokens().unwrap())
    }

    fn keys(&self) -> TokenKeys {
        let mut keys = TokenKeys::default();
        keys.trust("1", &self.0.public).unwrap();
        keys
    }

    fn token(&self, grants: &str, expires: WallTime) -> String {
        issue("billing", rights(grants), expires, "1", &self.0.private).unwrap()
    }

    fn visit(&self, grants: &str) -> Authorisation {
        let feature_flags = Some(FeatureFlags { auth_refresh: true, ..Default::default() });
        let connect = Connect {
            auth_data: Some(self.token(grants, EXPIRY).into()),
            feature_flags,
            ..Default::default()
        };
        Authorisation::begin(&connect.into(), None, &self.keys(), NOW).unwrap()
    }
}

fn renewal(token: String) -> Command {
    let response = Some(AuthData { method: "token".into(), data: token.into() });
    AuthResponse { response, ..Default::default() }.into()
}

#[test]
fn a_right_opens_one_verb_in_one_namespace() {
    let issuer = Issuer::new();
    let mut visit = issuer.visit("a/b=produce");
    let mut is_denied = |command: Command| match visit.judge(&command, &issuer.keys(), NOW) {
        Judgement::Forbid(Command::Error(error), _) => error.error() == ServerError::Authorization,
        other => other != Judgement::Allow && panic!("{other:?}"),
    };
    let produce = |topic: &str| Producer { topic: topic.into(), ..Default::default() };
    assert!(!is_denied(produce("persistent://a/b/t").into()));
    assert!(is_denied(produce("a/c/t").into()));
    assert!(is_denied(produce("t").into()));
    assert!(is_denied(
        pulsar_wire::GetTopicsOfNamespace { namespace: "a/b/t".into(), ..Default::default() }.into()
    ));
    assert!(is_denied(Subscribe { topic: "a/b/t".into(), ..Default::default() }.into()));
    assert!(is_denied(Producer { initial_subscription: Some("s".into()), ..produce("a/b/t") }.into()));
}

#[test]
fn a_connection_ends_with_its_token_or_its_key_unless_it_renews() {
    let issuer = Issuer::new();
    let (keys, nearly) = (issuer.keys(), WallTime(EXPIRY.0 - 1000));
    let closes = |judgement| matches!(judgement, Judgement::Refuse(_));
    assert!(closes(issuer.visit("a/b=produce").review(&keys, EXPIRY)));
    let mut silent = issuer.visit("a/b=produce");
    assert!(matches!(silent.review(&TokenKeys::default(), NOW), Judgement::Ask(_)));
    assert_eq!(silent.review(&TokenKeys::default(), WallTime(NOW.0 + 2999)), Judgement::Done);
    assert!(closes(silent.review(&TokenKeys::default(), WallTime(NOW.0 + 3000))));
    assert!(closes(issuer.visit("a/b=produce").review(&TokenKeys::default(), EXPIRY)));

    let mut visit = issuer.visit("a/b=produce");
    assert_eq!(visit.review(&keys, NOW), Judgement::Done);
    assert!(matches!(visit.review(&keys, nearly), Judgement::Ask(Command::AuthChallenge(_))));
    let later = WallTime(2 * EXPIRY.0);
    assert_eq!(visit.judge(&renewal(issuer.token("a/b=produce", later)), &keys, nearly), Judgement::Done);
    assert_eq!(visit.review(&keys, EXPIRY), Judgement::Done);
    assert!(closes(visit.judge(&renewal(issuer.token("a/b=consume", later)), &keys, EXPIRY)));
}

#[test]
fn a_connection_outlives_its_key_only_with_a_token_of_another_and_attaches_nothing_before() {
    let (old, new) = (Issuer::new(), Issuer::new());
    let attach: Command = Producer { topic: "a/b/t".into(), ..Default::default() }.into();
    let mut visit = old.visit("a/b=produce");
    assert!(matches!(visit.review(&new.keys(), NOW), Judgement::Ask(Command::AuthChallenge(_))));
    let mut judge = |command: &Command| visit.judge(command, &new.keys(), NOW);
    assert!(matches!(judge(&attach), Judgement::Refuse(_)));
    assert!(matches!(judge(&renewal(old.token("a/b=produce", EXPIRY))), Judgement::Refuse(_)));
    assert_eq!(judge(&renewal(new.token("a/b=produce", EXPIRY))), Judgement::Done);
    assert_eq!(judge(&attach), Judgement::Allow);
    assert_eq!(visit.review(&new.keys(), WallTime(NOW.0 + 60_000)), Judgement::Done);
}

#[test]
fn only_a_consumer_of_a_namespace_may_watch_its_topics() {
    let issuer = Issuer::new();
    let watch =
        pulsar_wire::WatchTopics { namespace: "a/b".into(), pattern: ".*".into(), ..Default::default() }
            .into();
    let may_watch = |grants| issuer.visit(grants).judge(&watch, &issuer.keys(), NOW) == Judgement::Allow;
    assert!(may_watch("a/b=consume") && !may_watch("a/b=produce") && !may_watch("a/c=consume"));
}
