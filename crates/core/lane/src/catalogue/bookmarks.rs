//! Asking a topic's later partitions to note where they end, before a subscription is made on its first.
//!
//! The topics' `bookmarks` says why. Those partitions may be anywhere, so the driver asks them. A partition that must
//! inherit subscriptions needs the others too, and its attaches wait in the same way.

use std::collections::BTreeMap;

use ledger::ShardId;
use records::TopicName;
use smol_str::SmolStr;
use topics::admin::{Bookmark, Request, RequestId, Verb};

/// The most requests that are under way. A further attach waits for its turn.
const UNDER_WAY_MAX: usize = 1024;

/// The requests that have no answer yet.
#[derive(Debug, Default)]
pub struct Bookmarks {
    /// By the first partition, the subscription and the number of partitions. Attaches that need the same share one.
    under_way: BTreeMap<(TopicName, SmolStr, u32), (RequestId, ShardId)>,
    asked: u64,
    /// Those that the driver has yet to take.
    pub unsent: Vec<(RequestId, Request)>,
}

impl Bookmarks {
    /// `None` means that there is no room now.
    pub fn ask(&mut self, shard: ShardId, first: &TopicName, bookmark: Bookmark) -> Option<RequestId> {
        let key = (first.clone(), bookmark.name.clone(), bookmark.partitions.end);
        self.share(shard, key, Verb::Bookmark(bookmark))
    }

    /// The same for a partition's inheritance.
    pub fn ask_inheritance(&mut self, shard: ShardId, heir: &TopicName) -> Option<RequestId> {
        self.share(shard, (heir.clone(), SmolStr::default(), 0), Verb::Inherit)
    }

    fn share(&mut self, shard: ShardId, key: (TopicName, SmolStr, u32), verb: Verb) -> Option<RequestId> {
        if let Some(&(id, _)) = self.under_way.get(&key) {
            return Some(id);
        }
        if self.under_way.len() >= UNDER_WAY_MAX {
            return None;
        }
        let id = RequestId(self.asked);
        self.asked += 1;
        self.unsent.push((id, Request { topic: key.0.clone(), verb }));
        self.under_way.insert(key, (id, shard));
        Some(id)
    }

    /// Ends a request. Returns the shard in which its attaches wait, and the number of partitions that it has covered.
    pub fn answered(&mut self, id: RequestId) -> Option<(ShardId, u32)> {
        let found = self.under_way.extract_if(.., |_, (asked, _)| *asked == id).next();
        found.map(|((.., partitions), (_, shard))| (shard, partitions))
    }
}
