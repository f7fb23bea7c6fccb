//! `ledgerline standalone`: the real broker and storage node as threads of one process, over an
//! embedded metadata store. Every promise holds, except that there is one copy of everything.

use std::io::Write;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ledger::{ClusterId, ClusterSettings, Replication};
use metadata::{Embedded, Location};
use serde::de::DeserializeOwned;
use toml::{Table, toml};

use crate::cluster::RoleSetting;
use crate::exposure::Exposure;
use crate::interpret::interpret;
use crate::maintenance::{METADATA_FILE, accept_loss};
use crate::manifest::{Role, get};

/// Few, because one broker owns them all, and must recover each at every start.
const SHARDS: u32 = 8;
const LOOPBACK: &str = "127.0.0.1";
const JOURNAL_BYTES: u32 = 64 << 20;
const POLL: Duration = Duration::from_millis(5);

#[derive(clap::Args)]
pub struct Args {
    /// Where all data is kept, from one run to the next.
    #[arg(long)]
    dir: PathBuf,
    /// Where to serve Pulsar clients.
    #[arg(long, default_value_t = 6650, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Where to serve HTTP.
    #[arg(long, value_name = "PORT", default_value_t = 8080, value_parser = clap::value_parser!(u16).range(1..))]
    http_port: u16,
    /// Where to serve devices that speak MQTT, such as 1883. Without it they are not served.
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    mqtt_port: Option<u16>,
    // It makes the ports reachable from outside. It is off by default because they then take anyone. Turn it on in a
    // container. See journal/off-by-default.md.
    /// Serve every address of this machine, as a container must, and let anyone in. By default only loopback is served.
    #[arg(long)]
    insecure: bool,
    /// Where clients reach this process. Without it they keep to the address that they have called, even a forwarded one,
    /// but those with an http:// service URL are sent to loopback.
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise: Option<String>,
    /// Further host names by which the HTTP port is reached. Other names are refused, to keep web pages out.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    allowed_hosts: Vec<String>,
    /// Sets a key of the broker or the storage node; docs/reference/settings.md lists them. Repeatable.
    #[arg(long, value_name = "ROLE:KEY=VALUE")]
    set: Vec<RoleSetting>,
}

pub fn run(args: &Args) -> Result<()> {
    let is_for = |role| args.set.iter().any(|set| set.role() == role);
    ensure!(!is_for(Role::Meta), "standalone has no etcd member, so `--set meta:...` would have no effect");
    ensure!(!is_for(Role::Gateway), "standalone has no gateway, so `--set gateway:...` would have no effect");
    crate::process::return_large_buffers_at_once();
    crate::warm_memory::keep()?;
    let (mut broker, mut storage) = (args.broker()?, args.storage()?);
    std::fs::create_dir_all(&args.dir).with_context(|| format!("cannot create {}", args.dir.display()))?;
    let replication = Replication::new(1, 1, 1)?;
    let settings = ClusterSettings { id: ClusterId(rand::random()), shards: SHARDS, replication };
    let metadata_file = args.dir.join(METADATA_FILE);
    for file in Embedded::files(&metadata_file) {
        storage_node::drop_cached_pages(&file).with_context(|| format!("cannot sync {}", file.display()))?;
    }
    let embedded = Embedded::open_as_it_is(&metadata_file)?;
    upgrade::standalone(&embedded)?;
    let metadata = Location::Embedded(embedded.start(settings)?);
    durable::sync_names(&args.dir).with_context(|| format!("cannot sync {}", args.dir.display()))?;
    if let Err(error) = accept_loss::serve_standalone(&args.dir, metadata.clone()) {
        tracing::warn!("`ledgerline cluster accept-loss` cannot reach this process: {error:#}");
    }
    broker.etcd = metadata.clone();
    storage.etcd = metadata;
    // Tried now, or whoever holds the HTTP port could be taken for us, and called ready.
    let mqtt = broker.mqtt.map(|address| ("--mqtt-port", address));
    for (flag, address) in [("--port", broker.listen), ("--http-port", broker.http)].into_iter().chain(mqtt) {
        transport::bind(address).map_err(|error| {
            anyhow!("cannot listen on {address}: {error}; free it, or choose another {flag}")
        })?;
    }

    let ready_url = format!("http://{}/ready", broker.http);
    let greeting = format!(
        "Ready for clients at pulsar://{}:{}, with the console at http://{}\n\
         Standalone keeps a single copy of its data, in {}. If that disk is lost, so are the messages.",
        broker.advertise.host,
        broker.advertised_port(),
        broker.http,
        args.dir.display()
    );
    let (stopped, outcomes) = mpsc::channel::<Result<()>>();
    let storage_stopped = stopped.clone();
    thread::spawn(move || storage_stopped.send(storage_node::run(storage).map_err(Into::into)));
    thread::spawn(move || stopped.send(broker::run(broker).map_err(Into::into)));
    thread::spawn(move || {
        while get(&ready_url).is_err() {
            thread::sleep(POLL);
        }
        // `println!` would end the process if the output is on a full disk.
        _ = writeln!(std::io::stdout(), "{greeting}");
    });
    // Both hear a signal and stop. If one fails, the other ends with the process.
    outcomes.into_iter().collect()
}

impl Args {
    fn broker(&self) -> Result<broker::Config> {
        let (insecure, advertise) = (self.insecure, self.advertise.as_deref().unwrap_or(LOOPBACK));
        let interface = if insecure { "0.0.0.0" } else { LOOPBACK };
        let [listen, http] = [self.port, self.http_port].map(|port| format!("{interface}:{port}"));
        let allowed_hosts = self.allowed_hosts.clone();
        let mut broker: broker::Config = self.config(
            Role::Broker,
            toml! {
                listen = listen
                http = http
                advertise = advertise
                allowed_hosts = allowed_hosts
                insecure = insecure
                threads = 1
                cluster_name = "standalone"
            },
        )?;
        broker.mqtt = self.mqtt_port.map(|port| (broker.listen.ip(), port).into()).or(broker.mqtt);
        if self.advertise.is_none() {
            broker.door.get_or_insert(broker.listen);
        }
        Ok(broker)
    }

    fn storage(&self) -> Result<storage_node::Config> {
        let data_dir = self.dir.join("storage").display().to_string();
        self.config(
            Role::Storage,
            toml! {
                listen = "127.0.0.1:0"
                http = "127.0.0.1:0"
                advertise = LOOPBACK
                data_dir = data_dir
                journal_bytes = JOURNAL_BYTES
            },
        )
    }

    fn config<Config: DeserializeOwned>(&self, role: Role, mut table: Table) -> Result<Config> {
        table.extend(toml! {
            name = "standalone"
            etcd = []
        });
        self.set.iter().for_each(|set| set.apply(role, &mut table));
        let has_own_etcd = table["etcd"].as_array().is_some_and(Vec::is_empty);
        ensure!(
            has_own_etcd,
            "standalone keeps its metadata in --dir, so the key `etcd` would have no effect"
        );
        Exposure::take(&mut table)?.install()?;
        interpret(table).with_context(|| format!("in --set {}", role.name()))
    }
}
