//! Real etcd members for tests, each cluster on a loopback address of its own.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use etcd_supervisor::{Config, Recover, Report};
use metadata::kv::{Op, Store, Txn};
use metadata::{Client, MemoryStore, at_once};
use rustix::fs::FlockOperation::{NonBlockingLockExclusive, Unlock};
use rustix::fs::flock;
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;

/// Every member reserves 128 MB for its log, so a cluster for each core of a large machine could fill its disk.
static TURNS: Semaphore = Semaphore::const_new(10);

pub struct Members {
    host: Ipv4Addr,
    supervisors: Vec<Option<JoinHandle<()>>>,
    dir: tempfile::TempDir,
    /// What members that start from now on run in place of etcd.
    pub etcd_binary: Option<PathBuf>,
    _turn: SemaphorePermit<'static>,
}

impl Members {
    pub async fn start(count: usize) -> Self {
        let _turn = TURNS.acquire().await.unwrap();
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let supervisors = (0..count).map(|_| None).collect();
        let dir = tempfile::tempdir().unwrap();
        let mut members = Self { host, supervisors, dir, etcd_binary: None, _turn };
        members.restart(0..count).await;
        members
    }

    fn address(&self, member: usize, offset: u16) -> SocketAddr {
        (self.host, 23000 + 10 * member as u16 + offset).into()
    }

    pub fn url(&self, member: usize) -> String {
        format!("http://{}", self.address(member, 0))
    }

    pub fn data_dir(&self, member: usize) -> PathBuf {
        self.dir.path().join(member.to_string())
    }

    pub async fn client(&self) -> Client {
        let urls: Vec<_> = (0..self.supervisors.len()).map(|member| self.url(member)).collect();
        Client::connect(&urls, None).await.unwrap()
    }

    fn config(&self, member: usize, recover: Option<Recover>) -> Config {
        let entry = |other| (format!("meta-{other}"), format!("http://{}", self.address(other, 1)));
        Config {
            name: format!("meta-{member}"),
            listen: self.address(member, 0),
            http: self.address(member, 1),
            allowed_hosts: Vec::new(),
            peer_listen: self.address(member, 2),
            advertise: None,
            data_dir: self.data_dir(member),
            members: (0..self.supervisors.len()).map(entry).collect(),
            etcd_binary: self.etcd_binary.clone(),
            recover,
            copy: false,
            absent_nodes_max: 0,
            shards: 1024,
            seats: 3,
            write_quorum: 3,
            ack_quorum: 2,
        }
    }

    /// Why a member does not start.
    pub async fn refusal(&self, member: usize) -> String {
        self.await_release(member).await;
        etcd_supervisor::serve(self.config(member, None), None, std::future::pending())
            .await
            .unwrap_err()
            .to_string()
    }

    /// Starts a member without waiting for it.
    pub fn launch(&mut self, member: usize, recover: Option<Recover>) {
        let config = self.config(member, recover);
        let serve = async { etcd_supervisor::serve(config, None, std::future::pending()).await.unwrap() };
        self.supervisors[member] = Some(tokio::spawn(serve));
    }

    /// There are no storage nodes to answer a roll call, so this ends any that has begun.
    pub async fn restart(&mut self, members: impl IntoIterator<Item = usize> + Clone) {
        self.restart_only(members.clone()).await;
        self.undo_roll_call(members.into_iter().next().unwrap()).await;
    }

    pub async fn undo_roll_call(&self, member: usize) {
        let client = Client::connect(&[self.url(member)], None).await.unwrap();
        let key = "/ledgerline/live/storage-roll-call";
        let read = Txn::of([Op::Get(key.into())]);
        let value =
            at_once(MemoryStore::new(client.settings()).transact(read.clone())).reads[0][0].value.clone();
        let write = Txn::of([Op::Put { key: key.into(), value: value.clone(), lease: None }]);
        let is_undone =
            async || client.transact(read.clone()).await.is_ok_and(|found| found.reads[0][0].value == value);
        eventually("a write", async || is_undone().await || client.transact(write.clone()).await.is_ok())
            .await;
    }

    pub async fn restart_only(&mut self, members: impl IntoIterator<Item = usize> + Clone) {
        members.clone().into_iter().for_each(|member| self.launch(member, None));
        for member in members {
            self.await_status(member, "ready\n").await;
        }
    }

    pub async fn await_status(&self, member: usize, part: &str) {
        eventually(part, async || self.get(member, "/ready").await.contains(part)).await;
    }

    /// What a waiting member tells its operator to give as `--recover`.
    pub async fn advice(&self, member: usize, way: &str) -> Recover {
        let advised = async || {
            let status = self.get(member, "/ready").await;
            status
                .split_once("--recover ")?
                .1
                .split('`')
                .next()
                .filter(|word| word.starts_with(way))?
                .parse()
                .ok()
        };
        eventually_some(way, advised).await
    }

    /// As by SIGKILL.
    pub async fn kill(&mut self, members: impl IntoIterator<Item = usize>) {
        for member in members {
            let supervisor = self.supervisors[member].take().unwrap();
            supervisor.abort();
            assert!(supervisor.await.unwrap_err().is_cancelled());
            self.await_release(member).await;
        }
    }

    async fn await_release(&self, member: usize) {
        eventually("etcd dies", async || transport::bind(self.address(member, 0)).is_ok()).await;
        // Another test's child shares every lock of this process, from its fork until its exec.
        let folder = File::open(self.data_dir(member)).unwrap();
        let is_unlocked =
            async || [NonBlockingLockExclusive, Unlock].into_iter().all(|step| flock(&folder, step).is_ok());
        eventually("its folder is free", is_unlocked).await;
        // Such a child shares its listener too, and may close that later than the lock.
        let is_closed = async || std::net::TcpStream::connect(self.address(member, 1)).is_err();
        eventually("its own port is free", is_closed).await;
    }

    pub async fn pid(&self, member: usize) -> Option<u32> {
        transport::json::decode::<Report>(self.get(member, "/member").await).unwrap().pid
    }

    pub async fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.pid(member).await.unwrap() as i32).unwrap(), signal).unwrap();
    }

    pub async fn leader(&self) -> usize {
        eventually_some("a leader", async || {
            for member in 0..self.supervisors.len() {
                if self.get(member, "/metrics").await.contains("meta_leader 1") {
                    return Some(member);
                }
            }
            None
        })
        .await
    }

    pub async fn get(&self, member: usize, path: &str) -> String {
        let request = transport::call::Request::get(format!("http://{}{path}", self.address(member, 1)));
        let answer = transport::call::send(request, String::new(), Duration::from_secs(90), usize::MAX).await;
        answer.map(|answer| String::from_utf8_lossy(answer.body()).into_owned()).unwrap_or_default()
    }

    pub fn copy_disk(&self, member: usize) -> PathBuf {
        let copy = self.dir.path().join(format!("{member}-copy"));
        assert!(
            Command::new("cp").arg("-a").arg(self.data_dir(member)).arg(&copy).status().unwrap().success()
        );
        copy
    }

    /// Puts back a copy, or nothing.
    pub fn replace_disk(&self, member: usize, copy: Option<&Path>) {
        std::fs::remove_dir_all(self.data_dir(member)).unwrap();
        copy.inspect(|copy| std::fs::rename(copy, self.data_dir(member)).unwrap());
    }
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    eventually_some(what, async || holds().await.then_some(())).await;
}

pub async fn eventually_some<T>(what: &str, mut find: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(90);
    loop {
        if let Some(found) = find().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for: {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
