//! Recovering a claimed shard's open generation: fence its seats, decide, and copy what was found.

use probe::Bug;

use super::consent::ConsentRequest;
use super::copying::Copying;
use super::decision::decide_despite_loss;
use super::gathering::Gathering;
use super::{Decision, Env, GenerationEnd, TakeoverReport, Testimony, decide, extra_holders};
use crate::meta::{Cause, Impasse, MetaId, MetaReply, MetaRequest};
use crate::protocol::{FIRST_ENTRY, Fence, TailPart, TailRead};
use crate::{ClosedGeneration, NodeName, OpenGeneration, Replication, Seat, Time};

/// A fence is repeated twice a second, so it may bring no more than this. A larger answer is fetched once, in parts.
const ANSWER_BYTES_MAX: usize = 8 << 10;

#[derive(Debug)]
pub(super) struct Recovery {
    fence: Fence,
    generation: OpenGeneration,
    replication: Replication,
    testimonies: Vec<Testimony>,
    /// By seat, like the testimonies.
    gatherings: Vec<Option<Gathering>>,
    /// The nodes that have been sent the fence since the last repeat, each with the number of the connection. A
    /// node that reconnects is sent it again.
    fenced: Vec<(NodeName, u64)>,
    repeat_at: Time,
    /// Reads that will show whether a seat's disk is lost.
    inquiries: Vec<(MetaId, usize)>,
    consent: ConsentRequest,
    copying: Option<Copying>,
}

impl Recovery {
    pub fn new(fence: Fence, generation: OpenGeneration, env: &Env) -> Self {
        let unasked = |seat: &Option<Seat>| if seat.is_some() { Testimony::Silent } else { Testimony::Empty };
        Self {
            fence,
            replication: env.replication.for_seats(generation.seats.len()),
            testimonies: generation.seats.iter().map(unasked).collect(),
            gatherings: generation.seats.iter().map(|_| None).collect(),
            generation,
            fenced: Vec::new(),
            repeat_at: env.now.time + env.timeouts.fence_interval(),
            inquiries: Vec::new(),
            consent: ConsentRequest::default(),
            copying: None,
        }
    }

    /// Fences the seats without deciding anything. That stops the old owner, and serves as this broker's heartbeat.
    pub fn send_fences(&mut self, env: &mut Env) {
        if self.repeat_at <= env.now.time {
            self.repeat(env);
        }
        for (index, seat) in self.generation.seats.iter().enumerate() {
            if let Some(seat) = seat
                && let Some(node) = env.nodes.address(&seat.node).filter(|node| node.occupant().is_some())
                && first_time(&mut self.fenced, &seat.node, node.connection())
            {
                let bytes = ANSWER_BYTES_MAX.min(env.tuning.append_bytes) as u64;
                let bytes_max = if self.could_learn_from(index) { bytes } else { 0 };
                node.outgoing.fences.push(TailRead { fence: self.fence, from: None, bytes_max });
            }
        }
        for gathering in self.gatherings.iter_mut().flatten() {
            gathering.flush(self.fence, env);
        }
    }

    pub fn flush(&mut self, env: &mut Env, report: &mut TakeoverReport) {
        self.send_fences(env);
        if self.copying.is_none()
            && let Some(decision) =
                decide(self.replication, &self.testimonies).or_else(|| self.decide_with_consent(env))
        {
            report.decided = env.now.time;
            report.ending = Some(GenerationEnd::new(&self.generation, &self.testimonies, &decision));
            self.copying = Some(self.begin_copy(decision, env));
            self.gatherings.fill_with(|| None);
        }
        if let Some(copying) = &mut self.copying {
            copying.flush(self.fence, &self.generation.seats, env);
        }
    }

    fn decide_with_consent(&mut self, env: &mut Env) -> Option<Decision> {
        let decision = decide_despite_loss(&self.testimonies)?;
        probe::reached("recovery: only an operator can decide");
        let Fence { shard, epoch, generation, .. } = self.fence;
        let lossy: Vec<_> = self.lossy_seats().map(|seat| seat.node.as_str()).collect();
        let gives_up = format!(
            "whatever messages, acks and new subscriptions of generation {generation} only {} had. Nobody can \
             tell how many; their senders were told that they were saved",
            lossy.join(" and ")
        );
        self.consent
            .is_granted(shard, Impasse { epoch, generation, cause: Cause::Loss(gives_up) }, env)
            .then_some(decision)
    }

    pub fn deadline(&self) -> Time {
        self.copying.as_ref().map_or(Time::NEVER, Copying::deadline).min(self.repeat_at)
    }

    fn repeat(&mut self, env: &mut Env) {
        self.repeat_at = env.now.time + env.timeouts.fence_interval();
        self.fenced.clear();
        for (index, seat) in self.silent_seats() {
            // The watched record may be older than the seat, and name the disk that came before it.
            let seems_lost = env.nodes.get(&seat.node).is_some_and(|node| node.record.has_lost(seat.disk));
            if seems_lost && self.inquiries.iter().all(|&(_, asked)| asked != index) {
                let id = env.ask_meta(Some(self.fence.shard), MetaRequest::ReadStorage(seat.node));
                self.inquiries.push((id, index));
            }
            if probe::planted(Bug::TimeoutIsAbsent) {
                self.testimonies[index] = Testimony::Empty;
            }
        }
    }

    /// The seats that the decision is waiting for.
    pub fn silent_seats(&self) -> Vec<(usize, Seat)> {
        let silent =
            |&(index, _): &(usize, _)| self.copying.is_none() && self.testimonies[index] == Testimony::Silent;
        let seats = self.generation.seats.iter().enumerate().filter(silent);
        seats.filter_map(|(index, seat)| Some((index, seat.clone()?))).collect()
    }

    pub fn lossy_seats(&self) -> impl Iterator<Item = &Seat> {
        let lossy =
            self.generation.seats.iter().zip(&self.testimonies).filter(|(_, said)| said.admits_loss());
        lossy.filter_map(|(seat, _)| seat.as_ref())
    }

    /// Whether the replies so far decide the generation's end, which the next flush will then find.
    pub fn is_decidable(&self) -> bool {
        decide(self.replication, &self.testimonies).is_some()
    }

    pub fn is_decided(&self) -> bool {
        self.copying.is_some()
    }

    /// Whether the end was decided only by an operator's consent to a loss.
    pub fn has_given_up(&self) -> bool {
        self.consent.was_given()
    }

    pub fn fence(&self) -> Fence {
        self.fence
    }

    /// Whether a seat's answer is on its way in parts.
    pub fn is_gathering(&self) -> bool {
        self.gatherings.iter().flatten().any(Gathering::is_under_way)
    }

    pub fn on_fenced(&mut self, responder: &Seat, part: TailPart) {
        let on_node = |(index, seat): (usize, &Option<Seat>)| {
            Some((index, seat.clone().filter(|seat| seat.node == responder.node)?))
        };
        let Some((index, seat)) = self.generation.seats.iter().enumerate().find_map(on_node) else { return };
        // What another disk holds is no evidence, so none of it is needed.
        let is_enough = (part.from, part.next) == (FIRST_ENTRY, None) || responder.disk != seat.disk;
        let whole = if is_enough {
            Some(part.fenced)
        } else if self.could_learn_from(index) {
            let gathering = &mut self.gatherings[index];
            gathering.take_if(|gathering| gathering.responder != *responder);
            gathering.get_or_insert_with(|| Gathering::new(responder.clone())).take(part)
        } else {
            None
        };
        if let Some(whole) = whole {
            self.gatherings[index] = None;
            self.hear(index, Testimony::new(&seat, responder, whole));
        }
    }

    /// Whether the seat could still say something that matters. One that has restarted will never be sure.
    fn could_learn_from(&self, seat: usize) -> bool {
        let said = &self.testimonies[seat];
        self.copying.is_none() && (*said == Testimony::Silent || said.admits_loss())
    }

    pub fn on_meta(&mut self, id: MetaId, reply: &MetaReply) {
        self.consent.on_reply(id, reply);
        let Some(inquiry) = self.inquiries.iter().position(|&(asked, _)| asked == id) else { return };
        let (_, index) = self.inquiries.swap_remove(inquiry);
        if let (MetaReply::Storage(Some(record)), Some(seat)) = (reply, &self.generation.seats[index])
            && record.has_lost(seat.disk)
        {
            probe::reached("recovery: a silent seat's disk is lost");
            self.hear(index, Testimony::Gone);
        }
    }

    fn hear(&mut self, seat: usize, testimony: Testimony) {
        if testimony.outweighs(&self.testimonies[seat]) {
            self.testimonies[seat] = testimony;
        }
    }

    fn begin_copy(&self, mut decision: Decision, env: &Env) -> Copying {
        assert!(self.copying.is_none(), "a recovery decides once");
        if self.testimonies.iter().any(|seat| matches!(seat, Testimony::Doubtful(_))) {
            probe::reached("recovery: decided with a doubtful seat");
        }
        // A rebuild seats whoever has the entries, so two seats may share a rack.
        let rack_of = |seat: &Option<Seat>| Some(env.nodes.rack_of(&seat.as_ref()?.node));
        let racks = Vec::from_iter(self.generation.seats.iter().map(rack_of));
        let is_crowded = env.nodes.racks().is_crowded(env.replication, &racks);
        decision.recovered.retain(|recovered| is_crowded || recovered.needs_copies(self.replication));
        Copying::new(decision, env)
    }

    pub fn on_copied(&mut self, run: &Seat, part: u64) {
        if let Some(copying) = &mut self.copying {
            copying.on_copied(run, part);
        }
    }

    /// The nodes that have synced the recovered entries, as they were when they said so.
    pub fn copied_to(&self) -> &[Seat] {
        self.copying.as_ref().map_or(&[], |copying| &copying.done_by)
    }

    /// `None` until every recovered entry is on Qa disks. Then it holds the record that closes the generation,
    /// unless that has no entries.
    pub fn outcome(&self, env: &Env) -> Option<Option<ClosedGeneration>> {
        let Copying { decision, done_by, .. } = self.copying.as_ref()?;
        let may_be_named = |run: &&Seat| {
            let node = env.nodes.get(&run.node);
            let is_seat = self.generation.seats.iter().flatten().any(|seat| seat.node == run.node);
            // A node that an operator has declared lost may still run and answer, but the store would refuse to name it.
            // And no record names a substitute yet, so its drain may have ended since it took the copy.
            !node.is_some_and(|node| node.record.has_lost(run.disk) || (node.is_draining() && !is_seat))
        };
        let done_by: Vec<_> = done_by.iter().filter(may_be_named).map(Seat::holder).collect();
        let admit = |node: &NodeName, beside: &[&NodeName]| {
            let beside = beside.iter().map(|other| env.nodes.rack_of(other));
            env.nodes.racks().admits(self.replication, env.nodes.rack_of(node), beside)
        };
        let extra =
            extra_holders(self.replication, &self.generation.seats, &decision.recovered, &done_by, admit)?;
        Some(self.generation.close(decision.ends.clone(), extra, env.now.latest()))
    }
}

/// Notes that `node` is being sent something on this connection, unless it already has been.
fn first_time(sent: &mut Vec<(NodeName, u64)>, node: &NodeName, connection: u64) -> bool {
    let is_new = !sent.iter().any(|(name, on)| name == node && *on == connection);
    if is_new {
        sent.push((node.clone(), connection));
    }
    is_new
}
