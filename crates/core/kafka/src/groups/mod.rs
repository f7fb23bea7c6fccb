//! Consumer groups, by Kafka's classic protocol.
//!
//! A group lives in one of the *homes* that devices' sessions have too, and that home's lane is its coordinator. The home's
//! state ledger has its offsets and its members, so a commit is fenced as any write is, and a takeover needs no rebalance.

mod assignment;
mod claim;
mod commit;
mod deletion;
mod describe;
mod members;
mod offsets;
mod visit;

use kafka_protocol::messages::ApiKey;

use self::visit::Visit;
use crate::call::Call;
use crate::frame::Frame;

/// Begins a call about groups. The error says why its connection must be closed.
pub fn begin(key: ApiKey, frame: &Frame) -> Result<Box<dyn Call>, String> {
    let head = frame.head();
    Ok(match key {
        ApiKey::FindCoordinator => Box::new(describe::FindCoordinator::new(head, frame.decode()?)),
        ApiKey::JoinGroup => Visit::boxed(head, members::Join::new(frame.decode()?, frame.client())),
        ApiKey::SyncGroup => Visit::boxed(head, members::Sync::new(frame.decode()?)),
        ApiKey::Heartbeat => Visit::boxed(head, members::Heartbeat(frame.decode()?)),
        ApiKey::LeaveGroup => Visit::boxed(head, members::Leave::new(frame.decode()?, head.version)),
        ApiKey::OffsetCommit => Visit::boxed(head, commit::Commit::new(frame.decode()?)),
        ApiKey::OffsetFetch => Visit::boxed(head, offsets::FetchOffsets::new(frame.decode()?)),
        ApiKey::OffsetDelete => Visit::boxed(head, deletion::DeleteOffsets::new(frame.decode()?)),
        ApiKey::DeleteGroups => describe::delete(head, frame.decode()?),
        ApiKey::DescribeGroups => describe::describe(head, frame.decode()?),
        ApiKey::ListGroups => Box::new(describe::ListGroups(head, None)),
        _ => unreachable!("{key:?} is offered, so something must carry it out"),
    })
}
