//! Whether the data is safe, why not, and what to do. It says "safe" only of what it has seen: every node that is
//! expected must have just reported that it serves and lacks nothing. Silence is never health.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use ledger::{Key, Seat};
use serde::Serialize;

use crate::node::{Node, Role};
use crate::survey::Survey;
use crate::words::{counted, listed, roughly, sentence};

/// From the least to the worst. The page has a headline for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Concern {
    Safe,
    /// The cluster keeps one copy by design.
    Single,
    /// No data is at risk, but a node is down or a disk is filling.
    Attention,
    Unknown,
    /// Some data has fewer copies than it should.
    Reduced,
    /// Clients are held up.
    Waiting,
    /// Confirmed data may have no copy within reach.
    Endangered,
}

#[derive(Debug, Serialize)]
pub struct Finding {
    pub concern: Concern,
    pub what: String,
    pub advice: String,
}

pub fn finding(concern: Concern, what: impl Into<String>, advice: impl Into<String>) -> Finding {
    Finding { concern, what: what.into(), advice: advice.into() }
}

impl Survey {
    /// The worst first.
    pub fn findings(&self) -> Vec<Finding> {
        let mut findings: Vec<_> = self.stuck_shards().chain(self.absent_nodes()).collect();
        findings.extend(self.running_nodes());
        let others = [self.coinciding_absences(), self.thin_writes(), self.filling_disks(), self.unheard()];
        let roles = [self.absent_members(), self.absent_brokers(), self.absent_gateways()];
        findings.extend(others.into_iter().chain(roles).flatten());
        if !self.records.following {
            let advice =
                "Publishing goes on, but no failover or repair can. Bring back a majority of its members.";
            findings.push(finding(Concern::Unknown, "This broker cannot reach etcd.", advice));
        }
        if self.replication.write_quorum() == 1 {
            let advice = "If its disk is lost, so are the messages. Run a cluster for data that matters.";
            findings.push(finding(Concern::Single, "Every message is kept once.", advice));
        }
        findings.sort_by_key(|finding| Reverse(finding.concern));
        findings
    }

    /// Alerts that differ only in their numbers have one cause, and make one finding.
    fn stuck_shards(&self) -> impl Iterator<Item = Finding> {
        let mut causes = BTreeMap::<Vec<&str>, BTreeSet<&String>>::new();
        for alert in self.all(Role::Broker).flat_map(|(_, node)| &node.bulletin.alerts) {
            let words = alert.split(' ').filter(|word| word.contains(char::is_alphabetic));
            causes.entry(words.collect()).or_default().insert(alert);
        }
        causes.into_values().filter_map(|mut alerts| {
            let first = alerts.pop_first()?;
            let (what, advice) = first.rsplit_once("; ").unwrap_or((first, ""));
            let more = counted(alerts.len() as u64, "other shard");
            let more = if alerts.is_empty() { String::new() } else { format!(" The same goes for {more}.") };
            Some(finding(Concern::Waiting, sentence(what) + &more, sentence(advice)))
        })
    }

    /// Nodes that are alike make one finding, since a whole rack may be away.
    fn absent_nodes(&self) -> impl Iterator<Item = Finding> {
        #[rustfmt::skip]
        const KINDS: [(bool, Concern, &str, &str); 3] = [
            (false, Concern::Reduced, "No answer from", "Bring back what you can. After a while, repair makes the missing copies on other nodes."),
            (false, Concern::Attention, "No answer from", "Every message has all its copies elsewhere."),
            (true, Concern::Reduced, "Declared lost:", "Repair makes those copies again. It needs nodes that have room, and none of them yet."),
        ];
        KINDS.into_iter().filter_map(|(is_lost, concern, what, advice)| {
            let alike = self.repair.leavers.iter().filter(|(name, leaver)| {
                let is_spare = leaver.generations.as_ref().is_some_and(Vec::is_empty);
                leaver.is_unreachable
                    && self.is_lost(name) == is_lost
                    && is_spare == (concern == Concern::Attention)
            });
            let held: BTreeSet<_> =
                alike.clone().flat_map(|(_, leaver)| leaver.generations.iter().flatten()).collect();
            let held = (!held.is_empty())
                .then(|| format!(", with copies of {}", counted(held.len() as u64, "generation")));
            let names = listed(alike.map(|(name, _)| name))?;
            Some(finding(concern, format!("{what} {names}{}.", held.unwrap_or_default()), advice))
        })
    }

    fn running_nodes(&self) -> impl Iterator<Item = Finding> {
        type Test = fn(&Node) -> bool;
        #[rustfmt::skip]
        let symptoms: [(Test, _, _, _); 6] = [
            (|node| node.gauge("storage_generations_stuck") > Some(0), Concern::Endangered,
             "Repair finds no copy of some entries for", "Bring back the nodes that are down, and run `ledgerline cluster verify`."),
            (|node| node.gauge("storage_caught_up") == Some(0), Concern::Reduced,
             "Still catching up after a start:", "Take no other storage node down until that is done."),
            (|node| node.behind() > 0, Concern::Reduced,
             "Missing copies are being fetched by", "Nothing to do but wait."),
            (|node| node.gauge("storage_generations_short") > Some(0), Concern::Reduced,
             "Copies are missing of some data on", "Repair makes them once another node runs and has a tenth of its room left."),
            (|node| node.gauge("storage_ready") == Some(0), Concern::Reduced,
             "Not ready:", "Its path /ready says why."),
            (|node| node.gauge("storage_full") == Some(1), Concern::Attention,
             "No room is left on", "Add nodes or space, or shorten the retention."),
        ];
        symptoms.into_iter().filter_map(|(has, concern, what, advice)| {
            let nodes = self.all(Role::Storage).filter(|(name, node)| has(node) && !self.is_lost(name));
            Some(finding(concern, format!("{what} {}.", listed(nodes.map(|(name, _)| name))?), advice))
        })
    }

    /// A confirmed entry is sure of Qa copies only, until its generation has closed and been reconciled.
    fn coinciding_absences(&self) -> Option<Finding> {
        let mut absences = BTreeMap::<Key, usize>::new();
        let absent = self.repair.leavers.values().filter(|leaver| leaver.is_unreachable);
        absent
            .flat_map(|leaver| leaver.generations.iter().flatten())
            .for_each(|&key| *absences.entry(key).or_default() += 1);
        let open =
            self.open_seats().map(|seats| seats.iter().flatten().filter(|seat| self.is_absent(seat)).count());
        let quorum = self.replication.ack_quorum();
        let thin = absences.into_values().chain(open).filter(|&absent| absent >= quorum).count();
        let what =
            format!("{quorum} or more holders are away at once for {}.", counted(thin as u64, "generation"));
        let advice = "Bring one of them back now, and leave its disk as it is: it may have the only copy.";
        (thin > 0).then(|| finding(Concern::Endangered, what, advice))
    }

    /// The nodes whose first answer is still to come, or says nothing yet.
    fn unheard(&self) -> Option<Finding> {
        let word_of = |role| match role {
            Role::Meta => "meta_ready",
            Role::Storage => "storage_caught_up",
            Role::Broker => "broker_ready",
            Role::Gateway => "gateway_ready",
        };
        let unheard = self.nodes.iter().filter(|((role, name), node)| {
            !node.is_silent
                && node.gauge(word_of(*role)).is_none()
                && !(*role == Role::Storage && self.is_lost(name))
        });
        let members = self.are_members_unknown.then(|| "etcd's members".into());
        let names = listed(unheard.map(|((_, name), _)| name).chain(&members))?;
        Some(finding(Concern::Unknown, format!("No word yet from {names}."), ""))
    }

    /// Only a shard's owner knows that a seat which answers has missed entries. One of release 0.1.0 misses none.
    fn thin_writes(&self) -> Option<Finding> {
        let is_thin = |seats: &&[Option<Seat>]| {
            seats.iter().any(|seat| seat.as_ref().is_none_or(|seat| self.is_absent(seat)))
        };
        let (thin, copies) = (self.open_seats().filter(is_thin).count(), self.replication.write_quorum());
        let thin = (thin as u64).max(self.all(Role::Broker).map(|(_, node)| node.holes()).sum());
        let what = format!("New messages get fewer than {copies} copies in {}.", counted(thin, "shard"));
        let advice =
            "Those shards move to other storage nodes by themselves, if enough are running and keep up.";
        (thin > 0).then(|| finding(Concern::Reduced, what, advice))
    }

    fn filling_disks(&self) -> Option<Finding> {
        let filling =
            || self.all(Role::Storage).filter(|(name, node)| node.is_filling() && !self.is_lost(name));
        let names = listed(filling().map(|(name, _)| name))?;
        let least = filling().filter_map(|(_, node)| node.usable_bytes()).min()?;
        let soonest = filling().filter_map(|(_, node)| node.seconds_until_full()).reduce(f64::min);
        let when = soonest.map(|seconds| format!(", which lasts about {} at this pace", roughly(seconds)));
        let what = format!(
            "Room is running out on {names}: {} is left{}.",
            ByteSize(least).display().si(),
            when.unwrap_or_default()
        );
        let advice = "Publishes are refused once too few nodes have room. Add nodes or space, or shorten the retention.";
        Some(finding(Concern::Attention, what, advice))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use ledger::{GenerationId, NodeName, ShardId, StorageRecord, StorageState};

    use super::*;
    use crate::sample::Sample;

    const HEALTHY: &str = "ledgerline_storage_caught_up 1";

    /// Each storage node has its metrics, or else is silent and held these generations.
    fn worst(nodes: &[Result<&str, Option<&[u64]>>]) -> (Concern, usize) {
        worst_in(Survey::default(), nodes)
    }

    fn worst_in(mut survey: Survey, nodes: &[Result<&str, Option<&[u64]>>]) -> (Concern, usize) {
        survey.records.following = true;
        for (index, state) in nodes.iter().enumerate() {
            let (name, mut node) = (NodeName::from(index.to_string()), Node::default());
            match *state {
                Ok(metrics) => node.read(Instant::now(), Sample::parse(metrics)),
                Err(held) => {
                    let key = |&id: &u64| Key {
                        shard: ShardId(0),
                        generation: GenerationId(id),
                        tenure: ledger::Tenure(1),
                    };
                    let leaver = survey.repair.leavers.entry(name.clone()).or_default();
                    leaver.generations = held.map(|held| held.iter().map(key).collect());
                    leaver.is_unreachable = true;
                    node.is_silent = true;
                }
            }
            let (address, http_port, disk, incarnation, rack) = Default::default();
            let record = StorageRecord {
                address,
                http_port,
                disk,
                incarnation,
                rack,
                state: StorageState::Active,
                pledge: Default::default(),
                standing: Default::default(),
            };
            survey.records.storage.insert(name.clone(), record);
            survey.nodes.insert((Role::Storage, name), node);
        }
        let findings = survey.findings();
        (findings.first().map_or(Concern::Safe, |worst| worst.concern), findings.len())
    }

    #[test]
    fn what_has_not_been_seen_is_not_called_safe() {
        assert_eq!(worst(&[Ok(HEALTHY)]), (Concern::Safe, 0));
        assert_eq!(worst(&[Ok(HEALTHY), Ok("")]), (Concern::Unknown, 1));
        assert_eq!(worst(&[Ok(HEALTHY), Err(None)]), (Concern::Reduced, 1));
        assert_eq!(worst(&[Ok(HEALTHY), Err(Some(&[]))]), (Concern::Attention, 1));
        let behind = format!("{HEALTHY}\nledgerline_storage_generations_behind 1");
        assert_eq!(worst(&[Ok(&behind)]), (Concern::Reduced, 1));
    }

    #[test]
    fn absent_nodes_endanger_only_what_they_have_in_common() {
        assert_eq!(worst(&[Err(Some(&[1])), Err(Some(&[2])), Err(Some(&[3]))]), (Concern::Reduced, 1));
        assert_eq!(worst(&[Err(Some(&[1, 2])), Err(Some(&[2, 3]))]), (Concern::Endangered, 2));
    }

    #[test]
    fn a_node_that_is_not_ready_or_knows_of_an_empty_seat_is_not_safe() {
        for symptom in ["storage_ready 0", "storage_generations_short 1"] {
            assert_eq!(worst(&[Ok(&format!("{HEALTHY}\nledgerline_{symptom}"))]), (Concern::Reduced, 1));
        }
    }

    #[test]
    fn a_broker_must_have_said_that_no_shard_has_holes_now_or_just_before() {
        let with = |holes: &[u64]| {
            let (mut survey, mut broker) = (Survey::default(), Node::default());
            for holes in holes {
                let page = format!("ledgerline_broker_ready 1\nledgerline_broker_shards_with_holes {holes}");
                broker.read(Instant::now(), Sample::parse(&page));
            }
            survey.nodes.insert((Role::Broker, "b".into()), broker);
            worst_in(survey, &[Ok(HEALTHY)]).0
        };
        assert_eq!([with(&[]), with(&[0])], [Concern::Unknown, Concern::Safe]);
        assert_eq!([with(&[3]), with(&[3, 0])], [Concern::Reduced; 2]);
    }

    #[test]
    fn a_survey_that_cannot_name_etcds_members_is_not_safe() {
        let survey = Survey { are_members_unknown: true, ..Survey::default() };
        assert_eq!(worst_in(survey, &[Ok(HEALTHY)]), (Concern::Unknown, 1));
    }
}
