//! Asking a topic's owner whether it exists, while the metadata store does not answer.
//!
//! A lane knows every partitioned topic that it has heard of, but no list of plain ones. Any other name may be that of a topic
//! which will get partitions. A client that is told of just one, and keeps its choice, would put all its keys there.

use std::collections::BTreeMap;

use records::TopicName;
use records::catalogue::{Answer, Question};
use topics::ClientId;
use topics::admin::{Outcome, Request, RequestId, Verb};

use crate::port::{Protocol, Response};

/// The most requests that are under way. A further question has no answer.
const UNDER_WAY_MAX: usize = 1024;
/// Apart from the ids of the lane's other requests to owners.
const IDS: std::ops::Range<u64> = 1 << 61..1 << 62;

/// The questions that have no answer yet.
#[derive(Debug, Default)]
pub struct PlainTopics {
    /// Each with its client, until that has gone, and the client's number for it.
    under_way: BTreeMap<RequestId, (Option<ClientId>, u64, Question)>,
    asked: u64,
    /// Those that the driver has yet to take.
    pub unsent: Vec<(RequestId, Request)>,
}

impl PlainTopics {
    /// The client is told of zero partitions if the owner has the topic, and otherwise that there is no answer.
    pub fn ask(&mut self, client: ClientId, request_id: u64, topic: TopicName, out: &mut impl Protocol) {
        let question = Question::Partitions { topic: topic.path().as_ref().into(), may_create: false };
        if self.under_way.len() >= UNDER_WAY_MAX {
            return out.respond(client, Response::Catalogue(request_id, &question, None));
        }
        let id = RequestId(IDS.start + self.asked);
        self.asked += 1;
        // An owner that has been replaced may still have a topic that is gone.
        self.unsent.push((id, Request { topic, verb: Verb::Inspect { barrier: true } }));
        self.under_way.insert(id, (Some(client), request_id, question));
    }

    pub fn has_asked(id: RequestId) -> bool {
        IDS.contains(&id.0)
    }

    pub fn on_answer(&mut self, id: RequestId, outcome: &Outcome, out: &mut impl Protocol) {
        if let Some((Some(client), request_id, question)) = self.under_way.remove(&id) {
            let answer = matches!(outcome, Outcome::Report(_)).then_some(Answer::Partitions(0));
            out.respond(client, Response::Catalogue(request_id, &question, answer));
        }
    }

    pub fn client_closed(&mut self, client: ClientId) {
        for (asker, ..) in self.under_way.values_mut() {
            asker.take_if(|asker| *asker == client);
        }
    }
}
