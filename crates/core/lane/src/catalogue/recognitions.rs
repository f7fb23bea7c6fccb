//! Gathering the attaches that bring the same schema to topics which the lane has, so that they share one question.
//!
//! After a takeover every client brings its schema again, and a question for each would keep etcd busy for half a minute.
//! Nothing is remembered between questions, and an attach joins only a batch that has not been asked yet. So its answer is
//! read after it arrived, as if it had asked alone, and a schema that was deleted before that admits nobody.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledger::{ShardId, Time};
use records::catalogue::Recognition;
use records::{Schema, TopicName, TopicPath};
use smol_str::SmolStr;

/// All of a batch's attaches are carried out in one turn, so it is small, and only one at a time is asked.
const BATCH_TOPICS_MAX: usize = 256;
/// A batch of so many shows that a crowd is arriving, and the next then gathers for this long, or until it is full.
const CROWD_MIN: usize = 4;
const GATHER_FOR: Duration = Duration::from_millis(20);

/// Names a batch, for the attaches that wait for it.
pub type BatchId = u64;

/// A namespace and a schema.
type Kind = (SmolStr, Schema);

#[derive(Debug, Default)]
pub struct Recognitions {
    lines: BTreeMap<Kind, Line>,
    /// The shards on which attaches wait for each batch that has no answer.
    shards: BTreeMap<BatchId, BTreeSet<ShardId>>,
    last_id: BatchId,
}

#[derive(Debug, Default)]
struct Line {
    /// All but the last are full.
    unasked: VecDeque<(BatchId, BTreeSet<TopicPath>)>,
    /// The batch that was asked last, and when the next may be.
    asked: BatchId,
    ask_at: Time,
}

impl Recognitions {
    /// Returns the batch for which the attach must wait.
    pub fn join(&mut self, shard: ShardId, topic: &TopicName, schema: &Schema) -> BatchId {
        let unasked = &mut self.lines.entry((topic.namespace().into(), schema.clone())).or_default().unasked;
        if unasked.back().is_none_or(|(_, topics)| topics.len() == BATCH_TOPICS_MAX) {
            self.last_id += 1;
            unasked.push_back((self.last_id, BTreeSet::new()));
        }
        let (id, topics) = unasked.back_mut().expect("there is one now");
        topics.insert(topic.path().into());
        self.shards.entry(*id).or_default().insert(shard);
        *id
    }

    /// The batches to ask now. [`Self::finish`] must follow for each.
    pub fn take_due(&mut self, now: Time) -> Vec<(BatchId, Recognition)> {
        let mut due = Vec::new();
        self.lines.retain(|(namespace, schema), line| {
            if (now < line.ask_at && line.unasked.len() <= 1) || self.shards.contains_key(&line.asked) {
                return true;
            }
            let is_in_use = !line.unasked.is_empty();
            if let Some((id, topics)) = line.unasked.pop_front() {
                line.asked = id;
                if topics.len() >= CROWD_MIN {
                    line.ask_at = now + GATHER_FOR;
                }
                let topics = topics.into_iter().collect();
                due.push((id, Recognition { namespace: namespace.clone(), schema: schema.clone(), topics }));
            }
            is_in_use
        });
        due
    }

    /// When [`Self::take_due`] must next be called, if no answer comes first.
    pub fn deadline(&self) -> Time {
        let answered = self.lines.values().filter(|line| !self.shards.contains_key(&line.asked));
        answered.map(|line| line.ask_at).min().unwrap_or(Time::NEVER)
    }

    /// Whether an attach may join. Every turn visits all the lines, so there are only a few.
    pub fn has_room(&self) -> bool {
        const LINES_MAX: usize = 64;
        self.lines.len() < LINES_MAX
    }

    /// Ends a batch, and returns the shards on which its attaches wait.
    pub fn finish(&mut self, id: BatchId) -> BTreeSet<ShardId> {
        self.shards.remove(&id).unwrap_or_default()
    }
}
