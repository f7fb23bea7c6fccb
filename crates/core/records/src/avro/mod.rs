//! Avro's rules of schema resolution, as a yes or a no: does a reader get the right value for all that a writer may write?
//!
//! The rules are the specification's, and bend only where every stock decoder does. `journal/schema-check.md` lists
//! those places, and the case `schemas/generated-pairs` holds the verdicts against real decoders.
//!
//! A client chooses both schemas. So parsing takes time and memory in proportion to their length, and a comparison
//! counts all its work and gives up at a bound.

mod defaults;
mod reading;
mod resolution;
mod types;

pub use resolution::Decoder;
use serde_json::Value;
use types::Schemas;

use crate::shown::Input;

/// Checks that a definition is a valid schema. The error says why not.
pub fn check(definition: &[u8]) -> Result<(), String> {
    let json = parse(definition)?;
    let mut schemas = Schemas::default();
    schemas.add_root(&json)?;
    schemas.flaw.map_or(Ok(()), Err)
}

/// Checks one definition against another. The error says what stands in the way.
///
/// Either may have a flaw that [`check`] refuses, since it may have been stored before that was looked for.
pub fn can_read(reader: &[u8], writer: &[u8], decoder: Decoder) -> Result<(), String> {
    let (reader, writer) = (parse(reader)?, parse(writer)?);
    let mut schemas = Schemas::default();
    let reader = schemas.add_root(&reader)?;
    let writer = schemas.add_root(&writer)?;
    resolution::resolve(&schemas, reader, writer, decoder)
}

/// Reads a value that was written with this schema.
pub(crate) fn read(definition: &[u8], input: &mut Input) -> Result<Value, String> {
    let json = parse(definition)?;
    let mut schemas = Schemas::default();
    let root = schemas.add_root(&json)?;
    reading::read(&schemas, root, input, 0)
}

/// A schema that has been parsed once, for many values.
pub(crate) struct Reader {
    schemas: Schemas<'static>,
    root: types::TypeId,
}

impl Reader {
    /// The types borrow from the parsed definition, which is therefore never freed.
    pub fn lasting(definition: &[u8]) -> Result<Self, String> {
        let mut schemas = Schemas::default();
        let root = schemas.add_root(Box::leak(Box::new(parse(definition)?)))?;
        Ok(Self { schemas, root })
    }

    pub fn read(&self, input: &mut Input) -> Result<Value, String> {
        reading::read(&self.schemas, self.root, input, 0)
    }
}

fn parse(definition: &[u8]) -> Result<Value, String> {
    serde_json::from_slice(definition).map_err(|error| format!("its definition is not JSON: {error}"))
}
