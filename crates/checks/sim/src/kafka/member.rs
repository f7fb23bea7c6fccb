//! A member of a group. It shares the partitions with the others, commits, and now and then leaves or crashes.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    ApiKey, HeartbeatRequest, JoinGroupRequest, LeaveGroupRequest, SyncGroupRequest,
};
use kafka_protocol::protocol::StrBytes;
use ledger::Time;
use rig::kafka;

use super::TOPIC;
use super::audit::{Audit, Phase};
use super::coordinator::{self, OUTSIDER};
use super::line::{Answer, Line};
use super::offsets::{Offsets, Ticket};
use super::reader::Reader;
use crate::check::ensure;
use crate::env::Env;
use crate::network::Socket;

const SESSION_MILLIS: i32 = 3_000;
const HEARTBEAT: Duration = Duration::from_millis(500);

pub enum Asked {
    Join,
    Sync,
    Offsets,
    Heartbeat,
    Commit(Vec<Ticket>),
    Leave,
}

enum Stage {
    Joining,
    /// With the IDs of all members, if it is their leader.
    Syncing(Vec<StrBytes>),
    /// With the partitions that it has been assigned.
    ReadingOffsets(Vec<usize>),
    Consuming,
}

pub struct Member {
    group: usize,
    line: Line<Asked>,
    readers: Vec<Reader>,
    /// A static member has one.
    instance: Option<StrBytes>,
    /// Java's commits every position. Most other clients commit only where they have had a record.
    commits_all: bool,
    id: StrBytes,
    generation: i32,
    stage: Stage,
    heard_at: Time,
    away_until: Time,
    /// How many of its calls to join without an ID have had no ID in return. Each may yet arrive, and replace it.
    joins_in_doubt: usize,
}

/// A subscription to the topic, or an assignment of these partitions, in the form of Kafka's consumers.
fn share(partitions: Option<&[usize]>) -> Bytes {
    let mut bytes = vec![0, 0, 0, 0, 0, 1, 0, TOPIC.len() as u8];
    bytes.put_slice(TOPIC.as_bytes());
    if let Some(partitions) = partitions {
        [partitions.len()].iter().chain(partitions).for_each(|&number| bytes.put_u32(number as u32));
    }
    bytes.into()
}

fn partitions_in(assignment: &[u8]) -> Vec<usize> {
    let numbers = assignment.get(share(Some(&[])).len()..).unwrap_or_default();
    numbers.chunks(4).map(|number| number[3].into()).collect()
}

impl Member {
    pub fn new(group: usize, name: &str, mut line: Line<Asked>, readers: Vec<Reader>) -> Self {
        Self {
            group,
            instance: line.dice.chance(0.5).then(|| kafka::text(name)),
            commits_all: line.dice.chance(0.5),
            line,
            readers,
            id: StrBytes::default(),
            generation: -1,
            stage: Stage::Joining,
            heard_at: Time(0),
            away_until: Time(0),
            joins_in_doubt: 0,
        }
    }

    pub fn tick(&mut self, env: &mut Env, audit: &mut Audit) {
        if matches!(audit.phase, Phase::Settling | Phase::Comparing) {
            return self.line.hang_up(env);
        }
        self.readers.iter_mut().for_each(|reader| reader.tick(env, audit));
        let (now, is_busy) = (env.now(), audit.phase == Phase::Busy);
        if is_busy && self.line.dice.chance(0.003) {
            probe::reached("kafka: a member stops");
            self.away_until = now + self.line.dice.millis(10..=3_000);
            if self.line.dice.chance(0.3) {
                self.line.hang_up(env);
                self.on_refused(Some(Code::UnknownMemberId), &audit.groups[self.group]);
            }
        } else if is_busy && self.line.dice.chance(0.01) {
            self.line.hang_up(env);
        }
        let is_away = is_busy && now < self.away_until.max(audit.holidays[self.group]);
        if !(is_away && self.id.is_empty()) && self.line.is_free(env) {
            self.call(env, is_away, audit);
        }
    }

    fn call(&mut self, env: &mut Env, is_away: bool, audit: &mut Audit) {
        let (group, instance) = (audit.groups[self.group].group.clone(), self.instance.clone());
        match &self.stage {
            _ if is_away => {
                let own = MemberIdentity::default()
                    .with_member_id(self.id.clone())
                    .with_group_instance_id(instance);
                let request = LeaveGroupRequest::default().with_group_id(kafka::text(&group).into());
                self.line.send(env, &request.with_members(vec![own]), Asked::Leave);
            }
            Stage::Joining => {
                let mut request = kafka::join(&group, &self.id).with_session_timeout_ms(SESSION_MILLIS);
                request.protocols[0].metadata = share(None);
                self.joins_in_doubt += usize::from(self.id.is_empty());
                self.line.send(env, &request.with_group_instance_id(instance), Asked::Join);
            }
            Stage::Syncing(members) => {
                let assignments = members.iter().enumerate().map(|(place, id)| {
                    let own = Vec::from_iter((place..self.readers.len()).step_by(members.len()));
                    SyncGroupRequestAssignment::default()
                        .with_member_id(id.clone())
                        .with_assignment(share(Some(&own)))
                });
                let request =
                    kafka::sync(&group, (&self.id, self.generation)).with_group_instance_id(instance);
                self.line.send(env, &request.with_assignments(assignments.collect()), Asked::Sync);
            }
            Stage::ReadingOffsets(_) => self.line.send(env, &kafka::offsets(&group), Asked::Offsets),
            Stage::Consuming if env.now() - self.heard_at > HEARTBEAT => {
                let request = HeartbeatRequest::default().with_group_id(kafka::text(&group).into());
                let request = request.with_member_id(self.id.clone()).with_generation_id(self.generation);
                self.line.send(env, &request.with_group_instance_id(instance), Asked::Heartbeat);
            }
            Stage::Consuming => self.commit(env, audit),
        }
    }

    fn commit(&mut self, env: &mut Env, audit: &mut Audit) {
        let offsets = &mut audit.groups[self.group];
        let wanted = Vec::from_iter(self.readers.iter().enumerate().filter_map(|(index, reader)| {
            let is_due = match audit.phase {
                Phase::Busy => self.commits_all || reader.has_read,
                _ => reader.position != offsets.last_told(index),
            };
            Some((index, reader.position.filter(|_| reader.is_assigned && is_due)?))
        }));
        if !wanted.is_empty() && self.line.dice.chance(0.3) {
            let (request, tickets) =
                coordinator::commit((&self.id, self.generation), &wanted, offsets, env.now());
            self.line.send(
                env,
                &request.with_group_instance_id(self.instance.clone()),
                Asked::Commit(tickets),
            );
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, audit: &mut Audit) {
        self.readers.iter_mut().for_each(|reader| reader.on_arrival(env, socket, audit));
        while let Some((asked, answer)) = self.line.receive(env, socket) {
            if let Err(code) = self.on_answer(env, asked, answer, audit) {
                self.on_refused(code, &audit.groups[self.group]);
            }
        }
    }

    fn on_answer(
        &mut self,
        env: &mut Env,
        asked: Asked,
        answer: Answer,
        audit: &mut Audit,
    ) -> Result<(), Option<Code>> {
        match asked {
            Asked::Join => {
                let answer = answer.to::<JoinGroupRequest>();
                self.line.react(env, ApiKey::JoinGroup, answer.error_code, &OUTSIDER)?;
                self.joins_in_doubt -= usize::from(self.id.is_empty());
                (self.id, self.generation) = (answer.member_id, answer.generation_id);
                self.stage =
                    Stage::Syncing(answer.members.into_iter().map(|member| member.member_id).collect());
            }
            Asked::Sync => {
                let answer = answer.to::<SyncGroupRequest>();
                // After any failure of this call, a client joins again.
                self.stage = Stage::Joining;
                self.line.react(env, ApiKey::SyncGroup, answer.error_code, &OUTSIDER)?;
                self.stage = Stage::ReadingOffsets(partitions_in(&answer.assignment));
            }
            Asked::Offsets => {
                let told = coordinator::on_offsets(env, &mut self.line, answer, (self.group, true), audit)
                    .ok_or(None)?;
                if let Stage::ReadingOffsets(own) = std::mem::replace(&mut self.stage, Stage::Consuming) {
                    if own.len() < self.readers.len() {
                        probe::reached("kafka: members share the partitions");
                    }
                    for index in own {
                        let reader = &mut self.readers[index];
                        (reader.is_assigned, reader.position, reader.has_read) = (true, told[index], false);
                    }
                }
            }
            Asked::Heartbeat => {
                self.line.react(
                    env,
                    ApiKey::Heartbeat,
                    answer.to::<HeartbeatRequest>().error_code,
                    &OUTSIDER,
                )?;
                self.heard_at = env.now();
            }
            Asked::Commit(tickets) => coordinator::on_committed(
                env,
                &mut self.line,
                (tickets, answer),
                &mut audit.groups[self.group],
            )?,
            // A client ends whatever it is told.
            Asked::Leave => return Err(Some(Code::UnknownMemberId)),
        }
        Ok(())
    }

    /// With a code it gives up its partitions, and joins again.
    fn on_refused(&mut self, code: Option<Code>, offsets: &Offsets) {
        let Some(code) = code else { return };
        ensure!(
            code != Code::FencedInstanceId || self.joins_in_doubt > 0 || offsets.has_lost,
            RightAnswer,
            "{:?} of {} is fenced, which ends it, although it has no rival",
            self.instance,
            offsets.group
        );
        if matches!(code, Code::UnknownMemberId | Code::FencedInstanceId) {
            self.id = StrBytes::default();
        }
        self.readers.iter_mut().for_each(|reader| reader.is_assigned = false);
        self.stage = Stage::Joining;
    }
}
