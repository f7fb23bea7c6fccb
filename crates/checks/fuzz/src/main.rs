//! Runs the targets on fresh seeds, for as long as asked.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use fuzz::Target;
use strum::IntoEnumIterator;

/// Feeds Ledgerline hostile input, one thread for each target, until time is up or a run fails.
#[derive(Parser)]
struct Args {
    /// client-frames, client-commands, kafka-requests, kafka-batch, kafka-stretched, client-stretched, storage-frames, storage-requests, disk or state-ledger. By default, all.
    targets: Vec<Target>,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The first seed. By default, a random one.
    #[arg(long)]
    seed: Option<u64>,
}

fn main() -> ExitCode {
    let Args { targets, seconds, seed } = Args::parse();
    let targets = if targets.is_empty() { Target::iter().collect() } else { targets };
    let first = seed.unwrap_or_else(|| rand::random::<u64>() >> 16);
    let until = Instant::now() + Duration::from_secs(seconds);
    let threads: Vec<_> =
        targets.into_iter().map(|target| std::thread::spawn(move || run(target, first, until))).collect();
    let failures =
        threads.into_iter().map(|thread| thread.join()).filter(|passed| !matches!(passed, Ok(true)));
    if failures.count() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(target: Target, first: u64, until: Instant) -> bool {
    let mut seed = first;
    while target.survives(seed) {
        seed += 1;
        if Instant::now() >= until {
            println!("{target}: {} runs passed, from seed {first}", seed - first);
            return true;
        }
    }
    println!("{target}: FAILED after {} runs; repeat it with: {target} --seed {seed}", seed - first);
    false
}
