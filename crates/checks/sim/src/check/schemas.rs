//! A delivery names a version, and the catalogue must decode that as the schema that its producer wrote it with.

use std::collections::BTreeSet;

use message::Body;
use metadata_core::catalogue::{CatalogueStore, schemas};
use records::TopicName;

use super::{Checker, Label, ensure};
use crate::changes::run_now;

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

/// The deliveries that have yet to be judged: the topic or feed, the version that each named, and its writer's schema.
pub type Named = BTreeSet<(String, Vec<u8>, Shape)>;

impl Checker {
    /// A message is delivered, by its own topic unless it is by a `feed`.
    pub(super) fn note_version(&mut self, feed: Option<&str>, body: &Body) {
        // Other checks see to a body that no producer has sent.
        let (Some(label), Ok(metadata)) = (Label::of(&body.bytes), body.metadata()) else { return };
        let Some(topic) = self.topics.get(label.topic) else { return };
        let (name, version) = (feed.unwrap_or(&topic.name), metadata.schema_version);
        match topic.senders.get(usize::from(label.sender)).and_then(|sender| sender.shape) {
            Some(shape) => _ = self.versions_named.insert((name.into(), version.into(), shape)),
            None => {
                ensure!(version.is_empty(), RightAnswer, "{name} gives an untyped message a schema");
            }
        }
    }

    /// Asks the catalogue what a consumer would, of each delivery since the last call.
    pub fn check_versions(&mut self, store: &impl CatalogueStore) {
        for (name, version, shape) in std::mem::take(&mut self.versions_named) {
            probe::reached("client: a delivery names a schema");
            let topic = TopicName::parse(&name).expect("the name is well formed");
            let version = version.try_into().ok().map(u64::from_be_bytes);
            let found = run_now(schemas::get(store, &topic.path(), version));
            ensure!(
                version.is_some() && found.as_ref().is_ok_and(|(_, it)| it.definition == shape.schema().data),
                RightAnswer,
                "{name} delivers a message of {shape:?} under version {version:?}, which is {found:?}"
            );
        }
    }
}
