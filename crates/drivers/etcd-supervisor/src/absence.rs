//! Knowing that an absent member has no write that the others lack.
//!
//! A member that restarts beside an absent one must usually wait: its disk may be old, and the two may have committed a write
//! without the third. But suppose that the third has seen a quorum work after the absent one fell silent for everybody, and
//! has since kept each running member in sight. Then it has *outlived* that one, and every committed write is on a majority
//! of disks without it. A member that is seen to stop need not stay in sight, since it cannot start again unless this one
//! answers it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use metadata::Endpoints;
use tokio::time::{sleep, timeout};
use transport::call;

/// A member answers with the [`Names`] that are silent for it, or with none if it runs no etcd.
pub const PATH: &str = "/member/silent";
const PATIENCE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY_WHILE_SILENT: Duration = Duration::from_millis(200);
/// If a round takes longer, this process has been frozen, and anything may have happened.
const ROUND_MAX: Duration = Duration::from_secs(4);

pub type Names = BTreeSet<String>;

/// What a member knows of the others' absence.
#[derive(Clone, Debug, Default)]
pub struct Absence {
    /// Neither their supervisors nor their etcds answer.
    pub silent: Names,
    outlived: Names,
    /// They ran no etcd when they were last seen.
    stopped: Names,
    looked_at: Option<Instant>,
}

#[derive(Debug)]
enum Sight {
    /// With those that are silent for it.
    Running(Names),
    Waiting,
    Refused,
    Unknown,
}

impl Absence {
    /// The members whose disks need not be asked.
    pub fn outlived(&self, now: Instant) -> Names {
        let is_fresh = self.looked_at.is_some_and(|at| now - at < ROUND_MAX);
        if is_fresh { self.outlived.clone() } else { Names::new() }
    }

    /// Returns whether a quorum would now prove that the silent ones are outlived.
    fn take(&mut self, sights: &BTreeMap<String, Sight>, silent: Names, now: Instant) -> bool {
        self.outlived = &self.outlived(now) & &silent;
        let mut all_agree = true;
        for (name, sight) in sights {
            match sight {
                Sight::Running(theirs) => {
                    self.stopped.remove(name);
                    self.outlived = &self.outlived & theirs;
                    all_agree &= *theirs == silent;
                }
                Sight::Waiting => _ = self.stopped.insert(name.clone()),
                Sight::Refused if silent.contains(name) => _ = self.stopped.insert(name.clone()),
                _ if self.outlived.contains(name) || self.stopped.contains(name) => {}
                // Its supervisor is stopping its etcd, which is still in sight.
                Sight::Refused => all_agree = false,
                Sight::Unknown => {
                    self.outlived.clear();
                    all_agree &= silent.contains(name);
                }
            }
        }
        self.looked_at = Some(now);
        self.silent = silent;
        all_agree && self.silent != self.outlived && 2 * self.silent.len() <= sights.len()
    }
}

/// Keeps the member's [`Absence`] up to date while its etcd runs.
pub async fn watch(
    absence: &Mutex<Absence>,
    local: &Endpoints,
    others: impl Fn() -> BTreeMap<String, String>,
) -> Infallible {
    let absence = || absence.lock().expect("a panic ends the process");
    *absence() = Absence::default();
    let mut client_urls = BTreeMap::new();
    loop {
        let others = others();
        // etcd lists its members only while it has a leader.
        if others.keys().any(|name| !client_urls.contains_key(name))
            && let Ok(Ok(list)) =
                timeout(PATIENCE, local.call(|mut etcd| async move { etcd.member_list().await })).await
        {
            let members = list.members().iter();
            client_urls
                .extend(members.map(|member| (member.name().to_owned(), member.client_urls().to_vec())));
        }
        let looks = others.iter().map(async |(name, url)| {
            let sight = look(url).await;
            let is_silent = matches!(sight, Sight::Refused | Sight::Unknown)
                && !etcd_answers(client_urls.get(name).map_or(&[], Vec::as_slice)).await;
            ((name.clone(), sight), is_silent.then(|| name.clone()))
        });
        let (sights, silent): (BTreeMap<_, _>, Vec<_>) = join_all(looks).await.into_iter().unzip();
        let silent: Names = silent.into_iter().flatten().collect();
        let needs_quorum = absence().take(&sights, silent.clone(), Instant::now());
        if needs_quorum && timeout(PATIENCE, local.can_write()).await == Ok(true) {
            tracing::info!(
                ?silent,
                "etcd goes on without some members, and a restart need not wait for them"
            );
            absence().outlived.clone_from(&silent);
        }
        sleep(if silent.is_empty() { LOOK_EVERY } else { LOOK_EVERY_WHILE_SILENT }).await;
    }
}

async fn look(url: &str) -> Sight {
    let url = format!("{}{PATH}", url.trim_end_matches('/'));
    let ask = async {
        loop {
            match call::get(&url, PATIENCE).await.map(transport::json::decode::<Option<Names>>) {
                Ok(Ok(silent)) => return silent.map_or(Sight::Waiting, Sight::Running),
                Err(call::Error::Refused) => return Sight::Refused,
                // One that dies during the call refuses the next.
                Ok(Err(_)) | Err(_) => sleep(LOOK_EVERY_WHILE_SILENT).await,
            }
        }
    };
    timeout(PATIENCE, ask).await.unwrap_or(Sight::Unknown)
}

/// A member's etcd goes on voting while its supervisor is paused.
async fn etcd_answers(urls: &[String]) -> bool {
    let Ok(member) = Endpoints::new(urls).await else { return false };
    matches!(timeout(PATIENCE, member.call(|mut etcd| async move { etcd.status().await })).await, Ok(Ok(_)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(names: &[&str]) -> Names {
        names.iter().map(|&name| name.into()).collect()
    }

    /// Whether `gone` is still outlived after these sights of the other member, which come so many seconds apart.
    fn stays_outlived(later: impl IntoIterator<Item = Sight>, seconds: u64) -> bool {
        let (mut absence, mut now) = (Absence::default(), Instant::now());
        let sights = |other| BTreeMap::from([("gone".into(), Sight::Unknown), ("other".into(), other)]);
        assert!(!absence.take(&sights(Sight::Running(names(&[]))), names(&["gone"]), now));
        assert!(absence.take(&sights(Sight::Running(names(&["gone"]))), names(&["gone"]), now));
        absence.outlived = names(&["gone"]);
        for sight in later {
            now += Duration::from_secs(seconds);
            let is_silent = matches!(sight, Sight::Refused | Sight::Unknown);
            absence.take(&sights(sight), names(if is_silent { &["gone", "other"] } else { &["gone"] }), now);
        }
        !absence.outlived(now).is_empty()
    }

    #[test]
    fn a_member_stays_outlived_while_the_other_is_seen_to_stop() {
        assert!(stays_outlived([Sight::Refused, Sight::Unknown, Sight::Waiting], 1));
    }

    #[test]
    fn it_does_not_if_the_two_may_have_met_unseen() {
        assert!(!stays_outlived([Sight::Unknown, Sight::Refused, Sight::Waiting], 1));
        assert!(!stays_outlived([Sight::Running(names(&[])), Sight::Refused], 1));
        assert!(!stays_outlived([Sight::Refused, Sight::Running(names(&["gone"])), Sight::Unknown], 1));
        assert!(!stays_outlived([Sight::Waiting], 60));
    }
}
