//! Golden files, which make a test fail when a stored or transmitted format changes.
//!
//! A test describes its format in a [`Golden`], and compares that with a file in `crates/core/formats/golden`.
//! Nobody writes the samples of a type, so nobody can forget one: they are generated from the type's own
//! definition, with every variant of every enum that it contains. Each shows the names, order and types of
//! the fields, and then the bytes that the product's encoder makes of them.
//!
//! Each format is described twice. Without what the [`Frozen`] file lacks, it must be exactly that file, which is level 1.
//! What the whole description has besides is level 2, and is recorded in a file of the same name in `level-2`.

mod file;
mod frozen;
mod sampler;

use std::fmt::{Debug, Display};
use std::sync::LazyLock;

use formats::Format;
use serde::de::DeserializeOwned;

use crate::file::Mode;
pub use crate::frozen::Frozen;

const BYTES_PER_LINE: usize = 32;

/// A value of `T` whose fields all differ, except that those of later levels are zero. It is the same at every call.
pub fn sample<T: DeserializeOwned>() -> T {
    static ALL: LazyLock<Frozen> = LazyLock::new(|| Frozen::parse(&frozen::texts("").concat()));
    sampler::samples(Some(&ALL)).swap_remove(0).0
}

/// The description of a format, or of one part of it, as this build has it.
#[must_use = "call `check`"]
pub struct Golden {
    file_name: String,
    frozen: Frozen,
    /// The description of what the first level has.
    first_level: String,
    /// The description of all else.
    additions: String,
    /// The present section's heading, until an addition has been recorded under it.
    unused_heading: String,
    /// Whether the first level has the present section.
    is_section_frozen: bool,
}

impl Golden {
    /// Starts the description that belongs in `FORMAT.vVERSION.PART.txt`.
    pub fn new(format: Format, part: &'static str) -> Self {
        let file_name = format!("{}.v{}.{part}.txt", format.name, format.version);
        let frozen = file::recorded(&frozen::folder().join(&file_name));
        Self { file_name, ..Self::beside(&frozen) }
    }

    /// Starts a description that belongs in no file, of a format whose first level was described as `frozen`.
    pub fn beside(frozen: &str) -> Self {
        Self {
            file_name: String::new(),
            frozen: Frozen::parse(frozen),
            first_level: String::new(),
            additions: String::new(),
            unused_heading: String::new(),
            is_section_frozen: !frozen.is_empty(),
        }
    }

    /// Starts a section.
    pub fn heading(&mut self, heading: &str) {
        self.unused_heading = format!("\n## {heading}\n");
        self.is_section_frozen = self.frozen.has_label(self.unused_heading.trim());
        if self.is_section_frozen {
            self.first_level += &self.unused_heading;
        }
    }

    /// Records the result of a function that is part of the format, such as a hash.
    pub fn value(&mut self, label: impl Display, value: impl Debug) {
        self.labelled(&label.to_string(), &format!("{label} = {value:?}\n"));
    }

    /// Records some bytes.
    pub fn bytes(&mut self, label: impl Display, bytes: &[u8]) {
        self.labelled(&label.to_string(), &format!("\n{label}\n{}", in_hex(bytes)));
    }

    /// Records every sample of `T`, and checks that what `decode` makes of each encodes to the same bytes.
    pub fn binary<T: DeserializeOwned>(
        &mut self,
        encode: impl Fn(&T) -> Vec<u8>,
        decode: impl Fn(&[u8]) -> T,
    ) {
        self.sampled(|value: &T, description| {
            let bytes = encode(value);
            assert_eq!(encode(&decode(&bytes)), bytes, "this does not survive a round trip: {description}");
            in_hex(&bytes)
        });
    }

    /// Like [`Self::binary`], for a format that is text.
    pub fn json<T: DeserializeOwned>(&mut self, encode: impl Fn(&T) -> String, decode: impl Fn(&str) -> T) {
        self.sampled(|value: &T, description| {
            let json = encode(value);
            assert_eq!(encode(&decode(&json)), json, "this does not survive a round trip: {description}");
            format!("  = {json}\n")
        });
    }

    /// The description so far of what the first level has.
    pub fn first_level(&self) -> &str {
        &self.first_level
    }

    /// The description so far of what the first level lacks.
    pub fn additions(&self) -> &str {
        &self.additions
    }

    /// Panics unless the golden files say the same. With `UPDATE_GOLDEN` set, as `make golden` sets it, the
    /// file of additions is rewritten instead.
    #[track_caller]
    pub fn check(self) {
        let [frozen, draft] = ["", "level-2"].map(|level| frozen::folder().join(level).join(&self.file_name));
        let mode = if std::env::var_os("UPDATE_GOLDEN").is_some() { Mode::Update } else { Mode::Compare };
        let outcome = file::compare_frozen(&frozen, &self.first_level)
            .and_then(|()| file::reconcile_draft(&draft, &self.additions, mode));
        match outcome {
            Ok(None) => {}
            Ok(Some(notice)) => eprintln!("{notice}"),
            Err(failure) => panic!("{failure}"),
        }
    }

    fn labelled(&mut self, label: &str, text: &str) {
        if self.is_section_frozen && self.frozen.has_label(label) {
            self.first_level += text;
        } else {
            self.add(text);
        }
    }

    fn sampled<T: DeserializeOwned>(&mut self, show: impl Fn(&T, &str) -> String) {
        let describe = |frozen| {
            let samples = sampler::samples::<T>(frozen).into_iter();
            Vec::from_iter(samples.map(|(value, text)| format!("\n{text}\n{}", show(&value, &text))))
        };
        let first_level = if self.is_section_frozen { describe(Some(&self.frozen)) } else { Vec::new() };
        for sample in describe(None).iter().filter(|sample| !first_level.contains(sample)) {
            self.add(sample);
        }
        self.first_level += &first_level.concat();
    }

    fn add(&mut self, text: &str) {
        self.additions += &std::mem::take(&mut self.unused_heading);
        self.additions += text;
    }
}

fn in_hex(bytes: &[u8]) -> String {
    let line = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))).join(" ");
    bytes.chunks(BYTES_PER_LINE).map(|bytes| format!("  = {}\n", line(bytes))).collect()
}
