//! Telling by a consumer's names what its client does not say: that it is a reader, or a part of one.
//!
//! - Client: Java 4.2, C++ 4.2 and pulsar-rs 6.9.
//! - Later releases: kept. A name of another form is taken for one that the application has chosen.
//! - Timers: none.
//! - Bug: `journal/bugs/a-newcomer-took-a-readers-place.md`, `journal/bugs/java-dropped-messages-during-its-seek.md`.

use records::TopicName;

/// Whether a client has drawn enough of a reader's names that no other reader will have both. Go's draws five
/// letters, which look like any word.
pub fn are_random_names(subscription: &str, consumer: &str) -> bool {
    let is_cpps = |drawn: &str| {
        drawn.len() == 10
            && drawn.bytes().all(|it| it.is_ascii_hexdigit())
            && drawn.bytes().any(|it| it.is_ascii_lowercase())
    };
    subscription.strip_prefix("reader-").is_some_and(is_cpps)
        || is_drawn_by_pulsar_rs(subscription, "sub_")
        || is_drawn_by_pulsar_rs(consumer, "consumer_")
}

/// Whether a consumer may be one of several that its application takes for one. Java's readers tell by their names.
pub fn may_have_siblings(topic: &TopicName, subscription: &str) -> bool {
    subscription.contains("multiTopicsReader-")
        || (topic.partition_index().is_some() && !is_drawn_by_java(subscription, "reader-"))
}

/// Whether a consumer surely is one of several.
pub fn has_siblings(subscription: &str) -> bool {
    is_drawn_by_java(subscription, "multiTopicsReader-")
}

/// An application can put a prefix before the drawn name.
fn is_drawn_by_java(name: &str, stem: &str) -> bool {
    name.rsplit_once(stem).is_some_and(|(prefix, drawn)| {
        (prefix.is_empty() || prefix.ends_with('-'))
            && drawn.len() == 10
            && drawn.bytes().all(|it| it.is_ascii_hexdigit())
    })
}

/// It draws eight letters or digits. Any that look like a word or two, perhaps with a number, are more likely somebody's choice.
fn is_drawn_by_pulsar_rs(name: &str, prefix: &str) -> bool {
    name.strip_prefix(prefix).is_some_and(|drawn| {
        let stem = drawn.trim_end_matches(|it: char| it.is_ascii_digit());
        let breaks = stem.bytes().skip(1).filter(|it| !it.is_ascii_lowercase()).count();
        let vowels = stem.bytes().filter(|it| b"aeiouAEIOU".contains(it)).count();
        let is_in_capitals = stem.bytes().all(|it| it.is_ascii_uppercase());
        let is_wordlike = breaks == 0 || (vowels >= 2 && (breaks == 1 || is_in_capitals));
        drawn.len() == 8 && drawn.bytes().all(|it| it.is_ascii_alphanumeric()) && !is_wordlike
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_reader_of_a_partition_is_known_by_its_name_under_any_prefix() {
        let topic = TopicName::parse("scans-partition-1").unwrap();
        for name in ["reader-5af3ecd012", "spark-reader-5af3ecd012"] {
            assert!(!may_have_siblings(&topic, name), "{name}");
        }
        for name in ["billing", "reader-of-bills", "reader-multiTopicsReader-5af3ecd012"] {
            assert!(may_have_siblings(&topic, name), "{name}");
        }
    }
}
