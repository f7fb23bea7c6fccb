//! Reading which topics a group's members use. To the coordinator that is only bytes, which any client may have made up.

use std::collections::BTreeSet;

use bytes::Buf;
use smol_str::SmolStr;
use topics::stored::SavedGroup;

const CONSUMERS: &str = "consumer";

/// The topics that its members have been assigned, if it is a group of consumers.
pub fn assigned_topics(group: &SavedGroup) -> BTreeSet<SmolStr> {
    let members = group.members.iter().filter(|_| group.kind == CONSUMERS);
    members.filter_map(|member| topics_in(&member.assignment, true)).flatten().collect()
}

/// The topics to which its members are subscribed or assigned, unless that cannot be told.
pub fn used_topics(group: &SavedGroup) -> Option<BTreeSet<SmolStr>> {
    let mut used = assigned_topics(group);
    for (_, subscription) in group.members.iter().flat_map(|member| &member.protocols) {
        used.extend(topics_in(subscription, false).filter(|_| group.kind == CONSUMERS)?);
    }
    Some(used)
}

/// Every version of either begins with its number, and then lists the topics. In an assignment each `has_partitions`.
fn topics_in(mut bytes: &[u8], has_partitions: bool) -> Option<Vec<SmolStr>> {
    let mut topics = Vec::new();
    bytes.try_get_i16().ok()?;
    for _ in 0..bytes.try_get_i32().ok()? {
        let length = bytes.try_get_u16().ok()?;
        topics.push(str::from_utf8(bytes.split_off(..length.into())?).ok()?.into());
        if has_partitions {
            let count = bytes.try_get_u32().ok()?;
            bytes.split_off(..4 * count as usize)?;
        }
    }
    Some(topics)
}
