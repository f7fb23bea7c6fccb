//! Reading what a group's leader has assigned. To the coordinator that is only bytes, which any client may have made up.

use bytes::Buf;
use topics::stored::{GroupPartition, SavedGroup};

/// The partitions of all its members, if it is a group of consumers.
pub fn partitions_of(group: &SavedGroup) -> Vec<GroupPartition> {
    let members = group.members.iter().filter(|_| group.kind == "consumer");
    members.filter_map(|member| partitions_in(&member.assignment)).flatten().collect()
}

/// Every version begins with its number, and then lists the topics with their partitions.
fn partitions_in(mut bytes: &[u8]) -> Option<Vec<GroupPartition>> {
    let mut partitions = Vec::new();
    bytes.try_get_i16().ok()?;
    for _ in 0..bytes.try_get_i32().ok()? {
        let length = bytes.try_get_u16().ok()?;
        let topic = smol_str::SmolStr::from(str::from_utf8(bytes.split_off(..length.into())?).ok()?);
        for _ in 0..bytes.try_get_i32().ok()? {
            partitions.push(GroupPartition(topic.clone(), bytes.try_get_i32().ok()?));
        }
    }
    Some(partitions)
}
