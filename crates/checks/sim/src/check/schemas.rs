//! A delivery names a version, and the catalogue must decode that as the schema that its producer wrote it with.
//!
//! So must every mirror that knows the version, and the mirror of a broker that delivers it to a consumer with a schema must know it.

use std::collections::BTreeSet;

use ledger::Incarnation;
use message::Body;
use metadata_core::MemoryStore;
use metadata_core::catalogue::schemas;
use pulsar_wire::Command;
use records::TopicName;

use super::answers::Line;
use super::{Checker, Label, ensure};
use crate::changes::run_now;
use crate::metadata::is_under_freeze;
use crate::mirrors::Mirrors;
use crate::network::Socket;

const AVRO: i32 = 4;

/// One of a few schemas, each of which can read the others' messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape(pub u8);

impl Shape {
    pub fn schema(self) -> pulsar_wire::Schema {
        let field = format!(r#"{{"name":"f{}","type":"int","default":0}}"#, self.0);
        let data = format!(r#"{{"type":"record","name":"Scan","fields":[{field}]}}"#).into();
        pulsar_wire::Schema { kind: AVRO, data, ..Default::default() }
    }
}

#[derive(Default)]
pub struct Named {
    /// The consumers that have brought a schema.
    typed: BTreeSet<(Socket, u64)>,
    /// The deliveries that have yet to be judged.
    unjudged: BTreeSet<Delivery>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Delivery {
    /// That of the topic or the feed.
    name: String,
    version: Vec<u8>,
    /// Its writer's schema.
    shape: Shape,
    /// The broker that made it, if its consumer has a schema.
    typed_by: Option<Incarnation>,
}

impl Named {
    pub(super) fn on_request(&mut self, socket: Socket, command: &Command) {
        if let Command::Subscribe(subscribe) = command
            && subscribe.schema.is_some()
        {
            self.typed.insert((socket, subscribe.consumer_id));
        }
    }
}

impl Checker {
    /// A message is delivered, by its own topic unless it is by a `feed`.
    pub(super) fn note_version(&mut self, line: Line, consumer_id: u64, feed: Option<&str>, body: &Body) {
        // Other checks see to a body that no producer has sent.
        let (Some(label), Ok(metadata)) = (Label::of(&body.bytes), body.metadata()) else { return };
        let Some(topic) = self.topics.get(label.topic) else { return };
        let (name, version) = (feed.unwrap_or(&topic.name), metadata.schema_version);
        match topic.senders.get(usize::from(label.sender)).and_then(|sender| sender.shape) {
            Some(shape) => {
                let typed_by =
                    self.versions_named.typed.contains(&(line.socket, consumer_id)).then_some(line.broker);
                self.versions_named.unjudged.insert(Delivery {
                    name: name.into(),
                    version: version.into(),
                    shape,
                    typed_by,
                });
            }
            None => {
                ensure!(version.is_empty(), RightAnswer, "{name} gives an untyped message a schema");
            }
        }
    }

    /// Asks the catalogue what a consumer would, of each delivery since the last call.
    pub fn check_versions(&mut self, store: &MemoryStore, mirrors: &Mirrors) {
        for Delivery { name, version, shape, typed_by } in std::mem::take(&mut self.versions_named.unjudged) {
            probe::reached("client: a delivery names a schema");
            let topic = TopicName::parse(&name).expect("the name is well formed");
            let version = version.try_into().ok().map(u64::from_be_bytes);
            let found = run_now(schemas::get(store, &topic.path(), version));
            ensure!(
                version.is_some()
                    && (found.as_ref().is_ok_and(|(_, it)| it.definition == shape.schema().data)
                        || (self.has_restored() && is_under_freeze(store))),
                RightAnswer,
                "{name} delivers a message of {shape:?} under version {version:?}, which is {found:?}"
            );
            for (broker, mirror, saved) in mirrors.all() {
                match mirror.schema(&topic.path(), version, saved) {
                    Some((_, told)) => {
                        ensure!(
                            told.definition == shape.schema().data,
                            RightAnswer,
                            "the mirror of {broker} takes version {version:?} of {name} for {told:?}, and it is {shape:?}"
                        );
                    }
                    None => {
                        probe::reached("schemas: another broker's mirror lacks a version that is delivered");
                        ensure!(
                            typed_by != Some(broker),
                            RightAnswer,
                            "{broker} delivers version {version:?} of {name}, and could not tell it without the store"
                        );
                    }
                }
            }
        }
    }
}
