//! A group's admin. It reads the offsets, sends the members away, and deletes or resets what they have committed.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::{ApiKey, DeleteGroupsRequest, OffsetDeleteRequest};
use rig::kafka;

use super::audit::{Audit, Phase};
use super::line::Line;
use super::offsets::Ticket;
use super::{TOPIC, coordinator};
use crate::env::Env;
use crate::network::Socket;

const REFUSALS: [Code; 2] = [Code::NonEmptyGroup, Code::GroupSubscribedToTopic];

pub enum Asked {
    Offsets,
    Reset(Vec<Ticket>),
    Deletion(ApiKey, Vec<Ticket>),
}

pub struct Admin {
    group: usize,
    line: Line<Asked>,
    /// One that does not only reads, so that its group's topic is certainly held all the time.
    meddles: bool,
}

impl Admin {
    pub fn new(group: usize, mut line: Line<Asked>) -> Self {
        Self { group, meddles: group > 0 || line.dice.chance(0.3), line }
    }

    pub fn tick(&mut self, env: &mut Env, audit: &mut Audit) {
        let (now, dice) = (env.now(), &mut self.line.dice);
        let meddles = self.meddles && audit.phase == Phase::Busy;
        if meddles && dice.chance(0.015) {
            audit.holidays[self.group] = now + dice.millis(200..=2_000);
        }
        let changes = meddles && dice.chance(if now < audit.holidays[self.group] { 0.15 } else { 0.005 });
        let reads = dice.chance(if audit.phase == Phase::Busy { 0.1 } else { 0.5 });
        if audit.phase == Phase::Settling || (meddles && dice.chance(0.02)) {
            self.line.hang_up(env);
        } else if changes && self.line.is_free(env) {
            self.change(env, audit);
        } else if reads && self.line.is_free(env) {
            self.line.send(env, &kafka::offsets(&audit.groups[self.group].group), Asked::Offsets);
        }
    }

    fn change(&mut self, env: &mut Env, audit: &mut Audit) {
        let (offsets, now) = (&mut audit.groups[self.group], env.now());
        let (name, index) =
            (kafka::text(&offsets.group).into(), self.line.dice.index(audit.partitions.len()));
        match self.line.dice.index(3) {
            0 => {
                let tickets = (0..audit.partitions.len()).map(|index| offsets.on_asked(index, None, now));
                let request = DeleteGroupsRequest::default().with_groups_names(vec![name]);
                self.line.send(env, &request, Asked::Deletion(ApiKey::DeleteGroups, tickets.collect()));
            }
            1 => {
                let partition = OffsetDeleteRequestPartition::default().with_partition_index(index as i32);
                let topic = OffsetDeleteRequestTopic::default().with_name(kafka::text(TOPIC).into());
                let topics = vec![topic.with_partitions(vec![partition])];
                let asked = Asked::Deletion(ApiKey::OffsetDelete, vec![offsets.on_asked(index, None, now)]);
                self.line.send(
                    env,
                    &OffsetDeleteRequest::default().with_group_id(name).with_topics(topics),
                    asked,
                );
            }
            _ => {
                let end = audit.partitions[index].end();
                let wanted = [(index, self.line.dice.within((end - 60).max(0)..=end))];
                let (request, tickets) = coordinator::commit(("", -1), &wanted, offsets, now);
                self.line.send(env, &request, Asked::Reset(tickets));
            }
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, audit: &mut Audit) {
        while let Some((asked, answer)) = self.line.receive(env, socket) {
            let offsets = &mut audit.groups[self.group];
            match asked {
                Asked::Offsets => {
                    _ = coordinator::on_offsets(env, &mut self.line, answer, (self.group, false), audit)
                }
                Asked::Reset(tickets) => {
                    _ = coordinator::on_committed(env, &mut self.line, (tickets, answer), offsets)
                }
                Asked::Deletion(call, tickets) => {
                    let code = if call == ApiKey::DeleteGroups {
                        answer.to::<DeleteGroupsRequest>().results[0].error_code
                    } else {
                        let answer = answer.to::<OffsetDeleteRequest>();
                        answer
                            .topics
                            .first()
                            .map_or(answer.error_code, |topic| topic.partitions[0].error_code)
                    };
                    let is_unknown = code == Code::GroupIdNotFound.code();
                    let outcome = self.line.react(env, call, if is_unknown { 0 } else { code }, &REFUSALS);
                    for ticket in tickets {
                        offsets.on_answered(ticket, &outcome, env.now());
                    }
                    if code == 0 {
                        probe::reached("kafka: offsets are deleted");
                    }
                }
            }
        }
    }
}
