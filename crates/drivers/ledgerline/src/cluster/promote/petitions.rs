//! Making sure, at the far rack's nodes, that the original has stopped.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use backup::FarNode;
use control::mandate::{self, Petition, RENEW_EVERY, Standing};
use futures_util::future::try_join_all;
use ledger::ClusterId;
use tokio::time::sleep;
use transport::call::{self, Request};

use super::reading::Source;

pub const OR_RESTORE: &str =
    "`ledgerline cluster restore --promote` does without the far rack, and loses up to five minutes";
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(200);
/// A broker that runs asks some node more often than this.
const SILENCE: Duration = RENEW_EVERY.saturating_mul(2);

/// All nodes that could renew a mandate of the original's.
pub struct Sponsors {
    cluster: ClusterId,
    nodes: Vec<FarNode>,
}

impl Sponsors {
    pub fn new(cluster: ClusterId, mut nodes: Vec<FarNode>, lost: &[String]) -> Result<Self> {
        let names = Vec::from_iter(nodes.iter().map(|node| node.name.to_string()));
        if let Some(unknown) = lost.iter().find(|name| !names.contains(name)) {
            bail!("in --lost: the far rack has no {unknown}, but only {}", names.join(", "));
        }
        nodes.retain(|node| !lost.iter().any(|name| *name == node.name));
        Ok(Self { cluster, nodes })
    }

    /// Fails if brokers still call. Returns how each node can be read, and whether one had called only just before.
    pub async fn await_silence(&self) -> Result<(Vec<Source>, bool)> {
        let (began, mut has_waited) = (Instant::now(), false);
        loop {
            let answers = self.ask_all(Petition::Look(self.cluster)).await.context("nothing was changed")?;
            if answers.iter().all(|answer| answer.given.is_none_or(|ago| ago >= SILENCE)) {
                let source = |(node, answer): (&FarNode, Standing)| Source {
                    node: node.clone(),
                    serves: answer.serves,
                };
                return Ok((self.nodes.iter().zip(answers).map(source).collect(), has_waited));
            }
            ensure!(
                began.elapsed() < 2 * SILENCE,
                "brokers of cluster {} still run and reach the far rack, so nothing was changed. To move with nothing lost, use \
                 `ledgerline cluster hand-over`. If they cannot serve, stop them, and run this again",
                self.cluster
            );
            has_waited = true;
            sleep(POLL).await;
        }
    }

    /// Returns once no broker of the original can ever serve again. The bucket has had the marker since `marked_at`.
    pub async fn revoke(&self, marked_at: Instant) -> Result<()> {
        loop {
            let began = Instant::now();
            let answers = self.ask_all(Petition::Revoke(self.cluster)).await?;
            if mandate::have_all_run_out(began - marked_at, &answers, began.elapsed()) {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    async fn ask_all(&self, petition: Petition) -> Result<Vec<Standing>> {
        let ask = async |node: &FarNode| {
            let request = Request::post(format!("http://{}{}", node.http_address, mandate::PATH));
            let body = call::send(request, transport::json::encode(&petition), PATIENCE, usize::MAX).await;
            let standing: Standing = transport::json::decode(body.and_then(call::success)?)?;
            ensure!(standing.node == node.name, "{} answers in its place", standing.node);
            Ok(standing)
        };
        let explained = async |node: &FarNode| {
            let FarNode { name, http_address, .. } = node;
            ask(node).await.with_context(|| {
                format!(
                    "{name} of the far rack does not answer for the cluster at {http_address}. Start it with --await-rebuild. If it \
                     is gone for good, add --lost {name}; {OR_RESTORE}"
                )
            })
        };
        try_join_all(self.nodes.iter().map(explained)).await
    }
}
