//! Dividing a feed among processes and threads.
//!
//! A thread can check only what it has published itself. A feed's partition has the topics of one shard, and a topic's name
//! gives its shard. So whoever reads a partition also publishes to all of its topics, and nothing is shared between threads.

use anyhow::{Result, bail};
use pulsar_client::Questions;
use records::TopicName;

use crate::args::Workload;

/// The feed of the workload's topics, as the cluster has described it.
pub struct Feed {
    pub name: TopicName,
    pub partitions: u32,
    /// The partitions in the order of the lanes that serve them, if slices are to keep to few machines.
    pub by_machine: Option<Vec<u32>>,
}

pub struct Partition {
    pub index: u32,
    pub name: TopicName,
    /// Of the whole workload's messages.
    pub share: f64,
}

impl Feed {
    /// `None` if the workload reads no feed.
    pub fn find(workload: &Workload, service_url: &str) -> Result<Option<Self>> {
        let Some(prefix) = workload.topic_prefix.as_ref().filter(|_| workload.feed) else { return Ok(None) };
        let (name, mut questions) = (TopicName::parse(&format!("{prefix}-*"))?, Questions::new(service_url)?);
        let partitions = match questions.partitions_of(name.as_str())? {
            Ok(partitions @ 1..) => partitions,
            answer => bail!(
                "cannot read the feed {name}: {}. `ledgerline feeds create '{}'` makes it",
                answer.err().unwrap_or("it has no partitions".into()),
                name.path()
            ),
        };
        let mut by_machine = workload.neighbours.map(|_| Vec::from_iter(0..partitions));
        if let Some(order) = &mut by_machine {
            let lanes = questions.lanes_of(records::partitions::members(name.as_str(), partitions))?;
            order.sort_by_key(|&index| &lanes[index as usize]);
        }
        Ok(Some(Self { name, partitions, by_machine }))
    }
}
