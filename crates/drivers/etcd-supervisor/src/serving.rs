//! What a member does once its etcd has caught up.
//!
//! A start is *cold* unless a majority of the members have kept running. Only then can etcd have gone backwards, so
//! the member begins a roll call. After that it vouches for each new Raft term; see [`metadata::roll_call`].

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::pin::Pin;
use std::time::{Duration, Instant, SystemTime};

use ledger::{ClusterSettings, Level};
use metadata::kv::Store;
use metadata::{Client, Endpoints, key, roll_call};
use tokio::time::sleep;

use crate::state::{PROVE_QUORUM_EVERY, State};
use crate::{Config, Error, origin};

pub const POLL: Duration = Duration::from_millis(25);
/// After an election, takeovers and rolls wait for about this long more.
const VOUCH_EVERY: Duration = Duration::from_millis(50);
/// A member that has lost its quorum says so itself, by naming no leader.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Converts the records that an earlier build has written, and tells how many it has read so far. It runs once etcd has
/// a quorum, before the member itself reads any.
pub type Upgrade = for<'a> fn(
    &'a Endpoints,
    &'a (dyn Fn(u64) + Sync),
) -> Pin<Box<dyn Future<Output = Result<(), metadata::Fatal>> + Send + 'a>>;

pub async fn monitor(
    state: &State,
    local: &Endpoints,
    wanted: ClusterSettings,
    may_share: bool,
    upgrade: Option<Upgrade>,
) -> Result<Infallible, Error> {
    while local.lift_space_alarms().await.is_err() {
        sleep(POLL).await;
    }
    // etcd syncs its first log and its database, but not their names.
    for folder in ["member/wal", "member/snap"].map(|name| state.config.etcd_dir().join(name)) {
        durable::sync_names(&folder).map_err(|error| Error::DataDir(folder, error))?;
    }
    if let Some(upgrade) = upgrade {
        let progress =
            |read| state.facts().waiting_for = Some(format!("the upgrade, which has read {read} records"));
        upgrade(&Endpoints::new(&[local_url(&state.config)]).await?.patient(), &progress).await?;
    }
    // A blank cluster at this build's level would bar the members that have yet to be upgraded.
    let level = state
        .facts()
        .others_level
        .and_then(Level::numbered)
        .map_or(Level::NEWEST, |it| it.min(Level::NEWEST));
    let settings = Client::create_at(&[local_url(&state.config)], wanted, level).await?.settings();
    if (ClusterSettings { id: wanted.id, ..settings }) != wanted {
        tracing::warn!("the cluster was created with {settings:?}; different settings here have no effect");
    }
    let config = &state.config;
    note_cluster(config, settings.id);
    while !state.facts().is_unbroken {
        // Only the answer to a write is sure to name the present term.
        let is_begun = local.can_write().await
            && roll_call::begin(
                local,
                rand::random(),
                config.absent_nodes_max,
                may_share,
                transport::Clock::start().now().wall,
            )
            .await
            .is_ok();
        state.facts().is_unbroken = is_begun;
    }
    tracing::info!(cluster = %settings.id, "serving on {}", config.listen);
    let (address, peers) = config.http_addresses()?;
    tokio::select! {
        never = local.list_member(&config.name) => Ok(never),
        never = metadata::stay_enrolled(local, metadata::roster::Role::Meta, (&config.name, &address), &peers) => Ok(never),
        never = keep_vouching(state, local, settings.id) => Ok(never),
    }
}

async fn keep_vouching(state: &State, local: &Endpoints, cluster: ledger::ClusterId) -> Infallible {
    let (config, mut noted) = (&state.config, Some(cluster));
    // The term that was last found to be vouched for, and when to look again all the same.
    let mut proven: Option<(u64, Instant)> = None;
    let mut written_before = None;
    loop {
        let written = log_written_at(config);
        let mut term = None;
        match local.call(|mut etcd| async move { etcd.status().await }).await {
            Ok(status) => {
                term = (status.leader() != 0).then_some(status.raft_term());
                let mut facts = state.facts();
                facts.leader = status.header().is_some_and(|header| status.leader() == header.member_id());
                facts.database_bytes = status.db_size() as u64;
                facts.used_bytes = status.raft_used_db_size() as u64;
                facts.revision = status.header().map_or(0, |header| header.revision() as u64);
            }
            Err(refusal) if refusal.to_string().contains("no leader") => state.facts().leader = false,
            // A member that is silent may be frozen, and still lead when it wakes.
            Err(_) => {}
        }
        // etcd tells of a new term only after it has written that, so a write is followed by two questions.
        let is_settled = std::mem::replace(&mut written_before, written) == written && written.is_some();
        if let Some((_, until)) =
            proven.filter(|&(vouched, until)| term == Some(vouched) && Instant::now() < until)
        {
            let until = until.min(Instant::now() + ASK_EVERY);
            sleep(VOUCH_EVERY).await;
            while is_settled && Instant::now() < until && log_written_at(config) == written {
                sleep(VOUCH_EVERY).await;
            }
            continue;
        }
        // A rebuild replaces the cluster that the members made when they started empty.
        if let Ok(Some(settings)) = local.get::<ClusterSettings>(key::CLUSTER.into()).await
            && noted.replace(settings.value.id) != Some(settings.value.id)
        {
            note_cluster(config, settings.value.id);
        }
        let asked_at = Instant::now();
        let vouched = roll_call::vouch(local, &config.name, config.members.len()).await;
        state.facts().proven_at = vouched.is_ok().then_some(asked_at);
        proven = term
            .filter(|_| matches!(vouched, Ok(true)))
            .map(|term| (term, Instant::now() + PROVE_QUORUM_EVERY));
        state.facts().waiting_for = match vouched {
            Ok(true) => None,
            // etcd has a quorum, but no shard can change hands, and nothing else would raise an alert.
            Ok(false) => {
                Some("a majority of the `ledgerline meta` processes to vouch for etcd's new leader".into())
            }
            Err(_) => Some("a quorum".into()),
        };
        sleep(VOUCH_EVERY).await;
    }
}

/// Every election writes to etcd's log. A look at that costs far less than a question to an idle etcd.
fn log_written_at(config: &Config) -> Option<SystemTime> {
    let files = std::fs::read_dir(config.etcd_dir().join("member/wal")).ok()?;
    files.filter_map(|file| file.ok()?.metadata().ok()?.modified().ok()).max()
}

pub fn local_url(config: &Config) -> String {
    // A certificate names the host and 127.0.0.1, but no other address that the member may listen on.
    match config.listen.ip() {
        ip if ip.is_unspecified() => format!("http://127.0.0.1:{}", config.listen.port()),
        ip if ip == Ipv4Addr::LOCALHOST => format!("http://{}", config.listen),
        _ => config.advertised(config.listen),
    }
}

fn note_cluster(config: &Config, id: ledger::ClusterId) {
    if let Err(error) = origin::note_cluster(config, id) {
        tracing::warn!(
            "cannot note the cluster's ID, so after its next start this member may rejoin: {error}"
        );
    }
}
