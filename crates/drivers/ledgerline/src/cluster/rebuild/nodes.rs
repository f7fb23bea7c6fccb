//! Surveying the storage nodes over HTTP.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ledger::rebuild::{Finding, Overview, Survey};
use metadata::rebuild::{Failure, Surveyor};
use storage_node::SURVEY_PATH;
use tokio::task::JoinSet;
use transport::call::{self, Request, StatusCode};

use crate::manifest::Node;

pub const POLL: Duration = Duration::from_millis(50);
/// A node has its overview in memory.
const OVERVIEW_PATIENCE: Duration = Duration::from_secs(10);
const READING_PATIENCE: Duration = Duration::from_secs(120);

/// The URLs of the nodes' HTTP ports.
pub struct Nodes(Vec<String>);

impl Nodes {
    pub fn at(urls: &[String]) -> Result<Self> {
        let checked =
            urls.iter().map(|url| transport::node_url(url).map_err(|error| anyhow!("in --storage: {error}")));
        checked.collect::<Result<_>>().map(Self)
    }

    pub fn of_manifest<'a>(nodes: impl Iterator<Item = &'a Node>) -> Self {
        Self(nodes.map(|node| node.ready_url.trim_end_matches("/ready").to_owned()).collect())
    }

    /// Asks each for its overview, and leaves out those that give none. The plan decides whether it can do without them.
    pub async fn call_roll(&mut self) -> Result<Vec<Overview>> {
        let calls: Vec<_> = self
            .0
            .drain(..)
            .map(|url| tokio::spawn(async { (ask(&url, &Survey::Overview).await, url) }))
            .collect();
        let mut overviews = Vec::new();
        for call in calls {
            match call.await? {
                (Ok(Finding::Overview(overview)), url) => {
                    self.0.push(url);
                    overviews.push(*overview);
                }
                (Ok(_), url) => println!("{url} has answered another question than it was asked."),
                (Err(failure), _) => println!("{failure}."),
            }
        }
        ensure!(!overviews.is_empty(), "no storage node awaits a rebuild; start each with --await-rebuild");
        Ok(overviews)
    }
}

impl Surveyor for Nodes {
    /// All nodes are asked at once, and each gets one question at a time.
    async fn ask(&self, questions: Vec<(usize, Survey)>) -> Result<Vec<Finding>, Failure> {
        let mut by_node = vec![Vec::new(); self.0.len()];
        for (place, (node, survey)) in questions.into_iter().enumerate() {
            by_node[node].push((place, survey));
        }
        let conversations = self.0.iter().cloned().zip(by_node).map(|(url, questions)| async move {
            let mut findings = Vec::new();
            for (place, survey) in questions {
                findings.push((place, ask(&url, &survey).await?));
            }
            Ok::<_, Failure>(findings)
        });
        let mut findings = Vec::new();
        for conversation in JoinSet::from_iter(conversations).join_all().await {
            findings.extend(conversation?);
        }
        findings.sort_by_key(|(place, _)| *place);
        Ok(findings.into_iter().map(|(_, finding)| finding).collect())
    }
}

/// Waits for a node that is still replaying its journal.
pub async fn ask(url: &str, survey: &Survey) -> Result<Finding, Failure> {
    let failed =
        |reason: &dyn std::fmt::Display| Failure::Node(format!("{url} cannot be surveyed: {reason}"));
    let patience = if *survey == Survey::Overview { OVERVIEW_PATIENCE } else { READING_PATIENCE };
    loop {
        let request = Request::post(format!(
            "{}{SURVEY_PATH}?{}",
            url.trim_end_matches('/'),
            ledger::Level::NEWEST.number()
        ));
        let answer = call::send(request, transport::json::encode(survey), patience, usize::MAX).await;
        let answer = answer.map_err(|error| match error.likely_cause() {
            Some(cause) => failed(&format!("{error}. {cause}")),
            None => failed(&error),
        })?;
        match answer.status() {
            StatusCode::OK => return ledger::contents::decode(answer.body()).map_err(|error| failed(&error)),
            StatusCode::SERVICE_UNAVAILABLE if answer.body() == storage_node::REPLAYING => {
                tokio::time::sleep(POLL).await
            }
            StatusCode::CONFLICT | StatusCode::INTERNAL_SERVER_ERROR => {
                return Err(failed(&String::from_utf8_lossy(answer.body())));
            }
            StatusCode::BAD_REQUEST => {
                return Err(failed(&"it does not know this question; start it with this command's build"));
            }
            status => {
                return Err(failed(&format!(
                    "it answers {status}, so it may not be a storage node's HTTP port"
                )));
            }
        }
    }
}
