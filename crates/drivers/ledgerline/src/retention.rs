//! `ledgerline retention`: a namespace's policy. The brokers that own its topics apply it.
//!
//! Every change goes through a broker's admin API, which alone knows when a change holds everywhere. Whoever can reach
//! etcd reads the limits there, which works without any broker.

use std::time::Duration;

use admin_api::{LimitChange, Limits as Stored};
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use metadata::limits;
use records::{BacklogPolicy, LimitKinds, Retention};
use serde_json::{Value, json};
use transport::credentials;

use crate::maintenance::{Access, running_brokers};
use crate::rest::{self, whole_seconds};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a namespace's retention.
    Get {
        #[command(flatten)]
        namespace: Namespace,
        /// Print JSON instead, in seconds and bytes.
        #[arg(long)]
        json: bool,
    },
    /// Change the limits that are given, and keep the others. The value `none` removes a limit.
    Set(Limits),
    /// After a restore of etcd, list the limits that drop nothing until they are confirmed, and confirm them all.
    Confirm(Confirmation),
}

#[derive(clap::Args)]
pub struct Confirmation {
    #[command(flatten)]
    access: Access,
    /// Let them all drop messages again. Without this, they are only listed.
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct Namespace {
    /// Such as public/default.
    #[arg(value_name = "TENANT/NAMESPACE", value_parser = namespace)]
    name: String,
    /// A broker's HTTP port [default: $LEDGERLINE_ADMIN_URL, the context's, or http://127.0.0.1:8080]
    #[arg(long, conflicts_with_all = ["dir", "etcd"])]
    url: Option<String>,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("any").args(["age", "size", "backlog", "ttl"]).required(true).multiple(true))]
pub struct Limits {
    #[command(flatten)]
    namespace: Namespace,
    /// Messages that every subscription has acked may go at this age, such as 46h.
    #[arg(long, value_parser = seconds)]
    age: Option<Limit>,
    /// They may also go when their topic holds more than this, such as 10GiB.
    #[arg(long, value_parser = bytes)]
    size: Option<Limit>,
    /// How far a subscription may lag. Beyond it, by default, it skips its oldest UNACKED messages.
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    backlog: Option<Limit>,
    /// Beyond the backlog limit, hold up the topic's producers instead. Later changes of the limit keep this.
    #[arg(long, requires = "backlog")]
    hold: bool,
    /// Beyond the backlog limit, go back to skipping.
    #[arg(long, requires = "backlog", conflicts_with = "hold")]
    skip: bool,
    /// UNACKED messages go too at this age.
    #[arg(long, value_name = "AGE", value_parser = time_to_live)]
    ttl: Option<Limit>,
}

/// A flag's value. `None` removes the limit.
#[derive(Clone, Copy)]
struct Limit(Option<u64>);

const NONE: &str = "none";
/// How long the storage nodes are given to note that a limit has been lifted.
const SAVING_PATIENCE: std::time::Duration = std::time::Duration::from_secs(20);

/// Rounds up, so that nothing goes sooner than was asked.
fn seconds(text: &str) -> Result<Limit, humantime::DurationError> {
    let age = (text != NONE).then(|| humantime::parse_duration(text)).transpose()?;
    Ok(Limit(age.map(whole_seconds)))
}

fn time_to_live(text: &str) -> Result<Limit, String> {
    match seconds(text).map_err(|error| error.to_string())? {
        Limit(Some(0)) => Err("that would drop every message at once; for no limit, write `none`".into()),
        limit => Ok(limit),
    }
}

fn bytes(text: &str) -> Result<Limit, String> {
    let size = (text != NONE).then(|| text.parse::<ByteSize>()).transpose()?;
    Ok(Limit(size.map(|size| size.as_u64())))
}

impl Limits {
    /// Whoever writes a lone zero means no limit, and would lose messages at once. A limit that is kept counts too.
    fn check(&self, mut retention: Retention) -> Result<()> {
        self.changes().into_iter().for_each(|change| change.apply(&mut retention));
        ensure!(
            self.age.or(self.size).is_none()
                || (retention.age_seconds == Some(0)) == (retention.bytes == Some(0)),
            "an age or a size of 0 would delete every acked message at once. For no limit, write `none`; to keep \
             nothing, write `--age 0 --size 0`"
        );
        ensure!(
            !matches!(self.backlog, Some(Limit(Some(0)))) || retention.backlog_policy != BacklogPolicy::Skip,
            "a backlog of 0 would skip every unacked message; for no limit, write `none`"
        );
        Ok(())
    }

    fn changes(&self) -> Vec<LimitChange> {
        let changes = [
            self.age.map(|Limit(value)| LimitChange::AgeSeconds(value)),
            self.size.map(|Limit(value)| LimitChange::Bytes(value)),
            self.backlog.map(|Limit(value)| LimitChange::BacklogBytes(value)),
            self.hold.then_some(LimitChange::BacklogPolicy(BacklogPolicy::Hold)),
            self.skip.then_some(LimitChange::BacklogPolicy(BacklogPolicy::Skip)),
            self.ttl.map(|Limit(value)| LimitChange::TtlSeconds(value)),
        ];
        changes.into_iter().flatten().collect()
    }
}

/// Asks one of the brokers that etcd lists.
async fn post(etcd: &metadata::Client, namespace: &str, route: &str, body: Value) -> Result<()> {
    let urls = running_brokers(etcd).await?;
    let path = format!("operator/{namespace}/{route}");
    tokio::task::spawn_blocking(move || rest::Client::new(urls).post(&path, body)).await?.map(drop)
}

pub fn run(command: &Command) -> Result<()> {
    let (Namespace { name, url, access }, is_json) = match command {
        Command::Get { namespace, json } => (namespace, *json),
        Command::Set(Limits { namespace, .. }) => (namespace, false),
        Command::Confirm(confirmation) => return confirm(confirmation),
    };
    let flags = access.flags();
    let cluster = rest::locate(url.clone(), flags.dir, flags.etcd)?;
    let path = format!("operator/{name}/limits");
    let ask = |api: &rest::Client, query| {
        anyhow::Ok(serde_json::from_value::<Stored>(api.get(&format!("{path}{query}"))?)?)
    };
    let is_an_operators =
        (cluster.dir.is_some() || !cluster.etcd.is_empty()) && credentials::client_token().is_none();
    let stored = match command {
        Command::Set(limits) => {
            let api = rest::Client::of(&cluster)?;
            limits.check(ask(&api, "")?.retention)?;
            api.post(&path, json!({ "changes": limits.changes() }))?;
            ask(&api, "")?
        }
        _ if is_an_operators => access.run(async |etcd| {
            let stored = Stored::read(&etcd, name).await?;
            let in_force = limits::await_in_force(&etcd, name, etcd.settings(), 0, |_| None);
            tokio::time::timeout(SAVING_PATIENCE, in_force).await.context(limits::NOT_IN_FORCE)??;
            Ok(stored)
        })?,
        _ => ask(&rest::Client::of(&cluster)?, "?inForce=true")?,
    };
    // A client's first use creates a namespace, so it is right to set limits beforehand. But so looks a typo.
    if !stored.namespace_exists {
        eprintln!("The namespace {name} does not exist yet; is it spelt right?");
    }
    print(stored.retention.in_force(), stored.unconfirmed, is_json);
    Ok(())
}

fn print(retention: Retention, unconfirmed: LimitKinds, is_json: bool) {
    let described = describe(retention, unconfirmed);
    if is_json {
        let restored = described.into_iter().filter_map(|(name, _, is_among)| is_among.then_some(name));
        let limits = json!({
            "age_seconds": retention.age_seconds,
            "size_bytes": retention.bytes,
            "backlog_bytes": retention.backlog_bytes,
            "beyond_backlog": format!("{:?}", retention.backlog_policy).to_lowercase(),
            "ttl_seconds": retention.ttl_seconds,
            "unconfirmed": Vec::from_iter(restored),
        });
        return println!("{limits:#}");
    }
    for (name, limit, is_unconfirmed) in described {
        let remark = if is_unconfirmed { " (restored, and not in force until it is set again)" } else { "" };
        println!("{name:8} {}{remark}", limit.as_deref().unwrap_or("no limit"));
    }
}

/// Each limit's name and value, and whether it is among the `kinds`.
fn describe(retention: Retention, kinds: LimitKinds) -> [(&'static str, Option<String>, bool); 4] {
    let age = |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
    let size = |bytes| ByteSize(bytes).to_string();
    let beyond = match retention.backlog_policy {
        BacklogPolicy::Skip => "messages are skipped",
        BacklogPolicy::Hold => "producers wait",
        BacklogPolicy::Fail => "producers fail",
    };
    [
        ("age", retention.age_seconds.map(age), kinds.age),
        ("size", retention.bytes.map(size), kinds.size),
        (
            "backlog",
            retention.backlog_bytes.map(|bytes| format!("{}, then {beyond}", size(bytes))),
            kinds.backlog,
        ),
        ("ttl", retention.ttl_seconds.map(age), kinds.ttl),
    ]
}

fn confirm(args: &Confirmation) -> Result<()> {
    args.access.run(async |etcd| {
        let unconfirmed = limits::unconfirmed(&etcd).await?;
        for (scope, (record, kinds)) in &unconfirmed {
            for (name, limit, _) in describe(record.value, *kinds).into_iter().filter(|&(.., is_among)| is_among) {
                println!("{scope}: {name} {}", limit.unwrap_or_default());
            }
            if kinds.deduplication {
                println!("{scope}: deduplication");
            }
            if args.yes {
                let namespace = Vec::from_iter(scope.split('/').take(2)).join("/");
                post(&etcd, &namespace, "confirmation", json!({ "scope": scope, "revision": record.revision })).await?;
            }
        }
        ensure!(
            args.yes || unconfirmed.is_empty(),
            "nothing was changed. These limits are as old as etcd's backup. Lift those that were lifted since, and \
             then run this again with --yes"
        );
        println!("No limit waits for confirmation.");
        Ok(())
    })
}

fn namespace(text: &str) -> Result<String, &'static str> {
    match text.split('/').collect::<Vec<_>>()[..] {
        [tenant, namespace] if !tenant.is_empty() && !namespace.is_empty() => Ok(text.to_owned()),
        _ => Err("write it as TENANT/NAMESPACE, such as public/default"),
    }
}
