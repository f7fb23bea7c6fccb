//! A client's regular expression for topic names.
//!
//! The engine takes time in proportion to the size of the expression times the length of a name, and both
//! are bounded. Its dialect is RE2's, which is what Pulsar's brokers try first: no look-around, no
//! back-references, and classes such as `\d` and `\w` are ASCII, as they are in Java.

use regex_lite::{Regex, RegexBuilder};

use crate::TopicName;
use crate::catalogue::Refusal;
use crate::partitions::partition_of;

/// As for a topic's name, since a client looks its pattern up as one.
const BYTES_MAX: usize = TopicName::BYTES_MAX;
/// The size of the compiled expression, which a repetition such as `x{1000}` multiplies.
const COMPILED_BYTES_MAX: usize = 32 << 10;

/// A compiled expression, which must match the whole of a name.
#[derive(Clone, Debug)]
pub struct Pattern {
    regex: Regex,
    prefix: String,
}

impl Pattern {
    /// Takes the expression with or without its `persistent://`, which is ignored as Pulsar ignores it.
    pub fn compile(text: &str) -> Result<Self, Refusal> {
        let refuse =
            |reason: String| Refusal::OverLimit(format!("the broker cannot apply this pattern: {reason}"));
        if text.len() > BYTES_MAX {
            return Err(refuse(format!("it is longer than {BYTES_MAX} bytes")));
        }
        let text = as_java_means_it(&unquote(&without_scheme(text)))
            .ok_or_else(|| refuse("Java's dialect gives it another meaning".into()))?;
        let build = |text: &str| RegexBuilder::new(text).size_limit(COMPILED_BYTES_MAX).build();
        // Compiled alone first, or one such as `a)|(b` would break out of the anchors.
        let regex = build(&text).and_then(|_| build(&format!("^(?:{text})$")));
        let regex = regex.map_err(|error| refuse(error.to_string()))?;
        Ok(Self { regex, prefix: literal_prefix(&text).to_owned() })
    }

    /// Whether it matches a topic, or the topic that this is a partition of.
    pub fn selects(&self, topic: &TopicName) -> bool {
        let name = format!("{}/{}", topic.namespace(), topic.local_name());
        self.matches(partition_of(&name).map_or(&name, |(parent, _)| parent))
    }

    /// Whether it matches the whole of `tenant/namespace/topic`.
    fn matches(&self, name: &str) -> bool {
        self.regex.is_match(name)
    }

    /// Every name that matches begins with this, so no others need be read.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }
}

fn without_scheme(text: &str) -> String {
    let Some((before, name)) = text.split_once("://") else { return text.to_owned() };
    let before =
        before.strip_suffix("non-persistent").or(before.strip_suffix("persistent")).unwrap_or(before);
    format!("{before}{name}")
}

/// Spells out `\Q...\E`, which Java's `Pattern.quote` writes and the engine does not know.
fn unquote(mut text: &str) -> String {
    let mut plain = String::new();
    while let Some((before, escaped)) = text.split_once('\\') {
        plain.push_str(before);
        let mut rest = escaped.chars();
        match rest.next() {
            Some('Q') => {
                let (quoted, after) = rest.as_str().split_once("\\E").unwrap_or((rest.as_str(), ""));
                plain.push_str(&regex_lite::escape(quoted));
                text = after;
            }
            other => {
                plain.push('\\');
                plain.extend(other);
                text = rest.as_str();
            }
        }
    }
    plain + text
}

/// Spells out the classes that are nested or intersected. `None` if it has a possessive repeat, `\<` or `\>`, which the
/// engine would take, and match other names than the client means.
fn as_java_means_it(text: &str) -> Option<String> {
    let (mut letters, mut plain) = (text.char_indices().peekable(), String::new());
    let (mut copied_end, mut class_start, mut depth, mut is_compound) = (0, 0, 0_u32, false);
    while let Some((at, letter)) = letters.next() {
        match (depth, letter, letters.peek().map(|&(_, next)| next)) {
            (_, '\\', Some('<' | '>')) | (0, '*' | '+' | '?' | '}', Some('+')) => return None,
            (_, '\\', _) => _ = letters.next(),
            (_, '[', _) => {
                is_compound = depth > 0;
                class_start = if depth == 0 { at } else { class_start };
                depth += 1;
                // A bracket at the start of a class stands for itself.
                letters.next_if(|&(_, next)| next == '^');
                letters.next_if(|&(_, next)| next == ']');
            }
            (1.., '&', Some('&')) => is_compound = true,
            (1, ']', _) if is_compound => {
                plain += &text[copied_end..class_start];
                plain += &spell_out(&text[class_start..=at])?;
                copied_end = at + 1;
                depth = 0;
            }
            (1.., ']', _) => depth -= 1,
            _ => {}
        }
    }
    Some(plain + &text[copied_end..])
}

/// A class as a list of ranges. Java lacks the parser's operators `--` and `~~`.
fn spell_out(class: &str) -> Option<String> {
    if class.contains("--") || class.contains("~~") {
        return None;
    }
    let mut class = class.replace(r"\\", r"\x5c");
    for (short, name) in [("d", "digit"), ("w", "word"), ("s", "space")] {
        class = class.replace(&format!(r"\{short}"), &format!("[:{name}:]"));
        class = class.replace(&format!(r"\{}", short.to_uppercase()), &format!("[:^{name}:]"));
    }
    Some(format!("(?:{})", regex_syntax::parse(&class).ok()?))
}

fn literal_prefix(text: &str) -> &str {
    if text.contains('|') {
        return "";
    }
    let is_literal = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_=:/".contains(byte);
    let literals = text.bytes().take_while(is_literal).count();
    let is_last_optional = text[literals..].starts_with(['?', '*', '{', '+']);
    &text[..literals.saturating_sub(usize::from(is_last_optional))]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_whole_names_and_its_prefix_excludes_none_of_them() {
        let cases = [
            ("persistent://a/b/ship-.*", "a/b/ship-7", "a/b/a-ship-7", "a/b/ship-"),
            ("a/b/ships?", "a/b/ship", "a/b/shipss", "a/b/ship"),
            ("non-persistent://a/b/x|a/b/y", "a/b/y", "a/b/xy", ""),
            (r"\Qpersistent://a/b/v1.\E\d+", "a/b/v1.22", "a/b/v1x22", "a/b/v1"),
            (r"a/b/\\Q.", r"a/b/\Qé", r"a/b/\.", "a/b/"),
        ];
        for (text, matching, other, prefix) in cases {
            let pattern = Pattern::compile(text).unwrap();
            assert!(pattern.matches(matching) && !pattern.matches(other), "{text}");
            assert_eq!(pattern.prefix(), prefix);
        }
    }

    #[test]
    fn what_java_reads_otherwise_is_left_to_java() {
        let compiles = |text: &str| Pattern::compile(&format!("a/b/{text}")).is_ok();
        assert_eq!([r"\<a", "a.*+b", "a{2}+"].map(compiles), [false; 3]);
        assert_eq!(["[a-wyz]+", "a&&b", r"[a\[]", "[*+]", r"a\++"].map(compiles), [true; 5]);
    }

    #[test]
    fn a_pattern_may_intersect_and_nest_classes() {
        for (class, selected) in [
            ("[a-z&&[^x]]", "am"),
            ("[a-c[m-p]]+", "am"),
            (r"[\w&&[^\d]]", "amx"),
            ("[a-z&&m-z]|[7]", "mx7"),
            ("[^a[m]]", "x7é"),
        ] {
            let pattern = Pattern::compile(&format!("a/b/(?:{class})")).unwrap();
            let names = "amx7é".chars().filter(|name| pattern.matches(&format!("a/b/{name}")));
            assert_eq!(names.collect::<String>(), selected, "{class}");
        }
    }

    #[test]
    fn what_the_engine_cannot_do_in_bounded_time_is_refused() {
        for text in ["a/b/(?!x).*", r"a/b/(.)\1", "a/b/(x{100}){100}", "a/b/x)|(y", &"x".repeat(1025)] {
            assert!(Pattern::compile(text).is_err(), "{text}");
        }
        // A backtracking engine would never finish this.
        assert!(!Pattern::compile("a/b/(x*)*y").unwrap().matches(&format!("a/b/{}", "x".repeat(1000))));
    }
}
