//! The commands that go through a broker's admin API, as `pulsar-admin`'s do.

mod client;
pub mod feeds;
pub mod namespaces;
pub mod output;
pub mod subscriptions;
pub mod tenants;
pub mod topics;

use std::env;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use records::TopicName;

pub use self::client::Client;
use self::output::Shown;
use crate::context::{self, Context};
use crate::manifest::{Manifest, Role};

const STANDALONE: &str = "http://127.0.0.1:8080";

/// A verb, with how to reach the cluster and how to print its answer.
#[derive(clap::Args)]
pub struct Args<Verb: clap::Subcommand> {
    #[command(subcommand)]
    verb: Verb,
    /// A broker's HTTP port [default: $LEDGERLINE_ADMIN_URL, the context's, or http://127.0.0.1:8080]
    ///
    /// With security, set LEDGERLINE_CREDENTIALS and LEDGERLINE_TOKEN too.
    #[arg(long, global = true)]
    url: Option<String>,
    /// The directory that `cluster init` wrote, in place of --url.
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// Print the API's answer instead of a table.
    #[arg(long, global = true)]
    json: bool,
}

impl<Verb: clap::Subcommand> Args<Verb> {
    pub fn run(self, carry_out: impl FnOnce(Verb, &Client) -> Result<Shown>) -> Result<()> {
        ensure!(
            self.url.is_none() || self.dir.is_none(),
            "--url and --dir each name a cluster; give one of them"
        );
        let Shown { json, text } =
            carry_out(self.verb, &Client::of(&locate(self.url, self.dir, Vec::new())?)?)?;
        output::print(&if self.json { format!("{json:#}") } else { text })
    }
}

/// Finds the cluster that a command's flags, the environment or the context name, and installs a client's credentials.
pub fn locate(url: Option<String>, dir: Option<PathBuf>, etcd: Vec<String>) -> Result<Context> {
    let is_unnamed = dir.is_none() && etcd.is_empty() && !context::is_chosen();
    let inherited = env::var("LEDGERLINE_ADMIN_URL").ok().filter(|_| is_unnamed);
    context::reach_as_client(Context {
        dir,
        etcd,
        admin_url: Vec::from_iter(url.or(inherited)),
        ..Context::default()
    })
}

impl Client {
    /// The client of a cluster that has been [located](locate).
    pub fn of(cluster: &Context) -> Result<Self> {
        let urls = match cluster {
            Context { admin_url, .. } if !admin_url.is_empty() => admin_url.clone(),
            Context { dir: Some(dir), .. } => {
                let brokers = Manifest::read(dir)?.nodes.into_iter().filter(|node| node.role == Role::Broker);
                brokers.map(|node| node.ready_url.trim_end_matches("/ready").to_owned()).collect()
            }
            Context { etcd, .. } if !etcd.is_empty() => crate::maintenance::broker_urls(etcd)?,
            other if other.names_a_cluster() => {
                bail!("the context has no HTTP port; give it one with `context set --admin-url`")
            }
            _ => vec![STANDALONE.into()],
        };
        Ok(Self::new(urls.iter().map(|url| transport::node_url(url)).collect::<Result<_, _>>()?))
    }
}

/// The topic's part of a path.
fn path_of(topic: &TopicName) -> String {
    format!("{}/{}", topic.namespace(), admin_api::escape(topic.local_name()))
}

/// The same for the routes of schemas and feeds, where a non-persistent topic would pass for its persistent namesake.
fn persistent_path_of(topic: &TopicName) -> Result<String> {
    anyhow::ensure!(
        topic.is_persistent(),
        "this command takes only a persistent topic, which {topic} is not"
    );
    Ok(path_of(topic))
}

/// The path of a topic, in its own domain.
fn route_of(topic: &TopicName) -> String {
    format!("{}/{}", topic.domain(), path_of(topic))
}

/// Rounds an age up, so that no message goes sooner than was asked.
pub fn whole_seconds(age: Duration) -> u64 {
    age.as_secs().saturating_add(u64::from(age.subsec_nanos() > 0))
}
