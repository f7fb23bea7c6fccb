//! What `cluster init` writes, in a first run and in later ones.

use clap::Parser;

use super::*;

fn init(dir: &Path, flags: &str) -> Result<Manifest> {
    let words = ["init", "--dir", dir.to_str().unwrap()].into_iter().chain(flags.split(' '));
    write(&Args::try_parse_from(words)?)
}

#[test]
fn every_port_is_in_range_and_has_one_user() {
    let dir = tempfile::tempdir().unwrap();
    let manifest = init(dir.path(), "--brokers 2 --storage 5 --meta 3 --threads 9").unwrap();
    assert_eq!(manifest.service_url, "pulsar://127.0.0.1:7080,127.0.0.1:7090");
    let ports: Vec<u16> = manifest.nodes.iter().flat_map(|node| node.ports.clone()).collect();
    assert!(ports.is_sorted_by(|a, b| a < b) && ports.iter().all(|port| (7000..7100).contains(port)));
}

#[test]
fn nodes_go_round_their_hosts() {
    let dir = tempfile::tempdir().unwrap();
    let hosts = dir.path().join("hosts.json");
    std::fs::write(&hosts, r#"{"meta": ["a"], "storage": ["a", "b"], "broker": ["c"]}"#).unwrap();
    let manifest =
        init(dir.path(), &format!("--storage 3 --gateways 0 --insecure --hosts {}", hosts.display()))
            .unwrap();
    let places = manifest.nodes.iter().map(|node| (node.host.as_deref().unwrap(), node.ports[0]));
    assert!(places.eq([("a", 7000), ("a", 7010), ("b", 7000), ("a", 7020), ("c", 7000)]));
    assert_eq!(manifest.nodes[4].ports, [7000, 7008, 7009], "a lane, the door and HTTP");
}

#[test]
fn a_new_cluster_on_hosts_is_called_through_gateways() {
    let url_of = |gateway: &str, runs: &[&str]| {
        let dir = tempfile::tempdir().unwrap();
        let hosts = dir.path().join("hosts.json");
        let text =
            format!(r#"{{"meta": ["a", "b", "c"], "storage": ["d", "e", "f"], "broker": ["c"]{gateway}}}"#);
        std::fs::write(&hosts, text).unwrap();
        let run =
            |flags| init(dir.path(), &format!("{flags}--insecure --hosts {}", hosts.display())).unwrap();
        Vec::from_iter(runs.iter().map(run)).pop().unwrap().service_url
    };
    assert_eq!(url_of("", &["", ""]), "pulsar://a:7010,b:7010", "not on a broker's machine");
    assert_eq!(url_of(r#", "gateway": ["g"]"#, &[""]), "pulsar://g:7000");
    assert_eq!(url_of("", &["--gateways 0 ", ""]), "pulsar://c:7010", "a cluster keeps its URL");
}

#[test]
fn a_misspelt_key_is_refused_before_anything_is_written() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = init(dir.path(), "--set storage:jornal_bytes=1").err().unwrap();
    assert!(format!("{refusal:#}").contains("`jornal_bytes`"));
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn a_key_of_an_earlier_build_is_refused_by_its_whole_name() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = init(dir.path(), "--set broker:tuning.topics.read_bytes=1").err().unwrap();
    let refusal = format!("{refusal:#}");
    let parts = ["`tuning.topics.read_bytes`", "`memory_bytes`", "docs/reference/settings.md"];
    assert!(parts.iter().all(|part| refusal.contains(part)), "{refusal}");
}

#[test]
fn roll_bytes_keeps_its_earlier_name() {
    let dir = tempfile::tempdir().unwrap();
    init(dir.path(), "--set broker:tuning.log.roll_bytes=2000").unwrap();
    let written = std::fs::read_to_string(dir.path().join("broker-0/config.toml")).unwrap();
    assert_eq!(interpret::<broker::Config>(written.parse().unwrap()).unwrap().roll_bytes, 2000);
}

#[test]
fn a_large_cluster_gets_more_shards_and_one_that_grows_keeps_its_own() {
    let shards_after = |inits: &[&str]| {
        let dir = tempfile::tempdir().unwrap();
        inits.iter().for_each(|flags| drop(init(dir.path(), flags).unwrap()));
        let written = std::fs::read_to_string(dir.path().join("meta-0/config.toml")).unwrap();
        written.parse::<Table>().unwrap()["shards"].as_integer().unwrap()
    };
    assert_eq!(shards_after(&["--brokers 330 --threads 2"]), 4096);
    assert_eq!(shards_after(&["--brokers 40 --threads 2", "--brokers 330 --threads 2"]), 1024);
}

#[test]
fn a_cluster_may_grow_but_is_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    init(dir.path(), "--brokers 1").unwrap();
    init(dir.path(), "--brokers 2").unwrap();
    let refusal = init(dir.path(), "--shards 8").err().unwrap();
    assert!(refusal.to_string().contains("different shards"));
}

#[test]
fn a_layout_that_cannot_be_spread_is_refused_unless_its_cluster_exists() {
    for (flags, is_accepted) in [
        ("--racks 3 --storage 5", true),
        ("--racks 3 --storage 6 --seats 6", true),
        ("--racks 4 --storage 4 --seats 4", true),
        ("--racks 3 --storage 5 --seats 5 --write-quorum 5 --ack-quorum 3", true),
        ("--racks 2 --storage 5 --seats 5", true),
        ("--racks 3 --storage 6 --seats 5", false),
        ("--racks 3 --storage 6 --seats 4", false),
        ("--racks 3 --storage 6 --seats 4 --write-quorum 4", false),
        ("--racks 3 --ack-quorum 1", false),
    ] {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(init(dir.path(), flags).is_ok(), is_accepted, "{flags}");
        init(dir.path(), flags.split_once("--racks").unwrap().1[2..].trim()).unwrap();
        init(dir.path(), flags).unwrap();
    }
}

#[test]
fn running_it_again_drops_no_node() {
    let dir = tempfile::tempdir().unwrap();
    init(dir.path(), "--storage 5").unwrap();
    assert_eq!(init(dir.path(), "--brokers 3").unwrap().nodes.len(), 11);
    let refusal = init(dir.path(), "--storage 3").err().unwrap();
    assert!(refusal.to_string().contains("storage-3"), "{refusal}");
    assert_eq!(Manifest::read(dir.path()).unwrap().nodes.len(), 11);
}

#[test]
fn it_drops_no_node_of_a_cluster_that_has_moved() {
    let root = tempfile::tempdir().unwrap();
    let (old, new) = (root.path().join("old"), root.path().join("new"));
    init(&old, "--storage 5").unwrap();
    std::fs::rename(&old, &new).unwrap();
    assert!(Manifest::read(&new).is_err());
    let refusal = init(&new, "--storage 3").err().unwrap();
    assert!(refusal.to_string().contains("storage-3"), "{refusal}");
    assert_eq!(init(&new, "--brokers 3").unwrap().nodes.len(), 11);
    assert_eq!(settings(&new, "storage-4")["data_dir"].as_str(), new.join("storage-4/data").to_str());
    Manifest::read(&new).unwrap();
}

fn settings(dir: &Path, node: &str) -> Table {
    std::fs::read_to_string(dir.join(node).join("config.toml")).unwrap().parse().unwrap()
}

/// A run with a `--hosts` file that has these storage hosts, and `more` at its end.
fn init_on(dir: &Path, storage: &str, more: &str, flags: &str) -> Result<Manifest> {
    let (file, storage) = (dir.join("hosts.json"), Vec::from_iter(storage.chars()));
    let storage = serde_json::to_string(&storage)?;
    std::fs::write(&file, format!(r#"{{"meta": ["m"], "broker": ["c", "a"], "storage": {storage}{more}}}"#))?;
    init(dir, format!("--gateways 0 --insecure --hosts {} {flags}", file.display()).trim())
}

/// Each node of this role as `HOST:RACK`.
fn racks_of(dir: &Path, role: Role) -> String {
    let nodes = Manifest::read(dir).unwrap().nodes.into_iter().filter(|node| node.role == role);
    let place = |node: Node| {
        let rack = settings(dir, &node.name).remove("rack");
        format!("{}:{}", node.host.unwrap(), rack.as_ref().and_then(|it| it.as_str()).unwrap_or_default())
    };
    Vec::from_iter(nodes.map(place)).join(" ").replace("rack-", "")
}

#[test]
fn all_nodes_of_a_machine_are_in_one_rack() {
    for (storage, flags, expected) in [
        ("aabbcc", "--racks 3", "a:0 a:0 b:1 b:1 c:2 c:2"),
        ("abcd", "--racks 3 --storage 8", "a:0 b:1 c:2 d:0 a:0 b:1 c:2 d:0"),
        ("aabc", "", "a:a a:a b:b c:c"),
        ("abc", "", "a: b: c:"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        init_on(dir.path(), storage, "", flags).unwrap();
        assert_eq!(racks_of(dir.path(), Role::Storage), expected);
        assert!(racks_of(dir.path(), Role::Broker).split(' ').all(|broker| expected.contains(broker)));
    }
    let dir = tempfile::tempdir().unwrap();
    assert!(init_on(dir.path(), "aab", "", "--racks 3").err().unwrap().to_string().contains("on 2"));
}

#[test]
fn the_file_names_the_racks_and_a_new_machine_must_have_one() {
    let dir = tempfile::tempdir().unwrap();
    let zones = |east| format!(r#", "racks": {{"west": ["a", "b"], "north": ["c"], "east": [{east}]}}"#);
    assert!(init_on(dir.path(), "abcd", &zones(r#""d", "a""#), "").is_err());
    init_on(dir.path(), "abcd", &zones(r#""d""#), "").unwrap();
    assert!(init_on(dir.path(), "abcde", &zones(r#""d""#), "").is_err());
    assert!(init_on(dir.path(), "abcde", "", "--racks 3").is_err());
    init_on(dir.path(), "aebcd", &zones(r#""d", "e""#), "").unwrap();
    init(dir.path(), "--storage 6").unwrap();
    assert_eq!(racks_of(dir.path(), Role::Storage), "a:west b:west c:north d:east e:east a:west");
}

#[test]
fn growing_changes_no_node_and_new_ones_are_like_their_fellows() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--racks 3 --credentials /no/vault --set broker:bucket=file:///b --mqtt-port 1883 --doors --threads 2";
    let before = init(dir.path(), &format!("{flags} --base-port 9000 --ack-quorum 3")).unwrap();
    let file = |node: &Node| dir.path().join(&node.name).join("config.toml");
    for node in before.nodes.iter().filter(|node| node.role == Role::Storage) {
        let edited = std::fs::read_to_string(file(node)).unwrap() + "# By hand\njournal_bytes = 33554432\n";
        std::fs::write(file(node), edited).unwrap();
    }
    let as_written = |node: &Node| (serde_json::to_string(node).unwrap(), std::fs::read(file(node)).unwrap());
    let written = Vec::from_iter(before.nodes.iter().map(as_written));

    let after = init(dir.path(), "--storage 5 --brokers 4").unwrap();
    let now = Vec::from_iter(after.nodes.iter().map(as_written));
    assert!(written.iter().all(|node| now.contains(node)));
    assert_eq!(after.service_url, before.service_url + ",127.0.0.1:9118");
    let ports = Vec::from_iter(after.nodes.iter().flat_map(|node| &node.ports));
    assert_eq!(BTreeSet::from_iter(&ports).len(), ports.len());
    for (new, fellow, own) in [
        ("broker-3", "broker-0", &["door", "http", "listen", "mqtt", "name"][..]),
        ("storage-4", "storage-1", &["data_dir", "http", "listen", "name"]),
    ] {
        let (new, fellow) = (settings(dir.path(), new), settings(dir.path(), fellow));
        assert!(new.keys().eq(fellow.keys()));
        assert_eq!(Vec::from_iter(new.keys().filter(|key| new[*key] != fellow[*key])), own);
    }
    assert_eq!(settings(dir.path(), "broker-3")["mqtt"].as_str(), Some("127.0.0.1:1886"));

    init(dir.path(), "--gateways 1").unwrap();
    assert!(["credentials", "mqtt"].iter().all(|key| settings(dir.path(), "gateway-0").contains_key(*key)));
    assert!(init(dir.path(), "--insecure").is_err());
}

#[test]
fn a_host_that_leaves_the_middle_renames_nobody() {
    let dir = tempfile::tempdir().unwrap();
    init_on(dir.path(), "abcd", "", "--racks 3").unwrap();
    assert!(init_on(dir.path(), "acde", "", "--racks 3").is_err());
    std::fs::remove_dir_all(dir.path().join("storage-1")).unwrap();
    let nodes = init_on(dir.path(), "acde", "", "--racks 3").unwrap().nodes;
    let names = nodes.iter().filter(|node| node.role == Role::Storage).map(|node| &node.name);
    assert!(names.eq(["storage-0", "storage-2", "storage-3", "storage-4"]));
    assert_eq!(racks_of(dir.path(), Role::Storage), "a:0 c:2 d:0 e:1");
}
