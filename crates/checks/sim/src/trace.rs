//! The story of a run. A first run keeps only a fingerprint; a failed seed runs again with words.

use std::fmt::{Arguments, Write};
use std::hash::{Hash, Hasher};

use ledger::Time;
use pulsar_wire::Frame;
use rustc_hash::FxHasher;

pub struct Trace {
    fingerprint: FxHasher,
    /// Of what the frames said, and not only when they came.
    contents: FxHasher,
    encoded: Vec<u8>,
    text: Option<String>,
}

impl Trace {
    pub fn new(in_words: bool) -> Self {
        Self {
            fingerprint: FxHasher::default(),
            contents: FxHasher::default(),
            encoded: Vec::new(),
            text: in_words.then(String::new),
        }
    }

    pub fn is_in_words(&self) -> bool {
        self.text.is_some()
    }

    pub fn stir(&mut self, fact: impl Hash) {
        fact.hash(&mut self.fingerprint);
    }

    pub fn stir_contents(&mut self, frame: &Frame) {
        self.encoded.clear();
        pulsar_wire::encode(&frame.command, None, &mut self.encoded);
        self.encoded.hash(&mut self.contents);
    }

    pub fn contents(&self) -> u64 {
        self.contents.finish()
    }

    pub fn note(&mut self, now: Time, line: Arguments<'_>) {
        if let Some(text) = &mut self.text {
            writeln!(text, "{:>3}.{:06} {line}", now.0 / 1_000_000, now.0 % 1_000_000)
                .expect("writing to memory cannot fail");
        }
    }

    pub fn finish(self) -> (u64, String) {
        (self.fingerprint.finish(), self.text.unwrap_or_default())
    }
}

/// A debug rendering without its empty fields.
pub fn abridge(full: &str) -> String {
    let mut short = full.to_owned();
    for empty in [": None", ": []", ": false", ": \"\""] {
        while let Some(end) = short.find(empty) {
            let start = short[..end].rfind([',', '{']).unwrap_or(0);
            let opens = short[start..].starts_with('{');
            let trailing = usize::from(opens && short[end + empty.len()..].starts_with(','));
            short.replace_range(start + usize::from(opens)..end + empty.len() + trailing, "");
        }
    }
    short
}

/// Adds a line to the trace of an [`Env`](crate::env::Env).
macro_rules! note {
    ($env:expr, $($line:tt)*) => {
        if $env.trace.is_in_words() {
            $env.trace.note($env.agenda.now(), format_args!($($line)*))
        }
    };
}
pub(crate) use note;
