//! `ledgerline bench` in a process of its own, and the clock of its run.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use load_generator::Report;

use crate::cluster::Cluster;
use crate::stage::Stage;

const WARMUP: u64 = 5;
/// The timed seconds before the event, which show what quiet is.
const QUIET: u64 = 10;
pub const TOPICS: u64 = 3600;
pub const MESSAGE_BYTES: u64 = 256;
/// Backlogs are written in larger messages, only so that they are written sooner.
pub const BACKLOG_MESSAGE_BYTES: u64 = 4000;

/// What a scene asks of the load. Its times are seconds of the run.
pub struct Traffic {
    /// What its topics' names begin with. The same in every run, and so are the shards and the busiest broker.
    pub prefix: &'static str,
    pub topics: u64,
    pub rate: u64,
    /// When the event begins.
    pub event: u64,
    /// When the run ends.
    pub end: u64,
    pub options: String,
}

impl Traffic {
    pub fn lasting(stage: &Stage<'_>, seconds_after_event: u64) -> Self {
        let event = WARMUP + stage.args.settle + QUIET;
        Self {
            prefix: "drill",
            topics: TOPICS,
            rate: stage.args.rate,
            event,
            end: event + seconds_after_event,
            options: String::new(),
        }
    }

    pub fn quiet(&self) -> Range<u64> {
        self.event - QUIET..self.event
    }

    /// Seconds counted from the event.
    pub fn after(&self, seconds: Range<u64>) -> Range<u64> {
        self.event + seconds.start..self.event + seconds.end
    }
}

pub struct Load {
    bench: Child,
    dir: PathBuf,
    /// When the event is due.
    event: Instant,
}

impl Load {
    /// Returns once the run has begun.
    pub fn start(stage: &Stage<'_>, cluster: &Cluster, traffic: &Traffic) -> Result<Self> {
        let (dir, warmup) = (stage.dir.clone(), traffic.quiet().start);
        fs::create_dir_all(&dir)?;
        let options = format!(
            "--rate {} --topics {} --message-bytes {MESSAGE_BYTES} --warmup {warmup} --duration {} {}",
            traffic.rate,
            traffic.topics,
            traffic.end - warmup,
            traffic.options
        );
        let mut bench = cluster.program();
        bench.arg("bench").arg("--manifest").arg(&cluster.dir).arg("--json").arg(dir.join("report.json"));
        bench.args(["--topic-prefix", traffic.prefix, "--threads", "4"]).args(options.split_whitespace());
        bench.stdout(File::create(dir.join("summary.txt"))?).stderr(Stdio::piped());
        let mut load = Self { bench: bench.spawn()?, dir, event: Instant::now() };
        load.await_run()?;
        load.event = Instant::now() + Duration::from_secs(traffic.event);
        Ok(load)
    }

    fn await_run(&mut self) -> Result<()> {
        let mut progress = BufReader::new(self.bench.stderr.take().expect("it is piped"));
        let (mut log, mut line) = (File::create(self.dir.join("progress.txt"))?, String::new());
        while !line.starts_with("running for") {
            let previous = std::mem::take(&mut line);
            if progress.read_line(&mut line)? == 0 {
                bail!("the load did not start: {previous}");
            }
            log.write_all(line.as_bytes())?;
        }
        thread::spawn(move || io::copy(&mut progress, &mut log));
        Ok(())
    }

    /// Sleeps until this many seconds after the event is due, or before it if negative.
    pub fn await_event(&self, plus: f64) {
        thread::sleep(Duration::from_secs_f64((plus - self.since_event()).max(0.0)));
    }

    pub fn since_event(&self) -> f64 {
        let now = Instant::now();
        (now - self.event).as_secs_f64() - (self.event - now).as_secs_f64()
    }

    /// The report, also of a run that found broken promises.
    pub fn finish(mut self) -> Result<Report> {
        self.bench.wait()?;
        Report::read(&self.dir.join("report.json")).context("the load failed; progress.txt says why")
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.bench.kill().and_then(|()| self.bench.wait()).ok();
    }
}
