//! Tokens, and what they open.

use std::sync::Arc;

use ledger::WallTime;
use records::TopicName;
use security::{Grant, Holding, KeyPair, Right, TokenError, TokenKeys, issue, need_of};

const NOW: WallTime = WallTime(1_000_000);
const EXPIRY: WallTime = WallTime(2_000_000);

fn rights(grants: &str) -> Holding {
    Holding {
        listed: grants.split_whitespace().map(|grant| grant.parse::<Grant>().unwrap()).collect(),
        granted: None,
    }
}

#[test]
fn a_broker_that_doubts_its_grants_serves_only_subjects_without_any() {
    let issuer = Issuer::new();
    let (token, mut keys) = (issuer.token("a/b=consume", EXPIRY), issuer.keys());
    keys.are_grants_in_doubt = true;
    let mut pass = keys.verify(token.as_bytes(), NOW).unwrap();
    keys.grants = Arc::new([("billing".into(), Arc::new(rights("c/d=produce").listed))].into());
    assert_eq!(keys.recheck(&mut pass, NOW), Err(TokenError::GrantsInDoubt));
    assert!(keys.verify(token.as_bytes(), NOW).is_err_and(TokenError::may_pass));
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
        issue("billing", rights(grants).listed, expires, "1", &self.0.private).unwrap()
    }
}

#[test]
fn only_an_unexpired_token_of_a_trusted_key_is_taken() {
    let (ours, theirs) = (Issuer::new(), Issuer::new());
    let verify = |token: &str| ours.keys().verify(token.as_bytes(), NOW).map(drop);
    let good = ours.token("a/b=produce", EXPIRY);
    assert_eq!(verify(&good), Ok(()));
    assert_eq!(verify(""), Err(TokenError::Missing));
    assert_eq!(verify(&ours.token("a/b=produce", NOW)), Err(TokenError::Expired));
    assert_eq!(verify(&theirs.token("a/b=produce", EXPIRY)), Err(TokenError::Forged));

    let part = |token: &str, index| token.split('.').nth(index).unwrap().to_owned();
    let greater = part(&ours.token("*=admin", EXPIRY), 1);
    assert_eq!(verify(&[part(&good, 0), greater.clone(), part(&good, 2)].join(".")), Err(TokenError::Forged));
    let unsigned_header = "eyJhbGciOiJub25lIiwia2lkIjoiMSJ9";
    assert_eq!(verify(&format!("{unsigned_header}.{greater}.")), Err(TokenError::Forged));
}

#[test]
fn http_paths_are_closed_unless_listed() {
    let opens = |grants, only_reads, path| need_of(only_reads, path).is_met_by(&rights(grants));
    assert!(opens("", true, "/ready"));
    assert!(!opens("a/b=admin", true, "/metrics") && opens("*=observe", true, "/metrics"));
    assert!(opens("a/b=admin", false, "/admin/v2/persistent/a/b/t"));
    assert!(!opens("a/b=admin", false, "/admin/v2/persistent/a/c/t"));
    assert!(!opens("a/b=admin", false, "/admin/v2/persistent/a%2Fb/c/t"));
    assert!(!opens("a/b=admin", false, "/admin/v2/tenants/a"));
    assert!(opens("a/b/t=produce", false, "/topics/persistent/a/b/t/partitions/1"));
    assert!(!opens("a/b/t=produce", false, "/topics/persistent/a/b/u"));
    assert!(!opens("a/b=consume", false, "/topics/persistent/a/b/t"));
    assert!(opens("a/b=consume", true, "/admin/v2/persistent/a/b/t/partitions"));
    assert!(!opens("a/b=consume", false, "/admin/v2/persistent/a/b/t/partitions"));
    assert!(!opens("*=observe,produce,consume", true, "/anything/new"));
}

#[test]
fn a_namespaces_administrator_can_neither_change_its_quota_nor_go_round_it() {
    let opens = |grants, only_reads, path| need_of(only_reads, path).is_met_by(&rights(grants));
    assert!(
        opens("a/b=admin", true, "/admin/v2/quotas/a/b") && !opens("a/c=admin", true, "/admin/v2/quotas/a/b")
    );
    for path in ["/admin/v2/quotas/a/b", "/admin/v2/persistent/a/b/t/owner"] {
        assert!(!opens("a/b=admin", false, path) && opens("*=admin", false, path));
    }
}

#[test]
fn a_right_can_name_a_topic_a_prefix_or_a_tenant() {
    let may = |grants, topic| rights(grants).allow_on(&TopicName::parse(topic).unwrap(), &[Right::Produce]);
    for (grant, within, beyond) in [
        ("a/b/truck-1=produce", "a/b/truck-1", "a/b/truck-10"),
        ("a/b/truck-1=produce", "a/b/truck-1-partition-3", "a/b/truck-1-partition-x"),
        ("persistent://a/b/truck-1=consume,produce", "a/b/truck-1", "non-persistent://a/b/truck-1"),
        ("non-persistent://a/b/t=produce", "non-persistent://a/b/t-partition-0", "a/b/t"),
        ("non-persistent://a/b/t*=produce", "non-persistent://a/b/truck", "a/b/truck"),
        ("a/b=produce", "non-persistent://a/b/truck", "a/c/truck"),
        ("a/b/orders-*=produce", "a/b/orders-eu-partition-0", "a/b/orders-partition-0"),
        ("a/b/orders-partition-*=produce", "a/b/orders-partition-0", "a/b/orders"),
        ("a/b/truck-1-partition-0=produce", "a/b/truck-1-partition-0", "a/b/truck-1"),
        ("a/b/truck-*=produce", "a/b/truck-7", "a/b/trucks"),
        ("a/b/*=produce", "a/b/any", "a/bb/any"),
        ("a/*=produce", "a/b/any", "aa/b/any"),
    ] {
        assert!(may(grant, within) && !may(grant, beyond), "{grant}");
    }
    assert!(
        ["a", "a*", "a/b*", "a/*/c", "*/b", "a/b/c*d", "/", ""]
            .iter()
            .all(|it| format!("{it}=produce").parse::<Grant>().is_err())
    );
    let order = ["a/b/truck-1", "a/b/truck-*", "a/b/t*", "a/b", "a/*", "*"]
        .map(|scope| rights(&format!("{scope}=produce")));
    assert!(order.windows(2).all(|pair| pair[1].include(&pair[0]) && !pair[0].include(&pair[1])));
}

#[test]
fn a_right_on_a_topic_opens_only_that_topics_paths() {
    let opens = |grants, path: &str| need_of(true, &format!("/admin/v2/{path}")).is_met_by(&rights(grants));
    for path in ["persistent/a/b/t/stats", "persistent/a/b/%74-partition-1/stats", "schemas/a/b/t/schema"] {
        assert!(opens("a/b/t=admin", path) && !opens("a/b/u=admin", path), "{path}");
    }
    for path in [
        "persistent/a/b",
        "persistent/a/b/partitioned",
        "namespaces/a/b",
        "namespaces/a/b%2Fp",
        "namespaces/a/b/topics",
    ] {
        assert!(!opens("a/b/p*=admin", path), "{path}");
    }
    assert!(
        opens("a/b/x+y=admin", "persistent/a/b/x%2By/stats")
            && !opens("a/b/x+y=admin", "persistent/a/b/x+y/stats")
    );
    assert!(!opens("a/b/t=admin", "non-persistent/a/b/t/stats"));
    let deletes_schema =
        |grants| need_of(false, "/admin/v2/schemas/a/b/t-partition-0/schema").is_met_by(&rights(grants));
    assert!(deletes_schema("a/b/t=admin") && !deletes_schema("a/b/t-partition-0=admin"));
    assert!(opens("a/*=admin", "namespaces/a/b") && !opens("a/*=admin", "tenants"));
}

#[test]
fn a_topic_that_is_only_named_like_a_partition_has_its_own_rights() {
    const DATED: &str = "a/b/orders-partition-20270109";
    for (scope, is_opened) in [("a/b/orders", false), (DATED, true), ("a/b/orders-*", true)] {
        let holding = rights(&format!("{scope}=produce,admin"));
        assert_eq!(holding.allow(DATED, &[Right::Produce]), is_opened, "{scope}");
        for route in ["/topics", "/admin/v2"] {
            let need = need_of(false, &format!("{route}/persistent/{DATED}"));
            assert_eq!(need.is_met_by(&holding), is_opened, "{scope} at {route}");
        }
    }
}

#[test]
fn a_right_on_one_partition_publishes_to_that_one_over_http() {
    let holding = rights("a/b/t-partition-1=produce");
    let opens = |name| need_of(false, &format!("/topics/persistent/a/b/{name}")).is_met_by(&holding);
    assert!(["t-partition-1", "t/partitions/1"].into_iter().all(opens));
    assert!(!["t", "t-partition-0", "t/partitions/0", "t/partitions/x"].into_iter().any(opens));
}

#[test]
fn a_pass_ends_when_another_key_takes_its_keys_name() {
    let (old, new) = (Issuer::new(), Issuer::new());
    let mut pass = old.keys().verify(old.token("a/b=produce", EXPIRY).as_bytes(), NOW).unwrap();
    assert_eq!(old.keys().recheck(&mut pass, NOW), Ok(()));
    assert_eq!(new.keys().recheck(&mut pass, NOW), Err(TokenError::Forged));
}

#[test]
fn a_pass_gains_a_grant_and_ends_with_its_revocation_unless_the_token_has_that_right() {
    let issuer = Issuer::new();
    let granting = |grants| {
        let mut keys = issuer.keys();
        keys.grants = Arc::new([("billing".into(), Arc::new(rights(grants).listed))].into());
        keys
    };
    let mut pass = issuer.keys().verify(issuer.token("a/b=produce", EXPIRY).as_bytes(), NOW).unwrap();
    assert_eq!(granting("a/b/t=produce a/c=consume").recheck(&mut pass, NOW), Ok(()));
    assert!(pass.rights.allow("a/c/t", &[Right::Consume]));
    assert_eq!(granting("a/c=consume").recheck(&mut pass, NOW), Ok(()));
    assert_eq!(issuer.keys().recheck(&mut pass, NOW), Err(TokenError::Revoked));
}

#[test]
fn an_earlier_examination_admits_nobody_who_would_be_refused_now() {
    let (ours, theirs) = (Issuer::new(), Issuer::new());
    let (good, forged) = (ours.token("a/b=produce", EXPIRY), theirs.token("a/b=produce", EXPIRY));
    let judge = |examined: &str, shown: &str, keys: &TokenKeys, now| {
        let examined = ours.keys().examine(examined.as_bytes(), NOW);
        keys.verify_again(shown.as_bytes(), Some(examined), now).map(drop)
    };
    assert_eq!(judge(&good, &good, &ours.keys(), NOW), Ok(()));
    assert_eq!(judge(&good, &forged, &ours.keys(), NOW), Err(TokenError::Forged));
    assert_eq!(judge(&good, "", &ours.keys(), NOW), Err(TokenError::Missing));
    assert_eq!(judge(&forged, &forged, &ours.keys(), NOW), Err(TokenError::Forged));
    assert_eq!(judge(&good, &good, &ours.keys(), EXPIRY), Err(TokenError::Expired));
    assert_eq!(judge(&good, &good, &theirs.keys(), NOW), Err(TokenError::Forged));
}

#[test]
fn a_feed_takes_a_right_on_all_its_sources() {
    for name in ["a/b/van-*", "a/b/van-*-partition-3"] {
        let may_read = |scope: &str| {
            let holding = rights(&format!("{scope}=consume,admin"));
            let may_attach = holding.allow_on(&TopicName::parse(name).unwrap(), &[Right::Consume]);
            for path in [format!("persistent/{name}/examinemessage"), format!("feeds/{name}")] {
                assert_eq!(need_of(true, &format!("/admin/v2/{path}")).is_met_by(&holding), may_attach);
            }
            may_attach
        };
        assert!(["*", "a/*", "a/b", "a/b/*", "a/b/v*", "a/b/van-*"].into_iter().all(may_read));
        assert!(
            !["a/c", "a/b/van-0*", "a/b/van-0", "a/b/van-", "a/b/van-0-partition-*"]
                .into_iter()
                .any(may_read)
        );
    }
}
