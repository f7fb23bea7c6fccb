//! What the first level contains, as its frozen golden files tell it.
//!
//! Nobody marks an addition as new, so nobody can forget to: a variant, a field, a heading or a label that the frozen
//! files do not name belongs to a later level.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use formats::Format;

/// The names that occur in some frozen files.
#[derive(Default)]
pub struct Frozen {
    /// Each as `Enum::Variant`.
    variants: BTreeSet<String>,
    /// By the name of their struct, or by `Enum::Variant`.
    fields: BTreeMap<String, BTreeSet<String>>,
    /// The headings, and the labels of values and of bytes.
    labels: BTreeSet<String>,
}

pub fn folder() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../core/formats/golden")
}

/// The text of each frozen file whose name begins so, in the order of their names.
pub fn texts(prefix: &str) -> Vec<String> {
    let entries = std::fs::read_dir(folder()).expect("the golden files are part of the source");
    let mut paths = Vec::from_iter(entries.map(|entry| entry.expect("the folder can be listed").path()));
    paths.retain(|path| {
        path.is_file() && path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix))
    });
    paths.sort();
    paths.iter().map(|path| std::fs::read_to_string(path).expect("a golden file is text")).collect()
}

impl Frozen {
    /// The names in all the parts of a format.
    pub fn of_format(format: Format) -> Self {
        Self::parse(&texts(&format!("{}.v", format.name)).concat())
    }

    pub(crate) fn parse(text: &str) -> Self {
        let mut frozen = Self::default();
        let mut open_structs = Vec::new();
        for line in text.lines().filter(|line| !line.starts_with("  = ") && !line.starts_with("# ")) {
            frozen
                .labels
                .extend([line, line.split_once(" = ").map_or(line, |(label, _)| label)].map(str::to_owned));
            let mut last_word = "";
            for word in line.split([' ', '(', ')', '[', ']', ',']).filter(|word| !word.is_empty()) {
                match (word, word.strip_suffix(':'), open_structs.last()) {
                    ("{", ..) => open_structs.push(last_word),
                    ("}", ..) => drop(open_structs.pop()),
                    (_, Some(field), Some(&name)) => {
                        frozen.fields.entry(name.to_owned()).or_default().insert(field.to_owned());
                    }
                    _ if word.contains("::") => drop(frozen.variants.insert(word.to_owned())),
                    _ => {}
                }
                last_word = word;
            }
        }
        frozen
    }

    /// Whether the first level has this variant.
    pub fn has_variant(&self, name: &str, variant: &str) -> bool {
        self.variants.contains(&format!("{name}::{variant}"))
    }

    /// Whether a struct that the first level has did not have this field then.
    pub fn lacks_field(&self, name: &str, field: &str) -> bool {
        self.fields.get(name).is_some_and(|fields| !fields.contains(field))
    }

    /// The values that are strings, such as the metadata's keys.
    pub fn strings(&self) -> impl Iterator<Item = &str> {
        self.labels.iter().filter_map(|line| line.split_once(" = \"")?.1.strip_suffix('"'))
    }

    pub(crate) fn has_label(&self, label: &str) -> bool {
        label.lines().all(|line| self.labels.contains(line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A name in a frozen file may follow a renaming in the code. The bytes beside it may not change.
    #[test]
    fn nobody_has_edited_the_frozen_bytes() {
        let text = texts("").concat();
        let bytes = text.lines().filter_map(|line| Some(line.split_once(" = ")?.1));
        assert_eq!(bytes.map(str::as_bytes).fold(0, crc32c::crc32c_append), 3_568_421_789);
    }
}
