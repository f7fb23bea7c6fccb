//! The shards that are stuck, and what an operator can do about each.

use std::collections::{BTreeMap, BTreeSet};

use ledger::owner::Env;
use ledger::{NodeName, ShardId, Time, roll_call};

use super::table::ShardTable;

#[derive(Default)]
pub struct Alerts {
    shards: BTreeMap<ShardId, String>,
    /// Since when a roll call has been waiting for nodes.
    roll_call_since: Option<Time>,
    /// The nodes that it waits for, once that has taken long enough for an alert.
    pub absent: Vec<NodeName>,
    /// The storage nodes that are out of reach, and without which some read cannot go on.
    pub awaited: BTreeSet<NodeName>,
    /// Why some upload does not get on. No client notices that, so its shard is not stuck.
    pub upload: Option<String>,
}

impl Alerts {
    /// Looks at the active shards, and logs each alert once, when it appears or changes.
    pub fn review(&mut self, table: &ShardTable, env: &Env) {
        let alerts = table
            .active()
            .filter_map(|owned| Some((owned.id, owned.alert(env.now.time, env.timeouts.alert())?)));
        let earlier = std::mem::replace(&mut self.shards, alerts.collect());
        for (shard, alert) in self.shards.iter().filter(|&(shard, alert)| earlier.get(shard) != Some(alert)) {
            tracing::error!("shard {shard} is stuck: {alert}");
        }
        let logs = table.active().filter_map(|owned| Some(&owned.open()?.log));
        self.awaited = logs.flat_map(|log| log.awaited_holders()).cloned().collect();
        let upload = table.active().find_map(|owned| {
            let obstacle = owned.open()?.log.upload_obstacle(env.now.time, env.timeouts.alert())?;
            Some(format!(
                "shard {} cannot be archived, and keeps what its backup needs meanwhile: {obstacle}",
                owned.id
            ))
        });
        if let (None, Some(upload)) = (&self.upload, &upload) {
            tracing::error!("{upload}");
        }
        self.upload = upload;
        self.review_roll_call(env);
    }

    fn review_roll_call(&mut self, env: &Env) {
        let absent = env.roll_call.absent(|name| Some(&env.nodes.get(name)?.record));
        self.roll_call_since = self.roll_call_since.or(Some(env.now.time)).filter(|_| !absent.is_empty());
        let is_overdue =
            self.roll_call_since.is_some_and(|since| env.now.time - since >= env.timeouts.alert());
        let earlier = std::mem::replace(&mut self.absent, if is_overdue { absent } else { Vec::new() });
        if let Some(alert) = self.roll_call().filter(|_| self.absent != earlier) {
            tracing::error!("{alert}");
        }
    }

    fn roll_call(&self) -> Option<String> {
        (!self.absent.is_empty()).then(|| roll_call::advice(&self.absent))
    }

    /// Why this lane cannot serve the shard.
    pub fn of(&self, shard: ShardId) -> Option<String> {
        self.roll_call().or_else(|| self.shards.get(&shard).cloned())
    }

    pub fn sentences(&self) -> impl Iterator<Item = String> {
        let shards = self.shards.iter().map(|(shard, alert)| format!("shard {shard} is stuck: {alert}"));
        self.roll_call().into_iter().chain(shards)
    }
}
