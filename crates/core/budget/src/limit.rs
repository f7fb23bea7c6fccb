//! The limits that a client can run into.

use strum::{EnumCount, EnumIter, IntoEnumIterator};

/// One limit. Errors and metrics call it by the key of its setting, if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Limit {
    /// The connections of a broker.
    #[strum(to_string = "connections_max")]
    Connections,
    /// Frames that have not fully arrived.
    #[strum(to_string = "input_buffers")]
    InputBytes,
    /// What clients have been sent and have not read.
    #[strum(to_string = "output_buffers")]
    OutputBytes,
    /// A holder's part of one turn of a lane.
    TimeSlice,
    /// A holder's share of one of a lane's budgets.
    #[strum(to_string = "memory_bytes")]
    Memory,
    /// The topics of one shard.
    TopicsPerShard,
    /// The subscriptions and readers of one topic.
    SubscriptionsPerTopic,
    /// The consumers of one subscription.
    ConsumersPerSubscription,
    /// A namespace's part of the dispatch and the attaches of one turn.
    StepsPerTurn,
}

/// How often each limit has refused a request, made one wait, or closed a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LimitCounts([u64; Limit::COUNT]);

impl LimitCounts {
    /// Counts one more.
    pub fn count(&mut self, limit: Limit) {
        self.0[limit as usize] += 1;
    }

    /// The count of one limit.
    pub fn of(&self, limit: Limit) -> u64 {
        self.0[limit as usize]
    }

    /// Every limit and its count.
    pub fn iter(&self) -> impl Iterator<Item = (Limit, u64)> {
        Limit::iter().zip(self.0)
    }
}
