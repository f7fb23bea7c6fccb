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
use crate::homes::bytes_of;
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
    /// Its ID, once it has joined.
    id: Option<SmolStr>,
    /// Its answer, once the rebalance has come so far.
    answer: Option<JoinGroupResponse>,
}

impl Join {
    pub fn new(request: JoinGroupRequest, client: String) -> Self {
        Self { request, client, id: None, answer: None }
    }

    fn join(&self, at: &mut AtHome) -> Result<SmolStr, Code> {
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
        let had = group.membership.predecessor(&member).map(bytes_of);
        if !group.has_room_for(usize::from(had.is_none()), bytes_of(&member).saturating_sub(had.unwrap_or(0)))
        {
            return Err(at.cx.report_shortage("memory for a member"));
        }
        group.membership.join(member, is_new, &request.protocol_type, now)?;
        at.adopt();
        Ok(id)
    }

    fn await_generation(&mut self, at: &mut AtHome) -> Poll<Result<JoinGroupResponse, Code>> {
        let id = match &self.id {
            Some(id) => id.clone(),
            None => self.id.insert(self.join(at)?).clone(),
        };
        let (now, membership) = (at.cx.now(), &mut at.group().membership);
        if !membership.await_generation(&id, self.request.group_instance_id.as_deref(), now)? {
            return at.await_change();
        }
        let group = membership.group();
        let leader = &group.members[0].id;
        let describe = |member: &SavedMember| {
            let described = JoinGroupResponseMember::default().with_member_id(text(&member.id));
            described
                .with_group_instance_id(member.instance.as_deref().map(text))
                .with_metadata(metadata_of(member, group))
        };
        let answer = JoinGroupResponse::default()
            .with_generation_id(group.generation)
            .with_protocol_name(Some(text(&group.protocol)))
            .with_leader(text(leader))
            .with_member_id(text(&id))
            .with_members(group.members.iter().filter(|_| *leader == id).map(describe).collect());
        Poll::Ready(Ok(answer))
    }
}

impl Errand for Join {
    type Outcome = JoinGroupResponse;

    fn group(&self) -> &str {
        &self.request.group_id
    }

    fn poll(&mut self, at: &mut AtHome) -> Poll<Result<JoinGroupResponse, Code>> {
        if self.answer.is_none() {
            self.answer = Some(ready!(self.await_generation(at))?);
        }
        // A successor that knew only a static member's earlier ID would fence it, which ends its client.
        if self.request.group_instance_id.is_some() && self.request.member_id.is_empty() {
            ready!(at.confirm())?;
        }
        Poll::Ready(Ok(self.answer.take().expect("it has just been made")))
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
            let group = at.group();
            let had: usize = group.membership.group().members.iter().map(|it| it.assignment.len()).sum();
            let brought: usize = request.assignments.iter().map(|it| it.assignment.len()).sum();
            if !group.has_room_for(0, brought.saturating_sub(had)) {
                at.cx.report_shortage("memory for its assignments");
                // Java's consumer would end at the code that other calls get for a shortage.
                return Poll::Ready(Err(Code::CoordinatorNotAvailable));
            }
            let member = (request.member_id.as_str(), request.group_instance_id.as_deref());
            let all = request.assignments.iter().map(|it| (it.member_id.as_str(), &it.assignment));
            self.assignment = at.group().membership.sync(member, request.generation_id, all, now)?;
        }
        let Some(assignment) = &self.assignment else { return at.await_change() };
        // A successor that did not know the members would have each of them repeat its last seconds of records.
        if !probe::planted(Bug::SyncBeforeSaved) {
            ready!(at.confirm())?;
        }
        at.session.member_of = Some(at.key.clone());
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

/// A request, and each member's answer once they have left.
pub struct Leave(LeaveGroupRequest, Option<Vec<MemberResponse>>);

impl Leave {
    /// The version from which a request names several members.
    const LISTS_FROM: i16 = 3;

    pub fn new(mut request: LeaveGroupRequest, version: i16) -> Self {
        if version < Self::LISTS_FROM {
            request.members = vec![MemberIdentity::default().with_member_id(request.member_id.clone())];
        }
        Self(request, None)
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
        let answers = self.1.get_or_insert_with(|| each.collect());
        ready!(at.confirm())?;
        Poll::Ready(Ok(std::mem::take(answers)))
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
