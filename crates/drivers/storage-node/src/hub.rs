//! Where the threads meet: the node, and a mailbox for each class's sockets, under one lock.
//!
//! Whoever has called the node also carries its outputs away, so no thread exists only to pass work on.
//! The mailboxes and job queues need no bound of their own: the ports stop reading when the node or a
//! connection has too much outstanding.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use crossbeam_channel::Sender;
use ledger::Time;
use ledger::protocol::{Class, Reply};
use storage_engine::{Job, MaintenanceId, MaintenanceResult, Node, Output, Queue};
use tokio::sync::oneshot;
use transport::{Clock, Socket, Waker};

pub const CLASSES: [Class; 3] = [Class::Write, Class::Tail, Class::Backlog];

pub enum Mail {
    Reply(transport::ConnectionId, Reply),
    /// A connection whose hello asks for this class, with all that it has sent.
    Connection(Socket, Vec<u8>),
    /// For the write class, whose threads run the journal themselves.
    Commit(Job),
}

/// A connection's name in the node, where the three ports' ids must not collide.
pub fn node_id(class: Class, id: transport::ConnectionId) -> storage_engine::ConnectionId {
    storage_engine::ConnectionId(id.0 << 2 | class as u64)
}

pub struct Hub {
    core: Mutex<Core>,
    clock: Clock,
    wakers: [Arc<Waker>; 3],
    queues: BTreeMap<Queue, Sender<Job>>,
}

pub struct Core {
    pub node: Node,
    pub mailboxes: [Vec<Mail>; 3],
    /// Who waits for each task.
    pub tasks: BTreeMap<MaintenanceId, oneshot::Sender<MaintenanceResult>>,
    accepted_appends: bool,
}

/// What must be done once the lock is released, because it may take a system call.
#[derive(Default)]
struct AfterUnlock {
    wake: [bool; 3],
    jobs: Vec<Job>,
    results: Vec<(oneshot::Sender<MaintenanceResult>, MaintenanceResult)>,
}

impl Hub {
    pub fn new(
        node: Node,
        clock: Clock,
        wakers: [Arc<Waker>; 3],
        queues: BTreeMap<Queue, Sender<Job>>,
    ) -> Self {
        let core =
            Core { node, mailboxes: Default::default(), tasks: BTreeMap::new(), accepted_appends: true };
        Self { core: Mutex::new(core), clock, wakers, queues }
    }

    pub fn clock(&self) -> Clock {
        self.clock
    }

    /// Calls the node, or posts mail, from a thread that serves no sockets.
    pub fn call<T>(&self, act: impl FnOnce(&mut Core, Time) -> T) -> T {
        self.enter(None, act, |_, value| value)
    }

    /// Calls the node from the port of `class`. That port is not woken: `collect` takes its mail.
    pub fn visit(&self, class: Class, act: impl FnOnce(&mut Core, Time), collect: impl FnOnce(&mut Core)) {
        self.enter(Some(class), act, |core, ()| collect(core));
    }

    fn enter<A, T>(
        &self,
        caller: Option<Class>,
        act: impl FnOnce(&mut Core, Time) -> A,
        collect: impl FnOnce(&mut Core, A) -> T,
    ) -> T {
        let mut core = self.core.lock().expect("a panic ends the process");
        let had_mail = core.mailboxes.each_ref().map(|mailbox| !mailbox.is_empty());
        let value = act(&mut core, self.clock.time());
        let deferred = core.sort_outputs(had_mail);
        let value = collect(&mut core, value);
        drop(core);

        for class in
            CLASSES.into_iter().filter(|&class| deferred.wake[class as usize] && Some(class) != caller)
        {
            self.wakers[class as usize].wake().expect("an event counter can always be raised");
        }
        for job in deferred.jobs {
            // Workers are gone only after a disk failure, which is ending the process.
            let _ = self.queues[&job.queue()].send(job);
        }
        for (waiter, result) in deferred.results {
            let _ = waiter.send(result);
        }
        value
    }
}

impl Core {
    fn sort_outputs(&mut self, had_mail: [bool; 3]) -> AfterUnlock {
        let mut deferred = AfterUnlock::default();
        while let Some(output) = self.node.poll() {
            match output {
                Output::Reply(to, reply) => {
                    // The inverse of `node_id`.
                    let mail = Mail::Reply(transport::ConnectionId(to.0 >> 2), reply);
                    self.mailboxes[(to.0 & 3) as usize].push(mail);
                }
                Output::Job(job) if job.queue() == Queue::Journal => {
                    self.mailboxes[Class::Write as usize].push(Mail::Commit(job));
                }
                Output::Job(job) => deferred.jobs.push(job),
                Output::Maintenance(id, result) => {
                    deferred.results.extend(self.tasks.remove(&id).zip(Some(result)))
                }
            }
        }
        // A port that had mail has been woken already.
        deferred.wake = std::array::from_fn(|class| !had_mail[class] && !self.mailboxes[class].is_empty());
        let accepts = self.node.accepts_appends();
        deferred.wake[Class::Write as usize] |= accepts && !self.accepted_appends;
        self.accepted_appends = accepts;
        deferred
    }
}
