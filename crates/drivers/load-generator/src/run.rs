//! The main thread: starts the workers together, watches the servers and shows progress.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, ScopedJoinHandle};

use anyhow::{Result, ensure};
use pulsar_client::clock::{Clock, MILLISECOND, Nanos, SECOND};
use pulsar_client::neighbours;

use crate::args::{Args, Merge};
use crate::feed::Feed;
use crate::fleet;
use crate::measure::{Second, Servers};
use crate::plan::Plan;
use crate::report::{Report, progress};
use crate::worker::{Shared, Worker};

const POLL: Nanos = 20 * MILLISECOND;
/// Time for every worker to hear of the start, or to hand over a second that has ended.
const GRACE: Nanos = 100 * MILLISECOND;

/// Runs `ledgerline bench`. Fails if a promise was broken, or if the run could not be finished.
pub fn run(args: Args) -> Result<()> {
    match &args.merge {
        Some(Merge::Merge { reports, output }) => {
            merge(reports.iter().map(|path| Report::read(path)))?.conclude(output)
        }
        None => measure(&args)?.conclude(&args.output),
    }
}

fn merge(reports: impl Iterator<Item = Result<Report>>) -> Result<Report> {
    reports.reduce(|all, next| all?.merge(next?)).expect("there is at least one report")
}

fn measure(args: &Args) -> Result<Report> {
    let manifest = args.target.resolve()?;
    let feed = Feed::find(&args.workload, &manifest.service_url)?;
    let mut plan = Plan::new(&args.workload, feed.as_ref())?;
    if let Some(count) = args.workload.neighbours.filter(|_| feed.is_none()) {
        let topics = plan.parts.iter_mut().flat_map(|part| &mut part.topics);
        let mut names: Vec<_> = topics.map(|topic| &mut topic.name).collect();
        neighbours::move_near(&mut names, &manifest.service_url, args.workload.slice, count.get())?;
    }
    if let Some(address) = args.workload.devices.mqtt.first() {
        let topic = &plan.parts[0].topics[0].name;
        fleet::check_name(topic)?;
        fleet::levels::check(address, topic)?;
    }
    let shared = Shared::new(&manifest.service_url, args, &plan);
    let mut servers = Servers::new(&manifest, &args.workload.server_pids);
    let mut report = thread::scope(|scope| {
        let shared = &shared;
        let spawn = |part| {
            scope.spawn(move || shared.abandon_on_error(Worker::new(shared, part).and_then(Worker::run)))
        };
        let workers: Vec<_> = plan.parts.iter().map(spawn).collect();
        shared.abandon_on_error(conduct(shared, &workers, &mut servers));
        let reports: Vec<_> =
            workers.into_iter().filter_map(|worker| worker.join().expect("workers do not panic")).collect();
        shared.take_error().map_or_else(|| merge(reports.into_iter().map(Ok)), Err)
    })?;
    report.timeline = shared.timeline.take();
    Ok(report)
}

fn conduct<T>(shared: &Shared<'_>, workers: &[ScopedJoinHandle<'_, T>], servers: &mut Servers) -> Result<()> {
    let (clock, workload) = (shared.clock, shared.workload);
    let say = |line: String| {
        if !workload.quiet {
            eprintln!("{line}");
        }
    };
    let finished = || workers.iter().all(ScopedJoinHandle::is_finished);
    let ready =
        || shared.ready.load(Relaxed) == workers.len() || workers.iter().any(ScopedJoinHandle::is_finished);
    while !wait(clock, clock.now() + SECOND, ready) {
        let (attached, megabytes) =
            (shared.attached.load(Relaxed), shared.backlog_bytes.load(Relaxed) / 1_000_000);
        say(format!(
            "setting up: {attached} producers and consumers attached, {megabytes} MB of backlog sent"
        ));
    }
    if shared.is_abandoned() {
        return Ok(());
    }
    let start = start_time(clock, workload.start_at)?;
    shared.start.get_or_init(|| start);
    wait(clock, start, finished);
    say(format!("running for {} s, of which {} are a warm-up", workload.end(), workload.warmup));
    servers.sample();
    for index in 0.. {
        let end = start + (index as u64 + 1) * SECOND;
        // Workers stop soon after the last second, and its sample must not be lost to that race.
        if wait(clock, end, finished) && clock.now() < end {
            break;
        }
        shared.timeline.add(index, Second { servers: servers.sample(), ..Second::default() });
        wait(clock, end + GRACE, finished);
        shared.timeline.get(index).inspect(|second| say(progress(index, second)));
    }
    Ok(())
}

/// Says whether `done` came true by `deadline`.
fn wait(clock: Clock, deadline: Nanos, done: impl Fn() -> bool) -> bool {
    while !done() && clock.now() < deadline {
        clock.sleep_until(deadline.min(clock.now() + POLL));
    }
    done()
}

fn start_time(clock: Clock, unix_seconds: Option<u64>) -> Result<Nanos> {
    let soonest = clock.now() + GRACE;
    let Some(unix_ms) = unix_seconds.map(|seconds| seconds.saturating_mul(1000)) else { return Ok(soonest) };
    ensure!(unix_ms >= clock.unix_ms(soonest), "setting up took until after --start-at; name a later time");
    ensure!(
        unix_ms - clock.unix_ms(soonest) < 86_400_000,
        "--start-at is over a day away; give it in seconds"
    );
    Ok((unix_ms - clock.unix_ms(0)) * MILLISECOND)
}
