//! The list of promises must say what judges each one, and a renamed test must not leave it pointing at nothing.

use std::fs;
use std::path::Path;

/// No single machine can judge it.
const AT_FULL_SCALE: &str = "B19";

#[test]
fn every_promise_names_a_check_or_a_test_that_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let source = sources_in(&root.join("crates")) + &sources_in(&root.join("tests"));
    let list = fs::read_to_string(root.join("tools/promises/LIST.md")).unwrap();
    let rows: Vec<_> =
        list.lines().filter(|line| line.starts_with("| B") || line.starts_with("| D")).collect();
    assert!(rows.len() >= 118, "a promise has left the list");
    for row in rows {
        let cells: Vec<_> = row.trim_matches('|').split('|').map(str::trim).collect();
        let (number, judges) = (cells[0], cells[cells.len() - 1]);
        assert!(judges.contains('`') || number == AT_FULL_SCALE, "nothing judges {number}");
        for test in judges.split('`').skip(1).step_by(2).filter(|name| name.contains('_')) {
            assert!(source.contains(&format!("fn {test}(")), "{number} names {test}, which is no test");
        }
    }
}

/// The text of all Rust files under `path`.
fn sources_in(path: &Path) -> String {
    if path.is_dir() && !path.ends_with("target") {
        fs::read_dir(path).unwrap().map(|entry| sources_in(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "rs") {
        fs::read_to_string(path).unwrap()
    } else {
        String::new()
    }
}
