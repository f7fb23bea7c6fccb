//! Every HTTP route of a broker is tried with every method and every right, all on one connection.
//!
//! The table is written by hand from `docs/operate/secure.md`, so that it cannot share a mistake with `security::need_of`.

use std::io::{BufRead, BufReader, Read, Write};

use super::{VAULT, outsider, secured, token};

/// Who may make a request, beside the cluster's administrator.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Open {
    Anyone,
    Observers,
    /// Those who may produce in, consume from or administer the namespace.
    Users,
    Administrators,
    Nobody,
}

use Open::*;

const TOPIC: &str = "/admin/v2/persistent/port/yard/t";

/// The start of some paths, their ends, who may `GET` them, and who may use the other methods. An end of `.` is empty.
#[rustfmt::skip]
const ROUTES: &[(&str, &str, Open, Open)] = &[
    ("/ready", ".", Anyone, Nobody),
    ("/serving", ".", Anyone, Nobody),
    ("/", ". metrics caught-up", Observers, Nobody),
    ("/console/", "overview bulletin takeovers/0/1 topic", Observers, Nobody),
    ("/", "holdings/x admits-loss/x vantage audit unknown admin/v3/unknown", Nobody, Nobody),
    ("/admin/v2/", "clusters clusters/c tenants tenants/port namespaces/port", Nobody, Nobody),
    ("/admin/v2/brokers", ". /c /health /ready /version /leaderBroker /configuration", Nobody, Nobody),
    ("/admin/v2/quotas/port/yard", ".", Administrators, Nobody),
    ("/lookup/v2/topic/", "persistent/port/yard/t non-persistent/port/yard/t", Users, Nobody),
    ("/admin/v2/namespaces/port/yard", "/topics", Users, Administrators),
    ("/admin/v2/namespaces/port/yard",
     ". /unload /clearBacklog /clearBacklog/s /unsubscribe/s /retention /messageTTL /deduplication /backlogQuota \
      /backlogQuotaMap /encryptionRequired /encryptionRequired/enforced /permissions /permissions/role /unknown",
     Administrators, Administrators),
    ("/admin/v2/schemas/port/yard/t/", "schema schema/0 schemas version compatibility", Users, Administrators),
    ("/admin/v2/", "persistent/port/yard/t/partitions non-persistent/port/yard/t/partitions", Users, Administrators),
    ("/admin/v2/", "persistent/port/yard persistent/port/yard/partitioned non-persistent/port/yard/t",
     Administrators, Administrators),
    (TOPIC,
     ". /createMissedPartitions /unload /terminate /truncate /allowBatches /maxUnackedMessagesOnConsumer /stats /partitioned-stats \
      /internalStats /partitioned-internalStats /lastMessageId /deduplicationEnabled \
      /ledger/0/entry/0 /messageid/0 /backlogSize /permissions /permissions/role /subscriptions /all_subscription/expireMessages/1",
     Administrators, Administrators),
    // Kafka's producers and consumers read these, under their own tokens.
    (TOPIC, "/properties /retention /messageTTL", Users, Administrators),
    (TOPIC, "/kafkaSettings", Administrators, Administrators),
    ("/admin/v2/persistent/port/yard/t/subscription/s",
     ". /properties /skip_all /skip/1 /expireMessages /expireMessages/1 /resetcursor /resetcursor/0 /position/1",
     Administrators, Administrators),
    (TOPIC, "/owner /%6Fwner", Nobody, Nobody),
];

/// Each token's rights, and what is open to it. The cluster's administrator comes first, so that every other request
/// follows one that was allowed.
const CALLERS: &[(&str, &[Open])] = &[
    ("*=admin", &[Anyone, Observers, Users, Administrators, Nobody]),
    ("", &[Anyone]),
    ("*=observe", &[Anyone, Observers]),
    ("port/yard=produce", &[Anyone, Users]),
    ("port/yard=consume", &[Anyone, Users]),
    ("*=produce,consume", &[Anyone, Users]),
    ("port/yard=admin", &[Anyone, Users, Administrators]),
    ("port/other=produce,consume,admin", &[Anyone]),
];

/// Makes one request, and reads its whole answer.
fn status_of(connection: &mut BufReader<impl Read + Write>, request: &str, token: Option<&str>) -> u16 {
    let authorization = token.map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
    let request = format!("{request} HTTP/1.1\r\nHost: a\r\n{authorization}\r\n");
    connection.get_mut().write_all(request.as_bytes()).unwrap();
    let head: Vec<_> = connection.lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    connection.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
    head.first().unwrap_or_else(|| panic!("no answer to {request}"))[9..12].parse().unwrap()
}

#[test]
fn every_request_on_a_connection_needs_the_right_of_its_own_route_and_method() {
    let cluster = secured("--meta 1 --storage 3 --brokers 1 --shards 1");
    let connection = &mut BufReader::new(outsider(*cluster.node("broker-0").ports.last().unwrap()));
    let token_for = |rights: &str| (!rights.is_empty()).then(|| token(&VAULT, &format!("--allow {rights}")));
    let tokens: Vec<_> = CALLERS.iter().map(|(rights, _)| token_for(rights)).collect();
    assert_eq!(status_of(connection, "GET /metrics", tokens[0].as_deref()), 200);
    for &(start, ends, reads, changes) in ROUTES {
        for end in ends.split_whitespace().map(|end| end.trim_start_matches('.')) {
            for (method, open) in [("GET", reads), ("PUT", changes), ("POST", changes), ("DELETE", changes)] {
                let request = format!("{method} {start}{end}");
                for ((rights, open_to_it), token) in CALLERS.iter().zip(&tokens) {
                    let status = status_of(connection, &request, token.as_deref());
                    let refusal = [401, 403].contains(&status).then_some(status);
                    let expected =
                        (!open_to_it.contains(&open)).then_some(if token.is_some() { 403 } else { 401 });
                    assert_eq!(refusal, expected, "{request} got {status} with the rights {rights:?}");
                }
            }
        }
    }
}
