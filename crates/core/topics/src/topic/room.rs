//! The room that a topic takes in its lane's memory, and in its shard's records.
//!
//! A namespace's quota bounds its topics in the whole cluster. But a client that tries names until they hash alike
//! can put them all in one shard, which other namespaces share.

use budget::{Budget, Charge, Limit};
use records::TopicName;

use crate::api::{Refusal, RefusalKind};
use crate::settings::STORED_BYTE;
use crate::shared::{Budgets, Demand};

/// A topic, its place in the shard's table, and the writer's state for its ledger.
const TOPIC_BYTES: usize = 1024;

/// What a topic's namespace pays for it, until the last of its entries has gone.
#[derive(Debug)]
pub struct TopicCharge {
    _in_lane: Charge,
    _in_shard: Charge,
}

/// One shard's room for topics.
#[derive(Debug)]
pub struct TopicBudget(Budget);

impl TopicBudget {
    /// Room for `count` topics, which namespaces share as they do every budget.
    pub fn new(count: usize) -> Self {
        Self(Budget::new(count))
    }

    /// Whether there is room for a new topic.
    pub fn check(&mut self, name: &TopicName, budgets: &mut Budgets) -> Result<(), Refusal> {
        let namespace = name.namespace();
        if !self.0.account(namespace).admits(1) {
            let reason = format!("{namespace} has too many topics in this one's shard; choose another name");
            return Err(RefusalKind::NotAllowed.because(budgets.refusal(Limit::TopicsPerShard, &reason)));
        }
        budgets.admit(namespace, bytes_of(name), Demand::New)
    }

    /// Charges for a topic whether or not there is room, since a successor must load all that it inherits.
    pub fn take(&mut self, name: &TopicName, budgets: &mut Budgets) -> TopicCharge {
        TopicCharge {
            _in_lane: budgets.fixed.account(name.namespace()).charge(bytes_of(name)),
            _in_shard: self.0.account(name.namespace()).charge(1),
        }
    }
}

fn bytes_of(name: &TopicName) -> usize {
    TOPIC_BYTES + name.as_str().len() * STORED_BYTE
}
