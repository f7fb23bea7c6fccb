//! Getting a producer's or a consumer's attach to its topic.
//!
//! A refusal sends a stock client into a backoff that can double an outage. So an attach that comes during a takeover
//! waits until the shard is ready. One that would create a topic, or brings a schema, also waits until the catalogue
//! has admitted it, so that the catalogue lists every topic that a shard has. So does one to a topic that a deletion
//! holds. The first producers of a watched topic
//! then wait for a moment more, so that its consumers come first. A new subscription on the first partition of a topic that
//! has grown waits until the added partitions have bookmarks for it. A producer of an added partition waits until the lane
//! has heard of the growth, if its deduplication depends on that. Any client of a partition whose growth may have been
//! lost waits until that has the topic's subscriptions. All of them wait in their shard's `Waitlist`.

use std::collections::BTreeMap;

use ledger::{Now, ShardId, Time};
use records::catalogue::{Admission, Answer, Refusal, SchemaUse};
use records::{SchemaVersion, TopicName, TopicPath};
use topics::admin::{Outcome, RequestId};
use topics::{Attach, Event, RefusalKind, Role, Wait, WaitingAttach};

use crate::catalogue::{AdmissionId, BatchId, Catalogue};
use crate::port::{Protocol, Response};
use crate::shards::{OUT_OF_ROOM, Open, OwnedShard, Shards};

/// The parts of a lane that an attach passes through.
pub struct Attaching<'a, P> {
    pub shards: &'a mut Shards,
    pub catalogue: &'a mut Catalogue,
    pub now: Now,
    pub out: &'a mut P,
}

impl<P: Protocol> Attaching<'_, P> {
    /// Charges a new attach to its namespace and ends any earlier one with its id, unless it has to be refused.
    pub fn accept(&mut self, shard: ShardId, attach: Attach, until: Time) -> Option<WaitingAttach> {
        let Attach { address, request_id, .. } = attach;
        let route = self.shards.routes.get(address);
        let accepted = if route.is_some_and(|route| route.shard != shard) {
            Err(RefusalKind::NotAllowed.because("this id is in use for another topic; close it first"))
        } else if self.shards.room.is_out() && matches!(attach.role, Role::Producer(_)) {
            Err(RefusalKind::TryAgain.because(OUT_OF_ROOM))
        } else {
            WaitingAttach::new(attach, until, &mut self.shards.shared.budgets)
        };
        if route.is_some_and(|route| route.shard == shard) {
            self.shards.overtake(shard, address, self.now, self.out);
            if accepted.is_err() {
                // A client that is refused ignores the receipts of its earlier attachment, but still answers pings.
                self.shards.withdraw(shard, address, self.now, self.out);
            }
            self.shards.with_topics(shard, self.now, self.out, |topics, cx| topics.note_repeat(address, cx));
        }
        accepted.map_err(|refusal| self.out.emit(address, Event::Refused(request_id, refusal))).ok()
    }

    /// Sends an accepted attach on its way, or refuses it if this lane does not serve its shard.
    pub fn begin(&mut self, shard: ShardId, waiting: WaitingAttach) {
        match self.shards.table.touch(shard).filter(|owned| !owned.is_isolated) {
            Some(owned) if owned.is_ready() => self.release(shard, [waiting]),
            Some(owned) => {
                self.shards.routes.add(waiting.attach.address, shard);
                owned.waitlist.push(waiting, Wait::Shard);
            }
            None => self.shards.turn_away(shard, [waiting], self.now, self.out),
        }
    }

    /// Hands attaches to a shard that is ready, or has them wait for the catalogue.
    pub fn release(&mut self, shard: ShardId, attaches: impl IntoIterator<Item = WaitingAttach>) {
        for mut waiting in attaches {
            let attach = &waiting.attach;
            if !attach.asks_about().is_empty() {
                self.shards
                    .with_topics(shard, self.now, self.out, |topics, cx| topics.tell_stored(waiting, cx));
                continue;
            }
            let open = self.shards.table.get(shard).and_then(OwnedShard::open);
            let is_known = open.is_some_and(|open| open.topics.has(&attach.topic));
            let is_held = open.is_some_and(|open| open.topics.is_held(&attach.topic));
            let feeds_made = open.map_or(0, |open| open.topics.feeds_made());
            let requires_schema = matches!(attach.role, Role::Producer(_))
                && self.shards.shared.policies.caps_of(&attach.topic).requires_schema == Some(true);
            let wants_translation = matches!(attach.role, Role::Producer(_))
                && (attach.schema.is_some()
                    || open.is_some_and(|open| open.topics.wants_translation(&attach.topic)));
            let needs_no_check = attach.schema.is_none() && !requires_schema && !wants_translation;
            let remembered = open
                .filter(|open| {
                    self.catalogue.has_lost_store() && !open.topics.wants_translation(&attach.topic)
                })
                .and_then(|open| open.admitted.version_for(attach));
            if is_known
                && !is_held
                && (needs_no_check || remembered.is_some())
                && !self.may_lack_its_rule(attach)
            {
                self.pass(shard, waiting, remembered);
            } else if let Err(refusal) = topics::validate(attach, &self.shards.shared) {
                self.shards.withdraw(shard, attach.address, self.now, self.out);
                waiting.refuse(refusal, self.out);
            } else if self.shards.routes.add(attach.address, shard).is_some() {
                let may_share =
                    is_known && !is_held && !waiting.asks_alone && !self.may_lack_its_rule(attach);
                if let Some(schema) =
                    attach.schema.as_ref().filter(|_| may_share && self.catalogue.recognitions.has_room())
                {
                    let batch = self.catalogue.recognitions.join(shard, &attach.topic, schema);
                    waiting.note_question(feeds_made);
                    self.hold(shard, waiting, Wait::Recognition(batch));
                    continue;
                }
                let usage = match attach.role {
                    Role::Producer(_) => SchemaUse::Write,
                    Role::Consumer(_) => SchemaUse::Read,
                };
                let admission = Admission {
                    topic: attach.topic.path().into(),
                    // A producer that has waited for consumers is admitted afresh, since its topic may have been
                    // deleted. But the topic is not announced as new a second time.
                    is_new: !is_known && waiting.wait != Wait::HeadStart,
                    may_create: attach.may_create_topic,
                    schema: attach.schema.clone().map(|schema| (schema, usage)),
                    requires_schema,
                    wants_translation,
                    reach: attach.reach,
                };
                let Some(asked) = self.catalogue.ask_admission(shard, admission, feeds_made) else {
                    self.hold(shard, waiting, Wait::Shard);
                    continue;
                };
                waiting.note_question(asked.feeds_made);
                self.hold(shard, waiting, Wait::Catalogue(asked.id.0));
            }
        }
    }

    /// Has the catalogue list the topics to which a salvage has given names, as a client's first attach would.
    pub fn list_salvaged(&mut self, shard: ShardId) {
        let Some(open) = self.shards.table.get(shard).and_then(OwnedShard::open) else { return };
        for topic in open.topics.salvaged(&self.shards.shared) {
            self.catalogue.ask_admission(
                shard,
                Admission::plain(topic.path().into()),
                open.topics.feeds_made(),
            );
        }
    }

    /// Disregards the admissions to a topic that are under way, because they may have been granted before its
    /// deletion was recorded. The next tick asks again.
    pub fn forget_admissions(&mut self, shard: ShardId, topic: &TopicName) {
        self.catalogue.forget_admissions(&topic.path());
        if let Some(open) = self.open_mut(shard) {
            open.admitted.forget(topic);
        }
        self.ask_again(shard, |other| other == topic);
    }

    /// The same for all that a shard has of a namespace.
    pub fn forget_admissions_in(&mut self, shard: ShardId, namespace: &str) {
        self.catalogue.forget_admissions_in(namespace);
        if let Some(open) = self.open_mut(shard) {
            open.admitted.forget_namespace(namespace);
        }
        self.ask_again(shard, |topic| topic.namespace() == namespace);
    }

    fn ask_again(&mut self, shard: ShardId, is_chosen: impl Fn(&TopicName) -> bool) {
        let Some(owned) = self.shards.table.touch(shard) else { return };
        owned.waitlist.start_over(None, |waiting| is_chosen(&waiting.attach.topic));
    }

    /// Takes the catalogue's answer. Without one, or during a deletion, the attaches go on waiting, and the next tick
    /// asks again.
    pub fn on_admission(&mut self, shard: ShardId, id: AdmissionId, answer: Option<Answer>) {
        let Some(owned) = self.shards.table.touch(shard) else { return };
        let Some(answer) = answer.filter(|answer| !matches!(answer, Answer::Refused(Refusal::NotNow(_))))
        else {
            return owned.waitlist.start_over(Some(Wait::Catalogue(id.0)), |_| true);
        };
        for mut waiting in owned.waitlist.take_waiting(Wait::Catalogue(id.0), |_| true) {
            let Attach { address, request_id, .. } = waiting.attach;
            match &answer {
                Answer::Admitted { is_partition: true, .. } if self.may_lack_its_rule(&waiting.attach) => {
                    self.hold(shard, waiting, Wait::Shard);
                }
                Answer::Admitted { version, watchers, translation, .. } => {
                    waiting.translation.clone_from(translation);
                    self.catalogue.head_starts.begin(&waiting.attach.topic, *watchers, self.now.time);
                    self.pass(shard, waiting, *version);
                }
                Answer::Refused(refusal) => {
                    if let Some(open) = self.open_mut(shard) {
                        open.admitted.forget_schema_of(&waiting.attach);
                    }
                    self.shards.withdraw(shard, address, self.now, self.out);
                    self.out.respond(
                        address.client,
                        Response::AttachRefused(address.attachment, request_id, refusal),
                    );
                }
                Answer::Partitions(_)
                | Answer::Recognised(_)
                | Answer::Topics(_)
                | Answer::Changes(_)
                | Answer::Schema(..) => {
                    unreachable!("{answer:?} does not answer an admission")
                }
            }
        }
    }

    /// Passes on a batch's attaches to the topics in which its schema was `found`. The others ask for admission.
    pub fn on_recognition(&mut self, id: BatchId, found: &BTreeMap<TopicPath, SchemaVersion>) {
        for shard in self.catalogue.recognitions.finish(id) {
            let Some(owned) = self.shards.table.touch(shard) else { continue };
            for mut waiting in owned.waitlist.take_waiting(Wait::Recognition(id), |_| true) {
                let (topic, open) =
                    (&waiting.attach.topic, self.shards.table.get(shard).and_then(OwnedShard::open));
                let is_still_there =
                    open.is_some_and(|open| open.topics.has(topic) && !open.topics.is_held(topic));
                if let Some(&version) = found
                    .get(&*topic.path())
                    .filter(|_| is_still_there && !self.may_lack_its_rule(&waiting.attach))
                {
                    waiting.translation = Some(Vec::new());
                    self.pass(shard, waiting, Some(version));
                } else {
                    waiting.asks_alone = true;
                    self.release(shard, [waiting]);
                }
            }
        }
    }

    /// Takes the answer to a request for bookmarks. After a failure the next tick asks again.
    pub fn on_bookmarks(&mut self, id: RequestId, outcome: &Outcome) {
        let Some((shard, partitions)) = self.catalogue.bookmarks.answered(id) else { return };
        let Some(owned) = self.shards.table.touch(shard) else { return };
        let mut answered = owned.waitlist.take_waiting(Wait::Bookmarks(id.0), |_| true);
        if *outcome == Outcome::Done && owned.is_ready() {
            answered.iter_mut().for_each(|waiting| waiting.bookmarked = partitions);
            self.release(shard, answered);
        } else {
            answered.into_iter().for_each(|waiting| owned.waitlist.push(waiting, Wait::Shard));
        }
    }

    /// Refuses the attaches that have waited too long, and tries the others again.
    pub fn tick(&mut self) {
        self.catalogue.head_starts.tick(self.now.time);
        let with_attaches = self.shards.table.active().filter(|owned| !owned.waitlist.is_idle());
        for shard in with_attaches.map(|owned| owned.id).collect::<Vec<_>>() {
            let owned = self.shards.table.touch(shard).expect("it was just listed");
            let is_ready = owned.is_ready();
            let overdue = owned.waitlist.take_arriving(|it| it.until <= self.now.time);
            let unasked = owned.waitlist.take_arriving(|it| {
                is_ready && !matches!(it.wait, Wait::Catalogue(_) | Wait::Recognition(_) | Wait::Bookmarks(_))
            });
            owned.waitlist.shrink();
            self.shards.turn_away(shard, overdue, self.now, self.out);
            self.release(shard, unasked);
        }
    }

    /// Whether a producer's repeats would be stored only because the lane may not have heard that its topic has grown.
    fn may_lack_its_rule(&self, attach: &Attach) -> bool {
        matches!(attach.role, Role::Producer(_))
            && self.shards.shared.policies.rule_awaits_growth(&attach.topic)
    }

    /// Hands an admitted attach to its topic, unless it must let others go first.
    fn pass(&mut self, shard: ShardId, mut waiting: WaitingAttach, version: Option<SchemaVersion>) {
        if self.shards.routes.add(waiting.attach.address, shard).is_none() {
            return;
        }
        let topic = waiting.attach.topic.clone();
        let is_producer = matches!(waiting.attach.role, Role::Producer(_));
        if is_producer && self.catalogue.head_starts.holds(&topic) {
            self.hold(shard, waiting, Wait::HeadStart);
            return;
        }
        let open = self.shards.table.get(shard).and_then(OwnedShard::open);
        if let Some(bookmark) = open.and_then(|open| open.topics.bookmarks_needed_by(&waiting.attach))
            && waiting.bookmarked < bookmark.partitions.end
            && topics::validate(&waiting.attach, &self.shards.shared).is_ok()
        {
            let asked = self.catalogue.bookmarks.ask(shard, &topic, bookmark);
            self.hold(shard, waiting, asked.map_or(Wait::Shard, |id| Wait::Bookmarks(id.0)));
            return;
        }
        if !self.shards.shared.budgets.has_steps_for(&topic, self.now.time) {
            self.hold(shard, waiting, Wait::Shard);
            return;
        }
        let mut awaits_inheritance = false;
        if topic.partition_index().is_some() && topics::validate(&waiting.attach, &self.shards.shared).is_ok()
        {
            self.shards.with_topics(shard, self.now, self.out, |topics, cx| {
                awaits_inheritance = topics.awaits_inheritance(&topic, cx)
            });
        }
        if awaits_inheritance {
            let asked = self.catalogue.bookmarks.ask_inheritance(shard, &topic);
            self.hold(shard, waiting, asked.map_or(Wait::Shard, |id| Wait::Bookmarks(id.0)));
            return;
        }
        if let Some((open, version)) = self.open_mut(shard).zip(version) {
            open.admitted.note(&waiting.attach, version);
        }
        waiting.attach.schema_version = version;
        self.shards.with_topics(shard, self.now, self.out, |topics, cx| topics.attach(waiting, cx));
        if !is_producer
            && self.catalogue.head_starts.count_consumer(&topic)
            && let Some(owned) = self.shards.table.touch(shard).filter(|owned| owned.is_ready())
        {
            let producers = owned.waitlist.take_waiting(Wait::HeadStart, |it| it.attach.topic == topic);
            self.release(shard, producers);
        }
    }

    fn open_mut(&mut self, shard: ShardId) -> Option<&mut Open> {
        self.shards.table.touch(shard)?.open_mut()
    }

    fn hold(&mut self, shard: ShardId, waiting: WaitingAttach, wait: Wait) {
        self.shards.table.touch(shard).expect("the shard is ready").waitlist.push(waiting, wait);
    }
}
