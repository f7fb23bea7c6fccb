//! Answering a storage node's questions, so that it never deletes on one member's word or for one missing key.
//!
//! A member answers even a linearizable read from its own database, which has no checksums. One flipped bit there can
//! hide a record, or change its ledgers, and every node that asked would delete its copy. So a read of a generation is
//! in doubt unless a second member gives the same bytes, and the node's seat key has gone wherever the record has.

use std::collections::BTreeSet;

use ledger::reconcile::{Answer, GenerationStatus, Question};
use ledger::{Key, NodeName};
use tokio::sync::Mutex;

use super::client::{Backend, Client, Queues};
use super::endpoints::Endpoints;
use crate::kv::{Op, Outcome, Store, Txn};
use crate::{Error, key, seats};

/// A write that falls between two members' answers makes them differ, so both are asked again.
const TRIES: usize = 3;

/// What one storage node asks its questions of.
pub struct Adviser {
    etcd: Client,
    node: NodeName,
    /// `None` until the members have been listed.
    second: Mutex<Option<Second>>,
}

#[derive(Clone)]
enum Second {
    /// The store has only one copy.
    Nobody,
    /// It moves among the members by itself, and what it finds never ends the process.
    Client(Client),
}

impl Adviser {
    pub fn new(etcd: Client, node: NodeName) -> Self {
        Self { etcd, node, second: Mutex::default() }
    }

    pub async fn answer(&self, question: Question) -> Answer {
        let answer = match question {
            Question::Read(key) => self.status(key).await.map(|status| Answer::Read(key, status)),
            _ => seats::answer(&Queues(&self.etcd), &question).await,
        };
        answer.inspect_err(|error| self.etcd.report(error)).unwrap_or_else(|_| question.unanswered())
    }

    async fn status(&self, generation: Key) -> Result<GenerationStatus, Error> {
        let mut txn = seats::status_reads(generation);
        txn.then.push(Op::Get(key::seat(&self.node, generation)));
        let mut tries = 0;
        loop {
            let read = self.etcd.transact(txn.clone()).await?;
            let status = seats::status_in(generation, &read)?;
            let is_seated = read.reads.last().is_some_and(|seat| !seat.is_empty());
            let is_seconded = self.is_seconded(&txn, &read).await;
            tries += 1;
            if is_seconded != Some(false) || tries == TRIES {
                let is_in_doubt =
                    status.is_in_doubt || is_seconded != Some(true) || (is_seated && status.closed.is_none());
                return Ok(GenerationStatus { is_in_doubt, ..status });
            }
        }
    }

    /// Whether another member finds what this one has found. `None` if no other answers.
    async fn is_seconded(&self, txn: &Txn, first: &Outcome) -> Option<bool> {
        let Second::Client(second) = self.second().await? else { return Some(true) };
        let Backend::Etcd(endpoints) = &second.shared.backend else {
            unreachable!("it was made of endpoints")
        };
        for _ in 0..endpoints.len() {
            let attempt = endpoints.attempt();
            match second.transact(txn.clone()).await {
                Ok(read) if read.member == first.member => endpoints.give_up(attempt),
                Ok(read) if read.reads == first.reads => return Some(true),
                Ok(_) => {
                    // The second member may be the damaged one.
                    endpoints.give_up(attempt);
                    return Some(false);
                }
                Err(Error::Unknown(_)) => break,
                Err(Error::Fatal(_)) => {
                    self.second.lock().await.take();
                    break;
                }
            }
        }
        None
    }

    async fn second(&self) -> Option<Second> {
        let Backend::Etcd(endpoints) = &self.etcd.shared.backend else { return Some(Second::Nobody) };
        let mut second = self.second.lock().await;
        if second.is_none() {
            let mut urls: BTreeSet<_> = endpoints.urls.iter().cloned().collect();
            // One address may be one member of several, or lead to any of them.
            if urls.len() == 1 {
                let list =
                    endpoints.call(|mut member| async move { member.member_list().await }).await.ok()?;
                if list.members().len() == 1 {
                    return Some(second.insert(Second::Nobody).clone());
                }
                // A member has no address until it has started.
                if list.members().iter().filter(|member| !member.client_urls().is_empty()).count() < 2 {
                    return None;
                }
                urls = list.members().iter().flat_map(|member| member.client_urls()).cloned().collect();
            }
            let endpoints = Endpoints::new(&Vec::from_iter(urls)).await.ok()?;
            *second = Some(Second::Client(Client::start(Backend::Etcd(endpoints), self.etcd.settings())));
        }
        second.clone()
    }
}
