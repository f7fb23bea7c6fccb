//! The homes that a lane has, with what is not durable of their groups. All of that is dropped when a home moves.

pub mod follows;
pub mod holds;
pub mod membership;

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use budget::Charge;
use kafka_protocol::ResponseError as Code;
use lane::ClientId;
use ledger::{GenerationId, Time};
use probe::Bug;
use records::{HOMES, TopicName};
use smol_str::SmolStr;
use topics::StoredGroup;
pub use topics::groups::home_of;
use topics::stored::{GroupRecord, SavedGroup, SavedMember};

use self::follows::Follows;
use self::membership::Membership;
use crate::context::{Cx, Order};

/// What a group, a member or an offset takes beside its names and its bytes. It is kept twice, and is in snapshots.
const PART_BYTES: usize = 1024;
/// The owner of a group that no application has used yet. No token has such a subject.
pub const NOBODY_YET: &str = "\0";

/// A group by its key, which is its namespace, a slash and its name.
pub struct Group {
    pub membership: Membership,
    /// The connections whose first calls wait for it to change.
    pub waiting: BTreeSet<ClientId>,
    /// The last generation all of whose assigned topics are known to be held.
    pub held_generation: Option<i32>,
    /// What it has in the schedule.
    deadline: Time,
    charge: Charge,
}

#[derive(Default)]
pub struct Homes {
    /// The tenure of each home that this lane has loaded, by its topic.
    tenures: BTreeMap<TopicName, GenerationId>,
    groups: BTreeMap<SmolStr, Group>,
    schedule: BTreeSet<(Time, SmolStr)>,
    pub follows: Follows,
    /// Counts the commits.
    commits: u64,
    /// When groups last left this lane with their home.
    pub lost_at: Option<Time>,
}

/// The namespace and the name in a key. A name may have slashes, and a namespace has just one.
pub fn split(key: &str) -> (&str, &str) {
    let (slash, _) = key.match_indices('/').nth(1).expect("a key begins with a namespace");
    (&key[..slash], &key[slash + 1..])
}

impl Homes {
    /// Makes sure that a home is loaded, and returns its tenure. It is pending while it is being taken over or created.
    pub fn enter(&mut self, home: &TopicName, cx: &mut Cx) -> Poll<Result<GenerationId, Code>> {
        if let Some(tenure) = self.refresh(home, cx) {
            return Poll::Ready(Ok(tenure));
        }
        if cx.lane.claim_for(home) {
            cx.order(Order::CreateHome(home.clone()));
        } else if cx.lane.lane_for(home).is_some_and(|lane| Some(lane) != cx.lane.own_address()) {
            return Poll::Ready(Err(Code::NotCoordinator));
        }
        Poll::Pending
    }

    /// Every group that is loaded and whose key begins so.
    pub fn beginning_with<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a SmolStr, &'a Group)> {
        self.groups.range(SmolStr::from(prefix)..).take_while(move |(key, _)| key.starts_with(prefix))
    }

    pub fn group(&mut self, key: &str) -> Option<&mut Group> {
        self.groups.get_mut(key)
    }

    /// A group that is made for this subject if it is new. It lasts only if it then gets a member or an offset.
    pub fn group_for(&mut self, key: &SmolStr, subject: &str, cx: &mut Cx) -> &mut Group {
        let saved = || SavedGroup { subject: subject.into(), ..SavedGroup::default() };
        self.groups.entry(key.clone()).or_insert_with(|| Group::new(key, saved(), false, cx))
    }

    /// The count for the serial of a new commit.
    pub fn next_count(&mut self) -> u64 {
        self.commits += 1;
        self.commits
    }

    /// Call it whenever a group may have changed. Its home must have been entered in this turn.
    pub fn settle(&mut self, key: &SmolStr, cx: &mut Cx) {
        let Some(group) = self.groups.get_mut(key) else { return };
        if group.membership.take_change() {
            cx.agenda.stirred.append(&mut group.waiting);
        }
        let mut store = cx.lane.group_store(&home_of(key)).expect("it has been entered");
        let stored = store.groups().get(key);
        let (partitions, metadata_bytes) =
            stored.map_or((0, 0), |it| (it.commits().len() + it.releases().len(), it.metadata_bytes()));
        self.schedule.remove(&(group.deadline, key.clone()));
        if group.membership.group().members.is_empty() && partitions == 0 {
            if stored.is_some() {
                store.change(key, GroupRecord::Deleted);
            }
            self.groups.remove(key);
            return;
        }
        if let Some(saved) = group.membership.take_unsaved() {
            store.change(key, GroupRecord::Settled(saved));
        }
        for id in group.membership.take_gone() {
            if store.groups().get(key).is_some_and(|it| it.settled().members.iter().any(|it| it.id == id)) {
                store.change(key, GroupRecord::Left(id));
            }
        }
        // During a rebalance the saved members may be the larger.
        let saved = store.groups().get(key).map_or(0, |it| memory_of_members(it.settled()));
        let members = saved.max(memory_of_members(group.membership.group()));
        group.charge.set(memory_for(1 + partitions, metadata_bytes) + members);
        group.deadline = group.membership.deadline();
        self.schedule.insert((group.deadline, key.clone()));
    }

    pub fn forget_questions_of(&mut self, client: ClientId) {
        self.follows.forget(client);
    }

    /// Runs the timers that are due, and takes the owners' answers.
    pub fn advance(&mut self, cx: &mut Cx) {
        while self.schedule.first().is_some_and(|(at, _)| *at <= cx.now()) {
            let (_, key) = self.schedule.pop_first().expect("it has just been seen");
            if self.refresh(&home_of(&key), cx).is_some()
                && let Some(group) = self.groups.get_mut(&key)
            {
                group.membership.advance(cx.now());
                self.settle(&key, cx);
            }
        }
        for ((key, partition), follow, answer) in self.follows.advance(cx) {
            if self.refresh(&home_of(&key), cx).is_some() {
                self.on_followed(&key, partition, &follow, answer, cx);
            }
        }
        for reminder in cx.lane.take_reminders() {
            self.on_reminder(reminder, cx);
        }
        self.derive_holds(cx);
    }

    /// When [`Self::advance`] must next be called.
    pub fn deadline(&self) -> Time {
        self.schedule.first().map_or(Time::NEVER, |&(at, _)| at).min(self.follows.deadline())
    }

    /// Loads the homes that this lane has taken over, so that their members expire and their commits are followed.
    pub fn review(&mut self, cx: &mut Cx) {
        for home in (0..HOMES).map(TopicName::of_home) {
            if self.tenures.contains_key(&home) || cx.lane.has_groups(&home) {
                self.refresh(&home, cx);
            }
        }
    }

    /// Drops what is left of an earlier tenure of a home, and loads the present one. Returns that, if the lane has the home.
    fn refresh(&mut self, home: &TopicName, cx: &mut Cx) -> Option<GenerationId> {
        let tenure = cx.lane.group_store(home).map(|store| store.tenure());
        if tenure == self.tenures.get(home).copied() {
            return tenure;
        }
        if self.tenures.remove(home).is_some() {
            self.follows.give_up(|(key, _)| home_of(key) == *home);
            for (key, mut group) in self.groups.extract_if(.., |key, _| home_of(key) == *home) {
                self.schedule.remove(&(group.deadline, key));
                self.lost_at = Some(cx.now());
                cx.agenda.stirred.append(&mut group.waiting);
            }
        }
        self.tenures.insert(home.clone(), tenure?);
        let copy = |(key, group): (&SmolStr, &StoredGroup)| {
            let partitions = group.commits().keys().chain(group.releases().keys());
            (
                key.clone(),
                group.settled().clone(),
                group.must_rebalance(),
                Vec::from_iter(partitions.cloned()),
            )
        };
        for (key, saved, must_rebalance, partitions) in
            Vec::from_iter(cx.lane.group_store(home)?.groups().iter().map(copy))
        {
            // The last owner may have gone before its last records were followed.
            if !probe::planted(Bug::SuccessorLeavesHolds) {
                partitions.into_iter().for_each(|partition| self.follows.mark((key.clone(), partition)));
            }
            self.groups.insert(key.clone(), Group::new(&key, saved, must_rebalance, cx));
            self.settle(&key, cx);
        }
        tenure
    }
}

impl Group {
    fn new(key: &str, saved: SavedGroup, must_rebalance: bool, cx: &mut Cx) -> Self {
        let [fixed, _] = cx.lane.device_accounts(split(key).0);
        let membership = Membership::load(saved, must_rebalance, cx.now());
        Self {
            membership,
            waiting: BTreeSet::new(),
            held_generation: None,
            deadline: Time::NEVER,
            charge: fixed.charge(0),
        }
    }

    /// Whether its namespace has memory for so many more members or offsets, and so many bytes.
    pub fn has_room_for(&self, parts: usize, bytes: usize) -> bool {
        (parts, bytes) == (0, 0) || self.charge.account().admits(memory_for(parts, bytes))
    }
}

/// What a member has brought when it joined. Its ID repeats its client's name.
pub fn bytes_of(member: &SavedMember) -> usize {
    let protocols = member.protocols.iter().map(|(name, bytes)| name.len() + bytes.len());
    2 * member.client.len() + member.instance.as_ref().map_or(0, SmolStr::len) + protocols.sum::<usize>()
}

fn memory_of_members(group: &SavedGroup) -> usize {
    memory_for(group.members.len(), group.members.iter().map(|it| bytes_of(it) + it.assignment.len()).sum())
}

fn memory_for(parts: usize, bytes: usize) -> usize {
    parts * PART_BYTES + 3 * bytes
}
