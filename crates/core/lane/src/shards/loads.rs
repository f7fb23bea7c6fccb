//! What storage has answered to the shards that are loading, and how much of it one flush takes.
//!
//! If a dead broker's shards all loaded at once, the lane's own would wait for tens of milliseconds, so a flush takes
//! only a few answers. But each busy topic needs one, and a busy lane seldom flushes. So that this cannot add up to a
//! long stall, a shard that has already waited long takes its answers in bulk.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::protocol::ReadResult;
use ledger::{NodeName, Time};

/// Of the largest answers. Fewer would spare the lane's own shards more, but a busy lane would take twice as long to load.
const ANSWERS_PER_FLUSH: usize = 32;
/// How long after its claim a shard is late.
const PATIENCE: Duration = Duration::from_secs(1);
/// An answer counts by its size, within these bounds.
const ANSWER_BYTES: usize = 128 << 10;
const ANSWER_BYTES_MIN: usize = 16 << 10;
const LATE_ANSWER_BYTES_MIN: usize = 4 << 10;

/// The shards bound their reads, and so this queue. Each answer is kept with the time of its shard's claim.
#[derive(Default)]
pub struct Loads(VecDeque<(Time, NodeName, ReadResult)>);

impl Loads {
    pub fn push(&mut self, claimed_at: Time, node: NodeName, result: ReadResult) {
        self.0.push_back((claimed_at, node, result));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The oldest answers, as many as one flush has time for.
    pub fn take(&mut self, now: Time) -> Vec<(NodeName, ReadResult)> {
        let (mut taken, mut spent) = (Vec::new(), 0);
        while spent < ANSWERS_PER_FLUSH * ANSWER_BYTES
            && let Some((claimed_at, node, result)) = self.0.pop_front()
        {
            let bytes = result.payloads.iter().map(|payload| payload.bytes.len()).sum::<usize>();
            let is_late = now - claimed_at >= PATIENCE;
            spent +=
                bytes.clamp(if is_late { LATE_ANSWER_BYTES_MIN } else { ANSWER_BYTES_MIN }, ANSWER_BYTES);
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
        assert_eq!(load(3_000, 1_000, 5).1, 256);
        assert_eq!(load(3_000, 256 << 10, 65).1, ANSWERS_PER_FLUSH);
    }
}
