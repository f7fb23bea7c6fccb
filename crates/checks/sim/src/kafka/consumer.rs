//! The only member of a group. It reads, commits, and now and then starts again from its committed offset or further back.

use std::collections::BTreeSet;

use bytes::Bytes;
use kafka_protocol::messages::{
    FetchRequest, JoinGroupRequest, ListOffsetsRequest, OffsetCommitRequest, OffsetFetchRequest,
    SyncGroupRequest,
};
use rig::kafka;

use super::TOPIC;
use super::audit::{Audit, scan_in};
use super::line::{Goal, Line};
use crate::check::{ensure, violated};
use crate::env::Env;
use crate::network::Socket;

/// What it asks next, until that has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Errand {
    /// Its first fetch, which has the topic made.
    Look,
    Join,
    Sync,
    Commit,
    ReadOffset,
    Fetch,
    /// With the end that had been shown when it asked.
    ReadEnd(i64),
}

pub struct Consumer {
    group: String,
    line: Line,
    errand: Errand,
    member: (String, i32),
    position: i64,
    /// Its last commit that was answered, and those that may take effect at any time because they were not.
    committed: Option<i64>,
    in_doubt: BTreeSet<i64>,
    /// Whether the commit that is under way has been sent before.
    is_repeat: bool,
    /// The highest offset that it has ever tried to commit.
    released: i64,
}

impl Consumer {
    pub fn new(number: usize, line: Line) -> Self {
        let (group, member) = (format!("group-{number}"), (String::new(), -1));
        Self {
            group,
            line,
            errand: Errand::Look,
            member,
            position: 0,
            committed: None,
            in_doubt: BTreeSet::new(),
            is_repeat: false,
            released: 0,
        }
    }

    pub fn has_committed(&self) -> bool {
        self.committed.is_some()
    }

    pub fn tick(&mut self, env: &mut Env, audit: &Audit) {
        let is_of_topic = matches!(self.errand, Errand::Look | Errand::Fetch | Errand::ReadEnd(_));
        let goal = if is_of_topic { Goal::Leader } else { Goal::Coordinator(self.group.clone()) };
        if !self.line.reach(env, &goal) || self.line.open_requests() > 0 {
            return;
        }
        let (group, member) = (&self.group, (self.member.0.as_str(), self.member.1));
        match &mut self.errand {
            // As a static member it takes the place of a run whose answer was lost.
            Errand::Join => {
                self.line.send(env, &kafka::join(group, "").with_group_instance_id(Some(kafka::text("only"))))
            }
            Errand::Sync => self.line.send(env, &kafka::sync(group, member)),
            Errand::Commit => {
                self.is_repeat = !self.in_doubt.insert(self.position);
                self.released = self.released.max(self.position);
                self.line.send(env, &kafka::commit(group, member, TOPIC, self.position));
            }
            Errand::ReadOffset => self.line.send(env, &kafka::offsets(group)),
            Errand::Look | Errand::Fetch => {
                let bytes_max = self.line.dice.pick(&[1, 500, 1 << 20]);
                self.line.send(env, &kafka::fetch(TOPIC, self.position, bytes_max));
            }
            Errand::ReadEnd(shown) => {
                *shown = audit.end();
                self.line.send(env, &kafka::list_offsets(TOPIC, -1));
            }
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, audit: &mut Audit) {
        while let Some((correlation, frame)) = self.line.receive(env, socket) {
            self.errand = self.on_answer(env, correlation, frame, audit).unwrap_or(self.errand);
        }
    }

    pub fn unfinished(&self, audit: &Audit) -> Option<String> {
        let Self { group, position, errand, .. } = self;
        (*position < audit.end() || (*position > 0 && self.committed != Some(*position)))
            .then(|| format!("{group} is at {position} of {}, and wants to {errand:?}", audit.end()))
    }

    /// Returns its next errand, if this one has succeeded.
    fn on_answer(
        &mut self,
        env: &mut Env,
        correlation: i32,
        frame: Bytes,
        audit: &mut Audit,
    ) -> Option<Errand> {
        // A join whose connection it has given up may still arrive, and replace it.
        let is_replaced = |code| [22, 25, 27, 82].contains(&code);
        match self.errand {
            Errand::Join => {
                let answer = kafka::parse::<JoinGroupRequest>(correlation, frame);
                (!is_replaced(answer.error_code) && self.line.accepts(env, answer.error_code))
                    .then_some(())?;
                self.member = (answer.member_id.to_string(), answer.generation_id);
                Some(Errand::Sync)
            }
            Errand::Sync => match kafka::parse::<SyncGroupRequest>(correlation, frame).error_code {
                code if is_replaced(code) => Some(Errand::Join),
                code => self.line.accepts(env, code).then_some(Errand::Commit),
            },
            Errand::Commit => {
                let code = kafka::parse::<OffsetCommitRequest>(correlation, frame).topics[0].partitions[0]
                    .error_code;
                if is_replaced(code) {
                    return Some(Errand::Join);
                }
                self.line.accepts(env, code).then_some(())?;
                self.committed = Some(self.position);
                if !self.is_repeat {
                    self.in_doubt.remove(&self.position);
                }
                Some(self.line.dice.pick(&[Errand::Fetch, Errand::ReadOffset]))
            }
            Errand::ReadOffset => {
                let answer = kafka::parse::<OffsetFetchRequest>(correlation, frame);
                self.line.accepts(env, answer.error_code).then_some(())?;
                let told = answer.topics.first().map(|topic| topic.partitions[0].committed_offset);
                let is_right =
                    told == self.committed || told.is_some_and(|told| self.in_doubt.contains(&told));
                ensure!(
                    is_right,
                    Redelivery,
                    "{} has committed {:?}, and is told {told:?}",
                    self.group,
                    self.committed
                );
                self.position = told?;
                Some(Errand::Fetch)
            }
            Errand::Look | Errand::Fetch => self.on_fetched(env, correlation, frame, audit),
            Errand::ReadEnd(shown) => {
                let answer = kafka::parse::<ListOffsetsRequest>(correlation, frame);
                let told = &answer.topics[0].partitions[0];
                self.line.accepts(env, told.error_code).then_some(())?;
                ensure!(
                    told.offset >= shown,
                    RightAnswer,
                    "{TOPIC} is said to end at {}, before {shown}",
                    told.offset
                );
                Some(Errand::Fetch)
            }
        }
    }

    fn on_fetched(
        &mut self,
        env: &mut Env,
        correlation: i32,
        frame: Bytes,
        audit: &mut Audit,
    ) -> Option<Errand> {
        let answer = kafka::parse::<FetchRequest>(correlation, frame);
        let fetched = &answer.responses[0].partitions[0];
        self.line.accepts(env, fetched.error_code).then_some(())?;
        if self.errand == Errand::Look {
            return (fetched.high_watermark >= 0).then_some(Errand::Join);
        }
        let (records, end) = kafka::records_in(fetched.records.clone().unwrap_or_default());
        for (offset, value) in records {
            let Some(scan) = scan_in(&value).filter(|_| offset >= self.position) else {
                violated!(Order, "{} asks for {}, and gets {value:?} at {offset}", self.group, self.position)
            };
            audit.check_gap(self.position..offset, self.released);
            audit.note(offset, scan);
            self.position = offset + 1;
        }
        audit.check_gap(self.position..end.unwrap_or(self.position), self.released);
        self.position = end.unwrap_or(self.position);
        let is_done = self.position >= audit.end();
        Some(match self.line.dice.index(16) {
            // The group holds what it has not committed, and retention is to delete everything at last.
            _ if audit.is_winding_down && is_done && self.committed != Some(self.position) => Errand::Commit,
            _ if audit.is_winding_down => Errand::Fetch,
            0..=2 => Errand::Commit,
            3 => Errand::ReadOffset,
            4 => Errand::ReadEnd(0),
            5 => {
                probe::reached("kafka: a consumer goes back");
                self.position = self.line.dice.within((self.position - 30).max(0)..=self.position);
                Errand::Commit
            }
            _ => Errand::Fetch,
        })
    }
}
