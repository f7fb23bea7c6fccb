//! A member's place in one partition. It fetches, and now and then goes back.

use kafka_protocol::messages::{ApiKey, FetchRequest, ListOffsetsRequest};
use rig::kafka;

use super::TOPIC;
use super::audit::{Audit, Phase};
use super::line::{Answer, Line};
use super::records::scan_in;
use crate::check::{ensure, violated};
use crate::env::Env;
use crate::network::Socket;

const EARLIEST: i64 = -2;
const LATEST: i64 = -1;

#[derive(Clone, Copy)]
pub enum Asked {
    Start,
    /// From this offset.
    Records(i64),
    /// With the end that had been shown by then.
    End(i64),
}

pub struct Reader {
    group: usize,
    partition: usize,
    line: Line<Asked>,
    pub is_assigned: bool,
    /// Without one it begins at the earliest.
    pub position: Option<i64>,
    /// Whether it has been sent a record since it was assigned.
    pub has_read: bool,
}

impl Reader {
    pub fn new(group: usize, partition: usize, line: Line<Asked>) -> Self {
        Self { group, partition, line, is_assigned: false, position: None, has_read: false }
    }

    pub fn tick(&mut self, env: &mut Env, audit: &Audit) {
        if !self.is_assigned || !self.line.is_free(env) {
            return;
        }
        let asked = match (self.position, self.line.dice.index(16)) {
            (None, _) => Asked::Start,
            (Some(_), 0) => Asked::End(audit.partitions[self.partition].end()),
            (Some(position), 1) if audit.phase == Phase::Busy => {
                probe::reached("kafka: a consumer goes back");
                Asked::Records(
                    *self.position.insert(self.line.dice.within((position - 30).max(0)..=position)),
                )
            }
            (Some(position), _) => Asked::Records(position),
        };
        if let Asked::Records(position) = asked {
            let mut request = kafka::fetch(TOPIC, position, self.line.dice.pick(&[1, 500, 1 << 20]));
            request.topics[0].partitions[0].partition = self.partition as i32;
            self.line.send(env, &request, asked);
        } else {
            let mut request =
                kafka::list_offsets(TOPIC, if self.position.is_none() { EARLIEST } else { LATEST });
            request.topics[0].partitions[0].partition_index = self.partition as i32;
            self.line.send(env, &request, asked);
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, audit: &mut Audit) {
        while let Some((asked, answer)) = self.line.receive(env, socket) {
            if let Asked::Records(from) = asked {
                self.on_fetched(env, from, answer, audit);
                continue;
            }
            let told = answer.to::<ListOffsetsRequest>().topics.remove(0).partitions.remove(0);
            if self.line.react(env, ApiKey::ListOffsets, told.error_code, &[]).is_err() {
                continue;
            }
            if let Asked::End(shown) = asked {
                let (topic, end) = (&audit.partitions[self.partition].topic, told.offset);
                ensure!(end >= shown, RightAnswer, "{topic} is said to end at {end}, before {shown}");
            } else {
                audit.check_gap(self.group, self.partition, 0..told.offset, env.now());
                self.position.get_or_insert(told.offset);
            }
        }
    }

    fn on_fetched(&mut self, env: &mut Env, from: i64, answer: Answer, audit: &mut Audit) {
        let fetched = answer.to::<FetchRequest>().responses.remove(0).partitions.remove(0);
        // No offset is beyond the end, even after a restore, so `OffsetOutOfRange` is never right.
        if self.line.react(env, ApiKey::Fetch, fetched.error_code, &[]).is_err() {
            return;
        }
        let ((records, end), mut next) = (kafka::records_in(fetched.records.unwrap_or_default()), from);
        for (offset, value) in &records {
            let Some(scan) = scan_in(value).filter(|_| *offset >= next) else {
                violated!(
                    Order,
                    "a consumer asks for {next} in {}, and gets {value:?} at {offset}",
                    self.partition
                )
            };
            audit.partitions[self.partition].note(*offset, scan);
            audit.check_gap(self.group, self.partition, next..*offset, env.now());
            next = offset + 1;
        }
        audit.check_gap(self.group, self.partition, next..end.unwrap_or(next), env.now());
        // It may have been assigned the partition anew meanwhile.
        if self.position == Some(from) {
            self.position = end.or(self.position);
            self.has_read |= !records.is_empty();
        }
    }
}
