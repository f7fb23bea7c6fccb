//! Asking the storage nodes for all that the new store is to hold.

use std::collections::{BTreeMap, BTreeSet};

use ledger::catalogue_copy::Catalogue;
use ledger::rebuild::{Attendance, Doubt, Finding, Overview, RebuiltShard, ShardSurvey, Survey};
use ledger::roll_call::RollCall;
use ledger::{ClusterSettings, Level, NodeName, Replication, RollCallId, ShardId};

use super::surveyor::{Failure, Surveyor, wrong_answer};
use crate::{copy, inheritance, key, place};

/// The most generations in one question.
const KEYS_MAX: usize = 512;

/// All that a rebuild will write.
pub struct Plan {
    pub settings: ClusterSettings,
    pub attendance: Attendance,
    pub roll_call: RollCall,
    pub shards: BTreeMap<ShardId, RebuiltShard>,
    /// The nodes that had lost their disks and joined the blank cluster. They join this one only once emptied again.
    pub strayed: Vec<NodeName>,
    /// The shards that were restored from a bucket, and have never been opened since.
    pub(super) unopened: Vec<ShardId>,
    pub(super) catalogue: Catalogue,
    pub(super) overviews: Vec<Overview>,
}

/// Plans a rebuild from the nodes with these `overviews`, by whose places the surveyor numbers them. `lost` names nodes
/// or racks.
pub async fn plan(
    surveyor: &impl Surveyor,
    mut overviews: Vec<Overview>,
    lost: &[NodeName],
    random: u32,
) -> Result<Plan, Failure> {
    let strayed = count_strays_as_empty(&mut overviews);
    check_names(&overviews)?;
    let catalogue = newest_catalogue(surveyor, &overviews).await?;
    let settings: ClusterSettings = copy::record(&catalogue, key::CLUSTER)?.ok_or(Failure::NoCatalogue)?;
    let mut attendance = take_attendance(&catalogue, &overviews, lost, settings.replication)?;
    ask_racks(surveyor, &overviews, &mut attendance).await?;
    let last_call: RollCall = copy::record(&catalogue, key::ROLL_CALL)?.unwrap_or_default();
    let roll_call = Attendance::roll_call(&last_call, &overviews, random).ok_or(Failure::NoRoomToSkip)?;
    let always_described = copy::record::<RollCallId>(&catalogue, key::REBUILT)?.is_some();
    let (first_free, gone) = (roll_call.first_free_number, &attendance.gone);
    let mut shards = BTreeMap::new();
    for (shard, survey) in survey_shards(surveyor, &overviews, settings.replication).await? {
        shards.insert(shard, survey.decide(shard, settings.replication, first_free, gone, always_described)?);
    }
    let mut unopened = Vec::new();
    for shard in copy::record::<Vec<ShardId>>(&catalogue, key::INHERITED_SHARDS)?.unwrap_or_default() {
        let unknown = ShardSurvey::default().decide(shard, settings.replication, first_free, gone, true)?;
        let rebuilt = shards.entry(shard).or_insert(unknown);
        if rebuilt.record.open.is_none() {
            match inheritance::closed_in(&catalogue, shard)? {
                Some(closed) => rebuilt.closed = closed,
                None => rebuilt.doubts.push(Doubt::Unopened(shard)),
            }
            unopened.push(shard);
        }
    }
    let mut plan = Plan { settings, attendance, roll_call, shards, strayed, unopened, catalogue, overviews };
    if plan.keeps_its_era(&last_call)? {
        plan.roll_call.excuse_leaps_since(last_call.first_free_number);
    }
    Ok(plan)
}

impl Plan {
    /// Whether every shard is known to have all that it has confirmed under the `last` roll call of the old store.
    fn keeps_its_era(&self, last: &RollCall) -> Result<bool, Failure> {
        let mut known = self.overviews.iter().flat_map(|node| &node.watermarks);
        Ok(copy::record::<Level>(&self.catalogue, key::LEVEL)?.is_some_and(|level| level > Level::ONE)
            && self.doubts().next().is_none()
            && known.all(|key| key.generation.skips_beyond(last.first_free_number) == 0)
            && place::put_back_in_rebuild(&self.catalogue, &self.overviews)?.is_none())
    }

    /// What cannot be decided. Unless there is nothing, the rebuilt cluster may lack something that was acknowledged.
    pub fn doubts(&self) -> impl Iterator<Item = &Doubt> {
        self.attendance.doubt.iter().chain(self.shards.values().flat_map(|shard| &shard.doubts))
    }

    /// How many namespaces, topics and versions of schemas it has.
    pub fn counts(&self) -> [usize; 3] {
        copy::counts(&self.catalogue)
    }
}

/// The catalogue has [one history](crate::reinstate), so the newest copy has all that any other has.
async fn newest_catalogue(surveyor: &impl Surveyor, overviews: &[Overview]) -> Result<Catalogue, Failure> {
    let versions =
        overviews.iter().enumerate().filter_map(|(node, has)| Some((has.catalogue.version?, node)));
    let (_, node) = versions.max().ok_or(Failure::NoCatalogue)?;
    match surveyor.ask(vec![(node, Survey::Catalogue)]).await?.pop() {
        Some(Finding::Catalogue(catalogue)) => Ok(catalogue),
        _ => Err(wrong_answer(&overviews[node])),
    }
}

/// Returns the nodes of another cluster that have never heard of a generation.
fn count_strays_as_empty(overviews: &mut [Overview]) -> Vec<NodeName> {
    let is_used = |node: &Overview| !node.watermarks.is_empty() || !node.generations.is_empty();
    let Some(ours) = overviews.iter().find(|node| is_used(node)).and_then(|node| node.cluster) else {
        return Vec::new();
    };
    let mut strayed = Vec::new();
    for node in overviews {
        if !is_used(node) && node.cluster.is_some_and(|cluster| cluster != ours) {
            *node =
                Overview { node: node.node.clone(), incarnation: node.incarnation, ..Overview::default() };
            strayed.push(node.node.clone());
        }
    }
    strayed
}

fn check_names(overviews: &[Overview]) -> Result<(), Failure> {
    for (place, one) in overviews.iter().enumerate() {
        for other in &overviews[..place] {
            if one.cluster.zip(other.cluster).is_some_and(|(one, other)| one != other) {
                return Err(Failure::TwoClusters(other.node.clone(), one.node.clone()));
            } else if one.node == other.node {
                return Err(Failure::Twice(one.node.clone()));
            }
        }
    }
    Ok(())
}

fn take_attendance(
    catalogue: &Catalogue,
    overviews: &[Overview],
    lost: &[NodeName],
    replication: Replication,
) -> Result<Attendance, Failure> {
    let nodes = copy::storage_nodes(catalogue)?;
    let mut lost_nodes = BTreeSet::new();
    for name in lost {
        let known = nodes.keys().chain(overviews.iter().flat_map(|overview| overview.notes.nodes.keys()));
        let is_meant = |node: &&NodeName| {
            *node == name || nodes.get(*node).is_some_and(|node| node.rack.as_ref() == Some(name))
        };
        let meant: Vec<_> = known.filter(is_meant).cloned().collect();
        if meant.is_empty() {
            return Err(Failure::NoSuchNode(name.clone()));
        }
        lost_nodes.extend(meant);
    }
    let mut old = BTreeSet::new();
    for overview in overviews {
        if Some(overview.mark) < copy::record(catalogue, &key::mark(overview.disk))? {
            old.insert(overview.node.clone());
        }
    }
    let attendance = Attendance::take(nodes, overviews, &lost_nodes, &old, replication);
    if attendance.unheard.is_empty() { Ok(attendance) } else { Err(Failure::Unheard(attendance.unheard)) }
}

async fn ask_racks(
    surveyor: &impl Surveyor,
    overviews: &[Overview],
    attendance: &mut Attendance,
) -> Result<(), Failure> {
    let joined = || overviews.iter().enumerate().filter(|(_, overview)| overview.cluster.is_some());
    let findings = surveyor.ask(joined().map(|(node, _)| (node, Survey::Rack)).collect()).await?;
    for ((_, overview), finding) in joined().zip(findings) {
        let Finding::Rack(rack) = finding else { return Err(wrong_answer(overview)) };
        attendance.set_rack(&overview.node, rack);
    }
    Ok(())
}

async fn survey_shards(
    surveyor: &impl Surveyor,
    overviews: &[Overview],
    replication: Replication,
) -> Result<BTreeMap<ShardId, ShardSurvey>, Failure> {
    let mut shards = BTreeMap::<ShardId, ShardSurvey>::new();
    for overview in overviews {
        for watermark in &overview.watermarks {
            shards.entry(watermark.shard).or_default().known_to = overview.node.clone();
        }
        for &key in &overview.generations {
            shards.entry(key.shard).or_default().holders.entry(key).or_default().push(overview.holder());
        }
    }
    loop {
        let mut wanted = BTreeSet::new();
        for (&shard, survey) in &shards {
            wanted.extend(survey.wanted(shard, replication)?);
        }
        if wanted.is_empty() {
            return Ok(shards);
        }
        let mut asked = Vec::new();
        for (node, overview) in overviews.iter().enumerate() {
            let keys: Vec<_> =
                overview.generations.iter().copied().filter(|key| wanted.contains(key)).collect();
            asked.extend(keys.chunks(KEYS_MAX).map(|keys| (node, keys.to_vec())));
        }
        let questions = asked.iter().map(|(node, keys)| (*node, Survey::Generations(keys.clone()))).collect();
        for ((node, keys), finding) in asked.into_iter().zip(surveyor.ask(questions).await?) {
            let holdings = match finding {
                Finding::Holdings(holdings) if holdings.len() == keys.len() => holdings,
                _ => return Err(wrong_answer(&overviews[node])),
            };
            for (key, holding) in keys.into_iter().zip(holdings) {
                shards
                    .entry(key.shard)
                    .or_default()
                    .holdings
                    .entry(key)
                    .or_default()
                    .push((overviews[node].holder(), holding));
            }
        }
    }
}
