//! Figures, their limits, and the table of several runs. The worst run decides.

#[derive(Clone, Copy)]
enum Limit {
    AtMost(f64),
    AtLeast(f64),
    /// It only explains the others.
    None,
}

pub struct Figure {
    name: String,
    /// `None` if the system does not report it.
    value: Option<f64>,
    limit: Limit,
}

impl Figure {
    pub fn at_most(name: &str, value: impl Into<Option<f64>>, limit: f64) -> Self {
        Self { name: name.into(), value: value.into(), limit: Limit::AtMost(limit) }
    }

    pub fn at_least(name: &str, value: impl Into<Option<f64>>, limit: f64) -> Self {
        Self { name: name.into(), value: value.into(), limit: Limit::AtLeast(limit) }
    }

    pub fn shown(name: &str, value: impl Into<Option<f64>>) -> Self {
        Self { name: name.into(), value: value.into(), limit: Limit::None }
    }

    /// A p99 that may be `times` the quiet one, or 1 ms more.
    pub fn near_quiet(name: &str, p99_ms: f64, quiet_ms: f64, times: f64) -> Self {
        Self::at_most(name, p99_ms, (quiet_ms * times).max(quiet_ms + 1.0))
    }

    /// Positive beyond the limit. What was not measured is not within it.
    fn excess(&self) -> f64 {
        match (self.limit, self.value) {
            (Limit::None, _) => f64::NEG_INFINITY,
            (_, None) => f64::INFINITY,
            (Limit::AtMost(limit), Some(value)) => value - limit,
            (Limit::AtLeast(limit), Some(value)) => limit - value,
        }
    }
}

/// Every run has the same figures in the same order. Says whether all were within their limits.
pub fn print(scene: &str, runs: &[Vec<Figure>]) -> bool {
    println!("{scene}");
    let mut all_held = true;
    for (index, first) in runs[0].iter().enumerate() {
        let row = || runs.iter().map(|run| &run[index]);
        let values: String = row().map(|figure| format!("{:>8}", number(figure.value))).collect();
        let worst = row().max_by(|a, b| a.excess().total_cmp(&b.excess())).expect("there is a run");
        let held = worst.excess() <= 0.0;
        let verdict = if held { "" } else { "  MISSED" };
        let limit = match worst.limit {
            Limit::AtMost(limit) => format!("  at most {}", number(Some(limit))),
            Limit::AtLeast(limit) => format!("  at least {}", number(Some(limit))),
            Limit::None => String::new(),
        };
        println!("  {:<42}{values}{limit}{verdict}", first.name);
        all_held &= held;
    }
    all_held
}

fn number(value: Option<f64>) -> String {
    match value {
        None => "-".to_owned(),
        Some(value) if value.abs() >= 100.0 || value.fract() == 0.0 => format!("{value:.0}"),
        Some(value) if value.abs() >= 1.0 => format!("{value:.2}"),
        Some(value) => format!("{value:.3}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_bad_or_unmeasured_run_misses_the_limit() {
        let holds = |values: [Option<f64>; 2]| {
            print(
                "scene",
                &values.map(|value| vec![Figure::at_most("a", value, 1.0), Figure::shown("b", None)]),
            )
        };
        assert!(holds([Some(0.5), Some(1.0)]));
        assert!(!holds([Some(1.1), Some(0.5)]) && !holds([Some(0.5), None]));
        assert!(!print("scene", &[vec![Figure::at_least("a", 0.9, 1.0)]]));
    }
}
