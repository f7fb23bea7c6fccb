//! When and how an owner closes its generation and opens the next.
//!
//! From the moment the swap is sent until it is known to have applied, nothing is confirmed: the swap
//! fixes where the ledgers end, and would cut off anything confirmed after it. For the same reason it
//! is never abandoned. So a roll first reads the record, while still confirming, and is not begun
//! unless the metadata store answers.
//!
//! An operator who gives up entries leaves a [notice](Versioned::notice) in the record. The owner then reads the closed
//! generations again, and rolls to show that it has.

use std::time::Duration;

use probe::Bug;
use rand::RngExt;

use super::merge::MergeStep;
use super::swap::{Besides, Outcome, PendingSwap};
use super::writer::Writer;
use super::{Env, Health, Loss, RollTurn};
use crate::meta::{MetaId, MetaReply, MetaRequest};
use crate::timeouts::RETRY_SWAP;
use crate::{ClosedGeneration, RollCallId, ShardId, ShardRecord, Time, Versioned};

/// A generation rolls at this many entries. Clients pack an entry's number into 28 bits, and the numbers rise in steps of
/// four. Half of what fits leaves room for a roll that has to wait.
pub const ENTRIES_MAX: u64 = 1 << 25;
/// What is unconfirmed is written again, behind its first copy. So while the seats are slow, a roll for size waits until
/// it closes this many times as much. Otherwise each roll would lengthen their queues for the next.
const CLOSED_PER_REWRITTEN: u64 = 8;
/// After a node has joined, each shard rolls once, so that the newcomer gets its share of the writes. That begins when no
/// further node has joined for a while, and the shards go one after another, since every broker hears of every roll.
const JOINS_SETTLE: Duration = Duration::from_secs(5);
const JOIN_ROLLS_APART: Duration = Duration::from_millis(100);
const JOIN_ROLL_SLOTS: u32 = 256;

#[derive(Debug)]
enum Phase {
    Idle,
    Probing(MetaId),
    Swapping(Box<PendingSwap>),
    /// The closed generations are being read because of this notice.
    Rereading(MetaId, Box<Versioned<ShardRecord>>),
}

#[derive(Debug)]
pub(super) struct Roller {
    shard: ShardId,
    record: Versioned<ShardRecord>,
    phase: Phase,
    requested: bool,
    /// It is in the lane's [queue](super::rolls).
    is_queued: bool,
    /// Held from the probe until the swap is over.
    turn: Option<RollTurn>,
    notice: Option<Box<Versioned<ShardRecord>>>,
    /// The next generation's number skips ahead, because a loss has been accepted.
    follows_loss: bool,
    last_attempt: Time,
    next_attempt: Time,
    opened_at: Time,
    too_old_at: Time,
    /// How many nodes had joined when the generation opened.
    joins: u64,
    /// Since when a seat's node has been out of reach, or has restarted.
    absent_since: Option<Time>,
}

pub(super) enum Rolled {
    NotYet,
    /// The record names the next generation, which was opened under this roll call.
    Done {
        closed: Option<ClosedGeneration>,
        volume: Option<Box<ClosedGeneration>>,
        roll_call: RollCallId,
    },
    /// Not yet, but these are the closed generations after an operator's notice.
    Reread(Vec<ClosedGeneration>),
}

impl Roller {
    pub fn new(shard: ShardId, record: Versioned<ShardRecord>, env: &mut Env) -> Self {
        // Shards that were opened together should not all grow old together.
        let full_age = Duration::from_secs(env.tuning.roll_age_seconds);
        let mut age = full_age.mul_f64(env.rng.random_range(0.8..1.0));
        // A roll just before the copysets change would soon need another.
        if age < env.until_shuffle() {
            age = env.until_shuffle() + (full_age - age) / 4;
        }
        let now = env.now.time;
        let phase = Phase::Idle;
        Self {
            shard,
            record,
            phase,
            requested: false,
            is_queued: false,
            turn: None,
            notice: None,
            follows_loss: false,
            last_attempt: now,
            next_attempt: Time::NEVER,
            opened_at: now,
            too_old_at: now + age,
            joins: env.nodes.joins().count,
            absent_since: None,
        }
    }

    pub fn record(&self) -> &Versioned<ShardRecord> {
        &self.record
    }

    pub fn opened_at(&self) -> Time {
        self.opened_at
    }

    pub fn is_swapping(&self) -> bool {
        matches!(self.phase, Phase::Swapping(_))
    }

    /// Whether a swap has been under way for longer than it should.
    pub fn is_overdue(&self, env: &Env) -> bool {
        self.is_swapping() && env.now.time - self.last_attempt >= env.timeouts.suspicion()
    }

    /// Whether it has no reason to roll that a tick would have to follow up.
    pub fn is_quiet(&self) -> bool {
        matches!(self.phase, Phase::Idle) && !self.requested && self.absent_since.is_none()
    }

    pub fn is_requested(&self) -> bool {
        self.requested
    }

    pub fn request(&mut self) {
        self.requested = true;
    }

    pub fn withdraw_request(&mut self) {
        self.requested = false;
    }

    pub fn request_after_loss(&mut self) {
        self.requested = true;
        self.follows_loss = true;
    }

    /// Returns whether `found` is an operator's notice, which is then acted on.
    pub fn take_notice(&mut self, found: &Versioned<ShardRecord>) -> bool {
        let is_notice = found.is_notice_after(&self.record);
        if is_notice {
            self.notice = Some(found.clone().into());
            self.requested = true;
        }
        is_notice
    }

    /// Looks for a reason to roll. It walks the nodes, so it is called on ticks and changes of health.
    pub fn consider(&mut self, writer: &Writer, env: &Env) {
        self.next_attempt = Time::NEVER;
        let Some(best) = env.best_health() else { return };
        let is_old = writer.confirmed().entries > 0
            && self.too_old_at <= self.opened_at + (env.now.time - self.opened_at) / writer.stretch(env);
        // An empty seat is sure that it holds nothing. A recovery may have to wait for a silent one for ever, and for
        // any other beside one that has restarted.
        let since = self.absent_since.unwrap_or(env.now.time);
        self.absent_since = writer.has_absent_seat(env).then_some(since);
        let is_deserted = self.absent_since.is_some_and(|since| env.now.time - since >= env.timeouts.dead());
        if best > writer.health(env) || writer.spends_a_reserve(env) {
            let stuck = !writer.has_quorums_of(Health::Good, env);
            self.next_attempt = self.last_attempt + if stuck { RETRY_SWAP } else { env.timeouts.slow() };
        } else if is_old
            || is_deserted
            || self.predates_a_join(env)
            || self.requested
            || env.could_spread(&writer.generation().seats)
        {
            self.next_attempt = self.last_attempt + env.timeouts.slow();
        }
    }

    fn predates_a_join(&self, env: &Env) -> bool {
        let joins = env.nodes.joins();
        let delay = JOINS_SETTLE + self.shard.0 % JOIN_ROLL_SLOTS * JOIN_ROLLS_APART;
        self.joins < joins.count && joins.last_at + delay <= env.now.time
    }

    pub fn flush(&mut self, writer: &Writer, env: &mut Env) {
        match &mut self.phase {
            Phase::Idle => {
                if let Some(notice) = self.notice.take().filter(|it| it.is_notice_after(&self.record)) {
                    let id = env.ask_meta(Some(self.shard), MetaRequest::ReadClosed(self.shard));
                    self.phase = Phase::Rereading(id, notice);
                    return;
                }
                let turn = self.turn.take();
                if !self.is_due(writer, env) {
                    return;
                }
                // A shard without a good quorum has nothing to gain by waiting.
                if turn.is_some() || !writer.has_quorums_of(Health::Good, env) {
                    self.turn = turn;
                    self.phase =
                        Phase::Probing(env.ask_meta(Some(self.shard), MetaRequest::ReadShard(self.shard)));
                } else if !std::mem::replace(&mut self.is_queued, true) {
                    env.rolls.join(self.shard);
                }
            }
            Phase::Probing(_) | Phase::Rereading(..) => {}
            Phase::Swapping(swap) => swap.flush(env),
        }
    }

    fn is_due(&self, writer: &Writer, env: &Env) -> bool {
        let size = writer.confirmed();
        let is_affordable = || {
            size.bytes >= CLOSED_PER_REWRITTEN * writer.pending_bytes() as u64
                || has_short_queues(writer, env)
        };
        let is_big = (size.bytes >= env.tuning.roll_bytes
            && size.bytes / u64::from(writer.stretch(env)) >= env.tuning.roll_bytes
            && is_affordable())
            || size.entries >= ENTRIES_MAX;
        let now = env.now.time;
        let may_retry = env.roll_call.is_over && self.last_attempt + RETRY_SWAP <= now;
        self.next_attempt <= now || (is_big && may_retry)
    }

    /// The next flush begins the roll, or gives the turn up if the reason has passed.
    pub fn take_turn(&mut self, turn: RollTurn) {
        self.is_queued = false;
        self.turn = Some(turn);
    }

    pub fn deadline(&self) -> Time {
        match &self.phase {
            // Its turn will wake it, or the change of health that makes the roll urgent.
            Phase::Idle if self.is_queued => Time::NEVER,
            Phase::Idle => self.next_attempt,
            Phase::Probing(_) | Phase::Rereading(..) => Time::NEVER,
            Phase::Swapping(swap) => swap.deadline(),
        }
    }

    pub fn awaits(&self, id: MetaId) -> bool {
        match &self.phase {
            Phase::Idle => false,
            Phase::Probing(read) | Phase::Rereading(read, _) => *read == id,
            Phase::Swapping(swap) => swap.awaits(id),
        }
    }

    /// If a swap is to be sent, it asks what that is to do for a `merge`.
    pub fn on_reply(
        &mut self,
        reply: MetaReply,
        writer: &Writer,
        merge: impl FnOnce(&mut Env) -> Option<MergeStep>,
        env: &mut Env,
    ) -> Result<Rolled, Loss> {
        if let (Phase::Rereading(_, notice), MetaReply::Closed(closed)) = (&self.phase, &reply) {
            self.record = (**notice).clone();
            self.rest(env);
            return Ok(Rolled::Reread(closed.clone()));
        }
        let Phase::Swapping(swap) = &mut self.phase else {
            self.on_probed(reply, writer, merge, env)?;
            return Ok(Rolled::NotYet);
        };
        match swap.on_reply(reply, env) {
            Outcome::Applied { record, closed, roll_call } => {
                let volume = swap.take_volume();
                *self = Self::new(self.shard, record, env);
                Ok(Rolled::Done { closed, volume, roll_call })
            }
            // The swap has not applied, and now it never can.
            Outcome::Lost(Loss::Superseded(Some(found))) if self.take_notice(&found) => {
                self.rest(env);
                Ok(Rolled::NotYet)
            }
            Outcome::Lost(loss) => {
                probe::reached("roll: lost to a claim");
                Err(loss)
            }
            Outcome::Unknown => {
                probe::reached("roll: repeated after an unknown outcome");
                if probe::planted(Bug::AbandonRoll) {
                    self.rest(env);
                }
                Ok(Rolled::NotYet)
            }
        }
    }

    fn on_probed(
        &mut self,
        reply: MetaReply,
        writer: &Writer,
        merge: impl FnOnce(&mut Env) -> Option<MergeStep>,
        env: &mut Env,
    ) -> Result<(), Loss> {
        self.rest(env);
        let reply = match reply {
            MetaReply::Unknown if probe::planted(Bug::RollWithoutProbe) => {
                MetaReply::Shard(Some(self.record.clone()))
            }
            reply => reply,
        };
        let MetaReply::Shard(found) = reply else {
            probe::reached("roll: not begun without the metadata store");
            return Ok(());
        };
        if found.as_ref().is_some_and(|found| self.take_notice(found)) {
            return Ok(());
        }
        if found.as_ref() != Some(&self.record) {
            return Err(Loss::Superseded(found.map(Box::new)));
        }
        let open = writer.generation();
        let closed = open.close(writer.confirmed_ends(), Vec::new(), env.now.latest());
        let besides = if self.follows_loss {
            Besides::SkipAfterLoss
        } else {
            merge(env).map_or(Besides::Nothing, Besides::Merge)
        };
        if let Some(swap) =
            PendingSwap::open_next(self.shard, &self.record, open.tenure, closed, &[], besides, env)
        {
            self.phase = Phase::Swapping(Box::new(swap));
        }
        Ok(())
    }

    fn rest(&mut self, env: &Env) {
        self.phase = Phase::Idle;
        self.last_attempt = env.now.time;
        self.next_attempt = Time::NEVER;
    }
}

fn has_short_queues(writer: &Writer, env: &Env) -> bool {
    let nodes = writer.generation().seats.iter().flatten().filter_map(|seat| env.nodes.get(&seat.node));
    let prompt = nodes.filter(|node| node.waited() < env.timeouts.slow());
    prompt.count() >= env.replication.ack_quorum() && writer.has_quorums_of(Health::Good, env)
}
