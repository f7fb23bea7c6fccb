//! `docs/promises.md` names the tests that hold each promise. A renamed test must not leave it pointing at nothing.

use std::fs;
use std::path::Path;

#[test]
fn every_test_that_the_promises_name_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let source = source_in(&root.join("crates")) + &source_in(&root.join("tests"));
    let promises = fs::read_to_string(root.join("docs/promises.md")).unwrap();
    let is_test_name =
        |word: &&str| word.contains('_') && word.chars().all(|c| c == '_' || c.is_ascii_alphanumeric());
    // The model's tests are made by a macro, from `name: ...`.
    let exists =
        |name: &&str| source.contains(&format!("fn {name}(")) || source.contains(&format!(" {name}: "));
    let (found, missing): (Vec<_>, Vec<_>) = promises.split('`').filter(is_test_name).partition(exists);
    assert_eq!(missing, [""; 0]);
    assert!(found.len() > 29, "only {found:?} are named");
}

fn source_in(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("target") => String::new(),
        Ok(entries) => entries.map(|entry| source_in(&entry.unwrap().path())).collect(),
        Err(_) if path.extension() == Some("rs".as_ref()) => fs::read_to_string(path).unwrap(),
        Err(_) => String::new(),
    }
}
