//! The names of the objects.
//!
//! ```text
//! CLUSTER/shards/SHARD/FOLDER/LAST.NUMBER.TENURE.head
//! CLUSTER/shards/SHARD/FOLDER/LAST.NUMBER.TENURE.pack-LEDGER-ENTRY-CHECKSUM
//! CLUSTER/shards/SHARD/FOLDER/LAST.NUMBER.TENURE.expired-MILLISECONDS[-SKIPS]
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

/// That a generation had no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// When that was.
    pub at: WallTime,
    /// In which history: how often the shard's numbers [had skipped](GenerationId::skips). A restore brings records back.
    pub skips: u64,
}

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

/// The empty object which marks a generation as expired.
pub(crate) fn expired(name: Name, Expiry { at, skips }: Expiry) -> String {
    let history = if skips == 0 { String::new() } else { format!("-{skips}") };
    format!("{}.{EXPIRED}{}{history}", stem(name), at.0)
}

/// The generation that an object of this shard belongs to, and what it says if it marks that as expired.
pub fn parse(home: ClusterId, shard: ShardId, object: &str) -> Option<(Name, Option<Expiry>)> {
    let (folder, file) = object.rsplit_once('/')?;
    let [last, number, tenure, kind] = file.split('.').collect::<Vec<_>>().try_into().ok()?;
    let key = Key { shard, generation: GenerationId(number.parse().ok()?), tenure: Tenure::parse(tenure)? };
    let name =
        Name { home, key, last: GenerationId(last.parse().ok()?), is_index: folder.ends_with(INDEXES) };
    Some((name, kind.strip_prefix(EXPIRED).and_then(parse_expiry)))
}

fn parse_expiry(text: &str) -> Option<Expiry> {
    let (millis, skips) = text.split_once('-').unwrap_or((text, "0"));
    Some(Expiry { at: WallTime(millis.parse().ok()?), skips: skips.parse().ok()? })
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
        for (skips, ending) in [(0, "expired-9"), (2, "expired-9-2")] {
            let expiry = Expiry { at: WallTime(9), skips };
            assert_eq!(expired(name, expiry), format!("{stem}.{ending}"));
            assert_eq!(parse(name.home, key.shard, &expired(index, expiry)), Some((index, Some(expiry))));
        }
    }
}
