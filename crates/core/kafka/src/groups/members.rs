//! The calls of a group's members: JoinGroup, SyncGroup, Heartbeat and LeaveGroup.

use std::ops::RangeInclusive;
use std::task::{Poll, ready};

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::{
    HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest,
    LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
};
use probe::Bug;
use smol_str::{SmolStr, format_smolstr};
use topics::stored::{SavedGroup, SavedMember};

use super::visit::{Answers, AtHome, Errand, code_of};
use crate::frame::Head;
use crate::homes::membership::Phase;
use crate::names::text;

/// The longest is Kafka's. The shortest still outlasts a takeover.
const SESSION_MILLIS: RangeInclusive<i32> = 3_000..=1_800_000;
/// A member's protocols are compared with every other's.
const PROTOCOLS_MAX: usize = 16;
const NAME_BYTES_MAX: usize = 255;

pub struct Join {
    request: JoinGroupRequest,
    client: String,
    /// Once it has joined: its ID, and whether it has taken its earlier run's place.
    joined: Option<(SmolStr, bool)>,
}

impl Join {
    pub fn new(request: JoinGroupRequest, client: String) -> Self {
        Self { request, client, joined: None }
    }

    fn join(&self, at: &mut AtHome) -> Result<(SmolStr, bool), Code> {
        let (request, is_new) = (&self.request, self.request.member_id.is_empty());
        if !SESSION_MILLIS.contains(&request.session_timeout_ms) {
            return Err(Code::InvalidSessionTimeout);
        }
        let mut names = request
            .protocols
            .iter()
            .map(|it| &it.name)
            .chain(&request.group_instance_id)
            .chain([&request.protocol_type]);
        if request.protocols.len() > PROTOCOLS_MAX || names.any(|name| name.len() > NAME_BYTES_MAX) {
            return Err(Code::InvalidRequest);
        }
        let id = if is_new {
            format_smolstr!("{}-{}", self.client, at.cx.fresh_name())
        } else {
            request.member_id.as_str().into()
        };
        let member = SavedMember {
            id: id.clone(),
            instance: request.group_instance_id.as_deref().map(Into::into),
            client: self.client.as_str().into(),
            session_millis: request.session_timeout_ms.cast_unsigned(),
            // Version 0 has none.
            rebalance_millis: request.rebalance_timeout_ms.max(request.session_timeout_ms).cast_unsigned(),
            protocols: request
                .protocols
                .iter()
                .map(|it| (it.name.as_str().into(), Bytes::copy_from_slice(&it.metadata)))
                .collect(),
            assignment: Bytes::new(),
        };
        let (now, group) = (at.cx.now(), at.group());
        if is_new && !group.has_room_for(1, member.protocols.iter().map(|(_, bytes)| bytes.len()).sum()) {
            return Err(at.cx.report_shortage("memory for another member"));
        }
        Ok((id, group.membership.join(member, is_new, &request.protocol_type, now)?))
    }
}

impl Errand for Join {
    type Outcome = JoinGroupResponse;

    fn group(&self) -> &str {
        &self.request.group_id
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<JoinGroupResponse, Code>> {
        let (id, has_returned) = match &self.joined {
            Some(joined) => joined.clone(),
            None => self.joined.insert(self.join(at)?).clone(),
        };
        let (now, membership) = (at.cx.now(), &mut at.group().membership);
        if !membership.await_generation(&id, self.request.group_instance_id.as_deref(), now)? {
            return at.await_change();
        }
        let group = membership.group();
        // A leader whose group is stable already would hand in assignments that nobody gets.
        let leader = Some(&group.members[0].id)
            .filter(|&leader| !(has_returned && *leader == id && membership.phase() == Phase::Settled));
        let describe = |member: &SavedMember| {
            let described = JoinGroupResponseMember::default().with_member_id(text(&member.id));
            described
                .with_group_instance_id(member.instance.as_deref().map(text))
                .with_metadata(metadata_of(member, group))
        };
        let answer = JoinGroupResponse::default()
            .with_generation_id(group.generation)
            .with_protocol_name(Some(text(&group.protocol)))
            .with_leader(text(leader.map_or("none", SmolStr::as_str)))
            .with_member_id(text(&id))
            .with_members(group.members.iter().filter(|_| leader == Some(&id)).map(describe).collect());
        Poll::Ready(Ok(answer))
    }
}

impl Answers for Join {
    fn answer(&self, head: Head, outcome: Result<JoinGroupResponse, Code>) -> Vec<u8> {
        let refusal = |code: Code| {
            JoinGroupResponse::default()
                .with_error_code(code.code())
                .with_member_id(self.request.member_id.clone())
        };
        head.answer(&outcome.unwrap_or_else(refusal))
    }
}

/// What a member has said under the protocol that its group has chosen.
pub fn metadata_of(member: &SavedMember, group: &SavedGroup) -> Bytes {
    member
        .protocols
        .iter()
        .find(|(name, _)| *name == group.protocol)
        .map(|(_, bytes)| bytes.clone())
        .unwrap_or_default()
}

pub struct Sync {
    request: SyncGroupRequest,
    assignment: Option<Bytes>,
}

impl Sync {
    pub fn new(request: SyncGroupRequest) -> Self {
        Self { request, assignment: None }
    }
}

impl Errand for Sync {
    type Outcome = Bytes;

    fn group(&self) -> &str {
        &self.request.group_id
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<Bytes, Code>> {
        let (request, now) = (&self.request, at.cx.now());
        if self.assignment.is_none() {
            let member = (request.member_id.as_str(), request.group_instance_id.as_deref());
            let all = request.assignments.iter().map(|it| (it.member_id.as_str(), &it.assignment));
            self.assignment = at.group().membership.sync(member, request.generation_id, all, now)?;
        }
        let Some(assignment) = &self.assignment else { return at.await_change() };
        // A successor that did not know the members would have each of them repeat its last seconds of records.
        if !probe::planted(Bug::SyncBeforeSaved) {
            ready!(at.confirm())?;
        }
        Poll::Ready(Ok(assignment.clone()))
    }
}

impl Answers for Sync {
    fn answer(&self, head: Head, outcome: Result<Bytes, Code>) -> Vec<u8> {
        head.answer(
            &SyncGroupResponse::default()
                .with_error_code(code_of(&outcome))
                .with_assignment(outcome.unwrap_or_default()),
        )
    }
}

pub struct Heartbeat(pub HeartbeatRequest);

impl Errand for Heartbeat {
    type Outcome = ();

    fn group(&self) -> &str {
        &self.0.group_id
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<(), Code>> {
        let (now, membership) = (at.cx.now(), &mut at.group().membership);
        membership.check(
            &self.0.member_id,
            self.0.group_instance_id.as_deref(),
            self.0.generation_id,
            now,
        )?;
        Poll::Ready(if let Phase::Joining(_) = membership.phase() {
            Err(Code::RebalanceInProgress)
        } else {
            Ok(())
        })
    }
}

impl Answers for Heartbeat {
    fn answer(&self, head: Head, outcome: Result<(), Code>) -> Vec<u8> {
        head.answer(&HeartbeatResponse::default().with_error_code(code_of(&outcome)))
    }
}

pub struct Leave(LeaveGroupRequest);

impl Leave {
    /// The version from which a request names several members.
    const LISTS_FROM: i16 = 3;

    pub fn new(mut request: LeaveGroupRequest, version: i16) -> Self {
        if version < Self::LISTS_FROM {
            request.members = vec![MemberIdentity::default().with_member_id(request.member_id.clone())];
        }
        Self(request)
    }
}

impl Errand for Leave {
    type Outcome = Vec<MemberResponse>;

    fn group(&self) -> &str {
        &self.0.group_id
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<Vec<MemberResponse>, Code>> {
        let (now, membership) = (at.cx.now(), &mut at.group().membership);
        let each = self.0.members.iter().map(|member| {
            let outcome = membership.leave(&member.member_id, member.group_instance_id.as_deref(), now);
            let answer = MemberResponse::default().with_member_id(member.member_id.clone());
            answer.with_group_instance_id(member.group_instance_id.clone()).with_error_code(code_of(&outcome))
        });
        Poll::Ready(Ok(each.collect()))
    }
}

impl Answers for Leave {
    fn answer(&self, head: Head, outcome: Result<Vec<MemberResponse>, Code>) -> Vec<u8> {
        let answer = LeaveGroupResponse::default().with_error_code(code_of(&outcome));
        head.answer(&match outcome {
            Ok(members) if head.version >= Self::LISTS_FROM => answer.with_members(members),
            Ok(members) => answer.with_error_code(members[0].error_code),
            Err(_) => answer,
        })
    }
}
