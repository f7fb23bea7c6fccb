//! `cluster status` for a cluster whose directory is not at hand: what a broker's console has found.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use records::Role;
use serde_json::Value;
use transport::node_build::Build;

use crate::rest::Client;
use crate::rest::output::{self, items, text};
use crate::waiting::Waiting;

const POLL: Duration = Duration::from_millis(250);
/// A survey keeps a node's last answer until a visit has failed, which takes up to two rounds.
const SURVEYS_IN_A_ROW: usize = 4;
/// By then a node has answered its first visit, or counts as silent.
const FIRST_VISITS_WITHIN: Duration = Duration::from_secs(4);
pub const STOPPED: &str = "some shards have stopped, or some data is out of reach";
/// In these a node serves, or is no longer expected to.
const SOUND_STATES: [&str; 6] = ["up", "overloaded", "filling", "full", "draining", "lost"];

fn nodes(survey: &Value) -> impl Iterator<Item = (Role, &Value)> {
    let lists = Role::START_ORDER.into_iter().zip(["members", "storage", "brokers", "gateways"]);
    lists.flat_map(|(role, list)| items(&survey[list]).map(move |node| (role, node)))
}

fn unsound(survey: &Value) -> impl Iterator<Item = String> {
    let nodes = nodes(survey).filter(|(_, node)| !SOUND_STATES.iter().any(|sound| node["state"] == *sound));
    nodes.map(|(_, node)| format!("{} is {}", text(&node["name"]), text(&node["state"])))
}

/// A survey that has just begun does not know yet which nodes are silent.
fn first_whole(client: &Client) -> Result<Value> {
    let began = Instant::now();
    loop {
        let survey = client.overview()?;
        if began.elapsed() > FIRST_VISITS_WITHIN || nodes(&survey).all(|(_, node)| node["state"] != "unknown")
        {
            return Ok(survey);
        }
        std::thread::sleep(POLL);
    }
}

fn is_grave(finding: &&Value) -> bool {
    !["safe", "single", "attention"].iter().any(|mild| finding["concern"] == *mild)
}

fn sentences(finding: &Value) -> String {
    format!("{} {}", text(&finding["what"]), text(&finding["advice"]))
}

/// Whether shards have stopped, or confirmed data is out of reach. Every node can be ready all the same.
fn has_stopped(survey: &Value) -> bool {
    survey["concern"] == "endangered" || nodes(survey).any(|(_, node)| node["state"] == "held up")
}

/// The findings that concern the data or the clients, and whether [something has stopped](has_stopped).
pub fn troubles(client: &Client) -> Result<(Vec<String>, bool)> {
    let survey = first_whole(client)?;
    Ok((items(&survey["findings"]).filter(is_grave).map(sentences).collect(), has_stopped(&survey)))
}

/// Fails unless every node serves, and nothing has stopped.
pub fn show(client: &Client, json: bool) -> Result<()> {
    let mut survey = first_whole(client)?;
    if let Some(parts) = survey.as_object_mut() {
        let shown = ["members", "storage", "brokers", "gateways", "level", "upgrade", "concern", "findings"];
        parts.retain(|name, _| shown.contains(&name.as_str()));
    }
    output::print(&if json { format!("{survey:#}") } else { describe(&survey) })?;
    let unsound = Vec::from_iter(unsound(&survey));
    ensure!(unsound.is_empty(), "{}", unsound.join(", "));
    ensure!(!has_stopped(&survey), STOPPED);
    Ok(())
}

fn describe(survey: &Value) -> String {
    let row = |(role, node): (Role, &Value)| {
        let build =
            serde_json::from_value(node["build"].clone()).map_or("-".into(), |it: Build| it.to_string());
        [text(&node["name"]), role.name().into(), text(&node["state"]), build]
    };
    let mut lines = output::table(["NODE", "ROLE", "STATE", "BUILD"], nodes(survey).map(row));
    let advice = survey["upgrade"].as_str().map(|advice| format!(". {advice}")).unwrap_or_default();
    lines += &format!("Level: {}{advice}\n", text(&survey["level"]));
    lines.extend(items(&survey["findings"]).map(|finding| sentences(finding) + "\n"));
    lines
}

/// Why no node should be taken down now.
fn obstacle(survey: &Value) -> Option<String> {
    let shards = |broker: &Value| broker["shards"].as_u64().unwrap_or(0);
    let brokers = || items(&survey["brokers"]);
    // Only a broker that serves a shard has shown that its build can read one.
    let idle =
        brokers().find(|broker| shards(broker) == 0).filter(|_| brokers().any(|other| shards(other) > 1));
    unsound(survey)
        .chain(items(&survey["findings"]).filter(is_grave).map(|finding| text(&finding["what"])))
        .chain(idle.map(|broker| format!("{} has not been given a shard yet", text(&broker["name"]))))
        .next()
}

/// Waits until the next node of a rolling restart may be taken down.
pub fn await_calm(client: &Client, patience: Duration) -> Result<()> {
    let (began, mut waiting, mut calm_at) = (Instant::now(), Waiting::begin(), Vec::new());
    while calm_at.len() < SURVEYS_IN_A_ROW {
        let found = client.overview().map_err(|error| format!("{error:#}"));
        match found.and_then(|survey| obstacle(&survey).map_or(Ok(survey["at"].clone()), Err)) {
            Ok(at) if calm_at.contains(&at) => {}
            Ok(at) => calm_at.push(at),
            Err(obstacle) if began.elapsed() > patience => bail!("the cluster has not settled: {obstacle}"),
            Err(obstacle) => {
                calm_at.clear();
                waiting.report(|| obstacle);
            }
        }
        std::thread::sleep(POLL);
    }
    Ok(())
}
