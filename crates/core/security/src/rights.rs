//! What a token allows, in a namespace, on a topic, or on all whose names begin alike.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::sync::Arc;

use records::partitions::{partition_of, whole_of};
use records::{PARTITION_INFIX, Reach, TopicName};
use serde::{Deserialize, Serialize};

/// Stands for every namespace, and for the cluster itself.
pub const EVERYWHERE: &str = "*";

/// None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Publish to topics.
    Produce,
    /// Subscribe to topics.
    Consume,
    /// Use the admin API for a namespace or a topic.
    Admin,
    /// Read metrics and the console. It means something only when granted everywhere.
    Observe,
}

/// Keyed by `tenant/namespace`, by a topic's [path](TopicName::path), or by the start of such a name and then `*`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights(BTreeMap<String, BTreeSet<Right>>);

impl Rights {
    fn allow(&self, scope: &str, rights: &[Right]) -> bool {
        // A feed's name is the scope of all its sources.
        let scope = records::feed::of_partition(scope).unwrap_or(scope);
        let holds =
            |key: &str| self.0.get(key).is_some_and(|held| rights.iter().any(|right| held.contains(right)));
        let namespace = scope.match_indices('/').nth(1).map(|(end, _)| &scope[..end]);
        let parent = namespace.and(whole_of(scope));
        // A namespace is all the names that go on from it after a slash.
        let start = if namespace.is_none() && !scope.ends_with('*') { &format!("{scope}/") } else { scope };
        // A right on `orders-*` is none on `orders`, whose partitions' names begin so too.
        let example = namespace.and(scope.strip_suffix('*')).map(|prefix| format!("{prefix}0"));
        let whole =
            example.as_deref().and_then(partition_of).map(|(whole, _)| whole).or(parent).unwrap_or(start);
        let begins = |prefix: &str| {
            whole.starts_with(prefix) || (prefix.contains(PARTITION_INFIX) && start.starts_with(prefix))
        };
        let covers = |key: &&String| key.strip_suffix('*').is_some_and(begins);
        [Some(scope), namespace, parent].into_iter().flatten().any(holds)
            || self.0.keys().filter(covers).any(|key| holds(key))
    }
}

/// All that a caller may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    /// What its token lists, or its claims give.
    pub listed: Rights,
    /// What has been granted to its subject. That can be much, so its connections share it.
    pub granted: Option<Arc<Rights>>,
}

impl Holding {
    /// Whether any of `rights` is held on all of `scope`, which is written as a key of [`Rights`] is.
    pub fn allow(&self, scope: &str, rights: &[Right]) -> bool {
        self.listed.allow(scope, rights) || self.granted.as_ref().is_some_and(|it| it.allow(scope, rights))
    }

    /// The same for one topic. A right on a partitioned topic holds on its partitions.
    pub fn allow_on(&self, topic: &TopicName, rights: &[Right]) -> bool {
        self.allow(&topic.path(), rights)
    }

    /// How far beyond a topic this right goes.
    pub fn reach(&self, path: &str, right: Right) -> Reach {
        let whole = partition_of(path).map_or(path, |(whole, _)| whole);
        let lengths = Vec::from_iter(records::namespace_of(whole).len() + 1..=whole.len());
        let too_wide = lengths.partition_point(|&length| {
            !self.allow(&format!("{}*", &whole[..whole.floor_char_boundary(length)]), &[right])
        });
        Reach(lengths.get(too_wide).copied().unwrap_or(usize::MAX))
    }

    /// Whether any of `rights` is held on a namespace, or on some of its topics.
    pub fn allow_within(&self, namespace: &str, rights: &[Right]) -> bool {
        let start = format!("{namespace}/");
        let has_some = |all: &Rights| {
            let mut within = all.0.range(start.clone()..).take_while(|(scope, _)| scope.starts_with(&start));
            within.any(|(_, held)| rights.iter().any(|right| held.contains(right)))
        };
        self.allow(namespace, rights)
            || has_some(&self.listed)
            || self.granted.as_deref().is_some_and(has_some)
    }

    /// Whether this allows all that `other` allows.
    pub fn include(&self, other: &Self) -> bool {
        let granted = other.granted.as_deref().filter(|_| other.granted != self.granted);
        let mut all = other.listed.0.iter().chain(granted.into_iter().flat_map(|rights| &rights.0));
        all.all(|(scope, rights)| rights.iter().all(|&right| self.allow(scope, &[right])))
    }
}

/// Rights in one scope, written `tenant/namespace=produce,consume`.
#[derive(Clone, Debug)]
pub struct Grant(pub String, pub Vec<Right>);

impl FromStr for Grant {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (scope, rights) = text.rsplit_once('=').ok_or("write it as TENANT/NAMESPACE=RIGHT,RIGHT")?;
        let scope = key_of(scope.trim()).ok_or(
            "name TENANT/NAMESPACE, TENANT/NAMESPACE/TOPIC, TENANT/NAMESPACE/PREFIX*, TENANT/* or *",
        )?;
        let right = |word: &str| match word.trim() {
            "produce" => Ok(Right::Produce),
            "consume" => Ok(Right::Consume),
            "admin" => Ok(Right::Admin),
            "observe" => Ok(Right::Observe),
            _ => Err("the rights are produce, consume, admin and observe"),
        };
        Ok(Self(scope, rights.split(',').map(right).collect::<Result<_, _>>()?))
    }
}

/// The key of [`Rights`] for a scope as a person writes it.
fn key_of(scope: &str) -> Option<String> {
    let path =
        |name: &str| Some(TopicName::parse(name).ok().filter(|_| !name.contains('*'))?.path().into_owned());
    let bare = scope.split_once("://").map_or(scope, |(_, bare)| bare);
    match (scope.strip_suffix('*'), bare.matches('/').count()) {
        (Some(""), _) => Some(EVERYWHERE.into()),
        (Some(tenant), 1) if tenant.ends_with('/') && bare == scope => {
            path(&format!("{tenant}any/any")).and(Some(scope.into()))
        }
        (None, 1) if bare == scope => path(&format!("{scope}/any")).and(Some(scope.into())),
        (Some(prefix), 2..) => Some(format!("{}*", path(&format!("{prefix}any"))?.strip_suffix("any")?)),
        (None, 2..) => path(scope),
        _ => None,
    }
}

impl FromIterator<Grant> for Rights {
    fn from_iter<I: IntoIterator<Item = Grant>>(grants: I) -> Self {
        let mut all = Self::default();
        grants.into_iter().for_each(|Grant(scope, rights)| all.0.entry(scope).or_default().extend(rights));
        all
    }
}
