//! Running requests to the admin API: those about one topic in their order, and a few topics at a time.

use std::collections::{BTreeMap, VecDeque};

use kafka_protocol::ResponseError as Code;
use records::TopicName;
use security::Right;
use serde_json::Value;

use crate::call::{Call, Reply};
use crate::context::Cx;
use crate::fault::Fault;
use crate::homes::Homes;
use crate::login::Login;
use crate::names::whole_topic;
use crate::port::AdminRequest;
use crate::session::Session;

/// For how many topics one call has requests under way.
const AT_ONCE: usize = 8;
/// What one call may gather from the API's answers, and what a field of one takes beyond its text.
const GATHERED_BYTES_MAX: usize = 64 << 20;
const FIELD_BYTES: usize = 192;

type Sequel<T> = Box<dyn FnOnce(Result<Value, Fault>) -> Script<T> + Send>;

/// What is left to do for one topic.
pub enum Script<T> {
    Ask(AdminRequest, Sequel<T>),
    Done(Result<T, Fault>),
}

impl Script<Value> {
    /// One request about a topic. `rest` follows the topic's name in its path.
    pub fn ask(method: &'static str, topic: &TopicName, rest: &str, body: Value) -> Self {
        let path = format!("/admin/v2/persistent/{}{rest}", topic.path().replace('*', "%2A"));
        let body = if body.is_null() { String::new() } else { body.to_string() };
        Self::Ask(AdminRequest { method, path, body }, Box::new(Self::Done))
    }
}

impl<T: Send + 'static> Script<T> {
    /// Goes on with whatever it has come to.
    pub fn finally<U>(self, next: impl FnOnce(Result<T, Fault>) -> Script<U> + Send + 'static) -> Script<U>
    where
        U: 'static,
    {
        match self {
            Self::Ask(request, sequel) => {
                Script::Ask(request, Box::new(|answer| sequel(answer).finally(next)))
            }
            Self::Done(outcome) => next(outcome),
        }
    }

    /// Goes on, unless it has failed.
    pub fn then<U: 'static>(self, next: impl FnOnce(T) -> Script<U> + Send + 'static) -> Script<U> {
        self.finally(|outcome| outcome.map_or_else(|fault| Script::Done(Err(fault)), next))
    }

    pub fn ignore(self) -> Script<()> {
        self.then(|_| Script::Done(Ok(())))
    }
}

impl<T> From<Result<Self, Fault>> for Script<T> {
    fn from(begun: Result<Self, Fault>) -> Self {
        begun.unwrap_or_else(|fault| Self::Done(Err(fault)))
    }
}

/// The topic that an admin names, if it may change that. The API checks again, but would answer less clearly.
pub fn own_topic(name: &str, login: &Login, cx: &mut Cx) -> Result<TopicName, Fault> {
    whole_topic(login.namespace(), name)
        .and_then(|topic| login.require(&topic, &[Right::Admin], cx).and(Ok(topic)))
}

/// How many partitions a topic has, or zero if it is plain.
pub fn partitions_of(topic: &TopicName) -> Script<u64> {
    Script::ask("GET", topic, "/partitions", Value::Null)
        .then(|it| Script::Done(Ok(it["partitions"].as_u64().unwrap_or(0))))
}

/// A call that runs a script for each of its items, which are called `K`.
pub struct Scripts<K, T, F> {
    /// Each with its place among the items.
    left: VecDeque<(usize, K, Script<T>)>,
    /// Those whose request is under way, by the number of that.
    running: BTreeMap<u64, Running<K, T>>,
    done: BTreeMap<usize, (K, Result<T, Fault>)>,
    /// About what the API's answers take, of which the outcomes are made.
    gathered_bytes: usize,
    answer: F,
}

struct Running<K, T> {
    place: usize,
    key: K,
    /// The start of its request's path, which names the topic.
    topic: String,
    sequel: Sequel<T>,
}

impl<K: Send + 'static, T: Send + 'static, F> Scripts<K, T, F>
where
    F: Fn(Vec<(K, Result<T, Fault>)>) -> Vec<u8> + Send + 'static,
{
    pub fn boxed(scripts: impl Iterator<Item = (K, Script<T>)>, answer: F) -> Box<dyn Call> {
        let left = scripts.enumerate().map(|(place, (key, script))| (place, key, script)).collect();
        Box::new(Self { left, running: BTreeMap::new(), done: BTreeMap::new(), gathered_bytes: 0, answer })
    }
}

impl<K: Send, T: Send, F: Fn(Vec<(K, Result<T, Fault>)>) -> Vec<u8> + Send> Call for Scripts<K, T, F> {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        for (number, (status, text)) in std::mem::take(&mut session.admin_answers) {
            let Some(Running { place, key, sequel, .. }) = self.running.remove(&number) else { continue };
            self.gathered_bytes += text.len() + FIELD_BYTES * text.matches(':').count();
            self.left.push_front((place, key, sequel(outcome_of(status, &text))));
        }
        if self.gathered_bytes > GATHERED_BYTES_MAX {
            let farewell =
                Some("its call is about topics with too many settings; name fewer at a time".into());
            return Some(Reply { frame: Vec::new(), farewell });
        }
        while let Some((place, key, script)) = self.left.pop_front() {
            let (request, sequel) = match script {
                Script::Done(outcome) => {
                    self.done.insert(place, (key, outcome));
                    continue;
                }
                Script::Ask(request, sequel) => (request, sequel),
            };
            // Two scripts about one topic run in their order.
            let topic = topic_in(&request.path);
            if self.running.len() >= AT_ONCE || self.running.values().any(|it| it.topic == topic) {
                self.left.push_front((place, key, Script::Ask(request, sequel)));
                break;
            }
            let (number, topic) = (cx.fresh_id(), topic.to_owned());
            if cx.sockets.administer((session.client, number), session.login.token(), request) {
                self.running.insert(number, Running { place, key, topic, sequel });
            } else {
                let refusal = outcome_of(429, "too many of this client's calls about topics are under way");
                self.left.push_front((place, key, sequel(refusal)));
            }
        }
        self.running
            .is_empty()
            .then(|| (self.answer)(std::mem::take(&mut self.done).into_values().collect()).into())
    }

    fn gathered_bytes(&self) -> usize {
        self.gathered_bytes
    }
}

/// A request's path, up to the end of its topic's name.
fn topic_in(path: &str) -> &str {
    path.match_indices(['/', '?']).nth(6).map_or(path, |(end, _)| &path[..end])
}

fn outcome_of(status: u16, text: &str) -> Result<Value, Fault> {
    let body = serde_json::from_str(text).unwrap_or(Value::Null);
    let code = match status {
        200..300 => return Ok(body),
        401 | 403 => Code::TopicAuthorizationFailed,
        404 => Code::UnknownTopicOrPartition,
        409 => Code::TopicAlreadyExists,
        429 => Code::RequestTimedOut,
        400..500 => Code::PolicyViolation,
        _ => Code::RequestTimedOut,
    };
    Err(Fault::new(code, body["reason"].as_str().unwrap_or(text).to_owned()))
}
