//! Runs fresh seeds, or replays one.

use std::hash::{BuildHasher, RandomState};
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use probe::Bug;
use sim::{Bottleneck, Drill, Fault, Outage, Report, Run, Soak};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How much of a failed seed's trace a soak prints.
const TRACE_LINES: usize = 60;

/// Simulates clusters under faults, and checks every promise at every step.
#[derive(Parser)]
struct Args {
    /// Replay this one seed, and print its whole trace.
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    replay: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// The first seed. Fresh ones by default.
    #[arg(long)]
    first: Option<u64>,
    /// One for each core by default.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop when this many seeds have failed.
    #[arg(long, default_value_t = 1)]
    failures: usize,
    /// Plant a bug, such as ack-before-fsync, to see it caught.
    #[arg(long)]
    bug: Option<Bug>,
    /// Only these faults, such as drain-storage,kill-broker, in place of the ones that each seed would draw.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Run each seed three times, with the flat path off, taken at random and on, and fail if the runs differ.
    #[arg(long)]
    compare_paths: bool,
    /// Give every seed a billing service that uses transactions, and not only one in eight.
    #[arg(long, conflicts_with = "compare_paths")]
    billing: bool,
    /// Give every seed a routing service that uses compaction, and not only one in eight.
    #[arg(long, conflicts_with_all = ["compare_paths", "billing", "bucket"])]
    routing: bool,
    /// Give every seed a bucket, and not only one in seven.
    #[arg(long, conflicts_with_all = ["compare_paths", "billing"])]
    bucket: bool,
    /// Give every seed both, so that it is backed up and restored.
    #[arg(long, conflicts_with_all = ["compare_paths", "billing", "bucket"])]
    backups: bool,
    /// Give every seed devices that speak MQTT, and not only one in sixteen.
    #[arg(long, conflicts_with_all = ["compare_paths", "billing"])]
    devices: bool,
    /// Give every seed Kafka's clients, and not only one in sixteen.
    #[arg(long)]
    kafka: bool,
    /// Fill every disk in the middle of each run.
    #[arg(long, conflicts_with_all = ["compare_paths", "billing", "routing", "bucket", "backups", "devices"])]
    full_disks: bool,
    /// Give every seed's producers schemas, and not only one in five.
    #[arg(long, conflicts_with_all = ["compare_paths", "billing", "routing", "bucket", "backups", "devices", "full_disks"])]
    schemas: bool,
    /// The same, and let every seed interrupt requests to the metadata store between their transactions.
    #[arg(long, conflicts_with_all = ["compare_paths", "billing", "routing", "bucket", "backups", "devices", "full_disks"])]
    interrupted: bool,
    /// Begin every seed at the first level, and not only four in eleven.
    #[arg(long)]
    upgrade: bool,
    /// Have every disk carry only half of the load, in place of all other faults.
    #[arg(long, conflicts_with = "compare_paths")]
    overload: bool,
    /// Demand progress while etcd or the bucket stays away: metadata, bucket, history or crowded-history.
    /// Odd seeds have Kafka's clients.
    #[arg(long, conflicts_with = "compare_paths")]
    outage: Option<Outage>,
    /// Give every lane so little elastic memory that its namespaces use it up.
    #[arg(long, conflicts_with = "compare_paths")]
    short_of_memory: bool,
}

impl Args {
    fn way_to_run(&self) -> fn(Run) -> Report {
        if self.compare_paths {
            Run::compare_paths
        } else if let Some(outage) = self.outage {
            match outage {
                Outage::Metadata => |run| run.during(Outage::Metadata).execute(),
                Outage::Bucket => |run| run.during(Outage::Bucket).execute(),
                Outage::History => |run| run.during(Outage::History).execute(),
                Outage::CrowdedHistory => |run| run.during(Outage::CrowdedHistory).execute(),
            }
        } else if self.overload {
            |run| Run { drill: Some(Drill::Overload(Bottleneck::AllDisks)), ..run }.execute()
        } else if self.short_of_memory {
            |run| Run { is_short_of_memory: true, ..run }.execute()
        } else if self.routing {
            |run| Run { routes: true, bills: false, ..run }.execute()
        } else if self.bucket {
            |run| Run { has_bucket: true, ..run }.execute()
        } else if self.backups {
            |run| Run { bills: true, has_bucket: true, ..run }.execute()
        } else if self.full_disks {
            |run| Run { fills_disks: true, ..run }.execute()
        } else if self.kafka {
            |run| Run { has_kafka: true, ..run }.execute()
        } else if self.devices {
            |run| Run { has_devices: true, ..run }.execute()
        } else if self.upgrade {
            |run| Run { is_upgraded: true, ..run }.execute()
        } else if self.interrupted {
            |run| Run { interrupts_requests: true, has_schemas: true, ..run }.execute()
        } else if self.schemas {
            |run| Run { has_schemas: true, ..run }.execute()
        } else if self.billing {
            |run| Run { bills: true, ..run }.execute()
        } else {
            Run::execute
        }
    }

    fn faults(&self) -> Option<&'static [Fault]> {
        (!self.faults.is_empty()).then(|| &*self.faults.clone().leak())
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    if !probe::ENABLED {
        eprintln!("a release build has no planted bugs or coverage marks; build with `--profile soak`");
        return ExitCode::FAILURE;
    }
    let passed = match args.replay {
        Some(seed) => replay(seed, &args, usize::MAX),
        None => soak(&args),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, args: &Args, last_lines: usize) -> bool {
    let report =
        args.way_to_run()(Run { bug: args.bug, faults: args.faults(), traced: true, ..Run::new(seed) });
    let lines: Vec<_> = report.trace.lines().collect();
    println!("{}", lines[lines.len().saturating_sub(last_lines)..].join("\n"));
    match &report.violation {
        Some(violation) => println!("seed {seed} FAILED: {violation}"),
        None => println!("seed {seed} kept every promise, through {} events", report.events),
    }
    report.violation.is_none()
}

fn soak(args: &Args) -> bool {
    let first = args.first.unwrap_or_else(|| RandomState::new().hash_one(()) % 1_000_000 * 100_000_000);
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    println!("running {} seeds from {first} on {threads} threads", args.seeds);
    let started = Instant::now();
    let tally = Soak {
        seeds: first..first + args.seeds,
        bug: args.bug,
        faults: args.faults(),
        threads,
        failures_max: args.failures,
    }
    .execute_by(args.way_to_run());
    println!(
        "{tally}\n{} seeds, {} failed, in {:.1?}: {} events, {} entries, {} simulated hours",
        tally.seeds,
        tally.failures.len(),
        started.elapsed(),
        tally.events,
        tally.entries,
        tally.virtual_seconds / 3600
    );
    for mark in tally.unreached() {
        println!("never reached: {mark}");
    }
    println!("digest of the fingerprints: {:016x}", tally.digest);
    for (seed, (violation, events)) in &tally.failures {
        println!("seed {seed} failed after {events} events: {violation}");
    }
    let Some((&shortest, _)) = tally.failures.iter().min_by_key(|(_, (_, events))| *events) else {
        return true;
    };
    println!("\nthe end of the shortest; `make replay SEED={shortest}` prints all of it:");
    replay(shortest, args, TRACE_LINES);
    false
}
