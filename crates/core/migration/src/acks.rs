//! Making a subscription on the target owed exactly what it is owed on the source.
//!
//! Acks are only ever added. To move a subscription back could repeat what an application has consumed there since.

use std::collections::{BTreeMap, BTreeSet};

use probe::{Bug, planted};

use crate::entry::{Bits, Id};
use crate::error::{Result, refuse, retry};
use crate::listing::{Listed, Listing};
use crate::reading::Reading;
use crate::server::Server;
use crate::stamp::{Source, Stamp};
use crate::tip::Chain;

/// What to do if the source owes a subscription a message that the target would not send it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Surplus {
    /// Stop, since the subscription may have been moved back on purpose.
    Refuse,
    /// Keep the target's acks. The operator knows that the source has only forgotten them, or that the messages have expired.
    Keep,
}

/// A message of the target that is before all that is `owed`, and as late as the anchors allow.
/// One ack through it spares listing what the subscription has long consumed.
pub fn floor_for(owed: &Listing, chain: &Chain, source: Source, target: &impl Server) -> Result<Option<Id>> {
    let Some(first) = owed.values().find(|listed| listed.is_owed()).map(|listed| listed.identity.id) else {
        return Ok(chain.last);
    };
    let Some(tip) = chain.tip else { return Ok(None) };
    let (mut id, mut stamp) = (tip.identity.id, tip.stamp);
    let is_comparable = |stamp: &Stamp| stamp.source == source || planted(Bug::MigrationTrustsEarlierLegs);
    while let Some(Stamp { origin, anchor, .. }) = stamp.filter(is_comparable) {
        if origin < first || (origin == first && planted(Bug::MigrationFloorTakesFirstOwed)) {
            return Ok(Some(id));
        }
        let Some(anchor) = anchor else { break };
        match Reading::from(target, Some(anchor))?.next_final_until(anchor)? {
            Some(entry) if entry.id == anchor => (id, stamp) = (anchor, Stamp::of(&entry)?),
            // The target's retention has taken it.
            Some(_) | None => break,
        }
    }
    Ok(None)
}

/// What [`difference`] finds.
pub struct Difference {
    /// Each entry to ack, with the messages that are to be left of it.
    pub acks: Vec<(Id, Option<Bits>)>,
    /// How many entries the target will not send, or not with all that the source owes of them.
    pub forgone: usize,
}

/// The acks that turn what the target's subscription `has` into what the source's is `owed`.
pub fn difference(name: &str, owed: &Listing, has: &Listing, surplus: Surplus) -> Result<Difference> {
    let messages = || has.values().filter(|listed| listed.is_owed());
    let by_origin: BTreeMap<Id, &Listed> =
        messages().filter_map(|it| Some((it.identity.origin?, it))).collect();
    let mut pieces: BTreeMap<&[u8], BTreeSet<u32>> = BTreeMap::new();
    for piece in has.values().filter_map(|listed| listed.chunk.as_deref()) {
        pieces.entry(&piece.uuid).or_default().insert(piece.index);
    }
    let (mut kept, mut kept_uuids, mut forgone) = (BTreeMap::new(), BTreeSet::new(), 0);
    for wanted in owed.values().filter(|listed| listed.is_owed()) {
        let original = wanted.identity.origin.and_then(|origin| has.get(&origin));
        let twin =
            [by_origin.get(&wanted.identity.id).copied(), original].into_iter().flatten().find(|twin| {
                twin.identity.is_twin_of(&wanted.identity)
                    && (twin.unacked.includes(&wanted.unacked) || surplus == Surplus::Keep)
                    && twin.chunk.as_ref().is_none_or(|it| pieces[&it.uuid[..]].len() == it.count as usize)
            });
        forgone += usize::from(twin.is_none_or(|twin| !twin.unacked.includes(&wanted.unacked)));
        match twin {
            Some(twin) => {
                if kept.insert(twin.identity.id, twin.unacked.common_with(&wanted.unacked)).is_some() {
                    return retry(format!(
                        "two entries of the source match {} on the target",
                        twin.identity.id
                    ));
                }
                kept_uuids.extend(twin.chunk.as_ref().map(|piece| &piece.uuid));
            }
            None if surplus == Surplus::Keep || planted(Bug::MigrationIgnoresMissingMessage) => {}
            None => {
                return refuse(format!(
                    "the subscription {name} is owed entry {} on the source, but the target has acked or dropped it. If \
                     the subscription was moved back on the source, delete it on the target and finish again. If the target's \
                     retention has dropped the message, delete the topic on the target and copy again. If the source has only forgotten acks in a crash, or the message has expired, add --keep-target-acks",
                    wanted.identity.id
                ));
            }
        }
    }
    let ack = |(&id, listed): (&Id, &Listed)| match (kept.get(&id), &listed.chunk) {
        (Some(left), _) if left.is_empty() => Some((id, None)),
        (Some(left), _) if *left == listed.unacked || planted(Bug::MigrationForgetsBatchAcks) => None,
        (Some(left), _) => Some((id, Some(left.clone()))),
        (None, Some(piece)) if !listed.is_owed() && kept_uuids.contains(&piece.uuid) => None,
        (None, _) => Some((id, None)),
    };
    Ok(Difference {
        acks: has.iter().filter(|(_, listed)| listed.is_counted).filter_map(ack).collect(),
        forgone,
    })
}
