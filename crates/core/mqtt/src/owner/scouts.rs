//! Finding out whether a deletion still holds a topic.
//!
//! A device that returns must not be told of filters that are about to go, so it gets no answer from a topic that is
//! held. But a hold can outlast a deletion that was called off, until the catalogue next admits an attach. A *scout* is
//! a consumer that attaches only for that.

use std::collections::BTreeMap;

use lane::{Lane, Protocol};
use records::TopicName;
use topics::Attachment;

use super::client::{self, Client};
use super::tap::Tap;

/// A lane's scouts. A topic has one at most.
#[derive(Default)]
pub struct Scouts(BTreeMap<Attachment, TopicName>);

impl Scouts {
    pub fn send(
        &mut self,
        (topic, subscription): (&TopicName, &str),
        client: &mut Client,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        if self.0.values().all(|scouted| scouted != topic) {
            self.0.insert(
                client.attach(topic, Tap::role(subscription, subscription), lane, out),
                topic.clone(),
            );
        }
    }

    /// This consumer has had an answer. Closes it, if it is a scout.
    pub fn on_heard(&mut self, consumer: Attachment, lane: &mut Lane, out: &mut impl Protocol) {
        if self.0.remove(&consumer).is_some() {
            client::close(consumer, lane, out);
        }
    }
}
