//! The list of promises must say what judges each one, and a renamed test must not leave it pointing at nothing.

use std::fs;
use std::path::Path;

/// No single machine can judge it.
const AT_FULL_SCALE: &str = "B19";

#[test]
fn every_promise_names_a_check_or_a_test_that_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let rust = sources_in(&root.join("crates"), "rs") + &sources_in(&root.join("tests"), "rs");
    let checks = sources_in(&root.join("tools/promises"), "py");
    let list = fs::read_to_string(root.join("tools/promises/LIST.md")).unwrap();
    let makefile = fs::read_to_string(root.join("Makefile")).unwrap();
    let cases_of_ci = fs::read_to_string(root.join("tests/cases/ci.txt")).unwrap();
    let rows: Vec<_> =
        list.lines().filter(|line| line.starts_with("| B") || line.starts_with("| D")).collect();
    assert!(rows.len() >= 191, "a promise has left the list");
    for row in rows {
        let cells: Vec<_> = row.trim_matches('|').split('|').map(str::trim).collect();
        let (number, judges) = (cells[0], cells[cells.len() - 1]);
        assert!(judges.contains('`') || number == AT_FULL_SCALE, "nothing judges {number}");
        for name in between('`', judges).chain(between('*', judges)) {
            let exists = if let Some(command) = name.strip_prefix("make ") {
                makefile.contains(&format!("\n{}:", command.split(' ').next().unwrap()))
            } else if let Some((family, case)) = name.split_once('/') {
                // The runner refuses a list with a case that does not exist, and some names are put together.
                cases_of_ci.lines().any(|line| line == name)
                    || defines(&sources_in(&root.join("tests/cases").join(family), "py"), case)
            } else if name.contains('_') {
                rust.contains(&format!("fn {name}("))
            } else {
                defines(&checks, name)
            };
            assert!(exists, "{number} names {name}, which does not exist");
        }
    }
}

fn between(mark: char, text: &str) -> impl Iterator<Item = &str> {
    text.split(mark).skip(1).step_by(2)
}

/// Whether this Python has a function or a key of that name.
fn defines(python: &str, name: &str) -> bool {
    python.contains(&format!("def {}(", name.replace('-', "_"))) || python.contains(&format!("\"{name}\""))
}

/// The text of all files with this extension under `path`.
fn sources_in(path: &Path, extension: &str) -> String {
    if path.is_dir() && !path.ends_with("target") {
        fs::read_dir(path).unwrap().map(|entry| sources_in(&entry.unwrap().path(), extension)).collect()
    } else if path.extension().is_some_and(|it| it == extension) {
        fs::read_to_string(path).unwrap()
    } else {
        String::new()
    }
}
