//! Avro schemas, parsed as far as resolution looks at them.
//!
//! Clients generate schemas that a strict parser refuses, such as a namespace with a `$`, and Pulsar takes those.
//! Each name is replaced by a number where it is spelled out, so that using it costs the same however long it is.

use std::collections::HashMap;

use serde_json::Value;

const PRIMITIVES: [&str; 8] = ["null", "boolean", "int", "long", "float", "double", "bytes", "string"];
/// Each logical type but the decimal, and what it may annotate. On anything else it means nothing.
const LOGICAL_TYPES: [(&str, &[&str]); 12] = [
    ("date", &["int"]),
    ("time-millis", &["int"]),
    ("time-micros", &["long"]),
    ("timestamp-millis", &["long"]),
    ("timestamp-micros", &["long"]),
    ("timestamp-nanos", &["long"]),
    ("local-timestamp-millis", &["long"]),
    ("local-timestamp-micros", &["long"]),
    ("local-timestamp-nanos", &["long"]),
    ("uuid", &["string", "fixed"]),
    ("duration", &["fixed"]),
    ("big-decimal", &["bytes"]),
];
/// A refusal quotes this much of a name.
const QUOTED_CHARS_MAX: usize = 64;

/// An index into [`Schemas::types`]. A name that is used again, even within itself, is the same index.
pub type TypeId = usize;

/// An index into [`Schemas::spellings`].
pub type Word = usize;

pub enum Type<'a> {
    Primitive(&'static str, Option<Logical>),
    Array(TypeId),
    Map(TypeId),
    /// The index leads from each branch's [label](Schemas::label) to that branch.
    Union(Vec<TypeId>, Index),
    /// The index leads from each field's own name to its place.
    Record(Name, Vec<Field<'a>>, Index),
    /// The symbols are sorted. A default that is not among them does not count.
    Enum {
        name: Name,
        symbols: Vec<Word>,
        /// The same, as they are numbered.
        in_order: Vec<Word>,
        has_default: bool,
    },
    Fixed(Name, u64, Option<Logical>),
}

/// What the bytes or the number stand for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Logical {
    Decimal { precision: u64, scale: u64 },
    Other(&'static str),
}

pub struct Name {
    pub namespace: Word,
    pub short: Word,
    /// Sorted. Each is a short name, and the namespace that it spells out.
    pub aliases: Vec<(Word, Option<Word>)>,
}

pub struct Field<'a> {
    pub name: Word,
    pub aliases: Vec<Word>,
    pub of: TypeId,
    pub default: Option<&'a Value>,
}

/// Finds numbers by a word.
#[derive(Default)]
pub struct Index(Vec<(Word, usize)>);

/// The types of both schemas, which share their numbers for words.
#[derive(Default)]
pub struct Schemas<'a> {
    pub types: Vec<Type<'a>>,
    /// The first thing that the specification forbids, but that did not stop the parsing.
    pub flaw: Option<String>,
    spellings: Vec<&'a str>,
    words: HashMap<&'a str, Word>,
    /// The named types of the schema that is being added, by namespace and short name, with their definitions.
    by_name: HashMap<(Word, Word), (TypeId, &'a Value)>,
}

impl<'a> Schemas<'a> {
    pub fn add_root(&mut self, json: &'a Value) -> Result<TypeId, String> {
        self.by_name.clear();
        let no_namespace = self.word("");
        for label in PRIMITIVES.into_iter().chain(["array", "map", "union"]) {
            self.word(label);
        }
        self.add(json, no_namespace)
            .map_err(|reason| format!("its definition is not an Avro schema: {reason}"))
    }

    fn add(&mut self, json: &'a Value, namespace: Word) -> Result<TypeId, String> {
        let new = match json {
            Value::Array(branches) => self.union(branches, namespace)?,
            Value::String(name) => match primitive(name) {
                Some(primitive) => Type::Primitive(primitive, None),
                None => return self.find(name, namespace),
            },
            _ => match (member(json, "type")?.as_str(), json["type"].as_str().and_then(primitive)) {
                (_, Some(primitive)) => Type::Primitive(primitive, logical(json, primitive)),
                (Some("array"), _) => Type::Array(self.add(member(json, "items")?, namespace)?),
                (Some("map"), _) => Type::Map(self.add(member(json, "values")?, namespace)?),
                (Some(kind @ ("record" | "error" | "enum" | "fixed")), _) => {
                    return self.add_named(kind, json, namespace);
                }
                _ => return self.add(&json["type"], namespace),
            },
        };
        self.types.push(new);
        Ok(self.types.len() - 1)
    }

    fn union(&mut self, json: &'a [Value], namespace: Word) -> Result<Type<'a>, String> {
        let branches: Vec<_> =
            json.iter().map(|branch| self.add(branch, namespace)).collect::<Result<_, _>>()?;
        let full_name = |&id: &TypeId| (self.label(id), self.types[id].name().map(|name| name.namespace));
        if branches.iter().any(|&id| matches!(self.types[id], Type::Union(..))) {
            self.note_flaw("a union holds another union".into());
        } else if let Some((label, _)) = repeated(branches.iter().map(full_name).collect()) {
            self.note_flaw(format!("a union holds {} twice", self.quote(label)));
        }
        let index = Index::of(branches.iter().map(|&id| (self.label(id), id)));
        Ok(Type::Union(branches, index))
    }

    fn add_named(&mut self, kind: &str, json: &'a Value, outer: Word) -> Result<TypeId, String> {
        let declared = json["namespace"].as_str().map_or(outer, |namespace| self.word(namespace));
        let (short, own_namespace) = self.split(json["name"].as_str().ok_or("a type has no name")?);
        let namespace = own_namespace.unwrap_or(declared);
        match self.by_name.get(&(namespace, short)) {
            // Python's client spells an enum out each time that it is used.
            Some(&(id, earlier)) if earlier == json => return Ok(id),
            Some(_) => self.note_flaw(format!("{} has two definitions", self.quote(short))),
            None => {}
        }
        let mut aliases: Vec<_> = strings(&json["aliases"]).map(|alias| self.split(alias)).collect();
        aliases.sort_unstable();
        let (name, id) = (Name { namespace, short, aliases }, self.types.len());
        self.by_name.insert((namespace, short), (id, json));
        let lacks = |schemas: &Self, what| format!("{} has no {what}", schemas.quote(short));
        match kind {
            "fixed" => {
                let size = json["size"].as_u64().ok_or_else(|| lacks(self, "size"))?;
                self.types.push(Type::Fixed(name, size, logical(json, kind)));
            }
            "enum" => {
                let enumeration = self.enumeration(name, json);
                self.types.push(enumeration);
            }
            _ => {
                // Its fields may refer to it, so its place is taken first.
                self.types.push(Type::Record(name, Vec::new(), Index::default()));
                let listed = json["fields"].as_array().ok_or_else(|| lacks(self, "fields"))?;
                let parsed = self.fields(listed, namespace)?;
                if let Type::Record(_, fields, index) = &mut self.types[id] {
                    *index = Index::of(parsed.iter().enumerate().map(|(place, field)| (field.name, place)));
                    *fields = parsed;
                }
            }
        }
        Ok(id)
    }

    fn enumeration(&mut self, name: Name, json: &'a Value) -> Type<'a> {
        let mut symbols: Vec<_> = strings(&json["symbols"]).map(|symbol| self.word(symbol)).collect();
        let in_order = symbols.clone();
        symbols.sort_unstable();
        let has_default = json["default"].as_str().is_some_and(|default| self.is_among(default, &symbols));
        if json["symbols"].as_array().map(Vec::len) != Some(symbols.len()) {
            self.note_flaw(format!("{} has no list of symbols", self.quote(name.short)));
        } else if let Some(symbol) = repeated(symbols.clone()) {
            self.note_flaw(format!("{} has the symbol {} twice", self.quote(name.short), self.quote(symbol)));
        } else if !has_default && !json["default"].is_null() {
            self.note_flaw(format!("the default of {} is none of its symbols", self.quote(name.short)));
        }
        Type::Enum { name, symbols, in_order, has_default }
    }

    fn fields(&mut self, listed: &'a [Value], namespace: Word) -> Result<Vec<Field<'a>>, String> {
        let mut fields = Vec::new();
        for json in listed {
            fields.push(Field {
                name: self.word(json["name"].as_str().ok_or("a field has no name")?),
                aliases: strings(&json["aliases"]).map(|alias| self.word(alias)).collect(),
                of: self.add(member(json, "type")?, namespace)?,
                default: json.get("default"),
            });
        }
        if let Some(name) = repeated(fields.iter().map(|field| field.name).collect()) {
            self.note_flaw(format!("a record has the field {} twice", self.quote(name)));
        }
        Ok(fields)
    }

    fn find(&mut self, name: &'a str, namespace: Word) -> Result<TypeId, String> {
        let (short, own_namespace) = self.split(name);
        let namespaces = [namespace, self.word("")].map(|namespace| own_namespace.unwrap_or(namespace));
        let found = namespaces.iter().find_map(|&namespace| self.by_name.get(&(namespace, short)));
        found.map(|&(id, _)| id).ok_or_else(|| format!("{} is not defined", self.quote(short)))
    }

    /// The short name, and the namespace if it is spelled out.
    fn split(&mut self, name: &'a str) -> (Word, Option<Word>) {
        match name.rsplit_once('.') {
            Some((namespace, short)) => (self.word(short), Some(self.word(namespace))),
            None => (self.word(name), None),
        }
    }

    fn word(&mut self, spelling: &'a str) -> Word {
        *self.words.entry(spelling).or_insert_with(|| {
            self.spellings.push(spelling);
            self.spellings.len() - 1
        })
    }

    fn note_flaw(&mut self, flaw: String) {
        self.flaw.get_or_insert(flaw);
    }

    /// `None` if no name or symbol is spelled so.
    pub fn known_word(&self, spelling: &str) -> Option<Word> {
        self.words.get(spelling).copied()
    }

    pub fn is_among(&self, spelling: &str, sorted: &[Word]) -> bool {
        self.known_word(spelling).is_some_and(|word| sorted.binary_search(&word).is_ok())
    }

    /// What tells the branches of a union apart: the short name, or else the kind.
    pub fn label(&self, id: TypeId) -> Word {
        match &self.types[id] {
            Type::Primitive(name, _) => self.words[name],
            Type::Array(_) => self.words["array"],
            Type::Map(_) => self.words["map"],
            Type::Union(..) => self.words["union"],
            Type::Record(name, ..) | Type::Enum { name, .. } | Type::Fixed(name, ..) => name.short,
        }
    }

    pub fn spelling(&self, word: Word) -> &str {
        self.spellings[word]
    }

    /// As much of a word as a refusal shows.
    pub fn quote(&self, word: Word) -> &str {
        let spelling = self.spellings[word];
        spelling.char_indices().nth(QUOTED_CHARS_MAX).map_or(spelling, |(end, _)| &spelling[..end])
    }

    pub fn describe(&self, id: TypeId) -> String {
        let label = self.quote(self.label(id));
        match &self.types[id] {
            Type::Primitive(_, Some(Logical::Other(logical)))
            | Type::Fixed(_, _, Some(Logical::Other(logical))) => (*logical).into(),
            Type::Primitive(_, Some(Logical::Decimal { precision, scale }))
            | Type::Fixed(_, _, Some(Logical::Decimal { precision, scale })) => {
                format!("{label} with a decimal of precision {precision} and scale {scale}")
            }
            Type::Fixed(_, size, None) => format!("{label} of {size} bytes"),
            Type::Array(_) => "an array".into(),
            Type::Map(_) | Type::Union(..) => format!("a {label}"),
            Type::Primitive(_, None) | Type::Record(..) | Type::Enum { .. } => label.into(),
        }
    }
}

impl Type<'_> {
    pub fn name(&self) -> Option<&Name> {
        match self {
            Self::Record(name, ..) | Self::Enum { name, .. } | Self::Fixed(name, ..) => Some(name),
            Self::Primitive(..) | Self::Array(_) | Self::Map(_) | Self::Union(..) => None,
        }
    }
}

impl Name {
    pub fn is_alias_of(&self, written: &Self) -> bool {
        let has = |namespace| self.aliases.binary_search(&(written.short, namespace)).is_ok();
        has(None) || has(Some(written.namespace))
    }
}

impl Index {
    fn of(entries: impl Iterator<Item = (Word, usize)>) -> Self {
        let mut entries: Vec<_> = entries.collect();
        entries.sort_unstable();
        Self(entries)
    }

    pub fn find(&self, word: Word) -> impl Iterator<Item = usize> {
        let first = self.0.partition_point(|&(other, _)| other < word);
        self.0[first..].iter().take_while(move |&&(other, _)| other == word).map(|&(_, number)| number)
    }
}

fn primitive(name: &str) -> Option<&'static str> {
    PRIMITIVES.into_iter().find(|&primitive| primitive == name)
}

fn logical(json: &Value, annotated: &str) -> Option<Logical> {
    let name = json["logicalType"].as_str()?;
    if name == "decimal" && ["bytes", "fixed"].contains(&annotated) {
        let number = |key: &str| json[key].as_u64().or_else(|| json[key].as_str()?.parse().ok()).unwrap_or(0);
        return Some(Logical::Decimal { precision: number("precision"), scale: number("scale") });
    }
    let known = LOGICAL_TYPES.into_iter().find(|(known, kinds)| *known == name && kinds.contains(&annotated));
    known.map(|(name, _)| Logical::Other(name))
}

fn member<'a>(json: &'a Value, key: &str) -> Result<&'a Value, String> {
    json.get(key).ok_or_else(|| format!("\"{key}\" is missing"))
}

fn strings(json: &Value) -> impl Iterator<Item = &str> {
    json.as_array().into_iter().flatten().filter_map(Value::as_str)
}

fn repeated<T: Copy + Ord>(mut all: Vec<T>) -> Option<T> {
    all.sort_unstable();
    all.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0])
}
