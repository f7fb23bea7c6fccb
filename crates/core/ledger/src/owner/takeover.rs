//! Taking a shard over: claim it, recover its open generation, then close that and open the next.
//!
//! The claim stops the old owner from rolling, and the fence stops it from confirming. The last swap is
//! conditional on the claim, so of two rival recoveries only the later claimer's decision counts, and
//! nothing recovered is shown to anyone before it does.

use probe::Bug;

use super::challenge::Challenge;
use super::consent::ConsentRequest;
use super::recovery::Recovery;
use super::swap::{Besides, Outcome, PendingSwap};
use super::{Env, Loss, ShardLog, TakeoverReport};
use crate::lineage::Fork;
use crate::meta::{Cause, Impasse, MetaId, MetaReply, MetaRequest};
use crate::protocol::{Copied, Fence, TailPart};
use crate::timeouts::RETRY_READ;
use crate::{ClosedGeneration, Epoch, Level, Owner, Seat, ShardId, ShardRecord, Tenure, Time, Versioned};

/// One attempt to become a shard's owner. It ends with [`Progress::Opened`] or with a [`Loss`].
#[derive(Debug)]
pub struct Takeover {
    shard: ShardId,
    epoch: Epoch,
    phase: Phase,
    /// Filled in step by step, for the console.
    pub report: TakeoverReport,
}

#[derive(Debug)]
enum Phase {
    Claiming(PendingSwap),
    Recovering(Recovering),
    /// It goes back to `recovering` if an operator's [notice](Versioned::notice) thwarts the swap.
    Opening {
        swap: PendingSwap,
        earlier: Vec<ClosedGeneration>,
        recovering: Option<Box<Recovering>>,
    },
}

#[derive(Debug)]
struct Recovering {
    claim: Versioned<ShardRecord>,
    /// `None` for a shard that has never had a generation.
    recovery: Option<Box<Recovery>>,
    earlier: Earlier,
    challenge: Challenge,
    /// `Some` while the shard's record holds a fork and no operator has accepted the loss.
    consent: Option<ConsentRequest>,
}

/// The closed generations, which are read while the seats are fenced.
#[derive(Debug)]
enum Earlier {
    Due(Time),
    Reading(MetaId),
    Read(Vec<ClosedGeneration>),
}

/// What a reply from the metadata store has brought about.
pub enum Progress {
    /// Nothing that the caller must act on.
    Pending,
    /// The claim has applied and this is the shard's record. Recovery has begun.
    Claimed(Versioned<ShardRecord>),
    /// The takeover is complete, and this replaces it.
    Opened(Box<ShardLog>),
}

impl Takeover {
    /// Claims the shard, if its record is still `current`.
    pub fn start(shard: ShardId, current: Option<&Versioned<ShardRecord>>, me: Owner, env: &mut Env) -> Self {
        let before = current.map_or_else(|| ShardRecord::unused(me.clone()), |record| record.value.clone());
        let epoch = before.epoch.next();
        // The answers should be in by the time that seats are chosen. A takeover does not wait for them.
        env.nodes.call_all(env.now.time);
        // An earlier claimer that has not got as far as opening has written nothing.
        let is_noted = before.open.is_some() && env.level >= Level::TWO;
        let predecessor = before.predecessor.or(is_noted.then_some(before.owner.incarnation));
        let claim = ShardRecord { epoch, owner: me, predecessor, ..before };
        let phase = Phase::Claiming(PendingSwap::start(shard, current, claim, None, None, &[], env));
        Self { shard, epoch, phase, report: TakeoverReport::default() }
    }

    /// The epoch of the claim, once it has applied.
    pub fn claimed_epoch(&self) -> Option<Epoch> {
        (!matches!(self.phase, Phase::Claiming(_))).then_some(self.epoch)
    }

    /// Queues everything that is due. Call it after any other method.
    pub fn flush(&mut self, env: &mut Env) {
        match &mut self.phase {
            Phase::Claiming(swap) | Phase::Opening { swap, .. } => swap.flush(env),
            Phase::Recovering(recovering) => {
                recovering.flush(self.shard, env, &mut self.report);
                if let Some((swap, earlier)) = recovering.open_next(self.shard, env) {
                    self.report.copied = env.now.time;
                    self.begin_opening(swap, earlier);
                }
            }
        }
    }

    fn begin_opening(&mut self, swap: PendingSwap, earlier: Vec<ClosedGeneration>) {
        let left = std::mem::replace(&mut self.phase, Phase::Opening { swap, earlier, recovering: None });
        let (Phase::Recovering(left), Phase::Opening { recovering, .. }) = (left, &mut self.phase) else {
            unreachable!("only a recovery leads to an opening")
        };
        *recovering = Some(left.into());
    }

    /// When [`Takeover::flush`] must next be called, if nothing else happens first.
    pub fn deadline(&self) -> Time {
        match &self.phase {
            Phase::Claiming(swap) | Phase::Opening { swap, .. } => swap.deadline(),
            Phase::Recovering(Recovering { recovery, earlier, challenge, consent, .. }) => {
                let awaits_operator = self.fork().is_some_and(|fork| !fork.is_importing);
                let deadlines = [
                    if let Earlier::Due(time) = earlier { Some(*time) } else { None },
                    recovery.as_ref().map(|recovery| recovery.deadline()),
                    consent.as_ref().filter(|_| awaits_operator).map(ConsentRequest::deadline),
                ];
                deadlines.into_iter().flatten().fold(challenge.deadline(), Time::min)
            }
        }
    }

    /// Takes the metadata store's reply to one of this shard's requests. Fails if the claim is lost.
    pub fn on_meta(&mut self, id: MetaId, reply: MetaReply, env: &mut Env) -> Result<Progress, Loss> {
        match &mut self.phase {
            Phase::Claiming(swap) if swap.awaits(id) => match swap.on_reply(reply, env) {
                Outcome::Applied { record, .. } => {
                    self.report.claimed = env.now.time;
                    self.phase = Phase::Recovering(Recovering::new(self.shard, record.clone(), env));
                    Ok(Progress::Claimed(record))
                }
                Outcome::Lost(loss) => Err(loss),
                // By the time the store is back, the reason for the claim may be gone.
                Outcome::Unknown => Err(Loss::ClaimUnknown),
            },
            Phase::Recovering(Recovering { challenge, .. }) if challenge.awaits(id) => {
                challenge.on_reply(reply).map(|()| Progress::Pending)
            }
            Phase::Recovering(recovering) => {
                recovering.on_meta(id, reply, env);
                Ok(Progress::Pending)
            }
            Phase::Opening { swap, earlier, recovering } if swap.awaits(id) => {
                match swap.on_reply(reply, env) {
                    Outcome::Applied { record, closed, roll_call } => {
                        self.report.opened = env.now.time;
                        let closed = earlier.drain(..).chain(closed).collect();
                        let mut log = ShardLog::new(self.shard, record, closed, roll_call, env);
                        log.follows_loss = recovering
                            .as_ref()
                            .is_some_and(|it| it.has_given_up() || it.claim.value.fork.is_some());
                        Ok(Progress::Opened(Box::new(log)))
                    }
                    Outcome::Lost(Loss::Superseded(Some(found)))
                        if recovering.as_ref().is_some_and(|it| found.is_notice_after(&it.claim)) =>
                    {
                        let recovering = *recovering.take().expect("it has just been looked at");
                        let earlier = Earlier::Due(env.now.time);
                        self.phase = Phase::Recovering(Recovering { claim: *found, earlier, ..recovering });
                        Ok(Progress::Pending)
                    }
                    Outcome::Lost(loss) => {
                        probe::reached("takeover: a rival claimed before the close");
                        Err(loss)
                    }
                    Outcome::Unknown => Ok(Progress::Pending),
                }
            }
            Phase::Claiming(_) | Phase::Opening { .. } => Ok(Progress::Pending),
        }
    }

    /// Takes a part of a storage node's answer to the fence. Answers to other fences are ignored.
    pub fn on_fenced(&mut self, responder: &Seat, part: TailPart) {
        let reply = &part.fenced;
        if let Phase::Recovering(Recovering { claim, recovery: Some(recovery), challenge, .. }) =
            &mut self.phase
            && reply.fence == recovery.fence()
        {
            // A rebuild gives up the generations after the one that it leaves open.
            let is_given_up = reply.watermark.generation < claim.value.given_up_below;
            if reply.watermark == reply.fence.key()
                || is_given_up
                || Fork::covers(Some(&claim.value), reply.watermark)
            {
                recovery.on_fenced(responder, part);
            } else {
                challenge.raise(&responder.node, reply.watermark);
            }
        }
    }

    /// The evidence for which the shard is stopped, if the metadata store has forgotten part of its history.
    pub fn fork(&self) -> Option<&Fork> {
        let Phase::Recovering(recovering) = &self.phase else { return None };
        recovering.consent.as_ref().and(recovering.claim.value.fork.as_deref())
    }

    /// Notes that a storage node has synced a part of the recovered entries.
    pub fn on_copied(&mut self, holder: &Seat, part: u64, reply: Copied) {
        if let Phase::Recovering(Recovering { recovery: Some(recovery), .. }) = &mut self.phase
            && reply.fence == recovery.fence()
        {
            recovery.on_copied(holder, part);
        }
    }

    /// Says in a sentence why the takeover has not finished, and what an operator can do.
    pub fn obstacle(&self) -> String {
        if let Some(fork) = self.fork() {
            return fork.advice();
        }
        let recovery = match &self.phase {
            Phase::Recovering(Recovering { recovery, earlier: Earlier::Read(_), .. }) => recovery,
            Phase::Claiming(_) | Phase::Recovering(_) | Phase::Opening { .. } => {
                return "it is waiting for the metadata store".into();
            }
        };
        let Some(recovery) = recovery.as_ref().filter(|recovery| !recovery.is_decided()) else {
            return "too few storage nodes can take writes; start more, or make room on them".into();
        };
        if recovery.is_decidable() {
            return "it has been waiting for storage nodes, which have now answered".into();
        }
        if recovery.is_gathering() {
            return "it is fetching what the last owner left unconfirmed from the storage nodes".into();
        }
        let generation = recovery.fence().generation;
        let silent: Vec<_> = recovery.silent_seats().into_iter().map(|(_, seat)| seat.node).collect();
        if silent.is_empty() {
            let gone: Vec<_> = recovery.lossy_seats().map(|seat| seat.node.as_str()).collect();
            let gone = gone.join(" and ");
            format!(
                "confirmed messages of generation {generation} may have been lost with the disks of {gone}; \
                 bring one back, or see `ledgerline cluster accept-loss`"
            )
        } else {
            let silent = silent.join(" or ");
            format!(
                "the end of generation {generation} cannot be decided without {silent}; bring it back, or \
                 declare it lost with `ledgerline storage forget`"
            )
        }
    }
}

impl Recovering {
    fn new(shard: ShardId, claim: Versioned<ShardRecord>, env: &Env) -> Self {
        let recovery = claim.value.open.clone().map(|open| {
            let fence = Fence { shard, epoch: claim.value.epoch, generation: open.id, tenure: open.tenure };
            Box::new(Recovery::new(fence, open, env))
        });
        // A shard that has been restored from a bucket has closed generations, and no open one.
        let has_past = recovery.is_some() || claim.value.given_up_below.0 > 0;
        let earlier = if has_past { Earlier::Due(env.now.time) } else { Earlier::Read(Vec::new()) };
        let needs_consent = claim.value.fork.is_some() && !probe::planted(Bug::ServeDespiteFork);
        let consent = needs_consent.then(ConsentRequest::default);
        Self { claim, recovery, earlier, challenge: Challenge::default(), consent }
    }

    fn flush(&mut self, shard: ShardId, env: &mut Env, report: &mut TakeoverReport) {
        if matches!(self.earlier, Earlier::Due(time) if time <= env.now.time) {
            self.read_earlier(shard, env);
        }
        let had_given_up = self.has_given_up();
        self.challenge.flush(env);
        self.ask_for_consent(shard, env);
        match &mut self.recovery {
            Some(recovery) if self.consent.is_none() => recovery.flush(env, report),
            Some(recovery) => recovery.send_fences(env),
            None => {}
        }
        // The operator may have given up entries of the closed generations too, and the topics must know of that.
        if self.has_given_up() && !had_given_up {
            self.read_earlier(shard, env);
        }
    }

    /// Begins the swap that closes the recovered generation and opens the next, unless something is still awaited. The
    /// earlier generations go with it.
    fn open_next(&mut self, shard: ShardId, env: &mut Env) -> Option<(PendingSwap, Vec<ClosedGeneration>)> {
        let Earlier::Read(earlier) = &mut self.earlier else { return None };
        if self.consent.is_some() || self.challenge.is_raised() {
            return None;
        }
        let (closed, copied_to, follows_loss) = match &self.recovery {
            Some(recovery) => (recovery.outcome(env)?, recovery.copied_to(), recovery.has_given_up()),
            None => (None, &[][..], false),
        };
        let parent = closed.as_ref().or(earlier.iter().rfind(|it| it.volume.is_none()));
        let tenure = Tenure::draw(parent.map(|parent| parent.tenure), &mut env.rng);
        let besides = if follows_loss { Besides::SkipAfterLoss } else { Besides::Nothing };
        let swap = PendingSwap::open_next(shard, &self.claim, tenure, closed, copied_to, besides, env)?;
        Some((swap, std::mem::take(earlier)))
    }

    fn read_earlier(&mut self, shard: ShardId, env: &mut Env) {
        self.earlier = Earlier::Reading(env.ask_meta(Some(shard), MetaRequest::ReadClosed(shard)));
    }

    fn has_given_up(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.is_decided() && recovery.has_given_up())
    }

    /// Asks an operator to give the other history up, if the shard has a fork, and notes when that is granted.
    fn ask_for_consent(&mut self, shard: ShardId, env: &mut Env) {
        let ShardRecord { epoch, fork, .. } = &self.claim.value;
        if let (Some(consent), Some(fork)) = (&mut self.consent, fork)
            && !fork.is_importing
        {
            let generation = self.claim.value.open_number();
            let impasse =
                Impasse { epoch: *epoch, generation, cause: Cause::Loss(fork.gives_up(generation)) };
            if consent.is_granted(shard, impasse, env) {
                self.consent = None;
            }
        }
    }

    fn on_meta(&mut self, id: MetaId, reply: MetaReply, env: &Env) {
        if matches!(self.earlier, Earlier::Reading(awaited) if awaited == id) {
            self.earlier = Earlier::Due(env.now.time + RETRY_READ);
            if let MetaReply::Closed(closed) = reply {
                self.earlier = Earlier::Read(closed);
            }
        } else if let Some(consent) = self.consent.as_mut().filter(|consent| consent.awaits(id)) {
            consent.on_reply(id, &reply);
        } else if let Some(recovery) = &mut self.recovery {
            recovery.on_meta(id, &reply);
        }
    }
}
