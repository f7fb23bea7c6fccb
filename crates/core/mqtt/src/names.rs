//! Which topic has an MQTT name, and which names a filter matches.
//!
//! A namespace says how many leading levels choose the topic. With two, `fleet/17/gps` is in `fleet.17`. No two
//! beginnings may share a topic, or a right on that topic would cover both.

use std::borrow::Cow;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use records::{DEFAULT_NAMESPACE, PARTITION_INFIX, TopicName};
use smol_str::{SmolStr, format_smolstr};

/// The length of the longest name or filter. A shared filter is the name of a subscription.
pub const NAME_BYTES_MAX: usize = topics::NAME_BYTES_MAX;
/// The topic of all names, where no level chooses one.
const COMMON_TOPIC: &str = "mqtt";
const SHARE_PREFIX: &str = "$share/";
/// Stands for a level without characters.
const EMPTY_LEVEL: &str = "%";
const IN_LEVELS: &AsciiSet = &CONTROLS.add(b'%').add(b'.').add(b'*').add(b' ');
const IN_SUBJECTS: &AsciiSet = &CONTROLS.add(b'%').add(b':');

/// The namespace that a user name gives. One without a slash gives none, since many devices must send some name.
pub fn namespace_of(user: Option<&str>) -> Result<&str, String> {
    let Some(user) = user.filter(|user| user.contains('/')) else { return Ok(DEFAULT_NAMESPACE) };
    match TopicName::parse(&format!("{user}/{COMMON_TOPIC}")) {
        Ok(topic) if topic.namespace() == user => Ok(user),
        _ => Err("a user name with a slash must be a namespace, written as TENANT/NAMESPACE".into()),
    }
}

/// The name of a session, which its messages bear as their producer's, and which its subscriptions have.
pub fn session_name(subject: Option<&str>, client_id: &str) -> SmolStr {
    match subject {
        Some(subject) => format_smolstr!("mqtt:{}:{client_id}", utf8_percent_encode(subject, IN_SUBJECTS)),
        None => format_smolstr!("mqtt:{client_id}"),
    }
}

/// The name of the guest that publishes a session's wills. It is not the session's own, whose next connection may come first.
pub fn guest_for_wills(session: &str) -> SmolStr {
    format_smolstr!("wills:{session}")
}

/// The reverse of [`guest_for_wills`]. No session's own name begins so.
pub fn session_of_wills(guest: &str) -> Option<&str> {
    guest.strip_prefix("wills:")
}

/// The subject in a session's name. It is empty if there is none.
pub fn subject_of(session: &str) -> Cow<'_, str> {
    let subject = session.strip_prefix("mqtt:").and_then(|rest| rest.split_once(':')).unwrap_or_default().0;
    percent_decode_str(subject).decode_utf8_lossy()
}

/// The levels of a name or a filter that choose its topic.
pub fn root_of(name: &str, levels: u8) -> &str {
    let Some(last) = levels.checked_sub(1) else { return "" };
    name.match_indices('/').nth(last.into()).map_or(name, |(end, _)| &name[..end])
}

/// The topic that has a name.
pub fn topic_of(namespace: &str, name: &str, levels: u8) -> Result<TopicName, String> {
    let escaped = |level: &'_ str| match level {
        "" => EMPTY_LEVEL.into(),
        _ => utf8_percent_encode(level, IN_LEVELS).to_string(),
    };
    let local = match levels {
        0 => COMMON_TOPIC.into(),
        _ => root_of(name, levels).split('/').map(escaped).collect::<Vec<_>>().join("."),
    };
    let local = local.replace(PARTITION_INFIX, "-partition%2D");
    TopicName::parse(&format!("{namespace}/{local}")).map_err(|error| error.to_string())
}

/// The name under which a message of this topic is delivered. That is its key, if a device could have published under
/// that, and otherwise the levels that choose the topic.
pub struct Namer {
    root: SmolStr,
    levels: u8,
}

impl Namer {
    pub fn new(topic: &TopicName, levels: u8) -> Self {
        let plain = |level| match level {
            EMPTY_LEVEL => Cow::from(""),
            _ => percent_decode_str(level).decode_utf8_lossy(),
        };
        Self { root: topic.local_name().split('.').map(plain).collect::<Vec<_>>().join("/").into(), levels }
    }

    /// Whether this name or filter is in the topic.
    pub fn covers(&self, name: &str) -> bool {
        self.levels == 0 || root_of(name, self.levels) == self.root
    }

    pub fn name_of<'a>(&'a self, key: Option<&'a [u8]>) -> &'a str {
        let name = key.and_then(|key| str::from_utf8(key).ok());
        name.filter(|name| is_name(name) && self.covers(name)).unwrap_or(&self.root)
    }
}

/// Whether every device takes this text. One may hang up at any other, and would be sent it again at each return.
pub fn is_plain(text: &str) -> bool {
    let is_non_character = |code: u32| (0xfdd0..=0xfdef).contains(&code) || code & 0xfffe == 0xfffe;
    !text.contains(|letter: char| letter.is_control() || is_non_character(letter.into()))
}

/// Whether a message may have this name.
pub fn is_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && is_plain(name) && !mqtt_proto::TopicName::is_invalid(name)
}

/// Whether each wildcard is a whole level. The codec lets a last level such as `+a` pass.
pub fn is_filter(filter: &str) -> bool {
    filter.len() <= NAME_BYTES_MAX && filter.split('/').all(|level| level.len() == 1 || !has_wildcard(level))
}

pub fn has_wildcard(filter: &str) -> bool {
    filter.contains(['+', '#'])
}

pub fn is_shared(filter: &str) -> bool {
    filter.starts_with(SHARE_PREFIX)
}

/// A filter without the name of its share.
pub fn pattern_of(filter: &str) -> &str {
    filter
        .strip_prefix(SHARE_PREFIX)
        .and_then(|rest| rest.split_once('/'))
        .map_or(filter, |(_, pattern)| pattern)
}

/// What all the names that a pattern matches begin with.
pub fn stem_of(pattern: &str) -> &str {
    pattern.find(['+', '#']).map_or(pattern, |wildcard| &pattern[..wildcard.saturating_sub(1)])
}

pub fn matches(pattern: &str, name: &str) -> bool {
    if name.starts_with('$') && !pattern.starts_with('$') {
        return false;
    }
    let mut levels = name.split('/');
    for wanted in pattern.split('/') {
        match (wanted, levels.next()) {
            ("#", _) => return true,
            (_, Some(level)) if wanted == "+" || wanted == level => {}
            _ => return false,
        }
    }
    levels.next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_beginning_has_a_plain_topic_of_its_own_and_can_be_read_back_from_it() {
        let roots = [
            "a/b",
            "a.b",
            "a.b/c",
            "a/b.c",
            "/",
            "/a",
            "%/a",
            "a/*",
            " a/b ",
            "x/y-partition-partition-1",
            "é/\u{85}",
        ];
        let topics = roots.map(|root| topic_of("acme/fleet", root, 2).unwrap());
        assert_eq!(topics[0].as_str(), "persistent://acme/fleet/a.b");
        for (root, topic) in roots.iter().zip(&topics) {
            assert_eq!(Namer::new(topic, 2).name_of(None), *root);
            assert!(topic.partition_index().is_none() && !topic.as_str().contains('*'));
        }
    }

    #[test]
    fn a_key_names_a_message_only_within_its_topic() {
        let namer = Namer::new(&topic_of("acme/fleet", "trucks/9/gps", 2).unwrap(), 2);
        assert_eq!(namer.name_of(Some(b"trucks/9/orders")), "trucks/9/orders");
        for key in ["trucks/90/orders", "trucks/9/#", ""] {
            assert_eq!(namer.name_of(Some(key.as_bytes())), "trucks/9");
        }
    }

    #[test]
    fn filters_match_as_the_standard_says() {
        for (pattern, name) in
            [("a/#", "a"), ("a/#", "a/b/c"), ("+/+", "/a"), ("a/+", "a/"), ("$a/#", "$a/b")]
        {
            assert!(matches(pattern, name) && name.starts_with(stem_of(pattern)), "{pattern} {name}");
        }
        for (pattern, name) in [("a/+", "a"), ("+", "/a"), ("#", "$a"), ("+/b", "$a/b"), ("a", "a/b")] {
            assert!(!matches(pattern, name), "{pattern} {name}");
        }
    }
}
