//! Giving the target the source's schemas, and each copy the number that its schema has there.

use std::collections::BTreeMap;

use probe::{Bug, planted};
use pulsar_wire::Schema;

use crate::entry::Entry;
use crate::error::{Result, refuse};
use crate::server::Server;

#[derive(Default)]
pub struct Schemas {
    /// The target's number for each of the source's.
    versions: BTreeMap<u64, u64>,
    pub latest: Option<Schema>,
}

impl Schemas {
    /// Adds the versions oldest first, so that the latest is the same on both sides.
    pub fn carry(source: &impl Server, target: &impl Server) -> Result<Self> {
        let mut history: Vec<_> = source.schema(None)?.into_iter().collect();
        if history.is_empty() && target.schema(None)?.is_some() {
            return refuse(
                "its schema has been deleted on the source, but the target still has one; delete it there",
            );
        }
        while let Some(earlier) = history.last().and_then(|(version, _)| version.checked_sub(1)) {
            let Some(found) = source.schema(Some(earlier))? else { break };
            history.push(found);
        }
        let mut schemas = Self::default();
        for (version, schema) in history.into_iter().rev() {
            schemas.versions.insert(version, target.register(&schema)?);
            schemas.latest = Some(schema);
        }
        Ok(schemas)
    }

    /// `None` if the entry names no schema.
    pub fn version_for(
        &mut self,
        entry: &Entry,
        source: &impl Server,
        target: &impl Server,
    ) -> Result<Option<u64>> {
        let version = match entry.metadata()?.schema_version {
            [] => return Ok(None),
            named => named.try_into().map(u64::from_be_bytes).ok(),
        };
        let Some(version) = version else {
            return refuse(format!("entry {} names a schema's version that is not a number", entry.id));
        };
        if planted(Bug::MigrationKeepsSchemaNumbers) {
            return Ok(Some(version));
        }
        if let Some(&known) = self.versions.get(&version) {
            return Ok(Some(known));
        }
        let Some((_, schema)) = source.schema(Some(version))? else {
            return refuse(format!(
                "entry {} needs version {version} of the schema, which the source no longer has",
                entry.id
            ));
        };
        Ok(Some(*self.versions.entry(version).insert_entry(target.register(&schema)?).get()))
    }
}
