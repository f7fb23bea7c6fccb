//! Taking each letter to its shard or its caller, in this lane or another.

use std::mem;

use topics::devices::Addressee;
use topics::transactions::{Caller, LaneId, Letter};

use super::Lane;
use crate::mail::Mail;
use crate::neighbours::Post;
use crate::port::{CoordinatorCall, Protocol};

impl Lane {
    /// Calls a coordinator of transactions. The answer is a [`Response::Coordinator`](crate::Response::Coordinator).
    pub fn call_coordinator(&mut self, mut call: CoordinatorCall, out: &mut impl Protocol) {
        let shared = &mut self.shards.shared;
        call.call = shared.complete_call(call.client, call.request_id, call.call);
        let subject = shared.connections.subject(call.client);
        let account = shared.budgets.calls.account(subject.as_str());
        let way = (self.neighbours.me, shared.shard_of_coordinator(call.coordinator));
        shared.letters.extend(self.calls.begin(
            call,
            (subject, &account),
            way,
            self.cluster.env.now.time,
            out,
        ));
    }

    /// What the driver is to do for the lane's neighbours. Call it after each flush.
    pub fn posts(&mut self) -> impl Iterator<Item = Post> {
        self.neighbours.posts.drain(..)
    }

    /// Mail is never passed on, or two lanes that disagree about an owner would pass it back and forth.
    pub(super) fn on_mail(&mut self, mail: Mail, out: &mut impl Protocol) {
        for letter in self.neighbours.receive(mail, self.cluster.env.now.time) {
            self.open_letter(letter, out);
        }
    }

    /// Sends on all that the shards have written, and all that comes of that within this lane.
    #[inline]
    pub(super) fn sort_letters(&mut self, out: &mut impl Protocol) {
        while !self.shards.shared.letters.is_empty() {
            for letter in mem::take(&mut self.shards.shared.letters) {
                match self.addressee(&letter) {
                    Some(lane) if lane == self.neighbours.me => self.open_letter(letter, out),
                    Some(lane) => self.neighbours.send(lane, letter),
                    None => {}
                }
            }
        }
    }

    fn addressee(&self, letter: &Letter) -> Option<LaneId> {
        let shard = match *letter {
            Letter::ToCaller(Caller(lane, _), _)
            | Letter::Device(Addressee::Lane(lane), _)
            | Letter::Followed(lane, ..) => {
                return Some(lane);
            }
            Letter::ToShard(shard, _)
            | Letter::Device(Addressee::Shard(shard), _)
            | Letter::Follow(shard, _)
            | Letter::Remind(shard, _) => shard,
        };
        if self.shards.table.is_ready(shard) {
            return Some(self.neighbours.me);
        }
        let directory = &self.cluster.directory;
        let owner = match directory.shard(shard) {
            Some(known) => directory.member(&known.record.value.owner),
            None => directory.first_successor(shard),
        };
        owner.map(|owner| LaneId { broker: owner.record.incarnation, lane: shard.lane(owner.record.lanes) })
    }

    pub(super) fn open_letter(&mut self, letter: Letter, out: &mut impl Protocol) {
        let Some(letter) = self.beats.let_through(letter) else { return };
        match letter {
            Letter::ToCaller(Caller(lane, number), answer) if lane == self.neighbours.me => {
                self.calls.finish(number, answer, out)
            }
            Letter::ToCaller(..) => {}
            Letter::ToShard(shard, note) if self.shards.table.is_ready(shard) => {
                self.shards
                    .with_topics(shard, self.cluster.env.now, out, |topics, cx| topics.on_note(note, cx))
            }
            Letter::Follow(shard, follow) if self.shards.table.is_ready(shard) => {
                self.shards
                    .with_topics(shard, self.cluster.env.now, out, |topics, cx| topics.on_follow(follow, cx))
            }
            Letter::Followed(lane, number, answer) if lane == self.neighbours.me => {
                self.followed.push((number, answer))
            }
            Letter::Followed(..) => {}
            Letter::Remind(shard, reminder) if self.shards.table.is_ready(shard) => {
                self.reminders.push(*reminder)
            }
            Letter::ToShard(shard, _) | Letter::Follow(shard, _) | Letter::Remind(shard, _) => {
                self.shards.claim_if_unused(shard, &mut self.cluster)
            }
            Letter::Device(Addressee::Shard(shard), _) if !self.shards.table.is_ready(shard) => {
                self.shards.claim_if_unused(shard, &mut self.cluster)
            }
            Letter::Device(_, note) => self.device_notes.push(note),
        }
    }
}
