//! Keeping on the disk [which limits the node has seen](storage_engine::limits_seen), so that a restore of etcd
//! cannot bring a lifted one back.
//!
//! A change of the limits succeeds only once as many nodes have saved it as must sync an entry. After a restore no shard is
//! opened until one of those has signed the roll call, and it has etcd judge what it has saved before that.
//!
//! A broker that cannot reach etcd asks its seats instead whether its limits are current, and may then drop messages by
//! them for a moment. So a node tells etcd of a change only once the last such [word](Word) for older limits has run out.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};

use ledger::meta::LimitsVersion;
use ledger::{Revision, RollCallId};
use records::LIMITS_LEASE;
use storage_engine::limits_seen;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::{Directory, Error};

/// What the node tells brokers about the limits.
#[derive(Default)]
pub struct Word(Mutex<Spoken>);

#[derive(Default)]
struct Spoken {
    /// The newest change that the node has heard of.
    heard: Option<LimitsVersion>,
    /// When it last said that it knew of none after a broker's.
    given_at: Option<Instant>,
}

impl Word {
    /// Whether the node knows of no change after this one. It need not have heard of this one itself, but only
    /// revisions under one roll call can be compared, since a restored store uses them again.
    pub fn give(&self, changed: Revision, roll_call: Option<RollCallId>) -> bool {
        let mut spoken = self.spoken();
        let is_current = spoken.heard.is_some_and(|heard| {
            heard.changed == changed || (heard.changed < changed && Some(heard.roll_call) == roll_call)
        });
        if is_current {
            spoken.given_at = Some(Instant::now());
        }
        is_current
    }

    /// Returns once no broker can still rely on what the node has said of other limits than these. An earlier run of the
    /// node may have given its word for what it had `saved`, just before this one began.
    async fn replace(&self, version: LimitsVersion, saved: Option<Revision>) {
        let changed = version.changed;
        let given_at = {
            let mut spoken = self.spoken();
            let before = spoken.heard.replace(version).map(|heard| heard.changed).unwrap_or_else(|| {
                spoken.given_at = (saved.is_some() || changed != Revision::ABSENT).then(Instant::now);
                saved.unwrap_or_default()
            });
            spoken.given_at.take_if(|_| before != changed)
        };
        if let Some(at) = given_at {
            // The tenth allows for clocks that run at different rates.
            sleep_until(at + LIMITS_LEASE + LIMITS_LEASE / 10).await;
        }
    }

    fn spoken(&self) -> MutexGuard<'_, Spoken> {
        self.0.lock().expect("a panic ends the process")
    }
}

pub struct LimitsKeeper {
    directory: Arc<Directory>,
    etcd: metadata::Client,
    saved: Option<LimitsVersion>,
}

impl LimitsKeeper {
    /// Suspends the limits if etcd has lost some that this disk has seen. The node must not have registered yet.
    pub async fn check(directory: Arc<Directory>, etcd: &metadata::Client) -> Result<Self, Error> {
        let keeper = Self { saved: limits_seen::read(&*directory), directory, etcd: etcd.clone() };
        if keeper.seen().is_some() {
            keeper.ask().await?;
        }
        Ok(keeper)
    }

    /// Saves each change, and tells etcd so. The file is made at once, so that a disk which fills up has it.
    pub async fn run(mut self, node: &str, word: &Word) -> Result<Infallible, Error> {
        let news = Arc::new(Notify::new());
        let notify = Arc::clone(&news);
        self.etcd.watch_limits(move || notify.notify_one());
        loop {
            news.notified().await;
            let (version, directory) = (self.ask().await?, self.directory.clone());
            word.replace(version, self.saved.map(|saved| saved.changed)).await;
            if self.saved != Some(version) {
                let writing = tokio::task::spawn_blocking(move || limits_seen::write(&*directory, version));
                if !writing.await.expect("a panic ends the process")? {
                    continue;
                }
                self.saved = Some(version);
            }
            if self.seen().is_some() {
                self.etcd.note_limits_saved(node, version).await.map_err(|source| self.failed(source))?;
            }
        }
    }

    /// What is saved, unless the cluster had never had a limit.
    fn seen(&self) -> Option<LimitsVersion> {
        self.saved.filter(|version| version.changed != Revision::ABSENT)
    }

    async fn ask(&self) -> Result<LimitsVersion, Error> {
        self.etcd.check_limits(self.seen().as_slice()).await.map_err(|source| self.failed(source))
    }

    fn failed(&self, source: metadata::Fatal) -> Error {
        Error::Metadata { path: self.directory.path().into(), source }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: Option<RollCallId> = Some(RollCallId(7));

    fn version(changed: u64) -> LimitsVersion {
        LimitsVersion { roll_call: RollCallId(7), changed: Revision(changed) }
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_waits_only_for_a_word_that_may_have_been_given() {
        let word = Word::default();
        let waits = async |changed| {
            let began = Instant::now();
            word.replace(version(changed), Some(Revision(1))).await;
            began.elapsed() >= LIMITS_LEASE
        };
        assert!(!word.give(Revision(1), CALL) && waits(2).await);
        assert!(!word.give(Revision(1), CALL) && !waits(3).await);
        assert!(word.give(Revision(3), CALL) && !waits(3).await && waits(4).await);
        assert!(!word.give(Revision(3), CALL));
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_just_after_a_restart_waits_for_the_last_runs_word() {
        let (word, began) = (Word::default(), Instant::now());
        word.replace(version(1), Some(Revision(1))).await;
        assert!(began.elapsed().is_zero());
        word.replace(version(2), Some(Revision(1))).await;
        assert!(began.elapsed() >= LIMITS_LEASE);
    }

    /// The node restarts, a topic grows, and etcd is lost when only the broker has heard of that. Without the word of its
    /// seats, that broker would send a producer away at each ID that it repeats.
    #[tokio::test(start_paused = true)]
    async fn a_seat_that_has_missed_a_growth_answers_for_etcd() {
        let (word, before, grown) = (Word::default(), Revision(1), Revision(2));
        word.replace(version(1), Some(before)).await;
        assert!(word.give(before, CALL));
        tokio::time::advance(2 * LIMITS_LEASE).await;
        assert!(word.give(grown, CALL), "its broker waits for etcd");
        let began = Instant::now();
        word.replace(version(3), Some(before)).await;
        assert!(began.elapsed() >= LIMITS_LEASE && !word.give(grown, CALL));
    }

    #[tokio::test(start_paused = true)]
    async fn a_seat_does_not_answer_for_a_higher_revision_that_a_restore_may_have_undone() {
        let word = Word::default();
        word.replace(version(1), Some(Revision(1))).await;
        assert!(!word.give(Revision(2), Some(RollCallId(6))) && !word.give(Revision(2), None));
    }
}
