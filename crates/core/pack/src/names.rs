//! The names of the objects.
//!
//! ```text
//! CLUSTER/shards/SHARD/FOLDER/LAST.NUMBER.TENURE.head
//! CLUSTER/shards/SHARD/FOLDER/LAST.NUMBER.TENURE.pack-LEDGER-ENTRY-CHECKSUM
//! CLUSTER/shards/SHARD/FOLDER/LAST.NUMBER.TENURE.expired-MILLISECONDS
//! ```
//!
//! A folder has 256 generations, so that a sweep can pass over a long history without listing it. The indexes of volumes
//! have a folder of their own.

use std::ops::RangeInclusive;

use ledger::archive::{Name, Pack};
use ledger::{ClusterId, GenerationId, Key, ShardId, Tenure, WallTime};

const FOLDER_GENERATIONS: u64 = 256;
const INDEXES: &str = "indexes";
const EXPIRED: &str = "expired-";

/// The folder that has all of a shard's generations.
pub fn shard(home: ClusterId, shard: ShardId) -> String {
    format!("{home}/shards/{shard}")
}

/// A generation's head.
pub fn head(name: Name) -> String {
    format!("{}.head", stem(name))
}

/// A pack is named for what it holds. So a repeated write changes nothing, and a rival's spoils nothing.
pub fn pack(name: Name, pack: &Pack) -> String {
    let (ledger, entries) = &pack.blocks[0].entries[0];
    let description = postcard::to_stdvec(pack).expect("writing to memory cannot fail");
    let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &description);
    format!("{}.pack-{ledger}-{}-{checksum:016x}", stem(name), entries.start)
}

/// The empty object which says that a generation had no record at this time.
pub(crate) fn expired(name: Name, at: WallTime) -> String {
    format!("{}.{EXPIRED}{}", stem(name), at.0)
}

/// The generation that an object of this shard belongs to, and the time if it marks that as expired.
pub fn parse(home: ClusterId, shard: ShardId, object: &str) -> Option<(Name, Option<WallTime>)> {
    let (folder, file) = object.rsplit_once('/')?;
    let [last, number, tenure, kind] = file.split('.').collect::<Vec<_>>().try_into().ok()?;
    let key = Key { shard, generation: GenerationId(number.parse().ok()?), tenure: Tenure::parse(tenure)? };
    let name =
        Name { home, key, last: GenerationId(last.parse().ok()?), is_index: folder.ends_with(INDEXES) };
    Some((name, kind.strip_prefix(EXPIRED).and_then(|millis| millis.parse().ok()).map(WallTime)))
}

/// The generations that one of a shard's folders is for, unless it has indexes.
pub(crate) fn generations_in(folder: &str) -> Option<RangeInclusive<GenerationId>> {
    let first: u64 = folder.parse().ok()?;
    Some(GenerationId(first)..=GenerationId(first.saturating_add(FOLDER_GENERATIONS - 1)))
}

fn stem(Name { home, key, last, is_index }: Name) -> String {
    let first = last.0 - last.0 % FOLDER_GENERATIONS;
    let folder = if is_index { INDEXES.into() } else { first.to_string() };
    format!("{}/{folder}/{last}.{}.{}", shard(home, key.shard), key.generation, key.tenure)
}

#[cfg(test)]
mod tests {
    use ledger::LedgerId;
    use ledger::archive::Block;

    use super::*;

    #[test]
    fn golden_names() {
        let key = Key { shard: ShardId(7), generation: GenerationId(300), tenure: Tenure(0xab) };
        let name = Name::of(ClusterId(0xc), key);
        let stem = "000000000000000c/shards/7/256/300.300.00000000000000ab";
        assert_eq!(head(name), format!("{stem}.head"));
        let block = Block { entries: vec![(LedgerId(2), 3..4)], place: 0..5, unpacked_bytes: 6, crc: 7 };
        assert_eq!(pack(name, &Pack { blocks: vec![block] }), format!("{stem}.pack-2-3-b5733cec63452a1e"));
        let index = Name { last: GenerationId(290), is_index: true, ..name };
        assert_eq!(head(index), "000000000000000c/shards/7/indexes/290.300.00000000000000ab.head");
        assert_eq!(
            parse(name.home, key.shard, &expired(index, WallTime(9))),
            Some((index, Some(WallTime(9))))
        );
    }
}
