//! The HTTP endpoints that every node has: `/ready`, `/serving`, and `/metrics` for Prometheus.
//!
//! A node adds routes of its own to the [`Router`] before it serves it.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use axum::extract::{RawQuery, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
pub use axum::{self, Router};
pub use prometheus_client;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::{Metric, Registry};

use crate::browser::{self, Hosts};
use crate::credentials::{self, AUTHORITY, CERTIFICATE, SERVER_CERTIFICATE};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What a node says of itself. Neither call may wait for one of its loops.
pub trait Status: Send + Sync + 'static {
    /// The error says what the node is waiting for.
    fn ready(&self) -> Result<(), String>;

    /// The same for a load balancer that has no second choice when no node is ready.
    fn serving(&self) -> Result<(), String> {
        self.ready()
    }

    fn metrics(&self, metrics: &mut Metrics);

    /// Those whose labels are names that clients choose. They may be thousands, so `/metrics?brief` leaves them out.
    fn metrics_by_name(&self, _: &mut Metrics) {}
}

/// One scrape. Every name gets the prefix `ledgerline_`, unless it is added [as it is](Self::table).
pub struct Metrics {
    own: Registry,
    unprefixed: Registry,
}

/// The labels of one series.
pub type Labels = Vec<(&'static str, String)>;

impl Metrics {
    /// The name gets the suffix `_total`.
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstCounter::new(value));
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstGauge::new(value));
    }

    /// Each bucket is an upper bound and its own count. The last bound is [`f64::MAX`].
    pub fn histogram(&mut self, name: &str, help: &str, sum: f64, buckets: Vec<(f64, u64)>) {
        self.add(name, help, ConstHistogram { sum, buckets });
    }

    /// The cluster's level, as far as this node has heard.
    pub fn level(&mut self, level: formats::Level) {
        self.gauge("level", "The level of the formats that the cluster writes", level.number().into());
    }

    /// For live histograms and labelled families, whose clones share their values.
    pub fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        self.own.register(name, help, metric);
    }

    /// A series for each row, under exactly this name. One that ends in `_total` is a counter.
    pub fn table(&mut self, name: &str, help: &str, rows: impl IntoIterator<Item = (Arc<Labels>, f64)>) {
        let (stem, rows) = (name.strip_suffix("_total"), rows.into_iter().collect());
        self.unprefixed.register(stem.unwrap_or(name), help, Table { is_counter: stem.is_some(), rows });
    }
}

#[derive(Debug)]
struct Table {
    is_counter: bool,
    rows: Vec<(Arc<Labels>, f64)>,
}

impl EncodeMetric for Table {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        for (labels, value) in &self.rows {
            let mut series = encoder.encode_family(&**labels)?;
            if self.is_counter {
                series.encode_counter::<NoLabelSet, _, u64>(&(*value as u64), None)?;
            } else if value.fract() == 0.0 {
                series.encode_gauge(&(*value as u64))?;
            } else {
                series.encode_gauge(value)?;
            }
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        if self.is_counter { MetricType::Counter } else { MetricType::Gauge }
    }
}

#[derive(Debug)]
struct ConstHistogram {
    sum: f64,
    buckets: Vec<(f64, u64)>,
}

impl EncodeMetric for ConstHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let count = self.buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// Reads a page of `/metrics`. It yields each series' name, with its labels, and its value.
pub fn series(page: &str) -> impl Iterator<Item = (&str, f64)> {
    let lines = page.lines().filter(|line| !line.starts_with('#'));
    lines
        .filter_map(|line| line.rsplit_once(' '))
        .filter_map(|(name, value)| Some((name, value.parse().ok()?)))
}

/// Answers with the milliseconds since 1970, by the machine's own clock.
pub const CLOCK_PATH: &str = "/clock";

/// The routes `/ready`, `/serving`, `/metrics` and `/clock`.
pub fn router(status: Arc<dyn Status>) -> Router {
    Router::new()
        .route("/ready", get(ready))
        .route("/serving", get(serving))
        .route("/metrics", get(metrics))
        .route(
            CLOCK_PATH,
            get(async || crate::json::encode(&(crate::Clock::of_machine().as_millis() as u64))),
        )
        .with_state(status)
}

/// Serves on a socket made by [`bind`](crate::bind), until the future is dropped. Other sites' web pages are refused.
pub async fn serve(listener: TcpListener, router: Router, hosts: Hosts) -> io::Result<()> {
    let router = browser::guard(crate::audit::watch(router), hosts);
    let listener = tokio::net::TcpListener::from_std(listener)?;
    match credentials::installed() {
        Some(credentials) => crate::https::serve(listener, router, credentials).await,
        None => axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).await,
    }
}

async fn ready(State(status): State<Arc<dyn Status>>) -> impl IntoResponse {
    answer_probe(status.ready())
}

async fn serving(State(status): State<Arc<dyn Status>>) -> impl IntoResponse {
    answer_probe(status.serving())
}

fn answer_probe(verdict: Result<(), String>) -> impl IntoResponse {
    match credentials::installed().map_or(Ok(()), |it| it.check_expiry()).and(verdict) {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

async fn metrics(State(status): State<Arc<dyn Status>>, RawQuery(query): RawQuery) -> impl IntoResponse {
    let mut metrics = Metrics { own: Registry::with_prefix("ledgerline"), unprefixed: Registry::default() };
    export_build(&mut metrics);
    export_credentials(&mut metrics);
    status.metrics(&mut metrics);
    // This thread has urgent work too.
    let page = tokio::task::spawn_blocking(move || {
        if query.as_deref() != Some("brief") {
            status.metrics_by_name(&mut metrics);
        }
        let mut page = String::new();
        text::encode_registry(&mut page, &metrics.own)?;
        text::encode(&mut page, &metrics.unprefixed).map(|()| page)
    });
    let page = page.await.expect("a panic ends the process").expect("writing to memory cannot fail");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], page)
}

/// Adds the metrics that name the build and its formats.
fn export_build(metrics: &mut Metrics) {
    let build = Family::<_, Gauge>::default();
    build
        .get_or_create(&vec![("version", env!("CARGO_PKG_VERSION")), ("commit", crate::build::commit())])
        .set(1);
    metrics.add("build_info", "Always 1; the labels name this node's build", build);
    let highest = formats::Level::NEWEST.number().into();
    metrics.gauge("level_highest", "The highest level of the formats that this build knows", highest);
    let versions = Family::<_, Gauge>::default();
    for format in formats::ALL {
        versions.get_or_create(&vec![("format", format.name)]).set(format.version.into());
    }
    metrics.add("format_version", "The version of each format that this node reads and writes", versions);
}

/// Adds the metrics about certificates and keys. They are zero for what a node does not have.
fn export_credentials(metrics: &mut Metrics) {
    let credentials = credentials::installed();
    let none = [AUTHORITY, CERTIFICATE, SERVER_CERTIFICATE].map(|file| (file, None));
    let [expiries, lifetimes] = [(); 2].map(|()| Family::<_, Gauge>::default());
    for (file, validity) in credentials.map_or(none, |it| it.certificates().validities()) {
        let (from, until) = validity.map_or((0, 0), |it| (it.from.0 as i64 / 1000, it.until.0 as i64 / 1000));
        expiries.get_or_create(&vec![("file", file)]).set(until);
        lifetimes.get_or_create(&vec![("file", file)]).set(until - from);
    }
    metrics.add("certificate_expiry_seconds", "When each certificate in use expires, since 1970", expiries);
    metrics.add(
        "certificate_lifetime_seconds",
        "How long each certificate in use is good for in all",
        lifetimes,
    );
    let faults = credentials.map_or(0, |it| it.fault_count() as u64);
    metrics.gauge("credentials_unusable", "How many files of its credentials it cannot use", faults);
    let refusals = Family::<_, Counter>::default();
    for (reason, count) in crate::logins::counts() {
        refusals.get_or_create(&vec![("reason", reason)]).inc_by(count);
    }
    metrics.add(
        "logins_refused",
        "Callers that were refused, for their handshake, token or rights",
        refusals,
    );
}
