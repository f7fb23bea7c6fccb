//! Keeping a broker's writes from running ahead of the storage nodes' copies of the catalogue.
//!
//! No change is answered before those have it. While they lag, more creations would answer nobody sooner, and would only
//! put the copies further behind. So nothing may grow until what this broker wrote a moment ago is saved.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledger::Revision;
use tokio::time::{Instant, timeout};

use super::by_namespace::lock;
use crate::Error;

/// The copies may be behind by one or two of these.
const LAG: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(3);

/// A recent moment, and the revision of the broker's last write before it.
#[derive(Clone)]
pub struct SavingLag(Arc<Mutex<(Instant, Revision)>>);

impl SavingLag {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((Instant::now(), Revision::ABSENT))))
    }

    /// Returns once the catalogue may grow. `written` is the broker's last write, and `cover` waits until one is saved.
    pub async fn wait<F: Future<Output = ()>>(
        &self,
        written: impl FnOnce() -> Revision,
        cover: impl FnOnce(Revision) -> F,
    ) -> Result<(), Error> {
        let noted @ (at, revision) = *lock(&self.0);
        if at.elapsed() < LAG {
            return Ok(());
        }
        if revision != Revision::ABSENT && timeout(PATIENCE, cover(revision)).await.is_err() {
            let reason =
                "too few storage nodes have saved earlier changes; repeat this once they run and have room";
            return Err(Error::Unknown(reason.into()));
        }
        let mut latest = lock(&self.0);
        if *latest == noted {
            *latest = (Instant::now(), written());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn writes_stop_soon_after_saving_does_and_go_on_once_it_has_caught_up() {
        let lag = SavingLag::new();
        let may_write = async |written, saved| {
            let cover = async |revision| {
                if revision > Revision(saved) {
                    std::future::pending().await
                }
            };
            tokio::time::sleep(LAG / 10).await;
            lag.wait(|| Revision(written), cover).await.is_ok()
        };
        for written in 1..100 {
            assert!(may_write(written, written.saturating_sub(5)).await, "a short lag holds nothing back");
        }
        let mut written = 100;
        while may_write(written, 99).await {
            written += 1;
            assert!(written <= 120);
        }
        assert!(!may_write(written, 99).await && may_write(written, written).await);
    }
}
