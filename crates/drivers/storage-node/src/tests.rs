//! A node on real sockets, threads and files, without etcd.

use std::io::{Read as _, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use ledger::protocol::{self, Append, Class, Frame, FrameId, Hello, Read, ReadId, Reply, Request, Span};
use ledger::{ClusterId, DiskId, Entry, GenerationId, Incarnation, LedgerId, Payload, ShardId, Tenure};
use storage_engine::{Access, Disk, Maintenance, MaintenanceResult, Settings, Setup};

use crate::{Directory, Error, Server};

/// Only a hung test ever waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

struct Running {
    server: Server,
    address: SocketAddr,
}

struct Client {
    socket: TcpStream,
    input: Vec<u8>,
}

fn start(data: &tempfile::TempDir) -> Running {
    let settings = Settings {
        segment_bytes: 64 << 10,
        journal_bytes: 1 << 20,
        buffer_bytes: 64 << 10,
        ..Settings::default()
    };
    let setup = Setup {
        cluster: ClusterId(1),
        name: "a".into(),
        incarnation: Incarnation(1),
        fresh_disk: DiskId(1),
        settings,
    };
    let mut server = Server::open(Arc::new(Directory::lock(data.path()).unwrap()), setup).unwrap();
    let listener = transport::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    server.start(listener).unwrap();
    Running { server, address }
}

impl Client {
    fn raw(address: SocketAddr, bytes: &[u8]) -> Self {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.write_all(bytes).unwrap();
        Self { socket, input: Vec::new() }
    }

    /// Sends `requests` in the same packet as the hello.
    fn open(address: SocketAddr, class: Class, requests: &[Request]) -> Self {
        let hello = Hello { version: protocol::VERSION, cluster: ClusterId(1), node: "a".into(), class };
        let mut client = Self::raw(address, &frames(&[&[Request::Hello(hello)], requests].concat()));
        assert!(matches!(client.receive(), Some(Reply::Welcome(_))));
        client
    }

    fn send(&mut self, request: Request) {
        self.socket.write_all(&frames(&[request])).unwrap();
    }

    /// `None` once the node has hung up.
    fn receive(&mut self) -> Option<Reply> {
        loop {
            if let Some((reply, length)) = protocol::decode(&self.input).unwrap() {
                self.input.drain(..length);
                return Some(reply);
            }
            let mut bytes = [0; 64 << 10];
            match self.socket.read(&mut bytes).unwrap() {
                0 => return None,
                count => self.input.extend_from_slice(&bytes[..count]),
            }
        }
    }

    fn next_frame(&mut self) -> u64 {
        match self.receive() {
            Some(Reply::Appended(appended)) if appended.refused.is_empty() => appended.frame.0,
            // A slow disk makes the node say so between its answers.
            Some(Reply::Behind) => self.next_frame(),
            other => panic!("{other:?}"),
        }
    }
}

fn frames(requests: &[Request]) -> Vec<u8> {
    let mut bytes = Vec::new();
    requests.iter().for_each(|request| protocol::encode(request, &mut bytes));
    bytes
}

fn payload(id: u64) -> Payload {
    Payload::new(format!("{id:01000}"))
}

fn append(frame: u64, ids: std::ops::Range<u64>) -> Request {
    let append = Append {
        tenure: Tenure(1),
        shard: ShardId(1),
        generation: GenerationId(1),
        entries: ids.map(|id| Entry { ledger: LedgerId(1), id, payload: payload(id) }).collect(),
        confirmed_ends: Vec::new(),
    };
    let frame = Frame { id: FrameId(frame), appends: append.into(), ..Frame::default() };
    Request::Append { incarnation: Incarnation(1), frame }
}

#[test]
fn a_flood_of_appends_and_of_reads_is_answered_in_full() {
    const ENTRIES: u64 = 6000;
    let data = tempfile::tempdir().unwrap();
    let node = start(&data);
    let appends: Vec<_> = (0..ENTRIES).map(|id| append(id, id..id + 1)).collect();
    let mut writer = Client::open(node.address, Class::Write, &appends);
    (0..ENTRIES).for_each(|frame| assert_eq!(writer.next_frame(), frame));

    let read = |id| {
        let span =
            Span { generation: GenerationId(1), ledger: LedgerId(1), entries: id..ENTRIES, bytes_max: 4000 };
        Read { id: ReadId(id), shard: ShardId(1), tenure: Tenure(1), span }
    };
    for class in [Class::Tail, Class::Backlog] {
        let mut reader =
            Client::open(node.address, class, &[Request::Read((0..ENTRIES).map(read).collect())]);
        let mut answered = 0;
        while answered < ENTRIES {
            let Some(Reply::Read(results)) = reader.receive() else { panic!("not a read's result") };
            results.iter().for_each(|result| assert_eq!(result.payloads[0], payload(result.id.0)));
            answered += results.len() as u64;
        }
    }
}

#[test]
fn barriers_pass_and_a_close_is_witnessed_while_the_disk_hangs() {
    let data = tempfile::tempdir().unwrap();
    let node = start(&data);
    let mut watcher = Client::open(node.address, Class::Write, &[Request::Watch(vec![ShardId(1)])]);
    let mut waiter = Client::open(node.address, Class::Write, &[]);
    let hang = node.server.directory.hang_journal();
    waiter.send(append(1, 0..1));
    while node.server.stats().entries_appended == 0 {
        std::thread::yield_now();
    }
    let key = ledger::Key { shard: ShardId(1), generation: GenerationId(1), tenure: Tenure(1) };
    let hold = Request::Hold(vec![protocol::Hold { key, epoch: ledger::Epoch(1), is_held: true }]);
    let mut owner = Client::open(node.address, Class::Write, &[hold, append(2, 0..0)]);
    assert_eq!(owner.next_frame(), 2);
    drop(owner);
    while !matches!(watcher.receive().unwrap(), Reply::Suspicions(all) if all.iter().any(|one| one.closed)) {}
    drop(hang);
    assert_eq!(waiter.next_frame(), 1);
}

/// Whichever lane the node listens to, the others' frames must be read although that one has fallen silent.
#[test]
fn lanes_that_have_kept_a_beat_are_each_answered_when_the_others_stop() {
    const BEATS: u64 = 60;
    let data = tempfile::tempdir().unwrap();
    let node = start(&data);
    let mut lanes = [(); 3].map(|()| Client::open(node.address, Class::Write, &[]));
    for last in [0, 1, 2, 0, 1, 2] {
        for beat in 0..BEATS {
            std::thread::sleep(Duration::from_micros(1500));
            lanes.iter_mut().for_each(|lane| lane.send(append(beat, beat..beat + 1)));
        }
        for lane in &mut lanes {
            (0..BEATS).for_each(|beat| assert_eq!(lane.next_frame(), beat));
        }
        lanes[last].send(append(BEATS, 0..1));
        assert_eq!(lanes[last].next_frame(), BEATS);
    }
}

#[test]
fn a_stranger_is_told_what_is_wrong_and_harms_nobody() {
    let data = tempfile::tempdir().unwrap();
    let node = start(&data);
    let mut owner = Client::open(node.address, Class::Write, &[]);
    let mut torn = frames(&[Request::Ping]);
    torn[4] ^= 1;
    for bytes in [b"GET /metrics HTTP/1.1\r\n\r\n".to_vec(), torn, frames(&[append(0, 0..1)])] {
        let mut stranger = Client::raw(node.address, &bytes);
        assert!(matches!(stranger.receive(), Some(Reply::Unwelcome(_))));
        assert_eq!(stranger.receive(), None);
    }
    owner.send(append(1, 0..1));
    assert_eq!(owner.next_frame(), 1);
}

/// Only an open file keeps Linux from forgetting that its pages could not be written.
#[test]
fn a_file_with_unsynced_pages_stays_open() {
    let data = tempfile::tempdir().unwrap();
    let directory = Directory::lock(data.path()).unwrap();
    let is_open = |name| {
        let path = data.path().join(name).canonicalize().unwrap();
        let mut descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        descriptors.any(|descriptor| descriptor.path().read_link().is_ok_and(|target| target == path))
    };
    assert!(is_open("."));
    directory.write("chunk", 0, b"less than a block", Access::Prompt).unwrap();
    assert!(is_open("chunk"), "it is closed before its sync");
    directory.rename("chunk", "renamed").unwrap();
    assert!(is_open("renamed"));
    directory.sync("renamed").unwrap();
    assert!(!is_open("renamed"), "it is kept open for good");

    directory.write("draft", 0, b"less than a block", Access::Prompt).unwrap();
    directory.remove("draft").unwrap();
    let mut descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let is_deleted =
        |target: std::path::PathBuf| target.ends_with("draft (deleted)") && target.starts_with(data.path());
    assert!(
        !descriptors.any(|descriptor| descriptor.path().read_link().is_ok_and(is_deleted)),
        "it keeps its space"
    );
}

#[test]
fn a_directory_is_refused_while_it_is_in_use() {
    let data = tempfile::tempdir().unwrap();
    let _first = Directory::lock(&data.path().join("new/data")).unwrap();
    assert!(matches!(Directory::lock(&data.path().join("new/data")), Err(Error::InUse { .. })));
}

#[test]
fn tasks_that_wait_for_their_turn_take_no_threads() {
    let data = tempfile::tempdir().unwrap();
    let running = start(&data);
    let (started, threads) = crossbeam_channel::unbounded();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.on_thread_start(move || started.send(()).unwrap()).build().unwrap();
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..100 {
        let handle = running.server.tasks();
        tasks.spawn_on(async move { handle.run(Maintenance::List).await }, runtime.handle());
    }
    assert_eq!(runtime.block_on(tasks.join_all()), vec![MaintenanceResult::Listed(Vec::new()); 100]);
    assert_eq!(threads.len(), 0);
}
