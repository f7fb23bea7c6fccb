//! What each HTTP request needs. A path that is not listed needs the right to administer the whole
//! cluster, so a new route is closed until someone opens it here.

use std::fmt;

use percent_encoding::percent_decode_str;
use records::TopicName;

use crate::rights::EVERYWHERE;
use crate::{Holding, Right};

/// What the token of an HTTP request must allow.
#[derive(Debug, PartialEq, Eq)]
pub enum Need {
    /// The request needs no token.
    Nothing,
    /// Any of these rights, on each of these namespaces or topics.
    Any(Vec<String>, &'static [Right]),
}

impl Need {
    /// Whether a token with these rights may make the request.
    pub fn is_met_by(&self, rights: &Holding) -> bool {
        match self {
            Self::Nothing => true,
            Self::Any(scopes, any) => scopes.iter().all(|scope| rights.allow(scope, any)),
        }
    }
}

impl fmt::Display for Need {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nothing => write!(f, "no right"),
            Self::Any(scopes, any) => write!(f, "one of the rights {any:?} on {}", scopes.join(" and ")),
        }
    }
}

/// What a request for `path` needs. `only_reads` says that its method changes nothing.
pub fn need_of(only_reads: bool, path: &str) -> Need {
    const USE: &[Right] = &[Right::Produce, Right::Consume, Right::Admin];
    const ADMIN: &[Right] = &[Right::Admin];
    // Decoded as the router will, and only after splitting as it does.
    let decode = |path: &str| -> Vec<String> {
        path.split('/').skip(1).map(|part| percent_decode_str(part).decode_utf8_lossy().into()).collect()
    };
    let (segments, as_forms) = (decode(path), decode(&path.replace('+', " ")));
    let segments: Vec<&str> = segments.iter().map(AsRef::as_ref).collect();
    let everywhere = |rights| Need::Any(vec![EVERYWHERE.into()], rights);
    let within = |tenant: &str, namespace: &str, rights| {
        // Such a name would pass for a longer one.
        if [tenant, namespace].iter().any(|name| name.contains(['/', '*'])) {
            return everywhere(rights);
        }
        Need::Any(vec![format!("{tenant}/{namespace}")], rights)
    };
    let on_topic = |at: usize, rights| {
        let (tenant, namespace) = (segments[at - 2], segments[at - 1]);
        let domain =
            if matches!(segments[at - 3], "schemas" | "feeds") { "persistent" } else { segments[at - 3] };
        let scope = |name: &str| {
            let topic = TopicName::parse(&format!("{domain}://{tenant}/{namespace}/{name}")).ok()?;
            let topic = if only_reads { topic } else { changed_by(&segments, topic) };
            (topic.namespace() == format!("{tenant}/{namespace}")).then(|| topic.path().into_owned())
        };
        // Some libraries mean a space by a plus sign, so the right must hold for both readings.
        let finds_coordinator = |topic: TopicName| topic.is_of_coordinators() && rights == USE;
        // Any token may find the coordinators of transactions.
        if TopicName::parse(&format!("{}://{tenant}/{namespace}/{}", segments[at - 3], segments[at]))
            .is_ok_and(finds_coordinator)
        {
            return Need::Any(Vec::new(), rights);
        }
        match [segments[at], &as_forms[at]].map(scope) {
            [Some(one), Some(other)] => {
                Need::Any(if one == other { vec![one] } else { vec![one, other] }, rights)
            }
            _ => within(tenant, namespace, rights),
        }
    };
    match segments[..] {
        // Load balancers carry no token, and learn only what a refused connection would tell them.
        ["ready" | "serving"] if only_reads => Need::Nothing,
        ["" | "metrics" | "caught-up"] | ["console", ..] if only_reads => {
            everywhere(&[Right::Observe, Right::Admin])
        }
        ["topics", _, _, _, _, ..] => on_topic(4, &[Right::Produce]),
        // What a client with an https:// service URL asks instead of the binary lookups.
        ["lookup", "v2", "topic", _, _, _, _] if only_reads => on_topic(6, USE),
        ["admin", "v2", "persistent" | "non-persistent", _, _, _, "partitions"]
        // And what Kafka's producers and consumers ask of their topics' settings.
        | ["admin", "v2", "persistent", _, _, _, "properties" | "retention" | "messageTTL"]
        | ["admin", "v2", "schemas", _, _, _, ..]
            if only_reads =>
        {
            on_topic(5, USE)
        }
        ["admin", "v2", "namespaces", tenant, namespace, "topics"] if only_reads => {
            within(tenant, namespace, USE)
        }
        ["admin", "v2", "namespaces" | "tenants", tenant] if only_reads && !tenant.contains(['/', '*']) => {
            Need::Any(vec![format!("{tenant}/*")], ADMIN)
        }
        // A namespace's administrator may see its quota, but only the cluster's may change it.
        ["admin", "v2", "quotas", tenant, namespace] if only_reads => within(tenant, namespace, ADMIN),
        // Brokers ask each other here, after the catalogue has had its say. It would be a way round the quota.
        ["admin", "v2", "persistent" | "non-persistent", _, _, _, "owner"] => everywhere(ADMIN),
        // This lists a namespace's topics, and only looks like one of them.
        ["admin", "v2", "persistent" | "non-persistent", tenant, namespace, "partitioned"] if only_reads => {
            within(tenant, namespace, ADMIN)
        }
        ["admin", "v2", "persistent" | "non-persistent" | "schemas" | "feeds", _, _, _, ..] => {
            on_topic(5, ADMIN)
        }
        ["admin", "v2", "namespaces" | "persistent" | "non-persistent" | "feeds", tenant, namespace, ..] => {
            within(tenant, namespace, ADMIN)
        }
        _ => everywhere(ADMIN),
    }
}

/// What a request changes that names `topic` in its path.
fn changed_by(segments: &[&str], topic: TopicName) -> TopicName {
    let other = match segments {
        ["topics", _, _, _, _, "partitions", index] => {
            let partition = index.parse().ok().and_then(|index| topic.partition(index).ok());
            partition.filter(|partition| partition.whole().is_some())
        }
        ["topics", ..] => None,
        // A partition's schema and policies are those of the whole topic.
        _ => topic.whole(),
    };
    other.unwrap_or(topic)
}
