//! A prototype: what it costs a node to serve a feed's backlog from a second copy, and by an index.
//!
//! `cargo bench -p storage-node --bench gather -- --layout fresh`

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use clap::Parser;
use ledger::protocol::{self, Append, Class, Frame, Hello, Read, ReadId, Reply, Request, Span};
use ledger::{
    ClusterId, DiskId, Entry, Extent, GenerationId, Incarnation, LedgerId, Payload, ShardId, Tenure, Time,
};
use storage_engine::{Access, ConnectionId, Disk, Node, Output, Settings, Setup};
use storage_node::Directory;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static READS: AtomicU64 = AtomicU64::new(0);
static READ_BYTES: AtomicU64 = AtomicU64::new(0);
const CONNECTION: ConnectionId = ConnectionId(1);

#[derive(Parser)]
struct Args {
    /// `copy`, `fresh` or `repaired`
    #[arg(long)]
    layout: String,
    #[arg(long, default_value_t = 614)]
    open: u32,
    #[arg(long, default_value_t = 1950)]
    topics: u64,
    #[arg(long, default_value_t = 3_000_000)]
    entries: u32,
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Args::parse();
    let data = tempfile::tempdir()?;
    let directory = Directory::lock(data.path())?;
    let disk = &Hasty(&directory);
    let topics = if args.layout == "copy" { 1 } else { args.topics };
    let (mut ends, mut random) = (vec![0; topics as usize], 1_u64);
    let order: Vec<(LedgerId, u64)> = (0..args.entries / args.open)
        .map(|_| {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let topic = ((random >> 33) % topics) as usize;
            ends[topic] += 1;
            (LedgerId(topic as u32 + 1), ends[topic] - 1)
        })
        .collect();
    let mut node = open(disk, 1, Settings::default());
    let payload = Payload::new(vec![7; 300]);
    let append = |shard, part: &[(LedgerId, u64)]| Append {
        shard: ShardId(shard),
        generation: GenerationId(1),
        tenure: Tenure(1),
        entries: part.iter().map(|&(ledger, id)| Entry { ledger, id, payload: payload.clone() }).collect(),
        confirmed_ends: part
            .iter()
            .map(|&(ledger, id)| (ledger, Extent { entries: id, bytes: id }))
            .collect(),
    };
    let mut send = |appends: Vec<Append>| {
        let frame = Frame { appends: appends.into_iter().collect(), ..Frame::default() };
        node.handle(Time(0), CONNECTION, Request::Append { incarnation: Incarnation(1), frame });
        settle(&mut node, disk);
    };
    if args.layout == "repaired" {
        let mut sorted = order.clone();
        sorted.sort();
        for shard in 0..args.open {
            sorted.chunks(512).for_each(|part| send(vec![append(shard, part)]));
        }
    } else {
        order.chunks(2).for_each(|part| send((0..args.open).map(|shard| append(shard, part)).collect()));
    }
    // Pushes the last entries out of memory.
    for first in (0..220_000).step_by(500) {
        send(vec![append(args.open, &(first..first + 500).map(|id| (LedgerId(1), id)).collect::<Vec<_>>())]);
    }
    rustix::fs::syncfs(File::open(data.path())?)?;
    for window in [192, 1024, 3400] {
        for (name, _) in directory.list()? {
            rustix::fs::fadvise(File::open(data.path().join(name))?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        let cpu = || {
            std::fs::read_to_string("/proc/thread-self/schedstat")
                .unwrap()
                .split(' ')
                .next()
                .unwrap()
                .parse::<f64>()
                .unwrap()
        };
        let (began, cpu_before, mut got) = (Instant::now(), cpu(), 0);
        READS.store(0, Relaxed);
        READ_BYTES.store(0, Relaxed);
        'all: for part in order.chunks(window) {
            let mut spans = BTreeMap::new();
            part.iter().for_each(|&(ledger, id)| spans.entry(ledger).or_insert(id..id).end = id + 1);
            for shard in 0..args.open {
                let reads = spans.iter().map(|(&ledger, entries)| Read {
                    id: ReadId(0),
                    shard: ShardId(shard),
                    tenure: Tenure(1),
                    span: Span {
                        generation: GenerationId(1),
                        ledger,
                        entries: entries.clone(),
                        bytes_max: 1 << 20,
                    },
                });
                node.handle(Time(0), CONNECTION, Request::Read(reads.collect()));
                got += settle(&mut node, disk);
                if began.elapsed().as_secs() >= 6 {
                    break 'all;
                }
            }
        }
        let each = |total: f64| total / got as f64;
        println!(
            "{} {} open, window {window}: {got} entries; for each {:.3} reads, {:.0} bytes, {:.2} us of CPU, {:.2} us in all",
            args.layout,
            args.open,
            each(READS.load(Relaxed) as f64),
            each(READ_BYTES.load(Relaxed) as f64),
            each((cpu() - cpu_before) / 1e3),
            each(began.elapsed().as_secs_f64() * 1e6)
        );
    }
    Ok(())
}

/// Returns how many entries were read.
fn settle(node: &mut Node, disk: &dyn Disk) -> usize {
    let mut entries = 0;
    while let Some(output) = node.poll() {
        match output {
            Output::Job(job) => node.complete(Time(0), job.run(disk).unwrap()),
            Output::Reply(_, Reply::Read(results)) => {
                entries += results.iter().map(|it| it.payloads.len()).sum::<usize>()
            }
            _ => {}
        }
    }
    entries
}

fn open(disk: &dyn Disk, incarnation: u64, settings: Settings) -> Node {
    let (cluster, incarnation) = (ClusterId(1), Incarnation(incarnation));
    let setup = Setup { cluster, name: "bench".into(), incarnation, fresh_disk: DiskId(1), settings };
    let mut node = Node::open(disk, setup, Time(0)).unwrap();
    let hello = Hello { version: protocol::VERSION, cluster, node: "bench".into(), class: Class::Write };
    node.handle(Time(0), CONNECTION, Request::Hello(hello));
    node
}

/// Skips the syncs, of which filling the directory would take millions.
struct Hasty<'a>(&'a Directory);

impl Disk for Hasty<'_> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }

    fn read(&self, name: &str, offset: u64, length: usize, access: Access) -> io::Result<Vec<u8>> {
        READS.fetch_add(1, Relaxed);
        READ_BYTES.fetch_add(length as u64, Relaxed);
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
