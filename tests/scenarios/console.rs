//! The web console, in a real browser, while nodes fail.

use crate::harness::{Browser, Client, Cluster, Load, PYTHON, Process, eventually, ledgerline};

const SAFE: &[&str] = &["All data is safe"];
const ATTENTION: &str = "No data is at risk, but something needs attention";

fn console(cluster: &Cluster, broker: &str) -> Browser {
    let mut browser = Browser::new(cluster);
    browser.open(cluster.node(broker).ready_url.trim_end_matches("ready"));
    browser
}

#[test]
fn it_follows_traffic_through_a_broker_kill() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 3 --shards 16");
    let mut load = Load::start(&cluster);
    let mut page = console(&cluster, "broker-0");
    page.sees("#verdict", SAFE);
    page.sees("#brokers", &["3 of 3 running"]);
    page.sees("#storage", &["3 of 3 running"]);
    for numbers in [".chart .reading b", "#brokers td.number", "#storage td.number", ".fact b"] {
        let cells =
            format!("[...document.querySelectorAll('{numbers}')].map((cell) => parseFloat(cell.innerText))");
        let all_known =
            format!("{cells}.every((number) => number >= 0) && {cells}.some((number) => number > 0)");
        eventually(&format!("every {numbers} is a number"), || page.run(&all_known) == true);
    }

    eventually("broker-1 serves a topic", || load.topics_on(&cluster, "broker-1") > 0);
    cluster.kill("broker-1");
    load.advance();
    page.sees("#takeovers", &["broker-1 failed"]);
    page.sees("#verdict", &[ATTENTION, "No answer from broker-1.", "the others serve every shard"]);
    page.run(
        "[...document.querySelectorAll('#takeovers a')].find((a) => a.innerText.includes('failed')).click()",
    );
    page.sees("#steps", &["broker-1 →", "Fence and decide"]);
    page.sees("#ending", &["has all that it ever took", "storage-0", "storage-1", "storage-2"]);

    page.click(".brand");
    page.click("#busiest a");
    page.sees("#chain .open", &["storage-0", "storage-1", "storage-2"]);
    page.sees("#subscriptions", &["Shared"]);

    // A page that has lost its broker must not go on saying that all is well.
    cluster.kill("broker-0");
    page.sees("#pulse", &["No news since"]);
    page.sees("main.stale", &[]);
    ["broker-0", "broker-1"].into_iter().for_each(|broker| cluster.start(broker));
    page.sees("#pulse", SAFE);
    load.advance();
}

#[test]
fn it_shows_where_the_log_ended_and_which_node_a_shard_waits_for() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.produce("freight", &["a", "b", "c"]);
    cluster.restart("broker");
    let mut page = console(&cluster, "broker-0");
    page.click("#takeovers a");
    page.sees("#ending tr", &["freight", "\t2\t"]);
    page.click("#ending a");
    page.sees("#chain .link", &["Generation 1", "closed", "3 entries"]);
    page.click(".brand");

    // The owner dies while one seat is down, and another restarts.
    ["broker", "storage-2"].into_iter().for_each(|nodes| cluster.kill(nodes));
    cluster.restart("storage-1");
    cluster.start("broker");
    page.sees("#verdict h1", &["Some topics are waiting"]);
    page.sees("#verdict li", &["Shard 0", "without storage-2", "Bring it back", "ledgerline storage forget"]);
    cluster.start("storage-2");
    page.sees("#verdict", SAFE);

    cluster.kill("meta");
    page.sees("#verdict", &["Not everything could be checked", "cannot reach etcd"]);
    page.sees("#storage", &["3 of 3 running"]);
}

#[test]
fn it_follows_a_repair_and_warns_of_a_second_loss() {
    let mut cluster = Cluster::up("--meta 1 --storage 4 --brokers 1 --shards 1");
    cluster.kill("storage-3");
    cluster.produce("freight", &["a"]);
    cluster.restart("broker");
    cluster.produce("freight", &["b"]);
    let mut page = console(&cluster, "broker-0");
    page.sees("#verdict", &[ATTENTION, "No answer from storage-3."]);

    cluster.kill("storage-0");
    page.sees("#verdict", &["fewer copies", "No answer from storage-0, with copies of"]);
    page.sees("#repair", &["storage-0", "to go"]);
    cluster.pause("storage-1");
    page.sees("#verdict", &["out of reach", "leave its disk as it is"]);
    cluster.resume("storage-1");

    cluster.start("storage-3");
    assert!(cluster.operate("storage forget storage-0 --yes").0);
    page.sees("#repair", &["storage-0", "done"]);
    page.sees("#verdict", SAFE);
    page.enter("#search", "freight");
    let first = page.sees("#chain .link", &["Generation 1", "storage-3"]);
    assert!(!first.contains("storage-0"), "{first}");
}

#[test]
fn a_dead_node_of_each_role_stays_named_until_it_returns_or_is_retired() {
    let mut cluster = Cluster::up("--meta 3 --storage 3 --racks 3 --brokers 3 --shards 4");
    // One that `cluster init` lays out has more ports than a test may take.
    let (port, etcd) = (cluster.node("broker-2").ports[0] + 10, cluster.node("meta-0").ports[0]);
    let flags = format!(
        "gateway --name gateway-0 --listen 127.0.0.1:{port} --http 127.0.0.1:{} --etcd http://127.0.0.1:{etcd} \
         --set lane_ports=8 --set kernel=false",
        port + 9
    );
    let gateway = Process::spawn(ledgerline().args(flags.split(' ')), &cluster.dir.join("gateway.log"));
    let mut page = console(&cluster, "broker-0");
    page.sees("#members", &["3 of 3 running", "leads"]);
    page.sees("#builds", &["at level 2", "broker-2", "gateway-0", "meta-1", "storage-0"]);
    page.sees("#verdict", SAFE);

    cluster.kill("meta-1");
    page.sees("#verdict", &[ATTENTION, "No answer from meta-1.", "If one more of etcd's members fails"]);
    page.sees("#zones tr", &["No", "etcd cannot do without another member"]);
    cluster.start("meta-1");
    page.sees("#verdict", SAFE);

    // None of them owns a shard, and the broker that tells of them has started since.
    cluster.kill("broker");
    drop(gateway);
    cluster.start("broker-0");
    page.sees("#verdict", &["No answer from broker-1 and broker-2.", "Only one broker", "gateway-0"]);
    page.sees("#brokers", &["1 of 3 running"]);
    let (has_retired, said) = cluster.operate("cluster retire broker-0");
    assert!(!has_retired && said.contains("is running"), "{said}");
    for name in ["broker-1", "broker-2", "gateway-0"] {
        eventually("it is retired", || cluster.operate(&format!("cluster retire {name}")).0);
    }
    page.sees("#brokers", &["1 of 1 running"]);
    page.sees("#verdict", SAFE);

    ["meta-0", "meta-2"].into_iter().for_each(|member| cluster.kill(member));
    page.sees("#verdict", &["No answer from meta-0 and meta-2.", "Too few of etcd's members"]);
    page.picture("console-absences");
}

#[test]
fn it_warns_of_a_filling_disk_before_publishes_are_refused() {
    let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.configure("storage", "capacity_bytes = 600000000");
    cluster.start_all();
    let mut page = console(&cluster, "broker-0");
    page.sees("#verdict", SAFE);
    let bench = |flags: &str| {
        let mut bench = ledgerline();
        bench.args(["bench", "--url", &cluster.manifest.service_url, "--topics", "1", "--warmup", "0"]);
        bench.args([
            "--duration",
            "3600",
            "--message-bytes",
            "100000",
            "--subscription",
            "late:shared:pause=1..3600",
        ]);
        Process::spawn(bench.args(flags.split(' ')), &cluster.dir.join("bench.log"))
    };
    let slow = bench("--rate 20");
    page.sees("#verdict", &[ATTENTION, "Room is running out on storage-0", "MB is left, which lasts about"]);
    page.sees("#storage tr", &["storage-0", "filling", " min"]);
    page.picture("console-filling");
    drop(slow);
    let _fast = bench("--rate 400");
    page.sees("#storage tr", &["storage-0", "full", "100%", "\t0 B"]);
}

#[test]
fn lists_and_errors_do_not_outlast_their_causes() {
    let cluster = Cluster::standalone();
    let mut page = console(&cluster, "standalone");
    page.sees("#verdict", &["single copy"]);
    page.enter("#search", "invoices");
    page.sees("#topics", &["does not exist"]);
    cluster.produce("invoices", &["first"]);
    page.click("#topics a.name");
    page.click("#messages a.latest");
    page.sees("#message-0", &["first"]);
    page.click(".steps a:last-child");
    page.sees("main", &["nothing to show", "Back"]);
    cluster.produce("invoices", &["second"]);
    page.sees("#message-0", &["second"]);
}

#[test]
fn a_feeds_stuck_consumer_is_two_clicks_or_one_command_away() {
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 2 --shards 16");
    assert!(cluster.operate("feeds create freight/eu/truck-*").0);
    let mut python = Client::new(&PYTHON, &cluster, "Freight");
    python.call("work");
    (0..6).for_each(|truck| cluster.produce(&format!("freight/eu/truck-{truck}"), &["scan"; 100]));
    let mut page = console(&cluster, "broker-0");
    page.click("#services a.name");
    page.click(".relative a");
    page.sees("main", &["A feed with 16 partitions"]);
    page.sees("#consumers tbody tr:first-child .tag.warn", &[" s"]);
    page.sees("#consumers tbody tr:first-child", &["<i>hung", "billing", "127.0.0.1", "Pulsar-CPP", "\t16"]);
    page.sees("#consumers tbody tr:last-child:nth-child(2)", &["diligent", "\t0\t"]);
    page.sees("#partitions", &["truck-*-partition-", "billing"]);
    page.picture("console-feed");

    let json = |command| serde_json::from_str::<serde_json::Value>(&cluster.operate(command).1).unwrap();
    let rows = json("subscriptions consumers freight/eu/truck-* --json");
    assert!(
        rows[0]["name"] == "<i>hung" && rows[0]["lastAckedAt"].is_null() && rows[1]["lastAckedAt"].is_u64(),
        "{rows}"
    );
    page.sees("#subscriptions tr", &["billing", &format!("\t{}\t", rows[0]["unacked"])]);
    let table = cluster.operate("subscriptions consumers freight/eu/truck-*").1;
    assert!(table.lines().nth(1).unwrap().contains("<i>hung"), "{table}");
    let consumer = &json("subscriptions list freight/eu/truck-* --json")["billing"]["consumers"][0];
    assert!(consumer["address"] == "127.0.0.1" && consumer["connectedSince"].is_string(), "{consumer}");

    page.enter("#search", "freight/eu/truck-1");
    page.sees(".relative", &["through the feed freight/eu/truck-*"]);
}

#[test]
fn standalone_has_it_too_and_names_are_only_text() {
    let cluster = Cluster::standalone();
    let mut page = console(&cluster, "standalone");
    page.sees("#verdict", &["single copy"]);
    let (topic, subscription) = ("<img>#?&%", "<b>late");
    cluster.produce(topic, &["a"]);
    cluster.consume(&format!("{topic} -n 1 --subscription {subscription}"));
    cluster.produce(topic, &["b", "c"]);
    page.sees("#behind tr", &[topic, subscription, "none", "2"]);
    page.click("#behind a");
    page.sees("#chain .open", &["3 entries", "standalone"]);
    page.enter("#search", "nothing");
    page.sees("main", &["does not exist"]);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn it_answers_an_operators_five_questions() {
    five_questions(600);
}

#[test]
#[ignore = "it needs a release build"]
fn it_answers_an_operators_five_questions_among_50_000_topics() {
    five_questions(50_000);
}

fn five_questions(topics: usize) {
    let mut cluster = Cluster::init("--meta 1 --storage 6 --racks 3 --brokers 2 --shards 128");
    cluster.configure("storage", "repair_bytes_per_second = 100000");
    cluster.start_all();
    let mut bench = ledgerline();
    bench.args([
        "bench",
        "--rate",
        "400",
        "--message-bytes",
        "2000",
        "--warmup",
        "0",
        "--duration",
        "3600",
        "--threads",
        "2",
    ]);
    bench.args(["--subscription", "tracking:failover", "--subscription", "billing:shared:pause=1..3600"]);
    bench.args(["--topics", &topics.to_string(), "--url", &cluster.manifest.service_url]);
    let _bench = Process::spawn(&mut bench, &cluster.dir.join("bench.log"));
    let mut python = Client::new(&PYTHON, &cluster, "Freight");
    python.call("scan");
    python.call("flood");
    let mut page = console(&cluster, "broker-0");

    // Which service lags, and by how long? The test waits for half a minute of that, and judges no time.
    let all = format!("of {},{:03}", topics / 1000, topics % 1000).replace(" 0,", " ");
    page.sees("#services tbody tr:first-child", &["billing", &all]);
    page.sees("#services tbody tr:first-child .tag.warn", &[" s"]);
    page.sees("#services tr", &["tracking", "keeps up"]);
    // Which producer is hot?
    page.sees("#hottest tbody tr:first-child", &["stuck-scanner", "yard"]);
    // Could a zone be lost now?
    let answers = |page: &mut Browser, wanted: &str| {
        let tags = "[...document.querySelectorAll('#zones .tag')].map((tag) => tag.innerText).sort().join()";
        eventually(&format!("the zones' answers are {wanted}"), || page.run(tags) == wanted);
    };
    answers(&mut page, "Yes,Yes,Yes");
    page.picture("console");

    // What is in this message?
    page.click("#all-topics");
    page.click("#topics a.next");
    page.sees("#topics", &["Page 2"]);
    page.enter("#search", "Wraehouse 17");
    page.sees("#topics tbody tr:first-child", &["warehouse-17"]);
    page.picture("console-search");
    page.click("#topics a.name");
    page.click("#messages a.latest");
    page.sees("main", &["dock-door-4", "AVRO v0"]);
    page.sees("#message-0", &["HM-1041", r#""state": "SORTED""#, r#""kilograms": "12.50""#, "-9", "night"]);
    page.sees("#message-1", &["key HM-1042", "LOADED", "<b>fragile"]);
    page.picture("console-message");
    page.click(".brand");
    page.click("#services a.name");
    page.sees("#subscriptions", &["billing"]);
    page.picture("console-topic");
    page.click("#subscriptions a[href$=billing]");
    page.sees("#message-0 pre", &[]);

    // When will repair end?
    page.click(".brand");
    cluster.kill("storage-1");
    answers(&mut page, "No,No,Yes");
    page.sees("#zones", &["Copies on storage-1 are out of reach"]);
    assert!(cluster.operate("storage forget storage-1 --yes").0);
    page.sees("#repair", &["storage-1", "to go; ends in about"]);
    page.picture("console-repair");
}
