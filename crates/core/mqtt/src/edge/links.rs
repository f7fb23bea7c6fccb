//! The topics that one connection uses, and what its token allows there.

use std::ops::{Index, IndexMut};

use budget::Charge;
use ledger::Level;
use mqtt_proto::v5::DisconnectReasonCode as Code;
use records::TopicName;
use security::{Pass, Right};
use smallvec::SmallVec;

use super::ids::{LinkIndex, LinkNumber, Origin};
use super::link::{Identity, Link, Stage};
use super::socket::{Cx, Refusal, Socket};
use crate::home::too_many_topics;
use crate::names::topic_of;

/// A connection's ways to its device and to its topics.
pub struct Links {
    pub socket: Socket,
    pub me: Identity,
    /// Present if clients must show tokens.
    pub pass: Option<Box<Pass>>,
    /// A vehicle has one, which then lies in its connection's memory.
    pub all: SmallVec<[Link; 1]>,
    /// How many there may be.
    pub places: usize,
    /// How often any has been used.
    pub uses: u64,
    /// What the connection keeps, beside its messages.
    pub kept: Charge,
}

impl Index<LinkIndex> for Links {
    type Output = Link;

    fn index(&self, index: LinkIndex) -> &Link {
        &self.all[usize::from(index.0)]
    }
}

impl IndexMut<LinkIndex> for Links {
    fn index_mut(&mut self, index: LinkIndex) -> &mut Link {
        &mut self.all[usize::from(index.0)]
    }
}

impl Links {
    pub fn indexes(&self) -> impl Iterator<Item = LinkIndex> + Clone + use<> {
        (0..self.all.len() as u8).map(LinkIndex)
    }

    /// That of the deliveries which the link with this index brings now.
    pub fn origin(&self, index: LinkIndex) -> Origin {
        Origin { index, number: self[index].number, guest: self[index].guest }
    }

    /// The topic that has a name or a filter, if the token has this right on it.
    pub fn allowed_topic(&self, name: &str, right: Right, cx: &mut Cx) -> Result<TopicName, Refusal> {
        let topic = topic_of(&self.me.session.namespace, name, self.me.levels);
        let topic = topic.map_err(|reason| Refusal::new(Code::TopicNameInvalid, reason))?;
        self.check(&topic, right, cx).map(|()| topic)
    }

    pub fn check(&self, topic: &TopicName, right: Right, cx: &mut Cx) -> Result<(), Refusal> {
        let Some(pass) = self.pass.as_ref().filter(|pass| !pass.rights.allow_on(topic, &[right])) else {
            return Ok(());
        };
        Err(self.forbid(pass, &format!("the right {right:?} on {topic}"), cx))
    }

    /// A session is charged to its namespace, so a token must have some business there.
    pub fn check_namespace(&self, cx: &mut Cx) -> Result<(), Refusal> {
        let namespace = &self.me.session.namespace;
        match self
            .pass
            .as_ref()
            .filter(|pass| !pass.rights.allow_within(namespace, &[Right::Produce, Right::Consume]))
        {
            Some(pass) => Err(self.forbid(
                pass,
                &format!("rights in {namespace}; give its namespace as the user name"),
                cx,
            )),
            None => Ok(()),
        }
    }

    fn forbid(&self, pass: &Pass, lack: &str, cx: &mut Cx) -> Refusal {
        let reason = format!("the token of {} lacks {lack}", pass.subject);
        cx.driver.report_forbidden(self.socket.client, &pass.subject, &reason);
        Refusal::new(Code::NotAuthorized, reason)
    }

    /// The index of the link to the topic that has a name or a filter, if there is one.
    pub fn find(&self, name: &str) -> Option<LinkIndex> {
        self.indexes().find(|&index| self[index].namer.covers(name))
    }

    /// The link with this index is now the last that would give up its place.
    pub fn note_use(&mut self, index: LinkIndex) {
        self.uses += 1;
        self[index].used_at = self.uses;
    }

    /// The same for a use that needs this right. The link is added if it is new.
    pub fn open(&mut self, name: &str, right: Right, cx: &mut Cx) -> Result<LinkIndex, Refusal> {
        let known = self.find(name);
        let index = match known.filter(|&index| right == Right::Produce && self[index].may_publish) {
            Some(index) => index,
            None => {
                let topic = self.allowed_topic(name, right, cx)?;
                known.map_or_else(|| self.make_room_for(topic, cx), Ok)?
            }
        };
        self.note_use(index);
        self[index].may_publish |= right == Right::Produce;
        Ok(index)
    }

    /// Returns the index of its new link.
    fn make_room_for(&mut self, topic: TopicName, cx: &Cx) -> Result<LinkIndex, Refusal> {
        if !self.is_full() {
            self.add(topic, Stage::Absent, cx);
            return Ok(LinkIndex(self.all.len() as u8 - 1));
        }
        let left = self.find_left().filter(|_| cx.lane.level() >= Level::TWO);
        let index = left.ok_or_else(|| Refusal::new(Code::QuotaExceeded, too_many_topics()))?;
        self.replace(index, topic, cx);
        Ok(index)
    }

    /// Where all names share a topic, that is joined at once. The device's first packet then takes effect as quickly as
    /// any other, and in the order in which several devices have sent theirs.
    pub fn join_common_topic(&mut self, cx: &Cx) {
        let rights = [Right::Produce, Right::Consume];
        if (self.me.levels, self.all.len()) == (0, 0)
            && let Ok(topic) = topic_of(&self.me.session.namespace, "", 0)
            && self.pass.as_ref().is_none_or(|pass| pass.rights.allow_on(&topic, &rights))
        {
            self.add(topic, Stage::Joining, cx);
        }
    }

    /// Begins the runs that are missing. A token that lacks the right gets none, and its messages wait until it has that.
    pub fn begin_runs(&mut self, cx: &Cx) {
        for link in self.all.iter_mut().filter(|link| link.lacks_run()) {
            if may_consume(self.pass.as_deref(), &link.topic) {
                link.begin_run(cx.lane);
            }
        }
    }

    /// Lets the filters that have waited for a right be put back, once it is granted. Returns whether there are any.
    pub fn note_grants(&mut self) -> bool {
        let mut has_any = false;
        for link in self.all.iter_mut().filter(|link| link.awaits_right) {
            link.awaits_right = !may_consume(self.pass.as_deref(), &link.topic);
            has_any |= !link.restorable().is_empty();
        }
        has_any
    }

    pub fn add(&mut self, topic: TopicName, stage: Stage, cx: &Cx) -> &mut Link {
        self.kept.set(self.kept.amount() + size_of::<Link>() + 2 * topic.as_str().len());
        self.all.reserve_exact(1);
        self.all.push(Link::new(topic, (LinkNumber(self.all.len() as u64), self.me.levels), stage, cx.lane));
        self.all.last_mut().expect("it has just been added")
    }
}

pub fn may_consume(pass: Option<&Pass>, topic: &TopicName) -> bool {
    pass.is_none_or(|pass| pass.rights.allow_on(topic, &[Right::Consume]))
}
