//! What it means that members, brokers or gateways are away. None of them holds a message.

use crate::node::{Node, Role};
use crate::survey::Survey;
use crate::verdict::{Concern, Finding, finding};
use crate::words::{counted, listed};

const RETIRE: &str = "If one is gone for good, run `ledgerline cluster retire NAME`.";

impl Survey {
    pub fn absent_members(&self) -> Option<Finding> {
        let (what, spare) = self.spare_members()?;
        let (concern, advice) = match spare {
            None => {
                (Concern::Unknown, "Too few of etcd's members are left for any failover or repair.".into())
            }
            Some(0) => {
                (Concern::Attention, "If one more of etcd's members fails, failover and repair stop.".into())
            }
            Some(spare) => {
                (Concern::Attention, format!("etcd can do without {}.", counted(spare as u64, "more member")))
            }
        };
        Some(finding(concern, what, advice))
    }

    /// While some members are away: which, and how many more could fail. That is `None` once the quorum is lost.
    pub fn spare_members(&self) -> Option<(String, Option<usize>)> {
        let (what, away) = self.away(Role::Meta, |node| node.gauge("meta_ready") == Some(0))?;
        let members = self.all(Role::Meta).count();
        Some((what, (members - away).checked_sub(members / 2 + 1)))
    }

    pub fn absent_brokers(&self) -> Option<Finding> {
        let is_served =
            |owner| self.records.brokers.contains_key(owner) && !self.is_silent(Role::Broker, owner);
        let orphans = self.records.shards.values().filter(|shard| !is_served(&shard.owner.name)).count();
        let away = self.away(Role::Broker, |_| false);
        if orphans > 0 {
            let advice = format!("Other brokers have yet to take over {}.", counted(orphans as u64, "shard"));
            let what = away.map_or("A broker has gone.".into(), |(what, _)| what);
            return Some(finding(Concern::Waiting, what, advice));
        }
        let (what, away) = away?;
        let rest = match self.all(Role::Broker).count() - away {
            1 => "Only one broker is left, and all traffic stops if it fails.",
            _ => "Brokers keep no data, and the others serve every shard.",
        };
        Some(finding(Concern::Attention, what, format!("{rest} {RETIRE}")))
    }

    pub fn absent_gateways(&self) -> Option<Finding> {
        let (what, _) = self.away(Role::Gateway, |node| node.gauge("gateway_ready") == Some(0))?;
        Some(finding(
            Concern::Attention,
            what,
            format!("Clients that know no other gateway may be cut off. {RETIRE}"),
        ))
    }

    /// Sentences that name the role's silent and unready nodes, and how many those are. `None` if there are none.
    fn away(&self, role: Role, is_unready: fn(&Node) -> bool) -> Option<(String, usize)> {
        let those = |test: fn(&Node) -> bool| {
            self.all(role).filter(move |(_, node)| test(node)).map(|(name, _)| name)
        };
        let (silent, unready) = (|| those(|node| node.is_silent), || those(is_unready));
        let sentences = [
            listed(silent()).map(|names| format!("No answer from {names}.")),
            listed(unready()).map(|names| format!("Not ready: {names}.")),
        ];
        let count = silent().count() + unready().count();
        (count > 0).then(|| (Vec::from_iter(sentences.into_iter().flatten()).join(" "), count))
    }
}
