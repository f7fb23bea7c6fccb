//! The admin API refuses only what it would fail to honour, and what one namespace sends costs only that namespace.

use std::io::Write;
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::{Answer, Cluster, LEAST_MEMORY, assert_mentions, eventually};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 1 --shards 4";

/// N is a namespace, and T a topic of it.
fn call(cluster: &Cluster, line: &str, body: &str) -> Answer {
    let line = line.replace(" N", " namespaces/public/east").replace(" T", " persistent/public/east/freight");
    cluster.admin(&line, body)
}

#[track_caller]
fn succeeds(cluster: &Cluster, line: &str, body: &str) -> String {
    let answer = call(cluster, line, body);
    assert!((200..300).contains(&answer.status), "{line} {body}: {answer:?}");
    answer.body
}

#[track_caller]
fn is_refused(cluster: &Cluster, line: &str, body: &str, name: &str) {
    let answer = call(cluster, line, body);
    assert!(answer.status >= 400 && answer.body.contains(name), "{line} {body}: {answer:?}");
}

/// In an order in which each succeeds.
const CALLS: &str = r#"
    GET clusters
    GET clusters/any
    PUT clusters/any {}
    GET brokers
    GET brokers/health
    PUT tenants/harbor {"adminRoles":[""],"allowedClusters":["local"]}
    POST tenants/harbor {"allowedClusters":["local"]}
    DELETE tenants/harbor
    PUT N {"message_ttl_in_seconds":9000}
    GET N
    GET N/topics
    POST N/retention {"retentionTimeInMinutes":5,"retentionSizeInMB":7}
    DELETE N/retention
    POST N/backlogQuota {"limitSize":9000,"limitTime":0,"policy":"producer_exception"}
    DELETE N/backlogQuota
    POST N/persistence {"bookkeeperEnsemble":3,"bookkeeperWriteQuorum":3,"bookkeeperAckQuorum":2}
    POST N/autoTopicCreation {"allowAutoTopicCreation":false,"topicType":"","defaultNumPartitions":null}
    POST N/encryptionRequired false
    POST N/encryptionRequired "true"
    POST N/isAllowAutoUpdateSchema true
    DELETE N/maxProducersPerTopic
    PUT T {}
    PUT T-wide/partitions {"partitions":2,"properties":null}
    POST T-wide/partitions 3
    GET T-wide/partitioned-stats
    DELETE T-wide/partitions
    POST T/retention {"retentionTimeInMinutes":5,"retentionSizeInMB":7}
    PUT T/subscription/billing {"ledgerId":-1,"entryId":-1,"partitionIndex":-1}
    POST T/subscription/billing/resetcursor {"ledgerId":-1,"entryId":-1}
    POST T/subscription/billing/skip/1 ""
    POST N/clearBacklog/billing
    GET T/stats
    GET T/internalStats
    PUT T/unload ""
    POST schemas/public/east/freight/schema {"type":"STRING","schema":"","properties":null}
    DELETE schemas/public/east/freight/schema
    DELETE T/subscription/billing
    POST T/terminate
    DELETE T
    DELETE N"#;

#[test]
fn each_call_passes_over_an_unknown_parameter_or_field_and_its_name_is_logged_once() {
    let cluster = Cluster::up(SHAPE);
    for call in CALLS.trim().lines().map(str::trim) {
        let (method, rest) = call.split_once(' ').unwrap();
        let (path, body) = rest.split_once(' ').unwrap_or((rest, "{}"));
        let mut body: Value = serde_json::from_str(body).unwrap();
        if body.is_object() {
            body["swell"] = "high".into();
        }
        succeeds(&cluster, &format!("{method} {path}?tide=high"), &body.to_string());
    }
    for name in ["tide", "swell"] {
        // An audit line quotes its request, whatever is in it.
        let mentions = || {
            let log = cluster.log("broker-0");
            log.lines().filter(|line| !line.contains(" audit: ")).flat_map(|line| line.matches(name)).count()
        };
        eventually("the name is logged", || mentions() > 0);
        assert_eq!(mentions(), 1, "{name}");
    }
}

#[test]
fn a_misspelt_policy_is_refused_and_creates_nothing() {
    let cluster = Cluster::up(SHAPE);
    let quota =
        r#"{"backlog_quota_map":{"destination_storage":{"limitSze":9,"policy":"producer_exception"}}}"#;
    for (body, meant) in [
        (r#"{"encryption_requred":true}"#, "encryption_required"),
        (r#"{"encryptionRequired":true}"#, "encryption_required"),
        (r#"{"messageTTL":60}"#, "message_ttl_in_seconds"),
        (quota, "limitSize"),
    ] {
        let answer = cluster.admin("PUT namespaces/public/slip", body);
        assert!(answer.status == 400 && answer.body.contains(meant), "{body}: {}", answer.body);
    }
    succeeds(&cluster, "PUT namespaces/public/slip", r#"{"encryption_requred":null}"#);
}

#[test]
fn the_names_of_older_libraries_are_not_taken_for_slips() {
    let cluster = Cluster::up(SHAPE);
    let subscription = "persistent/public/default/topic/subscription/billing";
    let earliest = r#"{"ledgerId":-1,"entryId":-1,"partitionedIndex":-1}"#;
    succeeds(&cluster, &format!("PUT {subscription}"), earliest);
    let excluded = r#"{"ledgerId":-1,"entryId":-1,"isExcluded":false}"#;
    for body in [earliest, excluded] {
        succeeds(&cluster, &format!("POST {subscription}/resetcursor"), body);
    }
}

#[test]
fn fields_that_javas_library_adds_break_nothing() {
    let cluster = Cluster::up(SHAPE);
    let recorded = include_str!("../fixtures/java-admin-requests.txt").lines();
    for (path, body) in recorded.filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once(' '))
    {
        succeeds(&cluster, &format!("PUT {path}"), body);
    }
}

fn read(cluster: &Cluster, path: &str) -> Value {
    serde_json::from_str(&succeeds(cluster, &format!("GET {path}"), "")).unwrap_or_default()
}

#[test]
fn a_policy_that_is_true_anyway_reads_back_and_one_that_is_not_is_refused() {
    let cluster = Cluster::up(SHAPE);
    succeeds(&cluster, "PUT N", r#"{"bundles":{"boundaries":["0x00000000","0x80000000","0xffffffff"]}}"#);
    let dispatch = |rate| json!({ "dispatchThrottlingRateInMsg": rate, "ratePeriodInSecond": 1 });
    let subscribing = |rate| json!({ "subscribeThrottlingRatePerConsumer": rate, "ratePeriodInSecond": 30 });
    let inactive = |deletes| json!({ "deleteWhileInactive": deletes, "maxInactiveDurationSeconds": 60 });
    let delays = |limit| json!({ "active": true, "tickTime": 1000, "maxDeliveryDelayInMillis": limit });
    let copies = |ensemble| {
        json!({
            "bookkeeperEnsemble": ensemble, "bookkeeperWriteQuorum": 2, "bookkeeperAckQuorum": 2, "managedLedgerMaxMarkDeleteRate": 0.5
        })
    };
    for (policy, true_anyway, untrue) in [
        ("replicatorDispatchRate", dispatch(-1), dispatch(9)),
        ("subscribeRate", subscribing(-1), subscribing(9)),
        ("inactiveTopicPolicies", inactive(false), inactive(true)),
        ("delayedDelivery", delays(0), delays(9)),
        ("delayedDelivery", delays(0), json!({ "active": false })),
        (
            "subscriptionTypesEnabled",
            json!(["Shared", "Failover", "Key_Shared", "Exclusive"]),
            json!(["Shared"]),
        ),
        ("persistence", copies(3), copies(5)),
        ("properties", json!({ "team": "billing" }), json!({ "team": 7 })),
    ] {
        let path = format!("N/{policy}");
        succeeds(&cluster, &format!("POST {path}"), &true_anyway.to_string());
        is_refused(&cluster, &format!("POST {path}"), &untrue.to_string(), "");
        assert_eq!(read(&cluster, &path), true_anyway);
    }
    succeeds(&cluster, "PUT N/properties", r#"{"pager":"7"}"#);
    assert_eq!(read(&cluster, "N/properties"), json!({ "team": "billing", "pager": "7" }));
    succeeds(&cluster, "PUT N-copy", &read(&cluster, "N").to_string());
    assert_eq!(read(&cluster, "N-copy"), read(&cluster, "N"));
    succeeds(&cluster, "DELETE N/subscribeRate", "");
    assert_eq!(read(&cluster, "N/subscribeRate"), Value::Null);
}

#[test]
fn a_cap_reads_back_and_a_topics_own_replaces_its_namespaces() {
    let cluster = Cluster::up(SHAPE);
    succeeds(&cluster, "PUT N", "{}");
    succeeds(&cluster, "PUT T/partitions", "2");
    let publishing = |rate| json!({ "publishThrottlingRateInMsg": -1, "publishThrottlingRateInByte": rate });
    let dispatch = |rate, is_relative| {
        json!({
            "dispatchThrottlingRateInMsg": rate, "dispatchThrottlingRateInByte": 0,
            "ratePeriodInSecond": 3, "relativeToPublishRate": is_relative,
        })
    };
    for (of_namespace, of_topic, inherited, own, bad) in [
        ("maxProducersPerTopic", "maxProducers", json!(9), json!(0), json!(-1)),
        ("maxConsumersPerTopic", "maxConsumers", json!(0), json!(9), json!(1_u64 << 40)),
        ("maxSubscriptionsPerTopic", "maxSubscriptionsPerTopic", json!(9), json!(8), json!("many")),
        (
            "publishRate",
            "publishRate",
            publishing(9),
            publishing(-1),
            json!({ "publishThrottlingRateInMsgs": 9 }),
        ),
        ("dispatchRate", "dispatchRate", dispatch(-1, false), dispatch(9, false), dispatch(9, true)),
    ] {
        let (of_namespace, of_topic) = (format!("N/{of_namespace}"), format!("T/{of_topic}"));
        let all = || {
            [&of_namespace, &of_topic, &format!("{of_topic}?applied=true")].map(|path| read(&cluster, path))
        };
        succeeds(&cluster, &format!("POST {of_namespace}"), &inherited.to_string());
        assert_eq!(all(), [inherited.clone(), Value::Null, inherited.clone()]);
        succeeds(&cluster, &format!("POST {of_topic}"), &own.to_string());
        is_refused(&cluster, &format!("POST {of_topic}"), &bad.to_string(), "");
        is_refused(&cluster, &format!("POST {of_namespace}"), &bad.to_string(), "");
        assert_eq!(all(), [inherited.clone(), own.clone(), own]);
        succeeds(&cluster, &format!("DELETE {of_topic}"), "");
        assert_eq!(all(), [inherited.clone(), Value::Null, inherited]);
    }
    succeeds(&cluster, "PUT N-copy", &read(&cluster, "N").to_string());
    assert_eq!(read(&cluster, "N-copy"), read(&cluster, "N"));
}

#[test]
fn a_topics_properties_can_be_changed_and_cost_nothing_once_it_is_deleted() {
    let cluster = Cluster::up(SHAPE);
    succeeds(&cluster, "PUT N", "{}");
    let unused = read(&cluster, "quotas/public/east");
    succeeds(&cluster, "PUT T", r#"{"team":"billing"}"#);
    succeeds(&cluster, "PUT T/properties", r#"{"pager":"7","floor":"2"}"#);
    succeeds(&cluster, "DELETE T/properties?key=team", "");
    assert_eq!(read(&cluster, "T/properties"), json!({ "pager": "7", "floor": "2" }));
    succeeds(&cluster, "DELETE T", "");
    is_refused(&cluster, "PUT T/properties", r#"{"pager":"7"}"#, "does not exist");
    assert_eq!(read(&cluster, "quotas/public/east"), unused);
}

#[test]
fn grants_and_a_topics_properties_are_kept_until_their_owner_is_deleted() {
    let mut cluster = Cluster::up(SHAPE);
    succeeds(&cluster, "PUT N", r#"{"auth_policies":{"namespace_auth":{"clerk":["consume"]}}}"#);
    succeeds(&cluster, "POST N/permissions/truck", r#"["produce","consume"]"#);
    succeeds(&cluster, "PUT T", r#"{"team":"billing"}"#);
    succeeds(&cluster, "PUT T-wide/partitions", r#"{"partitions":2,"properties":{"team":"routing"}}"#);
    cluster.restart("broker-0");
    assert_eq!(
        read(&cluster, "N/permissions"),
        json!({ "clerk": ["consume"], "truck": ["produce", "consume"] })
    );
    assert_eq!(read(&cluster, "T/properties"), json!({ "team": "billing" }));
    assert_eq!(read(&cluster, "T-wide-partition-1/properties"), json!({ "team": "routing" }));
    succeeds(&cluster, "DELETE N/permissions/truck", "");
    assert_eq!(read(&cluster, "N")["auth_policies"]["namespace_auth"], json!({ "clerk": ["consume"] }));

    let label = |name: &str| json!({ name: "x".repeat(40_000) }).to_string();
    succeeds(&cluster, "PUT N/properties", &label("first"));
    is_refused(&cluster, "PUT N/properties", &label("second"), "bytes in all");
    succeeds(&cluster, "POST quotas/public/east", r#"{"policyBytes":9000}"#);
    is_refused(&cluster, "PUT T-labelled", &label("first"), "policyBytes");

    // This succeeds only if the topics' properties are refunded.
    succeeds(&cluster, "DELETE N?force=true", "");
    succeeds(&cluster, "PUT N", "");
    succeeds(&cluster, "PUT T", "");
    assert_eq!([read(&cluster, "N/permissions"), read(&cluster, "T/properties")], [json!({}), json!({})]);
}

#[test]
fn there_is_one_cluster_and_a_read_may_ask_for_more_detail() {
    let cluster = Cluster::up(SHAPE);
    succeeds(&cluster, "PUT N", "");
    succeeds(&cluster, "PUT T/partitions", "3");
    succeeds(&cluster, "PUT T/subscription/billing?replicated=true", "");
    succeeds(&cluster, "POST T/messageTTL?messageTTL=9000&isGlobal=true", "");
    assert_eq!(read(&cluster, "T/messageTTL?isGlobal=true"), 9000);

    let earliest = |path: &str| {
        let stats = read(&cluster, &format!("{path}?getEarliestTimeInBacklog=true"));
        let time = &stats["earliestMsgPublishTimeInBacklogs"];
        assert_eq!(&stats["subscriptions"]["billing"]["earliestMsgPublishTimeInBacklog"], time);
        time.as_i64().unwrap()
    };
    assert_eq!(earliest("T/partitioned-stats"), -1);
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let before = now();
    cluster.produce("public/east/freight-partition-1", &["older"]);
    cluster.produce("public/east/freight-partition-0", &["newer"]);
    let older = earliest("T-partition-1/stats");
    assert!((before - 1000..=now()).contains(&older), "{older} is not about {before}");
    assert_eq!(earliest("T/partitioned-stats"), older);
    assert_eq!(read(&cluster, "T-partition-1/internalStats?metadata=true")["numberOfEntries"], 1);

    for _ in 0..2 {
        succeeds(&cluster, "POST N/unsubscribe/billing", "");
    }
}

#[test]
fn values_that_would_not_be_acted_on_are_refused_by_name() {
    let cluster = Cluster::up(SHAPE);
    for (body, name) in [
        (r#"{"subscription_expiration_time_minutes":9}"#, "subscription_expiration_time_minutes"),
        (r#"{"max_topics_per_namespace":5}"#, "max_topics_per_namespace"),
        (r#"{"entryFilters":{"entryFilterNames":"jms"}}"#, "entryFilters"),
        (
            r#"{"replicatorDispatchRate":{"west":{"dispatchThrottlingRateInByte":9}}}"#,
            "replicatorDispatchRate",
        ),
        (
            r#"{"backlog_quota_map":{"message_age":{"limitTime":60,"policy":"producer_exception"}}}"#,
            "limitTime",
        ),
        (
            r#"{"persistence":{"bookkeeperEnsemble":5,"bookkeeperWriteQuorum":3,"bookkeeperAckQuorum":2}}"#,
            "Ensemble",
        ),
    ] {
        is_refused(&cluster, "PUT N", body, name);
    }
    // What Go's pulsaradmin, and so pulsarctl, sends with a number of bundles: the zero value of every policy.
    let zeros = r#"{"bundles":{"boundaries":null,"numBundles":4},"persistence":null,"deleted":false,
        "offload_threshold":0,"antiAffinityGroup":"","replication_clusters":null,"backlog_quota_map":null,
        "schema_auto_update_compatibility_strategy":"","schema_compatibility_strategy":"","subscription_auth_mode":"",
        "auth_policies":{"namespace_auth":null,"destination_auth":null},"is_allow_auto_update_schema":null}"#;
    succeeds(&cluster, "PUT N", zeros);
    succeeds(&cluster, "PUT T", "");
    let quota = r#"{"limitSize":9,"limitTime":60,"policy":"producer_exception"}"#;
    for (line, body, name) in [
        ("POST N/backlogQuota", quota, "limitTime"),
        ("POST N/backlogQuota?backlogQuotaType=size", quota, "backlogQuotaType"),
        ("POST N/autoTopicCreation", r#"{"allowAutoTopicCreation":true,"topicType":"PARTED"}"#, "topicType"),
        (
            "POST N/autoTopicCreation",
            r#"{"allowAutoTopicCreation":true,"defaultNumPartitions":3}"#,
            "topicType",
        ),
        (
            "POST T/subscription/a/resetcursor",
            r#"{"ledgerId":-1,"entryId":-1,"properties":{"a":"b"}}"#,
            "properties",
        ),
        ("POST N/offloadThreshold", "0", "offload_threshold"),
        ("POST quotas/public/east", r#"{"topix":9}"#, "topix"),
        ("GET N/topics?mode=SOME", "", "mode"),
        ("GET persistent/public/east?bundle=0x00000000_0x80000000", "", "bundle"),
        ("GET brokers/health?brokerId=other:8080", "", "brokerId"),
        ("DELETE T?deleteSchema=false", "", "deleteSchema"),
        ("PUT clusters/west", r#"{"serviceUrl":"http://west:8080"}"#, "serviceUrl"),
    ] {
        is_refused(&cluster, line, body, name);
    }
}

#[test]
fn a_namespace_that_reads_no_answers_holds_up_only_itself() {
    let cluster = Cluster::up(&format!("{SHAPE} --set broker:wait_seconds=2"));
    let comes_to = |line: &str, status: u16| {
        eventually(&format!("{line} gives {status}"), || call(&cluster, line, "").status == status);
    };
    cluster.produce_megabytes("public/east/freight", 1);
    assert!(cluster.operate("subscriptions create public/east/freight billing --earliest").0);

    // Far more than the sockets' buffers hold.
    let peek =
        "GET /admin/v2/persistent/public/east/freight/subscription/billing/position/1 HTTP/1.1\r\n\r\n";
    let connect = |_| TcpStream::connect(("127.0.0.1", cluster.http_port("broker-0"))).unwrap();
    let mut deaf: Vec<_> = (0..32).map(connect).collect();
    deaf.iter_mut().for_each(|socket| socket.write_all(peek.repeat(300).as_bytes()).unwrap());
    comes_to("GET T/stats", 429);
    assert_eq!(call(&cluster, "GET namespaces/public/default", "").status, 200);
    assert_eq!(call(&cluster, "GET T/partitions", "").status, 200, "its clients' lookups go on");
    drop(deaf);
    comes_to("GET T/stats", 200);
}

#[test]
fn bodies_and_answers_have_a_largest_size() {
    let cluster = Cluster::up(&format!("{SHAPE} --set broker:{LEAST_MEMORY}"));
    assert_eq!(call(&cluster, "PUT N", &format!("{}null", " ".repeat(66_000))).status, 413);
    succeeds(&cluster, "PUT N", "");
    succeeds(&cluster, "PUT T/partitions", "1000");
    succeeds(&cluster, "PUT T/subscription/a", "");
    succeeds(&cluster, "GET T/partitioned-stats", "");
    for number in 0..20 {
        succeeds(&cluster, &format!("PUT T/subscription/{number}"), "");
    }
    is_refused(&cluster, "GET T/partitioned-stats", "", "one partition at a time");
    succeeds(&cluster, "GET T-partition-0/stats", "");
    succeeds(&cluster, "POST N/clearBacklog", "");
}

#[test]
fn encryption_is_not_called_required_while_a_running_broker_may_not_know() {
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 2 --set broker:wait_seconds=1");
    succeeds(&cluster, "PUT N", "");
    cluster.pause("broker-1");
    let answer = call(&cluster, "POST N/encryptionRequired", "true");
    // On a slow machine its lease may end first, and then it is rightly not waited for.
    let is_registered =
        succeeds(&cluster, "GET brokers", "").contains(&cluster.http_port("broker-1").to_string());
    cluster.resume("broker-1");
    assert!(!is_registered || answer.body.contains("broker-1 has not confirmed"), "{answer:?}");
    eventually("both confirm it", || call(&cluster, "POST N/encryptionRequired", "true").status == 204);
}

#[test]
fn a_request_that_could_mean_something_else_changes_nothing() {
    let cluster = Cluster::up(SHAPE);
    succeeds(&cluster, "PUT N", r#"{"message_ttl_in_seconds":9000}"#);
    for policy in ["messageTTL?messageTTL=60", "retention", "deduplication", "mqttLevels"] {
        is_refused(&cluster, &format!("POST N/{policy}"), "", "body");
    }
    assert_eq!(succeeds(&cluster, "GET N/messageTTL", ""), "9000");

    succeeds(&cluster, "PUT feeds/public/east/van-*", "");
    assert!(!cluster.operate("feeds delete non-persistent://public/east/van-*").0);
    assert_mentions(&succeeds(&cluster, "GET feeds/public/east", ""), &["van-*"]);
}

#[test]
fn the_commands_keep_what_they_are_not_told_to_change() {
    let cluster = Cluster::up(SHAPE);
    let says = |command: &str, succeeds: bool, words: &[&str]| {
        let (succeeded, output) = cluster.operate(command);
        assert_eq!(succeeded, succeeds, "{command}: {output}");
        assert_mentions(&output, words);
    };
    says("retention set public/default --backlog 2MiB --hold --size 9MiB", true, &[]);
    says(
        "retention set public/default --age 72h",
        true,
        &["3days", "9.0 MiB", "2.0 MiB, then producers wait"],
    );
    says("retention set public/default --backlog 3MiB", true, &["3days", "3.0 MiB, then producers wait"]);
    says(
        "retention set public/default --backlog none --ttl 500ms",
        true,
        &["backlog  no limit", "ttl      1s"],
    );
    says("retention set public/default --backlog 3MiB", true, &["3.0 MiB, then producers wait"]);
    says("retention set public/default --ttl 0s", false, &["none"]);
    says("retention set public/zero --age 46h --size 0", false, &["none"]);
    says("retention set public/zero --backlog 0", false, &["none"]);
    says("retention set public/zero --age 0 --size 0", true, &[]);
    says("retention set public/zero --age 46h", false, &["none"]);
    says("retention set public/defualt --age 1h", true, &["does not exist"]);

    says("topics create freight", true, &[]);
    says("topics retention freight --age 2h", true, &["120 min", "9 MiB"]);
    says("retention set public/default --size 11MiB", true, &[]);
    says("topics retention freight", true, &["120 min", "11 MiB"]);
    assert_mentions(
        &cluster.admin("GET persistent/public/default/freight/retention", "").body,
        &["120", "11"],
    );
    says("topics retention freight --size 0", false, &["for both"]);
    says("topics retention freight --size 5MiB", true, &["120 min", "5 MiB"]);
    says("topics delete non-persistent://public/default/freight", false, &["does not exist"]);
    says("topics stats freight", true, &[]);
    says("topics list --url http://127.0.0.1:1", false, &["--url", "--dir"]);

    says("namespaces set public/default --auto-create true --partitions 7", true, &[]);
    says("namespaces set public/default --auto-create true --json", true, &["\"defaultNumPartitions\": 7"]);
}

#[test]
fn large_answers_that_nobody_reads_do_not_pile_up() {
    let cluster = Cluster::up(&format!("{SHAPE} --set broker:{LEAST_MEMORY} --set broker:wait_seconds=2"));
    succeeds(&cluster, "PUT N", "");
    for version in 0..32 {
        let schema =
            serde_json::json!({"type": "STRING", "schema": format!("{version}{}", "\u{1}".repeat(250_000))});
        succeeds(&cluster, "POST schemas/public/east/freight/schema", &schema.to_string());
    }
    // JSON makes 48 MB of these, which is far more than the sockets' buffers hold.
    let mut deaf = TcpStream::connect(("127.0.0.1", cluster.http_port("broker-0"))).unwrap();
    deaf.write_all(b"GET /admin/v2/schemas/public/east/freight/schemas HTTP/1.1\r\n\r\n").unwrap();
    deaf.peek(&mut [0]).unwrap();
    let large = "GET schemas/public/east/freight/schema";
    is_refused(&cluster, large, "", "unread");
    succeeds(&cluster, "GET namespaces/public/default", "");
    drop(deaf);
    eventually("there is room again", || call(&cluster, large, "").status == 200);
}
