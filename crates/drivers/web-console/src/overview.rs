//! A survey as the page reads it. Rates are for a second and times in milliseconds; `null` is unknown.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ledger::{Level, NodeName, StorageState};
use serde_json::{Value, json};
use topics::TopTen;
use topics::census::Lag;
use transport::Clock;
use transport::node_build::Build;

use crate::node::{Node, Role};
use crate::survey::{PUBLISH_TIME, PULLED, Survey};
use crate::takeovers::Summary;
use crate::verdict::Concern;

const SERVICES_SHOWN: usize = 100;
const KEEPING_UP_MILLIS: u64 = 2_000;

impl Survey {
    pub fn overview(&self, broker: &str, takeovers: Vec<Summary>) -> Value {
        let findings = self.findings();
        let leaders = self.all(Role::Broker).map(|(_, node)| &node.bulletin.leaders);
        let leavers = self.repair.leavers.iter().filter_map(|(name, leaver)| {
            let (left, seconds) = (leaver.generations.as_ref()?.len(), leaver.forecast.seconds_left());
            Some(json!({ "node": name, "left": left, "peak": leaver.peak, "hasBegun": leaver.has_begun, "seconds": seconds }))
        });
        let (zones, seconds) = (self.zones(), self.repair.forecast.seconds_left());
        let level = self.records.level.unwrap_or(Level::ONE).number();
        json!({
            "servedBy": broker,
            "at": Clock::start().now().wall,
            "concern": findings.first().map_or(Concern::Safe, |worst| worst.concern),
            "findings": findings,
            "copies": self.replication.write_quorum(),
            "confirmedBy": self.replication.ack_quorum(),
            "topics": self.total(Role::Broker, "broker_topics"),
            "producers": self.total(Role::Broker, "broker_producers"),
            "consumers": self.total(Role::Broker, "broker_consumers"),
            "storedBytes": self.total(Role::Storage, "storage_stored_bytes"),
            "history": self.history,
            "brokers": self.all(Role::Broker).map(|(name, node)| self.broker(name, node)).collect::<Value>(),
            "storage": self.all(Role::Storage).map(|(name, node)| self.storage(name, node)).collect::<Value>(),
            "members": self.all(Role::Meta).map(|(name, node)| member(name, node)).collect::<Value>(),
            "gateways": self.all(Role::Gateway).map(|(name, node)| gateway(name, node)).collect::<Value>(),
            "level": level,
            "upgrade": Build::upgrade_advice(level, self.wanted().map(|(.., node)| node.build())),
            "leaders": leaders.fold(TopTen::default(), TopTen::merged),
            "services": self.services(),
            "zones": { "each": zones.as_ref().ok(), "shortfall": zones.as_ref().err() },
            "repair": {
                "leavers": leavers.collect::<Value>(),
                "fetching": { "left": self.repair.fetching, "peak": self.repair.fetching_peak, "seconds": seconds },
                "bytes": self.total_rate(Role::Storage, PULLED),
            },
            "takeovers": takeovers,
        })
    }

    /// The subscription names that are furthest behind, each summed over the brokers.
    fn services(&self) -> Value {
        let mut sums = BTreeMap::<_, Lag>::new();
        for (namespace, name, lag) in self.all(Role::Broker).flat_map(|(_, node)| &node.bulletin.services) {
            sums.entry((namespace, name)).or_default().add(lag);
        }
        let mut services: Vec<_> = sums.into_iter().collect();
        // Those that keep up go by their names, so that the rows stay where they are.
        services.sort_by_key(|(_, lag)| Reverse(if lag.millis < KEEPING_UP_MILLIS { 0 } else { lag.millis }));
        let row =
            |((namespace, name), lag): &(_, _)| json!({ "namespace": namespace, "name": name, "lag": lag });
        json!({ "count": services.len(), "worst": services.iter().take(SERVICES_SHOWN).map(row).collect::<Value>() })
    }

    fn broker(&self, name: &NodeName, node: &Node) -> Value {
        let state = match node.gauge("broker_ready") {
            _ if node.is_silent => "silent",
            _ if self.records.brokers.get(name).is_some_and(|record| record.leaving) => "leaving",
            _ if !node.bulletin.alerts.is_empty() => "held up",
            Some(1) if node.gauge("broker_throttled_clients") > Some(0) => "overloaded",
            Some(1) => "up",
            Some(_) => "not ready",
            None => "unknown",
        };
        json!({
            "name": name,
            "state": state,
            "build": node.build(),
            "shards": node.gauge("broker_shards"),
            "published": node.rate("broker_published_messages_total"),
            "delivered": node.rate("broker_delivered_messages_total"),
            "p99": node.histogram(PUBLISH_TIME).quantile(0.99),
            "load": node.busy(),
        })
    }

    fn storage(&self, name: &NodeName, node: &Node) -> Value {
        let record = &self.records.storage[name];
        let state = match node.gauge("storage_caught_up") {
            _ if record.state == StorageState::Lost => "lost",
            _ if node.is_silent => "silent",
            _ if node.gauge("storage_ready") == Some(0) => "not ready",
            _ if record.state == StorageState::Draining => "draining",
            _ if node.gauge("storage_full") == Some(1) => "full",
            Some(1) if node.behind() > 0 => "repairing",
            Some(1) if node.is_filling() => "filling",
            Some(1) => "up",
            Some(_) => "catching up",
            None => "unknown",
        };
        json!({
            "name": name,
            "state": state,
            "build": node.build(),
            "rack": record.rack,
            "entries": node.rate("storage_entries_appended_total"),
            "bytes": node.rate("storage_appended_bytes_total"),
            "p99": node.histogram("storage_journal_sync_seconds").quantile(0.99),
            "storedBytes": node.gauge("storage_stored_bytes"),
            "usableBytes": node.usable_bytes(),
            "secondsUntilFull": node.seconds_until_full(),
            "load": node.fullness(),
        })
    }
}

fn member(name: &NodeName, node: &Node) -> Value {
    json!({
        "name": name,
        "state": readiness(node, "meta_ready"),
        "build": node.build(),
        "leads": node.gauge("meta_leader") == Some(1),
        "databaseBytes": node.gauge("meta_database_bytes"),
    })
}

fn gateway(name: &NodeName, node: &Node) -> Value {
    json!({
        "name": name,
        "state": readiness(node, "gateway_ready"),
        "build": node.build(),
        "brokers": node.gauge("gateway_brokers"),
    })
}

fn readiness(node: &Node, gauge: &str) -> &'static str {
    match node.gauge(gauge) {
        _ if node.is_silent => "silent",
        Some(1) => "up",
        Some(_) => "not ready",
        None => "unknown",
    }
}
