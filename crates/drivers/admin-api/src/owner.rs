//! Reaching a topic's owner, through this broker's lane or another broker's HTTP port.
//!
//! Pulsar redirects its caller instead. But a request about a partitioned topic needs many owners, so
//! a broker must be able to ask them itself, and then no caller needs to reach more than one.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ::topics::admin::{Location, Outcome, Relayed, Request, ResetStep, TopicReport, Verb};
use axum::http::{HeaderValue, StatusCode, header};
use control::changes;
pub use control::changes::{QUESTION_PATIENCE, RETRY};
use records::TopicName;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use transport::call::{self, Error};

use crate::api::{Api, Broker};
use crate::failure::Failure;
use crate::input::Body;
use crate::path::{Names, escape};

/// How long a deletion without force waits to see whether clients return. It outlasts what an unload allows them.
const CLIENTS_PATIENCE: Duration = Duration::from_secs(10);
/// The largest answer that is read from another broker.
const FORWARDED_BYTES_MAX: usize = 32 << 20;
/// What a producer, a consumer, a subscription or a ledger takes in a report and in its JSON, apart from its text.
const ITEM_BYTES: usize = 1 << 10;
pub(crate) const UNCERTAIN: &str =
    "the topic's owner did not answer, and may or may not have done it; check, and try again";

impl Api {
    /// Has the topic's owner carry out `verb`, waiting for a takeover if need be.
    pub async fn ask(&self, topic: &TopicName, verb: Verb) -> Result<Outcome, Failure> {
        self.settle(topic, verb, None).await
    }

    /// Fails while some broker may be of a build that does not know the verbs of level 2.
    pub async fn require_finalized(&self) -> Result<(), Failure> {
        let level = metadata::in_force::level(&self.store).await.map_err(Failure::unavailable)?;
        level.require(ledger::Level::TWO).map_err(Failure::refused)
    }

    /// The same as [`Self::ask`], if need be after a `first` attempt that was made with others.
    pub(crate) async fn settle(
        &self,
        topic: &TopicName,
        verb: Verb,
        mut first: Option<Outcome>,
    ) -> Result<Outcome, Failure> {
        let clients_due = Instant::now() + CLIENTS_PATIENCE.min(self.broker.patience() / 2);
        let until_answered = async {
            loop {
                let outcome = match first.take() {
                    Some(outcome) => outcome,
                    None => Box::pin(self.ask_once(topic, &verb)).await,
                };
                match outcome {
                    Outcome::At(_) if verb == Verb::Locate => return outcome,
                    Outcome::At(_) | Outcome::NotNow => sleep(RETRY).await,
                    // A feed has a partition in every shard, and among thousands some owner is often changing.
                    Outcome::Interrupted if matches!(verb.bare(), Verb::Mark | Verb::BeginFeed) => {
                        sleep(RETRY).await
                    }
                    // They mostly return at once. No other verb may wait for them, since its deletion keeps them out.
                    Outcome::ClientsAwaited
                        if matches!(verb, Verb::CheckUnused(_)) && Instant::now() < clients_due =>
                    {
                        sleep(10 * RETRY).await
                    }
                    Outcome::Done
                    | Outcome::Report(_)
                    | Outcome::Entry(..)
                    | Outcome::NoEntry
                    | Outcome::LastId(_)
                    | Outcome::UnusedTopic
                    | Outcome::NoSubscription
                    | Outcome::SubscriptionExists
                    | Outcome::Refused(_)
                    | Outcome::Mark(_)
                    | Outcome::Changed
                    | Outcome::ClientsAwaited
                    | Outcome::Transactions(_)
                    | Outcome::Bytes(_)
                    | Outcome::Bracket { .. }
                    | Outcome::Interrupted => return outcome,
                }
            }
        };
        match timeout(self.broker.patience(), until_answered).await {
            Ok(Outcome::Refused(reason)) => Err(Failure::refused(format!("{topic}: {reason}"))),
            Ok(Outcome::ClientsAwaited) => Err(Failure::unavailable(format!(
                "{topic} had clients when it last moved or was unloaded, and they may be on their way back; \
                 try again in two minutes, or force it"
            ))),
            Ok(Outcome::Interrupted) | Err(_) => Err(Failure::unavailable(UNCERTAIN)),
            Ok(outcome) => Ok(outcome),
        }
    }

    async fn ask_once(&self, topic: &TopicName, verb: &Verb) -> Outcome {
        match ask_lane(&*self.broker, topic, verb.clone()).await {
            Outcome::At(owner) if *verb != Verb::Locate => {
                forward(&*self.broker, &self.sockets, self.authorization.as_ref(), &owner, topic, verb).await
            }
            outcome => outcome,
        }
    }

    /// Keeps of each report what `shorten` leaves, and fails once that is more than one answer may hold.
    pub async fn inspect_all(
        &self,
        topics: &[TopicName],
        barrier: bool,
        shorten: fn(&mut TopicReport),
    ) -> Result<Vec<TopicReport>, Failure> {
        let total = &AtomicUsize::new(0);
        for_each(topics, |topic| async move {
            let mut report = self.inspect(topic, barrier).await?;
            shorten(&mut report);
            let own = bytes_of(&report);
            if !self.pass.hold(total.fetch_add(own, Ordering::Relaxed) + own) {
                let reason = "the broker has no room for an answer about so many producers, subscriptions, \
                              consumers and ledgers; ask about one partition at a time";
                return Err(Failure::new(StatusCode::UNPROCESSABLE_ENTITY, reason));
            }
            Ok(report)
        })
        .await
    }

    /// The topic that an existing one is a partition of, or else itself.
    pub async fn whole_of(&self, topic: &TopicName) -> Result<TopicName, Failure> {
        self.members(topic).await?;
        let Some(whole) = topic.parent() else { return Ok(topic.clone()) };
        match self.members(&whole).await {
            Ok(partitions) if partitions.contains(topic) => Ok(whole),
            Ok(_) | Err(Failure { status: StatusCode::NOT_FOUND, .. }) => Ok(topic.clone()),
            Err(failure) => Err(failure),
        }
    }

    /// Fails unless this is an existing plain topic, or one partition.
    pub async fn check_single(&self, topic: &TopicName) -> Result<(), Failure> {
        let reason = || format!("{topic} is partitioned; name a partition, or ask for partitioned-stats");
        (self.members(topic).await?[0] == *topic).then_some(()).ok_or_else(|| Failure::missing(reason()))
    }
}

/// Asks a topic's owner with this broker's own credentials.
pub(crate) async fn relay_one(
    broker: &dyn Broker,
    sockets: &Semaphore,
    Request { topic, verb }: Request,
) -> Outcome {
    let until_answered = async {
        loop {
            let outcome = match ask_lane(broker, &topic, verb.clone()).await {
                Outcome::At(owner) => forward(broker, sockets, None, &owner, &topic, &verb).await,
                outcome => outcome,
            };
            match outcome {
                Outcome::At(_) | Outcome::NotNow => sleep(RETRY).await,
                Outcome::Interrupted if is_harmless_twice(&verb) => sleep(RETRY).await,
                outcome => return outcome,
            }
        }
    };
    timeout(broker.patience(), until_answered).await.unwrap_or(Outcome::Interrupted)
}

/// Whether the verb can be taken to a successor although the first owner may have carried it out.
pub fn is_harmless_twice(verb: &Verb) -> bool {
    matches!(
        verb,
        Verb::Compact
            | Verb::ForgetSchemas
            | Verb::HoldAll { .. }
            | Verb::DeleteHeld(_)
            | Verb::Inspect { .. }
            | Verb::Mark
            | Verb::HoldsLookup(_)
            | Verb::CheckUnused(_)
            | Verb::Bookmark(_)
            | Verb::Reset(ResetStep::Check, _)
            | Verb::Transactions(_)
            | Verb::Relay { request: Relayed::LastId | Relayed::Queued(_), .. }
    )
}

async fn forward(
    broker: &dyn Broker,
    sockets: &Semaphore,
    authorization: Option<&HeaderValue>,
    owner: &Location,
    topic: &TopicName,
    verb: &Verb,
) -> Outcome {
    let (domain, namespace, name) = (topic.domain(), topic.namespace(), escape(topic.local_name()));
    let (path, body) = (format!("{domain}/{namespace}/{name}/owner"), transport::json::encode(verb));
    let answer =
        call_owner(broker, sockets, authorization, owner, &path, body, is_harmless_twice(verb)).await;
    answer.unwrap_or_else(|outcome| outcome)
}

/// Posts to a `path` of another broker's admin API. The error is the outcome of all that the body asks.
pub async fn call_owner<T: DeserializeOwned + Send + 'static>(
    broker: &dyn Broker,
    sockets: &Semaphore,
    authorization: Option<&HeaderValue>,
    owner: &Location,
    path: &str,
    body: String,
    is_question: bool,
) -> Result<T, Outcome> {
    let patience = if is_question { QUESTION_PATIENCE } else { broker.patience() };
    let mut request =
        call::Request::post(format!("http://{}:{}/admin/v2/{path}", owner.host, owner.http_port));
    if let Some(credentials) = authorization {
        request = request.header(header::AUTHORIZATION, credentials);
    }
    let _socket = sockets.acquire().await;
    let answer = call::send(request, body, patience, FORWARDED_BYTES_MAX).await.and_then(call::success);
    let json = answer.map_err(|error| match error {
        Error::TooLong => Outcome::Refused(format!(
            "the answer has over {FORWARDED_BYTES_MAX} bytes; ask the owner itself, {}:{}",
            owner.host, owner.http_port
        )),
        // The owner's queue was full, or it is not running. Either way it did nothing.
        Error::Status(call::StatusCode::TOO_MANY_REQUESTS) | Error::Refused => Outcome::NotNow,
        Error::Status(status) if status.is_client_error() => Outcome::Refused(format!(
            "its owner answers {}; do all brokers have the same token keys, and the same build?",
            status.as_u16()
        )),
        _ if is_question => Outcome::NotNow,
        _ => Outcome::Interrupted,
    })?;
    // It may be megabytes.
    let decoded = tokio::task::spawn_blocking(|| transport::json::decode(json)).await;
    decoded.expect("a panic ends the process").map_err(|error| {
        Outcome::Refused(format!(
            "its owner may or may not have done it, but the answer cannot be read: {error}"
        ))
    })
}

/// Asks this broker's own lane, once.
pub async fn ask_lane(broker: &dyn Broker, topic: &TopicName, verb: Verb) -> Outcome {
    let answer = timeout(broker.patience(), broker.ask(Request { topic: topic.clone(), verb })).await;
    answer.map_or(Outcome::Interrupted, |answer| answer.unwrap_or(Outcome::NotNow))
}

fn bytes_of(report: &TopicReport) -> usize {
    let producers = report.producers.iter().map(|each| (&each.name, &each.client.properties));
    let subscriptions = report.subscriptions.iter().map(|each| (&each.name, &each.properties));
    let consumers = report.subscriptions.iter().flat_map(|each| &each.consumers);
    let consumers = consumers.map(|each| (&each.name, &each.client.properties));
    let items = producers.chain(subscriptions).chain(consumers).map(|(name, properties)| {
        let pairs = properties.iter().map(|(key, value)| 2 * size_of::<String>() + key.len() + value.len());
        ITEM_BYTES + name.len() + pairs.sum::<usize>()
    });
    items.sum::<usize>() + report.ledgers.len() * ITEM_BYTES
}

/// Merges a report's ledgers into one, for answers that need only their sum.
pub fn without_chain(report: &mut TopicReport) {
    let whole = std::mem::take(&mut report.ledgers).into_iter().reduce(|mut whole, ledger| {
        whole.entries += ledger.entries;
        whole.bytes += ledger.bytes;
        whole
    });
    report.ledgers.extend(whole);
}

/// [`changes::for_each`], for work that fails as a request does.
pub fn for_each<I: IntoIterator, T, F: Future<Output = Result<T, Failure>>>(
    items: I,
    work: impl FnMut(I::Item) -> F,
) -> impl Future<Output = Result<Vec<T>, Failure>> {
    changes::for_each(items, work)
}

pub fn members_of(topic: &TopicName, partitions: u32) -> Result<Vec<TopicName>, Failure> {
    Ok(changes::members_of(topic, partitions)?)
}

/// The other end of [`Api::forward`]. It passes nothing on, so stale views cannot make a loop.
pub async fn serve(api: Api, names: Names, Body(json): Body<serde_json::Value>) -> Result<String, Failure> {
    let verb = transport::json::decode(json.to_string()).map_err(Failure::malformed)?;
    Ok(transport::json::encode(&ask_lane(&*api.broker, &names.topic, verb).await))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A broker whose lane gives this outcome once, and then serves the topic itself.
    struct Successor(std::sync::Mutex<Option<Outcome>>, crate::Pauses, Duration);

    impl Broker for Successor {
        fn ask(&self, _: Request) -> tokio::sync::oneshot::Receiver<Outcome> {
            let (answer, answered) = tokio::sync::oneshot::channel();
            answer.send(self.0.lock().unwrap().take().unwrap_or(Outcome::Done)).unwrap();
            answered
        }
        fn catalogue(&self) -> Option<metadata::catalogue::Service> {
            None
        }
        fn health(&self) -> Result<(), String> {
            Ok(())
        }
        fn is_me(&self, _: &ledger::BrokerRecord) -> bool {
            false
        }
        fn own_lane(&self, _: &str) -> Option<std::net::SocketAddr> {
            None
        }
        fn patience(&self) -> Duration {
            self.2
        }
        fn requires_encryption(&self, _: &str) -> bool {
            false
        }
        fn limits_heard(&self) -> u64 {
            0
        }
        fn limits_aged(&self) -> u64 {
            0
        }
        fn unacked_entries_max(&self) -> u32 {
            0
        }
        fn pauses(&self) -> &crate::Pauses {
            &self.1
        }
    }

    #[tokio::test]
    async fn a_readers_queue_is_noted_by_the_next_owner_if_the_first_dies_and_a_seek_is_not_repeated() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let http_port = listener.local_addr().unwrap().port();
        tokio::spawn(async move { while listener.accept().await.is_ok() {} });
        for (request, outcome) in [
            (Relayed::Queued(::topics::MessageId::EARLIEST), Outcome::Done),
            (Relayed::SeekTime(Default::default()), Outcome::Interrupted),
        ] {
            let owner = Location { host: "127.0.0.1".into(), broker_url: String::new(), http_port };
            let broker =
                Successor(Some(Outcome::At(owner)).into(), Default::default(), Duration::from_secs(600));
            let verb =
                Verb::Relay { subscription: "reader".into(), reader: None, request, attached_under: None };
            let request = Request { topic: TopicName::parse("a/b/t").unwrap(), verb };
            assert_eq!(relay_one(&broker, &Semaphore::new(1), request).await, outcome);
        }
    }

    #[tokio::test]
    async fn a_readers_queue_is_noted_by_the_next_owner_if_the_first_freezes() {
        // The kernel takes the call, and nobody answers it.
        let frozen = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let http_port = frozen.local_addr().unwrap().port();
        let owner = Location { host: "127.0.0.1".into(), broker_url: String::new(), http_port };
        let broker = Successor(Some(Outcome::At(owner)).into(), Default::default(), 2 * QUESTION_PATIENCE);
        let request = Relayed::Queued(::topics::MessageId::EARLIEST);
        let verb = Verb::Relay { subscription: "reader".into(), reader: None, request, attached_under: None };
        let request = Request { topic: TopicName::parse("a/b/t").unwrap(), verb };
        let outcome = relay_one(&broker, &Semaphore::new(1), request).await;
        assert_eq!(outcome, Outcome::Done, "the reader's place was not saved");
    }

    #[tokio::test]
    async fn a_readers_queue_is_noted_again_if_its_owner_loses_the_shard_and_a_seek_is_not() {
        for (request, outcome) in [
            (Relayed::Queued(::topics::MessageId::EARLIEST), Outcome::Done),
            (Relayed::SeekTime(Default::default()), Outcome::Interrupted),
        ] {
            let first = Some(Outcome::Interrupted).into();
            let broker = Successor(first, Default::default(), Duration::from_secs(600));
            let verb =
                Verb::Relay { subscription: "reader".into(), reader: None, request, attached_under: None };
            let request = Request { topic: TopicName::parse("a/b/t").unwrap(), verb };
            assert_eq!(relay_one(&broker, &Semaphore::new(1), request).await, outcome);
        }
    }

    #[test]
    fn brokers_of_builds_with_five_reasons_for_a_drop_and_with_more_read_each_others_counts() {
        let drops: topics::Drops = serde_json::from_str("[1,2,3,4,0]").unwrap();
        assert_eq!(serde_json::to_string(&drops).unwrap(), "[1,2,3,4,0]");
    }

    #[test]
    fn golden_owner() {
        let mut golden = golden::Golden::new(formats::NODE_API, "owner");
        golden.heading("What one broker asks of a topic's owner");
        golden.json::<Verb>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.heading("What the owner answers");
        golden.json::<Outcome>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.check();
    }
}
