//! Avro's rules of schema resolution, as a yes or a no: can a reader decode all that a writer may write?
//!
//! Only what resolution looks at is parsed. Clients generate schemas that a strict parser refuses,
//! such as a default of null for a field that cannot be null, and Pulsar takes those.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

const PRIMITIVES: [&str; 8] = ["null", "boolean", "int", "long", "float", "double", "bytes", "string"];
/// Bounds on one comparison, so that no schema can exhaust the stack or hold the thread.
const DEPTH_MAX: usize = 100;
const STEPS_MAX: usize = 200_000;

/// An index into [`Avro::types`]. A name that is used again, even within itself, is the same index.
type TypeId = usize;

#[derive(Debug)]
enum Type {
    Primitive(&'static str),
    Array(TypeId),
    Map(TypeId),
    Union(Vec<TypeId>),
    Record(Name, Vec<Field>),
    Enum { name: Name, symbols: BTreeSet<String>, has_default: bool },
    Fixed(Name, u64),
}

/// Without namespaces, which resolution ignores.
#[derive(Clone, Debug)]
struct Name {
    own: String,
    aliases: Vec<String>,
}

#[derive(Debug)]
struct Field {
    name: Name,
    of: TypeId,
    has_default: bool,
}

#[derive(Debug, Default)]
pub struct Avro {
    types: Vec<Type>,
    by_name: BTreeMap<String, TypeId>,
    root: TypeId,
}

impl Avro {
    pub fn parse(definition: &[u8]) -> Result<Self, String> {
        let mut avro = Self::default();
        let json = serde_json::from_slice(definition)
            .map_err(|error| format!("its definition is not JSON: {error}"))?;
        avro.root = avro.add(&json, "").ok_or("its definition is not an Avro schema")?;
        Ok(avro)
    }

    pub fn can_read(&self, writer: &Self) -> Result<(), String> {
        Comparison { reader: self, writer, open: Vec::new(), steps: 0 }.compare(self.root, writer.root)
    }

    fn add(&mut self, json: &Value, namespace: &str) -> Option<TypeId> {
        let new = match json {
            Value::String(name) => match PRIMITIVES.iter().find(|primitive| *primitive == name) {
                Some(primitive) => Type::Primitive(primitive),
                None => {
                    return self.by_name.get(&full_name(name, namespace)).or(self.by_name.get(name)).copied();
                }
            },
            Value::Array(branches) => {
                Type::Union(branches.iter().map(|branch| self.add(branch, namespace)).collect::<Option<_>>()?)
            }
            _ => match json.get("type")?.as_str() {
                Some("array") => Type::Array(self.add(json.get("items")?, namespace)?),
                Some("map") => Type::Map(self.add(json.get("values")?, namespace)?),
                Some(kind @ ("record" | "error" | "enum" | "fixed")) => {
                    return self.add_named(kind, json, namespace);
                }
                _ => return self.add(&json["type"], namespace),
            },
        };
        self.types.push(new);
        Some(self.types.len() - 1)
    }

    fn add_named(&mut self, kind: &str, json: &Value, outer: &str) -> Option<TypeId> {
        let full = full_name(json["name"].as_str()?, json["namespace"].as_str().unwrap_or(outer));
        let (id, name) = (self.types.len(), Name::of(json)?);
        // Its fields may refer to it, so its place is taken first.
        self.types.push(Type::Union(Vec::new()));
        self.by_name.insert(full.clone(), id);
        let namespace = full.rsplit_once('.').map_or("", |(namespace, _)| namespace);
        self.types[id] = match kind {
            "fixed" => Type::Fixed(name, json["size"].as_u64()?),
            "enum" => Type::Enum {
                name,
                symbols: strings(&json["symbols"]).map(String::from).collect(),
                has_default: json.get("default").is_some(),
            },
            _ => {
                let field = |json: &Value| {
                    Some(Field {
                        name: Name::of(json)?,
                        of: self.add(&json["type"], namespace)?,
                        has_default: json.get("default").is_some(),
                    })
                };
                Type::Record(name, json["fields"].as_array()?.iter().map(field).collect::<Option<_>>()?)
            }
        };
        Some(id)
    }
}

impl Name {
    fn of(json: &Value) -> Option<Self> {
        let short = |name: &str| name.rsplit('.').next().unwrap_or(name).to_owned();
        Some(Self {
            own: short(json["name"].as_str()?),
            aliases: strings(&json["aliases"]).map(short).collect(),
        })
    }

    fn answers_to(&self, written: &Self) -> bool {
        self.own == written.own || self.aliases.contains(&written.own)
    }
}

fn full_name(name: &str, namespace: &str) -> String {
    if name.contains('.') || namespace.is_empty() { name.into() } else { format!("{namespace}.{name}") }
}

fn strings(json: &Value) -> impl Iterator<Item = &str> {
    json.as_array().into_iter().flatten().filter_map(Value::as_str)
}

struct Comparison<'a> {
    reader: &'a Avro,
    writer: &'a Avro,
    /// The pairs that are being compared. One that comes up again within itself adds nothing.
    open: Vec<(TypeId, TypeId)>,
    steps: usize,
}

impl Comparison<'_> {
    fn compare(&mut self, reader: TypeId, writer: TypeId) -> Result<(), String> {
        self.steps += 1;
        if self.open.len() > DEPTH_MAX || self.steps > STEPS_MAX {
            return Err("it is too intricate to compare".into());
        }
        if self.open.contains(&(reader, writer)) {
            return Ok(());
        }
        self.open.push((reader, writer));
        let outcome = self.resolve(reader, writer);
        self.open.pop();
        outcome
    }

    fn resolve(&mut self, reader: TypeId, writer: TypeId) -> Result<(), String> {
        use Type::*;
        match (&self.reader.types[reader], &self.writer.types[writer]) {
            (_, Union(branches)) => branches.iter().try_for_each(|&branch| self.compare(reader, branch)),
            (Union(branches), _) => {
                let mut outcome = Err("a union is empty".into());
                for &branch in branches {
                    outcome = outcome.or_else(|_| self.compare(branch, writer));
                }
                outcome
            }
            (Primitive(read), Primitive(written)) if widens(written, read) => Ok(()),
            (Array(read), Array(written)) | (Map(read), Map(written)) => self.compare(*read, *written),
            (Fixed(name, size), Fixed(written, written_size))
                if name.answers_to(written) && size == written_size =>
            {
                Ok(())
            }
            (Enum { name, symbols, has_default }, Enum { name: written, symbols: used, .. })
                if name.answers_to(written) =>
            {
                let unknown = used.difference(symbols).next().filter(|_| !has_default);
                unknown.map_or(Ok(()), |symbol| Err(format!("{} lacks the symbol {symbol}", name.own)))
            }
            // Avro's decoders ignore a record's name, and so does Pulsar. Clients derive it from a class's.
            (Record(_, fields), Record(_, written)) => self.resolve_fields(fields, written),
            (read, written) => Err(format!("{} cannot be read as {}", describe(written), describe(read))),
        }
    }

    fn resolve_fields(&mut self, fields: &[Field], written: &[Field]) -> Result<(), String> {
        self.steps += fields.len() * written.len() / 64;
        for field in fields {
            let name = &field.name.own;
            match written.iter().find(|written| field.name.answers_to(&written.name)) {
                Some(written) => {
                    self.compare(field.of, written.of).map_err(|reason| format!("in {name}, {reason}"))?
                }
                None if field.has_default => {}
                None => return Err(format!("the field {name} is not written, and has no default")),
            }
        }
        Ok(())
    }
}

fn widens(written: &str, read: &str) -> bool {
    let rank = |name| ["int", "long", "float", "double"].iter().position(|number| *number == name);
    written == read
        || matches!((written, read), ("string", "bytes") | ("bytes", "string"))
        || rank(written).zip(rank(read)).is_some_and(|(written, read)| written < read)
}

fn describe(of: &Type) -> &str {
    match of {
        Type::Primitive(name) => name,
        Type::Array(_) => "an array",
        Type::Map(_) => "a map",
        Type::Union(_) => "a union",
        Type::Record(name, _) | Type::Enum { name, .. } | Type::Fixed(name, _) => &name.own,
    }
}
