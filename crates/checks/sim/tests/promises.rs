//! `tests/EVIDENCE.md` names the tests that hold each promise. A renamed test must not leave it pointing at nothing.

use std::fs;
use std::path::Path;

use probe::Bug;
use strum::IntoEnumIterator;

#[test]
fn every_test_that_the_evidence_names_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let source = sources_in(&root.join("crates")).concat() + &sources_in(&root.join("tests")).concat();
    let evidence = fs::read_to_string(root.join("tests/EVIDENCE.md")).unwrap();
    let is_test_name =
        |word: &&str| word.contains('_') && word.chars().all(|c| c == '_' || c.is_ascii_alphanumeric());
    // The model's tests are made by a macro, from `name: ...`.
    let exists =
        |name: &&str| source.contains(&format!("fn {name}(")) || source.contains(&format!(" {name}: "));
    let (found, missing): (Vec<_>, Vec<_>) = evidence.split('`').filter(is_test_name).partition(exists);
    assert_eq!(missing, [""; 0]);
    assert!(found.len() > 29, "only {found:?} are named");
}

/// A bug that the simulator leaves to another test must not be left to nobody.
#[test]
fn every_bug_that_is_left_to_another_test_is_planted_beside_that_test() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let files = [sources_in(&root.join("crates")), sources_in(&root.join("tests"))].concat();
    for bug in Bug::iter() {
        let Some(test) = bug.caught_by() else { continue };
        let has_test =
            |file: &str| file.contains(&format!("fn {test}(")) || file.contains(&format!(" {test}: "));
        let plants_it = |file: &str| file.contains(&format!("Bug::{bug:?}"));
        assert!(files.iter().any(|file| has_test(file) && plants_it(file)), "no test {test} plants {bug}");
    }
}

/// The text of each Rust file under `path`.
fn sources_in(path: &Path) -> Vec<String> {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("target") => Vec::new(),
        Ok(entries) => entries.flat_map(|entry| sources_in(&entry.unwrap().path())).collect(),
        Err(_) if path.extension() == Some("rs".as_ref()) => vec![fs::read_to_string(path).unwrap()],
        Err(_) => Vec::new(),
    }
}
