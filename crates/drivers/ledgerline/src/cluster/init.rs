//! `ledgerline cluster init`: writes each node's configuration and the manifest, and starts nothing.
//!
//! The result depends only on the arguments, so running it on every machine of a cluster gives
//! them all the same files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use ledger::Replication;
use ledger::racks::{self, RACKS_MIN, Racks};
use toml::{Table, Value};
use transport::Host;

use super::gateways;
use super::layout::{Layout, MOST_BROKER_THREADS, Place};
use crate::exposure::Exposure;
use crate::interpret::interpret;
use crate::manifest::{Manifest, Node, Role};
use crate::security::host_dir;
use crate::settings::Setting;

const LOOPBACK: &str = "127.0.0.1";
const DEFAULT_NODES_PER_ROLE: usize = 3;
/// A thread with fewer shards can be neither balanced nor relieved by many others when it dies. See journal/shards.md.
const SHARDS_PER_THREAD: u32 = 6;
const SHARDS_MIN: u32 = 1024;

#[derive(clap::Parser)]
pub struct Args {
    /// Where configuration, data and logs go.
    #[arg(long)]
    dir: PathBuf,
    /// How many brokers [default: 3, or one for each host]
    #[arg(long, value_name = "N")]
    brokers: Option<usize>,
    /// How many storage nodes [default: 3, or one for each host]
    #[arg(long, value_name = "N")]
    storage: Option<usize>,
    /// How many etcd members [default: 3, or one for each host]
    #[arg(long, value_name = "N")]
    meta: Option<usize>,
    /// How many gateways, which the service URL then names [default: none, or one for each host]
    ///
    /// They get clients off a broker whose machine has died in silence. Unless the --hosts file names hosts for them, a
    /// new cluster has them on those of etcd's hosts that run no broker.
    #[arg(long, value_name = "N")]
    gateways: Option<usize>,
    /// Each node gets ten ports, and a gateway 260, counting up from this one.
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    base_port: u16,
    /// Threads of each broker.
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_BROKER_THREADS)))]
    threads: u16,
    /// Has the service URL name the brokers' doors, each of which leads to the whole cluster. With --hosts they are open anyway.
    #[arg(long)]
    doors: bool,
    /// Has the brokers and gateways serve MQTT: the first of each host on this port, and each further one on the next.
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..65_000))]
    mqtt_port: Option<u16>,
    /// How many shards the topics are hashed into. Fixed for the life of the cluster [default: 1024, or with over 170 threads
    /// of brokers the power of two that gives each six or more]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    shards: Option<u32>,
    /// Over how many storage nodes a generation is striped (E).
    #[arg(long, value_name = "N", default_value_t = 3)]
    seats: u8,
    /// How many of them get each entry (Qw).
    #[arg(long, value_name = "N", default_value_t = 3)]
    write_quorum: u8,
    /// How many of those must have synced it before it is acknowledged (Qa).
    #[arg(long, value_name = "N", default_value_t = 2)]
    ack_quorum: u8,
    /// Spreads the storage nodes and the brokers over this many racks. With three or more, the cluster outlives any one.
    #[arg(long, value_name = "N")]
    racks: Option<std::num::NonZeroUsize>,
    /// Separate machines, as JSON: {"meta": ["a"], "storage": ["b", "c", "d"], "broker": ["e"], "gateway": ["f"]}
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Secures the cluster with the folder that `ledgerline security init` made for its hosts.
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Lets the nodes on --hosts listen without credentials.
    #[arg(long, conflicts_with = "credentials")]
    insecure: bool,
    /// Sets a key in the configuration of every node of a role. Repeatable.
    #[arg(long, value_name = "ROLE:KEY=VALUE")]
    set: Vec<RoleSetting>,
}

pub fn run(args: &Args) -> Result<()> {
    let manifest = write(args)?;
    let dir = args.dir.display();
    println!("Laid out {} nodes. Start them with: ledgerline cluster up --dir {dir}", manifest.nodes.len());
    Ok(())
}

/// Checks everything first, so that a refusal leaves no files.
fn write(args: &Args) -> Result<Manifest> {
    let dir = std::path::absolute(&args.dir)?;
    let layout = args.layout()?;
    args.check_quorums(&layout)?;
    ensure!(
        !args.doors || args.threads < MOST_BROKER_THREADS,
        "--doors takes the port of a thread; lower --threads"
    );
    let configs: Vec<_> = layout.places.iter().map(|place| args.config(&dir, &layout, place)).collect();
    for (place, config) in layout.places.iter().zip(&configs) {
        check_keys(place.role, config.clone())
            .with_context(|| format!("in the settings of {}", place.name()))?;
    }
    check_same_cluster(&dir, &layout, &configs)?;
    check_none_dropped(&dir, &layout)?;
    args.check_racks(&layout, &configs, config_file(&dir, &layout.places[0]).exists())?;

    let mut nodes = Vec::new();
    for (place, config) in layout.places.iter().zip(configs) {
        let node = args.node(&dir, place)?;
        let home = dir.join(&node.name);
        durable::create_folder(node.data_dir.as_ref().unwrap_or(&home))
            .with_context(|| format!("cannot create {}", home.display()))?;
        let file = config_file(&dir, place);
        durable::write(&file, config.to_string())
            .with_context(|| format!("cannot write {}", file.display()))?;
        nodes.push(node);
    }
    let service_url = args.secured(layout.service_url(args.doors));
    let manifest = Manifest { system: "ledgerline".into(), service_url, nodes };
    manifest.write(&dir)?;
    Ok(manifest)
}

fn check_keys(role: Role, mut config: Table) -> Result<()> {
    Exposure::take(&mut config)?;
    match role {
        Role::Meta => interpret::<etcd_supervisor::Config>(config).map(drop),
        Role::Storage => interpret::<storage_node::Config>(config).map(drop),
        Role::Broker => Ok(interpret::<broker::Config>(config)?.check_regions()?),
        Role::Gateway => interpret::<gateway::Config>(config).map(drop),
    }
}

/// Running `init` again may add nodes or change their settings. Other etcd members, or other quorums,
/// would be another cluster on top of this one's data.
fn check_same_cluster(dir: &Path, layout: &Layout, configs: &[Table]) -> Result<()> {
    let first_meta = config_file(dir, &layout.places[0]);
    let Ok(text) = transport::text::read(&first_meta) else { return Ok(()) };
    let before: Table = text.parse()?;
    // An empty file says nothing about the cluster, so it is no reason to advise deleting that.
    if before.is_empty() {
        return Ok(());
    }
    for key in ["members", "shards", "seats", "write_quorum", "ack_quorum"] {
        ensure!(
            before.get(key) == configs[0].get(key),
            "{} holds a cluster with different {key}: choose another --dir, or delete that one",
            dir.display()
        );
    }
    Ok(())
}

/// A node that is left out of the manifest could no longer be started or stopped, and others would take its ports.
fn check_none_dropped(dir: &Path, layout: &Layout) -> Result<()> {
    for Node { name, .. } in Manifest::read_even_if_moved(dir).into_iter().flat_map(|earlier| earlier.nodes) {
        ensure!(
            layout.places.iter().any(|place| place.name() == name) || !dir.join(&name).exists(),
            "{} holds a cluster with the node {name}, which these flags leave out: give the same --storage, \
             --brokers and --gateways as before, or move that node's folder away once the cluster no longer needs it",
            dir.display()
        );
    }
    Ok(())
}

fn config_file(dir: &Path, place: &Place) -> PathBuf {
    dir.join(place.name()).join("config.toml")
}

fn data_dir(dir: &Path, place: &Place) -> Option<PathBuf> {
    matches!(place.role, Role::Meta | Role::Storage).then(|| dir.join(place.name()).join("data"))
}

impl Args {
    fn layout(&self) -> Result<Layout> {
        let listed = self.hosts.as_deref().map(read_hosts).transpose()?;
        let mut layout = Layout::new(self.base_port);
        for (role, count) in Role::START_ORDER.into_iter().zip([self.meta, self.storage, self.brokers]) {
            let hosts = match &listed {
                Some(listed) => listed.get(&role).cloned().unwrap_or_default(),
                None => vec![Host::loopback(); DEFAULT_NODES_PER_ROLE],
            };
            ensure!(!hosts.is_empty(), "the --hosts file must name a host for \"{}\"", role.name());
            ensure!(count != Some(0), "a cluster needs at least one {} node", role.name());
            layout.add(role, count.unwrap_or(hosts.len()), &hosts)?;
        }
        let named = listed.as_ref().and_then(|listed| listed.get(&Role::Gateway).cloned());
        let vault = self.credentials.as_deref();
        gateways::add(
            &mut layout,
            gateways::Wish { count: self.gateways, named, dir: &self.dir, vault, is_local: listed.is_none() },
        )?;
        // A vault that is not here may be made later, or lie on the nodes' own machines.
        if let Some(vault) = vault.filter(|vault| vault.exists()) {
            let hosts =
                Role::START_ORDER.into_iter().flat_map(|role| layout.of(role)).map(|place| &place.host);
            let missing = hosts.filter(|host| !host_dir(vault, host).is_dir()).map(|host| host.bare());
            let missing = Vec::from_iter(std::collections::BTreeSet::from_iter(missing)).join(",");
            let vault = vault.display();
            ensure!(
                missing.is_empty(),
                "{vault} has no certificate for {missing}; run `ledgerline security init --dir {vault} --hosts {missing}`"
            );
        }
        Ok(layout)
    }

    /// A cluster that exists keeps its number, however it has grown.
    fn shards(&self, layout: &Layout) -> u32 {
        let existing = || {
            let before: Table =
                transport::text::read(&config_file(&self.dir, &layout.places[0])).ok()?.parse().ok()?;
            before.get("shards")?.as_integer()?.try_into().ok()
        };
        let brokers = layout.places.iter().filter(|place| place.role == Role::Broker).count() as u32;
        let suited = (SHARDS_PER_THREAD * brokers * u32::from(self.threads)).next_power_of_two();
        self.shards.or_else(existing).unwrap_or(suited.max(SHARDS_MIN))
    }

    fn check_quorums(&self, layout: &Layout) -> Result<()> {
        ensure!(
            (1..=self.write_quorum).contains(&self.ack_quorum) && self.write_quorum <= self.seats,
            "choose 1 <= --ack-quorum <= --write-quorum <= --seats"
        );
        let storage = layout.places.iter().filter(|place| place.role == Role::Storage).count();
        ensure!(storage >= self.seats.into(), "{0} seats need --storage {0} or more", self.seats);
        Ok(())
    }

    /// A cluster that exists is only told, since it runs all the same and may need these settings to grow.
    fn check_racks(&self, layout: &Layout, configs: &[Table], exists: bool) -> Result<()> {
        let replication = Replication::new(self.seats, self.write_quorum, self.ack_quorum)?;
        let storage = layout.places.iter().zip(configs).filter(|(place, _)| place.role == Role::Storage);
        let names: Vec<_> = storage.map(|(_, config)| racks::named(config.get("rack")?.as_str())).collect();
        let racks: Racks = names.iter().map(Option::as_ref).collect();
        let seats = replication.seats();
        let problem = match racks.shortfall(replication) {
            Some(shortfall) if racks.count() >= RACKS_MIN => {
                format!("{shortfall}; choose --ack-quorum 2 or more")
            }
            Some(shortfall) => {
                if racks.count() > 0 || self.hosts.is_some() {
                    println!("{shortfall}. Three racks prevent that.");
                }
                return Ok(());
            }
            None if racks.room_for(replication, seats) == seats => return Ok(()),
            None => format!(
                "{seats} seats cannot be spread over these {} racks without {} seats of one write set in one of \
                 them, which could then confirm a message alone; choose fewer --seats, or more --racks",
                racks.count(),
                self.ack_quorum
            ),
        };
        ensure!(exists, problem);
        println!("Note: {problem}.");
        Ok(())
    }

    fn config(&self, dir: &Path, layout: &Layout, place: &Place) -> Table {
        let interface = if self.hosts.is_some() { "0.0.0.0" } else { LOOPBACK };
        let address = |port: u16| Value::from(format!("{interface}:{port}"));
        let mut config = Table::new();
        let mut put = |key: &str, value: Value| config.insert(key.to_owned(), value);
        put("name", place.name().into());
        put("listen", address(place.port));
        put("http", address(place.http_port()));
        put("advertise", place.host.as_str().into());
        if let Some(data_dir) = data_dir(dir, place) {
            put("data_dir", data_dir.display().to_string().into());
        }
        if let Some(vault) = &self.credentials {
            let own = host_dir(vault, &place.host);
            put("credentials", std::path::absolute(&own).unwrap_or(own).display().to_string().into());
        } else if self.insecure {
            put("insecure", true.into());
        }
        // A new cluster that names one rack waits for a second.
        if let Some(racks) =
            self.racks.filter(|racks| racks.get() > 1 && matches!(place.role, Role::Storage | Role::Broker))
        {
            put("rack", format!("rack-{}", place.index % racks).into());
        }
        match place.role {
            Role::Meta => {
                put("peer_listen", address(place.peer_port()));
                put("members", layout.etcd_members().into());
                put("shards", self.shards(layout).into());
                put("seats", self.seats.into());
                put("write_quorum", self.write_quorum.into());
                put("ack_quorum", self.ack_quorum.into());
            }
            Role::Storage => {
                put("etcd", layout.etcd_endpoints().into());
            }
            Role::Broker => {
                put("etcd", layout.etcd_endpoints().into());
                put("threads", u32::from(self.threads).into());
                if self.has_doors() {
                    put("door", address(place.door_port()));
                }
                let gateways = BTreeSet::from_iter(layout.of(Role::Gateway).map(|it| it.host.as_str()));
                if !gateways.is_empty() {
                    put("allowed_hosts", Vec::from_iter(gateways).into());
                }
            }
            Role::Gateway => {
                put("etcd", layout.etcd_endpoints().into());
                put("broker_http", address(place.broker_http_port()));
            }
        }
        let has_devices = |place: &Place| matches!(place.role, Role::Broker | Role::Gateway);
        if let Some(first) = self.mqtt_port.filter(|_| has_devices(place)) {
            let is_before =
                |other: &&Place| has_devices(other) && other.host == place.host && other.port < place.port;
            put("mqtt", address(first + layout.places.iter().filter(is_before).count() as u16));
        }
        self.set.iter().for_each(|set| set.apply(place.role, &mut config));
        config
    }

    /// On separate machines, some clients may be able to reach only one port.
    fn has_doors(&self) -> bool {
        let mut set = Table::new();
        self.set.iter().for_each(|setting| setting.apply(Role::Broker, &mut set));
        let is_port_free = self.threads < MOST_BROKER_THREADS && !set.contains_key("threads");
        self.doors || (self.hosts.is_some() && is_port_free)
    }

    fn secured(&self, url: String) -> String {
        match self.credentials {
            Some(_) => url.replacen("pulsar://", "pulsar+ssl://", 1).replacen("http://", "https://", 1),
            None => url,
        }
    }

    fn node(&self, dir: &Path, place: &Place) -> Result<Node> {
        let program = std::env::current_exe()?.display().to_string();
        let config = config_file(dir, place).display().to_string();
        let http = self.secured(place.http_url(place.http_port()));
        Ok(Node {
            name: place.name(),
            role: place.role,
            host: self.hosts.as_ref().map(|_| place.host.to_string()),
            command: vec![program, place.role.name().into(), "--config".into(), config],
            data_dir: data_dir(dir, place),
            ports: place.ports(self.threads, self.has_doors()),
            ready_url: format!("{http}/ready"),
            metrics_url: format!("{http}/metrics"),
        })
    }
}

fn read_hosts(file: &Path) -> Result<BTreeMap<Role, Vec<Host>>> {
    let text = transport::text::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    serde_json::from_str(&text)
        .with_context(|| format!("{} must map each role to a list of host names", file.display()))
}

/// `ROLE:KEY=VALUE`.
#[derive(Clone)]
pub struct RoleSetting {
    role: Role,
    setting: Setting,
}

impl RoleSetting {
    /// The kind of node that it is for.
    pub fn role(&self) -> Role {
        self.role
    }

    pub fn apply(&self, role: Role, config: &mut Table) {
        if self.role == role {
            self.setting.apply(config);
        }
    }
}

impl FromStr for RoleSetting {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (role, setting) = text.split_once(':').ok_or("write it as ROLE:KEY=VALUE")?;
        let role = Role::START_ORDER.into_iter().find(|known| known.name() == role);
        Ok(Self {
            role: role.ok_or("the roles are meta, storage, broker and gateway")?,
            setting: setting.parse()?,
        })
    }
}

#[cfg(test)]
mod tests {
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
            let text = format!(
                r#"{{"meta": ["a", "b", "c"], "storage": ["d", "e", "f"], "broker": ["c"]{gateway}}}"#
            );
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
        let refusal = init(dir.path(), "--brokers 3").err().unwrap();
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
        let refusal = init(&new, "--brokers 3").err().unwrap();
        assert!(refusal.to_string().contains("storage-3"), "{refusal}");
    }
}
