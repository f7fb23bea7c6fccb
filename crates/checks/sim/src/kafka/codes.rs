//! What Kafka's own client for Java does at each code. That differs from call to call, and some codes that the protocol
//! calls retriable end a consumer.

use kafka_protocol::ResponseError::{self as Code, *};
use kafka_protocol::messages::ApiKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reaction {
    /// It asks again on the same connection.
    Repeat,
    /// It first looks for the leader or the coordinator.
    Search,
    /// The client itself must decide. It fails unless it has a rule for this code.
    Decide(Code),
}

pub fn reaction_to(call: ApiKey, code: Code) -> Reaction {
    use ApiKey::{
        DeleteGroups, Fetch, JoinGroup, ListOffsets, OffsetCommit, OffsetDelete, OffsetFetch, Produce,
    };
    match (call, code) {
        (
            Produce | Fetch | ListOffsets,
            NotLeaderOrFollower | UnknownTopicOrPartition | KafkaStorageError,
        )
        | (Produce | ListOffsets, LeaderNotAvailable) => Reaction::Search,
        (Produce | ListOffsets, code) if code.is_retriable() => Reaction::Repeat,
        (Produce | Fetch | ListOffsets, code) => Reaction::Decide(code),
        (_, NotCoordinator | CoordinatorNotAvailable) | (OffsetCommit, RequestTimedOut) => Reaction::Search,
        (JoinGroup | OffsetCommit | OffsetFetch | OffsetDelete | DeleteGroups, CoordinatorLoadInProgress) => {
            Reaction::Repeat
        }
        (OffsetCommit, UnknownTopicOrPartition) => Reaction::Repeat,
        (_, code) => Reaction::Decide(code),
    }
}
