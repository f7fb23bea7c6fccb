//! Finding out that this member's database differs from the others'.
//!
//! etcd keeps no checksums in its database. A damaged member answers from it all the same, and once it leads, sends it
//! to any member that rejoins.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::ShardId;
use metadata::{Client, Endpoints, seats};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::peers;
use crate::state::State;

/// A comparison reads the whole database on every member, and each answers no write while it is read.
const COMPARE_EVERY: Duration = Duration::from_secs(600);
/// The first pause after a comparison that settled nothing. It doubles.
const COMPARE_AGAIN: Duration = Duration::from_millis(500);
/// Each shard takes two round trips, and a damaged member goes on answering until all shards have been read twice.
const AUDITS_AT_ONCE: u32 = 32;
const CONNECT_WITHIN: Duration = Duration::from_secs(10);

/// Returns once this member has been outvoted twice in a row. Once could be a compaction that was under way.
pub async fn await_proof(state: &State, local: &Endpoints) {
    compare_until_outvoted(|| is_outvoted(local, state.others()), StdRng::seed_from_u64(rand::random())).await
}

async fn compare_until_outvoted<F: Future<Output = Option<bool>>>(
    mut compare: impl FnMut() -> F,
    mut rng: StdRng,
) {
    let (mut was_outvoted, mut pause) = (false, COMPARE_AGAIN);
    loop {
        match compare().await {
            Some(true) if was_outvoted => return,
            Some(true) => (was_outvoted, pause) = (true, COMPARE_AGAIN),
            Some(false) => {
                (was_outvoted, pause) = (false, COMPARE_AGAIN);
                // Members that have started together would otherwise all be read at the same moment, every time.
                sleep(COMPARE_EVERY.mul_f64(rng.random_range(0.5..1.0))).await;
            }
            None => pause = (2 * pause).min(COMPARE_EVERY / 10),
        }
        sleep(pause).await;
    }
}

/// Whether a majority of the members agree on what etcd holds, and `local` is not among them. `None` if it is unclear.
async fn is_outvoted(local: &Endpoints, others: BTreeMap<String, String>) -> Option<bool> {
    let mut members = Vec::new();
    for report in peers::reports(&others).await.into_iter().filter(|report| report.pid.is_some()) {
        let member = Endpoints::new(std::slice::from_ref(&report.client_url)).await.ok()?;
        members.extend(member.revision().await.map(|revision| (member, revision, report.client_url)));
    }
    let majority = others.len().div_ceil(2) + 1;
    // A sound member has every write that another had before it was asked. One that has missed a write fails the guards
    // of all later ones, and its last revision can no longer be hashed once the others have compacted past it.
    let revision = local.revision().await?;
    let ahead: Vec<_> = members.iter().filter(|(_, theirs, _)| *theirs > revision).collect();
    let url = if ahead.len() >= majority {
        &ahead[0].2
    } else {
        let own = local.checksum(0).await.ok()?;
        let mut hashes = Vec::new();
        for (member, _, url) in &members {
            // A member refuses to hash a revision that it has not reached.
            if member.can_read().await {
                let theirs = member.checksum(own.header()?.revision()).await.ok();
                let theirs = theirs.filter(|it| it.compact_version() == own.compact_version());
                hashes.extend(theirs.map(|it| (it.hash(), url)));
            }
        }
        let votes = |hash: u32| hashes.iter().filter(|(other, _)| *other == hash).count();
        if 1 + votes(own.hash()) >= majority {
            return Some(false);
        }
        hashes.iter().find(|(hash, _)| votes(*hash) >= majority)?.1
    };
    if audit(url.clone()).await.is_none() {
        tracing::error!(
            "the other members differ from this one, and could not show that their records are intact. \
             Keep this member's directory: it may have the only sound copy"
        );
        return None;
    }
    Some(true)
}

/// Members that agree may all have their databases from one damaged leader, so their checksums must hold too.
async fn audit(url: String) -> Option<()> {
    let member = timeout(CONNECT_WITHIN, Client::connect(&[url], None)).await.ok()?.ok()?;
    let mut auditors = JoinSet::new();
    for first in 0..AUDITS_AT_ONCE {
        let member = member.clone();
        auditors.spawn(async move {
            for shard in (first..member.settings().shards).step_by(AUDITS_AT_ONCE as usize) {
                seats::audit(&member, ShardId(shard)).await.ok()?;
            }
            Some(())
        });
    }
    auditors.join_all().await.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// When a member that starts now is compared. It agrees with the others four times, and is then outvoted.
    async fn comparisons(seed: u64) -> Vec<Duration> {
        let (began, mut times) = (Instant::now(), Vec::new());
        let compare = || {
            times.push(began.elapsed());
            std::future::ready(Some(times.len() > 4))
        };
        compare_until_outvoted(compare, StdRng::seed_from_u64(seed)).await;
        times
    }

    #[tokio::test(start_paused = true)]
    async fn members_that_start_together_fall_out_of_step() {
        let (one, other) = tokio::join!(comparisons(1), comparisons(2));
        for round in 1..5 {
            assert!(one[round].abs_diff(other[round]) > Duration::from_secs(1), "{one:?} and {other:?}");
            assert!(one[round] - one[round - 1] <= COMPARE_EVERY + COMPARE_AGAIN);
        }
    }
}
