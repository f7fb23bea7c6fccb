//! Asking a topic's later partitions to note where they end, before a subscription is made on its first.
//!
//! The topics' `bookmarks` says why. Those partitions may be anywhere, so the driver asks them.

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
        if let Some(&(id, _)) = self.under_way.get(&key) {
            return Some(id);
        }
        if self.under_way.len() >= UNDER_WAY_MAX {
            return None;
        }
        let id = RequestId(self.asked);
        self.asked += 1;
        self.under_way.insert(key, (id, shard));
        let verb = Verb::Bookmark(bookmark);
        self.unsent.push((id, Request { topic: first.clone(), verb }));
        Some(id)
    }

    /// Ends a request. Returns the shard in which its attaches wait, and the number of partitions that it has covered.
    pub fn answered(&mut self, id: RequestId) -> Option<(ShardId, u32)> {
        let found = self.under_way.extract_if(.., |_, (asked, _)| *asked == id).next();
        found.map(|((.., partitions), (_, shard))| (shard, partitions))
    }
}
