//! Keeping on the disk [which limits the node has seen](storage_engine::limits_seen), so that a restore of etcd
//! cannot bring a lifted one back.
//!
//! A change of the limits succeeds only once as many nodes have saved it as must sync an entry. After a restore no shard is
//! opened until one of those has signed the roll call, and it has etcd judge what it has saved before that.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use control::lease::{Premise, Question, Word};
use ledger::Revision;
use ledger::meta::LimitsVersion;
use storage_engine::limits_seen;
use tokio::sync::Notify;
use transport::Clock;

use crate::{Directory, Error};

/// The node's [`Word`], with its clock.
pub struct SharedWord(Mutex<Word>, Clock);

impl Default for SharedWord {
    fn default() -> Self {
        Self(Mutex::default(), Clock::start())
    }
}

impl SharedWord {
    pub fn give(&self, question: &Question, holds: impl FnOnce(Premise) -> bool) -> bool {
        self.0.lock().expect("a panic ends the process").give(question, holds, self.1.time())
    }

    async fn hear(&self, version: LimitsVersion, saved: Option<LimitsVersion>) {
        let until = self.0.lock().expect("a panic ends the process").hear(version, saved, self.1.time());
        if let Some(wait) = self.1.until(until).filter(|wait| !wait.is_zero()) {
            tokio::time::sleep(wait).await;
        }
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
    pub async fn run(mut self, node: &str, word: &SharedWord) -> Result<Infallible, Error> {
        let news = Arc::new(Notify::new());
        let notify = Arc::clone(&news);
        self.etcd.watch_limits(move || notify.notify_one());
        loop {
            news.notified().await;
            let (version, directory) = (self.ask().await?, self.directory.clone());
            word.hear(version, self.saved).await;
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
