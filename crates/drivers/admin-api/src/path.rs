//! The names in a request's path, checked by the same rules as a client's.
//!
//! Stock libraries escape a name in several ways, and a name that is misread is another topic's or subscription's.
//! Java writes a space as `+`, as in a form, and escapes a subscription twice where it follows a topic.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use axum::extract::{FromRequestParts, MatchedPath};
use axum::http::header::USER_AGENT;
use axum::http::request::Parts;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use records::TopicName;

use crate::failure::Failure;

pub const NAMESPACE: &str = "/admin/v2/namespaces/{tenant}/{namespace}";
pub const TOPIC: &str = "/admin/v2/{domain}/{tenant}/{namespace}/{topic}";

static CLUSTER: OnceLock<String> = OnceLock::new();

/// What the cluster calls itself. There is no replication between clusters, so the only one answers to any name.
pub fn cluster_name() -> &'static str {
    CLUSTER.get().map_or("ledgerline", String::as_str)
}

/// Gives the cluster another name for as long as the process runs.
pub fn name_cluster(name: &str) {
    CLUSTER.get_or_init(|| name.into());
}

/// The path's parameters. Those of `tenant`, `namespace` and `topic` that it has are valid.
#[derive(Clone)]
pub struct Names {
    pub topic: TopicName,
    parameters: BTreeMap<String, String>,
}

impl Names {
    pub fn tenant(&self) -> &str {
        self.topic.tenant()
    }

    /// `tenant/namespace`
    pub fn namespace(&self) -> &str {
        self.topic.namespace()
    }

    /// A parameter that the route has.
    pub fn get<T: std::str::FromStr>(&self, name: &str) -> Result<T, Failure> {
        self.parameters[name].parse().map_err(|_| Failure::malformed(format!("the {name} is not a number")))
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Names {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        let parameters = parameters(route_of(parts), parts.uri.path(), agent_of(parts))?;
        let [tenant, namespace, topic] =
            ["tenant", "namespace", "topic"].map(|name| parameters.get(name).map_or("_", String::as_str));
        let domain = parameters.get("domain").map_or("persistent", String::as_str);
        if !domain.ends_with("persistent") {
            return Err(Failure::unsupported(&parts.method, &parts.uri));
        }
        let topic = TopicName::parse(&format!("{domain}://{tenant}/{namespace}/{topic}"))
            .map_err(Failure::refused)?;
        Ok(Self { topic, parameters })
    }
}

/// The pattern that the request's path has matched.
pub fn route_of(parts: &Parts) -> &str {
    parts.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str)
}

pub fn agent_of(parts: &Parts) -> &str {
    parts.headers.get(USER_AGENT).and_then(|agent| agent.to_str().ok()).unwrap_or_default()
}

/// Java's admin library, and so `pulsar-admin`, names its release.
pub fn is_java(agent: &str) -> bool {
    agent.starts_with("Pulsar-Java-v")
}

/// Go's admin library has no name unless its program gives it one.
pub fn is_go(agent: &str) -> bool {
    agent == "None" || agent.starts_with("pulsar-admin-go") || agent.starts_with("pulsarctl")
}

/// The segments of `path` that stand where `route` has a name in braces, as the library `agent` meant them.
fn parameters(route: &str, path: &str, agent: &str) -> Result<BTreeMap<String, String>, Failure> {
    // Go's admin library leaves a `+` as it is, and escapes every subscription twice.
    let is_go = is_go(agent);
    let follows_topic = route.contains("{topic}");
    let mut parameters = BTreeMap::new();
    for (pattern, segment) in route.split('/').zip(path.split('/')) {
        let Some(name) = pattern.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')) else { continue };
        let value = match (name, is_go, follows_topic) {
            ("topic", false, _) | ("subscription", false, false) => unescape_form(segment)?,
            ("subscription", false, true) | ("subscription", true, false) => {
                unescape_form(&unescape(segment)?)?
            }
            ("subscription", true, true) => unescape(&unescape(segment)?)?,
            _ => unescape(segment)?,
        };
        parameters.insert(name.to_owned(), value);
    }
    Ok(parameters)
}

fn unescape(text: &str) -> Result<String, Failure> {
    Ok(percent_decode_str(text).decode_utf8().map_err(Failure::malformed)?.into_owned())
}

fn unescape_form(text: &str) -> Result<String, Failure> {
    unescape(&text.replace('+', " "))
}

/// Makes a name fit to be one segment of a path.
pub fn escape(name: &str) -> impl std::fmt::Display {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
    utf8_percent_encode(name, if is_dots(name) { NON_ALPHANUMERIC } else { RESERVED })
}

/// Whether a client or a proxy would take this segment for a step through folders.
pub fn is_dots(segment: &str) -> bool {
    matches!(segment, "." | "..")
}

/// The same for a subscription that follows its topic.
pub fn escape_subscription(name: &str) -> String {
    escape(&escape(name).to_string()).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_read_as_each_library_writes_it() {
        const NAME: &str = "a b+c:d%";
        let (of_topic, of_namespace) = ("/{topic}/{subscription}", "/{subscription}");
        let own = format!("/{}/{}", escape(NAME), escape_subscription(NAME));
        for (agent, route, path) in [
            ("Pulsar-Java-v4.0.0", of_topic, "/a+b%2Bc%3Ad%25/a%2Bb%252Bc%253Ad%2525"),
            ("Pulsar-Java-v4.0.0", of_namespace, "/a+b%2Bc%3Ad%25"),
            ("None", of_topic, "/a%20b+c:d%25/a%2520b+c:d%2525"),
            ("None", of_namespace, "/a+b%252Bc%253Ad%2525"),
            ("", of_topic, &own),
        ] {
            let read = parameters(route, path, agent).unwrap();
            assert!(!read.is_empty() && read.values().all(|name| name == NAME), "{agent} {path}: {read:?}");
        }
    }
}
