//! What storage has answered to the shards that are loading, and how much of it one flush takes.
//!
//! If a dead broker's shards all loaded at once, the lane's own would wait for tens of milliseconds, so a flush takes
//! only a few answers. But each busy topic needs one, and a busy lane seldom flushes. So that this cannot add up to a
//! long stall, a flush takes more the longer they have waited, and a shard that is late takes its answers in bulk.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::protocol::ReadResult;
use ledger::{NodeName, Time};

/// So many large answers take about a millisecond.
const ANSWERS_PER_FLUSH_MIN: usize = 3;
const ANSWERS_PER_FLUSH_MAX: usize = 32;
/// A flush takes one more for each such time that the oldest has waited.
const WAIT_PER_ANSWER: Duration = Duration::from_millis(4);
/// How long after its claim a shard is late.
const PATIENCE: Duration = Duration::from_secs(1);
/// An answer of this size counts as a large one, and a smaller one by its size...
const LARGE_BYTES: usize = 8 << 10;
const LATE_LARGE_BYTES: usize = 128 << 10;
/// ...but for no less than one of this many parts.
const PARTS: usize = 32;

struct Answer {
    claimed_at: Time,
    came_at: Time,
    node: NodeName,
    result: ReadResult,
}

/// The shards bound their reads, and so this queue.
#[derive(Default)]
pub struct Loads(VecDeque<Answer>);

impl Loads {
    pub fn push(&mut self, claimed_at: Time, now: Time, node: NodeName, result: ReadResult) {
        self.0.push_back(Answer { claimed_at, came_at: now, node, result });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The oldest answers, as many as one flush has time for.
    pub fn take(&mut self, now: Time) -> Vec<(NodeName, ReadResult)> {
        let (mut taken, mut spent) = (Vec::new(), 0);
        let waited = self.0.front().map_or(Duration::ZERO, |oldest| now - oldest.came_at);
        let answers = ANSWERS_PER_FLUSH_MIN + waited.div_duration_f64(WAIT_PER_ANSWER) as usize;
        while spent < answers.min(ANSWERS_PER_FLUSH_MAX) * PARTS
            && let Some(Answer { claimed_at, node, result, .. }) = self.0.pop_front()
        {
            let bytes = result.payloads.iter().map(|payload| payload.bytes.len()).sum::<usize>();
            let large = if now - claimed_at >= PATIENCE { LATE_LARGE_BYTES } else { LARGE_BYTES };
            spent += (bytes * PARTS / large).clamp(1, PARTS);
            taken.push((node, result));
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use ledger::protocol::ReadId;
    use ledger::{Payload, ShardId};

    use super::*;

    /// How long a lane with such turns takes over so many answers of this size, and the most that it takes at once.
    fn load(answers: u64, bytes: usize, turn_millis: u64) -> (Duration, usize) {
        let (mut loads, payload) = (Loads::default(), Payload::new(vec![0; bytes]));
        for id in (0..answers).map(ReadId) {
            loads.push(
                Time(0),
                Time(0),
                "node".into(),
                ReadResult { id, shard: ShardId(0), payloads: vec![payload.clone()] },
            );
        }
        let (mut now, mut most) = (Time(0), 0);
        while !loads.is_empty() {
            most = loads.take(now).len().max(most);
            now = now + Duration::from_millis(turn_millis);
        }
        (now - Time(0), most)
    }

    #[test]
    fn a_lane_with_long_turns_loads_many_busy_topics_in_seconds() {
        let (took, _) = load(25_000, 1_000, 65);
        assert!(took < Duration::from_secs(3), "{took:?}");
    }

    #[test]
    fn a_prompt_takeover_and_large_answers_are_taken_a_few_at_a_time() {
        let (took, most) = load(34, 12 << 10, 2);
        assert!(took < Duration::from_millis(20) && most <= 6, "{took:?}, {most}");
        assert_eq!(load(3_000, 256 << 10, 65).1, ANSWERS_PER_FLUSH_MAX);
    }
}
