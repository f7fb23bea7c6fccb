//! Metadata: which lanes there are, and which of them serves each partition.
//!
//! A client that is sent to a dead broker backs off for seconds, so the answer is held while a shard changes hands. And a
//! topic is called unknown only by the catalogue: clients drop what they have queued for such a topic. While the catalogue
//! does not answer, a topic's owner must vouch that it is plain: producers keep the partition that they have chosen for a record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::metadata_response::{MetadataResponsePartition, MetadataResponseTopic};
use kafka_protocol::messages::{BrokerId, MetadataRequest, MetadataResponse};
use kafka_protocol::protocol::StrBytes;
use lane::Lane;
use ledger::{ClusterId, Time};
use probe::Bug;
use records::TopicName;
use records::catalogue::{Admission, Answer, Question, Refusal, Selection};

use crate::brokers::Brokers;
use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::Head;
use crate::homes::Homes;
use crate::login::ANY;
use crate::names::{name_of, partition_of, whole_topic};
use crate::session::Session;

/// For how long the answer waits for owners, and how often it looks for them.
const OWNER_WAIT: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(10));
/// For how long it waits for the catalogue.
const CATALOGUE_WAIT: Duration = Duration::from_secs(10);
/// It has so many questions open at most.
const QUESTIONS_MAX: usize = 64;

/// How far the catalogue has been asked about a topic.
enum Step {
    /// Whether it exists.
    Exists,
    /// How many partitions it gets, if it may be created.
    MayCreate,
    /// To list it, as a plain topic.
    Lists,
    /// It has not said whether the topic exists, and the topic's owner has until then.
    Owner(Time),
}

pub struct Metadata {
    head: Head,
    may_create: bool,
    /// The number of the question for all topics, until that is answered.
    listing: Option<u64>,
    unasked: Vec<(StrBytes, TopicName)>,
    asked: BTreeMap<u64, (StrBytes, TopicName, Step)>,
    /// Each topic with its number of partitions.
    known: BTreeMap<StrBytes, Result<(TopicName, u32), Fault>>,
    catalogue_deadline: Option<Time>,
    owner_deadline: Option<Time>,
}

impl Metadata {
    pub fn begin(head: Head, request: MetadataRequest, session: &mut Session, cx: &mut Cx) -> Self {
        let mut call = Self {
            head,
            may_create: request.allow_auto_topic_creation,
            listing: None,
            unasked: Vec::new(),
            asked: BTreeMap::new(),
            known: BTreeMap::new(),
            catalogue_deadline: None,
            owner_deadline: None,
        };
        let login = &session.login;
        let Some(topics) = request.topics.filter(|topics| head.version > 0 || !topics.is_empty()) else {
            let all = Selection {
                namespace: login.namespace().clone(),
                persistent: true,
                non_persistent: false,
                pattern: None,
            };
            call.listing = login.may_somewhere(ANY).then(|| cx.ask(session.client, Question::Topics(all)));
            return call;
        };
        for name in BTreeSet::from_iter(topics.into_iter().filter_map(|topic| Some(topic.name?.0))) {
            let topic =
                whole_topic(login.namespace(), &name).and_then(|it| login.require(&it, ANY, cx).and(Ok(it)));
            match topic.map(|topic| (cx.lane.partitions_for_sure(&topic.path()), topic)) {
                // After a crash every client asks at once, so the catalogue is spared what the lane knows.
                Ok((Some(count @ 1..), topic)) => drop(call.known.insert(name, Ok((topic, count)))),
                Ok((_, topic)) => call.unasked.push((name, topic)),
                Err(fault) => drop(call.known.insert(name, Err(fault))),
            }
        }
        call
    }

    /// Takes the list of a namespace's topics, which has each partition under its own name.
    fn on_list(&mut self, names: &[String], session: &Session) {
        let all = BTreeSet::from_iter(names.iter().filter_map(|name| TopicName::parse(name).ok()));
        let mut counts = BTreeMap::new();
        for topic in &all {
            let is_partitioned = |parent: &TopicName| {
                !all.contains(parent) && parent.partition(0).is_ok_and(|first| all.contains(&first))
            };
            match topic.parent().filter(is_partitioned) {
                Some(parent) => *counts.entry(parent).or_insert(0) += 1,
                None => drop(counts.insert(topic.clone(), 0)),
            }
        }
        for (topic, count) in counts.into_iter().filter(|(topic, _)| session.login.may(topic, ANY)) {
            self.known.extend(name_of(&topic).map(|name| (StrBytes::from_string(name), Ok((topic, count)))));
        }
    }

    fn on_answer(
        &mut self,
        (name, topic, step): (StrBytes, TopicName, Step),
        answer: Option<Answer>,
        session: &Session,
        cx: &mut Cx,
    ) {
        let path = topic.path().as_ref().into();
        let (question, step) = match (step, answer) {
            (Step::Exists, Some(Answer::Refused(Refusal::NotFound(_)))) if self.may_create => {
                (Question::Partitions { topic: path, may_create: true }, Step::MayCreate)
            }
            (Step::MayCreate, Some(Answer::Partitions(0))) => {
                (Question::Admit(Admission::plain(path)), Step::Lists)
            }
            (Step::Exists, None)
                if cx.lane.partitions_for_sure(&path) == Some(0)
                    && !probe::planted(Bug::AnyNameIsAPlainTopic) =>
            {
                let number = cx.ask_owner(session.client, topic.clone());
                return drop(self.asked.insert(number, (name, topic, Step::Owner(cx.now() + OWNER_WAIT.0))));
            }
            (step, answer) => {
                let may_exist = matches!(step, Step::Exists);
                let count = match answer {
                    Some(Answer::Partitions(count)) => Ok(count),
                    Some(Answer::Admitted { .. }) => Ok(0),
                    Some(Answer::Refused(refusal @ (Refusal::NotFound(_) | Refusal::OverLimit(_)))) => {
                        Err((&refusal).into())
                    }
                    // Topics that exist go on working while the metadata store is away.
                    None if may_exist && let Some(count) = cx.lane.partitions_for_sure(&path) => Ok(count),
                    // Hanging up would leave a new member on librdkafka waiting for five minutes.
                    _ => Err(Code::LeaderNotAvailable.into()),
                };
                return drop(self.known.insert(name, count.map(|count| (topic, count))));
            }
        };
        self.asked.insert(cx.ask(session.client, question), (name, topic, step));
    }

    /// Returns whether nothing is left to ask or to wait for.
    fn consult_catalogue(&mut self, session: &mut Session, cx: &mut Cx) -> bool {
        for (id, answer) in std::mem::take(&mut session.answers) {
            if let Some(asked) = self.asked.remove(&id) {
                self.on_answer(asked, answer, session, cx);
            }
        }
        let now = cx.now();
        let late =
            self.asked.extract_if(.., |_, (.., step)| matches!(*step, Step::Owner(until) if until <= now));
        for (_, unanswered) in Vec::from_iter(late) {
            self.on_answer(unanswered, None, session, cx);
        }
        while self.asked.len() < QUESTIONS_MAX
            && let Some((name, topic)) = self.unasked.pop()
        {
            let question = Question::Partitions { topic: topic.path().as_ref().into(), may_create: false };
            self.asked.insert(cx.ask(session.client, question), (name, topic, Step::Exists));
        }
        if !self.asked.is_empty() && cx.is_overdue(&mut self.catalogue_deadline, CATALOGUE_WAIT) {
            let unasked = self.unasked.drain(..).map(|(name, topic)| (name, topic, Step::Exists));
            let asked = self.asked.extract_if(.., |_, (.., step)| !matches!(step, Step::Owner(_)));
            for unanswered in Vec::from_iter(asked.map(|(_, asked)| asked).chain(unasked)) {
                self.on_answer(unanswered, None, session, cx);
            }
        }
        for (.., step) in self.asked.values() {
            if let Step::Owner(until) = *step {
                cx.wake_at = cx.wake_at.min(until);
            }
        }
        self.asked.is_empty()
    }

    /// The topics, unless a partition has no leader and the answer `may_wait` for one.
    fn describe(&self, brokers: &Brokers, may_wait: bool, lane: &Lane) -> Option<Vec<MetadataResponseTopic>> {
        let partition = |topic: &TopicName, count, index| {
            let own = partition_of(topic, count, index).ok();
            let leader = own.and_then(|own| brokers.id_of(lane.lane_for(&own)?));
            let described = MetadataResponsePartition::default().with_partition_index(index);
            match leader {
                Some(id) => {
                    Some(described.with_leader_id(id).with_replica_nodes(vec![id]).with_isr_nodes(vec![id]))
                }
                None if may_wait => None,
                None => Some(
                    described.with_leader_id(BrokerId(-1)).with_error_code(Code::LeaderNotAvailable.code()),
                ),
            }
        };
        let topic = |(name, known): (&StrBytes, &Result<(TopicName, u32), Fault>)| {
            let each = known.iter().flat_map(|(topic, count)| {
                (0..(*count).max(1).cast_signed()).map(|index| partition(topic, *count, index))
            });
            let described = MetadataResponseTopic::default().with_name(Some(name.clone().into()));
            Some(described.with_error_code(code_of(known)).with_partitions(each.collect::<Option<_>>()?))
        };
        self.known.iter().map(topic).collect()
    }
}

/// The cluster's ID keeps clients from passing for lanes and doors, so they are told a name from which it cannot be worked out.
fn name_of_cluster(id: ClusterId) -> StrBytes {
    let hash = siphasher::sip128::SipHasher24::new_with_keys(id.0, 0).hash(b"the name for Kafka's clients");
    StrBytes::from_string(BASE64_URL_SAFE_NO_PAD.encode(hash.as_bytes()))
}

impl Call for Metadata {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        if let Some(id) = self.listing {
            match session.answers.remove(&id)? {
                Some(Answer::Topics(list)) => self.on_list(&list.names, session),
                Some(Answer::Refused(Refusal::NotFound(_))) => {}
                // An empty list would have a pattern's consumer give up all its partitions.
                _ => {
                    return Some(Reply {
                        frame: Vec::new(),
                        farewell: Some("the topics cannot be listed now".into()),
                    });
                }
            }
            self.listing = None;
        }
        if !self.consult_catalogue(session, cx) {
            return None;
        }
        let may_wait = !cx.is_overdue(&mut self.owner_deadline, OWNER_WAIT.0);
        let brokers = Brokers::of(cx.lane).within_reach(session.client, cx.sockets);
        let awaits_gateway = may_wait && brokers.is_empty();
        let Some(topics) = self.describe(&brokers, may_wait, cx.lane).filter(|_| !awaits_gateway) else {
            probe::reached("kafka: metadata waits for an owner");
            // A long list takes a while to go through.
            cx.wake_after(OWNER_WAIT.1 * (1 + self.known.len() as u32 / 1000));
            return None;
        };
        // Any lane takes an admin's calls, so none need be sent to another that may be dead.
        let controller = cx.lane.own_address().and_then(|own| brokers.id_of(own));
        let answer = MetadataResponse::default()
            .with_brokers(brokers.describe(session.client, cx.sockets))
            .with_cluster_id(Some(name_of_cluster(session.cluster)))
            .with_controller_id(controller.unwrap_or(BrokerId(-1)))
            .with_topics(topics);
        Some(self.head.answer(&answer).into())
    }
}
