//! The command line of `ledgerline bench`. The defaults are a small slice of Harbormesh's traffic.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use pulsar_client::Settings;
use pulsar_client::target::Target;

use crate::payload::MIN_BYTES;
use crate::subscription::Subscription;

const MAX_BYTES: i64 = 4 << 20;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) merge: Option<Merge>,
    #[command(flatten)]
    pub(crate) target: Target,
    #[command(flatten)]
    pub(crate) output: Output,
    #[command(flatten)]
    pub(crate) workload: Workload,
    #[command(flatten, next_help_heading = "Clients")]
    pub(crate) client: Settings,
}

impl Args {
    /// The cluster to put under load, unless this only merges reports.
    pub fn target(&mut self) -> Option<&mut Target> {
        self.merge.is_none().then_some(&mut self.target)
    }
}

#[derive(clap::Subcommand)]
pub enum Merge {
    /// Combine the JSON reports of processes that ran side by side, and judge the whole
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct Output {
    /// Write the full report here, with its histograms and a timeline of every second
    #[arg(long, value_name = "PATH")]
    pub json: Option<PathBuf>,
    /// Fail also if publish p99 is over 10 ms, p99.9 over 50 ms or delivery p99 over 25 ms
    #[arg(long)]
    pub require_gate: bool,
}

#[derive(clap::Args)]
pub struct Workload {
    /// Processes whose CPU and memory to report. A manifest's nodes on this machine are found without it
    #[arg(long, value_delimiter = ',', value_name = "PID,...")]
    pub server_pids: Vec<u32>,
    /// Show no progress
    #[arg(long)]
    pub quiet: bool,

    /// Messages a second, at random moments, whether or not the cluster keeps up
    #[arg(long, default_value_t = 10_000, help_heading = "Traffic")]
    pub rate: u64,
    /// Change the rate at this second of the run. Each step gets its own figures. Repeatable
    #[arg(long = "step", value_name = "SECOND:RATE", value_parser = step, help_heading = "Traffic")]
    pub steps: Vec<(u64, u64)>,
    /// The run's first seconds, which are checked but not timed
    #[arg(long, default_value_t = 5, value_name = "SECONDS", help_heading = "Traffic")]
    pub warmup: u64,
    /// The seconds that are timed, after the warm-up
    #[arg(long, default_value_t = 30, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..1 << 24), help_heading = "Traffic")]
    pub duration: u64,
    #[arg(long, default_value = "300", help_heading = "Traffic")]
    pub topics: NonZeroUsize,
    /// The Zipf exponent of the topics' popularity; 0 is even
    #[arg(long, default_value_t = 0.7, help_heading = "Traffic")]
    pub zipf: f64,
    /// Deal that popularity out afresh at each step
    #[arg(long, help_heading = "Traffic")]
    pub move_hot_topics: bool,
    /// Each topic gets one, and the rest go by traffic [default: 2.58 for each topic, or one with --mqtt]
    #[arg(long, help_heading = "Traffic")]
    pub producers: Option<usize>,
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(MIN_BYTES as i64..=MAX_BYTES), help_heading = "Traffic")]
    pub message_bytes: u32,
    /// Gather each producer's messages for this long; 0 sends each alone
    #[arg(long, default_value_t = 0, help_heading = "Traffic")]
    pub batch_ms: u64,
    /// Fixes when each producer sends, never the payloads
    #[arg(long, default_value_t = 1, help_heading = "Traffic")]
    pub seed: u64,
    /// Topics are named PREFIX-N, and must be new [default: bench-RANDOM]
    #[arg(long, value_name = "PREFIX", help_heading = "Traffic")]
    pub topic_prefix: Option<String>,
    /// Have every producer and consumer bring a schema. The payloads stay random
    #[arg(long, help_heading = "Traffic")]
    pub schema: bool,

    /// A subscription on every topic. TYPE is exclusive, failover, shared or key-shared. The options are
    /// receipts, consumers=N, start=SECOND (catch up from then), pause=FROM..UNTIL (stop reading) and
    /// hang=FROM..UNTIL (each topic's first consumer asks for no more, and only the others are timed). Repeatable
    #[arg(
        long = "subscription",
        value_name = "NAME:TYPE[:OPTION...]",
        default_values = ["billing:failover:receipts", "routing:key-shared", "alerting:shared"],
        help_heading = "Subscriptions"
    )]
    pub subscriptions: Vec<Subscription>,
    /// Subscribe to the feed PREFIX-*, which must have been created, and not to each topic
    #[arg(long, requires = "topic_prefix", help_heading = "Subscriptions")]
    pub feed: bool,
    /// Only publish
    #[arg(long, conflicts_with = "subscriptions", help_heading = "Subscriptions")]
    pub no_subscriptions: bool,
    /// How many messages a consumer lets the broker send ahead
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..=1 << 30), help_heading = "Subscriptions")]
    pub permits: u32,
    /// Gather each consumer's acks for this long
    #[arg(long, default_value_t = 100, help_heading = "Subscriptions")]
    pub ack_ms: u64,

    /// Publish this much as fast as possible before the run
    #[arg(long, default_value_t = 0, help_heading = "Events")]
    pub backlog_mb: u64,
    /// [default: --message-bytes]
    #[arg(long, value_parser = value_parser!(u32).range(MIN_BYTES as i64..=MAX_BYTES), help_heading = "Events")]
    pub backlog_message_bytes: Option<u32>,
    /// Drop every socket at this second of the run. Repeatable
    #[arg(long, value_name = "SECOND", help_heading = "Events")]
    pub reconnect_at: Vec<u64>,
    /// At the end, attach every consumer afresh and read every topic from its start
    #[arg(long, help_heading = "Events")]
    pub read_back: bool,

    /// Sockets that the producers share; each thread opens at least one to each broker
    #[arg(long, default_value_t = 192, help_heading = "Clients")]
    pub producer_sockets: usize,
    /// Give each producer a socket of its own instead, as vehicles have
    #[arg(long, help_heading = "Clients")]
    pub socket_each: bool,
    /// Sockets for all the consumers; each subscription has its own [default: a third of the producers']
    #[arg(long, help_heading = "Clients")]
    pub consumer_sockets: Option<usize>,
    /// Let the subscriptions that never stop reading share their sockets
    #[arg(long, help_heading = "Clients")]
    pub mix_subscriptions: bool,
    /// Read and write the sockets only this often, so that more messages share a packet. The wait counts in every latency
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=100), help_heading = "Clients")]
    pub gather_ms: u64,
    /// Unanswered messages to allow. Further ones wait, and are still timed from when they were due
    #[arg(long, default_value = "2000000", help_heading = "Clients")]
    pub max_pending: NonZeroUsize,
    /// Drop the messages that fall due beyond --max-pending, as a producer with a full queue does
    #[arg(long, help_heading = "Clients")]
    pub shed: bool,
    /// Give up after this long without progress
    #[arg(long, default_value_t = 60, value_name = "SECONDS", help_heading = "Clients")]
    pub patience: u64,

    #[command(flatten)]
    pub devices: Devices,

    /// [default: one for each 40,000 messages a second, and at most one for each core]
    #[arg(long, help_heading = "Processes")]
    pub threads: Option<NonZeroUsize>,
    /// Run only the INDEX-th of COUNT equal parts of the workload, from 0
    #[arg(long, default_value = "0/1", value_name = "INDEX/COUNT", value_parser = slice, help_heading = "Processes")]
    pub slice: (usize, usize),
    /// Choose topic names that, at the start, only this many of the service URL's machines serve for each slice.
    /// With --feed, give each slice the partitions of as few machines as possible; no shard may move while the slices start
    #[arg(long, value_name = "MACHINES", help_heading = "Processes")]
    pub neighbours: Option<NonZeroUsize>,
    /// Start the run at this time, so that several processes run in step
    #[arg(long, value_name = "UNIX_SECONDS", help_heading = "Processes")]
    pub start_at: Option<u64>,
}

#[derive(clap::Args)]
pub struct Devices {
    /// Make each producer an MQTT device that calls any of these addresses, keeps a session and publishes at QoS 1.
    /// The namespace needs --mqtt-levels 1
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", conflicts_with_all = ["batch_ms", "schema"], help_heading = "Devices")]
    pub mqtt: Vec<String>,
    /// Have each device leave a will, and retain its status
    #[arg(long, requires = "mqtt", help_heading = "Devices")]
    pub mqtt_will: bool,
    /// Have each device subscribe to orders in its own topic. None are sent
    #[arg(long, requires = "mqtt", help_heading = "Devices")]
    pub mqtt_listen: bool,
}

impl Workload {
    /// Whether the producers are MQTT devices.
    pub fn has_devices(&self) -> bool {
        !self.devices.mqtt.is_empty()
    }

    /// The run's length in seconds.
    pub fn end(&self) -> u64 {
        self.warmup + self.duration
    }
}

fn step(text: &str) -> Result<(u64, u64)> {
    let (second, rate) = text.split_once(':').context("write SECOND:RATE")?;
    Ok((second.parse()?, rate.parse()?))
}

fn slice(text: &str) -> Result<(usize, usize)> {
    let (index, count) = text.split_once('/').context("write INDEX/COUNT")?;
    let (index, count) = (index.parse()?, count.parse()?);
    ensure!(index < count, "the index counts from 0, and must be less than the count");
    Ok((index, count))
}
