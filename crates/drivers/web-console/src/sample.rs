//! One reading of a node's `/metrics`. The console has no numbers of its own, so it agrees with Grafana.

use std::collections::BTreeMap;

use transport::node_build::Build;

#[derive(Default)]
pub struct Sample {
    pub build: Option<Build>,
    values: BTreeMap<String, f64>,
    /// Each histogram's cumulative counts, by upper bound in microseconds.
    histograms: BTreeMap<String, BTreeMap<u64, f64>>,
}

/// The cumulative counts of what happened between two samples.
#[derive(Clone, Default)]
pub struct Histogram(BTreeMap<u64, f64>);

impl Sample {
    pub fn parse(page: &str) -> Self {
        let mut sample = Self { build: Build::parse(page), ..Self::default() };
        for (name, value) in transport::status::series(page) {
            let Some(name) = name.strip_prefix("ledgerline_") else { continue };
            if let Some((name, bound)) = name.split_once("_bucket{le=\"") {
                let seconds = bound.trim_end_matches("\"}").parse().unwrap_or(f64::INFINITY);
                let buckets = sample.histograms.entry(name.into()).or_default();
                buckets.insert((seconds * 1e6).round() as u64, value);
            } else {
                sample.values.insert(name.into(), value);
            }
        }
        sample
    }

    /// `None` from a node that is still starting, or is of another version.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.values.get(name).copied()
    }

    /// How much a counter has grown.
    pub fn since(&self, earlier: &Self, name: &str) -> Option<f64> {
        Some((self.get(name)? - earlier.get(name)?).max(0.0))
    }

    pub fn histogram_since(&self, earlier: &Self, name: &str) -> Histogram {
        let Some((now, then)) = self.histograms.get(name).zip(earlier.histograms.get(name)) else {
            return Histogram::default();
        };
        Histogram(now.iter().zip(then.values()).map(|((&bound, now), then)| (bound, now - then)).collect())
    }
}

impl Histogram {
    pub fn merged(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(bound, count)| *self.0.entry(bound).or_default() += count);
        self
    }

    /// In milliseconds, interpolated within its bucket. `None` if nothing happened.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let rank = share * self.0.values().next_back().filter(|&&total| total > 0.0)?;
        let (&bound, &count) = self.0.iter().find(|&(_, &count)| count >= rank)?;
        let (&floor, &below) = self.0.range(..bound).next_back().unwrap_or((&0, &0.0));
        let width = if bound == u64::MAX { 0 } else { bound - floor };
        Some((floor as f64 + width as f64 * (rank - below) / (count - below)) / 1000.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample([quick, slow, all]: [u32; 3]) -> Sample {
        Sample::parse(&format!(
            "# TYPE ledgerline_wait histogram\n\
             ledgerline_wait_bucket{{le=\"0.001\"}} {quick}\n\
             ledgerline_wait_bucket{{le=\"0.003\"}} {slow}\n\
             ledgerline_wait_bucket{{le=\"+Inf\"}} {all}\n"
        ))
    }

    #[test]
    fn quantiles_speak_only_of_what_happened_between_two_samples() {
        let (earlier, later) = (sample([900, 900, 900]), sample([940, 980, 1000]));
        let between = later.histogram_since(&earlier, "wait");
        assert_eq!([0.2, 0.6, 0.99].map(|share| between.quantile(share)), [0.5, 2.0, 3.0].map(Some));
        assert_eq!(later.histogram_since(&later, "wait").quantile(0.5), None);
    }
}
