//! A node with its threads, apart from etcd and HTTP.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use ledger::Seat;
use ledger::protocol::Class;
use storage_engine::{Job, Node, Queue, Setup};
use tokio::sync::mpsc;
use transport::{Clock, Network};

use crate::hub::{CLASSES, Hub};
use crate::port::{Peer, Port};
use crate::relay::Relay;
use crate::{Directory, Error, MaintenanceHandle};

/// Enough for the frames of a beat, and shorter than a lane's, since many lanes wait for one journal.
const JOURNAL_SLICE: Duration = Duration::from_micros(800);

/// Reads block, so a class needs several threads to keep a disk busy.
const WORKERS: [(Queue, &str, usize); 6] = [
    (Queue::Flush, "flush", 1),
    (Queue::Tidy, "tidy", 1),
    (Queue::Upkeep, "upkeep", 1),
    (Queue::Prompt, "read", 4),
    (Queue::Backlog, "catch-up", 4),
    (Queue::Maintenance, "maintenance", 3),
];

/// A storage node's threads, around one [`Node`]. They last as long as the process.
pub struct Server {
    pub(crate) hub: Arc<Hub>,
    pub(crate) directory: Arc<Directory>,
    tasks: MaintenanceHandle,
    reading_bytes: u64,
    /// One for each class of connection, until [`Server::start`] hands them to their threads.
    networks: Vec<Network<Peer>>,
    failures: (mpsc::Sender<Error>, mpsc::Receiver<Error>),
}

impl Server {
    /// Replays the journal, and answers nobody yet.
    pub fn open(directory: Arc<Directory>, setup: Setup) -> Result<Self, Error> {
        let clock = Clock::start();
        let reading_bytes = setup.settings.reading_bytes;
        let node = Node::open(&*directory, setup, clock.time())
            .map_err(|source| Error::Refused { path: directory.path().into(), source })?;
        let networks = [Network::new()?, Network::new()?, Network::new()?];
        let channels = WORKERS.map(|(queue, ..)| (queue, crossbeam_channel::unbounded()));
        let queues: BTreeMap<_, _> =
            channels.iter().map(|(queue, (sender, _))| (*queue, sender.clone())).collect();
        let hub = Arc::new(Hub::new(node, clock, networks.each_ref().map(Network::waker), queues));
        let tasks = MaintenanceHandle::new(hub.clone());
        let failures = mpsc::channel(1);
        let server = Self { hub, directory, tasks, reading_bytes, networks: networks.into(), failures };
        for ((_, name, threads), (_, (_, jobs))) in WORKERS.into_iter().zip(channels) {
            for _ in 0..threads {
                let hub = server.hub.clone();
                let directory = server.directory.clone();
                let jobs = jobs.clone();
                server.spawn(name, move || work(&hub, &directory, &jobs))?;
            }
        }
        Ok(server)
    }

    /// The node's name, disk and run, which must be registered before it [starts](Server::start).
    pub fn seat(&self) -> Seat {
        self.hub.call(|core, _| core.node.seat().clone())
    }

    /// The node's counters and sizes now.
    pub fn stats(&self) -> storage_engine::Stats {
        self.hub.call(|core, _| core.node.stats())
    }

    /// A handle through which other threads run maintenance on this node.
    pub fn tasks(&self) -> MaintenanceHandle {
        self.tasks.clone()
    }

    /// Starts answering. Every connection arrives at the write class, and its hello may send it on.
    pub fn start(&mut self, listener: TcpListener) -> Result<(), Error> {
        self.networks[Class::Write as usize].listen(listener, transport::Callers::Nodes)?;
        for (class, network) in CLASSES.into_iter().zip(std::mem::take(&mut self.networks)) {
            let mut port = Port::new(class, self.hub.clone(), network, self.reading_bytes);
            if class == Class::Write {
                let relay = Arc::new(Relay::new(port, self.hub.clone(), self.directory.clone()));
                for relay in [relay.clone(), relay] {
                    self.spawn("write", move || {
                        transport::scheduling::wake_promptly(JOURNAL_SLICE);
                        relay.run()
                    })?;
                }
            } else {
                self.spawn(if class == Class::Tail { "tail" } else { "backlog" }, move || {
                    loop {
                        port.turn()?;
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Resolves when a thread has failed. The process must then end.
    pub async fn failed(&mut self) -> Error {
        self.failures.1.recv().await.expect("the server keeps a sender")
    }

    pub(crate) fn spawn(
        &self,
        name: &str,
        run: impl FnOnce() -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        let failures = self.failures.0.clone();
        // The first failure is enough.
        let report = move || drop(run().map_err(|error| failures.try_send(error)));
        std::thread::Builder::new().name(name.into()).spawn(report)?;
        Ok(())
    }
}

fn work(hub: &Hub, directory: &Directory, jobs: &Receiver<Job>) -> Result<(), Error> {
    for job in jobs {
        transport::own_core::keep_clear_of_lanes();
        if job.queue() == Queue::Maintenance {
            directory.latency.give_way();
        }
        let done = job.run(directory)?;
        hub.call(|core, now| core.node.complete(now, done));
    }
    Ok(())
}
