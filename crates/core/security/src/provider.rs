//! An OpenID Connect provider: which of its tokens are for this cluster, and which rights their claims give.
//!
//! Only the operator's rules give rights. A provider's token cannot list its own, since many people can make a
//! provider add a claim.

use std::collections::BTreeMap;

use records::PARTITION_INFIX;
use serde::Deserialize;
use serde_json::Value;

use crate::signatures::PublicKey;
use crate::{Grant, Rights};

/// The claims that are several words in one string.
const SPACED: [&str; 2] = ["scope", "scp"];
/// As a claim's value in a rule, it stands for any.
const ANY: &str = "*";

/// What the operator has written about a provider.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Provider {
    /// Its URL, exactly as its tokens have it in `iss`.
    pub issuer: String,
    /// What a token's `aud` must include.
    pub audience: String,
    /// Where its keys are published, if the issuer does not say so itself.
    pub keys_url: Option<String>,
    /// The claim that names the caller.
    #[serde(default = "usual_subject_claim")]
    subject_claim: String,
    /// For each claim and each of its values, the rights that it gives.
    #[serde(default)]
    rights: BTreeMap<String, BTreeMap<String, Vec<Template>>>,
}

fn usual_subject_claim() -> String {
    "sub".into()
}

/// A [`Grant`] in whose name `{claim}` stands for that claim's value.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
struct Template(String);

/// The keys that a provider has published, each with its ID.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PublishedKeys(pub(crate) Vec<(String, PublicKey)>);

impl Provider {
    /// Whether it takes the same tokens as `other`, for the same subjects.
    pub(crate) fn has_callers_of(&self, other: &Self) -> bool {
        self.issuer == other.issuer
            && self.audience == other.audience
            && self.subject_claim == other.subject_claim
    }

    pub(crate) fn subject<'a>(&self, claims: &'a Value) -> Option<&'a str> {
        claim(claims, &self.subject_claim).as_str()
    }

    pub(crate) fn rights(&self, claims: &Value) -> Rights {
        // A value must not reach beyond its own part of a name.
        let word = |name: &str| {
            let word = claim(claims, name).as_str()?;
            (!word.is_empty() && !word.contains(['/', '*']) && word.trim() == word).then_some(word)
        };
        let mut grants = Vec::new();
        for (name, rules) in &self.rights {
            let values: Vec<_> = match claim(claims, name) {
                Value::String(words) if SPACED.contains(&name.as_str()) => words.split_whitespace().collect(),
                Value::Array(values) => values.iter().filter_map(Value::as_str).collect(),
                Value::Bool(is_set) => vec![if *is_set { "true" } else { "false" }],
                other => other.as_str().into_iter().collect(),
            };
            let any = (!values.is_empty()).then_some(ANY);
            let templates = values.into_iter().chain(any).filter_map(|value| rules.get(value)).flatten();
            grants.extend(templates.filter_map(|template| template.fill(word).ok()));
        }
        grants.into_iter().collect()
    }
}

/// A claim by its whole name, which may be a URL, or else by a path such as `realm_access.roles`.
fn claim<'a>(claims: &'a Value, name: &str) -> &'a Value {
    claims.get(name).unwrap_or_else(|| name.split('.').fold(claims, |within, step| &within[step]))
}

impl Template {
    fn fill<'a>(&self, word: impl Fn(&str) -> Option<&'a str>) -> Result<Grant, &'static str> {
        let (mut filled, mut rest) = (String::new(), self.0.as_str());
        while let Some((before, after)) = rest.split_once('{') {
            let (name, after) = after.split_once('}').ok_or("a { has no }")?;
            filled.extend([before, word(name).ok_or("the claim is missing")?]);
            rest = after;
        }
        filled += rest;
        let infixes = |name: &str| {
            name.as_bytes()
                .windows(PARTITION_INFIX.len())
                .filter(|&part| part == PARTITION_INFIX.as_bytes())
                .count()
        };
        if infixes(&filled) > infixes(&self.0) {
            return Err("the claim makes it name a partition of another topic");
        }
        filled.parse()
    }
}

impl TryFrom<String> for Template {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let template = Self(text);
        template.fill(|_| Some("value")).map(|_| template)
    }
}

impl PublishedKeys {
    /// Reads a JSON Web Key Set, and passes over the keys that are not for signatures that we can check.
    pub fn read(set: &[u8]) -> Result<Self, &'static str> {
        let set: Value = serde_json::from_slice(set).or(Err("it is not JSON"))?;
        let usable = |json: &Value| {
            Some((json["kid"].as_str().unwrap_or_default().to_owned(), PublicKey::from_jwk(json)?))
        };
        Ok(Self(set["keys"].as_array().ok_or("it is not a set of keys")?.iter().filter_map(usable).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_cannot_make_a_template_name_a_partition() {
        let fill =
            |template: &str, word| Template(template.into()).fill(|_| Some(word)).ok().map(|grant| grant.0);
        assert_eq!(fill("a/b/truck-{sub}=produce", "partition-0"), None);
        assert_eq!(fill("a/b/truck-{sub}=produce", "7-partition-0"), None);
        assert_eq!(fill("a/b/truck-{sub}=produce", "7").unwrap(), "a/b/truck-7");
        assert_eq!(fill("a/b/scans-partition-{sub}=produce", "7").unwrap(), "a/b/scans-partition-7");
    }
}
