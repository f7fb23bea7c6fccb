//! Avro's rules of schema resolution, as a yes or a no: does a reader get the right value for all that a writer may write?
//!
//! The rules are the specification's, and bend only where every stock decoder does. `journal/schema-check.md` lists
//! those places, and the case `schemas/generated-pairs` holds the verdicts against real decoders.
//!
//! A client chooses both schemas. So parsing takes time and memory in proportion to their length, and a comparison
//! counts all its work and gives up at a bound.

mod defaults;
mod json;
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

/// How the values of a schema are written.
#[derive(Clone, Copy)]
pub(crate) enum Encoding {
    Binary,
    Json,
}

/// Reads a value that was written with this schema.
pub(crate) fn read(definition: &[u8], encoding: Encoding, input: &mut Input) -> Result<Value, String> {
    let json = parse(definition);
    Reader::new(json.as_ref(), encoding).read(input)
}

/// A schema that has been parsed once, for many values.
pub(crate) struct Reader<'a> {
    schemas: Schemas<'a>,
    root: Result<types::TypeId, String>,
    encoding: Encoding,
}

impl<'a> Reader<'a> {
    /// The types borrow from the parsed definition, which is therefore never freed.
    pub fn lasting(definition: &[u8], encoding: Encoding) -> Self {
        Self::new(Box::leak(Box::new(parse(definition))).as_ref(), encoding)
    }

    fn new(json: Result<&'a Value, &String>, encoding: Encoding) -> Self {
        let mut schemas = Schemas::default();
        let root = json.map_err(String::clone).and_then(|json| schemas.add_root(json));
        Self { schemas, root, encoding }
    }

    pub fn read(&self, input: &mut Input) -> Result<Value, String> {
        match self.encoding {
            Encoding::Binary => reading::read(&self.schemas, self.root.clone()?, input, 0),
            Encoding::Json => json::read(&self.schemas, self.root.as_ref().ok().copied(), input),
        }
    }
}

fn parse(definition: &[u8]) -> Result<Value, String> {
    serde_json::from_slice(definition).map_err(|error| format!("its definition is not JSON: {error}"))
}
