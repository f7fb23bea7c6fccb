//! Finding groups, and what tools ask of them: FindCoordinator, ListGroups, DescribeGroups and DeleteGroups.

use std::task::Poll;
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    BrokerId, DeleteGroupsRequest, DeleteGroupsResponse, DescribeGroupsRequest, DescribeGroupsResponse,
    FindCoordinatorRequest, FindCoordinatorResponse, GroupId, ListGroupsResponse,
};
use ledger::Time;
use records::{HOMES, TopicName};
use topics::stored::SavedMember;

use super::deletion::Deletion;
use super::members::metadata_of;
use super::visit::{AtHome, Errand, Round, code_of, key_of, may_use};
use crate::brokers::{Brokers, way_to};
use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::fault::{Fault, NO_TRANSACTIONS};
use crate::frame::Head;
use crate::homes::membership::Phase;
use crate::homes::{Homes, home_of, split};
use crate::names::text;
use crate::session::Session;

/// For how long an answer waits for a home to have an owner, and how often it looks.
const OWNER_WAIT: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(10));
/// For how long after groups have left a lane their new one may have answered the same tool without them.
const MOVE_DOUBT: Duration = Duration::from_secs(1);

pub struct FindCoordinator {
    head: Head,
    request: FindCoordinatorRequest,
    deadline: Option<Time>,
}

impl FindCoordinator {
    pub fn new(head: Head, request: FindCoordinatorRequest) -> Self {
        Self { head, request, deadline: None }
    }

    fn find(&mut self, session: &Session, cx: &mut Cx) -> Poll<Result<FindCoordinatorResponse, Fault>> {
        if self.request.key_type != 0 {
            // Clients give up at once at this code. At others some try for ever.
            return Poll::Ready(Err(Fault::new(Code::TransactionalIdAuthorizationFailed, NO_TRANSACTIONS)));
        }
        let home = home_of(&key_of(&self.request.key, session).map_err(Fault::from)?);
        if let Some((id, lane)) =
            cx.lane.lane_for(&home).and_then(|lane| Some((Brokers::of(cx.lane).id_of(lane)?, lane)))
            && let Some((host, port)) = way_to(lane, session.client, cx.sockets)
        {
            let answer = FindCoordinatorResponse::default().with_node_id(id).with_error_message(None);
            return Poll::Ready(Ok(answer.with_host(host).with_port(port)));
        }
        cx.wake_after(OWNER_WAIT.1);
        let is_overdue = cx.is_overdue(&mut self.deadline, OWNER_WAIT.0);
        if is_overdue { Poll::Ready(Err(Code::CoordinatorNotAvailable.into())) } else { Poll::Pending }
    }
}

impl Call for FindCoordinator {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        let Poll::Ready(outcome) = self.find(session, cx) else { return None };
        let refusal = |fault: Fault| {
            let answer = FindCoordinatorResponse::default().with_node_id(BrokerId(-1)).with_port(-1);
            answer.with_error_code(fault.code()).with_error_message(fault.message())
        };
        Some(self.head.answer(&outcome.unwrap_or_else(refusal)).into())
    }
}

/// A tool asks every broker, and each names the groups that it has. So a lane that cannot tell that every other group is
/// named elsewhere gives an error, after waiting until the deadline.
pub struct ListGroups(pub Head, pub Option<Time>);

impl Call for ListGroups {
    fn poll(&mut self, session: &mut Session, homes: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        let is_placed = |home| {
            cx.lane.claim_for(&home)
                || cx.lane.lane_for(&home).is_some_and(|it| Some(it) != cx.lane.own_address())
        };
        let all_are_placed =
            (0..HOMES).map(TopicName::of_home).map(is_placed).fold(true, |all, one| all & one);
        homes.review(cx);
        let refuse = |code: Code| {
            Some(self.0.answer(&ListGroupsResponse::default().with_error_code(code.code())).into())
        };
        if homes.lost_at.is_some_and(|lost_at| cx.now() < lost_at + MOVE_DOUBT) {
            // After the usual code a client would ask only this lane again.
            return refuse(Code::NotCoordinator);
        }
        if !all_are_placed {
            cx.wake_after(OWNER_WAIT.1);
            return refuse(Code::CoordinatorLoadInProgress)
                .filter(|_| cx.is_overdue(&mut self.1, OWNER_WAIT.0));
        }
        let prefix = format!("{}/", session.login.namespace());
        let own = homes
            .beginning_with(&prefix)
            .filter(|(key, group)| key_of(split(key).1, session).is_ok() && may_use(key, group, session, cx));
        let groups = own.map(|(key, group)| {
            ListedGroup::default()
                .with_group_id(text(split(key).1).into())
                .with_protocol_type(text(&group.membership.group().kind))
        });
        Some(self.0.answer(&ListGroupsResponse::default().with_groups(groups.collect())).into())
    }
}

struct Describe(GroupId);

impl Errand for Describe {
    type Outcome = DescribedGroup;

    fn group(&self) -> &str {
        &self.0
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<DescribedGroup, Code>> {
        if !at.exists() {
            return Poll::Ready(Ok(DescribedGroup::default().with_group_state(text("Dead"))));
        }
        let membership = &at.group().membership;
        let (group, is_stable) = (membership.group(), membership.phase() == Phase::Settled);
        let state = match membership.phase() {
            Phase::Settled if group.members.is_empty() => "Empty",
            Phase::Settled => "Stable",
            Phase::Joining(_) => "PreparingRebalance",
            Phase::Assigning(_) => "CompletingRebalance",
        };
        let describe = |member: &SavedMember| {
            let described = DescribedGroupMember::default()
                .with_member_id(text(&member.id))
                .with_group_instance_id(member.instance.as_deref().map(text))
                .with_client_id(text(&member.client));
            if is_stable {
                described
                    .with_member_metadata(metadata_of(member, group))
                    .with_member_assignment(member.assignment.clone())
            } else {
                described
            }
        };
        let described = DescribedGroup::default()
            .with_group_state(text(state))
            .with_protocol_type(text(&group.kind))
            .with_protocol_data(text(if is_stable { &group.protocol } else { "" }))
            .with_members(group.members.iter().map(describe).collect());
        Poll::Ready(Ok(described))
    }
}

pub fn describe(head: Head, request: DescribeGroupsRequest) -> Box<dyn Call> {
    // A group may be large, so none is described twice.
    let names = std::collections::BTreeSet::from_iter(request.groups);
    Box::new(Round::new(
        names.into_iter().map(Describe),
        move |done: Vec<(Describe, Result<DescribedGroup, Code>)>| {
            let groups = done.into_iter().map(|(Describe(name), outcome)| {
                let code = code_of(&outcome);
                outcome.unwrap_or_default().with_group_id(name).with_error_code(code)
            });
            head.answer(&DescribeGroupsResponse::default().with_groups(groups.collect()))
        },
    ))
}

pub fn delete(head: Head, request: DeleteGroupsRequest) -> Box<dyn Call> {
    let deletions = request.groups_names.into_iter().map(|name| Deletion::new(name, None));
    Box::new(Round::new(deletions, move |done: Vec<(Deletion, Result<_, Code>)>| {
        let results = done.into_iter().map(|(deletion, outcome)| {
            DeletableGroupResult::default().with_group_id(deletion.name).with_error_code(code_of(&outcome))
        });
        head.answer(&DeleteGroupsResponse::default().with_results(results.collect()))
    }))
}
