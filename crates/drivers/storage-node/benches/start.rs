//! How long a node with 3 TB takes to start, to answer fences and to survey all that it holds.
//!
//! `cargo bench -p storage-node --bench start`. The node has as many chunks, indexes and generations as such a node, but
//! entries of one byte, since none of these steps reads them. The newest chunks and the journal are full of real entries.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use clap::Parser;
use ledger::protocol::{self, Append, Class, Fence, Frame, Hello, Request, TailRead};
use ledger::{
    ClusterId, DiskId, Entry, Extent, GenerationId, Incarnation, LedgerId, Payload, ShardId, Tenure, Time,
};
use rustix::fs::Advice;
use storage_engine::{
    Access, ConnectionId, Disk, Key, Maintenance, MaintenanceId, Node, Output, Queue, Settings, Setup,
};
use storage_node::Directory;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static HOLDS_TIDYING: AtomicBool = AtomicBool::new(false);

const CONNECTION: ConnectionId = ConnectionId(1);
const LEDGERS: u32 = 3;
/// A generation lasts an hour, in which a busy node writes so many chunks.
const GENERATION_CHUNKS: u64 = 1500;
/// So many of the open generations, in turn, have entries in each of the old chunks.
const SHARDS_IN_A_CHUNK: u32 = 38;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 120_000)]
    chunks: u64,
    /// How many generations are open at a time: 38 in a large cluster, and 614 on five nodes.
    #[arg(long, default_value_t = 38)]
    open: u32,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Args::parse();
    let data = tempfile::tempdir()?;
    let directory = Directory::lock(data.path())?;
    populate(&args, &Hasty(&directory));
    rustix::fs::syncfs(File::open(data.path())?)?;
    for (name, _) in directory.list()? {
        let file = File::open(data.path().join(name))?;
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
    }

    drop(directory);
    let key = |shard| key(shard, args.chunks - 1);
    let (directory, mut node) = timed("start", || {
        let directory = Directory::lock(data.path()).unwrap();
        let node = open(&directory, 2, Settings::default());
        (directory, node)
    });
    timed("fence the open generations", || {
        let fence =
            |Key { shard, generation, tenure }| Fence { shard, epoch: ledger::Epoch(2), generation, tenure };
        let read = |fence| TailRead { fence, from: None, bytes_max: u64::MAX };
        node.handle(
            Time(0),
            CONNECTION,
            Request::FenceInParts((0..args.open).map(key).map(fence).map(read).collect()),
        );
        settle(&mut node, &directory);
    });
    timed("survey every generation, on one thread", || {
        for key in node.generations() {
            node.maintain(MaintenanceId(0), Maintenance::Survey(key));
            settle(&mut node, &directory);
        }
    });
    Ok(())
}

fn timed<T>(step: &str, run: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let value = run();
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or("?").trim();
    println!("{step}: {:.3} s, then {resident} resident", started.elapsed().as_secs_f64());
    value
}

fn key(shard: u32, chunk: u64) -> Key {
    Key { shard: ShardId(shard), generation: GenerationId(1 + chunk / GENERATION_CHUNKS), tenure: Tenure(1) }
}

fn open(disk: &dyn Disk, incarnation: u64, settings: Settings) -> Node {
    let (cluster, incarnation) = (ClusterId(1), Incarnation(incarnation));
    let setup = Setup { cluster, name: "bench".into(), incarnation, fresh_disk: DiskId(1), settings };
    let mut node = Node::open(disk, setup, Time(0)).unwrap();
    let hello = Hello { version: protocol::VERSION, cluster, node: "bench".into(), class: Class::Write };
    node.handle(Time(0), CONNECTION, Request::Hello(hello));
    node
}

fn settle(node: &mut Node, disk: &dyn Disk) {
    while let Some(output) = node.poll() {
        if let Output::Job(job) = output
            && !(job.queue() == Queue::Tidy && HOLDS_TIDYING.load(Relaxed))
        {
            node.complete(Time(0), job.run(disk).unwrap());
        }
    }
}

fn populate(args: &Args, disk: &dyn Disk) {
    let mut ends = HashMap::<Key, u64>::new();
    let mut shards = (0..args.open).cycle();
    let mut append = |node: &mut Node, chunk: u64, payload: &Payload| {
        let appends = shards.by_ref().take(SHARDS_IN_A_CHUNK as usize).map(|shard| {
            let key @ Key { shard, generation, tenure } = key(shard, chunk);
            let id = *ends.entry(key).and_modify(|end| *end += 1).or_default();
            let ledgers = (0..LEDGERS).map(LedgerId);
            let entries =
                ledgers.clone().map(|ledger| Entry { ledger, id, payload: payload.clone() }).collect();
            let confirmed_ends = ledgers.map(|ledger| (ledger, Extent { entries: id, bytes: id })).collect();
            Append { shard, generation, tenure, entries, confirmed_ends }
        });
        let frame = Frame { appends: appends.collect(), ..Frame::default() };
        node.handle(Time(0), CONNECTION, Request::Append { incarnation: Incarnation(1), frame });
        settle(node, disk);
    };
    // With so small a buffer, each frame becomes a chunk.
    let mut node = open(disk, 1, Settings { buffer_bytes: 8 << 10, ..Settings::default() });
    for chunk in 0..args.chunks {
        append(&mut node, chunk, &Payload::new("."));
    }
    let settings = Settings::default();
    // Tidying would merge the tiny chunks, so it is never run from here on.
    HOLDS_TIDYING.store(true, Relaxed);
    node = open(disk, 1, settings);
    while node.stats().chunks_written < 2 || node.stats().buffered_bytes < settings.buffer_bytes * 15 / 16 {
        append(&mut node, args.chunks - 1, &Payload::new(vec![7; 300]));
    }
}

/// Skips the syncs, of which filling the directory would take millions.
struct Hasty<'a>(&'a Directory);

impl Disk for Hasty<'_> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }

    fn read(&self, name: &str, offset: u64, length: usize, access: Access) -> io::Result<Vec<u8>> {
        self.0.read(name, offset, length, access)
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8], _: Access) -> io::Result<()> {
        self.0.write(name, offset, bytes, Access::Prompt)
    }

    fn sync(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}
