//! Which build another node runs.

/// What a running node's metrics say of its build.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Build {
    version: String,
    commit: String,
    /// The highest level that it knows.
    pub highest_level: u32,
    /// The cluster's level, as far as it has heard.
    #[serde(skip)]
    pub heard_level: u32,
}

impl Build {
    /// Reads a page of `/metrics`. Release 0.1.0 names no level, and knows only the first.
    pub fn parse(metrics: &str) -> Option<Self> {
        let series = || crate::status::series(metrics);
        let level = |name| series().find(|(found, _)| *found == name).map_or(1, |(_, value)| value as u32);
        let labels = series().find_map(|(name, _)| name.strip_prefix("ledgerline_build_info"))?;
        let label = |name| Some(labels.split_once(&format!("{name}=\""))?.1.split_once('"')?.0.to_owned());
        Some(Self {
            version: label("version")?,
            commit: label("commit")?,
            highest_level: level("ledgerline_level_highest"),
            heard_level: level("ledgerline_level"),
        })
    }

    /// How far an upgrade has come in a cluster at `level`, while some node knows a higher one. A node whose build is
    /// unknown counts as behind.
    pub fn upgrade_advice<'a>(level: u32, nodes: impl Iterator<Item = Option<&'a Self>>) -> Option<String> {
        let known: Vec<_> = nodes.map(|build| build.map(|build| build.highest_level)).collect();
        let highest = known.iter().flatten().max().filter(|&&highest| highest > level)?;
        Some(match known.iter().filter(|&&known| known != Some(*highest)).count() {
            0 => format!(
                "These nodes all know level {highest}; end the upgrade with `ledgerline cluster finalize`."
            ),
            behind => format!(
                "An upgrade to level {highest} is under way, and {behind} node(s) have yet to run its build."
            ),
        })
    }
}

impl std::fmt::Display for Build {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}+{}", self.version, self.commit)
    }
}
