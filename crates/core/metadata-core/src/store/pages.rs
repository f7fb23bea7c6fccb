//! Reading the records under a prefix, a page at a time. Every record that exists throughout comes once, in order.
//!
//! etcd walks the whole rest of a range for each page, only to count it. So a page asks only for the *window*, a longer
//! prefix that the last page's final keys share, and which moves on or is widened when it is exhausted. No unread
//! record ever lies before it. See `journal/many-topics.md`.

use crate::Error;
use crate::kv::{Item, Op, Store, Txn};

const PAGE_RECORDS: usize = 2048;
/// The window has at least one in so many of the last page's records, so that it is worth a request.
const WINDOW_PARTS: usize = 4;

/// The records under a prefix, in the order of their keys.
pub struct Pages {
    limit: usize,
    prefix_bytes: usize,
    window: String,
    /// Whether the window has moved on, and nothing has been found in it yet.
    is_guess: bool,
    /// Where the next page begins, if there may be one.
    from: Option<String>,
}

/// A schema can be a thousand times the size of a topic's record.
const PAGE_SCHEMAS: usize = 256;

impl Pages {
    /// Those of one kind of record in the catalogue.
    pub(crate) fn of_catalogue(prefix: &str) -> Self {
        match prefix {
            crate::key::SCHEMAS => Self::of_at_most(PAGE_SCHEMAS, prefix.into()),
            _ => Self::under(prefix.into()),
        }
    }

    pub fn under(prefix: String) -> Self {
        Self::of_at_most(PAGE_RECORDS, prefix)
    }

    pub fn of_at_most(limit: usize, prefix: String) -> Self {
        Self {
            limit,
            prefix_bytes: prefix.len(),
            from: Some(prefix.clone()),
            window: prefix,
            is_guess: false,
        }
    }

    /// Only the last page can be empty.
    pub async fn next(&mut self, store: &impl Store) -> Result<Option<Vec<Item>>, Error> {
        // It doubles, since names can have hundreds of bytes in common.
        let mut widening = 1;
        while let Some(from) = self.from.clone() {
            let page = Op::Page { prefix: self.window.clone(), from, limit: self.limit };
            let items = store.transact(Txn::of([page])).await?.reads.swap_remove(0);
            if let Some(last) = items.last() {
                self.is_guess = false;
                self.from = Some(format!("{}\0", last.key));
            }
            if let Some(last) = items.get(self.limit - 1) {
                let pairs = last.key.chars().zip(items[self.limit - self.limit / WINDOW_PARTS].key.chars());
                self.window = pairs.map_while(|(ours, theirs)| (ours == theirs).then_some(ours)).collect();
            } else if self.window.len() == self.prefix_bytes {
                self.from = None;
            } else if let (Some(last @ ..0x7f), false) = (self.window.bytes().last(), self.is_guess) {
                // No key can lie between a prefix's own and those of the next.
                self.window.pop();
                self.window.push((last + 1).into());
                self.is_guess = true;
            } else {
                self.is_guess = false;
                let kept = self.window.len().saturating_sub(widening).max(self.prefix_bytes);
                self.window.truncate(self.window.floor_char_boundary(kept));
                widening *= 2;
            }
            if !items.is_empty() || self.from.is_none() {
                return Ok(Some(items));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledger::Revision;

    use super::*;
    use crate::kv::Outcome;

    /// Sorted keys, which count the requests and what etcd would walk for them.
    struct Counting {
        keys: Vec<String>,
        requests: Cell<usize>,
        walked: Cell<usize>,
    }

    impl Store for Counting {
        async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
            let [Op::Page { prefix, from, limit }] = &txn.then[..] else { panic!("{txn:?} is no page") };
            let rest = &self.keys[self.keys.partition_point(|key| key < from.max(prefix))..];
            let range = &rest[..rest.partition_point(|key| key.starts_with(prefix))];
            self.requests.update(|requests| requests + 1);
            self.walked.update(|walked| walked + range.len());
            let revision = Revision(1);
            let item = |key: &String| Item { key: key.clone(), value: Vec::new(), revision, lease: None };
            let reads = vec![range.iter().take(*limit).map(item).collect()];
            Ok(Outcome { revision, term: 0, member: 0, guards_held: true, reads })
        }
    }

    #[tokio::test]
    async fn a_snapshot_of_a_large_catalogue_walks_it_only_a_few_times() {
        const COUNT: usize = 400_000;
        let mut keys = Vec::from_iter((0..COUNT).map(|number| crate::key::topic(&format!("a/b/v-{number}"))));
        keys.sort_unstable();
        let store = Counting { keys, requests: Cell::new(0), walked: Cell::new(0) };
        let mut snapshot = crate::copy::Snapshot::default();
        while snapshot.next(&store).await.unwrap().is_some() {}
        assert!((COUNT..COUNT * 10).contains(&store.walked.get()), "{:?}", store.walked);
    }

    #[tokio::test]
    async fn every_record_comes_once_and_the_store_walks_few_others() {
        const COUNT: usize = 100_000;
        let shapes: [fn(u64) -> String; 5] = [
            |number| format!("vehicle-{number}"),
            |number| format!("{number:012}"),
            |number| format!("{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            |number| format!("{}-{}-{number}", number % 7, "long".repeat(50)),
            |number| {
                number.to_string().chars().filter_map(|digit| char::from_u32(digit as u32 + 0x4e00)).collect()
            },
        ];
        for name in shapes {
            let own = (0..COUNT as u64).map(|number| format!("ü/{}", name(number)));
            let mut keys: Vec<_> = own.chain(["ü".into(), "ü0/next".into()]).collect();
            keys.sort_unstable();
            let store = Counting { keys, requests: Cell::new(0), walked: Cell::new(0) };
            let (mut pages, mut listed) = (Pages::under("ü/".into()), Vec::new());
            while let Some(page) = pages.next(&store).await.unwrap() {
                listed.extend(page.into_iter().map(|item| item.key));
            }
            assert!(listed == store.keys[1..=COUNT], "names like {}", name(7));
            let (requests, walked) = (store.requests.get(), store.walked.get());
            assert!(requests < COUNT / 500 && walked < COUNT * 10, "{requests} and {walked} for {}", name(7));
        }
    }
}
