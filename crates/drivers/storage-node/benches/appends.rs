//! One storage node under the appends of a few brokers, without etcd: latency, and CPU for each entry.
//!
//! `cargo bench -p storage-node --bench appends -- --rate 300000`. The load is open: latency counts from when a frame was due.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use ledger::protocol::{self, Append, Class, Frame, FrameId, Hello, Reply, Request};
use ledger::{
    ClusterId, DiskId, Entry, Extent, GenerationId, Incarnation, LedgerId, Payload, ShardId, Tenure,
};
use rand::RngExt;
use storage_engine::Setup;
use storage_node::{Directory, Server};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLUSTER: ClusterId = ClusterId(1);
const INCARNATION: Incarnation = Incarnation(1);
const LEDGERS: usize = 6;
const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Parser)]
struct Args {
    /// Entries a second.
    #[arg(long, default_value_t = 100_000)]
    rate: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    brokers: u32,
    #[arg(long, default_value_t = 600)]
    shards: u32,
    #[arg(long, default_value_t = 300)]
    entry_bytes: usize,
    /// The least time between one broker's frames.
    #[arg(long, default_value_t = 1500)]
    frame_micros: u64,
    /// How long a frame may wait for other brokers' frames.
    #[arg(long, default_value_t = storage_engine::Settings::default().sync_wait_micros)]
    sync_wait_micros: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

impl Args {
    fn entries_per_frame(&self) -> u64 {
        (u64::from(self.rate / self.brokers) * self.frame_micros / 1_000_000).max(1)
    }

    fn frames(&self) -> u64 {
        u64::from(self.rate / self.brokers * self.seconds) / self.entries_per_frame()
    }

    fn due(&self, frame: u64) -> Duration {
        Duration::from_secs(self.seconds.into()).mul_f64(frame as f64 / self.frames() as f64)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Args::parse();
    let data = tempfile::tempdir()?;
    let settings = storage_engine::Settings { sync_wait_micros: args.sync_wait_micros, ..Default::default() };
    let setup = Setup {
        cluster: CLUSTER,
        name: "bench".into(),
        incarnation: INCARNATION,
        fresh_disk: DiskId(1),
        settings,
    };
    let mut server = Server::open(Arc::new(Directory::lock(data.path())?), setup)?;
    let listener = transport::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    server.start(listener)?;

    let mut latencies = Histogram::<u64>::new(2)?;
    std::thread::scope(|scope| {
        let args = &args;
        let brokers: Vec<_> =
            (0..args.brokers).map(|index| scope.spawn(move || broker(args, index, address))).collect();
        brokers.into_iter().for_each(|broker| latencies += broker.join().unwrap());
    });

    let stats = server.stats();
    let millis = |quantile| latencies.value_at_quantile(quantile) as f64 / 1e3;
    print!("ms p50 {:.2} p99 {:.2} p99.9 {:.2} | ", millis(0.5), millis(0.99), millis(0.999));
    let rate = |count| count / u64::from(args.seconds);
    print!("syncs/s journal {} files {} | us/entry", rate(stats.journal_syncs), rate(stats.chunks_written));
    let threads = cpu_by_thread()?;
    let per_entry = |nanos| nanos as f64 / 1e3 / stats.entries_appended as f64;
    for (name, &nanos) in threads.iter().filter(|&(_, &nanos)| per_entry(nanos) >= 0.01) {
        print!(" {name} {:.2}", per_entry(nanos));
    }
    println!(" total {:.2}", per_entry(threads.values().sum()));
    Ok(())
}

/// Returns the latencies of its frames, in microseconds.
fn broker(args: &Args, index: u32, address: SocketAddr) -> Histogram<u64> {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    let hello =
        Hello { version: protocol::VERSION, cluster: CLUSTER, node: "bench".into(), class: Class::Write };
    send(&mut socket, &Request::Hello(hello));
    let started = Instant::now();
    std::thread::scope(|scope| {
        let replies = socket.try_clone().unwrap();
        let latencies = scope.spawn(move || listen(args, replies, started));
        speak(args, index, &mut socket, started);
        latencies.join().unwrap()
    })
}

fn speak(args: &Args, index: u32, socket: &mut TcpStream, started: Instant) {
    let mut random = rand::rng();
    let payload = Payload::new((0..args.entry_bytes).map(|_| random.random()).collect::<Bytes>());
    let mut shards = vec![([Extent::default(); LEDGERS], started); (args.shards / args.brokers) as usize];
    for frame in 0..args.frames() {
        std::thread::sleep(args.due(frame).saturating_sub(started.elapsed()));
        let (now, count) = (Instant::now(), shards.len());
        let appends = (0..args.entries_per_frame()).map(|_| {
            // Squaring makes some shards much busier than others.
            let shard = (random.random::<f64>().powi(2) * count as f64) as usize;
            let (extents, ends_due) = &mut shards[shard];
            let mut confirmed_ends = Vec::new();
            if *ends_due <= now {
                *ends_due = now + ANNOUNCE_INTERVAL;
                confirmed_ends.extend((0..).map(LedgerId).zip(*extents));
            }
            let ledger = random.random_range(0..LEDGERS);
            let entry = Entry {
                ledger: LedgerId(ledger as u32),
                id: extents[ledger].entries,
                payload: payload.clone(),
            };
            extents[ledger].push(&payload);
            let shard = ShardId(shard as u32 * args.brokers + index);
            Append {
                tenure: Tenure(1),
                shard,
                generation: GenerationId(1),
                entries: vec![entry],
                confirmed_ends,
            }
        });
        let frame = Frame { id: FrameId(frame), appends: appends.collect(), ..Frame::default() };
        send(socket, &Request::Append { incarnation: INCARNATION, frame });
    }
}

fn listen(args: &Args, mut socket: TcpStream, started: Instant) -> Histogram<u64> {
    let mut latencies = Histogram::new(2).unwrap();
    let (mut input, mut scratch) = (Vec::new(), vec![0; 64 << 10]);
    while latencies.len() < args.frames() {
        let count = socket.read(&mut scratch).unwrap();
        assert!(count > 0, "the node hung up");
        input.extend_from_slice(&scratch[..count]);
        while let Some((reply, length)) = protocol::decode(&input).unwrap() {
            input.drain(..length);
            let Reply::Appended(appended) = reply else { continue };
            assert!(appended.refused.is_empty());
            let latency = started.elapsed() - args.due(appended.frame.0);
            latencies.record(latency.as_micros() as u64).unwrap();
        }
    }
    latencies
}

fn send(socket: &mut TcpStream, request: &Request) {
    let mut frame = Vec::new();
    protocol::encode(request, &mut frame);
    socket.write_all(&frame).unwrap();
}

/// Nanoseconds by thread name. The brokers' threads have ended by now.
fn cpu_by_thread() -> std::io::Result<BTreeMap<String, u64>> {
    let mut threads = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        let (Ok(name), Ok(times)) =
            (std::fs::read_to_string(path.join("comm")), std::fs::read_to_string(path.join("schedstat")))
        else {
            continue;
        };
        let nanos: u64 = times.split(' ').next().and_then(|nanos| nanos.parse().ok()).unwrap_or(0);
        *threads.entry(name.trim().to_owned()).or_default() += nanos;
    }
    threads.retain(|name, _| !name.starts_with(env!("CARGO_CRATE_NAME")));
    Ok(threads)
}
