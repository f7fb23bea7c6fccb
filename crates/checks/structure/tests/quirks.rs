//! The workarounds for stock clients stay in their folders, and each says what it is for.

use std::fs;
use std::path::{Path, PathBuf};

const FOLDERS: [&str; 3] = ["topics/src/quirks", "topics/src/deduplication/quirks", "pulsar/src/quirks"];
/// These have the hooks, or say which client has which fault.
const HOOKS: [&str; 6] = ["mod.rs", "client.rs", "consumer", "subscription.rs", "turn.rs", "dialect.rs"];

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

fn sources_under(folder: &str) -> Vec<PathBuf> {
    let (mut folders, mut sources) = (vec![root().join("crates/core").join(folder)], Vec::new());
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() { folders.push(path) } else { sources.push(path) }
        }
    }
    sources
}

#[test]
fn each_workaround_names_its_releases_its_timers_and_a_bug_that_the_journal_has() {
    let is_workaround = |path: &PathBuf| {
        !HOOKS.iter().any(|hook| path.ends_with(hook) || path.parent().unwrap().ends_with(hook))
    };
    for path in FOLDERS.into_iter().flat_map(sources_under).filter(is_workaround) {
        let text = fs::read_to_string(&path).unwrap();
        let line = |label: &str| {
            let found = text.lines().find_map(|line| line.strip_prefix("//! - ")?.strip_prefix(label));
            found.unwrap_or_else(|| panic!("{} lacks the line `//! - {label}`", path.display()))
        };
        assert!(!line("Client:").contains("every release"), "{} must name its releases", path.display());
        line("Later releases:");
        line("Timers:");
        for bug in line("Bug:").split('`').skip(1).step_by(2) {
            assert!(root().join(bug).is_file(), "{} names {bug}", path.display());
        }
    }
}

#[test]
fn only_the_workarounds_read_a_client_s_quirks() {
    let client_quirks =
        fs::read_to_string(root().join("crates/core/topics/src/api/client_quirks.rs")).unwrap();
    let fields =
        client_quirks.lines().filter_map(|line| Some(line.strip_prefix("    pub ")?.split_once(':')?.0));
    let reads: Vec<_> = fields
        .flat_map(|field| [format!("client_quirks.{field}"), format!("client_quirks().{field}")])
        .collect();
    assert!(reads.len() > 20, "the quirks were found");
    for path in ["topics/src", "lane/src"].into_iter().flat_map(sources_under) {
        let text: String = fs::read_to_string(&path).unwrap().split_whitespace().collect();
        let read = reads.iter().find(|read| text.contains(*read));
        assert!(
            read.is_none() || path.strip_prefix(root()).unwrap().iter().any(|folder| folder == "quirks"),
            "{} reads {read:?}",
            path.display()
        );
    }
}
