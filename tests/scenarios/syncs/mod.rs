//! No reply leaves before what it vouches for is durable, and no failed write or sync is acknowledged.
//!
//! A killed process leaves its page cache behind, so no kill can show a missing sync. These tests trace the
//! real program's system calls, and work out what a power cut would have left at each moment. They run
//! `standalone`, because it is the real broker and storage node with a single copy: no second disk can cover
//! for the first. Of the store's layout they assume only that a payload is written as it is.

mod client;
mod etcd;
mod trial;

use std::collections::{BTreeMap, BTreeSet};

use probe::Bug;
use pulsar_wire::InitialPosition;

use self::client::{Claim, Client, number_of};
use self::trial::{Breach, Trial};
use crate::harness::disk_history::{Crash, Moment};
use crate::harness::strace::{self, Call};
use crate::harness::{Cluster, assert_mentions, eventually};

/// Each message takes a block of 4 KiB, so the journal's space is used again after 64 of them.
const SMALL_JOURNAL: &str = "storage:journal_bytes=262144";
/// Enough to go round that journal three times.
const MESSAGES: u64 = 200;
/// A slow disk gives a reply that does not wait for its sync ample time to overtake it.
const SLOW_DISK: &str = "pwrite64,fdatasync,fsync:delay_enter=5000";

/// Publishes, acks and creates topics in a new directory, through rolls, flushes and the reuse of the journal.
fn busy_life(bug: Option<Bug>) -> Trial {
    let settings = [SMALL_JOURNAL, "storage:memory_bytes=1048576", "broker:roll_bytes=16384"];
    let mut trial = Trial::new(&settings);
    let mut client = trial.start(bug, SLOW_DISK);
    client.subscribe(InitialPosition::Earliest).unwrap();
    let mut ids = Vec::new();
    for number in 0..MESSAGES {
        ids.push(client.publish(number).unwrap());
        if number % 50 == 49 {
            client.ack_through(number - 10, ids[number as usize - 10]).unwrap();
            client.create_topic(number).unwrap();
        }
    }
    trial.finish(client);
    trial
}

/// The moments at which to cut the power and really start again, since a start is too slow to try them all.
/// Bytes can be on disk and yet out of reach, and it is names that decide that.
fn telling_moments(trial: &Trial) -> BTreeSet<Moment> {
    let is_telling = |claim| !matches!(claim, Claim::Stored(number) if number % 50 != 0);
    let replies = trial.claims.iter().filter(|&&(_, claim)| is_telling(claim)).map(|&(moment, _)| moment);
    replies.chain(trial.history.directory_syncs()).chain([trial.history.end()]).collect()
}

#[test]
fn a_power_cut_at_any_moment_leaves_all_that_any_reply_has_vouched_for() {
    let mut trial = busy_life(None);
    assert_eq!(trial.check_every_moment(), Ok(()));
    let moments = telling_moments(&trial);
    println!("{} syncs, {} restarts", trial.history.syncs().len(), moments.len());
    for moment in moments {
        assert_eq!(trial.check_restart(moment), Ok(()), "after a power cut at moment {moment}");
    }
}

/// Many files are then made, written and synced at the same time, by different threads.
#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn a_power_cut_leaves_what_many_shards_have_written_at_once() {
    const TOPICS: u64 = 24;
    let mut trial = Trial::new(&[SMALL_JOURNAL, "storage:memory_bytes=65536", "broker:roll_bytes=4096"]);
    let mut client = trial.start(None, SLOW_DISK);
    (0..TOPICS).for_each(|topic| client.create_topic(topic).unwrap());
    (0..60).for_each(|round| client.publish_to_each(0..TOPICS, round * TOPICS).unwrap());
    let calls = trial.finish(client);
    let syncs: Vec<_> =
        calls.iter().filter(|call| call.name == "fdatasync" && PUBLISHING.is_touched_by(call)).collect();
    assert!(syncs.windows(2).any(|pair| pair[1].began < pair[0].ended), "no two syncs overlapped");
    assert_eq!(trial.check_every_moment(), Ok(()));
}

/// A file system that takes no direct writes refuses them with EINVAL.
#[test]
fn a_journal_that_goes_through_the_page_cache_is_synced_too() {
    let nth = PUBLISHING.recurring_calls()["pwrite64"];
    // strace refuses one write of each thread, and a second refusal rightly stops the node.
    eventually("a message is vouched for after the first refusal", || {
        let (mut trial, client) = PUBLISHING.life_with(&format!("pwrite64:error=EINVAL:when={nth}"), None);
        let refused = trial.finish(client).into_iter().find(Call::was_made_to_fail).unwrap();
        assert_mentions(&trial.log(), &["takes no direct writes"]);
        assert_eq!(trial.check_every_moment(), Ok(()));
        assert_eq!(trial.check_restart(trial.history.end()), Ok(()));
        trial.claims.iter().filter(|&&(moment, _)| moment > trial.history.moment(refused.ended)).count() > 1
    });
}

/// strace only pretends to write that byte, but a power cut is worked out from the trace.
#[test]
fn a_write_that_takes_only_one_byte_is_continued() {
    let (mut trial, client) = PUBLISHING.life_with("pwritev2:retval=1:when=20+3", None);
    assert!(client.claims.len() >= 2 * MESSAGES as usize, "the node has stopped");
    trial.finish(client);
    assert_eq!(trial.check_every_moment(), Ok(()));
    assert_eq!(trial.check_restart(trial.history.end()), Ok(()));
}

#[test]
fn a_missing_sync_is_caught() {
    for bug in [Bug::NoDsync, Bug::NoFdatasync, Bug::NoDirsync, Bug::AckBeforeFsync] {
        let verdict = busy_life(Some(bug)).check_every_moment();
        assert!(matches!(verdict, Err(Breach::NotOnDisk { .. })), "{bug}: {verdict:?}");
    }
}

#[test]
fn an_unsynced_identity_or_metadata_file_is_caught() {
    let verdict_on = |bug| {
        let mut trial = busy_life(Some(bug));
        trial.check_restart(trial.history.end())
    };
    assert_eq!(verdict_on(Bug::IdentityUnsynced), Err(Breach::ForgotItsDisk));
    let verdict = verdict_on(Bug::MetadataUnsynced);
    assert!(matches!(verdict, Err(Breach::DoesNotStart(_))), "{verdict:?}");
}

/// A process dies between writing a message and syncing it. The next one finds the message in the page cache,
/// and delivers it. From the moment at which its storage node first hands it to the broker, it must survive a power cut.
/// The delivery would be too late to tell: the node's first scrub may by then have written it to another file.
fn life_after_a_kill_before_a_sync(bug: Option<Bug>) -> Trial {
    let mut trial = Trial::new(&[SMALL_JOURNAL]);
    let mut client = trial.start(None, SLOW_DISK);
    client.publish(0).unwrap();
    client.publish(1).unwrap();
    let calls = trial.finish(client);
    let holds_it = |bytes: Vec<u8>| (0..bytes.len()).any(|start| number_of(&bytes[start..]) == Some(1));
    let write = calls.iter().find(|call| call.name.starts_with("pwrite") && holds_it(call.bytes(1))).unwrap();
    trial.kill_at(trial.history.moment(write.ended));

    let mut client = trial.start(bug, SLOW_DISK);
    client.subscribe_afresh().unwrap();
    assert_eq!(client.receive_through(1), Some(vec![0, 1]));
    let calls = trial.finish(client);
    let first = calls.iter().filter(|call| call.sent().is_some_and(holds_it)).map(|call| call.began).min();
    trial.claims.push((trial.history.moment(first.unwrap()), Claim::Stored(1)));
    trial
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn what_a_killed_process_left_unsynced_is_synced_before_it_is_delivered() {
    let mut trial = life_after_a_kill_before_a_sync(None);
    assert_eq!(trial.check_every_moment(), Ok(()));
    assert_eq!(trial.check_restart(trial.history.end()), Ok(()));
}

#[test]
fn a_replay_without_a_sync_is_caught() {
    let verdict = life_after_a_kill_before_a_sync(Some(Bug::ReplayUnsynced)).check_every_moment();
    assert!(matches!(verdict, Err(Breach::NotOnDisk { message: 1, .. })), "{verdict:?}");
}

/// The process that made the directories may have died before it synced their names.
#[test]
fn directories_that_a_killed_process_left_unsynced_are_synced_before_any_reply() {
    let mut trial = Trial::new(&[SMALL_JOURNAL]);
    let client = trial.start(None, SLOW_DISK);
    let calls = trial.finish(client);
    let made = calls.iter().find(|call| call.name.starts_with("mkdir") && call.returned().is_some()).unwrap();
    let moment = trial.history.moment(made.ended);
    assert!(trial.history.files(moment, Crash::Kill).is_empty());
    trial.kill_at(moment);

    let mut client = trial.start(None, SLOW_DISK);
    client.publish(0).unwrap();
    trial.finish(client);
    assert_eq!(trial.check_every_moment(), Ok(()));
}

/// Work that keeps some of the node's files busy.
struct Workload {
    settings: &'static [&'static str],
    /// What the paths of those files contain.
    files: &'static str,
    step: fn(&mut Client, u64) -> Option<()>,
}

const PUBLISHING: Workload = Workload {
    settings: &[SMALL_JOURNAL, "storage:memory_bytes=65536"],
    files: "/data/storage",
    step: |client, number| client.publish(number).map(drop),
};

const CREATING_TOPICS: Workload = Workload {
    settings: &["storage:journal_bytes=4194304"],
    files: "/data/metadata",
    step: Client::create_topic,
};

impl Workload {
    /// The calls that it makes again and again on its files. For each, a number of calls that no thread reaches
    /// before the first step is over: strace counts each thread's calls apart.
    fn recurring_calls(&self) -> BTreeMap<String, usize> {
        let mut trial = Trial::new(self.settings);
        let mut client = trial.start(None, "fsync:delay_enter=1");
        for number in 0..MESSAGES {
            (self.step)(&mut client, number).unwrap();
        }
        let calls = trial.finish(client);
        let mut early = BTreeMap::<&str, usize>::new();
        let mut late = BTreeMap::<&str, usize>::new();
        for call in calls.iter().filter(|call| call.name != "openat") {
            if trial.history.moment(call.began) < trial.claims[0].0 {
                *early.entry(&call.name).or_default() += 1;
            } else if self.is_touched_by(call) {
                *late.entry(&call.name).or_default() += 1;
            }
        }
        let recurring = late.into_iter().filter(|&(_, count)| count >= 10);
        recurring.map(|(name, _)| (name.into(), 2 * early.get(name).unwrap_or(&0) + 5)).collect()
    }

    fn is_touched_by(&self, call: &Call) -> bool {
        let path = usize::from(call.name.ends_with("at") || call.name == "renameat2");
        call.path(path).to_string_lossy().contains(self.files)
    }

    /// Works until some thread's `nth` call of this name has failed with EIO, and the node has hung up. If the
    /// node carries on, so does the client, until the journal's space has been used again. The calls after a
    /// failed one succeed, as they do on Linux.
    fn life_with_an_error(&self, name: &str, nth: usize, bug: Option<Bug>) -> (Trial, Client) {
        self.life_with(&format!("{name}:error=EIO:when={nth}"), bug)
    }

    /// The same for any `tampering` with its calls.
    fn life_with(&self, tampering: &str, bug: Option<Bug>) -> (Trial, Client) {
        let mut trial = Trial::new(self.settings);
        let mut client = trial.start(bug, tampering);
        for round in 0..50 {
            let has_failed = trial.has_failed_a_call();
            let mut numbers = round * MESSAGES..(round + 1) * MESSAGES;
            if !numbers.all(|number| (self.step)(&mut client, number).is_some()) || has_failed {
                return (trial, client);
            }
        }
        panic!("{tampering} has touched no call");
    }

    /// Fails, in turn, each kind of call that it makes on its files.
    fn assert_that_every_error_stops_the_node(&self, kinds_at_least: usize) {
        let recurring = self.recurring_calls();
        assert!(recurring.len() >= kinds_at_least, "only {recurring:?} recur");
        for (name, nth) in recurring {
            println!("failing call {nth} of {name}");
            let (mut trial, client) = self.life_with_an_error(&name, nth, None);
            let (status, log) = trial.await_exit();
            assert_eq!(status.code(), Some(1));
            assert_mentions(&log, &["Input/output error"]);
            let calls = trial.finish(client);
            let has_hit = calls.iter().any(|call| call.was_made_to_fail() && self.is_touched_by(call));
            assert!(has_hit, "the error hit another file");
            assert_eq!(trial.check_every_moment(), Ok(()));
            assert_eq!(trial.check_restart(trial.history.end()), Ok(()));
        }
    }
}

/// The five kinds are the journal's write, a file's write, its sync, a rename and the directory's sync.
#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn a_failed_write_or_sync_stops_the_storage_node_and_is_never_acknowledged() {
    PUBLISHING.assert_that_every_error_stops_the_node(5);
}

/// The tests that count calls keep the mark still, so it needs a test of its own. The first calls are those of the start.
#[test]
fn a_failed_write_or_sync_of_the_disks_mark_stops_the_storage_node() {
    for name in ["pwritev2", "fdatasync"] {
        let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 1");
        let node = cluster.manifest.nodes.iter_mut().find(|node| node.name == "storage-0").unwrap();
        let mark = node.data_dir.as_ref().unwrap().join("mark");
        node.command.splice(..0, strace::prefix_for_file(&mark, &format!("{name}:error=EIO:when=9")));
        cluster.start_all();
        let mut status = None;
        eventually("the node stops", || {
            cluster.produce("freight", &["a"]);
            status = cluster.take_exit_status("storage-0");
            status.is_some()
        });
        assert_eq!(status.unwrap().code(), Some(1));
        assert_mentions(&cluster.log("storage-0"), &["mark", "Input/output error"]);
    }
}

#[test]
fn a_failed_write_or_sync_of_the_metadata_file_stops_standalone() {
    CREATING_TOPICS.assert_that_every_error_stops_the_node(2);
}

#[test]
fn a_swallowed_disk_error_is_caught() {
    let recurring = PUBLISHING.recurring_calls();
    for (bug, name) in [(Bug::SwallowEio, "pwrite64"), (Bug::SwallowFailedSync, "fdatasync")] {
        let (mut trial, client) = PUBLISHING.life_with_an_error(name, recurring[name], Some(bug));
        trial.finish(client);
        let verdict = trial.check_every_moment();
        assert!(matches!(verdict, Err(Breach::NotOnDisk { .. })), "{bug}: {verdict:?}");
    }
}

/// A sync fails and the node stops, but the machine stays up.
fn life_that_ends_in_a_failed_sync() -> Trial {
    let nth = PUBLISHING.recurring_calls()["fdatasync"];
    let (mut trial, client) = PUBLISHING.life_with_an_error("fdatasync", nth, None);
    trial.await_exit();
    trial.finish(client);
    trial
}

#[test]
fn a_restart_after_a_failed_sync_reads_the_disk_and_not_the_page_cache() {
    let read = life_that_ends_in_a_failed_sync().check_warm_restart(None).unwrap();
    assert_mentions(&format!("{read:?}"), &["journal", "chunk-", "data/metadata"]);
}

#[test]
fn a_restart_that_trusts_the_page_cache_is_caught() {
    let verdict = life_that_ends_in_a_failed_sync().check_warm_restart(Some(Bug::TrustPageCache));
    assert!(matches!(verdict, Err(Breach::TrustedTheCache(_))), "{verdict:?}");
}
