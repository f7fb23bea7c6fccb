//! Taking a member whose certificate is revoked out of etcd.
//!
//! etcd checks no revocation list when it calls another member. It would go on sending that host every record, and would
//! take its votes. Once the host has a sound certificate, its member rejoins as one with a damaged disk does.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use metadata::Endpoints;
use tokio::time::{sleep, timeout};
use transport::credentials::{self, Shown};

use crate::Config;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A host that stays may read its new certificate a moment after the others have read the list.
const LOOKS_BEFORE_REMOVAL: u32 = 3;

/// What has been seen of one other member.
#[derive(Default)]
struct Sight {
    /// A host that is in the wrong hands need not answer once it is revoked, so its last answer stands.
    last_shown: Option<Shown>,
    /// At how many looks in a row that has been revoked.
    revoked_looks: u32,
}

pub async fn remove_revoked_members(config: &Config, local: &Endpoints) -> Infallible {
    let Some(credentials) = credentials::installed() else { return std::future::pending().await };
    let mut sights = BTreeMap::<u64, Sight>::new();
    loop {
        let list = local.call(|mut etcd| async move { etcd.member_list().await }).await;
        let others =
            list.iter().flat_map(|list| list.members()).filter(|member| member.name() != config.name);
        let looks = others.map(async |member| {
            let url = member.peer_urls().concat();
            let shown = credentials.shown_at(url.trim_start_matches("https://"));
            (member, timeout(LOOK_EVERY, shown).await.ok().flatten())
        });
        let (mut sound_voters, mut revoked) = (1, None);
        for (member, shown) in join_all(looks).await {
            let sight = sights.entry(member.id()).or_default();
            let has_answered = shown.is_some();
            sight.last_shown = shown.or(sight.last_shown.take());
            let is_revoked = sight.last_shown.as_ref().is_some_and(|shown| credentials.has_revoked(shown));
            sight.revoked_looks = if is_revoked { sight.revoked_looks + 1 } else { 0 };
            sound_voters += usize::from(has_answered && !is_revoked && !member.is_learner());
            revoked = revoked.or((sight.revoked_looks >= LOOKS_BEFORE_REMOVAL).then_some(member));
        }
        // Those that stay must be most of the members, or a later start could not tell that they have every write.
        if let Some(member) = revoked.filter(|_| 2 * sound_voters > config.members.len()) {
            let (id, name) = (member.id(), member.name());
            match local.call(|mut etcd| async move { etcd.member_remove(id).await }).await {
                Ok(_) => tracing::error!(
                    "{name} is removed from etcd, since its certificate is revoked; give it a new one, or replace it"
                ),
                Err(error) => {
                    tracing::error!("{name} has a revoked certificate, but is still in etcd: {error}")
                }
            }
        }
        sleep(LOOK_EVERY).await;
    }
}
