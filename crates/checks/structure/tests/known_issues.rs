//! The README's known issues and the tests that are expected to fail must name each other.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const PREFIX: &str = "known_issue_";

#[test]
fn the_readme_names_every_expected_failure_and_no_other() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let list = fs::read_to_string(root.join("tests/cases/expected-failures.txt")).unwrap();
    let cases = list.lines().filter(|line| !line.starts_with('#'));
    let mut expected: BTreeSet<_> =
        cases.filter_map(|line| line.split_whitespace().next()).map(String::from).collect();
    for folder in ["crates", "tests"] {
        add_rust_tests(&root.join(folder), &mut expected);
    }

    let readme = fs::read_to_string(root.join("README.md")).unwrap();
    let (_, rest) = readme.split_once("\n## Known issues\n").expect("the README has known issues");
    let quoted = rest.split("\n## ").next().unwrap().split('`').skip(1).step_by(2);
    let is_a_family = |name| root.join("tests/cases").join(name).join("cases.py").exists();
    let named: BTreeSet<_> = quoted
        .filter(|it| it.starts_with(PREFIX) || it.split_once('/').is_some_and(|it| is_a_family(it.0)))
        .map(String::from)
        .collect();

    let unnamed: Vec<_> = expected.difference(&named).collect();
    assert!(unnamed.is_empty(), "the README's known issues do not name {unnamed:?}");
    let stale: Vec<_> = named.difference(&expected).collect();
    assert!(stale.is_empty(), "the README's known issues name {stale:?}, which are not expected to fail");
}

fn add_rust_tests(path: &Path, names: &mut BTreeSet<String>) {
    if path.is_dir() && !path.ends_with("target") {
        fs::read_dir(path).unwrap().for_each(|entry| add_rust_tests(&entry.unwrap().path(), names));
    } else if path.extension().is_some_and(|it| it == "rs") {
        let source = fs::read_to_string(path).unwrap();
        for (at, _) in source.match_indices(&format!("fn {PREFIX}")) {
            let name = source[at + "fn ".len()..].split('(').next().unwrap();
            let attributes = source[..at].rsplit("\n\n").next().unwrap();
            let names_its_failure =
                attributes.contains("#[should_panic(") && attributes.contains("expected =");
            assert!(names_its_failure, "{name} must say which failure it expects");
            assert!(!attributes.contains("#[ignore"), "{name} must run");
            names.insert(name.to_owned());
        }
    }
}
