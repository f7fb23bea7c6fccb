//! Running requests to the admin API, one after the other.

use std::collections::VecDeque;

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
    left: VecDeque<(K, Script<T>)>,
    /// The one whose request is under way, with the number of that.
    running: Option<(K, u64, Sequel<T>)>,
    done: Vec<(K, Result<T, Fault>)>,
    answer: F,
}

impl<K: Send + 'static, T: Send + 'static, F> Scripts<K, T, F>
where
    F: Fn(Vec<(K, Result<T, Fault>)>) -> Vec<u8> + Send + 'static,
{
    pub fn boxed(scripts: impl Iterator<Item = (K, Script<T>)>, answer: F) -> Box<dyn Call> {
        Box::new(Self { left: scripts.collect(), running: None, done: Vec::new(), answer })
    }
}

impl<K: Send, T: Send, F: Fn(Vec<(K, Result<T, Fault>)>) -> Vec<u8> + Send> Call for Scripts<K, T, F> {
    fn poll(&mut self, session: &mut Session, _: &mut Homes, cx: &mut Cx) -> Option<Reply> {
        if let Some((_, number, _)) = &self.running {
            let (status, text) = session.admin_answers.remove(number)?;
            let (key, _, sequel) = self.running.take()?;
            self.left.push_front((key, sequel(outcome_of(status, &text))));
        }
        while let Some((key, script)) = self.left.pop_front() {
            match (script, cx.lane.own_http_address()) {
                (Script::Done(outcome), _) => self.done.push((key, outcome)),
                (Script::Ask(..), None) => self.done.push((key, Err(Code::NotController.into()))),
                (Script::Ask(request, sequel), Some(address)) => {
                    let number = cx.fresh_id();
                    cx.sockets.administer((session.client, number), &address, session.login.token(), request);
                    self.running = Some((key, number, sequel));
                    return None;
                }
            }
        }
        Some((self.answer)(std::mem::take(&mut self.done)).into())
    }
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
