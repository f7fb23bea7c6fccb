//! Asking a broker about many topics, before any of them is used.

use std::time::Duration;

use anyhow::{Result, bail};
use pulsar_wire::{
    Command, GetSchema, Lookup, LookupOutcome, NO_REQUEST, PartitionedMetadata, Schema, ServerError,
};
use transport::ConnectionId;

use crate::clock::{Clock, SECOND};
use crate::hosts::{Hosts, address};
use crate::links::{Arrival, Links, Route};

/// One connection to any broker of a service URL.
pub struct Questions {
    links: Links,
    link: ConnectionId,
    host: String,
}

impl Questions {
    pub fn new(service_url: &str) -> Result<Self> {
        let host = Hosts::parse(service_url)?.next(0).to_owned();
        let mut links = Links::new(30 * SECOND, Clock::start())?;
        let pool = links.add_pool(1);
        Ok(Self { link: links.join(pool, Route::direct(host.clone()), 0), links, host })
    }

    /// The `host:port` that serves each of these topics, where that is known.
    pub fn lanes_of(&mut self, topics: impl Iterator<Item = String>) -> Result<Vec<Option<String>>> {
        let lookups =
            (0..).zip(topics).map(|(request_id, topic)| Lookup { topic, request_id, ..Lookup::default() });
        let answers = self.ask(lookups.map(Command::from).collect())?;
        let mut lanes = vec![None; answers.len()];
        for answer in answers {
            if let Command::LookupResponse(answer) = answer
                && let Some(lane) = lanes.get_mut(answer.request_id as usize)
            {
                *lane = (answer.outcome() != LookupOutcome::Failed).then(|| address(answer.broker_url()));
            }
        }
        Ok(lanes)
    }

    /// How many partitions a topic has. The inner error is the broker's refusal to say. It creates nothing.
    pub fn partitions_of(&mut self, topic: &str) -> Result<Result<u32, String>> {
        let question =
            PartitionedMetadata { topic: topic.into(), auto_create: Some(false), ..Default::default() };
        Ok(match self.ask(vec![question.into()])?.swap_remove(0) {
            Command::PartitionedMetadataResponse(answer) if answer.error.is_none() => Ok(answer.partitions),
            Command::PartitionedMetadataResponse(answer) => Err(answer.message().into()),
            other => Err(format!("the answer was {other:?}")),
        })
    }

    /// One version of a topic's schema. The inner error is the broker's refusal.
    pub fn schema_of(
        &mut self,
        topic: &str,
        version: &[u8],
    ) -> Result<Result<Schema, (ServerError, String)>> {
        let question =
            GetSchema { topic: topic.into(), schema_version: Some(version.to_vec().into()), request_id: 0 };
        Ok(match self.ask(vec![question.into()])?.swap_remove(0) {
            Command::GetSchemaResponse(mut answer) => {
                answer.schema.take().ok_or_else(|| (answer.error(), answer.message().into()))
            }
            Command::Error(error) => Err((error.error(), error.message)),
            other => Err((ServerError::Unknown, format!("the answer was {other:?}"))),
        })
    }

    fn ask(&mut self, questions: Vec<Command>) -> Result<Vec<Command>> {
        let (count, mut answers) = (questions.len(), Vec::new());
        questions.into_iter().for_each(|question| self.links.request(self.link, question));
        while answers.len() < count {
            let mut arrivals = Vec::new();
            self.links.flush();
            self.links.receive(Duration::from_millis(100), &mut arrivals)?;
            for arrival in arrivals {
                match arrival {
                    Arrival::Frame(_, frame) => match frame.command {
                        Command::Error(error) if error.request_id == NO_REQUEST => bail!(error.message),
                        answer => answers.push(answer),
                    },
                    Arrival::Hopeless(why) => bail!(why),
                    Arrival::Ended { .. } => bail!("the broker at {} does not answer", self.host),
                }
            }
        }
        Ok(answers)
    }
}
