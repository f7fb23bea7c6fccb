//! What the nodes say of themselves at one moment.

use std::collections::BTreeMap;

use ledgerline::manifest::{Node, Role, get};

pub struct Metrics {
    /// Prometheus text, by node.
    pages: BTreeMap<String, String>,
}

impl Metrics {
    /// A meta node's page is its etcd's.
    pub fn scrape<'a>(nodes: impl Iterator<Item = &'a Node>) -> Self {
        let page = |node: &Node| match node.role {
            Role::Meta => get(&format!("http://127.0.0.1:{}/metrics", node.ports[0])),
            Role::Storage | Role::Broker | Role::Gateway => node.metrics(),
        };
        Self { pages: nodes.filter_map(|node| Some((node.name.clone(), page(node).ok()?))).collect() }
    }

    /// The sum of the series whose names or labels contain `series`, for each node that has any. A space at the end
    /// asks for just that name, and no longer one.
    pub fn by_node(&self, series: &str) -> BTreeMap<&str, f64> {
        let sum = |page: &str| {
            let matching =
                transport::status::series(page).filter(|(name, _)| format!("{name} ").contains(series));
            matching.map(|(_, value)| value).reduce(|sum, value| sum + value)
        };
        self.pages.iter().filter_map(|(node, page)| Some((node.as_str(), sum(page)?))).collect()
    }

    /// How much a counter has grown on each node that reports it now.
    pub fn growth_by_node(&self, earlier: &Self, series: &str) -> Vec<f64> {
        let before = earlier.by_node(series);
        self.by_node(series).iter().map(|(node, now)| now - before.get(node).unwrap_or(&0.0)).collect()
    }

    pub fn growth(&self, earlier: &Self, series: &str) -> Option<f64> {
        self.growth_by_node(earlier, series).into_iter().reduce(|sum, growth| sum + growth)
    }

    pub fn of(&self, node: &str, series: &str) -> Option<f64> {
        self.by_node(series).get(node).copied()
    }
}

/// The largest over the mean.
pub fn unevenness(values: &[f64]) -> Option<f64> {
    let largest = values.iter().copied().reduce(f64::max).filter(|&largest| largest > 0.0)?;
    Some(largest * values.len() as f64 / values.iter().sum::<f64>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_is_found_by_its_whole_name_or_by_a_part() {
        let page = "shards 3\nshards_lost_total 4\n";
        let metrics = Metrics { pages: [("broker".to_owned(), page.to_owned())].into() };
        assert_eq!(["shards ", "shards"].map(|series| metrics.of("broker", series)), [Some(3.0), Some(7.0)]);
    }
}
