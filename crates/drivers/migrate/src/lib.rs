//! `ledgerline migrate`: moves a namespace between two clusters that speak Pulsar's protocol, and changes neither's software.
//!
//! The crate `migration` decides what happens to one topic. This one gives it sockets, runs it for every topic, and carries what
//! belongs to the namespace. It keeps no file: all that a repeated command needs is on the target.

mod copy;
mod crew;
mod findings;
mod finish;
mod inventory;
mod job;
mod outline;
mod plan;
mod policies;
mod remote;
mod transactions;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use migration::Surplus;

use crate::crew::Crew;
use crate::findings::Findings;
use crate::job::Job;
use crate::remote::{Access, Cluster, SOURCE, TARGET};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what would be carried and what stands in the way. It changes nothing.
    Plan(Args),
    /// Bring the target up to date while applications go on using the source. Repeat it as often as you like.
    Copy {
        #[command(flatten)]
        args: Args,
        /// Keep copying new messages until the command is stopped.
        #[arg(long)]
        follow: bool,
    },
    /// Once the applications have stopped: copy the rest, move the acks, and compare both sides.
    Finish {
        #[command(flatten)]
        args: Args,
        /// Go on if the target has acked or dropped messages that the source still owes. Those are then never delivered.
        #[arg(long)]
        keep_target_acks: bool,
    },
}

#[derive(clap::Args)]
pub struct Args {
    /// The namespace to move, as TENANT/NAMESPACE. It has the same name on the target.
    namespace: String,
    /// The source's service URL, such as pulsar://host:6650 or pulsar+ssl://host:6651.
    #[arg(long, value_name = "URL", help_heading = "The source")]
    from: String,
    /// The source's admin URL, such as http://host:8080.
    #[arg(long, value_name = "URL", help_heading = "The source")]
    from_admin: String,
    /// The certificates that vouch for the source, in PEM. Without it, the system's are trusted.
    #[arg(long, value_name = "FILE", help_heading = "The source")]
    from_authority: Option<PathBuf>,
    /// A file with an administrator's token for the source.
    #[arg(long, value_name = "FILE", help_heading = "The source")]
    from_login_file: Option<PathBuf>,
    /// The target's service URL.
    #[arg(long, value_name = "URL", help_heading = "The target")]
    to: String,
    /// The target's admin URL.
    #[arg(long, value_name = "URL", help_heading = "The target")]
    to_admin: String,
    /// The certificates that vouch for the target, in PEM. Without it, the system's are trusted.
    #[arg(long, value_name = "FILE", help_heading = "The target")]
    to_authority: Option<PathBuf>,
    /// A file with an administrator's token for the target.
    #[arg(long, value_name = "FILE", help_heading = "The target")]
    to_login_file: Option<PathBuf>,
    /// Go without something, by the name that the plan gives, or without a topic, as topic:NAME. Repeat it for each.
    #[arg(long, value_name = "NAME")]
    leave: Vec<String>,
    /// How many topics to work on at once. Each can take three connections and 12 MB.
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..=1024))]
    workers: u16,
    /// How long to keep trying while a server is away or a topic is in use.
    #[arg(long, default_value = "2min", value_name = "DURATION", value_parser = humantime::parse_duration)]
    patience: Duration,
}

impl Args {
    fn into_job(self) -> Result<Job> {
        let is_name = |part: &str| {
            !part.is_empty() && part.chars().all(|it| it.is_ascii_alphanumeric() || "-_=:.".contains(it))
        };
        let is_namespace =
            self.namespace.split_once('/').is_some_and(|(tenant, rest)| is_name(tenant) && is_name(rest));
        ensure!(is_namespace, "{:?} is not a namespace; write TENANT/NAMESPACE", self.namespace);
        let source = Access::new(
            SOURCE,
            &self.from,
            &self.from_admin,
            self.from_authority.as_deref(),
            self.from_login_file.as_deref(),
        )?;
        let target = Access::new(
            TARGET,
            &self.to,
            &self.to_admin,
            self.to_authority.as_deref(),
            self.to_login_file.as_deref(),
        )?;
        ensure!(
            !source.hosts.iter().any(|host| target.hosts.contains(host))
                && !source.admin_urls.iter().any(|url| target.admin_urls.contains(url)),
            "the source and the target have an address in common"
        );
        Ok(Job {
            source: Cluster::new(source, &self.namespace)?,
            target: Cluster::new(target, &self.namespace)?,
            crew: Crew::new(self.workers.into(), self.patience),
            findings: Findings::new(self.leave.into_iter().collect()),
        })
    }
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Plan(args) => plan::run(&args.into_job()?),
        Command::Copy { args, follow } => copy::run(&args.into_job()?, follow),
        Command::Finish { args, keep_target_acks } => {
            finish::run(&args.into_job()?, if keep_target_acks { Surplus::Keep } else { Surplus::Refuse })
        }
    }
}
