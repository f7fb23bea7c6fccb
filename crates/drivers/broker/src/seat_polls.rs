//! The calls by which a broker's [`Seats`] answer for etcd.

use std::sync::{Arc, Mutex, MutexGuard};

use control::lease::{Premise, Question, Seating, Seats, Tally};
use ledger::meta::{LimitsVersion, MetaReply};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::seat_lines::SeatLines;

pub struct SeatPolls {
    thread: Handle,
    seats: Mutex<Seats>,
    lines: SeatLines,
}

impl SeatPolls {
    /// The questions are asked on the calling thread.
    pub fn new(seats: Seats) -> Self {
        Self { thread: Handle::current(), seats: Mutex::new(seats), lines: SeatLines::default() }
    }

    pub fn seats(&self) -> MutexGuard<'_, Seats> {
        self.seats.lock().expect("a panic ends the process")
    }

    /// Call it when the watch on etcd has begun again, after which no seat is asked.
    pub fn hang_up(&self) {
        self.lines.close();
    }

    /// Answers as etcd would, if enough seats of every shard say that the limits are current.
    pub fn ask(self: &Arc<Self>, reply: impl FnOnce(MetaReply) + Send + 'static) {
        let polls = Arc::clone(self);
        self.thread.spawn(async move {
            let due = Instant::now() + Seats::PATIENCE;
            if let Some(version) = polls.confirmed(due).await {
                return reply(MetaReply::LimitsBySeats(version));
            }
            sleep_until(due).await;
            reply(MetaReply::Unknown);
        });
    }

    async fn confirmed(&self, due: Instant) -> Option<LimitsVersion> {
        let mut poll = self.seats().poll()?;
        let mut words = JoinSet::new();
        for (name, address, question) in poll.questions.drain(..) {
            let word = self.lines.ask(address, path_of(question), due);
            words.spawn(async move { word.await.then_some(name) });
        }
        while let Some(word) = words.join_next().await {
            if let Ok(Some(node)) = word
                && let Tally::Confirmed(version) = self.seats().on_word(&mut poll, node)
            {
                return Some(version);
            }
        }
        None
    }
}

fn path_of(question: Question) -> String {
    let Question { version: LimitsVersion { roll_call, changed }, premise } = question;
    let mut path = format!("/limits/{}?{}", changed.0, roll_call.0);
    match premise {
        Some(Premise::Seat(Seating { shard, generation, incarnation })) => {
            path += &format!("&{}&{}&{}", shard.0, generation.0, incarnation.0);
        }
        Some(Premise::Joined(nodes)) => path += &format!("&{nodes}"),
        None => {}
    }
    path
}
