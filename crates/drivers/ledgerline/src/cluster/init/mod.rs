//! `ledgerline cluster init`: writes each node's configuration and the manifest, and starts nothing.
//!
//! The result depends only on the arguments and on [what the directory holds](super::earlier), so the same runs on every
//! machine of a cluster give them all the same files.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ledger::Replication;
use ledger::racks::{RACKS_MIN, Racks, named};
use toml::Table;
use transport::Host;

use super::earlier::Earlier;
use super::hosts::Hosts;
use super::layout::{Layout, as_before, in_turn};
use super::node_settings::{Plan, RoleSetting};
use super::place::{MOST_BROKER_THREADS, Place};
use super::{gateways, racks};
use crate::exposure::Exposure;
use crate::interpret::interpret;
use crate::maintenance::spread::find_split;
use crate::manifest::{Manifest, Node, Role};
use crate::security::host_dir;

const DEFAULT_NODES_PER_ROLE: usize = 3;
const DEFAULT_BASE_PORT: u16 = 7000;
/// A thread with fewer shards can be neither balanced nor relieved by many others when it dies. See journal/shards.md.
const SHARDS_PER_THREAD: u32 = 6;
const SHARDS_MIN: u32 = 1024;

#[derive(clap::Parser)]
pub struct Args {
    /// Where configuration, data and logs go.
    ///
    /// If it holds a cluster, that keeps its nodes and their settings, and only what the other flags name is added or changed.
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
    /// Each node gets ten ports, and a gateway 260, counting up from this one [default: 7000]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Threads of each broker [default: 1]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_BROKER_THREADS)))]
    threads: Option<u16>,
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
    /// Over how many storage nodes a generation is striped (E) [default: 3]
    #[arg(long, value_name = "N")]
    seats: Option<u8>,
    /// How many of them get each entry (Qw) [default: 3]
    #[arg(long, value_name = "N")]
    write_quorum: Option<u8>,
    /// How many of those must have synced it before it is acknowledged (Qa) [default: 2]
    #[arg(long, value_name = "N")]
    ack_quorum: Option<u8>,
    /// Deals the machines of the storage nodes and the brokers out to this many racks in turn. With three or more, the cluster outlives any one.
    #[arg(long, value_name = "N")]
    racks: Option<std::num::NonZeroUsize>,
    /// Separate machines, as JSON: {"meta": ["a"], "storage": ["b", "c", "d"], "broker": ["e"], "gateway": ["f"]}
    ///
    /// It may name the machines' racks too, in place of --racks: "racks": {"west": ["b", "e"], "north": ["c"], "east": ["d"]}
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
    let earlier = Earlier::read(&dir)?;
    let hosts = args.hosts.as_deref().map(Hosts::read).transpose()?;
    let is_on_hosts = hosts.is_some() || earlier.is_on_hosts();
    let vault = args.credentials.clone().or_else(|| earlier.vault());
    let layout = args.layout(&earlier, hosts.as_ref(), vault.as_deref())?;
    let threads = args.threads.or(earlier.threads()).unwrap_or(1);
    let replication = args.replication(&earlier, &layout)?;
    let shards = args.shards(&earlier, &layout, threads);
    args.check_same_cluster(&earlier, &layout)?;
    let wish = racks::Wish { count: args.racks.map(Into::into), named: hosts.unwrap_or_default().racks()? };
    let plan = Plan {
        dir: &dir,
        layout: &layout,
        earlier: &earlier,
        is_on_hosts,
        racks: racks::assign(&layout, &earlier, &wish)?,
        vault,
        is_vault_told: args.credentials.is_some(),
        is_insecure: args.insecure,
        threads: args.threads,
        opens_doors: args.opens_doors(&earlier, threads),
        mqtt_port: args.mqtt_port,
        shards,
        replication,
        set: &args.set,
    };
    let configs = plan.settings();
    for (place, config) in layout.places.iter().zip(&configs) {
        check_keys(place.role, config.clone())
            .with_context(|| format!("in the settings of {}", place.name()))?;
        ensure!(
            !place.has_door(config) || threads < MOST_BROKER_THREADS,
            "a door takes the port of a thread; lower --threads"
        );
    }
    check_racks(&plan, &configs)?;

    let mut nodes = Vec::new();
    for (place, config) in layout.places.iter().zip(&configs) {
        nodes.push(node(&plan, place, config, threads)?);
        write_node(&plan, place, config)?;
    }
    let brokers = layout.places.iter().zip(&configs).find(|(place, _)| place.role == Role::Broker);
    let url = layout.service_url(args.doors || earlier.is_called_at_doors());
    let service_url = secured(url, brokers.expect("a cluster has a broker").1);
    let manifest = Manifest { system: "ledgerline".into(), service_url, nodes };
    manifest.write(&dir)?;
    Ok(manifest)
}

/// A file whose settings stay is not touched, so it keeps its comments too.
fn write_node(plan: &Plan, place: &Place, config: &Table) -> Result<()> {
    let before = plan.earlier.at(place).and_then(|laid| laid.settings());
    if before == Some(config) {
        return Ok(());
    }
    let (home, file) = (plan.dir.join(place.name()), place.config_file(plan.dir));
    durable::create_folder(&place.data_dir(plan.dir).filter(|_| before.is_none()).unwrap_or(home.clone()))
        .with_context(|| format!("cannot create {}", home.display()))?;
    durable::write(&file, config.to_string()).with_context(|| format!("cannot write {}", file.display()))?;
    if let Some(before) = before {
        let changed = config.iter().filter(|(key, value)| before.get(*key) != Some(value));
        let keys = Vec::from_iter(changed.map(|(key, _)| key.as_str())).join(", ");
        println!("{} takes up new settings at its next start: {keys}.", place.name());
    }
    Ok(())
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

/// A cluster that exists is only told, since it runs all the same and may need these settings to grow.
fn check_racks(plan: &Plan, configs: &[Table]) -> Result<()> {
    let storage = || plan.layout.places.iter().zip(configs).filter(|(place, _)| place.role == Role::Storage);
    let names = Vec::from_iter(storage().map(|(_, config)| named(config.get("rack")?.as_str())));
    let racks: Racks = names.iter().map(Option::as_ref).collect();
    let machines =
        storage().zip(&names).filter_map(|((it, _), rack)| Some((it.host.clone(), rack.as_deref()?)));
    let (replication, seats) = (plan.replication, plan.replication.seats());
    let problem = match (find_split(machines), racks.shortfall(replication)) {
        (Some(split), _) => split,
        (None, Some(shortfall)) if racks.count() >= RACKS_MIN => {
            format!("{shortfall}; choose --ack-quorum 2 or more")
        }
        (None, Some(shortfall)) => {
            if racks.count() > 0 || plan.is_on_hosts {
                println!("{shortfall}. Three racks prevent that.");
            }
            return Ok(());
        }
        (None, None) if racks.room_for(replication, seats) == seats => return Ok(()),
        (None, None) => format!(
            "{seats} seats cannot be spread over these {} racks without {} seats of one write set in one of \
             them, which could then confirm a message alone; choose fewer --seats, or more --racks",
            racks.count(),
            replication.ack_quorum()
        ),
    };
    ensure!(plan.earlier.exists(), problem);
    println!("Note: {problem}.");
    Ok(())
}

fn secured(url: String, config: &Table) -> String {
    match config.contains_key("credentials") {
        true => url.replacen("pulsar://", "pulsar+ssl://", 1).replacen("http://", "https://", 1),
        false => url,
    }
}

fn node(plan: &Plan, place: &Place, config: &Table, threads: u16) -> Result<Node> {
    // Which binary a node runs is for `cluster up --binary` to change.
    let program = match plan.earlier.at(place).and_then(|laid| laid.node.command.first()) {
        Some(program) => program.clone(),
        None => std::env::current_exe()?.display().to_string(),
    };
    let file = place.config_file(plan.dir).display().to_string();
    let http = secured(place.http_url(place.http_port()), config);
    Ok(Node {
        name: place.name(),
        role: place.role,
        host: plan.is_on_hosts.then(|| place.host.to_string()),
        command: vec![program, place.role.name().into(), "--config".into(), file],
        data_dir: config.get("data_dir").and_then(|dir| dir.as_str()).map(PathBuf::from),
        ports: place.ports(threads, place.has_door(config)),
        ready_url: format!("{http}/ready"),
        metrics_url: format!("{http}/metrics"),
    })
}

impl Args {
    fn layout(&self, earlier: &Earlier, listed: Option<&Hosts>, vault: Option<&Path>) -> Result<Layout> {
        let mut layout = Layout::new(self.base_port.or(earlier.base_port()).unwrap_or(DEFAULT_BASE_PORT));
        for (role, count) in Role::START_ORDER.into_iter().zip([self.meta, self.storage, self.brokers]) {
            ensure!(count != Some(0), "a cluster needs at least one {} node", role.name());
            let hosts = match listed.map(|listed| listed.of(role).map_or(&[][..], Vec::as_slice)) {
                Some(hosts) => {
                    let needed = earlier.of(role).filter(|laid| laid.has_folder).count();
                    in_turn(hosts, count.unwrap_or(hosts.len().max(needed)))
                }
                None if earlier.exists() => as_before(role, count, earlier),
                None => vec![Host::loopback(); count.unwrap_or(DEFAULT_NODES_PER_ROLE)],
            };
            ensure!(!hosts.is_empty(), "the --hosts file must name a host for \"{}\"", role.name());
            layout.add(role, hosts, earlier)?;
        }
        let named = listed.and_then(|listed| listed.of(Role::Gateway).cloned());
        let is_local = listed.is_none() && !earlier.is_on_hosts();
        gateways::add(&mut layout, earlier, gateways::Wish { count: self.gateways, named, vault, is_local })?;
        // A vault that is not here may be made later, or lie on the nodes' own machines.
        if let Some(vault) = vault.filter(|vault| vault.exists()) {
            let hosts = layout.places.iter().map(|place| &place.host);
            let missing = hosts.filter(|host| !host_dir(vault, host).is_dir()).map(|host| host.bare());
            let missing = Vec::from_iter(BTreeSet::from_iter(missing)).join(",");
            let vault = vault.display();
            ensure!(
                missing.is_empty(),
                "{vault} has no certificate for {missing}; run `ledgerline security init --dir {vault} --hosts {missing}`"
            );
        }
        Ok(layout)
    }

    /// Other etcd members, or other quorums, would be another cluster on top of this one's data.
    fn check_same_cluster(&self, earlier: &Earlier, layout: &Layout) -> Result<()> {
        let dir = self.dir.display();
        let members = layout.of(Role::Meta).map(Place::name);
        ensure!(
            !earlier.exists() || members.eq(earlier.of(Role::Meta).map(|laid| laid.place.name())),
            "{dir} holds a cluster with different members, and this command neither adds nor moves one: name them as \
             before, or choose another --dir for a new cluster"
        );
        let quorums =
            [("seats", self.seats), ("write_quorum", self.write_quorum), ("ack_quorum", self.ack_quorum)];
        let quorums = quorums.map(|(key, told)| (key, told.map(u32::from)));
        let numbers = [("shards", self.shards)].into_iter().chain(quorums);
        let numbers = numbers.map(|(key, told)| (key, told, earlier.number(Role::Meta, key)));
        let ports = ("ports", self.base_port.map(u32::from), earlier.base_port().map(u32::from));
        for (key, told, had) in numbers.chain([ports]) {
            ensure!(
                told.zip(had).is_none_or(|(told, had)| told == had),
                "{dir} holds a cluster with different {key}: leave that flag out, or choose another --dir for a new cluster"
            );
        }
        ensure!(
            !self.insecure || earlier.any("credentials").is_none(),
            "{dir} holds a secured cluster, and this command never turns security off: leave --insecure out"
        );
        Ok(())
    }

    /// A cluster that exists keeps its number, however it has grown.
    fn shards(&self, earlier: &Earlier, layout: &Layout, threads: u16) -> u32 {
        let brokers = layout.of(Role::Broker).count() as u32;
        let suited = (SHARDS_PER_THREAD * brokers * u32::from(threads)).next_power_of_two();
        self.shards.or(earlier.number(Role::Meta, "shards")).unwrap_or(suited.max(SHARDS_MIN))
    }

    fn replication(&self, earlier: &Earlier, layout: &Layout) -> Result<Replication> {
        let or = |told: Option<u8>, key, default| told.or(earlier.number(Role::Meta, key)).unwrap_or(default);
        let (seats, write_quorum) = (or(self.seats, "seats", 3), or(self.write_quorum, "write_quorum", 3));
        let ack_quorum = or(self.ack_quorum, "ack_quorum", 2);
        ensure!(
            (1..=write_quorum).contains(&ack_quorum) && write_quorum <= seats,
            "choose 1 <= --ack-quorum <= --write-quorum <= --seats"
        );
        ensure!(
            layout.of(Role::Storage).count() >= seats.into(),
            "{seats} seats need --storage {seats} or more"
        );
        Ok(Replication::new(seats, write_quorum, ack_quorum)?)
    }

    /// On separate machines, some clients may be able to reach only one port.
    fn opens_doors(&self, earlier: &Earlier, threads: u16) -> bool {
        let mut set = Table::new();
        self.set.iter().for_each(|setting| setting.apply(Role::Broker, &mut set));
        let is_port_free = threads < MOST_BROKER_THREADS && !set.contains_key("threads");
        self.doors || (self.hosts.is_some() && is_port_free && !earlier.exists())
    }
}

#[cfg(test)]
mod tests;
