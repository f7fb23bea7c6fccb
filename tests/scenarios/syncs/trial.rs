//! Running `ledgerline standalone` under `strace`, and judging its replies by what its disk held when they left.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::PathBuf;
use std::process::ExitStatus;

use probe::Bug;
use pulsar_wire::{Command, DEFAULT_MAX_FRAME, InitialPosition, decode};

use super::client::{Claim, Client, PAYLOAD_START, number_of};
use crate::harness::disk_history::{Crash, DiskHistory, Moment};
use crate::harness::strace::{self, Call};
use crate::harness::{Cluster, eventually};

const NODE: &str = "standalone";
/// Published after a restart, so that a consumer knows when it has had everything.
const LAST_MESSAGE: u64 = 99_999_999;

/// How a promise was broken.
#[derive(Debug, PartialEq, Eq)]
pub enum Breach {
    /// A message was vouched for, but no durable file with a durable name holds it.
    NotOnDisk { message: u64, moment: Moment },
    /// A new process read this file while the cache could still hold bytes that never reached the disk.
    TrustedTheCache(PathBuf),
    /// After a power cut the node does not serve. This is the end of its log.
    DoesNotStart(String),
    /// After a power cut the node takes its disk for a new one.
    ForgotItsDisk,
    /// After a power cut, a client finds that this was not true.
    Untrue(Claim),
}

/// One data directory, and all that traced processes have done to it and said of it.
pub struct Trial {
    cluster: Cluster,
    /// The node's command line when nothing is done to it.
    command: Vec<String>,
    pub history: DiskHistory,
    /// Each with the moment at which the call that sent its reply began.
    pub claims: Vec<(Moment, Claim)>,
    /// The id that the first process gave its disk.
    disk: Option<String>,
}

impl Trial {
    /// `settings` are the values of `--set`.
    pub fn new(settings: &[&str]) -> Self {
        let cluster = Cluster::init_standalone();
        let mut command = cluster.node(NODE).command;
        command.extend(settings.iter().map(|setting| format!("--set={setting}")));
        Self { history: DiskHistory::new(&cluster.dir), cluster, command, claims: Vec::new(), disk: None }
    }

    /// Starts a traced process and attaches a client. `tampering` is as in [`strace::prefix`].
    pub fn start(&mut self, bug: Option<Bug>, tampering: &str) -> Client {
        let mut prefix = strace::prefix(&self.trace_file(), tampering);
        prefix.extend(bug.map(|bug| format!("--env=LEDGERLINE_PLANT={bug}")));
        // The mark is written by the clock, so on a slow disk its threads would be the first to make their nth call.
        prefix.extend(tampering.contains(":when=").then(|| "--env=LEDGERLINE_STILL_MARK=1".into()));
        let earlier_starts = self.disks_in_log().len();
        self.launch(prefix);
        self.cluster.await_ready(NODE);
        eventually("the storage node serves", || self.disks_in_log().len() > earlier_starts);
        self.disk = self.disk.take().or(self.latest_disk());
        self.attach().expect("a healthy node takes a producer")
    }

    /// Kills the traced process if it still runs, and takes in what it has done and told this client.
    pub fn finish(&mut self, client: Client) -> Vec<Call> {
        let claims = client.finish();
        self.cluster.discard(NODE);
        let calls = strace::read(&self.trace_file());
        let has_hit_the_mark = |call: &Call| call.was_made_to_fail() && call.path(0).ends_with("mark");
        assert!(
            !calls.iter().any(has_hit_the_mark),
            "the disk's mark has taken an error that was meant for the workload"
        );
        self.history.follow(&calls);
        let mut sent = commands_sent(&calls);
        sent.sort_by_key(|&(line, _)| line);
        let mut sent = sent.into_iter();
        for (reply, claim) in claims {
            let (line, _) = sent.find(|(_, command)| *command == reply).expect("every reply is in the trace");
            self.claims.push((self.history.moment(line), claim));
        }
        calls
    }

    /// All that its processes have logged.
    pub fn log(&self) -> String {
        self.cluster.log(NODE)
    }

    /// Whether strace has made a call fail yet.
    pub fn has_failed_a_call(&self) -> bool {
        memchr::memmem::find(&fs::read(self.trace_file()).unwrap(), b"(INJECTED)").is_some()
    }

    /// Waits until the process has stopped by itself. Returns how, and its log.
    pub fn await_exit(&mut self) -> (ExitStatus, String) {
        let mut status = None;
        eventually("the node stops", || {
            status = self.cluster.take_exit_status(NODE);
            status.is_some()
        });
        (status.unwrap(), self.cluster.log(NODE))
    }

    /// Goes on as if the process had been killed at `moment`.
    pub fn kill_at(&mut self, moment: Moment) {
        self.history.kill_at(moment);
        self.claims.retain(|&(claimed, _)| claimed <= moment);
        self.restore(moment, Crash::Kill);
    }

    /// Looks for every message that has been vouched for, among the bytes that a power cut would leave. It
    /// looks whenever a reply leaves and whenever those bytes change, so no moment is left out.
    pub fn check_every_moment(&self) -> Result<(), Breach> {
        let mut moments = self.history.syncs();
        moments.extend(self.claims.iter().map(|&(moment, _)| moment));
        let mut messages_in = HashMap::new();
        for moment in moments {
            let mut on_disk = BTreeSet::<u64>::new();
            for version in self.history.files(moment, Crash::PowerCut).into_values() {
                let search = |version: &_| messages_among(&self.history.contents(version));
                on_disk.extend(&*messages_in.entry(version).or_insert_with_key(search));
            }
            for claim in self.claims_by(moment) {
                if let Claim::Stored(message) = claim
                    && !on_disk.contains(&message)
                {
                    return Err(Breach::NotOnDisk { message, moment });
                }
            }
        }
        Ok(())
    }

    /// Starts the real program on what a power cut at `moment` leaves, and asks it for all that was claimed.
    pub fn check_restart(&mut self, moment: Moment) -> Result<(), Breach> {
        self.restore(moment, Crash::PowerCut);
        let starts = self.disks_in_log().len();
        self.launch(Vec::new());
        let outcome = self.check_restarted(starts, &self.claims_by(moment).collect::<Vec<_>>());
        self.cluster.discard(NODE);
        outcome
    }

    /// Starts the real program on the files as the last one left them, with no power cut, and asks it for all
    /// that was claimed. Linux would still show it the pages that it failed to write. So before it reads any
    /// of those files, it must have synced the file and then dropped all its pages. Returns the files it read.
    pub fn check_warm_restart(&mut self, bug: Option<Bug>) -> Result<BTreeSet<PathBuf>, Breach> {
        let end = self.history.end();
        self.restore(end, Crash::Kill);
        let starts = self.disks_in_log().len();
        let mut prefix = strace::prefix_for_reads(&self.trace_file());
        prefix.extend(bug.map(|bug| format!("--env=LEDGERLINE_PLANT={bug}")));
        self.launch(prefix);
        let outcome = self.check_restarted(starts, &self.claims_by(end).collect::<Vec<_>>());
        self.cluster.discard(NODE);
        outcome?;

        let root = self.cluster.dir.canonicalize().unwrap();
        let inherited = self.history.files(end, Crash::Kill);
        let (mut synced, mut dropped, mut read) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for call in strace::read(&self.trace_file()) {
            let file = call.path(0).strip_prefix(&root).map(PathBuf::from).unwrap_or_default();
            if !inherited.contains_key(&file) || call.returned().is_none() {
                continue;
            }
            if call.name.contains("sync") {
                synced.insert(file);
            } else if call.name.contains("read") {
                if !dropped.contains(&file) {
                    return Err(Breach::TrustedTheCache(file));
                }
                read.insert(file);
            } else if synced.contains(&file) && call.arguments[1..] == ["0", "0", "POSIX_FADV_DONTNEED"] {
                dropped.insert(file);
            }
        }
        Ok(read)
    }

    fn check_restarted(&mut self, earlier_starts: usize, claims: &[Claim]) -> Result<(), Breach> {
        self.await_unless_it_stops("the storage node serves", |trial| {
            trial.disks_in_log().len() > earlier_starts
        })?;
        if !claims.is_empty() && self.latest_disk() != self.disk {
            return Err(Breach::ForgotItsDisk);
        }
        self.await_unless_it_stops("the node is ready", |trial| trial.cluster.node(NODE).is_ready())?;
        let (stored, unacked) = self.read_back().ok_or_else(|| self.does_not_start())?;
        let created = self.attach().and_then(|mut client| client.created_topics());
        let created = created.ok_or_else(|| self.does_not_start())?;
        for &claim in claims {
            let holds = match claim {
                Claim::Stored(number) => stored.iter().filter(|&&other| other == number).count() == 1,
                Claim::Created(number) => created.contains(&number),
                Claim::Acked(number) => unacked.iter().all(|&other| other > number),
                // A new subscription would have only the last message. No test acks all that it has published.
                Claim::Subscribed => unacked.len() > 1 || stored.len() == 1,
            };
            if !holds {
                return Err(Breach::Untrue(claim));
            }
        }
        Ok(())
    }

    /// The topic's messages, and those that the durable subscription has not acked.
    fn read_back(&self) -> Option<(Vec<u64>, Vec<u64>)> {
        let mut subscriber = self.attach()?;
        subscriber.subscribe(InitialPosition::Latest)?;
        let mut auditor = self.attach()?;
        auditor.publish(LAST_MESSAGE)?;
        auditor.subscribe_afresh()?;
        Some((auditor.receive_through(LAST_MESSAGE)?, subscriber.receive_through(LAST_MESSAGE)?))
    }

    fn await_unless_it_stops(&mut self, what: &str, condition: impl Fn(&Self) -> bool) -> Result<(), Breach> {
        let mut has_stopped = false;
        eventually(what, || {
            has_stopped = self.cluster.take_exit_status(NODE).is_some();
            has_stopped || condition(self)
        });
        if has_stopped { Err(self.does_not_start()) } else { Ok(()) }
    }

    fn does_not_start(&self) -> Breach {
        Breach::DoesNotStart(self.cluster.log(NODE).lines().last().unwrap_or_default().into())
    }

    fn claims_by(&self, moment: Moment) -> impl Iterator<Item = Claim> {
        self.claims.iter().filter(move |&&(claimed, _)| claimed <= moment).map(|&(_, claim)| claim)
    }

    fn restore(&self, moment: Moment, crash: Crash) {
        let data_dir = self.cluster.data_dir(NODE);
        if data_dir.exists() {
            fs::remove_dir_all(data_dir).unwrap();
        }
        self.history.restore(moment, crash);
    }

    fn launch(&mut self, prefix: Vec<String>) {
        self.cluster.manifest.nodes[0].command = [prefix, self.command.clone()].concat();
        self.cluster.launch(NODE);
    }

    fn attach(&self) -> Option<Client> {
        Client::attach(self.cluster.node(NODE).ports[0])
    }

    /// The disk's id, as each start has logged it.
    fn disks_in_log(&self) -> Vec<String> {
        let log = self.cluster.log(NODE);
        let starts = log.lines().filter(|line| line.contains("serving") && line.contains(" incarnation="));
        starts
            .filter_map(|line| line.split(' ').find(|word| word.starts_with("disk=")).map(String::from))
            .collect()
    }

    fn latest_disk(&self) -> Option<String> {
        self.disks_in_log().pop()
    }

    fn trace_file(&self) -> PathBuf {
        self.cluster.dir.join("trace")
    }
}

/// Each Pulsar command that was written to a socket, with the line on which its first byte's call began.
fn commands_sent(calls: &[Call]) -> Vec<(usize, Command)> {
    let mut commands = Vec::new();
    for call in calls {
        let Some(bytes) = call.sent() else { continue };
        let mut rest = &bytes[..];
        while let Ok(Some((frame, size))) = decode(rest, DEFAULT_MAX_FRAME) {
            commands.push((call.began, frame.command));
            rest = &rest[size..];
        }
    }
    commands
}

fn messages_among(bytes: &[u8]) -> Vec<u64> {
    memchr::memmem::find_iter(bytes, PAYLOAD_START).filter_map(|start| number_of(&bytes[start..])).collect()
}
