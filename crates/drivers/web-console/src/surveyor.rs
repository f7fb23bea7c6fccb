//! The thread that visits every node once a second, for as long as somebody watches.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use axum::Extension;
use axum::http::header;
use axum::response::IntoResponse;
use ledger::{Incarnation, NodeName};
use metadata::Client;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::Console;
use crate::lock::lock;
use crate::node::{Node, Role};
use crate::survey::{PULLED, Survey};
use crate::visit::{Visit, visit, visit_etcd};

const ROUND: Duration = Duration::from_secs(1);
/// A slower visit counts in a later round, so that a hung node does not freeze the page.
const VISITS_WITHIN: Duration = Duration::from_millis(400);
/// The survey goes on this long after the last view, so that the charts survive a reload.
const LINGER: Duration = Duration::from_secs(300);
const MOMENTS_KEPT: usize = 180;

type Visits = JoinSet<((Role, NodeName), Incarnation, Option<Visit>)>;

pub async fn latest(console: Extension<Arc<Console>>) -> impl IntoResponse {
    console.viewed.notify_one();
    let mut overviews = console.overview.subscribe();
    // Only a broker that has never reached etcd has no thread to answer.
    let overview = timeout(3 * ROUND, overviews.wait_for(Option::is_some)).await;
    let json = overview.ok().and_then(|overview| overview.ok()?.clone());
    let json = json.ok_or_else(|| admin_api::Failure::unavailable("this broker is waiting for etcd"))?;
    Ok::<_, admin_api::Failure>(([(header::CONTENT_TYPE, "application/json")], json))
}

impl Console {
    /// Starts the survey's own thread. On the control thread, a takeover's swaps would wait behind a hundred pages of metrics.
    pub fn start(self: &Arc<Self>, store: Client) -> io::Result<()> {
        let (console, runtime) =
            (self.clone(), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let surveys = async move {
            loop {
                console.viewed.notified().await;
                console.survey_while_viewed(&store).await;
                console.overview.send_replace(None);
            }
        };
        thread::Builder::new().name("console".into()).spawn(move || runtime.block_on(surveys)).map(drop)
    }

    async fn survey_while_viewed(&self, store: &Client) {
        let mut survey = Survey { replication: store.settings().replication, ..Survey::default() };
        let (mut visits, mut viewed_at) = (Visits::new(), Instant::now());
        while viewed_at.elapsed() < LINGER {
            survey.records = lock(&self.records).clone();
            survey.find_members(store).await;
            let began = Instant::now();
            survey.begin_visits(&mut visits);
            while let Ok(Some(Ok((id, incarnation, mut visit)))) =
                timeout_at(began + VISITS_WITHIN, visits.join_next()).await
            {
                lock(&self.takeovers)
                    .extend(visit.iter_mut().flat_map(|visit| visit.bulletin.timelines.drain(..)));
                if let Some(node) = survey.nodes.get_mut(&id).filter(|node| node.incarnation == incarnation) {
                    node.visited(visit);
                }
            }
            let fetching = survey.all(Role::Storage).map(|(_, node)| node.behind()).sum();
            let is_copying = survey.total_rate(Role::Storage, PULLED) > Some(0.0);
            survey.repair.follow(store, &survey.records, (fetching, is_copying), &survey.nodes).await;
            survey.history.extend(survey.moment());
            survey.history.drain(..survey.history.len().saturating_sub(MOMENTS_KEPT));
            let takeovers = lock(&self.takeovers).summaries();
            self.overview.send_replace(Some(survey.overview(&self.broker, takeovers).to_string().into()));

            if timeout_at(began + ROUND, self.viewed.notified()).await.is_ok() {
                viewed_at = began;
            }
            sleep_until(began + ROUND).await;
        }
    }
}

impl Survey {
    async fn find_members(&mut self, store: &Client) {
        if self.records.roster.keys().any(|(role, _)| *role == Role::Meta) {
            (self.unrostered_members, self.are_members_unknown) = Default::default();
        } else if let Ok(Ok(members)) = timeout(ROUND, store.members()).await {
            let address = |url: &str| url.split_once("://").unwrap_or_default().1.to_owned();
            self.unrostered_members = members.iter().map(|(name, url)| (name.into(), address(url))).collect();
            self.are_members_unknown = false;
        } else {
            self.are_members_unknown = self.unrostered_members.is_empty();
        }
    }

    fn begin_visits(&mut self, visits: &mut Visits) {
        let brokers = self.records.brokers.iter().map(|(name, record)| {
            (
                (Role::Broker, name.clone()),
                record.incarnation,
                format!("{}:{}", record.host, record.http_port),
            )
        });
        let storage = self.records.storage.iter().map(|(name, record)| {
            let host = record.address.rsplit_once(':').map_or("", |(host, _)| host);
            ((Role::Storage, name.clone()), record.incarnation, format!("{host}:{}", record.http_port))
        });
        // A broker that has lost its lease is still visited, since it may only be cut off from etcd.
        let is_listed =
            |(role, name): &(_, _)| *role == Role::Broker && self.records.brokers.contains_key(name);
        let others = self.records.roster.iter().filter(|(id, _)| !is_listed(id));
        let others = others.map(|(id, address)| (id.clone(), Incarnation::default(), address.to_string()));
        let members = self.unrostered_members.iter();
        let members =
            members.map(|(name, it)| ((Role::Meta, name.clone()), Incarnation::default(), it.clone()));
        let mut earlier = std::mem::take(&mut self.nodes);
        for (id, incarnation, address) in brokers.chain(storage).chain(others).chain(members) {
            let known = earlier.remove(&id).filter(|node| node.incarnation == incarnation);
            let node =
                self.nodes.entry(id.clone()).or_insert(known.unwrap_or_else(|| Node::new(incarnation)));
            if !std::mem::replace(&mut node.is_being_visited, true) {
                let (connection, seen) =
                    (node.connection.take(), (id.0 == Role::Broker).then_some(node.bulletin.seen));
                if id.0 == Role::Meta && !self.unrostered_members.is_empty() {
                    visits.spawn(async move { (id, incarnation, visit_etcd(&address).await) });
                } else {
                    visits.spawn(async move { (id, incarnation, visit(&address, connection, seen).await) });
                }
            }
        }
    }
}
