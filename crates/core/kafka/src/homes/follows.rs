//! Asking topics' owners to have their subscriptions follow commits. A letter may be lost, so each is repeated until it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lane::ClientId;
use ledger::Time;
use probe::Bug;
use smol_str::SmolStr;
use topics::groups::{Follow, Followed};
use topics::stored::GroupPartition;

use crate::context::Cx;

/// A letter is repeated after the first of these, and then after ever longer, up to the second.
const REPEAT: (Duration, Duration) = (Duration::from_millis(25), Duration::from_secs(2));
/// So many letters for which no call waits are unanswered at most.
const BACKGROUND_MAX: usize = 2048;

/// A group by its key in its home, and one of its partitions.
pub type Subject = (SmolStr, GroupPartition);

enum Purpose {
    Call(ClientId),
    Background(Subject),
}

struct Open {
    follow: Follow,
    purpose: Purpose,
    again_at: Time,
    wait: Duration,
}

#[derive(Default)]
pub struct Follows {
    open: BTreeMap<u64, Open>,
    schedule: BTreeSet<(Time, u64)>,
    /// The questions of each connection's first call, with their answers.
    of_calls: BTreeMap<ClientId, BTreeMap<u64, Option<Followed>>>,
    /// The partitions that each connection's first call is about to commit, and how many calls each such partition has.
    pins: BTreeMap<ClientId, Vec<Subject>>,
    pinned: BTreeMap<Subject, usize>,
    /// The partitions of each group whose holds may differ from their records.
    due: BTreeMap<SmolStr, BTreeSet<GroupPartition>>,
    /// The letters whose causes are not durable yet, by the number under which their home will say that they are.
    unsaved: BTreeMap<u64, Vec<(Subject, Follow)>>,
    /// Those that may be sent. Only the latest of each partition matters.
    wanted: BTreeMap<Subject, Follow>,
    /// Those that have a letter on its way, with the next one.
    under_way: BTreeMap<Subject, Option<Follow>>,
}

impl Follows {
    /// Asks for a connection's first call, and returns the number of the question.
    pub fn ask(&mut self, client: ClientId, follow: Follow, cx: &mut Cx) -> u64 {
        let number = self.open(follow, Purpose::Call(client), cx);
        self.of_calls.entry(client).or_default().insert(number, None);
        number
    }

    pub fn answer(&self, client: ClientId, number: u64) -> Option<Followed> {
        *self.of_calls.get(&client)?.get(&number)?
    }

    /// Keeps a hold from being loosened while a connection's first call may yet commit there.
    pub fn pin(&mut self, client: ClientId, subject: Subject) {
        *self.pinned.entry(subject.clone()).or_default() += 1;
        self.pins.entry(client).or_default().push(subject);
    }

    /// Ends a call's questions and its pins, whatever has become of it.
    pub fn forget(&mut self, client: ClientId) {
        for subject in self.pins.remove(&client).unwrap_or_default() {
            let count = self.pinned.remove(&subject).expect("it was pinned") - 1;
            self.pinned.extend((count > 0).then(|| (subject.clone(), count)));
            self.mark(subject);
        }
        for number in self.of_calls.remove(&client).unwrap_or_default().into_keys() {
            self.close(number);
        }
    }

    /// Notes that a hold may differ from its record. One that is pinned is noted when its last call ends.
    pub fn mark(&mut self, subject: Subject) {
        if !self.pinned.contains_key(&subject) {
            self.due.entry(subject.0).or_default().insert(subject.1);
        }
    }

    /// One group's holds that have been noted so, but for those that have been pinned since.
    pub fn take_due(&mut self) -> Option<(SmolStr, Vec<GroupPartition>)> {
        let (key, partitions) = self.due.pop_first()?;
        let free = partitions.into_iter().filter(|it| !self.pinned.contains_key(&(key.clone(), it.clone())));
        Some((key.clone(), free.collect()))
    }

    fn want(&mut self, subject: Subject, follow: Follow) {
        match self.under_way.get_mut(&subject) {
            Some(next) => *next = Some(follow),
            None => drop(self.wanted.insert(subject, follow)),
        }
    }

    /// Has these letters sent, sooner or later, once the answer with this number has said that their causes are durable.
    pub fn want_after(&mut self, number: u64, follows: Vec<(Subject, Follow)>) {
        if probe::planted(Bug::HoldLoosenedBeforeDurable) {
            return follows.into_iter().for_each(|(subject, follow)| self.want(subject, follow));
        }
        self.unsaved.insert(number, follows);
    }

    /// Gives up the letters that are meant.
    pub fn give_up(&mut self, is_meant: impl Fn(&Subject) -> bool) {
        self.wanted.retain(|subject, _| !is_meant(subject));
        self.unsaved.retain(|_, follows| {
            follows.retain(|(subject, _)| !is_meant(subject));
            !follows.is_empty()
        });
        self.under_way.retain(|subject, _| !is_meant(subject));
        let meant = self
            .open
            .iter()
            .filter(|(_, open)| matches!(&open.purpose, Purpose::Background(it) if is_meant(it)));
        for number in Vec::from_iter(meant.map(|(&number, _)| number)) {
            self.close(number);
        }
    }

    /// Takes the answers that have come, and sends what is due. Returns the answers for which no call waits.
    pub fn advance(&mut self, cx: &mut Cx) -> Vec<(Subject, Follow, Followed)> {
        let mut answered = Vec::new();
        for (number, answer) in cx.lane.take_followed() {
            for (subject, follow) in self.unsaved.remove(&number).unwrap_or_default() {
                self.want(subject, follow);
            }
            let Some(Open { follow, purpose, .. }) = self.close(number) else { continue };
            match purpose {
                Purpose::Call(client) => {
                    self.of_calls.entry(client).or_default().insert(number, Some(answer));
                    cx.agenda.stirred.insert(client);
                }
                Purpose::Background(subject) => {
                    self.wanted.extend(
                        self.under_way.remove(&subject).flatten().map(|next| (subject.clone(), next)),
                    );
                    answered.push((subject, follow, answer));
                }
            }
        }
        while self.under_way.len() < BACKGROUND_MAX
            && let Some((subject, follow)) = self.wanted.pop_first()
        {
            self.under_way.insert(subject.clone(), None);
            self.open(follow, Purpose::Background(subject), cx);
        }
        while let Some(&(_, number)) = self.schedule.first().filter(|&&(at, _)| at <= cx.now()) {
            let open = self.close(number).expect("what is scheduled is open");
            self.send(number, Open { wait: (2 * open.wait).min(REPEAT.1), ..open }, cx);
        }
        answered
    }

    /// When [`Self::advance`] must next be called.
    pub fn deadline(&self) -> Time {
        let may_send = !self.wanted.is_empty() && self.under_way.len() < BACKGROUND_MAX;
        if may_send || !self.due.is_empty() {
            Time::default()
        } else {
            self.schedule.first().map_or(Time::NEVER, |&(at, _)| at)
        }
    }

    fn open(&mut self, mut follow: Follow, purpose: Purpose, cx: &mut Cx) -> u64 {
        let number = cx.fresh_id();
        follow.asker.1 = number;
        self.send(number, Open { follow, purpose, again_at: Time::NEVER, wait: REPEAT.0 }, cx);
        number
    }

    fn send(&mut self, number: u64, open: Open, cx: &mut Cx) {
        cx.lane.post_follow(open.follow.clone());
        let again_at = cx.now() + open.wait;
        self.schedule.insert((again_at, number));
        self.open.insert(number, Open { again_at, ..open });
    }

    fn close(&mut self, number: u64) -> Option<Open> {
        self.open.remove(&number).inspect(|open| _ = self.schedule.remove(&(open.again_at, number)))
    }
}
