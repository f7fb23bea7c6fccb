//! What the three commands share: the two sides, and the steps that come before any message is copied.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use migration::{BOOKMARK, Consumer, Cursor, Error, Leg, Server, Start};
use serde_json::{Value, json};

use crate::crew::Crew;
use crate::findings::Findings;
use crate::inventory::Inventory;
use crate::outline::Outline;
use crate::policies::Policies;
use crate::remote::Cluster;

pub struct Job {
    pub source: Cluster,
    pub target: Cluster,
    pub crew: Crew,
    pub findings: Findings,
}

/// The namespace on both sides, as a command finds it.
pub struct Situation {
    pub policies: Policies,
    pub start: Start,
    pub has_target: bool,
}

pub fn names(all: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    all.into_iter().map(|name| name.to_string()).collect()
}

impl Job {
    pub fn situation(&self) -> Result<Situation> {
        let Self { source, target, crew, findings } = self;
        // A wrong address should be told at once, and not after the whole patience.
        let is_for_ledgerline = source.is_ledgerline().and_then(|_| target.is_ledgerline())?;
        let policies =
            crew.insist(|| Policies::of(source)?.map(|own| own.with_defaults_of(source)).transpose())?;
        let policies =
            policies.with_context(|| format!("the source has no namespace {}", source.namespace))?;
        let present = crew.insist(|| Policies::of(target))?;
        ensure!(
            !policies.is_replicated() && !present.as_ref().is_some_and(Policies::is_replicated),
            "the namespace is replicated to other clusters, which would go on publishing to it or be sent the copies; \
             take it down to one cluster first"
        );
        let start = Leg::start(policies.leg()?, present.as_ref().map_or(Ok(None), Policies::leg)?)?;
        policies.inspect(is_for_ledgerline, findings);
        Ok(Situation { policies, start, has_target: present.is_some() })
    }

    /// The source's topics, without those that are left behind.
    pub fn inventory(&self) -> Result<Inventory> {
        let mut inventory = self.crew.insist(|| Inventory::of(&self.source))?;
        for feed in &inventory.feeds {
            self.findings.cannot_carry(feed, format!("the feed {feed}, with its subscriptions"));
        }
        inventory.leave(|name| self.findings.leaves_topic(name));
        Ok(inventory)
    }

    pub fn present(&self) -> Result<Inventory> {
        self.crew.insist(|| Inventory::of(&self.target))
    }

    /// Reads the outlines of these topics, and checks that the target can take them.
    pub fn outlines(
        &self,
        wholes: &[String],
        inventory: &Inventory,
        present: &Inventory,
    ) -> Result<BTreeMap<String, Outline>> {
        if wholes.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (singles, with_policies) =
            (inventory.wholes(), self.crew.insist(|| inventory.with_policies(&self.source))?);
        let outlines = self.crew.each("Inspecting", wholes, |name, _| {
            let outline = Outline::read(
                &self.source,
                name,
                &singles[name],
                with_policies.as_ref().is_none_or(|all| all.contains(name)),
                inventory,
                &self.findings,
            )?;
            outline.fit(&self.target, name, present)?;
            Ok((name.to_owned(), outline))
        })?;
        Ok(outlines.into_iter().collect())
    }

    /// Fails unless the four URLs lead to two clusters, as a topic that both have shows. Otherwise the backlog of one cluster could
    /// end a listing of another, or the source be given the target's policies.
    pub fn check_urls(&self, topic: Option<&String>) -> Result<()> {
        let (Self { source, target, crew, .. }, Some(topic)) = (self, topic) else { return Ok(()) };
        ensure!(
            !crew.insist(|| target.shows_reader_of(source, topic))?,
            "the target's admin URL leads to the source"
        );
        for side in [source, target] {
            // The topic may have moved in between.
            let mismatch = || {
                Error::Transient(format!("the {}'s two URLs seem to lead to different clusters", side.side))
            };
            crew.insist(|| side.shows_reader_of(side, topic)?.then_some(()).ok_or_else(mismatch))?;
        }
        Ok(())
    }

    pub fn check_findings(&self) -> Result<()> {
        let obstacles = self.findings.obstacles();
        if !obstacles.is_empty() {
            bail!("the migration cannot carry:\n  {}", obstacles.join("\n  "));
        }
        Ok(())
    }

    /// Gives the target these topics, without any policy of their own that could drop or refuse a copy.
    pub fn build(&self, outlines: &BTreeMap<String, Outline>, present: &Inventory) -> Result<()> {
        if outlines.is_empty() {
            return Ok(());
        }
        // A finish that was interrupted may have put the namespace's into force, which must not take their place.
        self.crew.insist(|| self.enforce(&Policies::while_copying()))?;
        let with_policies = self.crew.insist(|| present.with_policies(&self.target))?;
        let build = |name: &str| {
            let may_have_policies = with_policies.as_ref().is_none_or(|all| all.contains(name));
            outlines[name].build(&self.target, name, present, may_have_policies, &self.findings)
        };
        self.crew.each("Creating", &names(outlines.keys()), |name, _| build(name)).map(drop)
    }

    /// Puts the own policies of topics that have been built into force.
    pub fn enforce_outlines(&self, outlines: &BTreeMap<String, Outline>) -> Result<()> {
        let enforce = |name: &str| outlines[name].enforce(&self.target, name);
        self.crew.each("Setting policies", &names(outlines.keys()), |name, _| enforce(name)).map(drop)
    }

    /// Notes the topics that only the target has. Their subscriptions would be sent what has long been consumed on the source.
    pub fn note_deletions(&self, inventory: &Inventory, present: &Inventory) -> Result<()> {
        let inspect = |name: &str| {
            let (topic, whole) = (self.target.topic(name), present.whole(name));
            let is_ours =
                !self.findings.leaves_topic(whole) || topic.stats()?.subscriptions.contains_key(BOOKMARK);
            if is_ours && topic.attach(Cursor::End)?.ends()?.last.is_some() {
                let what = format!(
                    "that the topic {whole} is deleted or left on the source. The target still has its old messages, so delete it there"
                );
                self.findings.cannot_carry("deletions", what);
            }
            Ok(())
        };
        let extra = present.singles.iter().filter(|name| !inventory.has(present.whole(name)));
        self.crew.each("Inspecting the target", &names(extra), |name, _| inspect(name)).map(drop)
    }

    /// Fails if the target is in use. A migration changes its policies, so it must not begin on the wrong cluster.
    pub fn check_target_is_free(&self, number: u32, present: &Inventory) -> Result<()> {
        let check = |name: &str| {
            let topic = self.target.topic(name);
            let stats = topic.stats()?;
            if !stats.producers.is_empty() || stats.subscriptions.values().any(|each| each.consumers > 0) {
                return Err(Error::Refused(
                    "an application uses it on the target; are the two sides swapped?".into(),
                ));
            }
            if number == 1 && topic.attach(Cursor::End)?.ends()?.last.is_some() {
                return Err(Error::Refused(
                    "it has messages on the target, which no migration has put there".into(),
                ));
            }
            Ok(())
        };
        self.crew.each("Inspecting the target", &names(&present.singles), |name, _| check(name)).map(drop)
    }

    /// Makes the target's namespace ready for copies.
    pub fn begin(&self, number: u32, policies: &Policies, present: &Inventory) -> Result<()> {
        self.crew.insist(|| {
            self.create_namespace()?;
            if present.singles.is_empty() {
                // It is better to hear now than in the pause that the target refuses one.
                self.enforce(policies)?;
                policies.set_labels_and_grants(&self.target, &self.findings)?;
            }
            self.enforce(&Policies::while_copying())?;
            self.record(Leg::Copying(number))
        })
    }

    pub fn enforce(&self, policies: &Policies) -> migration::Result<()> {
        let present = Policies::of(&self.target)?
            .ok_or_else(|| Error::Transient("the target has lost the namespace".into()))?;
        policies.enforce(&self.target, &present, &self.findings)
    }

    pub fn record(&self, leg: Leg) -> migration::Result<()> {
        let path = format!("namespaces/{}/properties", self.target.namespace);
        self.target.admin.put(&path, &json!({ Leg::PROPERTY: leg.to_string() }))?.success().map(drop)
    }

    fn create_namespace(&self) -> migration::Result<()> {
        let Cluster { admin, namespace, .. } = &self.target;
        if Policies::of(&self.target)?.is_some() {
            return Ok(());
        }
        let tenant = format!("tenants/{}", namespace.split('/').next().unwrap_or_default());
        let cluster = match self.target.is_ledgerline()? {
            true => admin.get("clusters")?.success()?[0].take(),
            false => admin.get("brokers/configuration/runtime")?.success()?["clusterName"].take(),
        };
        if admin.get(&tenant)?.unless(&[404])?.is_none() {
            let roles = self.source.admin.get(&tenant)?.success()?.get_mut("adminRoles").map(Value::take);
            let body = json!({ "allowedClusters": [cluster], "adminRoles": roles.filter(Value::is_array).unwrap_or(json!([])) });
            admin.put(&tenant, &body)?.unless(&[409])?;
        }
        admin
            .put(&format!("namespaces/{namespace}"), &json!({ "replication_clusters": [cluster] }))?
            .unless(&[409])
            .map(drop)
    }
}
