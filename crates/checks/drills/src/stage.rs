//! What every scene is given: the options, and a folder for its run.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Options {
    /// The `ledgerline` that makes the load and lays out the cluster
    #[arg(long, default_value = "target/release/ledgerline", value_name = "PATH")]
    pub program: PathBuf,
    /// The `ledgerline` of release 0.1.0, from which `upgrade` starts
    #[arg(long, default_value = "target/tools/ledgerline-0.1.0", value_name = "PATH")]
    pub earlier_program: PathBuf,
    /// How often to run each. The worst run is the one that is judged
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    pub runs: u8,
    /// Gets a folder for each run, with its report and its logs. The nodes' data is there during the run
    #[arg(long, default_value = "target/drills")]
    pub out: PathBuf,
    /// The shell command that lays out a cluster, as `cluster init` does [default: that of --program]
    #[arg(long, value_name = "COMMAND")]
    pub init: Option<String>,
    #[arg(long, value_name = "PORT", default_value_t = 7500)]
    pub base_port: u16,
    /// Messages a second
    #[arg(long, default_value_t = 28_800)]
    pub rate: u64,
    /// Added to every scene's warm-up, for a system that needs longer to settle
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub settle: u64,
    /// What each storage node may use in `catch-up`, with its page cache. The backlog is three times their total
    #[arg(long, value_name = "MB", default_value_t = 300)]
    pub storage_memory: u64,
    /// How long `repair` watches after the loss
    #[arg(long, value_name = "SECONDS", default_value_t = 110)]
    pub repair_seconds: u64,
    /// How long `half-disks`, `slow-syncs` and `half-link` last
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub shortage_seconds: u64,
    /// How long `packet-loss` lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub loss_seconds: u64,
    /// How much of the traffic the backlog of `feed-backlog` has
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub feed_backlog_seconds: u64,
    /// Write the backlog of `catch-up`, but do not limit the memory
    #[arg(long)]
    pub unconfined: bool,
}

/// One run of one scene.
pub struct Stage<'a> {
    pub args: &'a Options,
    pub dir: PathBuf,
}
