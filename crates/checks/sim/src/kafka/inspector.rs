//! An operator who keeps asking the partitions' owners what the groups hold there.

use std::collections::BTreeMap;

use ledger::Time;
use topics::admin::{Outcome, Request, RequestId, Verb};
use topics::groups::{SUBSCRIPTION_PREFIX, Standing};

use super::audit::Audit;
use super::offsets::{Hold, Look};

const ID_TAG: u64 = 0x1b5c_07d3;

/// Whether the request with this ID is an inspector's.
pub fn is_inspection(id: RequestId) -> bool {
    id.0 >> 32 == ID_TAG
}

#[derive(Default)]
pub struct Inspector {
    /// The partition of each open request, and when it was made.
    asked: BTreeMap<u64, (usize, Time)>,
    count: u64,
}

impl Inspector {
    /// Only the true owner passes the barrier.
    pub fn ask(&mut self, partition: usize, audit: &Audit, now: Time) -> (RequestId, Request) {
        self.count += 1;
        let id = ID_TAG << 32 | self.count;
        self.asked.insert(id, (partition, now));
        let topic = audit.partitions[partition].topic.clone();
        (RequestId(id), Request { topic, verb: Verb::Inspect { barrier: true } })
    }

    pub fn on_outcome(&mut self, id: RequestId, outcome: Outcome, audit: &mut Audit, now: Time) {
        let (partition, asked_at) = self.asked.remove(&id.0).expect("it is answered once");
        let subscriptions = match outcome {
            Outcome::Report(report) => report.subscriptions,
            Outcome::UnusedTopic => Vec::new(),
            _ => return,
        };
        for offsets in &mut audit.groups {
            let name = format!("{SUBSCRIPTION_PREFIX}{}", offsets.group);
            let (hold, backlog) =
                subscriptions.iter().find(|it| it.name == name).map_or((Hold::Missing, 0), |it| {
                    let held = Standing::of(&name, || it.properties.clone().into_iter().collect())
                        .and_then(|it| it.held);
                    (held.map_or(Hold::Whole, |offset| Hold::From(offset.cast_signed())), it.backlog)
                });
            offsets.on_look(partition, Look { hold, backlog, asked_at, answered_at: now });
        }
    }
}
