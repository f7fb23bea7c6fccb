//! What a storage node tells brokers about the limits.
//!
//! A broker that cannot reach etcd may drop messages for a lease on its seats' word. So a node tells etcd that it has taken up
//! a change only once the last word that it gave for older limits has run out.

use ledger::meta::LimitsVersion;
use ledger::{Revision, Time};
use probe::Bug;
use records::LIMITS_LEASE_AT_MOST;

use super::question::{Premise, Question};

/// The word of one run of a storage node.
#[derive(Debug, Default)]
pub struct Word {
    /// The newest change that it has heard of.
    heard: Option<LimitsVersion>,
    /// When it last said that it knew of none after a broker's.
    given_at: Option<Time>,
}

impl Word {
    /// Answers a broker. The node need not have heard of the broker's version itself, but only revisions under one roll call
    /// can be compared, since a restored store uses them again.
    pub fn give(&mut self, question: &Question, holds: impl FnOnce(Premise) -> bool, now: Time) -> bool {
        let asked = question.version;
        let is_current = self.heard.is_some_and(|heard| {
            heard.changed == asked.changed
                || (heard.changed < asked.changed && heard.roll_call == asked.roll_call)
        });
        let is_given = is_current && question.premise.is_none_or(holds);
        if is_given {
            self.given_at = Some(now);
        }
        is_given
    }

    /// Returns from when no broker can rely on what the node has said of other limits than these. It must wait until then
    /// before it saves them, or hears of any more. An earlier run may have given its word for what it had `saved`, just
    /// before this one began.
    pub fn hear(&mut self, version: LimitsVersion, saved: Option<LimitsVersion>, now: Time) -> Time {
        let before = self.heard.replace(version).unwrap_or_else(|| {
            self.given_at = (saved.is_some() || version.changed != Revision::ABSENT).then_some(now);
            saved.unwrap_or_default()
        });
        match self.given_at.take_if(|_| before.changed != version.changed) {
            Some(at) if !probe::planted(Bug::NoteBeforeWordEnds) => now.max(at + LIMITS_LEASE_AT_MOST),
            _ => now,
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::RollCallId;
    use records::LIMITS_LEASE;

    use super::*;

    /// A node that has saved the limits of revision 1.
    #[derive(Default)]
    struct Node(Word, Time);

    fn version(changed: u64) -> LimitsVersion {
        LimitsVersion { roll_call: RollCallId(7), changed: Revision(changed) }
    }

    impl Node {
        fn gives(&mut self, version: LimitsVersion) -> bool {
            self.0.give(&Question { version, premise: None }, |_| true, self.1)
        }

        fn waits(&mut self, changed: u64) -> bool {
            let began = self.1;
            self.1 = self.0.hear(version(changed), Some(version(1)), began);
            assert!(self.1 == began || self.1 - began > LIMITS_LEASE);
            self.1 > began
        }
    }

    #[test]
    fn a_change_waits_only_for_a_word_that_may_have_been_given() {
        let mut node = Node::default();
        assert!(!node.gives(version(1)) && node.waits(2));
        assert!(!node.gives(version(1)) && !node.waits(3));
        assert!(node.gives(version(3)) && !node.waits(3) && node.waits(4));
        assert!(!node.gives(version(3)));
    }

    #[test]
    fn a_change_just_after_a_restart_waits_for_the_last_runs_word() {
        let mut node = Node::default();
        assert!(!node.waits(1) && node.waits(2));
    }

    /// The node restarts, a topic grows, and etcd is lost when only the broker has heard of that. Without the word of its
    /// seats, that broker would send a producer away at each ID that it repeats.
    #[test]
    fn a_seat_that_has_missed_a_growth_answers_for_etcd() {
        let mut node = Node::default();
        assert!(!node.waits(1) && node.gives(version(1)));
        node.1 = node.1 + 2 * LIMITS_LEASE;
        assert!(node.gives(version(2)), "its broker waits for etcd");
        assert!(node.waits(3) && !node.gives(version(2)));
    }

    #[test]
    fn a_seat_does_not_answer_for_a_higher_revision_that_a_restore_may_have_undone() {
        let mut node = Node::default();
        assert!(!node.waits(1) && !node.gives(LimitsVersion { roll_call: RollCallId(6), ..version(2) }));
    }
}
