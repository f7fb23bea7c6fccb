//! One broker's hold on the one shard, without topics above it.

use ledger::Seat;
use ledger::log::LogEvent;
use ledger::meta::{MetaId, MetaReply};
use ledger::owner::{Env, Loss, Progress, ShardLog, Takeover};
use ledger::protocol::Reply;

pub enum Phase {
    TakingOver(Box<Takeover>),
    Serving(Box<ShardLog>),
    Lost(Loss),
}

pub struct Broker {
    pub env: Env,
    pub phase: Phase,
    pub events: Vec<LogEvent>,
    /// Its metadata requests that have had no answer.
    pub unanswered: Vec<MetaId>,
    /// The nodes that answer none of its pings.
    pub unanswering: Vec<&'static str>,
}

impl Broker {
    pub fn flush(&mut self) {
        self.env.review_links();
        self.pass_notices();
        let health_changed = self.env.nodes.take_changed();
        match &mut self.phase {
            Phase::TakingOver(takeover) => takeover.flush(&mut self.env),
            Phase::Serving(log) => {
                if health_changed {
                    log.on_health_changed(&self.env);
                }
                log.flush(&mut self.env, &mut self.events);
            }
            Phase::Lost(_) => {}
        }
        self.give_turns();
        if self.answer_pings() {
            self.give_turns();
        }
        self.env.flush_streams();
    }

    fn give_turns(&mut self) {
        while let Some((_, turn)) = self.env.next_roll() {
            if let Phase::Serving(log) = &mut self.phase {
                log.take_turn(turn);
                log.flush(&mut self.env, &mut self.events);
            }
        }
    }

    fn pass_notices(&mut self) {
        let mut notices = Vec::new();
        self.env.take_notices(&mut notices);
        for (key, notice) in notices {
            if let Phase::Serving(log) = &mut self.phase
                && let Err(loss) = log.on_notice(key, notice, &mut self.events)
            {
                self.lose(loss);
            }
        }
    }

    fn lose(&mut self, loss: Loss) {
        if let Phase::Serving(mut log) = std::mem::replace(&mut self.phase, Phase::Lost(loss)) {
            log.leave(&mut self.env);
        }
    }

    pub fn tick(&mut self) {
        self.env.tick_streams();
        self.answer_pings();
        if let Phase::Serving(log) = &mut self.phase {
            log.tick(&mut self.env);
        }
    }

    /// Returns whether any was answered.
    fn answer_pings(&mut self) -> bool {
        let now = self.env.now.time;
        let mut pinged = self.env.nodes.take_pings(now);
        pinged.retain(|name| !self.unanswering.contains(&name.as_str()));
        for name in &pinged {
            self.env.nodes.get_mut(name).unwrap().ponged(Default::default(), now);
        }
        !pinged.is_empty()
    }

    pub fn on_storage(&mut self, from: &Seat, reply: Reply) {
        let (events, now) = (&mut self.events, self.env.now.time);
        match (&mut self.phase, reply) {
            (Phase::TakingOver(takeover), Reply::FencedPart(reply)) => takeover.on_fenced(from, reply),
            (Phase::TakingOver(takeover), Reply::CopiedPart(part, reply)) => {
                takeover.on_copied(from, part, reply)
            }
            (Phase::Serving(log), Reply::Read(results)) => {
                self.env.nodes.get_mut(&from.node).unwrap().reads_ended(
                    ledger::protocol::Class::Tail,
                    results.len(),
                    now,
                );
                results.into_iter().for_each(|result| log.on_read(&from.node, result, events));
            }
            (_, Reply::Appended(reply)) => {
                self.env.on_appended(&from.node, reply);
                self.pass_notices();
            }
            _ => {}
        }
    }

    /// Each request is answered once, so a reply that comes after a timeout is dropped.
    pub fn on_meta(&mut self, id: MetaId, reply: MetaReply) {
        if self.unanswered.extract_if(.., |asked| *asked == id).count() == 0 {
            return;
        }
        let progress = match &mut self.phase {
            Phase::TakingOver(takeover) => takeover.on_meta(id, reply, &mut self.env),
            Phase::Serving(log) => {
                log.on_meta(id, reply, &mut self.env, &mut self.events).map(|()| Progress::Pending)
            }
            Phase::Lost(_) => return,
        };
        match progress {
            Ok(Progress::Pending | Progress::Claimed(_)) => {}
            Ok(Progress::Opened(log)) => self.phase = Phase::Serving(log),
            Err(loss) => self.lose(loss),
        }
    }
}
