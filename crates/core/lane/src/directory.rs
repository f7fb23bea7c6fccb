//! What the lane has heard of the other brokers and of who owns what.
//!
//! Any of it may be stale. It steers clients and prompts claims, but every claim is a compare-and-swap,
//! so a stale view costs time and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::Duration;

use ledger::meta::Move;
use ledger::owner::Rank;
use ledger::{BrokerRecord, NodeName, Owner, ShardId, ShardRecord, Time, Versioned};
use rustc_hash::FxBuildHasher;
use smol_str::SmolStr;

use crate::home::Home;

/// How many successors listen to the witnesses, at home and again away from it. Later ones act when the owner's lease runs out.
const WATCHERS: usize = 3;
/// How many brokers a client is sent to in search of one that knows an owner. Stock clients follow 20 redirects.
const SEARCHED: usize = 8;

/// A broker that has a record in the metadata store.
#[derive(Debug)]
pub struct Member {
    pub name: NodeName,
    pub record: BrokerRecord,
    /// When the record last changed.
    pub since: Time,
    /// When the witnesses last said that it had failed a shard.
    pub accused_at: Option<Time>,
    /// When they last said that, or only that it had been silent for a moment.
    pub suspected_at: Option<Time>,
    /// Whether the cluster has a [`Home`], and this broker is outside it.
    pub is_away: bool,
    name_hash: u64,
}

/// The newest record of a shard that the lane has seen.
#[derive(Debug)]
pub struct KnownShard {
    pub record: Versioned<ShardRecord>,
    /// When this revision was first seen.
    pub since: Time,
    /// When its epoch was first seen, which rises at each takeover.
    pub epoch_since: Time,
    /// Whether this lane has sent a claim to replace it, which may have applied.
    pub is_claimed: bool,
    /// Whether its owner is known not to have opened a generation of its own yet.
    pub is_recovering: bool,
    /// The run of the broker that lost it at the start of this epoch, if no move was planned.
    pub taken_from: Option<ledger::Incarnation>,
}

#[derive(Debug)]
pub struct Directory {
    me: Owner,
    home: Home,
    /// How long an accused broker is left out of the order of succession.
    shun_for: Duration,
    /// Indexed by shard.
    shards: Vec<Option<KnownShard>>,
    members: BTreeMap<NodeName, Member>,
    /// The rack that has over half of those at home, if one has.
    main_rack: Option<SmolStr>,
    /// When each broker's record vanished, until it returns.
    departed: BTreeMap<NodeName, Time>,
    /// Since when the watch on the metadata store has been unbroken.
    following_since: Option<Time>,
    /// Whether it has ever been current.
    pub has_followed: bool,
    /// The moves that the balancer has planned.
    pub moves: Vec<Move>,
    /// When this lane heard of them.
    pub moves_since: Time,
    /// Whether it heard them announced. The quiet for those that it only found when it started may long be over.
    pub heard_announcement: bool,
    /// When each shard's owner last asked that its move be put off.
    held_at: BTreeMap<ShardId, Time>,
    /// When each one last said that it need wait no longer, and in which epoch.
    invited_at: BTreeMap<ShardId, (Move, Time)>,
    /// The shards of which this broker is one of the first successors.
    watched: BTreeSet<ShardId>,
    /// The shards that no other broker has for good. Ticks look at these few, and not at every shard.
    unsettled: BTreeSet<ShardId>,
    /// Whether the next tick must work both sets out afresh.
    members_changed: bool,
    /// Set whenever the [wanted witnesses](Self::wanted_witnesses) may have changed.
    pub watch_changed: bool,
}

impl Directory {
    pub fn new(me: Owner, shards: u32, shun_for: Duration) -> Self {
        Self {
            me,
            home: Home::default(),
            shun_for,
            shards: (0..shards).map(|_| None).collect(),
            members: BTreeMap::new(),
            main_rack: None,
            departed: BTreeMap::new(),
            following_since: None,
            has_followed: false,
            moves: Vec::new(),
            moves_since: Time::default(),
            heard_announcement: false,
            held_at: BTreeMap::new(),
            invited_at: BTreeMap::new(),
            watched: BTreeSet::new(),
            unsettled: BTreeSet::new(),
            members_changed: false,
            watch_changed: false,
        }
    }

    /// Call it before any broker is known.
    pub fn with_home(self, home: Home) -> Self {
        Self { home, ..self }
    }

    pub fn me(&self) -> &Owner {
        &self.me
    }

    /// Whether this view is being kept current.
    pub fn is_following(&self) -> bool {
        self.following_since.is_some()
    }

    pub fn set_following(&mut self, following: bool, now: Time) {
        self.has_followed |= following;
        self.following_since = following.then(|| self.following_since.unwrap_or(now));
    }

    pub fn shard(&self, shard: ShardId) -> Option<&KnownShard> {
        self.shards.get(shard.0 as usize)?.as_ref()
    }

    /// Every shard that has a record.
    pub fn shards(&self) -> impl Iterator<Item = (ShardId, &KnownShard)> {
        (0..).map(ShardId).zip(&self.shards).filter_map(|(shard, known)| Some((shard, known.as_ref()?)))
    }

    /// Records arrive by the watch and in replies, in no common order; the newest is kept.
    pub fn set_shard(&mut self, shard: ShardId, record: Versioned<ShardRecord>, now: Time) {
        if let Some(known) = self.shards.get_mut(shard.0 as usize)
            && known.as_ref().is_none_or(|known| known.record.revision < record.revision)
        {
            let same_epoch = known.as_ref().filter(|known| known.record.value.epoch == record.value.epoch);
            let epoch_since = same_epoch.map_or(now, |known| known.epoch_since);
            let is_recovering = same_epoch.is_none_or(|known| known.is_recovering)
                && known.as_ref().is_some_and(|known| known.record.value.open == record.value.open);
            let before = known.as_ref().map(|known| &known.record.value);
            let is_planned =
                |it: &ShardRecord| self.moves.iter().any(|m| (m.shard, m.epoch) == (shard, it.epoch));
            let loser = before.filter(|it| it.owner != record.value.owner && !is_planned(it));
            let taken_from =
                same_epoch.map_or(loser.map(|it| it.owner.incarnation), |known| known.taken_from);
            *known = Some(KnownShard {
                record,
                since: now,
                epoch_since,
                is_recovering,
                taken_from,
                is_claimed: false,
            });
            self.review(shard);
        }
    }

    pub fn note_claim(&mut self, shard: ShardId) {
        if let Some(known) = &mut self.shards[shard.0 as usize] {
            known.is_claimed = true;
        }
    }

    fn review(&mut self, shard: ShardId) {
        self.watch_changed = true;
        let Some(KnownShard { record: Versioned { value: record, .. }, .. }) = self.shard(shard) else {
            return;
        };
        let is_mine = record.owner == self.me;
        let owner_stays = self.member(&record.owner).is_some_and(|owner| !owner.record.leaving);
        let is_unsettled = is_mine || !owner_stays || record.open.is_none();
        let is_watched = !is_mine && self.rank_on_own_side(shard, WATCHERS) < WATCHERS;
        for (set, belongs) in [(&mut self.watched, is_watched), (&mut self.unsettled, is_unsettled)] {
            if belongs {
                set.insert(shard);
            } else {
                set.remove(&shard);
            }
        }
    }

    /// For each storage node, the shards on which `lane` wants its reports. `None` while this broker has no record.
    pub fn wanted_witnesses(&self, lane: u16) -> Option<BTreeMap<&NodeName, Vec<ShardId>>> {
        let lanes = self.member(&self.me)?.record.lanes;
        let mut wanted: BTreeMap<&NodeName, Vec<ShardId>> = BTreeMap::new();
        for &shard in self.watched.iter().filter(|shard| shard.lane(lanes) == lane) {
            let open = self.shard(shard).and_then(|known| known.record.value.open.as_ref());
            for seat in open.iter().flat_map(|open| open.seats.iter().flatten()) {
                wanted.entry(&seat.node).or_default().push(shard);
            }
        }
        Some(wanted)
    }

    /// The moves that an owner has only written back beside its holds and invitations are not announced anew.
    pub fn set_moves(&mut self, steps: Vec<Move>, now: Time) {
        let is_owners = |step: &Move| step.is_hold() || step.is_invitation();
        let (owners, moves): (Vec<_>, Vec<_>) = steps.into_iter().partition(is_owners);
        if owners.is_empty() || moves != self.moves {
            (self.moves_since, self.heard_announcement) = (now, self.has_followed);
        }
        self.moves = moves;
        for step in owners {
            match self.is_pending(&step) {
                true if step.is_hold() => {
                    self.invited_at.remove(&step.shard);
                    self.held_at.insert(step.shard, now);
                }
                true => _ = self.invited_at.insert(step.shard, (step, now)),
                false => {}
            }
        }
    }

    /// When the shard's present owner invited its claim, unless it has put that off since.
    pub fn invited_at(&self, shard: ShardId) -> Option<Time> {
        self.invited_at.get(&shard).filter(|(step, _)| self.is_pending(step)).map(|&(_, at)| at)
    }

    /// How many shards the cluster has, with a record or not.
    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn held_at(&self, shard: ShardId) -> Option<Time> {
        self.held_at.get(&shard).copied()
    }

    /// Whether a planned move has yet to happen.
    pub fn is_pending(&self, step: &Move) -> bool {
        self.shard(step.shard).is_some_and(|known| known.record.value.epoch == step.epoch)
    }

    /// Every shard that the records could give this broker a reason to claim.
    pub fn claimable(&self) -> BTreeSet<ShardId> {
        let planned = self.moves.iter().filter(|step| step.to == self.me.name).map(|step| step.shard);
        self.unsettled.iter().copied().chain(planned).collect()
    }

    pub fn set_broker(&mut self, name: NodeName, record: Option<BrokerRecord>, now: Time) {
        match record {
            Some(record) if self.members.get(&name).is_some_and(|member| member.record == record) => {}
            Some(record) => {
                self.members_changed = true;
                self.departed.remove(&name);
                let name_hash = FxBuildHasher.hash_one(name.as_bytes());
                let is_away = self.home.excludes(record.rack.as_ref());
                let (accused_at, suspected_at) = (None, None);
                self.members.insert(
                    name.clone(),
                    Member { name, record, since: now, accused_at, suspected_at, is_away, name_hash },
                );
            }
            None => {
                if self.members.remove(&name).is_some() {
                    self.members_changed = true;
                    self.departed.insert(name, now);
                }
            }
        }
        let at_home = self.members.values().filter(|member| !member.is_away);
        let mut racks: Vec<_> = at_home.map(|member| member.record.rack.as_ref()).collect();
        racks.sort_unstable();
        let main = racks.chunk_by(|one, other| one == other).find(|rack| 2 * rack.len() > racks.len());
        self.main_rack = main.and_then(|rack| rack[0].cloned());
    }

    pub fn tick(&mut self, now: Time) {
        for member in self.members.values_mut() {
            self.members_changed |= member.accused_at.take_if(|at| now - *at >= self.shun_for).is_some();
        }
        if std::mem::take(&mut self.members_changed) {
            for shard in 0..self.shards.len() as u32 {
                self.review(ShardId(shard));
            }
        }
        self.departed.retain(|_, since| now - *since < self.shun_for);
    }

    pub fn named(&self, name: &str) -> Option<&Member> {
        self.members.get(name)
    }

    /// The broker of which this is the present run.
    pub fn running_as(&self, run: ledger::Incarnation) -> Option<&Member> {
        self.members.values().find(|member| member.record.incarnation == run)
    }

    /// Every broker that has a record, in the order of their names.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    /// The present run of each broker.
    pub fn incarnations(&self) -> impl Iterator<Item = ledger::Incarnation> {
        self.members.values().map(|member| member.record.incarnation)
    }

    /// The record of this very run of the broker.
    pub fn member(&self, owner: &Owner) -> Option<&Member> {
        self.named(&owner.name).filter(|member| member.record.incarnation == owner.incarnation)
    }

    /// For how long, as far as this lane can vouch, a broker has had no record.
    pub fn absent_for(&self, name: &str, now: Time) -> Duration {
        let following_since = self.following_since.unwrap_or(now);
        now - self.departed.get(name).map_or(following_since, |&since| since.max(following_since))
    }

    /// Notes that the witnesses have missed a broker for a moment, so that no client is sent to it.
    pub fn suspect(&mut self, owner: &Owner, now: Time) {
        if let Some(member) = self.other_member(owner) {
            member.suspected_at = Some(now);
        }
    }

    /// Notes that the witnesses say that a broker has failed, so that it gets no shards for a while.
    pub fn accuse(&mut self, owner: &Owner, now: Time) {
        self.suspect(owner, now);
        let is_news = self.other_member(owner).is_some_and(|member| member.accused_at.replace(now).is_none());
        self.members_changed |= is_news;
    }

    /// Whether the broker names a rack, and every broker in that has been accused.
    pub fn is_rack_accused(&self, owner: &Owner) -> bool {
        let Some(rack) = self.member(owner).and_then(|member| member.record.rack.as_ref()) else {
            return false;
        };
        let mut in_rack = self.members.values().filter(|member| member.record.rack.as_ref() == Some(rack));
        in_rack.all(|member| member.accused_at.is_some())
    }

    fn other_member(&mut self, owner: &Owner) -> Option<&mut Member> {
        let member = self.members.get_mut(&owner.name)?;
        (member.record.incarnation == owner.incarnation && *owner != self.me).then_some(member)
    }

    /// The brokers that can be given shards.
    pub fn available(&self) -> impl Iterator<Item = (&NodeName, &Member)> {
        self.members.iter().filter(|(_, member)| !member.record.leaving && member.accused_at.is_none())
    }

    /// Where this broker's `lane` stands among all the cluster's lanes.
    pub fn rank_of_lane(&self, lane: u16) -> Rank {
        if !self.members.contains_key(&self.me.name) {
            return Rank::ALONE;
        }
        let lanes_of = |(_, member): (_, &Member)| usize::from(member.record.lanes);
        let before: usize =
            self.members.iter().take_while(|(name, _)| **name != self.me.name).map(lanes_of).sum();
        Rank { index: before + usize::from(lane), lanes: self.members.iter().map(lanes_of).sum() }
    }

    /// This broker's own record, if it is in a position to claim shards.
    pub fn claimant(&self) -> Option<&Member> {
        self.member(&self.me).filter(|member| self.is_following() && !member.record.leaving)
    }

    /// Every broker can work out a shard's order of succession by itself: it is by a hash of the shard
    /// and the broker's name, so that a dead broker's shards spread over all the others.
    ///
    /// The owner's own rack comes last, since it may have died with the owner, and each successor waits for those before
    /// it. That is not so if the rack has most of the brokers: the few others would get all that any of them loses.
    ///
    /// All brokers at home come before any that is away.
    fn precedence_in(&self, shard: ShardId) -> impl Fn(&Member) -> (bool, bool, u64) {
        let owner = self.shard(shard).and_then(|known| self.member(&known.record.value.owner));
        let rack =
            owner.map(|owner| &owner.record.rack).filter(|&rack| rack.is_some() && *rack != self.main_rack);
        move |member| (!member.is_away, rack != Some(&member.record.rack), member.precedence(shard))
    }

    fn successors(&self, shard: ShardId) -> impl Iterator<Item = &Member> {
        let owner = self.shard(shard).map(|known| &known.record.value.owner);
        let is_owner = move |member: &Member| {
            owner.is_some_and(|owner| {
                owner.incarnation == member.record.incarnation && owner.name == member.name
            })
        };
        self.available().map(|(_, member)| member).filter(move |member| !is_owner(member))
    }

    pub fn first_successor(&self, shard: ShardId) -> Option<&Member> {
        let precedence = self.precedence_in(shard);
        self.successors(shard).max_by_key(|member| precedence(member))
    }

    /// The broker after this one in the shard's order, unless this is among the last. The owner keeps its place here,
    /// because brokers may disagree on who that is.
    pub fn next_to_ask(&self, shard: ShardId) -> Option<&Member> {
        let mine = self.member(&self.me)?.precedence(shard);
        let members = || self.available().map(|(_, member)| member);
        let asked = members().filter(|member| member.precedence(shard) >= mine).count();
        let later = members().filter(|member| member.precedence(shard) < mine);
        later.max_by_key(|member| member.precedence(shard)).filter(|_| asked < SEARCHED)
    }

    /// The first successor that runs another build than this broker does.
    pub fn first_successor_of_another_build(&self, shard: ShardId) -> Option<&NodeName> {
        let own = &self.member(&self.me)?.record.build;
        let others = self.available().filter(|(_, member)| member.record.build != *own);
        others.max_by_key(|(_, member)| member.precedence(shard)).map(|(name, _)| name)
    }

    /// How many successors come before this broker, counting no further than `limit`.
    pub fn rank(&self, shard: ShardId, limit: usize) -> usize {
        if probe::planted(probe::Bug::WaitForHome) && self.member(&self.me).is_some_and(|me| me.is_away) {
            return limit.min(1000);
        }
        self.before_me(shard).take(limit).count()
    }

    /// The same among those at home, or among those away, whichever this broker is. All of home can fail at once.
    fn rank_on_own_side(&self, shard: ShardId, limit: usize) -> usize {
        let is_away = self.member(&self.me).is_some_and(|me| me.is_away);
        self.before_me(shard).filter(|member| member.is_away || !is_away).take(limit).count()
    }

    fn before_me(&self, shard: ShardId) -> impl Iterator<Item = &Member> {
        let precedence = self.precedence_in(shard);
        let mine = self.member(&self.me).map(&precedence);
        self.successors(shard).filter(move |member| Some(precedence(member)) > mine)
    }
}

impl Member {
    fn precedence(&self, shard: ShardId) -> u64 {
        // SplitMix64's finaliser: every bit of the name and of the shard moves every bit of the result.
        let mut mixed = self.name_hash.wrapping_add(u64::from(shard.0).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Incarnation, Revision};

    use super::*;

    /// How many of its 1,200 shards each broker would get from the first. A name begins with its rack.
    fn heirs(names: &[&str]) -> Vec<usize> {
        let owner = |name: &str| Owner { name: name.into(), incarnation: Incarnation(1) };
        let share = |me: &&str| {
            let mut directory = Directory::new(owner(me), 1200, Duration::ZERO);
            for &name in names {
                let (host, port, http_port, leaving, build) = Default::default();
                let (incarnation, rack) = (Incarnation(1), Some(name[..1].into()));
                let record =
                    BrokerRecord { incarnation, host, port, lanes: 1, http_port, leaving, build, rack };
                directory.set_broker(name.into(), Some(record), Time(0));
            }
            let is_first = |&shard: &ShardId| {
                let value = ShardRecord::unused(owner(names[0]));
                directory.set_shard(shard, Versioned { revision: Revision(1), value }, Time(0));
                let is_first = directory.rank(shard, 1) == 0;
                assert_eq!(is_first, directory.first_successor(shard).unwrap().name == *me);
                is_first
            };
            (0..1200).map(ShardId).filter(is_first).count()
        };
        names[1..].iter().map(share).collect()
    }

    #[test]
    fn a_brokers_shards_go_evenly_to_the_other_racks() {
        let heirs = heirs(&["a1", "a2", "b1", "b2", "c1", "c2"]);
        assert!(heirs[0] == 0 && heirs[1..].iter().all(|share| (260..340).contains(share)), "{heirs:?}");
    }

    #[test]
    fn a_rack_with_most_of_the_brokers_succeeds_its_own() {
        let heirs = heirs(&["a1", "a2", "a3", "a4", "b1"]);
        assert!(heirs.iter().all(|share| (260..340).contains(share)), "{heirs:?}");
    }
}
