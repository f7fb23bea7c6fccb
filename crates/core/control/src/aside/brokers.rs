//! What the watch on the metadata store has said of this broker and the others.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{NodeName, Owner};
use records::Change;

#[derive(Debug)]
pub struct Brokers {
    pub me: Owner,
    pub is_following: bool,
    pub is_registered: bool,
    /// The others that could take this one's shards, each with the `host:port` of its HTTP server.
    pub heirs: BTreeMap<NodeName, String>,
    /// The others that stand aside, or are stopping.
    leavers: BTreeSet<NodeName>,
}

impl Brokers {
    pub fn new(me: Owner) -> Self {
        Self {
            me,
            is_following: false,
            is_registered: false,
            heirs: BTreeMap::new(),
            leavers: BTreeSet::new(),
        }
    }

    pub fn observe(&mut self, change: &Change) {
        match change {
            Change::Following(following) => self.is_following = *following,
            Change::Broker(name, record) if *name == self.me.name => {
                self.is_registered = record.as_ref().is_some_and(|it| it.incarnation == self.me.incarnation);
            }
            Change::Broker(name, record) => {
                self.heirs.remove(name);
                self.leavers.remove(name);
                match record {
                    Some(record) if record.leaving => _ = self.leavers.insert(name.clone()),
                    Some(it) => _ = self.heirs.insert(name.clone(), format!("{}:{}", it.host, it.http_port)),
                    None => {}
                }
            }
            _ => {}
        }
    }

    /// Whether half of the brokers take shards without this one. Of several that have stood aside at once, the first by name
    /// may stay so.
    pub fn can_spare_me(&self, is_aside: bool) -> bool {
        self.leavers.iter().filter(|name| !is_aside || **name < self.me.name).count() < self.heirs.len()
    }
}
