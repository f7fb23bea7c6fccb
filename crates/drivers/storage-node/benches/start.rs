//! How long a node with two days of data takes to start, to answer fences and to survey all that it holds.
//!
//! `cargo bench -p storage-node --bench start`. Each generation has the chunks and runs of a full one, but
//! entries of one byte, since none of these steps reads them. The journal is full of real entries.

use std::fs::File;
use std::io;
use std::time::Instant;

use clap::Parser;
use ledger::protocol::{self, Append, Class, Fence, Frame, Hello, Request, TailRead};
use ledger::{
    ClusterId, DiskId, Entry, Extent, GenerationId, Incarnation, LedgerId, Payload, ShardId, Tenure, Time,
};
use rustix::fs::Advice;
use storage_engine::{
    Access, ConnectionId, Disk, Key, Maintenance, MaintenanceId, Node, Output, Settings, Setup,
};
use storage_node::Directory;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONNECTION: ConnectionId = ConnectionId(1);
const LEDGERS: u32 = 50;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 2800)]
    generations: u32,
    #[arg(long, default_value_t = 600)]
    chunks: u64,
    /// How many of the generations are open.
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
    for (name, _) in directory.list()? {
        let file = File::open(data.path().join(name))?;
        file.sync_data()?;
        rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
    }

    let mut node = timed("start", || open(&directory, 2));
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
        for index in 0..args.generations {
            node.maintain(MaintenanceId(0), Maintenance::Survey(key(index)));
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

fn key(index: u32) -> Key {
    Key { shard: ShardId(index), generation: GenerationId(1), tenure: Tenure(1) }
}

fn open(disk: &dyn Disk, incarnation: u64) -> Node {
    let (cluster, incarnation, settings) = (ClusterId(1), Incarnation(incarnation), Settings::default());
    let setup = Setup { cluster, name: "bench".into(), incarnation, fresh_disk: DiskId(1), settings };
    let mut node = Node::open(disk, setup, Time(0)).unwrap();
    let hello = Hello { version: protocol::VERSION, cluster, node: "bench".into(), class: Class::Write };
    node.handle(Time(0), CONNECTION, Request::Hello(hello));
    node
}

fn settle(node: &mut Node, disk: &dyn Disk) {
    while let Some(output) = node.poll() {
        if let Output::Job(job) = output {
            node.complete(Time(0), job.run(disk).unwrap());
        }
    }
}

fn populate(args: &Args, disk: &dyn Disk) {
    let mut node = open(disk, 1);
    let row = |id, payload: &Payload| {
        (0..LEDGERS).map(|ledger| Entry { ledger: LedgerId(ledger), id, payload: payload.clone() }).collect()
    };
    let (tiny, real) = (Payload::new("."), Payload::new(vec![7; 300]));
    for key in (0..args.generations).map(key) {
        for id in 0..args.chunks {
            node.maintain(MaintenanceId(0), Maintenance::Store(key, row(id, &tiny)));
            settle(&mut node, disk);
        }
    }
    let mut id = args.chunks;
    while node.stats().journal_bytes_written < 2 * Settings::default().journal_bytes {
        let append = |Key { shard, generation, tenure }| Append {
            tenure,
            shard,
            generation,
            entries: row(id, &real),
            confirmed_ends: (0..LEDGERS)
                .map(|ledger| (LedgerId(ledger), Extent { entries: id, bytes: id }))
                .collect(),
        };
        let frame = Frame { appends: (0..args.open).map(key).map(append).collect(), ..Frame::default() };
        node.handle(Time(0), CONNECTION, Request::Append { incarnation: Incarnation(1), frame });
        settle(&mut node, disk);
        id += 1;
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
