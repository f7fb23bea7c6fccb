//! `ledgerline meta`: runs one etcd member, and keeps it from voting with a disk that may have lost writes.
//!
//! Raft assumes that a disk never forgets. An empty or restored disk breaks that assumption, and etcd cannot
//! tell. So the supervisor asks the other members before every start. `admission.rs` has the rules, and
//! `journal/etcd-members.md` explains them.

mod absence;
mod admission;
mod config;
mod damage;
mod database;
mod defragment;
mod diagnosis;
mod error;
mod eviction;
mod installed;
mod moves;
mod origin;
mod peers;
mod process;
mod recover;
mod release;
mod revocation;
mod serving;
mod stamp;
mod state;
mod supervisor;
mod wal;

pub use config::Config;
pub use error::Error;
pub use process::die_with_parent;
pub use recover::Recover;
pub use release::Release;
pub use serving::Upgrade;
pub use state::{REPORT_PATH, Report};
use tokio::signal::unix::{SignalKind, signal};

/// Runs a member until SIGTERM or SIGINT.
pub fn run(config: Config, upgrade: Option<Upgrade>) -> Result<(), Error> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let stop = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        serve(config, upgrade, stop).await
    })
}

/// Runs a member until `stop`. Dropping the future kills etcd, and so does the end of the thread.
pub async fn serve(
    config: Config,
    upgrade: Option<Upgrade>,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    let listener = transport::bind(config.http).map_err(|error| Error::Listen(config.http, error))?;
    let hosts = config.hosts();
    let mut supervisor = supervisor::Supervisor::new(config, upgrade)?;
    let router = supervisor.router();
    let state = supervisor.state.clone();
    let outcome = tokio::select! {
        // A signal reaches etcd too, and its exit must not be taken for a failure.
        biased;
        () = stop => Ok(()),
        Err(error) = supervisor.run() => Err(error),
        Err(error) = transport::status::serve(listener, router, hosts) => Err(error.into()),
        never = moves::follow(&state) => match never {},
        never = revocation::cut_connections_after_each(&state) => match never {},
    };
    supervisor.stop().await;
    outcome
}

/// Fails unless some etcd on this machine can begin an upgrade of the member's data.
pub fn check_upgrade(config: &Config) -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(installed::Installed::find(config, true))?.choose(config, None, false).map(drop)
}
