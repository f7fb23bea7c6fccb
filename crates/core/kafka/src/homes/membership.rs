//! Who is in a group, and its rebalances. Two members of one generation are never given assignments by different leaders.
//!
//! In a rebalance all members join again. The generation then rises, the leader hands in the assignments, and the group
//! is stable once those are saved. Nothing here waits: the calls ask again whenever [the group has changed](Membership::take_change).

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use ledger::Time;
use smol_str::SmolStr;
use topics::stored::{SavedGroup, SavedMember};

/// A member that has not been told its ID is dropped this long after its call has ended, since it cannot come back.
const STRANGER_GRACE: Duration = Duration::from_secs(3);
const MEMBERS_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It has no members, or they have their assignments.
    Settled,
    /// Its members are joining again, until this time at the latest.
    Joining(Time),
    /// Its leader must hand in the assignments by this time.
    Assigning(Time),
}

#[derive(Clone, Copy, Debug)]
struct Presence {
    expires_at: Time,
    has_joined: bool,
    knows_its_id: bool,
}

#[derive(Debug)]
pub struct Membership {
    group: SavedGroup,
    /// One for each of the group's members.
    presences: Vec<Presence>,
    phase: Phase,
    has_changed: bool,
    is_unsaved: bool,
    /// The IDs that have ended since a successor was last told.
    gone: Vec<SmolStr>,
}

impl Membership {
    /// Each member gets a whole session's time to find the group's new home.
    pub fn load(group: SavedGroup, must_rebalance: bool, now: Time) -> Self {
        let presence =
            |member| Presence { expires_at: now + session_of(member), has_joined: false, knows_its_id: true };
        let presences = group.members.iter().map(presence).collect();
        let (phase, gone) = (Phase::Settled, Vec::new());
        let mut loaded = Self { group, presences, phase, has_changed: false, is_unsaved: false, gone };
        if must_rebalance && !loaded.presences.is_empty() {
            loaded.rebalance(now);
        }
        loaded
    }

    pub fn group(&self) -> &SavedGroup {
        &self.group
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// Whether a call that waits may have its answer now.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// What a successor must know, if that has changed.
    pub fn take_unsaved(&mut self) -> Option<SavedGroup> {
        let is_due = self.phase == Phase::Settled && std::mem::take(&mut self.is_unsaved);
        is_due.then(|| self.group.clone())
    }

    /// The members that have gone or been replaced. A successor must know of them even in the middle of a rebalance, or it
    /// would wait for one that has left, and fence a static one for the sake of its own earlier run.
    pub fn take_gone(&mut self) -> Vec<SmolStr> {
        std::mem::take(&mut self.gone)
    }

    pub fn set_subject(&mut self, subject: &str) {
        (self.group.subject, self.is_unsaved) = (subject.into(), true);
    }

    /// The member whose place one that joins would take.
    pub fn predecessor(&self, member: &SavedMember) -> Option<&SavedMember> {
        let same = |it: &&SavedMember| {
            it.id == member.id || (it.instance.is_some() && it.instance == member.instance)
        };
        self.group.members.iter().find(same)
    }

    /// Takes a member that joins, and `is_new` if it has just been given its ID.
    pub fn join(&mut self, mut member: SavedMember, is_new: bool, kind: &str, now: Time) -> Result<(), Code> {
        let place = if is_new {
            self.of_instance(member.instance.as_deref())
        } else {
            Some(self.find(&member.id, member.instance.as_deref())?)
        };
        let others = || self.group.members.iter().enumerate().filter(|&(index, _)| Some(index) != place);
        let is_shared = |(name, _): &(SmolStr, Bytes)| others().all(|(_, other)| knows(other, name));
        if kind.is_empty()
            || (others().next().is_some() && kind != self.group.kind)
            || !member.protocols.iter().any(is_shared)
        {
            return Err(Code::InconsistentGroupProtocol);
        }
        if others().count() >= MEMBERS_MAX {
            return Err(Code::GroupMaxSizeReached);
        }
        let is_same_kind = std::mem::replace(&mut self.group.kind, kind.into()) == kind;
        let presence =
            Presence { expires_at: now + STRANGER_GRACE, has_joined: false, knows_its_id: !is_new };
        let Some(place) = place else {
            self.group.members.push(member);
            self.presences.push(presence);
            self.rebalance(now);
            return Ok(());
        };
        member.assignment = self.group.members[place].assignment.clone();
        let earlier = std::mem::replace(&mut self.group.members[place], member);
        self.presences[place] = presence;
        let is_unchanged = is_same_kind && earlier.protocols == self.group.members[place].protocols;
        let may_stay = match self.phase {
            // Only a leader that has assigned watches for added partitions, and it joins again when it has seen some.
            Phase::Settled if place == 0 => false,
            Phase::Settled if is_new => is_same_kind && self.choose_protocol() == self.group.protocol,
            Phase::Settled => is_unchanged,
            Phase::Assigning(_) => is_unchanged && !is_new,
            Phase::Joining(_) => false,
        };
        // The calls of an earlier run are fenced now.
        self.has_changed |= is_new;
        self.is_unsaved |= is_new;
        self.gone.extend(is_new.then_some(earlier.id));
        if !may_stay {
            self.rebalance(now);
        }
        Ok(())
    }

    /// Notes that a member's call to join is waiting. Returns whether it can be answered.
    pub fn await_generation(&mut self, id: &str, instance: Option<&str>, now: Time) -> Result<bool, Code> {
        let place = self.find(id, instance)?;
        if let Phase::Joining(_) = self.phase {
            self.presences[place].has_joined = true;
            self.hear(place, now);
            self.advance(now);
        }
        let (place, is_over) = (self.find(id, instance)?, !matches!(self.phase, Phase::Joining(_)));
        self.presences[place].knows_its_id |= is_over;
        self.hear(place, now);
        Ok(is_over)
    }

    /// Takes a member's call for its assignment, which is there once the leader has brought `all` of them.
    pub fn sync<'a>(
        &mut self,
        (id, instance): (&str, Option<&str>),
        generation: i32,
        all: impl Iterator<Item = (&'a str, &'a Bytes)>,
        now: Time,
    ) -> Result<Option<Bytes>, Code> {
        let place = self.check(id, instance, generation, now)?;
        match self.phase {
            Phase::Joining(_) => return Err(Code::RebalanceInProgress),
            Phase::Assigning(_) if place > 0 => return Ok(None),
            Phase::Assigning(_) => {
                let all = std::collections::BTreeMap::from_iter(all);
                for member in &mut self.group.members {
                    member.assignment =
                        Bytes::copy_from_slice(all.get(member.id.as_str()).map_or(&[], |bytes| bytes));
                }
                (self.phase, self.has_changed, self.is_unsaved) = (Phase::Settled, true, true);
            }
            Phase::Settled => {}
        }
        Ok(Some(self.group.members[place].assignment.clone()))
    }

    /// Checks that this is a member of the present generation, which has just been heard from. Returns its place.
    pub fn check(
        &mut self,
        id: &str,
        instance: Option<&str>,
        generation: i32,
        now: Time,
    ) -> Result<usize, Code> {
        let place = self.find(id, instance)?;
        if generation != self.group.generation {
            return Err(Code::IllegalGeneration);
        }
        self.hear(place, now);
        Ok(place)
    }

    /// Removes a member. An operator names a static one by its instance alone.
    pub fn leave(&mut self, id: &str, instance: Option<&str>, now: Time) -> Result<(), Code> {
        let leaver = if id.is_empty() {
            self.of_instance(instance).ok_or(Code::UnknownMemberId)
        } else {
            self.find(id, instance)
        }?;
        self.remove(|place, _| place == leaver, now);
        self.advance(now);
        Ok(())
    }

    /// Removes the members whose time is up, and ends a rebalance that can be ended.
    pub fn advance(&mut self, now: Time) {
        self.remove(|_, presence| presence.expires_at <= now, now);
        match self.phase {
            Phase::Assigning(until) if until <= now => self.remove(|place, _| place == 0, now),
            Phase::Joining(until) if until <= now => self.remove(|_, presence| !presence.has_joined, now),
            Phase::Settled | Phase::Joining(_) | Phase::Assigning(_) => {}
        }
        if matches!(self.phase, Phase::Joining(_))
            && self.presences.iter().all(|presence| presence.has_joined)
        {
            self.group.generation = self.group.generation.checked_add(1).unwrap_or(1);
            self.group.protocol = self.choose_protocol();
            self.phase = if self.presences.is_empty() {
                Phase::Settled
            } else {
                Phase::Assigning(self.rebalance_end(now))
            };
            (self.has_changed, self.is_unsaved) = (true, true);
        }
    }

    /// When [`Self::advance`] must next be called.
    pub fn deadline(&self) -> Time {
        let own = match self.phase {
            Phase::Settled => Time::NEVER,
            Phase::Joining(until) | Phase::Assigning(until) => until,
        };
        self.presences.iter().map(|presence| presence.expires_at).fold(own, Time::min)
    }

    fn find(&self, id: &str, instance: Option<&str>) -> Result<usize, Code> {
        match self.of_instance(instance) {
            Some(place) if self.group.members[place].id == id => Ok(place),
            Some(_) => Err(Code::FencedInstanceId),
            None => self.group.members.iter().position(|member| member.id == id).ok_or(Code::UnknownMemberId),
        }
    }

    fn of_instance(&self, instance: Option<&str>) -> Option<usize> {
        instance
            .and_then(|_| self.group.members.iter().position(|member| member.instance.as_deref() == instance))
    }

    fn hear(&mut self, place: usize, now: Time) {
        let (member, presence) = (&self.group.members[place], &mut self.presences[place]);
        presence.expires_at = now + if presence.knows_its_id { session_of(member) } else { STRANGER_GRACE };
    }

    fn remove(&mut self, is_meant: impl Fn(usize, &Presence) -> bool, now: Time) {
        let before = self.presences.len();
        for place in (0..before).rev() {
            if is_meant(place, &self.presences[place]) {
                self.presences.remove(place);
                self.gone.push(self.group.members.remove(place).id);
            }
        }
        if self.presences.len() < before {
            self.has_changed = true;
            self.rebalance(now);
        }
    }

    fn rebalance(&mut self, now: Time) {
        if !matches!(self.phase, Phase::Joining(_)) {
            self.presences.iter_mut().for_each(|presence| presence.has_joined = false);
            (self.phase, self.has_changed) = (Phase::Joining(self.rebalance_end(now)), true);
        }
    }

    fn rebalance_end(&self, now: Time) -> Time {
        let millis = self.group.members.iter().map(|member| member.rebalance_millis).max();
        now + Duration::from_millis(millis.unwrap_or(0).into())
    }

    /// Of those that all members know, the one that most of them prefer.
    fn choose_protocol(&self) -> SmolStr {
        let members = &self.group.members;
        let leaders = members.first().into_iter().flat_map(|leader| &leader.protocols).map(|(name, _)| name);
        let shared = Vec::from_iter(leaders.filter(|name| members.iter().all(|member| knows(member, name))));
        let favourite = |member: &SavedMember| {
            member.protocols.iter().find_map(|(name, _)| shared.iter().position(|it| *it == name))
        };
        let votes = |place| members.iter().filter(|member| favourite(member) == Some(place)).count();
        (0..shared.len())
            .rev()
            .max_by_key(|&place| votes(place))
            .map(|place| shared[place].clone())
            .unwrap_or_default()
    }
}

fn knows(member: &SavedMember, protocol: &str) -> bool {
    member.protocols.iter().any(|(name, _)| name == protocol)
}

fn session_of(member: &SavedMember) -> Duration {
    Duration::from_millis(member.session_millis.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    fn member(id: &str, instance: Option<&str>) -> SavedMember {
        SavedMember {
            id: id.into(),
            instance: instance.map(Into::into),
            client: "".into(),
            session_millis: 10_000,
            rebalance_millis: 60_000,
            protocols: vec![("range".into(), Bytes::new())],
            assignment: Bytes::new(),
        }
    }

    /// A stable group of generation 7, led by `a`.
    fn pair() -> Membership {
        let members = vec![member("a", Some("first")), member("b", Some("second"))];
        let (kind, protocol) = ("consumer".into(), "range".into());
        Membership::load(
            SavedGroup { kind, protocol, generation: 7, members, ..SavedGroup::default() },
            false,
            at(0),
        )
    }

    #[test]
    fn a_rebalance_waits_for_every_member_and_then_for_the_leader() {
        let mut group = pair();
        group.join(member("c", None), true, "consumer", at(1)).unwrap();
        assert_eq!(
            ["c", "b", "a"].map(|id| group.await_generation(id, None, at(1))),
            [Ok(false), Ok(false), Ok(true)]
        );
        assert_eq!(group.check("b", None, 7, at(1)), Err(Code::IllegalGeneration));
        assert_eq!(
            (group.sync(("b", None), 8, [].into_iter(), at(1)), group.take_unsaved()),
            (Ok(None), None)
        );
        let share = Bytes::from("share");
        group.sync(("a", None), 8, [("b", &share)].into_iter(), at(1)).unwrap();
        assert_eq!(group.sync(("b", None), 8, [].into_iter(), at(1)), Ok(Some(share)));
        assert_eq!(group.take_unsaved().unwrap().members.len(), 3);
    }

    #[test]
    fn a_silent_member_is_dropped_and_so_is_one_that_never_learnt_its_id() {
        let mut group = pair();
        group.check("b", None, 7, at(9)).unwrap();
        group.join(member("c", None), true, "consumer", at(9)).unwrap();
        group.await_generation("c", None, at(9)).unwrap();
        assert_eq!(group.await_generation("b", None, at(12)), Ok(true));
        assert_eq!(Vec::from_iter(group.group().members.iter().map(|it| it.id.as_str())), ["b"]);
    }

    #[test]
    fn a_leader_that_never_assigns_is_dropped() {
        let mut group = pair();
        group.join(member("a", Some("first")), false, "consumer", at(0)).unwrap();
        assert_eq!(["a", "b"].map(|id| group.await_generation(id, None, at(0))), [Ok(false), Ok(true)]);
        for second in 1..=60 {
            assert!(["a", "b"].iter().all(|id| group.check(id, None, 8, at(second)).is_ok()));
            group.advance(at(second));
        }
        assert_eq!(group.check("a", None, 8, at(60)), Err(Code::UnknownMemberId));
    }

    #[test]
    fn a_static_member_returns_without_a_rebalance_and_fences_its_earlier_run() {
        let mut group = pair();
        group.join(member("b2", Some("second")), true, "consumer", at(1)).unwrap();
        assert_eq!(group.await_generation("b2", Some("second"), at(1)), Ok(true));
        assert_eq!(group.check("b", Some("second"), 7, at(1)), Err(Code::FencedInstanceId));
        assert_eq!(group.take_unsaved().unwrap().generation, 7);
    }

    #[test]
    fn a_static_leader_that_returns_assigns_again() {
        let mut group = pair();
        group.join(member("a2", Some("first")), true, "consumer", at(1)).unwrap();
        assert_eq!(group.check("a", Some("first"), 7, at(1)), Err(Code::FencedInstanceId));
        assert_eq!(["a2", "b"].map(|id| group.await_generation(id, None, at(1))), [Ok(false), Ok(true)]);
        assert_eq!((group.group().generation, group.group().members[0].id.as_str()), (8, "a2"));
    }
}
