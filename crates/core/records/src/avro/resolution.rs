//! Pairs each type that is written with the one that it is read as, and checks every pair once.
//!
//! A decoder chooses a union's branch by name, and never tries another. Nor does this, so the first pair that fails
//! is the verdict, and a pair that has come up before needs no second look.

use std::collections::{HashMap, HashSet};
use std::mem::discriminant;

use super::defaults;
use super::types::{Field, Index, Logical, Schemas, Type, TypeId, Word};
use crate::steps::Steps;

/// A refusal stops naming outer fields once it has grown this long.
const REASON_BYTES_MAX: usize = 256;

/// What reads the payloads that a definition in Avro describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoder {
    /// Any that follows Avro's specification.
    Avro,
    /// Java's, which also takes a renamed record where there is no other to confuse it with.
    JavaAvro,
    /// A JSON parser. It never sees the writer's schema, so aliases and an enum's default do nothing.
    Json,
    /// Protobuf's, for which an integer and a floating-point number differ on the wire.
    Protobuf,
}

pub fn resolve(schemas: &Schemas, reader: TypeId, writer: TypeId, decoder: Decoder) -> Result<(), String> {
    let root = Pair { reader, writer, place: None };
    let mut resolution =
        Resolution { schemas, decoder, pairs: vec![root], seen: HashSet::new(), steps: Steps::default() };
    let mut next = 0;
    while next < resolution.pairs.len() {
        resolution.check(next).map_err(|reason| resolution.locate(next, reason))?;
        next += 1;
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Pair {
    reader: TypeId,
    writer: TypeId,
    /// The innermost field that it was found in, and the pair that has that field.
    place: Option<(Word, usize)>,
}

struct Resolution<'a> {
    schemas: &'a Schemas<'a>,
    decoder: Decoder,
    /// Those that have been checked, and then those that wait.
    pairs: Vec<Pair>,
    /// The reader's and the writer's branches that have been compared.
    seen: HashSet<(TypeId, TypeId)>,
    steps: Steps,
}

impl<'a> Resolution<'a> {
    fn locate(&self, mut at: usize, mut reason: String) -> String {
        while let Some((field, outer)) = self.pairs[at].place.filter(|_| reason.len() < REASON_BYTES_MAX) {
            (reason, at) = (format!("in {}, {reason}", self.schemas.quote(field)), outer);
        }
        reason
    }

    fn check(&mut self, at: usize) -> Result<(), String> {
        let Pair { reader, writer, .. } = self.pairs[at];
        let (readable, written) = (self.branches(&reader), self.branches(&writer));
        self.steps.spend(readable.len() + written.len())?;
        let has_alias =
            |&id: &TypeId| self.schemas.types[id].name().is_some_and(|name| !name.aliases.is_empty());
        let aliased: Vec<_> = readable.iter().copied().filter(has_alias).collect();
        for &branch in written {
            let mut chosen = self.by_name(reader, branch, &aliased)?;
            if chosen.is_empty() {
                self.steps.spend(readable.len() + written.len())?;
                chosen.extend(self.without_its_name(at, readable, written, branch));
            }
            if chosen.is_empty() {
                return Err(self.mismatch(reader, branch));
            }
            for read in chosen {
                if self.seen.insert((read, branch)) {
                    self.compare(at, read, branch)?;
                }
            }
        }
        Ok(())
    }

    /// A type that is no union is its own only branch.
    fn branches<'b>(&self, id: &'b TypeId) -> &'b [TypeId]
    where
        'a: 'b,
    {
        match &self.schemas.types[*id] {
            Type::Union(branches, _) => branches,
            _ => std::slice::from_ref(id),
        }
    }

    /// The branches of `reader` that have the name or the kind of `written`. Among several, decoders differ.
    fn by_name(
        &mut self,
        reader: TypeId,
        written: TypeId,
        aliased: &[TypeId],
    ) -> Result<Vec<TypeId>, String> {
        let (types, label) = (&self.schemas.types, self.schemas.label(written));
        let (mut namesakes, is_in_union): (Vec<_>, _) = match &types[reader] {
            Type::Union(_, index) => (index.find(label).collect(), true),
            _ => ((self.schemas.label(reader) == label).then_some(reader).into_iter().collect(), false),
        };
        self.steps.spend(namesakes.len() + aliased.len())?;
        let is_alike = |&id: &TypeId| discriminant(&types[id]) == discriminant(&types[written]);
        namesakes.retain(is_alike);
        let Some(name) = types[written].name() else { return Ok(namesakes) };
        let is_exact = |&id: &TypeId| types[id].name().is_some_and(|own| own.namespace == name.namespace);
        let is_alias = |&id: &TypeId| types[id].name().is_some_and(|own| own.is_alias_of(name));
        let mut chosen: Vec<_> = namesakes.iter().copied().filter(is_exact).collect();
        chosen.extend(aliased.iter().copied().filter(is_alike).filter(is_alias));
        // In a union, Java finds an enum or a fixed only by its full name.
        let may_have_moved = !is_in_union || matches!(types[written], Type::Record(..));
        Ok(if chosen.is_empty() && may_have_moved { namesakes } else { chosen })
    }

    /// The branch that `branch` is promoted to, or that it has been renamed to.
    fn without_its_name(
        &self,
        at: usize,
        readable: &[TypeId],
        written: &[TypeId],
        branch: TypeId,
    ) -> Option<TypeId> {
        let types = &self.schemas.types;
        let only_one_of_its_kind = |branches: &[TypeId]| {
            let mut alike =
                branches.iter().filter(|&&id| discriminant(&types[id]) == discriminant(&types[branch]));
            alike.next().copied().filter(|_| alike.next().is_none())
        };
        let may_be_renamed = match (&types[branch], self.decoder) {
            (Type::Primitive(from, _), _) => {
                let is_wider =
                    |id: &TypeId| matches!(types[*id], Type::Primitive(to, _) if self.promotes(from, to));
                return readable.iter().copied().find(is_wider);
            }
            (_, Decoder::Json | Decoder::Protobuf) | (Type::Record(..), Decoder::JavaAvro) => true,
            // Clients take the outermost name from a class, and every one of them passes over it.
            (Type::Record(..), Decoder::Avro) => at == 0 && readable.len() == 1 && written.len() == 1,
            (_, Decoder::Avro | Decoder::JavaAvro) => false,
        };
        only_one_of_its_kind(written).and(only_one_of_its_kind(readable)).filter(|_| may_be_renamed)
    }

    fn promotes(&self, from: &str, to: &str) -> bool {
        match (from, to) {
            ("int", "long") => true,
            ("int" | "long", "float" | "double") | ("float", "double") => self.decoder != Decoder::Protobuf,
            // JSON has bytes in base 64.
            ("string", "bytes") | ("bytes", "string") => self.decoder != Decoder::Json,
            _ => false,
        }
    }

    fn mismatch(&self, reader: TypeId, written: TypeId) -> String {
        let (schemas, what) = (self.schemas, self.schemas.describe(written));
        let (read, is_named) = (&schemas.types[reader], schemas.types[written].name().is_some());
        let is_renamed = is_named
            && discriminant(read) == discriminant(&schemas.types[written])
            && schemas.label(reader) != schemas.label(written);
        match read {
            Type::Union(..) => format!("the union has no branch for {what}"),
            _ if is_renamed => {
                format!("{what} cannot be read as {} without an alias", schemas.describe(reader))
            }
            _ => format!("{what} cannot be read as {}", schemas.describe(reader)),
        }
    }

    /// Compares two types that have been paired, and queues the pairs within them.
    fn compare(&mut self, at: usize, reader: TypeId, writer: TypeId) -> Result<(), String> {
        let schemas = self.schemas;
        match (&schemas.types[reader], &schemas.types[writer]) {
            (Type::Primitive(_, read), Type::Primitive(_, written)) if keeps_meaning(*read, *written) => {}
            (Type::Fixed(_, size, read), Type::Fixed(_, written_size, written))
                if size == written_size && keeps_meaning(*read, *written) => {}
            (&Type::Array(reader), &Type::Array(writer)) | (&Type::Map(reader), &Type::Map(writer)) => {
                self.pairs.push(Pair { reader, writer, place: self.pairs[at].place });
            }
            (Type::Union(..), Type::Union(..)) => {
                self.pairs.push(Pair { reader, writer, place: self.pairs[at].place })
            }
            (Type::Enum { name, symbols, has_default, .. }, Type::Enum { symbols: written, .. }) => {
                self.steps.spend(written.len())?;
                let falls_back = *has_default && self.decoder != Decoder::Json;
                if let Some(&lacking) = written.iter().find(|symbol| symbols.binary_search(symbol).is_err())
                    && !falls_back
                {
                    return Err(format!(
                        "{} lacks the symbol {}",
                        schemas.quote(name.short),
                        schemas.quote(lacking)
                    ));
                }
            }
            (Type::Record(_, fields, _), Type::Record(_, written, index)) => {
                self.compare_fields(at, fields, written, index)?;
            }
            _ => return Err(self.mismatch(reader, writer)),
        }
        Ok(())
    }

    fn compare_fields(
        &mut self,
        at: usize,
        fields: &[Field],
        written: &[Field],
        index: &Index,
    ) -> Result<(), String> {
        let schemas = self.schemas;
        let mut readers = HashMap::new();
        for field in fields {
            self.steps.spend(field.aliases.len())?;
            let name = schemas.quote(field.name);
            let names = [&field.name].into_iter().chain(&field.aliases);
            let mut places = names.filter_map(|&name| index.find(name).next());
            let Some(place) = places.next() else {
                self.check_default(field)?;
                continue;
            };
            let source = schemas.quote(written[place].name);
            // Decoders fail on these two, or choose differently.
            if places.any(|other| other != place) {
                return Err(format!("the field {name} is written under two of its names"));
            }
            if *readers.entry(place).or_insert(field.name) != field.name {
                return Err(format!("two fields answer to the name {source}"));
            }
            if self.decoder == Decoder::Json && written[place].name != field.name {
                return Err(format!(
                    "the field {name} is written as {source}, and JSON is read without aliases"
                ));
            }
            self.pairs.push(Pair {
                reader: field.of,
                writer: written[place].of,
                place: Some((field.name, at)),
            });
        }
        Ok(())
    }

    fn check_default(&mut self, field: &Field) -> Result<(), String> {
        let name = self.schemas.quote(field.name);
        let Some(default) = field.default else {
            return Err(format!("the field {name} is not written, and has no default"));
        };
        // Clients generate a default of null for fields of any type.
        if default.is_null() || defaults::fits(self.schemas, field.of, default, &mut self.steps)? {
            Ok(())
        } else {
            Err(format!("the field {name} is not written, and its default is not of its type"))
        }
    }
}

/// Whether what is written means the same to the reader. A plain number may gain or lose a unit, but not change it.
fn keeps_meaning(read: Option<Logical>, written: Option<Logical>) -> bool {
    match (read, written) {
        (None, _) => true,
        (Some(read), Some(written)) => read == written,
        // Nothing says that plain bytes are a number, or of which scale.
        (Some(read), None) => !matches!(read, Logical::Decimal { .. } | Logical::Other("big-decimal")),
    }
}
