//! Awaiting a [rebuild](ledger::rebuild) of etcd. The node answers surveys over HTTP, and nothing else, until etcd holds
//! its cluster.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledger::rebuild::{Finding, Overview, Survey};
use ledger::{ClusterId, Incarnation, Level};
use metadata::{Endpoints, Location};
use storage_engine::Surveyed;
use storage_engine::identity::Identity;
use transport::status::axum::http::{StatusCode, Uri};

use crate::{Config, Directory, Error, place};

/// Where a [`Survey`] is posted, as JSON, with the highest level that the surveyor knows as the query. The [`Finding`] comes back as [`ledger::contents::encode`] lays it out.
pub const SURVEY_PATH: &str = "/survey";
/// The answer to a survey that has come too early.
pub const REPLAYING: &str = "it is replaying its journal";
const POLL: Duration = Duration::from_millis(100);

/// Whether a node that awaited a rebuild on this directory would convert it. If that cannot be told, the node will say why.
pub fn would_convert(data_dir: &Path) -> bool {
    let is_earlier = |directory: Directory| Identity::is_of_earlier_format(&directory).unwrap_or(false);
    data_dir.exists() && Directory::lock(data_dir).is_ok_and(is_earlier)
}

/// What answers surveys.
#[derive(Clone, Default)]
pub struct Desk(Arc<Mutex<Stage>>);

#[derive(Default)]
enum Stage {
    #[default]
    NotAwaiting,
    Replaying,
    Empty(Box<Overview>),
    /// With the cluster's floor, as far as this node's copy of the catalogue knows it.
    Open(Box<Surveyed>, Arc<Directory>, Level),
}

impl Desk {
    /// Returns once etcd holds the cluster that the directory `belongs_to`.
    pub async fn await_rebuild(
        &self,
        config: &Config,
        directory: Arc<Directory>,
        belongs_to: Option<ClusterId>,
    ) -> Result<(), Error> {
        let Location::Etcd(urls) = &config.etcd else { return Ok(()) };
        self.enter(Stage::Replaying);
        let path = config.data_dir.clone();
        let etcd =
            Endpoints::new(urls).await.map_err(|source| Error::Metadata { path: path.clone(), source })?;
        self.enter(match belongs_to.map(|cluster| config.setup(cluster)) {
            Some(setup) => {
                let place = place::of(&path).ok();
                let rack = ledger::racks::named(config.rack.as_deref());
                let open = move || {
                    Surveyed::open(&*directory, setup, rack).map(|mut node| {
                        let floor = floor_in(&mut node, &directory);
                        Stage::Open(node.at(place).into(), directory, floor)
                    })
                };
                let opened = tokio::task::spawn_blocking(open).await.expect("a panic ends the process");
                opened.map_err(|source| Error::Refused { path, source })?
            }
            None => {
                let incarnation = Incarnation(rand::random());
                Stage::Empty(
                    Overview { node: config.name.clone(), incarnation, ..Overview::default() }.into(),
                )
            }
        });
        tracing::info!(
            "waiting for `ledgerline cluster rebuild-metadata`, unless etcd holds this node's cluster"
        );
        while metadata::rebuild::is_over(&etcd, belongs_to).await != Ok(true) {
            tokio::time::sleep(POLL).await;
        }
        self.enter(Stage::NotAwaiting);
        Ok(())
    }

    fn enter(&self, stage: Stage) {
        *self.0.lock().expect("a panic ends the process") = stage;
    }

    pub async fn answer(self, uri: Uri, question: String) -> Result<Vec<u8>, (StatusCode, String)> {
        let known = uri.query().and_then(|level| level.parse().ok()).unwrap_or(Level::ONE.number());
        let survey: Survey = transport::json::decode(question)
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        let answer = move || match &mut *self.0.lock().expect("a panic ends the process") {
            Stage::NotAwaiting => {
                Err((StatusCode::CONFLICT, "it awaits no rebuild; restart it with --await-rebuild".into()))
            }
            Stage::Replaying => Err((StatusCode::SERVICE_UNAVAILABLE, REPLAYING.into())),
            Stage::Empty(overview) => Ok(Finding::Overview(overview.clone())),
            // That command would leave the floor out, and so let earlier builds back in.
            Stage::Open(.., floor) if known < floor.number() => Err((
                StatusCode::CONFLICT,
                format!(
                    "its cluster has been finalized at level {floor}; run the command of the nodes' own build"
                ),
            )),
            Stage::Open(node, directory, _) => node
                .answer(&**directory, survey)
                .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
        };
        let finding = tokio::task::spawn_blocking(answer).await.expect("a panic ends the process")?;
        Ok(ledger::contents::encode(&finding).bytes.into())
    }
}

/// If the copy cannot be read, the survey finds that out too.
fn floor_in(node: &mut Surveyed, directory: &Directory) -> Level {
    match node.answer(directory, Survey::Catalogue) {
        Ok(Finding::Catalogue(copy)) => metadata::level::of_copy(&copy).unwrap_or(Level::NEWEST),
        _ => Level::ONE,
    }
}

#[cfg(test)]
mod tests {
    use ledger::contents::{decode, encode};

    use super::*;

    #[test]
    fn golden_survey() {
        let mut golden = golden::Golden::new(formats::NODE_API, "survey");
        golden.heading("A question to a storage node that awaits a rebuild");
        golden.json::<Survey>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.heading("Its answer");
        golden.binary::<Finding>(|finding| encode(finding).bytes.into(), |bytes| decode(bytes).unwrap());
        golden.check();
    }
}
